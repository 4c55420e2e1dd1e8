//! The furthest commit that this signer has met at each store and sequencer.
//!
//! Whatever a client is told, a signer saw first. So a signer is the best evidence there is that a sequencer's disk has
//! gone back, and it keeps that evidence across restarts. It keeps one mark for each source, not just the highest, so
//! that sources that are on different histories are all exposed to the leader.

use tallow_protocol::message::view::{Seen, Stamp};
use tallow_protocol::{Generation, LastSeen, Lineage, Mark, NodeId, Position, View};
use tallow_seen::Contents;

/// The source of the marks that the treasury shows. No member has this id.
const TREASURY: NodeId = NodeId(0);

#[derive(Default)]
pub(crate) struct Marks {
    pub kept: Contents,
}

impl Marks {
    pub fn generation(&self) -> Generation {
        self.kept.lineage.generation
    }

    /// Moves on to a generation that has committed an entry, if that overrules its own.
    pub fn enter(&mut self, lineage: &Lineage) {
        if lineage.overrules(self.generation()) {
            self.kept.lineage.clone_from(lineage);
            self.kept.marks.clear();
        }
    }

    /// Takes note of the entry on which an answer rests. Returns false if that is of another generation.
    pub fn accept(&mut self, from: NodeId, mark: Mark) -> bool {
        let is_ours = mark.generation() == self.generation();
        if is_ours {
            let furthest = self.kept.marks.entry(from).or_insert(mark);
            *furthest = mark.max(*furthest);
        }
        is_ours
    }

    /// Like [`Self::accept`], for a sequencer, which must also not have been superseded.
    pub fn accept_stamp(&mut self, from: NodeId, stamp: Stamp) -> bool {
        stamp.mark.generation() == self.generation()
            && self.kept.incarnations.admit(from, stamp.incarnation)
            && self.accept(from, stamp.mark)
    }

    /// Takes note of a commit that the treasury has seen, if any, and returns the furthest that it now knows of.
    pub fn exchange(&mut self, seen: Option<LastSeen>) -> LastSeen {
        if let Some(LastSeen { mark, lineage }) = seen {
            self.enter(&lineage);
            self.accept(TREASURY, mark);
        }
        LastSeen { mark: self.list().into_iter().max().unwrap_or_default(), lineage: self.kept.lineage.clone() }
    }

    /// Forgets the nodes that have left, unless they told of more than the sequencer from which the view came.
    pub fn follow(&mut self, view: &View, from: NodeId) {
        let later = self.kept.marks.get(&from).copied();
        self.kept.marks.retain(|source, mark| *source == from || view.member(*source).is_some() || Some(*mark) > later);
    }

    /// The position of the furthest commit that it knows of.
    pub fn furthest(&self) -> Position {
        self.kept.marks.values().map(|mark| mark.position).max().unwrap_or(0)
    }

    /// Each mark once.
    pub fn list(&self) -> Vec<Mark> {
        self.kept.list()
    }

    pub fn seen(&self) -> Seen {
        self.kept.seen()
    }
}
