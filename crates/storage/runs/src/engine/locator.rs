//! Keeps up the locator, which spares a query by serial alone a look at every epoch.
//!
//! The locator has a row for each serial in a run that is marked as located, and perhaps some that are out of date. Any
//! other run is searched directly, so a late or lost locator costs only time. Payments never consult it.
//!
//! It costs a tenth of the disk and more merging than the records do, so it covers only the epochs that need it, from the
//! oldest. A store whose filters fit in memory, and that has not hundreds of them, has no locator at all.
//!
//! A flush locates what it writes for those epochs, and a merge of located runs is located. That leaves
//! the runs of an epoch that has just joined them, imports, and the files of format version 1, which are read once for it.

use super::Engine;
use super::budget::Fit;
use super::part::Part;
use super::plan::{self, FAN_IN_MAX, Merge};
use super::planner::Planner;
use crate::format::{Filter, Run, RunId};
use crate::rows::Place;
use std::collections::BTreeMap;
use tallow_protocol::{EpochNumber, Slots};

/// A run of the locator is rewritten once one row in this many is for an archived epoch.
const STALE_DIVISOR: u64 = 4;

/// With memory to spare for the locator's filters, it pays at this fraction of [`Config::unlocated_depth`](crate::Config).
const SPARE_DEPTH_DIVISOR: usize = 8;

impl Planner {
    /// The newest epoch that the locator should cover, or zero. It never gives up one that it has begun on.
    pub(super) fn locate_through(&self, fit: &Fit) -> EpochNumber {
        let past = self.layout.places().filter(|(place, _)| self.layout.stages().is_past(*place, EpochNumber::MAX));
        let past = Vec::from_iter(past.filter_map(|(place, stacks)| Some((place.epoch_table()?.epoch, stacks))));
        let unlocated = past.iter().flat_map(|(_, stacks)| stacks.iter()).filter(|part| !part.is_located);
        let rows: f64 = unlocated.map(|part| part.run.density() * f64::from(part.slots.count())).sum();
        let has_spare = Filter::FINE as f64 / 8.0 * rows <= fit.spare_bytes as f64;
        let depth_max = self.config.unlocated_depth / if has_spare { SPARE_DEPTH_DIVISOR } else { 1 };
        let mut depth = 0;
        let needy = past.into_iter().rfind(|(_, stacks)| {
            depth += plan::depth(stacks.iter());
            depth > depth_max || stacks.iter().any(|part| part.is_located || fit.left_out.contains(&part.run.id()))
        });
        needy.map_or(0, |(epoch, _)| epoch)
    }

    /// What to do for the locator apart from merging its stacks, and how pressing that is, as the depth of a stack.
    ///
    /// `free` has the parts that may be merged now.
    pub(super) fn locator_merge(
        &self,
        free: &BTreeMap<Place, Vec<&Part>>,
        through: EpochNumber,
    ) -> Option<(usize, Merge)> {
        let own = free.get(&Place::Locator).map_or(&[][..], Vec::as_slice);
        if let Some(part) = own.iter().find(|part| self.is_stale_locator(&part.run)) {
            let inputs = vec![(part.run.clone(), part.slots)];
            return Some((0, Merge { place: Place::Locator, slots: part.slots, inputs }));
        }
        // Each run that is located deepens the locator, which must not get ahead of its own merges.
        if plan::depth(self.layout.parts_in(Place::Locator)) > self.config.depth {
            return None;
        }
        let wanted = free.iter().filter(|(place, _)| self.flushed.stages.is_past(**place, through));
        let parts = wanted.flat_map(|(_, parts)| parts).filter(|part| !part.is_located);
        let runs: BTreeMap<_, _> = parts.clone().map(|part| (part.run.id(), &part.run)).collect();
        let mut runs = Vec::from_iter(runs.into_values());
        runs.sort_by(|a, b| b.density().total_cmp(&a.density()));

        // The densest run sets the slots, and others that lie within them come along.
        let slots = runs.first()?.summary.slots;
        let within = runs.into_iter().filter(|run| slots.overlap(run.summary.slots) == Some(run.summary.slots));
        let (mut inputs, mut rows) = (Vec::new(), 0);
        for run in within.take(FAN_IN_MAX) {
            rows += run.summary.rows;
            if !inputs.is_empty() && rows * Place::Locator.row_bytes() as u64 > self.config.run_bytes / 2 {
                break;
            }
            let own = self.layout.parts_in(run.summary.place).filter(|part| part.run.id() == run.id());
            inputs.extend(own.map(|part| (run.clone(), part.slots)));
        }
        let depth = plan::depth(parts.copied()).min(self.config.depth);
        Some((depth, Merge { place: Place::Locator, slots, inputs }))
    }

    fn is_stale_locator(&self, run: &Run) -> bool {
        let census = run.census.iter();
        let archived = census.clone().filter(|(epoch, _)| self.flushed.stages.is_archived(**epoch));
        archived.map(|(_, rows)| rows).sum::<u64>() * STALE_DIVISOR > census.map(|(_, rows)| rows).sum()
    }
}

impl Engine {
    /// Gives up a run of the locator. It needs no peer: the runs that it may have covered are located again.
    pub(super) fn drop_damaged_locator(&mut self, id: RunId) {
        let Some((_, lost)) = self.epoch_tables.extent_of(id).filter(|(_, lost)| !lost.is_empty()) else { return };
        let affected =
            self.epoch_tables.parts().filter(|part| lost.iter().any(|slots| slots.overlap(part.slots).is_some()));
        for run in affected.map(|part| part.run.id()).collect::<Vec<_>>() {
            self.epoch_tables.set_located(run, false);
        }
        self.epoch_tables.cut_run(Slots::ALL, id);
        self.counters.damage += 1;
        (self.upkeep.is_stale, self.upkeep.is_unsaved) = (true, true);
    }
}
