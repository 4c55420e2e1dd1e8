//! Moves frames over one link until any of its connections dies.
//!
//! TCP can take minutes to give up on a path, and after a long cut it waits seconds before trying it again. So whoever
//! receives data says something within a tick, and whoever sends data and hears nothing for a second hangs up,
//! or for longer while [everything is slow](super::patience).

use super::handshake::Session;
use super::pieces::Signal;
use super::subflows::{self, Subflows};
use super::{Arrival, Link, LinkError, Transport, dial, frame};
use crate::Identity;
use crate::pace::{Activity, Pace};
use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tallow_protocol::Peer;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

const TICK: Duration = Duration::from_millis(200);
/// Counting ticks, not time, keeps a node that was paused from blaming its peers.
const SILENT_TICKS_MAX: u32 = 5;
/// One subflow of several may be silent for longer, since a link has many chances to lose a packet again and again.
const GAP_TICKS_MAX: u32 = 25;
/// How much one link reads before the driver and the other links get their turn.
const READ_BYTES_MAX: usize = 512 << 10;
/// Buffers that a burst has grown past this are given back when the link is idle.
const IDLE_CAPACITY_MAX: usize = 256 << 10;

/// Serves the link until the connection ends, and says why it did.
pub(super) async fn serve(transport: &Transport, peer: Peer, link: &Link, session: Session) -> LinkError {
    let (identity, pace) = (session.trust.peer, Pace::of(session.socket()));
    let redial = session.socket().peer_addr().ok().filter(|_| peer.is_dialled()).zip(Some(session.purpose.number()));
    let subflows = match Subflows::new(session) {
        Ok(subflows) => subflows,
        Err(error) => return error.into(),
    };
    let mut connection = Connection {
        transport,
        peer,
        link,
        identity,
        pace,
        activity: Activity::default(),
        subflows,
        redial,
        joining: JoinSet::new(),
        must_ask: false,
        must_probe: false,
        backlog: None,
        gap: (0, 0),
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
    let Err::<Infallible, _>(error) = poll_fn(|cx| {
        while queued.as_mut().poll(cx).is_ready() {
            queued.set(link.queued.notified());
        }
        connection.take_subflows(cx)?;
        _ = connection.poll_write(cx)?;
        connection.read(cx)?;
        while ticks.poll_tick(cx).is_ready() {
            connection.tick(cx)?;
            _ = connection.poll_write(cx)?;
        }
        Poll::Pending
    })
    .await;
    link.subflow_count.set(0);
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
    identity: Identity,
    subflows: Subflows,
    /// If we dialled, where further subflows go and under which number, and those that are being made.
    redial: Option<(SocketAddr, u64)>,
    joining: JoinSet<Result<Session, LinkError>>,
    /// If not, whether we have to ask for them.
    must_ask: bool,
    must_probe: bool,
    /// How much has been sent since the last tick, if the subflows have been full ever since.
    backlog: Option<usize>,
    /// The piece whose turn it was at the last tick, and for how many ticks others have been waiting for it.
    gap: (u32, u32),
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
    fn take_subflows(&mut self, cx: &mut Context) -> Result<(), LinkError> {
        while let Poll::Ready(Some(ended)) = self.joining.poll_join_next(cx) {
            // The link does without one that could not be made.
            if let Ok(Ok(session)) = ended {
                self.subflows.add(session.checked(self.transport)?)?;
            }
        }
        for session in self.link.joined.take().into_iter().take(subflows::COUNT_MAX - self.subflows.count()) {
            self.subflows.add(session)?;
        }
        self.link.subflow_count.set(self.subflows.count());
        self.link.is_distant.set(self.subflows.distance.is_distant());
        Ok(())
    }

    /// Has more subflows made, unless most of the last ones are still on their way.
    fn widen(&mut self, cx: &mut Context) {
        let Some(redial) = self.redial else { return self.must_ask = true };
        if self.joining.len() < self.subflows.count() {
            for _ in self.subflows.count() + self.joining.len()..self.subflows.count_wanted() {
                self.joining.spawn_local(dial::join(self.transport, self.identity, redial));
            }
            cx.waker().wake_by_ref();
        }
    }

    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        let sent = self.poll_send(cx)?;
        let flushed = self.subflows.poll_flush(cx)?;
        ready!(sent);
        self.backlog = None;
        ready!(flushed);
        self.link.writing.set(false);
        Poll::Ready(Ok(()))
    }

    fn poll_send(&mut self, cx: &mut Context) -> Poll<Result<(), LinkError>> {
        if self.must_ask {
            ready!(self.subflows.poll_signal(Signal::More, cx))?;
            self.must_ask = false;
        }
        if self.must_probe {
            ready!(self.subflows.poll_signal(Signal::Probe, cx))?;
            self.must_probe = false;
        }
        if self.subflows.order.is_probed {
            ready!(self.subflows.poll_signal(Signal::Echo, cx))?;
            self.subflows.order.is_probed = false;
        }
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
                return Poll::Ready(Ok(()));
            }
            self.link.writing.set(true);
            let count = ready!(self.subflows.poll_send(&self.outgoing[self.written..], cx))?;
            self.backlog = self.backlog.map(|sent| sent + count);
            self.transport.counts.borrow_mut().bytes_sent += count as u64;
            self.owes_answer = false;
            self.written += count;
            if self.written == self.outgoing.len() {
                self.outgoing.clear();
                self.written = 0;
            }
        }
    }

    fn read(&mut self, cx: &mut Context) -> Result<(), LinkError> {
        let (count, was_probed) = (self.subflows.count(), self.subflows.order.is_probed);
        for index in 0..count {
            let mut read = 0;
            while let Poll::Ready(bytes) = self.subflows.poll_read(index, &mut self.incoming, cx)? {
                self.transport.counts.borrow_mut().bytes_received += bytes as u64;
                self.silent_ticks = None;
                self.deliver()?;
                read += bytes;
                if read >= READ_BYTES_MAX / count {
                    cx.waker().wake_by_ref();
                    break;
                }
            }
        }
        if self.subflows.order.is_probed && !was_probed {
            cx.waker().wake_by_ref();
        }
        if std::mem::take(&mut self.subflows.order.is_echoed) {
            self.subflows.note_echo()?;
        }
        if std::mem::take(&mut self.subflows.order.is_asked) && self.redial.is_some() {
            self.widen(cx);
        }
        Ok(())
    }

    fn deliver(&mut self) -> Result<(), LinkError> {
        self.link.heard.note();
        let (from, to) = (self.identity.role, self.transport.credentials.identity().role);
        let is_witness = self.transport.directory.borrow().is_witness(self.identity);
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
        self.owes_answer |= !self.incoming.is_empty() || self.subflows.order.has_gap();
        Ok(())
    }

    fn tick(&mut self, cx: &mut Context) -> Result<(), LinkError> {
        self.subflows.check(self.transport)?;
        self.must_probe |= self.subflows.distance.take_probe(Instant::now());
        if self.backlog.replace(0).is_some_and(|sent| self.subflows.would_gain(sent as f64 / TICK.as_secs_f64())) {
            self.widen(cx);
        }
        let order = &self.subflows.order;
        self.gap = (order.next, if order.has_gap() && order.next == self.gap.0 { self.gap.1 + 1 } else { 0 });
        if self.gap.1 > GAP_TICKS_MAX {
            return Err(LinkError::Silent);
        }
        self.activity.review(TICK, &self.transport.busy);
        if let Some(ticks) = &mut self.silent_ticks {
            *ticks += 1;
            if *ticks > SILENT_TICKS_MAX && TICK * (*ticks - SILENT_TICKS_MAX) > self.transport.patience.extra() {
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
