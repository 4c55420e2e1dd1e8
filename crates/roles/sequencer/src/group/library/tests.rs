//! One test for each thing that we assume of raft-rs and that it does not promise.

use super::*;
use raft::eraftpb::{ConfState, MessageType as Type, Snapshot};
use raft::storage::MemStorage;

type Node = RaftNode<MemStorage>;

const PEER: NodeId = NodeId(2);

/// Node 1 of three, whose log is trimmed up to position 5.
fn follower() -> Node {
    let storage = MemStorage::new();
    storage.wl().apply_snapshot(snapshot(5)).unwrap();
    Node::with_storage(NodeId(1), 5, storage)
}

fn snapshot(position: Position) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.index, metadata.term) = (position, 1);
    metadata.set_conf_state(ConfState { voters: vec![1, 2, 3], ..Default::default() });
    snapshot
}

fn from_peer(msg_type: Type, term: u64, index: Position) -> Message {
    Message { msg_type, from: 2, to: 1, term, index, ..Default::default() }
}

/// Takes a batch without syncing it. Returns its number and its messages to [`PEER`].
fn take(node: &mut Node) -> (u64, Vec<Message>) {
    let mut ready = node.ready();
    if !ready.snapshot().is_empty() {
        node.0.store().wl().apply_snapshot(ready.snapshot().clone()).unwrap();
    }
    node.0.store().wl().append(ready.entries()).unwrap();
    let (number, messages) = (ready.number(), [ready.take_messages(), ready.take_persisted_messages()].concat());
    node.note_appended(ready);
    (number, messages.into_iter().filter(|message| message.to == 2).collect())
}

/// The number of entries in each append that goes to [`PEER`].
fn appends(node: &mut Node) -> Vec<usize> {
    let (batch, messages) = take(node);
    node.note_synced(batch);
    messages.iter().filter(|it| it.msg_type == Type::MsgAppend).map(|it| it.entries.len()).collect()
}

/// The leader of term 2, whose first entry, at position 6, [`PEER`] has acknowledged.
fn leader() -> Node {
    let mut node = follower();
    node.campaign();
    node.step(from_peer(Type::MsgRequestPreVoteResponse, 2, 0));
    node.step(from_peer(Type::MsgRequestVoteResponse, 2, 0));
    appends(&mut node);
    node.step(from_peer(Type::MsgAppendResponse, 2, 6));
    appends(&mut node);
    assert_eq!((node.role(), node.committed()), (StateRole::Leader, 6));
    node
}

/// The same, after three entries of which two fill an append each.
fn busy_leader() -> Node {
    let mut node = leader();
    [1, 200_000, 200_000].into_iter().for_each(|bytes| node.propose(vec![0; bytes]));
    assert_eq!(appends(&mut node), [1], "the library leaves one append unacknowledged, and no more");
    node
}

#[test]
fn each_call_sends_exactly_one_more_append() {
    let mut node = busy_leader();
    for (entries, sent) in [(1, 8), (1, 9), (0, 9)] {
        assert!(node.send_append(PEER));
        assert_eq!((appends(&mut node), node.streamed_through(PEER)), (vec![entries], Some(sent)));
    }
}

#[test]
fn a_heartbeats_reply_would_send_an_append_past_the_window() {
    let mut node = busy_leader();
    node.step(from_peer(Type::MsgHeartbeatResponse, 2, 0));
    assert_eq!(appends(&mut node), [1]);
}

#[test]
fn a_heartbeat_commits_only_what_its_follower_has_acknowledged() {
    let mut node = busy_leader();
    node.step(Message { from: 3, ..from_peer(Type::MsgAppendResponse, 2, 9) });
    appends(&mut node);
    node.send_heartbeats();
    assert_eq!((node.committed(), take(&mut node).1[0].commit), (9, 6));
}

#[test]
fn a_broken_connection_leads_to_one_probe_which_can_be_repeated() {
    let mut node = busy_leader();
    node.note_unreachable(PEER);
    (0..3).for_each(|_| node.send_to_idle());
    assert_eq!((appends(&mut node), node.streamed_through(PEER)), (vec![2], None));
    assert!(node.send_append(PEER));
    assert_eq!(appends(&mut node), [2]);
}

#[test]
fn forgotten_progress_counts_towards_no_commit_and_is_found_again() {
    let mut node = leader();
    node.propose(vec![1]);
    let (batch, _) = take(&mut node);
    node.step(from_peer(Type::MsgAppendResponse, 2, 7));
    node.forget_progress(PEER);
    node.note_synced(batch);
    assert_eq!((node.committed(), node.matched(PEER)), (6, Some(0)));

    // The follower has come back with an empty disk.
    node.step(Message { reject: true, ..from_peer(Type::MsgAppendResponse, 2, 7) });
    let snapshots = |node: &mut Node| take(node).1.iter().filter(|it| it.msg_type == Type::MsgSnapshot).count();
    assert_eq!((snapshots(&mut node), node.awaits_snapshot(PEER)), (1, true));
    assert!(node.send_append(PEER));
    assert_eq!(snapshots(&mut node), 1);
}

#[test]
fn a_follower_that_has_acknowledged_nothing_gets_a_snapshot_only_when_we_ask() {
    let (mut node, silent) = (leader(), NodeId(3));
    node.propose(vec![1]);
    take(&mut node);
    node.0.store().wl().commit_to(7).unwrap();
    node.0.store().wl().compact(7).unwrap();
    node.0.raft.mut_prs().get_mut(3).unwrap().resume();
    node.send_to_idle();
    assert!(!node.awaits_snapshot(silent));
    assert!(node.send_append(silent) && node.awaits_snapshot(silent));
}

#[test]
fn a_spent_vote_survives_stepping_down_and_is_refused_to_others() {
    let mut node = follower();
    node.adopt_term(4);
    node.spend_vote();
    node.step_down();
    node.step(Message { log_term: 3, ..from_peer(Type::MsgRequestVote, 4, 9) });
    assert!(take(&mut node).1[0].reject);
}

#[test]
fn stepping_down_forgets_the_votes_that_were_counted() {
    let mut node = follower();
    node.campaign();
    node.step(Message { reject: true, ..from_peer(Type::MsgRequestPreVoteResponse, 1, 0) });
    assert!(node.has_counted(PEER) && !node.has_counted(NodeId(3)));
    node.step_down();
    assert!(!node.has_counted(PEER));
}

#[test]
fn messages_can_be_dropped_until_they_are_handed_over() {
    let mut node = leader();
    node.send_heartbeats();
    node.drop_messages(|to| to == PEER);
    assert_eq!(take(&mut node).1, []);
}

#[test]
fn it_cannot_campaign_until_a_snapshot_is_synced_and_applied() {
    let (mut node, mut message) = (follower(), from_peer(Type::MsgSnapshot, 1, 0));
    message.set_snapshot(snapshot(20));
    node.step(message);
    let (batch, _) = take(&mut node);
    node.note_applied(20);
    assert!(!node.can_campaign());
    node.note_synced(batch);
    node.note_applied(20);
    assert!(node.can_campaign());
}

#[test]
fn a_batch_whose_end_was_overwritten_counts_only_when_told() {
    let append = |term, after: LogId, count| {
        let entry = |index| raft::eraftpb::Entry { term, index, ..Default::default() };
        let entries = (after.position + 1..).take(count).map(entry).collect();
        Message { entries, log_term: after.term, commit: 6, ..from_peer(Type::MsgAppend, term, after.position) }
    };
    let (mut node, committed) = (follower(), LogId { term: 2, position: 6 });
    node.step(append(2, LogId { term: 1, position: 5 }, 2));
    let (batch, _) = take(&mut node);
    node.step(append(3, committed, 1));
    take(&mut node);
    node.note_synced(batch);
    node.note_applied(6);
    assert_eq!(node.durable(), 5);
    node.note_synced_through(committed);
    node.note_applied(6);
    assert_eq!(node.durable(), 6);
}

fn nodes<T: FromIterator<NodeId>>(ids: &[u32]) -> T {
    ids.iter().copied().map(NodeId).collect()
}

/// The voters, the outgoing voters and the learners.
fn roles(node: &Node) -> [Vec<u64>; 3] {
    let ConfState { voters, voters_outgoing, learners, .. } = node.0.raft.prs().conf().to_conf_state();
    [voters, voters_outgoing, learners].map(|ids| BTreeSet::from_iter(ids).into_iter().collect())
}

#[test]
fn a_node_that_a_snapshot_made_a_learner_still_follows_every_membership() {
    let mut node = follower();
    node.configure(&Membership::of(nodes(&[2, 3])));
    for learners in [&[4][..], &[], &[1], &[4, 5, 6]] {
        node.set_replicas(&nodes(&[&[2, 3], learners].concat()));
        assert_eq!(roles(&node), [vec![2, 3], vec![], learners.iter().map(|&id| id.into()).collect()]);
    }
}

#[test]
fn a_change_of_learners_leaves_a_joint_membership_as_it_is() {
    let mut node = follower();
    node.configure(&Membership::joint(nodes(&[1, 2, 4, 5]), nodes(&[1, 2, 3])));
    node.set_replicas(&nodes(&[1, 2, 3, 4, 5, 6]));
    assert_eq!(roles(&node), [vec![1, 2, 4, 5], vec![1, 2, 3], vec![]]);
}

#[test]
fn a_voter_that_becomes_a_learner_keeps_its_progress() {
    let mut node = leader();
    node.configure(&Membership::joint(nodes(&[1, 3, 4]), nodes(&[1, 2, 3])));
    node.configure(&Membership::of(nodes(&[1, 3, 4])));
    assert_eq!((roles(&node), node.matched(PEER)), ([vec![1, 3, 4], vec![], vec![2]], Some(6)));
}

#[test]
fn a_recovery_reaches_any_voters_even_from_a_joint_membership() {
    let mut node = follower();
    node.configure(&Membership::joint(nodes(&[1, 2, 4]), nodes(&[1, 2, 3])));
    node.configure(&Membership::of(nodes(&[5, 6, 7])));
    node.set_replicas(&nodes(&[5, 6, 7]));
    assert_eq!((node.followers(), node.is_voter()), (nodes(&[5, 6, 7]), false));
}

#[test]
fn a_commit_past_the_limit_shows_nowhere_until_the_limit_rises() {
    let mut node = busy_leader();
    node.limit_commits(Some(6));
    node.step(from_peer(Type::MsgAppendResponse, 2, 8));
    node.send_heartbeats();
    assert_eq!((node.committed(), node.replicated()), (6, 8));
    assert_eq!(take(&mut node).1.iter().map(|message| message.commit).max(), Some(6));
    node.limit_commits(Some(7));
    assert_eq!(node.committed(), 7);
    node.step_down();
    assert_eq!((node.committed(), node.replicated(), node.commit_limit()), (7, 7, None));
}

/// famine-3
#[test]
fn a_vote_that_comes_after_the_next_pre_vote_has_begun_still_elects() {
    let role_after = |interlude: fn(&mut Node)| {
        let mut node = follower();
        node.campaign();
        node.step(from_peer(Type::MsgRequestPreVoteResponse, 2, 0));
        interlude(&mut node);
        (0..2).for_each(|_| node.campaign());
        node.step(from_peer(Type::MsgRequestVoteResponse, 2, 0));
        (node.role(), node.term())
    };
    assert_eq!(role_after(|_| ()), (StateRole::Leader, 2));
    assert_eq!(role_after(Node::step_down), (StateRole::PreCandidate, 2));
    // A copy of the vote must not give a term its leader twice.
    let leads_and_resigns = |node: &mut Node| {
        node.step(from_peer(Type::MsgRequestVoteResponse, 2, 0));
        node.step_down();
    };
    assert_eq!(role_after(leads_and_resigns), (StateRole::PreCandidate, 2));
}
