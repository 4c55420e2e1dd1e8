//! Ties the bank's answer to one call of the core system, so that no gateway can make it up or give an earlier one.

use super::{Call, digest};
use crate::Digest;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// The hash that the bank signs in place of `answer`, if the call had a challenge.
pub fn challenged(answer: Digest, challenge: Option<Digest>) -> Digest {
    challenge.map_or(answer, |challenge| digest("Tallow_Challenged_v1", &(answer, challenge)))
}

/// The refusal of a call that has a challenge.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SignedRefusal {
    /// The number of its code.
    pub code: u64,
    /// Why, in words, which are not signed.
    pub detail: String,
    /// By the key that signs receipts, over [`Call::refusal_digest`].
    pub signature: crate::Signature,
}

impl Call {
    /// The hash that the bank signs when it refuses this call with a code, if the call has a challenge.
    ///
    /// It covers every field that can cause a refusal, or a gateway could spoil one and pass the bank's refusal on.
    pub fn refusal_digest(&self, code: u64) -> Option<Digest> {
        const TAG: &str = "Tallow_Refused_v1";
        Some(match self {
            Self::Deposit(it) => digest(TAG, &("deposit", code, it.challenge?, it.request, &it.payment)),
            Self::Cancel(it) => digest(TAG, &("cancel", code, it.challenge?, it.request)),
            Self::Payouts(it) => digest(TAG, &("payouts", code, it.challenge?, it.after)),
            Self::Mark(it) => digest(TAG, &("mark", code, it.challenge?, &it.seen)),
            _ => return None,
        })
    }
}
