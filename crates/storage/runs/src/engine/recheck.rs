//! Reading damaged blocks again. A read can fail for a moment, and a sound record must not be given up for that.

use super::Engine;
use super::epoch_tables::Owned;
use super::task::Work;
use crate::Damage;
use crate::format::Run;
use std::sync::Arc;
use tallow_disk::Disk;

/// How many stretches one task reads. A bad sector can take seconds to fail.
const STRETCHES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Rechecks {
    is_due: bool,
    /// Present while a task is out, with whether its result still counts.
    counts: Option<bool>,
    /// Where in the list of damage the next task starts.
    turn: usize,
}

/// Damage that is gone, with the run opened anew if it had lost its file or its index.
pub(super) type Healed = (Damage, Option<Run>);

impl Rechecks {
    /// Ignores the task that is out, and starts none until the owner asks again.
    pub fn call_off(&mut self) {
        (self.is_due, self.counts) = (false, self.counts.and(Some(false)));
    }
}

impl Engine {
    /// Has some of the damage read again, and forgotten if it passes. No pooling import may be under way, since that takes
    /// other records for the keys that it could not read.
    pub fn recheck(&mut self) {
        self.rechecks.is_due = true;
    }

    pub(super) fn next_recheck(&mut self) -> Option<Work> {
        if self.rechecks.counts.is_some() || !std::mem::take(&mut self.rechecks.is_due) {
            return None;
        }
        let all = self.damage.iter().chain(&self.withdrawn_damage);
        let start = if self.rechecks.turn < all.clone().count() { self.rechecks.turn } else { 0 };
        let with_run = |damage: &Damage| Some((self.epoch_tables.run(damage.run)?.clone(), *damage));
        let stretches = Vec::from_iter(all.skip(start).take(STRETCHES_MAX).filter_map(with_run));
        (self.rechecks.turn, self.rechecks.counts) = (start + STRETCHES_MAX, (!stretches.is_empty()).then_some(true));
        self.rechecks.counts.map(|_| Work::Recheck(stretches))
    }

    pub(super) fn finish_recheck(&mut self, healed: Vec<Healed>) {
        if self.rechecks.counts.take() != Some(true) || healed.is_empty() {
            return;
        }
        // The disk is well again, so the rest need not wait.
        self.rechecks.turn = self.rechecks.turn.saturating_sub(healed.len());
        (self.rechecks.is_due, self.upkeep.is_stale) = (true, true);
        for (damage, reopened) in healed {
            reopened.into_iter().for_each(|run| self.epoch_tables.replace_run(Arc::new(run)));
            self.damage.retain(|it| *it != damage);
            self.withdrawn_damage.retain(|it| *it != damage);
        }
    }
}

/// Reads one damaged stretch. It blocks.
pub(super) fn recheck(disk: &dyn Disk, Owned { run, filter }: &Owned, damage: Damage) -> Option<Healed> {
    let reopened = run.loss().map(|_| Run::open(disk, run.summary, run.census.clone())).transpose().ok()?;
    reopened.as_ref().unwrap_or(run).is_sound_in(damage.slots, filter.as_deref()).then_some((damage, reopened))
}
