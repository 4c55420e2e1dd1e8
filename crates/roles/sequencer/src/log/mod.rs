//! The log: its entries in memory, and the files that hold them.
//!
//! [`Log`] is what Raft and the feed read, and is always ahead of the disk or level with it. [`Writer`] brings the
//! files up to it, one synced frame at a time. Entries of the newest two segments stay in memory; older ones come
//! back through [`History`].

mod folder;
mod former;
mod frame;
mod history;
mod marker;
mod recover;
mod room;
mod spare;
mod terms;
mod v1;
mod v2;
mod v4;
mod v5;
mod v6;
mod writer;

pub use folder::Backup;
pub(crate) use frame::{Promises, Segment};
pub(crate) use history::{Load, Loaded};
pub(crate) use marker::Trust;
pub use recover::create;
pub(crate) use recover::{Recovered, begin_again, recover};
pub(crate) use room::Room;
pub(crate) use spare::{Spares, Tidied, Tidy};
pub(crate) use writer::{Tail, Write, Writer};

use crate::Context;
use crate::state::State;
use bytes::Bytes;
use former::Former;
use history::History;
use std::collections::VecDeque;
use std::sync::Arc;
use tallow_disk::Disk;
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::message::recover::FormerLog;
use tallow_protocol::{ChainHash, Position};
use terms::Terms;

#[derive(Debug)]
pub(crate) struct Log {
    /// Oldest first. The last is being written.
    segments: VecDeque<Segment>,
    /// Oldest first.
    former: Vec<Former>,
    /// The newest segment whose checkpoint is on disk. Those before it are complete.
    sequence_durable: u64,
    /// The state in the last segment's checkpoint.
    checkpoint: Bytes,
    /// The position and state that the next write begins a segment with, once the last is full.
    next_checkpoint: Option<(Position, Bytes)>,
    terms: Terms,
    /// The entries after `hot_after`.
    hot: VecDeque<LogEntry>,
    hot_after: Position,
    hot_after_hash: ChainHash,
    history: History,
    /// The files agree with memory up to this position, or will once the write under way ends.
    written: Position,
    unwritten_bytes: usize,
    /// A snapshot that has replaced the whole log and is not being written yet.
    replaced: bool,
}

/// Why an entry cannot be read now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Missing {
    /// It is being read from the disk.
    Loading,
    /// It is trimmed or damaged. The entries after this position are not known to be.
    Gone(Position),
}

/// About how many bytes an entry takes, in memory or on the wire.
pub(crate) fn weight(entry: &LogEntry) -> usize {
    64 + if let Payload::Entry(bytes) = &entry.payload { bytes.len() } else { 0 }
}

impl Log {
    /// The entries up to this position are gone.
    pub fn trimmed(&self) -> Position {
        if self.replaced { self.hot_after } else { self.segments[0].after }
    }

    pub fn last(&self) -> LogId {
        let position = self.hot_after + self.hot.len() as u64;
        LogId { term: self.terms.at(position).expect("the last term is never forgotten"), position }
    }

    /// The term of an entry from [`Log::trimmed`] to the last.
    pub fn term(&self, position: Position) -> Option<u64> {
        self.terms.at(position).filter(|_| (self.trimmed()..=self.last().position).contains(&position))
    }

    /// The hash of an entry that is in memory, as all are from the last commit on.
    pub fn hash(&self, position: Position) -> Option<ChainHash> {
        match position.checked_sub(self.hot_after)? {
            0 => Some(self.hot_after_hash),
            count => self.hot.get(count as usize - 1).map(|entry| entry.hash),
        }
    }

    /// The first position of which [`Self::hash`] has the hash.
    pub fn first_hashed(&self) -> Position {
        self.hot_after
    }

    /// The first position for which [`Log::hash`] has an answer.
    pub fn first_hash(&self) -> Position {
        self.hot_after
    }

    /// As far as is known, no entry after this position is lost. A recovery waits for a file that is only unreadable.
    pub fn unbroken_after(&self) -> Position {
        if self.replaced { self.hot_after } else { self.segments[self.first_after(History::is_damaged)].after }
    }

    /// Whether every entry that there has been can be read, as far as is known.
    pub fn is_whole(&self) -> bool {
        self.unbroken_after() == 0 && self.unreadable().next().is_none()
    }

    /// The index of the first segment after the last such one.
    fn first_after(&self, is_such: fn(&History, u64) -> bool) -> usize {
        self.segments.iter().rposition(|segment| is_such(&self.history, segment.sequence)).map_or(0, |index| index + 1)
    }

    /// Moves the log out, and leaves one that holds only `state`.
    pub fn take(&mut self, state: &State) -> Self {
        std::mem::replace(self, Self::starting_at(state, vec![state.id], Vec::new()))
    }

    /// Replaces everything after a position.
    pub fn append(&mut self, after: Position, entries: impl IntoIterator<Item = LogEntry>) {
        assert!((self.hot_after..=self.last().position).contains(&after), "entries follow on from the log");
        for (entry, position) in entries.into_iter().zip(after + 1..) {
            self.hot.truncate((position - 1 - self.hot_after) as usize);
            self.written = self.written.min(position - 1);
            self.terms.push(LogId { term: entry.term, position });
            self.unwritten_bytes += weight(&entry);
            self.hot.push_back(entry);
        }
    }

    /// Replaces the whole log with a snapshot: a state, and its encoding. The files stay as a former log, which `held` describes.
    pub fn replace(&mut self, held: FormerLog, state: &State, encoded: Bytes) {
        if !self.replaced && held.after_min < held.history.head().position {
            self.former.push(Former { held, segments: self.segments.drain(..).collect(), terms: self.terms.0.clone() });
        }
        let id = state.id;
        self.hot.clear();
        self.next_checkpoint = None;
        self.hot_after_hash = state.mark().hash;
        (self.hot_after, self.written, self.unwritten_bytes) = (id.position, id.position, 0);
        (self.terms, self.checkpoint, self.replaced) = (Terms(vec![id]), encoded, true);
    }

    /// The entries after a position that is no older than the last checkpoint.
    pub fn entries_after(&self, position: Position) -> impl Iterator<Item = &LogEntry> {
        self.hot.range((position - self.hot_after) as usize..)
    }

    /// Reads any entry up to the last. If it is on disk only, this asks for it to be loaded.
    pub fn read(&self, position: Position) -> Result<&LogEntry, Missing> {
        if position <= self.trimmed() {
            return Err(Missing::Gone(self.trimmed()));
        }
        if position > self.hot_after {
            return Ok(&self.hot[(position - self.hot_after - 1) as usize]);
        }
        let next = self.segments.partition_point(|segment| segment.after < position);
        let loaded = self.history.get(self.segments[next - 1].sequence).ok_or(Missing::Loading)?;
        loaded.entry(position).ok_or(Missing::Gone(self.segments[next].after))
    }

    /// The oldest state from which the log runs unbroken, or `None` while it is being loaded.
    ///
    /// A follower that starts from it gets all that the stores may still need, which the newest would not give it.
    pub fn snapshot(&self) -> Option<Bytes> {
        let index = self.first_after(History::is_unreadable);
        if self.replaced || index + 1 == self.segments.len() {
            return Some(self.checkpoint.clone());
        }
        self.history.get(self.segments[index].sequence)?.state.clone()
    }

    /// About how much is waiting for its turn to be written.
    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// The size of all segments.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }

    /// The size of the segments that could be dropped without losing any entry after `position`.
    pub fn bytes_through(&self, position: Position) -> u64 {
        self.droppable_through(position).map(|segment| segment.bytes).sum()
    }

    /// Whether a segment that [`Log::bytes_through`] counts is damaged.
    pub fn has_damage_through(&self, position: Position) -> bool {
        self.droppable_through(position).any(|segment| self.history.is_damaged(segment.sequence))
    }

    fn droppable_through(&self, position: Position) -> impl Iterator<Item = &Segment> {
        let pairs = self.segments.iter().zip(self.segments.iter().skip(1));
        let free =
            move |next: &Segment| !self.replaced && next.after <= position && next.sequence <= self.sequence_durable;
        pairs.take_while(move |(_, next)| free(next)).map(|(segment, _)| segment)
    }

    /// Forgets the oldest segment, which [`Log::bytes_through`] must have counted.
    pub fn drop_oldest(&mut self) -> Segment {
        let oldest = self.segments.pop_front().expect("there is always a segment");
        self.evict_through(self.trimmed());
        self.terms.forget_before(self.trimmed());
        oldest
    }

    /// The segments in which a load found entries missing, or that loads keep failing to read.
    pub fn unreadable(&self) -> impl Iterator<Item = String> {
        let sequences = self.segments.iter().map(|segment| segment.sequence);
        sequences.filter(|&sequence| self.history.is_unreadable(sequence)).map(Segment::name)
    }

    /// Those of the former logs too, oldest first.
    fn all_segments(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.former.iter().flat_map(|former| &former.segments).chain(&self.segments)
    }

    /// Asks for the newest old segment that is not among these names. If its load finds it missing too, that is damage.
    pub fn look_for_missing(&self, names: &[String]) {
        let mut old = self.all_segments().rev().skip(1).map(|segment| segment.sequence);
        let missing = old.find(|sequence| names.binary_search(&Segment::name(*sequence)).is_err());
        missing
            .filter(|sequence| !self.history.is_damaged(*sequence))
            .into_iter()
            .for_each(|it| _ = self.history.get(it));
    }

    /// Starts the loads that reads have asked for, and forgets segments that nobody reads any more.
    pub fn start_loads(&mut self, disk: &Arc<dyn Disk>, cx: &mut Context) {
        let (segments, terms) = (&self.segments, &self.terms);
        self.history.start_loads(cx, |sequence| {
            let Some(index) = segments.iter().position(|segment| segment.sequence == sequence) else {
                let mut loads = self.former.iter().flat_map(|former| former.loads(disk));
                return loads.find(|load| load.segment.sequence == sequence && sequence < self.sequence_durable);
            };
            let through = segments.get(index + 1).filter(|next| next.sequence <= self.sequence_durable)?.after;
            Some(Load { disk: disk.clone(), segment: segments[index], through, terms: terms.clone() })
        });
    }

    pub fn handle_loaded(&mut self, loaded: Loaded, cx: &Context) {
        let sequence_min = self.all_segments().next().map_or(0, |segment| segment.sequence);
        let is_held = self.all_segments().any(|segment| segment.sequence == loaded.sequence);
        self.history.insert(loaded, is_held, sequence_min, cx.now);
        self.former.iter_mut().for_each(|former| former.do_without(|sequence| self.history.is_damaged(sequence)));
    }

    fn evict_through(&mut self, position: Position) {
        let evicted = self.hot.drain(..position.saturating_sub(self.hot_after) as usize).next_back();
        self.hot_after_hash = evicted.map_or(self.hot_after_hash, |entry| entry.hash);
        self.hot_after = self.hot_after.max(position);
    }
}
