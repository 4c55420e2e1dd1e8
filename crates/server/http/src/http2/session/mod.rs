//! The state of one HTTP/2 connection, on the server's side (RFC 9113). Nothing here does IO.
//!
//! It keeps only streams that are open. It holds no frame for later, and remembers no stream that has ended, so all that a
//! client can make it hold is in [`Session::bytes`], in its output, or in a body that some stream's owner is charged for.
//! A frame costs time in proportion to its length, but for SETTINGS, of which a step takes only a few.

mod receive;
mod send;

use super::fields::Http2Head;
use super::frame::{self, Code, WINDOW_FIRST};
use super::hpack::{Decoder, Encoder};
use crate::exchange::{BodyError, HEADER_BYTES_MAX};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Enough for one proxy connection to carry a worker's whole load while requests are being held.
const STREAMS_MAX: u32 = 4096;
/// How much of its requests a client may have on their way, on the connection and on each stream.
const WINDOW_BYTES: u32 = 1 << 20;
/// The payload of the ping that follows the first GOAWAY.
const CLOSING_PING: [u8; 8] = *b"goodbye.";

/// One connection. Each stream has an owner of type `T`, which answers its request.
pub struct Session<T> {
    phase: Phase,
    /// How much of the client's preface has come, and whether its first SETTINGS has.
    preface_bytes: usize,
    has_settings: bool,
    settings_in_step: u32,
    /// The start of a frame whose end has yet to come.
    partial: Vec<u8>,
    /// A header block that lacks its last frame: its stream, whether it ends that, and its bytes so far.
    block: Option<(u32, bool, Vec<u8>)>,
    decoder: Decoder,
    /// The highest id that the client has used.
    newest: u32,
    /// The bytes of DATA for which the client's window has yet to be opened again.
    taken: u32,
    streams: BTreeMap<u32, Stream<T>>,
    events: VecDeque<Event<T>>,
    output: Vec<u8>,
    encoder: Encoder,
    /// How much we may send on the connection, and on a stream that has had no update.
    window: i64,
    stream_window: i64,
    /// The streams that have a body to send and room in their own windows. They take turns, after the one that was `served`.
    senders: BTreeSet<u32>,
    served: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Open,
    /// The client has been told to begin no more requests. Those that are on their way are still taken.
    Warned,
    /// The client has heard that, and has been told that this stream is the last.
    Closing(u32),
    Failed,
}

struct Stream<T> {
    owner: Option<T>,
    body: Vec<u8>,
    /// How much of the body has come, and how much its head has promised.
    received: u64,
    length: Option<u64>,
    has_ended: bool,
    /// As [`Session::taken`].
    taken: u32,
    /// Its window, less [`Session::stream_window`].
    window_change: i64,
    /// The rest of the response's body.
    unsent: Bytes,
}

/// What the session's user must act on.
pub enum Event<T> {
    /// A request has begun on this stream, which is to be [given an owner](Session::adopt).
    Opened(u32, Http2Head),
    /// More of an owner's request has come.
    Grew(T, Upload),
    /// An owner's stream is over: the client has reset it, or the rest of its response has been sent.
    Closed(T),
}

/// How far a request's body has come.
#[derive(Clone, Copy)]
pub struct Upload {
    /// The memory that it holds.
    pub bytes: usize,
    /// Whether it can be [taken](Session::take_body).
    pub is_over: bool,
}

impl<T> Stream<T> {
    fn is_too_large(&self) -> bool {
        self.received.max(self.length.unwrap_or(0)) > tallow_cashu::limits::BODY_BYTES_MAX as u64
    }

    fn upload(&self) -> Upload {
        Upload { bytes: self.body.capacity(), is_over: self.has_ended || self.is_too_large() }
    }
}

impl<T: Copy> Default for Session<T> {
    /// A new connection, whose output is the server's preface.
    fn default() -> Self {
        let settings = [
            (frame::MAX_CONCURRENT_STREAMS, STREAMS_MAX),
            (frame::INITIAL_WINDOW_SIZE, WINDOW_BYTES),
            (frame::MAX_HEADER_LIST_SIZE, HEADER_BYTES_MAX as u32),
        ];
        let mut output = Vec::new();
        frame::write_with(&mut output, frame::SETTINGS, 0, 0, |payload| {
            for (name, value) in settings {
                payload.extend(name.to_be_bytes().into_iter().chain(value.to_be_bytes()));
            }
        });
        frame::write(&mut output, frame::WINDOW_UPDATE, 0, 0, &(WINDOW_BYTES - WINDOW_FIRST).to_be_bytes());
        Self {
            phase: Phase::Open,
            preface_bytes: 0,
            has_settings: false,
            settings_in_step: 0,
            partial: Vec::new(),
            block: None,
            decoder: Decoder::new(),
            newest: 0,
            taken: 0,
            streams: BTreeMap::new(),
            events: VecDeque::new(),
            output,
            encoder: Encoder::default(),
            window: WINDOW_FIRST.into(),
            stream_window: WINDOW_FIRST.into(),
            senders: BTreeSet::new(),
            served: 0,
        }
    }
}

impl<T: Copy> Session<T> {
    /// The next event. They must all be taken before more is [received](Self::receive).
    pub fn poll_event(&mut self) -> Option<Event<T>> {
        self.events.pop_front()
    }

    /// Gives a new stream the owner that `make` returns, unless the stream is over already.
    pub fn adopt(&mut self, id: u32, make: impl FnOnce(Upload) -> T) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.owner = Some(make(stream.upload()));
        }
    }

    /// Takes a request's body, if it has all come or is past the limit.
    pub fn take_body(&mut self, id: u32) -> Option<Result<Vec<u8>, BodyError>> {
        match self.streams.get_mut(&id) {
            Some(stream) if stream.is_too_large() => Some(Err(BodyError::TooLarge)),
            Some(stream) => stream.has_ended.then(|| Ok(std::mem::take(&mut stream.body))),
            None => Some(Err(BodyError::Broken)),
        }
    }

    /// Resets a stream whose owner has gone, unless it is over.
    pub fn cancel(&mut self, id: u32) {
        if self.remove(id).is_some() {
            self.write_reset(id, Code::Cancel);
        }
    }

    /// Forgets every stream, and returns their owners.
    pub fn take_owners(&mut self) -> Vec<T> {
        self.senders.clear();
        std::mem::take(&mut self.streams).into_values().filter_map(|stream| stream.owner).collect()
    }

    /// Begins an orderly close. Requests that the client has sent by the time that it hears of this are still answered.
    pub fn close(&mut self) {
        if self.phase == Phase::Open {
            self.phase = Phase::Warned;
            self.write_goaway(frame::STREAM_MAX, Code::NoError);
            frame::write(&mut self.output, frame::PING, 0, 0, &CLOSING_PING);
        }
    }

    /// Whether all that is left is to send the output.
    pub fn is_over(&self) -> bool {
        self.phase == Phase::Failed || matches!(self.phase, Phase::Closing(_)) && self.streams.is_empty()
    }

    /// Ends a step of the connection, and frees what only that needed.
    pub fn end_step(&mut self) {
        self.settings_in_step = 0;
        self.events.shrink_to(0);
    }

    /// The memory that it holds, besides its streams and its output.
    pub fn bytes(&self) -> usize {
        let block_bytes = self.block.as_ref().map_or(0, |(.., bytes)| bytes.capacity());
        self.partial.capacity() + block_bytes + self.decoder.bytes() + self.encoder.bytes()
    }

    fn remove(&mut self, id: u32) -> Option<Stream<T>> {
        self.senders.remove(&id);
        self.streams.remove(&id)
    }

    /// Forgets a stream, and tells its owner.
    fn end(&mut self, id: u32) {
        let owner = self.remove(id).and_then(|stream| stream.owner);
        self.events.extend(owner.map(Event::Closed));
    }

    /// Ends a stream for a fault that leaves the connection sound.
    fn reset(&mut self, id: u32, code: Code) {
        self.end(id);
        self.write_reset(id, code);
    }

    fn write_reset(&mut self, id: u32, code: Code) {
        frame::write(&mut self.output, frame::RST_STREAM, 0, id, &(code as u32).to_be_bytes());
    }

    fn write_goaway(&mut self, last: u32, code: Code) {
        frame::write(&mut self.output, frame::GOAWAY, 0, 0, [last, code as u32].map(u32::to_be_bytes).as_flattened());
    }
}
