//! The rejection of a payout that cannot be paid.

use super::{DepositRequest, MeltQuote, digest};
use crate::{Digest, Hex, Point, Signature, SpendId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Gives a payout back, as a deposit that only whoever melted, or made the melt's quote, can mint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Rejection {
    /// The number under which the payout was listed.
    pub number: u64,
    /// Its quote. That decides which payout is meant, since a lost history may have given the number to another.
    pub quote: MeltQuote,
    /// When, in seconds since 1970, this order stops being good.
    pub expiry: u64,
    /// The sender's word that this payout was rejected before. A bank that has lost the melt then gives it back all the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
    /// Over [`Rejection::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

/// The answer to a [`Rejection`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Rejected {
    /// The request under which the deposit feed lists the refund. It cannot be used to mint.
    pub request: DepositRequest,
    /// By the key that signs receipts, over [`Rejection::answer_digest`].
    pub signature: Signature,
}

/// Asks for a melt's refund quote without the melt's coins, which the bank forgets when their keyset is archived.
///
/// Only a wallet that made its own quote, with the hash of a secret for a nonce, can ask.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RefundQuery {
    /// The melt's quote.
    pub quote: MeltQuote,
    /// What its nonce was made from, by [`RefundQuery::nonce`].
    pub secret: Hex<32>,
}

impl RefundQuery {
    /// The nonce of a melt quote whose refund goes to whoever knows `secret`.
    pub fn nonce(secret: &Hex<32>) -> Hex<16> {
        Hex(*digest("Tallow_MeltNonce_v1", secret).0.first_chunk().expect("a hash is long enough"))
    }

    /// Whether the secret is the quote's.
    pub fn is_owners(&self) -> bool {
        Self::nonce(&self.secret) == self.quote.nonce
    }
}

impl Rejection {
    /// The hash to sign. It covers every field but the signature.
    pub fn digest(&self, bank: &Point) -> Digest {
        digest("Tallow_Reject_v1", &(bank, self.number, self.quote.to_string(), self.expiry, self.again))
    }

    /// The hash that the bank signs when the payout is given back under this request.
    pub fn answer_digest(&self, request: &DepositRequest) -> Digest {
        digest("Tallow_Rejected_v1", &(self.quote.to_string(), request, self.expiry, self.signature))
    }

    /// The id of the spend that gives this payout back, which is the same for every order.
    pub fn spend_id(quote: &MeltQuote) -> SpendId {
        SpendId::new(&quote.digest(), &digest("Tallow_Rejection_v1", &()))
    }
}
