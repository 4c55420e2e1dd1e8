//! What a store keeps of slots that no replica holds completely.

use crate::rig::Rig;
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{Machine, NodeId, Slots};

pub fn files(rig: &Rig, store: u32) -> Vec<String> {
    rig.disk(store).copy().mount().list().expect("the disk works")
}

/// Stops every store, each without the runs that hold the last spends, as in a copy that was made while it ran.
/// Returns the spends before those, and the last.
fn lose_the_newest_runs(rig: &mut Rig) -> (Vec<Lookup>, Vec<Lookup>) {
    rig.paying = false;
    let early = rig.pay_together(100);
    rig.run(2000);
    let before = [10, 11, 12].map(|store| files(rig, store));
    let late = rig.pay_together(3);
    rig.run(50);
    for (store, before) in (10..).zip(before) {
        rig.stop(store);
        let new: Vec<_> =
            files(rig, store).into_iter().filter(|it| it.ends_with(".run") && !before.contains(it)).collect();
        assert!(!new.is_empty());
        new.iter().for_each(|name| rig.disk(store).mount().remove(name).expect("it is there"));
    }
    (early, late)
}

pub fn finds_all(rig: &mut Rig, store: u32, spends: &[Lookup]) -> bool {
    spends.iter().all(|lookup| matches!(rig.look_up(store, *lookup), Answer::Found(_)))
}

/// operator-6
#[test]
fn stores_that_all_lack_a_run_read_it_from_a_log_that_reaches_back_to_its_start() {
    for seed in 0..4 {
        let mut rig = Rig::new(seed, 1);
        let (early, late) = lose_the_newest_runs(&mut rig);
        rig.log.sequencer(2).trimmed = rig.log.end();
        (rig.paying, rig.loss_percent) = (true, 5 * seed as u8);
        (10..=12).for_each(|store| rig.start(store));
        (10..=12).for_each(|store| _ = rig.run_until_whole(store));
        rig.loss_percent = 0;
        assert!((10..=12).all(|store| finds_all(&mut rig, store, &early) && finds_all(&mut rig, store, &late)));
        rig.assert_audit_passes();
    }
}

/// operator-6
#[test]
fn a_source_that_lacks_a_run_keeps_all_of_its_others() {
    let mut rig = Rig::new(1, 1);
    let (early, _) = lose_the_newest_runs(&mut rig);
    rig.log.trim_all();
    rig.start(10);
    crate::pooling::fence(&mut rig);
    rig.seal(10, Slots::ALL.into());
    crate::pooling::begin_generation(&mut rig);
    rig.run(500);
    rig.crash(10);
    rig.start(10);
    rig.run_until_whole(10);
    assert!(finds_all(&mut rig, 10, &early));
}

/// fork-7
#[test]
fn a_store_that_is_refilling_keeps_what_it_had_until_it_is_whole() {
    let mut rig = Rig::new(4, 1);
    rig.run(500);
    rig.paying = false;
    rig.run(100);
    rig.stop_on_a_fork(10);
    rig.pay_together(2);
    rig.run(100);
    rig.log.trim_all();
    rig.start(10);
    rig.run_until("it skips", |rig| rig.metric(10, "store_rebuilds") > 0.0);
    rig.cut_off.extend([11, 12].map(NodeId));
    rig.run(500);
    rig.crash(10);
    rig.start(10);
    assert!(rig.inspect(10).withdrawn.covers(Slots::ALL));
    rig.cut_off.clear();
    rig.run_until_whole(10);
    assert!(rig.inspect(10).withdrawn.is_empty());
}

#[test]
fn a_run_that_is_newer_than_the_manifest_is_kept_while_one_that_it_lists_is_missing() {
    let mut rig = Rig::new(1, 1);
    lose_the_newest_runs(&mut rig);
    rig.log.trim_all();
    rig.disk(10).mount().replace("0000009999.run", b"merged").unwrap();
    rig.start(10);
    rig.run(3000);
    assert!(!rig.store(10).is_ready() && files(&rig, 10).iter().any(|name| name.contains("0000009999.run")));
}

/// shelf-1
#[test]
fn files_that_are_removed_under_every_running_store_are_written_again() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    let spends = rig.pay_together(100);
    rig.run(2000);
    rig.log.trim_all();
    for store in 10..=12 {
        files(&rig, store).iter().for_each(|name| rig.disk(store).mount().remove(name).unwrap());
    }
    rig.skip_seconds(1);
    rig.run(2000);
    (10..=12).for_each(|store| rig.crash(store));
    assert!(files(&rig, 10).contains(&"seen".into()));
    rig.start(10);
    assert!(finds_all(&mut rig, 10, &spends));
}

/// crank-2: a recovery that hears of no damage takes every spend for lost, and demands an allowance for them all.
#[test]
fn a_damaged_store_that_the_log_no_longer_reaches_still_reports_its_damage() {
    let mut rig = Rig::new(1, 1);
    lose_the_newest_runs(&mut rig);
    rig.log.trim_all();
    rig.start(10);
    rig.run(3000);
    assert!(!rig.inspect(10).damaged.is_empty());
    rig.stop(10);
    rig.pay_together(2);
    rig.run(100);
    rig.log.trim_all();
    rig.start(10);
    rig.run(3000);
    assert!(!rig.inspect(10).damaged.is_empty(), "the store no longer tells a recovery of its damage");
}
