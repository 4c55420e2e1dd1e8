//! The records since a checkpoint, for all shelves together.
//!
//! Records are appended to segments that never change once full, so a snapshot shares them and growth moves nothing.

use crate::rows::{Place, Rows, prefix};
use hashbrown::HashTable;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::{Key, Record, Shelf};

const SEGMENT_RECORDS: usize = 1024;
/// The most that the index takes for a record: five bytes a bucket, and as few as 7 in 16 of them used.
const INDEX_BYTES: usize = 12;
pub(crate) const RECORD_BYTES: usize = size_of::<Record>() + INDEX_BYTES;

pub(crate) type Segment = Arc<Vec<Record>>;

#[derive(Debug, Default)]
pub(crate) struct Memtable {
    full: Vec<Segment>,
    tail: Vec<Record>,
    /// Record numbers by key. Keys are uniform, so they are their own hash.
    index: HashTable<u32>,
    bytes: usize,
}

impl Memtable {
    /// `bytes_max` is the size at which the memtable will be replaced.
    pub fn insert(&mut self, record: Record, bytes_max: usize) {
        let Self { full, tail, index, bytes } = self;
        let number = full.len() * SEGMENT_RECORDS + tail.len();
        let rehash = |number: &u32| hash(&nth(full, tail, *number).key);
        if number == 0 {
            // Rehashing a full index would stall the owner. The slack is for the entry that fills it.
            index.reserve(bytes_max / RECORD_BYTES * 9 / 8, rehash);
        }
        index.insert_unique(hash(&record.key), number as u32, rehash);
        *bytes += RECORD_BYTES + record.witness.as_ref().map_or(0, |witness| witness.len());
        tail.push(record);
        if tail.len() == SEGMENT_RECORDS {
            full.push(Arc::new(std::mem::replace(tail, Vec::with_capacity(SEGMENT_RECORDS))));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The records with this key, on any shelf.
    pub fn find<'a>(&'a self, key: &Key) -> impl Iterator<Item = &'a Record> {
        let records = self.index.iter_hash(hash(key)).map(|number| nth(&self.full, &self.tail, *number));
        records.filter(move |record| record.key == *key)
    }

    /// Every record so far.
    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.full.iter().cloned().chain([Arc::new(self.tail.clone())])
    }
}

fn nth<'a>(full: &'a [Segment], tail: &'a [Record], number: u32) -> &'a Record {
    let segment = full.get(number as usize / SEGMENT_RECORDS).map_or(tail, |segment| segment);
    &segment[number as usize % SEGMENT_RECORDS]
}

/// The table takes its tags from the top bits, which a store's keys share, so those come from the prefix's low end.
fn hash(key: &Key) -> u64 {
    prefix(&key.0[2..])
}

/// Sorts records by shelf and key. Repeats stay.
pub(crate) fn sort(segments: &[Segment]) -> Vec<Rows> {
    let mut shelves = BTreeMap::<Shelf, Vec<(u64, &Record)>>::new();
    for record in segments.iter().flat_map(|segment| segment.iter()) {
        shelves.entry(record.shelf()).or_default().push((prefix(&record.key.0), record));
    }
    let pack = |(shelf, mut records): (Shelf, Vec<(u64, &Record)>)| {
        records.sort_unstable_by_key(|(prefix, _)| *prefix);
        let mut rows = Rows::new(Place::Shelf(shelf));
        rows.bytes.reserve(records.len() * rows.place.row_bytes());
        for tied in records.chunk_by_mut(|a, b| a.0 == b.0) {
            tied.sort_unstable_by_key(|(_, record)| record.key);
            tied.iter().for_each(|(_, record)| rows.push_record(record));
        }
        rows
    };
    shelves.into_iter().map(pack).collect()
}
