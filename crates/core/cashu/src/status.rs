//! Whether a coin is spent, and by which spend (NUT-07, extended).

use crate::{Digest, Hex, KeysetId, Point, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// The body of `POST /v1/checkstate`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StatusRequest {
    /// The serials to look up.
    #[serde(rename = "Ys")]
    pub ys: Vec<Point>,
    /// Looks in this keyset alone. Without it, a serial is spent if any keyset holds it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keyset: Option<KeysetId>,
    /// Asks for a signed receipt with each spent coin.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub receipts: bool,
}

/// What the bank says of a spent coin. Once the coin's epoch is archived, every field is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Spent {
    /// The keyset under which the coin was spent. One secret under two keysets is two coins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keyset: Option<KeysetId>,
    /// See [`SpendId::spent_by`](crate::SpendId::spent_by).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spent_by: Option<Digest>,
    /// The witness that unlocked the coin if it was locked, or else its mark if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<String>,
    /// Present if the request asked for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<Box<Receipt>>,
}

/// The bank's signed statement that a coin was spent. It verifies against `pubkey` in `/v1/info`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    /// The coin's keyset.
    pub id: KeysetId,
    /// The coin's value. A payer can reuse a secret at another amount, so a payee must check it.
    pub amount: u64,
    /// The coin's serial.
    #[serde(rename = "Y")]
    pub y: Point,
    /// See [`SpendId::spent_by`](crate::SpendId::spent_by).
    pub spent_by: Digest,
    /// The witness that unlocked the coin if it was locked, or else its mark if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub witness: Option<String>,
    /// Over [`Receipt::digest`].
    pub signature: Signature,
    /// The keys that have replaced `pubkey`, in order. The last has signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub successors: Vec<Successor>,
}

/// A key that signs for the bank in place of one that was revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Successor {
    /// The new key.
    pub key: Point,
    /// By the key before it, over [`Successor::digest`].
    pub signature: Signature,
}

impl Successor {
    /// What a key signs to name its successor.
    pub fn digest(key: &Point) -> Digest {
        Hex(Sha256::new_with_prefix("Tallow_Successor_v1").chain_update(key.0).finalize().into())
    }
}

impl Receipt {
    /// The hash that the bank signs. It covers every field before the signature.
    pub fn digest(&self) -> Digest {
        let hash = Sha256::new_with_prefix("Tallow_Receipt_v1")
            .chain_update(crate::spend::coin_bytes(&self.id, self.amount, &self.y))
            .chain_update(self.spent_by.0)
            .chain_update(self.witness.as_deref().unwrap_or_default());
        Hex(hash.finalize().into())
    }
}
