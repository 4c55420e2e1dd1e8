//! Taking the records of some slots out of use: for good, or until an import replaces them.
//!
//! A removal takes effect when the next checkpoint is flushed, so that it is saved together with the owner's note.

use super::Engine;
use std::sync::Arc;
use tallow_protocol::{SlotSet, Slots};

/// What happens to some slots once a checkpoint is flushed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Removal {
    checkpoint: u64,
    slots: Slots,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// All of their records are deleted.
    Discard,
    /// Their records are withdrawn.
    Withdraw,
    /// Their withdrawn records are deleted, since the checkpoint saves an import of them.
    Replace,
}

impl Engine {
    /// Deletes all records of some slots, with the next checkpoint.
    ///
    /// Records inserted meanwhile may go too. So the slots need an import, begun once they have left
    /// [`Self::discarding`].
    pub fn discard(&mut self, slots: Slots) {
        self.remove(slots, Kind::Discard);
    }

    /// Like [`Self::discard`], but the records stay on the disk until an import of their slots is saved.
    ///
    /// No look-up, snapshot or merge sees them, but the [remains](Self::remains) have them.
    pub fn withdraw(&mut self, slots: Slots) {
        self.remove(slots, Kind::Withdraw);
    }

    /// Deletes the withdrawn records of some slots, with the next checkpoint.
    pub fn discard_withdrawn(&mut self, slots: Slots) {
        self.remove(slots, Kind::Replace);
    }

    /// Forgets how far its epochs had got. That is the only way for a stage to go back, so every slot must be
    /// [discarding](Self::discarding).
    pub fn forget_stages(&mut self) {
        assert!(self.discarding().covers(Slots::ALL), "records that stay in use keep their stages");
        self.current.stages = Arc::default();
    }

    /// The slots whose records have yet to be discarded or withdrawn.
    pub fn discarding(&self) -> SlotSet {
        self.removals.iter().filter(|removal| removal.kind != Kind::Replace).map(|removal| removal.slots).collect()
    }

    pub(super) fn remove(&mut self, slots: Slots, kind: Kind) {
        self.removals.push(Removal { checkpoint: self.last_checkpoint() + 1, slots, kind });
    }

    /// Carries out the removals that the last flushed checkpoint covers, in the order in which they were asked for.
    pub(super) fn finish_removals(&mut self) {
        let flushed = self.flushed_number;
        for Removal { slots, kind, .. } in self.removals.extract_if(.., |removal| removal.checkpoint <= flushed) {
            if kind != Kind::Replace {
                self.epoch_tables.withdraw(slots);
                self.upkeep.note_emptied(slots);
            }
            if kind != Kind::Withdraw {
                self.epoch_tables.cut_withdrawn(slots);
            }
        }
    }
}
