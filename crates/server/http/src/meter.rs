//! Estimates the buffers that the TLS, HTTP/2 and WebSocket libraries keep for one connection.
//!
//! The libraries do not say how large their buffers are, and most never shrink them. But a buffer grows only with what passes
//! through the socket: the most that was read before it made a whole request, and the most that waited to be written.

use crate::poller::Socket;
use crate::tasks::Tasks;
use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The buffers that a connection begins with are enough for this much each way. Their limits keep them within the next.
const PASSED_BYTES_MIN: usize = 4 << 10;
const PASSED_BYTES_MAX: usize = 136 << 10;
/// A step ends once it has read this much, so that no client keeps the thread for long.
const STEP_BYTES_MAX: usize = 16 << 10;
/// A request for another hello is shorter than this, and any reply that holds a certificate is longer.
const CERTIFICATE_BYTES_MIN: usize = 256;

/// The readings for one socket.
#[derive(Default)]
pub(crate) struct Meter {
    /// What has been read since the last whole request or message.
    unfinished: usize,
    read_in_step: usize,
    read_max: usize,
    written_max: usize,
    /// Whether the client has stopped taking what is written.
    pub(crate) is_blocked: bool,
    /// Whether this step is only for writing. What there is to read waits for its turn in line.
    pub(crate) only_writes: bool,
    /// Whether the socket will still be read after our side of it has been shut.
    pub(crate) lingers: bool,
    /// A stream has none.
    pub(crate) socket: Option<Socket>,
}

impl Meter {
    pub(crate) fn socket(&mut self) -> &mut Socket {
        self.socket.as_mut().expect("a connection has its socket from its first step")
    }

    /// Returns what was read in the step.
    pub(crate) fn end_step(&mut self) -> usize {
        std::mem::take(&mut self.read_in_step)
    }

    pub(crate) fn note_whole_request(&mut self) {
        self.unfinished = 0;
    }

    pub(crate) fn has_unfinished(&self) -> bool {
        self.unfinished > 0
    }

    /// The TLS library frees what it wrote during the handshake.
    pub(crate) fn note_handshake_done(&mut self) {
        (self.unfinished, self.written_max) = (0, 0);
    }

    pub(crate) fn has_sent_certificate(&self) -> bool {
        self.written_max >= CERTIFICATE_BYTES_MIN
    }

    /// A library has made room for a message of this length, which may never come.
    pub(crate) fn note_promised(&mut self, bytes: usize) {
        self.read_max = self.read_max.max(bytes);
    }

    /// An HTTP/1.1 request has ended, and only a buffer of this size is left.
    pub(crate) fn note_buffers_freed(&mut self, unread: usize) {
        (self.read_max, self.written_max) = (unread, 0);
    }

    /// How far the buffers have grown. Each grows by doubling, and the allocator keeps the smaller ones for a while.
    pub(crate) fn buffer_bytes(&self) -> usize {
        let growth = |passed: usize| 3 * (passed.clamp(PASSED_BYTES_MIN, PASSED_BYTES_MAX) - PASSED_BYTES_MIN);
        growth(self.read_max) + growth(self.written_max)
    }
}

/// The socket of the task that is taking a step, whose meter it keeps. It reads nothing while its client takes no more, since
/// each request adds to what waits.
pub(crate) struct Metered(pub(crate) Rc<Tasks>);

impl Metered {
    fn poll_send(
        &self,
        offered: usize,
        write: impl FnOnce(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        self.0.own(|account| {
            let meter = &mut account.meter;
            let written = meter.socket().poll_write(write);
            meter.is_blocked = written.is_pending();
            meter.written_max = meter.written_max.max(if meter.is_blocked { PASSED_BYTES_MAX } else { offered });
            written
        })
    }
}

impl AsyncRead for Metered {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.0.own(|account| {
            // The step that finds a head to be long was not meant for one.
            let enough = if account.has_long_head() { 1 } else { STEP_BYTES_MAX };
            let meter = &mut account.meter;
            if meter.is_blocked {
                ready!(meter.socket().poll_writable());
            }
            ready!(meter.socket().poll_readable());
            if meter.only_writes || meter.read_in_step >= enough {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            let bytes = ready!(read_into(meter.socket(), buffer))?;
            meter.read_in_step += bytes;
            meter.unfinished = meter.unfinished.saturating_add(bytes);
            meter.read_max = meter.read_max.max(meter.unfinished);
            Poll::Ready(Ok(()))
        })
    }
}

/// A copy costs less than to zero the whole buffer, which safe code would have to do first.
#[inline(never)]
fn read_into(socket: &mut Socket, buffer: &mut ReadBuf) -> Poll<io::Result<usize>> {
    let mut space = [MaybeUninit::uninit(); STEP_BYTES_MAX];
    let bytes = ready!(socket.poll_read(&mut space[..buffer.remaining().min(STEP_BYTES_MAX)]))?;
    buffer.put_slice(bytes);
    Poll::Ready(Ok(bytes.len()))
}

impl AsyncWrite for Metered {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_send(bytes.len(), |mut stream| stream.write(bytes))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, _: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.poll_send(parts.iter().map(|part| part.len()).sum(), |mut stream| stream.write_vectored(parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// Unless a body has yet to be drained, the socket is closed next, which does the same and saves a system call.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        let shut =
            |meter: &mut Meter| if meter.lingers { meter.socket().stream.shutdown(Shutdown::Write) } else { Ok(()) };
        Poll::Ready(self.0.own(|account| shut(&mut account.meter)))
    }
}
