//! BIP-340 signatures over 32-byte digests, for locks, treasury notes and receipts.

use std::fmt;
use std::sync::LazyLock;

use secp256k1::schnorr::{self, Signature};
use secp256k1::{Keypair, PublicKey};
use sha2::{Digest, Sha256};

use crate::{Backend, PointBytes};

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
        static TAGGED: LazyLock<Sha256> = LazyLock::new(|| {
            let tag = Sha256::digest("BIP0340/challenge");
            Sha256::new_with_prefix(tag).chain_update(tag)
        });
        let parts = [&self.signature[..32], &self.public[1..], &self.digest];
        parts.iter().fold(TAGGED.clone(), Sha256::chain_update).finalize().into()
    }
}

/// A key that signs digests. Wiped on drop.
#[derive(Clone)]
pub struct SecretKey(Box<Keypair>);

impl SecretKey {
    /// `None` if the big-endian number is zero or not below the order of the curve.
    pub fn new(bytes: &[u8; 32]) -> Option<Self> {
        Keypair::from_secret_bytes(*bytes).ok().map(|pair| Self(Box::new(pair)))
    }

    /// The compressed public key.
    pub fn public(&self) -> PointBytes {
        self.0.public_key().serialize()
    }

    /// Signs without auxiliary randomness, so one digest always gets one signature.
    ///
    /// # Panics
    ///
    /// If the signature does not verify, which takes a hardware fault. Releasing it beside the right one could reveal
    /// the key.
    pub fn sign(&self, digest: &[u8; 32]) -> [u8; 64] {
        let signature = schnorr::sign_no_aux_rand(digest, &self.0);
        let checked = schnorr::verify(&signature, digest, &self.0.x_only_public_key().0);
        assert!(checked.is_ok(), "{FAULTY}");
        signature.to_byte_array()
    }

    /// Gives what [`sign`](Self::sign) would for each digest, and panics as it does. Checking a signature by itself costs more
    /// than making it, so `backend` checks them together.
    pub fn sign_all(&self, digests: impl Iterator<Item = [u8; 32]>, backend: Backend) -> Vec<[u8; 64]> {
        let public = self.public();
        let claim =
            |digest| Claim { public, digest, signature: schnorr::sign_no_aux_rand(&digest, &self.0).to_byte_array() };
        let claims = Vec::from_iter(digests.map(claim));
        let mut verdicts = claims.iter().zip(backend.verify_signatures(&claims));
        assert!(verdicts.all(|(claim, verdict)| verdict.unwrap_or_else(|| claim.holds())), "{FAULTY}");
        claims.iter().map(|claim| claim.signature).collect()
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.0.non_secure_erase();
    }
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
