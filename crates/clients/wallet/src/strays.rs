//! The money that a lost copy of the wallet took in, as far as scans can tell.
//!
//! The bank lets only one token have an invoice's own outputs. A sale on other outputs leaves no such trace, only its
//! coins: one for each bit of its amount, in rising order, on counters in a row. So a copy that has found such a row
//! cannot rule out that an older invoice of that amount is paid.

use crate::deal::OtherPayment;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Beyond so many rows, every amount is taken to be among them.
const ROWS_MAX: usize = 1000;

/// The value of each row that has a coin which the folder did not know of, and the round in which it was last found.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Strays {
    rows: BTreeMap<u64, u64>,
    /// The last round in which they were too many.
    overflowed_at: u64,
    /// The same by its last counter, for a row that a swap of the wallet's own was asking for. It counts unless that clears.
    #[serde(default)]
    awaited: BTreeMap<u64, (u64, u64)>,
}

/// Coins of rising amounts on counters in a row, which end before `next`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Row {
    next: u64,
    value: u64,
}

impl Row {
    /// Goes on to a later coin, and returns the value of the row that ends with it.
    pub fn advance(&mut self, counter: u64, amount: u64) -> u64 {
        let before = if counter == self.next && amount > self.value { self.value } else { 0 };
        *self = Self { next: counter + 1, value: before | amount };
        self.value
    }
}

impl Strays {
    pub fn note(&mut self, row: u64, round: u64) {
        self.rows.insert(row, round);
        if self.rows.len() > ROWS_MAX {
            (self.rows, self.overflowed_at) = (BTreeMap::new(), round);
        }
    }

    pub fn note_awaited(&mut self, counter: u64, row: u64, round: u64) {
        self.awaited.insert(counter, (row, round));
    }

    /// Notes that a swap of the wallet's own has had this counter signed.
    pub fn explain(&mut self, counter: u64) {
        self.awaited.remove(&counter);
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.awaited.is_empty() && self.overflowed_at == 0
    }

    /// Whether a row that ends in the coins of `amount` was found after the invoice with this serial was written.
    /// `is_awaited` says whether a swap that asks for a counter is still unanswered.
    pub fn payment(&self, amount: u64, serial: u64, is_awaited: impl Fn(u64) -> bool) -> OtherPayment {
        let values = amount..=amount | (amount & amount.wrapping_neg()).saturating_sub(1);
        if self.overflowed_at > serial || self.rows.range(values.clone()).any(|(_, round)| *round > serial) {
            return OtherPayment::Possible;
        }
        let alike = self.awaited.iter().filter(|(_, (row, round))| values.contains(row) && *round > serial);
        let judge = |counter| if is_awaited(counter) { OtherPayment::Unknown } else { OtherPayment::Possible };
        alike.map(|(counter, _)| judge(*counter)).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Strays {
        fn may_hold(&self, amount: u64, serial: u64) -> bool {
            self.payment(amount, serial, |_| false) == OtherPayment::Possible
        }
    }

    #[test]
    fn only_coins_that_rise_in_a_row_can_be_a_sale() {
        let (mut row, mut strays) = (Row::default(), Strays::default());
        for (counter, amount) in [(0, 1), (1, 4), (2, 16), (3, 8), (5, 32)] {
            strays.note(row.advance(counter, amount), 7);
        }
        let sales: Vec<_> = (1..64).filter(|amount| strays.may_hold(*amount, 6)).collect();
        assert_eq!(sales, [1, 4, 5, 8, 16, 20, 21, 32]);
        assert!(!strays.may_hold(21, 8));
        (1..5000).for_each(|row| strays.note(row, 9));
        assert!(strays.rows.len() <= ROWS_MAX && strays.may_hold(21, 8) && !strays.may_hold(21, 10));
    }
}
