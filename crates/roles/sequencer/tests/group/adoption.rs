//! A generation that begins from the stores, and whose first entry is followed by the claims that a recovery has adopted.

use crate::rig::*;
use crate::rivals::{holdings, lineage};
use tallow_protocol::Slots;

/// The leader commits deposit 0, and alone appends deposit 1. Returns the rig, the leader and a follower.
fn with_a_tail() -> (Rig, u32, u32) {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    rig.settle();
    let [old, other, _] = rig.roles();
    let committed = rig.status(old).committed;
    rig.isolate(old);
    rig.send_claim(old, committed, deposit(1, 1));
    rig.run(ms(50));
    rig.adopted = vec![deposit(1, 1)];
    (rig, old, other)
}

/// loom-2
#[test]
fn an_adopted_claim_stays_a_tail_and_is_in_no_former_log() {
    let (mut rig, old, _) = with_a_tail();
    let before = holdings(&mut rig, old, None);
    rig.recover_with(Some(Vec::new()), &lineage(1, &[]), old, [old, old]);
    for _ in 0..3 {
        rig.run(ms(100));
        let log = holdings(&mut rig, old, None);
        assert_eq!(log.former[0].history.head(), before.settled, "stores can pool a claim that never committed");
        assert_eq!((log.settled.generation().number, log.records_after()), (1, before.settled.position));
        let tail = log.tail.expect("it was asked for");
        assert_eq!((tail.entries.len(), tail.origins), (1, vec![before.report.history.head()]));
        rig.cut_power(old);
        rig.start(old);
    }
}

#[test]
fn adopted_claims_commit_with_the_generation_and_reach_the_stores_through_the_log() {
    let (mut rig, old, other) = with_a_tail();
    rig.recover_with(Some(Vec::new()), &lineage(1, &[]), old, [old, other]);
    let first = holdings(&mut rig, old, None).settled.position;
    rig.cuts.clear();
    rig.commit(2..3);
    rig.settle();
    for id in 1..=3 {
        assert_eq!(keys_in(rig.follow(id, Slots::ALL.into(), first).unwrap()), keys_of(1..3));
    }
}

/// The sources may have pooled records although no history has an entry left.
#[test]
fn an_empty_store_cannot_follow_a_generation_that_begins_from_the_stores_at_position_zero() {
    let mut rig = Rig::new(1);
    for id in 1..=3 {
        rig.cut_power(id);
        rig.node(id).disk = tallow_disk::SimDisk::new(id.into());
    }
    rig.observers.values_mut().for_each(|seen| *seen = Default::default());
    rig.run(ms(10));
    (1..=3).for_each(|id| rig.start(id));
    rig.recover_with(Some(Vec::new()), &lineage(1, &[]), 1, [1, 2]);
    rig.commit(0..1);
    rig.settle();
    for id in 1..=3 {
        assert_eq!(holdings(&mut rig, id, None).after_min, 1, "an empty store passes for complete");
    }
}

/// The parent's books may count that payout already.
#[test]
fn a_recovery_that_adopts_a_payout_step_is_refused() {
    let (mut rig, old, _) = with_a_tail();
    rig.adopted[0].payout = Some(tallow_protocol::PayoutStep::Add(8).into());
    rig.recover_with(Some(Vec::new()), &lineage(1, &[]), old, [old, old]);
    rig.run(ms(100));
    assert_eq!(holdings(&mut rig, old, None).settled.generation().number, 0);
}
