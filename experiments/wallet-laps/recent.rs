//! The rows that were written lately, and that the database holds only in its log.
//!
//! A sale changes some twenty rows, each on a page of its own, and most are gone within a second. So a commit stores its
//! changes as one log entry, and moves a few recent rows to their places. It takes those in the order of their keys, in
//! laps. Once a lap has ended, the entries from before it are deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

/// A key, and its value unless it is deleted.
pub type Row = (Vec<u8>, Option<Vec<u8>>);

#[derive(Default)]
pub struct Recent {
    pub rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The keys that have changed since the last commit.
    changed: BTreeSet<Vec<u8>>,
    /// The numbers of the entries in the log.
    entries: Range<u64>,
    lap: Option<Lap>,
}

struct Lap {
    /// The last key that it has moved.
    passed: Vec<u8>,
    /// The entries below this number were written by the time that it began.
    end: u64,
    /// How many rows were recent then.
    rows: usize,
    /// The size of the entries that have been written since.
    bytes: usize,
}

/// What a commit is to write.
pub struct Writes {
    pub entry: Option<(u64, Vec<u8>)>,
    pub moved: Vec<Row>,
    pub deleted_entries: Range<u64>,
}

impl Recent {
    /// Takes in the log's entries, oldest first.
    pub fn replay(&mut self, number: u64, entry: &[u8]) -> std::io::Result<()> {
        self.rows.extend(borsh::from_slice::<Vec<Row>>(entry)?);
        self.entries = if self.entries.is_empty() { number } else { self.entries.start }..number + 1;
        Ok(())
    }

    pub fn set(&mut self, (key, value): Row) {
        self.changed.insert(key.clone());
        self.rows.insert(key, value);
    }

    /// `None` if nothing has changed. A lap lasts for about `lap_bytes` of entries.
    pub fn commit(&mut self, lap_bytes: usize) -> Option<Writes> {
        let changed = Some(std::mem::take(&mut self.changed)).filter(|keys| !keys.is_empty())?;
        let entry: Vec<_> = changed.iter().map(|key| (key, &self.rows[key])).collect();
        let entry = (self.entries.end, borsh::to_vec(&entry).expect("writing to memory cannot fail"));
        self.entries.end += 1;
        let new = Lap { passed: Vec::new(), end: self.entries.end, rows: self.rows.len(), bytes: 0 };
        let mut lap = self.lap.take().filter(|_| entry.1.len() < lap_bytes).unwrap_or(new);
        // New rows may arrive ahead of a lap as fast as it moves old ones, so one that is overdue hurries.
        lap.bytes += entry.1.len();
        let overdue = lap.bytes.saturating_sub(3 * lap_bytes);
        let count = (lap.rows.max(self.rows.len()) * (entry.1.len() + overdue)).div_ceil(lap_bytes);
        let ahead = self.rows.extract_if((Bound::Excluded(&lap.passed), Bound::Unbounded), |_, _| true);
        let moved: Vec<_> = ahead.take(count).collect();
        moved.last().inspect(|(key, _)| lap.passed.clone_from(key));
        let first = self.entries.start;
        match self.rows.last_key_value() {
            Some((last, _)) if *last > lap.passed => self.lap = Some(lap),
            _ => self.entries.start = lap.end,
        }
        let entry = Some(entry).filter(|(number, _)| self.entries.contains(number));
        Some(Writes { entry, moved, deleted_entries: first..self.entries.start })
    }
}
