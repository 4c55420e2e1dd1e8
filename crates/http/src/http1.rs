//! HTTP/1.1 on a connection that is mostly idle.
//!
//! The library's state and buffers are two thirds of what a connection holds, and between requests they hold nothing.
//! So they are freed then, and built again when bytes come. Memory that was just freed is also still in the cache.

use crate::account::Account;
use crate::connection::{HEADER_BYTES_MAX, Stream};
use crate::parked::Parked;
use crate::reply::Reply;
use crate::worker::Worker;
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::server::conn::http1::{Builder, Connection};
use hyper::service::HttpService;
use hyper_util::rt::TokioIo;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that is read to learn whether a client is still there.
const AHEAD_BYTES: usize = 2048;

type Library<S> = Connection<TokioIo<Rewind>, S>;

/// A connection and the service that answers on it. Exactly one of `idle` and `busy` is present.
pub(crate) struct Http1<S: HttpService<Incoming>> {
    idle: Option<(Rewind, S)>,
    busy: Option<Box<Library<S>>>,
    parked: Option<Parked>,
}

impl<S: HttpService<Incoming, ResBody = Reply> + Unpin> Http1<S> {
    pub(crate) fn new(stream: Box<dyn Stream>, service: S) -> Self {
        Self { idle: Some((Rewind { unread: Bytes::new(), stream }, service)), busy: None, parked: None }
    }

    /// Takes a step. At the connection's end, it says whether that was an orderly one by the library.
    pub(crate) fn step(&mut self, worker: &Worker, cx: &mut Context) -> Poll<bool> {
        loop {
            if let Some((parked, (stream, _))) = self.parked.as_mut().zip(self.idle.as_mut()) {
                if !matches!(ready!(parked.poll(worker, stream, cx)), Ok(true)) {
                    return Poll::Ready(false);
                }
                self.parked = None;
                worker.tasks.own(|account| account.meter.note_buffers_freed(stream.unread.len()));
                if !worker.tasks.peek(|account| account.is_closing) && ready!(stream.poll_has_more(cx)).is_err() {
                    return Poll::Ready(false);
                }
            }
            let stepped = self.library().poll(cx);
            self.parked = worker.parked.take();
            if let Poll::Ready(end) = stepped {
                return Poll::Ready(end.is_ok());
            }
            if self.parked.is_some() || worker.tasks.peek(Account::is_between_requests) {
                self.rest();
                let unread = self.idle.as_ref().map_or(0, |(stream, _)| stream.unread.len());
                worker.tasks.own(|account| account.meter.note_buffers_freed(unread));
            }
            if self.parked.is_none() {
                return Poll::Pending;
            }
        }
    }

    /// Has it take no more requests. One that is parked sees to that itself.
    pub(crate) fn wind_down(&mut self) {
        if self.parked.is_none() {
            self.library().graceful_shutdown();
        }
    }

    /// The library's connection, which is built if there is none.
    fn library(&mut self) -> Pin<&mut Library<S>> {
        Pin::new(self.busy.get_or_insert_with(|| {
            let (stream, service) = self.idle.take().expect("a connection that is not busy is idle");
            let connection = Builder::new()
                // The worker's sweep stands in for a timer on each request's headers.
                .header_read_timeout(None)
                .max_buf_size(4 * HEADER_BYTES_MAX as usize)
                .writev(false)
                .serve_connection(TokioIo::new(stream), service);
            Box::new(connection)
        }))
    }

    /// Frees the library's connection. That must have written all of its replies, and read no part of a request that it keeps.
    fn rest(&mut self) {
        if let Some(parts) = self.busy.take().map(|connection| connection.into_parts()) {
            let mut stream = parts.io.into_inner();
            if !parts.read_buf.is_empty() {
                stream.unread = [parts.read_buf, stream.unread].concat().into();
            }
            self.idle = Some((stream, parts.service));
        }
    }

    /// The stream, from the first byte that was not part of a request.
    pub(crate) fn into_stream(mut self) -> Option<Box<dyn Stream>> {
        self.rest();
        Some(Box::new(self.idle?.0))
    }
}

/// A stream with some bytes put back.
pub(crate) struct Rewind {
    unread: Bytes,
    stream: Box<dyn Stream>,
}

impl Rewind {
    /// Waits until there is something to read, or says that there never will be.
    pub(crate) fn poll_has_more(&mut self, cx: &mut Context) -> Poll<io::Result<bool>> {
        if self.unread.is_empty() {
            let mut space = [MaybeUninit::uninit(); AHEAD_BYTES];
            let mut buffer = ReadBuf::uninit(&mut space);
            ready!(Pin::new(&mut self.stream).poll_read(cx, &mut buffer))?;
            self.unread = Bytes::copy_from_slice(buffer.filled());
        }
        Poll::Ready(Ok(!self.unread.is_empty()))
    }
}

impl AsyncRead for Rewind {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.stream).poll_read(cx, buffer);
        }
        let length = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Rewind {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
