//! HTTP/2 on one connection. The `h2` library has the protocol's state, and each stream is a task of the thread, so that it
//! takes its own turns and can be evicted by itself.

mod hpack;
mod stream;
mod tables;

pub(crate) use tables::STREAM_BYTES;

use crate::account::{Account, Kind};
use crate::connection::{Connection, Stream};
use crate::exchange::{FORWARDED_FOR, HEADER_BYTES_MAX, REQUEST_BYTES};
use crate::frames::Followed;
use crate::reply::CHUNK_BYTES_MAX;
use h2::RecvStream;
use h2::server::{Builder, SendResponse};
use http::HeaderValue;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, ready};
use stream::Chunk;
use tables::{STREAMS_MAX, Tables, Traffic};
use tallow_runtime::Gather;

/// What a connection holds before its buffers grow, as measured over TLS.
const CONNECTION_BYTES: usize = 48 << 10;
/// How much of its requests a client may send before we have taken them.
const WINDOW_BYTES: u32 = 1 << 20;

/// Answers a connection's requests.
pub(crate) async fn serve(connection: &Connection, stream: Gather<&mut dyn Stream>) {
    let tasks = &connection.worker.tasks;
    tasks.own(|account| account.kept_bytes = CONNECTION_BYTES);
    let (traffic, mut tables) = (Traffic::new(), Tables::new(tasks.now()));
    let followed = Followed { stream: stream.clone(), read: &traffic.read, written: &traffic.written };
    let mut accepting = pin!(accept(connection, followed));
    let step = poll_fn(|cx| {
        let has_ended = accepting.as_mut().poll(cx).is_ready() || matches!(stream.poll_send(cx), Poll::Ready(Err(_)));
        tasks.own(|it| it.table_bytes = tables.end_step(&traffic, (it.requests + it.unsent) as usize, tasks.now()));
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    });
    step.await;
}

/// Starts a task for each stream, until the connection ends.
async fn accept(connection: &Connection, stream: impl Stream) -> Result<(), h2::Error> {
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
            start(connection, request, respond);
        }
        Poll::Ready(Ok(()))
    });
    step.await
}

fn start(connection: &Connection, request: http::Request<RecvStream>, respond: SendResponse<Chunk>) {
    let tasks = &connection.worker.tasks;
    let lines = std::iter::once_with(|| request.headers().get_all(FORWARDED_FOR)).flatten();
    let mut account =
        Account::new(connection.caller_of(lines.map(HeaderValue::as_bytes)), Kind::Stream, 0, tasks.now());
    (account.requests, account.request_bytes) = (1, REQUEST_BYTES + HEADER_BYTES_MAX);
    tasks.spawn(account, Some(tasks.current()), stream::serve(connection.worker.clone(), request, respond));
}
