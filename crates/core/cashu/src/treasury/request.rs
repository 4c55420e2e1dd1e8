//! The deposit request: the text that a customer puts in the reference field of a bank transfer.
//!
//! It reads `deposit1-AMOUNT-` and then 32 bytes in hex. Core systems parse and sign that form, so the checksum is inside
//! the 32 bytes: 8 of a fixed marker, 20 of the quote's hash, and 4 of checksum. In a request that release 0.1.0 handed
//! out, all 32 are the quote's hash. A refund's has another marker and 24 bytes of hash, and nobody types it.

use super::text::{decode, encode, serde_as_text};
use super::{Unreadable, digest};
use crate::{Digest, Hex};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const PREFIX: &str = "deposit1-";
const MARKER: [u8; 8] = [0x7a, 0x31, 0x0c, 0x4e, 0xc5, 0xed, 0x96, 0x2b];
/// A request with up to this many wrong digits in its marker is taken for a mistyped one, and not for one of 0.1.0. The
/// chance that one of 0.1.0 comes so close to the marker is 5 in 10^12.
const MARKER_TYPOS_MAX: usize = 4;
const REFUND_MARKER: [u8; 8] = [0x4e, 0xf0, 0xd3, 0x91, 0x28, 0x06, 0x5b, 0xc7];
const HASH_BYTES: usize = 20;

/// What the payer of a deposit quotes to the core system. It commits to a [`MintQuote`](super::MintQuote) without
/// revealing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DepositRequest {
    /// The amount to be paid.
    pub amount: u64,
    /// Stands for the quote.
    pub quote: Digest,
}

impl DepositRequest {
    /// The request for the quote whose hash begins with these bytes.
    pub(super) fn with_checksum(amount: u64, hash: &[u8]) -> Self {
        let hash: &[u8; HASH_BYTES] = hash.first_chunk().expect("a hash is long enough");
        let checksum = digest("Tallow_DepositChecksum_v1", &(amount, hash));
        let bytes = [&MARKER[..], hash, &checksum.0].concat();
        Self { amount, quote: Hex(*bytes.first_chunk().expect("the checksum fills what is left")) }
    }

    /// The request for the refund whose quote has this hash.
    pub(super) fn of_refund(amount: u64, hash: &[u8; 32]) -> Self {
        Self { amount, quote: Hex(*[&REFUND_MARKER[..], hash].concat().first_chunk().expect("a hash is long enough")) }
    }

    /// Whether it is a refund's, which no report may pay.
    pub fn is_refund(&self) -> bool {
        self.quote.0.starts_with(&REFUND_MARKER)
    }

    /// Stands for the deposit in a spend id.
    pub fn digest(&self) -> Digest {
        digest("Tallow_DepositRequest_v1", self)
    }

    /// Whether it has the marker and a right checksum, as every request has that release 0.1.0 did not hand out.
    pub fn has_checksum(&self) -> bool {
        *self == Self::with_checksum(self.amount, &self.quote.0[MARKER.len()..])
    }

    fn is_mistyped(&self) -> bool {
        let differences = MARKER.iter().zip(self.quote.0).map(|(expected, byte)| expected ^ byte);
        let typos = differences.flat_map(|bits| [bits >> 4, bits & 15]).filter(|digit| *digit != 0).count();
        typos <= MARKER_TYPOS_MAX && !self.has_checksum()
    }
}

impl fmt::Display for DepositRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&encode(PREFIX, self))
    }
}

/// Banks change the case of a reference and break it into lines, so case and white space are ignored.
impl FromStr for DepositRequest {
    type Err = Unreadable;

    fn from_str(text: &str) -> Result<Self, Unreadable> {
        let text = text.replace(char::is_whitespace, "").to_ascii_lowercase();
        let request: Self = decode(PREFIX, &text).ok_or(Unreadable::NotA("deposit request"))?;
        if request.is_mistyped() { Err(Unreadable::Mistyped) } else { Ok(request) }
    }
}

serde_as_text!(DepositRequest);

#[cfg(test)]
mod tests {
    use super::*;
    use crate::treasury::{MintQuote, QuoteVersion};

    fn request(version: QuoteVersion, amount: u64, nonce: [u8; 16]) -> DepositRequest {
        MintQuote { version, amount, nonce: Hex(nonce), pubkey: None }.request()
    }

    #[test]
    fn no_slip_of_one_character_or_swap_of_two_makes_another_request() {
        let text = request(QuoteVersion::V2, 1250, [1; 16]).to_string();
        for at in 0..text.len() {
            let (start, (old, rest)) = (&text[..at], text[at..].split_at(1));
            let mut slips = vec![format!("{start}{rest}")];
            slips.extend(rest.split_at_checked(1).map(|(next, rest)| format!("{start}{next}{old}{rest}")));
            for new in "0123456789abcdefol-".chars() {
                slips.extend([format!("{start}{new}{rest}"), format!("{start}{new}{old}{rest}")]);
            }
            for slip in slips.iter().filter(|slip| **slip != text) {
                assert!(slip.parse::<DepositRequest>().is_err(), "{slip}");
            }
        }
    }

    proptest::proptest! {
        #[test]
        fn four_wrong_digits_are_caught_wherever_they_are(
            amount: u64,
            nonce: [u8; 16],
            typos in proptest::collection::btree_map(proptest::prop_oneof![0..16usize, 0..64usize], 1..16u8, 1..=4),
        ) {
            let mut request = request(QuoteVersion::V2, amount, nonce);
            typos.into_iter().for_each(|(digit, bits)| request.quote.0[digit / 2] ^= bits << (digit % 2 * 4));
            assert_eq!(request.to_string().parse::<DepositRequest>(), Err(Unreadable::Mistyped));
        }

        #[test]
        fn a_request_of_either_version_survives_a_reference_field(
            amount: u64,
            nonce: [u8; 16],
            is_old: bool,
            (width, gap) in (1..40usize, "( |\t|\n|\r\n|\u{a0}){1,2}"),
        ) {
            let request = request(if is_old { QuoteVersion::V1 } else { QuoteVersion::V2 }, amount, nonce);
            let text = request.to_string().to_uppercase();
            let lines: Vec<_> = text.as_bytes().chunks(width).map(|line| str::from_utf8(line).unwrap()).collect();
            assert_eq!(format!("{gap}{}{gap}", lines.join(&gap)).parse(), Ok(request));
        }
    }
}
