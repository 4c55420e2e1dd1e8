//! HTTP/2 on one connection. The `h2` library has the protocol's state.

mod hpack;
mod stream;
mod streams;
mod tables;

pub(crate) use tables::STREAM_BYTES;

use crate::connection::{Connection, Stream};
use crate::exchange::HEADER_BYTES_MAX;
use crate::frames::Followed;
use crate::reply::CHUNK_BYTES_MAX;
use h2::server::Builder;
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use streams::Streams;
use tables::{STREAMS_MAX, Tables, Traffic};
use tallow_runtime::Gather;

/// What a connection holds before its buffers grow, as measured over TLS.
const CONNECTION_BYTES: usize = 48 << 10;
/// How much of its requests a client may send before we have taken them.
const WINDOW_BYTES: u32 = 1 << 20;

/// Answers a connection's requests.
pub(crate) async fn serve(connection: &Connection, stream: Gather<&mut dyn Stream>) {
    let tasks = &connection.worker.tasks;
    tasks.own(|account| account.is_http2 = true);
    let (traffic, mut tables) = (Traffic::new(), Tables::new(tasks.now()));
    let followed = Followed { stream: stream.clone(), read: &traffic.read, written: &traffic.written };
    let streams = RefCell::new(Streams::new(connection));
    let mut accepting = pin!(accept(connection, followed, &streams));
    let step = poll_fn(|cx| {
        streams.borrow_mut().take_responses();
        let has_ended = accepting.as_mut().poll(cx).is_ready() || matches!(stream.poll_send(cx), Poll::Ready(Err(_)));
        streams.borrow_mut().drop_reset();
        tasks.own(|account| account.kept_bytes = CONNECTION_BYTES + streams.borrow().bytes());
        tasks.own(|it| it.table_bytes = tables.end_step(&traffic, (it.requests + it.unsent) as usize, tasks.now()));
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    });
    step.await;
}

/// Starts each stream, until the connection ends.
async fn accept(connection: &Connection, stream: impl Stream, streams: &RefCell<Streams<'_>>) -> Result<(), h2::Error> {
    let mut session = Builder::new()
        .initial_window_size(WINDOW_BYTES)
        .initial_connection_window_size(WINDOW_BYTES)
        .max_send_buffer_size(CHUNK_BYTES_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        .max_header_list_size(HEADER_BYTES_MAX as u32)
        // A proxy withdraws a stream for each of its clients that gives up, which in a storm is thousands.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize)
        // An evicted stream may draw such resets, and they must not end a proxy's connection. They are charged instead.
        .max_local_error_reset_streams(None)
        .handshake(stream)
        .await?;
    let mut is_closing = false;
    let step = poll_fn(|cx| {
        if !is_closing && connection.worker.tasks.peek(|account| account.is_closing) {
            // Requests that the client has sent by the time that it hears of this are still answered.
            session.graceful_shutdown();
            is_closing = true;
        }
        while let Some((request, respond)) = ready!(session.poll_accept(cx)).transpose()? {
            streams.borrow_mut().start(request, respond);
        }
        Poll::Ready(Ok(()))
    });
    step.await
}
