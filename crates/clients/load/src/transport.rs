//! Connections to gateways: HTTP/1.1 or HTTP/2, plain or over TLS.

use crate::certificates::Remembering;
use crate::http1;
use anyhow::{Context, Result};
use bytes::Bytes;
use rustls::pki_types::ServerName;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{self, Poll};
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_runtime::{Gather, Pace};
use tallow_wallet::failover::retry_after;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;

/// Strangers come from this part of the loopback network, 127.128.0.0/9, clear of the addresses that servers use.
const STRANGERS: Range<u32> = Ipv4Addr::new(127, 128, 0, 1).to_bits()..Ipv4Addr::new(127, 255, 255, 255).to_bits();
/// The window that HTTP/2 gives a stream unless it is told otherwise.
const STREAM_WINDOW_BYTES: u32 = 65_535;
const READ_BYTES: usize = 16 << 10;

pub trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<T: AsyncRead + AsyncWrite + Unpin> Stream for T {}

/// Where a gateway is, and how to talk to it.
pub struct Gateway {
    url: String,
    authority: String,
    prefix: String,
    addresses: Vec<SocketAddr>,
    tls: Option<Tls>,
    /// Set for HTTP/2.
    streams: Option<usize>,
}

struct Tls {
    name: ServerName<'static>,
    http1: TlsConnector,
    http2: TlsConnector,
}

impl Gateway {
    pub fn new(url: &str, authority: Option<&Path>, streams: Option<usize>) -> Result<Self> {
        let uri: http::Uri = url.parse()?;
        let secure = uri.scheme_str() == Some("https");
        let host = uri.host().context("a gateway's URL has no host")?.trim_matches(['[', ']']);
        let port = uri.port_u16().unwrap_or(if secure { 443 } else { 80 });
        let tls = || {
            let (http1, http2) = (connector(authority, b"http/1.1")?, connector(authority, b"h2")?);
            anyhow::Ok(Tls { name: host.to_owned().try_into()?, http1, http2 })
        };
        Ok(Self {
            url: url.to_owned(),
            authority: uri.authority().map(ToString::to_string).unwrap_or_default(),
            prefix: uri.path().trim_end_matches('/').to_owned(),
            addresses: (host, port).to_socket_addrs().with_context(|| format!("cannot find {host}"))?.collect(),
            tls: secure.then(tls).transpose()?,
            streams,
        })
    }

    pub fn url_of(&self, path: &str) -> String {
        format!("{}{path}", self.url)
    }

    /// Opens a connection, and returns a link for each request that it can carry at once.
    pub async fn connect(&self) -> io::Result<Vec<Link>> {
        Ok(match Link::new(self, self.dial(None).await?).await? {
            Link::Http2(sender) => (0..self.streams.unwrap_or(1)).map(|_| Link::Http2(sender.clone())).collect(),
            link => vec![link],
        })
    }

    /// Opens a connection that speaks no HTTP yet, from the given address of this machine if there is one.
    pub async fn open(&self, source: Option<Ipv4Addr>) -> io::Result<Box<dyn Stream>> {
        self.greet(self.dial(source).await?, self.streams.is_some()).await
    }

    /// A stream for HTTP/1.1, which a WebSocket needs whatever the other connections speak.
    pub async fn upgradable(&self, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        self.greet(socket, false).await
    }

    /// An address for the client with this number. Only a gateway on loopback can be reached from one of its own.
    pub fn stranger(&self, number: u64) -> Option<Ipv4Addr> {
        let is_local = self.addresses.iter().any(|address| address.is_ipv4() && address.ip().is_loopback());
        is_local.then(|| Ipv4Addr::from_bits(fastrand::Rng::with_seed(number).u32(STRANGERS)))
    }

    /// Opens a socket, from the given address of this machine if there is one.
    pub async fn dial(&self, source: Option<Ipv4Addr>) -> io::Result<TcpStream> {
        let socket = match source {
            None => TcpStream::connect(&self.addresses[..]).await?,
            Some(source) => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source, 0).into())?;
                let address = self.addresses.iter().find(|address| address.is_ipv4());
                socket.connect(*address.ok_or(io::ErrorKind::AddrNotAvailable)?).await?
            }
        };
        socket.set_nodelay(true)?;
        // A closed connection would otherwise hold its port for a minute, and a storm would run out of them.
        socket.set_zero_linger()?;
        Ok(socket)
    }

    async fn greet(&self, socket: TcpStream, is_http2: bool) -> io::Result<Box<dyn Stream>> {
        let Some(Tls { name, http1, http2 }) = &self.tls else { return Ok(Box::new(socket)) };
        Ok(Box::new(if is_http2 { http2 } else { http1 }.connect(name.clone(), socket).await?))
    }
}

/// Begins HTTP/2. The gateway may send `window_bytes` of each reply before the reader makes room for more.
pub async fn http2_sender(
    stream: Box<dyn Stream>,
    pace: Pace,
    window_bytes: u32,
) -> io::Result<h2::client::SendRequest<Bytes>> {
    let stream = Gather::new(stream, pace);
    let mut builder = h2::client::Builder::new();
    builder.initial_connection_window_size(1 << 24).initial_window_size(window_bytes);
    // The library takes late replies to requests that were given up for the gateway's errors, and would soon hang up.
    builder.max_local_error_reset_streams(None);
    let (sender, mut connection) = builder.handshake(stream.clone()).await.map_err(io::Error::other)?;
    tokio::task::spawn_local(poll_fn(move |cx| {
        let has_ended =
            Pin::new(&mut connection).poll(cx).is_ready() || matches!(stream.poll_send(cx), Poll::Ready(Err(_)));
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    }));
    Ok(sender)
}

/// Every wallet is a stranger to the gateway, so no session is resumed.
fn connector(authority: Option<&Path>, protocol: &[u8]) -> Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    match authority {
        Some(path) => tallow_wallet::tls::read_authority(path)?.into_iter().try_for_each(|root| roots.add(root))?,
        None => roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned()),
    }
    let provider = tallow_wallet::tls::provider();
    let verifier = Remembering::new(roots, Arc::clone(&provider))?;
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![protocol.into()];
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

/// Carries one request at a time. It keeps no buffer: with thousands of links, that would have left the caches at each use.
pub enum Link {
    Http1(Box<dyn Stream>),
    Http2(h2::client::SendRequest<Bytes>),
}

impl Link {
    /// Makes the handshakes of the gateway's protocol on a socket to it.
    pub async fn new(gateway: &Gateway, socket: TcpStream) -> io::Result<Self> {
        let pace = Pace::of(&socket);
        let stream = gateway.greet(socket, gateway.streams.is_some()).await?;
        Ok(match gateway.streams {
            Some(_) => Self::Http2(http2_sender(stream, pace, STREAM_WINDOW_BYTES).await?),
            None => Self::Http1(stream),
        })
    }

    /// Says goodbye as a well-behaved client does. HTTP/2 does that by itself when its last link is dropped.
    pub async fn close(self) -> io::Result<()> {
        match self {
            Self::Http1(mut stream) => stream.shutdown().await,
            Self::Http2(_) => Ok(()),
        }
    }

    /// Returns when the gateway closes an idle HTTP/1.1 link. HTTP/2 links are few and busy, and learn it by failing.
    pub async fn closed(&mut self) {
        match self {
            Self::Http1(stream) => _ = stream.read(&mut [0]).await,
            Self::Http2(_) => std::future::pending().await,
        }
    }

    /// Whether the gateway has sent GOAWAY, after which no client may begin a request on this connection.
    pub fn is_going_away(&mut self) -> bool {
        let Self::Http2(sender) = self else { return false };
        let readiness = sender.poll_ready(&mut task::Context::from_waker(task::Waker::noop()));
        matches!(readiness, Poll::Ready(Err(error)) if error.reason() == Some(h2::Reason::NO_ERROR))
    }

    /// Posts `body` and replaces it with the reply's.
    pub async fn post(&mut self, gateway: &Gateway, path: &str, body: &mut Vec<u8>) -> io::Result<http1::Head> {
        match self {
            Self::Http1(stream) => post_http1(stream, http1_request(gateway, path, std::mem::take(body)), body).await,
            Self::Http2(sender) => {
                let request = http::Request::post(gateway.url_of(path))
                    .header(http::header::CONTENT_TYPE, http::HeaderValue::from_static("application/json"))
                    .header(http::header::CONTENT_LENGTH, body.len());
                post_http2(sender, request.body(()).map_err(io::Error::other)?, body).await.map_err(io::Error::other)
            }
        }
    }
}

fn http1_request(Gateway { prefix, authority, .. }: &Gateway, path: &str, body: Vec<u8>) -> Vec<u8> {
    let length = body.len();
    let head = format!(
        "POST {prefix}{path} HTTP/1.1\r\nhost: {authority}\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n"
    );
    [head.as_bytes(), &body].concat()
}

async fn post_http1(stream: &mut Box<dyn Stream>, request: Vec<u8>, body: &mut Vec<u8>) -> io::Result<http1::Head> {
    stream.write_all(&request).await?;
    drop(request);
    stream.flush().await?;
    let mut reply = Vec::new();
    while reply.len() < BODY_BYTES_MAX && poll_fn(|cx| poll_append(stream, &mut reply, cx)).await? > 0 {
        if let Some(head) = http1::parse(&reply, body)? {
            return Ok(head);
        }
    }
    Err(io::Error::other("the connection closed before a whole reply"))
}

/// Takes memory only for bytes that have come.
fn poll_append(stream: &mut Box<dyn Stream>, bytes: &mut Vec<u8>, cx: &mut task::Context) -> Poll<io::Result<usize>> {
    let mut space = [MaybeUninit::uninit(); READ_BYTES];
    let mut read = ReadBuf::uninit(&mut space);
    task::ready!(Pin::new(stream).poll_read(cx, &mut read))?;
    bytes.extend_from_slice(read.filled());
    Poll::Ready(Ok(read.filled().len()))
}

async fn post_http2(
    sender: &mut h2::client::SendRequest<Bytes>,
    request: http::Request<()>,
    body: &mut Vec<u8>,
) -> Result<http1::Head, h2::Error> {
    poll_fn(|cx| sender.poll_ready(cx)).await?;
    let (reply, mut upload) = sender.send_request(request, false)?;
    upload.send_data(std::mem::take(body).into(), true)?;
    let (head, mut download) = reply.await?.into_parts();
    while let Some(chunk) = download.data().await.transpose()?.filter(|_| body.len() < BODY_BYTES_MAX) {
        download.flow_control().release_capacity(chunk.len())?;
        body.extend_from_slice(&chunk);
    }
    let asked = head.headers.get(http::header::RETRY_AFTER).map(|header| retry_after(header.as_bytes(), body));
    Ok(http1::Head { status: head.status.as_u16(), closing: false, retry_after: asked.unwrap_or_default() })
}
