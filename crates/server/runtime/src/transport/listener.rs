//! The links that others dial.

use super::handshake::{self, Purpose};
use super::{Link, LinkError, Transport, connection};
use socket2::{Domain, Socket, Type};
use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use tallow_protocol::{Peer, Role};
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// Room for a storm at a gateway's public port. The kernel lowers it to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
const HANDSHAKES_MAX: usize = 512;

/// Binds a non-blocking socket that a restarted process can bind again at once.
pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

pub(super) async fn accept(transport: Rc<Transport>, listener: TcpListener) {
    let handshakes = std::sync::Arc::new(Semaphore::new(HANDSHAKES_MAX));
    let last_link = Rc::new(Cell::new(0));
    while let Ok(permit) = handshakes.clone().acquire_owned().await {
        let (socket, address) = crate::web::accept(&listener).await;
        transport.spawn(serve(transport.clone(), socket, address, permit, last_link.clone()));
    }
}

async fn serve(
    transport: Rc<Transport>,
    socket: TcpStream,
    address: SocketAddr,
    permit: OwnedSemaphorePermit,
    last_link: Rc<Cell<u32>>,
) {
    let answer = async {
        // While this process is paused, its kernel accepts attempt after attempt from each peer, which gives them up.
        // Answering them all would hold up the first payments after it wakes. Tokio takes an accepted socket to be ready
        // without asking the kernel, so the socket is registered afresh.
        let socket = TcpStream::from_std(socket.into_std()?)?;
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(LinkError::Closed);
        }
        handshake::answer(&transport, socket).await
    };
    let began = Instant::now();
    let session = match transport.patience.allow(answer).await {
        Some(Ok(session)) => session,
        // Diallers abandon their spare attempts, and that is no refusal.
        Some(Err(LinkError::Io(error))) if error.kind() != io::ErrorKind::InvalidData => return,
        Some(Err(LinkError::Closed)) | None => return,
        Some(Err(error)) => {
            let mut counts = transport.counts.borrow_mut();
            counts.refused += 1;
            if counts.refused.is_power_of_two() {
                tracing::warn!(%address, %error, count = counts.refused, "refused a connection");
            }
            return;
        }
    };
    drop(permit);
    transport.patience.note(began);
    if let Purpose::Join(number) = session.purpose {
        let links = transport.links.borrow();
        let is_its =
            |(peer, link): &(&Peer, &Rc<Link>)| peer.node == session.trust.peer.id && link.number == Some(number);
        if let Some((_, link)) = links.iter().find(is_its) {
            link.joined.borrow_mut().push(session);
            link.queued.notify_one();
        }
        return;
    }
    let is_served = matches!(session.trust.peer.role, Role::Gateway | Role::Signer);
    let Some(heard) = (if is_served { transport.switching.admit() } else { Some(Default::default()) }) else { return };
    last_link.set(last_link.get() % (u32::MAX / 2) + 1);
    let peer = Peer { node: session.trust.peer.id, link: last_link.get() };
    let link = Rc::new(Link { number: Some(session.purpose.number()), heard, ..Link::default() });
    transport.links.borrow_mut().insert(peer, link.clone());
    let error = connection::serve(&transport, peer, &link, session).await;
    tracing::debug!(peer = %peer.node, %error, "a connection ended");
    transport.links.borrow_mut().remove(&peer);
    transport.give_up(peer, &link);
}
