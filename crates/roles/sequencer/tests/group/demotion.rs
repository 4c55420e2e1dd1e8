//! A voter that stays silent loses its vote, so that the other two can prove their disks to each other.

use crate::membership::{NEW, enlist, replace};
use crate::rig::*;
use tallow_protocol::message::sequencer_admin::{Outcome, Standing};
use tallow_protocol::{Command, NodeId};

pub fn voters(rig: &mut Rig) -> Vec<u32> {
    let leader = rig.leader();
    rig.status(leader).replicas.iter().filter(|replica| replica.voter).map(|replica| replica.node.0).collect()
}

/// A bank that has been without a whole zone for 75 s. Returns its leader, its follower and the lost sequencer.
fn without_a_zone(seed: u64) -> (Rig, [u32; 3]) {
    let mut rig = Rig::new(seed);
    let roles @ [.., lost] = rig.roles();
    rig.commit(0..1);
    rig.cut_power(lost);
    rig.observers.retain(|id, _| ![3 + lost, 9 + lost].contains(id));
    rig.run(ms(59_000));
    assert_eq!(voters(&mut rig), VOTERS);
    rig.run(ms(16_000));
    assert!(!voters(&mut rig).contains(&lost));
    (rig, roles)
}

#[test]
fn with_a_zone_and_one_more_store_down_either_sequencer_restarts_on_any_disk() {
    let restarts: [fn(&mut Rig, u32); 3] = [Rig::kill, Rig::cut_power, |rig, id| {
        rig.cut_power(id);
        rig.add(id);
    }];
    let (mut rig, [one, two, _]) = without_a_zone(1);
    rig.observers.remove(&(9 + one));
    let cases = restarts.into_iter().flat_map(|restart| [(restart, 0), (restart, 1)]);
    for ((restart, role), n) in cases.zip(1..) {
        let leader = rig.leader();
        let id = [leader, one + two - leader][role];
        restart(&mut rig, id);
        rig.run(ms(3000));
        let start = rig.now;
        rig.start(id);
        rig.commit(n..n + 1);
        assert!(rig.now - start < ms(500), "restart {n} took {:?}", rig.now - start);
    }
    rig.settle();
    assert_eq!([rig.keys(one), rig.keys(two)], [keys_of(0..7), keys_of(0..7)]);
}

#[test]
fn the_minute_is_not_started_again_by_a_new_leader() {
    let mut rig = Rig::new(2);
    let [leader, _, lost] = rig.roles();
    rig.run(ms(100_000));
    rig.cut_power(lost);
    rig.run(ms(30_000));
    rig.stop(leader);
    rig.run(ms(100));
    rig.start(leader);
    rig.run(ms(25_000));
    assert_eq!(voters(&mut rig), VOTERS);
    rig.run(ms(10_000));
    assert!(rig.leader() != leader && !voters(&mut rig).contains(&lost));
}

#[test]
fn it_votes_again_soon_after_it_is_back() {
    let (mut rig, [leader, _, lost]) = without_a_zone(3);
    rig.start(lost);
    rig.run(ms(500));
    assert_eq!(voters(&mut rig), VOTERS);
    rig.kill(leader);
    rig.commit(1..2);
}

#[test]
fn an_old_disk_from_before_the_demotion_makes_no_quorum_with_the_demoted() {
    let mut rig = Rig::new(4);
    let [leader, follower, lost] = rig.roles();
    let backup = rig.node(follower).disk.copy();
    rig.isolate(lost);
    rig.run(ms(75_000));
    rig.commit(0..1);
    [leader, follower].into_iter().for_each(|id| rig.cut_power(id));
    rig.node(follower).disk = backup;
    rig.cuts.clear();
    rig.start(follower);
    assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None);
    assert_eq!(rig.status(follower).standing, Standing::Rejoining(vec![NodeId(leader)]));
    rig.start(leader);
    // The demoted one cannot vouch for the two that rebooted (vouch-3).
    rig.confirm_disks();
    rig.settle();
    assert_eq!(rig.keys(lost), keys_of(0..1));
}

/// This is the price of demotion. With three voters these two would carry on.
#[test]
fn a_demoted_voter_cannot_stand_in_for_one_that_is_lost_before_it_is_back() {
    let mut rig = Rig::new(5);
    let [leader, follower, first] = rig.roles();
    rig.isolate(first);
    rig.run(ms(75_000));
    rig.commit(0..1);
    rig.cut_power(follower);
    rig.run(ms(1000));
    rig.cuts.clear();
    assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None);
    rig.recover_from(leader, [leader, first]);
    rig.commit(1..2);
    rig.settle();
    assert_eq!(rig.keys(first), keys_of(0..2));
}

#[test]
fn a_demoted_voter_can_be_replaced_and_cannot_merely_be_unlisted() {
    let (mut rig, [leader, _, lost]) = without_a_zone(6);
    let unlist = |rig: &mut Rig| {
        let members = rig.status(leader).ledger.view.members.into_iter();
        rig.propose(Command::Members(members.filter(|member| member.id != NodeId(lost)).collect()))
    };
    assert!(matches!(unlist(&mut rig), Outcome::Refused(reason) if reason.contains("only sequencer")));
    enlist(&mut rig, NEW, lost);
    replace(&mut rig, lost, NEW);
    assert!(matches!(unlist(&mut rig), Outcome::Committed(_)));
    rig.kill(leader);
    rig.commit(1..2);
}

#[test]
fn another_voter_can_be_replaced_meanwhile() {
    let (mut rig, [leader, follower, lost]) = without_a_zone(7);
    enlist(&mut rig, NEW, follower);
    replace(&mut rig, follower, NEW);
    rig.cut_power(follower);
    rig.start(lost);
    rig.run(ms(1000));
    assert_eq!(voters(&mut rig), [leader.min(lost), leader.max(lost), NEW]);
}

#[test]
fn a_replacement_leaves_the_learners_place_to_a_voter_that_is_back() {
    let (mut rig, [leader, follower, lost]) = without_a_zone(8);
    enlist(&mut rig, NEW, follower);
    rig.start(lost);
    rig.node(lost).job_micros = 30_000..30_001;
    rig.run(ms(100));
    replace(&mut rig, follower, NEW);
    assert_eq!(voters(&mut rig), [leader.min(lost), leader.max(lost), NEW]);
}
