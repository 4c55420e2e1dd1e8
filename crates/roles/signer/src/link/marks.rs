//! The furthest commit that this signer has met at each store and sequencer.
//!
//! Whatever a client is told, a signer saw first. So a signer is the best evidence there is that a sequencer's disk has
//! gone back, and it keeps that evidence across restarts. It keeps one mark for each source, not just the highest, so
//! that sources that are on different histories are all exposed to the leader.

use std::collections::BTreeMap;
use tallow_protocol::message::claim::ReadIndexReply;
use tallow_protocol::message::view::{Seen, Stamp};
use tallow_protocol::{Generation, LastSeen, Lineage, Mark, NodeId, Position, View};
use tallow_seen::Contents;

/// How many of the treasury's marks can await the leader at once.
const SHOWN_MAX: u32 = 16;

#[derive(Default)]
pub(crate) struct Marks {
    pub kept: Contents,
    /// The first read index to carry each mark that the treasury has shown. Any carries one that was read from the disk.
    first_read_indexes: BTreeMap<NodeId, u64>,
    /// From the read index that last let tasks go.
    confirmed: Mark,
}

/// Each mark that the treasury shows is a source of its own, since it may be of any history. No member has these ids.
fn shown_sources() -> impl Iterator<Item = NodeId> {
    (0..SHOWN_MAX).map(|index| NodeId(index.wrapping_neg()))
}

fn is_shown(source: NodeId) -> bool {
    shown_sources().any(|it| it == source)
}

impl Marks {
    pub fn generation(&self) -> Generation {
        self.kept.lineage.generation
    }

    /// Moves on to a generation that has committed an entry, if that overrules its own.
    ///
    /// The treasury's marks stay, since the recovery may not have met them.
    pub fn enter(&mut self, lineage: &Lineage) {
        if lineage.overrules(self.generation()) {
            self.kept.lineage.clone_from(lineage);
            self.kept.marks.retain(|source, _| is_shown(*source));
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

    /// Keeps a commit that the treasury has seen until `read_index` or a later one is answered. Returns false if there is
    /// no room for it.
    pub fn show(&mut self, LastSeen { mark, lineage }: &LastSeen, read_index: u64) -> bool {
        self.enter(lineage);
        let holding = |mark| shown_sources().find(|source| self.kept.marks.get(source) == mark);
        let Some(source) = holding(Some(mark)).or_else(|| holding(None)) else { return false };
        self.first_read_indexes.insert(source, read_index);
        if self.kept.lineage.includes(mark.generation()) {
            self.kept.marks.insert(source, *mark);
        }
        true
    }

    /// Forgets the treasury's marks that a read index carried. The leader holds them, so its own mark stands for them.
    pub fn confirm(&mut self, read_index: &ReadIndexReply) {
        self.confirmed = read_index.stamp.mark;
        for source in shown_sources().filter(|it| self.first_read_indexes.get(it).is_none_or(|id| *id <= read_index.id))
        {
            self.kept.marks.remove(&source);
        }
    }

    /// The commit that the leader last confirmed.
    pub fn confirmed(&self) -> LastSeen {
        LastSeen { mark: self.confirmed, lineage: self.kept.lineage.clone() }
    }

    /// Forgets the nodes that have left, unless they told of more than the sequencer from which the view came.
    pub fn follow(&mut self, view: &View, from: NodeId) {
        let later = self.kept.marks.get(&from).copied();
        let has_left = |source| source != from && view.member(source).is_none() && !is_shown(source);
        self.kept.marks.retain(|source, mark| !has_left(*source) || Some(*mark) > later);
    }

    /// The position of the furthest commit that it knows of.
    pub fn furthest(&self) -> Position {
        let ours = self.kept.marks.values().filter(|mark| mark.generation() == self.generation());
        ours.map(|mark| mark.position).max().unwrap_or(0)
    }

    /// Each mark of its generation once.
    pub fn list(&self) -> Vec<Mark> {
        let mut marks = self.kept.list();
        marks.retain(|mark| mark.generation() == self.generation());
        marks
    }

    /// The treasury's marks that no leader has confirmed yet.
    pub fn shown(&self) -> Vec<Mark> {
        shown_sources().filter_map(|source| self.kept.marks.get(&source).copied()).collect()
    }

    pub fn seen(&self) -> Seen {
        self.kept.seen()
    }
}
