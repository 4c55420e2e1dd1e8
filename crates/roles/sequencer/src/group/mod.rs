//! This node's part in the Raft group: a log that grows at the leader, and a [`State`] that follows its commits.
//!
//! Its state is in [`parts`], where each job owns its fields. The other files say how those parts act together.

mod election;
mod forks;
mod generation;
mod hold;
mod input;
mod join;
mod leading;
mod library;
mod local_follower;
pub(crate) mod membership;
mod missing;
mod output;
mod parts;
mod pings;
mod relief;
mod replication;
mod rivals;
mod room;
mod standing;
mod wire;

pub(crate) use hold::sets_at_risk;
pub(crate) use membership::check_zones;
pub(crate) use parts::local_follower::{DUTIES_MAX, Duty};
pub(crate) use parts::rejoin::Obstacle;
pub(crate) use relief::Relief;
pub(crate) use standing::{Standing, Stoppage};

use crate::log::{Log, Recovered, Writer};
use crate::state::State;
use crate::{Config, Context};
use library::RaftNode;
use parts::clock::Clock;
use parts::contacts::Contacts;
use parts::election::Election;
use parts::generations::Generations;
use parts::hold::Hold;
use parts::local_follower::LocalFollowers;
use parts::missing::{Missing, OldMarks};
use parts::output::Output;
use parts::pings::Pings;
use parts::rejoining::Rejoining;
use parts::replication::Replication;
use parts::sessions::Sessions;
use parts::tenure::Tenure;
use raft::StateRole;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::peer::{ArchiveEnd, LogId, Membership};
use tallow_protocol::message::view::Stamp;
use tallow_protocol::{Clocks, Generation, Incarnations, Lineage, NodeId, Position, View};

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
    local_followers: LocalFollowers,
    sessions: Sessions,
    clock: Clock,
    contacts: Contacts,
    election: Election,
    tenure: Tenure,
    hold: Option<Hold>,
    /// The last end of the archive that this process wrote, or saw a leader write. A [`Hold`] may inherit it.
    witnessed_end: Option<ArchiveEnd>,
    /// Whether it leads and has ceased to archive, or follows such a leader and could take over.
    relief: Relief,
    pings: Pings,
    rejoining: Rejoining,
    generations: Generations,
    missing: Missing,
    old_marks: OldMarks,
    /// A leader whose appends contradict our log.
    forked_from: Option<NodeId>,
    /// For the first entry of the next term that it leads.
    term_nonce: u64,
    /// Whether a peer has begun a new incarnation since the leader last appended.
    has_new_peer: bool,
    /// The term, the view's version and the position of the membership for which it last chose learners as the leader.
    learners_of: (u64, Position, Position),
}

impl Group {
    pub fn new(config: &Config, recovered: Recovered, cx: &mut Context) -> Self {
        let (id, Recovered { log, writer, state, settled, promises, trust }) = (config.id, recovered);
        Self {
            id,
            genesis: config.genesis.clone(),
            node: RaftNode::new(id, log, &state, promises.term, promises.vote),
            sessions: Sessions::new(id, promises.incarnations.clone(), state.view()),
            replication: Replication::default(),
            local_followers: LocalFollowers::default(),
            clock: Clock::new(cx.now),
            contacts: Contacts::default(),
            election: Election::new(&mut cx.random),
            tenure: Tenure::new(),
            hold: None,
            witnessed_end: None,
            relief: Relief::default(),
            pings: Pings::default(),
            rejoining: Rejoining::new(&promises, trust),
            generations: Generations::new(&promises, settled),
            missing: Missing::new(promises.missing.clone(), promises.successors.clone()),
            old_marks: OldMarks::default(),
            forked_from: None,
            term_nonce: 0,
            has_new_peer: false,
            learners_of: Default::default(),
            output: Output::new(state.position(), promises),
            state,
            writer,
        }
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    /// As of the last entry known to be committed, or of the first of a generation that it is beginning.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// As of the last entry known to be committed, whatever becomes of its generation.
    fn settled(&self) -> &State {
        self.generations.settled.as_ref().unwrap_or(&self.state)
    }

    pub fn log(&self) -> &Log {
        self.node.log()
    }

    /// Whether its disk is known to have lost entries that it has not got back yet.
    pub fn is_damaged(&self) -> bool {
        self.rejoining.lost.is_some()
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

    /// Everyone who is sent the log: the voters and the spares.
    pub fn replicas(&self) -> BTreeSet<NodeId> {
        membership::replicas(&self.state.membership, self.state.view())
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
        self.generations.lineage.generation
    }

    pub fn lineage(&self) -> &Lineage {
        &self.generations.lineage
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
}
