//! A recount, for audits and for comparing replicas.

use super::Chunk;
use crate::rows::{Place, Rows};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_protocol::message::store_admin::RangeCount;
use tallow_protocol::{EpochNumber, EpochTable, RecordRef, Slots, Totals};
use twox_hash::XxHash3_128;

/// Sums over a set of records and tombstones. None depends on their order or on how they are stored.
///
/// A digest is a sum of hashes. It shows up accidents, not forgery.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// For each epoch that has a record.
    epochs: BTreeMap<EpochNumber, (Totals, Sum)>,
    /// A key spent in two archived epochs has one.
    tombstones: Sum,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sum {
    rows: u64,
    digest: u128,
}

impl std::ops::Add for Sum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, digest: self.digest.wrapping_add(other.digest) }
    }
}

/// Room in which records are hashed, so that none takes an allocation.
#[derive(Clone, Debug)]
pub struct Scratch(Rows, Vec<u8>);

impl Default for Scratch {
    fn default() -> Self {
        Self(Rows::new(Place::Tombstones), Vec::new())
    }
}

impl Tally {
    /// Counts a chunk that a snapshot exported.
    pub fn add(&mut self, chunk: &Chunk) {
        let mut hashed = Vec::new();
        chunk.batches.iter().for_each(|batch| self.add_rows(&batch.rows, &mut hashed));
    }

    /// Counts one record.
    #[inline]
    pub fn add_record(&mut self, record: RecordRef, Scratch(rows, hashed): &mut Scratch) {
        rows.clear();
        rows.place = Place::EpochTable(EpochTable { epoch: record.epoch, table: record.kind.table() });
        rows.push_record(record);
        self.add_rows(rows, hashed);
    }

    #[inline]
    fn add_rows(&mut self, rows: &Rows, hashed: &mut Vec<u8>) {
        rows.place.specialize(
            #[inline(always)]
            |place| self.add_rows_in(place, rows, hashed),
        );
    }

    #[inline(always)]
    fn add_rows_in(&mut self, place: Place, rows: &Rows, hashed: &mut Vec<u8>) {
        hashed.clear();
        place.serialize(hashed).expect("a vector takes any bytes");
        let place_bytes = hashed.len();
        let (mut books, sum) = match place {
            Place::EpochTable(epoch_table) => {
                let (totals, sum) = self.epochs.entry(epoch_table.epoch).or_default();
                (Some((epoch_table.table, totals)), sum)
            }
            _ => (None, &mut self.tombstones),
        };
        for row in rows.iter_in(place) {
            hashed.truncate(place_bytes);
            hashed.extend_from_slice(row.bytes);
            row.witness.serialize(hashed).expect("a vector takes any bytes");
            *sum = *sum + Sum { rows: 1, digest: XxHash3_128::oneshot(hashed) };
            if let Some((table, totals)) = &mut books {
                let (kind, denomination) = row.kind_and_denomination(*table);
                totals.add(kind, denomination);
            }
        }
    }

    /// Adds the tally of other records.
    pub fn absorb(&mut self, other: &Self) {
        for (epoch, theirs) in &other.epochs {
            let (totals, sum) = self.epochs.entry(*epoch).or_default();
            *totals += theirs.0;
            *sum = *sum + theirs.1;
        }
        self.tombstones = self.tombstones + other.tombstones;
    }

    /// Leaves out the records of some epochs, and says whether there were any.
    pub fn forget(&mut self, is_gone: impl Fn(EpochNumber) -> bool) -> bool {
        self.epochs.extract_if(.., |epoch, _| is_gone(*epoch)).count() > 0
    }

    /// How many records and tombstones there are.
    pub fn rows(&self) -> u64 {
        (self.records() + self.tombstones).rows
    }

    /// Their digest.
    pub fn digest(&self) -> u128 {
        (self.records() + self.tombstones).digest
    }

    fn records(&self) -> Sum {
        self.epochs.values().fold(Sum::default(), |all, (_, sum)| all + *sum)
    }

    /// What a store reports, if this is its recount of these slots.
    pub fn of_range(&self, slots: Slots) -> RangeCount {
        let Sum { rows: records, digest } = self.records();
        let (tombstones, tombstone_digest) = (self.tombstones.rows, Some(self.tombstones.digest));
        let totals = self.epochs.iter().map(|(epoch, (totals, _))| (*epoch, *totals)).collect();
        RangeCount { slots, totals, records, digest, tombstones, tombstone_digest, checked_at: None }
    }
}
