//! The leader's memory of recent writes: a fixed table that errs only towards "read again".

use tallow_protocol::{Key, Position};

/// A bucket is one cache line: eight fingerprints, then their positions, newest first. The eighth stands for every
/// write that the bucket has forgotten, so it matches any key.
const WAYS: usize = 8;
const BUCKET_WORDS: usize = 2 * WAYS;
const PAGE_WORDS: usize = 4096 / size_of::<u32>();

/// The memory for a [`Recent`], all zero.
pub(crate) struct Table(Vec<u32>);

impl Table {
    /// The allocator hands out zeroed words without touching them, so this is quick, and each page's first use is slow.
    pub fn new(bytes: usize) -> Self {
        let bucket_count = (bytes / size_of::<[u32; BUCKET_WORDS]>()).clamp(1, u32::MAX as usize);
        Self(vec![0; (bucket_count + 1) * BUCKET_WORDS])
    }

    /// The same with every page touched, which would otherwise hold up a new leader's first claims for up to 85 ms.
    pub fn resident(bytes: usize) -> Self {
        let mut table = Self::new(bytes);
        table.0.iter_mut().step_by(PAGE_WORDS).for_each(|word| *word = std::hint::black_box(0));
        table
    }
}

impl std::fmt::Debug for Table {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Table({} words)", self.0.len())
    }
}

#[derive(Debug)]
pub(super) struct Recent {
    words: Vec<u32>,
    /// Where the first whole cache line begins.
    start: usize,
    bucket_count: u64,
    /// Any key may have been written up to here. Positions are stored as distances from it.
    floor: Position,
    warming: Vec<usize>,
}

impl Recent {
    pub fn new(Table(words): Table, floor: Position) -> Self {
        let bucket_count = words.len() / BUCKET_WORDS - 1;
        let start = words.as_ptr().align_offset(size_of::<[u32; BUCKET_WORDS]>()).min(BUCKET_WORDS);
        Self { words, start, bucket_count: bucket_count as u64, floor, warming: Vec::new() }
    }

    /// Whether a write at this position can be recorded. If not, it is time for a new table.
    pub fn reaches(&self, position: Position) -> bool {
        position - self.floor <= u32::MAX.into()
    }

    /// A position after which the key has not been written.
    pub fn unwritten_after(&self, key: &Key) -> Position {
        let (at, print) = self.locate(key);
        let (prints, distances) = self.words[at..at + BUCKET_WORDS].split_at(WAYS);
        let matches = prints.iter().zip(distances).map(|(&other, &distance)| if other == print { distance } else { 0 });
        self.floor + u64::from(matches.fold(distances[WAYS - 1], u32::max))
    }

    /// Positions must not go down.
    pub fn record(&mut self, key: &Key, position: Position) {
        let (at, print) = self.locate(key);
        let bucket = &mut self.words[at..at + BUCKET_WORDS];
        bucket.copy_within(..BUCKET_WORDS - 1, 1);
        bucket[0] = print;
        bucket[WAYS] = (position - self.floor).try_into().expect("the table reaches the position");
    }

    /// Touches the keys' buckets. The loads are independent, so the processor overlaps their cache misses.
    pub fn warm<'a>(&mut self, keys: impl Iterator<Item = &'a Key>) {
        // Finding the buckets first leaves so little between the loads that many are in flight at once.
        self.warming.clear();
        keys.for_each(|key| self.warming.push(self.locate(key).0));
        std::hint::black_box(self.warming.iter().fold(0, |sum, &at| sum ^ self.words[at]));
    }

    /// Keys are keyed hashes, so their bytes serve as they are.
    fn locate(&self, key: &Key) -> (usize, u32) {
        let (words, _) = key.0.as_chunks::<4>();
        let bucket = (u64::from(u32::from_le_bytes(words[1])) * self.bucket_count) >> 32;
        (self.start + bucket as usize * BUCKET_WORDS, u32::from_le_bytes(words[2]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::fixture::key;

    #[test]
    fn it_never_understates_however_much_it_forgets() {
        for bytes in [0, 256, 1 << 16] {
            let mut recent = Recent::new(Table::new(bytes), 10);
            (11..2000).for_each(|n| recent.record(&key(n), n));
            assert!((11..2000).all(|n| recent.unwritten_after(&key(n)) >= n));
            assert!(recent.unwritten_after(&key(0)) >= 10);
        }
    }

    #[test]
    fn it_is_almost_always_exact_with_32_bytes_a_key() {
        let mut recent = Recent::new(Table::resident(32 * 10_000), 0);
        let mut random = fastrand::Rng::with_seed(1);
        let mut fresh = || Key(std::array::from_fn(|_| random.u8(..)));
        (1..=10_000).for_each(|n| recent.record(&fresh(), n));
        let wrong = (0..10_000).filter(|_| recent.unwritten_after(&fresh()) > 0).count();
        assert!(wrong < 30, "{wrong} fresh keys in 10,000 would be sent back");
    }
}
