//! The payout feed: the core system's query and acknowledgement, and the pages that it gets.

use super::{Gap, MeltQuote, digest};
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
    /// Random bytes, which the bank's signature on its answer then [covers](super::challenged).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Digest>,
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

/// Says that the core system has taken over every payout up to a number. They stay in the feed.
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
    /// Log time at its melt, in seconds since 1970. Releases up to 0.4.0 kept none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<u64>,
    /// How much.
    pub amount: u64,
    /// Where to. A wallet chose this text.
    pub destination: String,
    /// The quote that was melted.
    pub quote: MeltQuote,
}

/// The two lists of payouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayoutList {
    /// Those that the bank's present history numbered, lowest first.
    Feed,
    /// Those that a reader of the feed may have missed through a loss, highest first.
    Doubtful,
}

/// Part of the payout feed, or of the list of doubtful payouts, of which none is ever acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PayoutPage {
    /// The next payouts from the number asked for, acknowledged or not, but for the rejected ones.
    pub payouts: Vec<Payout>,
    /// Those among this page's numbers that were given back. They are kept apart so that no reader pays one by mistake.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rejected: Vec<Payout>,
    /// This page's numbers whose payouts an accepted loss has taken.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing: Vec<Gap>,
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

    /// The hash that also covers the times, the rejected payouts and the missing numbers.
    pub fn full_digest(&self, list: PayoutList, query: &PayoutQuery) -> Digest {
        let lines = |all: &[Payout]| -> Vec<_> {
            all.iter().map(|it| (it.number, it.time, it.amount, it.destination.clone(), it.quote.to_string())).collect()
        };
        let tag = if list == PayoutList::Feed { "Tallow_FullPayoutPage_v1" } else { "Tallow_FullDoubtfulPage_v1" };
        let lists = (lines(&self.payouts), lines(&self.rejected), &self.missing);
        digest(tag, &(query.after, query.expiry, self.acknowledged, self.last, lists))
    }

    /// The numbers of its payouts, rejected or not.
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.payouts.iter().chain(&self.rejected).map(|payout| payout.number)
    }

    fn lines(&self) -> Vec<(u64, u64, &str, String)> {
        self.payouts.iter().map(|it| (it.number, it.amount, it.destination.as_str(), it.quote.to_string())).collect()
    }
}
