//! HTTP/1.1 on one connection: one request at a time, and no buffer between them.

mod parser;

pub use parser::{HeadError, Http1Head, Parser};

use crate::account::Kind;
use crate::connection::{Connection, Stream};
use crate::exchange::{self, BodyError, InProgress};
use crate::front::Held;
use crate::reply::{CHUNK_BYTES_MAX, Reply};
use crate::socket;
use crate::worker::Worker;
use http::Method;
use parser::SPARE;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tallow_cashu::{Code, Refusal};
use tallow_gateway::Response;
use tallow_runtime::Spare;
use tokio::io::{AsyncWriteExt, ReadBuf};

const READ_BYTES: usize = 8 << 10;
/// The most that is kept in order to learn whether a client is still there. TCP tells of a close only after all that
/// was sent before it.
const AHEAD_BYTES_MAX: usize = 128 << 10;
/// Room for the status line and the headers of most responses.
const HEAD_BYTES: usize = 256;

/// Answers a connection's requests. If it becomes a WebSocket, this returns what has come after the last of them.
pub(crate) async fn serve(connection: &Connection, stream: &mut dyn Stream) -> Option<Vec<u8>> {
    let mut client = Client { worker: &connection.worker, stream, parser: Parser::default() };
    loop {
        let next = match poll_fn(|cx| client.poll_head(cx)).await {
            Ok(Some(head)) => {
                connection.lend_to_client(&head.forwarded_for).await;
                client.exchange(head).await?
            }
            Ok(None) => Next::Close,
            Err(error) => {
                let refusal = Refusal::new(Code::Malformed, format!("the request cannot be read: {error}"));
                client.write(&Reply::Json(refusal.into()), Some("close"), true).await?;
                Next::Drain
            }
        };
        client.note_buffers_freed();
        if matches!(next, Next::Request) {
            connection.take_back();
        }
        match next {
            Next::Request if client.parser.unread().is_empty() => {}
            // Each pipelined request takes a step of its own, or one read could keep the thread for milliseconds.
            Next::Request => connection.worker.tasks.next_step().await,
            Next::WebSocket => return Some(client.parser.unread().to_vec()),
            Next::Close => return client.stream.shutdown().await.ok().and(None),
            Next::Drain => return Box::pin(client.drain()).await.and(None),
        }
    }
}

/// What follows a response.
#[derive(Clone, Copy)]
enum Next {
    Request,
    WebSocket,
    Close,
    /// A close, while the client may still be sending its request.
    Drain,
}

/// One connection. Its methods give `None` once the client has gone.
struct Client<'a> {
    worker: &'a Rc<Worker>,
    stream: &'a mut dyn Stream,
    parser: Parser,
}

impl Client<'_> {
    fn poll_read(&mut self, cx: &mut Context) -> Poll<Option<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        let read = ready!(Pin::new(&mut *self.stream).poll_read(cx, &mut buffer));
        self.parser.extend(buffer.filled());
        Poll::Ready(read.ok().filter(|()| !buffer.filled().is_empty()))
    }

    /// Waits for a head. Once the connection has been told to close, it waits only for one that has begun.
    fn poll_head(&mut self, cx: &mut Context) -> Poll<Result<Option<Http1Head>, HeadError>> {
        let tasks = &self.worker.tasks;
        loop {
            if let Some(head) = self.parser.head()? {
                return Poll::Ready(Ok(Some(head)));
            }
            let head_bytes = self.parser.unread().len();
            if head_bytes > 0 {
                tasks.own(|account| account.head_bytes = head_bytes);
            }
            match self.poll_read(cx) {
                Poll::Ready(Some(())) => {}
                Poll::Pending if head_bytes > 0 || !tasks.peek(|account| account.is_closing) => return Poll::Pending,
                _ => return Poll::Ready(Ok(None)),
            }
        }
    }

    /// Reads the rest of a request, and answers it.
    async fn exchange(&mut self, mut request: Http1Head) -> Option<Next> {
        let tasks = &self.worker.tasks;
        let mut progress = InProgress::begin(tasks, tasks.current());
        let mut next = if request.keeps_alive { Next::Request } else { Next::Close };
        let reply = if request.head.is_for_gateway() {
            match self.submit(&mut request, &mut progress).await {
                Ok(Ok(mut held)) => Reply::Json(poll_fn(|cx| self.poll_response(&mut held, cx)).await?),
                Ok(Err(response)) => Reply::Json(response),
                Err(response) => {
                    next = Next::Drain;
                    Reply::Json(response)
                }
            }
        } else {
            if request.has_body || self.parser.body(|_| ()).is_err() {
                next = Next::Drain;
            }
            match request.accept_key {
                Some(key) if !request.has_body => {
                    tasks.own(|account| account.kind = Kind::WebSocket);
                    next = Next::WebSocket;
                    Reply::Upgrade(key)
                }
                _ if request.head.method == Method::OPTIONS => Reply::Preflight,
                _ => Reply::Json(socket::refusal(426)),
            }
        };
        progress.note_reply(&reply);
        if matches!(next, Next::Request) && (self.worker.is_leaving() || tasks.peek(|account| account.is_closing)) {
            next = Next::Close;
        }
        let connection = match next {
            Next::Close | Next::Drain => Some("close"),
            Next::Request | Next::WebSocket => request.is_http10.then_some("keep-alive"),
        };
        self.write(&reply, connection, request.head.method != Method::HEAD).await?;
        Some(next)
    }

    /// Reads a body and hands its request to the gateway. The outer error is the response to a body that cannot be read.
    async fn submit(
        &mut self,
        request: &mut Http1Head,
        progress: &mut InProgress,
    ) -> Result<Result<Held, Response>, Response> {
        let worker = self.worker;
        progress.give_way(worker, &request.head).await;
        let mut submit = |body: &[u8]| progress.submit(worker, &mut request.head, body);
        // Most bodies have come with their heads.
        if let Some(submitted) = self.parser.body(&mut submit)? {
            return Ok(submitted);
        }
        let rest = async {
            if request.expects_continue {
                self.send(b"HTTP/1.1 100 Continue\r\n\r\n").await.ok_or(BodyError::Broken)?;
            }
            loop {
                exchange::note_body_bytes(&worker.tasks, self.parser.bytes());
                poll_fn(|cx| self.poll_read(cx)).await.ok_or(BodyError::Broken)?;
                if let Some(submitted) = self.parser.body(&mut submit)? {
                    return Ok(submitted);
                }
            }
        };
        Box::pin(exchange::in_body_time(worker, rest)).await
    }

    /// Waits for the bank's response, and reads on meanwhile, so that a client that goes has its request cancelled.
    fn poll_response(&mut self, held: &mut Held, cx: &mut Context) -> Poll<Option<Response>> {
        if let Some(response) = held.take_response() {
            return Poll::Ready(Some(response));
        }
        while self.parser.unread().len() < AHEAD_BYTES_MAX {
            if ready!(self.poll_read(cx)).is_none() {
                return Poll::Ready(None);
            }
        }
        Poll::Pending
    }

    /// Writes a response, with this value for its `Connection` header.
    async fn write(&mut self, reply: &Reply, connection: Option<&str>, has_body: bool) -> Option<()> {
        let body = reply.body().filter(|_| has_body).map_or(&[][..], |body| body);
        let mut chunks = body.chunks(CHUNK_BYTES_MAX);
        let start = encode(self.worker, reply, connection, chunks.next().unwrap_or_default());
        self.send(&start).await?;
        SPARE.with(|spare| spare.give(start));
        for chunk in chunks {
            self.send(chunk).await?;
        }
        Some(())
    }

    async fn send(&mut self, bytes: &[u8]) -> Option<()> {
        self.stream.write_all(bytes).await.ok()?;
        self.stream.flush().await.ok()
    }

    /// Drops what the client still sends. To close a socket with bytes unread resets it, and a client that is still
    /// writing would never see its response.
    async fn drain(&mut self) -> Option<()> {
        let Worker { tasks, limits, .. } = &**self.worker;
        tasks.own(|account| account.meter.lingers = true);
        self.stream.shutdown().await.ok()?;
        let drained = poll_fn(|cx| {
            loop {
                self.parser = Parser::default();
                self.note_buffers_freed();
                match self.poll_read(cx) {
                    Poll::Ready(Some(())) => {}
                    Poll::Pending if !tasks.peek(|account| account.is_closing) => return Poll::Pending,
                    _ => return Poll::Ready(()),
                }
            }
        });
        tokio::time::timeout(limits.body_time, drained).await.ok()
    }

    fn note_buffers_freed(&self) {
        self.worker.tasks.own(|account| account.meter.note_buffers_freed(self.parser.bytes()));
    }
}

/// The head of a response, and so much of its body.
fn encode(worker: &Worker, reply: &Reply, connection: Option<&str>, body: &[u8]) -> Vec<u8> {
    let (status, mut bytes) = (reply.status(), SPARE.with(Spare::take));
    bytes.reserve_exact(HEAD_BYTES + body.len());
    for part in ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"] {
        bytes.extend_from_slice(part.as_bytes());
    }
    let mut add = |name: &str, value: &[u8]| {
        [name.as_bytes(), b": ", value, b"\r\n"].into_iter().for_each(|part| bytes.extend_from_slice(part));
    };
    reply.headers(worker, |name, value| add(name.as_str(), value.as_bytes()));
    connection.inspect(|value| add("connection", value.as_bytes()));
    reply.body().inspect(|whole| add("content-length", itoa::Buffer::new().format(whole.len()).as_bytes()));
    bytes.extend_from_slice(b"\r\n");
    bytes.extend_from_slice(body);
    bytes
}
