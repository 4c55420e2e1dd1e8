//! The stream under the HTTP/1.1 library, which the connection can use beside it.

use crate::connection::Stream;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const READ_BYTES: usize = 2048;
/// The most that is kept in order to learn whether a client is still there. TCP tells of a close only after all that
/// was sent before it.
const AHEAD_BYTES_MAX: usize = 128 << 10;

/// A stream with some bytes put back. Clones share it.
#[derive(Clone)]
pub(crate) struct Rewind(Rc<RefCell<Shared>>);

struct Shared {
    unread: VecDeque<u8>,
    stream: Box<dyn Stream>,
}

impl Rewind {
    pub(crate) fn new(stream: Box<dyn Stream>) -> Self {
        Self(Rc::new(RefCell::new(Shared { unread: VecDeque::new(), stream })))
    }

    pub(crate) fn put_back(&self, bytes: &[u8]) {
        let unread = &mut self.0.borrow_mut().unread;
        unread.extend(bytes);
        unread.rotate_right(bytes.len());
    }

    /// The memory of what has yet to be read.
    pub(crate) fn unread_bytes(&self) -> usize {
        self.0.borrow().unread.capacity()
    }

    /// Waits until there is something to read, or there never will be.
    pub(crate) fn poll_readable(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        let shared = &mut *self.0.borrow_mut();
        if shared.unread.is_empty() { shared.poll_ahead(cx).map_ok(drop) } else { Poll::Ready(Ok(())) }
    }

    /// Waits until the client has gone. What it sends meanwhile is kept.
    pub(crate) fn poll_gone(&self, cx: &mut Context) -> Poll<()> {
        let shared = &mut *self.0.borrow_mut();
        while shared.unread.len() < AHEAD_BYTES_MAX {
            if ready!(shared.poll_ahead(cx)).unwrap_or(0) == 0 {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// Waits until the client has gone. What it sends meanwhile is dropped.
    pub(crate) fn poll_drain(&self, cx: &mut Context) -> Poll<()> {
        let shared = &mut *self.0.borrow_mut();
        loop {
            shared.unread = VecDeque::new();
            if ready!(shared.poll_ahead(cx)).unwrap_or(0) == 0 {
                return Poll::Ready(());
            }
        }
    }
}

impl Shared {
    fn poll_ahead(&mut self, cx: &mut Context) -> Poll<io::Result<usize>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
        self.unread.extend(buffer.filled());
        Poll::Ready(Ok(buffer.filled().len()))
    }
}

impl AsyncRead for Rewind {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Shared { unread, stream } = &mut *self.0.borrow_mut();
        if unread.is_empty() {
            return Pin::new(stream).poll_read(cx, buffer);
        }
        let (first, _) = unread.as_slices();
        let length = first.len().min(buffer.remaining());
        buffer.put_slice(&first[..length]);
        unread.drain(..length);
        if unread.is_empty() {
            *unread = VecDeque::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Rewind {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0.borrow_mut().stream).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.borrow_mut().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.borrow_mut().stream).poll_shutdown(cx)
    }
}
