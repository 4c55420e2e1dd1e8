//! Coins, blinded outputs, and the requests that exchange them (NUT-00, 03, 09 and 12).

use crate::{Hex, KeysetId, Point, SaleNames, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// An input of a swap: a coin, or a treasury note.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proof {
    /// The keyset under which its serial is filed.
    pub id: KeysetId,
    /// Its value.
    pub amount: u64,
    /// Hashes to Y, the serial.
    #[borsh(deserialize_with = "crate::binary::read_text")]
    pub secret: String,
    /// Why it is worth anything.
    #[serde(flatten)]
    pub backing: Backing,
    /// Meets the secret's spending condition, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(deserialize_with = "crate::binary::read_optional_text")]
    pub witness: Option<String>,
}

/// Leaves out the secret and the signature, with which a reader could spend the coin.
impl std::fmt::Debug for Proof {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Proof").field("id", &self.id).field("amount", &self.amount).finish_non_exhaustive()
    }
}

/// The signature that gives an input its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub enum Backing {
    /// The bank's unblinded signature.
    #[serde(rename = "C")]
    Coin(Point),
    /// The treasury's signature over [`note_digest`](crate::note_digest) or [`bound_note_digest`](crate::bound_note_digest).
    /// This is how money enters.
    #[serde(rename = "note")]
    Note(Signature),
    /// A coin with proof that it was paid for, which it needs once its keyset is revoked.
    #[serde(rename = "recoup")]
    Recoup {
        /// The bank's unblinded signature.
        #[serde(rename = "C")]
        c: Point,
        /// The blinding factor. It shows the bank which output became this coin.
        r: Hex<32>,
    },
}

impl Backing {
    /// The bank's signature, unless it is a note.
    #[inline]
    pub fn coin(&self) -> Option<&Point> {
        match self {
            Self::Coin(c) | Self::Recoup { c, .. } => Some(c),
            Self::Note(_) => None,
        }
    }

    /// The blinding factor, if it is a recoup.
    #[inline]
    pub fn factor(&self) -> Option<&Hex<32>> {
        if let Self::Recoup { r, .. } = self { Some(r) } else { None }
    }
}

/// An output for the bank to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlindedMessage {
    /// The keyset to sign with.
    pub id: KeysetId,
    /// The value asked for.
    pub amount: u64,
    /// The blinded serial.
    #[serde(rename = "B_")]
    pub b: Point,
}

/// A signed output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlindSignature {
    /// The keyset that signed.
    pub id: KeysetId,
    /// The value signed for.
    pub amount: u64,
    /// The blinded signature.
    #[serde(rename = "C_")]
    pub c: Point,
    /// Shows that the published key signed.
    pub dleq: Dleq,
}

/// A proof that two points have the same discrete logarithm (NUT-12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Dleq {
    /// The challenge.
    pub e: Hex<32>,
    /// The response.
    pub s: Hex<32>,
}

/// The body of `POST /v1/swap`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwapRequest {
    /// What is spent.
    pub inputs: Vec<Proof>,
    /// What is asked for in return.
    pub outputs: Vec<BlindedMessage>,
    /// Names the sale that it collects. Of all swaps with one such name, the bank makes only the first.
    #[serde(flatten)]
    pub sale: Option<SaleNames>,
}

/// The answer to a swap.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SwapResponse {
    /// One for each output, in the request's order.
    pub signatures: Vec<BlindSignature>,
}

/// The body of `POST /v1/restore`. The amounts in it are ignored.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RestoreRequest {
    /// Outputs that may have been signed.
    pub outputs: Vec<BlindedMessage>,
}

/// The answer to a restore.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RestoreResponse {
    /// The outputs that were signed, in the request's order, with their true amounts.
    pub outputs: Vec<BlindedMessage>,
    /// One for each of `outputs`.
    pub signatures: Vec<BlindSignature>,
}
