//! A small HTTP server for operators' pages. The public API has its own.

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

pub use hyper::StatusCode;

const CONNECTIONS_MAX: usize = 64;
/// A connection serves one request, so that idle clients cannot use up the places.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(10);

/// An answer.
#[derive(Debug)]
pub struct Page {
    /// Its status.
    pub status: StatusCode,
    /// Its media type.
    pub content_type: &'static str,
    /// Its body.
    pub body: String,
}

impl Page {
    /// Plain text.
    pub fn text(status: StatusCode, body: impl Into<String>) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: body.into() }
    }
}

/// Answers each request with the page for its path, until it is dropped.
pub async fn serve(listener: TcpListener, page: impl AsyncFn(&str) -> Page + 'static) {
    let (page, places) = (Rc::new(page), Arc::new(Semaphore::new(CONNECTIONS_MAX)));
    while let Ok(place) = places.clone().acquire_owned().await {
        let (socket, _) = accept(&listener).await;
        let page = page.clone();
        tokio::task::spawn_local(async move {
            let service = service_fn(|request: Request<_>| {
                let page = &page;
                async move {
                    let Page { status, content_type, body } = page(request.uri().path()).await;
                    Response::builder()
                        .status(status)
                        .header(CONTENT_TYPE, content_type)
                        .header(CACHE_CONTROL, "no-store")
                        .body(Full::<Bytes>::from(body))
                }
            });
            let connection = http1::Builder::new().keep_alive(false).serve_connection(TokioIo::new(socket), service);
            // What goes wrong here is the client's affair.
            _ = tokio::time::timeout(CONNECTION_TIME_MAX, connection).await;
            drop(place);
        });
    }
}

/// The next connection. Errors, such as having no descriptors left, pass with time.
pub(crate) async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
