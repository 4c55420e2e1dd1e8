//! Correcting the sums of deposits after a loss.

use crate::{BOOKS, CANCELLED, Correction, Ledger};
use tallow_cashu::treasury::DepositSums;

impl Ledger {
    /// The value of all deposits, and of those that were cancelled or are refunds.
    pub fn deposit_sums(&self) -> DepositSums {
        let Correction { counted, right, .. } = self.correction;
        self.counted_deposits().zip(right, u128::saturating_add).zip(counted, u128::saturating_sub)
    }

    /// The same by the totals alone.
    pub(crate) fn counted_deposits(&self) -> DepositSums {
        let issued = |epoch| self.books(epoch).issued;
        DepositSums {
            deposited: issued(BOOKS).saturating_sub(self.payouts.total_value()),
            cancelled: issued(CANCELLED),
            rejected: self.payouts.rejected_value(),
        }
    }

    /// The least that the sums of deposits can be, if a loss may have made the books miscount them.
    ///
    /// They are no less than at the loss, though release 0.4.0 recorded no such floor. And only what a loss left in the books
    /// and on no store can be counted twice. So a pooled deposit stays owed, though no feed lists it until it is sent again.
    pub fn deposits_at_least(&self) -> Option<DepositSums> {
        let (books, cancelled) = (self.unrecorded(BOOKS), self.unrecorded(CANCELLED).issued);
        let lost = books.issued.max(books.notes);
        let twice = DepositSums { deposited: lost, cancelled, rejected: lost };
        let floor = self.deposit_floor.or((twice != DepositSums::default()).then(DepositSums::default))?;
        Some(self.counted_deposits().zip(twice, u128::saturating_sub).zip(floor, u128::max))
    }

    /// The correction that brings these books to what the feed listed at the same position, if they may have one.
    ///
    /// It goes no lower than the books were at the loss, in case the core system has not sent everything again.
    pub fn correction_to(&self, listed: DepositSums) -> Option<Correction> {
        let (floor, counted) = (self.deposit_floor.unwrap_or_default(), self.counted_deposits());
        let right = listed.zip(self.deposits_at_least()?, u128::max);
        // Pooled records that the books lack are for the recount to add.
        let right = if self.awaits_recount() { right.zip(counted, u128::min) } else { right };
        Some(Correction { floor, counted, right })
    }

    /// How much the correction adds to the deposits that are owed.
    pub(crate) fn owed_correction(&self) -> i128 {
        let open = |sums: DepositSums| sums.deposited.cast_signed() - sums.cancelled.cast_signed();
        open(self.correction.right) - open(self.correction.counted)
    }
}
