//! Accepts connections as fast as the workers have room for them, and shares them out.
//!
//! The kernel could share them out with `SO_REUSEPORT`, but it does so by hash, which is very uneven when a proxy
//! brings all the traffic over a few connections.
//!
//! A crowd that is too large waits in the kernel's [`Backlog`], or is turned away there.

use crate::Handover;
use crate::backlog::{Backlog, PLACES_LONG, handshake_time};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::SocketFlags;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{Receiver, Sender, channel};

/// Connections on their way to one worker, which takes no more than this in a round.
pub(crate) const INTAKE_MAX: usize = 64;
/// Descriptors that each worker keeps back for those, and for its connections to signers.
const DESCRIPTORS_RESERVED: usize = INTAKE_MAX + 128;
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(2);
const LOOK_FOR_STOP: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// A new connection.
pub(crate) struct Accepted {
    pub(crate) socket: TcpStream,
    pub(crate) address: IpAddr,
    pub(crate) place: Place,
}

/// Counts a connection against its worker until it is dropped.
pub(crate) type Place = Arc<()>;

/// The way in to one worker.
pub(crate) struct Door {
    sender: Sender<Accepted>,
    places: Place,
    shared: Arc<Shared>,
}

impl Door {
    /// Workers with equal loads take turns. Those that evict count as equal, or the one with room for fewest connections
    /// would get every newcomer.
    fn load(&self) -> usize {
        if self.shared.is_nearly_full.load(Relaxed) { usize::MAX } else { Arc::strong_count(&self.places) }
    }
}

/// A worker's end of its door. Closing any one closes the port.
pub(crate) struct Intake {
    pub(crate) accepted: Receiver<Accepted>,
    pub(crate) shared: Arc<Shared>,
    pub(crate) handover: Arc<Handover>,
    /// Has no holder once the door and all its connections are gone.
    pub(crate) places: Weak<()>,
}

/// What the two ends of a door tell each other.
#[derive(Default)]
pub(crate) struct Shared {
    /// Whether the worker has no room for another newcomer.
    pub(crate) is_full: AtomicBool,
    /// Whether it will soon have to evict.
    pub(crate) is_nearly_full: AtomicBool,
    /// Connections that were closed unread, for the worker's metrics.
    pub(crate) turned_away: AtomicU64,
}

pub(crate) fn door(handover: Arc<Handover>) -> (Door, Intake) {
    let ((sender, accepted), shared) = (channel(INTAKE_MAX), Arc::<Shared>::default());
    let door = Door { sender, places: Place::default(), shared: shared.clone() };
    let intake = Intake { accepted, shared, handover, places: Arc::downgrade(&door.places) };
    (door, intake)
}

/// How many clients each of so many workers can have within the limit on open files.
pub(crate) fn descriptors_each(workers: usize) -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
    let each = descriptors / workers;
    each.saturating_sub(DESCRIPTORS_RESERVED).max(each / 2)
}

/// Accepts until a worker stops, or the port is to be handed over.
pub(crate) fn run(listener: TcpListener, doors: Vec<Door>, handover: &Handover) -> io::Result<()> {
    // Connections inherit both. The kernel would otherwise hold megabytes for each client that does not read.
    #[cfg(target_os = "linux")]
    SockRef::from(&listener).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    SockRef::from(&listener).set_tcp_nodelay(true)?;
    let (mut backlog, mut turn) = (Backlog::new(doors.len()), 0);
    while doors.iter().all(|door| !door.sender.is_closed()) {
        if handover.is_shut.load(Relaxed) {
            break;
        }
        if handover.is_holding.load(Relaxed) {
            sleep(PAUSE_WHEN_FULL);
            continue;
        }
        let now = Instant::now();
        if let Some(places) = backlog.note(doors.iter().any(|door| door.shared.is_full.load(Relaxed)), now) {
            rustix::net::listen(&listener, places)?;
        }
        let open = doors.iter().cycle().skip(turn).take(doors.len()).filter(|door| door.sender.capacity() > 0);
        let Some(door) = open.min_by_key(|door| door.load()) else {
            sleep(PAUSE_WHEN_FULL);
            continue;
        };
        let accepted = rustix::net::acceptfrom_with(&listener, SocketFlags::NONBLOCK | SocketFlags::CLOEXEC);
        match accepted.map(|(socket, address)| (TcpStream::from(socket), address.map(SocketAddr::try_from))) {
            Ok((socket, _)) if handshake_time(&socket).is_ok_and(|time| backlog.has_dropped(time, now)) => {
                door.shared.turned_away.fetch_add(1, Relaxed);
            }
            Ok((socket, Some(Ok(address)))) => {
                let place = door.places.clone();
                turn = (turn + 1) % doors.len();
                _ = door.sender.try_send(Accepted { socket, address: address.ip(), place });
            }
            Ok(_) | Err(Errno::CONNABORTED) => {}
            Err(Errno::WOULDBLOCK) => _ = poll(&mut [PollFd::new(&listener, PollFlags::IN)], Some(&LOOK_FOR_STOP)),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                sleep(PAUSE_AFTER_ERROR);
            }
        }
    }
    if handover.is_shut.load(Relaxed) {
        rustix::net::listen(&listener, PLACES_LONG)?;
        handover.keep(listener);
    }
    Ok(())
}
