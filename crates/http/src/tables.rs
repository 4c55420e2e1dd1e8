//! Estimates what the HTTP/2 library keeps for one connection, besides its buffers. Nothing here does IO.
//!
//! Its tables never shrink, and a frame of ten bytes can add several hundred to them without any request to show for it. So
//! they are estimated from the frames. The figures are those of h2 0.4.21, and `gateway_memory.rs`, among the program's tests, checks
//! them against the resident size.

use crate::frames::{Frames, Observer};
use std::cell::RefCell;
use std::time::{Duration, Instant};

/// Enough for one proxy connection to carry a worker's whole load while requests are being held.
pub(crate) const STREAMS_MAX: u32 = 4096;
/// What the tables take for each stream that is open, and for the frames that it has waiting each way.
pub(crate) const STREAM_BYTES: usize = 1536;
/// The library remembers a stream that it has reset for this long, and up to twice as many as may be open.
const RESET_KEPT_FOR: Duration = Duration::from_secs(5);
const RESETS_KEPT_MAX: usize = 2 * STREAMS_MAX as usize;
const RESET_BYTES: usize = 1024;
/// Each DATA frame of a step waits in a table until its stream has a turn. That begins with room for a few.
const DATA_FRAME_BYTES: usize = 640;
const DATA_FRAMES_FREE: usize = 4;
/// A header block is decoded as it comes, and 500 bytes of it can make this much.
const OPEN_BLOCK_BYTES: usize = 128 << 10;
/// HPACK's table has 4,096 bytes, and an entry takes over 32.
const ENTRIES_MAX: usize = 128;
/// The most that one of those entries can keep alive: the buffers of the longest block that is taken.
const ENTRY_BYTES_MAX: usize = 128 << 10;

/// From RFC 9113, sections 3.4, 4.1 and 6.
const PREFACE_BYTES: u64 = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const PRIORITY: u8 = 0x20;

/// The frames that a connection has read and written.
pub(crate) struct Traffic {
    pub(crate) read: RefCell<Frames<Received>>,
    pub(crate) written: RefCell<Frames<Sent>>,
}

impl Traffic {
    pub(crate) fn new() -> Self {
        Self { read: Frames::after(PREFACE_BYTES, Received::default()).into(), written: RefCell::default() }
    }
}

/// The most that each table has held.
pub(crate) struct Tables {
    stream_bytes: usize,
    data_frames: usize,
    /// The resets of the last two periods, and when the later one began.
    resets: [usize; 2],
    period_began: Instant,
}

impl Tables {
    pub(crate) fn new(now: Instant) -> Self {
        Self { stream_bytes: 0, data_frames: DATA_FRAMES_FREE, resets: [0; 2], period_began: now }
    }

    /// Takes in a step of the connection, after which it has so many `streams`. Returns what the library holds.
    pub(crate) fn end_step(&mut self, traffic: &Traffic, streams: usize, now: Instant) -> usize {
        let (received, sent) = (&mut traffic.read.borrow_mut().observer, &mut traffic.written.borrow_mut().observer);
        let age = now.saturating_duration_since(self.period_began);
        if age >= RESET_KEPT_FOR {
            let earlier = if age < 2 * RESET_KEPT_FOR { self.resets[1] } else { 0 };
            (self.resets, self.period_began) = ([earlier, 0], now);
        }
        // A client's reset can overtake the library's, which is then never written, though the stream is remembered.
        self.resets[1] += std::mem::take(&mut sent.resets) + std::mem::take(&mut received.resets);
        let resets = (self.resets[0] + self.resets[1]).min(RESETS_KEPT_MAX);
        self.stream_bytes = self.stream_bytes.max(streams * STREAM_BYTES + resets * RESET_BYTES);
        self.data_frames = self.data_frames.max(std::mem::take(&mut received.data_frames));
        self.stream_bytes + (self.data_frames - DATA_FRAMES_FREE) * DATA_FRAME_BYTES + received.header_bytes()
    }
}

/// Gives the type, the flags and the length of a frame.
fn parse_head(bytes: &[u8]) -> Option<(u8, u8, usize)> {
    let &[high, middle, low, kind, flags, ..] = bytes.first_chunk::<HEAD_BYTES>()?;
    Some((kind, flags, u32::from_be_bytes([0, high, middle, low]) as usize))
}

/// What the library has written since the last step.
#[derive(Default)]
pub(crate) struct Sent {
    resets: usize,
}

impl Observer for Sent {
    fn head(&mut self, bytes: &[u8]) -> Option<u64> {
        let (kind, _, length) = parse_head(bytes)?;
        self.resets += usize::from(kind == RST_STREAM);
        Some(length as u64)
    }
}

/// What the client has sent. The counts of frames are since the last step.
#[derive(Default)]
pub(crate) struct Received {
    resets: usize,
    data_frames: usize,
    /// The flags of the frame that is being read, if it is part of a header block.
    block_flags: Option<u8>,
    block: Vec<u8>,
    /// Whether a block has had a frame, and lacks its last.
    is_block_open: bool,
    /// HPACK's table keeps a pseudo-header as a slice of the buffer in which it came, and so keeps that whole buffer. This
    /// is about what was read among the entries that the table still has, and what has been read since the latest.
    among_entries: usize,
    since_entry: usize,
}

impl Received {
    fn header_bytes(&self) -> usize {
        // Its mean forgets a third of what the table still has, and Huffman's code makes text over half as long again.
        3 * self.among_entries + self.block.capacity() + if self.is_block_open { OPEN_BLOCK_BYTES } else { 0 }
    }
}

impl Observer for Received {
    fn head(&mut self, bytes: &[u8]) -> Option<u64> {
        let (kind, flags, length) = parse_head(bytes)?;
        self.resets += usize::from(kind == RST_STREAM);
        self.data_frames += usize::from(kind == DATA);
        self.since_entry = (self.since_entry + HEAD_BYTES + length).min(ENTRY_BYTES_MAX);
        self.block_flags = match kind {
            HEADERS => Some(flags),
            CONTINUATION => Some(flags & END_HEADERS),
            _ => None,
        };
        Some(length as u64)
    }

    fn payload(&mut self, piece: &[u8], is_last: bool) {
        let Some(flags) = self.block_flags else { return };
        self.block.extend_from_slice(piece);
        if !is_last {
            return;
        }
        // Only a block's first frame has these. The library ends the connection if they do not fit.
        let padding = if flags & PADDED == 0 { 0 } else { self.block.first().copied().unwrap_or(0) };
        self.block.truncate(self.block.len().saturating_sub(padding.into()));
        let prefix = usize::from(flags & PADDED != 0) + if flags & PRIORITY == 0 { 0 } else { 5 };
        self.block.drain(..prefix.min(self.block.len()));
        self.is_block_open = flags & END_HEADERS == 0;
        if !self.is_block_open && may_index_pseudo_header(&std::mem::take(&mut self.block)) {
            self.among_entries -= self.among_entries / ENTRIES_MAX;
            self.among_entries += std::mem::take(&mut self.since_entry);
        }
    }
}

/// Whether a block adds an entry to HPACK's table whose name is not known to be a plain header's (RFC 7541, 6).
fn may_index_pseudo_header(mut block: &[u8]) -> bool {
    /// These places in the static table hold plain headers.
    const PLAIN_NAMES: std::ops::RangeInclusive<usize> = 15..=61;
    let mut next = || {
        let prefix_bits = match *block.first()? {
            0x80.. => return integer(&mut block, 7).map(|_| false),
            0x40.. => 6,
            0x20.. => return integer(&mut block, 5).map(|_| false),
            _ => 4,
        };
        let name = integer(&mut block, prefix_bits)?;
        for _ in 0..1 + u8::from(name == 0) {
            let length = integer(&mut block, 7)?;
            block = block.get(length..)?;
        }
        Some(prefix_bits == 6 && !PLAIN_NAMES.contains(&name))
    };
    std::iter::from_fn(&mut next).any(|may| may)
}

/// Takes an integer from the front of a block (RFC 7541, 5.1). The library allows it five bytes.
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

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    /// What a connection is charged after these steps, which are `pause` apart and each leave it one stream.
    fn charge(steps: impl Iterator<Item = Vec<u8>>, pause: Duration) -> usize {
        let (traffic, mut now) = (Traffic::new(), Instant::now());
        let mut tables = Tables::new(now);
        traffic.read.borrow_mut().follow(&[0; PREFACE_BYTES as usize]);
        steps.fold(0, |_, bytes| {
            traffic.read.borrow_mut().follow(&bytes);
            now += pause;
            tables.end_step(&traffic, 1, now)
        })
    }

    #[test]
    fn an_ordinary_client_is_not_charged_for_its_age() {
        // The first block indexes the authority and the path, and each one indexes its content-length.
        let request = |n| {
            let block: &[u8] = if n == 0 { b"\x83\x87\x41\x01a\x44\x02/b" } else { b"\x83\x87\xbe\xbf\x5c\x03900" };
            let reset = if n % 100 == 0 { frame(RST_STREAM, 0, &[0; 4]) } else { Vec::new() };
            [frame(HEADERS, END_HEADERS, block), frame(DATA, 1, &[0; 900]), reset].concat()
        };
        assert!(charge((0..10_000).map(request), Duration::from_millis(100)) < 4096);
    }

    #[test]
    fn an_indexed_pseudo_header_is_found_however_its_block_is_framed() {
        let block = b"\x3f\xe1\x1f\x82\x00\x01x\x01y\x41\x01a";
        let padded = [&[2][..], &[0x80; 5], block, &[0; 2]].concat();
        for headers in [
            frame(HEADERS, END_HEADERS, block),
            frame(HEADERS, END_HEADERS | PADDED | PRIORITY, &padded),
            [frame(HEADERS, 0, &block[..10]), frame(CONTINUATION, END_HEADERS | PADDED, &block[10..])].concat(),
        ] {
            let step = [frame(DATA, 0, &[0; 10_000]), headers].concat();
            assert!(charge(std::iter::repeat_n(step, 100), Duration::ZERO) > 1_600_000);
        }
    }
}
