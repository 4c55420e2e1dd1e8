//! The steps of a NUT-12 proof that need no curve arithmetic, written once for every back end.
//!
//! The nonce r depends only on the key, B_ and C_. If a fault changes the challenge e, a client that retries holds two
//! responses with one nonce, and k = (s₁ - s₂) / (e₁ - e₂). So a signature is a [`Draft`] until an audit has derived r
//! again and verified the proof. For a given r only one proof is valid.

use subtle::ConstantTimeEq;

use crate::scalar::Secret;
use crate::{Blinded, Point, Proven, Signed, SigningKey, hashes};

/// A signature that must not leave the signer yet.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Draft {
    /// The point that `signed.c` should encode, kept to save a square root.
    pub(crate) c: Point,
    /// The points r·G and r·B_ that went into the challenge.
    pub(crate) commitments: [Point; 2],
    pub(crate) signed: Signed,
}

/// s = r + e·k. `None` has probability 2^-127.
pub(crate) fn response(key: &SigningKey, nonce: &Secret, e: &[u8; 32]) -> Option<[u8; 32]> {
    Some(*key.secret().times(e)?.plus(nonce)?.bytes())
}

impl Draft {
    /// Completes a proof from its commitments r·G and r·B_.
    pub(crate) fn new(key: &SigningKey, c: Point, nonce: &Secret, [r1, r2]: [Point; 2]) -> Option<Self> {
        let e = hashes::challenge(&r1, &r2, key.public_point(), &c);
        Some(Self { c, commitments: [r1, r2], signed: Signed { c: c.to_bytes(), e, s: response(key, nonce, &e)? } })
    }

    /// The first half of an audit: the nonce derived again, if the bytes to be sent agree with it and with `c`.
    pub(crate) fn checked_nonce(&self, output: &Blinded) -> Option<Secret> {
        let nonce = output.key.nonce_afresh(&output.b, &self.c);
        let responds = response(output.key, &nonce, &self.signed.e)?.ct_eq(&self.signed.s);
        (bool::from(responds) && self.c.to_bytes() == self.signed.c).then_some(nonce)
    }

    /// What the second half of an audit verifies.
    pub(crate) fn proven(&self, output: &Blinded) -> Proven {
        Proven { public: *output.key.public_point(), b: output.b, c: self.c, e: self.signed.e, s: self.signed.s }
    }
}

impl Proven {
    /// Whether the proof holds, given s·G - e·A and s·B_ - e·C_.
    pub(crate) fn holds_with(&self, [r1, r2]: [Point; 2]) -> bool {
        hashes::challenge(&r1, &r2, &self.public, &self.c) == self.e
    }
}
