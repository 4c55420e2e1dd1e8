//! secp256k1 point arithmetic in batches, written once over four implementations of the field.
//!
//! This crate knows nothing of Cashu's hashes or messages. [`Engine::all`] gives the engines that the processor can run.
//!
//! # Timing
//!
//! No branch, address or instruction count depends on a secret scalar or on a point computed from one, except for
//! reporting a verdict or that a call has no result. The number of items, which of them share a key, and whether an
//! encoding is valid, are public.
//!
//! # A call can have no result
//!
//! The addition formulas cannot add a point to itself or to its negative. They never hide that: the whole call gives
//! `None`, and the caller redoes its items some other way. With a secret scalar this depends on secrets alone, and a
//! random one meets it with negligible probability.
//!
//! # Randomness
//!
//! Verifying and auditing test many equations at once, under random weights from the operating system. Their results do
//! not depend on those weights, except with the probabilities given in `verify` and `audit`.
//!
//! # Safety
//!
//! All `unsafe` code is in `simd`. A vector can only be made from a value that proves that the processor has its
//! instructions, so holding a vector is itself that proof.
//!
//! # Layers
//!
//! `simd` (instructions); `words`, `scalar` and `inverse` (one number at a time); `field`; `symbol` (which numbers are squares);
//! `lanes` and `points` (formulas
//! over slices); `deal`, `comb`, `pairs` and `generator` (exact products); `weight`, `window`, `buckets` and `combination`, and on them
//! `verify`, `audit` and `equations` (random linear combinations);
//! `workspace` and `engine` (the public face).

#![expect(clippy::needless_range_loop, reason = "limbs are combined by index, as on paper")]

/// Runs the body with the processor features of the field `F` enabled. What it calls on vectors must be inlined into it
/// to be fast, though it is correct either way.
macro_rules! kernel {
    ($cpu:expr, $body:expr) => {
        <F::V as crate::simd::Simd>::enter(
            $cpu,
            #[inline(always)]
            || $body,
        )
    };
}

/// Repeats the body for each literal, because LLVM will not unroll the larger loops.
macro_rules! each {
    ($i:ident in [$($n:literal)*] $body:block) => { $({ let $i: usize = $n; $body })* };
}

mod audit;
mod buckets;
mod buffer;
mod comb;
mod combination;
mod coordinates;
mod deal;
mod engine;
mod equations;
mod field;
mod generator;
mod inverse;
mod lanes;
mod pairs;
mod points;
mod scalar;
#[cfg_attr(
    not(target_family = "wasm"),
    expect(unsafe_code, reason = "calls instructions that need processor features")
)]
mod simd;
mod symbol;
#[cfg(test)]
mod tests;
mod verify;
mod weight;
mod window;
mod words;
mod workspace;

pub use engine::Engine;

/// A number below the order of the curve, in big-endian bytes.
pub type Scalar = [u8; 32];

/// A point as x then y, each big-endian.
pub type Xy = [u8; 64];

/// A point as the tag 02 or 03, then x. It need not be valid.
pub type Encoding = [u8; 33];

/// A secret scalar and its multiple of the generator. Items share a key if they borrow it from the same place.
#[derive(Clone, Copy)]
pub struct Key<'a> {
    /// The scalar k.
    pub secret: &'a Scalar,
    /// The point k·G.
    pub public: &'a Xy,
}

impl Key<'_> {
    /// Tells keys apart without looking at them.
    fn address(&self) -> (*const Scalar, *const Xy) {
        (self.secret, self.public)
    }
}

/// The claim that `c` encodes k·Y.
#[derive(Clone, Copy)]
pub struct Claim<'a> {
    /// Holds k.
    pub key: Key<'a>,
    /// The point Y.
    pub y: &'a Xy,
    /// What a client sent.
    pub c: &'a Encoding,
}

/// The claim that `points` are k·B, r·G and r·B, and that the key's own point is k·G.
#[derive(Clone, Copy)]
pub struct Transcript<'a> {
    /// Holds k.
    pub key: Key<'a>,
    /// The secret scalar r.
    pub nonce: &'a Scalar,
    /// The point B.
    pub base: &'a Xy,
    /// The three products.
    pub points: [&'a Xy; 3],
}

/// The claim that s·G + e·Q = R, all of which are public.
#[derive(Clone, Copy)]
pub struct Equation {
    /// The factor of G.
    pub s: Scalar,
    /// The factor of Q.
    pub e: Scalar,
    /// The point Q.
    pub q: Xy,
    /// The point R.
    pub r: Xy,
}

/// One side of a sum, for each item.
#[derive(Clone, Copy)]
pub enum Terms<'a> {
    /// These points.
    Points(&'a [Xy]),
    /// These multiples of the generator.
    Generator(&'a [Scalar]),
    /// Each point times its scalar. The points are public: a thread keeps their tables, and the time taken shows that.
    Products(&'a [Xy], &'a [Scalar]),
}

/// Gives the nonce of the item with this index from its first product. It is called for each item in order.
pub type Nonces<'a> = &'a mut dyn FnMut(usize, &Xy) -> Scalar;
