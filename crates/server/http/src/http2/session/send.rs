//! How a session sends responses, within the client's windows.

use super::{Event, Session};
use crate::http2::frame::{self, Code, END_HEADERS, END_STREAM, PAYLOAD_BYTES_MAX};
use crate::http2::hpack::Headers;
use bytes::{Buf, Bytes};
use tallow_runtime::Spare;

/// No body is added to so much output. It waits in its stream, where it can still be evicted.
const OUTPUT_BYTES: usize = 32 << 10;

thread_local!(static SPARE: Spare<{ 2 * OUTPUT_BYTES }> = Spare::default());

impl<T: Copy> Session<T> {
    /// Answers a request, once. Returns whether the stream is over. If it is not, [`Event::Closed`] will follow.
    pub fn respond(&mut self, id: u32, status: u16, add_headers: impl FnOnce(&mut Headers), body: Bytes) -> bool {
        let Some(stream) = self.streams.get_mut(&id) else { return true };
        if self.output.capacity() == 0 {
            self.output = SPARE.with(Spare::take);
        }
        let flags = END_HEADERS | if body.is_empty() { END_STREAM } else { 0 };
        frame::write_with(&mut self.output, frame::HEADERS, flags, id, |block| {
            self.encoder.encode(status, add_headers, block);
        });
        (stream.body, stream.unsent) = (Vec::new(), body);
        let is_sent = stream.unsent.is_empty() || self.senders.is_empty() && self.send_frame(id);
        if !is_sent {
            self.senders.insert(id);
            return false;
        }
        self.finish(id);
        true
    }

    /// What is ready to be written. Call [`Self::note_written`] for the part that is.
    pub fn output(&mut self) -> &[u8] {
        while self.has_room()
            && let Some(&id) = self.senders.range(self.served + 1..).next().or(self.senders.first())
        {
            self.served = id;
            if self.send_frame(id) {
                let owner = self.finish(id);
                self.events.extend(owner.map(Event::Closed));
            } else if self.stream_window + self.streams[&id].window_change <= 0 {
                self.senders.remove(&id);
            }
        }
        &self.output
    }

    /// Drops the first `count` bytes of the output.
    pub fn note_written(&mut self, count: usize) {
        self.output.drain(..count);
        if self.output.is_empty() {
            SPARE.with(|spare| spare.give(std::mem::take(&mut self.output)));
        }
    }

    /// The memory of what waits to be written, which is zero if nothing does.
    pub fn output_bytes(&self) -> usize {
        self.output.capacity()
    }

    fn has_room(&self) -> bool {
        self.window > 0 && self.output.len() < OUTPUT_BYTES
    }

    /// Sends as much of a stream's body as one frame and the windows take, and says whether that was the last of it.
    fn send_frame(&mut self, id: u32) -> bool {
        let has_room = self.has_room();
        let stream = self.streams.get_mut(&id).expect("only an open stream sends");
        let window = self.window.min(self.stream_window + stream.window_change);
        if !has_room || window <= 0 {
            return false;
        }
        let count = stream.unsent.len().min(PAYLOAD_BYTES_MAX).min(window as usize);
        let is_last = count == stream.unsent.len();
        frame::write(&mut self.output, frame::DATA, if is_last { END_STREAM } else { 0 }, id, &stream.unsent[..count]);
        stream.unsent.advance(count);
        stream.window_change -= count as i64;
        self.window -= count as i64;
        is_last
    }

    /// Forgets a stream whose response is whole, and returns its owner. A client that is still sending is told to stop.
    fn finish(&mut self, id: u32) -> Option<T> {
        let stream = self.remove(id)?;
        if !stream.has_ended {
            self.write_reset(id, Code::NoError);
        }
        stream.owner
    }
}
