//! What a store lacks after damage, or after an absence that outlasts the log, and what its peers have for it.

use super::Replica;
use std::collections::BTreeSet;
use tallow_protocol::message::copy::{Bookmark, Descent};
use tallow_protocol::{NodeId, Positions, SlotSet, Slots, Summary};
use tallow_runs::Tables;

/// Which records of some slots a copy is to bring.
#[derive(Clone, PartialEq)]
pub(crate) struct Wanted {
    pub(crate) written: Positions,
    pub(crate) tables: Tables,
}

impl Wanted {
    pub(crate) fn all() -> Self {
        Self { written: Positions::ALL, tables: Tables::default() }
    }
}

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

    /// The slots of which it lacks only what damage has taken.
    pub(crate) fn repairable(&self) -> SlotSet {
        self.damaged.intersection(&self.note.held).without(&self.engine.discarding())
    }

    /// The records that it needs for the first of these slots, and how many of the slots need just those.
    pub(crate) fn lacking(&self, slots: Slots) -> (Wanted, Slots) {
        let start = |alike: &SlotSet| {
            alike.intersection(&slots.into()).stretches().first().copied().filter(|it| it.first == slots.first)
        };
        let repairable = self.repairable();
        if let Some(stretch) = start(&repairable) {
            let Some((tables, written)) = self.engine.damaged_records(stretch) else { return (Wanted::all(), stretch) };
            // After a recovery, one record can have different ages on two stores.
            let written = if self.generation().number == 0 { written } else { Positions::ALL };
            return (Wanted { written, tables }, stretch);
        }
        // An import repairs the damage that is known when it begins, which may be to records of any age.
        let damaged = self.engine.damaged().into_iter().collect();
        let sound = self.note.missed.iter().map(|(entries, slots)| (*entries, slots.without(&damaged)));
        let rest = SlotSet::from(slots).without(&self.behind().without(&damaged)).without(&repairable);
        let mut kinds = sound.chain([(Positions::ALL, rest)]);
        let wanted = |(written, alike)| Some((Wanted { written, ..Wanted::all() }, start(&alike)?));
        kinds.find_map(wanted).expect("every slot is of one kind")
    }

    /// Whether it has every record that is wanted of these slots, though it may have damage in others.
    pub(crate) fn has_all(&self, slots: Slots, Wanted { written, tables }: &Wanted) -> bool {
        self.answerable.covers(slots) && self.engine.is_sound_in(slots, tables, *written)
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
