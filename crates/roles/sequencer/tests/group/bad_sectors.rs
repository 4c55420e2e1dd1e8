//! log-5: a read error is damage, like a bad checksum.

use crate::rejoin::{assert_all_hold, assert_no_leader, committed_on_two, newest_file};
use crate::rig::*;
use tallow_disk::SimDisk;
use tallow_protocol::message::recover::{Holdings, InputCopy};

const BLOCK: usize = 4096;

type Fault = Box<dyn Fn(&SimDisk)>;

/// Where the last frame of the newest file begins.
fn last_frame(disk: &SimDisk) -> usize {
    let bytes = disk.mount().open(&newest_file(disk)).unwrap().read_all().unwrap();
    bytes.chunks(BLOCK).rposition(|block| block.starts_with(b"TALLOWLG")).unwrap() * BLOCK
}

/// Stops a follower, does this to its disk, and runs it until it holds everything. Returns its alarms.
fn alarms_after_repair(fault: &Fault, loses_power: bool) -> Vec<String> {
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
    rig.status(victim).alarms
}

fn alarms_after_bad_inodes() -> Vec<String> {
    let faults: [Fault; 2] =
        [Box::new(|disk| disk.spoil_inode("spare")), Box::new(|disk| disk.spoil_inode(&newest_file(disk)))];
    faults.iter().flat_map(|fault| [false, true].map(|it| alarms_after_repair(fault, it))).flatten().collect()
}

#[test]
fn a_sequencer_starts_and_is_repaired_whatever_cannot_be_read() {
    let mut faults: Vec<Fault> = vec![Box::new(|disk| disk.spoil_sector("spare", 0))];
    for byte in (0..16 * BLOCK).step_by(BLOCK / 2) {
        faults.push(Box::new(move |disk| disk.spoil_sector(&newest_file(disk), byte)));
    }
    for (fault, loses_power) in faults.iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        assert_eq!(alarms_after_repair(fault, loses_power), [""; 0]);
    }
}

#[test]
fn a_sequencer_starts_and_is_repaired_beside_a_file_that_cannot_be_opened() {
    let alarms = alarms_after_bad_inodes();
    assert!(alarms.iter().all(|alarm| !alarm.contains("not repaired")), "{alarms:?}");
}

/// disks-1
#[test]
fn a_file_that_cannot_be_opened_leaves_no_alarm() {
    let alarms = alarms_after_bad_inodes();
    assert!(alarms.is_empty(), "an alarm outlasts the repair: {alarms:?}");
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

/// shelf-3
#[test]
fn a_commit_after_the_removal_of_every_log_file_outlasts_the_process_and_the_removal_raises_an_alarm() {
    let mut rig = Rig::new(7);
    rig.commit(0..100);
    for id in VOTERS {
        let disk = rig.node(id).disk.mount();
        disk.list().unwrap().iter().filter(|name| name.starts_with("log-")).for_each(|it| disk.remove(it).unwrap());
    }
    rig.commit(100..101);
    let has_commit = |id: &u32| {
        let backup = tallow_sequencer::Backup::open(rig.node(*id).disk.copy().mount(), rig.genesis.charter.bank);
        backup.is_ok_and(|it| matches!(it.holdings(), Holdings::Log(log) if log.ledger.totals[&1].issued == 808))
    };
    assert!(VOTERS.into_iter().filter(has_commit).count() >= 2, "no two disks have the commit");
    let has_alarm = |rig: &Rig, id| rig.status(id).alarms.iter().any(|it| it.contains("damaged"));
    assert!(rig.until(ms(10_000), |rig| VOTERS.iter().all(|id| has_alarm(rig, *id)).then_some(())).is_some());
}

/// winch-2
#[test]
fn a_damaged_folder_is_known_again_and_one_that_has_more_is_not_taken_for_it() {
    let (mut rig, id) = (Rig::new(7), VOTERS[0]);
    for round in 0..4 {
        rig.commit(round * 10..round * 10 + 10);
        rig.until(ms(2000), |_| None::<()>);
        rig.cut_power(id);
        rig.start(id);
    }
    let mut fingerprint = |first_spoilt: usize| {
        let disk = rig.node(id).disk.copy();
        let logs = Vec::from_iter(disk.mount().list().unwrap().into_iter().filter(|name| name.starts_with("log-")));
        logs[first_spoilt..logs.len() - 1].iter().for_each(|name| disk.mount().replace(name, b"rot").unwrap());
        tallow_sequencer::Backup::open(disk.mount(), rig.genesis.charter.bank).unwrap().fingerprint()
    };
    assert!(fingerprint(0).is_some() && fingerprint(0) == fingerprint(0));
    assert_ne!(fingerprint(0), fingerprint(3));
}
