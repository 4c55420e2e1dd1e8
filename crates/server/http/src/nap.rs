//! Has a busy thread sleep by the clock, so that packets do not wake it one by one.
//!
//! On a virtual machine a wake-up costs about as much as a request, and each also makes a message to a signer. A signer holds
//! busy payments for a convoy anyway, so they lose little by arriving together. See `journal/own-http.md`.

use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A thread with no more requests than this under way takes no naps, so a client that pays in sequence never waits for one.
const REQUESTS_FREE: usize = 8;
/// What each further request adds to the least time between two wake-ups.
const PERIOD_EACH: Duration = Duration::from_micros(25);
const PERIOD_MAX: Duration = Duration::from_millis(1);

/// One thread's naps. It is `Sync` only because the runtime's hook must be.
pub(crate) struct Naps {
    requests: AtomicUsize,
    ended_at: Mutex<Instant>,
}

impl Naps {
    pub(crate) fn new(now: Instant) -> Self {
        Self { requests: AtomicUsize::new(0), ended_at: Mutex::new(now) }
    }

    /// Notes how many requests wait for the bank.
    pub(crate) fn note_requests(&self, count: usize) {
        self.requests.store(count, Relaxed);
    }

    /// How long a thread that has run out of work should sleep before it looks at its sockets.
    pub(crate) fn next(&self, now: Instant) -> Duration {
        let period = (PERIOD_EACH * self.requests.load(Relaxed).saturating_sub(REQUESTS_FREE) as u32).min(PERIOD_MAX);
        let mut ended_at = self.ended_at.lock().expect("no holder of the lock panics");
        *ended_at = now.max(*ended_at + period);
        *ended_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_naps_and_only_for_what_its_work_has_left_of_a_period() {
        let nap = |requests, worked| {
            let start = Instant::now();
            let naps = Naps::new(start);
            naps.note_requests(requests);
            naps.next(start + Duration::from_micros(worked)).as_micros()
        };
        assert_eq!([nap(8, 0), nap(28, 100), nap(10_000, 100), nap(10_000, 1500)], [0, 400, 900, 0]);
    }
}
