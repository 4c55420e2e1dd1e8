//! Carries messages between nodes, over mutual TLS, without ever making a machine wait.
//!
//! Each link has a task and a queue of encoded frames. Nothing is sent twice: when a connection breaks, or a queue is
//! full or old, messages are lost, and machines are written to expect that.

mod connection;
mod dial;
mod directory;
mod distance;
mod frame;
mod greeting;
mod handshake;
mod identify;
mod listener;
mod names;
mod patience;
mod pieces;
mod subflows;

use crate::pace::Busy;
use crate::switching::Heard;
use crate::{Credentials, Settings, Switching};
use directory::Directory;
pub use greeting::{VersionConflict, wire_version};
pub use identify::identify;
pub use listener::listen;
pub use names::has_only_ipv6;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::{Access, Map, Member, Message, Metrics, NodeId, Peer, message};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// A link drops messages once this much is waiting behind what it is writing.
const QUEUE_BYTES_MAX: usize = 2 * message::BYTES_MAX;
/// How long a halted machine's last messages may take to leave.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(250);

/// What the network has for a machine.
pub(crate) enum Arrival {
    Message(Peer, Message),
    Unreachable(Peer),
}

/// Why a connection was refused or ended.
#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Io(io::Error),
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer does not answer")]
    Silent,
    #[error("this machine's name servers have not answered about the peer's host name")]
    SlowName,
    #[error("this machine cannot find the peer's host name: {0}")]
    UnknownName(String),
    #[error("the peer is not a Tallow node")]
    Stranger,
    #[error(transparent)]
    Version(#[from] VersionConflict),
    /// The peer knows of a switch to a newer wire version.
    #[error("{0}")]
    Switched(VersionConflict, tallow_protocol::Switch),
    #[error("the peer's certificate is not trusted: {0}")]
    Untrusted(#[from] rustls::Error),
    #[error("{} {} is not a member", .0.role.name(), .0.id)]
    NotMember(crate::Identity),
    #[error("the certificate of {} {} is revoked", .0.role.name(), .0.id)]
    Revoked(crate::Identity),
    #[error("the peer does not count this node as a member")]
    Refused,
    #[error(transparent)]
    Frame(#[from] frame::FrameError),
    #[error(transparent)]
    Piece(#[from] pieces::PieceError),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        // Frames carry their length, so a connection needs no goodbye.
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}

/// Why a peer that is running and within reach would not talk.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rejection {
    /// It runs another release.
    Version(VersionConflict),
    /// One side does not accept the other's certificate.
    Certificate,
}

/// The peers whose last connection ended in a [`Rejection`]. A name would not do, since a removed node's can be taken back.
pub type Rejections = Rc<RefCell<BTreeMap<NodeId, Rejection>>>;

impl LinkError {
    fn rejection(&self) -> Option<Rejection> {
        use rustls::Error::{AlertReceived, InvalidCertificate};
        let tls = |error: &io::Error| error.get_ref().and_then(|cause| cause.downcast_ref::<rustls::Error>()).cloned();
        match self {
            Self::Version(conflict) | Self::Switched(conflict, _) => Some(Rejection::Version(*conflict)),
            Self::Untrusted(_) | Self::Refused => Some(Rejection::Certificate),
            Self::Io(error) if matches!(tls(error), Some(InvalidCertificate(_) | AlertReceived(_))) => {
                Some(Rejection::Certificate)
            }
            _ => None,
        }
    }
}

/// The frames that are waiting for one peer.
#[derive(Default)]
struct Link {
    queue: RefCell<Vec<u8>>,
    /// By how much the longest of them exceeds [`message::BYTES_MAX`]. That does not count towards a full queue, or a
    /// long message would always cost the one after it.
    excess: Cell<usize>,
    /// Wakes the link's task.
    queued: Notify,
    /// Whether the task holds frames that the kernel has not taken yet.
    writing: Cell<bool>,
    /// How many connections it has.
    subflow_count: Cell<usize>,
    is_distant: Cell<bool>,
    /// If the peer dialled, the number that it gave the link, and further connections that have come under that.
    number: Option<u64>,
    joined: RefCell<Vec<handshake::Session>>,
    heard: Arc<Heard>,
}

#[derive(Default)]
struct Counts {
    bytes_sent: u64,
    bytes_received: u64,
    dropped: u64,
    forbidden: u64,
    refused: u64,
    broken: u64,
}

/// One driver's links.
pub(crate) struct Transport {
    credentials: Credentials,
    directory: RefCell<Directory>,
    links: RefCell<Map<Peer, Rc<Link>>>,
    /// A task reads a bounded amount before it lets the driver, which it has woken, empty this.
    arrivals: RefCell<Vec<Arrival>>,
    wake: Rc<Notify>,
    tasks: RefCell<JoinSet<()>>,
    counts: RefCell<Counts>,
    busy: Busy,
    patience: Rc<patience::Patience>,
    pub rejections: Rejections,
    pub switching: Arc<Switching>,
    started: Instant,
}

impl Settings {
    /// Looks up the members' host names. Call it before building a machine, whose time-outs would otherwise take slow
    /// name servers for silent peers.
    pub async fn look_up_members(&self) {
        let directory = Directory::new(Vec::new(), self.routes.clone());
        names::resolve_most(self.members.iter().map(|member| directory.address_of(member).to_owned())).await;
    }
}

impl Transport {
    pub fn new(settings: Settings, wake: Rc<Notify>) -> Rc<Self> {
        Rc::new(Self {
            credentials: settings.credentials,
            directory: Directory::new(settings.members, settings.routes).into(),
            links: RefCell::default(),
            arrivals: RefCell::default(),
            wake,
            tasks: RefCell::default(),
            counts: RefCell::default(),
            busy: Busy::default(),
            patience: Rc::new(patience::Patience::new()),
            rejections: Rc::default(),
            switching: settings.remote.switching,
            started: Instant::now(),
        })
    }

    pub fn accept_from(self: &Rc<Self>, listener: std::net::TcpListener) -> io::Result<()> {
        self.spawn(listener::accept(self.clone(), tokio::net::TcpListener::from_std(listener)?));
        Ok(())
    }

    pub fn set_members(&self, members: Vec<Member>) {
        self.directory.borrow_mut().set_members(members);
    }

    pub fn set_first_newcomer(&self, id: NodeId) {
        self.directory.borrow_mut().first_newcomer = Some(id);
    }

    pub fn learn_access(&self, access: &Access) {
        self.credentials.learn(access);
    }

    /// Swaps what has arrived into `empty`.
    pub fn take_arrivals(&self, empty: &mut Vec<Arrival>) {
        std::mem::swap(&mut *self.arrivals.borrow_mut(), empty);
    }

    /// Queues a message. The link's task runs after the turn, and writes all of the turn's messages at once.
    pub fn send(self: &Rc<Self>, to: Peer, message: &Message) {
        let queued = self.link_to(to).is_some_and(|link| {
            let mut queue = link.queue.borrow_mut();
            if queue.is_empty() {
                link.queued.notify_one();
                link.excess.set(0);
            }
            queue.len() < QUEUE_BYTES_MAX + link.excess.get()
                && frame::encode(message, self.credentials.identity().role, &mut queue)
                    .map(|length| link.excess.update(|most| most.max(length.saturating_sub(message::BYTES_MAX))))
                    .inspect_err(|error| tracing::error!(peer = %to.node, %error, "cannot send a message"))
                    .is_ok()
        });
        self.counts.borrow_mut().dropped += u64::from(!queued);
    }

    fn link_to(self: &Rc<Self>, to: Peer) -> Option<Rc<Link>> {
        let mut links = self.links.borrow_mut();
        if let Some(link) = links.get(&to) {
            return Some(link.clone());
        }
        if !to.is_dialled() {
            return None;
        }
        if self.directory.borrow().member(to.node).is_none() {
            // A sequencer that joined while we were away has no address yet, but it may have dialled us.
            let newest = links.iter().filter(|(peer, _)| peer.node == to.node).max_by_key(|(peer, _)| peer.link);
            return newest.map(|(_, link)| link.clone());
        }
        let link = Rc::new(Link::default());
        links.insert(to, link.clone());
        self.spawn(dial::keep_link(self.clone(), to, link.clone()));
        Some(link)
    }

    /// Waits briefly until every queue has been written.
    pub async fn drain(&self) {
        let deadline = Instant::now() + DRAIN_TIME_MAX;
        let is_busy = |link: &Rc<Link>| link.writing.get() || !link.queue.borrow().is_empty();
        while self.links.borrow().values().any(is_busy) && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Ends every task, and with them every connection.
    pub fn close(&self) {
        self.tasks.borrow_mut().abort_all();
    }

    pub fn report(&self, metrics: &mut Metrics) {
        let (counts, links) = (self.counts.borrow(), self.links.borrow());
        let open: usize = links.values().map(|link| link.subflow_count.get()).sum();
        let queued: usize = links.values().map(|link| link.queue.borrow().len()).sum();
        metrics.gauge("peer_connections", "Open connections to other nodes.", open as f64);
        let distant = links.values().filter(|link| link.subflow_count.get() > 0 && link.is_distant.get()).count();
        metrics.gauge("peer_distant_links", "Links whose round trip has not been under 5 ms.", distant as f64);
        metrics.gauge("peer_queued_bytes", "Bytes waiting to be sent to other nodes.", queued as f64);
        metrics.counter("peer_sent_bytes", "Bytes sent to other nodes.", counts.bytes_sent);
        metrics.counter("peer_received_bytes", "Bytes received from other nodes.", counts.bytes_received);
        metrics.counter("peer_dropped_messages", "Messages for a link that was full or gone.", counts.dropped);
        metrics.counter("peer_forbidden_messages", "Messages that their sender's role may not send.", counts.forbidden);
        metrics.counter("peer_refused_connections", "Callers that failed to prove membership.", counts.refused);
        metrics.counter("peer_broken_connections", "Connections to other nodes that ended.", counts.broken);
        let callers = links.iter().filter(|(peer, link)| !peer.is_dialled() && link.heard.is_recent());
        for id in std::collections::BTreeSet::from_iter(callers.map(|(peer, _)| peer.node)) {
            if self.directory.borrow().member(id).is_some() {
                metrics.gauge("peer_heard", "A member that has called in the last 2 s.", 1.0).label("id", id.0);
            }
        }
    }

    fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        let mut tasks = self.tasks.borrow_mut();
        while tasks.try_join_next().is_some() {}
        tasks.spawn_local(task);
    }

    fn deliver(&self, arrival: Arrival) {
        let mut arrivals = self.arrivals.borrow_mut();
        if arrivals.is_empty() {
            self.wake.notify_one();
        }
        arrivals.push(arrival);
    }

    /// Forgets what was meant for a peer that cannot be reached, so that it is not delivered long after.
    fn give_up(&self, peer: Peer, link: &Link) {
        link.queue.take();
        self.deliver(Arrival::Unreachable(peer));
    }
}
