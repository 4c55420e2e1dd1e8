//! Which store a range goes on from, when none is both complete and up to date.

use super::*;

impl Bank {
    /// Has a store at position 10 hold none of its slots completely, and have so many records.
    pub(super) fn partial(&mut self, id: u32, records: u64) -> &mut RecordHoldings {
        self.store_holding(id, summary(1, self.busy, 10), SlotSet::default());
        self.store_of(id).records = records;
        self.store_of(id)
    }
}

/// fork-7
#[test]
fn a_complete_store_that_has_less_reads_those_that_are_refilling() {
    let mut bank = Bank::new(20, 10);
    [(14, 5), (15, 7)].into_iter().for_each(|(id, records)| _ = bank.partial(id, records));
    for (position, loss, source, input_copies) in [(0, 80, 15, &[14][..]), (8, 16, 13, &[14, 15])] {
        bank.store(13, position);
        assert_eq!(bank.verdict(), (10, Exposure::AtMost(loss), vec![10, 11, 12, source]));
        assert!(
            bank.plan().unwrap().merge_jobs[&NodeId(source)]
                .iter()
                .map(|merge_job| &merge_job.input_copy.0)
                .eq(input_copies)
        );
    }
}

/// fork-7
#[test]
fn a_store_on_a_fork_is_preferred_to_empty_ones() {
    let mut bank = Bank::new(20, 10);
    [13, 15].into_iter().for_each(|id| bank.store(id, 0));
    bank.store_on(14, summary(2, 20, 7));
    assert_eq!(bank.verdict(), (10, Exposure::Unknown, vec![10, 11, 12, 14]));
}

/// shelf-4
#[test]
fn no_amount_is_demanded_for_records_that_damaged_stores_may_have_between_them() {
    let mut bank = Bank::new(20, 10);
    (13..=15).for_each(|id| bank.partial(id, 5).damaged = Slots::ALL.into());
    bank.log(1, 10, 10);
    bank.prove();
    bank.log(1, 10, 10).after_min = 1;
    let plan = bank.plan().unwrap();
    assert!(plan.is_accepted(Some(0)) && !plan.is_accepted(None), "{:?}", plan.exposure());
    assert!(plan.are_books_short, "no recount would show what is missing");
}

/// shelf-4
#[test]
fn damaged_stores_lose_nothing_if_their_pooled_records_add_up_to_the_books() {
    let losses = |missing: usize, is_archived: bool| {
        let mut bank = Bank::new(20, 10);
        (13..=15).for_each(|id| bank.partial(id, 5).damaged = Slots::ALL.into());
        for id in 1..=3 {
            let log = bank.log(id, 10, 10);
            log.after_min = 1;
            log.ledger.view.epochs.extend(is_archived.then(|| tallow_protocol::Epoch {
                number: 0,
                state: tallow_protocol::EpochState::Archived,
                ..log.ledger.view.epochs[0]
            }));
        }
        bank.prove();
        let claims = (1..=10).map(|at| claim([write(Kind::Note, 1, at, 8), write(Kind::Output, 1, at, 8)]));
        bank.stored = claims.flat_map(tallow_protocol::Claim::into_records).skip(missing).collect();
        let command = recover(RecoverOptions::default());
        let (mut admin, mut cx) = (Admin::new(command, fixture::view(2).members), Context::new(1));
        for tick in 0..1000 {
            cx.now = Duration::from_millis(25 * tick);
            if let Some(install) = bank.serve(&mut admin, &mut cx) {
                assert_eq!(install.recovery.loss, None);
                return Exposure::Nothing;
            }
        }
        admin.finish().unwrap().loss
    };
    assert_eq!(losses(0, false), Exposure::Nothing);
    assert_eq!(losses(1, false), Exposure::Unknown, "a lost record goes unnoticed");
    assert_eq!(losses(0, true), Exposure::Unknown, "no books count tombstones");
}

/// operator-6
#[test]
fn no_loss_is_offered_while_a_log_that_reaches_back_to_its_start_can_make_the_stores_whole() {
    let mut bank = Bank::new(20, 10);
    (13..=15).for_each(|id| _ = bank.partial(id, 5));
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
    (13..=14).for_each(|id| _ = bank.partial(id, 5));
    bank.store(15, 3);
    (1..=2).for_each(|id| bank.log(id, 10, 10).after_min = 5);
    bank.log(3, 6, 6).after_min = 2;
    let plan = bank.plan().unwrap();
    assert_eq!((matches!(plan.base, Base::Log(_)), plan.replaying), (true, [NodeId(15)].into()));
    let stalled = Inventory { expects_replay: false, ..bank.inventory(&bank.known(&[])) }.plan().unwrap();
    assert!(matches!(stalled.base, Base::Stores(_)));
    (1..=2).for_each(|id| bank.log_of(id).ledger.view.members.retain(|member| member.id != NodeId(3)));
    let plan = bank.plan().unwrap();
    assert!(plan.replaying.is_empty(), "a dry run counts on a replay from a sequencer that is removed");
    assert!(plan.merge_jobs[&NodeId(15)].iter().any(|merge_job| merge_job.input_copy == NodeId(3)));
}
