//! Points of the curve, and their encodings.

use std::fmt;

use secp256k1::PublicKey;
use subtle::ConstantTimeEq;

/// A point as it travels: the tag 02 or 03, then x. Not validated.
pub type PointBytes = [u8; 33];

/// A point known to lie on the curve, with its square root already taken.
///
/// Keys are only ever multiplied by this type. The point formulas would just as well multiply a point of small order
/// on another curve, and the result would leak the key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Point {
    /// x then y, each big-endian and below the field's prime.
    pub(crate) xy: [u8; 64],
}

impl Point {
    /// The generator G.
    pub const GENERATOR: Self = {
        let mut xy = [0; 64];
        let (x, y) = xy.split_at_mut(32);
        x.copy_from_slice(&secp256k1::constants::GENERATOR_X);
        y.copy_from_slice(&secp256k1::constants::GENERATOR_Y);
        Self { xy }
    };

    /// `None` unless the tag is 02 or 03, and x is below the prime and belongs to a point.
    pub fn parse(bytes: &PointBytes) -> Option<Self> {
        PublicKey::from_byte_array_compressed(*bytes).ok().map(Self::from_library)
    }

    /// The one encoding that parses to this point.
    pub fn to_bytes(&self) -> PointBytes {
        let mut bytes = [2 | (self.xy[63] & 1); 33];
        bytes[1..].copy_from_slice(&self.xy[..32]);
        bytes
    }

    /// Its negative. A point that a fault has taken off the curve stays as it is, and is refused where it is used.
    pub(crate) fn negated(self) -> Self {
        self.to_library().map_or(self, |point| Self::from_library(point.negate()))
    }

    pub(crate) fn uncompressed(&self) -> [u8; 65] {
        let mut bytes = [4; 65];
        bytes[1..].copy_from_slice(&self.xy);
        bytes
    }

    pub(crate) fn from_library(point: PublicKey) -> Self {
        let [_tag, xy @ ..] = point.serialize_uncompressed();
        Self { xy }
    }

    /// Checks the curve equation again, so this is `None` only after a hardware fault.
    pub(crate) fn to_library(self) -> Option<PublicKey> {
        PublicKey::from_byte_array_uncompressed(self.uncompressed()).ok()
    }

    /// Whether this point has that encoding, in constant time.
    ///
    /// In verifying, the point is a valid coin for a secret that the client chose. It must never be returned, logged or
    /// compared piecemeal.
    pub(crate) fn is_encoded_by(&self, bytes: &PointBytes) -> bool {
        self.to_bytes().ct_eq(bytes).into()
    }
}

impl fmt::Debug for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Point({})", const_hex::encode(self.to_bytes()))
    }
}
