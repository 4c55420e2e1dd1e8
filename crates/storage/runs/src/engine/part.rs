//! Where a run is live.

use crate::copy::Extent;
use crate::format::{Filter, Run};
use std::sync::Arc;
use tallow_protocol::{EpochTable, Positions, Slots};

/// A range of slots in which a run is live.
#[derive(Clone, Debug)]
pub(super) struct Part {
    pub slots: Slots,
    pub filter: Option<Arc<Filter>>,
    pub run: Arc<Run>,
    /// For a part imported since the start, the checkpoint that saves it. Otherwise zero.
    pub since: u64,
    /// These entries wrote all of its records.
    pub written: Positions,
    /// Whether the locator has a row for each live serial of the run.
    pub is_located: bool,
}

impl Part {
    /// All of a run, without its filter.
    pub fn whole(run: Arc<Run>, since: u64, written: Positions) -> Self {
        Self { slots: run.summary.slots, filter: None, run, since, written, is_located: false }
    }

    /// It does not touch the run, so that thousands of parts can be asked without a cache miss for each.
    pub fn is_of(&self, run: &Arc<Run>) -> bool {
        Arc::ptr_eq(&self.run, run)
    }

    pub fn extent(&self) -> Extent {
        Extent { run: self.run.clone(), slots: self.slots, written: self.written }
    }

    pub fn epoch_table(&self) -> Option<EpochTable> {
        self.run.summary.place.epoch_table()
    }
}
