//! The links that we dial, which connect whenever there is something to send.

use super::handshake::{self, Purpose, Session};
use super::{Link, LinkError, Transport, connection, names};
use crate::Identity;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use tallow_protocol::Peer;
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The least time between attempts, so that a machine that resends at once cannot spin.
const PAUSE: Duration = Duration::from_millis(50);
/// While no attempt reaches the peer's machine, another starts this often. TCP itself would wait a second, then two.
/// Earlier attempts carry on meanwhile, so that a slow path still connects.
const STAGGER: Duration = Duration::from_millis(200);
/// Messages are dropped after this many staggers without a connection.
const WAITS_MAX: u32 = 5;

/// Runs for as long as the node is a member.
pub(super) async fn keep_link(transport: Rc<Transport>, peer: Peer, link: Rc<Link>) {
    let node = peer.node;
    let mut attempts = Attempts::default();
    let mut last_complaint = None;
    loop {
        while link.queue.borrow().is_empty() {
            link.queued.notified().await;
        }
        let Some(member) = transport.directory.borrow().member(node).cloned() else { break };
        let address = transport.directory.borrow().address_of(&member).to_owned();
        let identity = Identity { role: member.role, id: node, ..transport.credentials.identity() };
        let began = Instant::now();
        let error =
            match connect(&transport, identity, &address, &mut attempts).await.and_then(|it| it.checked(&transport)) {
                Ok(session) => {
                    attempts = Attempts::default();
                    transport.rejections.borrow_mut().remove(&node);
                    if last_complaint.take().is_some() {
                        tracing::info!(peer = member.name, "connected again");
                    }
                    connection::serve(&transport, peer, &link, session).await
                }
                Err(error) => error,
            };
        transport.rejections.borrow_mut().extend(error.rejection().map(|why| (node, why)));
        if let LinkError::Switched(_, switch) = &error {
            transport.switching.follow(switch.clone());
        }
        let complaint = error.to_string();
        if last_complaint.as_ref() != Some(&complaint) {
            tracing::warn!(peer = member.name, address, error = complaint, "cannot reach a peer");
            last_complaint = Some(complaint);
        }
        transport.give_up(peer, &link);
        sleep_until(began + PAUSE).await;
    }
    transport.links.borrow_mut().remove(&peer);
    transport.give_up(peer, &link);
}

/// Makes one more connection for the link with this number, to the address that its first one reached.
pub(super) fn join(
    transport: &Transport,
    peer: Identity,
    (address, number): (SocketAddr, u64),
) -> impl Future<Output = Result<Session, LinkError>> + use<> {
    let (own, tls) = (transport.credentials.identity(), transport.credentials.current());
    async move { handshake::dial(own, tls, peer, Purpose::Join(number), TcpStream::connect(address).await?).await }
}

#[derive(Default)]
struct Attempts {
    tasks: JoinSet<Option<Result<Session, LinkError>>>,
    /// Held by an attempt while it shakes hands. The kernel of a paused peer accepts every connection, and a handshake
    /// on each would keep both ends busy just as the peer wakes.
    handshake: Rc<Mutex<()>>,
    /// Each begins one further down the list of a host's addresses, so that a silent or wrong one hides no other.
    count: usize,
}

async fn connect(
    transport: &Transport,
    peer: Identity,
    address: &str,
    attempts: &mut Attempts,
) -> Result<Session, LinkError> {
    // A failure while nobody was waiting is old news. A success is kept, since the next handshake may be as slow.
    while let Some(ended) = attempts.tasks.try_join_next() {
        if let Ok(Some(Ok(session))) = ended {
            return Ok(session);
        }
    }
    for _ in 0..WAITS_MAX {
        if attempts.handshake.try_lock().is_ok() {
            let (own, tls) = (transport.credentials.identity(), transport.credentials.current());
            let (address, turn) = (address.to_owned(), attempts.handshake.clone());
            let number = attempts.count;
            attempts.count += 1;
            let attempt = async move {
                let mut addresses = names::resolve(&address).await.map_err(LinkError::UnknownName)?;
                let first = number.checked_rem(addresses.len()).unwrap_or(0);
                addresses.rotate_left(first);
                let socket = TcpStream::connect(&addresses[..]).await?;
                let _turn = turn.lock().await;
                let began = Instant::now();
                handshake::dial(own, tls, peer, Purpose::open(), socket).await.map(|session| (session, began))
            };
            let patience = transport.patience.clone();
            attempts.tasks.spawn_local(async move {
                let ended = patience.allow(attempt).await?;
                Some(ended.inspect(|(_, began)| patience.note(*began)).map(|(session, _)| session))
            });
        }
        let mut stagger = std::pin::pin!(sleep(STAGGER));
        loop {
            tokio::select! {
                biased;
                Some(ended) = attempts.tasks.join_next() => if let Ok(Some(result)) = ended { return result },
                () = &mut stagger => break,
            }
        }
    }
    Err(if names::is_pending(address) { LinkError::SlowName } else { LinkError::Silent })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Credentials, Remote, Settings, block_on};
    use socket2::{Domain, Socket, Type};
    use tallow_protocol::message::view::ViewQuery;
    use tallow_protocol::{NodeId, Role, fixture};
    use tokio::time::timeout;

    /// vault-8: a removed sequencer's successor has its name and address, and answers in its place.
    #[test]
    fn a_rejection_counts_only_against_the_node_that_was_dialled() {
        let rejected = block_on(async move {
            let (view, authority) = (fixture::view(1), Authority::generate().unwrap());
            let credentials = |role, id| {
                let identity = Identity { bank: view.charter.bank, role, id: NodeId(id) };
                let (trusted, own) = (authority.export().unwrap().certificate, authority.issue(identity).unwrap());
                Credentials::new(identity, &trusted, &own).unwrap()
            };
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            let routes = [(view.members[0].name.clone(), listener.local_addr().unwrap().to_string())].into();
            let settings = |credentials, routes| Settings {
                credentials,
                members: view.members.clone(),
                routes,
                threads: 1,
                remote: Remote::default(),
            };
            let successor =
                Transport::new(settings(credentials(Role::Sequencer, 21), Default::default()), Rc::default());
            let transport = Transport::new(settings(credentials(Role::Signer, 4), routes), Rc::default());
            let ask = async {
                while transport.rejections.borrow().is_empty() {
                    transport.send(Peer::dialled(NodeId(1)), &ViewQuery::default().into());
                    sleep(PAUSE).await;
                }
            };
            successor.accept_from(listener).unwrap();
            timeout(Duration::from_secs(60), ask).await.unwrap();
            Vec::from_iter(transport.rejections.borrow().keys().copied())
        });
        assert_eq!(rejected.unwrap(), [NodeId(1)]);
    }

    /// reports-4: every attempt began with the first address, and ran out of time there.
    #[test]
    fn a_hosts_second_address_is_tried_when_the_first_is_silent() {
        // The kernel neither accepts nor refuses a connection to a listener whose queue is full.
        let silent = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        silent.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).and_then(|()| silent.listen(0)).unwrap();
        let first = silent.local_addr().unwrap().as_socket().unwrap();
        let _filler = std::net::TcpStream::connect(first).unwrap();

        let reached = block_on(async move {
            let second = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            names::pin("twice.invalid:1", vec![first, second.local_addr().unwrap()]);
            let (view, authority) = (fixture::view(1), Authority::generate().unwrap());
            let identity = Identity { bank: view.charter.bank, role: Role::Signer, id: NodeId(4) };
            let (trusted, own) = (authority.export().unwrap().certificate, authority.issue(identity).unwrap());
            let credentials = Credentials::new(identity, &trusted, &own).unwrap();
            // `recover` has a way of its own to dial a node whose id it does not know.
            let identify = crate::identify(credentials.clone(), Role::Sequencer, "twice.invalid:1".into());
            let hang_up = timeout(Duration::from_secs(30), async { drop(second.accept().await) });
            if tokio::join!(identify, hang_up).1.is_err() {
                return false;
            }
            let routes = [(view.members[0].name.clone(), "twice.invalid:1".to_owned())].into();
            let settings =
                Settings { credentials, members: view.members, routes, threads: 1, remote: Remote::default() };
            let transport = Transport::new(settings, Rc::default());
            let keep_asking = async {
                loop {
                    transport.send(Peer::dialled(NodeId(1)), &ViewQuery::default().into());
                    sleep(PAUSE).await;
                }
            };
            tokio::select! { accepted = timeout(Duration::from_secs(30), second.accept()) => accepted.is_ok(), never = keep_asking => never }
        });
        assert!(reached.unwrap(), "the second address was never dialled");
    }
}
