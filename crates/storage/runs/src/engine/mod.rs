//! The engine's state, and how it is written to and checkpointed.

mod ages;
#[cfg(test)]
mod bad_memory;
mod budget;
mod epoch_tables;
#[cfg(test)]
mod foreign_files;
mod layout;
mod listing;
mod locator;
mod lookup;
mod open;
mod part;
mod plan;
mod planner;
mod pooling;
mod recheck;
mod removal;
mod repair;
mod report;
mod search;
mod serials;
mod sieve;
mod stacks;
mod task;
mod upkeep;
mod usage;

pub use lookup::{ColdAnswer, ColdRead, ColdReader, Probe};
pub use plan::{SALES_FILTERED_DIVISOR, TOMBSTONES_FILTERED_DIVISOR};
pub use search::{Findings, Origin, Search};
pub use task::{Done, Task};
pub use usage::Usage;

use crate::folder::Folder;
use crate::format::{RunId, Settled};
use crate::memtable::{Memtable, RECORD_BYTES};
use crate::rows::Place;
use crate::{Config, Damage, Snapshot};
use budget::MEMTABLES;
use epoch_tables::EpochTables;
use report::Counters;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, EpochState, Position, Positions, Record, RecordRef, Records, SlotSet, Slots};

/// Each waiting checkpoint has a memtable that every look-up must search.
const PENDING_MAX: usize = 4;

/// The records of one store. See the [crate] page for how to drive it.
#[derive(Debug)]
pub struct Engine {
    folder: Arc<Folder>,
    config: Config,
    /// The records since the last checkpoint.
    memtable: Memtable,
    /// What answers follow, and what the next checkpoint will fix.
    current: Settled,
    /// Checkpoints that are still in memory, oldest first.
    pending: Vec<Pending>,
    /// The last checkpoint that is in runs. Merges, deletions and manifests follow it.
    flushed: Settled,
    flushed_number: u64,
    durable: u64,
    epoch_tables: EpochTables,
    /// An older release wrote the runs below this one.
    first_packed: RunId,
    /// No record was written after this.
    position: Position,
    /// In order. See [`Self::set_fences`].
    fences: Vec<Position>,
    damage: Vec<Damage>,
    /// Damage to withdrawn parts. It puts no answer in doubt.
    withdrawn_damage: Vec<Damage>,
    rechecks: recheck::Rechecks,
    /// Damage to cut out once this checkpoint, which saves its replacement, is flushed.
    repairs: Vec<(u64, Damage)>,
    removals: Vec<removal::Removal>,
    /// Each import under way holds a clone.
    importing: Arc<()>,
    upkeep: upkeep::Upkeep,
    cache_tries_to_skip: u8,
    counters: Counters,
}

/// About how many more records an engine can take before it is backlogged, if no task finishes meanwhile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    /// Until the memtables are full, if a flush is owed.
    pub flushes: Option<u64>,
    /// Until a stack of runs is too deep, if merges are behind.
    pub merges: Option<u64>,
}

#[derive(Debug)]
struct Pending {
    number: u64,
    settled: Settled,
    memtable: Memtable,
}

impl Engine {
    /// The owner's note of the latest checkpoint, unless there has never been one.
    pub fn note(&self) -> Option<&[u8]> {
        self.current.note.as_deref()
    }

    /// Adds a record. Adding the same one again changes nothing.
    ///
    /// # Panics
    /// If an output has a spend id, or a serial has none.
    pub fn insert(&mut self, record: Record) {
        self.memtable.date(self.any_age());
        self.memtable.insert((&record).into(), self.config.memtable_bytes);
    }

    /// Adds the records of the log entry at this position, and shows them to `each`.
    ///
    /// # Panics
    /// If one has changed since its sequencer read it from the log. Nothing has been answered or saved from it yet.
    pub fn insert_all(&mut self, records: &Records, position: Position, mut each: impl FnMut(RecordRef)) {
        self.memtable.date(Positions { first: position, last: position });
        let mut expected = self.memtable.sum();
        expected += records.sum();
        for record in records.refs() {
            each(record);
            self.memtable.insert(record, self.config.memtable_bytes);
        }
        assert!(self.memtable.sum() == expected, "a record changed in memory on its way from the log");
    }

    /// Takes in the stage of each epoch. Archiving shows in answers at once, and on disk after the next checkpoint.
    pub fn set_stages(&mut self, stages: impl IntoIterator<Item = (EpochNumber, EpochState)>) {
        for (epoch, state) in stages {
            if state > self.current.stages.of(epoch) {
                Arc::make_mut(&mut self.current.stages).advance(epoch, state);
                self.upkeep.is_stale = true;
            }
        }
    }

    /// Whether the records of this epoch are gone, but for their tombstones.
    pub fn is_archived(&self, epoch: EpochNumber) -> bool {
        self.current.stages.is_archived(epoch)
    }

    /// Names all the slots to keep. Others cannot be looked up, and the next checkpoint deletes their records.
    ///
    /// Slots that are given up and then named again may have lost records, and need an import.
    pub fn retain(&mut self, slots: &[Slots]) {
        self.current.held = slots.iter().copied().collect();
    }

    /// The slots that are kept.
    pub fn held(&self) -> &SlotSet {
        &self.current.held
    }

    /// Whether the memtable is full.
    pub fn wants_checkpoint(&self) -> bool {
        self.memtable.bytes() >= self.config.memtable_bytes
    }

    /// Whether the owner must stop inserting and making checkpoints until more tasks have finished.
    pub fn is_backlogged(&self) -> bool {
        let memory: usize = self.memtables().map(Memtable::bytes).sum();
        let is_full = !self.pending.is_empty() && memory >= MEMTABLES * self.config.memtable_bytes;
        is_full || self.pending.len() >= PENDING_MAX || self.upkeep.depth > 2 * self.config.depth
    }

    /// How far it is from being backlogged, so that the owner can slow down before it has to stop.
    pub fn room(&self) -> Room {
        let memory: usize = self.memtables().map(Memtable::bytes).sum();
        let records = |memtables: usize, used| {
            ((memtables * self.config.memtable_bytes).saturating_sub(used) / RECORD_BYTES) as u64
        };
        let checkpoints_left = PENDING_MAX.saturating_sub(self.pending.len());
        let flushes = records(MEMTABLES, memory).min(records(checkpoints_left, self.memtable.bytes()));
        let merges = records((2 * self.config.depth + 1).saturating_sub(self.upkeep.depth), memory);
        Room {
            flushes: (!self.pending.is_empty()).then_some(flushes),
            merges: (self.upkeep.depth > self.config.depth).then_some(merges),
        }
    }

    /// Starts to save everything so far, atomically with `note`. Returns the number to await from [`Self::durable`].
    pub fn checkpoint(&mut self, note: Vec<u8>) -> u64 {
        let number = self.last_checkpoint() + 1;
        self.current.note = Some(note.into());
        self.pending.push(Pending {
            number,
            settled: self.current.clone(),
            memtable: std::mem::take(&mut self.memtable).settled(),
        });
        number
    }

    /// The last checkpoint that would survive a power cut. Numbers start again from zero at each start.
    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// Everything as of now, including what no checkpoint covers yet.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot_of(Positions::ALL)
    }

    /// The same, less the runs and memtables in which these entries wrote nothing.
    pub fn snapshot_of(&self, written: Positions) -> Snapshot {
        let places = self.epoch_tables.places().filter(|(place, _)| *place != Place::Locator);
        let places = places.map(|(place, stacks)| (place, stacks.extents().clone())).collect();
        let memtables = self.memtables().filter(|memtable| memtable.written.is_some_and(|it| it.meets(written)));
        Snapshot::new(self.current.stages.clone(), places, written, memtables.flat_map(Memtable::segments).collect())
    }

    fn last_checkpoint(&self) -> u64 {
        self.pending.last().map_or(self.flushed_number, |pending| pending.number)
    }

    fn memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.memtable).chain(self.pending.iter().map(|pending| &pending.memtable))
    }
}
