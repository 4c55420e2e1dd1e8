//! One client's connection.

use crate::accept::Accepted;
use crate::memory::Charge;
use crate::meter::{Meter, Metered};
use crate::reply::CHUNK_BYTES_MAX;
use crate::streams::{Executor, Streams};
use crate::worker::Worker;
use crate::{exchange, socket};
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;
use tallow_gateway::Caller;
use tallow_runtime::{Gather, Pace};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::timeout;

pub(crate) const HEADER_BYTES_MAX: u32 = 16 << 10;
/// Enough for one proxy connection to carry a worker's whole load while requests are being held.
const STREAMS_MAX: u32 = 4096;
/// What a connection holds besides the buffers that its meter estimates, and what HTTP/2 adds to that.
const CONNECTION_BYTES: usize = 12 << 10;
const HTTP2_BYTES: usize = 64 << 10;
/// The HTTP/2 library's tables keep this much for each of the most streams that it has ever had at once.
const STREAM_SLOT_BYTES: usize = 1536;

pub(crate) struct Connection {
    pub(crate) worker: Rc<Worker>,
    pub(crate) caller: Caller,
    is_proxy: bool,
    pub(crate) opened: Instant,
    pub(crate) charge: Rc<Charge>,
    pub(crate) meter: Arc<Meter>,
    /// What it holds besides its requests and what its meter estimates.
    fixed_bytes: Cell<usize>,
    /// How many things it is waiting on us for.
    waits: Cell<u32>,
    has_parsed_in_step: Cell<bool>,
    pub(crate) stage: Cell<Stage>,
    pub(crate) closing: Notify,
    /// Set once it has asked to become a WebSocket.
    pub(crate) upgrade: Cell<Option<OnUpgrade>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Greeting,
    Serving,
    Closing,
}

/// While this exists the client is waiting for us, so it is neither idle nor slow.
pub(crate) struct Waiting<'a>(&'a Connection);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waits.set(self.0.waits.get() - 1);
        if !self.0.is_waiting() {
            self.0.charge.since.set(Some(self.0.worker.rounds.now()));
        }
    }
}

impl Connection {
    /// Starts to serve a connection, which is the worker's `number`th.
    pub(crate) fn start(worker: &Rc<Worker>, number: u64, Accepted { socket, address, place }: Accepted) {
        let (caller, opened) = (worker.callers.direct(address, number), Instant::now());
        let connection = Rc::new(Self {
            worker: worker.clone(),
            caller,
            is_proxy: worker.callers.is_proxy(address),
            opened,
            charge: worker.memory.charge_connection(caller, opened),
            meter: Arc::default(),
            fixed_bytes: Cell::new(CONNECTION_BYTES),
            waits: Cell::new(0),
            has_parsed_in_step: Cell::new(false),
            stage: Cell::new(Stage::Greeting),
            closing: Notify::new(),
            upgrade: Cell::new(None),
        });
        worker.connections.borrow_mut().insert(number, connection.clone());
        worker.front.with(|front, _| front.stats.accepted += 1);
        tokio::task::spawn_local(async move {
            connection.take_steps(connection.serve(socket)).await;
            connection.charge.let_go();
            connection.worker.connections.borrow_mut().remove(&number);
            connection.worker.front.with(|front, _| {
                front.stats.closed += 1;
                front.sockets.remove(&number).inspect(|_| front.gateway.close_socket(number));
            });
            drop(place);
        });
    }

    pub(crate) fn waiting(&self) -> Waiting<'_> {
        self.waits.set(self.waits.get() + 1);
        self.charge.since.set(None);
        Waiting(self)
    }

    pub(crate) fn is_waiting(&self) -> bool {
        self.waits.get() > 0
    }

    /// Charges it for this many more bytes, for the rest of its life.
    pub(crate) fn grow(&self, bytes: usize) {
        self.fixed_bytes.set(self.fixed_bytes.get() + bytes);
    }

    /// Waits for a step in which no other long body is parsed. A client could finish hundreds of them with one packet.
    pub(crate) async fn turn_to_parse(&self) {
        poll_fn(|cx| {
            if self.has_parsed_in_step.replace(true) {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            Poll::Ready(())
        })
        .await;
    }

    /// Has it finish the requests that it has begun, and take no more.
    pub(crate) fn close(&self) {
        self.stage.set(Stage::Closing);
        self.closing.notify_one();
    }

    /// Polls `work` whenever it is this connection's turn, and charges for that, until it ends or is evicted.
    async fn take_steps(&self, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        poll_fn(|cx| {
            if self.charge.is_evicted() {
                return Poll::Ready(());
            }
            self.charge.hold(cx);
            self.has_parsed_in_step.set(false);
            self.meter.begin_step();
            let polled = self.worker.rounds.step(&self.charge.standing, cx, |cx| work.as_mut().poll(cx));
            self.charge.resize(self.fixed_bytes.get() + self.meter.buffer_bytes());
            if self.meter.unfinished_bytes() > HEADER_BYTES_MAX as usize && self.charge.requests() == 0 {
                self.charge.standing.penalise();
            }
            polled
        })
        .await;
    }

    /// Serves it to its end. What goes wrong with a client's connection is the client's affair, and is not logged.
    async fn serve(self: &Rc<Self>, socket: std::net::TcpStream) {
        // Each stage is boxed so that a connection holds memory only for the one that it is in.
        let greeted = tokio::select! {
            biased;
            greeted = Box::pin(self.greet(socket)) => greeted.ok(),
            () = self.closing.notified() => None,
        };
        self.stage.update(|stage| if stage == Stage::Greeting { Stage::Serving } else { stage });
        match greeted {
            Some((stream, Version::Http1)) => Box::pin(self.speak_http1(stream)).await,
            Some((stream, Version::Http2(pace))) => Box::pin(self.speak_http2(Gather::new(stream, pace))).await,
            None => {}
        }
        if let Some(upgrade) = self.upgrade.take() {
            Box::pin(socket::serve(self, upgrade)).await;
        }
    }

    /// Makes any handshake, and learns which version of HTTP follows.
    async fn greet(&self, socket: std::net::TcpStream) -> io::Result<(Box<dyn Stream>, Version)> {
        socket.set_nodelay(true)?;
        let socket = TcpStream::from_std(socket)?;
        let (pace, meter) = (Pace::of(&socket), self.meter.clone());
        let (is_http2, stream): (bool, Box<dyn Stream>) = if let Some(handshakes) = &self.worker.handshakes {
            let failed = |_: &_| self.worker.front.with(|front, _| front.stats.handshakes_failed += 1);
            let stream = handshakes.accept(Metered::new(socket, meter), self).await.inspect_err(failed)?;
            (stream.get_ref().1.alpn_protocol() == Some(b"h2"), Box::new(stream))
        } else {
            // HTTP/2 opens with a fixed preface, which clients write in one piece.
            let mut first = [0; 3];
            socket.peek(&mut first).await?;
            (first == *b"PRI", Box::new(Metered::new(socket, meter)))
        };
        Ok((stream, if is_http2 { Version::Http2(pace) } else { Version::Http1 }))
    }

    /// Begins the charge for a request, to the client that sent it.
    fn charge_for(&self, request: &hyper::Request<Incoming>) -> Rc<Charge> {
        let forwarded = self.is_proxy.then(|| self.worker.callers.forwarded(request.headers())).flatten();
        self.charge.request(forwarded.unwrap_or(self.caller), self.worker.rounds.now())
    }

    async fn speak_http1(self: &Rc<Self>, stream: Box<dyn Stream>) {
        let service = service_fn(|request| exchange::respond(self.clone(), self.charge_for(&request), request));
        let served = http1::Builder::new()
            // The worker's sweep stands in for a timer on each request's headers.
            .header_read_timeout(None)
            .max_buf_size(4 * HEADER_BYTES_MAX as usize)
            .writev(false)
            .serve_connection(TokioIo::new(stream), service);
        self.run(served.with_upgrades(), |served| served.graceful_shutdown(), |served, cx| served.poll(cx).map(drop))
            .await;
    }

    async fn speak_http2(self: &Rc<Self>, stream: Gather<Box<dyn Stream>>) {
        self.grow(HTTP2_BYTES);
        let (streams, slots) = (Rc::new(Streams::default()), Cell::new(0));
        let service = service_fn(|request| {
            let charge = self.charge_for(&request);
            if self.charge.requests() > slots.get() {
                slots.set(slots.get() + 1);
                self.grow(STREAM_SLOT_BYTES);
            }
            streams.expect(charge.clone());
            exchange::respond(self.clone(), charge, request)
        });
        let served = http2::Builder::new(Executor(Rc::downgrade(&streams)))
            .max_send_buf_size(CHUNK_BYTES_MAX)
            .max_concurrent_streams(STREAMS_MAX)
            .max_header_list_size(HEADER_BYTES_MAX)
            // A proxy withdraws a stream for each of its clients that gives up, which in a storm is thousands.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            // An evicted stream may draw such resets, and they must not end a proxy's connection. The meter bounds them.
            .max_local_error_reset_streams(None)
            .serve_connection(TokioIo::new(stream.clone()), service);
        let step = |served: Pin<&mut _>, cx: &mut Context| {
            // Streams go before the library so that it writes their responses, and after it to start on its requests.
            streams.poll(cx);
            let has_ended = Future::poll(served, cx).is_ready() || matches!(stream.poll_send(cx), Poll::Ready(Err(_)));
            streams.poll(cx);
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        };
        self.run(served, |served| served.graceful_shutdown(), step).await;
    }

    /// Takes steps of `served` until one ends it. At the order to close, it calls `wind_down`.
    async fn run<F>(
        &self,
        served: F,
        wind_down: impl FnOnce(Pin<&mut F>),
        step: impl Fn(Pin<&mut F>, &mut Context) -> Poll<()>,
    ) {
        let mut served = pin!(served);
        tokio::select! {
            biased;
            () = poll_fn(|cx| step(served.as_mut(), cx)) => return,
            () = self.closing.notified() => wind_down(served.as_mut()),
        }
        // If it is just becoming a WebSocket, that must close too.
        self.close();
        let linger = self.worker.limits.sweep_interval();
        while timeout(linger, poll_fn(|cx| step(served.as_mut(), cx))).await.is_err() && self.is_waiting() {}
    }
}

enum Version {
    Http1,
    Http2(Pace),
}

/// A socket, with or without TLS.
trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}
