//! Hands out tasks and takes in their results.

use super::plan::{self, Family, Merge};
use super::shelves::{Owned, Part};
use super::task::{Done, Litter, Outcome, Task, Work};
use super::{Engine, Pending};
use crate::format::{Filter, Manifest, NewRun, RunId};
use crate::rows::Place;
use crate::slots::Stretch;
use crate::{Damage, Error};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use tallow_protocol::{Positions, SlotSet, Slots};

/// With two, small merges go on while a large one runs.
pub(super) const MERGES_MAX: usize = 2;
/// Those run at low priority, and starve on a busy machine. Once stacks are too deep, one more runs at the priority of
/// payments, which will soon be waiting for it.
pub(super) const URGENT_MERGES_MAX: usize = 1;
const FILTER_LOADS_MAX: usize = 4;
/// How many small parts one step of the scrub takes. Each costs a few reads, however little it holds.
const SCRUB_PARTS_MAX: u64 = 64;

/// What is under way, and what is due.
#[derive(Debug, Default)]
pub(super) struct Upkeep {
    /// Whether the runs, stages or damage have changed since merges and filters were last planned.
    pub is_stale: bool,
    /// The depth of the deepest stack that is still growing.
    pub depth: usize,
    pub is_scrub_due: bool,
    pub litter: Litter,
    /// After a failed write, what is on the disk is unknown, so nothing more is written or deleted.
    has_failed: bool,
    is_flushing: bool,
    is_sweeping: bool,
    is_scrubbing: bool,
    pub is_unsaved: bool,
    /// While a manifest is being saved, the runs that it is the first to leave out.
    saving: Option<Vec<Owned>>,
    /// Runs that no durable manifest lists. Each is deleted once nothing reads it.
    unlisted: Vec<Owned>,
    merges: Vec<Merging>,
    loading: Vec<RunId>,
    planned: Vec<Work>,
    /// The run being scrubbed, and its last prefix that is done with.
    scrubbed: Option<(RunId, u64)>,
    /// The first run that is too new for this round of the scrub.
    scrub_end: RunId,
}

/// A merge that is under way.
#[derive(Debug)]
struct Merging {
    /// Whether payments depend on it.
    is_open: bool,
    is_urgent: bool,
    inputs: Vec<RunId>,
    /// The entries that wrote their records.
    written: Positions,
    /// The slots that were emptied since it began. It must not bring their records back, nor take away any that
    /// have been pooled since.
    emptied: SlotSet,
}

impl Upkeep {
    pub fn note_emptied(&mut self, slots: Slots) {
        self.merges.iter_mut().for_each(|merging| merging.emptied = merging.emptied.union(&slots.into()));
    }
}

impl Engine {
    /// Something to run elsewhere. Call it until it has nothing more, at least once after every change.
    ///
    /// Fewer than a dozen tasks are ever out at once.
    pub fn next_task(&mut self) -> Option<Task> {
        if self.upkeep.has_failed {
            return None;
        }
        if std::mem::take(&mut self.upkeep.is_stale) {
            self.plan();
        }
        let work = (self.next_flush().or_else(|| self.next_save()))
            .or_else(|| self.upkeep.planned.pop())
            .or_else(|| self.next_scrub())
            .or_else(|| self.next_sweep())?;
        Some(Task { folder: self.folder.clone(), config: self.config, work })
    }

    /// Takes in the result of a task. After an error the engine still answers, but saves nothing more.
    pub fn finish(&mut self, done: Done) -> Result<(), Error> {
        match done.0.inspect_err(|_| self.upkeep.has_failed = true)? {
            Outcome::Flushed { checkpoint, runs } => self.finish_flush(checkpoint, runs),
            Outcome::Merged(merge, result) => self.finish_merge(&merge, result),
            Outcome::Saved { checkpoint } => {
                self.durable = checkpoint;
                self.upkeep.unlisted.extend(self.upkeep.saving.take().into_iter().flatten());
            }
            Outcome::FilterLoaded(id, result) => self.finish_filter(id, result),
            Outcome::Scrubbed(scrubbed, damage) => {
                (self.upkeep.is_scrubbing, self.upkeep.scrubbed) = (false, Some(scrubbed));
                damage.into_iter().for_each(|damage| self.report_damage(damage));
            }
            Outcome::Swept => self.upkeep.is_sweeping = false,
        }
        Ok(())
    }

    pub(super) fn finish_filter(&mut self, id: RunId, result: Result<Filter, Damage>) {
        self.upkeep.loading.retain(|loading| *loading != id);
        self.upkeep.is_stale = true;
        match result {
            Ok(filter) => self.upkeep.litter.filters.extend(self.shelves.set_filter(id, Some(filter.into()))),
            Err(damage) => self.report_damage(damage),
        }
    }

    fn finish_merge(&mut self, Merge { place, inputs, .. }: &Merge, result: Result<Option<NewRun>, Damage>) {
        let index = self.upkeep.merges.iter().position(|merging| merging.inputs.contains(&inputs[0].0.id()));
        let merging = self.upkeep.merges.remove(index.expect("a merge is finished once"));
        self.upkeep.is_stale = true;
        match result {
            Ok(new) => {
                let is_located =
                    place.shelf().is_some() && merging.inputs.iter().all(|id| self.shelves.is_located(*id));
                for (run, slots) in inputs {
                    if *place == Place::Locator && run.summary.place != Place::Locator {
                        self.shelves.set_located(run.id(), merging.emptied.is_empty());
                    } else {
                        let merged = SlotSet::from(*slots).without(&merging.emptied);
                        merged.stretches().iter().for_each(|slots| self.shelves.cut_run(*slots, run.id()));
                    }
                }
                let id = new.as_ref().map(|new| new.run.id());
                self.add_runs(new.map(|new| (new, is_located)), merging.written);
                if let Some(id) = id {
                    merging.emptied.stretches().iter().for_each(|slots| self.shelves.cut_run(*slots, id));
                }
            }
            Err(damage) => self.report_damage(damage),
        }
    }

    /// One flush takes every checkpoint that is waiting.
    fn next_flush(&mut self) -> Option<Work> {
        let Pending { number, settled, .. } = self.pending.last().filter(|_| !self.upkeep.is_flushing)?;
        self.upkeep.is_flushing = true;
        let segments = self.pending.iter().flat_map(|pending| pending.memtable.segments()).collect();
        let sum = self.pending.iter().map(|pending| pending.memtable.sum()).sum();
        Some(Work::Flush { checkpoint: *number, settled: settled.clone(), segments, sum })
    }

    fn finish_flush(&mut self, checkpoint: u64, runs: Vec<(NewRun, bool)>) {
        (self.upkeep.is_flushing, self.flushed_number) = (false, checkpoint);
        let flushed = self.pending.iter().filter(|pending| pending.number <= checkpoint);
        let written = flushed.filter_map(|pending| pending.memtable.written).reduce(Positions::join);
        for pending in self.pending.extract_if(.., |pending| pending.number <= checkpoint) {
            self.flushed = pending.settled;
            self.upkeep.litter.memtables.push(pending.memtable);
        }
        for (_, repair) in self.repairs.extract_if(.., |(since, _)| *since <= checkpoint) {
            self.shelves.cut_run(repair.slots, repair.run);
        }
        self.add_runs(runs, written.unwrap_or(Positions::ALL));
        self.finish_removals();
    }

    /// Adds runs, each with whether the locator covers it, and then takes away whatever the last flushed checkpoint says is no longer kept.
    pub(super) fn add_runs(&mut self, runs: impl IntoIterator<Item = (NewRun, bool)>, written: Positions) {
        for (new, is_located) in runs {
            self.shelves.set_located(new.run.id(), is_located);
            self.counters.bytes_written += new.run.disk_bytes();
            self.shelves.add(new, 0, written);
        }
        let is_flushed = |part: &Part| part.since <= self.flushed_number;
        let unheld = SlotSet::from(Slots::ALL).without(&self.flushed.held);
        for slots in unheld.stretches() {
            self.shelves.cut(*slots, is_flushed);
            self.shelves.cut_withdrawn(*slots);
        }
        let is_deleted = |part: &Part| self.flushed.stages.destiny(part.run.summary.place).is_none();
        self.shelves.cut(Slots::ALL, |part| is_flushed(part) && is_deleted(part));
        (self.upkeep.is_stale, self.upkeep.is_unsaved) = (true, true);
    }

    fn next_save(&mut self) -> Option<Work> {
        if self.upkeep.saving.is_some() || !std::mem::take(&mut self.upkeep.is_unsaved) {
            return None;
        }
        self.upkeep.litter.filters.extend(self.shelves.take_idle_filters());
        self.upkeep.saving = Some(self.shelves.take_dead());
        let flushed = self.shelves.parts().filter(|part| part.since <= self.flushed_number);
        let written = flushed.clone().map(|part| (part.run.id(), part.written)).collect();
        let list = |part: &Part| (part.run.summary, part.slots);
        let withdrawn = self.shelves.withdrawn().iter().filter(|part| part.since <= self.flushed_number);
        let (parts, withdrawn) = (flushed.map(list).collect(), withdrawn.map(list).collect());
        let (next_run, coverage) = (self.folder.next_run(), self.shelves.coverage().clone());
        let manifest = Manifest { settled: self.flushed.clone(), next_run, parts, coverage, withdrawn, written };
        Some(Work::Save { checkpoint: self.flushed_number, manifest })
    }

    fn next_sweep(&mut self) -> Option<Work> {
        let Upkeep { is_sweeping: is_sweeping @ false, litter, unlisted, .. } = &mut self.upkeep else { return None };
        // Closing the last handle is what frees a file's blocks, and the sweep must be the one to do it.
        litter.runs.extend(unlisted.extract_if(.., |owned| Arc::strong_count(&owned.run) == 1));
        // A search under way may hold a filter too, and would leave the owner to free it.
        let shared = litter.filters.extract_if(.., |filter| Arc::strong_count(filter) > 1).collect();
        let litter = std::mem::replace(litter, Litter { filters: shared, ..Litter::default() });
        *is_sweeping = !litter.is_empty();
        is_sweeping.then_some(Work::Sweep(litter))
    }

    /// Goes round the parts in order of run and slot. Runs that are written meanwhile wait for the next round, or a busy
    /// store would follow its newest files for ever.
    fn next_scrub(&mut self) -> Option<Work> {
        if self.upkeep.is_scrubbing || !std::mem::take(&mut self.upkeep.is_scrub_due) {
            return None;
        }
        let end = |part: &Part| Some((part.run.id(), part.slots.prefixes().1));
        let Upkeep { scrubbed, scrub_end, .. } = &mut self.upkeep;
        if !self.shelves.parts().any(|part| end(part) > *scrubbed && part.run.id() < *scrub_end) {
            (*scrubbed, *scrub_end) = (None, self.folder.next_run());
        }
        let due = self.shelves.parts().filter(|part| end(part) > *scrubbed && part.run.id() < *scrub_end);
        let mut due: BinaryHeap<_> = due.map(|part| Reverse((end(part), part.slots))).collect();
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        while let Some(Reverse((Some((id, last)), slots))) = due.pop() {
            let owned = self.shelves.run(id)?;
            bytes += owned.run.bytes_in(slots).max(self.config.scrub_bytes / SCRUB_PARTS_MAX);
            if bytes > self.config.scrub_bytes && !stretches.is_empty() {
                break;
            }
            let first = slots.prefixes().0;
            let resume = scrubbed.filter(|(last_id, done)| *last_id == id && (first..last).contains(done));
            stretches.push((owned.clone(), (resume.map_or(first, |(_, done)| done + 1), last)));
        }
        self.upkeep.is_scrubbing = !stretches.is_empty();
        self.upkeep.is_scrubbing.then_some(Work::Scrub(stretches))
    }

    fn plan(&mut self) {
        self.forget_dead_damage();
        for (_, id) in self.fit_filters() {
            if self.upkeep.loading.len() < FILTER_LOADS_MAX && !self.upkeep.loading.contains(&id) {
                let Some((run, slots)) = self.shelves.extent_of(id) else { continue };
                self.upkeep.planned.push(Work::LoadFilter { run, slots });
                self.upkeep.loading.push(id);
            }
        }
        let open = self.shelves.places().filter(|(place, _)| self.flushed.stages.is_open(*place));
        let groups = open.flat_map(|(_, parts)| self.between_fences(parts.iter().filter(|it| self.is_mergeable(it))));
        let depths = groups.map(|(parts, _)| plan::depth(parts.into_iter()));
        self.upkeep.depth = depths.max().unwrap_or(0);
        // A stack passes its usual depth by one in the ordinary course of things.
        let is_behind = self.upkeep.depth > self.config.depth + 1;
        for (is_urgent, count_max) in [(true, if is_behind { URGENT_MERGES_MAX } else { 0 }), (false, MERGES_MAX)] {
            while self.upkeep.merges.iter().filter(|merging| merging.is_urgent == is_urgent).count() < count_max
                && let Some(merge) = self.best_merge(is_urgent)
            {
                let inputs = merge.inputs.iter().map(|(run, _)| run.id()).collect();
                let stages = self.flushed.stages.clone();
                let is_open = stages.is_open(merge.place) && merge.inputs[0].0.summary.place == merge.place;
                let parts = merge.inputs.iter().flat_map(|(run, _)| self.shelves.parts_of(run.id()));
                let written = parts.map(|part| part.written).reduce(Positions::join).expect("a merge has an input");
                self.upkeep.merges.push(Merging { is_open, is_urgent, inputs, written, emptied: SlotSet::default() });
                self.upkeep.planned.push(Work::Merge { merge, is_urgent, stages });
            }
        }
    }

    fn is_mergeable(&self, part: &Part) -> bool {
        part.since <= self.flushed_number && !self.is_damaged(part.run.id())
    }

    /// Merges follow the stages of the last flushed checkpoint, so that no manifest is ahead of its own note.
    fn best_merge(&self, is_urgent: bool) -> Option<Merge> {
        let (stages, merges) = (&self.flushed.stages, &self.upkeep.merges);
        let is_free =
            |part: &&Part| self.is_mergeable(part) && !merges.iter().any(|it| it.inputs.contains(&part.run.id()));
        let mut families = BTreeMap::<Place, Vec<&Part>>::new();
        for (place, parts) in self.shelves.places() {
            if let Some(place) = stages.destiny(place) {
                families.entry(place).or_default().extend(parts.iter().filter(is_free));
            }
        }
        // Only one merge at a time is for a closed place, which leaves the other to the shelves that swaps need.
        let only_open = is_urgent || merges.iter().any(|merging| !merging.is_open);
        let for_locator = if only_open { None } else { self.locator_merge(&families) };
        let due = families.into_iter().filter(|(place, _)| !only_open || stages.is_open(*place));
        let due = due.flat_map(|(place, parts)| self.between_fences(parts).map(move |group| (place, group)));
        let due = due.filter_map(|(place, (parts, config))| {
            let (family, all) = (Family::new(place, stages.is_open(place), parts), self.shelves.parts_in(place));
            let join = || family.join_slivers(all, &self.flushed.held, &self.config).filter(|_| !is_urgent);
            family.best_merge(&config).or_else(|| join().map(|merge| (0, merge)))
        });
        for_locator.into_iter().chain(due).max_by_key(|(depth, _)| *depth).map(|(_, merge)| merge)
    }
}
