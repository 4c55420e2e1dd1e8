//! What a source takes from other nodes before the new generation begins.

use super::*;
use tallow_protocol::Lot;

impl Bank {
    /// Each source that has something to take, with a donor and the positions after and through which that has records.
    fn lots(&self) -> Vec<(u32, u32, Option<Position>, Position)> {
        let brief =
            |source: NodeId, lot: Lot| (source.0, lot.donor.0, lot.after.map(|it| it.position), lot.head.position);
        let lots = self.plan().unwrap().lots.into_iter();
        lots.flat_map(|(source, lots)| lots.into_iter().map(move |lot| brief(source, lot))).collect()
    }

    pub(super) fn store_of(&mut self, id: u32) -> &mut RecordHoldings {
        let Holdings::Records(held) = &mut self.answers.get_mut(&NodeId(id)).unwrap().holdings else { unreachable!() };
        held
    }
}

/// salvage-1
#[test]
fn no_generation_begins_until_a_damaged_source_has_what_its_peers_and_the_logs_have_left() {
    let mut bank = Bank::new(20, 10);
    [(13, 8), (14, 16)].into_iter().for_each(|(id, lacks)| _ = bank.remnant(id, lacks, false));
    bank.store(15, 4);
    bank.log(1, 10, 10).after_min = 6;
    assert_eq!(bank.lots(), [(13, 14, None, 10), (13, 15, None, 4), (13, 1, Some(6), 10)]);

    let command = recover(RecoverOptions { accepted_loss: Some(80), ..RecoverOptions::default() });
    let (mut admin, mut cx) = (Admin::new(command, fixture::view(2).members), Context::new(1));
    let mut installs = |bank: &mut Bank| {
        (0..400).any(|_| {
            cx.now += Duration::from_millis(25);
            bank.serve(&mut admin, &mut cx).is_some()
        })
    };
    assert!(!installs(&mut bank));
    bank.store_of(13).backfilled = bank.plan().unwrap().lots[&NodeId(13)].clone();
    assert!(installs(&mut bank));
}

/// One trimmed log has 50 spends. The other nodes share the first 7, and are on a fork of one entry. That is a spend in
/// the logs if `logged`, and in the stores if `stored`.
fn forked_beside_a_trimmed_log(logged: bool, stored: bool) -> Bank {
    let (mut bank, mut idle) = (Bank::new(50, 50), summary(1, 50, 7));
    let shared = idle.history.head();
    idle.history.push(Some(Term { number: 2, nonce: 7, ..Term::default() }), [77; 16]);
    let mut busy = idle.clone();
    busy.history.push(None, [78; 16]);
    busy.ledger.apply_claim(&claim([write(Kind::Note, 1, 8, 8), write(Kind::Output, 1, 78, 8)]));
    (2..=3).for_each(|id| bank.log_on(id, if logged { busy.clone() } else { idle.clone() }));
    for id in 10..=15 {
        bank.store_on(id, if stored { busy.clone() } else { idle.clone() });
        bank.store_of(id).written = if stored { busy.history.head() } else { shared };
    }
    bank.log(1, 50, 50).after_min = 5;
    bank
}

/// salvage-2. The stores hold every spend from before the fork, and the log holds every one since.
#[test]
fn a_fork_that_only_a_trimmed_log_holds_is_kept_if_the_other_has_only_idled() {
    let bank = forked_beside_a_trimmed_log(false, false);
    assert_eq!(bank.verdict().0, 50, "the fork with the spends is given up");
    assert_eq!(bank.lots(), [(10, 1, Some(5), 50), (13, 1, Some(5), 50)]);
}

#[test]
fn a_source_that_may_yet_be_fed_a_record_of_its_own_fork_takes_none_of_another() {
    assert_eq!(forked_beside_a_trimmed_log(true, false).lots(), []);
}

#[test]
#[ignore = "known bug: salvage-2"]
#[should_panic(expected = "the fork with the spends is given up")]
fn a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it() {
    assert_eq!(forked_beside_a_trimmed_log(true, true).verdict().0, 50, "the fork with the spends is given up");
}

/// backfill-2, backfill-3
#[test]
fn a_source_with_records_of_another_history_takes_nothing() {
    let mut bank = Bank::new(20, 10);
    bank.log(1, 10, 10).after_min = 6;
    (13..=15).for_each(|id| _ = bank.remnant(id, 8, false));
    assert!(!bank.lots().is_empty());
    (13..=15).for_each(|id| _ = bank.remnant(id, 8, true));
    assert_eq!(bank.lots(), []);
    (13..=15).for_each(|id| bank.store_on(id, summary(2, 5, 9)));
    assert_eq!((bank.verdict().0, bank.lots()), (10, vec![]));
}

/// backfill-4
#[test]
fn a_source_takes_a_logs_entries_past_its_last_known_commit() {
    let mut bank = Bank::new(20, 4);
    bank.log(1, 9, 10).after_min = 6;
    assert_eq!((bank.verdict().0, bank.lots().len()), (10, 2));
    assert!(bank.lots().iter().all(|(.., through)| *through == 10), "the log's last entry is not backfilled");
}

#[test]
fn a_complete_source_takes_only_from_copies_of_its_history_that_got_further() {
    let mut bank = Bank::new(20, 10);
    bank.store(13, 7);
    bank.store(14, 4);
    bank.store(15, 4);
    bank.log(1, 7, 7).after_min = 2;
    assert_eq!(bank.lots(), []);
    bank.remnant(14, 80, false);
    bank.log(1, 10, 10).after_min = 8;
    assert_eq!(bank.lots(), [(13, 14, None, 10), (13, 1, Some(8), 10)]);
    assert_eq!(bank.verdict().1, Exposure::AtMost(24));
    bank.store_on(15, summary(2, 5, 9));
    assert_eq!(bank.lots().len(), 2, "a store on a fork gives nothing");
}

#[test]
fn records_that_were_backfilled_for_another_history_are_not_passed_off_as_counted() {
    let mut bank = Bank::new(20, 10);
    (13..=15).for_each(|id| _ = bank.remnant(id, id.into(), false));
    let lot = Lot { donor: NodeId(1), slots: Slots::ALL, after: None, head: summary(2, 20, 12).history.head() };
    assert_eq!(bank.verdict().1, Exposure::AtMost(80));
    bank.store_of(13).backfilled.push(lot);
    assert_eq!(bank.verdict().1, Exposure::Unknown);
}

/// vault-2
#[test]
fn of_equal_logs_one_that_has_been_replaced_is_not_the_one_to_go_on_from() {
    let mut bank = Bank::new(20, 9);
    (1..=3).for_each(|id| _ = bank.log(id, 9, 10));
    for replaced in [1, 2, 3].map(NodeId) {
        let mut roster = fixture::view(2).members;
        roster.iter_mut().filter(|it| it.id == replaced).for_each(|it| (it.id, it.name) = (NodeId(16), "new".into()));
        let plan = bank.plan_for(&roster).unwrap();
        assert!(plan.origin != replaced && matches!(plan.base, Base::Log(_)));
    }
}

/// keep-5
#[test]
fn an_older_log_that_has_met_a_later_generation_gives_its_spends() {
    let mut bank = Bank::new(20, 0);
    let later = bank.log(2, 12, 12);
    install(later, None);
    let head = open_term(later);
    (later.after_min, later.report.committed) = (13, Some(head));
    bank.answer(4, vec![head], Holdings::Nothing);
    let older = &mut bank.log(1, 9, 10).report;
    (older.lineage, older.committed) = (Lineage::new(FIRST, []), None);
    assert!(bank.lots().contains(&(10, 1, Some(0), 10)) && bank.lots().contains(&(13, 1, Some(0), 10)));

    bank.log_of(1).report.history = summary(2, 20, 10).history;
    assert!(bank.lots().iter().all(|lot| lot.1 != 1), "the spends of another history are taken");
}

#[test]
#[ignore = "known bug: strand-2"]
#[should_panic(expected = "the whole log is dropped for its last entry")]
fn an_older_log_gives_its_spends_though_its_last_entry_never_committed() {
    let gives = |has_tail: bool| {
        let mut bank = Bank::new(20, 0);
        let later = bank.log(2, 12, 12);
        install(later, None);
        let head = open_term(later);
        (later.after_min, later.report.committed) = (13, Some(head));
        bank.answer(4, vec![head], Holdings::Nothing);
        let older = bank.log(1, 9, 10);
        if has_tail {
            open_term(older);
        }
        (older.report.lineage, older.report.committed) = (Lineage::new(FIRST, []), None);
        bank.lots().contains(&(10, 1, Some(0), 10))
    };
    assert!(gives(false));
    assert!(gives(true), "the whole log is dropped for its last entry");
}

/// proof-1
#[test]
fn a_source_whose_lot_ends_past_the_history_drops_it_and_backfills_again() {
    let mut bank = Bank::new(20, 4);
    (1..=3).for_each(|id| bank.log(id, 9, 9 + u64::from(id == 3)).after_min = 6);
    for (source, lots) in bank.plan().unwrap().lots {
        bank.store_of(source.0).backfilled = lots;
    }
    assert!(bank.plan().unwrap().lots.is_empty());
    bank.silence(&[3]);
    let plan = bank.plan().unwrap();
    assert_eq!(Vec::from_iter(plan.lots), [10, 13].map(|id| (NodeId(id), Vec::new())), "no generation may begin yet");
    let stale = crate::recover::backfilling::stale(bank.store_of(10), &plan.parent.history);
    assert_eq!(Vec::from_iter(stale.iter().map(|lot| lot.donor)), [NodeId(3)]);
    bank.store_of(10).backfilled.clear();
    assert_eq!(bank.lots(), [(10, 1, Some(6), 9), (10, 2, Some(6), 9)]);
}

/// sim-1060: the stores of one range stand at the chosen log's last commit, and those of the other on another version of it.
#[test]
fn after_a_term_was_written_twice_a_source_on_the_chosen_side_takes_the_chosen_logs_tail() {
    let mut bank = Bank::new(20, 10);
    let mut other = summary(1, 20, 9);
    other.history.push(None, [99; 16]);
    bank.answer(4, vec![other.history.head().forked()], Holdings::Nothing);
    (10..=12).for_each(|id| bank.store_on(id, other.clone()));
    bank.log(1, 10, 12).after_min = 6;
    bank.log(2, 10, 11).after_min = 2;
    assert_eq!(bank.lots(), [(13, 1, Some(6), 12)]);

    let lot = bank.plan().unwrap().lots[&NodeId(13)][0].clone();
    bank.store_of(13).backfilled = vec![lot.clone()];
    assert!(bank.plan().unwrap().lots.is_empty());
    bank.store_of(13).backfilled = vec![Lot { donor: NodeId(2), ..lot }];
    assert!(bank.plan().unwrap().lots.is_empty(), "it may hold records of the other version");
}

/// sim-1060: the second term was written twice. The stores of one range stand in the first, and those of the other in that one.
#[test]
fn a_source_that_stopped_before_the_term_that_was_written_twice_takes_the_chosen_logs_spends() {
    let (mut bank, mut chosen) = (Bank::new(20, 4), summary(1, 20, 8));
    chosen.history.push(Some(Term { number: 2, nonce: 7, ..Term::default() }), [9; 16]);
    let mut other = chosen.clone();
    other.history.push(None, [99; 16]);
    for at in 10..=11 {
        chosen.history.push(None, [at as u8; 16]);
        chosen.ledger.apply_claim(&claim([write(Kind::Note, 1, at, 8), write(Kind::Output, 1, at, 8)]));
    }
    bank.answer(4, vec![other.history.head().forked()], Holdings::Nothing);
    (10..=12).for_each(|id| bank.store_on(id, other.clone()));
    bank.log_on(1, chosen);
    bank.log_of(1).after_min = 6;
    assert_eq!(bank.lots(), [(13, 1, Some(6), 11)]);
}

/// The source is on the chosen side of the term that was written twice, and stands one entry before the log's last commit.
#[test]
#[ignore = "known bug: sim-1060"]
#[should_panic(expected = "the source takes nothing")]
fn after_a_term_was_written_twice_a_source_that_lags_takes_the_chosen_logs_spends() {
    let mut bank = Bank::new(20, 10);
    let mut other = summary(1, 20, 9);
    other.history.push(None, [99; 16]);
    bank.answer(4, vec![other.history.head().forked()], Holdings::Nothing);
    (10..=12).for_each(|id| bank.store_on(id, other.clone()));
    bank.log(1, 11, 12).after_min = 6;
    bank.log(2, 10, 11).after_min = 2;
    assert!(bank.lots().iter().any(|&(source, donor, ..)| (source, donor) == (13, 1)), "the source takes nothing");
}

/// sim-8001985: the store took records of a version of the term that was given up.
#[test]
fn a_tail_that_may_be_of_a_term_that_was_written_twice_is_not_taken() {
    // The chosen log has all that follows the other's last commit, or else the other knows that it has forked.
    for (after_min, is_forked, through) in [(8, false, 8), (10, true, 8), (10, false, 9)] {
        let mut bank = Bank::new(20, 4);
        bank.log(1, 11, 12).after_min = after_min;
        let other = bank.log(2, 8, 9);
        (other.after_min, other.is_forked) = (6, is_forked);
        assert_eq!(bank.lots()[..2], [(10, 2, Some(6), through), (10, 1, Some(after_min), 12)]);
    }
}

/// Log 2 ends on a spend that a clone of the leader wrote at position 9. The chosen copy has another there, and goes on to 12.
#[test]
#[ignore = "known bug: sim-8001985"]
#[should_panic(expected = "a store takes a spend of another history")]
fn a_forked_tail_is_not_taken_though_no_hash_in_reach_shows_the_fork() {
    let takes_tail = |is_chosen_a_store: bool| {
        let mut bank = Bank::new(20, 4);
        match is_chosen_a_store {
            true => bank.store(10, 12),
            false => bank.log(1, 11, 12).after_min = 10,
        }
        let other = bank.log(2, 8, 8);
        other.report.history.push(None, [99; 16]);
        other.ledger.apply_claim(&claim([write(Kind::Note, 1, 9, 8), write(Kind::Output, 1, 99, 8)]));
        (other.report.last.position, other.after_min) = (9, 2);
        assert_eq!(bank.verdict().0, 12);
        let through = bank.lots().into_iter().filter(|lot| lot.1 == 2).map(|lot| lot.3).max();
        through.expect("what that log has committed is taken") > 8
    };
    assert_eq!([true, false].map(takes_tail), [false; 2], "a store takes a spend of another history");
}
