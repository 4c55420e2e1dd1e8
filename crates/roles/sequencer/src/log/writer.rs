//! Brings the files up to the log in memory.
//!
//! One write is under way at a time. Appending and replicating go on meanwhile, and all that has gathered becomes
//! the next frame, so batches grow with the load and nothing ever waits for one to fill. A write is one
//! sync, even when it begins a segment, so that a slow disk costs a commit two syncs at most.

use super::frame::{Checkpoint, Frame, FrameEnd, Promises, Segment};
use super::marker::{Marker, Note, Trust};
use super::spare::{SPARE, Spare, Spares};
use super::{Log, Room};
use crate::state::State;
use crate::{Error, encode};
use std::sync::Arc;
use tallow_disk::{Disk, File};
use tallow_protocol::message::peer::LogId;
use tallow_protocol::{NodeId, Position};

/// The name of a new segment until its checkpoint is on disk, when there was no spare.
pub(super) const UNNAMED: &str = "next";
/// A segment grows to this many times its size while no spare is ready, since a new file takes three syncs.
const OVERRUN_FACTOR_MAX: u64 = 3;

#[derive(Debug)]
pub(crate) struct Writer {
    pub disk: Arc<dyn Disk>,
    pub spares: Spares,
    pub(super) node: NodeId,
    pub(super) segment_bytes: u64,
    pub(super) marker: Marker,
    /// `None` while a job has it.
    pub(super) tail: Option<Tail>,
    /// What the files and the marker say, or will once the write under way ends.
    pub(super) written: (Promises, Trust),
    /// What the marker said when the last write ended.
    pub noted: Trust,
}

/// The end of the newest segment.
#[derive(Debug)]
pub(crate) struct Tail {
    file: Arc<dyn File>,
    sequence: u64,
    end: FrameEnd,
    /// Where the first frame ends.
    checkpoint_bytes: u64,
    was_spare: bool,
    buffer: Vec<u8>,
}

impl Writer {
    pub fn is_busy(&self) -> bool {
        self.tail.is_none()
    }

    /// Whether there is something that no write has taken on yet.
    pub fn is_behind(&self, log: &Log, promised: &(Promises, Trust)) -> bool {
        log.replaced || log.written < log.last().position || self.written != *promised
    }

    /// Whether the segments that a snapshot replaced are no longer needed for a restart.
    pub fn is_settled(&self, log: &Log) -> bool {
        log.segments.back().is_some_and(|segment| segment.sequence == log.sequence_durable)
    }

    /// Starts a write of all that is unwritten. It must not be [busy](Self::is_busy).
    ///
    /// `trust` is what the marker may say afterwards.
    pub fn start(
        &mut self,
        log: &mut Log,
        state: &State,
        (promises, trust): (Promises, Trust),
        random: &mut fastrand::Rng,
    ) -> Write {
        let tail = self.tail.take().expect("one write at a time");
        let step = if log.replaced || log.next_checkpoint.is_some() {
            Step::Roll(self.roll(log, state, promises.clone(), tail.sequence + 1, random))
        } else {
            let size = tail.end.offset + log.unwritten_bytes as u64;
            if let Some(current) = log.segments.back_mut() {
                self.spares.note_growth(size.saturating_sub(current.bytes));
                current.bytes = current.bytes.max(size);
            }
            // A segment must hold every entry up to the next one's checkpoint, and this frame sees to that.
            log.next_checkpoint = self.is_full(&tail, size).then(|| (state.position(), encode(state).into()));
            Step::Append(log.frame(log.written, promises.clone(), state.position()))
        };
        let reach = log.last().max(promises.lost.unwrap_or_default());
        let revokes = trust < self.written.1;
        (log.written, log.unwritten_bytes, self.written) = (log.last().position, 0, (promises, trust));
        let note = Note { synced: tail.end, reach, trust };
        Write { marker: self.marker.clone(), tail, step, note, revokes }
    }

    /// Whether a segment of this size should be followed by another.
    fn is_full(&self, tail: &Tail, size: u64) -> bool {
        let full = self.segment_bytes.max(2 * tail.checkpoint_bytes);
        match self.spares.spare {
            Spare::Ready => size >= full || !tail.was_spare,
            // No spare is coming, and the segment that is being written cannot be trimmed.
            Spare::None if self.spares.room() >= Room::Short => size >= full,
            Spare::None | Spare::Taken => size >= OVERRUN_FACTOR_MAX * full,
        }
    }

    /// Begins a segment in memory, with a checkpoint and the entries after it.
    pub(super) fn roll(
        &mut self,
        log: &mut Log,
        state: &State,
        promises: Promises,
        sequence: u64,
        random: &mut fastrand::Rng,
    ) -> Roll {
        let after = if std::mem::take(&mut log.replaced) {
            self.spares.strays.extend(log.segments.drain(..).map(|segment| segment.sequence));
            log.hot_after
        } else {
            log.evict_through(log.segments.back().map_or(0, |segment| segment.after));
            let (after, encoded) =
                log.next_checkpoint.take().unwrap_or_else(|| (state.position(), encode(state).into()));
            log.checkpoint = encoded;
            after
        };
        let takes_spare = self.spares.spare == Spare::Ready;
        if takes_spare {
            self.spares.spare = Spare::Taken;
        }
        let bytes = if takes_spare { self.segment_bytes } else { 1 };
        let segment = Segment { sequence, salt: random.u64(1..), after, bytes };
        log.segments.push_back(segment);
        let checkpoint = Checkpoint {
            node: self.node,
            predecessor: FrameEnd::default(),
            state: log.checkpoint.clone(),
            terms: log.terms.0.clone(),
            segments: log.segments.iter().copied().collect(),
            former: log.former.clone(),
        };
        let frame = Frame { checkpoint: Some(checkpoint), ..log.frame(after, promises, state.position()) };
        Roll { disk: self.disk.clone(), segment, takes_spare, frame }
    }

    pub fn handle_written(&mut self, tail: Tail, log: &mut Log) {
        log.sequence_durable = tail.sequence;
        self.noted = self.written.1;
        if let Some(current) = log.segments.back_mut() {
            self.spares.note_growth(tail.end.offset.saturating_sub(current.bytes));
            current.bytes = current.bytes.max(tail.end.offset);
        }
        if self.spares.spare == Spare::Taken {
            self.spares.spare = Spare::None;
        }
        self.tail = Some(tail);
    }
}

impl Log {
    fn frame(&self, after: Position, promises: Promises, committed: Position) -> Frame {
        Frame { checkpoint: None, promises, committed, after, entries: self.entries_after(after).cloned().collect() }
    }
}

/// The job of adding a frame, which may be the first of a segment.
#[derive(Debug)]
pub(crate) struct Write {
    marker: Marker,
    tail: Tail,
    step: Step,
    note: Note,
    /// Whether the marker has vouched for the disk until now, and no longer may.
    revokes: bool,
}

#[derive(Debug)]
enum Step {
    Append(Frame),
    Roll(Roll),
}

impl Write {
    pub fn run(self) -> Result<Tail, Error> {
        let Self { marker, mut tail, step, note, revokes } = self;
        if revokes {
            // The frame records a higher incarnation, and a marker also vouches for the frame after the one that it names.
            marker.write(Note { reach: LogId::default(), ..note })?;
        }
        match step {
            Step::Append(frame) => tail.append(&frame, note.reach)?,
            Step::Roll(roll) => tail = roll.run(tail.end, note.reach)?,
        }
        tail.file.keep_name()?;
        marker.write(Note { synced: tail.end, ..note })?;
        Ok(tail)
    }
}

/// The work of beginning a segment.
#[derive(Debug)]
pub(super) struct Roll {
    pub disk: Arc<dyn Disk>,
    pub segment: Segment,
    pub takes_spare: bool,
    pub frame: Frame,
}

impl Roll {
    pub fn run(mut self, predecessor: FrameEnd, reach: LogId) -> Result<Tail, Error> {
        self.frame.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.predecessor = predecessor);
        Tail::begin(&*self.disk, self.segment, self.takes_spare, &self.frame, reach)
    }
}

impl Tail {
    /// The file gets its name only once its first frame is synced, so a bad first frame is never merely torn.
    ///
    /// A spare's new name is not synced here, since a start also finds the segment under the old one. Every later change
    /// of a name waits for that sync.
    pub(super) fn begin(
        disk: &dyn Disk,
        Segment { sequence, salt, .. }: Segment,
        was_spare: bool,
        first: &Frame,
        reach: LogId,
    ) -> Result<Self, Error> {
        let file = if was_spare { disk.open(SPARE)? } else { disk.create(UNNAMED)? };
        let end = FrameEnd { salt, offset: 0 };
        let mut tail = Self { file, sequence, end, checkpoint_bytes: 0, was_spare, buffer: Vec::new() };
        tail.append(first, reach)?;
        tail.checkpoint_bytes = tail.end.offset;
        if was_spare {
            disk.rename(SPARE, &Segment::name(sequence))?;
        } else {
            disk.sync_names()?;
            disk.rename(UNNAMED, &Segment::name(sequence))?;
            disk.sync_names()?;
        }
        // A handle keeps only the name under which it was opened.
        Ok(Self { file: disk.open(&Segment::name(sequence))?, ..tail })
    }

    pub(super) fn end(&self) -> FrameEnd {
        self.end
    }

    fn append(&mut self, frame: &Frame, reach: LogId) -> Result<(), Error> {
        frame.encode(self.sequence, self.end, reach, &mut self.buffer);
        self.file.write_at(&self.buffer, self.end.offset)?;
        self.file.sync()?;
        self.end.offset += self.buffer.len() as u64;
        Ok(())
    }
}
