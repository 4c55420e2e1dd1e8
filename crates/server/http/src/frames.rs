//! Follows the frames that a client sends to the WebSocket library, which does not say what they make it hold.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The longest head of a frame.
const HEAD_BYTES_MAX: usize = 14;

/// What is told of the frames.
pub(crate) trait Observer {
    /// If these bytes are the whole head of a frame, takes note of it and gives the length of its payload.
    fn head(&mut self, bytes: &[u8]) -> Option<u64>;
}

/// Finds the frames in a client's bytes, however those are cut.
#[derive(Default)]
pub(crate) struct Frames<O> {
    pub(crate) observer: O,
    head: [u8; HEAD_BYTES_MAX],
    head_bytes: usize,
    payload_left: u64,
}

impl<O: Observer> Frames<O> {
    pub(crate) fn is_between_frames(&self) -> bool {
        self.head_bytes == 0 && self.payload_left == 0
    }

    pub(crate) fn follow(&mut self, mut bytes: &[u8]) {
        while let Some((&first, rest)) = bytes.split_first() {
            if self.payload_left == 0 {
                (self.head[self.head_bytes], bytes) = (first, rest);
                self.head_bytes += 1;
                let Some(length) = self.observer.head(&self.head[..self.head_bytes]) else { continue };
                (self.head_bytes, self.payload_left) = (0, length);
            }
            let skipped = self.payload_left.min(bytes.len() as u64);
            (bytes, self.payload_left) = (&bytes[skipped as usize..], self.payload_left - skipped);
        }
    }
}

/// A stream whose frames are followed as they are read.
pub(crate) struct Followed<'a, S, O> {
    pub(crate) stream: S,
    pub(crate) read: &'a RefCell<Frames<O>>,
}

impl<S: AsyncRead + Unpin, O: Observer> AsyncRead for Followed<'_, S, O> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.read.borrow_mut().follow(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, O> AsyncWrite for Followed<'_, S, O> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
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

    /// Collects the lengths of frames whose heads have two bytes, of which the second is the length.
    #[derive(Default)]
    struct Lengths(Vec<u8>);

    impl Observer for Lengths {
        fn head(&mut self, bytes: &[u8]) -> Option<u64> {
            bytes.get(1).inspect(|&&length| self.0.push(length)).map(|&length| length.into())
        }
    }

    #[test]
    fn frames_are_found_wherever_the_bytes_are_cut() {
        let bytes = b".\x03abc.\x00.\x01d.\x00";
        for size in 1..=bytes.len() {
            let mut frames = Frames::<Lengths>::default();
            bytes.chunks(size).for_each(|piece| frames.follow(piece));
            assert!(frames.is_between_frames() && frames.observer.0 == [3, 0, 1, 0]);
        }
    }
}
