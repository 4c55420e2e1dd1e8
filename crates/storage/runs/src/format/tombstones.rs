//! Elias-Fano coding of a block of tombstones, or of the locator's rows, which have the same width.
//!
//! Sorted random numbers share their leading bits with their neighbours. Each is stored as its distance from the
//! first: the low bits as they are, and the rest in unary, which comes to about two bits. Among `n` tombstones
//! spread over all keys, one takes about `98 - log2(n)` bits.

use crate::rows::TOMBSTONE_BYTES;

/// The first tombstone, then the number of low bits.
const HEAD_BYTES: usize = TOMBSTONE_BYTES + 1;
const WORD_BYTES: usize = size_of::<u128>();

pub(super) fn value(tombstone: &[u8]) -> u128 {
    let mut word = [0; WORD_BYTES];
    word[WORD_BYTES - TOMBSTONE_BYTES..].copy_from_slice(&tombstone[..TOMBSTONE_BYTES]);
    u128::from_be_bytes(word)
}

/// The number of low bits to keep, and the size of the encoding.
fn layout(count: usize, span: u128) -> (usize, usize) {
    let low_bits = span.max(1).ilog2().saturating_sub(count.ilog2()) as usize;
    (low_bits, HEAD_BYTES + (count * (low_bits + 1) + (span >> low_bits) as usize).div_ceil(8))
}

/// The size of the encoding of `count` tombstones, from `first` to `last`.
pub fn encoded_bytes(count: usize, first: &[u8], last: &[u8]) -> usize {
    layout(count, value(last) - value(first)).1
}

/// Appends the encoding of one or more sorted tombstones.
pub fn encode(tombstones: &[u8], out: &mut Vec<u8>) {
    let (first, count) = (value(tombstones), tombstones.len() / TOMBSTONE_BYTES);
    let (low_bits, size) = layout(count, value(&tombstones[tombstones.len() - TOMBSTONE_BYTES..]) - first);
    let end = out.len() + size;
    out.extend(&tombstones[..TOMBSTONE_BYTES]);
    out.push(low_bits as u8);
    let start = out.len();
    out.resize(end + WORD_BYTES, 0);
    let bits = &mut out[start..];
    for (index, tombstone) in tombstones.chunks_exact(TOMBSTONE_BYTES).enumerate() {
        let distance = value(tombstone) - first;
        let low_at = index * low_bits;
        let word = word_at(bits, low_at / 8) | (distance & ((1 << low_bits) - 1)) << (low_at % 8);
        bits[low_at / 8..][..WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        let high_at = count * low_bits + (distance >> low_bits) as usize + index;
        bits[high_at / 8] |= 1 << (high_at % 8);
    }
    out.truncate(end);
}

/// Appends the `count` tombstones that `bytes` encodes, unless it is malformed.
pub fn decode(bytes: &[u8], count: usize, out: &mut Vec<u8>) -> Option<()> {
    let (head, bits) = bytes.split_at_checked(HEAD_BYTES)?;
    let (first, low_bits) = (value(head), usize::from(head[TOMBSTONE_BYTES]));
    if low_bits > 8 * TOMBSTONE_BYTES {
        return None;
    }
    let highs_at = count.checked_mul(low_bits)?;
    let mut index = 0;
    for (byte_at, &byte) in bits.iter().enumerate().skip(highs_at / 8) {
        let mut ones = if byte_at == highs_at / 8 { byte >> (highs_at % 8) << (highs_at % 8) } else { byte };
        while ones != 0 && index < count {
            let high = byte_at * 8 + ones.trailing_zeros() as usize - highs_at - index;
            let low_at = index * low_bits;
            let low = word_at(bits, low_at / 8) >> (low_at % 8) & ((1 << low_bits) - 1);
            let tombstone = first.checked_add((high as u128) << low_bits | low)?;
            out.extend_from_slice(&tombstone.to_be_bytes()[WORD_BYTES - TOMBSTONE_BYTES..]);
            ones &= ones - 1;
            index += 1;
        }
    }
    (index == count).then_some(())
}

/// The bytes from `at` on, padded with zeros.
#[inline]
fn word_at(bytes: &[u8], at: usize) -> u128 {
    let rest = &bytes[at..];
    u128::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; WORD_BYTES];
        word[..rest.len()].copy_from_slice(rest);
        word
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn tombstones_survive_at_any_spacing(
            values in (32..128u32).prop_flat_map(|shift| btree_set(any::<u128>().prop_map(move |v| v >> shift), 1..3 + (128 - shift as usize) / 2)),
        ) {
            let plain: Vec<u8> = values.iter().flat_map(|value| value.to_be_bytes()[4..].to_vec()).collect();
            let (mut encoded, mut decoded) = (Vec::new(), Vec::new());
            encode(&plain, &mut encoded);
            prop_assert_eq!(encoded.len(), encoded_bytes(values.len(), &plain, &plain[plain.len() - 12..]));
            prop_assert_eq!(decode(&encoded, values.len(), &mut decoded), Some(()));
            prop_assert_eq!(decoded, plain);
        }

        #[test]
        fn any_bytes_decode_to_the_count_or_not_at_all(bytes in vec(any::<u8>(), 0..200), count in 0..40usize) {
            let mut decoded = Vec::new();
            prop_assert!(decode(&bytes, count, &mut decoded).is_none() || decoded.len() == count * TOMBSTONE_BYTES);
        }
    }
}
