//! The rejected payouts that await acknowledgement, and so must be left out of what is owed.

use super::Payouts;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// Their amounts by number, so that a rejection that is sent again after a loss counts once.
///
/// Past [`Payouts::BACKLOG`] of them, when an alarm already sounds, the oldest share the first entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EarlyRejections(BTreeMap<u64, u64>);

impl EarlyRejections {
    /// Whether this payout is surely not among them.
    pub fn lacks(&self, number: u64) -> bool {
        let may_be_shared = self.0.len() as u64 == Payouts::BACKLOG && self.0.range(..number).next().is_none();
        !may_be_shared && !self.0.contains_key(&number)
    }

    pub(super) fn insert(&mut self, number: u64, amount: u64) {
        self.0.entry(number).or_insert(amount);
        if self.0.len() as u64 > Payouts::BACKLOG
            && let Some((_, oldest)) = self.0.pop_first()
            && let Some(next) = self.0.values_mut().next()
        {
            *next = next.saturating_add(oldest);
        }
    }

    pub(super) fn acknowledge(&mut self, through: u64) {
        self.0.extract_if(..=through, |_, _| true).for_each(drop);
    }

    pub(super) fn value(&self) -> u128 {
        self.0.values().copied().map(u128::from).sum()
    }
}
