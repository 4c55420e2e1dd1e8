//! Decides which runs keep their filters in memory.

use super::part::Part;
use super::planner::{MERGES_MAX, Planner, URGENT_MERGES_MAX};
use super::stacks::Stacks;
use crate::format::{Filter, RunId};
use crate::rows::Place;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::{EpochNumber, EpochState, EpochTable, Table};

/// One that is filling, and two on their way to disk.
pub(super) const MEMTABLES: usize = 3;

/// Who needs a filter, most first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// Every swap looks here.
    Issuing,
    /// Little memory saves as many reads here as much does for a large run.
    Small,
    Retired,
    /// Status by serial alone, and the search for a twin, look here: in expired serials, and in the small runs of tombstones.
    Serials,
    /// Only swaps that name a sale look here.
    Sales,
    /// The largest run of tombstones, while it is smaller than the closed outputs. Each unspent serial reads it without a filter.
    Tombstones,
    /// It stands in for the filters of retired and expired serials, and saves only time if those are in memory.
    Locator,
    /// It costs one read without a filter: closed outputs.
    Closed,
    /// So does the largest run of tombstones, which in time outgrows any memory.
    Spare,
}

/// Which filters fit in memory.
#[derive(Debug, Default)]
pub(super) struct Fit {
    /// Neediest first.
    pub to_load: Vec<(Need, RunId)>,
    pub to_drop: Vec<RunId>,
    /// All the runs that go without, including those of `to_drop`.
    pub left_out: BTreeSet<RunId>,
    pub spare_bytes: u64,
}

impl Planner {
    /// The memory for filters. A fixed amount is kept back for memtables and merges, so that filters do not come and
    /// go with them.
    fn filter_budget(&self) -> u64 {
        let parts = self.layout.parts().chain(self.withdrawn.iter());
        let indexes: BTreeMap<_, _> = parts.map(|part| (part.run.id(), part.run.summary.index.bytes)).collect();
        // Sorting a memtable takes about as much again, and the allocator is slow to give back what is freed.
        // A snapshot for a copy or a recount keeps one more, and its sorted rows.
        let memtables = (2 * MEMTABLES + 1 + 2) * self.config.memtable_bytes;
        // Each merge and import builds the filter of one run at a time.
        let writers = MERGES_MAX + URGENT_MERGES_MAX + self.imports;
        let building = writers as u64 * Filter::bytes_for(self.config.run_bytes / 21, Filter::FINE);
        self.config.memory_bytes.saturating_sub(memtables as u64 + building + indexes.values().sum::<u64>())
    }

    /// A part of each live run that can have a filter, neediest first.
    fn needs(&self, relies_on_locator: bool) -> Vec<(Need, &Part)> {
        let densest = |parts: &Stacks| parts.iter().map(|part| part.run.density()).fold(0.0, f64::max);
        let coins = self.layout.places().filter(|(place, _)| place.epoch_table().is_some() && !place.is_sales());
        let coins_max = coins.map(|(_, parts)| densest(parts)).fold(0.0, f64::max);
        let rows_in = |is_counted: &dyn Fn(Place) -> bool| -> f64 {
            let parts =
                self.layout.places().filter(|(place, _)| is_counted(*place)).flat_map(|(_, parts)| parts.iter());
            parts.map(|part| part.run.density() * f64::from(part.slots.count())).sum()
        };
        let is_closed = |place: Place| place.epoch_table().is_some() && !self.layout.stages().is_open(place);
        let has_few_tombstones = rows_in(&|place| place == Place::Tombstones) < rows_in(&is_closed);
        let mut needs = BTreeMap::<(Need, Reverse<EpochNumber>, u64, RunId), &Part>::new();
        for (place, parts) in self.layout.places() {
            let epoch_table =
                place.epoch_table().map(|EpochTable { epoch, table }| (self.layout.stages().of(epoch), table));
            // Sales pile up for years, so a run that is small among them could still displace the filters of coins.
            let density_max = if place.is_sales() { coins_max } else { densest(parts) };
            for part in parts.iter().filter(|part| part.run.summary.filter_bytes() > 0) {
                let is_small = part.run.density() * 8.0 < density_max;
                let need = match epoch_table {
                    None if place == Place::Tombstones && is_small => Need::Serials,
                    None if place == Place::Tombstones && has_few_tombstones => Need::Tombstones,
                    None if place == Place::Tombstones => Need::Spare,
                    None if relies_on_locator && is_small => Need::Small,
                    None => Need::Locator,
                    Some(_) if place.is_sales() && is_small => Need::Small,
                    Some(_) if place.is_sales() => Need::Sales,
                    Some((EpochState::Issuing, _)) => Need::Issuing,
                    Some((EpochState::Retired, Table::Serials)) if is_small => Need::Small,
                    Some((EpochState::Retired, Table::Serials)) => Need::Retired,
                    Some((EpochState::Expired, Table::Serials)) if relies_on_locator && part.is_located => Need::Closed,
                    Some((_, Table::Serials)) => Need::Serials,
                    Some(_) => Need::Closed,
                };
                let epoch_table = place.epoch_table().filter(|_| !matches!(need, Need::Issuing | Need::Sales));
                let epoch = epoch_table.map_or(EpochNumber::MAX, |epoch_table| epoch_table.epoch);
                // Any run without a filter costs a read for each look-up in its slots, so the sparsest are best value.
                needs.insert((need, Reverse(epoch), part.run.density().to_bits(), part.run.id()), part);
            }
        }
        needs.into_iter().map(|((need, ..), part)| (need, part)).collect()
    }

    pub(super) fn fit_filters(&self) -> Fit {
        let (budget, mut needs) = (self.filter_budget(), self.needs(false));
        let of_serials = needs.iter().filter(|(need, _)| *need <= Need::Serials);
        // The margin keeps a filter at the edge of the budget from being dropped and loaded over and over.
        let margin = budget / 32;
        if of_serials.map(|(_, part)| part.run.summary.filter_bytes()).sum::<u64>() + margin > budget {
            needs = self.needs(true);
        }
        let mut fit = Fit { spare_bytes: budget, ..Fit::default() };
        for (need, Part { run, filter, .. }) in needs {
            let (id, bytes, is_loaded) = (run.id(), run.summary.filter_bytes(), filter.is_some());
            if bytes + if is_loaded { 0 } else { margin } <= fit.spare_bytes {
                fit.spare_bytes -= bytes;
                fit.to_load.extend((!is_loaded && !self.damaged.contains(&id)).then_some((need, id)));
            } else {
                fit.left_out.insert(id);
                fit.to_drop.extend(is_loaded.then_some(id));
            }
        }
        fit
    }
}
