//! What an entry's claims do to the books, for stores, which see only their own share of its records.

use crate::{Claim, EncodedWrite, EpochNumber, PayoutStep, Totals, claim, is_money};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// The change that some claims make to the [`Ledger`](crate::Ledger).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turnover {
    pub(crate) totals: Vec<(EpochNumber, Totals)>,
    pub(crate) payouts: Vec<PayoutStep>,
}

impl Turnover {
    /// Counts one more claim.
    pub fn add(&mut self, claim: &Claim) {
        claim.writes.iter().for_each(|write| self.of(write.epoch).add(write.kind, write.denomination));
        self.payouts.extend(claim.payout.as_deref().cloned());
    }

    /// Counts the encoded claim at the front of `rest`, and hands over each of its writes.
    #[inline]
    pub fn add_encoded(&mut self, rest: &mut &[u8], mut each: impl FnMut(&EncodedWrite)) -> io::Result<()> {
        let payout = claim::scan(rest, |write| {
            self.of(write.epoch).add(write.kind, write.denomination);
            each(&write);
        })?;
        if let Some(step) = payout {
            self.payouts.push(*step);
        }
        Ok(())
    }

    #[inline(always)]
    fn of(&mut self, epoch: EpochNumber) -> &mut Totals {
        match self.totals.iter().position(|(other, _)| *other == epoch) {
            Some(index) => &mut self.totals[index].1,
            None => &mut self.totals.push_mut((epoch, Totals::default())).1,
        }
    }

    /// The inputs' value less the outputs', unless that is negative.
    pub(crate) fn fees(&self) -> Option<u128> {
        let money = || self.totals.iter().filter(|(epoch, _)| is_money(*epoch));
        let sum = |part: fn(&Totals) -> u128| money().map(|(_, totals)| part(totals)).sum::<u128>();
        sum(Totals::inputs).checked_sub(sum(|totals| totals.issued))
    }

    /// Its encoded size.
    pub fn bytes(&self) -> usize {
        borsh::object_length(self).unwrap_or(0)
    }
}
