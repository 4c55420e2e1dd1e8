//! The addresses behind members' host names.
//!
//! A look-up can take many seconds, for instance when the first name server is dead. So it runs on a thread of its
//! own, with no deadline, and every link of the process dials the last addresses found meanwhile. A stale address is
//! harmless, since a peer proves who it is with its certificate.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// A link that is dialling has its name looked up again this often, in case the peer has moved.
const REFRESH_AFTER: Duration = Duration::from_secs(1);
/// The system's resolver tries three name servers twice, for 5 s each.
const FIRST_WAIT_MAX: Duration = Duration::from_secs(30);

static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// The last addresses found, or else why none ever was. `None` until the first look-up ends.
    found: Option<Result<Vec<SocketAddr>, String>>,
    /// When the last look-up ended. `None` while one runs.
    idle_since: Option<Instant>,
}

/// Starts a look-up, unless one is running or has just ended.
fn refresh(address: &str) -> watch::Receiver<Name> {
    let mut names = NAMES.lock().expect("nothing panics under this lock");
    let is_new = !names.contains_key(address);
    let name = names.entry(address.into()).or_default();
    let is_stale = |name: &mut Name| name.idle_since.take_if(|since| since.elapsed() >= REFRESH_AFTER).is_some();
    if is_new || name.send_if_modified(is_stale) {
        let (name, address) = (name.clone(), address.to_owned());
        std::thread::spawn(move || {
            let found = address.to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string());
            name.send_modify(|name| {
                if found.is_ok() || !matches!(name.found, Some(Ok(_))) {
                    name.found = Some(found);
                }
                name.idle_since = Some(Instant::now());
            });
        });
    }
    name.subscribe()
}

/// The last addresses found for `host:port`. It waits only for the first look-up.
pub(super) async fn resolve(address: &str) -> Result<Vec<SocketAddr>, String> {
    let mut name = refresh(address);
    let name = name.wait_for(|name| name.found.is_some()).await.expect("names are never forgotten");
    name.found.clone().expect("it was waited for")
}

/// Whether the first look-up of this address is still running.
pub(super) fn is_pending(address: &str) -> bool {
    refresh(address).borrow().found.is_none()
}

/// Looks all of these up at once, and returns when most have an answer. A few that hang hold nothing up.
pub(crate) async fn resolve_most(addresses: impl Iterator<Item = String>) {
    let mut look_ups: JoinSet<_> = addresses.map(|address| async move { resolve(&address).await }).collect();
    let minority = look_ups.len().saturating_sub(1) / 2;
    let wait = async {
        while look_ups.len() > minority {
            look_ups.join_next().await;
        }
    };
    _ = tokio::time::timeout(FIRST_WAIT_MAX, wait).await;
}

/// Whether `host:port` can be dialled only over IPv6. `None` if its look-up fails or hangs.
pub async fn has_only_ipv6(address: &str) -> Option<bool> {
    let found = tokio::time::timeout(FIRST_WAIT_MAX, resolve(address)).await.ok()?.ok()?;
    Some(found.iter().all(SocketAddr::is_ipv6))
}

/// Gives a name these addresses for good, by making it seem that a look-up is still running.
#[cfg(test)]
pub(super) fn pin(address: &str, found: Vec<SocketAddr>) {
    let name = watch::Sender::new(Name { found: Some(Ok(found)), idle_since: None });
    NAMES.lock().expect("nothing panics under this lock").insert(address.into(), name);
}
