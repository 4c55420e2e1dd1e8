//! Follows HPACK's table of headers (RFC 7541), as far as is needed to tell what it keeps alive. Nothing here does IO.
//!
//! h2 copies a plain header into that table. But it keeps a pseudo-header as a slice of the buffer in which it came, and so
//! keeps that whole buffer. Most clients send it in Huffman's code, and then the buffer is one that holds only decoded headers.

use std::collections::VecDeque;

const TABLE_BYTES: usize = 4096;
const ENTRY_BYTES_EXTRA: usize = 32;
/// The static table has pseudo-headers, and then plain ones. The dynamic table follows it.
const FIRST_PLAIN: usize = 15;
const FIRST_DYNAMIC: usize = 62;
/// Huffman's code has up to 30 bits for a byte, and these seven for a colon.
const CODE_BYTES_MAX: usize = 4;
const CODED_COLON: u8 = 0x5c;
/// The library's buffer for reading, which may have doubled to hold the longest frame.
const BUFFER_BYTES_MAX: usize = 32 << 10;

/// The dynamic table. It takes each entry to be as short as it can be, so it has all that the library's has, and a few more.
#[derive(Default)]
pub(crate) struct Table {
    /// The newest is first.
    entries: VecDeque<Entry>,
    size: usize,
    kept_bytes: usize,
    /// What has passed through each kind of buffer since an entry last kept one.
    read_bytes: usize,
    decoded_bytes: usize,
}

struct Entry {
    size: u32,
    is_pseudo_header: bool,
    kept_bytes: u32,
}

impl Table {
    /// The buffers that it keeps alive, and the memory of this copy.
    pub(crate) fn bytes(&self) -> usize {
        self.kept_bytes + self.entries.capacity() * size_of::<Entry>()
    }

    pub(crate) fn note_read(&mut self, bytes: usize) {
        self.read_bytes = self.read_bytes.saturating_add(bytes);
    }

    /// Takes in a whole header block. The library ends the connection at one that cannot be read.
    pub(crate) fn follow(&mut self, mut block: &[u8]) {
        // A long block has buffers of its own, for its frames and for its decoded text.
        let own_bytes = 4 * block.len();
        self.decoded_bytes = self.decoded_bytes.saturating_add(2 * block.len());
        while self.follow_field(&mut block, own_bytes).is_some() {}
    }

    fn follow_field(&mut self, block: &mut &[u8], own_bytes: usize) -> Option<()> {
        let (prefix_bits, is_indexed) = match *block.first()? {
            0x80.. => return integer(block, 7).map(drop),
            0x40.. => (6, true),
            0x20.. => return integer(block, 5).map(drop),
            _ => (4, false),
        };
        let is_pseudo_header = match integer(block, prefix_bits)? {
            0 => match string(block)? {
                (text, true) => text.first()? >> 1 == CODED_COLON,
                (text, false) => *text.first()? == b':',
            },
            index @ FIRST_DYNAMIC.. => self.entries.get(index - FIRST_DYNAMIC)?.is_pseudo_header,
            index => index < FIRST_PLAIN,
        };
        let (value, is_coded) = string(block)?;
        if is_indexed {
            let size = ENTRY_BYTES_EXTRA + value.len() / if is_coded { CODE_BYTES_MAX } else { 1 };
            // Entries that come close together share a buffer.
            let passed = if is_coded { &mut self.decoded_bytes } else { &mut self.read_bytes };
            let read = if is_pseudo_header { std::mem::take(passed) } else { 0 };
            let kept_bytes = read.saturating_mul(2).min(BUFFER_BYTES_MAX) + if read > 0 { own_bytes } else { 0 };
            self.insert(Entry { size: size as u32, is_pseudo_header, kept_bytes: kept_bytes as u32 });
        }
        Some(())
    }

    fn insert(&mut self, entry: Entry) {
        (self.size, self.kept_bytes) = (self.size + entry.size as usize, self.kept_bytes + entry.kept_bytes as usize);
        self.entries.push_front(entry);
        while let Some(oldest) = self.entries.pop_back_if(|_| self.size > TABLE_BYTES) {
            self.size -= oldest.size as usize;
            self.kept_bytes -= oldest.kept_bytes as usize;
        }
    }
}

/// Takes a string from the front of a block, and says whether it is in Huffman's code (5.2).
fn string<'a>(block: &mut &'a [u8]) -> Option<(&'a [u8], bool)> {
    let (is_coded, length) = (*block.first()? >= 0x80, integer(block, 7)?);
    Some((block.split_off(..length)?, is_coded))
}

/// Takes an integer from the front of a block (5.1). The library allows it five bytes.
fn integer(block: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let mask = (1 << prefix_bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & mask;
    if value < mask {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = usize::from(*block.split_off_first()?);
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}
