//! Rows of one table between two key prefixes, and the arithmetic on them by which a base of the archive finds what is new.
//!
//! Like a chunk, an excerpt does not depend on how a store has arranged its files.

use super::chunk::Batch;
use super::{Chunk, Cursor, Snapshot};
use crate::Damage;
use crate::format::CHUNK_VERSION;
use crate::rows::{Place, Row, Rows};
use crate::scan::Scan;
use std::ops::RangeInclusive;
use tallow_protocol::{EpochNumber, EpochTable, Slots, Table};

/// An epoch table or the tombstones, as a number. The numbers sort as a copy goes, with the tombstones last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TableNumber(pub u64);

impl TableNumber {
    /// That of the tombstones.
    pub const TOMBSTONES: Self = Self(u64::MAX);

    fn of(place: Place) -> Option<Self> {
        match place {
            Place::EpochTable(EpochTable { epoch, table }) => {
                Some(Self(u64::from(epoch) << 1 | u64::from(table == Table::Outputs)))
            }
            Place::Tombstones => Some(Self::TOMBSTONES),
            Place::Locator => None,
        }
    }

    fn place(self) -> Place {
        let table = if self.0 & 1 == 0 { Table::Serials } else { Table::Outputs };
        let epoch = EpochNumber::try_from(self.0 >> 1);
        epoch.map_or(Place::Tombstones, |epoch| Place::EpochTable(EpochTable { epoch, table }))
    }

    /// Whether it holds an epoch's serials.
    pub fn is_serials(self) -> bool {
        self.place().epoch_table().is_some_and(|it| it.table == Table::Serials)
    }
}

/// Some rows of one table, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Excerpt(Rows);

impl Snapshot {
    /// The tables in which it may have rows, in order. An archived epoch has none.
    pub fn tables(&self) -> Vec<TableNumber> {
        self.places().into_iter().filter_map(TableNumber::of).collect()
    }

    /// The rows of a table with these prefixes, up to about `bytes_max`, and the last prefix that they cover.
    pub fn excerpt(
        &self,
        table: TableNumber,
        prefixes: RangeInclusive<u64>,
        bytes_max: usize,
    ) -> Result<(Excerpt, u64), Damage> {
        let (place, (first, last)) = (table.place(), prefixes.into_inner());
        let mut scan = Scan::new(place, self.sources(place, (first, last)).0)?;
        let (mut rows, mut bytes, mut previous) = (Rows::new(place), 0, None);
        while let Some(row) = scan.next()? {
            if bytes >= bytes_max.max(1) && previous != Some(row.prefix()) {
                return Ok((Excerpt(rows), row.prefix() - 1));
            }
            (bytes, previous) = (bytes + size(row), Some(row.prefix()));
            rows.push(row);
        }
        Ok((Excerpt(rows), last))
    }
}

fn size(row: Row) -> usize {
    row.bytes.len() + row.witness.map_or(0, <[u8]>::len)
}

impl Excerpt {
    /// One with no rows.
    pub fn empty(table: TableNumber) -> Self {
        Self(Rows::new(table.place()))
    }

    /// The rows of a sound chunk that [`Self::into_chunk`] has made for this table.
    pub fn of_chunk(mut chunk: Chunk, table: TableNumber) -> Option<Self> {
        chunk.check().ok()?;
        let rows = chunk.batches.pop()?.rows;
        (chunk.batches.is_empty() && rows.place == table.place()).then_some(Self(rows))
    }

    /// Makes a chunk that begins at the prefix `from`, and ends with the last row. `rows_left` estimates these rows and those
    /// of the chunks that follow without a gap, which an import writes into the same files.
    pub fn into_chunk(self, slots: Slots, from: u64, rows_left: u64) -> Chunk {
        let place = self.0.place;
        let next = self.prefixes().last().and_then(|last| last.checked_add(1)).map(|prefix| Cursor { place, prefix });
        let (from, batches) = (Cursor { place, prefix: from }, vec![Batch { rows: self.0, rows_left }]);
        Chunk { version: CHUNK_VERSION, slots, from, next, archived: Vec::new(), batches }
    }

    /// How many rows it has.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The size of its rows and their witnesses.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(size).sum()
    }

    /// The first eight bytes of each row.
    pub fn prefixes(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(Row::prefix)
    }

    /// Bytes that differ for any other rows of the table. Archives keep hashes of them, so a change here has every archive read once.
    pub fn canonical(&self) -> Vec<u8> {
        let mut bytes = [&(self.len() as u64).to_le_bytes(), &self.0.bytes[..]].concat();
        for (row, index) in self.0.iter().zip(0u32..) {
            if let Some(witness) = row.witness {
                bytes.extend([index, witness.len() as u32].into_iter().flat_map(u32::to_le_bytes));
                bytes.extend_from_slice(witness);
            }
        }
        bytes
    }

    /// The rows whose flag is `wanted`. There is a flag for each row.
    pub fn select(&self, flags: &[bool], wanted: bool) -> Self {
        let mut rows = Rows::new(self.0.place);
        self.0.iter().zip(flags).filter(|(_, flag)| **flag == wanted).for_each(|(row, _)| rows.push(row));
        Self(rows)
    }

    /// Sets the flag of each row that `other` has too. Returns false if `other` has a row with one of these prefixes that is not
    /// here, or that differs in any byte.
    pub fn flag_shared(&self, other: &Self, prefixes: RangeInclusive<u64>, flags: &mut [bool]) -> bool {
        let mut own = self.0.iter().zip(flags);
        let theirs = (other.0.count_below(*prefixes.start())..other.len()).map(|index| other.0.get(index));
        theirs.take_while(|row| row.prefix() <= *prefixes.end()).all(|row| {
            let found = own.find(|(it, _)| it.bytes >= row.bytes);
            found
                .filter(|(it, _)| (it.bytes, it.witness) == (row.bytes, row.witness))
                .map(|(_, it)| *it = true)
                .is_some()
        })
    }

    /// Adds rows that follow its own.
    pub fn append(&mut self, later: &Self) {
        later.0.iter().for_each(|row| self.0.push(row));
    }

    /// Cuts it into parts that have about this many bytes, but for the last. Rows that share a prefix stay together.
    pub fn split(&self, bytes_each: usize) -> Vec<Self> {
        let (mut parts, mut bytes, mut previous) = (Vec::<Self>::new(), usize::MAX, None);
        for row in self.0.iter() {
            if bytes >= bytes_each && previous != Some(row.prefix()) {
                parts.push(Self(Rows::new(self.0.place)));
                bytes = 0;
            }
            (bytes, previous) = (bytes + size(row), Some(row.prefix()));
            parts.last_mut().expect("the first row has begun one").0.push(row);
        }
        parts
    }
}
