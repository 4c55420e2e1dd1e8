//! The core system's report of a deposit, its cancellation, and the feed in which it can read them all back.

use super::{DepositRequest, digest};
use crate::{Digest, Hex, Point, Signature, SpendId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The longest id of a payment.
pub const PAYMENT_BYTES_MAX: usize = 1024;

/// Reports that a deposit request has been paid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Deposit {
    /// The request.
    pub request: DepositRequest,
    /// The core system's id for the payment. One payment funds one request, and one request takes one payment.
    pub payment: String,
    /// Random bytes that the bank's signature on its 200 is to cover. Without them the body is `{}`, and a header has the signature.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Hex<32>>,
    /// Over [`Deposit::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl Deposit {
    /// The hash to sign.
    pub fn digest(bank: &Point, request: &DepositRequest, payment: &str) -> Digest {
        digest("Tallow_Deposit_v1", &(bank, request, payment))
    }

    /// The hash that the bank signs when this report is recorded.
    pub fn answer_digest(&self) -> Digest {
        match self.challenge {
            Some(challenge) => digest("Tallow_DepositRecorded_v1", &(self.request, &self.payment, challenge)),
            None => digest("Tallow_DepositAccepted_v1", &(self.request, &self.payment)),
        }
    }

    /// Whether a bank would take its payment id for a new deposit.
    pub fn has_valid_id(&self) -> bool {
        (1..=PAYMENT_BYTES_MAX).contains(&self.payment.len())
    }

    /// The hash that the bank signs when another payment has paid the request, so that this one is to be given back.
    pub fn refusal_digest(request: &DepositRequest, payment: &str) -> Digest {
        digest("Tallow_DepositRefused_v1", &(request, payment))
    }
}

/// Ends a deposit that has not been minted, so that it never can be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Cancellation {
    /// The request, as it was reported.
    pub request: DepositRequest,
    /// When, in seconds since 1970, this order stops being good. One that came before the deposit could otherwise be
    /// replayed long after it.
    pub expiry: u64,
    /// The sender's word that this request's deposit was cancelled before. A bank that has lost the deposit then records it
    /// as cancelled, so that its report can be sent again without making it mintable.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
    /// Random bytes, which ask the bank to [sign a refusal](super::Call::refusal_digest).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Digest>,
    /// Over [`Cancellation::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl Cancellation {
    /// The hash to sign.
    pub fn digest(bank: &Point, request: &DepositRequest, expiry: u64, again: bool) -> Digest {
        digest(if again { "Tallow_CancelAgain_v1" } else { "Tallow_Cancel_v1" }, &(bank, request, expiry))
    }

    /// The hash that the bank signs when it answers this order with a deposit that is cancelled.
    ///
    /// A retry needs no credentials, so the answer is tied to the one field that a gateway cannot know in advance.
    pub fn answer_digest(&self) -> Digest {
        digest("Tallow_DepositCancelled_v1", &(self.request, self.expiry, self.signature))
    }

    /// The spend id of every cancellation of a request.
    pub fn spend_id(request: &DepositRequest) -> SpendId {
        SpendId::new(&request.digest(), &digest("Tallow_Cancelled_v1", &()))
    }
}

/// Asks for the deposits after a number.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DepositQuery {
    /// The last deposit that the reader has, or zero.
    pub after: u64,
    /// When, in seconds since 1970, this query stops being good.
    pub expiry: u64,
    /// Random bytes, which the bank's signature on its answer then [covers](super::challenged).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Digest>,
    /// Over [`DepositQuery::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl DepositQuery {
    /// The hash to sign.
    pub fn digest(bank: &Point, after: u64, expiry: u64) -> Digest {
        digest("Tallow_Deposits_v1", &(bank, after, expiry))
    }
}

/// One item of the deposit feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RecordedDeposit {
    /// Deposits count up from one, without gaps. A number never changes its meaning.
    pub number: u64,
    /// Log time when it was recorded, in seconds since 1970.
    pub time: u64,
    /// The request's amount.
    pub amount: u64,
    /// The request that was paid.
    pub request: DepositRequest,
    /// The core system's id for the payment.
    pub payment: String,
}

/// Consecutive numbers of the feed that have no item. Any deposits that had them are lost, and none will get them again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Gap {
    /// The first of them.
    pub first: u64,
    /// The last of them.
    pub last: u64,
}

/// The value of some deposits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DepositSums {
    /// Of them all.
    pub deposited: u128,
    /// Of those that were cancelled.
    pub cancelled: u128,
    /// Of those that give back a rejected payout.
    pub rejected: u128,
}

impl DepositSums {
    /// Combines each sum with the same of another.
    pub fn zip(self, other: Self, combine: fn(u128, u128) -> u128) -> Self {
        Self {
            deposited: combine(self.deposited, other.deposited),
            cancelled: combine(self.cancelled, other.cancelled),
            rejected: combine(self.rejected, other.rejected),
        }
    }
}

/// Part of the deposit feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DepositPage {
    /// The next deposits after the number asked for.
    pub deposits: Vec<RecordedDeposit>,
    /// The numbers within this page that have no item, in order. Only a recovery that accepted a loss leaves any.
    pub missing: Vec<Gap>,
    /// The last deposit so far.
    pub last: u64,
}

impl DepositPage {
    /// The hash that the bank signs when this answers a query. It covers the expiry, so that a gateway cannot hide new
    /// deposits behind the answer to an earlier query.
    pub fn digest(&self, after: u64, expiry: u64) -> Digest {
        let item = |it: &RecordedDeposit| (it.number, it.time, it.amount, it.request.to_string(), it.payment.clone());
        let items: Vec<_> = self.deposits.iter().map(item).collect();
        digest("Tallow_DepositPage_v1", &(after, expiry, self.last, items, &self.missing))
    }

    /// The last number that it accounts for, after which a reader resumes. `None` if it is empty.
    pub fn end(&self) -> Option<u64> {
        self.deposits.last().map(|deposit| deposit.number).max(self.missing.last().map(|gap| gap.last))
    }
}
