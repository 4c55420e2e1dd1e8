//! Between a signer and the leader: the payout feed, and the length of the deposit feed.

use crate::{Ledger, PayoutCursor};
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::{Gap, PayoutPage};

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
    /// The position.
    pub position: crate::Position,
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
}

impl From<&Ledger> for DepositNumbers {
    fn from(ledger: &Ledger) -> Self {
        Self { last: ledger.last_deposit(), last_v2: ledger.last_v2_deposit(), gaps: ledger.deposit_gaps.clone() }
    }
}
