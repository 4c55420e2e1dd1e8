//! Spreads a flush or a merge over more time, while the engine is not behind.
//!
//! Either takes a whole core for some tenths of a second, even at a low priority, since the kernel moves other threads out of its
//! way. On a nearly full machine the payments of that time then queue, and they are its slowest 1%. A job that [rests](Disk::rest)
//! takes a part of a core for longer, which fits in what payments leave. See `journal/waits-near-the-ceiling.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tallow_disk::Disk;

/// A job offers to rest once in so many rows.
const ROWS_BETWEEN: usize = 1024;

/// Tells the jobs that are under way whether the engine is falling behind.
#[derive(Clone, Debug, Default)]
pub(crate) struct Hurry(Arc<AtomicBool>);

impl Hurry {
    pub fn set(&self, is_behind: bool) {
        self.0.store(is_behind, Relaxed);
    }
}

/// One job's rests. By default it takes none.
#[derive(Debug, Default)]
pub(crate) struct Rests {
    allowed: Option<(Arc<dyn Disk>, Hurry)>,
    rows: Cell<usize>,
}

impl Rests {
    pub fn unless(hurry: Hurry, disk: Arc<dyn Disk>) -> Self {
        Self { allowed: Some((disk, hurry)), rows: Cell::new(0) }
    }

    /// Counts rows that the job has dealt with, and may block.
    #[inline(always)]
    pub fn after(&self, rows: usize) {
        self.rows.set(self.rows.get() + rows);
        if self.rows.get() >= ROWS_BETWEEN {
            self.rows.set(0);
            if let Some((disk, hurry)) = &self.allowed
                && !hurry.0.load(Relaxed)
            {
                disk.rest();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::memtable::RECORD_BYTES;
    use crate::{Config, Engine};
    use tallow_disk::SimDisk;
    use tallow_protocol::{Job, Kind, fixture};

    const FULL: u64 = 4096;

    /// Whether the flush of so many records rests, if the owner does something else while it is under way.
    fn flush_rests(records: u64, meanwhile: impl Fn(&mut Engine)) -> bool {
        let (disk, memtable_bytes) = (SimDisk::new(1), FULL as usize * RECORD_BYTES);
        let mut engine = Engine::open(disk.mount(), Config { memtable_bytes, ..Config::default() }).unwrap();
        insert(&mut engine, 0..records);
        engine.checkpoint(Vec::new());
        let flush = engine.next_task().unwrap();
        meanwhile(&mut engine);
        while engine.next_task().is_some() {}
        engine.finish(flush.run()).unwrap();
        disk.rests() > 0
    }

    fn insert(engine: &mut Engine, keys: std::ops::Range<u64>) {
        let claim = fixture::claim(keys.map(|key| fixture::write(Kind::Coin, 1, key, 8)));
        claim.into_records().for_each(|record| engine.insert(record));
    }

    #[test]
    fn only_a_flush_that_nobody_waits_for_rests() {
        assert!(flush_rests(FULL, |engine| insert(engine, FULL..FULL + FULL / 4)));
        assert!(!flush_rests(FULL, |engine| insert(engine, FULL..2 * FULL)), "the next memtable is filling");
        assert!(!flush_rests(FULL, |engine| _ = engine.checkpoint(Vec::new())), "another checkpoint waits");
        assert!(!flush_rests(FULL / 2, |_| {}), "the owner asked for this one");
    }

    #[test]
    fn archiving_rests_unless_many_epochs_wait_for_it() {
        let rests = |epochs: u32| {
            let (disk, config) = (SimDisk::new(1), Config { open_threads: 1, ..Config::default() });
            let mut engine = Engine::open(disk.mount(), config).unwrap();
            let save = |engine: &mut Engine| {
                engine.checkpoint(Vec::new());
                while let Some(task) = engine.next_task() {
                    engine.finish(task.run()).unwrap();
                }
            };
            for key in 0..FULL {
                let write = fixture::write(Kind::Coin, 1 + key as u32 % epochs, key, 8);
                fixture::claim([write]).into_records().for_each(|record| engine.insert(record));
            }
            save(&mut engine);
            engine.set_stages((1..=epochs).map(|epoch| (epoch, tallow_protocol::EpochState::Archived)));
            save(&mut engine);
            assert_eq!(engine.usage().tombstones, FULL);
            disk.rests()
        };
        assert!(rests(1) > 0);
        assert_eq!(rests(8), 0);
    }
}
