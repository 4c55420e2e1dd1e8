//! Lifting the books to records that a recovery pooled from other histories, and that the books never counted.

use crate::{BOOKS, DEPOSIT_FEED, EpochNumber, Generation, Ledger, Totals, is_money};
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

impl Ledger {
    /// Whether the stores may hold records that the books do not count. One [`Raise`] ends that.
    pub fn awaits_recount(&self) -> bool {
        self.losses.iter().any(|loss| loss.uncounted_through.is_some())
    }

    /// Whether the outputs and the fees add up to the inputs and the deficit.
    pub fn is_balanced(&self) -> bool {
        let all = money(&self.totals);
        all.issued + self.fees == all.inputs() + self.deficit
    }

    pub(crate) fn apply_raise(&mut self, Raise { generation, by, unrecorded }: &Raise) {
        if !self.awaits_recount() || *generation != self.view.generation {
            return;
        }
        for loss in &mut self.losses {
            (loss.uncounted_through, loss.unrecorded) = (None, BTreeMap::new());
        }
        self.losses.last_mut().expect("a loss awaited the recount").unrecorded.clone_from(unrecorded);
        let (mut by, before) = (by.clone(), self.counted_deposits());
        by.retain(|epoch, _| !NUMBERED.contains(epoch));
        by.iter().for_each(|(epoch, excess)| *self.totals.entry(*epoch).or_default() += *excess);
        let all = money(&by);
        self.fees += all.inputs().saturating_sub(all.issued);
        self.deficit += all.issued.saturating_sub(all.inputs());
        // A deposit is a note and an output in the books, and a payout is an output alone.
        self.payouts.total += by.get(&BOOKS).map_or(0, |books| books.issued.saturating_sub(books.notes));
        let pooled = self.counted_deposits().zip(before, u128::saturating_sub);
        self.deposit_floor = self.deposit_floor.map(|floor| floor.zip(pooled, u128::saturating_add));
    }
}

fn money(totals: &BTreeMap<EpochNumber, Totals>) -> Totals {
    let mut all = Totals::default();
    totals.iter().filter(|(epoch, _)| is_money(**epoch)).for_each(|(_, totals)| all += *totals);
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Command;
    use crate::Kind::*;
    use crate::fixture::{self, claim, write};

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
}
