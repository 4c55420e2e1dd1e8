//! A run: an immutable file of blocks, then their index, then a filter.

use super::block::{self, Address};
use super::{Census, Filter};
use crate::ids::RunId;
use crate::rows::{Place, Rows};
use crate::slots::{Stretch, slot_of};
use crate::{Config, Damage};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use tallow_disk::{Disk, File, is_damage};
use tallow_protocol::Slots;

/// Far beyond any run, and small enough that sums of sizes cannot overflow.
const FILE_BYTES_MAX: u64 = 1 << 44;

/// A scan's reads double in size up to this, so that short scans stay cheap and long ones are sequential.
/// Every run under every chunk of a copy has such a buffer, and the allocator holds on to each for a second.
const READ_BYTES_MAX: u64 = 256 << 10;

/// A stretch of a file under one checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Section {
    pub offset: u64,
    pub bytes: u64,
    pub checksum: u32,
}

impl Section {
    /// Fills `buffer`, which has the section's size, and says whether the bytes are sound.
    fn read_into(self, file: &dyn File, buffer: &mut [u8]) -> bool {
        let is_read = file.read_at(buffer, self.offset).is_ok();
        // What was read now lives in memory, and should not be cached as well.
        file.evict(self.offset..self.offset + self.bytes);
        is_read && crc32fast::hash(buffer) == self.checksum
    }

    fn read(self, file: &dyn File) -> Option<Vec<u8>> {
        self.offset.checked_add(self.bytes).filter(|end| file.size().is_ok_and(|size| *end <= size))?;
        let mut bytes = vec![0; self.bytes as usize];
        self.read_into(file, &mut bytes).then_some(bytes)
    }
}

/// What the manifest knows of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    pub id: RunId,
    pub place: Place,
    /// The slots that it was written for.
    pub slots: Slots,
    pub rows: u64,
    pub page_bytes: u32,
    pub index: Section,
    /// Empty if it has none.
    pub filter: Section,
}

impl Summary {
    /// Whether a writer could have made it. Its sizes are trusted from then on.
    pub fn is_well_formed(&self) -> bool {
        let Self { slots, rows, page_bytes, index, filter, .. } = *self;
        let sizes = [index.offset, index.bytes, filter.offset, filter.bytes];
        sizes.iter().all(|size| *size < FILE_BYTES_MAX)
            && Config::PAGE_BYTES.contains(&page_bytes)
            && slots.count() > 0
            && (1..=index.offset).contains(&rows)
            && (!self.has_filter() || Filter::is_size(filter.bytes))
    }

    pub fn has_filter(&self) -> bool {
        self.filter.bytes > 0
    }

    /// The size of its filter in memory, or zero. Tombstones that have none on disk can have one built from their blocks.
    pub fn filter_bytes(&self) -> u64 {
        let is_built = self.place == Place::Tombstones && !self.has_filter();
        if is_built { Filter::bytes_for(self.rows, Filter::COARSE) } else { self.filter.bytes }
    }
}

/// Finds the one block that could hold a key.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    /// The prefix of each block's first row.
    pub firsts: Vec<u64>,
    /// The page after each block. It is empty if each takes one page.
    pub ends: Vec<u32>,
}

impl Index {
    pub fn compact(&mut self) {
        if self.ends.last().is_some_and(|end| *end as usize == self.ends.len()) {
            self.ends.clear();
        }
        self.firsts.shrink_to_fit();
        self.ends.shrink_to_fit();
    }

    /// How many blocks start at or before this prefix.
    ///
    /// Keys are uniform, so the prefix itself nearly gives the answer. A binary search from there costs one or two cache misses,
    /// where one of the whole index costs ten.
    fn count_through(&self, prefix: u64) -> usize {
        let (firsts, is_before) = (&self.firsts[..], |first: &u64| *first <= prefix);
        let &[lowest, .., highest] = firsts else { return firsts.partition_point(is_before) };
        let share = prefix.saturating_sub(lowest) as f64 / (highest - lowest) as f64;
        let (guess, mut reach) = (((share * (firsts.len() - 1) as f64) as usize).min(firsts.len()), 8);
        loop {
            let (start, end) = (guess.saturating_sub(reach), firsts.len().min(guess + reach));
            if (start == 0 || is_before(&firsts[start])) && firsts.get(end).is_none_or(|next| !is_before(next)) {
                return start + firsts[start..end].partition_point(is_before);
            }
            reach *= 8;
        }
    }

    /// The page at which a block starts.
    fn page(&self, block: usize) -> u32 {
        if self.ends.is_empty() || block == 0 { block as u32 } else { self.ends[block - 1] }
    }

    /// Whether its blocks are in order, and fill the run.
    fn fits(&self, summary: &Summary) -> bool {
        let (first, last) = summary.slots.prefixes();
        (self.ends.is_empty() || self.firsts.len() == self.ends.len())
            && u64::from(self.page(self.firsts.len())) * u64::from(summary.page_bytes) == summary.index.offset
            && [0].iter().chain(&self.ends).is_sorted_by(|a, b| a < b)
            && self.firsts.is_sorted_by(|a, b| a < b)
            && self.firsts.iter().all(|prefix| (first..=last).contains(prefix))
    }
}

#[derive(Debug)]
pub(crate) struct Run {
    pub summary: Summary,
    /// Empty unless it is the locator's.
    pub census: Census,
    handle: Option<Arc<dyn File>>,
    contents: OnceLock<Contents>,
    /// Whether the file is the one that the manifest describes, once its contents have been compared with that.
    is_genuine: OnceLock<bool>,
}

/// What a run has once its index has been read. One that has lost it, or its file, is one damaged block over all its slots.
#[derive(Debug)]
struct Contents {
    is_lost: bool,
    index: Index,
}

impl Run {
    pub(super) fn new(summary: Summary, census: Census, file: Arc<dyn File>, index: Index) -> Self {
        let contents = Contents { is_lost: false, index }.into();
        Self { summary, census, handle: Some(file), contents, is_genuine: OnceLock::new() }
    }

    /// Opens the file. Whatever first needs the index reads it, and so blocks.
    pub fn open(disk: &dyn Disk, summary: Summary, census: Census) -> io::Result<Self> {
        let handle = match disk.open(&summary.id.file_name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => None,
            file => Some(file?),
        };
        let index_end = summary.index.offset + summary.index.bytes;
        let handle = handle.filter(|file| file.size().is_ok_and(|size| index_end <= size));
        let run = Self { summary, census, handle, contents: OnceLock::new(), is_genuine: OnceLock::new() };
        if run.handle.is_none() {
            run.load_index();
        }
        Ok(run)
    }

    pub fn has_index(&self) -> bool {
        self.contents.get().is_some()
    }

    pub fn load_index(&self) {
        self.contents();
    }

    #[inline]
    fn contents(&self) -> &Contents {
        let read = || {
            let mut index: Index = borsh::from_slice(&self.summary.index.read(&**self.handle.as_ref()?)?).ok()?;
            index.fits(&self.summary).then(|| index.compact())?;
            Some(Contents { is_lost: false, index })
        };
        let index = || Index { firsts: vec![self.summary.slots.prefixes().0], ends: Vec::new() };
        self.contents.get_or_init(|| read().unwrap_or_else(|| Contents { is_lost: true, index: index() }))
    }

    #[inline]
    fn index(&self) -> &Index {
        &self.contents().index
    }

    fn file(&self) -> Option<&Arc<dyn File>> {
        self.handle.as_ref().filter(|_| !self.contents().is_lost)
    }

    pub fn id(&self) -> RunId {
        self.summary.id
    }

    /// Writes the file again if it has lost its name.
    pub fn keep_name(&self) -> io::Result<()> {
        self.handle.iter().try_for_each(|file| file.keep_name())
    }

    /// The damage, if its file or its index is known to be lost.
    pub fn loss(&self) -> Option<Damage> {
        self.contents.get().is_some_and(|it| it.is_lost).then(|| self.damage(0))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.summary.filter.offset + self.summary.filter.bytes
    }

    /// Rows for each slot, by which runs of different widths compare in size.
    pub fn density(&self) -> f64 {
        self.summary.rows as f64 / f64::from(self.summary.slots.count())
    }

    /// About how many rows the blocks with these prefixes hold.
    pub fn rows_in(&self, prefixes: (u64, u64)) -> u64 {
        (self.summary.rows * self.blocks_with(prefixes).len() as u64).div_ceil(self.index().firsts.len() as u64)
    }

    /// About how many bytes its rows in `slots` would add to another run. It never blocks.
    ///
    /// The blocks at either end are not counted whole. If they were, a narrow part would weigh as much as a block, and
    /// merges of such parts would be made narrower still.
    pub fn bytes_in(&self, slots: Slots) -> u64 {
        let by_share = self.density() * f64::from(slots.count()) * self.summary.place.row_bytes() as f64;
        if !self.has_index() {
            let inner_bytes = self.summary.index.offset.saturating_sub(2 * u64::from(self.summary.page_bytes));
            return (inner_bytes * u64::from(slots.count()) / u64::from(self.summary.slots.count()))
                .max(by_share as u64);
        }
        // The share misses witnesses, and rows that are spread unevenly.
        let Range { start, end } = self.blocks_with(slots.prefixes());
        let inner_blocks = if start + 2 < end { self.offset(end - 1) - self.offset(start + 1) } else { 0 };
        inner_blocks.max(by_share as u64)
    }

    /// The only block that could hold a key with this prefix.
    pub fn block_with(&self, prefix: u64) -> Option<usize> {
        self.index().count_through(prefix).checked_sub(1)
    }

    /// Has the disk start on the block that could hold a key with this prefix.
    pub fn prefetch(&self, prefix: u64) {
        if let Some((file, block)) = self.file().zip(self.block_with(prefix)) {
            file.prefetch(self.offset(block)..self.offset(block + 1));
        }
    }

    fn blocks_with(&self, (first, last): (u64, u64)) -> Range<usize> {
        if (first, last) == self.summary.slots.prefixes() {
            return 0..self.index().firsts.len();
        }
        self.block_with(first).unwrap_or(0)..self.block_with(last).map_or(0, |block| block + 1)
    }

    fn page(&self, block: usize) -> u32 {
        self.index().page(block)
    }

    fn offset(&self, block: usize) -> u64 {
        u64::from(self.page(block)) * u64::from(self.summary.page_bytes)
    }

    fn size(&self, blocks: Range<usize>) -> usize {
        (self.offset(blocks.end) - self.offset(blocks.start)) as usize
    }

    /// Covers every slot whose keys would lead to the block, so that once they are cut out nothing reads it.
    fn damage(&self, block: usize) -> Damage {
        let last = self.index().firsts.get(block + 1).map_or(self.summary.slots.last, |next| slot_of(next - 1));
        Damage { run: self.id(), slots: Slots { first: slot_of(self.index().firsts[block]), last } }
    }

    fn total_damage(&self) -> Damage {
        Damage { run: self.id(), slots: self.summary.slots }
    }

    /// Whether nothing is to be done before its blocks are believed, or disbelieved.
    fn is_judged(&self) -> bool {
        self.id() >= RunId::UNIQUE_MIN || self.is_genuine.get().is_some()
    }

    /// Must come before any block is believed. It blocks, once, for a run whose number does not show whose it is.
    fn vouch(&self) -> Result<(), Damage> {
        if !self.is_judged() {
            self.is_genuine.get_or_init(|| self.matches_summary());
        }
        if self.is_genuine.get() == Some(&false) || self.contents().is_lost { Err(self.total_damage()) } else { Ok(()) }
    }

    fn matches_summary(&self) -> bool {
        self.read_filter().is_some() || self.blocks_match_summary()
    }

    /// The filter depends on every key, so a file in which it has the manifest's checksum is the manifest's.
    fn read_filter(&self) -> Option<Filter> {
        let file = self.file().filter(|_| self.summary.has_filter())?;
        let mut filter = Filter::empty(self.summary.filter.bytes);
        self.summary.filter.read_into(&**file, filter.as_bytes_mut()).then_some(filter)
    }

    /// Whether the blocks have the manifest's count of rows, and the keys from which its filter was made.
    fn blocks_match_summary(&self) -> bool {
        let Summary { place, slots, filter: section, .. } = self.summary;
        let mut filter = self.summary.has_filter().then(|| Filter::empty(section.bytes));
        let (mut blocks, mut rows, mut count) = (self.blocks(slots.prefixes()), Rows::new(place), 0);
        loop {
            match blocks.read_next_unvouched(&mut rows) {
                Ok(true) => count += rows.len() as u64,
                Ok(false) => break,
                // With a bad block nothing can be compared. That leaves a doubt only where the filter was the sole proof.
                Err(_) => return self.id() >= RunId::UNIQUE_MIN || filter.is_none(),
            }
            filter.iter_mut().for_each(|filter| filter.insert_rows(&rows));
        }
        count == self.summary.rows && filter.is_none_or(|it| crc32fast::hash(it.as_bytes()) == section.checksum)
    }

    /// Replaces `rows` with those of a block that has been read.
    pub fn decode(&self, block: usize, bytes: &[u8], only: Option<u64>, rows: &mut Rows) -> Result<(), Damage> {
        rows.place = self.summary.place;
        block::decode(Address { run: self.id(), page: self.page(block) }, bytes, only, rows)
            .ok_or_else(|| self.damage(block))
    }

    /// Reads a block into `rows`, by way of `buffer`. Unless it may `wait`, returns `false` for one that is not cached.
    ///
    /// With `only`, it may leave out the rows of other prefixes.
    pub fn read_block(
        &self,
        block: usize,
        only: Option<u64>,
        wait: bool,
        buffer: &mut Vec<u8>,
        rows: &mut Rows,
    ) -> Result<bool, Damage> {
        if !wait && !self.is_judged() {
            return Ok(false);
        }
        self.vouch()?;
        self.read_block_unvouched(block, only, wait, buffer, rows)
    }

    fn read_block_unvouched(
        &self,
        block: usize,
        only: Option<u64>,
        wait: bool,
        buffer: &mut Vec<u8>,
        rows: &mut Rows,
    ) -> Result<bool, Damage> {
        let file = self.file().ok_or_else(|| self.damage(block))?;
        buffer.resize(self.size(block..block + 1), 0);
        if wait {
            file.read_at(buffer, self.offset(block)).map_err(|_| self.damage(block))?;
        } else if !file.read_cached_at(buffer, self.offset(block)).unwrap_or(false) {
            return Ok(false);
        }
        self.decode(block, buffer, only, rows).map(|()| true)
    }

    /// The filter and the blocks are two copies of the keys. If it rejects a row of a block, one of them changed while no
    /// checksum covered it, and either would hide a record.
    pub fn check_against(&self, filter: Option<&Filter>, block: usize, rows: &Rows) -> Result<(), Damage> {
        if filter.is_none_or(|filter| filter.passes_all(rows)) { Ok(()) } else { Err(self.damage(block)) }
    }

    /// Starts to read, in order, the blocks with these prefixes.
    pub fn blocks(&self, prefixes: (u64, u64)) -> Blocks<'_> {
        Blocks { run: self, unread: self.blocks_with(prefixes), buffer: Vec::new(), used: 0 }
    }

    /// Checks about `bytes` of the blocks with these prefixes. Returns the prefix to go on from, if any is left.
    pub fn scrub(&self, prefixes: (u64, u64), filter: Option<&Filter>, bytes: u64) -> Result<Option<u64>, Damage> {
        let Range { start, end } = self.blocks_with(prefixes);
        let stop = end.min(start + bytes.div_ceil(self.summary.page_bytes.into()).max(1) as usize);
        // It is the disk that is being checked, not the cache.
        self.file().iter().for_each(|file| file.evict(self.offset(start)..self.offset(stop)));
        let mut blocks = Blocks { unread: start..stop, ..self.blocks(prefixes) };
        let mut rows = Rows::new(self.summary.place);
        for block in start..stop {
            blocks.read_next(&mut rows)?;
            self.check_against(filter, block, &rows)?;
        }
        if stop < end {
            return Ok(Some(self.index().firsts[stop]));
        }
        // Damage to the index would otherwise lie hidden until the next start.
        let is_sound = self.file().is_some_and(|file| self.summary.index.read(&**file).is_some());
        // So would a file that was overwritten since it was vouched for.
        let is_sound = is_sound && (self.id() >= RunId::UNIQUE_MIN || self.matches_summary());
        is_sound.then_some(None).ok_or_else(|| self.total_damage())
    }

    /// Whether the filter on the disk, if there is one, has its checksum. It is read in pieces, as it may not fit in memory.
    pub fn has_sound_filter(&self) -> bool {
        let (Section { offset, bytes, checksum }, mut hasher) = (self.summary.filter, crc32fast::Hasher::new());
        let Some(file) = self.file().filter(|_| self.summary.has_filter()) else { return true };
        let (end, mut buffer) = (offset + bytes, Vec::new());
        file.evict(offset..end);
        let read = (offset..end).step_by(READ_BYTES_MAX as usize).try_for_each(|at| {
            buffer.resize((end - at).min(READ_BYTES_MAX) as usize, 0);
            file.read_at(&mut buffer, at).map(|()| hasher.update(&buffer))
        });
        file.evict(offset..end);
        read.is_ok() && hasher.finalize() == checksum
    }

    /// Whether the blocks of these slots and the index can all be read from the disk.
    pub fn is_sound_in(&self, slots: Slots, filter: Option<&Filter>) -> bool {
        // A scrub ends with the index. The last block goes first, so that a bad index does not cost a read of the whole run.
        let (first, last) = slots.prefixes();
        [last, first].into_iter().all(|from| self.scrub((from, last), filter, FILE_BYTES_MAX).is_ok())
    }

    /// Reads the filter, or builds it if it is damaged or not stored. That reads every block, since withdrawn slots may come back
    /// into use, but only damage in the live `slots` stops it.
    pub fn load_filter(&self, slots: &[Slots]) -> Result<Filter, Damage> {
        let stored = self.read_filter();
        // A bad filter may be the one sign of a foreign file, whose blocks would make a filter that hides our records.
        if self.summary.has_filter() {
            self.is_genuine.get_or_init(|| stored.is_some() || self.blocks_match_summary());
        }
        self.vouch()?;
        if let Some(filter) = stored {
            return Ok(filter.seal());
        }
        let (mut filter, mut rows) = (Filter::empty(self.summary.filter_bytes()), Rows::new(self.summary.place));
        let mut blocks = self.blocks(self.summary.slots.prefixes());
        loop {
            match blocks.read_next(&mut rows) {
                Ok(true) => filter.insert_rows(&rows),
                Ok(false) => return Ok(filter.seal()),
                Err(damage) if slots.iter().any(|slots| slots.overlap(damage.slots).is_some()) => return Err(damage),
                Err(_) => {}
            }
        }
    }
}

/// Reads consecutive blocks of a run.
#[derive(Debug)]
pub(crate) struct Blocks<'a> {
    run: &'a Run,
    unread: Range<usize>,
    /// Whole blocks. Those past `used` are the next unread ones.
    buffer: Vec<u8>,
    used: usize,
}

impl Blocks<'_> {
    /// Replaces `rows` with the next block's, or returns `false` at the end.
    pub fn read_next(&mut self, rows: &mut Rows) -> Result<bool, Damage> {
        self.run.vouch()?;
        self.read_next_unvouched(rows)
    }

    fn read_next_unvouched(&mut self, rows: &mut Rows) -> Result<bool, Damage> {
        let Some(block) = self.unread.next() else { return Ok(false) };
        let run = self.run;
        if self.used == self.buffer.len() {
            let wanted = (2 * self.buffer.len()).min(READ_BYTES_MAX as usize);
            let end = self.unread.clone().find(|end| run.size(block..*end) >= wanted).unwrap_or(self.unread.end);
            self.buffer.resize(run.size(block..end), 0);
            self.used = 0;
            if run.file().is_none_or(|file| file.read_at(&mut self.buffer, run.offset(block)).is_err()) {
                // Find out whether this very block is the unreadable one.
                let result = run.read_block_unvouched(block, None, true, &mut self.buffer, rows);
                self.buffer.clear();
                return result;
            }
        }
        let bytes = &self.buffer[self.used..][..run.size(block..block + 1)];
        self.used += bytes.len();
        run.decode(block, bytes, None, rows).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn the_index_finds_a_block_however_unevenly_keys_are_spread(
            keys in proptest::collection::vec((any::<u64>(), 0..64u32), 0..700), other: u64,
        ) {
            let firsts = std::collections::BTreeSet::from_iter(keys.into_iter().map(|(key, shift)| key >> shift));
            let index = Index { firsts: firsts.into_iter().collect(), ends: Vec::new() };
            let near = index.firsts.iter().flat_map(|first| [first.wrapping_sub(1), *first]);
            for prefix in near.chain([0, other, u64::MAX]) {
                prop_assert_eq!(index.count_through(prefix), index.firsts.partition_point(|first| *first <= prefix));
            }
        }
    }
}
