//! What a revoked keyset may be overdrawn by.

use crate::{EpochNumber, Ledger};

impl Ledger {
    /// How far an epoch may be overdrawn without an accepted loss. Forgeries may have taken all that a revoked one issued,
    /// and each of its honest coins can still come back.
    pub(crate) fn allowance(&self, epoch: EpochNumber) -> u128 {
        let totals = self.totals.get(&epoch).filter(|_| self.view.epoch(epoch).is_some_and(|it| it.revoked));
        totals.map_or(0, |totals| totals.issued)
    }

    /// What revoked keysets have taken back and never issued. It reaches the value of the forgeries that were honoured once
    /// every honest coin is recouped.
    pub fn forged(&self) -> u128 {
        self.totals.iter().map(|(epoch, it)| it.spent.saturating_sub(it.issued).min(self.allowance(*epoch))).sum()
    }
}
