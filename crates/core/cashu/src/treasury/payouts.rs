//! The payout feed: the core system's query and acknowledgement, and the pages that it gets.

use super::{MeltQuote, digest};
use crate::{Digest, Point, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Asks for the payouts after a number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PayoutQuery {
    /// The last payout that the reader has, or zero.
    pub after: u64,
    /// When, in seconds since 1970, this query stops being good.
    pub expiry: u64,
    /// Over [`PayoutQuery::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl PayoutQuery {
    /// The hash to sign.
    pub fn digest(bank: &Point, after: u64, expiry: u64) -> Digest {
        digest("Tallow_Payouts_v1", &(bank, after, expiry))
    }
}

/// Says that the core system has taken over every payout up to a number, so that the bank may forget them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The last of them.
    pub through: u64,
    /// Over [`Acknowledgement::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl Acknowledgement {
    /// The hash to sign.
    pub fn digest(bank: &Point, through: u64) -> Digest {
        digest("Tallow_Acknowledge_v1", &(bank, through))
    }

    /// The hash that the bank signs when it is committed.
    pub fn answer_digest(&self) -> Digest {
        digest("Tallow_Acknowledged_v1", &self.through)
    }
}

/// Money that the bank owes outside itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Payout {
    /// Payouts count up from one, without gaps. A number never changes its meaning.
    pub number: u64,
    /// How much.
    pub amount: u64,
    /// Where to. A wallet chose this text.
    pub destination: String,
    /// The quote that was melted.
    pub quote: MeltQuote,
}

/// Part of the payout feed, or of the list of doubtful payouts, of which none is ever acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PayoutPage {
    /// The next payouts after the number asked for that are not yet acknowledged.
    pub payouts: Vec<Payout>,
    /// The last payout that is acknowledged.
    pub acknowledged: u64,
    /// The last payout so far.
    pub last: u64,
}

impl PayoutPage {
    /// The hash that the bank signs when this answers a query of the feed. It cannot be given as the answer to a later one.
    pub fn fresh_digest(&self, query: &PayoutQuery) -> Digest {
        digest("Tallow_FreshPayoutPage_v1", &(query.after, query.expiry, self.acknowledged, self.last, self.lines()))
    }

    /// The hash that the bank signs when this answers a query for the doubtful payouts.
    pub fn doubtful_digest(&self, query: &PayoutQuery) -> Digest {
        digest("Tallow_DoubtfulPage_v1", &(query.after, query.expiry, self.last, self.lines()))
    }

    fn lines(&self) -> Vec<(u64, u64, &str, String)> {
        self.payouts.iter().map(|it| (it.number, it.amount, it.destination.as_str(), it.quote.to_string())).collect()
    }
}
