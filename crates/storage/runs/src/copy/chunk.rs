//! The pieces in which records travel. They do not depend on how either side has arranged its files.

use crate::format::CHUNK_VERSION;
use crate::rows::{Place, Rows, TOMBSTONE_BYTES};
use crate::slots::Stretch;
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_protocol::{EpochNumber, EpochTable, Record, Slots, Table};

/// All that is left of a serial of an archived epoch: the first bytes of its key.
pub type Tombstone = [u8; TOMBSTONE_BYTES];

/// A point in the order of epoch tables and keys. It means the same on every store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub(super) place: Place,
    pub(super) prefix: u64,
}

impl Cursor {
    /// Before everything.
    pub const START: Self =
        Self { place: Place::EpochTable(EpochTable { epoch: 0, table: Table::Serials }), prefix: 0 };
}

/// All that a snapshot holds for some slots, between two cursors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub(super) version: u32,
    pub(super) slots: Slots,
    pub(super) from: Cursor,
    pub(super) next: Option<Cursor>,
    /// The epochs that the snapshot shows only as tombstones, in order.
    pub(super) archived: Vec<EpochNumber>,
    pub(super) batches: Vec<Batch>,
}

/// The rows of one place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Batch {
    pub rows: Rows,
    /// About how many rows the place has from here on, so that the receiver can size its filters.
    pub rows_left: u64,
}

impl Chunk {
    /// A whole copy of slots that hold only these tombstones, which must be in order. Benchmarks age a store with it.
    pub fn of_tombstones(slots: Slots, tombstones: impl Iterator<Item = Tombstone>) -> Self {
        let rows = Rows { bytes: tombstones.flatten().collect(), ..Rows::new(Place::Tombstones) };
        let batches = vec![Batch { rows_left: rows.len() as u64, rows }];
        Self { version: CHUNK_VERSION, slots, from: Cursor::START, next: None, archived: Vec::new(), batches }
    }

    /// Where the next chunk starts, unless this is the last.
    pub fn next(&self) -> Option<Cursor> {
        self.next
    }

    /// The same of an encoded chunk, which takes no time to find out.
    pub fn next_of(mut encoded: &[u8]) -> std::io::Result<Option<Cursor>> {
        <(u32, Slots, Cursor, _)>::deserialize(&mut encoded).map(|(.., next)| next)
    }

    /// Its records, in order.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let epoch_tables = self.batches.iter().filter_map(|Batch { rows, .. }| Some((rows, rows.place.epoch_table()?)));
        epoch_tables.flat_map(|(rows, epoch_table)| rows.iter().map(move |row| row.to_record(epoch_table)))
    }

    /// Its tombstones, in order.
    pub fn tombstones(&self) -> impl Iterator<Item = Tombstone> {
        let rows = self.batches.iter().filter(|batch| batch.rows.place == Place::Tombstones);
        rows.flat_map(|batch| batch.rows.iter()).filter_map(|row| row.bytes.try_into().ok())
    }

    /// Checks that a chunk from elsewhere is what it says.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.version != CHUNK_VERSION {
            return Err("has an unknown format version");
        }
        let (first, last) = self.slots.prefixes();
        let is_inside = |Batch { rows, .. }: &Batch| {
            rows.iter().map(|row| Cursor { place: rows.place, prefix: row.prefix() }).all(|at| {
                (first..=last).contains(&at.prefix) && self.from <= at && self.next.is_none_or(|next| at < next)
            })
        };
        let is_sound = self.next.is_none_or(|next| self.from < next)
            && self.archived.is_sorted()
            && self.batches.is_sorted_by(|a, b| a.rows.place < b.rows.place)
            && self.batches.iter().all(|batch| batch.rows.is_well_formed() && is_inside(batch));
        if is_sound { Ok(()) } else { Err("is malformed") }
    }
}
