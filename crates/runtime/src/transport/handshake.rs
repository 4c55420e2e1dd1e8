//! From a TCP connection to one whose peer is known.
//!
//! After TLS the dialler sends `tallow`, its protocol version, its role and its id, which must be those in its
//! certificate. The other side answers `tallow`, its own version, and whether it admits the dialler.

use super::{LinkError, Transport};
use crate::Identity;
use crate::credentials::Tls;
use rustls::pki_types::CertificateDer;
use socket2::{SockRef, TcpKeepalive};
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::Fingerprint;
use tallow_protocol::message::VERSION;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

const MAGIC: [u8; 6] = *b"tallow";
/// Only for clearing away connections on which nothing is being sent.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(30));

pub(super) type Stream = TlsStream<TcpStream>;

/// A connection that is ready for frames.
pub(super) struct Session {
    pub stream: Stream,
    pub trust: Trust,
}

impl Session {
    /// Refuses a peer that we dialled, before anything is sent to it, if its certificate no longer counts.
    pub fn checked(mut self, transport: &Transport) -> Result<Self, LinkError> {
        self.trust.check(transport).map(|()| self)
    }
}

/// Why we believe that a peer is who it is.
pub(super) struct Trust {
    pub peer: Identity,
    certificate: CertificateDer<'static>,
    issuer: Fingerprint,
    verified_under: Arc<Tls>,
}

impl Trust {
    fn new(stream: &Stream, peer: Identity, tls: Arc<Tls>) -> Result<Self, LinkError> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let certificate = chain.first().ok_or(rustls::Error::NoCertificatesPresented)?.clone();
        let issuer = tls.verify(&certificate, peer)?;
        Ok(Self { peer, certificate, issuer, verified_under: tls })
    }

    /// Checks the peer against the present members and authorities.
    pub fn check(&mut self, transport: &Transport) -> Result<(), LinkError> {
        let tls = transport.credentials.current();
        if !Arc::ptr_eq(&tls, &self.verified_under) {
            tls.verify(&self.certificate, self.peer)?;
            self.verified_under = tls;
        }
        if transport.credentials.is_revoked(self.peer.id, self.issuer) {
            return Err(LinkError::Revoked(self.peer));
        }
        if transport.directory.borrow().admits(self.peer) { Ok(()) } else { Err(LinkError::NotMember(self.peer)) }
    }
}

pub(super) async fn dial(own: Identity, tls: Arc<Tls>, peer: Identity, address: String) -> Result<Session, LinkError> {
    let socket = prepare(TcpStream::connect(address).await?)?;
    let connector = TlsConnector::from(tls.client.clone());
    let mut stream = Stream::from(connector.connect(peer.server_name(), socket).await?);
    greet(&mut stream, &borsh::to_vec(&(own.role, own.id))?).await?;
    read_version(&mut stream).await?;
    if stream.read_u8().await? != 1 {
        return Err(LinkError::Refused);
    }
    Ok(Session { trust: Trust::new(&stream, peer, tls)?, stream })
}

pub(super) async fn answer(transport: &Transport, socket: TcpStream) -> Result<Session, LinkError> {
    let tls = transport.credentials.current();
    let mut stream = Stream::from(TlsAcceptor::from(tls.server.clone()).accept(prepare(socket)?).await?);
    let trust = async {
        read_version(&mut stream).await?;
        let mut claim = [0; 5];
        stream.read_exact(&mut claim).await?;
        let (role, id) = borsh::from_slice(&claim)?;
        let mut trust = Trust::new(&stream, Identity { role, id, ..transport.credentials.identity() }, tls)?;
        trust.check(transport)?;
        Ok::<_, LinkError>(trust)
    };
    let trust = trust.await;
    let greeted = greet(&mut stream, &[trust.is_ok().into()]).await;
    Ok(Session { trust: trust.and_then(|trust| greeted.map(|()| trust))?, stream })
}

fn prepare(socket: TcpStream) -> std::io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(socket)
}

async fn greet(stream: &mut Stream, rest: &[u8]) -> Result<(), LinkError> {
    stream.write_all(&[&MAGIC[..], &VERSION.to_le_bytes(), rest].concat()).await?;
    Ok(stream.flush().await?)
}

async fn read_version(stream: &mut Stream) -> Result<(), LinkError> {
    let mut magic = [0; MAGIC.len()];
    stream.read_exact(&mut magic).await?;
    if magic != MAGIC {
        return Err(LinkError::Stranger);
    }
    match stream.read_u16_le().await? {
        VERSION => Ok(()),
        other => Err(LinkError::Version(other)),
    }
}
