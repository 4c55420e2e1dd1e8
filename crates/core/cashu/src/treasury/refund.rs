//! Who may mint the refund of a rejected payout.
//!
//! The refund's deposit follows from the melt's quote alone, so every history agrees on it and it is paid once. Minting it
//! takes a password, and the quote's nonce says where that comes from. No record is needed, so no loss can weaken it.

use super::{DepositRequest, MeltQuote, MintQuote, QuoteVersion, digest};
use crate::{Digest, Hex, Point};

/// The first bytes of a nonce. A random one has either with a chance of 2^-31.
const OWNER_MARKER: [u8; 4] = [0x0b, 0xe7, 0x52, 0xa9];
const SEED_MARKER: [u8; 4] = [0x5e, 0xed, 0x19, 0xc4];

/// Where the password of a melt's refund comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PasswordSource {
    /// Whoever made the quote chose it, and the nonce holds its hash. The bank does not know it.
    Owner,
    /// The bank derives it from the seed whose fingerprint begins like this.
    Seed([u8; 4]),
    /// The nonce names no source, like all that release 0.5.0 made. There is no password then: the bank derives the
    /// [whole quote](QuoteVersion::Refund) from a secret that it never replaces.
    Unnamed,
}

impl PasswordSource {
    /// Reads the nonce of a melt quote.
    pub fn of(nonce: &Hex<16>) -> Self {
        match nonce.0.as_chunks().0 {
            [OWNER_MARKER, ..] => Self::Owner,
            [SEED_MARKER, seed, ..] => Self::Seed(*seed),
            _ => Self::Unnamed,
        }
    }
}

impl MeltQuote {
    /// A quote whose refund only this password mints, whatever is stolen from the bank.
    pub fn with_password(amount: u64, destination: String, password: Hex<16>) -> Self {
        Self { amount, nonce: owners_nonce(amount, &hash(&destination), password), destination }
    }

    /// A quote whose refund needs this key's signature as well as the password, so the refund's quote may be shown to anybody.
    /// That quote is the [`refund`](Self::refund), with this `pubkey`.
    pub fn with_key(amount: u64, destination: String, password: Hex<16>, pubkey: Point) -> Self {
        Self { amount, nonce: locked_nonce(amount, &hash(&destination), password, pubkey), destination }
    }

    /// A quote whose refund's password comes from the seed with this fingerprint.
    pub fn with_seed(amount: u64, destination: String, seed: Hex<16>, unique: Hex<16>) -> Self {
        Self { amount, nonce: nonce(&[&SEED_MARKER, &seed.0[..4], &unique.0]), destination }
    }

    /// The quote that mints its refund, if the nonce names a source and the password is right.
    pub fn refund(&self, password: Hex<16>) -> MintQuote {
        let version = QuoteVersion::PasswordRefund { melt: self.nonce, destination: hash(&self.destination) };
        MintQuote { version, amount: self.amount, nonce: password, pubkey: None }
    }

    /// The deposit that its rejection makes, if the nonce names a source.
    pub fn refund_request(&self) -> DepositRequest {
        self.refund(Hex([0; 16])).request()
    }
}

impl MintQuote {
    /// Whether it is a refund, with the password that the maker of the melt's quote chose, and any key that it chose.
    pub fn has_owners_password(&self) -> bool {
        let QuoteVersion::PasswordRefund { melt, destination } = self.version else { return false };
        melt == owners_nonce(self.amount, &destination, self.nonce)
            || self.pubkey.is_some_and(|key| melt == locked_nonce(self.amount, &destination, self.nonce, key))
    }
}

fn locked_nonce(amount: u64, destination: &Digest, password: Hex<16>, pubkey: Point) -> Hex<16> {
    nonce(&[&OWNER_MARKER, &digest("Tallow_LockedMeltNonce_v1", &(amount, destination, password, pubkey)).0])
}

fn owners_nonce(amount: u64, destination: &Digest, password: Hex<16>) -> Hex<16> {
    nonce(&[&OWNER_MARKER, &digest("Tallow_MeltNonce_v1", &(amount, destination, password)).0])
}

fn nonce(parts: &[&[u8]]) -> Hex<16> {
    Hex(*parts.concat().first_chunk().expect("the last part fills it"))
}

fn hash(destination: &str) -> Digest {
    digest("Tallow_Destination_v1", &destination)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refund_is_one_deposit_under_any_password_and_no_other_melt_shares_it() {
        let quote = MeltQuote::with_password(8, "DE01".into(), Hex([1; 16]));
        let [right, wrong] = [1, 2].map(|byte| quote.refund(Hex([byte; 16])));
        assert_eq!([right, wrong].map(|it| it.has_owners_password()), [true, false]);
        assert_eq!([right.request(), wrong.request()], [quote.refund_request(); 2]);
        assert_eq!(right.to_string().parse(), Ok(right));
        for other in [
            MeltQuote { amount: 9, ..quote.clone() },
            MeltQuote { destination: "DE02".into(), ..quote.clone() },
            MeltQuote { nonce: Hex([3; 16]), ..quote.clone() },
        ] {
            assert_ne!(other.refund_request().quote, quote.refund_request().quote);
        }
    }
}
