//! One client's connection.

use crate::accept::Accepted;
use crate::account::{Account, Kind};
use crate::meter::Metered;
use crate::tasks::Lender;
use crate::worker::Worker;
use crate::{http1, http2, socket, tls};
use std::future::poll_fn;
use std::io;
use std::net::TcpStream;
use std::rc::Rc;
use tallow_gateway::Caller;
use tallow_runtime::{Gather, Pace};
use tokio::io::{AsyncRead, AsyncWrite};

/// What a connection holds before its buffers grow, with room for one record of TLS.
const HTTP1_BYTES: usize = 30 << 10;

/// It is counted as open until this is dropped.
pub(crate) struct Connection {
    pub(crate) worker: Rc<Worker>,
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
    async fn serve(&self, socket: TcpStream) {
        let Ok((mut session, version)) = self.greet(socket).await else {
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
        let stream: &mut dyn Stream = match &mut session {
            Some(session) => &mut **session,
            None => &mut Metered(self.worker.tasks.clone()),
        };
        // The larger stages are boxed, so that a connection holds memory only for the one that it is in.
        match version {
            Version::Http2(pace) => Box::pin(http2::serve(self, Gather::new(stream, pace))).await,
            Version::Http1 => {
                let Some(unread) = http1::serve(self, stream).await else { return };
                Box::pin(socket::serve(&self.worker, self.caller.connection, stream, unread)).await;
            }
        }
    }

    /// Makes any handshake, and learns which version of HTTP follows.
    async fn greet(&self, socket: TcpStream) -> io::Result<(Option<Box<tls::Session>>, Version)> {
        let tasks = &self.worker.tasks;
        tasks.watch(socket, &self.worker.poller)?;
        let pace = |stream: &TcpStream| Pace::between(stream.local_addr(), stream.peer_addr());
        let version = |is_http2| {
            if is_http2 { Version::Http2(tasks.own(|it| pace(&it.meter.socket().stream))) } else { Version::Http1 }
        };
        poll_fn(|_| tasks.own(|it| it.meter.socket().poll_readable())).await;
        // What a client sent before it gave up is not worth reading, and least of all a hello. The poller knows that already.
        let has_left = tasks.own(|it| it.meter.socket().has_left);
        let left = || Err(io::ErrorKind::UnexpectedEof.into());
        let Some(acceptor) = &self.worker.tls else {
            // HTTP/2 opens with a fixed preface, which clients write in one piece.
            let mut first = [0; 3];
            poll_fn(|_| tasks.own(|it| it.meter.socket().poll_peek(&mut first))).await?;
            return match version(first == *b"PRI") {
                // Over HTTP/1.1, tools such as `nc` close their side and still wait for the response.
                Version::Http2(_) if has_left => left(),
                version => Ok((None, version)),
            };
        };
        if has_left {
            return left();
        }
        let stream = Box::pin(acceptor.accept(Metered(tasks.clone()))).await?;
        let version = version(stream.get_ref().1.alpn_protocol() == Some(b"h2"));
        Ok((Some(Box::new(tls::Session(stream))), version))
    }

    /// Makes a proxy's HTTP/1.1 connection that of the client whom its request names, who is charged for its steps and
    /// whose line it stands in. A proxy always stands in front, so a flood would otherwise be parsed there.
    pub(crate) async fn lend_to_client(&self, forwarded_for: &[u8]) {
        let (tasks, caller) = (&self.worker.tasks, self.caller_of([forwarded_for].into_iter()));
        if caller == self.caller {
            return;
        }
        tasks.own(|it| (it.caller, it.kind, it.head_bytes, it.since) = (caller, Kind::Client, 0, tasks.now()));
        if !self.worker.credits(|credits| credits.has_credit(caller)) {
            tasks.next_step().await;
        }
    }

    /// Between requests a proxy's connection is its own, since the next may be anybody's.
    pub(crate) fn take_back(&self) {
        if self.is_proxy {
            self.worker.tasks.own(|it| (it.caller, it.kind) = (self.caller, Kind::Proxy));
        }
    }

    /// The client of a request that has these lines of `X-Forwarded-For`. Only a trusted proxy's are believed.
    pub(crate) fn caller_of<'a>(&self, lines: impl DoubleEndedIterator<Item = &'a [u8]>) -> Caller {
        self.is_proxy.then(|| self.worker.callers.forwarded(lines)).flatten().unwrap_or(self.caller)
    }
}

enum Version {
    Http1,
    Http2(Pace),
}

/// A socket, with or without TLS.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}
