//! What a node's drivers and its main thread tell each other about an upgrade.
//!
//! A node stays on its old program until those that it serves have left theirs: gateways go first, then signers, then stores
//! and sequencers. So the old programs finish every request that they have taken.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};
use tallow_protocol::Switch;
use tokio::sync::watch;

/// Gateways and signers poll several times a second, so one that is silent for this long is paused or cut off.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A caller hangs up after a second without an answer, so a link that ends after this much silence may only have broken.
const STALL: Duration = Duration::from_millis(750);
/// How long such a caller has to call again, once it has had as long as a silent one.
const RETURN_TIME: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Why a node may have to run another program.
#[derive(Clone, Debug, Default)]
pub struct Summons {
    /// The latest switch in the log.
    pub switch: Option<Switch>,
    /// Whether a member that it has dialled has made that switch, and no longer speaks this node's wire version.
    pub is_left_behind: bool,
}

/// Shared by all of a node's threads.
#[derive(Debug, Default)]
pub struct Switching {
    summons: watch::Sender<Summons>,
    callers: Mutex<Callers>,
    return_by: ReturnBy,
}

#[derive(Debug, Default)]
struct Callers {
    links: Vec<Weak<Heard>>,
    is_closed: bool,
}

/// Until when a caller whose link has stalled may still come back.
type ReturnBy = Arc<Mutex<Option<Instant>>>;

/// The same for a link that was last heard at this time, if that is a stall. Either end may have been the silent one.
fn return_by(heard: Instant, now: Instant) -> Option<Instant> {
    (now - heard > STALL).then(|| now.max(heard + SILENCE_MAX) + RETURN_TIME)
}

/// When something last arrived on a link. The link holds it while it is open.
#[derive(Debug)]
pub(crate) struct Heard {
    opened: Instant,
    millis_since: AtomicU64,
    return_by: ReturnBy,
}

impl Default for Heard {
    fn default() -> Self {
        Self::new(ReturnBy::default())
    }
}

impl Drop for Heard {
    fn drop(&mut self) {
        self.note();
    }
}

impl Heard {
    fn new(return_by: ReturnBy) -> Self {
        Self { opened: Instant::now(), millis_since: 0.into(), return_by }
    }

    /// It notes stalls at all times, since a node may hear of the switch only as it wakes from one.
    pub(crate) fn note(&self) {
        let now = Instant::now();
        if let Some(time) = return_by(self.at(), now) {
            let mut latest = self.return_by.lock().expect("no holder of the lock panics");
            *latest = Some(time).max(*latest);
        }
        self.millis_since.store((now - self.opened).as_millis() as u64, Relaxed);
    }

    /// Whether anything has arrived lately.
    pub(crate) fn is_recent(&self) -> bool {
        self.at() > self.opened && self.at().elapsed() < SILENCE_MAX
    }

    fn at(&self) -> Instant {
        self.opened + Duration::from_millis(self.millis_since.load(Relaxed))
    }
}

impl Switching {
    /// What the drivers have learnt, now and after each change.
    pub fn summons(&self) -> watch::Receiver<Summons> {
        self.summons.subscribe()
    }

    /// Takes a switch from the log or from the node's disk, unless it knows a later one.
    pub fn learn(&self, switch: Switch) {
        self.summons.send_if_modified(|summons| {
            let is_later = switch.merge_into(&mut summons.switch);
            summons.is_left_behind &= !is_later;
            is_later
        });
    }

    /// Takes a switch from a peer that has made it.
    pub(crate) fn follow(&self, switch: Switch) {
        self.learn(switch.clone());
        self.summons.send_if_modified(|summons| {
            summons.switch == Some(switch) && !std::mem::replace(&mut summons.is_left_behind, true)
        });
    }

    /// Counts a link from a gateway or a signer, unless the node takes no more of those.
    pub(crate) fn admit(&self) -> Option<Arc<Heard>> {
        let (mut callers, heard) = (self.lock(), Arc::new(Heard::new(self.return_by.clone())));
        callers.links.retain(|link| link.strong_count() > 0);
        callers.links.push(Arc::downgrade(&heard));
        (!callers.is_closed).then_some(heard)
    }

    /// Takes no more gateways or signers. Call it if those that have switched would not be refused for their wire version.
    pub fn refuse_callers(&self) {
        self.lock().is_closed = true;
    }

    /// Waits until the gateways and signers that call it have left, or have fallen silent.
    pub async fn see_off_callers(&self) {
        let mut wait = Wait::default();
        let heard = || Vec::from_iter(self.lock().links.iter().filter_map(|link| Some(link.upgrade()?.at())));
        let may_return = || Some(Instant::now()) < *self.return_by.lock().expect("no holder of the lock panics");
        while wait.goes_on(&heard(), Instant::now()) || may_return() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn lock(&self) -> MutexGuard<'_, Callers> {
        self.callers.lock().expect("no holder of the lock panics")
    }
}

/// A node's wait for its callers to leave.
#[derive(Default)]
struct Wait {
    /// When the quietest live caller had been heard, as of the last look. A stall of this process shows in that, even if its
    /// links have been read since.
    quietest: Option<Instant>,
    return_by: Option<Instant>,
}

impl Wait {
    /// `heard` is when each open link last had something.
    fn goes_on(&mut self, heard: &[Instant], now: Instant) -> bool {
        self.return_by = self.return_by.max(self.quietest.and_then(|at| return_by(at, now)));
        self.quietest = heard.iter().copied().filter(|&at| now - at < SILENCE_MAX).min();
        self.quietest.is_some() || Some(now) < self.return_by
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the node stays at each look. A look is its time and those of the links, in milliseconds.
    fn stays<const N: usize>(looks: [(u64, &[u64]); N]) -> [bool; N] {
        let (mut wait, start) = (Wait::default(), Instant::now());
        let at = |millis: &u64| start + Duration::from_millis(*millis);
        looks.map(|(now, heard)| wait.goes_on(&Vec::from_iter(heard.iter().map(at)), at(&now)))
    }

    #[test]
    fn a_node_leaves_with_its_last_caller_though_a_dead_one_is_still_connected() {
        assert_eq!(stays([(9000, &[0, 8800]), (9005, &[0])]), [true, false]);
    }

    /// switch-1
    #[test]
    fn callers_that_hung_up_on_a_stall_have_time_to_call_again() {
        assert_eq!(stays([(0, &[0]), (1500, &[]), (2400, &[2400]), (2600, &[])]), [true, true, true, false]);
        assert_eq!(stays([(0, &[0]), (1500, &[1500]), (1505, &[]), (2500, &[])]), [true, true, true, false]);
        assert_eq!(stays([(1000, &[0]), (1005, &[]), (2400, &[]), (2500, &[])]), [true, true, true, false]);
        assert_eq!(stays([(0, &[0]), (9000, &[0])]), [true, true]);
    }
}
