//! What it has [backfilled](crate::copy::Backfiller) from others, and what it gives them.

use super::{FEED_SHELVES, Frozen, Replica};
use tallow_protocol::{Generation, History, Lot, SlotSet, Slots};
use tallow_runs::{Damage, Import};

impl Replica {
    /// All that it can read of its own history, complete or not.
    pub(crate) fn freeze_remains(&self, unreadable: &[Damage]) -> Frozen {
        // After a loss, a coin whose record was given up may have been spent again.
        let own = self.note.withdrawn.iter().filter(|it| !it.is_foreign && self.note.ledger.losses.is_empty());
        let own = own.fold(SlotSet::default(), |slots, remnant| slots.union(&remnant.slots));
        let withdrawn = own.without(&self.backfilled_slots(|lot| !self.history().covers(&lot.head)));
        let snapshot = self.engine.remains(&withdrawn, unreadable, FEED_SHELVES);
        Frozen { head: self.head(), complete: Slots::ALL.into(), snapshot }
    }

    pub(crate) fn begin_backfilling(&mut self, slots: Slots) -> Import {
        self.engine.begin_backfilling(slots, FEED_SHELVES)
    }

    pub(crate) fn has_backfilled(&self, lot: &Lot) -> bool {
        lot.is_among(&self.note.backfilled)
    }

    pub(crate) fn keep_backfilled(&mut self, lot: Lot, import: Import) {
        self.engine.keep_withdrawn(import);
        self.note.backfilled.push(lot);
        self.retain();
        self.save_soon();
    }

    pub(crate) fn sealed(&self) -> Generation {
        self.note.sealed
    }

    /// Saves, in one checkpoint with all that it has backfilled, that this disk is a source of that generation.
    pub(crate) fn seal(&mut self, generation: Generation) {
        if generation > self.note.sealed {
            self.note.sealed = generation;
            self.save_soon();
        }
    }

    /// Tells the engine which slots to keep. Only the recovery may be giving it those that it has backfilled.
    pub(super) fn retain(&mut self) {
        self.engine.retain(self.followed.union(&self.backfilled_slots(|_| true)).stretches());
    }

    /// Drops all that it has backfilled of the slots of these lots, since nothing tells their records from the others'. Nor
    /// from its own withdrawn ones, so it spares those slots. Returns whether it dropped any.
    pub(crate) fn drop_stale(&mut self, stale: &[Lot]) -> bool {
        let is_stale = |lot: &Lot| stale.iter().any(|it| (it.donor, it.head) == (lot.donor, lot.head));
        let slots = self.backfilled_slots(is_stale).without(&self.withdrawn_slots());
        if slots.is_empty() {
            return false;
        }
        slots.stretches().iter().for_each(|slots| self.engine.drop_withdrawn(*slots));
        self.forget_backfilled(&slots);
        self.save_soon();
        true
    }

    pub(super) fn withdrawn_slots(&self) -> SlotSet {
        self.note.withdrawn.iter().fold(SlotSet::default(), |slots, remnant| slots.union(&remnant.slots))
    }

    /// As a generation begins, settles what it has backfilled of the slots that it holds. That comes into use if it is
    /// part of the history to which the store `skips`. A store that has followed the log there has no need of it.
    pub(super) fn settle_backfilled(&mut self, skips: Option<&History>) {
        let all = self.backfilled_slots(|_| true).intersection(&self.note.held);
        let useless = self.backfilled_slots(|lot| skips.is_none_or(|history| !history.covers(&lot.head)));
        all.intersection(&useless).stretches().iter().for_each(|slots| self.engine.drop_withdrawn(*slots));
        all.without(&useless).stretches().iter().for_each(|slots| _ = self.engine.reinstate(*slots));
        self.forget_backfilled(&all);
    }

    /// The withdrawn records of these slots are gone, or in use.
    pub(super) fn forget_backfilled(&mut self, slots: &SlotSet) {
        for lot in std::mem::take(&mut self.note.backfilled) {
            let rest = SlotSet::from(lot.slots).without(slots);
            self.note.backfilled.extend(rest.stretches().iter().map(|&slots| Lot { slots, ..lot.clone() }));
        }
    }

    fn backfilled_slots(&self, select: impl Fn(&Lot) -> bool) -> SlotSet {
        self.note.backfilled.iter().filter(|lot| select(lot)).map(|lot| lot.slots).collect()
    }
}
