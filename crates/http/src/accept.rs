//! Accepts connections, up to a limit, and shares them out among the workers.
//!
//! The kernel could share them out with `SO_REUSEPORT`, but it does so by hash, which is very uneven when a proxy
//! brings all the traffic over a few connections.

use rustix::process::{Resource, getrlimit};
use std::io;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Descriptors that each worker keeps back for its connections to signers.
const DESCRIPTORS_RESERVED: usize = 128;
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(20);

/// A new connection.
pub(crate) struct Accepted {
    pub(crate) socket: TcpStream,
    pub(crate) address: IpAddr,
    /// Its place among its worker's connections, which is freed on drop.
    pub(crate) place: OwnedSemaphorePermit,
}

/// The way in to one worker. The places bound the channel.
pub(crate) struct Door {
    sender: UnboundedSender<Accepted>,
    places: Arc<Semaphore>,
}

/// A worker's end of its door. Closing any one closes the port.
pub(crate) type Intake = UnboundedReceiver<Accepted>;

pub(crate) fn door(places: usize) -> (Door, Intake) {
    let (sender, intake) = unbounded_channel();
    (Door { sender, places: Arc::new(Semaphore::new(places)) }, intake)
}

/// How many clients each of so many workers can have within the limit on open files.
pub(crate) fn descriptors_each(workers: usize) -> usize {
    let descriptors = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX);
    let each = descriptors / workers;
    each.saturating_sub(DESCRIPTORS_RESERVED).max(each / 2)
}

/// Accepts until a worker stops. At the limit, new connections wait in the kernel's backlog.
pub(crate) async fn run(listener: TcpListener, doors: Vec<Door>) -> io::Result<()> {
    // Connections inherit this. The kernel would otherwise hold megabytes for each client that does not read.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&listener).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    while doors.iter().all(|door| !door.sender.is_closed()) {
        let door = doors.iter().max_by_key(|door| door.places.available_permits()).expect("there is a worker");
        let Ok(place) = door.places.clone().try_acquire_owned() else {
            tokio::time::sleep(PAUSE_WHEN_FULL).await;
            continue;
        };
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = door.sender.closed() => break,
        };
        match accepted.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
            Ok((socket, address)) => {
                _ = door.sender.send(Accepted { socket, address: address.ip(), place });
            }
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(5 * PAUSE_WHEN_FULL).await;
            }
        }
    }
    Ok(())
}
