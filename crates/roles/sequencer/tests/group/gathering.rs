//! Claims that may wait share entries.

use crate::rig::{CLIENT, Rig, deposit, ms};
use std::time::Duration;
use tallow_protocol::Message;
use tallow_protocol::message::claim::{ClaimList, Claims, ReadIndex, Verdict};
use tallow_protocol::message::peer::Step;

/// Sends a claim that may wait so long, and returns its tag.
fn send(rig: &mut Rig, leader: u32, number: u64, patience: Duration) -> u64 {
    let mut claims = ClaimList::default();
    claims.push(rig.status(leader).committed, &deposit(1, number));
    let (bank, first_tag, patience) = (rig.genesis.charter.bank, rig.next_id(), patience.into());
    rig.post(CLIENT, leader, Claims { bank, marks: Vec::new(), first_tag, claims, local_follower: None, patience });
    first_tag
}

/// A leader that has just appended a claim.
fn busy(seed: u64) -> (Rig, u32) {
    let mut rig = Rig::new(seed);
    rig.run(ms(200));
    let leader = rig.leader();
    let last = rig.status(leader).last;
    send(&mut rig, leader, 0, ms(60_000));
    rig.until(ms(2), |rig| (rig.status(leader).last > last).then_some(())).expect("a claim after a lull does not wait");
    (rig, leader)
}

#[test]
fn patient_claims_share_entries_and_others_do_not_wait() {
    let entries = |patience| {
        let (mut rig, leader) = busy(1);
        let before = rig.status(leader).last;
        let tags = Vec::from_iter((1..=40).map(|number| {
            rig.run(ms(1));
            send(&mut rig, leader, number, patience)
        }));
        assert!(tags.into_iter().all(|tag| rig.verdict(tag, ms(10)) == Some(Verdict::Committed)));
        rig.status(leader).last - before
    };
    assert!(entries(Duration::from_micros(900)) >= 35);
    assert!((18..=23).contains(&entries(ms(2))));
    assert!((9..=12).contains(&entries(ms(60_000))), "no patience makes a pause longer than 4 ms");
}

#[test]
fn a_claim_that_cannot_wait_takes_the_others_along() {
    let (mut rig, leader) = busy(2);
    let before = rig.status(leader).last;
    for (number, patience) in [(1, 4), (2, 0), (3, 4)] {
        send(&mut rig, leader, number, ms(patience));
    }
    assert!(rig.until(ms(2), |rig| (rig.status(leader).last > before).then_some(())).is_some());
}

/// A signer takes a claim for lost if a later read index is answered first.
#[test]
fn no_read_index_overtakes_a_claim_that_waits() {
    let (mut rig, leader) = busy(3);
    let tag = send(&mut rig, leader, 1, ms(4));
    rig.post(CLIENT, leader, ReadIndex::default());
    let is_verdict = |message: &Message| match message {
        Message::Verdicts(it) if it.runs.iter().any(|run| run.first_tag == tag) => Some(true),
        Message::ReadIndexReply(_) => Some(false),
        _ => None,
    };
    assert_eq!([(); 2].map(|()| rig.receive(ms(100), is_verdict)), [Some(true), Some(false)]);
}

/// What the leader and one follower say to each other of the log while `act` runs, without the regular heartbeats.
fn exchange(rig: &mut Rig, leader: u32, act: impl FnOnce(&mut Rig)) -> Vec<&'static str> {
    rig.run(ms(50));
    let rounds = |rig: &mut Rig| {
        let tape = rig.tape.replace(Vec::new()).unwrap_or_default();
        let ours = tape.into_iter().filter(|(from, to, _)| [*from, *to].contains(&(leader % 3 + 1)));
        Vec::from_iter(ours.filter_map(|(.., it)| if let Message::Raft(raft) = it { Some(raft.step) } else { None }))
    };
    rounds(rig);
    rig.run(ms(20));
    let round_of = |step: &Step| if let Step::Heartbeat { round, .. } = step { Some(*round) } else { None };
    let mut round = rounds(rig).iter().filter_map(round_of).max();
    act(rig);
    rig.run(ms(20));
    let name = |step: &Step| match step {
        Step::Append { entries, .. } => Some(if entries.is_empty() { "commit" } else { "entry" }),
        Step::Appended(_) => Some("acknowledgement"),
        _ => (round_of(step) > round).then(|| round = round_of(step)).map(|()| "round"),
    };
    rounds(rig).iter().filter_map(name).collect()
}

#[test]
fn an_entry_takes_three_messages_and_confirms_the_read_indexes_that_came_with_it() {
    let (mut rig, leader) = busy(4);
    let is_answer = |message: &Message| matches!(message, Message::ReadIndexReply(_)).then_some(());
    let together = exchange(&mut rig, leader, |rig| {
        send(rig, leader, 1, ms(0));
        rig.post(CLIENT, leader, ReadIndex::default());
    });
    assert_eq!((together, rig.receive(ms(1), is_answer)), (vec!["entry", "acknowledgement", "commit"], Some(())));
    let alone = exchange(&mut rig, leader, |rig| rig.post(CLIENT, leader, ReadIndex::default()));
    assert_eq!((alone, rig.receive(ms(1), is_answer)), (vec!["round"], Some(())));
}

#[test]
fn a_leader_that_is_cut_off_answers_no_read_index_that_came_with_a_claim() {
    let (mut rig, leader) = busy(5);
    rig.run(ms(50));
    rig.cuts.extend((1..=3).map(|follower| (follower, leader)));
    send(&mut rig, leader, 1, ms(0));
    rig.post(CLIENT, leader, ReadIndex::default());
    assert_eq!(rig.receive(ms(1000), |it| matches!(it, Message::ReadIndexReply(_)).then_some(())), None);
}
