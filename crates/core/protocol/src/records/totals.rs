//! The sums of an epoch's records.

use crate::{EpochNumber, Kind, is_money};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_cashu::Denomination;

/// The value of an epoch's records, by kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// Outputs signed.
    pub issued: u128,
    /// Coins spent.
    pub spent: u128,
    /// Treasury notes spent.
    pub notes: u128,
}

impl Totals {
    /// Counts one record.
    #[inline]
    pub fn add(&mut self, kind: Kind, denomination: Denomination) {
        let total = match kind {
            Kind::Coin => &mut self.spent,
            Kind::Note => &mut self.notes,
            Kind::Output => &mut self.issued,
        };
        *total += u128::from(denomination.amount());
    }

    /// What was counted since `earlier`.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            issued: self.issued.saturating_sub(earlier.issued),
            spent: self.spent.saturating_sub(earlier.spent),
            notes: self.notes.saturating_sub(earlier.notes),
        }
    }

    /// The value of the inputs.
    pub fn inputs(&self) -> u128 {
        self.spent + self.notes
    }

    /// The value of the inputs of all epochs.
    pub fn spent_in(books: &BTreeMap<EpochNumber, Self>) -> u128 {
        books.iter().filter(|(epoch, _)| is_money(**epoch)).map(|(_, totals)| totals.inputs()).sum()
    }
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, Self { issued, spent, notes }: Self) {
        self.issued += issued;
        self.spent += spent;
        self.notes += notes;
    }
}
