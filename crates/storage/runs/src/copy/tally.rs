//! A recount, for audits and for comparing replicas.

use super::Chunk;
use crate::rows::Place;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_protocol::{EpochNumber, Totals};
use twox_hash::XxHash3_128;

/// Sums over a set of records and tombstones. None depends on their order or on how they are stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// For each epoch that has a record and is not archived.
    pub totals: BTreeMap<EpochNumber, Totals>,
    /// How many records.
    pub records: u64,
    /// How many tombstones. A key spent in two archived epochs has one.
    pub tombstones: u64,
    /// The sum of their hashes. It shows up accidents, not forgery.
    pub digest: u128,
}

impl Tally {
    /// Counts a chunk that a snapshot exported.
    pub fn add(&mut self, chunk: &Chunk) {
        let mut hashed = Vec::new();
        for rows in chunk.batches.iter().map(|batch| &batch.rows) {
            hashed.clear();
            rows.place.serialize(&mut hashed).expect("a vector takes any bytes");
            let place_bytes = hashed.len();
            for row in rows.iter() {
                hashed.truncate(place_bytes);
                hashed.extend_from_slice(row.bytes);
                row.witness.serialize(&mut hashed).expect("a vector takes any bytes");
                self.digest = self.digest.wrapping_add(XxHash3_128::oneshot(&hashed));
            }
            let Place::Shelf(shelf) = rows.place else {
                self.tombstones += rows.len() as u64;
                continue;
            };
            self.records += rows.len() as u64;
            let totals = self.totals.entry(shelf.epoch).or_default();
            for (kind, denomination) in rows.iter().map(|row| row.kind_and_denomination(shelf.table)) {
                totals.add(kind, denomination);
            }
        }
    }

    /// Adds the tally of other slots.
    pub fn absorb(&mut self, other: &Self) {
        for (epoch, theirs) in &other.totals {
            *self.totals.entry(*epoch).or_default() += *theirs;
        }
        self.records += other.records;
        self.tombstones += other.tombstones;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}
