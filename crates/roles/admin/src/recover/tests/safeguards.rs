//! Keys, pauses and limits on which histories differ.

use super::*;
use tallow_cashu::Hex;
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
