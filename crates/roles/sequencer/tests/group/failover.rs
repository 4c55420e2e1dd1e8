//! Elections: quick when the leader is gone, and absent when it is not. All times are simulated.

use crate::links::Links;
use crate::rig::*;
use std::time::Duration;
use tallow_protocol::fixture::{claim, write};
use tallow_protocol::message::claim::{ClaimList, Claims};
use tallow_protocol::message::relay::{Parcel, Relay};
use tallow_protocol::message::sequencer_admin::{Action, Outcome, Standing};
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Halt, Kind, Message, Write};

/// The longest, over many seeds, from a fault at the leader to another's first commit.
fn worst_gap(fault: impl Fn(&mut Rig, u32)) -> Duration {
    let gap = |seed| {
        let mut rig = Rig::new(seed);
        rig.commit(0..3);
        rig.run(ms(seed));
        let (old, start) = (rig.leader(), rig.now);
        fault(&mut rig, old);
        rig.until(ms(5000), |rig| rig.find_leader().filter(|&new| new != old)).expect("a new leader");
        rig.now - start
    };
    (0..200).map(gap).max().unwrap()
}

/// Signers rely on this, and poll seldom while commits are slow.
#[test]
fn a_new_leader_answers_each_signers_last_poll_again() {
    let mut rig = Rig::new(1);
    let [old, one, other] = rig.roles();
    let (signer, _) = rig.observers.pop_first().unwrap();
    for follower in [one, other] {
        rig.post(signer, follower, ViewQuery { id: 77, ..ViewQuery::default() });
    }
    rig.run(ms(50));
    rig.isolate(old);
    let is_news = |it: &Message| matches!(it, Message::ViewReply(it) if it.id == 77 && it.leads).then_some(());
    assert!(rig.receive(ms(150), is_news).is_some());
}

#[test]
fn a_killed_leader_is_replaced_at_once() {
    assert!(worst_gap(Rig::kill) < ms(40));
}

#[test]
fn a_silent_leader_is_replaced_after_one_timeout() {
    assert!(worst_gap(|rig, old| rig.node(old).is_paused = true) < ms(120));
    assert!(worst_gap(Rig::isolate) < ms(120));
}

#[test]
fn a_leader_that_hears_nobody_makes_way() {
    assert!(worst_gap(|rig, old| rig.cuts.extend(VOTERS.map(|id| (id, old)))) < ms(120));
}

#[test]
fn a_leader_hands_over_when_stopped_or_asked() {
    assert!(worst_gap(Rig::stop) < ms(15));
    let mut rig = Rig::new(1);
    let first = rig.leader();
    assert!(matches!(rig.order(first, Action::HandOver), Outcome::Pending(_)));
    rig.run(ms(20));
    assert_eq!(rig.order(first, Action::HandOver), Outcome::Done);
    let second = rig.leader();
    rig.stop(second);
    rig.run(ms(20));
    assert_eq!(rig.node(second).halted, Some(Halt::Finished));
}

#[test]
fn followers_that_stall_or_flap_depose_nobody() {
    let mut rig = Rig::new(2);
    let [leader, one, two] = rig.roles();
    let term = rig.status(leader).term;
    // A stall of the whole machine, from which the followers wake first.
    VOTERS.into_iter().for_each(|id| rig.node(id).is_paused = true);
    rig.run(ms(3000));
    (rig.node(one).is_paused, rig.node(two).is_paused) = (false, false);
    rig.run(ms(100));
    rig.node(leader).is_paused = false;
    rig.commit(0..1);

    rig.cuts.insert((leader, one));
    rig.run(ms(3000));
    rig.cuts.clear();
    rig.kill(two);
    rig.start(two);
    rig.commit(1..2);
    assert_eq!((rig.leader(), rig.status(leader).term), (leader, term));
}

/// Pauses the leader now and then, and returns how many of the pauses it survived.
fn survived(rig: &mut Rig, pauses: &[u64]) -> usize {
    let survives = |&&pause: &&u64| {
        let leader = rig.leader();
        rig.node(leader).is_paused = true;
        rig.run(ms(pause));
        rig.node(leader).is_paused = false;
        rig.run(ms(5000));
        rig.leader() == leader
    };
    pauses.iter().filter(survives).count()
}

#[test]
fn the_timeout_follows_the_silences_that_leaders_come_back_from() {
    let mut rig = Rig::new(6);
    assert_eq!(survived(&mut rig, &[40, 70, 120, 160, 160]), 5);
    rig.run(ms(90_000));
    assert_eq!(survived(&mut rig, &[160]), 0, "quiet machines get a short time-out again");
    assert_eq!(survived(&mut rig, &[160; 5]), 5, "a needless election is not repeated");
}

#[test]
fn leaders_that_all_keep_stalling_are_given_longer() {
    let mut rig = Rig::new(6);
    assert_eq!(survived(&mut rig, &[400; 2]), 0);
    survived(&mut rig, &[400; 3]);
    assert_eq!(survived(&mut rig, &[400; 5]), 5);
    rig.run(ms(150_000));
    assert_eq!(survived(&mut rig, &[160]), 0, "quiet machines get a short time-out again");
}

#[test]
fn one_followers_own_silences_do_not_slow_a_failover() {
    let mut rig = Rig::new(12);
    let [leader, noisy, _] = rig.roles();
    for _ in 0..3 {
        rig.isolate(noisy);
        rig.run(ms(100));
        rig.cuts.clear();
        rig.run(ms(500));
    }
    assert_eq!(rig.leader(), leader);
    assert_eq!(survived(&mut rig, &[130]), 0);
}

#[test]
fn an_outage_does_not_lengthen_the_timeout() {
    let mut rig = Rig::new(7);
    let [_, follower, _] = rig.roles();
    rig.isolate(follower);
    rig.run(ms(1000));
    rig.cuts.clear();
    assert_eq!(survived(&mut rig, &[1000, 1000, 130]), 0);
}

#[test]
fn a_deposed_leader_that_is_slow_to_find_its_successor_does_not_lengthen_the_timeout() {
    let mut rig = Rig::new(11);
    let old = rig.leader();
    rig.node(old).is_paused = true;
    rig.cuts.extend(VOTERS.map(|id| (id, old)));
    rig.run(ms(2000));
    // It sends heartbeats of its old term, and then its connections are made anew.
    rig.node(old).is_paused = false;
    rig.run(ms(2));
    rig.isolate(old);
    rig.run(ms(150));
    rig.cuts.clear();
    rig.run(ms(1000));
    assert_eq!(survived(&mut rig, &[130]), 0);
}

#[test]
fn a_leader_that_misses_its_only_follower_for_a_moment_carries_on() {
    let mut rig = Rig::new(8);
    let [leader, follower, dead] = rig.roles();
    let term = rig.status(leader).term;
    rig.kill(dead);
    rig.cuts.insert((follower, leader));
    rig.run(ms(400));
    rig.cuts.clear();
    rig.commit(0..1);
    rig.run(ms(1000));
    assert_eq!((rig.leader(), rig.status(leader).term), (leader, term));
}

/// Runs for 100 ms, in which these nodes run for only 10. Their pauses are too short for any time-out.
fn run_a_tenth(rig: &mut Rig, slow: &[u32]) {
    for (is_paused, millis) in [(true, 45), (false, 5), (true, 45), (false, 5)] {
        slow.iter().for_each(|&id| rig.node(id).is_paused = is_paused);
        rig.run(ms(millis));
    }
}

#[test]
fn the_lead_leaves_a_slow_node_within_two_seconds_and_stays_away() {
    let delayed: fn(&mut Rig, u32) = |rig, slow| {
        rig.node(slow).delay = ms(60);
        rig.run(ms(100));
    };
    for (seed, run) in (0..20).zip([delayed, |rig, slow| run_a_tenth(rig, &[slow])].into_iter().cycle()) {
        let mut rig = Rig::new(seed);
        rig.run(ms(200 * seed));
        // The later times show that one hand-over does not use the rule up.
        for _ in 0..3 {
            let slow = rig.leader();
            (0..20).for_each(|_| run(&mut rig, slow));
            let leader = rig.find_leader().filter(|&leader| leader != slow).expect("another leads");
            let term = rig.status(leader).term;
            (0..100).for_each(|_| run(&mut rig, slow));
            assert_eq!(rig.status(leader).term, term);
            rig.node(slow).delay = Duration::ZERO;
            rig.run(ms(2000));
        }
    }
}

#[test]
fn the_lead_stays_when_a_follower_or_every_node_is_slow() {
    let mut rig = Rig::new(9);
    let [leader, follower, _] = rig.roles();
    let term = rig.status(leader).term;
    (0..100).for_each(|_| run_a_tenth(&mut rig, &[follower]));
    (0..100).for_each(|_| run_a_tenth(&mut rig, &VOTERS));
    VOTERS.into_iter().for_each(|id| rig.node(id).delay = ms(25));
    rig.run(ms(10_000));
    assert_eq!(rig.status(leader).term, term);
}

#[test]
fn slowness_that_follows_the_lead_moves_it_only_once() {
    // It lasts for three minutes, or comes and goes for less than one.
    for (tenths, slow_tenths_in_50) in [(1800, 50), (550, 25)] {
        let mut rig = Rig::new(10);
        let first = rig.leader();
        let term = rig.status(first).term;
        for tenth in 0..tenths {
            let slow = Some(rig.leader()).filter(|_| tenth % 50 < slow_tenths_in_50);
            VOTERS.into_iter().for_each(|id| rig.node(id).delay = ms(if Some(id) == slow { 30 } else { 0 }));
            rig.run(ms(100));
        }
        assert_eq!(rig.status(first).term, term + 1);
    }
}

#[test]
fn slow_disks_cause_no_election_and_prevent_none() {
    let mut rig = Rig::new(3);
    let leader = rig.leader();
    VOTERS.into_iter().for_each(|id| rig.node(id).job_micros = 400_000..700_000);
    rig.commit(0..3);
    assert_eq!((rig.leader(), rig.status(leader).term), (leader, 1));
    rig.kill(leader);
    rig.run(ms(3000));
    rig.commit(3..4);
}

#[test]
fn a_leader_whose_disk_hangs_commits_without_it_and_then_hands_over() {
    let mut rig = Rig::new(4);
    let (leader, start) = (rig.leader(), rig.now);
    rig.node(leader).job_micros = 60_000_000..60_000_001;
    rig.commit(0..3);
    assert!(rig.now - start < ms(20));
    rig.run(ms(1500));
    assert_ne!(rig.leader(), leader);
}

#[test]
fn a_full_disk_stops_the_node_and_loses_nothing() {
    let mut rig = Rig::new(5);
    let [_, full, _] = rig.roles();
    // A disk that tells its free space is never filled.
    rig.node(full).disk.hide_free_bytes();
    rig.node(full).disk.set_capacity(Some(200 << 10));
    rig.commit(0..100);
    assert!(matches!(rig.node(full).halted, Some(Halt::Failed(_))));
    rig.node(full).disk.set_capacity(None);
    rig.start(full);
    rig.settle();
    assert_eq!(rig.keys(full), keys_of(0..100));
}

/// Waits until some sequencer but this one has won an election. With slow syncs its log may never be all committed.
fn elected(rig: &mut Rig, but: u32) -> u32 {
    let find = |rig: &mut Rig| VOTERS.into_iter().find(|&id| id != but && rig.status(id).standing == Standing::Leader);
    rig.until(ms(30_000), find).expect("no leader was elected")
}

/// A bank whose sequencers each add so much to what they send, and to a sync, from their start.
fn spread(seed: u64, delays: [u64; 3], sync_time: Duration) -> Rig {
    let mut rig = Rig::created(seed);
    for (id, delay) in VOTERS.into_iter().zip(delays) {
        (rig.node(id).delay, rig.node(id).sync_time) = (ms(delay), sync_time);
        rig.start(id);
    }
    elected(&mut rig, 0);
    rig.run(ms(4000 + seed));
    rig
}

/// How long it is from this fault to another leader's first commit, and how many terms that takes.
fn failover(rig: &mut Rig, fault: fn(&mut Rig, u32)) -> (Duration, u64) {
    let old = elected(rig, 0);
    let (term, start) = (rig.status(old).term, rig.now);
    // The followers' logs differ, if one is farther away.
    rig.send_claim(old, rig.status(old).committed, deposit(1, 0));
    rig.run(ms(2));
    fault(rig, old);
    let new = elected(rig, old);
    let opening = rig.status(new).last;
    rig.until(ms(30_000), |rig| (rig.status(new).committed >= opening).then_some(())).expect("nothing committed");
    (rig.now - start, rig.status(new).term - term)
}

/// The news that its connections have closed takes as long as its last messages.
fn kill_at_a_distance(rig: &mut Rig, id: u32) {
    rig.cut_power(id);
    let delay = rig.node(id).delay;
    rig.run(delay);
    VOTERS.into_iter().filter(|&other| other != id).for_each(|other| rig.hang_up(other, id));
}

/// region-1
#[test]
fn between_regions_one_election_replaces_the_leader_within_three_round_trips() {
    for (seed, delays) in (0..60).zip([[20; 3], [30; 3], [50; 3], [10, 30, 30], [0, 50, 50]].into_iter().cycle()) {
        for fault in [kill_at_a_distance, Rig::cut_power, Rig::isolate] {
            let (gap, terms) = failover(&mut spread(seed, delays, Duration::ZERO), fault);
            let limit = ms(120) + 3 * ms(2 * delays[2] + 2);
            assert!(terms == 1 && gap < limit, "seed {seed}, {delays:?}: {terms} terms in {gap:?}");
        }
    }
}

/// The followers stand before the leader's last entries arrive, so each can take its own log for the better one.
#[test]
fn a_split_vote_costs_two_more_round_trips() {
    let tries = (0..60).zip([[30; 3], [50; 3], [0, 50, 50]].into_iter().cycle());
    let outcomes = tries.map(|(seed, delays)| {
        let (gap, terms) = failover(&mut spread(seed, delays, Duration::ZERO), Rig::kill);
        assert!(terms <= 2 && gap < ms(40) + 5 * ms(2 * delays[2] + 2), "seed {seed}: {terms} terms in {gap:?}");
        terms
    });
    assert!(outcomes.collect::<Vec<_>>().contains(&2), "no vote was split");
}

#[test]
fn one_election_is_enough_however_slow_the_syncs_are() {
    for (seed, millis) in (0..12).zip([100, 400, 1000].into_iter().cycle()) {
        let (gap, terms) = failover(&mut spread(seed, [30; 3], ms(millis)), Rig::kill);
        assert!(
            terms == 1 && gap < ms(300 + 6 * millis),
            "seed {seed}, syncs of {millis} ms: {terms} terms in {gap:?}"
        );
    }
}

#[test]
fn a_candidate_that_hears_nobody_does_not_hold_up_the_others() {
    for seed in 0..20 {
        let mut rig = Rig::new(seed);
        rig.settle();
        // All three lose the leader. Then the one that the others would let go first is heard, and stays deaf.
        VOTERS.into_iter().for_each(|id| rig.isolate(id));
        rig.run(ms(1000));
        rig.cuts = [(1, 3), (2, 3)].into();
        assert!(rig.until(ms(500), |rig| rig.find_leader()).is_some_and(|leader| leader != 3), "seed {seed}");
    }
}

/// A bank on links of 100 Mbit/s, whose leader has just taken so many claims of 2 MB. Returns that leader too.
fn sending_long_entries(count: u64) -> (Rig, u32) {
    let mut rig = Rig::created(count);
    rig.links = Some(Links::narrow());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    let leader = rig.leader();
    rig.run(ms(2000));
    for first in (0..count).map(|n| 1001 * n) {
        let coin = |n| Write { witness: Some(format!("{n:2048}").as_bytes().into()), ..write(Kind::Coin, 1, n, 8) };
        let deposits = (first..first + 1000).flat_map(|n| deposit(1, 1_000_000 + n).writes);
        let spend = (first..first + 1000).map(coin).chain([write(Kind::Output, 1, first + 1000, 8)]);
        for claim in [claim(deposits), claim(spend)] {
            rig.send_claim(leader, rig.status(leader).committed, claim);
            rig.run(ms(2));
        }
    }
    (rig, leader)
}

/// shelf-2. Each entry takes longer to arrive than the time-out.
#[test]
fn long_entries_on_narrow_links_depose_no_leader() {
    for count in [1, 7] {
        let (mut rig, leader) = sending_long_entries(count);
        let term = rig.status(leader).term;
        rig.run(ms(3000));
        assert_eq!((rig.find_leader(), rig.status(leader).term), (Some(leader), term));
        assert!(rig.links.unwrap().carried(leader, leader % 3 + 1) > count * 2_000_000);
    }
}

/// shelf-2. A signer's polls wait behind its long claims, so it then sends those through a follower.
#[test]
fn long_claims_that_both_followers_relay_depose_no_leader() {
    const SIGNER: u32 = 4;
    let (mut rig, leader) = sending_long_entries(1);
    rig.run(ms(3000));
    let term = rig.status(leader).term;
    let coin = |n| Write { witness: Some(format!("{n:2048}").as_bytes().into()), ..write(Kind::Coin, 1, n, 8) };
    let mut claims = ClaimList::default();
    claims.push(0, &claim((0..1000).map(coin)));
    let claims = Claims {
        bank: rig.genesis.charter.bank,
        marks: Vec::new(),
        first_tag: 0,
        claims,
        local_follower: None,
        patience: Default::default(),
    };
    let relay = Relay { signer: None, parcel: Parcel::new(&claims.into()) };
    let followers = VOTERS.into_iter().filter(|&id| id != leader);
    followers.clone().cycle().take(8).for_each(|follower| rig.post(SIGNER, follower, relay.clone()));
    rig.run(ms(3000));
    assert_eq!((rig.find_leader(), rig.status(leader).term), (Some(leader), term));
    assert!(followers.into_iter().all(|follower| rig.links.as_ref().unwrap().carried(follower, leader) > 8_000_000));
}

/// shelf-2. It still answers pings, but can commit nothing.
#[test]
fn a_leader_whose_long_entry_never_arrives_is_replaced() {
    let (mut rig, old) = sending_long_entries(7);
    rig.links.as_mut().unwrap().cannot_dial = Some(old);
    rig.until(ms(3000), |rig| rig.find_leader().filter(|&new| new != old)).expect("a new leader");
}
