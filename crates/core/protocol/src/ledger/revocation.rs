//! What forgeries have cost, as the overdrafts of revoked keysets show it.

use crate::{EpochNumber, Ledger};

impl Ledger {
    /// How much of an epoch's overdraft forgeries can explain: they may have taken all that a revoked one issued. That is no
    /// limit on a thief, who raises it with each swap.
    pub(crate) fn forged_max(&self, epoch: EpochNumber) -> u128 {
        if self.view.epoch(epoch).is_some_and(|it| it.revoked) { self.books(epoch).issued } else { 0 }
    }

    /// What revoked keysets have taken back and never issued. It reaches the value of the forgeries that were honoured once
    /// every honest coin is recouped.
    pub fn forged(&self) -> u128 {
        self.all_books().map(|(epoch, it)| it.spent.saturating_sub(it.issued).min(self.forged_max(epoch))).sum()
    }
}
