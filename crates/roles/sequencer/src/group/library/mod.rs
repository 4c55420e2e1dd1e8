//! The raft-rs node, behind the only file that reaches into it.
//!
//! The library makes most of its fields public and documents few of them. Its version is therefore pinned, and
//! `tests.rs` checks each thing that this file assumes of it.

mod storage;
#[cfg(test)]
mod tests;

use super::{membership, wire};
use crate::log::Log;
use crate::state::State;
use raft::eraftpb::{ConfChangeV2, HardState, Message, MessageType};
use raft::{Progress, ProgressState, RaftState, RawNode, Ready, SnapshotStatus, StateRole};
use std::collections::BTreeSet;
use storage::Storage;
use tallow_protocol::message::peer::{LogId, Membership};
use tallow_protocol::{NodeId, Position};

/// The most that one append carries, unless its only entry is larger.
const APPEND_BYTES_MAX: u64 = 256 << 10;

/// The tests give it the library's own storage.
pub(super) struct RaftNode<S: raft::Storage = Storage>(RawNode<S>, Option<CommitLimit>, HasStood);

/// Whether a pre-candidate has come straight from a real election in its term, which a late vote may still decide.
struct HasStood(bool);

/// Keeps a leader's commit position back, which the library has no means for.
#[derive(Clone, Copy)]
struct CommitLimit {
    term: u64,
    position: Position,
    /// How far the library would have committed.
    replicated: Position,
}

impl RaftNode {
    /// Starts the library on a log that is all on the disk, or will be before the library is sent anything.
    pub fn new(id: NodeId, log: Log, state: &State, term: u64, vote: u64) -> Self {
        let hard_state = HardState { term, vote, commit: state.position(), ..Default::default() };
        let initial = RaftState { hard_state, conf_state: membership::conf_state(&state.membership) };
        Self::with_storage(id, state.position(), Storage { log, initial })
    }

    pub fn log(&self) -> &Log {
        &self.0.store().log
    }

    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.0.mut_store().log
    }
}

/// What the node is, and holds.
impl<S: raft::Storage> RaftNode<S> {
    fn with_storage(id: NodeId, applied: Position, storage: S) -> Self {
        let config = raft::Config {
            id: id.0.into(),
            applied,
            pre_vote: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            // The library counts appends, not bytes. It gets a window of one, and `send_append` sends the rest.
            max_inflight_msgs: 1,
            // With this on, the library can join entries to an append that they do not follow, and lose commits.
            batch_append: false,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self(RawNode::new(&config, storage, &logger).expect("the configuration is valid"), None, HasStood(false))
    }

    pub fn term(&self) -> u64 {
        self.0.raft.term
    }

    /// Whom it has voted for in this term, or zero.
    pub fn vote(&self) -> u64 {
        self.0.raft.vote
    }

    pub fn role(&self) -> StateRole {
        self.0.raft.state
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.0.raft.leader_id).filter(|&id| id != raft::INVALID_ID).map(wire::node)
    }

    /// The end of the log, counting entries that no [`Ready`] has handed over yet.
    pub fn last(&self) -> LogId {
        let log = &self.0.raft.raft_log;
        LogId { term: log.last_term(), position: log.last_index() }
    }

    pub fn committed(&self) -> Position {
        self.0.raft.raft_log.committed
    }

    /// The highest position that is both applied and on our own disk.
    pub fn durable(&self) -> Position {
        self.0.raft.raft_log.applied
    }

    /// How much of the log is on our own disk.
    pub fn synced(&self) -> Position {
        self.0.raft.raft_log.persisted
    }

    /// Has a follower commit an entry of its log, unless it has already.
    pub fn commit_to(&mut self, position: Position) {
        self.0.raft.raft_log.commit_to(position);
    }

    pub fn is_voter(&self) -> bool {
        self.0.raft.promotable()
    }
}

/// Input and output.
impl<S: raft::Storage> RaftNode<S> {
    /// A heartbeat's reply must not come here: the library would answer it with an append, past a full window.
    pub fn step(&mut self, message: Message) {
        let is_own_vote = message.msg_type == MessageType::MsgRequestVoteResponse && message.term == self.term();
        if is_own_vote && !message.reject && self.role() == StateRole::PreCandidate && self.2.0 {
            self.resume_election();
        }
        // The only error is for an answer from a node that is no longer a replica.
        self.0.step(message).ok();
        self.enforce_limit();
    }

    /// The same, and drops what the library sends in answer.
    pub fn step_unanswered(&mut self, message: Message) {
        let count = self.0.raft.msgs.len();
        self.step(message);
        self.0.raft.msgs.truncate(count);
    }

    pub fn has_ready(&self) -> bool {
        self.0.has_ready()
    }

    pub fn ready(&mut self) -> Ready {
        self.0.ready()
    }

    /// Notes that the entries of this batch are in the [`Log`], though not yet on the disk.
    pub fn note_appended(&mut self, ready: Ready) {
        self.0.advance_append_async(ready);
    }

    /// Notes that every batch up to this one is on the disk.
    pub fn note_synced(&mut self, batch: u64) {
        self.0.on_persist_ready(batch);
        self.enforce_limit();
    }

    /// Notes that the log is on the disk up to this committed entry.
    ///
    /// If the end of a batch has been overwritten since, `note_synced` counts none of that batch, and the library would
    /// later look for committed entries that have left memory.
    pub fn note_synced_through(&mut self, committed: LogId) {
        self.0.raft.on_persist_entries(committed.position, committed.term);
        self.enforce_limit();
    }

    /// The library may be told only of what is also on the disk.
    pub fn note_applied(&mut self, position: Position) {
        self.0.advance_apply_to(position.min(self.0.raft.raft_log.persisted));
    }

    /// Drops the messages to the chosen peers that no [`Ready`] has handed over yet.
    pub fn drop_messages(&mut self, is_chosen: impl Fn(NodeId) -> bool) {
        self.0.raft.msgs.retain(|message| !is_chosen(wire::node(message.to)));
    }
}

/// Elections. The library is never ticked, so it starts none by itself.
impl<S: raft::Storage> RaftNode<S> {
    /// A campaign reads the entries that the library has not seen applied, and would panic on those under a snapshot.
    pub fn can_campaign(&self) -> bool {
        let log = &self.0.raft.raft_log;
        self.is_voter() && log.applied + 1 >= log.first_index()
    }

    /// Starts a pre-vote, and then an election if that succeeds.
    pub fn campaign(&mut self) {
        self.2.0 = self.role() == StateRole::Candidate || self.role() == StateRole::PreCandidate && self.2.0;
        self.0.campaign().expect("a pre-vote cannot fail to start");
    }

    /// Goes back to the election that a pre-vote has interrupted, which changed neither the term nor the vote. The library would
    /// ignore the votes of that election, and a voter that is slower than the wait for it could then never elect anyone.
    fn resume_election(&mut self) {
        let raft = &mut self.0.raft;
        let id = raft.id;
        raft.state = StateRole::Candidate;
        raft.mut_prs().reset_votes();
        raft.mut_prs().record_vote(id, true);
    }

    /// Counts a node for the pre-vote that it has just begun.
    pub fn count_trial_vote(&mut self, from: NodeId) {
        let (from, to, term) = (from.0.into(), self.0.raft.id, self.term() + 1);
        self.step(Message { msg_type: MessageType::MsgRequestPreVoteResponse, from, to, term, ..Message::default() });
    }

    /// Whether it is standing, and has counted this node's vote.
    pub fn has_counted(&self, node: NodeId) -> bool {
        self.leader().is_none() && self.0.raft.prs().votes().contains_key(&node.0.into())
    }

    /// Stops leading, standing or following, and keeps its term and vote.
    pub fn step_down(&mut self) {
        self.adopt_term(self.term());
    }

    pub fn adopt_term(&mut self, term: u64) {
        self.0.raft.become_follower(term, raft::INVALID_ID);
    }

    /// Makes sure that it votes for nobody in this term.
    pub fn spend_vote(&mut self) {
        self.0.raft.vote = self.0.raft.id;
    }

    pub fn is_handing_over(&self) -> bool {
        self.0.raft.lead_transferee.is_some()
    }

    pub fn hand_over(&mut self, heir: NodeId) {
        self.0.transfer_leader(heir.0.into());
    }

    pub fn cancel_hand_over(&mut self) {
        self.0.raft.abort_leader_transfer();
    }
}

/// Replication, at the leader.
impl<S: raft::Storage> RaftNode<S> {
    pub fn propose(&mut self, entry: Vec<u8>) {
        self.0.propose(Vec::new(), entry).expect("the leader may append");
    }

    pub fn send_heartbeats(&mut self) {
        self.0.ping();
    }

    /// Everyone else who is sent the log, in order.
    pub fn followers(&self) -> Vec<NodeId> {
        let others = self.0.raft.prs().iter().map(|(&id, _)| id).filter(|&id| id != self.0.raft.id);
        let mut followers: Vec<NodeId> = others.map(wire::node).collect();
        followers.sort_unstable();
        followers
    }

    /// How much of the log a replica has synced.
    pub fn matched(&self, node: NodeId) -> Option<Position> {
        self.progress(node).map(|progress| progress.matched)
    }

    /// The last position that the follower has been sent, if it is known where its log meets ours.
    pub fn streamed_through(&self, node: NodeId) -> Option<Position> {
        let progress = self.progress(node).filter(|progress| progress.state == ProgressState::Replicate)?;
        Some(progress.next_idx - 1)
    }

    pub fn awaits_snapshot(&self, node: NodeId) -> bool {
        self.progress(node).is_some_and(|progress| progress.state == ProgressState::Snapshot)
    }

    /// Sends one more append, which may be empty, or repeats a probe or a snapshot, whatever is unacknowledged.
    ///
    /// Returns false if the entries must first be loaded from the disk.
    pub fn send_append(&mut self, node: NodeId) -> bool {
        let (id, count) = (node.0.into(), self.0.raft.msgs.len());
        if self.awaits_snapshot(node) {
            self.0.report_snapshot(id, SnapshotStatus::Failure);
        }
        let Some(progress) = self.0.raft.mut_prs().get_mut(id) else { return false };
        // The library sends no snapshot to a follower that it has not heard from, and we keep heartbeats' replies from it.
        progress.recent_active = true;
        progress.resume();
        progress.ins.free_first_one();
        self.0.raft.send_append(id);
        self.0.raft.msgs.len() > count
    }

    /// Has a new leader probe a follower from the end of that one's log, if it is an entry of ours. The library begins at
    /// the end of its own, which costs a round trip for every follower that lacks an entry.
    pub fn probe_after(&mut self, node: NodeId, LogId { term, position }: LogId) {
        let is_ours = self.0.raft.raft_log.match_term(position, term);
        let is_shorter = |it: &&mut Progress| it.state == ProgressState::Probe && position + 1 < it.next_idx;
        if is_ours && let Some(progress) = self.0.raft.mut_prs().get_mut(node.0.into()).filter(is_shorter) {
            progress.next_idx = position + 1;
            self.drop_messages(|to| to == node);
            self.send_append(node);
        }
    }

    /// Sends an append to each follower that has none unacknowledged.
    pub fn send_to_idle(&mut self) {
        self.0.raft.bcast_append();
    }

    /// Takes what is unacknowledged to be lost.
    pub fn note_unreachable(&mut self, node: NodeId) {
        self.0.report_unreachable(node.0.into());
    }

    /// Forgets what the follower has acknowledged, which the library itself never does within a term.
    pub fn forget_progress(&mut self, node: NodeId) {
        let next = self.last().position + 1;
        if let Some(progress) = self.0.raft.mut_prs().get_mut(node.0.into()) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }

    fn progress(&self, node: NodeId) -> Option<&Progress> {
        self.0.raft.prs().get(node.0.into())
    }
}

/// The limit on a leader's commits. It ends with the lead.
impl<S: raft::Storage> RaftNode<S> {
    fn limit(&self) -> Option<CommitLimit> {
        self.1.filter(|limit| limit.term == self.term() && self.role() == StateRole::Leader)
    }

    pub fn commit_limit(&self) -> Option<Position> {
        self.limit().map(|limit| limit.position)
    }

    /// How far it would have committed without the limit.
    pub fn replicated(&self) -> Position {
        self.limit().map_or(0, |limit| limit.replicated).max(self.committed())
    }

    /// Sets, raises or lifts the limit, and commits what that allows.
    pub fn limit_commits(&mut self, position: Option<Position>) {
        assert!(position.is_none_or(|position| position >= self.committed()), "no commit is taken back");
        let (term, replicated) = (self.term(), self.replicated());
        self.1 = position.map(|position| CommitLimit { term, position, replicated });
        self.0.raft.raft_log.commit_to(replicated.min(position.unwrap_or(replicated)));
    }

    /// Undoes any commit past the limit that the last call made, before a [`Ready`] or a message can show it.
    fn enforce_limit(&mut self) {
        let Some(limit) = self.limit().filter(|limit| self.committed() > limit.position) else { return };
        self.1 = Some(CommitLimit { replicated: self.replicated(), ..limit });
        self.0.raft.raft_log.committed = limit.position;
        self.0.raft.msgs.iter_mut().for_each(|message| message.commit = message.commit.min(limit.position));
    }
}

/// Membership.
impl<S: raft::Storage> RaftNode<S> {
    /// Whether a change of membership may be in the log and not yet applied.
    pub fn has_pending_change(&self) -> bool {
        self.0.raft.has_pending_conf()
    }

    pub fn propose_membership(&mut self, next: &Membership) {
        if let Some(change) = membership::change(&self.0.raft.prs().conf().to_conf_state(), next) {
            self.0.propose_conf_change(wire::proposal(next), change).expect("the leader may append");
        }
    }

    /// Takes the library to this committed membership, from whichever it has.
    ///
    /// That need not be the one before it in the log: a recovery names any voters, and a snapshot can make this node a
    /// learner. The library makes several changes at once only by way of a joint membership, which is then left.
    pub fn configure(&mut self, next: &Membership) {
        self.leave_joint();
        if let Some(change) = membership::change(&self.0.raft.prs().conf().to_conf_state(), next) {
            self.0.apply_conf_change(&change).expect("the change has been checked");
        }
        if next.outgoing.is_empty() {
            self.leave_joint();
        }
        self.enforce_limit();
    }

    /// Makes learners of those among the replicas that have no vote, and drops all other learners.
    pub fn set_replicas(&mut self, replicas: &BTreeSet<NodeId>) {
        for change in membership::changes_of_learners(&self.0.raft.prs().conf().to_conf_state(), replicas) {
            self.0.apply_conf_change(&change).expect("a learner may come or go outside a joint membership");
        }
        self.enforce_limit();
    }

    fn leave_joint(&mut self) {
        if !self.0.raft.prs().conf().to_conf_state().voters_outgoing.is_empty() {
            self.0.apply_conf_change(&ConfChangeV2::default()).expect("a joint membership can be left");
        }
    }
}
