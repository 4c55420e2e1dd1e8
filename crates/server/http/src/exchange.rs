//! One request and its response.

use crate::connection::HEADER_BYTES_MAX;
use crate::front::Held;
use crate::parked::{self, Parked};
use crate::reply::{InProgress, REQUEST_BYTES, Reply, held_bytes};
use crate::socket;
use crate::tasks::TaskId;
use crate::worker::Worker;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode, Version};
use std::convert::Infallible;
use std::rc::Rc;
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_gateway::{Request, Response};

const RETRY_AFTER_SECONDS: [&str; 5] = ["1", "2", "3", "4", "5"];
static CLIENT_VERSION: HeaderName = HeaderName::from_static("client-version");

pub(crate) type HttpResponse = hyper::Response<Bytes>;

/// Answers a request that has come on `connection`. It is charged to the task that awaits the answer.
pub(crate) fn respond(
    worker: Rc<Worker>,
    connection: TaskId,
    request: hyper::Request<Incoming>,
) -> impl Future<Output = Result<hyper::Response<Reply>, Infallible>> {
    let mut progress = InProgress::begin(&worker.tasks, connection, !request.body().is_end_stream());
    // The library leaves out the body of a response to HEAD only over HTTP/1.1.
    let is_bodiless = request.method() == Method::HEAD && request.version() == Version::HTTP_2;
    let mut call = if request.method() == Method::OPTIONS {
        Err(Box::new(preflight()))
    } else if request.uri().path() == socket::PATH {
        Err(Box::new(socket::accept(&worker, &request)))
    } else {
        Ok(Call::new(request))
    };
    async move {
        let response = match &mut call {
            Ok(call) => {
                let response = match call.start(&worker, &mut progress).await {
                    // The library must have nothing left to write when it is dropped.
                    Ok(held) if call.is_plain && !worker.tasks.peek(|account| account.meter.is_blocked) => {
                        worker.parked.set(Some(Parked::new(held, progress)));
                        return std::future::pending().await;
                    }
                    Ok(held) => held.response().await,
                    Err(response) => response,
                };
                encode(&worker, response)
            }
            Err(response) => std::mem::take(&mut **response),
        };
        progress.set_at_bank(false);
        Ok(response.map(|body| Reply::new(if is_bodiless { Bytes::new() } else { body }, progress)))
    }
}

/// What the gateway needs of a request. Compressed headers can take far more memory than they took on the wire.
struct Call {
    method: Method,
    /// A copy, since a slice would keep alive the buffer in which the head came.
    path: String,
    has_client_version: bool,
    is_plain: bool,
    body: Incoming,
}

impl Call {
    fn new(request: hyper::Request<Incoming>) -> Self {
        let (is_plain, (head, body)) = (parked::is_plain(&request), request.into_parts());
        let has_client_version = head.headers.contains_key(&CLIENT_VERSION);
        Self { method: head.method, path: head.uri.path().to_owned(), has_client_version, is_plain, body }
    }

    /// Reads the body and hands the request to the gateway, or else gives its response.
    async fn start(&mut self, worker: &Rc<Worker>, progress: &mut InProgress) -> Result<Held, Response> {
        let body = read_body(worker, &mut self.body).await?;
        progress.set_at_bank(true);
        let caller = worker.tasks.own(|account| {
            // The parsed request is at most about twice as large as its body.
            account.request_bytes = held_bytes(body.len());
            account.caller
        });
        let (method, path) = (self.method.as_str(), &std::mem::take(&mut self.path));
        Held::start(worker, &Request { method, path, has_client_version: self.has_client_version, body: &body, caller })
    }
}

/// Reads a body within the limits on size and time. Memory is charged as bytes arrive, not as they are promised.
async fn read_body(worker: &Worker, body: &mut Incoming) -> Result<Bytes, Response> {
    match body.size_hint().exact() {
        Some(0) => return Ok(Bytes::new()),
        Some(bytes) if bytes > BODY_BYTES_MAX as u64 => return Err(Response::too_large()),
        _ => {}
    }
    let read = async {
        let mut whole = Vec::new();
        loop {
            // The request's path may be as long as its head.
            worker
                .tasks
                .own(|account| account.request_bytes = REQUEST_BYTES + HEADER_BYTES_MAX as usize + whole.capacity());
            let Some(frame) = body.frame().await else { return Ok(whole.into()) };
            let frame = frame.map_err(|_| Response::unavailable("the body did not arrive whole"))?;
            let Ok(data) = frame.into_data() else { continue };
            if whole.len() + data.len() > BODY_BYTES_MAX {
                return Err(Response::too_large());
            }
            if whole.is_empty() && body.is_end_stream() {
                return Ok(data);
            }
            whole.extend_from_slice(&data);
        }
    };
    // Most bodies have come with their heads, and need no timer.
    let late = async { Box::pin(tokio::time::sleep(worker.limits.body_time)).await };
    tokio::select! {
        biased;
        body = read => body,
        () = late => {
            worker.front.poke(|front| front.stats.shed += 1);
            Err(Response::busy())
        }
    }
}

pub(crate) fn encode(worker: &Worker, response: Response) -> HttpResponse {
    let mut encoded = HttpResponse::default();
    *encoded.status_mut() = StatusCode::from_u16(response.status).expect("the gateway's statuses are valid");
    headers(worker, &response, |name, value| {
        encoded.headers_mut().insert(name, HeaderValue::from_str(value).expect("our headers are plain text"));
    });
    encoded.map(|_| response.body)
}

/// Gives each header of a response, but for those that the HTTP library adds.
pub(crate) fn headers(worker: &Worker, response: &Response, mut add: impl FnMut(HeaderName, &str)) {
    add(header::CONTENT_TYPE, "application/json");
    add(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*");
    if let Some(method) = response.allow {
        add(header::ALLOW, method);
    }
    if let Some(signature) = &response.signature {
        add(HeaderName::from_static(tallow_cashu::treasury::SIGNATURE_HEADER), &signature.to_string());
    }
    if response.status == 503 {
        let seconds = worker.front.with(|_, cx| RETRY_AFTER_SECONDS[cx.random.usize(..RETRY_AFTER_SECONDS.len())]);
        add(header::RETRY_AFTER, seconds);
        add(header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after");
    }
}

/// Any page may call the bank, since no request carries credentials that a browser would add by itself.
fn preflight() -> HttpResponse {
    let response = hyper::Response::builder()
        .status(StatusCode::NO_CONTENT)
        .header(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .header(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST")
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "*")
        .header(header::ACCESS_CONTROL_MAX_AGE, "86400");
    response.body(Bytes::new()).expect("the headers are valid")
}
