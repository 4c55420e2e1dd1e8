//! What a leader and its [local followers](tallow_protocol::message::local_follower) have told each other in the current term.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_protocol::message::claim::VerdictRun;
use tallow_protocol::{ChainHash, Micros, NodeId, Position};

/// Beyond this many, a duty is dropped. The leader answers in any case.
pub(crate) const DUTIES_MAX: usize = 1 << 14;

#[derive(Debug, Default)]
pub(in crate::group) struct LocalFollowers {
    term: u64,
    /// The number of its latest question. It alone outlasts a term.
    pub question: u64,
    /// At the leader, the furthest that it has let any local follower commit.
    pub offered: Position,
    /// At the leader, each follower that serves as a local follower.
    pub serving: BTreeMap<NodeId, Serving>,
    /// At a local follower, the last entry that the leader has said it has synced.
    pub leader_synced: Option<(Position, ChainHash)>,
    /// At a local follower, what to do when each of these entries has committed.
    pub duties: VecDeque<(Position, ChainHash, Duty)>,
}

#[derive(Debug, Default)]
pub(in crate::group) struct Serving {
    /// The last entry for which it has a duty.
    pub awaits: Position,
    /// How far it has been told that the log is synced.
    pub told: Position,
    /// Its question, until that is answered.
    pub question: Option<u64>,
}

/// What a local follower does on the leader's behalf.
#[derive(Debug)]
pub(crate) enum Duty {
    /// Tells a signer that its claims have committed.
    Verdicts { signer: NodeId, runs: Vec<VerdictRun>, floor: Micros, since: Duration },
    /// Answers the read indexes that arrived before it asked this question.
    ReadIndexes(u64),
}

impl LocalFollowers {
    pub fn in_term(&mut self, term: u64) -> &mut Self {
        if self.term != term {
            *self = Self { term, question: self.question, ..Self::default() };
        }
        self
    }

    /// Drops all that rests on a peer's word, or on this node's having a vote.
    pub fn forget(&mut self) {
        (self.serving, self.leader_synced, self.duties) = Default::default();
    }
}
