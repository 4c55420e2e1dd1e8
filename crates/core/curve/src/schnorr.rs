//! BIP-340 signatures over 32-byte digests, for locks, treasury notes and receipts.

use std::fmt;
use std::sync::LazyLock;

use secp256k1::PublicKey;
use secp256k1::schnorr::{self, Signature};
use sha2::{Digest, Sha256};
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::scalar::{Secret, with_stack_wiped};
use crate::{Backend, Point, PointBytes};

const FAULTY: &str = "a fresh signature does not verify, so this machine cannot be trusted";

/// The claim that a key signed a digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The signer.
    pub public: PointBytes,
    /// What it signed.
    pub digest: [u8; 32],
    /// The x of the commitment R, and then the response s.
    pub signature: [u8; 64],
}

impl Claim {
    /// Whether it is true, as by [`verify`].
    pub fn holds(&self) -> bool {
        verify(&self.public, &self.digest, &self.signature)
    }

    /// The challenge e, before it is reduced.
    pub(crate) fn challenge(&self) -> [u8; 32] {
        static TAGGED: LazyLock<Sha256> = LazyLock::new(|| tagged("BIP0340/challenge"));
        let parts = [&self.signature[..32], &self.public[1..], &self.digest];
        parts.iter().fold(TAGGED.clone(), Sha256::chain_update).finalize().into()
    }
}

fn tagged(tag: &str) -> Sha256 {
    let tag = Sha256::digest(tag);
    Sha256::new_with_prefix(tag).chain_update(tag)
}

/// The scalar or its negative, whichever has the multiple of G with this x and an even y. It takes constant time, since the
/// y of a nonce's multiple is secret.
fn for_even_y(scalar: &Secret, multiple: &Point) -> Secret {
    let (negative, is_odd) = (scalar.negated(), Choice::from(multiple.xy[63] & 1));
    let byte = |i| u8::conditional_select(&scalar.bytes()[i], &negative.bytes()[i], is_odd);
    Secret::new(&Zeroizing::new(std::array::from_fn(byte))).expect("both are in range")
}

/// A key that signs digests. Wiped on drop.
#[derive(Clone)]
pub struct SecretKey {
    /// That of the public key's x and an even y. It is boxed so that moving the key leaves no copy behind.
    secret: Box<Secret>,
    public: PointBytes,
}

impl SecretKey {
    /// `None` if the big-endian number is zero or not below the order of the curve.
    pub fn new(bytes: &[u8; 32]) -> Option<Self> {
        with_stack_wiped(&|| {
            let secret = [Secret::new(bytes)?];
            let public = Backend::fastest().multiply_generator(&secret).next()?;
            Some(Self { secret: Box::new(for_even_y(&secret[0], &public)), public: public.to_bytes() })
        })
    }

    /// The compressed public key.
    pub fn public(&self) -> PointBytes {
        self.public
    }

    /// Signs without auxiliary randomness, so one digest always gets one signature.
    ///
    /// # Panics
    ///
    /// If the signature does not verify, which takes a hardware fault. Releasing it beside the right one could reveal
    /// the key.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        self.sign_all([*digest].into_iter(), Backend::fastest())[0]
    }

    /// Gives what [`sign`](Self::sign) would for each digest, and panics as it does. `backend` makes and checks them together.
    pub fn sign_all(&self, digests: impl Iterator<Item = [u8; 32]>, backend: Backend) -> Vec<[u8; 64]> {
        sign_all(&Vec::from_iter(digests.map(|digest| (self, digest))), backend)
    }

    /// BIP-340's nonce, with auxiliary bytes that are all zero.
    fn nonce(&self, digest: &[u8; 32]) -> Secret {
        static MASK: LazyLock<[u8; 32]> =
            LazyLock::new(|| tagged("BIP0340/aux").chain_update([0; 32]).finalize().into());
        static TAGGED: LazyLock<Sha256> = LazyLock::new(|| tagged("BIP0340/nonce"));
        let masked: Zeroizing<[u8; 32]> = Zeroizing::new(std::array::from_fn(|i| self.secret.bytes()[i] ^ MASK[i]));
        let hash = [&masked[..], &self.public[1..], digest].iter().fold(TAGGED.clone(), Sha256::chain_update);
        Secret::new(&Zeroizing::new(hash.finalize().into())).expect("a hash is out of range with probability 2^-128")
    }
}

/// Like [`SecretKey::sign_all`], with a key for each digest.
pub fn sign_all(items: &[(&SecretKey, [u8; 32])], backend: Backend) -> Vec<[u8; 64]> {
    with_stack_wiped(&|| sign_and_check(items, backend))
}

/// It may leave keys and nonces on the stack.
fn sign_and_check(items: &[(&SecretKey, [u8; 32])], backend: Backend) -> Vec<[u8; 64]> {
    let nonces = Vec::from_iter(items.iter().map(|(key, digest)| key.nonce(digest)));
    let claim = |((&(key, digest), nonce), r): ((&(&SecretKey, _), _), Point)| {
        let mut claim = Claim { public: key.public, digest, signature: r.xy };
        let s = key.secret.times(&claim.challenge()).and_then(|product| product.plus(&for_even_y(nonce, &r)));
        claim.signature[32..].copy_from_slice(s.expect("this fails with probability 2^-128").bytes());
        claim
    };
    let claims = Vec::from_iter(items.iter().zip(&nonces).zip(backend.multiply_generator(&nonces)).map(claim));
    let mut verdicts = claims.iter().zip(backend.verify_signatures(&claims));
    assert!(verdicts.all(|(claim, verdict)| verdict.unwrap_or_else(|| claim.holds())), "{FAULTY}");
    claims.iter().map(|claim| claim.signature).collect()
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SecretKey").field("public", &const_hex::encode(self.public())).finish_non_exhaustive()
    }
}

/// Whether `signature` is valid. BIP-340 looks only at x, so the tags 02 and 03 name the same signer.
pub fn verify(public: &PointBytes, digest: &[u8; 32], signature: &[u8; 64]) -> bool {
    PublicKey::from_byte_array_compressed(*public).is_ok_and(|public| {
        schnorr::verify(&Signature::from_byte_array(*signature), digest, &public.x_only_public_key().0).is_ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_and_signatures_are_the_librarys() {
        let bytes = |label: &str, n: usize| <[u8; 32]>::from(Sha256::digest(format!("{label} {n}")));
        let small = |n: usize| std::array::from_fn(|i| u8::from(i == 31) * (n as u8 + 1));
        let secrets = Vec::from_iter((0..300).map(|n| if n < 20 { small(n) } else { bytes("key", n) }));
        let keys = Vec::from_iter(secrets.iter().map(|secret| SecretKey::new(secret).unwrap()));
        let items = Vec::from_iter(keys.iter().zip(0..).map(|(key, n)| (key, bytes("digest", n))));
        let expected = Vec::from_iter(secrets.iter().zip(&items).map(|(secret, (key, digest))| {
            let pair = secp256k1::Keypair::from_secret_bytes(*secret).unwrap();
            let signature = schnorr::sign_no_aux_rand(digest, &pair).to_byte_array();
            assert_eq!((key.public(), key.sign(digest)), (pair.public_key().serialize(), signature));
            signature
        }));
        Backend::all().for_each(|backend| assert!(sign_all(&items, backend) == expected));
    }

    #[test]
    fn digests_that_are_signed_together_get_the_same_signatures() {
        // One of these has an odd y, and the other an even one.
        let keys = [1, 2].map(|byte| SecretKey::new(&[byte; 32]).unwrap());
        assert_ne!(keys[0].public()[0], keys[1].public()[0]);
        for (key, count) in keys.iter().flat_map(|key| [0, 1, 70].map(|count| (key, count))) {
            let digests = || (0..count).map(|byte| [byte; 32]);
            let alone = Vec::from_iter(digests().map(|digest| key.sign(&digest)));
            Backend::all().for_each(|backend| assert_eq!(key.sign_all(digests(), backend), alone));
        }
    }
}
