//! A block: some rows under one checksum, padded to whole pages. It takes one page unless witnesses stretch it.

use super::packed::{self, Extent};
use super::{RunId, old_block};
use crate::error::changed_in_memory;
use crate::rows::{Place, Row, Rows};
use std::io;

const CHECKSUM_BYTES: usize = 4;
/// The checksum, three bytes for the number of rows, and one for their coding.
const HEAD_BYTES: usize = CHECKSUM_BYTES + 4;
const OLD_CODING: u8 = 0;
const PACKED: u8 = 1;
/// Long witnesses would leave much of a page empty, so they may stretch a block to this many pages.
const STRETCH_PAGES: usize = 4;
/// They do unless the padding is under this fraction of the block.
const PADDING_DIVISOR: usize = 32;

/// Where a block belongs. The checksum covers it, so that a misplaced block counts as damage.
#[derive(Clone, Copy, Debug)]
pub struct Address {
    pub run: RunId,
    pub page: u32,
}

impl Address {
    fn checksum(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.run.0.to_le_bytes());
        hasher.update(&self.page.to_le_bytes());
        hasher.update(bytes);
        hasher.finalize().to_le_bytes()
    }
}

/// Collects the rows of the next block.
#[derive(Debug)]
pub struct BlockBuilder {
    pub(super) rows: Rows,
    page_bytes: usize,
    extent: Extent,
    /// The size of the pages begun so far.
    room: usize,
}

impl BlockBuilder {
    pub fn new(place: Place, page_bytes: u32) -> Self {
        Self { rows: Rows::new(place), page_bytes: page_bytes as usize, extent: Extent::default(), room: 0 }
    }

    /// Adds the row, unless it belongs in the next block. Rows with one prefix stay together, so that the index
    /// names a single block for any key.
    ///
    /// `place` is the builder's own, for a caller that is [specialized](Place::specialize) to it.
    #[inline(always)]
    pub fn try_push(&mut self, place: Place, row: Row) -> bool {
        let mut extent = self.extent.with(place, row);
        if HEAD_BYTES + extent.bytes(place) > self.room {
            extent = extent.tightened();
            if !self.make_room(&extent) {
                return false;
            }
        }
        self.rows.push_in(place, row);
        self.extent = extent;
        true
    }

    /// Begins as many pages as a larger extent needs, unless the block should end before it.
    #[cold]
    fn make_room(&mut self, extent: &Extent) -> bool {
        let size = HEAD_BYTES + extent.bytes(self.rows.place);
        if size > self.room && self.extent.count > 0 && extent.last_prefix != self.extent.last_prefix {
            self.extent = self.extent.tightened();
            let is_sparse = extent.witness_bytes > 0 && (self.room - self.bytes()) * PADDING_DIVISOR > self.room;
            if !is_sparse || self.room >= STRETCH_PAGES * self.page_bytes {
                return false;
            }
        }
        self.room = self.room.max(size.next_multiple_of(self.page_bytes));
        true
    }

    fn bytes(&self) -> usize {
        HEAD_BYTES + self.extent.bytes(self.rows.place)
    }

    /// Appends the block to `out` and starts another. Returns its first prefix, unless it had no rows.
    pub fn finish(&mut self, address: Address, out: &mut Vec<u8>) -> io::Result<Option<u64>> {
        let Some(first) = self.rows.iter().next().map(Row::prefix) else { return Ok(None) };
        let start = out.len();
        self.extent = self.extent.tightened();
        out.resize(start + self.bytes().next_multiple_of(self.page_bytes), 0);
        let (checksum, body) = out[start..].split_at_mut(CHECKSUM_BYTES);
        let [low, middle, high, 0, ..] = self.extent.count.to_le_bytes() else { panic!("a block has under 2^24 rows") };
        let (head, rest) = body.split_first_chunk_mut().expect("the size counts the head");
        *head = [low, middle, high, PACKED];
        packed::encode(&self.rows, &self.extent, rest).ok_or_else(changed_in_memory)?;
        checksum.copy_from_slice(&address.checksum(body));
        self.rows.clear();
        (self.extent, self.room) = Default::default();
        Ok(Some(first))
    }
}

/// Replaces `rows` with those of the block, unless it is damaged. With `only`, it may leave out those of other prefixes.
pub fn decode(address: Address, block: &[u8], only: Option<u64>, rows: &mut Rows) -> Option<()> {
    let (checksum, body) = block.split_first_chunk()?;
    if *checksum != address.checksum(body) {
        return None;
    }
    rows.clear();
    let (&[low, middle, high, coding], body) = body.split_first_chunk()?;
    let count = u32::from_le_bytes([low, middle, high, 0]) as usize;
    match coding {
        PACKED => packed::decode(body, count, only, rows),
        OLD_CODING => old_block::decode(body, count, rows),
        _ => None,
    }
}
