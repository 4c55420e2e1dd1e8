//! What a spender shows to open a lock.

use serde::{Deserialize, Serialize};
use tallow_curve::schnorr::{Claim, SecretKey};

use super::Error;
use super::object::{Object, Text};
use crate::limits::WITNESS_BYTES_MAX;
use crate::{Digest, Hex, Point, Signature};

/// The content of a coin's `witness` string.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Witness {
    /// For a hash lock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub preimage: Option<Hex<32>>,
    /// In any order.
    pub signatures: Vec<Signature>,
}

/// A witness as it was sent.
#[derive(Default, Deserialize)]
#[serde(bound = "'de: 'a")]
pub(super) struct Spelled<'a> {
    preimage: Option<Text<'a>>,
    signatures: Option<smallvec::SmallVec<[Text<'a>; 2]>>,
}

impl<'a> Spelled<'a> {
    pub(super) fn parse(text: Option<&'a str>) -> Result<Self, Error> {
        match text {
            None | Some("") => Ok(Self::default()),
            Some(text) if text.len() > WITNESS_BYTES_MAX => Err(Error::UnreadableWitness),
            Some(text) => {
                serde_json::from_str(text).map(|Object(spelled)| spelled).map_err(|_| Error::UnreadableWitness)
            }
        }
    }

    /// cdk tells the kinds of witness apart by their fields, and cannot read one that has neither.
    pub(super) fn has_field(&self) -> bool {
        self.preimage.is_some() || self.signatures.is_some()
    }

    fn witness(&self) -> Witness {
        Witness {
            preimage: self.preimage.as_ref().and_then(|text| text.parse().ok()),
            signatures: self.signatures.iter().flatten().filter_map(|text| text.parse().ok()).collect(),
        }
    }
}

impl Witness {
    /// Signs `digest` with each key.
    pub fn new(digest: &Digest, keys: &[&SecretKey], preimage: Option<Hex<32>>) -> Self {
        Self { preimage, signatures: keys.iter().map(|key| Hex(key.sign(&digest.0))).collect() }
    }

    /// Reads a witness. No text, or an empty one, is a witness that shows nothing.
    ///
    /// A string that is not a signature or a preimage is left out. It proves nothing, and must not spoil the rest.
    pub fn parse(text: Option<&str>) -> Result<Self, Error> {
        Spelled::parse(text).map(|spelled| spelled.witness())
    }

    /// Whether `text` has the one form that the bank keeps for a bearer coin: a preimage and one signature, spelled as
    /// [`to_json`](Self::to_json) does. With it a spender can tell whoever knows the coin who made the spend.
    pub fn is_mark(text: &str) -> bool {
        Self::parse(Some(text))
            .is_ok_and(|it| it.preimage.is_some() && it.signatures.len() == 1 && it.to_json() == text)
    }

    /// For each of its signatures, the claim that this key made it.
    pub(super) fn claims(&self, key: &Point, digest: &Digest) -> impl Iterator<Item = Claim> {
        self.signatures.iter().map(|signature| Claim { public: key.0, digest: digest.0, signature: signature.0 })
    }

    /// The text for a coin's `witness` field.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("strings always serialize")
    }
}
