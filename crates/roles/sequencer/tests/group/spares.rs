//! With two sequencers in each zone, the leader moves the votes so that the bank survives a zone and one more machine.

use crate::demotion::voters;
use crate::membership::{NEW, enlist, replace, replacement};
use crate::rig::*;
use tallow_protocol::message::sequencer_admin::{Outcome, Standing};
use tallow_protocol::{Command, NodeId};

/// A voter's spare has this much higher an id.
const SPARE: u32 = 12;

fn with_spares(seed: u64) -> Rig {
    let mut rig = Rig::with_spares(seed);
    rig.commit(0..1);
    rig.run(ms(500));
    rig
}

/// The sequencers in the zone of one of the first voters.
fn zone(voter: u32) -> [u32; 2] {
    [voter, voter + SPARE]
}

fn lose_zone(rig: &mut Rig, voter: u32) {
    zone(voter).into_iter().for_each(|id| rig.cut_power(id));
    rig.observers.retain(|id, _| ![3 + voter, 9 + voter].contains(id));
}

/// A bank whose leader's zone was lost 5 s ago. Returns that zone's first voter.
fn without_a_zone(seed: u64) -> (Rig, u32) {
    let mut rig = with_spares(seed);
    let lost = rig.leader();
    lose_zone(&mut rig, lost);
    rig.run(ms(5000));
    (rig, lost)
}

fn sorted(ids: impl IntoIterator<Item = u32>) -> Vec<u32> {
    std::collections::BTreeSet::from_iter(ids).into_iter().collect()
}

#[test]
fn a_spare_follows_the_log_and_completes_no_majority() {
    let mut rig = with_spares(1);
    let [leader, one, two] = rig.roles();
    assert_eq!(voters(&mut rig), VOTERS);
    assert_eq!((rig.status(leader + SPARE).standing, rig.keys(leader + SPARE)), (Standing::Spare, keys_of(0..1)));
    [one, two].into_iter().for_each(|id| rig.isolate(id));
    let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, 1));
    assert_ne!(rig.verdict(tag, ms(10_000)), Some(tallow_protocol::message::claim::Verdict::Committed));
    assert_eq!(rig.find_leader(), None);
}

#[test]
fn five_seconds_after_a_zone_any_one_machine_may_die_reboot_or_come_back_empty() {
    any_one_machine_may_go(false);
}

#[test]
fn so_it_may_after_a_minute_when_the_zone_has_lost_its_vote() {
    any_one_machine_may_go(true);
}

fn any_one_machine_may_go(is_late: bool) {
    for (victim, fate) in (0..4).flat_map(|victim| (0..3).map(move |fate| (victim, fate))) {
        let (mut rig, lost) = without_a_zone(10 * victim as u64 + fate);
        let four = sorted(VOTERS.into_iter().filter(|&voter| voter != lost).flat_map(zone));
        rig.run(ms(if is_late { 60_000 } else { 0 }));
        assert_eq!(voters(&mut rig), sorted(four.iter().copied().chain((!is_late).then_some(lost))));
        rig.commit(1..2);
        let (victim, start) = (four[victim], rig.now);
        rig.cut_power(victim);
        if fate == 2 {
            rig.add(victim);
        }
        if fate > 0 {
            rig.start(victim);
        }
        rig.commit(2..3);
        assert!(rig.now - start < ms(500), "it took {:?} without node {victim}", rig.now - start);
        rig.settle();
        four.iter().filter(|&&id| fate > 0 || id != victim).for_each(|&id| assert_eq!(rig.keys(id), keys_of(0..3)));
    }
}

/// relay-2
#[test]
fn a_zone_that_the_leader_cannot_reach_stands_in_for_the_leaders_own() {
    let mut rig = with_spares(11);
    let [leader, _, far] = rig.roles();
    rig.cuts.extend(zone(far).into_iter().flat_map(|id| [(leader, id), (id, leader)]));
    rig.run(ms(17_000));
    rig.commit(1..2);
    lose_zone(&mut rig, leader);
    assert!(rig.until(ms(1000), |rig| rig.find_leader()).is_some(), "the bank has stopped");
    rig.commit(2..3);
    rig.settle();
    assert_eq!(rig.keys(far), keys_of(0..3));
}

/// A spare hears only the leader, so it cannot know for how long another voter has been silent.
#[test]
fn a_former_spare_that_leads_gives_a_silent_zone_its_minute() {
    let mut rig = with_spares(12);
    rig.run(ms(70_000));
    let [leader, other, away] = rig.roles();
    zone(away).into_iter().for_each(|id| rig.isolate(id));
    rig.run(ms(5000));
    while VOTERS.contains(&rig.leader()) {
        let former = rig.leader();
        rig.isolate(former);
        rig.run(ms(1000));
        rig.cuts.retain(|(from, to)| zone(away).contains(from) || zone(away).contains(to));
        rig.run(ms(500));
    }
    rig.run(ms(5000));
    assert_eq!(voters(&mut rig), sorted([zone(leader), zone(other)].concat().into_iter().chain([away])));
}

#[test]
fn of_four_voters_one_may_reboot_while_another_is_dead() {
    let (mut rig, _) = without_a_zone(13);
    rig.run(ms(60_000));
    let four = voters(&mut rig);
    four[..2].iter().for_each(|&id| rig.cut_power(id));
    rig.start(four[0]);
    rig.commit(1..2);
}

#[test]
fn one_zone_of_the_four_voters_commits_nothing() {
    let (mut rig, lost) = without_a_zone(2);
    let leader = rig.leader();
    let other = VOTERS.into_iter().find(|&voter| voter != lost && !zone(voter).contains(&leader)).unwrap();
    let committed = rig.status(leader).committed;
    lose_zone(&mut rig, other);
    rig.send_claim(leader, committed, deposit(1, 1));
    rig.run(ms(70_000));
    assert_eq!((rig.find_leader(), rig.keys(leader)), (None, keys_of(0..1)));
}

#[test]
fn a_zone_that_is_back_is_ready_only_once_another_may_go() {
    let (mut rig, lost) = without_a_zone(3);
    rig.run(ms(60_000));
    rig.commit(1..50);
    zone(lost).into_iter().for_each(|id| rig.start(id));
    rig.until(ms(5000), |rig| zone(lost).into_iter().find(|&id| rig.node(id).is_ready())).expect("it is ready");
    let other = lost % 3 + 1;
    lose_zone(&mut rig, other);
    rig.commit(50..51);
}

#[test]
fn a_lost_voters_spare_takes_its_place_and_keeps_it() {
    let mut rig = with_spares(4);
    let [lost, one, two] = rig.roles();
    rig.cut_power(lost);
    rig.run(ms(3000));
    let healed = sorted([one, two, lost + SPARE]);
    assert_eq!(voters(&mut rig), healed);
    rig.start(lost);
    rig.run(ms(3000));
    assert_eq!((voters(&mut rig), rig.status(lost).standing), (healed, Standing::Spare));
    lose_zone(&mut rig, one);
    rig.commit(1..2);
}

#[test]
fn machines_die_one_after_another_until_two_are_left() {
    let mut rig = with_spares(5);
    for n in 1..5 {
        let is_last_of_zone = |rig: &Rig, id: u32| !rig.is_up(if id > SPARE { id - SPARE } else { id + SPARE });
        let voters = voters(&mut rig);
        let victim = voters.iter().find(|&&id| !is_last_of_zone(&rig, id)).unwrap_or(&voters[0]);
        rig.cut_power(*victim);
        rig.run(ms(3000));
        rig.commit(n..n + 1);
    }
    let leader = rig.leader();
    assert_eq!(rig.keys(leader), keys_of(0..5));
}

#[test]
fn a_spare_that_cannot_rejoin_or_catch_up_gets_no_vote() {
    let mut rig = with_spares(6);
    let [leader, other, lost] = rig.roles();
    let spare = lost + SPARE;
    [lost, spare].into_iter().for_each(|id| rig.cut_power(id));
    rig.cut_power(leader + SPARE);
    // It hears the leader, but one voter's word is no proof.
    rig.add(spare);
    rig.cuts.extend([(spare, other), (other, spare)]);
    rig.start(spare);
    rig.run(ms(10_000));
    assert_eq!(voters(&mut rig), VOTERS);
    rig.cuts.clear();
    rig.run(ms(1000));
    assert_eq!(voters(&mut rig), sorted([leader, other, spare]));
}

#[test]
fn a_spare_that_restarts_out_of_the_voters_reach_does_not_call_the_bank_held() {
    let mut rig = with_spares(9);
    let spare = rig.leader() + SPARE;
    rig.isolate(spare);
    rig.kill(spare);
    rig.start(spare);
    rig.run(ms(2000));
    assert_eq!(rig.held(), [0; 0]);
    assert_eq!(rig.status(spare).standing, Standing::Rejoining(VOTERS.map(NodeId).into()));
}

#[test]
fn disks_from_before_the_change_make_no_quorum_with_the_zone_that_missed_it() {
    let mut rig = with_spares(7);
    let [leader, follower, lost] = rig.roles();
    let backups = zone(follower).map(|id| rig.node(id).disk.copy());
    zone(lost).into_iter().for_each(|id| rig.isolate(id));
    rig.run(ms(5000));
    rig.commit(1..2);
    zone(leader).into_iter().chain(zone(follower)).for_each(|id| rig.cut_power(id));
    rig.cuts.clear();
    for (id, backup) in zone(follower).into_iter().zip(backups) {
        rig.node(id).disk = backup;
        rig.start(id);
    }
    assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None);
    zone(leader).into_iter().for_each(|id| rig.start(id));
    rig.confirm_disks();
    rig.run(ms(2000));
    assert_eq!(rig.keys(lost), keys_of(0..2));
}

#[test]
fn commits_that_only_spares_hold_are_called_lost_even_if_one_of_them_was_about_to_vote() {
    let mut rig = with_spares(10);
    let [leader, follower, laggard] = rig.roles();
    let backups = [leader, follower].map(|id| (id, rig.node(id).disk.copy()));
    rig.isolate(laggard);
    rig.commit(1..2);
    rig.run(ms(50));
    rig.cuts.insert((leader, follower));
    rig.order(leader, replacement(laggard, laggard + SPARE));
    rig.run(ms(20));
    let spare = rig.status(laggard + SPARE);
    assert!(spare.last > spare.committed, "it holds its promotion");
    for (id, backup) in backups {
        rig.cut_power(id);
        rig.node(id).disk = backup;
    }
    rig.cuts.clear();
    [leader, follower].into_iter().for_each(|id| rig.start(id));
    assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None);
    let stoppage = rig.status(laggard).stoppage;
    assert!(stoppage.as_ref().is_some_and(|it| it.starts_with("history lost")), "{stoppage:?}");
}

#[test]
fn a_spare_is_replaced_or_unlisted_without_a_change_of_voters() {
    let mut rig = with_spares(8);
    let [leader, follower, _] = rig.roles();
    enlist(&mut rig, NEW, follower);
    replace(&mut rig, follower + SPARE, NEW);
    let mut members = rig.status(leader).ledger.view.members;
    members.retain(|member| ![follower + SPARE, leader + SPARE].contains(&member.id.0));
    assert!(matches!(rig.propose(Command::Members(members.clone())), Outcome::Committed(_)));
    assert_eq!((voters(&mut rig), rig.status(leader).replicas.len()), (VOTERS.into(), 5));
    members.iter_mut().filter(|it| it.id == NodeId(NEW)).for_each(|it| (it.id, it.zone) = (NodeId(30), "moon".into()));
    assert!(matches!(rig.propose(Command::Members(members)), Outcome::Refused(reason) if reason.contains("no zone")));
}

#[test]
fn five_voters_go_back_to_three_when_a_second_is_lost() {
    let (mut rig, lost) = without_a_zone(12);
    let leader = rig.leader();
    let five = voters(&mut rig);
    assert_eq!(five.len(), 5);
    rig.cut_power(five.into_iter().find(|&id| id != lost && id != leader).unwrap());
    rig.run(ms(5000));
    rig.commit(1..2);
    assert!(voters(&mut rig).len() == 3, "three machines are needed where two would do");
}

/// A bank without spares would depend on the first voters of the two zones that are left, and on no other machine (mender-1).
#[test]
fn after_a_zone_both_spares_may_go_in_either_order() {
    for (wait, first) in [0, 60_000].into_iter().flat_map(|wait| [(wait, 0), (wait, 1)]) {
        let (mut rig, lost) = without_a_zone(14);
        rig.run(ms(wait));
        let left = Vec::from_iter(VOTERS.into_iter().filter(|&voter| voter != lost));
        rig.cut_power(left[first] + SPARE);
        rig.run(ms(5000));
        rig.cut_power(left[1 - first] + SPARE);
        rig.run(ms(1000));
        assert!(rig.find_leader().is_some(), "the bank has stopped");
        rig.commit(1..2);
        assert_eq!(voters(&mut rig), sorted(left.into_iter().chain((wait == 0).then_some(lost))));
    }
}

#[test]
fn a_voter_that_lost_its_vote_while_a_zone_is_down_gets_it_back_once_its_empty_disk_has_caught_up() {
    let (mut rig, lost) = without_a_zone(15);
    let (leader, five) = (rig.leader(), voters(&mut rig));
    let other = VOTERS.into_iter().find(|&voter| voter != lost && voter != leader).unwrap();
    rig.cut_power(other);
    rig.run(ms(5000));
    rig.commit(1..2);
    let three = sorted([leader, other + SPARE, lost]);
    assert_eq!(voters(&mut rig), three);

    // It hears the leader, but one voter's word is no proof.
    rig.add(other);
    rig.cuts.extend([(other, other + SPARE), (other + SPARE, other)]);
    rig.start(other);
    rig.run(ms(5000));
    assert_eq!(voters(&mut rig), three);
    rig.cuts.clear();
    rig.run(ms(2000));
    assert_eq!((voters(&mut rig), rig.keys(other)), (five, keys_of(0..2)));
    rig.cut_power(leader);
    rig.commit(2..3);
}

#[test]
fn five_voters_outlast_a_zone_that_reboots_and_another_that_comes_back_empty() {
    let mut rig = with_spares(21);
    let ([_, rebooted, emptied], observers) = (rig.roles(), rig.observers.clone());
    lose_zone(&mut rig, rebooted);
    rig.run(ms(8000));
    lose_zone(&mut rig, emptied);
    zone(emptied).into_iter().for_each(|id| rig.add(id));
    rig.observers = observers;
    for voter in [emptied, rebooted] {
        zone(voter).into_iter().for_each(|id| rig.start(id));
        rig.run(ms(2000));
    }
    assert!(rig.until(ms(60_000), |rig| rig.find_leader()).is_some(), "two empty logs of five have stopped the bank");
    rig.commit(100..101);
}
