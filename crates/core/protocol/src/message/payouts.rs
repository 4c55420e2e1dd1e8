//! Between a signer and the leader: which numbers the two feeds have given out. The stores hold their items.

use super::view::Stamp;
use crate::{DEPOSIT_FEED, Day, Doubtful, EarlyRejections, Generation, History, Ledger, Numbers, Position};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::{Range, RangeInclusive};
use tallow_cashu::treasury::{Gap, PAGE_ITEMS_MAX, Statement};

/// Asks a sequencer for the committed numbers.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutsQuery {
    /// Comes back in the answer.
    pub id: u64,
    /// Present if the statements of these days are wanted too.
    pub days: Option<Range<Day>>,
}

/// The feed as of a committed position.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutsReply {
    /// From the query.
    pub id: u64,
    /// Its mark has the position.
    pub stamp: Stamp,
    /// The numbers of the payout feed.
    pub payouts: Box<PayoutNumbers>,
    /// The numbers of the deposit feed.
    pub deposits: DepositNumbers,
    /// The [statements](Ledger::statements), if any were asked for.
    pub statements: Option<Vec<Statement>>,
}

/// Which numbers the payout feed has given out.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutNumbers {
    /// The committed position as of which this is.
    pub position: Position,
    /// The highest number given out or passed over.
    pub last: u64,
    /// The last that is acknowledged.
    pub acknowledged: u64,
    /// The payouts up to this number are not on file.
    pub forgotten: u64,
    /// The numbers of those that are.
    pub given: Numbers,
    /// The numbers of the doubtful ones.
    pub doubtful: Doubtful,
    /// Whether any has been rejected.
    pub has_rejections: bool,
    /// Whether the books may count a refund that the deposit feed has lost.
    pub may_count_unlisted: bool,
    /// Those that the books know to be rejected. It is empty until a loss, since the stores then say the same.
    pub rejected_early: EarlyRejections,
    /// The outline of the log.
    pub history: History,
    /// Whether an operator has ever accepted a loss. The stores may then hold payouts of other histories too.
    pub has_loss: bool,
    /// Any commit of an earlier generation than this has been [given up](Ledger::has_given_up), unless the log has it.
    pub given_up_before: Generation,
}

impl PayoutNumbers {
    /// Those of a log with these books. They are of no use until the leader has filed every payout.
    pub fn new(ledger: &Ledger, history: &History) -> Option<Self> {
        let payouts = &ledger.payouts;
        (!payouts.has_unfiled()).then(|| Self {
            position: history.head().position,
            last: payouts.last,
            acknowledged: payouts.acknowledged,
            forgotten: payouts.forgotten,
            given: payouts.given(),
            doubtful: payouts.doubtful.clone(),
            has_rejections: payouts.rejected_value() > 0,
            may_count_unlisted: ledger.losses.iter().any(|loss| loss.unrecorded.contains_key(&DEPOSIT_FEED)),
            rejected_early: if ledger.losses.is_empty() { Default::default() } else { payouts.rejected_early.clone() },
            history: history.clone(),
            has_loss: !ledger.losses.is_empty(),
            given_up_before: ledger.given_up_before(),
        })
    }

    /// Whether there has been a loss, and the books surely count this payout of their own as owed.
    pub fn owes_after_loss(&self, number: u64) -> bool {
        self.has_loss && number > self.acknowledged && self.rejected_early.lacks(number)
    }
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
    /// The items that the log filed under each first run of numbers are listed under the second.
    pub moves: Vec<(Gap, Gap)>,
    /// Whether an operator has ever accepted a loss, so that items may be missing.
    pub has_loss: bool,
}

impl DepositNumbers {
    /// The number under which the stores hold the item that is listed under this one. None is filed under zero.
    pub fn filed_under(&self, number: u64) -> u64 {
        let has = |run: &Gap| (run.first..=run.last).contains(&number);
        match self.moves.iter().find(|(old, new)| has(old) || has(new)) {
            Some((old, new)) if has(new) => old.first + (number - new.first),
            Some(_) => 0,
            None => number,
        }
    }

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
        let (mut gaps, mut moves) = (ledger.deposit_gaps.clone(), Vec::new());
        for loss in ledger.losses.iter().filter(|loss| loss.feed_gap.moved_deposits > 0) {
            let count = loss.feed_gap.moved_deposits;
            if let Some(gap) = gaps.iter_mut().find(|gap| gap.last == loss.feed_gap.last_deposit) {
                let ending_at = |last: u64| Gap { first: last + 1 - count, last };
                moves.push((ending_at(gap.first - 1), ending_at(gap.last)));
                gap.last -= count;
            }
        }
        Self {
            last: ledger.last_deposit(),
            last_v2: ledger.last_v2_deposit(),
            gaps,
            moves,
            has_loss: !ledger.losses.is_empty(),
        }
    }
}
