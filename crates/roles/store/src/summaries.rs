//! What each range adds up to, without reading it: its last recount, and the records that the log has brought since.
//!
//! Each recount checks the summary and takes its place, so none is older than the last daily comparison. A range that gets
//! records in any other way has first stopped being complete, and with that it loses its summary.

use borsh::{BorshDeserialize, BorshSerialize};
use tallow_protocol::message::store_admin::RangeCount;
use tallow_protocol::{Key, Position, RecordRef, SlotSet, Slots, Timestamp, View};
use tallow_runs::{Engine, Scratch, Tally};

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summaries {
    /// At most one for each range.
    checked: Vec<Summary>,
    /// One for each range of each recount that is under way. It has only the records that came later.
    #[borsh(skip)]
    awaited: Vec<Summary>,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Summary {
    slots: Slots,
    /// The position and the log time of its recount.
    position: Position,
    time: Timestamp,
    tally: Tally,
}

impl Summaries {
    /// Takes in a record from the log.
    #[inline]
    pub(crate) fn add(&mut self, record: RecordRef, scratch: &mut Scratch) {
        let all = self.checked.iter_mut().chain(&mut self.awaited);
        all.filter(|summary| summary.slots.contains(&Key(*record.key)))
            .for_each(|summary| summary.tally.add_record(record, scratch));
    }

    /// Drops those that are not of a complete range.
    pub(crate) fn keep_within(&mut self, complete: &SlotSet, view: &View) {
        let is_range = |slots| view.placement.ranges.iter().any(|range| range.slots == slots);
        for summaries in [&mut self.checked, &mut self.awaited] {
            summaries.retain(|summary| complete.covers(summary.slots) && is_range(summary.slots));
        }
    }

    /// Starts to add up what a recount that begins now will not see.
    pub(crate) fn begin(&mut self, slots: Slots, position: Position, time: Timestamp) {
        self.awaited.push(Summary { slots, position, time, tally: Tally::default() });
    }

    /// Takes in a finished recount.
    pub(crate) fn finish(&mut self, slots: Slots, position: Position, counted: &Tally) {
        let awaited = self.awaited.extract_if(.., |it| it.slots == slots && it.position <= position);
        let Some(mut summary) = awaited.last().filter(|summary| summary.position == position) else { return };
        summary.tally.absorb(counted);
        self.checked.retain(|old| old.slots != slots);
        self.checked.push(summary);
    }

    /// Stops waiting for the recounts that have been given up.
    pub(crate) fn await_only(&mut self, is_under_way: impl Fn(Position) -> bool) {
        self.awaited.retain(|summary| is_under_way(summary.position));
    }

    /// What a recount of the range should show now.
    pub(crate) fn of(&self, slots: Slots, engine: &Engine) -> Option<RangeCount> {
        let summary = self.checked.iter().find(|summary| summary.slots == slots)?;
        let mut tally = summary.tally.clone();
        // Two serials may share a tombstone, so only a recount can count those of an epoch that has been archived since.
        let has_new_tombstones = tally.forget(|epoch| engine.is_archived(epoch));
        let count = tally.of_range(slots);
        let tombstone_digest = count.tombstone_digest.filter(|_| !has_new_tombstones);
        Some(RangeCount { tombstone_digest, checked_at: Some(summary.time), ..count })
    }
}
