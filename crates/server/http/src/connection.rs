//! One client's connection.

use crate::accept::Accepted;
use crate::account::{Account, Kind};
use crate::frames::Followed;
use crate::http1::Http1;
use crate::meter::Metered;
use crate::reply::{CHUNK_BYTES_MAX, REQUEST_BYTES};
use crate::tables::{STREAMS_MAX, Tables, Traffic};
use crate::tasks::Lender;
use crate::worker::Worker;
use crate::{exchange, socket, tls};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll};
use tallow_gateway::Caller;
use tallow_runtime::{Gather, Pace};
use tokio::io::{AsyncRead, AsyncWrite, Interest};
use tokio::net::TcpStream;

pub(crate) const HEADER_BYTES_MAX: u32 = 16 << 10;
/// What a connection holds during a request before its buffers grow, as measured over TLS.
const HTTP1_BYTES: usize = 30 << 10;
const HTTP2_BYTES: usize = 48 << 10;

/// It is counted as open until this is dropped.
struct Connection {
    worker: Rc<Worker>,
    caller: Caller,
    is_proxy: bool,
    _place: crate::accept::Place,
}

/// Starts to serve a connection.
pub(crate) fn start(worker: &Rc<Worker>, Accepted { socket, address, place }: Accepted) {
    let number = worker.front.poke(|front| {
        front.stats.accepted += 1;
        front.stats.accepted
    });
    let (caller, is_proxy) = (worker.callers.direct(address, number), worker.callers.is_proxy(address));
    let connection = Connection { worker: worker.clone(), caller, is_proxy, _place: place };
    let account = Account::new(caller, Kind::Newcomer, HTTP1_BYTES, std::time::Instant::now());
    worker.tasks.spawn(account, None, async move { connection.serve(socket).await });
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.worker.credits(|credits| credits.forget(self.caller));
        self.worker.front.poke(|front| front.stats.closed += 1);
    }
}

impl Connection {
    /// Serves it to its end. What goes wrong with a client's connection is the client's affair, and is not logged.
    async fn serve(&self, socket: std::net::TcpStream) {
        // Each stage is boxed so that a connection holds memory only for the one that it is in.
        let Ok((stream, version)) = Box::pin(self.greet(socket)).await else {
            return self
                .worker
                .front
                .poke(|front| front.stats.handshakes_failed += u64::from(self.worker.tls.is_some()));
        };
        self.worker.tasks.own(|account| {
            account.kind = if self.is_proxy { Kind::Proxy } else { Kind::Client };
            account.since = self.worker.tasks.now();
            account.meter.note_handshake_done();
        });
        match version {
            Version::Http2(pace) => Box::pin(self.speak_http2(Gather::new(stream, pace))).await,
            Version::Http1 => {
                let Some(stream) = Box::pin(self.speak_http1(stream)).await else { return };
                Box::pin(socket::serve(&self.worker, self.caller.connection, stream)).await;
            }
        }
    }

    /// Makes any handshake, and learns which version of HTTP follows.
    async fn greet(&self, socket: std::net::TcpStream) -> io::Result<(Box<dyn Stream>, Version)> {
        let stream = Metered { socket: TcpStream::from_std(socket)?, tasks: self.worker.tasks.clone() };
        let version = |is_http2, socket| if is_http2 { Version::Http2(Pace::of(socket)) } else { Version::Http1 };
        let Some(acceptor) = &self.worker.tls else {
            // HTTP/2 opens with a fixed preface, which clients write in one piece.
            let mut first = [0; 3];
            stream.socket.peek(&mut first).await?;
            let version = version(first == *b"PRI", &stream.socket);
            return Ok((Box::new(stream), version));
        };
        // A hello whose sender gave up while it waited is not worth a signature. The poller knows that already.
        if stream.socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let stream = acceptor.accept(stream).await?;
        let (metered, session) = stream.get_ref();
        let version = version(session.alpn_protocol() == Some(b"h2"), &metered.socket);
        Ok((Box::new(tls::Session(stream)), version))
    }

    /// Charges the connection's task to the client that a trusted proxy names.
    fn identify(&self, request: &hyper::Request<Incoming>) {
        if self.is_proxy {
            let caller = self.worker.callers.forwarded(request.headers()).unwrap_or(self.caller);
            self.worker.tasks.own(|account| account.caller = caller);
        }
    }

    /// If the connection becomes a WebSocket, this returns it.
    async fn speak_http1(&self, stream: Box<dyn Stream>) -> Option<Box<dyn Stream>> {
        let id = self.worker.tasks.current();
        let service = service_fn(|request| {
            self.identify(&request);
            exchange::respond(self.worker.clone(), id, request)
        });
        let mut served = Http1::new(&self.worker, stream, service);
        let step = |mut served: Pin<&mut Http1<_>>, cx: &mut Context| served.step(cx);
        let end = self.run(Pin::new(&mut served), |mut served| served.wind_down(), step).await;
        Box::pin(served.finish(end)).await
    }

    async fn speak_http2(&self, stream: Gather<Box<dyn Stream>>) {
        let (tasks, id) = (&self.worker.tasks, self.worker.tasks.current());
        tasks.own(|account| account.kept_bytes = HTTP2_BYTES);
        let service = service_fn(|request| {
            self.identify(&request);
            exchange::respond(self.worker.clone(), id, request)
        });
        let (traffic, mut tables) = (Traffic::new(), Tables::new(tasks.now()));
        let followed = Followed { stream: stream.clone(), read: &traffic.read, written: &traffic.written };
        let served = http2::Builder::new(Streams { worker: self.worker.clone(), caller: self.caller })
            .max_send_buf_size(CHUNK_BYTES_MAX)
            .max_concurrent_streams(STREAMS_MAX)
            .max_header_list_size(HEADER_BYTES_MAX)
            // A proxy withdraws a stream for each of its clients that gives up, which in a storm is thousands.
            .max_pending_accept_reset_streams(STREAMS_MAX as usize)
            // An evicted stream may draw such resets, and they must not end a proxy's connection. They are charged instead.
            .max_local_error_reset_streams(None)
            .serve_connection(TokioIo::new(followed), service);
        let step = |served: Pin<&mut _>, cx: &mut Context| {
            let has_ended = Future::poll(served, cx).is_ready() || matches!(stream.poll_send(cx), Poll::Ready(Err(_)));
            tasks.own(|it| it.table_bytes = tables.end_step(&traffic, (it.requests + it.unsent) as usize, tasks.now()));
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        };
        self.run(pin!(served), |served| served.graceful_shutdown(), step).await;
    }

    /// Takes steps of `served` until one ends it. From the order to close on, it calls `wind_down` too.
    async fn run<F, T>(
        &self,
        mut served: Pin<&mut F>,
        wind_down: impl Fn(Pin<&mut F>),
        mut step: impl FnMut(Pin<&mut F>, &mut Context) -> Poll<T>,
    ) -> T {
        poll_fn(|cx| {
            // The first step reads any request that has come, so that it is answered.
            let stepped = step(served.as_mut(), cx);
            if stepped.is_pending() && self.worker.tasks.peek(|account| account.is_closing) {
                wind_down(served.as_mut());
                return step(served.as_mut(), cx);
            }
            stepped
        })
        .await
    }
}

/// Gives each HTTP/2 stream a task, so that it takes its own turns and can be evicted by itself.
#[derive(Clone)]
struct Streams {
    worker: Rc<Worker>,
    /// That of the connection.
    caller: Caller,
}

impl<F: Future<Output = ()> + 'static> hyper::rt::Executor<F> for Streams {
    /// The library calls this straight after its service, which has left the stream's client in the account.
    fn execute(&self, stream: F) {
        let tasks = &self.worker.tasks;
        let caller = tasks.own(|account| std::mem::replace(&mut account.caller, self.caller));
        let mut account = Account::new(caller, Kind::Stream, 0, tasks.now());
        (account.requests, account.request_bytes) = (1, REQUEST_BYTES + HEADER_BYTES_MAX as usize);
        tasks.spawn(account, Some(tasks.current()), stream);
    }
}

enum Version {
    Http1,
    Http2(Pace),
}

/// A socket, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}
