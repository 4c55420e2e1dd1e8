//! The witnesses of some rows, in one buffer, so that reading or merging a block allocates nothing for each.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// Added to the count of witnesses if the first so many rows have one each, all of one length. The tags of outputs are like
/// that, and a row's number and a length would take twice as much as its tag.
const UNIFORM: u32 = 1 << 31;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Witnesses {
    bytes: Vec<u8>,
    /// For each row up to the last that has a witness: where that starts, and its length.
    spans: Vec<Option<(usize, u32)>>,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<&[u8]> {
        self.spans.get(row)?.map(|(start, length)| &self.bytes[start..][..length as usize])
    }

    /// The row must come after all that have a witness so far.
    pub fn push(&mut self, row: usize, witness: &[u8]) {
        self.spans.resize(row, None);
        self.spans.push(Some((self.bytes.len(), witness.len() as u32)));
        self.bytes.extend_from_slice(witness);
    }

    /// Decodes those of so many rows.
    pub fn read(reader: &mut impl Read, rows: usize) -> io::Result<Self> {
        let mut all = Self::default();
        let count = u32::deserialize_reader(reader)?;
        if let Some(count) = count.checked_sub(UNIFORM) {
            all.bytes = Vec::deserialize_reader(reader)?;
            let length = all.bytes.len().checked_div(count as usize).unwrap_or(0);
            if count as usize > rows || length * count as usize != all.bytes.len() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "some witnesses do not fit their rows"));
            }
            all.spans = (0..count as usize).map(|row| Some((row * length, length as u32))).collect();
            return Ok(all);
        }
        for _ in 0..count {
            let (row, witness) = <(u32, Vec<u8>)>::deserialize_reader(reader)?;
            if !(all.spans.len()..rows).contains(&(row as usize)) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a witness is out of order, or has no row"));
            }
            all.push(row as usize, &witness);
        }
        Ok(all)
    }
}

/// As a map from each row's index to its witness, or as a [`UNIFORM`] count and then all their bytes.
impl BorshSerialize for Witnesses {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = |span: &Option<(usize, u32)>| span.map(|(_, length)| length);
        if self.spans.len() > 1 && self.spans.iter().all(|span| length(span) == length(&self.spans[0])) {
            return (UNIFORM + self.spans.len() as u32, &self.bytes).serialize(writer);
        }
        let mut all = (0..self.spans.len()).filter_map(|row| Some((row as u32, self.get(row)?)));
        (all.clone().count() as u32).serialize(writer)?;
        all.try_for_each(|pair| pair.serialize(writer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::btree_map;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn they_are_encoded_as_the_map_that_old_blocks_hold(map in btree_map(0..40u32, any::<Vec<u8>>(), 0..9), rows in 0..50u32) {
            let bytes = borsh::to_vec(&map).unwrap();
            let read = Witnesses::read(&mut &bytes[..], rows as usize);
            prop_assert_eq!(read.is_ok(), map.keys().all(|row| *row < rows));
            if let Ok(read) = read {
                prop_assert!((0..rows).all(|row| read.get(row as usize) == map.get(&row).map(Vec::as_slice)));
                let again = borsh::to_vec(&read).unwrap();
                prop_assert!(again == bytes || again.len() < bytes.len());
                prop_assert_eq!(Witnesses::read(&mut &again[..], rows as usize).unwrap(), read);
            }
        }

        #[test]
        fn tags_take_only_their_own_bytes(tags in proptest::collection::vec(any::<[u8; 4]>(), 2..50), at: prop::sample::Index, byte: u8) {
            let mut all = Witnesses::default();
            tags.iter().enumerate().for_each(|(row, tag)| all.push(row, tag));
            let mut bytes = borsh::to_vec(&all).unwrap();
            prop_assert_eq!((bytes.len(), Witnesses::read(&mut &bytes[..], tags.len()).unwrap()), (8 + 4 * tags.len(), all));
            prop_assert!(Witnesses::read(&mut &bytes[..], tags.len() - 1).is_err());
            *at.get_mut(&mut bytes) = byte;
            if let Ok(read) = Witnesses::read(&mut &bytes[..], tags.len()) {
                prop_assert!((0..tags.len()).filter_map(|row| read.get(row)).flatten().eq(&read.bytes));
            }
        }
    }
}
