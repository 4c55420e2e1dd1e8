//! This node's part in the Raft group: a log that grows at the leader, and a [`State`] that follows its commits.

mod election;
mod forks;
mod generation;
mod join;
mod library;
pub(crate) mod membership;
mod missing;
mod output;
mod pings;
mod rejoin;
mod replication;
mod rivals;
mod roll;
mod sessions;
mod silence;
mod standing;
mod wire;

pub(crate) use membership::check_zones;
pub(crate) use rejoin::Obstacle;
pub(crate) use standing::{Standing, Stoppage};

use crate::log::{Loaded, Log, Recovered, Trust, Writer};
use crate::state::State;
use crate::{Config, Context};
use election::Timers;
use forks::Finding;
use generation::Entering;
use library::RaftNode;
use missing::{Missing, OldMarks};
use output::Output;
use pings::Pings;
use raft::StateRole;
use rejoin::Phase;
use replication::Replication;
use rivals::Rivals;
use roll::RollCall;
use sessions::Sessions;
use std::time::Duration;
use tallow_protocol::message::peer::{self, LogId, Membership, Step};
use tallow_protocol::message::view::Stamp;
use tallow_protocol::{Clocks, Generation, Incarnations, Lineage, NodeId, Peer, Position, View};

/// Past this backlog for its disk, a node takes no more entries.
const UNWRITTEN_BYTES_MAX: usize = 64 << 20;

pub(crate) struct Group {
    id: NodeId,
    genesis: View,
    node: RaftNode,
    state: State,
    writer: Writer,
    output: Output,
    replication: Replication,
    sessions: Sessions,
    timers: Timers,
    pings: Pings,
    phase: Phase,
    /// Whether the marker proved at the start that the disk had lost nothing, and nothing has disproved it since.
    has_marker: bool,
    /// See [`peer::Report::vouches`]. An operator's word, or joining a bank that is vouched for, also makes it so.
    vouches: bool,
    /// See [`peer::Report::lost`].
    lost: Option<LogId>,
    roll: RollCall,
    /// The stores and signers that it has not heard from since it joined without a marker.
    unheard: Vec<NodeId>,
    missing: Missing,
    old_marks: OldMarks,
    /// While another process runs as this node, when to take the seat back unless it is heard of again.
    retake_at: Option<Duration>,
    /// Of the generation that it has entered.
    lineage: Lineage,
    rivals: Rivals,
    /// It takes no part in any generation before this one.
    fence: Generation,
    entering: Option<Entering>,
    /// A leader whose appends contradict our log.
    forked_from: Option<NodeId>,
    /// For the first entry of the next term that it leads.
    term_nonce: u64,
    /// Whether a peer has begun a new incarnation since the leader last appended.
    has_new_peer: bool,
}

impl Group {
    pub fn new(config: &Config, recovered: Recovered, cx: &mut Context) -> Self {
        let (id, Recovered { log, writer, state, promises, trust }) = (config.id, recovered);
        Self {
            id,
            genesis: config.genesis.clone(),
            node: RaftNode::new(id, log, &state, promises.term, promises.vote),
            sessions: Sessions::new(id, promises.incarnations.clone(), state.view()),
            replication: Replication::default(),
            timers: Timers::new(cx),
            pings: Pings::default(),
            phase: Phase::Waiting(Obstacle::Silent(Vec::new())),
            has_marker: trust != Trust::None,
            vouches: trust == Trust::Bank,
            lost: promises.lost,
            roll: RollCall::default(),
            unheard: promises.unheard.clone(),
            missing: Missing::new(promises.missing.clone(), promises.successors.clone()),
            old_marks: OldMarks::default(),
            retake_at: None,
            lineage: promises.lineage.clone(),
            rivals: Rivals::default(),
            fence: promises.fence,
            entering: None,
            forked_from: None,
            term_nonce: 0,
            has_new_peer: false,
            output: Output::new(state.position(), promises),
            state,
            writer,
        }
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    /// As of the last entry known to be committed.
    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn log(&self) -> &Log {
        self.node.log()
    }

    /// Whether its disk is known to have lost entries that it has not got back yet.
    pub fn is_damaged(&self) -> bool {
        self.lost.is_some()
    }

    pub fn term(&self) -> u64 {
        self.node.term()
    }

    /// The end of the log, counting what was appended in this turn.
    pub fn last(&self) -> LogId {
        self.node.last()
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.node.leader()
    }

    pub fn is_elected(&self) -> bool {
        self.node.role() == StateRole::Leader
    }

    /// Whether it is elected and an entry of its own term has committed, so that it knows of every commit.
    pub fn leads(&self) -> bool {
        self.is_elected() && self.state.id.term == self.term()
    }

    /// Whether it leads and is not handing over.
    pub fn may_append(&self) -> bool {
        self.leads() && !self.node.is_handing_over()
    }

    pub fn is_disk_behind(&self) -> bool {
        self.log().unwritten_bytes() > UNWRITTEN_BYTES_MAX
    }

    /// How much of the log a replica has synced. Only the leader knows.
    pub fn matched(&self, node: NodeId) -> Option<Position> {
        self.node.matched(node).filter(|_| self.is_elected())
    }

    /// What a voter's clocks last showed and how long ago, if we heard lately.
    pub fn clocks(&self, node: NodeId, cx: &Context) -> Option<(Clocks, Duration)> {
        let own = (Clocks::new(cx.wall_clock, cx.uptime), Duration::ZERO);
        if node == self.id { Some(own) } else { self.sessions.clocks(node, cx.now) }
    }

    /// Whether a peer has greeted us lately.
    pub fn hears(&self, node: NodeId, cx: &Context) -> bool {
        node == self.id || self.sessions.hears(node, cx.now)
    }

    /// The newest view that we or a peer have.
    pub fn directory(&self) -> &View {
        &self.sessions.directory
    }

    pub fn generation(&self) -> Generation {
        self.lineage.generation
    }

    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    pub fn incarnations(&self) -> &Incarnations {
        &self.sessions.known
    }

    /// Our incarnation, and the last entry known to be committed.
    pub fn stamp(&self) -> Stamp {
        Stamp { incarnation: self.sessions.own, mark: self.state.mark() }
    }

    /// Appends an encoded entry, and returns its position. The caller has checked [`Group::may_append`].
    pub fn append(&mut self, entry: Vec<u8>) -> Position {
        self.node.propose(entry);
        self.has_new_peer = false;
        self.last().position
    }

    /// Whether the log should grow, so that a peer that has just started soon holds an entry newer than its start.
    pub fn has_new_peer(&self) -> bool {
        self.has_new_peer
    }

    /// Whether a change of membership could be appended: there is only ever one that is not committed.
    pub fn may_change_membership(&self) -> bool {
        self.may_append() && !self.node.has_pending_change()
    }

    /// Appends a change of membership. The caller has checked [`Group::may_change_membership`].
    pub fn change_membership(&mut self, next: &Membership) {
        tracing::info!(?next, "changing the membership");
        self.node.propose_membership(next);
    }

    pub fn handle_raft(&mut self, peer: Peer, message: peer::Raft, cx: &mut Context) {
        let from = peer.node;
        self.timers.advance(cx.now);
        // Only a hello shows whether another generation is a rival, whose word on incarnations counts for nothing.
        if !self.lineage.includes(message.generation) {
            return;
        }
        self.note_incarnations(&message.incarnations, cx);
        let ends = [(from, self.sessions.known.of(from)), (self.id, self.sessions.own)];
        let is_current = ends.iter().all(|&(node, incarnation)| message.incarnations.of(node) == incarnation);
        let takes_part = message.generation == self.generation() && self.standing().takes_part();
        if !is_current || !takes_part || !self.admits(from, message.term, &message.step, cx) {
            return;
        }
        match message.step {
            Step::Ping { sent_micros, complains } => self.handle_ping(peer, message.term, sent_micros, complains, cx),
            Step::Pong { sent_micros, write_millis, .. } => {
                let (sent_at, write_time) =
                    (Duration::from_micros(sent_micros), Duration::from_millis(write_millis.into()));
                self.pings.note_answer(from, message.term, sent_at, write_time, cx.now);
            }
            Step::Append { .. } if self.is_disk_behind() => {}
            Step::HeartbeatReply(round) if message.term == self.term() && self.is_elected() => {
                self.handle_heartbeat_reply(from, round, cx.now);
            }
            _ => self.step(from, message, cx),
        }
    }

    fn step(&mut self, from: NodeId, peer::Raft { term, mut step, hash, .. }: peer::Raft, cx: &mut Context) {
        let (promised, last) = ((self.term(), self.node.vote()), self.last());
        let feeds = matches!(step, Step::Append { .. } | Step::Snapshot(_));
        // The check reads the log, and what is waiting to be sent gets its hashes before the log can change.
        if (feeds || last != self.log().last()) && self.node.has_ready() {
            self.take_batch();
        }
        match self.check_chain(&mut step, hash) {
            Finding::Sound => {}
            _ if term < self.term() => return,
            Finding::Ahead => return,
            Finding::Amnesia => {
                tracing::error!(leader = %from, "this log has lost entries that this process acknowledged");
                return self.start_over(cx);
            }
            Finding::Fork if feeds && self.is_short_of_generation() => return self.set_log_aside(),
            Finding::Fork => {
                if feeds && self.forked_from.replace(from).is_none() {
                    tracing::error!(leader = %from, "refusing a leader whose log has forked from this one");
                }
                return;
            }
        }
        let is_worse_candidate =
            matches!(step, Step::RequestVote { trial: false, last: theirs, .. } if (theirs, from) < (last, self.id));
        let mut voters_last = None;
        if let Step::Vote { last, .. } = step {
            self.term_nonce = cx.random.u64(..);
            voters_last = Some(last).filter(|_| !self.is_elected());
        }
        if let Some(message) = wire::step_to_raft(from, self.id, term, step) {
            self.node.step(message);
        }
        if let Some(voters_last) = voters_last.filter(|_| self.is_elected()) {
            self.node.probe_after(from, voters_last);
        }
        if feeds && self.last() != last {
            self.forked_from = None;
        }
        if promised != (self.term(), self.node.vote()) && self.leader().is_none() {
            self.wait_for_election(cx);
        }
        let is_refused = term == self.term() && [0, self.id.0.into()].contains(&self.node.vote());
        if is_worse_candidate && is_refused && self.leader().is_none() {
            self.overtake();
        }
    }

    pub fn handle_unreachable(&mut self, node: NodeId, cx: &mut Context) {
        self.timers.advance(cx.now);
        self.node.note_unreachable(node);
        self.suspect(node, cx);
    }

    pub fn handle_loaded(&mut self, loaded: Loaded, cx: &Context) {
        self.node.log_mut().handle_loaded(loaded, cx);
        if self.is_elected() {
            self.node.send_to_idle();
        }
    }
}
