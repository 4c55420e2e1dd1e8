//! Keysets and denominations (NUT-01 and NUT-02).

use crate::{Hex, Point};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::str::FromStr;
use std::{fmt, io};

/// A keyset has a key for every power of two that fits in 64 bits.
pub const DENOMINATIONS: usize = 64;

/// A power of two, held as its exponent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Denomination(u8);

impl Denomination {
    /// The denomination worth exactly `amount`, if there is one.
    pub fn of(amount: u64) -> Option<Self> {
        amount.is_power_of_two().then(|| Self(amount.trailing_zeros() as u8))
    }

    /// The denomination worth two to the power of `exponent`, if there is one.
    #[inline]
    pub fn from_exponent(exponent: u8) -> Option<Self> {
        (usize::from(exponent) < DENOMINATIONS).then_some(Self(exponent))
    }

    /// The fewest coins that add up to `amount`, smallest first.
    pub fn split(amount: u64) -> impl Iterator<Item = Self> {
        (0..DENOMINATIONS as u8).filter(move |bit| amount >> bit & 1 == 1).map(Self)
    }

    /// The exponent, below [`DENOMINATIONS`].
    #[inline]
    pub fn exponent(self) -> u8 {
        self.0
    }

    /// What a coin of this denomination is worth.
    #[inline]
    pub fn amount(self) -> u64 {
        1 << self.0
    }
}

impl BorshDeserialize for Denomination {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::from_exponent(u8::deserialize_reader(reader)?).ok_or_else(|| io::Error::other("no such denomination"))
    }
}

/// Names a keyset. Tallow issues only version 2 ids; other mints may use version 1.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(untagged)]
pub enum KeysetId {
    /// A version byte and a SHA-256 hash.
    V2(Hex<33>),
    /// A version byte and seven bytes of a hash.
    V1(Hex<8>),
}

impl KeysetId {
    /// The id's bytes, version first.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::V2(id) => &id.0,
            Self::V1(id) => &id.0,
        }
    }
}

impl FromStr for KeysetId {
    type Err = const_hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self::V2).or_else(|_| text.parse().map(Self::V1))
    }
}

impl fmt::Display for KeysetId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::V2(id) => id.fmt(f),
            Self::V1(id) => id.fmt(f),
        }
    }
}

/// The version 2 id of a keyset. `keys` pairs each amount with its public key, smallest amount first.
pub fn keyset_id(
    keys: impl IntoIterator<Item = (u64, Point)>,
    unit: &str,
    fee_ppk: u64,
    final_expiry: Option<u64>,
) -> KeysetId {
    let keys: Vec<String> = keys.into_iter().map(|(amount, key)| format!("{amount}:{key}")).collect();
    let mut hash = Sha256::new_with_prefix(format!("{}|unit:{unit}", keys.join(",")));
    if fee_ppk != 0 {
        hash.update(format!("|input_fee_ppk:{fee_ppk}"));
    }
    if let Some(expiry) = final_expiry.filter(|&expiry| expiry != 0) {
        hash.update(format!("|final_expiry:{expiry}"));
    }
    let mut id = [1; 33];
    id[1..].copy_from_slice(&hash.finalize());
    KeysetId::V2(Hex(id))
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_split_adds_up(amount: u64) {
            assert_eq!(Denomination::split(amount).map(Denomination::amount).sum::<u64>(), amount);
        }
    }

    #[test]
    fn only_powers_of_two_are_denominations() {
        assert_eq!(Denomination::of(1 << 63).map(Denomination::exponent), Some(63));
        assert_eq!([0, 3, u64::MAX].map(Denomination::of), [None; 3]);
        assert!(borsh::from_slice::<Denomination>(&[64]).is_err());
    }
}
