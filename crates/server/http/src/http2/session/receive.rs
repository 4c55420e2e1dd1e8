//! What a session does with each frame that the client sends.

use super::{CLOSING_PING, Event, Phase, STREAMS_MAX, Session, Stream, WINDOW_BYTES};
use crate::http2::fields::{Fault, Fields};
use crate::http2::frame::{self, ACK, Code, END_HEADERS, END_STREAM, Frame, PREFACE, WINDOW_MAX};
use bytes::Bytes;

/// A block that is longer than any head may be is still read, for the table's sake, and gets a 431. Past this it is a flood.
const BLOCK_BYTES_MAX: usize = 64 << 10;
/// A SETTINGS can touch every stream, and a step can read a thousand. Clients send one or two.
const SETTINGS_IN_STEP_MAX: u32 = 8;

impl<T: Copy> Session<T> {
    /// Takes the next bytes of the connection, however they are cut.
    pub fn receive(&mut self, bytes: &[u8]) {
        if self.phase != Phase::Failed
            && let Err(code) = self.read_frames(bytes)
        {
            self.write_goaway(if let Phase::Closing(last) = self.phase { last } else { self.newest }, code);
            self.phase = Phase::Failed;
            let owners = self.take_owners();
            self.events.extend(owners.into_iter().map(Event::Closed));
        }
    }

    fn read_frames(&mut self, mut bytes: &[u8]) -> Result<(), Code> {
        let preface = take_up_to(&mut bytes, PREFACE.len() - self.preface_bytes);
        if !PREFACE[self.preface_bytes..].starts_with(preface) {
            return Err(Code::Protocol);
        }
        self.preface_bytes += preface.len();
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some(whole) = bytes.split_off(..frame::length(bytes)?)
            {
                self.read_frame(Frame::new(whole))?;
                continue;
            }
            let missing = frame::length(&self.partial)? - self.partial.len();
            self.partial.reserve_exact(missing);
            self.partial.extend_from_slice(take_up_to(&mut bytes, missing));
            if self.partial.len() == frame::length(&self.partial)? {
                let whole = std::mem::take(&mut self.partial);
                self.read_frame(Frame::new(&whole))?;
            }
        }
        Ok(())
    }

    fn read_frame(&mut self, frame: Frame) -> Result<(), Code> {
        let id = frame.stream;
        if let Some((stream, ends_stream, mut block)) = self.block.take() {
            if (frame.kind, id) != (frame::CONTINUATION, stream) {
                return Err(Code::Protocol);
            }
            if block.len() + frame.payload.len() > BLOCK_BYTES_MAX {
                return Err(Code::EnhanceYourCalm);
            }
            block.extend_from_slice(frame.payload);
            if frame.has(END_HEADERS) {
                return self.read_block(id, ends_stream, &block);
            }
            self.block = Some((stream, ends_stream, block));
            return Ok(());
        }
        // A client's streams are odd, and it uses them in order.
        let (is_clients, has_begun) = (id % 2 == 1, id % 2 == 1 && id <= self.newest);
        match frame.kind {
            frame::SETTINGS if id == 0 => self.read_settings(frame)?,
            _ if !self.has_settings => return Err(Code::Protocol),
            frame::HEADERS if is_clients && frame.has(END_HEADERS) => {
                self.read_block(id, frame.has(END_STREAM), frame.content()?)?;
            }
            frame::HEADERS if is_clients => self.block = Some((id, frame.has(END_STREAM), frame.content()?.to_vec())),
            frame::DATA if has_begun => self.read_data(frame)?,
            frame::RST_STREAM if has_begun => frame.fixed::<4>().map(|_| self.end(id))?,
            frame::WINDOW_UPDATE if id == 0 || has_begun => self.read_update(id, frame::number(frame.fixed()?))?,
            frame::PRIORITY if id != 0 => _ = frame.fixed::<5>()?,
            frame::PING if id == 0 => self.read_ping(frame.fixed()?, frame.has(ACK)),
            // It concerns only streams that the server has begun, and there are none.
            frame::GOAWAY if id == 0 => _ = frame.payload.first_chunk::<8>().ok_or(Code::FrameSize)?,
            frame::PUSH_PROMISE | frame::DATA..=frame::CONTINUATION => return Err(Code::Protocol),
            _ => {}
        }
        Ok(())
    }

    fn read_block(&mut self, id: u32, ends_stream: bool, block: &[u8]) -> Result<(), Code> {
        let mut fields = Fields::default();
        self.decoder.decode(block, |field| fields.add(field)).ok_or(Code::Compression)?;
        if id > self.newest {
            self.newest = id;
            self.open(id, ends_stream, fields);
            return Ok(());
        }
        match self.streams.get(&id) {
            Some(stream) if stream.has_ended => self.reset(id, Code::StreamClosed),
            Some(_) if ends_stream && fields.are_trailers() => self.add_to_body(id, &[], 0, true),
            Some(_) => self.reset(id, Code::Protocol),
            None if fields.has_pseudo_header() => return Err(Code::Protocol),
            // Trailers may have crossed our reset.
            None => {}
        }
        Ok(())
    }

    fn open(&mut self, id: u32, has_ended: bool, fields: Fields) {
        if matches!(self.phase, Phase::Closing(_)) || self.streams.len() >= STREAMS_MAX as usize {
            return self.write_reset(id, Code::RefusedStream);
        }
        let (length, body, unsent) = (fields.length, Vec::new(), Bytes::new());
        let stream = Stream { owner: None, body, received: 0, length, has_ended, taken: 0, window_change: 0, unsent };
        match fields.into_head() {
            Ok(head) if !has_ended || length.unwrap_or(0) == 0 => {
                self.streams.insert(id, stream);
                self.events.push_back(Event::Opened(id, head));
            }
            Ok(_) | Err(Fault::Malformed) => self.write_reset(id, Code::Protocol),
            Err(Fault::TooLarge) => {
                self.streams.insert(id, stream);
                self.respond(id, 431, |_| {}, Bytes::new());
            }
        }
    }

    /// Windows are opened again as soon as they are half used. A body is bounded by its limit, and charged as it comes.
    fn read_data(&mut self, frame: Frame) -> Result<(), Code> {
        let (content, size) = (frame.content()?, frame.payload.len() as u32);
        reopen_window(&mut self.taken, size, 0, &mut self.output);
        self.add_to_body(frame.stream, content, size, frame.has(END_STREAM));
        Ok(())
    }

    fn add_to_body(&mut self, id: u32, content: &[u8], size: u32, is_last: bool) {
        // A frame may have crossed our reset.
        let Some(stream) = self.streams.get_mut(&id) else { return };
        if std::mem::replace(&mut stream.has_ended, is_last) {
            return self.reset(id, Code::StreamClosed);
        }
        stream.received += content.len() as u64;
        if stream.length.is_some_and(|length| stream.received > length || is_last && stream.received < length) {
            return self.reset(id, Code::Protocol);
        }
        if !is_last {
            reopen_window(&mut stream.taken, size, id, &mut self.output);
        }
        // Once its response has begun, nobody wants the body, and its owner is charged for the response alone.
        if !stream.unsent.is_empty() {
            return;
        }
        if stream.is_too_large() {
            stream.body = Vec::new();
        } else {
            stream.body.extend_from_slice(content);
        }
        self.events.extend(stream.owner.map(|owner| Event::Grew(owner, stream.upload())));
    }

    fn read_update(&mut self, id: u32, increment: u32) -> Result<(), Code> {
        let check = |window: i64| match increment {
            0 => Err(Code::Protocol),
            _ if window + i64::from(increment) > WINDOW_MAX.into() => Err(Code::FlowControl),
            _ => Ok(i64::from(increment)),
        };
        if id == 0 {
            self.window += check(self.window)?;
        } else if let Some(stream) = self.streams.get_mut(&id) {
            match check(self.stream_window + stream.window_change) {
                Ok(increment) => {
                    stream.window_change += increment;
                    self.senders.extend((!stream.unsent.is_empty()).then_some(id));
                }
                Err(code) => self.reset(id, code),
            }
        }
        Ok(())
    }

    fn read_settings(&mut self, frame: Frame) -> Result<(), Code> {
        let (settings, []) = frame.payload.as_chunks::<6>() else { return Err(Code::FrameSize) };
        if frame.has(ACK) {
            return frame.fixed::<0>().map(drop);
        }
        self.settings_in_step += 1;
        if self.settings_in_step > SETTINGS_IN_STEP_MAX {
            return Err(Code::EnhanceYourCalm);
        }
        let window_before = self.stream_window;
        for &[high, low, ref value @ ..] in settings {
            match (u16::from_be_bytes([high, low]), u32::from_be_bytes(*value)) {
                (frame::HEADER_TABLE_SIZE, bytes) => self.encoder.limit_table(bytes as usize),
                (frame::INITIAL_WINDOW_SIZE, bytes @ ..=WINDOW_MAX) => self.stream_window = bytes.into(),
                (frame::INITIAL_WINDOW_SIZE, _) => return Err(Code::FlowControl),
                (frame::ENABLE_PUSH, 2..) | (frame::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(Code::Protocol);
                }
                _ => {}
            }
        }
        if self.stream_window > window_before {
            self.senders = self.streams.iter().filter(|(_, it)| !it.unsent.is_empty()).map(|(id, _)| *id).collect();
        }
        self.has_settings = true;
        frame::write(&mut self.output, frame::SETTINGS, ACK, 0, &[]);
        Ok(())
    }

    fn read_ping(&mut self, payload: [u8; 8], is_answer: bool) {
        if !is_answer {
            frame::write(&mut self.output, frame::PING, ACK, 0, &payload);
        } else if self.phase == Phase::Warned && payload == CLOSING_PING {
            self.phase = Phase::Closing(self.newest);
            self.write_goaway(self.newest, Code::NoError);
        }
    }
}

fn take_up_to<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let taken;
    (taken, *bytes) = bytes.split_at(count.min(bytes.len()));
    taken
}

/// Counts a frame against a window of the client's, and opens that again if half of it is used.
fn reopen_window(taken: &mut u32, size: u32, stream: u32, output: &mut Vec<u8>) {
    *taken += size;
    if *taken >= WINDOW_BYTES / 2 {
        frame::write(output, frame::WINDOW_UPDATE, 0, stream, &std::mem::take(taken).to_be_bytes());
    }
}
