//! Disks that are old, empty or damaged, copies of a node, and the marker that vouches for a disk that is none of these.

use crate::rig::*;
use tallow_disk::SimDisk;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::recover::{Holdings, Inspect, Inspected};
use tallow_protocol::message::sequencer_admin::{Outcome, Standing};
use tallow_protocol::message::view::{Seen, ViewQuery};
use tallow_protocol::{Command, Mark, Message, NodeId, Role};
use tallow_sequencer::Error;

/// A bank in which only the leader and one follower hold deposit 1, with that follower's disk from before it.
pub fn committed_on_two(seed: u64) -> (Rig, [u32; 3], SimDisk) {
    let mut rig = Rig::new(seed);
    rig.commit(0..1);
    rig.settle();
    let roles @ [_, holder, laggard] = rig.roles();
    let backup = rig.node(holder).disk.copy();
    rig.isolate(laggard);
    rig.commit(1..2);
    (rig, roles, backup)
}

pub fn assert_no_leader(rig: &mut Rig) {
    assert_eq!(rig.until(ms(5000), |rig| rig.find_leader()), None);
}

pub fn assert_all_hold(rig: &mut Rig, deposits: std::ops::Range<u64>) {
    rig.settle();
    let running: Vec<u32> = VOTERS.into_iter().filter(|&id| rig.is_up(id)).collect();
    running.into_iter().for_each(|id| assert_eq!(rig.keys(id), keys_of(deposits.clone())));
}

pub fn newest_file(disk: &SimDisk) -> String {
    disk.mount().list().unwrap().into_iter().rfind(|name| name.starts_with("log-")).unwrap()
}

#[test]
fn an_old_or_empty_disk_waits_for_the_voter_that_has_the_spend() {
    for (is_empty, keeps_marker) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut rig, [leader, holder, _], backup) = committed_on_two(1);
        rig.cut_power(leader);
        if keeps_marker {
            rig.kill(holder)
        } else {
            rig.cut_power(holder)
        };
        rig.node(holder).disk = if is_empty { SimDisk::new(0) } else { backup };
        rig.cuts.clear();
        // Starting a second time must not make the disk look current.
        for _ in 0..2 {
            rig.start(holder);
            assert_no_leader(&mut rig);
            assert_eq!(rig.status(holder).standing, Standing::Rejoining(vec![NodeId(leader)]));
            rig.kill(holder);
        }
        rig.start(holder);
        rig.start(leader);
        assert_all_hold(&mut rig, 0..2);
    }
}

#[test]
fn below_its_floor_a_voter_elects_nobody_who_lacks_the_spend() {
    let (mut rig, [leader, holder, _], backup) = committed_on_two(2);
    rig.cut_power(leader);
    rig.cut_power(holder);
    rig.node(holder).disk = backup;
    rig.cuts.clear();
    rig.start(leader);
    rig.start(holder);
    rig.until(ms(100), |rig| (rig.status(holder).standing == Standing::CatchingUp).then_some(())).unwrap();
    assert!(rig.status(holder).needs_leader && !rig.status(leader).needs_leader);
    rig.isolate(leader);
    assert_no_leader(&mut rig);
    rig.kill(holder);
    rig.start(holder);
    assert_no_leader(&mut rig);
    rig.cuts.clear();
    assert_all_hold(&mut rig, 0..2);
}

/// The new leader's first entry is uncommitted, so no mark protects anything, and it would overwrite the spend later.
#[test]
fn a_voter_that_forgot_an_election_does_not_go_back_to_the_leader_that_it_deposed() {
    let mut rig = Rig::new(2);
    rig.commit(0..1);
    rig.settle();
    let [old, one, two] = rig.roles();
    let (term, backups) = (rig.status(old).term, [one, two].map(|id| rig.node(id).disk.copy()));
    rig.node(old).is_paused = true;
    rig.isolate(old);
    let heir = |rig: &mut Rig| [one, two].into_iter().position(|id| rig.status(id).standing == Standing::Leader);
    let index = rig.until(ms(5000), heir).unwrap();
    let (new, forgetful) = ([one, two][index], [two, one][index]);
    rig.cut_power(forgetful);
    rig.node(forgetful).disk = backups[1 - index].copy();
    rig.run(ms(20));

    // The old leader hears only from the forgetful voter, which hears from both.
    rig.cuts = [(old, new), (new, old)].into();
    rig.start(forgetful);
    rig.node(old).is_paused = false;
    assert_eq!(rig.status(old).term, term);
    rig.until(ms(100), |rig| (rig.status(forgetful).standing == Standing::CatchingUp).then_some(())).unwrap();
    rig.isolate(new);
    let tag = rig.send_claim(old, rig.status(old).committed, deposit(1, 1));
    assert_ne!(rig.verdict(tag, ms(1000)), Some(Verdict::Committed));
    rig.cuts.clear();
    assert_all_hold(&mut rig, 0..1);
}

#[test]
fn messages_from_an_earlier_incarnation_count_for_nothing() {
    let mut rig = Rig::created(3);
    rig.tape = Some(Vec::new());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    let [leader, holder, laggard] = rig.roles();
    rig.run(ms(10));
    let backup = rig.node(holder).disk.copy();
    // The holder syncs a claim, but its acknowledgement is delayed until its disk has been rolled back.
    rig.cuts.extend([(leader, laggard), (holder, leader)]);
    let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, 0));
    rig.run(ms(10));
    let delayed = rig.tape.take().unwrap().into_iter().filter(|(from, to, _)| (*from, *to) == (holder, leader));
    rig.cut_power(holder);
    rig.node(holder).disk = backup;
    rig.node(holder).job_micros = 300_000..300_001;
    rig.cuts.remove(&(holder, leader));
    rig.start(holder);
    rig.run(ms(20));
    let (hellos, rest): (Vec<_>, Vec<_>) = delayed.partition(|(.., message)| matches!(message, Message::Hello(_)));
    assert!(!hellos.is_empty() && !rest.is_empty());
    hellos.into_iter().chain(rest).for_each(|(from, to, message)| rig.post(from, to, message));
    assert_eq!(rig.verdict(tag, ms(100)), None);
}

#[test]
fn the_marker_lets_a_process_restart_while_a_zone_is_down() {
    let (mut rig, [leader, holder, laggard], _) = committed_on_two(4);
    rig.cut_power(laggard);
    // The process dies at each of the writes that a start and a few commits make.
    for (writes, n) in (0..40).zip(2..) {
        for id in [leader, holder] {
            rig.kill(id);
            rig.node(id).disk.fail_after(writes);
            if rig.try_start(id).is_ok() {
                rig.run(ms(700));
            }
            rig.kill(id);
            rig.start(id);
        }
        rig.commit(n..n + 1);
    }
    assert_all_hold(&mut rig, 0..42);
}

#[test]
fn the_marker_does_not_vouch_for_a_machine_that_the_node_moved_away_from() {
    let mut rig = Rig::new(10);
    let [leader, mover, laggard] = rig.roles();
    rig.run(ms(100));
    rig.kill(mover);
    let left_behind = (rig.node(mover).disk.copy(), std::mem::replace(&mut rig.node(mover).memory, SimDisk::new(0)));
    rig.start(mover);
    rig.settle();
    rig.isolate(laggard);
    rig.commit(0..1);
    rig.cut_power(leader);
    rig.cut_power(mover);
    let node = rig.node(mover);
    (node.disk, node.memory) = left_behind;
    rig.cuts.clear();
    rig.start(mover);
    assert_no_leader(&mut rig);
    rig.start(leader);
    assert_all_hold(&mut rig, 0..1);
}

#[test]
fn a_kill_does_not_give_back_the_marker_of_a_process_that_has_been_superseded() {
    // The process dies at each of the writes that follow the news.
    for writes in 0..8 {
        let mut rig = Rig::new(10);
        let [leader, mover, laggard] = rig.roles();
        rig.run(ms(100));
        rig.kill(mover);
        let left_behind =
            (rig.node(mover).disk.copy(), std::mem::replace(&mut rig.node(mover).memory, SimDisk::new(0)));
        rig.start(mover);
        rig.settle();
        rig.isolate(laggard);
        rig.commit(0..1);
        rig.cut_power(leader);
        rig.cut_power(mover);
        let node = rig.node(mover);
        (node.disk, node.memory) = left_behind;
        rig.cuts.clear();
        rig.start(mover);
        rig.node(mover).disk.fail_after(writes);
        rig.run(ms(100));
        rig.kill(mover);
        rig.start(mover);
        assert_no_leader(&mut rig);
        rig.start(leader);
        assert_all_hold(&mut rig, 0..1);
    }
}

#[test]
fn a_gateway_cannot_stop_the_bank_even_as_it_is_removed() {
    let (mut rig, gateway) = (Rig::new(14), NodeId(7));
    let mut members = rig.genesis.members.clone();
    members.retain(|member| member.id != gateway);
    assert!(matches!(rig.propose(Command::Members(members)), Outcome::Committed(_)));
    rig.settle();
    // It was sent while the gateway was a member, and has waited in a queue.
    let seen = Seen { marks: vec![Mark { position: 1000, ..Mark::default() }], ..Seen::default() };
    let query = Message::from(ViewQuery { seen, ..ViewQuery::default() });
    if query.is_allowed(Role::Gateway, Role::Sequencer) {
        VOTERS.into_iter().for_each(|id| rig.post(gateway.0, id, query.clone()));
    }
    rig.run(ms(100));
    rig.commit(0..1);
}

#[test]
fn after_a_reboot_with_a_zone_down_it_takes_an_operator() {
    let (mut rig, [leader, holder, laggard], _) = committed_on_two(5);
    rig.cut_power(leader);
    rig.cut_power(holder);
    rig.cuts.clear();
    rig.start(holder);
    assert_no_leader(&mut rig);
    rig.recover_from(holder, [holder, laggard]);
    assert_all_hold(&mut rig, 0..2);
    rig.start(leader);
    assert_all_hold(&mut rig, 0..2);
}

#[test]
fn a_peer_that_missed_a_reboot_and_its_recovery_does_not_dispute_the_marker_after_it() {
    let mut rig = Rig::new(11);
    let [leader, rebooted, absent] = rig.roles();
    rig.isolate(absent);
    rig.cut_power(rebooted);
    rig.start(rebooted);
    rig.recover_from(leader, [leader, rebooted]);
    rig.commit(0..1);
    rig.cut_power(leader);
    rig.kill(rebooted);
    rig.cuts.clear();
    rig.start(rebooted);
    assert_all_hold(&mut rig, 0..1);
}

#[test]
fn a_peer_that_missed_a_restart_does_not_dispute_the_marker_after_it() {
    let mut rig = Rig::new(11);
    let [leader, restarted, absent] = rig.roles();
    rig.isolate(absent);
    rig.kill(restarted);
    rig.start(restarted);
    rig.commit(0..1);
    rig.cut_power(leader);
    rig.kill(restarted);
    rig.cuts.clear();
    rig.start(restarted);
    assert_all_hold(&mut rig, 0..1);
}

#[test]
fn two_old_disks_stop_the_bank_if_anyone_has_seen_more_even_after_that_node_has_gone() {
    for observer in [4, 11] {
        let mut rig = Rig::new(5);
        rig.settle();
        let [leader, holder, laggard] = rig.roles();
        let backups = [leader, holder].map(|id| (id, rig.node(id).disk.copy()));
        rig.cut_power(laggard);
        rig.commit(0..1);
        rig.show(observer, leader);
        for (id, backup) in backups {
            rig.cut_power(id);
            rig.node(id).disk = backup;
        }
        for _ in 0..2 {
            VOTERS.into_iter().for_each(|id| rig.start(id));
            assert_no_leader(&mut rig);
            assert!(VOTERS.iter().all(|&id| rig.status(id).stoppage.unwrap().starts_with("history lost")));
            rig.observers.insert(observer, Default::default());
            VOTERS.into_iter().for_each(|id| rig.cut_power(id));
        }
    }
}

#[test]
fn a_roll_call_that_gave_up_on_a_signer_is_no_proof_for_a_recovery() {
    let is_proven = |rig: &mut Rig, id| {
        rig.post(CLIENT, id, Inspect { id: 0, fence: None, marks: Vec::new(), wants_tail: false });
        let is_proven = rig.receive(ms(100), |message| match message {
            Message::Inspected(Inspected { holdings: Holdings::Log(log), .. }) => {
                Some(log.report.is_proven || log.has_marker)
            }
            _ => None,
        });
        is_proven.expect("an answer")
    };
    let mut rig = Rig::new(16);
    rig.commit(0..1);
    rig.settle();
    rig.show(4, 1);
    let absent = rig.observers.remove(&4).unwrap();
    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.confirm_disks();
    rig.settle();
    assert_eq!(VOTERS.map(|id| is_proven(&mut rig, id)), [false; 3]);
    VOTERS.into_iter().for_each(|id| rig.kill(id));
    VOTERS.into_iter().for_each(|id| rig.start(id));
    assert_eq!(VOTERS.map(|id| is_proven(&mut rig, id)), [false; 3], "a marker makes up for no roll call");
    rig.settle();
    assert_eq!(VOTERS.map(|id| is_proven(&mut rig, id)), [false; 3]);
    rig.observers.insert(4, absent);
    rig.run(ms(100));
    assert_eq!(VOTERS.map(|id| is_proven(&mut rig, id)), [true; 3]);
}

#[test]
fn a_marker_that_was_copied_with_its_disk_is_exposed_by_the_roll_call() {
    let mut rig = Rig::new(12);
    rig.settle();
    rig.run(ms(100));
    let [leader, holder, laggard] = rig.roles();
    let copy = (rig.node(holder).disk.copy(), rig.node(holder).memory.copy());
    rig.kill(laggard);
    rig.commit(0..1);
    rig.show(11, leader);
    [leader, holder].into_iter().for_each(|id| rig.kill(id));
    let node = rig.node(holder);
    (node.disk, node.memory) = copy;
    // The only store that knows is slow to start, and its third replica is down.
    let [slow, _] = [11, 10].map(|id| rig.observers.remove(&id).unwrap());
    [holder, laggard].into_iter().for_each(|id| rig.start(id));
    assert_no_leader(&mut rig);
    rig.observers.insert(11, slow);
    assert_no_leader(&mut rig);
    rig.start(leader);
    assert_all_hold(&mut rig, 0..1);
}

#[test]
fn a_leader_that_hears_of_another_history_stops_however_far_it_has_got() {
    let mut rig = Rig::new(13);
    rig.settle();
    let backups = VOTERS.map(|id| (id, rig.node(id).disk.copy()));
    let restore = |rig: &mut Rig| {
        for (id, backup) in &backups {
            rig.cut_power(*id);
            rig.node(*id).disk = backup.copy();
        }
        VOTERS.into_iter().for_each(|id| rig.start(id));
        rig.confirm_disks();
    };
    // Both histories reach the same terms and positions.
    restore(&mut rig);
    rig.commit(0..1);
    rig.settle();
    rig.show(12, 1);
    let absent = rig.observers.remove(&12).unwrap();
    restore(&mut rig);
    rig.commit(1..300);
    rig.observers.insert(12, absent);
    rig.run(ms(100));
    assert_no_leader(&mut rig);
}

#[test]
fn a_fork_within_one_term_is_reported_as_lost_history() {
    let mut rig = Rig::new(15);
    rig.commit(0..1);
    rig.settle();
    rig.show(12, 1);
    // An image of the leader wrote this position too.
    rig.observers.get_mut(&12).unwrap().marks[0].hash[0] ^= 1;
    let absent = rig.observers.remove(&12).unwrap();
    rig.commit(1..3);
    rig.observers.insert(12, absent);
    rig.run(ms(100));
    assert_no_leader(&mut rig);
    assert!(VOTERS.iter().all(|&id| rig.status(id).stoppage.is_some_and(|it| it.starts_with("history lost"))));
}

#[test]
fn a_fork_within_one_term_is_noticed_after_its_hashes_have_left_memory() {
    for is_forked in [false, true] {
        let mut rig = Rig::new(15);
        rig.commit(0..1);
        rig.settle();
        rig.show(4, 1);
        rig.observers.get_mut(&4).unwrap().marks[0].hash[0] ^= u8::from(is_forked);
        let absent = rig.observers.remove(&4).unwrap();
        rig.commit(1..100);
        rig.observers.insert(4, absent);
        rig.run(ms(200));
        assert_eq!(rig.until(ms(5000), |rig| rig.find_leader()).is_none(), is_forked);
    }
}

#[test]
fn a_recovery_is_not_offered_a_tail_that_a_mark_contradicts() {
    let mut rig = Rig::new(15);
    let leader = rig.leader();
    let committed = rig.status(leader).committed;
    rig.isolate(leader);
    for n in 0..2 {
        rig.send_claim(leader, committed, deposit(1, n));
        rig.run(ms(10));
    }
    // An image of the leader has committed another entry in the place of the first.
    let rival = rig.status(leader).mark.unwrap().mark.next(None, [7; 16]);
    rig.observers.get_mut(&4).unwrap().marks = vec![rival];
    rig.run(ms(100));
    rig.post(CLIENT, leader, Inspect { id: 0, fence: None, marks: Vec::new(), wants_tail: false });
    let seems_to_hold = rig.receive(ms(100), |message| match message {
        Message::Inspected(Inspected { holdings: Holdings::Log(log), .. }) => Some(log.report.history.covers(&rival)),
        _ => None,
    });
    assert!(rig.status(leader).last >= committed + 2 && rig.status(leader).committed == committed);
    assert_eq!(seems_to_hold, Some(false));
}

/// sim-53000568
#[test]
fn a_tail_that_a_mark_contradicts_sets_no_floor() {
    let mut rig = Rig::new(15);
    let [leader, one, two] = rig.roles();
    rig.commit(0..1);
    rig.settle();
    rig.isolate(leader);
    let status = rig.status(leader);
    for n in 1..4 {
        rig.send_claim(leader, status.committed, deposit(1, n));
        rig.run(ms(10));
    }
    // An image of the leader has committed another entry in the place of the first.
    rig.observers.get_mut(&4).unwrap().marks = vec![status.mark.unwrap().mark.next(None, [7; 16])];
    [one, two].into_iter().for_each(|id| rig.cut_power(id));
    rig.cuts.clear();
    [one, two].into_iter().for_each(|id| rig.start(id));
    rig.run(ms(10_000));
    let stoppages = VOTERS.map(|id| rig.status(id).stoppage.unwrap_or_default());
    assert!(stoppages.iter().all(|it| it.starts_with("history lost")), "the false tail passes: {stoppages:?}");
}

#[test]
fn a_recovery_is_told_of_a_fork_that_only_a_node_out_of_our_reach_has_seen() {
    let mut rig = Rig::new(15);
    let leader = rig.leader();
    let rival = rig.status(leader).mark.unwrap().mark.next(None, [7; 16]);
    rig.commit(0..2);
    rig.post(CLIENT, leader, Inspect { id: 0, fence: None, marks: vec![rival], wants_tail: false });
    let marks =
        rig.receive(ms(100), |it| if let Message::Inspected(it) = it { Some(it.seen.marks.clone()) } else { None });
    assert!(marks.unwrap().contains(&rival.forked()));
}

#[test]
fn the_whole_bank_recovers_from_a_power_loss_on_an_operators_word() {
    let (mut rig, [_, holder, _], backup) = committed_on_two(6);
    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    rig.node(holder).disk = backup;
    rig.cuts.clear();
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.confirm_disks();
    assert_all_hold(&mut rig, 0..2);
}

#[test]
fn a_power_cut_at_any_write_around_a_new_segment_loses_nothing() {
    let mut unnamed = 0;
    for writes in 0..160 {
        let mut rig = Rig::new(writes);
        let [leader, holder, laggard] = rig.roles();
        rig.isolate(laggard);
        rig.node(holder).disk.fail_after(writes);
        let is_committed = |rig: &mut Rig, n| {
            let read_at = rig.status(leader).committed;
            let tag = rig.send_claim(leader, read_at, deposit(1, n));
            rig.verdict(tag, ms(50)) == Some(Verdict::Committed)
        };
        (0..).find(|&n| !is_committed(&mut rig, n));
        let (committed, newest) = (rig.status(leader).committed, newest_file(&rig.node(holder).disk));
        VOTERS.into_iter().for_each(|id| rig.cut_power(id));
        unnamed += u32::from(newest_file(&rig.node(holder).disk) != newest);
        rig.start(holder);
        let status = rig.status(holder);
        assert!(status.last >= committed, "after {writes} writes it holds {} of {committed}", status.last);
        assert!(status.alarms.iter().all(|alarm| !alarm.contains("not repaired")), "{:?}", status.alarms);
    }
    assert!(unnamed > 0, "no cut undid a segment's name");
}

#[test]
fn empty_disks_are_not_a_new_bank() {
    let (mut rig, [leader, holder, _], _) = committed_on_two(7);
    rig.cuts.clear();
    for id in [leader, holder] {
        rig.cut_power(id);
        rig.add(id);
    }
    [leader, holder].into_iter().for_each(|id| rig.start(id));
    assert_no_leader(&mut rig);
    let status = rig.status(holder);
    assert!(status.alarms[0].contains("spends may be missing") && status.stoppage.as_ref() == status.alarms.first());
}

#[test]
fn damage_anywhere_in_the_newest_file_is_repaired() {
    for block in 0..8 {
        for byte in [20, 70] {
            let mut rig = Rig::new(8);
            rig.commit(0..22);
            let [_, one, two] = rig.roles();
            // Two at once are safe, since each knows how far its log reached.
            for id in [one, two] {
                rig.kill(id);
                let disk = &rig.node(id).disk;
                disk.flip(&newest_file(disk), 8 * (4096 * block + byte));
                rig.start(id);
            }
            assert!(rig.status(one).alarms.iter().any(|alarm| alarm.contains("not repaired")));
            assert_all_hold(&mut rig, 0..22);
            assert_eq!(rig.status(one).alarms, [""; 0]);
        }
    }
}

#[test]
fn a_folder_serves_one_node_and_is_created_once() {
    let mut rig = Rig::created(9);
    let disk = rig.node(1).disk.copy();
    assert!(matches!(tallow_sequencer::create(&*disk.mount(), NodeId(1), &rig.genesis), Err(Error::Exists)));
    rig.node(2).disk = disk;
    assert!(matches!(rig.try_start(2), Err(Error::OtherNode(NodeId(1)))));
    rig.genesis.charter.bank.0[0] ^= 1;
    assert!(matches!(rig.try_start(1), Err(Error::OtherBank)));
    rig.genesis.members[1].zone = rig.genesis.members[0].zone.clone();
    assert!(matches!(
        tallow_sequencer::create(&*SimDisk::new(0).mount(), NodeId(1), &rig.genesis),
        Err(Error::Zones(_))
    ));
}
