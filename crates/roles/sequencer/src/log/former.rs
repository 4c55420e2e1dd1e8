//! [Former logs](FormerLog): the segments that a recovery or a snapshot has replaced, kept for a later recovery.
//!
//! Raft and the feed never see them. Their files keep their names, and each checkpoint lists them.

use super::history::{Load, Loaded};
use super::terms::Terms;
use super::{Log, Segment, Spares};
use crate::packed::unpack;
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::Arc;
use tallow_disk::Disk;
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::message::recover::{FormerLog, Parcel};
use tallow_protocol::{EncodedWrite, Generation, Key, MergeJob, Position, Records, Slots};

/// About how many bytes of records a parcel has.
pub(super) const PARCEL_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Former {
    pub held: FormerLog,
    pub segments: Vec<Segment>,
    pub terms: Vec<LogId>,
}

impl Former {
    /// Each segment, with the position of its last entry.
    fn spans(&self) -> impl Iterator<Item = (Segment, Position)> {
        let ends = self.segments.iter().skip(1).map(|next| next.after).chain([self.held.history.head().position]);
        self.segments.iter().copied().zip(ends)
    }

    pub fn loads(&self, disk: &Arc<dyn Disk>) -> impl Iterator<Item = Load> {
        self.spans().map(|(segment, through)| Load {
            disk: disk.clone(),
            segment,
            through,
            terms: Terms(self.terms.clone()),
        })
    }

    /// Stops offering the entries up to the last of the segments that are lost.
    pub fn do_without(&mut self, is_lost: impl Fn(u64) -> bool) {
        let lost = self.spans().filter(|(segment, through)| is_lost(segment.sequence) && segment.after < *through);
        if let Some(last) = lost.map(|(_, through)| through).max().filter(|last| *last > self.held.after_min) {
            (self.held.after_min, self.held.records_after) = (last, last);
        }
    }
}

impl Log {
    pub fn former(&self) -> Vec<FormerLog> {
        self.former.iter().map(|former| former.held.clone()).collect()
    }

    /// Deletes the former logs whose records two zones have, now that they have saved a generation up to this position.
    pub fn release_former(&mut self, saved: (Generation, Position), spares: &mut Spares) {
        let is_saved = |former: &mut Former| {
            let head = former.held.history.head();
            saved.1 > 0 && saved >= (head.generation(), head.position)
        };
        let segments = self.former.extract_if(.., is_saved).flat_map(|former| former.segments);
        spares.strays.extend(segments.map(|segment| segment.sequence));
    }

    /// The segment in which the part of a former log's merge job starts, and the positions after and through which to read it.
    pub(super) fn find_former(&self, merge_job: &MergeJob, cursor: &[u8]) -> Option<(u64, Position, Position)> {
        let after = if cursor.is_empty() { merge_job.after?.position } else { borsh::from_slice(cursor).ok()? };
        let former =
            self.former.iter().find(|it| it.held.history.head() == merge_job.head && it.held.after_min <= after)?;
        former.spans().find(|(_, through)| after < *through).map(|(it, through)| (it.sequence, after, through))
    }

    /// Part of a former log's merge job. There is none while its segment is being loaded.
    pub fn read_former(&self, merge_job: &MergeJob, cursor: &[u8]) -> Option<Parcel> {
        let (sequence, after, through) = self.find_former(merge_job, cursor)?;
        self.history.get(sequence)?.parcel(merge_job, after, through)
    }
}

impl Loaded {
    /// There is none if an entry is missing.
    pub(super) fn parcel(&self, merge_job: &MergeJob, mut position: Position, through: Position) -> Option<Parcel> {
        let mut records = Records::default();
        while position < through && records.bytes() < PARCEL_BYTES {
            position += 1;
            add_records(position, self.entry(position)?, merge_job.slots, &mut records)?;
        }
        let next = (position < merge_job.head.position).then(|| crate::encode(&position).into());
        Some(Parcel { records, next, ..Parcel::default() })
    }
}

/// Adds what an entry wrote in some slots.
pub(super) fn add_records(position: Position, entry: &LogEntry, slots: Slots, records: &mut Records) -> Option<()> {
    let Payload::Entry(bytes) = &entry.payload else { return Some(()) };
    let keep = |write: &EncodedWrite| {
        if slots.contains(&Key(*write.key)) {
            records.push_encoded(write);
        }
    };
    unpack(position, bytes, keep).ok().map(drop)
}
