//! HTTP/1.1 on a connection that is mostly idle.
//!
//! The library's state and buffers are two thirds of what a connection holds, and between requests they hold nothing.
//! So they are freed then, and built again when bytes come. Memory that was just freed is also still in the cache.

use crate::account::{Account, Kind};
use crate::connection::{HEADER_BYTES_MAX, Stream};
use crate::parked::{self, Parked};
use crate::reply::Reply;
use crate::rewind::Rewind;
use crate::tasks::Tasks;
use crate::worker::Worker;
use hyper::body::Incoming;
use hyper::server::conn::http1::{Builder, Connection};
use hyper::service::HttpService;
use hyper_util::rt::TokioIo;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tallow_cashu::{Code, Refusal};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

/// A little more than fit in the limit of HTTP/2, which counts 32 bytes for each besides its text.
const HEADERS_MAX: usize = HEADER_BYTES_MAX as usize / 32;

type Library<'a, S> = Connection<TokioIo<Lent<'a>>, S>;

/// A connection and the service that answers on it. Exactly one of `idle` and `busy` is present.
pub(crate) struct Http1<'a, S: HttpService<Incoming>> {
    worker: &'a Worker,
    stream: Rewind,
    idle: Option<S>,
    busy: Option<Box<Library<'a, S>>>,
    parked: Option<Parked>,
}

/// How a connection's requests have ended.
pub(crate) enum End {
    /// Its client has gone, or has had its last response without the library.
    Closed,
    Library(hyper::Result<()>),
}

impl<'a, S: HttpService<Incoming, ResBody = Reply> + Unpin> Http1<'a, S> {
    pub(crate) fn new(worker: &'a Worker, stream: Box<dyn Stream>, service: S) -> Self {
        Self { worker, stream: Rewind::new(stream), idle: Some(service), busy: None, parked: None }
    }

    /// Takes a step.
    pub(crate) fn step(&mut self, cx: &mut Context) -> Poll<End> {
        let (worker, tasks) = (self.worker, &self.worker.tasks);
        loop {
            if let Some(parked) = &mut self.parked {
                if !matches!(ready!(parked.poll(worker, &mut self.stream, cx)), Ok(true)) {
                    return Poll::Ready(End::Closed);
                }
                self.parked = None;
                self.note_buffers_freed();
                if !tasks.peek(|account| account.is_closing) && ready!(self.stream.poll_readable(cx)).is_err() {
                    return Poll::Ready(End::Closed);
                }
            }
            let stepped = self.library().poll(cx);
            self.parked = worker.parked.take();
            if let Poll::Ready(end) = stepped {
                return Poll::Ready(End::Library(end));
            }
            if self.parked.is_some() || tasks.peek(Account::is_between_requests) {
                self.rest();
            }
            if self.parked.is_none() {
                // The library stops looking for the end of the stream once any byte has followed a request.
                let is_waiting = tasks.peek(|account| account.at_bank > 0);
                return if is_waiting { self.stream.poll_gone(cx).map(|()| End::Closed) } else { Poll::Pending };
            }
        }
    }

    /// Has it take no more requests. One that is parked sees to that itself.
    pub(crate) fn wind_down(&mut self) {
        if self.parked.is_none() {
            self.library().graceful_shutdown();
        }
    }

    /// Closes the connection, unless it has become a WebSocket. Then this gives its stream, from the first byte that was
    /// not part of a request.
    pub(crate) async fn finish(mut self, end: End) -> Option<Box<dyn Stream>> {
        let End::Library(result) = end else { return None };
        let (tasks, owes_refusal) = (&self.worker.tasks, self.rest());
        match result {
            Ok(()) if tasks.peek(|account| account.kind == Kind::WebSocket) => return Some(Box::new(self.stream)),
            Err(error) if owes_refusal => {
                let refusal = Refusal::new(Code::Malformed, format!("the request cannot be read: {error}"));
                tasks.own(|account| account.has_unread_body = true);
                self.stream.write_all(&parked::encode(self.worker, &refusal.into(), true)).await.ok()?;
                self.stream.shutdown().await.ok()?;
            }
            _ => {}
        }
        // To close a socket with bytes unread resets it, and a client that is still writing never sees its response.
        if tasks.peek(|account| account.has_unread_body) {
            let drained = poll_fn(|cx| {
                let drained = self.stream.poll_drain(cx);
                self.note_buffers_freed();
                if tasks.peek(|account| account.is_closing) { Poll::Ready(()) } else { drained }
            });
            _ = tokio::time::timeout(self.worker.limits.body_time, drained).await;
        }
        None
    }

    /// The library's connection, which is built if there is none.
    fn library(&mut self) -> Pin<&mut Library<'a, S>> {
        Pin::new(self.busy.get_or_insert_with(|| {
            let service = self.idle.take().expect("a connection that is not busy is idle");
            let lent = Lent { stream: self.stream.clone(), tasks: &self.worker.tasks, has_withheld: false };
            let connection = Builder::new()
                // The worker's sweep stands in for a timer on each request's headers.
                .header_read_timeout(None)
                .max_buf_size(4 * HEADER_BYTES_MAX as usize)
                .max_headers(HEADERS_MAX)
                .writev(false)
                .serve_connection(TokioIo::new(lent), service);
            Box::new(connection)
        }))
    }

    /// Frees the library's connection, and says whether an error of its own was withheld. It must have written all of its
    /// replies, and read no part of a request that it keeps.
    fn rest(&mut self) -> bool {
        let Some(parts) = self.busy.take().map(|connection| connection.into_parts()) else { return false };
        self.stream.put_back(&parts.read_buf);
        self.idle = Some(parts.service);
        self.worker.tasks.own(|account| account.owes_response = false);
        self.note_buffers_freed();
        parts.io.inner().has_withheld
    }

    fn note_buffers_freed(&self) {
        self.worker.tasks.own(|account| account.meter.note_buffers_freed(self.stream.unread_bytes()));
    }
}

/// The stream as the library has it.
///
/// The library answers a head that it cannot read by itself, with no body and so no code, and has no setting against that.
/// So what it writes when no response is owed is withheld, and [`Http1::finish`] writes a refusal in its place.
pub(crate) struct Lent<'a> {
    stream: Rewind,
    tasks: &'a Tasks,
    has_withheld: bool,
}

impl AsyncRead for Lent<'_> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.tasks.own(|account| {
            if account.requests == 0 && !account.has_unread_body {
                account.head_bytes += buffer.filled().len() - before;
            }
        });
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Lent<'_> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.has_withheld |= self.tasks.peek(|account| !account.owes_response);
        if self.has_withheld { Poll::Ready(Ok(bytes.len())) } else { Pin::new(&mut self.stream).poll_write(cx, bytes) }
    }

    /// The library calls this only once it has written all that it has.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.tasks.own(|account| account.owes_response = account.requests > 0);
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.has_withheld { Poll::Ready(Ok(())) } else { Pin::new(&mut self.stream).poll_shutdown(cx) }
    }
}
