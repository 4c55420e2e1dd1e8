//! Redemption: the treasury lets coins that expired unspent buy new ones.

use super::{digest, no_signature, read_signature};
use crate::{BlindedMessage, Digest, KeysetId, Point, Proof, Signature, SpendId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A swap of expired coins, which the treasury has signed. It pays no fee, and is answered like a swap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Redemption {
    /// The coins. A locked one needs the witness that a swap would need.
    pub inputs: Vec<Proof>,
    /// They add up to the coins' value.
    pub outputs: Vec<BlindedMessage>,
    /// The treasury's word that it has cleared before, and that a loss may have taken its record. It then passes the hold
    /// that follows a loss, and its outputs' keyset need no longer be signing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub again: bool,
    /// By a treasury key, over [`Redemption::digest`]. A retry needs none.
    #[serde(default = "no_signature", deserialize_with = "read_signature")]
    pub signature: Signature,
}

impl Redemption {
    /// Its id, from the [digests](crate::side_digest) of its two sides.
    ///
    /// A swap with the same sides has another id, since that swap is refused for good and the redemption may still clear.
    pub fn spend_id(inputs: &Digest, outputs: &Digest) -> SpendId {
        SpendId::new(inputs, &digest("Tallow_RedeemedOutputs_v1", outputs))
    }

    /// What the treasury signs. It binds the coins to the outputs.
    pub fn digest(bank: &Point, spend: &SpendId, again: bool) -> Digest {
        digest(if again { "Tallow_RedeemAgain_v1" } else { "Tallow_Redemption_v1" }, &(bank, spend))
    }
}

/// Every keyset that has expired. `/v1/keysets` drops archived ones, and a token may hold only the start of an id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ExpiredKeysets {
    /// The oldest comes first.
    pub keysets: Vec<ExpiredKeyset>,
}

/// The public keys of a keyset, which `/v1/keys/{id}` gives only until that is archived. The retry of a mint is answered for ever,
/// and its signatures cannot be unblinded without them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ArchivedKeys {
    /// The key of each amount.
    pub keys: BTreeMap<u64, Point>,
}

/// One of the [`ExpiredKeysets`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ExpiredKeyset {
    /// Its full id.
    pub id: KeysetId,
    /// Whether its keys were stolen, so that its coins cannot be redeemed.
    pub revoked: bool,
}
