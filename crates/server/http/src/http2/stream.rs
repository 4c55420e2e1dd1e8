//! One HTTP/2 request and its response.

use crate::exchange::{self, BodyError, CLIENT_VERSION, Head, InProgress, REQUEST_BYTES, held_bytes};
use crate::reply::{CHUNK_BYTES_MAX, Reply};
use crate::socket;
use crate::tasks::{TaskId, Tasks};
use crate::worker::Worker;
use bytes::{Buf, Bytes};
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::header::CONTENT_LENGTH;
use http::{HeaderName, Method};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use tallow_cashu::limits::BODY_BYTES_MAX;

/// Answers a request of the connection that is taking a step. To drop the future resets the stream.
pub(super) fn serve(
    worker: Rc<Worker>,
    request: http::Request<RecvStream>,
    mut respond: SendResponse<Chunk>,
) -> impl Future<Output = ()> {
    let (connection, (parts, body)) = (worker.tasks.current(), request.into_parts());
    let mut progress = InProgress::begin(&worker.tasks, connection);
    // The rest of the head is dropped now. Compressed headers can take far more memory than they took on the wire.
    let has_client_version = parts.headers.contains_key(const { HeaderName::from_static(CLIENT_VERSION) });
    let asks_for_bank = parts.uri.query() == Some(tallow_gateway::BANK_QUERY);
    let mut head = Head { method: parts.method, path: parts.uri.path().to_owned(), has_client_version, asks_for_bank };
    let length = parts.headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
    // Thousands of these futures wait for the bank at once. So what only a late body or a long response needs is boxed.
    let mut upload = Some(Upload { stream: body, length, whole: Vec::new() });
    async move {
        let tasks = &worker.tasks;
        let reply = if head.is_for_gateway() {
            progress.give_way(&worker, &head).await;
            let mut read = |cx: &mut Context| upload.as_mut().expect("it is read once").poll_whole(tasks, cx);
            let body = match read(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(body) => body.map_err(Into::into),
                Poll::Pending => Box::pin(exchange::in_body_time(&worker, poll_fn(read))).await,
            };
            // That frees any trailers.
            upload.take();
            Reply::Json(match body.and_then(|body| progress.submit(&worker, &mut head, &body)) {
                Ok(mut held) => {
                    let answered = poll_fn(|cx| match held.take_response() {
                        None => respond.poll_reset(cx).map(|_| None),
                        response => Poll::Ready(response),
                    });
                    let Some(response) = answered.await else { return };
                    response
                }
                Err(response) => response,
            })
        } else if head.method == Method::OPTIONS {
            Reply::Preflight
        } else {
            // A 426 must name the protocol in `Upgrade`, and HTTP/2 forbids that header (RFC 9113, 8.2.2).
            Reply::Json(socket::refusal(505))
        };
        progress.note_reply(&reply);
        tasks.wake_to_write(connection);
        let (head, body) = encode(&worker, reply, head.method != Method::HEAD);
        let Ok(mut stream) = respond.send_response(head, body.is_empty()) else { return };
        // A short body takes less memory in the library than its task would while it waited.
        if body.len() > REQUEST_BYTES {
            Box::pin(write_long(tasks, connection, stream, body)).await;
        } else if !body.is_empty() {
            let _unsent = Some(Unsent::charge(tasks, connection, body.len()));
            _ = stream.send_data(Chunk { bytes: body, _unsent }, true);
        }
    }
}

/// A request's body, whose head may have stated its `length`.
struct Upload {
    stream: RecvStream,
    length: Option<usize>,
    whole: Vec<u8>,
}

impl Upload {
    fn poll_whole(&mut self, tasks: &Tasks, cx: &mut Context) -> Poll<Result<Bytes, BodyError>> {
        if self.length > Some(BODY_BYTES_MAX) {
            return Poll::Ready(Err(BodyError::TooLarge));
        }
        while let Some(data) = ready!(self.stream.poll_data(cx)) {
            let data = data.map_err(|_| BodyError::Broken)?;
            self.stream.flow_control().release_capacity(data.len()).map_err(|_| BodyError::Broken)?;
            if self.whole.len() + data.len() > BODY_BYTES_MAX {
                return Poll::Ready(Err(BodyError::TooLarge));
            }
            if self.whole.is_empty() && self.stream.is_end_stream() {
                return Poll::Ready(Ok(data));
            }
            self.whole.extend_from_slice(&data);
            exchange::note_body_bytes(tasks, self.whole.capacity());
        }
        Poll::Ready(Ok(std::mem::take(&mut self.whole).into()))
    }
}

/// Hands a body to the library, as fast as the client takes it. It gives `None` if the stream has been reset.
async fn write_long(tasks: &Rc<Tasks>, connection: TaskId, mut stream: SendStream<Chunk>, body: Bytes) -> Option<()> {
    let mut pieces = body.chunks(CHUNK_BYTES_MAX);
    while let Some(piece) = pieces.next() {
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|cx| stream.poll_capacity(cx)).await?.ok()?;
        }
        // A slice would keep the whole body alive.
        let bytes = if piece.len() < body.len() { Bytes::copy_from_slice(piece) } else { body.clone() };
        let is_last = pieces.len() == 0;
        let _unsent = is_last.then(|| Unsent::charge(tasks, connection, body.len().min(CHUNK_BYTES_MAX)));
        stream.send_data(Chunk { bytes, _unsent }, is_last).ok()?;
    }
    Some(())
}

/// The head of a response, and the body to send.
fn encode(worker: &Worker, reply: Reply, has_body: bool) -> (http::Response<()>, Bytes) {
    let mut head = http::Response::new(());
    *head.status_mut() = reply.status();
    let headers = head.headers_mut();
    reply.headers(worker, |name, value| _ = headers.insert(name, value.clone()));
    match reply {
        Reply::Json(response) if has_body => return (head, response.body),
        // The end of the stream is that of the body, so only a response to HEAD needs to state its length.
        Reply::Json(response) => _ = headers.insert(CONTENT_LENGTH, response.body.len().into()),
        Reply::Preflight | Reply::Upgrade(_) => {}
    }
    (head, Bytes::new())
}

/// A piece of a response's body.
pub(super) struct Chunk {
    bytes: Bytes,
    _unsent: Option<Unsent>,
}

impl Buf for Chunk {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

/// Charges the end of a response to its connection, since the library may hold that after the stream's task has ended.
struct Unsent {
    tasks: Rc<Tasks>,
    connection: TaskId,
    bytes: usize,
}

impl Unsent {
    fn charge(tasks: &Rc<Tasks>, connection: TaskId, length: usize) -> Self {
        let bytes = held_bytes(length);
        tasks.update(connection, |it| (it.unsent, it.unsent_bytes) = (it.unsent + 1, it.unsent_bytes + bytes));
        Self { tasks: tasks.clone(), connection, bytes }
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        let Self { tasks, connection, bytes } = self;
        tasks.update(*connection, |it| (it.unsent, it.unsent_bytes) = (it.unsent - 1, it.unsent_bytes - *bytes));
    }
}
