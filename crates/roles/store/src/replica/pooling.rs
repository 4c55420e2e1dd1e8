//! What it [pools](tallow_protocol::Pooled) from others, and what it gives them.

use super::{Frozen, Replica};
use std::time::Duration;
use tallow_protocol::message::recover::{RecordHoldings, Seal};
use tallow_protocol::{Bequest, Generation, Mark, MergeJob, NUMBERED, Record, SlotSet, Summary};
use tallow_runs::Import;

impl Replica {
    /// What it tells a recovery.
    pub(crate) fn holdings(&self) -> RecordHoldings {
        let summary = Summary { history: self.note.history.clone(), ledger: self.note.ledger.clone() };
        // A recovery also reads the records that it withdrew when the log no longer reached it.
        let withdrawn =
            if self.note.has_foreign_withdrawn { SlotSet::default() } else { self.engine.damaged_withdrawn() };
        let (complete, unrestored) = match self.note.ledger.restoring {
            Some(_) => (SlotSet::default(), self.intact.clone()),
            None => (self.intact.clone(), SlotSet::default()),
        };
        RecordHoldings {
            unrestored,
            written: self.note.written,
            has_books: self.has_books(),
            damaged: self.damaged.union(&withdrawn),
            touched: self.engine.held().clone(),
            withdrawn: self.engine.withdrawn(),
            has_foreign_withdrawn: self.note.has_foreign_withdrawn,
            pooled: self.note.pooled.clone(),
            records: self.engine.usage().records,
            sealed: self.note.sealed,
            has_outgrown_seal: self.note.has_outgrown_seal,
            refused: self.view().registry.access.revoked.clone(),
            ..RecordHoldings::new(summary, complete)
        }
    }

    /// All that it can read, complete or not.
    pub(crate) fn freeze_remains(&self) -> Frozen {
        let snapshot = self.engine.remains(&NUMBERED, !self.note.has_foreign_withdrawn);
        Frozen { head: self.head(), complete: self.intact.clone(), snapshot }
    }

    /// Takes note of how long it has had damage.
    pub(crate) fn age_damage(&mut self, now: Duration, patience: Duration) {
        let since = self.damaged_since.map_or(now, |(since, _)| since);
        self.damaged_since = self.engine.has_damage().then_some((since, now >= since + patience));
    }

    /// Whether its damage is so new that its disk may only have failed for a moment. A recovery must not go by it yet.
    pub(crate) fn doubts_damage(&self) -> bool {
        self.engine.has_damage() && self.damaged_since.is_none_or(|(_, is_believed)| !is_believed)
    }

    /// Whether its records may be ahead of its position. It then serves nothing, and takes records only from merge jobs.
    pub(crate) fn has_pooled(&self) -> bool {
        self.note.pooled.is_some()
    }

    /// Notes that it may take these merge jobs. None may be imported until that is saved.
    pub(crate) fn expect_merge_jobs(&mut self, merge_jobs: &[MergeJob], bequest: Bequest) {
        let mut pooled = self.note.pooled.clone().unwrap_or_default();
        pooled.slots = pooled.slots.union(&merge_jobs.iter().map(|merge_job| merge_job.slots).collect());
        pooled.origins.extend(merge_jobs.iter().flat_map(|merge_job| &merge_job.origins));
        pooled.bequest = bequest;
        // The recovery that sealed it did not know of these records.
        if self.note.pooled.as_ref() != Some(&pooled) || self.note.sealed != Generation::default() {
            (self.note.pooled, self.note.sealed) = (Some(pooled), Generation::default());
            self.retain();
            self.derive();
            self.save_soon();
        }
    }

    pub(crate) fn begin_pooling(&mut self, merge_job: &MergeJob) -> Import {
        let is_expected = self.note.pooled.as_ref().is_some_and(|pooled| pooled.slots.covers(merge_job.slots));
        assert!(is_expected && self.is_saved(), "a store saves that it pools before it does");
        self.disown_damaged(&merge_job.slots.into());
        self.engine.begin_pooling(merge_job.slots, &NUMBERED, if merge_job.with_feeds { &[] } else { &NUMBERED })
    }

    /// Must come before damage in these slots is deleted, since after that nothing would show that records are missing.
    fn disown_damaged(&mut self, slots: &SlotSet) {
        let damaged = self.damaged.intersection(slots);
        self.note.held = self.note.held.without(&damaged);
        self.forget_missed(&damaged);
    }

    pub(crate) fn pool(&mut self, import: Import) {
        self.engine.pool(import);
        self.notice_damage();
        self.save_soon();
    }

    /// Inserts records of a merge job whose keys it lacks, for as long as there is room.
    pub(crate) fn insert_pooled(
        &mut self,
        records: &mut std::vec::IntoIter<Record>,
        now: Duration,
        interval: Duration,
    ) {
        while records.len() > 0 && !self.engine.is_backlogged() {
            while let Some(record) = (!self.engine.wants_checkpoint()).then(|| records.next()).flatten() {
                self.engine.insert(record);
            }
            self.save_at.get_or_insert(now + interval);
            self.save(now, interval);
        }
    }

    pub(crate) fn sealed(&self) -> Generation {
        self.note.sealed
    }

    /// Saves that a recovery has no more need of this disk, or has made it a source.
    pub(crate) fn seal(&mut self, Seal { generation, head, freezes, orphans }: Seal) {
        if generation > self.note.sealed && head == self.head() {
            if freezes && !self.has_pooled() {
                self.expect_merge_jobs(&[], Bequest::default());
            }
            self.disown_damaged(&orphans);
            orphans.stretches().iter().for_each(|slots| self.engine.give_up_damage(*slots, &NUMBERED));
            self.notice_damage();
            (self.note.sealed, self.note.has_outgrown_seal) = (generation, false);
            self.save_soon();
        }
    }

    /// The last entries of the histories whose records it may have in use.
    pub(crate) fn origins(&self) -> impl Iterator<Item = &Mark> {
        self.note.pooled.iter().flat_map(|it| &it.origins).chain([&self.note.written])
    }

    /// Whether that generation's recovery has read all that it has.
    pub(crate) fn is_read_for(&self, generation: Generation) -> bool {
        !self.note.has_outgrown_seal && self.note.sealed == generation
    }

    /// Whether a complete replica that stands there has every record that this store has in use.
    pub(crate) fn is_contained_in(&self, summary: &Summary) -> bool {
        let retention = summary.retention();
        !self.note.has_outgrown_seal && retention.has_read(&self.head(), self.note.sealed)
            || self.origins().all(|mark| retention.has(mark))
    }

    /// Tells the engine which slots to keep. Only the recovery may be giving it those that it pools.
    pub(super) fn retain(&mut self) {
        let pooled = self.note.pooled.as_ref().map_or_else(SlotSet::default, |pooled| pooled.slots.clone());
        self.engine.retain(self.followed.union(&pooled).stretches());
    }
}
