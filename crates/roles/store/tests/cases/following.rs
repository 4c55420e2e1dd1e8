//! Keeping up with the log while sequencers and the network fail.

use crate::rig::Rig;
use tallow_protocol::{Halt, Machine, NodeId};

/// The longest that a store took to apply any entry of the next two seconds.
fn worst_delay(rig: &mut Rig, store: u32) -> u64 {
    let (end, mut worst) = (rig.now + 2000, 0);
    while rig.now < end {
        let next = rig.log.end() + 1;
        worst = worst.max(rig.run_until("the store catches up", |rig| rig.store(store).position() >= next));
    }
    worst
}

#[test]
fn a_silent_sequencer_is_left_quickly_and_taken_back_later() {
    let mut rig = Rig::new(1, 1);
    rig.run(700);
    rig.cut_off.insert(NodeId(1));
    assert!(worst_delay(&mut rig, 10) < 200);
    rig.cut_off.clear();
    rig.run(2000);
    rig.cut_off.extend([NodeId(2), NodeId(3)]);
    assert!(worst_delay(&mut rig, 10) < 30);
}

#[test]
fn a_sequencer_that_answers_but_is_behind_is_left_quickly() {
    let mut rig = Rig::new(2, 1);
    rig.run(700);
    rig.log.sequencer(2).stuck_at = Some(rig.log.end());
    assert!(worst_delay(&mut rig, 11) < 250);
}

#[test]
fn a_healthy_store_stays_with_its_sequencer() {
    let mut rig = Rig::new(3, 1);
    rig.run(5000);
    assert_eq!([10, 11, 12].map(|store| rig.metric(store, "store_source_switches")), [1.0; 3]);
}

#[test]
fn a_store_leaves_a_crowded_leader_and_comes_back_when_it_is_calm() {
    let mut rig = Rig::new(3, 1);
    for (is_crowded, switches) in [(false, 1.0), (true, 2.0), (false, 3.0)] {
        rig.log.is_crowded = is_crowded;
        rig.run(2000);
        assert_eq!([10, 11, 12].map(|store| rig.metric(store, "store_source_switches")), [switches, 1.0, 1.0]);
    }
    rig.assert_audit_passes();
}

/// load-2. Each move has a busy sequencer send records again, and one to the leader takes its time from commits.
#[test]
fn beside_a_crowded_leader_stores_sit_out_their_sources_long_turns_but_not_a_failure() {
    let mut rig = Rig::new(3, 1);
    rig.log.is_crowded = true;
    rig.run(2000);
    let switches = |rig: &Rig| [10, 11, 12].map(|store| rig.metric(store, "store_source_switches"));
    let before = switches(&rig);
    for follower in [2, 3, 2, 3] {
        rig.cut_off.insert(NodeId(follower));
        rig.run(200);
        rig.cut_off.clear();
        rig.run(950);
    }
    assert_eq!(switches(&rig), before);
    rig.cut_off.insert(NodeId(2));
    assert!(worst_delay(&mut rig, 11) < 650);
}

#[test]
fn lost_spans_are_fetched_again() {
    let mut rig = Rig::new(4, 2);
    rig.loss_percent = 30;
    rig.run(4000);
    assert!(rig.metric(10, "store_feed_gaps") > 0.0);
    rig.assert_audit_passes();
}

#[test]
fn a_store_without_any_sequencer_still_answers_but_is_not_ready() {
    let mut rig = Rig::new(5, 1);
    let spent = rig.pay();
    rig.run_until_whole(10);
    rig.cut_off.extend([1, 2, 3].map(NodeId));
    rig.run(4000);
    assert!(!rig.store(10).is_ready());
    assert!(matches!(rig.look_up(10, spent), tallow_protocol::message::read::Answer::Found(_)));
}

#[test]
fn an_idle_store_saves_its_position_so_that_the_log_can_be_trimmed() {
    let mut rig = Rig::new(6, 1);
    rig.paying = false;
    rig.run(3700);
    assert_eq!(rig.store(10).status().durable, 3);
}

#[test]
fn a_store_that_is_stopped_starts_where_it_was() {
    let mut rig = Rig::new(7, 1);
    rig.run(1234);
    let position = rig.store(10).position();
    rig.stop(10);
    assert_eq!(rig.halted[&NodeId(10)], Halt::Finished);
    rig.disk(10).crash();
    rig.start(10);
    assert!(rig.store(10).position() >= position);
}

#[test]
fn entries_that_follow_another_entry_than_its_last_are_not_applied() {
    let mut rig = Rig::new(4, 1);
    rig.run(700);
    rig.log.claimed_hash = [1; 16];
    rig.run(50);
    let position = rig.store(10).position();
    rig.run(500);
    assert!(rig.store(10).position() == position && rig.log.end() > position);
}

/// reports-5
#[test]
fn a_store_catches_up_from_another_zone_over_a_narrow_line() {
    let mut rig = Rig::new(1, 1);
    rig.paying = false;
    (10..=12).for_each(|store| rig.crash(store));
    (0..400).for_each(|_| _ = rig.pay_together(20));
    rig.cut_off.insert(NodeId(1));
    rig.line_bytes = Some(50);
    rig.start(10);
    let millis = rig.run_until_whole(10);
    assert!(millis < 20_000, "it took {millis} ms for what the line carries in 15 s");
}
