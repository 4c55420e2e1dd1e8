//! Disks that are old, empty, full or rotten.

use crate::log::Garble;
use crate::rig::Rig;
use std::time::Duration;
use tallow_admin::{Audit, Verdict};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Halt, Loss, Machine, NodeId};

#[test]
fn a_power_loss_at_any_write_loses_nothing_reported_durable() {
    let mut rig = Rig::new(1, 1);
    for writes in 0..40 {
        rig.disk(10).fail_after(writes);
        let mut durable = 0;
        rig.run_until("the write fails", |rig| {
            let halted = rig.halted.contains_key(&NodeId(10));
            durable = if halted { durable } else { rig.store(10).status().durable };
            halted
        });
        rig.crash(10);
        rig.start(10);
        assert!(rig.store(10).position() >= durable);
    }
    rig.assert_audit_passes();
}

#[test]
fn an_old_or_empty_disk_replays_the_log_if_any_sequencer_has_it() {
    let mut rig = Rig::new(2, 1);
    rig.run(1000);
    let old = rig.disk(10).copy();
    rig.run(1000);
    rig.log.sequencer(1).trimmed = rig.log.end();
    rig.log.sequencer(2).trimmed = rig.log.end();
    rig.crash(10);
    rig.crash(11);
    rig.disks.insert(NodeId(10), old);
    rig.disks.remove(&NodeId(11));
    for store in [10, 11] {
        rig.start(store);
        rig.run_until_whole(store);
        assert_eq!(rig.store(store).status().copied_bytes, 0);
    }
    rig.assert_audit_passes();
}

#[test]
fn an_old_or_empty_disk_is_rebuilt_from_peers_once_the_log_is_trimmed() {
    for seed in 0..6 {
        let mut rig = Rig::new(seed, 2);
        rig.run(1500);
        rig.crash(10);
        if seed % 2 == 0 {
            rig.disks.remove(&NodeId(10));
        }
        // Epochs are archived while it is away, and while it copies.
        rig.skip_seconds(20);
        rig.run(1500);
        rig.skip_seconds(30);
        rig.run(500);
        rig.log.trim_all();
        rig.loss_percent = 10;
        rig.start(10);
        rig.run_until("it copies", |rig| rig.store(10).status().copied_bytes > 0);
        rig.skip_seconds(30);
        rig.run_until_whole(10);
        assert_eq!(rig.metric(10, "store_rebuilds"), 1.0);
        rig.assert_audit_passes();
    }
}

#[test]
fn a_rebuild_survives_its_own_crashes_and_the_loss_of_a_peer() {
    let mut rig = Rig::new(3, 1);
    rig.run(4000);
    rig.crash(10);
    rig.disks.remove(&NodeId(10));
    rig.log.trim_all();
    for millis in [100, 170, 240, 310] {
        rig.start(10);
        rig.run(millis);
        rig.crash(10);
    }
    rig.start(10);
    rig.run(100);
    rig.crash(11);
    rig.run_until_whole(10);
    rig.start(11);
    rig.assert_audit_passes();
}

#[test]
fn what_may_be_the_last_good_copy_is_not_given_up() {
    let mut rig = Rig::new(4, 1);
    let spent = rig.pay();
    rig.run(1000);
    rig.crash(10);
    rig.run(1000);
    // Only the sequencer that is down still has what the one surviving store needs.
    rig.log.sequencer(1).trimmed = rig.log.end();
    rig.log.sequencer(2).trimmed = rig.log.end();
    rig.cut_off.insert(NodeId(3));
    for store in [11, 12] {
        rig.crash(store);
        rig.disks.remove(&NodeId(store));
    }
    rig.start(10);
    rig.run(5000);
    assert!(matches!(rig.look_up(10, spent), Answer::Found(_)));

    rig.cut_off.clear();
    rig.run_until_whole(10);
    rig.log.trim_all();
    for store in [11, 12] {
        rig.start(store);
        rig.run_until_whole(store);
    }
    rig.assert_audit_passes();
}

#[test]
fn a_store_that_the_log_has_left_behind_keeps_no_record_that_its_peers_lack() {
    let mut rig = Rig::new(4, 1);
    rig.tune = |config| config.compare_seconds = 1 << 40;
    rig.stop(10);
    rig.start(10);
    rig.run(500);
    // The other side of a fork spent another coin.
    let garble: Garble = |record| record.key.0[9] ^= 1;
    (rig.log.misled, rig.excused) = (Some((NodeId(10), rig.next_key(), garble)), Some(NodeId(10)));
    let spent = rig.pay();
    let mut forked = spent;
    forked.key.0[9] ^= 1;
    rig.run(100);
    assert!(matches!(rig.look_up(10, forked), Answer::Found(_)));
    rig.stop_on_a_fork(10);
    rig.run(1000);
    rig.log.trim_all();
    rig.start(10);
    rig.run_until_whole(10);
    assert_eq!(rig.look_up(10, forked), Answer::Absent);
    assert!(matches!(rig.look_up(10, spent), Answer::Found(_)));
    rig.assert_audit_passes();
}

#[test]
fn flipped_bits_are_found_and_repaired_without_an_operator() {
    let mut repaired = 0;
    for seed in 0..12 {
        let mut rig = Rig::new(seed, 1);
        rig.run(2000);
        rig.log.trim_all();
        (0..3).for_each(|_| drop(rig.disk(10).rot()));
        if seed % 2 == 0 {
            rig.crash(10);
            rig.start(10);
        }
        rig.run(5000);
        rig.run_until_whole(10);
        repaired += u32::from(rig.store(10).status().copied_bytes > 0);
        assert_eq!(rig.store(10).status().alarms, [""; 0]);
        rig.assert_audit_passes();
    }
    assert!(repaired >= 6, "only {repaired} runs met their damage");
}

#[test]
fn the_scrub_of_a_large_store_speeds_up_to_finish_its_round_in_time() {
    let mut rig = Rig::new(5, 1);
    rig.tune = |config| {
        (config.scrub_interval, config.scrub_round) = (Duration::from_secs(2), Duration::from_secs(4));
        (config.compare_seconds, config.engine.run_bytes) = (1 << 40, 1 << 20);
    };
    rig.paying = false;
    rig.pay_together(1500);
    rig.run(100);
    rig.stop(10);
    rig.start(10);
    // All of this is over before the epoch ends, and a merge reads the run.
    rig.run(1000);
    let runs = crate::remnants::files(&rig, 10).into_iter().filter(|name| name.ends_with(".run"));
    assert!(rig.disk(10).used() > 40 * 2048, "at its longest pause, a round takes over a minute");
    rig.disk(10).flip(&runs.max().unwrap(), 99);
    assert!(rig.run_until("it is found", |rig| !rig.store(10).status().alarms.is_empty()) < 6000);
}

#[test]
fn the_scrub_finds_damage_that_nothing_reads() {
    let mut rig = Rig::new(5, 1);
    rig.tune = |config| config.compare_seconds = 1 << 40;
    rig.run(2000);
    rig.paying = false;
    rig.stop(10);
    rig.start(10);
    rig.run(3000);
    rig.cut_off.extend([11, 12].map(NodeId));
    (0..8).for_each(|_| drop(rig.disk(10).rot()));
    rig.run_until("the scrub raises an alarm", |rig| !rig.store(10).status().alarms.is_empty());
    rig.run(100);
    assert!(!rig.store(10).is_ready());
    rig.cut_off.clear();
    rig.run_until_whole(10);
    rig.assert_audit_passes();
}

/// A recount used to stop at a range's first bad block, so a disk with many needed an audit for each (rot-1).
#[test]
fn one_audit_finds_every_damaged_block_and_passes_once_they_are_repaired() {
    let mut rig = Rig::new(5, 1);
    rig.tune = |config| {
        (config.scrub_interval, config.scrub_round) = (Duration::from_hours(1), Duration::from_hours(10_000));
        (config.compare_seconds, config.engine.run_bytes) = (1 << 40, 1 << 20);
    };
    rig.paying = false;
    rig.pay_together(1500);
    rig.run(100);
    rig.stop(10);
    rig.start(10);
    rig.run(1000);
    let runs = crate::remnants::files(&rig, 10).into_iter().filter(|name| name.ends_with(".run"));
    let run = runs.max().unwrap();
    (0..8).for_each(|block| rig.disk(10).flip(&run, 99 + block * 3000));
    assert_eq!(rig.operate(Audit::new()).unwrap().verdict, Verdict::Pass);
    assert!(rig.store(10).status().copied_bytes > 0, "nothing was damaged");
}

#[test]
fn files_whose_manifest_is_lost_are_kept_until_the_store_is_rebuilt() {
    let mut rig = Rig::new(6, 1);
    rig.run(3000);
    rig.stop(10);
    rig.log.trim_all();
    let names = |rig: &Rig| rig.disk(10).copy().mount().list().unwrap();
    rig.disk(10).mount().replace("manifest", &[0; 1000]).unwrap();
    let before = rig.disk(10).used();
    rig.cut_off.extend([11, 12].map(NodeId));
    rig.start(10);
    rig.run(3000);
    assert!(!rig.store(10).is_ready() && rig.disk(10).used() >= before);
    assert!(names(&rig).iter().any(|name| name.contains("aside")));

    rig.cut_off.clear();
    rig.run_until_whole(10);
    rig.run(2000);
    assert!(!names(&rig).iter().any(|name| name.contains("aside")));
    rig.assert_audit_passes();
}

/// bolt-3
#[test]
fn files_that_were_set_aside_outlast_the_rebuild_if_a_recovery_left_any_shortfall() {
    let keeps_them = |is_short: bool| {
        let mut rig = Rig::new(6, 1);
        rig.run(3000);
        rig.stop(10);
        rig.run(100);
        rig.log.record_loss(Loss {
            seconded: None,
            folders: Vec::new(),
            generation: Default::default(),
            accepted: 0,
            bound: None,
            intact: rig.log.end(),
            unrecorded: if is_short { rig.log.ledger().totals.clone() } else { Default::default() },
            uncounted_through: None,
            feed_gap: Default::default(),
        });
        rig.run(100);
        rig.log.trim_all();
        rig.disk(10).mount().replace("manifest", &[0; 1000]).unwrap();
        rig.start(10);
        rig.run_until_whole(10);
        rig.run(2000);
        rig.disk(10).copy().mount().list().unwrap().iter().any(|name| name.contains("aside"))
    };
    assert_eq!([false, true].map(keeps_them), [false, true]);
}

#[test]
fn a_record_lost_before_its_checksum_is_caught_by_digests_and_restored() {
    let mut rig = Rig::new(7, 1);
    rig.run(500);
    (rig.log.cheated, rig.excused) = (Some((NodeId(11), rig.next_key())), Some(NodeId(11)));
    let lost = rig.pay();
    assert_eq!(rig.look_up(11, lost), Answer::Absent);
    rig.run_until("the replicas raise an alarm", |rig| !rig.store(10).status().alarms.is_empty());
    rig.run(300);
    rig.run_until_whole(11);
    assert!(matches!(rig.look_up(11, lost), Answer::Found(_)));
    assert_eq!([10, 12].map(|store| rig.store(store).status().copied_bytes), [0, 0]);
    rig.assert_audit_passes();
    rig.run_until("the alarm ends", |rig| rig.store(10).status().alarms.is_empty());
}

#[test]
fn a_record_changed_before_its_checksum_is_shed_and_replaced() {
    let garbles: [Garble; 2] = [|record| record.key.0[9] ^= 1, |record| record.spend.as_mut().unwrap().0.0[9] ^= 1];
    for (seed, garble) in (0..8).zip(garbles.into_iter().cycle()) {
        let mut rig = Rig::new(seed, 1);
        rig.run(500);
        (rig.log.misled, rig.excused) = (Some((NodeId(11), rig.next_key(), garble)), Some(NodeId(11)));
        let changed = rig.pay();
        rig.run_until("it stops answering", |rig| !rig.store(11).is_ready());
        rig.log.misled = None;
        if seed >= 4 {
            rig.run(10 * seed);
            rig.crash(11);
            rig.start(11);
            rig.run(6000);
        }
        rig.run_until_whole(11);
        rig.excused = None;
        assert!(matches!(rig.look_up(11, changed), Answer::Found(_)));
        rig.assert_audit_passes();
    }
}

#[test]
fn a_record_that_two_replicas_lack_is_not_voted_away() {
    let mut rig = Rig::new(7, 1);
    rig.run(500);
    rig.paying = false;
    rig.run(100);
    rig.log.cheated = Some((NodeId(11), rig.next_key()));
    let lost = rig.pay();
    rig.run(100);
    rig.deafen(12, &[10]);
    rig.wipe(12);
    rig.run_until_whole(12);
    rig.deafen(12, &[]);
    rig.run_until("the sound one is outvoted", |rig| rig.store(10).status().copied_bytes > 0);
    rig.run_until_whole(10);
    assert!(matches!(rig.look_up(10, lost), Answer::Found(_)));
    assert_eq!(rig.operate(Audit::new()).unwrap().verdict, Verdict::Fail);
}

#[test]
fn an_audit_does_not_spend_its_attempts_while_a_store_rebuilds() {
    let mut rig = Rig::new(8, 1);
    rig.tune = |config| (config.chunk_bytes, config.copy_pieces) = (1024, 1);
    rig.run(20_000);
    rig.loss_percent = 10;
    rig.wipe(10);
    rig.assert_audit_passes();
}

#[test]
fn an_audit_fails_on_one_lost_record() {
    let mut rig = Rig::new(8, 1);
    (rig.log.cheated, rig.excused) = (Some((NodeId(11), rig.next_key())), Some(NodeId(11)));
    let report = rig.operate(Audit::new()).unwrap();
    assert_eq!((report.verdict, report.failures.len()), (Verdict::Fail, 1), "{report}");
}

#[test]
fn a_full_disk_stops_the_store_and_it_resumes_once_there_is_room() {
    let mut rig = Rig::new(9, 1);
    rig.run(1000);
    rig.disk(10).set_capacity(Some(rig.disk(10).used() + 2000));
    rig.run_until("the store halts", |rig| rig.halted.contains_key(&NodeId(10)));
    assert!(matches!(&rig.halted[&NodeId(10)], Halt::Failed(reason) if reason.contains("disk")));
    rig.disk(10).set_capacity(None);
    rig.start(10);
    rig.assert_audit_passes();
    assert_eq!(rig.store(10).status().copied_bytes, 0);
}
