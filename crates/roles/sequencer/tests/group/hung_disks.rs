//! A sequencer whose syncs never return counts as dead, until they do.

use crate::rig::*;
use std::time::Duration;
use tallow_protocol::message::sequencer_admin::Standing;

const HANG: Duration = Duration::from_secs(100);

/// core-2: the followers went on answering heartbeats, so the leader told everyone that it could commit.
#[test]
fn a_leader_whose_followers_disks_hang_steps_down_and_they_say_why() {
    let mut rig = Rig::new(1);
    let [leader, one, two] = rig.roles();
    [one, two].into_iter().for_each(|id| rig.node(id).sync_time = HANG);
    rig.run(ms(15_000));
    assert_ne!(rig.status(leader).standing, Standing::Leader);
    for id in [one, two] {
        assert!(rig.status(id).alarms.iter().any(|alarm| alarm.contains("disk hangs")));
        rig.node(id).sync_time = Duration::ZERO;
    }
    rig.run(HANG);
    rig.commit(0..1);
    rig.settle();
}

/// core-3: the leader kept all that a follower in contact had not matched.
#[test]
fn a_follower_whose_disk_hangs_holds_back_no_trimming_and_returns_with_its_disk() {
    let mut rig = Rig::new(2);
    let [leader, sick, sound] = rig.roles();
    rig.node(sick).sync_time = HANG;
    rig.commit(0..400);
    let committed = rig.status(leader).committed;
    (10..=12).for_each(|store| rig.report_progress(store, committed));
    rig.run(ms(15_000));
    let [kept, usual] = [leader, sound].map(|id| rig.status(id).log_bytes);
    assert!(kept <= 2 * usual, "the leader keeps {kept} bytes, and its follower {usual}");

    rig.node(sick).sync_time = Duration::ZERO;
    rig.run(HANG);
    rig.settle();
    rig.kill(sound);
    rig.commit(400..401);
}

/// blink-3: its peers report their logs only once they have synced its new incarnation.
#[test]
fn a_follower_that_restarts_beside_slow_disks_calls_no_history_lost() {
    let mut rig = Rig::new(1);
    let [leader, holder, follower] = rig.roles();
    rig.kill(follower);
    rig.commit(0..1);
    rig.observers.insert(10, rig.status(leader).mark.unwrap().into());
    [leader, holder].into_iter().for_each(|id| rig.node(id).sync_time = ms(6000));
    rig.start(follower);
    for _ in 0..50 {
        rig.run(ms(100));
        let stoppage = rig.status(follower).stoppage.unwrap_or_default();
        assert!(!stoppage.contains("lost"), "{stoppage}");
    }
}
