//! A blocked Bloom filter: a probe touches one cache line, and few absent keys pass.
//!
//! Keys are keyed hashes that no client can aim, so their own bits serve as the hash.

use crate::rows::{Place, Rows, prefix};
use memmap2::MmapMut;
use twox_hash::XxHash3_128;

const LINE_BYTES: usize = 64;
/// Ten times what a run of the usual size needs. But no run is cut within a slot, and the whole deposit feed is in one.
const BYTES_MAX: u64 = (1 << 29) - LINE_BYTES as u64;

/// So many keys go to a filter together, so that their cache misses overlap.
pub(crate) const PATTERNS_MAX: usize = 64;

/// Smaller filters are not worth a system call.
const MAPPED_BYTES_MIN: usize = 256 << 10;

/// Where a key falls in any filter: one bit in each word of one line.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pattern {
    place: u64,
    /// A byte for each word, whose low six bits name the bit.
    bits: [u8; 8],
}

impl Pattern {
    #[inline]
    pub fn of_row(place: Place, row: &[u8]) -> Self {
        Self::in_run(row, place.epoch_table().is_some())
    }

    #[inline]
    pub fn in_run(key: &[u8], has_whole_keys: bool) -> Self {
        if has_whole_keys { Self::of(key) } else { Self::of_prefix(key) }
    }

    /// The locator and tombstones keep only a prefix of each key, which has too few bits to use as they are.
    #[inline]
    fn of_prefix(key: &[u8]) -> Self {
        let hash = XxHash3_128::oneshot(&key[..size_of::<u64>()]);
        Self::new((hash >> 64) as u64, hash as u64)
    }

    /// The first bytes are left out, because the keys of one run share them.
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self::new(prefix(&key[4..]), prefix(&key[12..]))
    }

    #[inline]
    fn new(place: u64, bits: u64) -> Self {
        Self { place, bits: bits.to_le_bytes() }
    }

    #[inline]
    fn line_among(&self, count: usize) -> usize {
        ((u128::from(self.place) * count as u128) >> 64) as usize
    }

    /// The first bit of a line is its parity, so no key needs it.
    #[inline]
    pub fn mask(&self) -> Mask {
        let mut words = self.bits.map(|bit| 1 << (bit & 63));
        words[0] &= !1;
        Mask(words)
    }
}

/// The bits that a key needs in its line. Worked out once, they test each filter in a few vector instructions.
pub(crate) struct Mask([u64; 8]);

impl Mask {
    /// A [sealed](Filter::seal) line that has changed passes every key, so that the blocks decide.
    #[inline]
    pub fn is_in(&self, line: &Line) -> bool {
        is_odd(line) | self.has_bits_in(line)
    }

    #[inline]
    fn has_bits_in(&self, line: &Line) -> bool {
        let words = line.as_chunks().0.iter().zip(self.0);
        words.fold(0, |missing, (word, bits)| missing | bits & !u64::from_le_bytes(*word)) == 0
    }
}

#[inline]
fn is_odd(line: &Line) -> bool {
    line.as_chunks().0.iter().fold(0, |all, word| all ^ u64::from_le_bytes(*word)).count_ones() & 1 == 1
}

/// The part of a filter that one key falls in.
pub(crate) type Line = [u8; LINE_BYTES];

/// The same bytes in memory as on disk, until it is sealed.
#[derive(Debug)]
pub(crate) enum Filter {
    Small(Box<[u8]>),
    /// Filters are made on one thread and freed on another, in ever new sizes. An allocator would hold on to about as
    /// much again as is in use.
    Mapped(MmapMut),
}

impl Filter {
    /// Bits for each key with which about 1 absent key in 1,100 passes: for stacks of many runs, that payments search.
    pub const FINE: u64 = 16;
    /// With these about 1 in 90 does.
    pub const COARSE: u64 = 10;

    /// The size of a filter for this many keys. Past the largest size it only passes more of them.
    pub fn bytes_for(keys: u64, bits_per_key: u64) -> u64 {
        (keys.max(1).saturating_mul(bits_per_key) / 8).next_multiple_of(LINE_BYTES as u64).min(BYTES_MAX)
    }

    /// Whether a filter can have this size.
    pub fn is_size(bytes: u64) -> bool {
        (1..=BYTES_MAX).contains(&bytes) && bytes.is_multiple_of(LINE_BYTES as u64)
    }

    pub fn empty(bytes: u64) -> Self {
        let bytes = bytes as usize;
        let Some(Ok(map)) = (bytes >= MAPPED_BYTES_MIN).then(|| MmapMut::map_anon(bytes)) else {
            return Self::Small(vec![0; bytes].into());
        };
        // Without huge pages every probe misses the TLB too. A refusal costs only that.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::HugePage);
        Self::Mapped(map)
    }

    pub fn bytes(&self) -> u64 {
        self.as_bytes().len() as u64
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Mapped(map) => map,
        }
    }

    #[inline]
    pub fn as_bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Small(bytes) => bytes,
            Self::Mapped(map) => map,
        }
    }

    #[inline]
    pub fn line(&self, pattern: &Pattern) -> &Line {
        let lines = self.as_bytes().as_chunks().0;
        &lines[pattern.line_among(lines.len())]
    }

    #[inline]
    pub fn insert(&mut self, pattern: &Pattern) {
        let lines: &mut [Line] = self.as_bytes_mut().as_chunks_mut().0;
        let words = lines[pattern.line_among(lines.len())].as_chunks_mut().0.iter_mut().zip(pattern.bits);
        words.for_each(|(word, bit)| *word = (u64::from_le_bytes(*word) | 1 << (bit & 63)).to_le_bytes());
    }

    /// Makes the first bit of each line its parity. A filter is sealed before it is asked, and not written afterwards.
    pub fn seal(mut self) -> Self {
        self.as_bytes_mut().as_chunks_mut().0.iter_mut().for_each(|line| line[0] ^= u8::from(is_odd(line)));
        self
    }

    pub fn insert_rows(&mut self, rows: &Rows) {
        let patterns = Vec::from_iter(rows.iter().map(|row| Pattern::of_row(rows.place, row.bytes)));
        patterns.chunks(PATTERNS_MAX).for_each(|patterns| self.insert_all(patterns));
    }

    /// Inserts up to [`PATTERNS_MAX`] keys, whose cache misses overlap.
    pub fn insert_all(&mut self, patterns: &[Pattern]) {
        self.warm(patterns);
        patterns.iter().for_each(|pattern| self.insert(pattern));
    }

    /// Loads the lines of these keys, in a loop so short that many of its loads are in flight at once.
    #[inline]
    pub fn warm(&self, patterns: &[Pattern]) {
        std::hint::black_box(patterns.iter().fold(0, |sum, pattern| sum ^ self.line(pattern)[0]));
    }

    /// Whether it has the bits of every row.
    pub fn passes_all(&self, rows: &Rows) -> bool {
        let patterns = Vec::from_iter(rows.iter().map(|row| Pattern::of_row(rows.place, row.bytes)));
        let mut patterns = patterns.chunks(PATTERNS_MAX).inspect(|patterns| self.warm(patterns)).flatten();
        patterns.all(|pattern| pattern.mask().has_bits_in(self.line(pattern)))
    }

    #[inline]
    pub fn may_hold(&self, pattern: &Pattern) -> bool {
        pattern.mask().is_in(self.line(pattern))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;
    use tallow_protocol::fixture::key;

    /// A manifest that lists a filter of any other size is damaged, on every replica at once.
    #[test]
    fn a_run_of_any_length_gets_a_filter_that_its_manifest_may_list() {
        assert!(
            [0, 1, 1 << 28, 1 << 40].into_iter().all(|keys| Filter::is_size(Filter::bytes_for(keys, Filter::FINE)))
        );
    }

    /// fork-known-4
    #[test]
    fn no_single_changed_bit_hides_a_key() {
        let mut filter = Filter::empty(Filter::bytes_for(200, Filter::FINE));
        (0..200).for_each(|n| filter.insert(&Pattern::of(&key(n).0)));
        let mut filter = filter.seal();
        for bit in 0..filter.bytes() as usize * 8 {
            filter.as_bytes_mut()[bit / 8] ^= 1 << (bit % 8);
            assert!((0..200).all(|n| filter.may_hold(&Pattern::of(&key(n).0))));
            filter.as_bytes_mut()[bit / 8] ^= 1 << (bit % 8);
        }
    }

    #[test]
    fn it_passes_every_key_and_few_others() {
        let mut filter = Filter::empty(Filter::bytes_for(200_000, Filter::FINE));
        (0..200_000).for_each(|n| filter.insert(&Pattern::of(&key(n).0)));
        let filter = filter.seal();
        let passes = |keys: Range<u64>| keys.filter(|n| filter.may_hold(&Pattern::of(&key(*n).0))).count();
        assert_eq!(passes(0..200_000), 200_000);
        assert!(passes(200_000..400_000) < 250);
    }
}
