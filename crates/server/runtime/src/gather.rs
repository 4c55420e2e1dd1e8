//! Makes an HTTP/2 connection work in steps: a bounded read, and then one write.
//!
//! The HTTP/2 library flushes after every body longer than a few hundred bytes, which is a system call for each
//! payment. Here its flushes do nothing, and [`Gather::poll_send`] is called once the library has no more to say.
//! It also reads for as long as there is anything to read, which from a busy proxy is thousands of requests.

use crate::{Pace, Spare};
use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A write costs a packet and its acknowledgement. This is three TLS records, and the TLS library takes under four at once.
const BUFFER_BYTES: usize = 48 << 10;
/// A step reads no more once it has this much.
const STEP_BYTES: usize = 16 << 10;

thread_local!(static SPARE: Spare<BUFFER_BYTES> = Spare::default());

/// A stream whose writes wait in a buffer. Clones share it.
pub struct Gather<S>(Rc<RefCell<Shared<S>>>);

struct Shared<S> {
    stream: S,
    /// It is freed whenever it has been sent, so an idle connection has none.
    unsent: Vec<u8>,
    pace: Pace,
    step_bytes: usize,
}

impl<S> Clone for Gather<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> Gather<S> {
    /// `pace` is that of the socket under `stream`. A full buffer is written without waiting for it.
    pub fn new(stream: S, pace: Pace) -> Self {
        Self(Rc::new(RefCell::new(Shared { stream, unsent: Vec::new(), pace, step_bytes: 0 })))
    }

    /// Ends a step, and sends what has been written. The writer's task must call this before it sleeps.
    pub fn poll_send(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        let shared = &mut *self.0.borrow_mut();
        shared.step_bytes = 0;
        if !shared.unsent.is_empty() {
            ready!(shared.pace.poll_write(1, cx));
        }
        ready!(shared.poll_unsent(cx))?;
        Pin::new(&mut shared.stream).poll_flush(cx)
    }
}

impl<S: AsyncWrite + Unpin> Shared<S> {
    fn poll_unsent(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(cx, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => _ = self.unsent.drain(..sent),
            }
        }
        SPARE.with(|spare| spare.give(std::mem::take(&mut self.unsent)));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Gather<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (shared, before) = (&mut *self.0.borrow_mut(), buffer.filled().len());
        if shared.step_bytes >= STEP_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let read = Pin::new(&mut shared.stream).poll_read(cx, buffer);
        shared.step_bytes += buffer.filled().len() - before;
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gather<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let shared = &mut *self.0.borrow_mut();
        if shared.unsent.len() + bytes.len() > BUFFER_BYTES {
            ready!(shared.poll_unsent(cx))?;
        }
        if shared.unsent.capacity() == 0 {
            shared.unsent = SPARE.with(Spare::take);
        }
        shared.unsent.reserve(BUFFER_BYTES.saturating_sub(shared.unsent.len()));
        shared.unsent.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Sends what has been written first.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let shared = &mut *self.0.borrow_mut();
        ready!(shared.poll_unsent(cx))?;
        Pin::new(&mut shared.stream).poll_shutdown(cx)
    }
}
