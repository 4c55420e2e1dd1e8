//! A hello that has waited in a socket shows old clocks.

use crate::rig::*;
use std::time::Duration;
use tallow_protocol::Message;
use tallow_protocol::fixture::START;
use tallow_protocol::message::view::ViewQuery;

/// The hellos that the others send to `to` in one second.
fn hellos_for(rig: &mut Rig, to: u32) -> Vec<(u32, Message)> {
    rig.tape = Some(Vec::new());
    rig.run(ms(1000));
    let taped = rig.tape.take().unwrap().into_iter();
    taped.filter(|(_, at, it)| *at == to && matches!(it, Message::Hello(_))).map(|(from, _, it)| (from, it)).collect()
}

fn seconds_ahead(rig: &Rig, time: u64) -> i64 {
    time as i64 - (START + rig.now.as_secs()) as i64
}

/// log-8: an old uptime passed for a reboot, and the machine was anchored ahead by the delay.
#[test]
fn hellos_that_arrive_a_minute_late_do_not_move_the_time() {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    rig.run(Duration::from_secs(20));
    for _ in 0..6 {
        let leader = rig.leader();
        let hellos = hellos_for(&mut rig, leader);
        rig.run(Duration::from_secs(58));
        let (late, hello) = hellos.into_iter().find(|(from, _)| *from == leader % 3 + 1).unwrap();
        rig.post(late, leader, hello);
        rig.run(ms(1000));
        rig.isolate(leader);
        rig.run(ms(3000));
        rig.cuts.clear();
        rig.run(ms(3000));
        let ahead = rig.view_reply().present.map(|present| seconds_ahead(&rig, present));
        assert!(matches!(ahead, Some(-1..=0)), "a lock is dated {ahead:?} s ahead");
    }
}

/// core-1
#[test]
fn old_hellos_of_both_followers_do_not_set_log_time_back() {
    let mut rig = Rig::new(3);
    rig.commit(0..1);
    let leader = rig.leader();
    let hellos = hellos_for(&mut rig, leader);
    rig.run(ms(14_100));
    let time = |rig: &Rig| rig.status(leader).ledger.view.time;
    let before = time(&rig);
    hellos.into_iter().for_each(|(from, hello)| rig.post(from, leader, hello));
    assert_eq!(rig.until(ms(1000), |rig| Some(time(rig)).filter(|now| *now < before)), None);
}

/// record-1
#[test]
fn a_leader_that_wakes_gives_no_old_time_as_the_present() {
    for has_old_hellos in [false, true] {
        let mut rig = Rig::new(2);
        rig.commit(0..1);
        let leader = rig.leader();
        let hellos = hellos_for(&mut rig, leader);
        VOTERS.into_iter().for_each(|id| rig.node(id).is_paused = true);
        rig.run(Duration::from_secs(25));
        hellos.into_iter().filter(|_| has_old_hellos).for_each(|(from, hello)| rig.post(from, leader, hello));
        rig.observers.remove(&CLIENT);
        rig.post(CLIENT, leader, ViewQuery::default());
        rig.run(ms(2));
        rig.node(leader).is_paused = false;
        for _ in 0..2 {
            let reply =
                rig.receive(ms(100), |it| if let Message::ViewReply(it) = it { Some(it.present) } else { None });
            let ahead = reply.expect("an answer").map(|present| seconds_ahead(&rig, present));
            assert!(matches!(ahead, None | Some(-1..=0)), "a lock is dated {ahead:?} s ahead");
            rig.post(CLIENT, leader, ViewQuery::default());
        }
    }
}
