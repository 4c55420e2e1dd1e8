//! The links that we dial, which connect whenever there is something to send.

use super::handshake::{self, Session};
use super::{Link, LinkError, Transport, connection, names};
use crate::Identity;
use std::rc::Rc;
use std::time::Duration;
use tallow_protocol::Peer;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// The least time between attempts, so that a machine that resends at once cannot spin.
const PAUSE: Duration = Duration::from_millis(50);
/// While attempts hang, another starts this often. TCP itself would wait a second, then two, then four.
const STAGGER: Duration = Duration::from_millis(200);
/// Earlier attempts carry on meanwhile, so that a slow path still connects.
const ATTEMPT_TIME_MAX: Duration = Duration::from_secs(3);
/// Messages are dropped after this many staggers without a connection.
const WAITS_MAX: u32 = 5;

/// Runs for as long as the node is a member.
pub(super) async fn keep_link(transport: Rc<Transport>, peer: Peer, link: Rc<Link>) {
    let node = peer.node;
    let mut attempts = JoinSet::new();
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
                    attempts = JoinSet::new();
                    transport.rejections.borrow_mut().remove(&member.name);
                    if last_complaint.take().is_some() {
                        tracing::info!(peer = member.name, "connected again");
                    }
                    connection::serve(&transport, peer, &link, session).await
                }
                Err(error) => error,
            };
        transport.rejections.borrow_mut().extend(error.rejection().map(|why| (member.name.clone(), why)));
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

type Attempts = JoinSet<Option<Result<Session, LinkError>>>;

async fn connect(
    transport: &Transport,
    peer: Identity,
    address: &str,
    attempts: &mut Attempts,
) -> Result<Session, LinkError> {
    // What ended while nobody was waiting is old news.
    while attempts.try_join_next().is_some() {}
    for _ in 0..WAITS_MAX {
        let credentials = &transport.credentials;
        let attempt = handshake::dial(credentials.identity(), credentials.current(), peer, address.to_owned());
        attempts.spawn_local(async { timeout(ATTEMPT_TIME_MAX, attempt).await.ok() });
        let mut stagger = std::pin::pin!(sleep(STAGGER));
        loop {
            tokio::select! {
                biased;
                Some(ended) = attempts.join_next() => if let Ok(Some(result)) = ended { return result },
                () = &mut stagger => break,
            }
        }
    }
    Err(if names::is_pending(address) { LinkError::SlowName } else { LinkError::Silent })
}
