//! HTTP/1.1 on a connection that is mostly idle.
//!
//! The library's state and buffers are two thirds of what a connection holds, and between requests they hold nothing.
//! So they are freed then, and built again when bytes come. Memory that was just freed is also still in the cache.

use crate::connection::{HEADER_BYTES_MAX, Stream};
use crate::reply::Reply;
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::server::conn::http1::{Builder, Connection};
use hyper::service::HttpService;
use hyper_util::rt::TokioIo;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

type Library<S> = Connection<TokioIo<Rewind>, S>;

/// A connection and the service that answers on it. Exactly one of the fields is present.
pub(crate) struct Http1<S: HttpService<Incoming>> {
    idle: Option<(Rewind, S)>,
    busy: Option<Box<Library<S>>>,
}

impl<S: HttpService<Incoming, ResBody = Reply> + Unpin> Http1<S> {
    pub(crate) fn new(stream: Box<dyn Stream>, service: S) -> Self {
        Self { idle: Some((Rewind { unread: Bytes::new(), stream }, service)), busy: None }
    }

    /// The library's connection, which is built if there is none.
    pub(crate) fn library(&mut self) -> Pin<&mut Library<S>> {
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

    /// Frees the library's connection. That must have written all of its replies, and be waiting for a request.
    pub(crate) fn rest(&mut self) {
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
