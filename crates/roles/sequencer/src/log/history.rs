//! Old segments, read back whole for followers and stores that lag.
//!
//! A reader that far behind wants all of a segment anyway, so the files need no index.

use super::frame::{self, Segment};
use super::terms::Terms;
use crate::job::{Job, Work};
use crate::{Context, Error};
use bytes::Bytes;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind::NotFound;
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::{Disk, is_damage};
use tallow_protocol::Position;
use tallow_protocol::message::peer::LogEntry;

/// How many segments may be in memory or on their way there.
const SEGMENTS_MAX: usize = 4;
/// How long a segment stays unread before it makes room for another that is wanted.
const CROWDED_LIFE: Duration = Duration::from_millis(100);
/// How long it stays unread otherwise.
const LIFE: Duration = Duration::from_secs(2);
/// How long reads of a segment fail, for no fault of the file, before nobody waits for it any more.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct History {
    cached: Vec<Cached>,
    loading: BTreeSet<u64>,
    /// Raft reads through a shared reference, so a miss is noted in a cell.
    wanted: RefCell<BTreeSet<u64>>,
    damaged: BTreeSet<u64>,
    /// The segments whose last read was in doubt, with the times of the first such read and of the last.
    doubts: BTreeMap<u64, (Duration, Duration)>,
}

#[derive(Debug)]
struct Cached {
    loaded: Loaded,
    was_read: Cell<bool>,
    read_at: Duration,
}

impl History {
    pub fn get(&self, sequence: u64) -> Option<&Loaded> {
        let Some(cached) = self.cached.iter().find(|cached| cached.loaded.sequence == sequence) else {
            self.wanted.borrow_mut().insert(sequence);
            return None;
        };
        cached.was_read.set(true);
        Some(&cached.loaded)
    }

    pub fn is_damaged(&self, sequence: u64) -> bool {
        self.damaged.contains(&sequence)
    }

    /// Whether it is damaged, or has been unreadable for some time. Only damage is for good.
    pub fn is_unreadable(&self, sequence: u64) -> bool {
        self.is_damaged(sequence) || self.doubts.get(&sequence).is_some_and(|(first, last)| *last >= *first + PATIENCE)
    }

    pub fn start_loads(&mut self, cx: &mut Context, load: impl Fn(u64) -> Option<Load>) {
        // Readers have gone elsewhere, so nothing else would show that it can be read again.
        self.wanted.get_mut().extend(self.doubts.keys().next_back());
        let wanted = &self.wanted.take() - &self.loading;
        let is_crowded = wanted.len() + self.loading.len() + self.cached.len() > SEGMENTS_MAX;
        self.cached.retain_mut(|cached| {
            if cached.was_read.take() && !cached.loaded.is_in_doubt {
                cached.read_at = cx.now;
            }
            cx.now < cached.read_at + if is_crowded { CROWDED_LIFE } else { LIFE }
        });
        let room = SEGMENTS_MAX - self.cached.len() - self.loading.len();
        let is_cached = |sequence: &u64| self.cached.iter().any(|cached| cached.loaded.sequence == *sequence);
        for load in wanted.into_iter().filter(|sequence| !is_cached(sequence)).filter_map(load).take(room) {
            self.loading.insert(load.segment.sequence);
            cx.spawn(Job(Work::Load(load)));
        }
    }

    /// A segment that was trimmed during its load may have been recycled under it, so that result is dropped.
    pub fn insert(&mut self, loaded: Loaded, is_held: bool, sequence_min: u64, now: Duration) {
        self.loading.remove(&loaded.sequence);
        self.damaged = self.damaged.split_off(&sequence_min);
        self.doubts = self.doubts.split_off(&sequence_min);
        let first = self.doubts.remove(&loaded.sequence).map_or(now, |(first, _)| first);
        if is_held {
            self.doubts.extend(loaded.is_in_doubt.then_some((loaded.sequence, (first, now))));
            if !loaded.is_whole && !loaded.is_in_doubt && self.damaged.insert(loaded.sequence) {
                tracing::error!(file = Segment::name(loaded.sequence), "an old log file is damaged");
            }
            self.cached.push(Cached { loaded, was_read: Cell::new(false), read_at: now });
        }
    }
}

/// The job of reading one segment.
#[derive(Debug)]
pub(crate) struct Load {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) segment: Segment,
    pub(super) through: Position,
    pub(super) terms: Terms,
}

/// What could be read of a segment. Damage loses only the frames that it hits.
#[derive(Debug)]
pub(crate) struct Loaded {
    pub(super) sequence: u64,
    pub(super) state: Option<Bytes>,
    entries: BTreeMap<Position, LogEntry>,
    pub(super) is_whole: bool,
    /// Whether the read failed for a reason that says nothing of the file, such as a lack of descriptors. It is soon read again.
    is_in_doubt: bool,
}

impl Loaded {
    pub(super) fn entry(&self, position: Position) -> Option<&LogEntry> {
        self.entries.get(&position)
    }
}

impl Load {
    pub fn run(self) -> Loaded {
        let Segment { sequence, after, .. } = self.segment;
        let scan = self.scan();
        let is_in_doubt = matches!(&scan, Err(Error::Disk(error)) if !is_damage(error) && error.kind() != NotFound);
        let scan = scan.unwrap_or_else(|error| {
            tracing::error!(file = Segment::name(sequence), %error, "cannot read an old log file");
            frame::Scan::default()
        });
        let (mut state, mut entries) = (None, BTreeMap::new());
        for (frame, _) in scan.frames {
            state = state.or(frame.checkpoint.map(|checkpoint| checkpoint.state));
            // A position and a term name one entry, which weeds out those that a later leader overwrote.
            let is_committed = |(position, entry): &(Position, LogEntry)| {
                (after + 1..=self.through).contains(position) && self.terms.at(*position) == Some(entry.term)
            };
            entries.extend((frame.after + 1..).zip(frame.entries).filter(is_committed));
        }
        let is_whole = state.is_some() && entries.len() as u64 == self.through - after;
        Loaded { sequence, state, entries, is_whole, is_in_doubt }
    }

    fn scan(&self) -> Result<frame::Scan, Error> {
        let bytes = self.disk.open(&Segment::name(self.segment.sequence))?.salvage(u64::MAX)?.bytes;
        frame::scan(&bytes, self.segment.sequence, Some(self.segment.salt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_disk::SimDisk;
    use tallow_protocol::message::peer::LogId;

    /// salvage-4
    #[test]
    fn a_read_that_fails_for_no_fault_of_the_file_is_not_remembered_as_damage() {
        let is_damaged = |disk| {
            let (segment, terms) =
                (Segment { sequence: 1, salt: 0, after: 0, bytes: 0 }, Terms(vec![LogId::default()]));
            let mut history = History::default();
            history.insert(Load { disk, segment, through: 1, terms }.run(), true, 0, Duration::ZERO);
            history.is_damaged(1)
        };
        let disk = SimDisk::new(1);
        let failing = disk.mount();
        disk.kill();
        assert!(!is_damaged(failing));
        assert!(is_damaged(disk.mount()), "a file that is missing is damage");
    }
}
