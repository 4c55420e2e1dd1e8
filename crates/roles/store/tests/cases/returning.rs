//! A store that has been away for longer than the log reaches back fetches what it missed, and keeps the rest.

use crate::remnants::{files, finds_all};
use crate::rig::Rig;
use tallow_protocol::NodeId;
use tallow_protocol::message::read::{Answer, Lookup};

/// What a payment's serial and output take in a chunk.
const PAYMENT_BYTES: usize = 74;

fn pay(rig: &mut Rig, entries: usize) -> Vec<Lookup> {
    let entry = |_| {
        rig.run(10);
        rig.pay_together(2)
    };
    (0..entries).flat_map(entry).collect()
}

/// A bank at rest whose store 10 has missed so many entries, with the spends from before and those that it missed.
fn after_an_absence(seed: u64, before: usize, missed: usize) -> (Rig, Vec<Lookup>, Vec<Lookup>) {
    let mut rig = Rig::new(seed, 1);
    rig.paying = false;
    let old = pay(&mut rig, before);
    rig.crash(10);
    let missed = pay(&mut rig, missed);
    rig.run(100);
    rig.log.trim_all();
    (rig, old, missed)
}

fn start_until_it_skips(rig: &mut Rig) {
    rig.start(10);
    rig.run_until("it skips", |rig| rig.metric(10, "store_rebuilds") > 0.0);
}

#[track_caller]
fn assert_has_all(rig: &mut Rig, spends: &[&[Lookup]]) {
    rig.run_until_whole(10);
    assert!(finds_all(rig, 10, &spends.concat()));
    rig.assert_audit_passes();
}

/// refill-1
#[test]
fn a_store_that_outlasts_the_log_copies_only_what_it_missed() {
    for seed in 0..3 {
        let (mut rig, old, missed) = after_an_absence(seed, 1500 + 200 * seed as usize, 700);
        rig.paying = true;
        rig.start(10);
        assert_has_all(&mut rig, &[&old[..100], &missed]);
        let (copied, missed) = (rig.store(10).status().copied_bytes as usize, missed.len() * PAYMENT_BYTES);
        assert!(copied <= missed * 6 / 5, "it copied {copied} bytes, having missed {missed}");
    }
}

#[test]
fn peers_that_have_restarted_meanwhile_still_know_where_it_stopped() {
    let (mut rig, old, mut missed) = after_an_absence(1, 1500, 300);
    for peer in [11, 12] {
        rig.stop(peer);
        rig.start(peer);
    }
    missed.extend(pay(&mut rig, 600));
    rig.run(100);
    rig.log.trim_all();
    rig.start(10);
    assert_has_all(&mut rig, &[&old[..100], &missed]);
    assert!(rig.store(10).status().copied_bytes as usize <= missed.len() * PAYMENT_BYTES * 6 / 5);
}

#[test]
fn it_answers_nothing_until_it_has_what_it_missed_even_after_a_restart() {
    let (mut rig, old, missed) = after_an_absence(2, 100, 100);
    start_until_it_skips(&mut rig);
    rig.deafen(10, &[11, 12]);
    for _ in 0..2 {
        rig.run(1000);
        assert_eq!(rig.look_up(10, missed[50]), Answer::Unavailable);
        rig.crash(10);
        rig.start(10);
    }
    rig.deafen(10, &[]);
    assert_has_all(&mut rig, &[&old, &missed]);
}

#[test]
fn a_second_absence_adds_to_what_is_left_of_the_first() {
    let (mut rig, old, first) = after_an_absence(3, 1500, 200);
    rig.tune = |config| config.copy_pieces = 40;
    rig.start(10);
    rig.run_until("it has some", |rig| rig.metric(10, "store_copied_slots") > 0.0);
    rig.deafen(10, &[11, 12]);
    rig.run(1000);
    assert!((1..1 << 16).contains(&rig.store(10).status().complete.count()));
    rig.crash(10);
    let second = pay(&mut rig, 200);
    rig.run(100);
    rig.log.trim_all();
    rig.deafen(10, &[]);
    rig.start(10);
    assert_has_all(&mut rig, &[&old[..100], &first, &second]);
    assert!((rig.store(10).status().copied_bytes as usize) < old.len() * PAYMENT_BYTES / 2);
}

#[test]
fn old_records_that_were_lost_meanwhile_are_copied_too() {
    let (mut rig, old, missed) = after_an_absence(4, 300, 100);
    let oldest = files(&rig, 10).into_iter().find(|name| name.ends_with(".run")).unwrap();
    rig.disk(10).mount().remove(&oldest).unwrap();
    rig.start(10);
    assert_has_all(&mut rig, &[&old, &missed]);
}

#[test]
fn old_records_that_are_lost_after_it_has_skipped_are_copied_too() {
    let (mut rig, old, missed) = after_an_absence(5, 300, 100);
    start_until_it_skips(&mut rig);
    rig.deafen(10, &[11, 12]);
    rig.run(1000);
    rig.stop(10);
    let oldest = files(&rig, 10).into_iter().find(|name| name.ends_with(".run")).unwrap();
    rig.disk(10).mount().remove(&oldest).unwrap();
    rig.deafen(10, &[]);
    rig.start(10);
    assert_has_all(&mut rig, &[&old, &missed]);
}

#[test]
fn a_backup_whose_last_entry_no_peer_remembers_is_replaced() {
    let (mut rig, old, _) = after_an_absence(6, 100, 0);
    let backup = rig.disk(10).copy();
    rig.start(10);
    let later = pay(&mut rig, 300);
    rig.crash(10);
    rig.run(100);
    rig.disks.insert(NodeId(10), backup);
    rig.log.trim_all();
    rig.start(10);
    assert_has_all(&mut rig, &[&old, &later]);
    assert_eq!(rig.metric(10, "store_catch_ups"), 0.0);
}

/// The state of seed 10017583.
#[test]
fn a_backup_from_the_middle_of_a_copy_is_completed_after_a_recovery() {
    for (is_wiped, recovers_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut rig, old, missed) = after_an_absence(7, 200, 200);
        rig.disks.retain(|id, _| !is_wiped || *id != NodeId(10));
        rig.tune = |config| config.copy_pieces = 40;
        start_until_it_skips(&mut rig);
        rig.run_until("it has some", |rig| rig.metric(10, "store_copied_slots") > 0.0);
        rig.deafen(10, &[11, 12]);
        rig.run(1000);
        assert!((1..1 << 16).contains(&rig.store(10).status().complete.count()));
        let backup = rig.disk(10).copy();
        rig.deafen(10, &[]);
        rig.run_until_whole(10);
        rig.crash(10);
        rig.disks.insert(NodeId(10), backup);
        rig.deafen(10, &[11, 12]);
        if !recovers_first {
            rig.start(10);
            rig.run(500);
        }
        rig.log.recover();
        rig.log.orphaned = Some(NodeId(11));
        rig.run_until_whole(11);
        if recovers_first {
            rig.start(10);
        }
        rig.deafen(10, &[]);
        assert_has_all(&mut rig, &[&old, &missed]);
    }
}

/// tomb-3
#[test]
fn a_store_copies_what_it_missed_from_the_peer_that_was_not_refilled_meanwhile() {
    for restarts in [false, true] {
        let mut rig = Rig::new(1, 1);
        rig.paying = false;
        rig.pay_together(300);
        rig.run(1500);
        rig.stop(12);
        rig.pay();
        rig.run(100);
        rig.wipe(10);
        rig.run_until_whole(10);
        if restarts {
            rig.stop(10);
            rig.start(10);
            rig.run_until_whole(10);
        }
        rig.start(12);
        rig.run_until_whole(12);
        let copied = rig.store(12).status().copied_bytes;
        assert!(rig.metric(12, "store_catch_ups") == 1.0 && copied < 2000, "it copied {copied} bytes");
    }
}

/// sim-4
#[test]
fn a_store_that_copies_what_it_missed_after_a_recovery_has_read_it_must_be_read_again() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    pay(&mut rig, 10);
    rig.run(100);
    rig.seal(10, Default::default());
    assert!(!rig.inspect(10).has_outgrown_seal);
    rig.stop(10);
    let missed = pay(&mut rig, 10);
    rig.run(100);
    rig.log.trim_all();
    start_until_it_skips(&mut rig);
    rig.run_until_whole(10);
    assert!(finds_all(&mut rig, 10, &missed));
    assert!(rig.inspect(10).has_outgrown_seal, "it would drop the records that it has copied");
}
