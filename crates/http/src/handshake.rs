//! TLS handshakes that share a thread fairly with its established connections.
//!
//! Answering a client's hello costs as much as fifteen payments, and after an outage every wallet sends one at once.
//! So hellos queue for one task, which runs for no longer than the thread's other tasks last did. Each side then gets
//! half of a busy thread, and all of an idle one. The queue is fair between networks, and never waits on a client.

use crate::Tls;
use crate::connection::Connection;
use crate::meter::Metered;
use rustls::ServerConfig;
use rustls::server::Acceptor;
use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallow_gateway::{FairQueue, Place};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, LazyConfigAcceptor, StartHandshake};

/// How long a client has for each of its two parts of a handshake. The wait in our queue does not count.
const CLIENT_STEP_MAX: Duration = Duration::from_secs(20);
/// The longest that handshakes keep the thread at one go.
const SLICE_MAX: Duration = Duration::from_millis(10);

type Hello = (Box<StartHandshake<Metered>>, oneshot::Sender<Box<Accept<Metered>>>);

/// One thread's queue of hellos. The limit on connections bounds it.
#[derive(Default)]
pub(crate) struct Handshakes {
    hellos: RefCell<FairQueue<Hello>>,
    has_hello: Notify,
}

/// Takes a hello out of the queue when its connection ends, so that the socket is closed at once.
struct Queued<'a>(&'a Handshakes, Place);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.hellos.borrow_mut().remove(self.1);
    }
}

impl Handshakes {
    pub(crate) fn start(tls: &Tls) -> Rc<Self> {
        let handshakes = Rc::new(Self::default());
        tokio::task::spawn_local(handshakes.clone().answer(tls.config()));
        handshakes
    }

    pub(crate) async fn accept(&self, socket: Metered, connection: &Connection) -> io::Result<TlsStream<Metered>> {
        let hello = timeout(CLIENT_STEP_MAX, LazyConfigAcceptor::new(Acceptor::default(), socket)).await??;
        let (sender, answered) = oneshot::channel();
        let place = self.hellos.borrow_mut().push(connection.caller, 1, (Box::new(hello), sender));
        let waiting = (Queued(self, place), connection.waiting());
        self.has_hello.notify_one();
        let accept = answered.await.map_err(io::Error::other)?;
        drop(waiting);
        timeout(CLIENT_STEP_MAX, accept).await?
    }

    async fn answer(self: Rc<Self>, config: Arc<ServerConfig>) {
        let mut slice = Duration::ZERO;
        loop {
            if self.hellos.borrow().is_empty() {
                self.has_hello.notified().await;
            }
            if slice.is_zero() {
                let yielded = Instant::now();
                tokio::task::yield_now().await;
                slice = yielded.elapsed().min(SLICE_MAX);
            }
            let Some((hello, sender)) = self.hellos.borrow_mut().pop() else { continue };
            let began = Instant::now();
            // This makes the key exchange and the signature. The connection's own task does the IO.
            _ = sender.send(Box::new(hello.into_stream(config.clone())));
            slice = slice.saturating_sub(began.elapsed());
        }
    }
}
