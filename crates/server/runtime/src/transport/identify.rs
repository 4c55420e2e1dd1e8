//! Finds out which node listens at an address, for an operator whose files do not say.

use super::handshake::{self, Purpose};
use super::{LinkError, names};
use crate::{Credentials, Identity};
use rustls::CertificateError::NotValidForNameContext;
use std::time::Duration;
use tallow_protocol::{NodeId, Role};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(3);

/// The id of the node of this bank and role that answers there, if one does.
///
/// It dials an id that no node has, and reads the real one from the complaint about the certificate. That proves
/// nothing by itself, but every later connection checks the id.
pub async fn identify(credentials: Credentials, role: Role, address: String) -> Option<NodeId> {
    let nobody = Identity { role, id: NodeId(0), ..credentials.identity() };
    let dial = async {
        // All at once, since one that is silent would use up the time.
        let mut attempts: JoinSet<_> =
            names::resolve(&address).await.ok()?.into_iter().map(TcpStream::connect).collect();
        let socket = loop {
            if let Ok(Ok(socket)) = attempts.join_next().await? {
                break socket;
            }
        };
        handshake::dial(credentials.identity(), credentials.current(), nobody, Purpose::open(), socket).await.err()
    };
    let LinkError::Io(error) = tokio::time::timeout(PATIENCE, dial).await.ok()?? else { return None };
    let rustls::Error::InvalidCertificate(NotValidForNameContext { presented, .. }) =
        error.get_ref()?.downcast_ref()?
    else {
        return None;
    };
    let name = presented.first()?;
    let id = NodeId(name.split(['-', '.']).nth(1)?.parse().ok()?);
    name.contains(&Identity { id, ..nobody }.to_string()).then_some(id)
}
