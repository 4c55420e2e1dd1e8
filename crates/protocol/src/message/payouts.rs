//! Between a signer and the leader: the payout feed, and the length of the deposit feed.

use super::view::Stamp;
use crate::{Ledger, PayoutCursor};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;
use tallow_cashu::treasury::{Gap, PAGE_ITEMS_MAX, PayoutPage};

/// Asks a sequencer for the committed payouts after a number.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutsQuery {
    /// Comes back in the answer.
    pub id: u64,
    /// The list, and the number.
    pub after: PayoutCursor,
}

/// The feed as of a committed position.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutsReply {
    /// From the query.
    pub id: u64,
    /// Its mark has the position.
    pub stamp: Stamp,
    /// The payouts.
    pub page: PayoutPage,
    /// The numbers of the deposit feed. The stores hold its items.
    pub deposits: DepositNumbers,
}

/// Which numbers the deposit feed has given out.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct DepositNumbers {
    /// It has reached this one.
    pub last: u64,
    /// Its items up to this one are in format version 2.
    pub last_v2: u64,
    /// It has skipped these, which are in order.
    pub gaps: Vec<Gap>,
    /// Whether an operator has ever accepted a loss, so that items may be missing.
    pub has_loss: bool,
}

impl DepositNumbers {
    /// The first of the skipped numbers that come after this one.
    pub fn next_gap(&self, after: u64) -> Option<Gap> {
        let gap = self.gaps.iter().find(|gap| gap.last > after)?;
        Some(Gap { first: gap.first.max(after + 1), ..*gap })
    }

    /// The numbers of the page after this one. They stop at a gap, which may be far too long to look through.
    pub fn page(&self, after: u64) -> RangeInclusive<u64> {
        let end = self.next_gap(after).map_or(self.last, |gap| gap.first - 1);
        page_until(after, end)
    }

    /// The same, but on into that gap. A store that a recovery took from a fork has items under its first numbers.
    pub fn page_into_gap(&self, after: u64) -> RangeInclusive<u64> {
        page_until(after, self.next_gap(after).map_or(self.last, |gap| gap.last))
    }
}

fn page_until(after: u64, end: u64) -> RangeInclusive<u64> {
    after.saturating_add(1)..=end.min(after.saturating_add(PAGE_ITEMS_MAX as u64))
}

impl From<&Ledger> for DepositNumbers {
    fn from(ledger: &Ledger) -> Self {
        Self {
            last: ledger.last_deposit(),
            last_v2: ledger.last_v2_deposit(),
            gaps: ledger.deposit_gaps.clone(),
            has_loss: !ledger.losses.is_empty(),
        }
    }
}
