//! The TCP connections of one link, which are its strands.
//!
//! TCP takes each lost packet for congestion. With 2% lost and 60 ms of distance a connection carries about 200 KB a
//! second, and the log needs many times that. BBR does not, and a distant link asks for it. But most hosts have not
//! loaded it, and an unprivileged process cannot. So a distant link that falls behind gets more connections.
//! Any other has one.
//!
//! A link waits for its slowest strand, and among many, one has always lost a packet twice and is waiting for a long time-out.
//! So a piece that is overdue is asked for again, and comes on another. See `journal/lossy-links.md`.

use super::handshake::Session;
use super::pieces::{self, Kept, Order, Partial, Request};
use super::{LinkError, Transport};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncBufRead, AsyncWrite, Interest};
use tokio::net::TcpStream;
use tokio::time::{Interval, MissedTickBehavior};

/// They carry about 10 MB a second at that loss and distance.
pub(super) const COUNT_MAX: usize = 64;
/// A link that is behind asks for this many times the strands that it has.
const GROWTH: usize = 6;
/// A link is distant if its handshake, of two round trips, took this long. On a nearer one TCP soon makes up for a loss.
const HANDSHAKE_DISTANT: Duration = Duration::from_millis(10);
/// Bounds on the round trip that a handshake shows.
const ROUND: Range<Duration> = Duration::from_millis(10)..Duration::from_millis(150);
/// In bytes a second. Strands that carry less than this each share a narrow line, and more would only crowd it.
const RATE_MIN: f64 = 40e3;
/// What the kernel holds for one strand cannot move to another, and all that follows waits for it. So this little may be
/// unsent on a distant link, and one piece once it has several strands.
const UNSENT_BYTES_MAX: u32 = 32 << 10;
/// Beyond this many, requests and repeated pieces are dropped. TCP still brings the originals.
const URGENT_MAX: usize = 512;
/// Three packets.
const PIECE_BYTES: usize = 4000;

pub(super) struct Strands {
    strands: Vec<Strand>,
    is_distant: bool,
    /// The number of the next piece to send.
    number: u32,
    /// The strand that took the last piece.
    last: usize,
    kept: Kept,
    /// Requests and repeated pieces, which go first.
    urgent: VecDeque<Vec<u8>>,
    pub order: Order,
    /// While the order has a gap, it ticks once in each round trip.
    rounds: Interval,
}

struct Strand {
    session: Session,
    partial: Partial,
    /// Whether TLS has passed all that it was given to the kernel.
    is_flushed: bool,
}

impl Strands {
    pub fn new(first: Session) -> io::Result<Self> {
        let is_distant = first.handshake_time >= HANDSHAKE_DISTANT;
        let mut rounds = tokio::time::interval((first.handshake_time / 2).clamp(ROUND.start, ROUND.end));
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let first = Strand::new(first);
        if is_distant {
            first.tune(UNSENT_BYTES_MAX)?;
        }
        let (number, last, kept, urgent, order) = Default::default();
        Ok(Self { strands: vec![first], is_distant, number, last, kept, urgent, order, rounds })
    }

    pub fn count(&self) -> usize {
        self.strands.len()
    }

    /// How many it should have if it is behind.
    pub fn count_wanted(&self) -> usize {
        (GROWTH * self.count()).min(COUNT_MAX)
    }

    /// Whether more would help a link that is behind while it sends so many bytes a second.
    pub fn would_gain(&self, rate: f64) -> bool {
        self.is_distant && self.count() < COUNT_MAX && rate >= RATE_MIN * self.count() as f64
    }

    pub fn add(&mut self, session: Session) -> io::Result<()> {
        self.strands.push(Strand::new(session));
        let ends = [&self.strands[0], &self.strands[self.count() - 1]];
        ends.iter().try_for_each(|strand| strand.tune(PIECE_BYTES as u32))
    }

    pub fn check(&mut self, transport: &Transport) -> Result<(), LinkError> {
        self.strands.iter_mut().try_for_each(|strand| strand.session.trust.check(transport))
    }

    /// Has a request go ahead of the next piece.
    pub fn request(&mut self, request: Request) {
        self.urgent.extend((self.urgent.len() < URGENT_MAX).then(|| request.header().into()));
    }

    /// Asks for the pieces that are overdue, and meets the other end's requests for such. Returns whether it wants more strands.
    pub fn exchange_requests(&mut self, cx: &mut Context) -> bool {
        let (requests, waiting) = (std::mem::take(&mut self.order.requests), self.urgent.len());
        while self.order.has_gap() && self.rounds.poll_tick(cx).is_ready() {
            Vec::from_iter(self.order.overdue()).into_iter().for_each(|number| self.request(Request::Piece(number)));
        }
        for request in requests.iter().take(URGENT_MAX - self.urgent.len()) {
            if let Request::Piece(number) = *request {
                self.urgent.extend(self.kept.get(self.number.wrapping_sub(number).wrapping_sub(1)).cloned());
            }
        }
        if self.urgent.len() > waiting {
            cx.waker().wake_by_ref();
        }
        requests.contains(&Request::Strands)
    }

    /// Is ready once all requests and repeated pieces have gone.
    pub fn poll_urgent(&mut self, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        while let Some(bytes) = self.urgent.pop_front() {
            if self.poll_write([&bytes, &[]], cx)?.is_pending() {
                self.urgent.push_front(bytes);
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Sends some of the bytes as a piece, and returns how many.
    pub fn poll_send(&mut self, bytes: &[u8], cx: &mut Context) -> Poll<Result<usize, LinkError>> {
        let is_alone = self.count() == 1;
        let piece = &bytes[..bytes.len().min(if is_alone { pieces::BYTES_MAX / 2 } else { PIECE_BYTES })];
        let parts = [&pieces::header(self.number, piece.len()), piece];
        ready!(self.poll_write(parts, cx))?;
        self.number = self.number.wrapping_add(1);
        if !is_alone {
            self.kept.push(parts.concat());
        }
        Poll::Ready(Ok(piece.len()))
    }

    /// Writes on the next strand that is free. They take turns, so that a lost packet holds up little else.
    fn poll_write(&mut self, parts: [&[u8]; 2], cx: &mut Context) -> Poll<Result<(), LinkError>> {
        let (count, last) = (self.count(), self.last);
        for index in (1..=count).map(|step| (last + step) % count) {
            let strand = &mut self.strands[index];
            if strand.poll_flush(cx)?.is_ready() && (count == 1 || strand.poll_sent(cx)?.is_ready()) {
                // TLS has room for 64 KiB once it is flushed, so it takes the whole piece whatever the socket does.
                let taken = Pin::new(&mut strand.session.stream).poll_write_vectored(cx, &parts.map(IoSlice::new))?;
                if taken != Poll::Ready(parts[0].len() + parts[1].len()) {
                    return Poll::Ready(Err(LinkError::Closed));
                }
                (strand.is_flushed, self.last) = (false, index);
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Pending
    }

    /// Is ready once the kernel has every piece.
    pub fn poll_flush(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut is_flushed = true;
        for strand in &mut self.strands {
            is_flushed &= strand.poll_flush(cx)?.is_ready();
        }
        if is_flushed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Reads from one strand, adds to `ordered` all whose turn has come, and returns how many bytes it read.
    pub fn poll_read(
        &mut self,
        index: usize,
        ordered: &mut Vec<u8>,
        cx: &mut Context,
    ) -> Poll<Result<usize, LinkError>> {
        let Strand { session, partial, .. } = &mut self.strands[index];
        let bytes = ready!(Pin::new(&mut session.stream).poll_fill_buf(cx))?;
        let count = bytes.len();
        self.order.take(partial, bytes, ordered)?;
        Pin::new(&mut session.stream).consume(count);
        Poll::Ready(if count == 0 { Err(LinkError::Closed) } else { Ok(count) })
    }
}

impl Strand {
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
