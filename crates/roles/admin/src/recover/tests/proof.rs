//! What shows that no commit is missing.

use super::*;
use crate::recover::RecoveryReport;
use tallow_protocol::message::sequencer_admin::{OrderReply, Outcome, Standing, Status};

/// What has become of a sequencer's disk, as far as it can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    /// It has run throughout, or has kept its marker.
    Current,
    /// It holds all that anyone has seen, but its machine has rebooted.
    Rebooted,
    /// The stores have seen more.
    Old,
    Empty,
    Silent,
}

/// relic-14
#[test]
fn a_current_archive_stands_in_for_lost_logs_unless_a_node_is_silent_or_has_seen_more() {
    let exposure = |bank: &Bank| {
        let known = bank.known(&[]);
        Inventory { has_whole_archive: true, ..bank.inventory(&known) }.plan().unwrap().exposure()
    };
    let mut bank = bank_on([Disk::Empty; 3]);
    assert_eq!(exposure(&bank), Exposure::Nothing);
    bank.answer(4, vec![summary(1, 5, 21).history.head()], Holdings::Nothing);
    assert_eq!(exposure(&bank), Exposure::Unknown);
    assert_eq!(exposure(&bank_on([Disk::Empty, Disk::Empty, Disk::Silent])), Exposure::Unknown);
}

/// A bank in which every other node answers. Every store and signer has seen position 20, and no node has seen more.
fn bank_on(disks: [Disk; 3]) -> Bank {
    let mut bank = Bank::new(5, 20);
    for (id, disk) in (1..).zip(disks) {
        match disk {
            Disk::Current => {
                let report = &mut bank.log(id, 20, 20).report;
                (report.is_proven, report.vouches) = (true, true);
            }
            Disk::Rebooted => _ = bank.log(id, 20, 20),
            Disk::Old => _ = bank.log(id, 10, 10),
            Disk::Silent => bank.silence(&[id]),
            Disk::Empty => bank.log(id, 0, 0).report.lost = Some(LogId::MAX),
        }
    }
    for id in 4..=6 {
        let holdings = Holdings::View(Box::new(fixture::view(2)));
        bank.answer(id, vec![summary(1, 5, 20).history.head()], holdings);
    }
    bank
}

fn dry_run(bank: Bank, disks_are_current: bool) -> RecoveryReport {
    dry_run_with_spares(bank, disks_are_current, &[])
}

fn dry_run_with_spares(mut bank: Bank, disks_are_current: bool, spares: &[&str]) -> RecoveryReport {
    let mut recover = recover(RecoverOptions { disks_are_current, dry_run: true, ..RecoverOptions::default() });
    recover.expect_spares(spares.iter().map(|name| name.to_string()).collect());
    let (mut admin, mut cx) = (Admin::new(recover, fixture::view(2).members), Context::new(1));
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(250);
        bank.serve(&mut admin, &mut cx);
    }
    admin.finish().unwrap()
}

/// An autoscaler keeps most spare signers stopped (berth-3).
#[test]
fn a_stopped_spare_signer_is_asked_for_only_if_its_answer_could_make_the_loss_known() {
    let said = |disk, silent: &[u32], disks_are_current| {
        let mut bank = bank_on([disk; 3]);
        bank.silence(silent);
        let report = dry_run_with_spares(bank, disks_are_current, &["signer-6"]);
        assert_eq!(report.loss, Exposure::Unknown);
        report.to_string()
    };
    let blames_silence = |said: &str| said.contains("a node that is not answering");

    let restored = said(Disk::Old, &[6], false);
    assert!(!restored.contains("Start ") && !blames_silence(&restored), "{restored}");
    assert!(restored.contains("Not answering: signer-6."), "{restored}");
    let rebooted = said(Disk::Rebooted, &[6], false);
    assert!(rebooted.contains("tallow recover --disks-are-current"), "{rebooted}");

    let with_another = said(Disk::Old, &[5, 6], false);
    assert!(with_another.contains("Start signer-5 if") && blames_silence(&with_another), "{with_another}");
    let last_doubt = said(Disk::Rebooted, &[6], true);
    assert!(last_doubt.contains("Start signer-6 if") && blames_silence(&last_doubt), "{last_doubt}");
}

/// audit-1, witness-1, roll-1, vouch-3, fork-known-5: any two logs can have committed more, and told nobody that is left.
#[test]
fn only_two_current_logs_show_that_nothing_is_lost() {
    let kinds = [Disk::Current, Disk::Rebooted, Disk::Old, Disk::Empty, Disk::Silent];
    for disks in (0..125).map(|case| [1, 5, 25].map(|place| kinds[case / place % 5])) {
        if disks.iter().filter(|disk| **disk == Disk::Silent).count() > 1 {
            assert!(matches!(bank_on(disks).plan(), Err(Blocker::Sequencers(_))));
            continue;
        }
        let report = dry_run(bank_on(disks), false);
        let is_proven = disks.iter().filter(|disk| **disk == Disk::Current).count() >= 2;
        let expected =
            if is_proven { (Exposure::Nothing, Ending::Possible) } else { (Exposure::Unknown, Ending::Declined) };
        assert_eq!((report.loss, report.ending), expected, "{disks:?}");
        let reassures =
            ["so there may be none", "Nothing shows a loss"].iter().any(|it| report.to_string().contains(it));
        assert_eq!(reassures, !is_proven, "{report}");
    }
}

#[test]
fn the_operators_word_stands_in_for_markers_and_is_asked_for_only_where_it_would_do() {
    use Disk::*;
    for (disks, does) in [
        ([Rebooted; 3], true),
        ([Current, Rebooted, Empty], true),
        ([Rebooted, Empty, Empty], false),
        ([Current, Empty, Empty], false),
        ([Old; 3], false),
        ([Old, Old, Empty], false),
    ] {
        assert_eq!(dry_run(bank_on(disks), false).may_be_restored, does, "{disks:?}");
        assert_eq!(dry_run(bank_on(disks), true).loss == Exposure::Nothing, does, "{disks:?}");
    }
}

/// vouch-3
#[test]
fn a_sequencer_that_has_lost_its_vote_proves_nothing() {
    let verdict = |disks| {
        let mut bank = bank_on(disks);
        for id in 1..=2 {
            let report = &mut bank.log_of(id).report;
            (report.voters_since, report.voters) = (8, [1, 2].map(NodeId).into());
        }
        dry_run(bank, false).loss
    };
    assert_eq!(verdict([Disk::Rebooted, Disk::Rebooted, Disk::Current]), Exposure::Unknown);
    assert_eq!(verdict([Disk::Current, Disk::Empty, Disk::Empty]), Exposure::Nothing, "one of two voters is enough");
}

/// vault-1
#[test]
fn the_empty_logs_of_sequencers_that_never_had_a_vote_are_no_loss() {
    let mut bank = bank_on([Disk::Rebooted; 3]);
    (16..=17).for_each(|id| bank.log(id, 0, 0).report.lost = Some(LogId::MAX));
    let known = bank.known(&[]);
    let plan = Inventory { are_disks_current: true, ..bank.inventory(&known) }.plan().unwrap();
    assert_eq!(plan.exposure(), Exposure::Nothing);
}

#[test]
fn a_loss_that_is_known_is_stated_beside_the_doubt() {
    let mut bank = bank_on([Disk::Empty; 3]);
    (13..=15).for_each(|id| bank.store(id, 2));
    let said = dry_run(bank, false).to_string();
    assert!(said.contains("The loss is unknown") && said.contains("spends worth up to 24"), "{said}");
    assert!(!said.contains("there may be none"), "{said}");
}

/// Gives the word to sequencers that are held from this time on, and until then wait for store 10.
fn give_word(mut bank: Bank, roster: &[Member], held_from: Duration) -> RecoveryReport {
    let options = RecoverOptions { disks_are_current: true, dry_run: true, ..RecoverOptions::default() };
    let (mut admin, mut cx) = (Admin::new(Recover::new(options, roster), roster.into()), Context::new(1));
    while cx.halted.is_none() {
        cx.now += Duration::from_millis(25);
        admin.flush(&mut cx);
        let is_held = cx.now > held_from;
        for (to, message) in cx.messages.clone() {
            if let (1..=3, Message::Order(Order { id, action: Action::Status })) = (to.node.0, message)
                && bank.answers.contains_key(&to.node)
            {
                let standing = Standing::Rejoining(if is_held { Vec::new() } else { vec![NodeId(10)] });
                let status = crate::fixture::leader_status(to.node, fixture::view(2));
                let status = Status { standing, held: is_held.then(Default::default), leader: None, ..status };
                admin.handle(
                    Event::Message(to, OrderReply { id, outcome: Outcome::Status(status.into()) }.into()),
                    &mut cx,
                );
            }
        }
        bank.serve(&mut admin, &mut cx);
    }
    admin.finish().unwrap()
}

/// desk-2: it decided after 3 s, and called the loss unknown.
#[test]
fn the_word_waits_for_a_roll_call_that_lacks_a_store() {
    let mut bank = Bank::new(5, 20);
    (1..=3).for_each(|id| _ = bank.log(id, 20, 20));
    bank.silence(&[10]);
    assert_eq!(give_word(bank, &fixture::view(2).members, Duration::from_secs(5)).loss, Exposure::Nothing);
}

/// vault-7
#[test]
fn the_word_ends_a_hold_though_sequencers_that_were_only_enrolled_are_silent() {
    let (mut bank, mut roster) = (bank_on([Disk::Rebooted; 3]), fixture::view(2).members);
    let heirs = [0, 1].map(|index| Member { id: NodeId(16 + index), ..roster[index as usize].clone() });
    (1..=3).for_each(|id| bank.log_of(id).ledger.view.registry.last_id = Some(NodeId(17)));
    roster.extend(heirs);
    assert!(matches!(bank.plan_for(&roster), Err(Blocker::Quorum(_))), "no generation may begin without them");
    assert_eq!(give_word(bank, &roster, Duration::ZERO).loss, Exposure::Nothing);
}

/// proof-2: the third sequencer had reported to the others, and then fell silent.
#[test]
fn the_word_makes_up_for_no_silent_voter_beside_an_empty_log() {
    for (second, loss) in [(Disk::Empty, Exposure::Unknown), (Disk::Rebooted, Exposure::Nothing)] {
        let bank = bank_on([Disk::Rebooted, second, Disk::Silent]);
        assert_eq!(give_word(bank, &fixture::view(2).members, Duration::ZERO).loss, loss);
    }
}

/// sim-41000080
#[test]
fn logs_that_an_interrupted_recovery_left_without_its_first_entry_are_not_called_lost() {
    let mut bank = bank_on([Disk::Old, Disk::Old, Disk::Current]);
    for id in 1..=2 {
        let report = &mut bank.log(id, 10, 10).report;
        (report.lineage.generation, report.fence) = (FIRST, FIRST);
    }
    let report = dry_run(bank, false);
    assert!(report.may_be_whole && report.loss == Exposure::Unknown);
    assert!(matches!(&report.reasons[..], [only] if only.starts_with("a recovery was interrupted")), "{report}");
}

/// sim-41350066: if only the two shorter logs entered, an interruption would make the loss unknown.
#[test]
fn the_shorter_logs_enter_a_generation_only_after_the_one_that_goes_on() {
    let mut bank = bank_on([Disk::Current; 3]);
    bank.log(3, 20, 22).report.is_proven = true;
    let mut admin = Admin::new(recover(RecoverOptions::default()), fixture::view(2).members);
    let (mut cx, mut ordered) = (Context::new(1), Vec::new());
    while cx.now < Duration::from_secs(60) && ordered.len() < 20 {
        cx.now += Duration::from_millis(50);
        admin.flush(&mut cx);
        for (to, message) in cx.messages.clone() {
            let Message::Order(Order { id, action: Action::Recover(_) }) = message else { continue };
            ordered.push(to.node.0);
            if ordered.len() == 5 {
                admin.handle(Event::Message(to, OrderReply { id, outcome: Outcome::Done }.into()), &mut cx);
            }
        }
        bank.serve(&mut admin, &mut cx);
    }
    assert!(ordered.starts_with(&[3; 5]) && ordered.contains(&1) && ordered.contains(&2), "{ordered:?}");
}
