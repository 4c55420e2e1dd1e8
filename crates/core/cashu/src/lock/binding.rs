//! A lock's nonce can name the keyset and the amount of its coin.
//!
//! The bank signs outputs blind, so anyone can get a cheap coin with a dear coin's secret: a twin. A witness signs the
//! secret alone, so spending the twin would use the dear coin up. The bank refuses a coin whose nonce names another
//! keyset or amount, and so a secret with such a nonce belongs to one coin.
//!
//! A tag would be plainer, but the inputs of a SIG_ALL spend must agree in their tags.

use crate::{Hex, KeysetId};

/// Bytes 16 to 23 of a nonce that names its coin. A random nonce has them once in 2^64.
const SIGN: &[u8; 8] = b"Tallow=1";

/// Makes a nonce name its coin's keyset and amount. It keeps the first 16 bytes, which must be unguessable.
///
/// A secret with this nonce can be spent under no other keyset or amount, so never carry it over to another output.
pub fn bind_nonce(mut nonce: [u8; 32], keyset: &KeysetId, amount: u64) -> [u8; 32] {
    nonce[16..24].copy_from_slice(SIGN);
    // An id is a version and then a hash.
    nonce[24..31].copy_from_slice(&keyset.as_bytes()[1..8]);
    nonce[31] = amount.trailing_zeros() as u8;
    nonce
}

/// The bytes of a nonce, if it names a coin.
pub(super) fn bound(nonce: &str) -> Option<[u8; 32]> {
    nonce.parse().ok().map(|Hex::<32>(bytes)| bytes).filter(|bytes| bytes[16..].starts_with(SIGN))
}

/// Whether a nonce names a coin, and not one of this keyset and amount.
pub(super) fn names_another(nonce: &str, keyset: &KeysetId, amount: u64) -> bool {
    bound(nonce).is_some_and(|nonce| nonce != bind_nonce(nonce, keyset, amount))
}
