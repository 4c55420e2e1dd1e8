//! Which store a range goes on from, when none is both complete and up to date.

use super::*;
use tallow_protocol::Remnant;

impl Bank {
    /// Has a store at position 10 hold none of its slots completely, and lack so much of them.
    pub(super) fn remnant(&mut self, id: u32, lacks: u128, is_foreign: bool) -> &mut RecordHoldings {
        self.store_holding(id, summary(1, self.busy, 10), SlotSet::default());
        let Holdings::Records(held) = &mut self.answers.get_mut(&NodeId(id)).unwrap().holdings else { unreachable!() };
        let slots = fixture::view(2).placement.owned_by(NodeId(id));
        (held.remnants, held.records) = (vec![Remnant { slots, lacks, is_foreign }], 5);
        held
    }
}

/// fork-7
#[test]
fn a_store_that_is_refilling_is_preferred_to_a_complete_one_that_has_less() {
    let mut bank = Bank::new(20, 10);
    bank.remnant(14, 16, false);
    bank.remnant(15, 8, false);
    for (position, loss, source) in [(0, 80, 15), (8, 80, 15), (9, 8, 13)] {
        bank.store(13, position);
        assert_eq!(bank.verdict(), (10, Exposure::AtMost(loss), vec![10, 11, 12, source]));
    }
}

/// fork-7
#[test]
fn an_empty_store_is_preferred_to_none_that_has_records() {
    let mut bank = Bank::new(20, 10);
    [13, 15].into_iter().for_each(|id| bank.store(id, 0));
    bank.remnant(14, 0, false).remnants.clear();
    assert_eq!(bank.verdict(), (10, Exposure::AtMost(80), vec![10, 11, 12, 14]), "its disk does not say what it lacks");
    bank.remnant(14, 0, true);
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![10, 11, 12, 14]), "some are of another history");
    bank.store_on(14, summary(2, 20, 7));
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![10, 11, 12, 14]), "it is on a fork");
}

#[test]
fn a_store_on_a_fork_is_preferred_to_a_backup_from_before_the_fork() {
    let mut bank = Bank::new(20, 10);
    let mut fork = summary(1, 20, 7);
    fork.history.push(Some(Term { number: 2, nonce: 7, ..Term::default() }), [7; 16]);
    bank.store_on(14, fork);
    for (position, source) in [(6, 14), (7, 13)] {
        [13, 15].into_iter().for_each(|id| bank.store(id, position));
        assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![10, 11, 12, source]));
    }
}

/// operator-6
#[test]
fn no_loss_is_offered_while_a_log_that_reaches_back_to_its_start_can_make_the_stores_whole() {
    let mut bank = Bank::new(20, 10);
    (13..=15).for_each(|id| _ = bank.remnant(id, 8, false));
    bank.log(1, 10, 10);
    bank.prove();
    assert!(matches!(bank.plan(), Err(Blocker::Rereading(_))));
    let stalled = Inventory { expects_replay: false, ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    assert_eq!(stalled.exposure(), Exposure::Nothing, "a log may not know how far it is committed until it goes on");
    bank.log(1, 10, 10).after_min = 1;
    assert_eq!(bank.verdict().1, Exposure::AtMost(80));
}

/// sim-7002688: the second log's sequencer had been removed, so no store ever asked it.
#[test]
fn a_log_goes_on_only_once_the_complete_stores_are_within_its_reach() {
    let mut bank = Bank::new(20, 10);
    (13..=14).for_each(|id| _ = bank.remnant(id, 8, false));
    bank.store(15, 3);
    (1..=2).for_each(|id| bank.log(id, 10, 10).after_min = 5);
    bank.log(3, 6, 6).after_min = 2;
    let plan = bank.plan().unwrap();
    assert_eq!((matches!(plan.base, Base::Log(_)), plan.replaying), (true, vec![NodeId(15)]));
    let stalled = Inventory { expects_replay: false, ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    assert!(matches!(stalled.base, Base::Stores(_)));
    (1..=2).for_each(|id| bank.log_of(id).ledger.view.members.retain(|member| member.id != NodeId(3)));
    assert_eq!(bank.verdict().1, Exposure::AtMost(80), "a dry run counts on a sequencer that is removed");
}
