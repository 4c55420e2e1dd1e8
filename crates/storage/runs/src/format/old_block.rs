//! Reads the body of a block as releases up to 0.4.0 wrote it.

use super::packed::{ones, word_at};
use crate::rows::{Rows, TOMBSTONE_BYTES, rank};
use crate::witnesses::Witnesses;

/// Adds to the empty `rows` the `count` that `body` holds, unless it is malformed.
pub(super) fn decode(mut body: &[u8], count: usize, rows: &mut Rows) -> Option<()> {
    if rows.place.epoch_table().is_some() {
        rows.bytes.extend_from_slice(body.split_off(..count * rows.place.row_bytes())?);
        rows.witnesses = Witnesses::read(&mut body, count).ok()?;
        return Some(());
    }
    // Tombstones and the locator's rows were in Elias-Fano coding as a whole.
    let (head, bits) = body.split_at_checked(TOMBSTONE_BYTES + 1)?;
    let low_bits = Some(usize::from(head[TOMBSTONE_BYTES])).filter(|bits| *bits <= 8 * TOMBSTONE_BYTES)?;
    let mut ones = ones(bits, count * low_bits);
    for index in 0..count {
        let high = (ones.next()? - index) as u128;
        let row = rank(head).checked_add(high << low_bits | word_at(bits, index * low_bits) & ((1 << low_bits) - 1))?;
        rows.bytes.extend_from_slice(&row.to_be_bytes()[size_of::<u128>() - TOMBSTONE_BYTES..]);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::Place;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn any_bytes_decode_to_the_count_or_not_at_all(bytes: Vec<u8>, count in 0..40usize) {
            let mut rows = Rows::new(Place::Tombstones);
            prop_assert!(decode(&bytes, count, &mut rows).is_none() || rows.len() == count);
        }
    }
}
