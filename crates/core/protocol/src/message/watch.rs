//! Between a gateway and a signer: which coins have subscribers, and hints that they have been spent.
//!
//! A hint proves nothing and may be lost. It only tells the gateway when to ask for a coin's status.

use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use tallow_cashu::Point;

/// The most coins that one gateway thread watches.
pub const COINS_MAX: usize = 50_000;
/// A gateway that watches any coin sends a [`Watch`] at least this often.
pub const RENEW_INTERVAL: Duration = Duration::from_secs(1);

/// Eight bytes of a coin's Y.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);

impl Tag {
    /// The tag of the coin with this Y.
    pub fn of(y: &Point) -> Self {
        Self(u64::from_le_bytes(*y.0.last_chunk().expect("a point is longer than a tag")))
    }
}

/// A change to the coins that a gateway watches.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    /// Counts up with each change, so that a signer notices when it has missed one.
    pub number: u64,
    /// Whether the signer is to forget the coins that it has, and so needs no earlier change.
    pub is_whole: bool,
    /// Each coin, and whether it is now watched.
    pub changes: Vec<(Tag, bool)>,
}

/// What a signer tells a gateway that watches coins.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Hint {
    /// It has just seen spends of coins with these tags commit.
    Spent(Vec<Tag>),
    /// It has missed a change before the one with this number, and needs the whole list.
    Missed(u64),
}
