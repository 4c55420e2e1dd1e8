//! WebSockets, which carry subscriptions to and from the gateway (NUT-17).

use crate::connection::Stream;
use crate::frames::{Followed, Frames, Observer};
use crate::worker::Worker;
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use http::{HeaderValue, Method, header};
use std::cell::RefCell;
use std::future::poll_fn;
use std::io::Cursor;
use std::task::Poll;
use std::time::Duration;
use tallow_gateway::{Response, SOCKET_MESSAGE_BYTES_MAX, SocketId};
use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, interval_at};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::OpCode;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

pub(crate) const PATH: &str = "/v1/ws";
/// A client that answers pings is not idle.
const PING_INTERVAL: Duration = Duration::from_secs(30);
/// What a socket holds before its buffers grow, as measured over TLS.
const SOCKET_BYTES: usize = 20 << 10;
/// Its subscriptions take no more than twice the messages that made them, and at most this much besides their coins.
const SUBSCRIPTIONS_BYTES_MAX: usize = 32 << 10;

/// If this is a sound request for a WebSocket, the key that accepts it.
pub(crate) fn accept_key(method: &Method, headers: &[httparse::Header]) -> Option<HeaderValue> {
    let request = http::Request::builder().method(method);
    let request = headers.iter().fold(request, |request, header| request.header(header.name, header.value));
    create_response(&request.body(()).ok()?).ok()?.headers_mut().remove(header::SEC_WEBSOCKET_ACCEPT)
}

/// The response to any other request for [`PATH`].
pub(crate) fn refusal(status: u16) -> Response {
    Response::error(status, "this path takes a WebSocket over HTTP/1.1")
}

/// Ends a socket's subscriptions when it is dropped.
struct Open<'a>(&'a Worker, SocketId);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.front.with(|front, _| {
            front.sockets.remove(&self.1);
            front.gateway.close_socket(self.1);
        });
    }
}

/// Serves a WebSocket to its end. What is `unread` came behind the request that opened it.
///
/// Nothing is read while there is something to send, and a coin earns at most two notices. That bounds the queue.
pub(crate) async fn serve(worker: &Worker, id: SocketId, stream: &mut dyn Stream, unread: Vec<u8>) {
    let (tasks, limit) = (&worker.tasks, Some(SOCKET_MESSAGE_BYTES_MAX));
    let config = WebSocketConfig::default().read_buffer_size(4096).max_message_size(limit).max_frame_size(limit);
    let (read, written) = (&RefCell::<Frames<Messages>>::default(), &RefCell::<Frames<()>>::default());
    read.borrow_mut().follow(&unread);
    let followed = Followed { stream, read, written };
    let mut socket = WebSocketStream::from_partially_read(followed, unread, Role::Server, Some(config)).await;
    let (sender, mut outgoing) = unbounded_channel();
    let _open = Open(worker, id);
    worker.front.poke(|front| front.sockets.insert(id, (sender, tasks.current())));
    let caller = tasks.own(|account| {
        account.kept_bytes = SOCKET_BYTES;
        account.caller
    });
    let mut pings = interval_at(Instant::now() + PING_INTERVAL, PING_INTERVAL);
    loop {
        let closing =
            poll_fn(|_| if tasks.peek(|account| account.is_closing) { Poll::Ready(()) } else { Poll::Pending });
        let next = poll_fn(|cx| {
            let next = socket.poll_next_unpin(cx);
            let frames = read.borrow();
            let is_midway = !frames.is_between_frames() || frames.observer.unfinished.is_some();
            tasks.own(|account| {
                // The silence before a message is no stall.
                if is_midway && account.requests == 0 {
                    account.since = tasks.now();
                }
                account.requests = is_midway.into();
                account.meter.note_promised(frames.observer.longest);
            });
            next
        });
        let sent = tokio::select! {
            biased;
            () = closing => return drop(socket.send(Message::Close(None)).await),
            Some(text) = outgoing.recv() => {
                tasks.own(|account| (account.request_bytes, account.since) = (account.request_bytes - text.capacity(), tasks.now()));
                socket.send(Message::text(text)).await
            }
            _ = pings.tick() => socket.send(Message::Ping(Bytes::new())).await,
            incoming = next => {
                let Some(Ok(incoming)) = incoming else { return };
                let is_request = incoming.is_text() || incoming.is_binary();
                tasks.own(|account| {
                    account.since = tasks.now();
                    account.meter.note_whole_request();
                    let grown = account.kept_bytes + if is_request { 2 * incoming.len() } else { 0 };
                    account.kept_bytes = grown.min(SOCKET_BYTES + SUBSCRIPTIONS_BYTES_MAX);
                });
                if is_request {
                    worker.front.with(|front, cx| front.gateway.socket_message(id, caller, &incoming.into_data(), cx));
                }
                // This gives the gateway its turn, and sends any answer to a ping, before more is read.
                tokio::task::yield_now().await;
                socket.flush().await
            }
        };
        if sent.is_err() {
            return;
        }
    }
}

/// The lengths of a client's messages. The library makes room for a whole frame as soon as it has read the length.
#[derive(Default)]
struct Messages {
    longest: usize,
    /// The length so far of a message that lacks its last frame.
    unfinished: Option<usize>,
}

impl Observer for Messages {
    fn head(&mut self, bytes: &[u8]) -> Option<u64> {
        // The library ends the socket at a head that it cannot read.
        let Ok(head) = FrameHeader::parse(&mut Cursor::new(bytes)) else { return Some(u64::MAX) };
        let (head, length) = head?;
        let message = self.unfinished.unwrap_or(0).saturating_add(length.try_into().unwrap_or(usize::MAX));
        self.longest = self.longest.max(message);
        if matches!(head.opcode, OpCode::Data(_)) {
            self.unfinished = (!head.is_final).then_some(message);
        }
        Some(length)
    }
}
