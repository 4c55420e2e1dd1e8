//! Keys, pauses and limits on which histories differ.

use super::*;
use crate::recover::RecoveryReport;
use crate::recover::plan::Numbering;
use tallow_cashu::{Hex, Point};
use tallow_protocol::{Limits, NamedOperator, Pooled, Service, Terms, View};

const EVE: NodeId = NodeId(NamedOperator::IDS.start);

/// A history that has hired eve, and has then run these commands up to its end.
fn after(mut summary: Summary, commands: &[Command]) -> Summary {
    let (end, view) = (summary.history.head().position, &mut summary.ledger.view);
    view.apply(0, &Command::Operators(vec![NamedOperator { id: EVE, name: "eve".into() }]));
    view.apply(0, &Command::FeedKeys(vec![Hex([50; 33])]));
    commands.iter().for_each(|command| view.apply(end, command));
    summary
}

/// Store 15 is on a longer fork, in which less was spent.
fn forked(lead: &[Command], fork: &[Command]) -> (Bank, Summary) {
    let (mut bank, fork) = (Bank::new(20, 10), after(summary(2, 5, 30), fork));
    (10..15).for_each(|id| bank.store_on(id, after(summary(1, 20, 10), lead)));
    bank.store_on(15, fork.clone());
    (bank, fork)
}

fn rotations(key: u8) -> [Command; 2] {
    [Command::TreasuryKeys(vec![Hex([key; 33])]), Command::FeedKeys(vec![Hex([key + 1; 33])])]
}

fn terms(fee_ppk: u64, issue: Option<u64>, payout: Option<u64>) -> Terms {
    Terms { fee_ppk, limits: Limits { issue, payout, ..Limits::default() }, ..fixture::view(2).terms }
}

fn keys(view: &View) -> Vec<u8> {
    view.treasury_keys.iter().chain(&view.controls.feed_keys).map(|key| key.0[0]).collect()
}

/// relic-9
#[test]
fn a_folder_that_has_followed_a_fork_undoes_nothing_of_the_lead() {
    let [treasury, feeds] = rotations(60);
    let lead = [treasury, feeds, Command::SetTerms(terms(7, Some(100), None).into())];
    let (bank, fork) = forked(&lead, &[Command::Pause { service: Service::Payouts, paused: false }]);
    let (own_marks, known) = (&[LastSeen { mark: fork.history.head(), ..LastSeen::default() }], bank.known(&[]));
    let inventory = Inventory { own_marks, own_view: Some(&fork.ledger.view), ..bank.inventory(&known) };
    let view = inventory.plan().unwrap().view();
    assert_eq!((keys(&view), view.terms), (vec![60, 61], terms(7, Some(100), None)));
}

/// relic-11
#[test]
fn every_safeguard_of_a_pooled_history_is_kept_though_its_holder_is_lost_between_two_runs() {
    let (keep, receipt_key) = (Hex([7; 16]), Hex([8; 33]));
    let rest = [
        Command::Pause { service: Service::Payouts, paused: true },
        Command::Operators(Vec::new()),
        Command::SetTerms(terms(0, Some(900), Some(5)).into()),
        Command::RetireArchiveKeys(3),
        Command::Reseed(keep),
        Command::Revoke { keep, receipt_key },
    ];
    let lead = [Command::SetTerms(terms(7, Some(100), None).into())];
    let (mut bank, _) = forked(&lead, &[&rotations(60)[..], &rest].concat());
    let plan = bank.plan().unwrap();
    bank.silence(&[15]);
    bank.store_of(13).pooled = Some(Pooled { bequest: plan.bequest.clone(), ..Pooled::default() });
    for view in [plan.view(), bank.plan().unwrap().view()] {
        assert_eq!((keys(&view), view.receipt_key()), (vec![60, 61], receipt_key));
        assert_eq!((view.paused, view.terms), ([Service::Payouts].into(), terms(7, Some(100), Some(5))));
        assert!(view.registry.access.revoked.contains(&EVE) && view.controls.archive_key_min == 3);
    }
}

#[test]
fn if_each_history_has_replaced_a_key_then_neither_new_one_works() {
    assert_eq!(keys(&forked(&rotations(60), &rotations(70)).0.plan().unwrap().view()), [0; 0]);
}

#[test]
fn a_pooled_freeze_of_every_epoch_covers_those_that_the_lead_has_opened_since() {
    let time = Command::Time(fixture::view(2).active_epoch().ends_at);
    let (bank, _) = forked(&[time], &[1, 2].map(|epoch| Command::Freeze { epoch, frozen: true }));
    assert_eq!(Vec::from_iter(bank.plan().unwrap().view().epochs.iter().map(|it| it.frozen)), [true; 3]);
}

/// The view after a recovery from backups that end with these commands, beside a folder that has a later view.
fn restored(commands: &[Command], folder: &View) -> View {
    let (mut bank, folder) = (Bank::new(20, 10), View { version: 14, ..folder.clone() });
    (10..=15).for_each(|id| bank.store_on(id, after(summary(1, 20, 10), commands)));
    let own_marks = &[LastSeen { mark: summary(1, 20, 14).history.head(), ..LastSeen::default() }];
    Inventory { own_marks, own_view: Some(&folder), ..bank.inventory(&bank.known(&[])) }.plan().unwrap().view()
}

/// The key was 61, then 62, then 63. These are the views after a restore from the time of 62, and then from that of 61.
fn restored_twice(rotate: fn(Vec<Point>) -> Command) -> [View; 2] {
    let [first, second, third] = [61, 62, 63].map(|key| [rotate(vec![Hex([key; 33])])]);
    let between = restored(&second, &after(summary(1, 20, 14), &third).ledger.view);
    let last = restored(&first, &between);
    [between, last]
}

/// crank-4
#[test]
fn a_second_restore_brings_back_no_treasury_key_that_was_replaced_without_a_record() {
    let [between, last] = restored_twice(Command::TreasuryKeysUnrecorded);
    assert_eq!(keys(&between), [50]);
    assert_eq!(keys(&last), [50], "a replaced treasury key is back");
    assert!(last.controls.replaced_keys.contains(&Hex([61; 33])));

    let (mut renewed, mut fork) = (between.clone(), between);
    renewed.apply(15, &Command::TreasuryKeys(vec![Hex([64; 33])]));
    fork.apply(15, &Command::FeedKeys(vec![Hex([51; 33])]));
    renewed.tighten(&[fork.safeguards(), last.safeguards()]);
    assert_eq!(keys(&renewed), [64, 51], "a key that was made after the recovery stays");
}

/// pawl-1
#[test]
fn a_second_restore_brings_back_no_feed_key_that_was_replaced_without_a_record() {
    let [between, last] = restored_twice(Command::FeedKeysUnrecorded);
    assert_eq!(between.controls.feed_keys, []);
    assert!(!last.controls.feed_keys.contains(&Hex([61; 33])), "a replaced feed key is back");

    let mut first = fixture::view(2);
    first.apply(1, &Command::FeedKeys(vec![Hex([50; 33])]));
    let mut without = fixture::view(2);
    without.apply(1, &Command::TreasuryKeys(vec![Hex([64; 33])]));
    first.tighten(&[without.safeguards()]);
    assert_eq!(keys(&first), [64, 50], "a history that never had a feed key kills none");
}

/// pawl-1
#[test]
fn a_replaced_feed_key_that_both_histories_recorded_revives_no_treasury_key() {
    let feeds = Command::FeedKeys(vec![Hex([51; 33])]);
    let [first, second, third] =
        [61, 62, 63].map(|key| [feeds.clone(), Command::TreasuryKeysUnrecorded(vec![Hex([key; 33])])]);
    let between = restored(&second, &after(summary(1, 20, 14), &third).ledger.view);
    assert_eq!(keys(&restored(&first, &between)), [51]);
}

/// kb-24
#[test]
fn a_recovery_keeps_the_lowest_at_risk_of_histories_that_share_an_archive() {
    let (mut bank, _) = forked(&[], &[]);
    for id in 10..=15 {
        let ledger = &mut bank.store_of(id).summary.ledger;
        (ledger.archive, ledger.at_risk) = (Some(Hex([3; 16])), Some(if id == 15 { 0 } else { 1000 }));
    }
    let Summary { mut ledger, .. } = bank.plan().unwrap().choice.parent;
    let recovery = Recovery { amendment: bank.plan().unwrap().amendment, ..Recovery::new(Term::default(), Vec::new()) };
    ledger.apply_recovery(11, &recovery);
    assert!(ledger.at_risk == Some(0), "the limit on what is at risk is lifted");

    let bequest = bank.plan().unwrap().bequest;
    bank.store_of(15).summary.ledger.archive = Some(Hex([4; 16]));
    assert_eq!(bank.plan().unwrap().changes_kept(), [""; 0], "the limit was for another archive");
    bank.silence(&[15]);
    let origins = [summary(2, 5, 30).history.head()].into();
    bank.store_of(13).pooled = Some(Pooled { bequest, origins, ..Pooled::default() });
    assert_eq!(bank.plan().unwrap().changes_kept(), ["`at_risk` is 0"], "an interrupted run forgets the limit");
}

/// kb-18
#[test]
fn a_treasury_key_that_only_a_backup_has_is_not_taken_even_by_a_second_run() {
    let (mut bank, _) = forked(&[], &[Command::TreasuryKeys(vec![Hex([66; 33])])]);
    assert_eq!(keys(&bank.plan().unwrap().view()), [66, 50], "a store that runs is believed");
    bank.give_folder(15);
    let first = bank.plan().unwrap();
    assert_eq!(keys(&first.view()), [50]);

    // A source has saved what the backup said, and the run is repeated without the backup.
    bank.silence(&[FOLDERS + 15]);
    let origins = first.merge_jobs.into_values().flatten().flat_map(|merge_job| merge_job.origins).collect();
    bank.store_of(13).pooled = Some(Pooled { bequest: first.bequest, origins, ..Pooled::default() });
    assert_eq!(keys(&bank.plan().unwrap().view()), [50], "a changed backup let a stranger issue money");
}

/// The members after a recovery that pools a fork in which these were removed. The lead's view has changed too.
fn members_after_a_fork_without(removed: &[u32]) -> Vec<u32> {
    let left = fixture::view(2).members.into_iter().filter(|it| !removed.contains(&it.id.0));
    let (bank, _) = forked(&rotations(60), &[Command::Members(left.collect())]);
    bank.plan().unwrap().view().members.iter().map(|it| it.id.0).collect()
}

/// gusset-1
#[test]
fn a_signer_or_gateway_that_a_pooled_history_has_removed_stays_out() {
    assert_eq!(members_after_a_fork_without(&[4, 8]), [1, 2, 3, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15]);
    assert!(members_after_a_fork_without(&[4, 5, 6]).contains(&4), "no signer is left");
}

/// gusset-1
#[test]
fn a_store_that_a_pooled_history_has_removed_stays_out() {
    assert!(!members_after_a_fork_without(&[13]).contains(&13), "a removed store is a member again");
}

/// gusset-1
#[test]
fn the_last_sequencer_or_store_of_a_zone_stays_and_the_report_says_to_replace_it() {
    let left = fixture::view(2).members.into_iter().filter(|it| ![3, 10, 13, 14].contains(&it.id.0));
    let (bank, _) = forked(&rotations(60), &[Command::Members(left.collect())]);
    let (known, numbering) = (bank.known(&[]), Numbering { last_payout: None, clock: 0 });
    let report = RecoveryReport::of_plan(Ending::Recovered, &bank.plan().unwrap(), &known, numbering);
    assert_eq!(report.removed_kept, [3, 10, 13].map(|id| known.name(NodeId(id))));
    assert!(report.to_string().contains("Replace each with `tallow apply`"));
}

/// gusset-2
#[test]
fn a_store_that_the_input_copy_has_removed_reads_nothing_that_its_peers_can_read() {
    let readers = |removed: &[u32]| {
        let left = fixture::view(2).members.into_iter().filter(|it| !removed.contains(&it.id.0));
        let (bank, _) = forked(&rotations(60), &[Command::Members(left.collect())]);
        Vec::from_iter(bank.plan().unwrap().merge_jobs.into_keys().map(|it| it.0))
    };
    assert_eq!(readers(&[]), [13]);
    assert_eq!(readers(&[13]), [14]);
}
