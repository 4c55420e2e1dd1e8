//! Writes a run.

use super::block::{self, Address, BlockBuilder};
use super::filter::PATTERNS_MAX;
use super::run::{Index, Section, Summary};
use super::{Census, Filter, Pattern, Run, RunId};
use crate::Config;
use crate::error::changed_in_memory;
use crate::folder::Folder;
use crate::rows::{Place, Row, Rows, rank};
use std::io;
use std::sync::Arc;
use tallow_disk::File;
use tallow_protocol::{RecordSum, Slots};

/// A run that is synced, but not yet in the manifest.
#[derive(Debug)]
pub(crate) struct NewRun {
    pub run: Run,
    pub filter: Option<Filter>,
}

#[derive(Debug)]
pub(crate) struct RunWriter {
    id: RunId,
    place: Place,
    page_bytes: u32,
    rows: u64,
    /// The first bytes of the last row.
    rank: u128,
    block: BlockBuilder,
    /// If it is checked: the sum of the rows in `block` as they were handed in, and room to read a finished block back.
    check: Option<(RecordSum, Rows)>,
    index: Index,
    filter: Option<Filter>,
    patterns: Vec<Pattern>,
    census: Census,
    output: Output,
}

impl RunWriter {
    /// Starts a run of about `rows_expected` rows. More than that only make its filter pass more keys.
    pub fn create(folder: &Folder, config: &Config, place: Place, rows_expected: u64) -> io::Result<Self> {
        let filter_bytes = (place != Place::Tombstones).then(|| Filter::bytes_for(rows_expected, Filter::FINE));
        Self::with_filter(folder, config, place, filter_bytes)
    }

    /// Starts a run with a filter of this size, or with none.
    pub fn with_filter(folder: &Folder, config: &Config, place: Place, bytes: Option<u64>) -> io::Result<Self> {
        let (id, file) = folder.create_run()?;
        Ok(Self {
            id,
            place,
            page_bytes: config.page_bytes,
            rows: 0,
            rank: 0,
            block: BlockBuilder::new(place, config.page_bytes),
            check: None,
            index: Index::default(),
            filter: bytes.map(Filter::empty),
            patterns: Vec::with_capacity(PATTERNS_MAX),
            census: Census::new(),
            output: Output { file, written: 0, pending: Vec::new(), sync_bytes: config.sync_bytes },
        })
    }

    /// Has it fail if a record changes between [`RunWriter::push`] and the checksum of its block.
    pub fn check_blocks(&mut self) {
        self.check = self.place.epoch_table().map(|_| (RecordSum::default(), Rows::new(self.place)));
    }

    pub fn id(&self) -> RunId {
        self.id
    }

    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// Adds a row whose key is above all before it.
    #[inline(always)]
    pub fn push(&mut self, row: Row) -> io::Result<()> {
        self.place.specialize(
            #[inline(always)]
            |place| self.push_in(place, row),
        )
    }

    /// The same, for a caller that is [specialized](Place::specialize) to the run's place.
    #[inline(always)]
    pub fn push_in(&mut self, place: Place, row: Row) -> io::Result<()> {
        // A run that was out of order would call its own keys absent.
        let rank = rank(row.bytes);
        if rank < std::mem::replace(&mut self.rank, rank) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the rows of a new run are out of order"));
        }
        while !self.block.try_push(place, row) {
            self.end_block()?;
        }
        self.rows += 1;
        if let Some((sum, _)) = &mut self.check {
            *sum += row.sum(place);
        }
        if place == Place::Locator {
            *self.census.entry(row.located_epoch()).or_default() += 1;
        }
        if self.filter.is_some() {
            self.patterns.push(Pattern::of_row(place, row.bytes));
            if self.patterns.len() == PATTERNS_MAX {
                self.fill_filter();
            }
        }
        Ok(())
    }

    fn fill_filter(&mut self) {
        if let Some(filter) = &mut self.filter {
            filter.insert_all(&self.patterns);
            self.patterns.clear();
        }
    }

    fn page(&self) -> io::Result<u32> {
        u32::try_from(self.output.size() / u64::from(self.page_bytes)).map_err(io::Error::other)
    }

    fn end_block(&mut self) -> io::Result<()> {
        let (address, start) = (Address { run: self.id, page: self.page()? }, self.output.pending.len());
        if let Some(first) = self.block.finish(address, &mut self.output.pending)? {
            // The block's own checksum takes over only once it is known to cover the right bytes.
            if let Some((sum, rows)) = &mut self.check
                && block::decode(address, &self.output.pending[start..], None, rows).map(|()| rows.sum())
                    != Some(std::mem::take(sum))
            {
                return Err(changed_in_memory());
            }
            self.index.firsts.push(first);
            self.index.ends.push(self.page()?);
        }
        self.output.sync_if_due()
    }

    /// Completes and syncs a run of at least one row, all of them in `slots`.
    pub fn finish(mut self, slots: Slots) -> io::Result<NewRun> {
        assert!(self.rows > 0, "a run has a row");
        self.end_block()?;
        self.fill_filter();
        self.index.compact();
        let index = self.output.section(&borsh::to_vec(&self.index)?)?;
        let filter = self.output.section(self.filter.as_ref().map_or(&[], Filter::as_bytes))?;
        self.output.sync()?;
        let Self { id, place, rows, page_bytes, .. } = self;
        let summary = Summary { id, place, slots, rows, page_bytes, index, filter };
        let filter = self.filter.map(Filter::seal);
        Ok(NewRun { run: Run::new(summary, self.census, self.output.file, self.index), filter })
    }
}

/// Appends to a file, syncing as it goes. A sync of the log then never waits behind more than `sync_bytes` of ours.
#[derive(Debug)]
struct Output {
    file: Arc<dyn File>,
    written: u64,
    pending: Vec<u8>,
    sync_bytes: usize,
}

impl Output {
    fn size(&self) -> u64 {
        self.written + self.pending.len() as u64
    }

    fn sync_if_due(&mut self) -> io::Result<()> {
        if self.pending.len() >= self.sync_bytes { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.write_at(&self.pending, self.written)?;
        self.written = self.size();
        self.pending.clear();
        self.file.sync()
    }

    fn section(&mut self, bytes: &[u8]) -> io::Result<Section> {
        let offset = self.size();
        for piece in bytes.chunks(self.sync_bytes.max(1)) {
            self.pending.extend_from_slice(piece);
            self.sync_if_due()?;
        }
        Ok(Section { offset, bytes: bytes.len() as u64, checksum: crc32fast::hash(bytes) })
    }
}

#[cfg(test)]
impl RunWriter {
    /// The rows of the block that is being built.
    pub fn unsealed(&mut self) -> &mut Rows {
        &mut self.block.rows
    }
}
