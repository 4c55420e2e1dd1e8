//! The records since a checkpoint, for all epoch tables together.
//!
//! Records are appended to segments that never change once full, so a snapshot shares them and growth moves nothing.
//!
//! One bit that changes in memory must not hide a record, or change its spend. The index is made from keys as they came, so a
//! look-up still meets a record whose key has changed, and checks its parity. Each bucket on the way has even parity too.
//! A mismatch stops the store, which then replays the log. A witness other than a tag is checked only by the sum, when
//! its run is written.

mod segment;
mod sort;

pub(crate) use segment::{Segment, Stored};
pub(crate) use sort::sort;

use crate::rows::prefix;
use segment::Line;
use std::hint::black_box;
use std::sync::Arc;
use tallow_protocol::{Key, Positions, Record, RecordRef, RecordSum};

const WAITING_MAX: usize = 64;
/// About what the index takes for a record: four bytes a bucket, with a third of them used.
const INDEX_BYTES: usize = 12;
/// The most that its word takes while it is [sorted](sort()), in a list that has grown by doubling.
const SORT_BYTES: usize = 16;
/// What a record counts as, without its witness.
pub(crate) const RECORD_BYTES: usize = size_of::<Line>() + INDEX_BYTES + SORT_BYTES;
/// The bit of a bucket that makes its count of ones even. So no single flip empties a bucket, which would end a search early.
const PARITY: u32 = 1 << 23;

#[derive(Debug, Default)]
pub(crate) struct Memtable {
    full: Vec<Arc<Segment>>,
    tail: Segment,
    /// Open addressing, so that a key has one cache line that can be asked for early. A bucket is zero, or holds eight
    /// bits of the key, a bit of parity, and a record's number plus one. Keys are uniform, so they are their own hash.
    index: Vec<u32>,
    /// How many records are in the index. The last few wait, so that their cache misses overlap.
    indexed: usize,
    bytes: usize,
    /// Of the records as they were handed in.
    sum: RecordSum,
    /// The entries that wrote them, if there are any.
    pub written: Option<Positions>,
}

impl Memtable {
    /// `bytes_max` is the size at which the memtable will be replaced.
    #[inline(always)]
    pub fn insert(&mut self, record: RecordRef, bytes_max: usize) {
        if self.index.is_empty() {
            // Rehashing a full index would stall the owner.
            self.index = vec![0; (3 * (bytes_max / RECORD_BYTES)).max(64)];
        }
        self.bytes += RECORD_BYTES + record.witness.map_or(0, <[u8]>::len);
        self.sum += self.tail.push(record).sum();
        if self.tail.lines.len() == segment::RECORDS {
            self.full.push(Arc::new(std::mem::replace(&mut self.tail, Segment::with_room()).closed()));
        }
        if self.len() - self.indexed >= WAITING_MAX {
            self.settle();
        }
    }

    /// Takes note that some of its records were written by these entries.
    pub fn date(&mut self, written: Positions) {
        self.written = Some(self.written.map_or(written, |others| others.join(written)));
    }

    #[inline]
    fn len(&self) -> usize {
        self.full.len() * segment::RECORDS + self.tail.lines.len()
    }

    /// Indexes the records that wait. Until then, each look-up compares them all.
    pub fn settle(&mut self) {
        let count = self.len();
        assert!(count < PARITY as usize, "a memtable's record numbers have 23 bits");
        if 3 * count > 2 * self.index.len() {
            (self.index, self.indexed) = (vec![0; 3 * count], 0);
        }
        while self.indexed < count {
            let numbers = self.indexed..count.min(self.indexed + WAITING_MAX);
            let mut homes = [(0, 0); WAITING_MAX];
            let homes = &mut homes[..numbers.len()];
            for (home, number) in homes.iter_mut().zip(numbers.clone()) {
                *home = self.home(&self.checked(number).line.key());
            }
            // This loop is so short that its cache misses overlap.
            black_box(homes.iter().fold(0, |sum, (place, _)| sum ^ self.index[*place]));
            for (&mut (mut place, tag), number) in homes.iter_mut().zip(numbers.clone()) {
                while self.index[place] != 0 {
                    place = self.after(place);
                }
                let bucket = tag << 24 | (number as u32 + 1);
                self.index[place] = bucket | (bucket.count_ones() % 2 * PARITY);
            }
            self.indexed = numbers.end;
        }
    }

    pub fn settled(mut self) -> Self {
        self.settle();
        self
    }

    /// Loads the lines that look-ups of these keys will need, in a loop so short that the misses overlap.
    #[inline]
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a Key>) {
        black_box(keys.fold(0, |sum, key| sum ^ self.index.get(self.home(key).0).copied().unwrap_or(0)));
    }

    /// A store's keys share their first bytes. Kin must share their home, so it takes none past [`Key::KIN_BYTES`].
    #[inline]
    fn home(&self, key: &Key) -> (usize, u32) {
        (((u128::from(prefix(&key.0[4..])) * self.index.len() as u128) >> 64) as usize, key.0[12].into())
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.index.len() { 0 } else { place + 1 }
    }

    /// Panics if the record has changed since it was handed in.
    #[inline]
    fn checked(&self, number: usize) -> Stored<'_> {
        let segment = self.full.get(number / segment::RECORDS).map_or(&self.tail, |segment| segment);
        let stored = segment.get(number % segment::RECORDS);
        assert!(stored.line.is_sound(), "a record changed in a memtable");
        stored
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn sum(&self) -> RecordSum {
        self.sum
    }

    /// Whether the index alone shows that neither this key nor any of its kin is here, as it does for nearly every new key.
    #[inline]
    pub fn lacks(&self, key: &Key) -> bool {
        let (mut place, tag) = self.home(key);
        while let Some(&bucket @ 1..) = self.index.get(place) {
            if bucket >> 24 == tag || bucket.count_ones() % 2 == 1 {
                return false;
            }
            place = self.after(place);
        }
        self.indexed == self.len()
    }

    /// The records with this key, on any epoch table.
    pub fn find<'a>(&'a self, key: &Key) -> impl Iterator<Item = Stored<'a>> {
        self.near(key).filter(move |stored| stored.line.key() == *key)
    }

    /// A few records, among which are all of this key and its kin.
    #[inline]
    pub fn near<'a>(&'a self, key: &Key) -> impl Iterator<Item = Stored<'a>> + use<'a> {
        let (home, tag) = self.home(key);
        let places = std::iter::successors(Some(home), |&place| Some(self.after(place)));
        let buckets = places.map_while(|place| self.index.get(place).copied().filter(|&bucket| bucket != 0));
        let buckets = buckets.inspect(|it| assert!(it.count_ones() % 2 == 0, "a memtable's index changed"));
        let numbers = buckets.filter(move |bucket| bucket >> 24 == tag).map(|bucket| (bucket % PARITY) as usize - 1);
        numbers.chain(self.indexed..self.len()).map(|number| self.checked(number))
    }

    /// Every record so far.
    pub fn segments(&self) -> impl Iterator<Item = Arc<Segment>> {
        self.full.iter().cloned().chain([Arc::new(self.tail.clone())])
    }
}

pub(crate) fn segments_of(records: &[Record]) -> Vec<Arc<Segment>> {
    let segment = |records: &[Record]| {
        let mut segment = Segment::default();
        records.iter().for_each(|record| _ = segment.push(record.into()));
        Arc::new(segment)
    };
    records.chunks(segment::RECORDS).map(segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{Kind, fixture};

    const COUNT: u64 = 30;

    fn record(key: u64) -> Record {
        fixture::claim([fixture::write(Kind::Coin, 1, key, 8)]).into_records().next().unwrap()
    }

    /// Whether every record is found as it was written, or `None` if the look-ups stop the store.
    fn is_right_after(is_indexed: bool, change: impl FnOnce(&mut Memtable)) -> Option<bool> {
        let mut memtable = Memtable::default();
        (0..COUNT).for_each(|key| memtable.insert((&record(key)).into(), 0));
        if is_indexed {
            memtable.settle();
        }
        change(&mut memtable);
        let is_found =
            |it: Record| !memtable.lacks(&it.key) && memtable.find(&it.key).map(Stored::to_record).eq([it.clone()]);
        std::panic::catch_unwind(|| (0..COUNT).map(record).all(is_found)).ok()
    }

    /// No checksum covers a record until its run is written (kb-29).
    #[test]
    fn a_key_that_has_just_changed_in_memory_frees_no_coin() {
        for is_indexed in [false, true] {
            assert_eq!(is_right_after(is_indexed, |_| {}), Some(true));
            for bit in 0..8 * size_of::<Line>() {
                let is_right = is_right_after(is_indexed, |it| it.tail.lines[7].0[bit / 8] ^= 1 << (bit % 8));
                assert_eq!(is_right, None, "a spent coin is absent: bit {bit} of its record");
            }
        }
    }

    #[test]
    fn a_key_that_changes_before_it_is_indexed_is_not_filed_where_nobody_looks() {
        let mut memtable = Memtable::default();
        memtable.insert((&record(7)).into(), 0);
        memtable.tail.lines[0].0[4] ^= 0x80;
        assert!(std::panic::catch_unwind(|| memtable.settled()).is_err());
    }

    /// A flip in a bucket that no search passes does no harm.
    #[test]
    fn a_bucket_that_has_just_changed_in_memory_frees_no_coin() {
        for bit in 0..64 * 32 {
            assert_ne!(is_right_after(true, |it| it.index[bit / 32] ^= 1 << (bit % 32)), Some(false), "bit {bit}");
        }
    }
}
