//! What an entry's claims do to the books, for stores, which see only their own share of its records.

use crate::{Claim, EpochNumber, PayoutStep, Totals};
use borsh::{BorshDeserialize, BorshSerialize};

/// The change that some claims make to the [`Ledger`](crate::Ledger).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turnover {
    pub(crate) totals: Vec<(EpochNumber, Totals)>,
    pub(crate) payouts: Vec<PayoutStep>,
}

impl Turnover {
    /// Counts one more claim.
    pub fn add(&mut self, claim: &Claim) {
        for writes in claim.writes.chunk_by(|one, other| one.epoch == other.epoch) {
            let index = self.totals.iter().position(|(epoch, _)| *epoch == writes[0].epoch).unwrap_or_else(|| {
                self.totals.push((writes[0].epoch, Totals::default()));
                self.totals.len() - 1
            });
            writes.iter().for_each(|write| self.totals[index].1.add(write.kind, write.denomination));
        }
        self.payouts.extend(claim.payout.as_deref().cloned());
    }

    /// The inputs' value less the outputs', unless that is negative.
    pub(crate) fn fees(&self) -> Option<u128> {
        let sum = |part: fn(&Totals) -> u128| self.totals.iter().map(|(_, totals)| part(totals)).sum::<u128>();
        sum(Totals::inputs).checked_sub(sum(|totals| totals.issued))
    }

    /// Its encoded size.
    pub fn bytes(&self) -> usize {
        borsh::object_length(self).unwrap_or(0)
    }
}
