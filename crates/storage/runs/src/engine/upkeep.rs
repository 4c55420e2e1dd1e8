//! Hands out tasks and takes in their results.

use super::epoch_tables::Owned;
use super::listing::Listing;
use super::part::Part;
use super::plan::Merge;
use super::planner::{MergeClass, Plan, Planner};
use super::task::{Done, Litter, Outcome, Task, Work};
use super::{Engine, Pending};
use crate::format::{Filter, NewRun, Run, RunId};
use crate::rests::{Hurry, Rests};
use crate::rows::Place;
use crate::slots::Stretch;
use crate::{Damage, Error};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, Positions, SlotSet, Slots};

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
    hurry: Hurry,
    is_flushing: bool,
    is_planning: bool,
    is_sweeping: bool,
    is_scrubbing: bool,
    pub is_unsaved: bool,
    /// While a manifest is being saved, the runs that it is the first to leave out.
    saving: Option<Vec<Owned>>,
    /// Runs that no durable manifest lists. Each is deleted once nothing reads it.
    unlisted: Vec<Owned>,
    merges: Vec<Merging>,
    loading: Vec<RunId>,
    /// From the last plan, neediest last.
    to_load: Vec<RunId>,
    locate_through: EpochNumber,
    keeps_up_with_epochs: bool,
    planned: Vec<Work>,
    /// The run being scrubbed, and its last prefix that is done with.
    scrubbed: Option<(RunId, u64)>,
    /// The first run that is too new for this round of the scrub.
    scrub_end: RunId,
    /// Runs whose blocks are sound and whose filters are not. Each is due to be rewritten.
    worn: BTreeSet<RunId>,
}

/// A merge that is under way.
#[derive(Debug)]
struct Merging {
    class: MergeClass,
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
    /// At most a dozen tasks are ever out at once.
    pub fn next_task(&mut self) -> Option<Task> {
        if self.upkeep.has_failed {
            return None;
        }
        self.upkeep.hurry.set(self.is_behind());
        let work = (self.next_flush().or_else(|| self.next_save()))
            .or_else(|| self.upkeep.planned.pop())
            .or_else(|| self.next_plan())
            .or_else(|| self.next_filter())
            .or_else(|| self.next_scrub())
            .or_else(|| self.next_recheck())
            .or_else(|| self.next_sweep())?;
        let rests = if self.is_routine(&work) {
            Rests::unless(self.upkeep.hurry.clone(), self.folder.disk.clone())
        } else {
            Rests::default()
        };
        Some(Task { folder: self.folder.clone(), config: self.config, work, rests })
    }

    /// Whether this work only follows from payments or from the passing of epochs, so that nobody waits for it. An owner may wait for any other checkpoint.
    fn is_routine(&self, work: &Work) -> bool {
        match work {
            Work::Flush { .. } => self.pending[0].memtable.bytes() >= self.config.memtable_bytes,
            Work::Merge { merge, is_urgent, .. } => {
                // Every replica retires and archives an epoch at the same moment.
                !is_urgent && (self.flushed.stages.is_open(merge.place) || self.upkeep.keeps_up_with_epochs)
            }
            _ => false,
        }
    }

    /// Whether a flush or a merge that took its time might soon hold up a checkpoint or a payment.
    fn is_behind(&self) -> bool {
        let is_filling = !self.pending.is_empty() && self.memtable.bytes() > self.config.memtable_bytes / 2;
        is_filling || self.pending.len() > 1 || self.upkeep.depth > self.config.depth + 1
    }

    /// Takes in the result of a task. After an error the engine still answers, but saves nothing more.
    pub fn finish(&mut self, done: Done) -> Result<(), Error> {
        match done.0.inspect_err(|_| self.upkeep.has_failed = true)? {
            Outcome::Flushed { checkpoint, runs } => self.finish_flush(checkpoint, runs),
            Outcome::Merged(merge, result) => self.finish_merge(&merge, result),
            Outcome::Planned(plan) => self.follow(plan),
            Outcome::Saved { checkpoint } => {
                self.durable = checkpoint;
                self.upkeep.unlisted.extend(self.upkeep.saving.take().into_iter().flatten());
            }
            Outcome::FilterLoaded(id, result) => self.finish_filter(id, result),
            Outcome::Scrubbed(scrubbed, damage, worn) => {
                worn.into_iter().for_each(|id| self.report_worn(id));
                (self.upkeep.is_scrubbing, self.upkeep.scrubbed) = (false, Some(scrubbed));
                damage.into_iter().for_each(|damage| self.report_damage(damage));
            }
            Outcome::Rechecked(healed) => self.finish_recheck(healed),
            Outcome::Swept => self.upkeep.is_sweeping = false,
        }
        Ok(())
    }

    fn report_worn(&mut self, id: RunId) {
        self.upkeep.worn.retain(|id| self.epoch_tables.run(*id).is_some());
        if self.upkeep.worn.insert(id) {
            tracing::error!(
                file = id.file_name(),
                "the checksum of a filter failed; rewriting the run from its blocks"
            );
            (self.counters.damage, self.upkeep.is_stale) = (self.counters.damage + 1, true);
        }
    }

    pub(super) fn finish_filter(&mut self, id: RunId, result: Result<Filter, Damage>) {
        self.upkeep.loading.retain(|loading| *loading != id);
        // A plan that was made meanwhile did not know that it would take memory.
        self.upkeep.is_stale |= self.upkeep.to_load.is_empty();
        match result {
            Ok(filter) => self.upkeep.litter.filters.extend(self.epoch_tables.set_filter(id, Some(filter.into()))),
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
                    place.epoch_table().is_some() && merging.inputs.iter().all(|id| self.epoch_tables.is_located(*id));
                for (run, slots) in inputs {
                    if *place == Place::Locator && run.summary.place != Place::Locator {
                        self.epoch_tables.set_located(run.id(), merging.emptied.is_empty());
                    } else {
                        let merged = SlotSet::from(*slots).without(&merging.emptied);
                        merged.stretches().iter().for_each(|slots| self.epoch_tables.cut_run(*slots, run.id()));
                    }
                }
                let id = new.as_ref().map(|new| new.run.id());
                self.add_runs(new.map(|new| (new, is_located)), merging.written);
                self.cut_unkept();
                if let Some(id) = id {
                    merging.emptied.stretches().iter().for_each(|slots| self.epoch_tables.cut_run(*slots, id));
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
        let locate_through = self.upkeep.locate_through;
        Some(Work::Flush { checkpoint: *number, settled: settled.clone(), segments, sum, locate_through })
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
            self.epoch_tables.cut_run(repair.slots, repair.run);
        }
        self.add_runs(runs, written.unwrap_or(Positions::ALL));
        self.cut_unkept();
        self.finish_removals();
    }

    /// Adds runs, each with whether the locator covers it.
    pub(super) fn add_runs(&mut self, runs: impl IntoIterator<Item = (NewRun, bool)>, written: Positions) {
        for (new, is_located) in runs {
            let id = new.run.id();
            self.counters.bytes_written += new.run.disk_bytes();
            self.epoch_tables.add(new, 0, written);
            self.epoch_tables.set_located(id, is_located);
        }
        (self.upkeep.is_stale, self.upkeep.is_unsaved) = (true, true);
    }

    /// Takes away whatever the last flushed checkpoint says is no longer kept.
    fn cut_unkept(&mut self) {
        let is_flushed = |part: &Part| part.since <= self.flushed_number;
        for slots in SlotSet::from(Slots::ALL).without(&self.flushed.held).stretches() {
            self.epoch_tables.cut(*slots, |_| true, is_flushed);
            self.epoch_tables.cut_withdrawn(*slots);
        }
        self.epoch_tables.cut(Slots::ALL, |place| self.flushed.stages.destiny(place).is_none(), is_flushed);
    }

    fn next_save(&mut self) -> Option<Work> {
        if self.upkeep.saving.is_some() || !std::mem::take(&mut self.upkeep.is_unsaved) {
            return None;
        }
        let (dead, idle_filters) = self.epoch_tables.take_dead();
        self.upkeep.litter.filters.extend(idle_filters);
        self.upkeep.saving = Some(dead);
        Some(Work::Save(Listing {
            checkpoint: self.flushed_number,
            settled: self.flushed.clone(),
            layout: self.epoch_tables.layout(&self.current.stages).clone(),
            withdrawn: self.epoch_tables.withdrawn().clone(),
            next_run: self.folder.next_run(),
            first_packed: self.first_packed,
        }))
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
        let Upkeep { scrubbed, scrub_end, .. } = &mut self.upkeep;
        if self.epoch_tables.stretches_after(*scrubbed, *scrub_end).next().is_none() {
            (*scrubbed, *scrub_end) = (None, self.folder.next_run());
        }
        let (mut stretches, mut bytes) = (Vec::new(), 0);
        for (owned, slots) in self.epoch_tables.stretches_after(*scrubbed, *scrub_end) {
            let (id, last) = (owned.run.id(), slots.prefixes().1);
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

    /// One plan is made at a time, so no merge begins between its start and its end.
    fn next_plan(&mut self) -> Option<Work> {
        if self.upkeep.is_planning || !std::mem::take(&mut self.upkeep.is_stale) {
            return None;
        }
        self.upkeep.is_planning = true;
        self.forget_dead_damage();
        Some(Work::Plan(self.planner().into()))
    }

    pub(super) fn planner(&mut self) -> Planner {
        Planner {
            config: self.config,
            layout: self.epoch_tables.layout(&self.current.stages).clone(),
            withdrawn: self.epoch_tables.withdrawn().clone(),
            flushed: self.flushed.clone(),
            flushed_number: self.flushed_number,
            fences: self.fences.clone(),
            damaged: self.known_damage().map(|damage| damage.run).collect(),
            first_packed: self.first_packed,
            worn: self.upkeep.worn.clone(),
            imports: Arc::strong_count(&self.importing) - 1,
            merges: self.upkeep.merges.iter().map(|merging| merging.class).collect(),
            merging: self.upkeep.merges.iter().flat_map(|merging| &merging.inputs).copied().collect(),
        }
    }

    fn follow(&mut self, Plan { depth, merges, to_load, to_drop, locate_through, keeps_up_with_epochs }: Plan) {
        (self.upkeep.locate_through, self.upkeep.keeps_up_with_epochs) = (locate_through, keeps_up_with_epochs);
        (self.upkeep.is_planning, self.upkeep.depth, self.upkeep.to_load) = (false, depth, to_load);
        self.counters.plans += 1;
        self.upkeep.litter.filters.extend(to_drop.into_iter().filter_map(|id| self.epoch_tables.set_filter(id, None)));
        for (merge, class) in merges {
            self.upkeep.is_stale |= self.begin_merge(merge, class).is_none();
        }
    }

    /// Does nothing if some input has lost any of its slots, been found damaged or been archived since the merge was planned.
    fn begin_merge(&mut self, merge: Merge, class: MergeClass) -> Option<()> {
        let stages = self.flushed.stages.clone();
        let part_of = |(run, slots): &(Arc<Run>, Slots)| {
            let is_whole = |part: &&Part| part.slots.overlap(*slots) == Some(*slots);
            self.epoch_tables.parts_of(run.id()).find(is_whole).filter(|_| !self.is_damaged(run.id()))
        };
        let parts: Vec<_> = merge.inputs.iter().map(part_of).collect::<Option<_>>()?;
        stages.destiny(merge.place).filter(|place| *place == merge.place)?;
        let written = parts.iter().map(|part| part.written).reduce(Positions::join).expect("a merge has an input");
        let inputs: Vec<_> = parts.iter().map(|part| part.run.id()).collect();
        // The largest run of tombstones stores no filter, since it outgrows any memory. Until then it has one in memory, which
        // the new run must have from the start, or each unspent serial would read the disk while it was built again.
        let is_input = |part: &Part| inputs.contains(&part.run.id());
        let is_largest =
            merge.place == Place::Tombstones && self.epoch_tables.parts_over(merge.place, merge.slots).all(is_input);
        let filter_bits = stages.filter_bits(merge.place).filter(|_| !is_largest);
        let builds_filter = is_largest && parts.iter().all(|it| it.filter.is_some() || it.epoch_table().is_some());
        self.upkeep.merges.push(Merging { class, inputs, written, emptied: SlotSet::default() });
        self.upkeep.planned.push(Work::Merge { merge, is_urgent: class.is_urgent, stages, filter_bits, builds_filter });
        Some(())
    }

    fn next_filter(&mut self) -> Option<Work> {
        while self.upkeep.loading.len() < FILTER_LOADS_MAX {
            let id = self.upkeep.to_load.pop()?;
            if !self.upkeep.loading.contains(&id)
                && self.epoch_tables.run(id).is_some_and(|owned| owned.filter.is_none())
            {
                let (run, slots) = self.epoch_tables.extent_of(id)?;
                self.upkeep.loading.push(id);
                return Some(Work::LoadFilter { run, slots });
            }
        }
        None
    }
}
