//! Secret scalars.

use secp256k1::{Scalar, SecretKey};
use tallow_engine::Engine;

/// A scalar from 1 to n - 1 that is handled in constant time and wiped on drop.
///
/// The library takes scalars by value, so it leaves copies on the stack. `Backend` and `with_stack_wiped` wipe those.
#[derive(Clone)]
pub(crate) struct Secret(SecretKey);

impl Secret {
    pub(crate) fn new(bytes: &[u8; 32]) -> Option<Self> {
        SecretKey::from_secret_bytes(*bytes).ok().map(Self)
    }

    pub(crate) fn library(&self) -> &SecretKey {
        &self.0
    }

    pub(crate) fn bytes(&self) -> &[u8; 32] {
        self.0.as_secret_bytes()
    }

    pub(crate) fn negated(&self) -> Self {
        Self(self.0.negate())
    }

    /// `None` has probability 2^-256.
    pub(crate) fn plus(&self, other: &Self) -> Option<Self> {
        self.0.add_tweak(&Scalar::from(other.0)).ok().map(Self)
    }

    /// `None` if `factor`, which is public, is zero or out of range.
    pub(crate) fn times(&self, factor: &[u8; 32]) -> Option<Self> {
        self.0.mul_tweak(&Scalar::from_be_bytes(*factor).ok()?).ok().map(Self)
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        // Despite its name this is a volatile write and a fence. It promises nothing about earlier copies.
        self.0.non_secure_erase();
    }
}

/// Does `work`, and then overwrites the stack that it used: up to 16 KiB of its own, and a back end's below that.
pub(crate) fn with_stack_wiped<R>(work: &dyn Fn() -> R) -> R {
    // Hiding the callee keeps it out of this frame, where the wipe would not reach.
    let result = std::hint::black_box(work)();
    zeroize::zeroize_stack::<{ (16 << 10) + Engine::STACK_BYTES }>();
    result
}
