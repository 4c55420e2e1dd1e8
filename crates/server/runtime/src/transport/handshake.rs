//! From a TCP connection to one whose peer is known.
//!
//! After TLS the dialler's [`greeting`] holds its role and its id, which must be those in its certificate, and the
//! connection's [`Purpose`]. The other side's says whether it admits the dialler. A dialler of another wire version cannot read
//! the log, so it is also told the bank's last switch.

use super::{LinkError, Transport, greeting};
use crate::Identity;
use crate::credentials::Tls;
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::pki_types::CertificateDer;
use socket2::{SockRef, TcpKeepalive};
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::Fingerprint;
use tokio::io::{AsyncReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Only for clearing away connections on which nothing is being sent.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(30));

/// Rustls asks for 4 KiB at a time, which would be a system call for every few payments.
const READ_BUFFER_BYTES: usize = 64 << 10;

pub(super) type Stream = TlsStream<BufReader<TcpStream>>;

/// Which link a connection is for. The dialler draws the number afresh for each.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Purpose {
    Open(u64),
    Join(u64),
}

impl Purpose {
    pub fn open() -> Self {
        Self::Open(getrandom::u64().expect("the system supplies randomness"))
    }

    pub fn number(self) -> u64 {
        let (Self::Open(number) | Self::Join(number)) = self;
        number
    }
}

/// A connection that is ready for frames.
pub(super) struct Session {
    pub stream: Stream,
    pub trust: Trust,
    pub purpose: Purpose,
    pub handshake_time: Duration,
}

impl Session {
    pub fn socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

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
        let directory = transport.directory.borrow();
        if directory.admits(self.peer) || directory.is_witness(self.peer) {
            Ok(())
        } else {
            Err(LinkError::NotMember(self.peer))
        }
    }
}

pub(super) async fn dial(
    own: Identity,
    tls: Arc<Tls>,
    peer: Identity,
    purpose: Purpose,
    socket: TcpStream,
) -> Result<Session, LinkError> {
    let (connector, began) = (TlsConnector::from(tls.client.clone()), Instant::now());
    let mut stream = Stream::from(connector.connect(peer.server_name(), prepare(socket)?).await?);
    greeting::send(&mut stream, &borsh::to_vec(&(own.role, own.id, purpose))?).await?;
    greeting::receive_answer(&mut stream).await?;
    Ok(Session { trust: Trust::new(&stream, peer, tls)?, stream, purpose, handshake_time: began.elapsed() })
}

pub(super) async fn answer(transport: &Transport, socket: TcpStream) -> Result<Session, LinkError> {
    let (tls, began) = (transport.credentials.current(), Instant::now());
    let mut stream = Stream::from(TlsAcceptor::from(tls.server.clone()).accept(prepare(socket)?).await?);
    let trust = async {
        greeting::receive(&mut stream).await?;
        let mut claim = [0; 14];
        stream.read_exact(&mut claim).await?;
        let (role, id, purpose) = borsh::from_slice(&claim)?;
        let mut trust = Trust::new(&stream, Identity { role, id, ..transport.credentials.identity() }, tls)?;
        trust.check(transport)?;
        Ok::<_, LinkError>((trust, purpose))
    };
    let trust = trust.await;
    let body = match &trust {
        Err(LinkError::Version(_)) => borsh::to_vec(&(false, &transport.switching.summons().borrow().switch))?,
        trust => vec![trust.is_ok().into()],
    };
    let greeted = greeting::send(&mut stream, &body).await;
    let (trust, purpose) = trust?;
    // This side has seen only one of the two round trips.
    greeted.map(|()| Session { trust, stream, purpose, handshake_time: 2 * began.elapsed() })
}

fn prepare(socket: TcpStream) -> std::io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}
