//! The witnesses of some rows, in one buffer, so that reading or merging a block allocates nothing for each.

use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// Added to the count of witnesses if the first so many rows have one each, all of one length. The tags of outputs are like
/// that, and a row's number and a length would take twice as much as its tag.
const UNIFORM: u32 = 1 << 31;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Witnesses {
    bytes: Vec<u8>,
    /// How many rows there are up to the last that has a witness.
    rows: usize,
    /// The length of the first witness.
    length: usize,
    /// Empty while they are [`UNIFORM`]. Otherwise, for each row: where its witness starts, and its length.
    spans: Vec<Option<(usize, u32)>>,
}

impl Witnesses {
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
        (self.rows, self.length) = (0, 0);
    }

    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<&[u8]> {
        if row >= self.rows {
            return None;
        }
        match self.spans.get(row) {
            None => Some(&self.bytes[row * self.length..][..self.length]),
            Some(span) => span.map(|(start, length)| &self.bytes[start..][..length as usize]),
        }
    }

    /// The row must come after all that have a witness so far.
    #[inline(always)]
    pub fn push(&mut self, row: usize, witness: &[u8]) {
        if self.rows == 0 {
            self.length = witness.len();
        }
        if (row, witness.len()) != (self.rows, self.length) || !self.spans.is_empty() {
            self.push_span(row, witness.len());
        }
        self.rows = row + 1;
        match <&[u8; 4]>::try_from(witness) {
            // A copy of known length is no call.
            Ok(tag) => self.bytes.extend_from_slice(tag),
            Err(_) => self.bytes.extend_from_slice(witness),
        }
    }

    fn push_span(&mut self, row: usize, length: usize) {
        let uniform = self.spans.len()..self.rows;
        self.spans.extend(uniform.map(|row| Some((row * self.length, self.length as u32))));
        self.spans.resize(row, None);
        self.spans.push(Some((self.bytes.len(), length as u32)));
    }

    /// Decodes those of so many rows.
    pub fn read(reader: &mut impl Read, rows: usize) -> io::Result<Self> {
        let mut all = Self::default();
        let count = u32::deserialize_reader(reader)?;
        if let Some(count) = count.checked_sub(UNIFORM) {
            (all.rows, all.bytes) = (count as usize, Vec::deserialize_reader(reader)?);
            all.length = all.bytes.len().checked_div(all.rows).unwrap_or(0);
            if all.rows > rows || all.length * all.rows != all.bytes.len() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "some witnesses do not fit their rows"));
            }
            return Ok(all);
        }
        for _ in 0..count {
            let (row, witness) = <(u32, Vec<u8>)>::deserialize_reader(reader)?;
            if !(all.rows..rows).contains(&(row as usize)) {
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
        if self.rows > 1 && self.spans.is_empty() {
            return (UNIFORM + self.rows as u32, &self.bytes).serialize(writer);
        }
        let mut all = (0..self.rows).filter_map(|row| Some((row as u32, self.get(row)?)));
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
