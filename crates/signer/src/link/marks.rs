//! The furthest commit that this signer has met at each store and sequencer.
//!
//! Whatever a client is told, a signer saw first. So while it runs, a signer is the best evidence there is that a
//! sequencer's disk has gone back. It keeps one mark for each source, not just the highest, so that sources that are
//! on different histories are all exposed to the leader.

use std::collections::BTreeMap;
use tallow_protocol::message::view::{Seen, Stamp};
use tallow_protocol::{Generation, Incarnations, Mark, NodeId, Position, View};

#[derive(Default)]
pub(crate) struct Marks {
    /// All of the marks are of this one.
    generation: Generation,
    by_source: BTreeMap<NodeId, Mark>,
    pub incarnations: Incarnations,
}

impl Marks {
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Takes note of the entry on which an answer rests. Returns false if a recovery has overruled the answer.
    pub fn accept(&mut self, from: NodeId, mark: Mark) -> bool {
        if mark.generation() > self.generation {
            self.generation = mark.generation();
            self.by_source.clear();
        }
        if mark.generation() == self.generation {
            let furthest = self.by_source.entry(from).or_insert(mark);
            *furthest = mark.max(*furthest);
        }
        mark.generation() == self.generation
    }

    /// Like [`Self::accept`], for a sequencer, which must also not have been superseded.
    pub fn accept_stamp(&mut self, from: NodeId, stamp: Stamp) -> bool {
        self.incarnations.admit(from, stamp.incarnation) && self.accept(from, stamp.mark)
    }

    /// Forgets the nodes that have left, unless they told of more than the sequencer from which the view came.
    pub fn follow(&mut self, view: &View, from: NodeId) {
        let later = self.by_source.get(&from).copied();
        self.by_source.retain(|source, mark| *source == from || view.member(*source).is_some() || Some(*mark) > later);
    }

    /// The position of the furthest commit that it knows of.
    pub fn furthest(&self) -> Position {
        self.by_source.values().map(|mark| mark.position).max().unwrap_or(0)
    }

    /// Each mark once.
    pub fn list(&self) -> Vec<Mark> {
        let mut marks: Vec<Mark> = self.by_source.values().copied().collect();
        marks.sort_unstable();
        marks.dedup();
        marks
    }

    pub fn seen(&self) -> Seen {
        Seen { incarnations: self.incarnations.clone(), marks: self.list() }
    }
}
