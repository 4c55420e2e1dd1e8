//! One HTTP/2 request and its response.

use crate::exchange::{self, BodyError, CLIENT_VERSION, Head, InProgress, REQUEST_BYTES, held_bytes};
use crate::front::Held;
use crate::reply::{CHUNK_BYTES_MAX, Reply};
use crate::socket;
use crate::tasks::{TaskId, Tasks};
use crate::worker::Worker;
use bytes::{Buf, Bytes};
use h2::RecvStream;
use h2::server::SendResponse;
use http::header::CONTENT_LENGTH;
use http::{HeaderName, Method};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_gateway::{Caller, Response};

/// A request that has yet to be answered. To drop it resets its stream.
pub(super) struct Exchange {
    respond: SendResponse<Chunk>,
    progress: InProgress,
    connection: TaskId,
    wants_body: bool,
}

/// A request that the gateway has yet to be given.
pub(super) struct Incoming {
    head: Head,
    /// The length that its head states.
    length: Option<usize>,
    /// What has been taken of its body, and the rest.
    start: Bytes,
    body: RecvStream,
}

impl Incoming {
    /// Whether it is for the gateway, and its body has come in one piece.
    pub(super) fn is_whole(&mut self) -> bool {
        if let Poll::Ready(Some(Ok(data))) = self.body.poll_data(&mut Context::from_waker(Waker::noop())) {
            _ = self.body.flow_control().release_capacity(data.len());
            self.start = data;
        }
        !self.start.is_empty() && self.body.is_end_stream() && self.head.is_for_gateway()
    }

    async fn read_rest(&mut self, tasks: &Tasks) -> Result<(), BodyError> {
        if self.length > Some(BODY_BYTES_MAX) {
            return Err(BodyError::TooLarge);
        }
        let mut whole = std::mem::take(&mut self.start).to_vec();
        loop {
            exchange::note_body_bytes(tasks, whole.capacity());
            let Some(data) = self.body.data().await else { break };
            let data = data.map_err(|_| BodyError::Broken)?;
            self.body.flow_control().release_capacity(data.len()).map_err(|_| BodyError::Broken)?;
            if whole.len() + data.len() > BODY_BYTES_MAX {
                return Err(BodyError::TooLarge);
            }
            whole.extend_from_slice(&data);
        }
        self.start = whole.into();
        Ok(())
    }
}

impl Exchange {
    /// Begins a request of the connection that is taking a step.
    pub(super) fn begin(
        tasks: &Rc<Tasks>,
        request: http::Request<RecvStream>,
        respond: SendResponse<Chunk>,
    ) -> (Self, Incoming) {
        let (connection, (parts, body)) = (tasks.current(), request.into_parts());
        let (progress, wants_body) = (InProgress::begin(tasks, connection), parts.method != Method::HEAD);
        // The rest of the head is dropped now. Compressed headers can take far more memory than they took on the wire.
        let has_client_version = parts.headers.contains_key(const { HeaderName::from_static(CLIENT_VERSION) });
        let head = Head { method: parts.method, path: parts.uri.path().to_owned(), has_client_version };
        let length = parts.headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        (Self { respond, progress, connection, wants_body }, Incoming { head, length, start: Bytes::new(), body })
    }

    /// Hands a whole request to the gateway, which may respond at once.
    pub(super) fn submit(
        &mut self,
        worker: &Rc<Worker>,
        mut request: Incoming,
        caller: Caller,
    ) -> Result<Held, Response> {
        self.progress.submit(worker, caller, &mut request.head, &request.start)
    }

    pub(super) fn poll_reset(&mut self, cx: &mut Context) -> Poll<()> {
        self.respond.poll_reset(cx).map(drop)
    }

    /// Does everything, in a task of its own.
    pub(super) async fn serve(mut self, worker: Rc<Worker>, mut request: Incoming, caller: Caller) {
        let reply = if request.head.is_for_gateway() {
            let read = exchange::in_body_time(&worker, request.read_rest(&worker.tasks)).await;
            Reply::Json(match read.and_then(|()| self.submit(&worker, request, caller)) {
                Ok(mut held) => {
                    let answered = poll_fn(|cx| match held.take_response() {
                        None => self.poll_reset(cx).map(|()| None),
                        response => Poll::Ready(response),
                    });
                    let Some(response) = answered.await else { return };
                    response
                }
                Err(response) => response,
            })
        } else if request.head.method == Method::OPTIONS {
            Reply::Preflight
        } else {
            // A 426 must name the protocol in `Upgrade`, and HTTP/2 forbids that header (RFC 9113, 8.2.2).
            Reply::Json(socket::refusal(505))
        };
        worker.tasks.wake_to_write(self.connection);
        self.reply(worker, reply).await;
    }

    /// It waits only with a body of over [`REQUEST_BYTES`].
    pub(super) async fn reply(mut self, worker: Rc<Worker>, reply: Reply) {
        self.progress.note_reply(&reply);
        write(&worker, self.connection, &mut self.respond, &reply, self.wants_body).await;
    }
}

/// Hands a response to the library, as fast as the client takes it. It gives `None` if the stream has been reset.
async fn write(
    worker: &Worker,
    connection: TaskId,
    respond: &mut SendResponse<Chunk>,
    reply: &Reply,
    has_body: bool,
) -> Option<()> {
    let body = reply.body().filter(|body| has_body && !body.is_empty());
    let mut stream = respond.send_response(encode(worker, reply, has_body), body.is_none()).ok()?;
    let Some(body) = body else { return Some(()) };
    let mut pieces = body.chunks(CHUNK_BYTES_MAX);
    while let Some(piece) = pieces.next() {
        // A short body takes less memory in the library than its task would while it waited.
        if body.len() > REQUEST_BYTES {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                poll_fn(|cx| stream.poll_capacity(cx)).await?.ok()?;
            }
        }
        // A slice would keep the whole body alive.
        let bytes = if piece.len() < body.len() { Bytes::copy_from_slice(piece) } else { body.clone() };
        let is_last = pieces.len() == 0;
        let _unsent = is_last.then(|| Unsent::charge(&worker.tasks, connection, body.len().min(CHUNK_BYTES_MAX)));
        stream.send_data(Chunk { bytes, _unsent }, is_last).ok()?;
    }
    Some(())
}

fn encode(worker: &Worker, reply: &Reply, has_body: bool) -> http::Response<()> {
    let mut head = http::Response::new(());
    *head.status_mut() = reply.status();
    let headers = head.headers_mut();
    reply.headers(worker, |name, value| _ = headers.insert(name, value.clone()));
    // The end of the stream is that of the body, so only a response to HEAD needs to state its length.
    reply.body().filter(|_| !has_body).inspect(|body| _ = headers.insert(CONTENT_LENGTH, body.len().into()));
    head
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
