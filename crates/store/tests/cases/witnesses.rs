//! When a store tells a recovery that it has watched the bank run.

use crate::rig::Rig;
use tallow_protocol::NodeId;

/// audit-1: a leader that wakes from a suspension says that it leads until it steps down, and can commit nothing.
#[test]
#[ignore = "known bug: audit-1"]
#[should_panic(expected = "a store that saw no new commit passes for a witness")]
fn a_store_that_has_heard_only_a_leader_without_a_majority_is_no_witness() {
    let mut rig = Rig::new(1, 1);
    rig.run(2000);
    assert!(rig.inspect(11).has_heard_leader, "a store that has followed the commits is a witness");

    // Sequencer 1 knows of nothing after this point, and the other zones' sequencers have not started yet.
    rig.log.sequencer(1).stuck_at = Some(rig.log.end());
    rig.cut_off.extend([NodeId(2), NodeId(3)]);
    rig.crash(11);
    rig.run(500);
    rig.disks.remove(&NodeId(11));
    rig.start(11);
    rig.run(500);
    assert!(rig.store(11).position() < rig.log.end());
    assert!(!rig.inspect(11).has_heard_leader, "a store that saw no new commit passes for a witness");
}
