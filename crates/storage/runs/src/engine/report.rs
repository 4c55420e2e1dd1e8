//! What the engine holds and has done, for operators.

use super::Engine;
use super::usage::Usage;
use std::ops::AddAssign;
use tallow_protocol::Metrics;

#[derive(Debug, Default)]
pub(super) struct Counters {
    pub effort: Effort,
    pub bytes_written: u64,
    pub damage: u64,
    pub plans: u64,
}

/// The work that look-ups have done.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Effort {
    pub lookups: u64,
    /// Runs considered, by their filters or otherwise.
    pub runs: u64,
    pub cached_reads: u64,
    pub cold_reads: u64,
}

impl AddAssign for Effort {
    fn add_assign(&mut self, other: Self) {
        self.lookups += other.lookups;
        self.runs += other.runs;
        self.cached_reads += other.cached_reads;
        self.cold_reads += other.cold_reads;
    }
}

impl Engine {
    /// What it holds.
    pub fn usage(&self) -> Usage {
        let memtable_memory = self.memtables().map(|memtable| memtable.bytes() as u64).sum();
        Usage { memtable_memory, ..self.epoch_tables.usage() }
    }

    /// Adds the engine's counters and gauges.
    pub fn report(&self, metrics: &mut Metrics) {
        let Counters { effort: Effort { lookups, runs, cached_reads, cold_reads }, bytes_written, damage, plans } =
            self.counters;
        metrics.counter("runs_lookups", "Keys looked up.", lookups);
        metrics.counter("runs_considered", "Runs that look-ups had to rule out or read.", runs);
        for (source, reads) in [("cache", cached_reads), ("disk", cold_reads)] {
            metrics.counter("runs_block_reads", "Blocks read by look-ups.", reads).label("source", source);
        }
        metrics.counter("runs_written_bytes", "Bytes written by flushes and merges.", bytes_written);
        metrics.counter("runs_plans", "Times that merges and filters were planned.", plans);
        metrics.counter("runs_damage", "Stretches of files found damaged.", damage);
        metrics.gauge("runs_backlogged", "Whether flushes or merges hold up the log.", f64::from(self.is_backlogged()));
        let usage = self.usage();
        metrics.gauge("runs_files", "Run files.", usage.runs as f64);
        let unfiltered = usage.records - usage.filtered_records;
        for (kind, rows) in
            [("filtered", usage.filtered_records), ("unfiltered", unfiltered), ("tombstone", usage.tombstones)]
        {
            metrics.gauge("runs_rows", "Records and tombstones in run files.", rows as f64).label("kind", kind);
        }
        for (kind, bytes) in
            [("record", usage.record_disk), ("tombstone", usage.tombstone_disk), ("locator", usage.locator_disk)]
        {
            metrics.gauge("runs_disk_bytes", "Disk taken by run files.", bytes as f64).label("kind", kind);
        }
        for (kind, bytes) in
            [("memtable", usage.memtable_memory), ("index", usage.index_memory), ("filter", usage.filter_memory)]
        {
            metrics.gauge("runs_memory_bytes", "Memory taken by the storage engine.", bytes as f64).label("kind", kind);
        }
    }
}
