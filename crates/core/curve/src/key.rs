//! The key of one denomination.

use std::fmt;

use crate::hashes::NonceHasher;
use crate::scalar::Secret;
use crate::{Point, PointBytes, library};

/// The secret key of one denomination. Wiped on drop.
///
/// Derive each key independently and use it for nothing else: if two keys differ by a known amount, a coin of one
/// turns into a coin of the other.
pub struct SigningKey(
    /// Boxed so that moving the key, as a growing vector does, leaves no copy behind.
    Box<Parts>,
);

struct Parts {
    secret: Secret,
    public: Point,
    nonces: NonceHasher,
}

impl SigningKey {
    /// `None` if the big-endian number is zero or not below the order of the curve.
    pub fn new(bytes: &[u8; 32]) -> Option<Self> {
        let secret = Secret::new(bytes)?;
        let public = library::multiply_generator(&secret);
        Some(Self(Box::new(Parts { nonces: NonceHasher::new(&secret, &public), secret, public })))
    }

    /// The key that the bank publishes.
    pub fn public(&self) -> PointBytes {
        self.0.public.to_bytes()
    }

    pub(crate) fn public_point(&self) -> &Point {
        &self.0.public
    }

    pub(crate) fn secret(&self) -> &Secret {
        &self.0.secret
    }

    /// The nonce of the proof that `c` is this key times `b`.
    pub(crate) fn nonce(&self, b: &Point, c: &Point) -> Secret {
        self.0.nonces.derive(b, c)
    }

    /// The same nonce without the cached part of the hash, which might have been damaged in memory.
    pub(crate) fn nonce_afresh(&self, b: &Point, c: &Point) -> Secret {
        NonceHasher::new(&self.0.secret, &self.0.public).derive(b, c)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SigningKey").field("public", &self.0.public).finish_non_exhaustive()
    }
}
