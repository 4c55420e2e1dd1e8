//! The hashes and curve checks of Cashu and of `docs/protocol.md`.

use secp256k1::{Keypair, PublicKey, Scalar, SecretKey, schnorr};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest as _, Sha256};
use std::borrow::Cow;
use std::fmt;

/// Bytes that are written in hex.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Hex<const N: usize>(pub [u8; N]);

pub type Digest = Hex<32>;
pub type KeysetId = Hex<33>;
pub type Point = Hex<33>;
pub type Schnorr = Hex<64>;

impl<const N: usize> fmt::Display for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(const_hex::Buffer::<N>::new().format(&self.0))
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const_hex::decode_to_array(&*Cow::<str>::deserialize(deserializer)?).map(Self).map_err(de::Error::custom)
    }
}

impl Point {
    pub fn of(point: PublicKey) -> Self {
        Self(point.serialize())
    }

    pub fn on_curve(self) -> Option<PublicKey> {
        PublicKey::from_byte_array_compressed(self.0).ok()
    }
}

/// An input with its Y, or an output with its B_. Items sort as their encodings do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Item {
    pub keyset: KeysetId,
    pub amount: u64,
    pub point: Point,
}

impl Item {
    pub fn bytes(&self) -> Vec<u8> {
        [&self.keyset.0[..], &self.amount.to_be_bytes(), &self.point.0].concat()
    }

    /// What a treasury note signs.
    pub fn note_message(&self) -> Digest {
        sha256(&[b"Tallow_Note_v1", &self.bytes()])
    }

    /// What a receipt signs.
    pub fn receipt_message(&self, spent_by: Digest, witness: Option<&str>) -> Digest {
        sha256(&[b"Tallow_Receipt_v1", &self.bytes(), &spent_by.0, witness.unwrap_or_default().as_bytes()])
    }
}

pub fn sha256(parts: &[&[u8]]) -> Digest {
    Hex(parts.iter().fold(Sha256::new(), |hash, part| hash.chain_update(part)).finalize().into())
}

pub fn spend_id(inputs: &[Item], outputs: &[Item]) -> Digest {
    let side = |items: &[Item]| {
        let mut encoded: Vec<_> = items.iter().map(Item::bytes).collect();
        encoded.sort();
        sha256(&[b"Tallow_Side_v1", &encoded.concat()])
    };
    sha256(&[b"Tallow_Spend_v1", &side(inputs).0, &side(outputs).0])
}

pub fn spent_by(y: Point, spend_id: Digest) -> Digest {
    sha256(&[b"Tallow_SpentBy_v1", &y.0, &spend_id.0])
}

pub fn hash_to_curve(secret: &str) -> PublicKey {
    let seed = sha256(&[b"Secp256k1_HashToCurve_Cashu_", secret.as_bytes()]);
    let attempt = |counter: u32| {
        let mut point = Hex([2; 33]);
        point.0[1..].copy_from_slice(&sha256(&[&seed.0, &counter.to_le_bytes()]).0);
        point.on_curve()
    };
    (0..).find_map(attempt).expect("half of all hashes are points")
}

/// What the owner of a locked quote signs to mint it (NUT-20). It covers the outputs' amounts and B_, in their order.
pub fn mint_message(quote: &str, outputs: impl Iterator<Item = (u64, Point)>) -> Digest {
    let mut parts = vec![quote.as_bytes().to_vec()];
    for (amount, blinded) in outputs {
        parts.extend([amount.to_be_bytes().into_iter().skip_while(|byte| *byte == 0).collect(), blinded.0.to_vec()]);
    }
    let framed = Vec::from_iter(parts.iter().flat_map(|part| [&(part.len() as u32).to_be_bytes(), &part[..]].concat()));
    sha256(&[b"Cashu_MintQuoteSig_v1", &framed])
}

/// A key that the seed decides. It guards only a test's money.
pub fn random_key() -> Keypair {
    let bytes = std::array::from_fn(|_| fastrand::u8(..));
    Keypair::from_secret_bytes(bytes).expect("random bytes are almost surely a key")
}

pub fn sign(key: &Keypair, message: Digest) -> Schnorr {
    Hex(schnorr::sign_with_aux_rand(&message.0, key, &std::array::from_fn(|_| fastrand::u8(..))).to_byte_array())
}

pub fn is_signed(key: Point, message: Digest, signature: Schnorr) -> bool {
    let signature = schnorr::Signature::from_byte_array(signature.0);
    key.on_curve().is_some_and(|key| schnorr::verify(&signature, &message.0, &key.x_only_public_key().0).is_ok())
}

/// NUT-12's proof that a blind signature was made with a published key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Proof {
    pub e: Hex<32>,
    pub s: Hex<32>,
}

impl Proof {
    pub fn challenge(points: [PublicKey; 4]) -> Digest {
        sha256(&[points.map(|point| const_hex::encode(point.serialize_uncompressed())).concat().as_bytes()])
    }

    pub fn holds(&self, key: PublicKey, blinded: PublicKey, signature: PublicKey) -> bool {
        let challenge = || {
            let (e, s) = (Scalar::from_be_bytes(self.e.0).ok()?, Scalar::from_be_bytes(self.s.0).ok()?);
            let first = key.mul_tweak(&e).ok()?.negate().add_exp_tweak(&s).ok()?;
            let second = signature.mul_tweak(&e).ok()?.negate().combine(&blinded.mul_tweak(&s).ok()?).ok()?;
            Some(Self::challenge([first, second, key, signature]))
        };
        challenge() == Some(self.e)
    }
}

/// The one blinding factor of a whole run.
///
/// A test has no privacy to keep. With one factor a wallet only adds points, so it can keep up with the bank, and the
/// checker can work out each output's coin without being told.
#[derive(Clone, Copy)]
pub struct Blinding {
    factor: SecretKey,
    point: PublicKey,
}

impl Blinding {
    pub fn new(factor: Hex<32>) -> Option<Self> {
        let factor = SecretKey::from_secret_bytes(factor.0).ok()?;
        Some(Self { factor, point: factor.public_key() })
    }

    pub fn blind(&self, y: PublicKey) -> Point {
        Point::of(y.combine(&self.point).expect("a hash is not the inverse of our point"))
    }

    pub fn y_of(&self, blinded: PublicKey) -> Option<Point> {
        blinded.combine(&self.point.negate()).ok().map(Point::of)
    }

    /// What to add to a blind signature by `key`, to get the coin's.
    pub fn unblinder(&self, key: PublicKey) -> PublicKey {
        key.mul_tweak(&self.factor.into()).expect("the factor is not zero").negate()
    }
}
