//! The mark that a core system keeps, by which it exposes a bank that has gone back to a backup.

use super::digest;
use crate::{Digest, Point, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Shows the bank the last mark that it gave, and asks for a new one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MarkQuery {
    /// The last mark, if there is one.
    #[serde(default)]
    pub seen: Option<SignedMark>,
    /// Random bytes, which ask for a [`FreshMark`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<Digest>,
    /// Over [`MarkQuery::digest`].
    #[serde(default = "super::no_signature", deserialize_with = "super::read_signature")]
    pub signature: Signature,
}

impl MarkQuery {
    /// The hash to sign.
    pub fn digest(bank: &Point, seen: Option<&SignedMark>) -> Digest {
        digest("Tallow_MarkQuery_v1", &(bank, seen.map(|seen| &seen.mark)))
    }

    /// The hash that ties a new mark to this query, if it has a challenge.
    pub fn answer_digest(&self, mark: &str) -> Option<Digest> {
        Some(digest("Tallow_FreshMark_v1", &(self.challenge?, self.seen.as_ref().map(|seen| &seen.mark), mark)))
    }
}

/// A new mark, with the bank's word that it was given for one query, and so after the bank had met that query's mark.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FreshMark {
    /// What to keep.
    #[serde(flatten)]
    pub mark: SignedMark,
    /// By the key that signs receipts, over [`MarkQuery::answer_digest`].
    pub fresh_signature: Signature,
}

/// The bank's word that it has committed some entry. A false one would stop the bank, so it takes back only its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedMark {
    /// Names the entry, in hex. Only the bank need read it.
    pub mark: String,
    /// By the key that signs receipts, over [`SignedMark::digest`].
    pub signature: Signature,
}

impl SignedMark {
    /// The text for a value that names an entry.
    pub fn encode(value: &impl BorshSerialize) -> String {
        const_hex::encode(borsh::to_vec(value).expect("encoding to memory does not fail"))
    }

    /// The value that it was made from.
    pub fn decode<T: BorshDeserialize>(&self) -> Option<T> {
        borsh::from_slice(&const_hex::decode(&self.mark).ok()?).ok()
    }

    /// The part that names a leader's time in office. No restore lies between two marks that share it.
    pub fn term(&self) -> &str {
        self.mark.get(..48).unwrap_or(&self.mark)
    }

    /// The hash that the bank signs.
    pub fn digest(mark: &str) -> Digest {
        digest("Tallow_Mark_v1", &mark)
    }
}
