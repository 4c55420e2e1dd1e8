//! A block: some rows under one checksum, padded to whole pages. It takes one page unless witnesses stretch it.

use super::{RunId, tombstones};
use crate::rows::{Place, Row, Rows};
use borsh::{BorshDeserialize, BorshSerialize};

const CHECKSUM_BYTES: usize = 4;
/// The checksum and the number of rows.
const HEAD_BYTES: usize = CHECKSUM_BYTES + 4;
/// The number of witnesses.
const WITNESSES_BYTES: usize = 4;
/// A witness's row and length.
const WITNESS_BYTES: usize = 8;
/// Blocks with few rows would bloat the index, so witnesses may stretch a block to this many pages.
const STRETCH_PAGES: usize = 4;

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
    count: usize,
    last_prefix: u64,
    witness_bytes: usize,
    /// The size of the pages begun so far.
    room: usize,
}

impl BlockBuilder {
    pub fn new(place: Place, page_bytes: u32) -> Self {
        Self {
            rows: Rows::new(place),
            page_bytes: page_bytes as usize,
            count: 0,
            last_prefix: 0,
            witness_bytes: 0,
            room: 0,
        }
    }

    /// Adds the row, unless it belongs in the next block. Rows with one prefix stay together, so that the index
    /// names a single block for any key.
    #[inline]
    pub fn try_push(&mut self, row: Row) -> bool {
        let witness_bytes = self.witness_bytes + row.witness.map_or(0, |witness| WITNESS_BYTES + witness.len());
        let size = HEAD_BYTES
            + match self.rows.place {
                Place::Shelf(_) => self.rows.bytes.len() + row.bytes.len() + WITNESSES_BYTES + witness_bytes,
                _ if self.count == 0 => tombstones::encoded_bytes(1, row.bytes, row.bytes),
                _ => tombstones::encoded_bytes(self.count + 1, &self.rows.bytes, row.bytes),
            };
        if size > self.room {
            let is_sparse = witness_bytes > self.rows.bytes.len() && self.room < STRETCH_PAGES * self.page_bytes;
            if self.count > 0 && row.prefix() != self.last_prefix && !is_sparse {
                return false;
            }
            self.room = size.next_multiple_of(self.page_bytes);
        }
        self.rows.push(row);
        (self.count, self.last_prefix, self.witness_bytes) = (self.count + 1, row.prefix(), witness_bytes);
        true
    }

    /// Appends the block to `out` and starts another. Returns its first prefix, unless it had no rows.
    pub fn finish(&mut self, address: Address, out: &mut Vec<u8>) -> Option<u64> {
        let first = self.rows.iter().next()?.prefix();
        let start = out.len();
        out.extend([0; CHECKSUM_BYTES]);
        out.extend((self.count as u32).to_le_bytes());
        if self.rows.place.shelf().is_none() {
            tombstones::encode(&self.rows.bytes, out);
        } else {
            out.extend_from_slice(&self.rows.bytes);
            self.rows.witnesses.serialize(out).expect("a vector takes any bytes");
        }
        out.resize(start + (out.len() - start).next_multiple_of(self.page_bytes), 0);
        let (checksum, body) = out[start..].split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&address.checksum(body));
        self.rows.clear();
        (self.count, self.witness_bytes, self.room) = (0, 0, 0);
        Some(first)
    }
}

/// Replaces `rows` with those of the block, unless it is damaged.
pub fn decode(address: Address, block: &[u8], rows: &mut Rows) -> Option<()> {
    let (checksum, mut body) = block.split_first_chunk()?;
    if *checksum != address.checksum(body) {
        return None;
    }
    rows.clear();
    let count = u32::deserialize(&mut body).ok()? as usize;
    if rows.place.shelf().is_none() {
        return tombstones::decode(body, count, &mut rows.bytes);
    }
    rows.bytes.extend_from_slice(body.split_off(..count * rows.place.row_bytes())?);
    rows.witnesses = BorshDeserialize::deserialize(&mut body).ok()?;
    Some(())
}
