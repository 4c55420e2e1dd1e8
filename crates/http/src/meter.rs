//! Estimates the buffers that the TLS, HTTP and WebSocket libraries keep for one connection.
//!
//! The libraries do not say how large their buffers are, and never shrink them. But a buffer grows only with what passes
//! through the socket: the most that was read before it made a whole request, and the most that waited to be written.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The buffers of each direction begin at twice this size, and their own limits keep them within three times the next.
const PASSED_BYTES_MIN: usize = 4 << 10;
const PASSED_BYTES_MAX: usize = 136 << 10;

/// A connection reads no more in one step once it has this much, so that it is charged before it has taken long.
const STEP_BYTES_MAX: usize = 16 << 10;

/// The readings for one socket. They are atomic only because the HTTP library wants a socket to be `Send`.
#[derive(Default)]
pub(crate) struct Meter {
    /// What has been read since the last whole request or message.
    unfinished: AtomicUsize,
    read_in_step: AtomicUsize,
    read_max: AtomicUsize,
    written_max: AtomicUsize,
}

impl Meter {
    pub(crate) fn begin_step(&self) {
        self.read_in_step.store(0, Relaxed);
    }

    pub(crate) fn unfinished_bytes(&self) -> usize {
        self.unfinished.load(Relaxed)
    }

    pub(crate) fn note_whole_request(&self) {
        self.unfinished.store(0, Relaxed);
    }

    /// A buffer has grown to its limit without the bytes to show for it.
    pub(crate) fn assume_longest_message(&self) {
        raise(&self.read_max, PASSED_BYTES_MAX);
    }

    /// A buffer grows by doubling, and the allocator keeps the smaller ones for a while.
    pub(crate) fn buffer_bytes(&self) -> usize {
        let buffer = |passed: &AtomicUsize| {
            3 * passed.load(Relaxed).clamp(PASSED_BYTES_MIN, PASSED_BYTES_MAX) - PASSED_BYTES_MIN
        };
        buffer(&self.read_max) + buffer(&self.written_max)
    }
}

fn raise(reading: &AtomicUsize, bytes: usize) {
    reading.store(reading.load(Relaxed).max(bytes), Relaxed);
}

/// A socket with a meter. It reads nothing while its client takes no more, since each request adds to what waits.
pub(crate) struct Metered {
    socket: TcpStream,
    meter: Arc<Meter>,
    is_blocked: bool,
}

impl Metered {
    pub(crate) fn new(socket: TcpStream, meter: Arc<Meter>) -> Self {
        Self { socket, meter, is_blocked: false }
    }

    fn note_write(&mut self, offered: usize, is_blocked: bool) {
        raise(&self.meter.written_max, if is_blocked { PASSED_BYTES_MAX } else { offered });
        self.is_blocked = is_blocked;
    }
}

impl AsyncRead for Metered {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.is_blocked {
            ready!(self.socket.poll_write_ready(cx))?;
        }
        let (before, read_in_step) = (buffer.filled().len(), self.meter.read_in_step.load(Relaxed));
        if read_in_step >= STEP_BYTES_MAX {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.meter.read_in_step.store(read_in_step + bytes, Relaxed);
        let unfinished = self.meter.unfinished.load(Relaxed).saturating_add(bytes);
        self.meter.unfinished.store(unfinished, Relaxed);
        raise(&self.meter.read_max, unfinished);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(cx, bytes);
        self.note_write(bytes.len(), written.is_pending());
        written
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(cx, parts);
        self.note_write(parts.iter().map(|part| part.len()).sum(), written.is_pending());
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
