//! The witnesses of some rows, in one buffer, so that reading or merging a block allocates nothing for each.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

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
        for _ in 0..u32::deserialize_reader(reader)? {
            let (row, witness) = <(u32, Vec<u8>)>::deserialize_reader(reader)?;
            if !(all.spans.len()..rows).contains(&(row as usize)) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a witness is out of order, or has no row"));
            }
            all.push(row as usize, &witness);
        }
        Ok(all)
    }
}

/// As a map from each row's index to its witness.
impl BorshSerialize for Witnesses {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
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
                prop_assert_eq!(borsh::to_vec(&read).unwrap(), bytes);
            }
        }
    }
}
