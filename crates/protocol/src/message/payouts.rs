//! Between a signer and the leader: the payout feed, and the length of the deposit feed.

use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::PayoutPage;

/// Asks a sequencer for the committed payouts after a number.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PayoutsQuery {
    /// Comes back in the answer.
    pub id: u64,
    /// The number.
    pub after: u64,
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
    /// The number of the last deposit. The stores hold the deposits themselves.
    pub deposit_count: u64,
}
