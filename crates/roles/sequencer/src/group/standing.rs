//! What part a sequencer may take in the bank, derived here and nowhere else.
//!
//! The other files of the group gather facts: the [`Phase`] of rejoining, the fence of a recovery, commits that the log
//! lacks, and forks. [`Group::standing`] ranks them, and every permission and every report below follows from it.

use super::parts::rejoin::{Obstacle, Phase};
use super::{Group, membership};
use tallow_protocol::message::peer::{LogId, Membership};
use tallow_protocol::{Mark, NodeId};

/// A sequencer has the first of these that applies to it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Standing<'a> {
    /// Its disk may be old, and the rules for rejoining keep it out of Raft.
    Waiting(&'a Obstacle),
    /// A recovery keeps it out of Raft.
    Fenced,
    /// It has rejoined, and its log is short of this floor.
    CatchingUp(LogId),
    /// It has won the election for its term.
    Leader,
    /// A leader's appends contradict its log.
    Forked,
    /// It follows the log, and nothing committed in its generation makes it a voter.
    Learner,
    /// It follows the log, and votes.
    Follower,
}

/// Why a sequencer takes no part in the bank, where it may take a recovery to change that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Stoppage<'a> {
    /// The bank has gone on in a generation that may lack some of its records.
    Unpooled,
    /// A recovery has begun and is not finished.
    Recovering,
    /// This entry was committed, and no log in reach holds it.
    HistoryLost(Mark),
    /// These voters have all lost entries.
    Damaged(&'a [NodeId]),
    /// It cannot rejoin until it hears from these nodes.
    Silent(&'a [NodeId]),
    /// Its log has forked from this peer's.
    Forked(NodeId),
}

impl Standing<'_> {
    /// Whether it sends and receives Raft's messages.
    pub fn takes_part(self) -> bool {
        !matches!(self, Self::Waiting(_) | Self::Fenced)
    }

    /// Whether its log holds every entry that this node ever acknowledged, in any incarnation.
    fn is_caught_up(self) -> bool {
        self.takes_part() && !matches!(self, Self::CatchingUp(_))
    }
}

impl Group {
    pub fn standing(&self) -> Standing<'_> {
        match &self.rejoining.phase {
            Phase::Waiting(obstacle) => Standing::Waiting(obstacle),
            _ if self.is_fenced() => Standing::Fenced,
            Phase::CatchingUp(floor) => Standing::CatchingUp(*floor),
            Phase::CaughtUp if self.is_elected() => Standing::Leader,
            Phase::CaughtUp if self.forked_from.is_some() => Standing::Forked,
            Phase::CaughtUp if self.is_serving() && membership::is_voter(&self.state.membership, self.id) => {
                Standing::Follower
            }
            Phase::CaughtUp => Standing::Learner,
        }
    }

    /// Whether a recovery keeps it out of Raft. A node that is waiting to rejoin can be fenced as well.
    pub fn is_fenced(&self) -> bool {
        self.generations.fence > self.generation() || self.output.synced.lineage.generation != self.generation()
    }

    /// Whether it has applied the first entry of its generation, and so knows who votes in it.
    pub(super) fn has_reached_generation(&self) -> bool {
        self.state.mark().generation() == self.generation()
    }

    /// Whether others may rely on its committed state. That does not depend on its taking part in Raft.
    pub fn is_serving(&self) -> bool {
        self.has_reached_generation() && self.state.history.is_past_recovery()
    }

    /// Whether it may vote for a candidate whose log ends here. The library then compares that with its own log.
    pub(super) fn may_vote_for(&self, last: LogId) -> bool {
        !matches!(self.standing(), Standing::CatchingUp(floor) if last < floor) && self.missing.allows(last)
    }

    /// Whether it has joined, but cannot stand for election until some leader has given it more of the log.
    pub fn needs_leader(&self) -> bool {
        match self.standing() {
            Standing::CatchingUp(floor) => self.last() < floor,
            Standing::Learner => !self.may_stand(),
            _ => false,
        }
    }

    /// Whether it may stand for election.
    pub(super) fn may_stand(&self) -> bool {
        let holds_every_commit = self.standing().is_caught_up() && self.missing.is_empty();
        holds_every_commit && self.has_reached_generation() && self.node.can_campaign()
    }

    /// Whether it has no vote, and needs none since another sequencer holds its zone's.
    pub fn is_spare(&self) -> bool {
        self.standing() == Standing::Learner && self.is_serving() && self.is_zone_seated()
    }

    /// Whether its zone has a voter, and had one before any change that is under way.
    fn is_zone_seated(&self) -> bool {
        let (Membership { voters, outgoing, .. }, view) = (&self.state.membership, self.state.view());
        let zone = |node| view.member(node).map(|member| &member.zone);
        let is_in = |list: &[NodeId]| list.is_empty() || list.iter().any(|&voter| zone(voter) == zone(self.id));
        is_in(voters) && is_in(outgoing)
    }

    /// Whether it is caught up, leads or follows a leader, and its zone has a vote. Another zone may then be stopped.
    pub fn is_ready(&self) -> bool {
        let is_seated = self.is_zone_seated() || self.state.view().member(self.id).is_none();
        self.standing().is_caught_up() && self.forked_from.is_none() && self.has_leader() && is_seated
    }

    /// Whether it stays out only because nothing vouches for the bank.
    pub fn is_held(&self) -> bool {
        self.standing() == Standing::Waiting(&Obstacle::Unvouched) && self.stoppage().is_none()
    }

    pub fn stoppage(&self) -> Option<Stoppage<'_>> {
        match (self.standing(), self.lost_mark()) {
            _ if self.keeps_log() => Some(Stoppage::Unpooled),
            _ if self.is_fenced() => Some(Stoppage::Recovering),
            (Standing::Waiting(Obstacle::HistoryLost(mark)), _) => Some(Stoppage::HistoryLost(*mark)),
            (Standing::Waiting(Obstacle::Damaged(nodes)), _) => Some(Stoppage::Damaged(nodes)),
            (Standing::Waiting(Obstacle::Unreported(nodes)), _) => Some(Stoppage::Silent(nodes)),
            (_, Some(mark)) => Some(Stoppage::HistoryLost(mark)),
            (Standing::Waiting(Obstacle::Silent(nodes)), None) => Some(Stoppage::Silent(nodes)),
            (Standing::Follower | Standing::Learner, None) => self.holder_of_rival().map(Stoppage::Forked),
            _ => self.forked_from.map(Stoppage::Forked),
        }
    }
}
