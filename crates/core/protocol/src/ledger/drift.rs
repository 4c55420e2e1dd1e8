//! How the books follow the records after a loss.
//!
//! Only an ordinary claim is *counted* as a payment, and books a fee. Records also come and go in other ways: a loss takes
//! them, a recovery pools them from other histories, and a repair claim writes them again. None of those can tell whether
//! the books count the spend. So each only moves the *drift*, which is the records less what was counted.
//!
//! The books show each total as the counted one plus any positive drift. A record that returns thus first fills the gap that
//! a loss left, and the order in which records arrive changes nothing.

use crate::{BOOKS, CANCELLED, DISPLACED, EpochNumber, Ledger, NUMBERED, Recount, Totals, is_money};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_cashu::treasury::DepositSums;

/// One epoch's drift, as the difference of two sums that only grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Drift {
    /// What repair claims have written and recounts have found. [`Ledger::totals`] includes it.
    pub gained: Totals,
    /// What is known to have gone. Until a recount, each loss's [estimate](crate::Loss::unrecorded) adds to it.
    pub lost: Totals,
}

impl Ledger {
    /// An epoch's totals as the books show them: for each, what was counted or what is on record, whichever is more.
    #[inline]
    pub fn books(&self, epoch: EpochNumber) -> Totals {
        let written = self.written(epoch);
        self.drift.get(&epoch).map_or(written, |drift| written.since(&drift.gained.since(&self.excess(epoch))))
    }

    /// [`Self::books`] for every epoch that has had a record.
    pub fn all_books(&self) -> impl Iterator<Item = (EpochNumber, Totals)> + Clone {
        self.totals.keys().map(|&epoch| (epoch, self.books(epoch)))
    }

    /// What the ordinary claims of this history have added to an epoch.
    pub fn counted(&self, epoch: EpochNumber) -> Totals {
        self.written(epoch).since(&self.drift_of(epoch).gained)
    }

    /// The most by which an epoch's records can fall short of its books.
    pub fn unrecorded(&self, epoch: EpochNumber) -> Totals {
        self.lost_at_most(epoch).since(&self.drift_of(epoch).gained)
    }

    /// The most by which the inputs on record can fall short of those that the books count.
    ///
    /// The retry of a spend that has no record left looks like a new spend, and is counted again. So the books are exact
    /// only while this is zero, and otherwise may count spends of up to this value twice.
    pub fn unrecorded_inputs(&self) -> u128 {
        self.totals.keys().filter(|epoch| is_money(**epoch)).map(|epoch| self.unrecorded(*epoch).inputs()).sum()
    }

    /// The least and the most that an epoch's records can add up to, unless the ledger [awaits a recount](Self::awaits_recount).
    pub fn recorded(&self, epoch: EpochNumber) -> [Totals; 2] {
        [self.lost_at_most(epoch), self.drift_of(epoch).lost].map(|lost| self.written(epoch).since(&lost))
    }

    /// Whether a loss may have left the stores without records that the books count.
    pub fn lacks_records(&self) -> bool {
        self.losses.iter().any(|loss| !loss.unrecorded.is_empty())
            || self.drift.keys().any(|epoch| self.unrecorded(*epoch) != Totals::default())
    }

    /// Whether the stores may hold records that the ledger does not know of. One [`Recount`] ends that.
    pub fn awaits_recount(&self) -> bool {
        self.losses.iter().any(|loss| loss.uncounted_through.is_some())
    }

    /// What outputs and fees are worth beyond all inputs: the value that the bank has signed and was never paid for.
    pub fn deficit(&self) -> u128 {
        self.imbalance().max(0).cast_unsigned()
    }

    /// What inputs are worth beyond all outputs and fees. Their outputs are lost, or they paid fees in another history.
    pub fn unmatched(&self) -> u128 {
        self.imbalance().min(0).unsigned_abs()
    }

    /// The value of the coins that pooled histories gave to different spends, once for each spend after the first.
    pub fn honoured_twice(&self) -> u128 {
        let stand_ins = self.books(DISPLACED);
        stand_ins.issued.saturating_sub(stand_ins.spent) + self.redemptions().map(|it| it.issued).sum::<u128>()
    }

    /// Whether the counted outputs and the fees add up to the counted inputs.
    ///
    /// Up to release 0.6.0, what a recovery pooled was counted too. So after a loss the outputs may be worth more.
    pub fn is_balanced(&self) -> bool {
        let imbalance = self.imbalance_of(|epoch| self.counted(epoch));
        imbalance == 0 || imbalance > 0 && !self.losses.is_empty()
    }

    /// The entry that brings this ledger to the `records` that the stores held at its position.
    pub fn recount(&self, records: &BTreeMap<EpochNumber, Totals>) -> Recount {
        let mut recount = Recount { generation: self.view.generation, gained: BTreeMap::new(), lost: BTreeMap::new() };
        for &epoch in self.totals.keys().chain(records.keys()).filter(|epoch| !self.is_archived(**epoch)) {
            let ([_, expected], found) = (self.recorded(epoch), records.get(&epoch).copied().unwrap_or_default());
            let unless_zero = |totals: Totals| (totals != Totals::default()).then_some((epoch, totals));
            recount.gained.extend(unless_zero(found.since(&expected)).filter(|_| !NUMBERED.contains(&epoch)));
            recount.lost.extend(unless_zero(expected.since(&found)));
        }
        recount
    }

    pub(super) fn apply_recount(&mut self, Recount { generation, gained, lost }: &Recount) {
        if !self.awaits_recount() || *generation != self.view.generation {
            return;
        }
        self.change_drift(|ledger| {
            // An archived epoch cannot be recounted, so what it was thought to lack stays so.
            let estimates = ledger.losses.iter().flat_map(|loss| loss.unrecorded.clone());
            let archived = Vec::from_iter(estimates.filter(|(epoch, _)| ledger.is_archived(*epoch)));
            for loss in &mut ledger.losses {
                (loss.uncounted_through, loss.unrecorded) = (None, BTreeMap::new());
            }
            ledger.gain(gained.clone());
            ledger.lose(archived.into_iter().chain(lost.clone()));
        });
    }

    /// Applies the writes of a repair claim.
    #[cold]
    pub(super) fn apply_repair(&mut self, written: &[(EpochNumber, Totals)]) {
        self.change_drift(|ledger| ledger.gain(written.iter().copied()));
    }

    /// Whether the books show any record that was never counted.
    pub(super) fn has_excess(&self) -> bool {
        self.drift.keys().any(|epoch| self.excess(*epoch) != Totals::default())
    }

    pub(super) fn lose(&mut self, lost: impl IntoIterator<Item = (EpochNumber, Totals)>) {
        lost.into_iter().for_each(|(epoch, totals)| self.drift.entry(epoch).or_default().lost += totals);
    }

    fn gain(&mut self, gained: impl IntoIterator<Item = (EpochNumber, Totals)>) {
        for (epoch, totals) in gained {
            *self.totals.entry(epoch).or_default() += totals;
            self.drift.entry(epoch).or_default().gained += totals;
        }
    }

    /// Makes a change to the drift, and has the sums of payouts and deposits follow it.
    pub(super) fn change_drift(&mut self, change: impl FnOnce(&mut Self)) {
        let (payouts_before, deposits_before) = self.uncounted_sums();
        change(self);
        let (payouts, deposits) = self.uncounted_sums();
        self.payouts.set_uncounted(payouts_before, payouts);
        let moved =
            |floor: DepositSums| floor.zip(deposits, u128::saturating_add).zip(deposits_before, u128::saturating_sub);
        self.deposit_floor = self.deposit_floor.map(moved);
    }

    /// The payouts and the deposits that are on record and were never counted.
    fn uncounted_sums(&self) -> (u128, DepositSums) {
        // A deposit is a note and an output in the books, and a payout is an output alone.
        let Totals { issued, notes, .. } = self.excess(BOOKS);
        let deposits =
            DepositSums { deposited: issued.min(notes), cancelled: self.excess(CANCELLED).issued, rejected: 0 };
        (issued.saturating_sub(notes), deposits)
    }

    /// The outputs and the fees, less the inputs, as the books show them.
    pub(super) fn imbalance(&self) -> i128 {
        self.imbalance_of(|epoch| self.books(epoch))
    }

    fn imbalance_of(&self, totals: impl Fn(EpochNumber) -> Totals) -> i128 {
        let money = self.totals.keys().copied().filter(|epoch| is_money(*epoch)).map(totals);
        money.map(|it| it.issued.cast_signed() - it.inputs().cast_signed()).sum::<i128>() + self.fees.cast_signed()
    }

    /// The drift where it is positive.
    fn excess(&self, epoch: EpochNumber) -> Totals {
        self.drift_of(epoch).gained.since(&self.lost_at_most(epoch))
    }

    fn lost_at_most(&self, epoch: EpochNumber) -> Totals {
        let mut lost = self.drift_of(epoch).lost;
        self.losses.iter().filter_map(|loss| loss.unrecorded.get(&epoch)).for_each(|estimate| lost += *estimate);
        lost
    }

    fn drift_of(&self, epoch: EpochNumber) -> Drift {
        self.drift.get(&epoch).copied().unwrap_or_default()
    }

    #[inline]
    fn written(&self, epoch: EpochNumber) -> Totals {
        self.totals.get(&epoch).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests;
