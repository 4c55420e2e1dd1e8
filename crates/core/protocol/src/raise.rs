//! Lifting the books to records that a recovery pooled from other histories, and that the books never counted.

use crate::{DEPOSIT_FEED, EpochNumber, Generation, Totals, is_money};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The epochs whose keys stand for numbers, which forks use again. Their records are pooled only within one history, and
/// their totals are never raised.
pub const NUMBERED: [EpochNumber; 1] = [DEPOSIT_FEED];

/// How the records differed from the books at an audit. Later claims add to both alike, so it holds at any later position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Raise {
    /// The generation of that audit.
    pub generation: Generation,
    /// By how much the records exceeded the books.
    pub by: BTreeMap<EpochNumber, Totals>,
    /// By how much they fell short. It replaces the estimates of all losses so far.
    pub unrecorded: BTreeMap<EpochNumber, Totals>,
}

pub(crate) fn money(totals: &BTreeMap<EpochNumber, Totals>) -> Totals {
    let mut all = Totals::default();
    totals.iter().filter(|(epoch, _)| is_money(**epoch)).for_each(|(_, totals)| all += *totals);
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Kind::*;
    use crate::fixture::{self, claim, write};
    use crate::{BOOKS, Command, Ledger};

    #[test]
    fn one_pooling_allows_one_raise_which_shows_what_was_honoured_twice() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&claim([write(Note, 1, 1, 8), write(Output, 1, 2, 8)]));
        ledger.apply_claim(&claim([write(Coin, 1, 3, 8), write(Output, 1, 4, 8)]));
        // A fork melted the same coin, and listed a deposit.
        let by = [
            (BOOKS, Totals { issued: 8, ..Totals::default() }),
            (DEPOSIT_FEED, Totals { issued: 2, spent: 1, notes: 1 }),
        ];
        let raise = |number| {
            let generation = Generation { number, nonce: 0 };
            Command::RaiseBooks(Box::new(Raise { generation, by: by.into(), unrecorded: BTreeMap::new() }))
        };
        ledger.apply_command(3, &Command::RaiseLoss(1));
        ledger.apply_command(4, &raise(0));
        ledger.losses[0].uncounted_through = Some(2);
        ledger.apply_command(5, &raise(1));
        assert_eq!((ledger.deficit, ledger.awaits_recount()), (0, true));
        for position in [6, 7] {
            ledger.apply_command(position, &raise(0));
            assert_eq!((ledger.deficit, ledger.payouts.total_value(), ledger.last_deposit()), (8, 8, 0));
            assert!(ledger.is_balanced() && !ledger.awaits_recount() && ledger.deposits_owed() == 0);
        }
    }

    #[test]
    #[ignore = "known bug: weft-3"]
    #[should_panic(expected = "one swap is booked as a fee and as honoured twice")]
    fn a_tail_whose_outputs_are_pooled_after_its_inputs_is_no_deficit() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&claim([write(Note, 1, 1, 8), write(Output, 1, 2, 8)]));
        ledger.apply_command(1, &Command::RaiseLoss(1));
        for (position, issued, spent) in [(2, 0, 8), (3, 8, 0)] {
            ledger.losses[0].uncounted_through = Some(2);
            let by = [(1, Totals { issued, spent, notes: 0 })].into();
            let raise = Raise { generation: Generation::default(), by, unrecorded: BTreeMap::new() };
            ledger.apply_command(position, &Command::RaiseBooks(raise.into()));
        }
        assert_eq!((ledger.fees, ledger.deficit), (0, 0), "one swap is booked as a fee and as honoured twice");
    }

    /// trail-9
    #[test]
    fn fees_hide_no_coin_that_was_honoured_twice() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_command(1, &Command::RaiseLoss(1));
        ledger.losses[0].uncounted_through = Some(2);
        // For a fee of 1 each, a fork swapped 63 coins of 2, and one of 64 that is spent here too.
        let by = [(1, 126, 126), (crate::DISPLACED, 64, 0)];
        let by = by.map(|(epoch, issued, spent)| (epoch, Totals { issued, spent, notes: 0 })).into();
        let raise = Raise { generation: Generation::default(), by, unrecorded: BTreeMap::new() };
        ledger.apply_command(2, &Command::RaiseBooks(raise.into()));
        assert_eq!((ledger.deficit, ledger.fees, ledger.is_balanced()), (64, 64, true));
    }
}
