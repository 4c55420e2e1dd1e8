//! One request and its response.

use crate::allowance::Charge;
use crate::connection::Connection;
use crate::front::Held;
use crate::socket;
use crate::worker::Worker;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode};
use std::convert::Infallible;
use std::rc::Rc;
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_gateway::{Request, Response};

/// A request or response up to this long counts as small.
const BODY_BYTES_SMALL: usize = 32 << 10;
/// What a request holds while its body is awaited, besides the body.
const REQUEST_BYTES_EXTRA: usize = 1024;
const RETRY_AFTER_SECONDS: [&str; 5] = ["1", "2", "3", "4", "5"];
static CLIENT_VERSION: HeaderName = HeaderName::from_static("client-version");

pub(crate) type HttpResponse = hyper::Response<Full<Bytes>>;

pub(crate) async fn respond(
    connection: Rc<Connection>,
    mut request: hyper::Request<Incoming>,
) -> Result<HttpResponse, Infallible> {
    let worker = &*connection.worker;
    if request.method() == Method::OPTIONS {
        return Ok(preflight());
    }
    if request.uri().path() == socket::PATH {
        return Ok(socket::accept(&connection, request));
    }
    let body = match read_body(worker, request.body_mut()).await {
        Ok(body) => body,
        Err(response) => return Ok(encode(worker, response)),
    };
    let _waiting = connection.waiting();
    let held = Held::start(
        &worker.front,
        &Request {
            method: request.method().as_str(),
            path: request.uri().path(),
            has_client_version: request.headers().contains_key(&CLIENT_VERSION),
            body: &body,
            caller: connection.caller,
        },
    );
    // Both point into the connection's read buffer, which can be used again once they are gone.
    drop((request, body));
    let response = match held {
        Ok(held) => held.response().await,
        Err(response) => response,
    };
    Ok(encode(worker, response))
}

/// Reads a body within the limits on size, time and memory. Memory is charged as bytes arrive, not as they are promised.
async fn read_body(worker: &Worker, body: &mut Incoming) -> Result<Bytes, Response> {
    let promised = body.size_hint().exact().map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX));
    match promised {
        Some(0) => return Ok(Bytes::new()),
        Some(bytes) if bytes > BODY_BYTES_MAX => return Err(Response::too_large()),
        _ => {}
    }
    let is_small = promised.is_some_and(|bytes| bytes <= BODY_BYTES_SMALL);
    let allowance = if is_small { &worker.small_bodies } else { &worker.large_bodies };
    let read = async {
        let (mut whole, mut charge) = (Vec::new(), allowance.charge(REQUEST_BYTES_EXTRA));
        while allowance.fullness() < 1.0 {
            let Some(frame) = body.frame().await else { return Ok(whole.into()) };
            let frame = frame.map_err(|_| Response::unavailable("the body did not arrive whole"))?;
            let Ok(data) = frame.into_data() else { continue };
            if whole.len() + data.len() > BODY_BYTES_MAX {
                return Err(Response::too_large());
            }
            if whole.is_empty() && body.is_end_stream() {
                return Ok(data);
            }
            charge.add(data.len());
            whole.extend_from_slice(&data);
        }
        Err(shed(worker))
    };
    let time_max = worker.limits.body_time / if allowance.fullness() < 0.5 { 1 } else { 10 };
    tokio::time::timeout(time_max, read).await.unwrap_or_else(|_| Err(shed(worker)))
}

fn shed(worker: &Worker) -> Response {
    worker.front.with(|front, _| front.stats.shed += 1);
    Response::busy()
}

/// A large body, which is charged for until the client has taken it.
struct Charged {
    body: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

pub(crate) fn encode(worker: &Worker, Response { status, mut body, allow, .. }: Response) -> HttpResponse {
    if body.len() > BODY_BYTES_SMALL {
        // Nothing is lost by this: the same request gets the same answer later.
        if worker.responses.fullness() >= 1.0 {
            return encode(worker, shed(worker));
        }
        body = Bytes::from_owner(Charged { _charge: worker.responses.charge(body.len()), body });
    }
    let mut response = hyper::Response::new(Full::new(body));
    *response.status_mut() = StatusCode::from_u16(status).expect("the gateway's statuses are valid");
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, const { HeaderValue::from_static("*") });
    if let Some(method) = allow {
        headers.insert(header::ALLOW, HeaderValue::from_static(method));
    }
    if status == 503 {
        let seconds = worker.front.with(|_, cx| RETRY_AFTER_SECONDS[cx.random.usize(..RETRY_AFTER_SECONDS.len())]);
        headers.insert(header::RETRY_AFTER, HeaderValue::from_static(seconds));
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, const { HeaderValue::from_static("retry-after") });
    }
    response
}

/// Any page may call the bank, since no request carries credentials that a browser would add by itself.
fn preflight() -> HttpResponse {
    let response = hyper::Response::builder()
        .status(StatusCode::NO_CONTENT)
        .header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .header(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "*")
        .header(header::ACCESS_CONTROL_MAX_AGE, "86400");
    response.body(Full::default()).expect("the headers are valid")
}
