//! WebSockets, which carry subscriptions to and from the gateway (NUT-17).

use crate::connection::Connection;
use crate::exchange::{HttpResponse, encode};
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::body::Incoming;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use std::future::poll_fn;
use std::time::Duration;
use tallow_gateway::{Caller, Response, SOCKET_MESSAGE_BYTES_MAX};
use tokio::io::AsyncReadExt;
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, interval_at, timeout};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

pub(crate) const PATH: &str = "/v1/ws";
/// A client that answers pings is not idle.
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// What a socket holds besides its buffers and its unspent coins, at the most subscriptions that it may have.
const SUBSCRIPTIONS_BYTES: usize = 32 << 10;
const SEND_TIME_MAX: Duration = Duration::from_secs(30);

/// Answers a request for a WebSocket. Its connection goes on to [`serve`] it.
pub(crate) fn accept(connection: &Connection, caller: Caller, mut request: hyper::Request<Incoming>) -> HttpResponse {
    match create_response_with_body(&request, Bytes::new) {
        Ok(response) => {
            // Even a proxy gives a WebSocket a connection to itself.
            connection.charge.caller.set(caller);
            connection.upgrade.set(Some(hyper::upgrade::on(&mut request)));
            response
        }
        Err(_) => encode(&connection.worker, Response::error(426, "this path takes a WebSocket over HTTP/1.1")),
    }
}

/// Serves a WebSocket to its end. Its connection then ends its subscriptions.
///
/// Nothing is read while there is something to send, and a coin earns at most two notices. That bounds the queue.
pub(crate) async fn serve(connection: &Connection, upgrade: OnUpgrade) {
    let Ok(stream) = upgrade.await else { return };
    let limit = Some(SOCKET_MESSAGE_BYTES_MAX);
    let config = WebSocketConfig::default().read_buffer_size(4096).max_message_size(limit).max_frame_size(limit);
    // The limit is never reached, and serves to count the bytes that are read.
    let (reader, writer) = tokio::io::split(TokioIo::new(stream));
    let (stream, mut limit_between_frames) = (tokio::io::join(reader.take(u64::MAX), writer), u64::MAX);
    let mut socket = WebSocketStream::from_raw_socket(stream, Role::Server, Some(config)).await;
    let (front, id) = (&connection.worker.front, connection.caller.connection);
    let (sender, mut outgoing) = unbounded_channel();
    let caller = connection.charge.caller.get();
    let charge = connection.charge.request(caller, connection.worker.rounds.now());
    front.with(|front, _| front.sockets.insert(id, (sender, charge.clone())));
    connection.grow(SUBSCRIPTIONS_BYTES);
    let mut pings = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        let next = poll_fn(|cx| {
            let next = socket.poll_next_unpin(cx);
            // The library makes room for a whole frame as soon as it has read the length.
            if next.is_pending() && socket.get_ref().reader().limit() != limit_between_frames {
                connection.meter.assume_longest_message();
                connection.charge.standing.penalise();
            }
            next
        });
        let message = tokio::select! {
            biased;
            () = connection.closing.notified() => Message::Close(None),
            Some(text) = outgoing.recv() => {
                charge.resize(charge.bytes().saturating_sub(text.capacity()));
                charge.since.set(Some(connection.worker.rounds.now()));
                drop(connection.waiting());
                Message::text(text)
            }
            _ = pings.tick() => Message::Ping(Default::default()),
            incoming = next => {
                let Some(Ok(incoming)) = incoming else { break };
                limit_between_frames -= frame_bytes(incoming.len());
                drop(connection.waiting());
                if incoming.is_text() || incoming.is_binary() {
                    connection.meter.note_whole_request();
                    front.with(|front, cx| front.gateway.socket_message(id, caller, &incoming.into_data(), cx));
                }
                // This gives the gateway its turn, and sends any answer to a ping, before more is read.
                tokio::task::yield_now().await;
                let Ok(Ok(())) = timeout(SEND_TIME_MAX, socket.flush()).await else { break };
                continue;
            }
        };
        let is_last = message.is_close();
        if !matches!(timeout(SEND_TIME_MAX, socket.send(message)).await, Ok(Ok(()))) || is_last {
            break;
        }
    }
}

/// The length of a client's frame: two bytes, any longer form of the length, a mask and the payload (RFC 6455, 5.2).
fn frame_bytes(payload: usize) -> u64 {
    let length = match payload {
        0..126 => 0,
        126..65_536 => 2,
        _ => 8,
    };
    2 + length + 4 + payload as u64
}
