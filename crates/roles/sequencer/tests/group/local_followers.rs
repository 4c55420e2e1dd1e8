//! A follower answers for a distant leader. The client is near every node, so the way to the leader is left out.

use crate::rig::{CLIENT, Rig, deposit, ms};
use std::time::Duration;
use tallow_protocol::message::claim::{ClaimList, Claims, ReadIndex, Verdict};
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Message, NodeId, Position};

const ONE_WAY: u64 = 20;
const SIGNER: u32 = 4;

/// A bank between regions, its leader, the local follower and the third.
fn spread(seed: u64) -> (Rig, [u32; 3]) {
    let mut rig = Rig::new(seed);
    (1..=3).for_each(|id| rig.node(id).delay = ms(ONE_WAY));
    rig.run(ms(2000));
    let roles = rig.roles();
    rig.post(SIGNER, roles[1], ViewQuery::default());
    (rig, roles)
}

/// Has the leader append a claim, and returns its position.
fn append(rig: &mut Rig, leader: u32, local_follower: Option<u32>) -> Position {
    let mut claims = ClaimList::default();
    claims.push(rig.status(leader).committed, &deposit(1, 1));
    let (bank, local_follower) = (rig.genesis.charter.bank, local_follower.map(NodeId));
    rig.post(
        SIGNER,
        leader,
        Claims { bank, marks: Vec::new(), first_tag: 0, claims, local_follower, patience: Default::default() },
    );
    rig.run(ms(2));
    rig.status(leader).last
}

/// The position as of which this node says that the claim has committed, or answers a read index.
fn answer(rig: &mut Rig, from: u32, limit: Duration) -> Option<Position> {
    rig.until(limit, |rig| {
        rig.inbox.iter().filter(|(sender, _)| *sender == from).find_map(|(_, message)| match message {
            Message::Verdicts(it) if it.runs[0].verdict == Verdict::Committed => Some(it.stamp?.mark.position),
            Message::ReadIndexReply(it) => Some(it.stamp.mark.position),
            _ => None,
        })
    })
}

#[test]
fn a_local_follower_answers_before_the_leader_knows_of_the_commit_and_reads_at_it_are_taken() {
    let (mut rig, [leader, local_follower, _]) = spread(1);
    let position = append(&mut rig, leader, Some(local_follower));
    assert!(answer(&mut rig, local_follower, ms(2 * ONE_WAY - 5)) >= Some(position));
    assert!(rig.status(leader).committed < position);
    assert_eq!(rig.claim(leader, position, deposit(1, 2)), Verdict::Committed);
}

#[test]
fn a_local_follower_waits_for_both_disks() {
    for slow in 0..2 {
        let (mut rig, roles @ [leader, local_follower, third]) = spread(2);
        rig.isolate(third);
        rig.node(roles[slow]).sync_time = ms(300);
        let position = append(&mut rig, leader, Some(local_follower));
        assert_eq!(answer(&mut rig, local_follower, ms(250)), None, "it answered for an entry that is on one disk");
        assert!(answer(&mut rig, local_follower, ms(1000)) >= Some(position));
    }
}

#[test]
fn a_demoted_voter_is_no_local_follower() {
    let (mut rig, [leader, local_follower, third]) = spread(3);
    rig.cuts.extend([(local_follower, leader), (local_follower, third)]);
    rig.run(ms(70_000));
    assert!(!crate::demotion::voters(&mut rig).contains(&local_follower));
    rig.cuts.insert((leader, third));
    append(&mut rig, leader, Some(local_follower));
    assert_eq!(answer(&mut rig, local_follower, ms(300)), None);
}

#[test]
fn a_local_followers_read_index_takes_one_round_trip_and_covers_what_another_local_follower_has_answered() {
    let (mut rig, [leader, local_follower, third]) = spread(4);
    rig.node(local_follower).sync_time = ms(8);
    rig.post(CLIENT, local_follower, ReadIndex::default());
    rig.run(ms(ONE_WAY - 3));
    let position = append(&mut rig, leader, Some(third));
    assert!(answer(&mut rig, local_follower, ms(2 * ONE_WAY - 5)) >= Some(position));
}

#[test]
fn a_local_follower_that_is_cut_off_answers_no_read_index_by_an_earlier_question() {
    let (mut rig, [leader, local_follower, _]) = spread(5);
    rig.post(CLIENT, local_follower, ReadIndex { id: 1, ..ReadIndex::default() });
    rig.run(ms(5));
    rig.cuts.insert((local_follower, leader));
    rig.post(CLIENT, local_follower, ReadIndex { id: 2, ..ReadIndex::default() });
    let id = |message: &Message| if let Message::ReadIndexReply(reply) = message { Some(reply.id) } else { None };
    assert_eq!([(); 2].map(|()| rig.receive(ms(200), id)), [Some(1), None]);
}
