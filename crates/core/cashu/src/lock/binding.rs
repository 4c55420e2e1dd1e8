//! A lock's nonce can name the keyset and the amount of its coin.
//!
//! The bank signs outputs blind, so anyone can get a cheap coin with a dear coin's secret: a twin. A witness signs the
//! secret alone, so spending the twin would use the dear coin up. The bank refuses a coin whose nonce names another
//! amount.
//!
//! Under another keyset the coin may be honest, since whoever carries a request can move its outputs. Such a *moved* coin has
//! a serial of its own, so it does not use up the coin that is named. Nor may its witness open that coin. A SIG_ALL message
//! covers the bank's signature, which sees to that. Any other lock's keys sign [another message](moved_digest).
//!
//! Stock wallets do not know that message, and a payer can make a moved coin on purpose. So such a coin has
//! [no refund](moved_condition), or the payer could show it to a payee who cannot open it, and then take it back.
//!
//! A tag would be plainer, but the inputs of a SIG_ALL spend must agree in their tags.

use super::Condition;
use crate::{Digest, Hex, KeysetId};
use sha2::{Digest as _, Sha256};

/// Bytes 16 to 23 of a nonce that names its coin. A random nonce has them once in 2^64.
const SIGN: &[u8; 8] = b"Tallow=1";

/// Makes a nonce name its coin's keyset and amount. It keeps the first 16 bytes, which must be unguessable.
///
/// Never carry such a secret over to another output. At another amount it is burnt, and under another keyset stock wallets
/// may not open it, and its refund is then lost.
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

/// What a nonce names, compared with the coin that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Named {
    Nothing,
    ThisCoin,
    /// This amount, under another keyset.
    OtherKeyset,
    OtherAmount,
}

impl Named {
    pub fn by(nonce: &str, keyset: &KeysetId, amount: u64) -> Self {
        let Some(nonce) = bound(nonce) else { return Self::Nothing };
        match bind_nonce(nonce, keyset, amount) {
            own if own == nonce => Self::ThisCoin,
            own if own[31] == nonce[31] => Self::OtherKeyset,
            _ => Self::OtherAmount,
        }
    }
}

/// What is signed in the place of the `usual` digest, for a coin of this keyset whose lock names another.
pub(super) fn moved_digest(usual: &Digest, keyset: &KeysetId) -> Digest {
    let message = Sha256::new_with_prefix("Tallow_MovedLock_v1").chain_update(keyset.as_bytes()).chain_update(usual.0);
    Hex(message.finalize().into())
}

/// What is left of a lock whose keys must sign the [`moved_digest`]. It keeps its refund only if its payee need not sign.
pub(super) fn moved_condition(condition: &Condition) -> Condition {
    Condition { locktime: condition.locktime.filter(|_| condition.payee.needed == 0), ..condition.clone() }
}
