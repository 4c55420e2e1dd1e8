//! How much the engine holds.

use super::epoch_tables::Owned;
use crate::rows::Place;

/// What the engine holds, in bytes unless it says otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// How many runs there are.
    pub runs: u64,
    /// How many records they hold, counting any repeats.
    pub records: u64,
    /// How many of those have a filter in memory.
    pub filtered_records: u64,
    /// How many tombstones they hold.
    pub tombstones: u64,
    /// Disk taken by runs of records.
    pub record_disk: u64,
    /// Disk taken by runs of tombstones.
    pub tombstone_disk: u64,
    /// Disk taken by the locator, which says which epochs hold a serial.
    pub locator_disk: u64,
    /// Memory taken by memtables.
    pub memtable_memory: u64,
    /// Memory taken by indexes.
    pub index_memory: u64,
    /// Memory taken by filters.
    pub filter_memory: u64,
}

impl Usage {
    /// Disk taken by all runs.
    pub fn disk(&self) -> u64 {
        self.record_disk + self.tombstone_disk + self.locator_disk
    }

    /// Adds a run, or subtracts it.
    pub(super) fn count(&mut self, Owned { run, filter }: &Owned, operation: fn(u64, u64) -> u64) {
        let (change, rows) = (|total: &mut u64, by| *total = operation(*total, by), run.summary.rows);
        let disk = match run.summary.place {
            Place::EpochTable(_) => {
                change(&mut self.records, rows);
                change(&mut self.filtered_records, filter.as_ref().map_or(0, |_| rows));
                &mut self.record_disk
            }
            Place::Tombstones => {
                change(&mut self.tombstones, rows);
                &mut self.tombstone_disk
            }
            Place::Locator => &mut self.locator_disk,
        };
        change(disk, run.disk_bytes());
        change(&mut self.runs, 1);
        change(&mut self.index_memory, run.summary.index.bytes);
        change(&mut self.filter_memory, filter.as_ref().map_or(0, |filter| filter.bytes()));
    }
}
