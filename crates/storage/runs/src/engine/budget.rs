//! Decides which runs keep their filters in memory.

use super::Engine;
use super::shelves::Part;
use super::upkeep::{MERGES_MAX, URGENT_MERGES_MAX};
use crate::format::{Filter, RunId};
use crate::rows::Place;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, EpochState, Shelf, Table};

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
    /// Status by serial alone looks here.
    Locator,
    /// So it does here, until the locator covers the run.
    Expired,
    /// Only retries and restore look here, and they cost one read without a filter.
    Closed,
}

impl Engine {
    /// The memory for filters. A fixed amount is kept back for memtables and merges, so that filters do not come and
    /// go with them.
    fn filter_budget(&self) -> u64 {
        let indexes: u64 = self.shelves.runs().map(|owned| owned.run.summary.index.bytes).sum();
        // Sorting a memtable takes about as much again, and the allocator is slow to give back what is freed.
        // A snapshot for a copy or a recount keeps one more, and its sorted rows.
        let memtables = (2 * MEMTABLES + 1 + 2) * self.config.memtable_bytes;
        // Each merge and import builds the filter of one run at a time.
        let writers = MERGES_MAX + URGENT_MERGES_MAX + Arc::strong_count(&self.importing) - 1;
        let building = writers as u64 * Filter::bytes_for(self.config.run_bytes / 21);
        (self.config.memory_bytes.saturating_sub(memtables as u64 + building)).saturating_sub(indexes)
    }

    /// The live runs that have filters on disk, neediest first, with the size of each filter.
    fn needs(&self) -> Vec<(Need, RunId, u64)> {
        let mut needs = BTreeMap::<(Need, Reverse<EpochNumber>, u64, RunId), u64>::new();
        for (place, parts) in self.shelves.places() {
            let shelf = place.shelf().map(|Shelf { epoch, table }| (self.current.stages.of(epoch), table));
            let density_max = parts.iter().map(|part| part.run.density()).fold(0.0, f64::max);
            for Part { run, .. } in parts {
                let is_small = run.density() * 8.0 < density_max;
                let need = match shelf {
                    None if place == Place::Tombstones => continue,
                    None | Some((EpochState::Retired, Table::Serials)) if is_small => Need::Small,
                    None => Need::Locator,
                    Some((EpochState::Issuing, _)) => Need::Issuing,
                    Some((EpochState::Retired, Table::Serials)) => Need::Retired,
                    Some((_, Table::Serials)) if !self.shelves.is_located(run.id()) => Need::Expired,
                    Some(_) => Need::Closed,
                };
                let shelf = place.shelf().filter(|_| need != Need::Issuing);
                let epoch = shelf.map_or(EpochNumber::MAX, |shelf| shelf.epoch);
                // Any run without a filter costs a read for each look-up in its slots, so the sparsest are best value.
                let density = run.density().to_bits();
                needs.insert((need, Reverse(epoch), density, run.id()), run.summary.filter.bytes);
            }
        }
        needs.into_iter().map(|((need, _, _, id), bytes)| (need, id, bytes)).collect()
    }

    /// Drops the filters that no longer fit, and returns the runs whose filters should be loaded, neediest first.
    pub(super) fn fit_filters(&mut self) -> Vec<(Need, RunId)> {
        let budget = self.filter_budget();
        let (mut spare, mut wanted) = (budget, Vec::new());
        for (need, id, bytes) in self.needs() {
            let is_loaded = self.shelves.run(id).is_some_and(|owned| owned.filter.is_some());
            // The margin keeps a filter at the edge of the budget from being dropped and loaded over and over.
            if bytes + if is_loaded { 0 } else { budget / 32 } <= spare {
                spare -= bytes;
                wanted.extend((!is_loaded && !self.is_damaged(id)).then_some((need, id)));
            } else if is_loaded {
                self.upkeep.litter.filters.extend(self.shelves.set_filter(id, None));
            }
        }
        wanted
    }
}
