//! The engine's sizes. Any of them may change between two starts.

/// A lower budget no longer shrinks memtables and merges, which would then thrash.
const MEMORY_BYTES_MIN: u64 = 16 << 20;

/// How large things may grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// The budget for memtables, indexes and filters. Filters are given up to keep it, which costs disk reads.
    ///
    /// Indexes are never given up. They take about a five-hundredth of what is on disk.
    pub memory_bytes: u64,
    /// The size at which a memtable wants a checkpoint. Up to three are in memory at once.
    pub memtable_bytes: usize,
    /// Which replica this is. Replicas follow one log, so with equal memtables they would all flush at one instant.
    pub replica: usize,
    /// What a look-up reads. At least 64.
    pub page_bytes: u32,
    /// The size at which runs are cut. It bounds the time and the spare disk that one merge takes.
    pub run_bytes: u64,
    /// How much is written between syncs, and so how much can be queued ahead of anyone else's sync.
    pub sync_bytes: usize,
    /// How much one step of a scrub checks.
    pub scrub_bytes: u64,
    /// How many runs of one size are merged. At least two.
    pub fanout: usize,
    /// How many runs may cover one key of an epoch table. At twice this the engine is backlogged. At least one.
    pub depth: usize,
    /// For how many runs of past epochs a look-up by serial alone may ask the filters, before older ones get a locator.
    pub unlocated_depth: usize,
    /// How many threads read indexes and filters at the start. At least one, which is the caller's own.
    pub open_threads: usize,
    /// How much of them is read then. The rest is read in the background, or when it is first needed.
    pub open_bytes: u64,
    /// Random, and drawn anew for each start. The numbers of runs jump by it, so that no two stores share any.
    pub number_jump: u32,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            memory_bytes: 2 << 30,
            memtable_bytes: 64 << 20,
            replica: 0,
            page_bytes: 4096,
            run_bytes: 512 << 20,
            sync_bytes: 1 << 20,
            scrub_bytes: 8 << 20,
            fanout: 4,
            depth: 12,
            unlocated_depth: 256,
            open_threads: 16,
            open_bytes: 2 << 30,
            number_jump: 0,
        }
    }
}

impl Config {
    pub(crate) const PAGE_BYTES: std::ops::RangeInclusive<u32> = 64..=1 << 20;

    /// Sizes at which a few hundred records are flushed, merged, cut and short of filters.
    pub fn tiny() -> Self {
        Self {
            memory_bytes: 22_240,
            memtable_bytes: 2048,
            replica: 0,
            page_bytes: 256,
            run_bytes: 4096,
            sync_bytes: 2048,
            scrub_bytes: 2048,
            fanout: 3,
            depth: 4,
            unlocated_depth: 1,
            open_threads: 1,
            open_bytes: 4096,
            number_jump: 0,
        }
    }

    /// Shrinks memtables and merges if they would leave little of the memory to filters.
    pub(crate) fn within_budget(self) -> Self {
        let memory = self.memory_bytes.max(MEMORY_BYTES_MIN);
        let memtable_bytes = (self.memtable_bytes as u64).min(memory / 32) as usize;
        let memtable_bytes = memtable_bytes - memtable_bytes / 7 * (self.replica % 3);
        Self { memtable_bytes, run_bytes: self.run_bytes.min(memory / 2), ..self }
    }

    pub(crate) fn is_valid(&self) -> bool {
        Self::PAGE_BYTES.contains(&self.page_bytes)
            && self.run_bytes > 0
            && self.fanout >= 2
            && self.depth >= 1
            && self.open_threads >= 1
    }
}
