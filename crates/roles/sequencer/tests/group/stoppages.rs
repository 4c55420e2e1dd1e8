//! Pairs of ordinary faults after which the bank must go on by itself, or say truly why it does not.

use crate::rig::*;
use std::time::Duration;

fn pass(rig: &mut Rig, seconds: u64) {
    rig.run(Duration::from_secs(seconds));
}

/// Reboots a machine, and says whether its sequencer is part of a working bank within a minute.
fn survives_reboot(rig: &mut Rig, id: u32) -> bool {
    rig.cut_power(id);
    rig.start(id);
    let committed = VOTERS.into_iter().filter(|&id| rig.is_up(id)).map(|id| rig.status(id).committed).max().unwrap();
    rig.until(ms(60_000), |rig| (rig.status(id).committed > committed + 1).then_some(())).is_some()
}

/// log-3
#[test]
fn a_voter_whose_disk_hangs_is_done_without_like_a_dead_one() {
    let survives = |harm: fn(&mut Rig, u32)| {
        let mut rig = Rig::new(1);
        let [_, other, sick] = rig.roles();
        rig.commit(0..1);
        harm(&mut rig, sick);
        pass(&mut rig, 90);
        rig.commit(1..2);
        survives_reboot(&mut rig, other)
    };
    assert!(survives(Rig::kill));
    let hang = |rig: &mut Rig, id| rig.node(id).sync_time = Duration::from_hours(1);
    assert!(survives(hang), "a hung disk and one reboot stopped the bank");
}

/// log-4
#[test]
fn a_lost_zones_minute_is_not_started_again_by_restarts() {
    let survives = |restarts: bool| {
        let mut rig = Rig::new(2);
        let [one, two, lost] = rig.roles();
        rig.commit(0..1);
        rig.cut_power(lost);
        let lost_at = rig.now;
        pass(&mut rig, 50);
        // Whichever of them then leads has been restarted.
        for id in [one, two].into_iter().filter(|_| restarts) {
            rig.kill(id);
            rig.start(id);
            rig.settle();
        }
        rig.commit(1..2);
        rig.run(lost_at + ms(100_000) - rig.now);
        let follower = one + two - rig.leader();
        survives_reboot(&mut rig, follower)
    };
    assert!(survives(false));
    assert!(survives(true), "a reboot 100 s after a zone was lost stopped the bank");
}

/// log-9
#[test]
fn disks_that_are_fast_enough_to_commit_are_fast_enough_to_elect() {
    let elects = |sync_millis| {
        let mut rig = Rig::new(3);
        let leader = rig.leader();
        VOTERS.into_iter().for_each(|id| rig.node(id).sync_time = ms(sync_millis));
        let commits = |rig: &mut Rig, seconds| {
            let furthest = |rig: &Rig| VOTERS.into_iter().map(|id| rig.status(id).committed).max().unwrap();
            let last = VOTERS.into_iter().map(|id| rig.status(id).last).max().unwrap();
            rig.until(Duration::from_secs(seconds), |rig| (furthest(rig) > last).then_some(())).is_some()
        };
        assert!((0..5).all(|_| commits(&mut rig, 30)));
        rig.kill(leader);
        rig.start(leader);
        commits(&mut rig, 120)
    };
    assert!(elects(1200));
    assert!(elects(1600), "no leader was elected on slow disks");
}
