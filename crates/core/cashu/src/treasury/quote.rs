//! Quotes. A quote's id spells out its terms, so the bank stores nothing for a quote that is never paid.

use super::text::{Unreadable, decode, encode, serde_as_text};
use super::{DepositRequest, digest};
use crate::{BlindedMessage, Digest, Hex, Point, side_digest};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The longest destination of a payout.
pub const DESTINATION_BYTES_MAX: usize = 140;

/// An offer to mint an amount once it is deposited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct MintQuote {
    /// Decides the form of its request.
    pub version: QuoteVersion,
    /// The amount.
    pub amount: u64,
    /// Makes the quote unique, and its id impossible to guess from its request.
    pub nonce: Hex<16>,
    /// If given, minting needs this key's signature.
    pub pubkey: Option<Point>,
}

/// The kinds of mint quote. A quote never expires, so each can be minted for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum QuoteVersion {
    /// Release 0.1.0 made these. Their requests have no checksum.
    V1,
    /// Every new quote is one of these.
    V2,
    /// The refund of a melt whose quote names no [source](super::PasswordSource). Only the rejection of that payout pays it.
    Refund,
    /// The refund of any other melt. Its nonce is a password. Its request covers neither that nor its key.
    PasswordRefund {
        /// The nonce of the melt's quote.
        melt: Hex<16>,
        /// The hash of the payout's destination.
        destination: Digest,
    },
}

/// An offer to pay an amount out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct MeltQuote {
    /// The amount.
    pub amount: u64,
    /// Makes the quote unique. Each is paid once.
    pub nonce: Hex<16>,
    /// Where to pay, in whatever form the core system reads.
    pub destination: String,
}

const REFUND_PREFIX: &str = "refund1-";

impl QuoteVersion {
    fn prefix(self) -> &'static str {
        match self {
            Self::V1 => "mint1-",
            Self::V2 => "mint2-",
            Self::Refund | Self::PasswordRefund { .. } => REFUND_PREFIX,
        }
    }
}

impl MintQuote {
    /// The request that pays it.
    pub fn request(&self) -> DepositRequest {
        let (amount, terms) = (self.amount, self.terms());
        match self.version {
            QuoteVersion::V1 => DepositRequest { amount, quote: digest("Tallow_MintQuote_v1", &terms) },
            QuoteVersion::V2 => DepositRequest::with_checksum(amount, &digest("Tallow_MintQuote_v2", &terms).0),
            QuoteVersion::Refund => DepositRequest::of_refund(amount, &digest("Tallow_RefundQuote_v1", &terms).0),
            QuoteVersion::PasswordRefund { melt, destination } => {
                DepositRequest::of_refund(amount, &digest("Tallow_RefundQuote_v2", &(amount, melt, destination)).0)
            }
        }
    }

    fn terms(&self) -> (u64, Hex<16>, Option<Point>) {
        (self.amount, self.nonce, self.pubkey)
    }
}

impl MeltQuote {
    /// Whether the bank pays out to this. The core system reads it, so it may hold nothing that could pass for a line's end.
    pub fn is_destination(text: &str) -> bool {
        (1..=DESTINATION_BYTES_MAX).contains(&text.len()) && !text.contains(char::is_control)
    }

    /// Stands for the outputs in the spend id of its melt.
    pub fn digest(&self) -> Digest {
        digest("Tallow_MeltQuote_v1", self)
    }

    /// The same for a melt that gives change. It covers all the blank outputs, but not their order or amounts.
    pub fn digest_with_change(&self, blanks: &[BlindedMessage]) -> Digest {
        digest("Tallow_MeltChange_v1", &(self.digest(), side_digest(blanks.iter().map(|it| (it.id, 0, it.b)))))
    }
}

impl fmt::Display for MintQuote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = self.version.prefix();
        f.write_str(&match self.version {
            QuoteVersion::PasswordRefund { melt, destination } => encode(prefix, &(self.terms(), melt, destination)),
            _ => encode(prefix, &self.terms()),
        })
    }
}

impl FromStr for MintQuote {
    type Err = Unreadable;

    fn from_str(text: &str) -> Result<Self, Unreadable> {
        let read = |version: QuoteVersion| {
            decode(version.prefix(), text).map(|(amount, nonce, pubkey)| Self { version, amount, nonce, pubkey })
        };
        let refund = |((amount, nonce, pubkey), melt, destination)| Self {
            version: QuoteVersion::PasswordRefund { melt, destination },
            amount,
            nonce,
            pubkey,
        };
        [QuoteVersion::V2, QuoteVersion::Refund, QuoteVersion::V1]
            .into_iter()
            .find_map(read)
            .or_else(|| decode(REFUND_PREFIX, text).map(refund))
            .ok_or(Unreadable::NotA("mint quote"))
    }
}

const MELT_PREFIX: &str = "melt1-";

impl fmt::Display for MeltQuote {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&encode(MELT_PREFIX, self))
    }
}

impl FromStr for MeltQuote {
    type Err = Unreadable;

    fn from_str(text: &str) -> Result<Self, Unreadable> {
        decode(MELT_PREFIX, text).ok_or(Unreadable::NotA("melt quote"))
    }
}

serde_as_text!(MintQuote);
serde_as_text!(MeltQuote);

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_quote_has_exactly_one_spelling(amount: u64, nonce: [u8; 16], destination: String) {
            let quote = MeltQuote { amount, nonce: Hex(nonce), destination };
            let text = quote.to_string();
            assert_eq!(text.parse(), Ok(quote));
            for other in [text.to_uppercase(), text.replacen('-', "-0", 1), text.replacen('-', "-+", 1), format!("{text}00")] {
                assert!(other.parse::<MeltQuote>().is_err(), "{other}");
            }
            assert!(text.parse::<MintQuote>().is_err());
        }

        #[test]
        fn any_text_that_parses_prints_the_same(text in "(mint[12]|refund1)-[0-9]{0,21}-[0-9a-f]{30,32}0[0-2]([0-9a-f]{66})?([0-9a-f]{96})?") {
            if let Ok(quote) = text.parse::<MintQuote>() {
                assert_eq!(quote.to_string(), text);
            }
        }
    }

    #[test]
    fn a_request_commits_to_every_term_of_its_quote() {
        let quote = MintQuote { version: QuoteVersion::V2, amount: 5, nonce: Hex([1; 16]), pubkey: None };
        assert_eq!(quote.request().to_string().parse(), Ok(quote.request()));
        let (locked, old) = (Some(Hex([2; 33])), QuoteVersion::V1);
        for other in [
            MintQuote { amount: 6, ..quote },
            MintQuote { pubkey: locked, ..quote },
            MintQuote { version: old, ..quote },
        ] {
            assert_ne!(other.request().quote, quote.request().quote);
        }
    }
}
