//! A port's connections. When it has its fill, a new one displaces an old one, so those that are merely held open keep nobody
//! out. That is taken from the more numerous kind: those that have shown a key or a link, or those that have not.

use crate::lock;
use crate::metrics::METRICS;
use crate::problem::Code;
use crate::tls::Tls;
use anyhow::{Context, Result};
use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use axum::response::Response;
use futures_util::TryFutureExt;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Once};
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::oneshot;

const CONNECTIONS_MAX: usize = 4096;
const HEAD_BYTES_MAX: usize = 16 << 10;
/// How long a connection may take to send the head of its next request.
const HEAD_PATIENCE: Duration = Duration::from_secs(75);
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(20);

/// The untrusted connections and the trusted, by age. Dropping a sender closes its connection.
#[derive(Default)]
struct Open([BTreeMap<u64, oneshot::Sender<()>>; 2]);

impl Open {
    fn add(&mut self, number: u64) -> oneshot::Receiver<()> {
        if self.0.iter().map(BTreeMap::len).sum::<usize>() >= CONNECTIONS_MAX {
            self.displace();
        }
        let (keeper, displaced) = oneshot::channel();
        self.0[0].insert(number, keeper);
        displaced
    }

    fn displace(&mut self) {
        self.0.iter_mut().max_by_key(|kind| kind.len()).and_then(BTreeMap::pop_first);
        METRICS.displaced.add(1);
    }
}

/// A request's connection. It is among the request's extensions.
pub struct Connection {
    open: Arc<Mutex<Open>>,
    number: u64,
    trusted: Once,
}

impl Connection {
    /// Notes that it has shown a shop's key or an order's link.
    pub fn trust(&self) {
        self.trusted.call_once(|| {
            let [untrusted, trusted] = &mut lock(&self.open).0;
            trusted.extend(untrusted.remove_entry(&self.number));
        });
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        lock(&self.open).0[usize::from(self.trusted.is_completed())].remove(&self.number);
    }
}

pub async fn bind(address: &str) -> Result<TcpListener> {
    let bind = async {
        let address = tokio::net::lookup_host(address).await?.next().context("it has no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        anyhow::Ok(socket.listen(CONNECTIONS_MAX as u32)?)
    };
    bind.await.with_context(|| format!("cannot listen on {address}"))
}

/// Errors, such as having no descriptors left, pass with time.
pub async fn rest_after(error: &std::io::Error) {
    tracing::warn!(%error, "cannot accept a connection");
    tokio::time::sleep(Duration::from_millis(100)).await;
}

/// Answers unknown paths and methods in the form of every other refusal.
pub fn with_fallbacks(routes: Router) -> Router {
    routes
        .fallback(async || Code::NotFound.because("there is nothing at this path"))
        .method_not_allowed_fallback(async || Code::MethodNotAllowed.because("this path takes other methods"))
}

/// Most refusals can come before the body is read. hyper then closes the connection, and the client must know not to use it again.
fn close_if_refused(mut response: Response) -> Response {
    if response.status().is_client_error() && response.status() != StatusCode::CONFLICT {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

pub async fn serve(listener: TcpListener, routes: Router, tls: Option<Arc<Tls>>) {
    let (open, routes) = (Arc::<Mutex<Open>>::default(), TowerToHyperService::new(routes));
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_PATIENCE).max_buf_size(HEAD_BYTES_MAX);
    for number in 0.. {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                lock(&open).displace();
                rest_after(&error).await;
                continue;
            }
        };
        _ = socket.set_nodelay(true);
        let displaced = lock(&open).add(number);
        let (connection, routes) =
            (Arc::new(Connection { open: open.clone(), number, trusted: Once::new() }), routes.clone());
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            request.extensions_mut().insert(connection.clone());
            let has_body = !request.body().is_end_stream();
            routes.call(request).map_ok(move |response| if has_body { close_if_refused(response) } else { response })
        });
        let (http, acceptor) = (http.clone(), tls.as_deref().map(Tls::acceptor));
        let served = async move {
            match acceptor {
                None => _ = http.serve_connection(TokioIo::new(socket), service).await,
                Some(acceptor) => {
                    if let Ok(Ok(session)) = tokio::time::timeout(HANDSHAKE_PATIENCE, acceptor.accept(socket)).await {
                        _ = http.serve_connection(TokioIo::new(session), service).await;
                    }
                }
            }
        };
        tokio::spawn(async {
            tokio::select! {
                _ = served => {}
                _ = displaced => {}
            }
        });
    }
}
