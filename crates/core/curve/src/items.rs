//! What a batch is made of.

use crate::{Point, PointBytes, SigningKey};

/// A coin to verify.
#[derive(Clone, Copy)]
pub struct Coin<'a> {
    /// The key of the denomination that the coin claims.
    pub key: &'a SigningKey,
    /// The hash-to-curve of the coin's secret.
    pub y: Point,
    /// The signature that the client sent.
    pub c: PointBytes,
}

/// An output to sign.
#[derive(Clone, Copy, Debug)]
pub struct Blinded<'a> {
    /// The key of the output's denomination.
    pub key: &'a SigningKey,
    /// The blinded message B_.
    pub b: Point,
}

/// A blind signature and its NUT-12 proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signed {
    /// The blind signature C_.
    pub c: PointBytes,
    /// The proof's challenge.
    pub e: [u8; 32],
    /// The proof's response.
    pub s: [u8; 32],
}

/// A blind signature to unblind.
#[derive(Clone, Copy)]
pub struct Unblinding {
    /// The blind signature C_.
    pub c: Point,
    /// The blinding factor.
    pub r: [u8; 32],
    /// The bank's key for the denomination.
    pub public: Point,
}

/// A NUT-12 proof with its statement: that `c` is to `b` as `public` is to the generator.
#[derive(Clone, Copy, Debug)]
pub struct Proven {
    /// The bank's key for the denomination.
    pub public: Point,
    /// The blinded message B_.
    pub b: Point,
    /// The blind signature C_.
    pub c: Point,
    /// The proof's challenge.
    pub e: [u8; 32],
    /// The proof's response.
    pub s: [u8; 32],
}
