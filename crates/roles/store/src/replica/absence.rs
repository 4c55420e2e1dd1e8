//! Both sides of an absence that outlasts the log: what the store that returns lacks, and what its peers keep for it.

use super::Replica;
use std::collections::BTreeSet;
use tallow_protocol::message::copy::{Bookmark, Descent};
use tallow_protocol::{NodeId, Positions, SlotSet, Slots, Summary};

impl Replica {
    /// Passes entries that can no longer be had, and that are known to follow its last. All of its records stay in use.
    pub(crate) fn resume_at(&mut self, summary: Summary) {
        let (from, to) = (self.head(), summary.history.head());
        assert!(from.generation() == to.generation() && from.position < to.position && !self.has_pooled());
        self.settle_restore(summary.ledger.restoring.as_ref());
        let missed = &mut self.note.missed;
        missed.push((Positions { first: from.position + 1, last: to.position }, self.intact.clone()));
        missed.iter_mut().for_each(|(entries, _)| entries.last = to.position);
        self.note.held = SlotSet::default();
        self.land_on(summary);
    }

    /// The slots of which it lacks only the records of some entries.
    pub(crate) fn behind(&self) -> SlotSet {
        self.note.missed.iter().flat_map(|(_, slots)| slots.stretches()).copied().collect()
    }

    /// The entries whose records it needs for the first of these slots, and how many of the slots need just those.
    pub(crate) fn lacking(&self, slots: Slots) -> (Positions, Slots) {
        // An import repairs the damage that is known when it begins, which may be to records of any age.
        let damaged = self.engine.damaged().into_iter().collect();
        let sound = self.note.missed.iter().map(|(entries, slots)| (*entries, slots.without(&damaged)));
        let rest = SlotSet::from(slots).without(&self.behind().without(&damaged));
        let start = |(entries, alike): (_, SlotSet)| {
            let stretch = *alike.intersection(&slots.into()).stretches().first()?;
            (stretch.first == slots.first).then_some((entries, stretch))
        };
        sound.chain([(Positions::ALL, rest)]).find_map(start).expect("every slot is of one kind")
    }

    /// Stops counting on the old records of these slots.
    pub(super) fn forget_missed(&mut self, slots: &SlotSet) {
        self.note.missed.iter_mut().for_each(|(_, behind)| *behind = behind.without(slots));
        self.note.missed.retain(|(_, behind)| !behind.is_empty());
    }

    /// The other stores of its ranges.
    pub(crate) fn partners(&self) -> BTreeSet<NodeId> {
        let ranges = self.view().placement.ranges.iter().filter(|range| range.stores().any(|it| it == self.id()));
        ranges.flat_map(|range| range.stores()).filter(|store| *store != self.id()).collect()
    }

    pub(crate) fn bookmark(&self) -> Bookmark {
        let missed = self.note.missed.iter().map(|(entries, _)| *entries).collect();
        Bookmark { generation: self.durable.generation, saved: self.durable.durable, missed }
    }

    pub(crate) fn keep_bookmark(&mut self, store: NodeId, bookmark: Bookmark) {
        self.note.trail.bookmarks.insert(store, bookmark);
        self.follow_bookmarks();
    }

    pub(super) fn follow_bookmarks(&mut self) {
        let (partners, generation) = (self.partners(), self.generation());
        self.note.trail.bookmarks.retain(|store, it| partners.contains(store) && it.generation == generation);
        self.engine.set_fences(self.note.trail.fences());
    }

    /// Whether it can vouch for this, or `None` if it might for another end.
    pub(crate) fn vouches_for(&self, Descent { from, to }: &Descent) -> Option<bool> {
        let trail = &self.note.trail;
        if self.position() < to.position {
            None
        } else if trail.has(from) == Some(true) {
            trail.has(to)
        } else {
            Some(false)
        }
    }
}
