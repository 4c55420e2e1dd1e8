//! Payments go before bulk work wherever both wait, and bulk work keeps a small share so that it is never starved.

use borsh::{BorshDeserialize, BorshSerialize};

/// While both classes wait, payments get this much work for each unit that bulk work gets.
const PAYMENT_WEIGHT: usize = 8;

/// A traffic class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Class {
    /// Spends of an ordinary size.
    #[default]
    Payment,
    /// Status queries, restores, large spends, and the spends of suspects.
    Bulk,
}

impl Class {
    /// In the order in which they index arrays.
    pub const ALL: [Self; 2] = [Self::Payment, Self::Bulk];
}

/// Whose turn it is at one resource.
#[derive(Debug, Default)]
pub struct Priority {
    /// The work that payments get before bulk work has its turn.
    owed_to_payments: usize,
}

impl Priority {
    /// The first of these that has work waiting goes next.
    pub fn order(&self) -> [Class; 2] {
        if self.owed_to_payments > 0 { Class::ALL } else { [Class::Bulk, Class::Payment] }
    }

    /// Counts work that has had its turn.
    pub fn charge(&mut self, class: Class, work: usize) {
        self.owed_to_payments = match class {
            Class::Payment => self.owed_to_payments.saturating_sub(work),
            Class::Bulk => PAYMENT_WEIGHT * work,
        };
    }
}
