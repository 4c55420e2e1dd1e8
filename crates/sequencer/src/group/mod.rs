//! This node's part in the Raft group: a log that grows at the leader, and a [`State`] that follows its commits.

mod election;
mod lanes;
pub(crate) mod membership;
mod output;
mod rejoin;
mod sessions;
mod storage;
mod wire;

pub(crate) use membership::check_zones;
pub(crate) use rejoin::{Obstacle, Phase};

use crate::log::{Loaded, Log, Recovered, Writer};
use crate::state::State;
use crate::{Context, encode};
use election::Timers;
use lanes::{Early, Lanes};
use output::Output;
use raft::eraftpb::HardState;
use raft::{RaftState, RawNode, StateRole};
use sessions::Sessions;
use std::time::Duration;
use storage::Storage;
use tallow_protocol::message::peer::{self, Hello, LogId, Membership, Payload, Report, Step};
use tallow_protocol::{Clocks, Member, NodeId, Peer, Position};

/// The most that one append carries, unless its only entry is larger. Heartbeats queue behind appends.
const APPEND_BYTES_MAX: u64 = 256 << 10;
/// How many appends may be on their way to one follower. All of them are sent again if one is lost.
const APPENDS_IN_FLIGHT_MAX: usize = 64;
/// Past this backlog for its disk, a node takes no more entries.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Group {
    id: NodeId,
    node: RawNode<Storage>,
    state: State,
    writer: Writer,
    output: Output,
    lanes: Lanes,
    early: Early,
    sessions: Sessions,
    timers: Timers,
    phase: Phase,
    /// See [`Report::lost`].
    lost: Option<LogId>,
    is_vouched_for: bool,
    /// Whether a peer has begun a new life since the leader last appended.
    has_new_peer: bool,
}

impl Group {
    pub fn new(id: NodeId, recovered: Recovered, cx: &mut Context) -> Self {
        let Recovered { log, writer, state, promises, descent } = recovered;
        let hard_state =
            HardState { term: promises.term, vote: promises.vote, commit: state.position(), ..Default::default() };
        let initial = RaftState { hard_state, conf_state: membership::conf_state(&state.membership) };
        let config = raft::Config {
            id: id.0.into(),
            applied: state.position(),
            pre_vote: true,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // With this on, the library can join entries to an append that they do not follow, and lose commits.
            batch_append: false,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, Storage { log, initial }, &logger).expect("the configuration is valid");
        let mut group = Self {
            id,
            node,
            sessions: Sessions::new(id, descent, state.view(), cx),
            output: Output::new(state.position()),
            state,
            writer,
            lanes: Lanes::default(),
            early: Early::default(),
            timers: Timers::new(cx),
            phase: if descent.is_resumed { Phase::Whole } else { Phase::Waiting(Obstacle::Silent(Vec::new())) },
            lost: promises.lost,
            is_vouched_for: false,
            has_new_peer: false,
        };
        group.try_to_join(cx);
        group
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    /// As of the last entry known to be committed.
    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn log(&self) -> &Log {
        &self.node.store().log
    }

    pub fn phase(&self) -> &Phase {
        &self.phase
    }

    /// Whether its disk is known to have lost entries that it has not got back yet.
    pub fn is_damaged(&self) -> bool {
        self.lost.is_some()
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    /// The end of the log, counting what was appended in this turn.
    pub fn last(&self) -> LogId {
        let log = &self.node.raft.raft_log;
        LogId { term: log.last_term(), position: log.last_index() }
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.node.raft.leader_id).filter(|&id| id != raft::INVALID_ID).map(wire::node)
    }

    pub fn is_elected(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    /// Whether it is elected and an entry of its own term has committed, so that it knows of every commit.
    pub fn leads(&self) -> bool {
        self.is_elected() && self.state.id.term == self.term()
    }

    /// Whether it leads and is not handing over.
    pub fn may_append(&self) -> bool {
        self.leads() && self.node.raft.lead_transferee.is_none()
    }

    pub fn is_disk_behind(&self) -> bool {
        self.log().unwritten_bytes() > UNWRITTEN_BYTES_MAX
    }

    /// How much of the log a replica has synced. Only the leader knows.
    pub fn matched(&self, node: NodeId) -> Option<Position> {
        self.node.raft.prs().get(node.0.into()).filter(|_| self.is_elected()).map(|progress| progress.matched)
    }

    /// What a voter's clocks last showed and how long ago, if we heard lately.
    pub fn clocks(&self, node: NodeId, cx: &Context) -> Option<(Clocks, Duration)> {
        let own = (Clocks::new(cx.wall_clock, cx.uptime), Duration::ZERO);
        if node == self.id { Some(own) } else { self.sessions.clocks(node, cx.now) }
    }

    /// The sequencers in the newest view that we or a peer have, and its version.
    pub fn directory(&self) -> &(Position, Vec<Member>) {
        &self.sessions.directory
    }

    /// Appends an encoded entry, and returns its position. The caller has checked [`Group::may_append`].
    pub fn append(&mut self, entry: Vec<u8>) -> Position {
        self.node.propose(Vec::new(), entry).expect("the leader may append");
        self.has_new_peer = false;
        self.last().position
    }

    /// Whether the log should grow, so that a peer that has just started soon holds an entry newer than its start.
    pub fn has_new_peer(&self) -> bool {
        self.has_new_peer
    }

    /// Whether a change of membership could be appended: there is only ever one that is not committed.
    pub fn may_change_membership(&self) -> bool {
        self.may_append() && !self.node.raft.has_pending_conf()
    }

    /// Appends a change of membership. The caller has checked [`Group::may_change_membership`].
    pub fn change_membership(&mut self, next: &Membership) {
        tracing::info!(?next, "changing the membership");
        if let Some(change) = membership::change(&self.node.raft.prs().conf().to_conf_state(), next) {
            self.node.propose_conf_change(encode(next), change).expect("the leader may append");
        }
    }

    /// Asks a quorum to confirm that we still lead. Returns the round's number, which is higher than any before.
    pub fn start_round(&mut self) -> u64 {
        assert!(self.leads());
        self.output.round_started += 1;
        self.node.read_index(self.output.round_started.to_le_bytes().to_vec());
        self.output.round_started
    }

    /// Takes the operator's word for the disk.
    pub fn vouch(&mut self, cx: &mut Context) {
        tracing::warn!(phase = ?self.phase, "an operator vouched for this disk");
        self.is_vouched_for = true;
        if self.lost.is_none() {
            self.phase = Phase::Whole;
        }
        self.try_to_join(cx);
    }

    pub fn handle_hello(&mut self, from: Peer, hello: Hello, cx: &mut Context) {
        self.timers.advance(cx.now);
        if hello.disputed == Some(self.sessions.boot) && std::mem::take(&mut self.sessions.descent.is_resumed) {
            tracing::warn!(peer = %from.node, "this node has run elsewhere since it last ran here, so its disk may be old");
            self.phase = Phase::Waiting(Obstacle::Silent(Vec::new()));
            self.step_down();
        }
        if self.sessions.handle_hello(from, hello, cx) {
            self.fence(from.node, cx);
        }
        self.try_to_join(cx);
    }

    pub fn handle_raft(&mut self, from: NodeId, message: peer::Raft, cx: &mut Context) {
        self.timers.advance(cx.now);
        let peer::Raft { term, step, .. } = message;
        let is_current = self.sessions.boot_of(from) == Some(message.from) && message.to == self.sessions.boot;
        if !is_current || matches!(self.phase, Phase::Waiting(_)) || !self.admits(from, term, &step, cx) {
            return;
        }
        if matches!(step, Step::Append { .. }) && self.is_disk_behind() {
            return;
        }
        if let Some(step) = self.early.hold(from, term, step, self.last(), cx.now) {
            self.step(from, term, step, cx);
            self.step_early(cx);
        }
    }

    fn step_early(&mut self, cx: &mut Context) {
        while let Some((from, term, step)) = self.early.pop(self.last(), cx.now) {
            self.step(from, term, step, cx);
        }
    }

    fn step(&mut self, from: NodeId, term: u64, step: Step, cx: &mut Context) {
        let (promised, last) = ((self.term(), self.node.raft.vote), self.last());
        let feeds = matches!(step, Step::Append { .. } | Step::Snapshot(_));
        if let Some(message) = wire::step_to_raft(from, self.id, term, step) {
            // The only error is for an answer from a node that is no longer a replica.
            self.node.step(message).ok();
        }
        if feeds && self.last() != last {
            self.early.note_fed(term);
        }
        if promised != (self.term(), self.node.raft.vote) && self.leader().is_none() {
            self.timers.wait_for_election(cx);
        }
    }

    pub fn handle_unreachable(&mut self, node: NodeId, cx: &mut Context) {
        self.timers.advance(cx.now);
        self.node.report_unreachable(node.0.into());
        self.suspect(node, cx);
    }

    pub fn handle_loaded(&mut self, loaded: Loaded, cx: &Context) {
        self.node.mut_store().log.handle_loaded(loaded, cx);
        if self.is_elected() {
            self.node.raft.bcast_append();
        }
    }

    /// Forgets all that the peer's earlier lives told us, and all that we were about to tell them.
    fn fence(&mut self, node: NodeId, cx: &mut Context) {
        let (id, next) = (u64::from(node.0), self.last().position + 1);
        if let Some(progress) = self.node.raft.mut_prs().get_mut(id) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
        self.node.raft.msgs.retain(|message| message.to != id);
        self.output.forget(id);
        self.early.forget(node);
        self.has_new_peer = true;
        self.suspect(node, cx);
    }

    /// Applies the rules in [`rejoin`]. Later reports may lower the floor, since what was first reported may
    /// have been an unsynced entry that no longer exists anywhere.
    fn try_to_join(&mut self, cx: &mut Context) {
        if self.phase == Phase::Whole {
            return;
        }
        let mut reports = self.sessions.reports();
        reports.insert(self.id, report(&self.node, &self.state, self.lost));
        match (rejoin::assess(self.id, &reports, self.is_vouched_for), &mut self.phase) {
            (Err(obstacle), Phase::Waiting(old)) => *old = obstacle,
            (Ok(admission), Phase::Waiting(_)) => {
                tracing::info!(term = admission.term, floor = admission.floor.position, "joining");
                self.node.raft.become_follower(admission.term, raft::INVALID_ID);
                self.node.raft.vote = self.id.0.into();
                self.phase = Phase::Below(admission.floor);
                self.timers.wait_for_leader(cx);
            }
            (Ok(admission), Phase::Below(floor)) => *floor = admission.floor.min(*floor),
            _ => {}
        }
    }
}

/// What we hold. Outside [`Group::advance`] this is exact only while we are not taking part in Raft.
fn report(node: &RawNode<Storage>, state: &State, lost: Option<LogId>) -> Report {
    let log = &node.store().log;
    let mut voters = membership::voters(&state.membership);
    // A node that cannot stand must not set a floor that only it has reached, or nobody could be elected. Until it
    // knows that it votes, all that is committed is on two of the old voters, so they need not count its tail.
    let last = if voters.contains(&wire::node(node.raft.id)) { log.last() } else { state.id };
    for entry in log.entries_after(state.position()) {
        if let Payload::Membership(later) = &entry.payload {
            voters.extend(membership::voters(later));
        }
    }
    let voters = voters.into_iter().collect();
    Report { term: node.raft.term, last, lost, voters_since: state.membership_since, voters }
}
