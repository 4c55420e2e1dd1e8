//! The payouts that the bank owes. They are part of the ledger, so neither expiry nor log trimming can lose one.

use crate::Ledger;
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use tallow_cashu::treasury::{MeltQuote, PAGE_ITEMS_MAX, Payout, PayoutPage};

/// What a claim does to the payouts. Logs hold these, so a new rule needs a new kind, at the end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PayoutStep {
    /// Adds one.
    Owe(MeltQuote),
    /// Forgets those up to this number. Only releases up to 0.3.0 wrote it.
    Forget(u64),
    /// Some are owed no more, but are kept until they are [settled](Payouts::settled).
    Acknowledge {
        /// The last of them.
        through: u64,
        /// The last that was acknowledged when the treasury last showed a mark of the leader's term. The leader fills it in.
        settled: u64,
    },
}

/// The numbers that a recovery passes over. Any payouts or deposits that had them are lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedGap {
    /// The last payout number that the books share with the lost history. Format version 2 did not record it.
    pub after: Option<u64>,
    /// Whether that is only the least that they share, since the books have numbered later payouts that it may lack.
    pub overlaps: bool,
    /// Payouts go on after this number. It is zero if the books lack none.
    pub last: u64,
    /// The same for deposits. Format version 2 passed over a fixed count of them instead.
    pub last_deposit: u64,
    /// How many of the books' last deposits may never have committed, so that the lost history gave their numbers to others.
    /// They are listed under the last of the numbers that are passed over.
    pub moved_deposits: u64,
    /// The payouts that were not [settled](Payouts::settled). Lost history may have led the core system past their numbers
    /// without showing them to it, and only its own records can tell. So they are kept for it, whatever it acknowledges.
    ///
    /// Those of a fork whose records the recovery kept follow, under the numbers that they had there.
    pub doubtful: Vec<(u64, MeltQuote)>,
}

/// Which payouts a reader wants, given the last number that it has. None is in both lists, so none is paid from both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PayoutCursor {
    /// Those of the feed after that number.
    Owed(u64),
    /// The [doubtful](FeedGap::doubtful) ones up to that number, highest first.
    Doubtful(u64),
}

impl PayoutCursor {
    /// For a reader that wants the feed's numbers, and no payouts.
    pub const END: Self = Self::Owed(u64::MAX);
}

/// What reports show of the payouts that the books list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutSums {
    /// The value of those that await acknowledgement.
    pub owed: u128,
    /// How many are [doubtful](FeedGap::doubtful).
    pub doubtful: usize,
}

impl Ledger {
    /// The sums of the payouts that it lists.
    pub fn payout_sums(&self) -> PayoutSums {
        PayoutSums { owed: self.payouts.owed_value(), doubtful: self.doubtful_payouts().count() }
    }

    /// The books for a report. The lists of payouts are left empty, since they can take megabytes.
    pub fn without_payout_lists(mut self) -> Self {
        self.payouts.kept.clear();
        self.losses.iter_mut().for_each(|loss| loss.feed_gap.doubtful.clear());
        self
    }

    /// The [doubtful](FeedGap::doubtful) payouts of every loss.
    pub fn doubtful_payouts(&self) -> impl Iterator<Item = &(u64, MeltQuote)> {
        self.losses.iter().flat_map(|loss| &loss.feed_gap.doubtful)
    }

    /// The payouts that an unknown loss would add to those, if the lost history surely had the same up to `shared`.
    ///
    /// `forks` are the books of the stores that bring records of another history. The coins that were melted there may stay
    /// spent, so what those books have not settled is owed here too.
    pub fn newly_doubtful_payouts(&self, shared: u64, forks: &[Payouts]) -> Vec<(u64, MeltQuote)> {
        let own = self.payouts.after(shared.min(self.payouts.acknowledged));
        let foreign = forks.iter().flat_map(|fork| &fork.kept);
        let mut listed: BTreeSet<_> = self.doubtful_payouts().map(|(_, quote)| quote.digest()).collect();
        own.chain(foreign).filter(|(_, quote)| listed.insert(quote.digest())).cloned().collect()
    }

    fn last_doubtful_payout(&self) -> u64 {
        self.doubtful_payouts().map(|(number, _)| *number).max().unwrap_or(0)
    }

    /// The next payouts of a list.
    pub fn payout_page(&self, cursor: PayoutCursor) -> PayoutPage {
        match cursor {
            PayoutCursor::Owed(after) => self.payouts.page(after),
            PayoutCursor::Doubtful(through) => {
                let mut all: Vec<_> = self.doubtful_payouts().filter(|(number, _)| *number <= through).collect();
                all.sort_by_key(|(number, _)| Reverse(*number));
                // A fork's payout can share its number with another, and a reader goes on below a page's lowest.
                let left_over = all.get(PAGE_ITEMS_MAX).map(|(number, _)| *number);
                let payouts = list(all.into_iter().filter(|(number, _)| Some(*number) > left_over));
                PayoutPage { payouts, acknowledged: 0, last: self.last_doubtful_payout() }
            }
        }
    }
}

fn list<'a>(payouts: impl Iterator<Item = &'a (u64, MeltQuote)>) -> Vec<Payout> {
    let payout = |(number, quote): &(u64, MeltQuote)| Payout {
        number: *number,
        amount: quote.amount,
        destination: quote.destination.clone(),
        quote: quote.clone(),
    };
    payouts.take(PAGE_ITEMS_MAX).map(payout).collect()
}

/// The payout feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payouts {
    pub(crate) acknowledged: u64,
    /// The highest number given out or passed over.
    pub(crate) last: u64,
    /// Those that are not [settled](Self::settled), in order of number.
    pub(crate) kept: VecDeque<(u64, MeltQuote)>,
    pub(crate) total: u128,
}

impl Payouts {
    /// While this many await acknowledgement, melts must wait, unless they are among the largest.
    pub const OWED_MAX: usize = 10_000;
    /// How many of each power of two are let in beyond that, so at most 6,400.
    const LARGEST_MAX: usize = 100;

    /// Whether one of this amount may be added. Customers are anonymous, so room is kept by amount.
    pub fn has_room_for(&self, amount: u64) -> bool {
        let is_as_large = |(_, owed): &&(u64, MeltQuote)| owed.amount.leading_zeros() <= amount.leading_zeros();
        self.owed_count() < Self::OWED_MAX
            || self.after(self.acknowledged).filter(is_as_large).nth(Self::LARGEST_MAX - 1).is_none()
    }

    /// The last that the core system has acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// The last that the core system has surely read in this history.
    ///
    /// An acknowledgement names only a number, so after a restore it can take payouts that its sender never saw. That ends
    /// with the core system's next mark. But the mark may be another keeper's, so the latest acknowledgement is never settled.
    pub fn settled(&self) -> u64 {
        self.kept.front().map_or(self.acknowledged, |(number, _)| self.acknowledged.min(number - 1))
    }

    /// How many await acknowledgement.
    pub fn owed_count(&self) -> usize {
        self.after(self.acknowledged).len()
    }

    /// The value of those that await acknowledgement.
    pub fn owed_value(&self) -> u128 {
        self.after(self.acknowledged).map(|(_, quote)| u128::from(quote.amount)).sum()
    }

    /// The value of every payout so far.
    pub fn total_value(&self) -> u128 {
        self.total
    }

    /// The highest number given out or passed over.
    pub fn last(&self) -> u64 {
        self.last
    }

    fn after(&self, after: u64) -> impl ExactSizeIterator<Item = &(u64, MeltQuote)> {
        self.kept.range(self.kept.partition_point(|(number, _)| *number <= after)..)
    }

    fn page(&self, after: u64) -> PayoutPage {
        let payouts = list(self.after(after.max(self.acknowledged)));
        PayoutPage { payouts, acknowledged: self.acknowledged, last: self.last }
    }

    pub(crate) fn apply(&mut self, step: &PayoutStep) {
        match step {
            PayoutStep::Owe(quote) => {
                self.total += u128::from(quote.amount);
                self.last += 1;
                self.kept.push_back((self.last, quote.clone()));
            }
            PayoutStep::Forget(through) => {
                self.acknowledged = self.acknowledged.max(self.last.min(*through));
                self.forget(*through);
            }
            PayoutStep::Acknowledge { through, settled } if self.last.min(*through) > self.acknowledged => {
                let before = std::mem::replace(&mut self.acknowledged, self.last.min(*through));
                // A core system that shows no mark settles nothing.
                let excess = (self.kept.len() - self.owed_count()).saturating_sub(Self::OWED_MAX);
                let oldest = self.kept.range(..excess).next_back().map_or(0, |(number, _)| *number);
                self.forget(oldest.max(*settled).min(before));
            }
            PayoutStep::Acknowledge { .. } => {}
        }
    }

    fn forget(&mut self, through: u64) {
        while self.kept.pop_front_if(|(number, _)| *number <= through).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    fn quote(amount: u64) -> MeltQuote {
        MeltQuote { amount, nonce: Hex([0; 16]), destination: "x".into() }
    }

    #[test]
    fn a_number_keeps_its_payout_whatever_is_acknowledged() {
        let mut payouts = Payouts::default();
        for amount in [10, 20, 30] {
            payouts.apply(&PayoutStep::Owe(quote(amount)));
        }
        let seen = |payouts: &Payouts, after| -> Vec<_> {
            payouts.page(after).payouts.iter().map(|payout| (payout.number, payout.amount)).collect()
        };
        assert_eq!(seen(&payouts, 1), [(2, 20), (3, 30)]);
        for through in [2, 2, 1] {
            payouts.apply(&PayoutStep::Acknowledge { through, settled: through });
            assert_eq!(seen(&payouts, 0), [(3, 30)]);
        }
        assert_eq!((payouts.page(3).last, payouts.owed_value(), payouts.total_value()), (3, 30, 60));
    }

    /// ledger-2
    #[test]
    fn an_acknowledgement_of_an_earlier_release_replays_to_that_releases_checkpoint() {
        let mut payouts = Payouts::default();
        (1..=3).for_each(|amount| payouts.apply(&PayoutStep::Owe(quote(amount))));
        payouts.apply(&borsh::from_slice(&[1, 2, 0, 0, 0, 0, 0, 0, 0]).unwrap());
        assert_eq!(payouts, Payouts { acknowledged: 2, last: 3, kept: [(3, quote(3))].into(), total: 6 });
    }

    /// ledger-3
    #[test]
    fn acknowledged_payouts_are_kept_until_they_are_settled_or_ten_thousand_have_followed() {
        let mut payouts = Payouts::default();
        (0..10_010).for_each(|_| payouts.apply(&PayoutStep::Owe(quote(1))));
        for (through, settled, expected) in [(1, 0, 0), (2, 0, 0), (3, 1, 1), (10_001, 0, 1), (10_003, 0, 3)] {
            payouts.apply(&PayoutStep::Acknowledge { through, settled });
            assert_eq!((payouts.acknowledged(), payouts.settled()), (through, expected));
        }
    }

    /// treasury-known-edge-13
    #[test]
    fn a_forks_payouts_are_each_listed_once_although_their_numbers_are_taken() {
        let owing = |amounts: std::ops::Range<u64>| {
            let mut payouts = Payouts::default();
            [1].into_iter().chain(amounts).for_each(|amount| payouts.apply(&PayoutStep::Owe(quote(amount))));
            payouts
        };
        let mut ledger = Ledger { payouts: owing(2..600), ..Ledger::new(crate::fixture::view(1)) };
        let mut fork = owing(600..1199);
        fork.apply(&PayoutStep::Acknowledge { through: 200, settled: 0 });
        let doubtful = ledger.newly_doubtful_payouts(0, &[fork, owing(600..700)]);
        ledger.apply_command(1, &crate::Command::RaiseLoss(1));
        ledger.losses[0].feed_gap.doubtful = doubtful;
        let first = ledger.payout_page(PayoutCursor::Doubtful(u64::MAX)).payouts;
        let second = ledger.payout_page(PayoutCursor::Doubtful(first.last().unwrap().number - 1)).payouts;
        let mut amounts = Vec::from_iter(first.iter().chain(&second).map(|payout| payout.amount));
        amounts.sort_unstable();
        assert_eq!(amounts, Vec::from_iter(1..1199));
    }

    /// treasury-known-core-15
    #[test]
    fn small_payouts_leave_room_for_larger_ones_and_the_whole_stays_bounded() {
        let mut payouts = Payouts::default();
        let counts = [1, 1, 1024, 2047, 512, 2048].map(|amount| {
            let before = payouts.owed_count();
            while payouts.has_room_for(amount) {
                payouts.apply(&PayoutStep::Owe(quote(amount)));
            }
            payouts.owed_count() - before
        });
        assert_eq!(counts, [10_000, 0, 100, 0, 0, 100]);
    }

    /// treasury-18
    #[test]
    fn the_payouts_of_the_latest_acknowledgement_are_doubtful_unless_the_lost_history_shares_them() {
        let mut ledger = Ledger::new(crate::fixture::view(1));
        (1..=4).for_each(|amount| ledger.payouts.apply(&PayoutStep::Owe(quote(amount))));
        for through in [1, 3, 3, 2] {
            ledger.payouts.apply(&PayoutStep::Acknowledge { through, settled: through });
        }
        let doubtful = |shared| Vec::from_iter(ledger.newly_doubtful_payouts(shared, &[]).iter().map(|it| it.0));
        assert_eq!((ledger.payouts.settled(), ledger.payouts.owed_count()), (1, 1));
        assert_eq!([0, 1, 4].map(doubtful), [vec![2, 3, 4], vec![2, 3, 4], vec![4]]);
    }
}
