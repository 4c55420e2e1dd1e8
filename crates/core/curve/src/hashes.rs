//! The hashes of NUT-00 and NUT-12, written once for every back end.
//!
//! Never change one for an existing key. Two signers that derive the same nonce but different challenges give the key
//! to any client that retries.

use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::scalar::Secret;
use crate::{Point, PointBytes};

/// The encodings that hash-to-curve tries for one secret, in order. Half of them are points.
pub(crate) struct Candidates {
    seed: [u8; 32],
    counter: u32,
}

impl Candidates {
    pub(crate) fn new(secret: &[u8]) -> Self {
        let seed = Sha256::new_with_prefix(b"Secp256k1_HashToCurve_Cashu_").chain_update(secret).finalize();
        Self { seed: seed.into(), counter: 0 }
    }

    pub(crate) fn draw(&mut self) -> PointBytes {
        let x = Sha256::new_with_prefix(self.seed).chain_update(self.counter.to_le_bytes()).finalize();
        self.counter += 1;
        let mut bytes = [2; 33];
        bytes[1..].copy_from_slice(&x);
        bytes
    }
}

/// The deterministic nonce's HMAC, with the part that is fixed for one key already absorbed.
pub(crate) struct NonceHasher(Hmac<Sha256>);

impl NonceHasher {
    pub(crate) fn new(secret: &Secret, public: &Point) -> Self {
        let keyed = Hmac::<Sha256>::new_from_slice(secret.bytes()).expect("HMAC takes a key of any length");
        Self(keyed.chain_update(b"Cashu_DLEQ_R_v1").chain_update(public.uncompressed()))
    }

    pub(crate) fn derive(&self, b: &Point, c: &Point) -> Secret {
        let attempt = |counter: u8| {
            let mut mac = self.0.clone();
            mac.update(&b.uncompressed());
            mac.update(&c.uncompressed());
            mac.update(&[counter]);
            Secret::new(&Zeroizing::new(mac.finalize().into_bytes().into()))
        };
        (0..=u8::MAX).find_map(attempt).expect("each attempt fails with probability 2^-128")
    }
}

/// The challenge e of a proof: a hash of the four points as lower-case hexadecimal text.
pub(crate) fn challenge(r1: &Point, r2: &Point, public: &Point, c: &Point) -> [u8; 32] {
    let points = [r1, r2, public, c].map(Point::uncompressed);
    let mut text = [0; 4 * 130];
    const_hex::encode_to_slice(points.as_flattened(), &mut text).expect("two digits for each byte");
    Sha256::digest(text).into()
}
