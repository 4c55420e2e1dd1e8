//! A coin's witness as claims and records hold it.
//!
//! Status must return a witness exactly as it was sent, and receipts sign that text. So it is packed without being parsed: a
//! run of hex becomes its bytes, and each usual piece of JSON becomes one byte. Those bytes are from 0x80 up, and no UTF-8
//! text begins with one. Anything that begins otherwise is the text itself, which is all that format versions 1 to 4 stored.

use std::fmt::Write;
use tallow_cashu::Hex;

/// It is followed by 32 bytes, and stands for their lower-case hex.
const HEX_32: u8 = 0x80;
/// The same for 64 bytes.
const HEX_64: u8 = 0x81;
const FIRST_PIECE: u8 = 0x82;
/// Records hold their indexes, so a new one goes at the end. Python's wallets write the spaces.
const PIECES: [&str; 14] = [
    r#"{"signatures":[""#,
    r#""]}"#,
    r#"{"preimage":""#,
    r#"","signatures":[""#,
    r#""],"preimage":""#,
    r#"",""#,
    r#""}"#,
    r#"{"signatures": [""#,
    r#"{"preimage": ""#,
    r#"", "signatures": [""#,
    r#"", ""#,
    r#"signatures""#,
    r#"preimage""#,
    "null",
];

/// What to store for a witness. One signature takes 67 bytes, where its text takes 147.
pub fn pack(text: &str) -> Box<[u8]> {
    if !text.is_ascii() || !PIECES.iter().any(|piece| text.starts_with(piece)) {
        return text.as_bytes().into();
    }
    let (mut rest, mut packed) = (text, smallvec::SmallVec::<[u8; 256]>::new());
    while let Some(first) = rest.bytes().next() {
        let taken = if let Some(index) = PIECES.iter().position(|piece| rest.starts_with(piece)) {
            packed.push(FIRST_PIECE + index as u8);
            PIECES[index].len()
        } else if let Some(bytes) = leading_hex::<64>(rest) {
            packed.push(HEX_64);
            packed.extend_from_slice(&bytes);
            2 * bytes.len()
        } else if let Some(bytes) = leading_hex::<32>(rest) {
            packed.push(HEX_32);
            packed.extend_from_slice(&bytes);
            2 * bytes.len()
        } else {
            packed.push(first);
            1
        };
        rest = &rest[taken..];
    }
    packed[..].into()
}

fn leading_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    // It has no early exit, so that it compiles to vector instructions.
    let is_lower_case =
        |digits: &&str| digits.bytes().fold(true, |all, it| all & matches!(it, b'0'..=b'9' | b'a'..=b'f'));
    Some(text.get(..2 * N).filter(is_lower_case)?.parse::<Hex<N>>().ok()?.0)
}

/// The text of a stored witness, unless it is not one.
pub fn unpack(stored: &[u8]) -> Option<String> {
    if !matches!(stored.first(), Some(0x80..0xc0)) {
        return String::from_utf8(stored.to_vec()).ok();
    }
    let (mut rest, mut text) = (stored, String::with_capacity(3 * stored.len()));
    while let Some(&byte) = rest.split_off_first() {
        match byte {
            ..HEX_32 => text.push(byte.into()),
            HEX_32 => write!(text, "{}", Hex::<32>(rest.split_off(..32)?.try_into().ok()?)).ok()?,
            HEX_64 => write!(text, "{}", Hex::<64>(rest.split_off(..64)?.try_into().ok()?)).ok()?,
            FIRST_PIECE.. => text.push_str(PIECES.get(usize::from(byte - FIRST_PIECE))?),
        }
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use tallow_cashu::lock::Witness;

    #[test]
    fn a_usual_witness_takes_little_more_than_its_signatures() {
        let witness = |preimage, count| pack(&Witness { preimage, signatures: vec![Hex([7; 64]); count] }.to_json());
        assert_eq!(*witness(None, 1), *[&[0x82, 0x81][..], &[7; 64], &[0x83]].concat());
        assert_eq!([witness(None, 2).len(), witness(Some(Hex([1; 32])), 1).len()], [133, 101]);
        assert_eq!(pack(&format!(r#"{{"signatures": ["{}"]}}"#, "ab".repeat(64))).len(), 67);
    }

    proptest! {
        #[test]
        fn any_text_comes_back_exactly_whether_it_was_stored_packed_or_as_it_is(
            parts in prop::collection::vec(prop_oneof![
                3 => prop::sample::select(&PIECES[..]).prop_map(String::from),
                2 => "[0-9a-f]{60,130}",
                1 => "[0-9a-fA-B]{64}",
                1 => "[ -~]{0,3}",
                1 => ".{0,2}",
            ], 0..6),
        ) {
            let text = parts.concat();
            prop_assert!(pack(&text).len() <= text.len());
            prop_assert_eq!([unpack(&pack(&text)), unpack(text.as_bytes())], [Some(text.clone()), Some(text)]);
        }

        #[test]
        fn no_stored_bytes_cause_a_panic(first in 0x80..0x92u8, rest in prop::collection::vec(0x70..0x92u8, 0..80)) {
            prop_assert!(unpack(&[&[first], &rest[..]].concat()).is_none_or(|text| text.is_ascii()));
        }
    }
}
