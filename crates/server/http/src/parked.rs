//! An HTTP/1.1 request that waits for the bank without the HTTP library.
//!
//! The library's state is dozens of cache lines, and with thousands of requests waiting they are all cold by the time
//! the response comes. So it is dropped once it has read a plain request, and the response is written here. The library
//! still parses every byte that a client sends.

use crate::exchange;
use crate::front::Held;
use crate::reply::{CHUNK_BYTES_MAX, InProgress, held_bytes};
use crate::rewind::Rewind;
use crate::worker::Worker;
use hyper::header::{CONNECTION, EXPECT, TRANSFER_ENCODING};
use hyper::{Method, StatusCode, Version};
use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};
use tallow_gateway::Response;
use tokio::io::AsyncWrite;

/// Room for the status line and the headers of any response.
const HEAD_BYTES: usize = 256;

/// Whether the response needs nothing but a status, fixed headers and a body, and leaves the connection open.
pub(crate) fn is_plain<B>(request: &hyper::Request<B>) -> bool {
    let asks_more = |(name, value): (_, &hyper::header::HeaderValue)| {
        // The library closes the connection after a request that has both an encoding and a length (RFC 9112, 6.1).
        name == EXPECT
            || name == TRANSFER_ENCODING
            || name == CONNECTION && !value.as_bytes().eq_ignore_ascii_case(b"keep-alive")
    };
    (request.method(), request.version()) == (&Method::POST, Version::HTTP_11)
        && !request.headers().iter().any(asks_more)
}

/// A request that has been read to its end. Dropping it cancels it.
pub(crate) struct Parked {
    stage: Stage,
    progress: InProgress,
}

enum Stage {
    Held(Held),
    Writing { bytes: Vec<u8>, written: usize, is_last: bool },
}

impl Parked {
    pub(crate) fn new(held: Held, progress: InProgress) -> Self {
        Self { stage: Stage::Held(held), progress }
    }

    /// Waits for the response, writes it, and says whether the connection goes on.
    pub(crate) fn poll(&mut self, worker: &Worker, stream: &mut Rewind, cx: &mut Context) -> Poll<io::Result<bool>> {
        loop {
            match &mut self.stage {
                Stage::Held(held) => {
                    let Some(response) = held.take_response() else {
                        // A client that goes has its request cancelled.
                        return stream.poll_gone(cx).map(|()| Ok(false));
                    };
                    self.progress.set_at_bank(false);
                    let is_last = worker.tasks.own(|account| {
                        account.request_bytes = held_bytes(response.body.len());
                        account.is_closing
                    });
                    self.stage = Stage::Writing { bytes: encode(worker, &response, is_last), written: 0, is_last };
                }
                Stage::Writing { bytes, written, .. } if *written < bytes.len() => {
                    let chunk = &bytes[*written..bytes.len().min(*written + CHUNK_BYTES_MAX)];
                    match ready!(Pin::new(&mut *stream).poll_write(cx, chunk))? {
                        0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                        count => *written += count,
                    }
                }
                Stage::Writing { is_last: true, .. } => return Pin::new(stream).poll_shutdown(cx).map_ok(|()| false),
                Stage::Writing { .. } => return Pin::new(stream).poll_flush(cx).map_ok(|()| true),
            }
        }
    }
}

/// Gives the bytes that the library would.
pub(crate) fn encode(worker: &Worker, response: &Response, is_last: bool) -> Vec<u8> {
    let status = StatusCode::from_u16(response.status).expect("the gateway's statuses are valid");
    let mut bytes = Vec::with_capacity(HEAD_BYTES + response.body.len());
    let mut line = |parts: &[&str]| {
        parts.iter().for_each(|part| bytes.extend_from_slice(part.as_bytes()));
        bytes.extend_from_slice(b"\r\n");
    };
    line(&["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default()]);
    exchange::headers(worker, response, |name, value| line(&[name.as_str(), ": ", value]));
    if is_last {
        line(&["connection: close"]);
    }
    line(&["content-length: ", itoa::Buffer::new().format(response.body.len())]);
    worker.date.with(worker.tasks.now(), |date| line(&["date: ", date]));
    line(&[]);
    bytes.extend_from_slice(&response.body);
    bytes
}

/// The value of the `Date` header, and until when it is fresh.
#[derive(Default)]
pub(crate) struct Date(RefCell<Option<(String, Instant)>>);

impl Date {
    fn with(&self, now: Instant, call: impl FnOnce(&str)) {
        let mut date = self.0.borrow_mut();
        date.take_if(|(_, until)| now >= *until);
        let format = || (httpdate::fmt_http_date(SystemTime::now()), now + Duration::from_secs(1));
        call(&date.get_or_insert_with(format).0);
    }
}
