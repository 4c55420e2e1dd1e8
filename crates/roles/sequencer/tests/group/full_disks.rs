//! Sequencers on disks that are full.

use crate::rig::{Rig, ms};

#[test]
#[ignore = "known bug: brink-1"]
#[should_panic(expected = "it cannot start on a full disk")]
fn a_sequencer_starts_again_and_again_on_a_disk_that_other_files_have_filled() {
    let mut rig = Rig::new(3);
    rig.commit(0..3);
    let [_, full, _] = rig.roles();
    let used = rig.node(full).disk.used();
    rig.node(full).disk.set_capacity(Some(used));
    for _ in 0..4 {
        rig.kill(full);
        assert!(rig.try_start(full).is_ok(), "it cannot start on a full disk");
        rig.run(ms(1500));
    }
}
