//! Moves frames over one connection until it dies.
//!
//! TCP can take minutes to give up on a path, and after a long cut it waits seconds before trying it again. So whoever
//! receives data says something within a tick, and whoever sends data and hears nothing for a second hangs up.

use super::handshake::{Session, Stream};
use super::{Arrival, Link, LinkError, Transport, frame};
use crate::pace::{Activity, Pace};
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tallow_protocol::Peer;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio::time::MissedTickBehavior;

const TICK: Duration = Duration::from_millis(200);
/// Counting ticks, not time, keeps a node that was paused from blaming its peers.
const SILENT_TICKS_MAX: u32 = 5;
/// How much one connection reads before the driver and the other connections get their turn.
const READ_BYTES_MAX: usize = 512 << 10;
/// Buffers that a burst has grown past this are given back when the link is idle.
const IDLE_CAPACITY_MAX: usize = 256 << 10;

/// Serves the link until the connection ends, and says why it did.
pub(super) async fn serve(transport: &Transport, peer: Peer, link: &Link, session: Session) -> LinkError {
    let mut connection = Connection {
        transport,
        peer,
        link,
        pace: Pace::of(session.stream.get_ref().0.get_ref()),
        activity: Activity::default(),
        session,
        incoming: Vec::new(),
        outgoing: Vec::new(),
        written: 0,
        owes_answer: false,
        silent_ticks: None,
    };
    // All of a driver's connections tick together, which wakes its thread once.
    let mut ticks = tokio::time::interval_at(transport.started, TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut queued = pin!(link.queued.notified());
    link.is_connected.set(true);
    let Err::<Infallible, _>(error) = poll_fn(|cx| {
        while queued.as_mut().poll(cx).is_ready() {
            queued.set(link.queued.notified());
        }
        _ = connection.poll_write(cx)?;
        _ = connection.poll_read(cx)?;
        while ticks.poll_tick(cx).is_ready() {
            connection.tick()?;
            _ = connection.poll_write(cx)?;
        }
        Poll::Pending
    })
    .await;
    link.is_connected.set(false);
    link.writing.set(false);
    transport.counts.borrow_mut().broken += 1;
    error
}

struct Connection<'a> {
    transport: &'a Transport,
    peer: Peer,
    link: &'a Link,
    pace: Pace,
    activity: Activity,
    session: Session,
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    /// How much of `outgoing` TLS has taken.
    written: usize,
    /// Whether data has come since we last sent anything.
    owes_answer: bool,
    /// Ticks since we sent data, if nothing has come since.
    silent_ticks: Option<u32>,
}

impl Connection<'_> {
    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        let stream: &mut Stream = &mut self.session.stream;
        loop {
            if self.outgoing.is_empty()
                && !self.link.queue.borrow().is_empty()
                && self.pace.poll_write(self.transport.busy.cost(), cx).is_ready()
            {
                std::mem::swap(&mut self.outgoing, &mut self.link.queue.borrow_mut());
                self.silent_ticks.get_or_insert(0);
                self.activity.note_write();
            }
            if self.outgoing.is_empty() {
                break;
            }
            self.link.writing.set(true);
            let count = ready!(Pin::new(&mut *stream).poll_write(cx, &self.outgoing[self.written..]))?;
            if count == 0 {
                return Poll::Ready(Err(LinkError::Closed));
            }
            self.transport.counts.borrow_mut().bytes_sent += count as u64;
            self.owes_answer = false;
            self.written += count;
            if self.written == self.outgoing.len() {
                self.outgoing.clear();
                self.written = 0;
            }
        }
        if self.link.writing.get() {
            ready!(Pin::new(stream).poll_flush(cx))?;
            self.link.writing.set(false);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_read(&mut self, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        let mut read = 0;
        while read < READ_BYTES_MAX {
            let bytes = ready!(Pin::new(&mut self.session.stream).poll_fill_buf(cx))?;
            let count = bytes.len();
            if count == 0 {
                return Poll::Ready(Err(LinkError::Closed));
            }
            self.incoming.extend_from_slice(bytes);
            Pin::new(&mut self.session.stream).consume(count);
            self.transport.counts.borrow_mut().bytes_received += count as u64;
            self.silent_ticks = None;
            self.deliver()?;
            read += count;
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn deliver(&mut self) -> Result<(), LinkError> {
        let (from, to) = (self.session.trust.peer.role, self.transport.credentials.identity().role);
        let is_witness = self.transport.directory.borrow().is_witness(self.session.trust.peer);
        let used = frame::decode(&self.incoming, from, |message| {
            self.owes_answer = true;
            let Some(message) = (if is_witness { message.testimony() } else { Some(message) }) else { return };
            if message.is_allowed(from, to) {
                return self.transport.deliver(Arrival::Message(self.peer, message));
            }
            let mut counts = self.transport.counts.borrow_mut();
            counts.forbidden += 1;
            if counts.forbidden.is_power_of_two() {
                tracing::warn!(peer = %self.peer.node, role = from.name(), "dropped a message meant for another role");
            }
        })?;
        self.incoming.drain(..used);
        // A long message on a slow path must not pass for silence.
        self.owes_answer |= !self.incoming.is_empty();
        Ok(())
    }

    fn tick(&mut self) -> Result<(), LinkError> {
        self.session.trust.check(self.transport)?;
        self.activity.review(TICK, &self.transport.busy);
        if let Some(ticks) = &mut self.silent_ticks {
            *ticks += 1;
            if *ticks > SILENT_TICKS_MAX {
                return Err(LinkError::Silent);
            }
        } else if !self.owes_answer {
            for buffer in [&mut self.incoming, &mut self.outgoing, &mut self.link.queue.borrow_mut()] {
                if buffer.is_empty() {
                    buffer.shrink_to(IDLE_CAPACITY_MAX);
                }
            }
        }
        if self.owes_answer && self.outgoing.is_empty() {
            self.outgoing.extend(frame::ACKNOWLEDGEMENT);
        }
        Ok(())
    }
}
