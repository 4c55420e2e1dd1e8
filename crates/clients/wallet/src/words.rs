//! A wallet's twelve words (BIP-39), and what they say about the wallet that made them.

use crate::GAP;
use bip39::Mnemonic;
use sha2::{Digest as _, Sha256};

/// How many unsigned counters in a row end the restore of a seed that another wallet may have used.
const GAP_LEGACY: u64 = 100_000;
/// How many leading zero bits of a hash mark words as [`Origin::Current`]. Other words have the mark once in a million.
const MARK_BITS: u32 = 20;

/// Which wallets may have used a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Only version 0.2.0 or later.
    Current,
    /// Perhaps version 0.1.0, which showed counters to the payees of locked invoices and left gaps of any length.
    Unknown,
}

impl Origin {
    /// What the words themselves tell.
    pub fn of(words: &Mnemonic) -> Self {
        if is_marked(&words.to_entropy()) { Self::Current } else { Self::Unknown }
    }

    /// How many unsigned counters in a row a restore should cross.
    pub fn gap(self) -> u64 {
        if self == Self::Current { GAP } else { GAP_LEGACY }
    }
}

/// Ordinary BIP-39 words that carry the mark. They are searched for, and no bit of them is set, so guessing them still
/// takes a hash for each of 2^128 candidates.
pub fn generate(entropy: [u8; 16]) -> Mnemonic {
    search(entropy, u64::MAX).expect("one candidate in a million has the mark")
}

/// The same search, which gives up after so many candidates.
pub fn search(entropy: [u8; 16], candidates: u64) -> Option<Mnemonic> {
    let start = u128::from_be_bytes(entropy);
    let marked = (0..candidates).map(|step| start.wrapping_add(step.into()).to_be_bytes()).find(|it| is_marked(it))?;
    Some(Mnemonic::from_entropy(&marked).expect("128 bits make twelve words"))
}

fn is_marked(entropy: &[u8]) -> bool {
    let hash = Sha256::new_with_prefix("Tallow_Words_v2").chain_update(entropy).finalize();
    u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]]).leading_zeros() >= MARK_BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_words_are_told_from_others() {
        let written = generate([7; 16]).to_string();
        assert_eq!(Origin::of(&Mnemonic::parse(written).unwrap()), Origin::Current);
        assert_eq!(Origin::of(&Mnemonic::from_entropy(&[7; 16]).unwrap()), Origin::Unknown);
    }
}
