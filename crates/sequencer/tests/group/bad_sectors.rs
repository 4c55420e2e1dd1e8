//! log-5: a read error is damage, like a bad checksum.

use crate::rejoin::{assert_all_hold, assert_no_leader, committed_on_two, newest_file};
use crate::rig::*;
use tallow_disk::SimDisk;

const BLOCK: usize = 4096;

type Fault = Box<dyn Fn(&SimDisk)>;

/// Where the last frame of the newest file begins.
fn last_frame(disk: &SimDisk) -> usize {
    let bytes = disk.mount().open(&newest_file(disk)).unwrap().read_all().unwrap();
    bytes.chunks(BLOCK).rposition(|block| block.starts_with(b"TALLOWLG")).unwrap() * BLOCK
}

#[test]
fn a_sequencer_starts_and_is_repaired_whatever_cannot_be_read() {
    let mut faults: Vec<Fault> = vec![
        Box::new(|disk| disk.spoil_sector("spare", 0)),
        Box::new(|disk| disk.spoil_inode("spare")),
        Box::new(|disk| disk.spoil_inode(&newest_file(disk))),
    ];
    for byte in (0..16 * BLOCK).step_by(BLOCK / 2) {
        faults.push(Box::new(move |disk| disk.spoil_sector(&newest_file(disk), byte)));
    }
    for (fault, loses_power) in faults.iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        let mut rig = Rig::new(8);
        rig.commit(0..8);
        rig.run(ms(100));
        let [_, victim, _] = rig.roles();
        if loses_power {
            rig.cut_power(victim)
        } else {
            rig.kill(victim)
        }
        fault(&rig.node(victim).disk);
        rig.start(victim);
        rig.commit(8..40);
        assert_all_hold(&mut rig, 0..40);
        assert_eq!(rig.status(victim).alarms, [""; 0]);
    }
}

/// Zeros in the place of the last frame would pass for a torn write, which was never acknowledged.
#[test]
fn unreadable_last_frames_on_both_holders_of_a_spend_stop_the_bank() {
    let (mut rig, [leader, holder, laggard], _) = committed_on_two(1);
    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    for id in [leader, holder] {
        let disk = &rig.node(id).disk;
        disk.spoil_sector(&newest_file(disk), last_frame(disk));
    }
    rig.cuts.clear();
    [leader, holder, laggard].into_iter().for_each(|id| rig.start(id));
    assert!(rig.status(holder).alarms.iter().any(|alarm| alarm.contains("not repaired")));
    assert_no_leader(&mut rig);
}
