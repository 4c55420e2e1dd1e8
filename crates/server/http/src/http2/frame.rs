//! HTTP/2's frames (RFC 9113, sections 4, 6 and 7).

pub(super) const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub(super) const HEAD_BYTES: usize = 9;
/// The longest payload that every endpoint takes. We neither take nor send a longer one.
pub(super) const PAYLOAD_BYTES_MAX: usize = 1 << 14;
/// Each window begins with this much, and may never pass the next.
pub(super) const WINDOW_FIRST: u32 = (1 << 16) - 1;
pub(super) const WINDOW_MAX: u32 = (1 << 31) - 1;
pub(super) const STREAM_MAX: u32 = (1 << 31) - 1;

pub(super) const DATA: u8 = 0;
pub(super) const HEADERS: u8 = 1;
pub(super) const PRIORITY: u8 = 2;
pub(super) const RST_STREAM: u8 = 3;
pub(super) const SETTINGS: u8 = 4;
pub(super) const PUSH_PROMISE: u8 = 5;
pub(super) const PING: u8 = 6;
pub(super) const GOAWAY: u8 = 7;
pub(super) const WINDOW_UPDATE: u8 = 8;
pub(super) const CONTINUATION: u8 = 9;

pub(super) const END_STREAM: u8 = 0x1;
pub(super) const ACK: u8 = 0x1;
pub(super) const END_HEADERS: u8 = 0x4;
const PADDED: u8 = 0x8;
const HAS_PRIORITY: u8 = 0x20;

pub(super) const HEADER_TABLE_SIZE: u16 = 1;
pub(super) const ENABLE_PUSH: u16 = 2;
pub(super) const MAX_CONCURRENT_STREAMS: u16 = 3;
pub(super) const INITIAL_WINDOW_SIZE: u16 = 4;
pub(super) const MAX_FRAME_SIZE: u16 = 5;
pub(super) const MAX_HEADER_LIST_SIZE: u16 = 6;

/// Why a stream or a connection is ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Code {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub(super) kind: u8,
    pub(super) flags: u8,
    pub(super) stream: u32,
    pub(super) payload: &'a [u8],
}

/// The length of the frame that begins these bytes, or that of a head if they are too few to tell.
pub(super) fn length(bytes: &[u8]) -> Result<usize, Code> {
    let Some(&[high, middle, low, ..]) = bytes.first_chunk::<HEAD_BYTES>() else { return Ok(HEAD_BYTES) };
    let payload = u32::from_be_bytes([0, high, middle, low]) as usize;
    if payload > PAYLOAD_BYTES_MAX { Err(Code::FrameSize) } else { Ok(HEAD_BYTES + payload) }
}

/// Reads a stream's id or a window's increment, whose highest bit is reserved.
pub(super) fn number(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & STREAM_MAX
}

impl<'a> Frame<'a> {
    /// `bytes` must be one whole frame.
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        let (&[_, _, _, kind, flags, ref stream @ ..], payload) =
            bytes.split_first_chunk::<HEAD_BYTES>().expect("a whole frame has a head");
        Self { kind, flags, stream: number(*stream), payload }
    }

    pub(super) fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// The payload of a frame whose length is fixed.
    pub(super) fn fixed<const N: usize>(&self) -> Result<[u8; N], Code> {
        self.payload.try_into().map_err(|_| Code::FrameSize)
    }

    /// The payload of DATA or HEADERS, without its padding and any priority. Priorities are ignored.
    pub(super) fn content(&self) -> Result<&'a [u8], Code> {
        let mut rest = self.payload;
        let padding = if self.has(PADDED) { *rest.split_off_first().ok_or(Code::FrameSize)? } else { 0 };
        if self.kind == HEADERS && self.has(HAS_PRIORITY) {
            rest.split_off(..5).ok_or(Code::FrameSize)?;
        }
        Ok(&rest[..rest.len().checked_sub(padding.into()).ok_or(Code::Protocol)?])
    }
}

/// Appends a frame, whose payload `fill` appends.
pub(super) fn write_with(output: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, fill: impl FnOnce(&mut Vec<u8>)) {
    let (start, [a, b, c, d]) = (output.len(), stream.to_be_bytes());
    output.extend_from_slice(&[0, 0, 0, kind, flags, a, b, c, d]);
    fill(output);
    let length = output.len() - start - HEAD_BYTES;
    assert!(length <= PAYLOAD_BYTES_MAX, "a frame of {length} bytes is too long");
    output[start + 1..start + 3].copy_from_slice(&(length as u16).to_be_bytes());
}

pub(super) fn write(output: &mut Vec<u8>, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
    write_with(output, kind, flags, stream, |output| output.extend_from_slice(payload));
}
