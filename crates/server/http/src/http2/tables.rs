//! Estimates what the HTTP/2 library keeps for one connection, besides its buffers. Nothing here does IO.
//!
//! Its tables never shrink, and a frame of ten bytes can add several hundred to them without any request to show for it. So
//! they are estimated from the frames. The figures are those of h2 0.4.21, and `gateway_memory.rs`, among the program's tests, checks
//! them against the resident size.

use super::hpack;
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
const BLOCK_BYTES: usize = 128 << 10;
/// The library visits every open stream for each SETTINGS or GOAWAY, and a step can read a thousand. Clients send one or two.
const SWEEPS_MAX: usize = 8;

/// From RFC 9113, sections 3.4, 4.1 and 6.
const PREFACE_BYTES: u64 = 24;
const HEAD_BYTES: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 0x1;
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
        received.sweeps = 0;
        received.trailers = received.trailers.min(streams);
        self.stream_bytes + (self.data_frames - DATA_FRAMES_FREE) * DATA_FRAME_BYTES + received.header_bytes()
    }
}

/// Gives the type, the flags and the length of a frame.
fn parse_head(bytes: &[u8]) -> Option<(u8, u8, usize)> {
    let &[high, middle, low, kind, flags, ..] = bytes.first_chunk::<HEAD_BYTES>()?;
    Some((kind, flags, u32::from_be_bytes([0, high, middle, low]) as usize))
}

/// Reads the 31 bits that name a stream.
fn stream_id(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().map(|bytes| u32::from_be_bytes(*bytes) << 1 >> 1)
}

/// What the library has written since the last step.
#[derive(Default)]
pub(crate) struct Sent {
    resets: usize,
}

impl Observer for Sent {
    const HEAD_BYTES_MIN: usize = HEAD_BYTES;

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
    /// The frames that touch every stream.
    sweeps: usize,
    /// At most so many open streams have trailers, which the library keeps decoded while a stream waits for its turn.
    trailers: usize,
    newest_stream: u32,
    /// The flags of the frame that is being read, if it is part of a header block.
    block_flags: Option<u8>,
    block: Vec<u8>,
    /// Whether a block has had a frame, and lacks its last.
    is_block_open: bool,
    stream: u32,
    table: hpack::Table,
}

impl Received {
    fn header_bytes(&self) -> usize {
        self.table.bytes() + self.block.capacity() + (self.trailers + usize::from(self.is_block_open)) * BLOCK_BYTES
    }
}

impl Observer for Received {
    const HEAD_BYTES_MIN: usize = HEAD_BYTES;

    fn head(&mut self, bytes: &[u8]) -> Option<u64> {
        let (kind, flags, length) = parse_head(bytes)?;
        self.resets += usize::from(kind == RST_STREAM);
        self.data_frames += usize::from(kind == DATA);
        self.sweeps += usize::from(matches!(kind, SETTINGS | GOAWAY));
        self.stream = stream_id(&bytes[HEAD_BYTES - 4..])?;
        if kind == HEADERS {
            // The library refuses trailers that do not end their stream.
            self.trailers += usize::from(self.stream <= self.newest_stream && flags & END_STREAM != 0);
            self.newest_stream = self.newest_stream.max(self.stream);
        }
        self.table.note_read(HEAD_BYTES + length);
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
        let dependency = self.block.get(..prefix).and_then(|it| it.last_chunk::<5>()).and_then(|it| stream_id(it));
        // The library skips the block of a stream that depends on itself.
        let is_skipped = dependency == Some(self.stream);
        self.block.drain(..if is_skipped { self.block.len() } else { prefix.min(self.block.len()) });
        self.is_block_open = flags & END_HEADERS == 0;
        if !self.is_block_open {
            self.table.follow(&std::mem::take(&mut self.block));
        }
    }

    fn is_too_costly(&self) -> bool {
        self.sweeps > SWEEPS_MAX
    }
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
        assert!(charge((0..10_000).map(request), Duration::from_millis(100)) < 8192);
    }

    /// door-1: the lengths push the path out of the table, so it is indexed again and again. The ids have a name of their own.
    #[test]
    fn a_client_that_indexes_every_header_is_charged_only_for_what_the_table_still_has() {
        let request = |n| {
            let id = if n == 0 { &b"\x40\x04x-id\x011"[..] } else { b"\x7f\x01\x011" };
            let path = if n % 30 == 0 { &b"\x44\x02/b"[..] } else { b"\x5c\x011" };
            let block = [path, b"\x5c\x03900", id].concat();
            [frame(HEADERS, END_HEADERS, &block), frame(DATA, 1, &[0; 2000])].concat()
        };
        let bytes = charge((0..10_000).map(request), Duration::ZERO);
        assert!(bytes < 80 << 10, "{bytes} bytes are charged");
    }

    /// door-1.
    #[test]
    fn paths_in_huffmans_code_keep_no_bodies_alive() {
        let request = [frame(HEADERS, END_HEADERS, b"\x44\x82\x62\x3f"), frame(DATA, 1, &[0; 16_000])].concat();
        assert!(charge(std::iter::repeat_n(request, 1000), Duration::ZERO) < 16 << 10);
    }

    #[test]
    fn a_block_that_the_library_skips_pushes_nothing_out() {
        let pin = [frame(DATA, 0, &[0; 16_000]), frame(HEADERS, END_HEADERS, b"\x41\x01a")].concat();
        let block = [&[0, 0, 0, 1, 0][..], &b"\x5c\x011".repeat(200)].concat();
        let steps = std::iter::repeat_n(pin, 100).chain([frame(HEADERS, END_HEADERS | PRIORITY, &block)]);
        assert!(charge(steps, Duration::ZERO) > 1_600_000);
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
