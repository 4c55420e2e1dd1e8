//! One recount, a step at a time, so that merges and copies get their turn on the same threads.

use super::compare::{Comparison, Finding};
use crate::Context;
use crate::job::{Scan, Work};
use crate::replica::Replica;
use std::time::Duration;
use tallow_protocol::message::store_admin::{RangeCount, Recount, RecountState};
use tallow_protocol::{Mark, Position, SlotSet, Slots};
use tallow_runs::{Cursor, Damage, Snapshot, Tally};

/// How many jobs may be counting while an operator waits. A periodic comparison takes one.
const AUDIT_JOBS_MAX: usize = 4;
/// How many chunks one job counts. Each job waits its turn behind merges that are hundreds of chunks long, and only a
/// copy needs small steps, because its rows must fit in a message.
const CHUNKS_PER_JOB: usize = 16;

struct Part {
    slots: Slots,
    /// What its summary said, if it had one.
    expected: Option<RangeCount>,
    tally: Tally,
    /// The stretches that are left, each with where to go on. There is more than one only after damage.
    unread: Vec<(Slots, Cursor)>,
    /// Whether a job is reading the last of those.
    is_reading: bool,
    /// A damaged range gives no count. It is still read to its end, so that one repair covers all of its damage.
    is_damaged: bool,
}

pub(super) struct Count {
    pub(super) mark: Mark,
    position: Position,
    /// Released once every part is counted.
    snapshot: Option<Snapshot>,
    /// The ranges that the store owned completely. A damaged one is dropped once it has been read.
    parts: Vec<Part>,
    rows_expected: u64,
    /// Whether to count yet.
    pub(super) wanted: bool,
    /// When an unfinished audit is dropped. A periodic comparison never is.
    pub(super) expires_at: Option<Duration>,
    /// Present until the comparison with the other replicas is over.
    pub(super) comparison: Option<Comparison>,
}

impl Count {
    pub(super) fn new(replica: &mut Replica, expires_at: Option<Duration>) -> Self {
        let (frozen, me, usage) = (replica.freeze(), replica.id(), replica.engine.usage());
        let (ranges, countable) = (replica.view().placement.ranges.iter(), replica.countable());
        let ranges = ranges.filter(|range| range.replicas.contains(&me) && countable.covers(range.slots));
        let part = |slots| Part {
            slots,
            expected: replica.summary(slots),
            tally: Tally::default(),
            unread: vec![(slots, Cursor::START)],
            is_reading: false,
            is_damaged: false,
        };
        let parts: Vec<Part> = ranges.clone().map(|range| part(range.slots)).collect();
        let comparison = Some(Comparison::new(ranges.flat_map(|range| &range.replicas).filter(|id| **id != me)));
        let (position, time) = (replica.position(), replica.view().time);
        parts.iter().for_each(|part| replica.summaries().begin(part.slots, position, time));
        Self {
            mark: replica.head(),
            position,
            snapshot: (!parts.is_empty()).then_some(frozen.snapshot),
            parts,
            rows_expected: usage.records + usage.tombstones,
            wanted: expires_at.is_none(),
            expires_at,
            comparison,
        }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.snapshot.is_none()
    }

    pub(super) fn spawn(&mut self, chunk_bytes: usize, jobs: &mut usize, cx: &mut Context) {
        let Some(snapshot) = self.snapshot.as_ref().filter(|_| self.wanted) else { return };
        let bytes_max = chunk_bytes * CHUNKS_PER_JOB;
        let jobs_max = if self.expires_at.is_some() { AUDIT_JOBS_MAX } else { 1 };
        for part in &mut self.parts {
            if let Some(&(slots, cursor)) = part.unread.last()
                && !part.is_reading
                && *jobs < jobs_max
            {
                let scan = Scan { snapshot: snapshot.clone(), slots, cursor, bytes_max };
                cx.spawn(Work::Count { position: self.position, scan }.into());
                part.is_reading = true;
                *jobs += 1;
            }
        }
    }

    /// Takes in a job's tally and where the next begins, or the damage that stopped it.
    pub(super) fn add(&mut self, slots: Slots, chunk: Result<(Tally, Option<Cursor>), Damage>) {
        let Some(part) = self.parts.iter_mut().find(|part| part.slots.overlap(slots).is_some()) else { return };
        let Some((_, cursor)) = part.unread.pop() else { return };
        part.is_reading = false;
        match chunk {
            Ok((tally, next)) => {
                part.tally.absorb(&tally);
                part.unread.extend(next.map(|next| (slots, next)));
            }
            Err(damage) => {
                part.is_damaged = true;
                let rest = SlotSet::from(slots).without(&damage.slots.into());
                part.unread.extend(rest.stretches().iter().filter(|it| **it != slots).map(|it| (*it, cursor)));
            }
        }
        self.parts.retain(|part| !(part.is_damaged && part.unread.is_empty()));
        if self.parts.iter().all(|part| part.unread.is_empty()) {
            self.snapshot = None;
        }
    }

    /// The tally of a part that is done, and whether its summary was right.
    pub(super) fn counted(&self, slots: Slots) -> Option<(&Tally, bool)> {
        let part = self.parts.iter().find(|part| part.slots == slots && part.unread.is_empty())?;
        Some((&part.tally, part.expected.as_ref().is_none_or(|it| it.agrees_with(&part.tally.of_range(slots)))))
    }

    /// The summaries, if every part has one and the count has more than this to read.
    pub(super) fn summaries(&self, rows_max: u64) -> Option<Vec<RangeCount>> {
        let is_long = !self.is_finished() && self.rows_expected > rows_max;
        is_long
            .then(|| self.parts.iter().filter(|part| !part.is_damaged).map(|part| part.expected.clone()).collect())?
    }

    pub(super) fn state(&self) -> RecountState {
        if self.is_finished() {
            return RecountState::Counted(self.ranges());
        }
        let counted = self.parts.iter().map(|part| part.tally.rows()).sum();
        RecountState::Counting { counted, expected: self.rows_expected.max(counted) }
    }

    fn ranges(&self) -> Vec<RangeCount> {
        self.parts.iter().map(|part| part.tally.of_range(part.slots)).collect()
    }

    /// Once counted, gathers the other replicas' counts. Returns what they show, once.
    pub(super) fn compare(&mut self, position: Position, cx: &mut Context) -> Vec<(Slots, Finding)> {
        let (finished, question) = (
            self.is_finished(),
            Recount {
                generation: self.mark.generation(),
                position,
                hash: Some(self.mark.hash),
                takes_summaries: false,
            },
        );
        let Some(comparison) = self.comparison.take_if(|comparison| finished && comparison.gather(question, cx)) else {
            return Vec::new();
        };
        self.ranges().iter().filter_map(|own| Some((own.slots, comparison.judge(own)?))).collect()
    }
}
