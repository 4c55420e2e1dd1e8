//! What an entry's claims do to the books, for stores, which see only their own share of its records.

use crate::{Claim, EncodedWrite, EpochNumber, PayoutStep, Totals, is_money, log::claim};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// The change that some claims make to the [`Ledger`](crate::Ledger).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Turnover {
    /// Of the ordinary claims.
    pub(crate) totals: Vec<(EpochNumber, Totals)>,
    pub(crate) steps: Vec<Step>,
}

/// A change that must be made in the order of the claims.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Step {
    Payout(PayoutStep),
    /// What one repair claim writes.
    Repair(Vec<(EpochNumber, Totals)>),
}

impl Turnover {
    /// Counts one more claim.
    pub fn add(&mut self, claim: &Claim) {
        let mut repaired = Vec::new();
        let totals = if claim.provisos.is_repair { &mut repaired } else { &mut self.totals };
        claim.writes.iter().for_each(|write| of(totals, write.epoch).add(write.kind, write.denomination));
        self.add_steps(repaired, claim.payout.clone());
    }

    /// Counts the encoded claim at the front of `rest`, and hands over each of its writes.
    #[inline]
    pub fn add_encoded(&mut self, rest: &mut &[u8], mut each: impl FnMut(&EncodedWrite)) -> io::Result<()> {
        let mut repaired = Vec::new();
        let totals = if claim::is_repair(rest) { &mut repaired } else { &mut self.totals };
        let payout = claim::scan(rest, |write| {
            of(totals, write.epoch).add(write.kind, write.denomination);
            each(&write);
        })?;
        self.add_steps(repaired, payout);
        Ok(())
    }

    #[inline(always)]
    fn add_steps(&mut self, repaired: Vec<(EpochNumber, Totals)>, payout: Option<Box<PayoutStep>>) {
        if !repaired.is_empty() {
            self.steps.push(Step::Repair(repaired));
        }
        if let Some(step) = payout {
            self.steps.push(Step::Payout(*step));
        }
    }

    /// The ordinary claims' inputs less their outputs, unless that is negative.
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

#[inline(always)]
fn of(totals: &mut Vec<(EpochNumber, Totals)>, epoch: EpochNumber) -> &mut Totals {
    match totals.iter().position(|(other, _)| *other == epoch) {
        Some(index) => &mut totals[index].1,
        None => &mut totals.push_mut((epoch, Totals::default())).1,
    }
}
