//! Passes the public port from one program to the next, so that an upgrade refuses no client.
//!
//! The socket stays open throughout, and clients who connect meanwhile wait in its queue. Connections cannot be passed on,
//! since their TLS state is in memory. They are closed in the ways that tell a client to connect again.

use crate::account::{Account, Kind};
use crate::tasks::Tasks;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, Weak};
use std::time::{Duration, Instant};

/// For this long each HTTP/1.1 response closes its connection. That leaves only idle ones, whose close is unlikely to cross a
/// request.
const NOTICE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// For how many looks a client who has connected and said nothing may prolong everybody's pause. They are counted, so that a
/// stall of our own uses up none.
const SILENT_LOOKS_MAX: u32 = 70;

/// Shared by a server's threads and whoever started them.
#[derive(Debug, Default)]
pub struct Handover {
    /// The port, while no thread accepts from it.
    listener: Mutex<Option<TcpListener>>,
    pub(crate) is_holding: AtomicBool,
    pub(crate) is_leaving: AtomicBool,
    pub(crate) is_shut: AtomicBool,
}

impl Handover {
    /// How long a server that is leaving waits for a stalled bank to answer its last requests.
    pub const DRAIN_MAX: Duration = Duration::from_secs(30);

    /// Takes over the port of the last program. No client is accepted until [`Self::release`].
    pub fn inherit(listener: TcpListener) -> Self {
        Self { listener: Some(listener).into(), is_holding: true.into(), ..Self::default() }
    }

    /// Lets in the clients who have waited.
    pub fn release(&self) {
        self.is_holding.store(false, Relaxed);
    }

    /// Gives clients notice, and then accepts no more. Stop the server next, and [take its port](Self::take_listener).
    pub async fn give_notice(&self) {
        self.is_leaving.store(true, Relaxed);
        tokio::time::sleep(NOTICE).await;
        self.is_shut.store(true, Relaxed);
    }

    /// The port, if no thread accepts from it.
    pub fn take_listener(&self) -> Option<TcpListener> {
        self.listener.lock().expect("no holder of the lock panics").take()
    }

    pub(crate) fn keep(&self, listener: TcpListener) {
        *self.listener.lock().expect("no holder of the lock panics") = Some(listener);
    }
}

/// Closes each of a worker's connections once it has had an answer. `places` counts those that are still on their way too.
pub(crate) async fn drain(tasks: &Tasks, places: &Weak<()>) {
    let look = async || {
        let may_close = |it: &Account| !it.is_closing && (it.is_served || it.kind == Kind::WebSocket);
        tasks.select(may_close).into_iter().for_each(|id| tasks.close(id));
        tokio::time::sleep(LOOK_EVERY).await;
    };
    for _ in (0..SILENT_LOOKS_MAX).take_while(|_| places.strong_count() > 0) {
        look().await;
    }
    // A client that ignores the close and asks on must not hold up the upgrade.
    let cutoff = Instant::now();
    while places.strong_count() > 0 && cutoff.elapsed() < Handover::DRAIN_MAX {
        let is_owed = !tasks.select(|it| it.at_bank > 0 && it.since <= cutoff).is_empty();
        // The last answer gets this long to leave.
        look().await;
        if !is_owed {
            return;
        }
    }
}
