//! Fixed-size byte strings, which JSON carries as hex.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::str::FromStr;

/// `N` bytes. Parsing accepts either case, so two spellings of one value compare equal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Hex<const N: usize>(pub [u8; N]);

/// The compressed encoding of a curve point. It may not be on the curve.
pub type Point = Hex<33>;
/// A SHA-256 hash.
pub type Digest = Hex<32>;
/// A BIP-340 signature.
pub type Signature = Hex<64>;

impl<const N: usize> FromStr for Hex<N> {
    type Err = const_hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // The library would also accept a `0x` prefix.
        if text.len() != 2 * N {
            return Err(const_hex::FromHexError::InvalidStringLength);
        }
        const_hex::decode_to_array(text).map(Hex)
    }
}

impl<const N: usize> fmt::Display for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(const_hex::Buffer::<N>::new().format(&self.0))
    }
}

impl<const N: usize> fmt::Debug for Hex<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(const_hex::Buffer::<N>::new().format(&self.0))
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Digits<const N: usize>;

        impl<const N: usize> de::Visitor<'_> for Digits<N> {
            type Value = Hex<N>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{} hex digits", 2 * N)
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Hex<N>, E> {
                text.parse().map_err(|_| E::custom(format_args!("expected {} hex digits", 2 * N)))
            }
        }

        deserializer.deserialize_str(Digits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_case_is_the_same_value_and_nothing_else_parses() {
        assert_eq!("aB01".parse(), Ok(Hex([0xab, 1])));
        assert_eq!(Hex([0xab, 1]).to_string(), "ab01");
        for text in ["0xab01", "0xab", "ab0", "ab01 ", "zz01", ""] {
            assert!(text.parse::<Hex<2>>().is_err(), "{text:?}");
        }
    }
}
