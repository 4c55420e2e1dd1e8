//! Follows the frames that pass between a client and a protocol's library, which does not say what they make it hold.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The longest head of a frame, in WebSockets. HTTP/2's is shorter.
const HEAD_BYTES_MAX: usize = 14;

/// What is told of the frames that go one way.
pub(crate) trait Observer {
    /// No head is shorter, so this many of its bytes can be taken at once.
    const HEAD_BYTES_MIN: usize = 1;

    /// If these bytes are the whole head of a frame, takes note of it and gives the length of its payload.
    fn head(&mut self, bytes: &[u8]) -> Option<u64>;

    /// Takes a piece of a payload. Each frame has a last piece, which may be empty.
    fn payload(&mut self, _piece: &[u8], _is_last: bool) {}

    /// Whether the connection must end before the library sees what has just been read.
    fn is_too_costly(&self) -> bool {
        false
    }
}

/// Observes nothing: all that passes is one endless frame.
impl Observer for () {
    fn head(&mut self, _: &[u8]) -> Option<u64> {
        Some(u64::MAX)
    }
}

/// Finds the frames in the bytes that go one way, however those are cut.
#[derive(Default)]
pub(crate) struct Frames<O> {
    pub(crate) observer: O,
    head: [u8; HEAD_BYTES_MAX],
    head_bytes: usize,
    payload_left: u64,
}

impl<O: Observer> Frames<O> {
    /// The first frame comes after a preface of this length, which is given to the observer as a payload.
    pub(crate) fn after(preface_bytes: u64, observer: O) -> Self {
        Self { observer, head: [0; HEAD_BYTES_MAX], head_bytes: 0, payload_left: preface_bytes }
    }

    pub(crate) fn is_between_frames(&self) -> bool {
        self.head_bytes == 0 && self.payload_left == 0
    }

    pub(crate) fn follow(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.payload_left == 0 {
                let more;
                let wanted = O::HEAD_BYTES_MIN.saturating_sub(self.head_bytes).max(1);
                (more, bytes) = bytes.split_at(wanted.min(bytes.len()));
                self.head[self.head_bytes..][..more.len()].copy_from_slice(more);
                self.head_bytes += more.len();
                let Some(length) = self.observer.head(&self.head[..self.head_bytes]) else { continue };
                (self.head_bytes, self.payload_left) = (0, length);
            }
            let piece;
            (piece, bytes) = bytes.split_at(self.payload_left.min(bytes.len() as u64) as usize);
            self.payload_left -= piece.len() as u64;
            self.observer.payload(piece, self.payload_left == 0);
        }
    }
}

/// A stream whose frames are followed both ways.
pub(crate) struct Followed<'a, S, R, W> {
    pub(crate) stream: S,
    pub(crate) read: &'a RefCell<Frames<R>>,
    pub(crate) written: &'a RefCell<Frames<W>>,
}

impl<S: AsyncRead + Unpin, R: Observer, W> AsyncRead for Followed<'_, S, R, W> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let mut frames = self.read.borrow_mut();
        frames.follow(&buffer.filled()[before..]);
        if frames.observer.is_too_costly() {
            buffer.set_filled(before);
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, R, W: Observer> AsyncWrite for Followed<'_, S, R, W> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.written.borrow_mut().follow(&bytes[..count]);
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Collects frames whose heads have two bytes, of which the second is the length.
    #[derive(Default)]
    struct Payloads(Vec<u8>);

    impl Observer for Payloads {
        const HEAD_BYTES_MIN: usize = 2;

        fn head(&mut self, bytes: &[u8]) -> Option<u64> {
            bytes.get(1).map(|&length| length.into())
        }

        fn payload(&mut self, piece: &[u8], is_last: bool) {
            self.0.extend(piece.iter().chain(is_last.then_some(&b'|')));
        }
    }

    #[test]
    fn frames_are_found_wherever_the_bytes_are_cut() {
        let bytes = b"pre.\x03abc.\x00.\x01d.\x00";
        for size in 1..=bytes.len() {
            let mut frames = Frames::after(3, Payloads::default());
            bytes.chunks(size).for_each(|piece| frames.follow(piece));
            assert!(frames.is_between_frames() && frames.observer.0 == b"pre|abc||d||");
        }
    }
}
