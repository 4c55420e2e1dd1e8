//! Limits how often a busy connection to another machine writes.
//!
//! A packet costs both machines about the same however little it holds, and a node with time to spare makes ever
//! smaller ones, until the network's threads are the longest queue in the bank. A quiet connection never waits.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

/// A connection earns a write this often,
const PERIOD: Duration = Duration::from_millis(1);
/// and can save up this many.
const SAVED_MAX: u32 = 8;

/// A connection is busy if it is written to this often, which pings alone never reach.
const BUSY_PERIOD: Duration = Duration::from_millis(10);
/// A node with more busy connections than this writes to each at half the pace, since its packets add up.
const BUSY_MAX: usize = 24;

/// Counts a node's busy connections. Each holds a clone for as long as it is busy.
#[derive(Clone, Default)]
pub(crate) struct Busy(Rc<()>);

impl Busy {
    /// What a write counts as.
    pub fn cost(&self) -> u32 {
        if Rc::strong_count(&self.0) - 1 > BUSY_MAX { 2 } else { 1 }
    }
}

/// Whether one connection is busy.
#[derive(Default)]
pub(crate) struct Activity {
    writes: u32,
    busy: Option<Busy>,
}

impl Activity {
    pub fn note_write(&mut self) {
        self.writes += 1;
    }

    /// Judges the connection by its writes in the `elapsed` time since the last call.
    pub fn review(&mut self, elapsed: Duration, node: &Busy) {
        self.busy = (BUSY_PERIOD * std::mem::take(&mut self.writes) >= elapsed).then(|| node.clone());
    }
}

/// One connection's allowance of writes.
pub struct Pace {
    period: Duration,
    /// When it will have earned back every write that it has made.
    repaid_at: Instant,
    timer: Option<Pin<Box<Sleep>>>,
}

impl Pace {
    /// The pace of this socket.
    pub fn of(socket: &TcpStream) -> Self {
        Self::between(socket.local_addr(), socket.peer_addr())
    }

    /// The pace between two addresses. Within one machine packets are cheap, so there is no limit.
    pub fn between(own: io::Result<SocketAddr>, peer: io::Result<SocketAddr>) -> Self {
        let is_local = matches!((own, peer), (Ok(own), Ok(peer)) if own.ip() == peer.ip());
        Self::new(if is_local { Duration::ZERO } else { PERIOD })
    }

    /// A pace that never makes a write wait.
    pub fn unlimited() -> Self {
        Self::new(Duration::ZERO)
    }

    fn new(period: Duration) -> Self {
        Self { period, repaid_at: Instant::now(), timer: None }
    }

    /// Uses up a write that counts as `cost`, or wakes the task when there is one.
    pub(crate) fn poll_write(&mut self, cost: u32, cx: &mut Context) -> Poll<()> {
        if self.period.is_zero() {
            return Poll::Ready(());
        }
        let (now, credit) = (Instant::now(), self.period * (SAVED_MAX - 1));
        if self.repaid_at > now + credit {
            let due = self.repaid_at - credit;
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(due)));
            timer.as_mut().reset(due);
            ready!(timer.as_mut().poll(cx));
        }
        self.repaid_at = self.repaid_at.max(now) + self.period * cost;
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::task::Waker;

    fn writes_at_once(pace: &mut Pace, cost: u32) -> u32 {
        let mut cx = Context::from_waker(Waker::noop());
        (0..100).take_while(|_| pace.poll_write(cost, &mut cx).is_ready()).count() as u32
    }

    #[test]
    fn a_burst_goes_at_once_and_the_rest_wait_their_turns() {
        let test = async {
            assert_eq!(writes_at_once(&mut Pace::new(Duration::from_secs(3600)), 1), SAVED_MAX);
            assert_eq!(writes_at_once(&mut Pace::new(Duration::from_secs(3600)), 2), SAVED_MAX / 2);

            let (started, mut pace) = (Instant::now(), Pace::new(PERIOD));
            for _ in 0..SAVED_MAX + 20 {
                poll_fn(|cx| pace.poll_write(1, cx)).await;
            }
            assert!(started.elapsed() >= 20 * PERIOD);
        };
        crate::block_on(test).unwrap();
    }

    #[test]
    fn only_busy_connections_halve_the_pace() {
        let node = Busy::default();
        let connection = |writes| {
            let mut activity = Activity::default();
            (0..writes).for_each(|_| activity.note_write());
            activity.review(Duration::from_millis(200), &node);
            activity
        };
        let _pinged: Vec<_> = (0..100).map(|_| connection(8)).collect();
        let mut busy: Vec<_> = (0..BUSY_MAX + 2).map(|_| connection(100)).collect();
        assert_eq!(node.cost(), 2);
        busy.pop();
        busy[0].review(Duration::from_millis(200), &node);
        assert_eq!(node.cost(), 1, "one has closed, and one has fallen quiet");
    }

    #[test]
    fn a_connection_within_one_machine_never_waits() {
        let test = async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            assert_eq!(writes_at_once(&mut Pace::of(&socket), 1), 100);
        };
        crate::block_on(test).unwrap();
    }
}
