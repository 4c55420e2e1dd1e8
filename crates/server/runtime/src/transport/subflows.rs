//! The TCP connections of one link, which are its subflows, as in multipath TCP.
//!
//! TCP takes each lost packet for congestion. With 2% lost and 60 ms of distance a connection carries about 200 KB a
//! second, and the log needs many times that. BBR does not, and a distant link asks for it. But most hosts have not
//! loaded it, and an unprivileged process cannot. So a distant link that falls behind gets more connections.
//! Any other has one. See `journal/lossy-links.md`.

use super::distance::Distance;
use super::handshake::Session;
use super::pieces::{self, Order, Partial, Signal};
use super::{LinkError, Transport};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncBufRead, AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::time::Instant;

/// They carry about 10 MB a second at that loss and distance.
pub(super) const COUNT_MAX: usize = 64;
/// A link that is behind asks for this many times the subflows that it has.
const GROWTH: usize = 6;
/// In bytes a second. Subflows that carry less than this each share a narrow line, and more would only crowd it.
const RATE_MIN: f64 = 40e3;
/// What the kernel holds for one subflow cannot move to another, and all that follows waits for it. So this little may be
/// unsent on a distant link, and one piece once it has several subflows.
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// As a limit of unsent bytes, this stands for the system's own.
const UNSENT_BYTES_USUAL: u32 = 0;
/// Three packets.
const PIECE_BYTES: usize = 4000;
/// On a link's only subflow each piece is a system call and ends a packet, so it is nearly as long as TLS will take.
const LONE_PIECE_BYTES: usize = pieces::BYTES_MAX / 8 * 7;

pub(super) struct Subflows {
    subflows: Vec<Subflow>,
    pub distance: Distance,
    /// The number of the next piece to send.
    number: u32,
    pub order: Order,
}

struct Subflow {
    session: Session,
    partial: Partial,
    /// Whether TLS has passed all that it was given to the kernel.
    is_flushed: bool,
}

impl Subflows {
    pub fn new(first: Session) -> io::Result<Self> {
        let distance = Distance::new(first.handshake_time);
        let first = Subflow::new(first);
        if distance.is_distant() {
            first.tune(UNSENT_BYTES_MAX)?;
        }
        Ok(Self { subflows: vec![first], distance, number: 0, order: Order::default() })
    }

    pub fn count(&self) -> usize {
        self.subflows.len()
    }

    /// How many it should have if it is behind.
    pub fn count_wanted(&self) -> usize {
        (GROWTH * self.count()).min(COUNT_MAX)
    }

    /// Whether more would help a link that is behind while it sends so many bytes a second.
    pub fn would_gain(&self, rate: f64) -> bool {
        self.distance.is_distant() && self.count() < COUNT_MAX && rate >= RATE_MIN * self.count() as f64
    }

    pub fn add(&mut self, session: Session) -> io::Result<()> {
        self.subflows.push(Subflow::new(session));
        if !self.distance.is_distant() {
            return Ok(());
        }
        let ends = [&self.subflows[0], &self.subflows[self.count() - 1]];
        ends.iter().try_for_each(|subflow| subflow.tune(PIECE_BYTES as u32))
    }

    /// Takes in the echo of a probe. A link that proves near sends on its first subflow alone from then on.
    pub fn note_echo(&mut self) -> io::Result<()> {
        if self.distance.note_echo(Instant::now()) { self.subflows[0].tune(UNSENT_BYTES_USUAL) } else { Ok(()) }
    }

    pub fn check(&mut self, transport: &Transport) -> Result<(), LinkError> {
        self.subflows.iter_mut().try_for_each(|subflow| subflow.session.trust.check(transport))
    }

    /// Sends some of the bytes as a piece, on the first subflow that is free, and returns how many. There must be at least one.
    pub fn poll_send(&mut self, bytes: &[u8], cx: &mut Context) -> Poll<Result<usize, LinkError>> {
        let piece = &bytes[..bytes.len().min(if self.is_alone() { LONE_PIECE_BYTES } else { PIECE_BYTES })];
        ready!(self.poll_piece(self.number, piece, cx))?;
        self.number = self.number.wrapping_add(1);
        Poll::Ready(Ok(piece.len()))
    }

    pub fn poll_signal(&mut self, signal: Signal, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        self.poll_piece(signal as u32, &[], cx)
    }

    /// Whether it sends on one subflow.
    fn is_alone(&self) -> bool {
        self.count() == 1 || !self.distance.is_distant()
    }

    fn poll_piece(&mut self, number: u32, piece: &[u8], cx: &mut Context) -> Poll<Result<(), LinkError>> {
        let (is_alone, count) = (self.is_alone(), self.count());
        for subflow in &mut self.subflows[..if is_alone { 1 } else { count }] {
            if subflow.poll_flush(cx)?.is_ready() && (is_alone || subflow.poll_sent(cx)?.is_ready()) {
                let header = pieces::header(number, piece.len());
                let parts = [IoSlice::new(&header), IoSlice::new(piece)];
                // TLS has room for 64 KiB once it is flushed, so it takes the whole piece whatever the socket does.
                let taken = Pin::new(&mut subflow.session.stream).poll_write_vectored(cx, &parts)?;
                if taken != Poll::Ready(header.len() + piece.len()) {
                    return Poll::Ready(Err(LinkError::Closed));
                }
                subflow.is_flushed = false;
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }

    /// Is ready once the kernel has every piece.
    pub fn poll_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut is_flushed = true;
        for subflow in &mut self.subflows {
            is_flushed &= subflow.poll_flush(cx)?.is_ready();
        }
        if is_flushed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Reads from one subflow, adds to `ordered` all whose turn has come, and returns how many bytes it read.
    pub fn poll_read(
        &mut self,
        index: usize,
        ordered: &mut Vec<u8>,
        cx: &mut Context,
    ) -> Poll<Result<usize, LinkError>> {
        let Subflow { session, partial, .. } = &mut self.subflows[index];
        let bytes = ready!(Pin::new(&mut session.stream).poll_fill_buf(cx))?;
        let count = bytes.len();
        self.order.take(partial, bytes, ordered)?;
        Pin::new(&mut session.stream).consume(count);
        Poll::Ready(if count == 0 { Err(LinkError::Closed) } else { Ok(count) })
    }
}

impl Subflow {
    fn new(session: Session) -> Self {
        Self { session, partial: Partial::default(), is_flushed: true }
    }

    fn socket(&self) -> &TcpStream {
        self.session.socket()
    }

    /// Asks for BBR, which the host may not allow, and limits what the kernel holds unsent.
    #[cfg(target_os = "linux")]
    fn tune(&self, unsent_bytes_max: u32) -> io::Result<()> {
        let socket = socket2::SockRef::from(self.socket());
        _ = socket.set_tcp_congestion(b"bbr");
        socket.set_tcp_notsent_lowat(unsent_bytes_max)
    }

    #[cfg(not(target_os = "linux"))]
    fn tune(&self, _: u32) -> io::Result<()> {
        Ok(())
    }

    fn poll_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if !self.is_flushed {
            ready!(Pin::new(&mut self.session.stream).poll_flush(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    /// Is ready once the kernel has sent nearly all that it has. A write would succeed long before, so it has to be asked.
    fn poll_sent(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        let socket = self.socket();
        let ask = || match rustix::event::poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default()))?
        {
            0 => Err(io::ErrorKind::WouldBlock.into()),
            _ => Ok(()),
        };
        loop {
            ready!(socket.poll_write_ready(cx))?;
            match socket.try_io(Interest::WRITABLE, ask) {
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {}
                result => return Poll::Ready(result),
            }
        }
    }
}
