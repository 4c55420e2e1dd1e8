//! What its slots are worth while the bank is [restoring](tallow_protocol::Restoring), and when that ends.

use super::Replica;
use crate::note::Refilled;
use bytes::Bytes;
use tallow_protocol::{Restoring, SlotSet, Slots};
use tallow_runs::Import;

impl Replica {
    /// The complete slots, unless the bank is restoring. Only these may be counted or archived.
    pub(crate) fn countable(&self) -> SlotSet {
        if self.note.ledger.restoring.is_none() { self.complete.clone() } else { SlotSet::default() }
    }

    /// The complete slots of which it may still lack the records that a restore has left for later.
    pub(crate) fn unrestored(&self) -> SlotSet {
        let unrestored = self.note.ledger.restoring.as_ref().map(|_| self.complete.without(&self.note.refilled.slots));
        unrestored.unwrap_or_default()
    }

    /// The slots that it owns, and of which it has saved those records.
    pub(crate) fn restored(&self) -> SlotSet {
        match self.engine.durable() >= self.refilled_by {
            true => self.note.refilled.slots.intersection(&self.answerable),
            false => SlotSet::default(),
        }
    }

    /// Where the reading of some slots goes on.
    pub(crate) fn refill_cursor(&self) -> Option<&(Slots, Bytes)> {
        self.note.refilled.begun.as_ref()
    }

    /// Adds what has been read of some slots. They are restored if there is no `next` page.
    pub(crate) fn refill(&mut self, slots: Slots, import: Import, next: Option<Bytes>) {
        assert!(self.unrestored().covers(slots), "a reading is given up with its slots");
        self.engine.pool(import);
        if next.is_none() {
            self.note.refilled.slots = self.note.refilled.slots.union(&slots.into());
            self.refilled_by = self.saving.back().map_or(self.engine.durable(), |(number, _)| *number) + 1;
        }
        (self.note.refilled.begun, self.undated_through) = (next.map(|cursor| (slots, cursor)), self.position());
        self.notice_damage();
        self.save_soon();
    }

    /// Must come before the ledger changes in any way that may end its restore. `next` is what it will then be restoring.
    pub(super) fn settle_restore(&mut self, next: Option<&Restoring>) {
        if self.note.ledger.restoring.as_ref().is_some_and(|restoring| Some(restoring) != next) {
            self.note.held = self.note.held.intersection(&std::mem::take(&mut self.note.refilled).slots);
            self.note.missed.clear();
            // Earlier checkpoints list slots that are no longer complete in the new sense.
            for progress in self.saving.iter_mut().map(|(_, progress)| progress).chain([&mut self.durable]) {
                progress.complete = progress.complete.intersection(&self.note.held);
            }
            self.derive();
            self.save_soon();
        }
    }
}

impl Refilled {
    /// Forgets the slots that are no longer complete, since the copy that replaces them may lack the older keysets.
    pub(super) fn keep_within(&mut self, complete: &SlotSet) {
        self.slots = self.slots.intersection(complete);
        self.begun.take_if(|(slots, _)| !complete.covers(*slots));
    }
}
