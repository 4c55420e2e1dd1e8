//! Banks that have had more terms than an outline remembers.

use crate::rig::{Rig, VOTERS};
use tallow_disk::SimDisk;
use tallow_protocol::message::feed::Progress;
use tallow_protocol::{Generation, History, Lineage, Slots};

/// A bank that was recovered once, and whose oldest checkpoint remembers no term from before that.
///
/// It comes with a copy of the first sequencer's disk from before the recovery.
fn aged() -> (Rig, SimDisk) {
    let mut rig = Rig::new(1);
    let [leader, follower, _] = rig.roles();
    rig.commit(0..3);
    let backup = rig.node(1).disk.copy();
    let generation = Generation { number: 1, nonce: 0 };
    rig.recover_into(&Lineage::new(generation, []), leader, [leader, follower]);
    rig.settle();
    for _ in 0..History::TERMS_MAX + 50 {
        let leader = rig.leader();
        rig.kill(leader);
        rig.leader();
        rig.start(leader);
        rig.settle();
        // Stores that keep up let the logs be trimmed.
        let saved = Progress { generation, durable: rig.status(leader).committed, complete: Slots::ALL.into() };
        (10..=12).for_each(|store| VOTERS.into_iter().for_each(|id| rig.post(store, id, saved.clone())));
    }
    (rig, backup)
}

/// log-1: the leader's snapshot passed for a fork of the empty log, for ever.
#[test]
fn an_empty_sequencer_is_refilled_long_after_a_recovery() {
    let (mut rig, _) = aged();
    refill_from(&mut rig, SimDisk::new(1));
}

/// log-1: a log that is too old to be compared is set aside, and was then stuck as an empty one.
#[test]
fn a_sequencer_from_before_a_recovery_is_refilled_long_after_it() {
    let (mut rig, backup) = aged();
    refill_from(&mut rig, backup);
}

/// Starts the first sequencer on this disk, and then depends on its vote.
fn refill_from(rig: &mut Rig, disk: SimDisk) {
    rig.kill(1);
    rig.add(1);
    rig.node(1).disk = disk;
    rig.start(1);
    rig.settle();
    rig.kill(2);
    rig.commit(3..6);
}
