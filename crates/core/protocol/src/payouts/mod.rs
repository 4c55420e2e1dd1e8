//! The payout feed. The stores [keep](file) each payout for ever, and the ledger has only numbers and sums.

mod doubtful;
pub mod file;
mod numbers;
mod rejected;
mod step;
#[cfg(test)]
mod tests;

pub use doubtful::{Doubtful, FeedGap};
pub use numbers::Numbers;
pub use rejected::EarlyRejections;
pub use step::PayoutStep;

use crate::Claim;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;
use tallow_cashu::treasury::MeltQuote;

/// The ledger's part of the payout feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payouts {
    pub(crate) acknowledged: u64,
    /// The highest number given out or passed over.
    pub(crate) last: u64,
    pub(crate) total: u128,
    pub(crate) settled: u64,
    /// The payouts up to this number were dropped before the stores kept any.
    pub(crate) forgotten: u64,
    /// The numbers of those that this history has filed, their value, and how much of that is acknowledged.
    pub(crate) filed: Numbers,
    pub(crate) sum: u128,
    pub(crate) acknowledged_sum: u128,
    pub(crate) rejected: u128,
    pub(crate) rejected_early: EarlyRejections,
    pub(crate) doubtful: Doubtful,
    /// Those that old log entries listed here, in order of number. A leader files them before it takes any claim.
    pub(crate) unfiled: VecDeque<(u64, MeltQuote)>,
}

impl Payouts {
    /// With this many awaiting acknowledgement, the core system has probably stopped collecting them.
    pub const BACKLOG: u64 = 10_000;
    /// At most this many are acknowledged and not settled, so a core system that shows no mark need not compare all it ever paid.
    pub(crate) const UNSETTLED_MAX: usize = 10_000;

    /// The last that the core system has acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// The last that the core system has surely read in this history.
    ///
    /// An acknowledgement names only a number, so after a restore it can take payouts that its sender never saw. That ends
    /// with the core system's next mark. But the mark may be another keeper's, so the latest acknowledgement is never settled.
    pub fn settled(&self) -> u64 {
        let next = self.given().after(self.settled).iter().next();
        next.map_or(self.acknowledged, |next| self.acknowledged.min(next - 1))
    }

    /// The numbers that this history has given out, but for the forgotten ones.
    pub fn given(&self) -> Numbers {
        let mut all = self.filed.clone();
        self.unfiled.iter().for_each(|(number, _)| all.insert(*number));
        all
    }

    /// The doubtful payouts of every loss.
    pub fn doubtful(&self) -> &Doubtful {
        &self.doubtful
    }

    /// Whether some are still in the ledger's lists, and not in the stores.
    pub fn has_unfiled(&self) -> bool {
        !self.unfiled.is_empty() || !self.doubtful.unfiled.is_empty()
    }

    /// How many await acknowledgement.
    pub fn owed_count(&self) -> u64 {
        self.given().after(self.acknowledged).count()
    }

    /// The value of those that await acknowledgement, and are not rejected.
    pub fn owed_value(&self) -> u128 {
        let unfiled = self.unfiled.iter().filter(|(number, _)| *number > self.acknowledged);
        let unfiled: u128 = unfiled.map(|(_, quote)| u128::from(quote.amount)).sum();
        (self.sum - self.acknowledged_sum + unfiled).saturating_sub(self.rejected_early.value()) + self.doubtful.owed
    }

    /// The value of those that were given back.
    pub fn rejected_value(&self) -> u128 {
        self.rejected
    }

    /// The value of every payout so far.
    pub fn total_value(&self) -> u128 {
        self.total
    }

    /// The highest number given out or passed over.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Takes out the payout of a claim that was applied and never commits. A list would otherwise owe it with no record.
    pub fn strike(&mut self, claim: &Claim) {
        if let Some(PayoutStep::Owe(struck)) = claim.payout.as_deref() {
            self.unfiled.retain(|(_, quote)| quote != struck);
        }
    }

    pub(crate) fn apply(&mut self, step: &PayoutStep) {
        match *step {
            PayoutStep::Add(amount) => {
                (self.last, self.total) = (self.last + 1, self.total + u128::from(amount));
                self.note_filed(self.last, amount);
            }
            PayoutStep::Acknowledge { through, settled, sum } => self.acknowledge(self.last.min(through), settled, sum),
            PayoutStep::File => match self.unfiled.pop_front() {
                Some((number, quote)) => self.note_filed(number, quote.amount),
                None => _ = self.doubtful.unfiled.pop(),
            },
            PayoutStep::Reject { number, amount } => {
                self.rejected += u128::from(amount);
                self.doubtful.owed = self.doubtful.owed.saturating_sub(if number == 0 { amount.into() } else { 0 });
                self.note_rejected(number, amount);
            }
            PayoutStep::RejectedElsewhere { number, amount } => self.note_rejected(number, amount),
            PayoutStep::Refile(_) => {
                self.last += 1;
                self.doubtful.own.insert(self.last);
                self.doubtful.count += 1;
            }
            PayoutStep::Owe(_) | PayoutStep::Forget(_) | PayoutStep::AcknowledgeListed(..) => {
                crate::old::payouts::replay(self, step);
            }
        }
    }

    /// Follows a change in the value of the payouts that are on record and that no claim of this history added.
    ///
    /// Those are another history's latest, so they are the first to be owed.
    pub(crate) fn set_uncounted(&mut self, before: u128, now: u128) {
        self.total = self.total + now - before;
        let Doubtful { owed, owed_at_most, .. } = &mut self.doubtful;
        let (more, less) = (now.saturating_sub(before).min(*owed_at_most), before.saturating_sub(now).min(*owed));
        (*owed, *owed_at_most) = (*owed + more - less, *owed_at_most + less - more);
    }

    fn note_rejected(&mut self, number: u64, amount: u64) {
        if number > self.acknowledged {
            self.rejected_early.insert(number, amount);
        }
    }

    fn note_filed(&mut self, number: u64, amount: u64) {
        self.filed.insert(number);
        self.sum += u128::from(amount);
        if number <= self.acknowledged {
            self.acknowledged_sum = self.sum;
        }
    }

    fn acknowledge(&mut self, through: u64, settled: u64, sum: Option<u128>) {
        if through <= self.acknowledged {
            return;
        }
        let before = std::mem::replace(&mut self.acknowledged, through);
        let sum = if self.owed_count() == 0 { self.sum } else { sum.unwrap_or(0) };
        self.acknowledged_sum = sum.clamp(self.acknowledged_sum, self.sum);
        let oldest = self.filed.through(through).iter().nth_back(Self::UNSETTLED_MAX).unwrap_or(0);
        self.settled = self.settled.max(oldest.max(settled).min(before));
        self.rejected_early.acknowledge(through);
        if self.doubtful.foreign.after(through).count() == 0 {
            self.doubtful.owed = 0;
        }
    }
}
