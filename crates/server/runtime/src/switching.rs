//! What a node's drivers and its main thread tell each other about an upgrade.
//!
//! A node stays on its old program until those that it serves have left theirs: gateways go first, then signers, then stores
//! and sequencers. So the old programs finish every request that they have taken.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use tallow_protocol::Switch;
use tokio::sync::watch;

/// Gateways and signers poll several times a second, so one that is silent for this long is paused or cut off.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Why a node may have to run another program.
#[derive(Clone, Debug, Default)]
pub struct Summons {
    /// The latest switch in the log.
    pub switch: Option<Switch>,
    /// The wire version of a member that it has dialled, if that is newer than its own.
    pub newer_wire: Option<u16>,
}

/// Shared by all of a node's threads.
#[derive(Debug, Default)]
pub struct Switching {
    summons: watch::Sender<Summons>,
    callers: Mutex<Callers>,
}

#[derive(Debug, Default)]
struct Callers {
    links: Vec<Weak<Heard>>,
    is_closed: bool,
}

/// A link holds it while it is open, and sets it whenever something arrives.
pub(crate) type Heard = AtomicBool;

impl Switching {
    /// What the drivers have learnt, now and after each change.
    pub fn summons(&self) -> watch::Receiver<Summons> {
        self.summons.subscribe()
    }

    /// Takes a switch from the log or from the node's disk, unless it knows a later one.
    pub fn learn(&self, switch: Switch) {
        self.summons.send_if_modified(|summons| switch.merge_into(&mut summons.switch));
    }

    pub(crate) fn meet_newer(&self, wire: u16) {
        self.summons.send_if_modified(|summons| summons.newer_wire.replace(wire) != Some(wire));
    }

    /// Counts a link from a gateway or a signer, unless the node takes no more of those.
    pub(crate) fn admit(&self) -> Option<Arc<Heard>> {
        let (mut callers, heard) = (self.lock(), Arc::default());
        callers.links.retain(|link| link.strong_count() > 0);
        callers.links.push(Arc::downgrade(&heard));
        (!callers.is_closed).then_some(heard)
    }

    /// Takes no more gateways or signers, since they may have switched already, and waits for those that it has to leave.
    pub async fn see_off_callers(&self) {
        let Callers { links, .. } =
            std::mem::replace(&mut *self.lock(), Callers { links: Vec::new(), is_closed: true });
        let mut links: Vec<_> = links.into_iter().map(|link| (link, Instant::now())).collect();
        while !links.is_empty() {
            tokio::time::sleep(LOOK_EVERY).await;
            links.retain_mut(|(link, heard_at)| {
                let Some(heard) = link.upgrade() else { return false };
                if heard.swap(false, Relaxed) {
                    *heard_at = Instant::now();
                }
                heard_at.elapsed() < SILENCE_MAX
            });
        }
    }

    fn lock(&self) -> MutexGuard<'_, Callers> {
        self.callers.lock().expect("no holder of the lock panics")
    }
}
