//! Which epochs of sales are kept.

use crate::{EpochNumber, EpochState, Ledger, is_sales};

impl Ledger {
    /// [`View::stages`], by these books.
    pub fn stages(&self) -> impl Iterator<Item = (EpochNumber, EpochState)> {
        self.view.stages(|epoch| self.totals.get(&epoch).is_some_and(|totals| totals.issued > 0))
    }

    /// Whether the stores have deleted the records of an epoch, but for any tombstones.
    pub fn is_archived(&self, epoch: EpochNumber) -> bool {
        match self.view.epoch(epoch) {
            Some(keyset) => keyset.state == EpochState::Archived,
            None => is_sales(epoch) && self.stages().any(|stage| stage == (epoch, EpochState::Archived)),
        }
    }
}
