//! Decides what to merge and which filters to keep. That takes a look at every run, so it is a task, on a copy of the facts.

use super::layout::Layout;
use super::part::Part;
use super::plan::{self, Family, Merge};
use crate::Config;
use crate::format::{RunId, Settled};
use crate::rows::Place;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tallow_protocol::{EpochNumber, Position};

/// With two, small merges go on while a large one runs.
pub(super) const MERGES_MAX: usize = 2;
/// Those run at low priority, and starve on a busy machine. Once stacks are too deep, one more runs at the priority of
/// payments, which will soon be waiting for it.
pub(super) const URGENT_MERGES_MAX: usize = 1;

/// Each new epoch closes three tables at most. With more than twice as many waiting, their merges no longer rest.
const CLOSED_WAITING_MAX: usize = 6;

/// What an engine knew at one instant.
#[derive(Debug)]
pub(super) struct Planner {
    pub config: Config,
    pub layout: Arc<Layout>,
    pub withdrawn: Arc<Vec<Part>>,
    /// Merges follow the last flushed checkpoint, so that no manifest is ahead of its own note.
    pub flushed: Settled,
    pub flushed_number: u64,
    pub fences: Vec<Position>,
    pub damaged: BTreeSet<RunId>,
    pub first_packed: RunId,
    pub worn: BTreeSet<RunId>,
    pub imports: usize,
    /// The merges that are under way, and their inputs.
    pub merges: Vec<MergeClass>,
    pub merging: BTreeSet<RunId>,
}

/// Which of the limits on merges one counts against.
#[derive(Clone, Copy, Debug)]
pub(super) struct MergeClass {
    /// Whether payments depend on it.
    pub is_open: bool,
    pub is_urgent: bool,
}

#[derive(Debug)]
pub(super) struct Plan {
    /// The depth of the deepest stack that is still growing.
    pub depth: usize,
    pub merges: Vec<(Merge, MergeClass)>,
    /// The runs whose filters are to be loaded, neediest last, and those whose filters are to go.
    pub to_load: Vec<RunId>,
    pub to_drop: Vec<RunId>,
    /// The newest epoch that the locator should cover.
    pub locate_through: EpochNumber,
    pub keeps_up_with_epochs: bool,
}

impl Planner {
    pub fn plan(mut self) -> Plan {
        // The owner then finds them ready when it takes a snapshot.
        self.layout.places().for_each(|(_, stacks)| _ = stacks.extents());
        let fit = self.fit_filters();
        let locate_through = self.locate_through(&fit);
        let open = self.layout.places().filter(|(place, _)| self.flushed.stages.is_open(*place));
        let groups = open.flat_map(|(_, parts)| self.between_fences(parts.iter().filter(|it| self.is_mergeable(it))));
        let depth = groups.map(|(parts, _)| plan::depth(parts.into_iter())).max().unwrap_or(0);
        // A stack passes its usual depth by one in the ordinary course of things.
        let (is_behind, mut merges) = (depth > self.config.depth + 1, Vec::new());
        for (is_urgent, count_max) in [(true, if is_behind { URGENT_MERGES_MAX } else { 0 }), (false, MERGES_MAX)] {
            while self.merges.iter().filter(|class| class.is_urgent == is_urgent).count() < count_max
                && let Some(merge) = self.best_merge(is_urgent, locate_through)
            {
                let is_open =
                    self.flushed.stages.is_open(merge.place) && merge.inputs[0].0.summary.place == merge.place;
                let class = MergeClass { is_open, is_urgent };
                self.merging.extend(merge.inputs.iter().map(|(run, _)| run.id()));
                self.merges.push(class);
                merges.push((merge, class));
            }
        }
        let to_load = fit.to_load.into_iter().rev().map(|(_, id)| id).collect();
        Plan {
            depth,
            merges,
            to_load,
            to_drop: fit.to_drop,
            locate_through,
            keeps_up_with_epochs: self.keeps_up_with_epochs(),
        }
    }

    /// Whether few closed tables are still to be merged into one run, or into tombstones.
    fn keeps_up_with_epochs(&self) -> bool {
        let stages = &self.flushed.stages;
        let closed = self.layout.places().filter(|(place, _)| place.epoch_table().is_some() && !stages.is_open(*place));
        let waiting = closed.filter(|(place, parts)| {
            stages.destiny(*place) == Some(Place::Tombstones) || plan::depth(parts.iter()) > 1
        });
        waiting.count() <= CLOSED_WAITING_MAX
    }

    fn is_mergeable(&self, part: &Part) -> bool {
        part.since <= self.flushed_number && !self.damaged.contains(&part.run.id())
    }

    fn best_merge(&self, is_urgent: bool, locate_through: EpochNumber) -> Option<Merge> {
        let stages = &self.flushed.stages;
        let is_free = |part: &&Part| self.is_mergeable(part) && !self.merging.contains(&part.run.id());
        let mut families = BTreeMap::<Place, Vec<&Part>>::new();
        for (place, parts) in self.layout.places() {
            if let Some(place) = stages.destiny(place) {
                families.entry(place).or_default().extend(parts.iter().filter(is_free));
            }
        }
        // Only one merge at a time is for a closed place, which leaves the other to the epoch tables that swaps need.
        let only_open = is_urgent || self.merges.iter().any(|class| !class.is_open);
        // Old blocks and bad filters cost no record, so they are rewritten only while no other merge runs.
        let is_idle = !is_urgent && self.merges.is_empty();
        let is_outworn = |id| is_idle && (id < self.first_packed || self.worn.contains(&id));
        let for_locator = if only_open { None } else { self.locator_merge(&families, locate_through) };
        let due = families.into_iter().filter(|(place, _)| !only_open || stages.is_open(*place));
        let due = due.flat_map(|(place, parts)| self.between_fences(parts).map(move |group| (place, group)));
        let due = due.filter_map(|(place, (parts, config))| {
            let (family, all) = (Family::new(place, stages.is_open(place), parts), self.layout.stacks(place));
            let join = || family.join_slivers(all?, &self.flushed.held, &self.config).filter(|_| !is_urgent);
            family.best_merge(&config).or_else(|| Some((0, join().or_else(|| family.migrate(is_outworn))?)))
        });
        for_locator.into_iter().chain(due).max_by_key(|(depth, _)| *depth).map(|(_, merge)| merge)
    }
}
