//! Has a busy thread sleep by the clock, so that packets do not wake it one by one.
//!
//! On a virtual machine a wake-up costs as much as several requests, and each also makes a message that wakes a signer. So
//! a thread wakes a fixed number of times while one request is at the bank. That adds a fixed share to each request's time,
//! at any rate and with any number of threads. See `journal/own-http.md` and `journal/cheaper-requests.md`.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A thread with no more requests than this under way takes no naps, so a client that pays in sequence never waits for one.
const REQUESTS_FREE: usize = 8;
/// How often a thread wakes in the time that a request usually takes.
const WAKE_UPS: u32 = 10;
/// Signers give a gateway only a few milliseconds of work ahead, and would stand idle through a longer nap.
const PERIOD_MAX: Duration = Duration::from_millis(2);

/// One thread's naps. It is `Sync` only because the runtime's hook must be.
pub(crate) struct Naps {
    /// The least time between two wake-ups.
    period_micros: AtomicU64,
    ended_at: Mutex<Instant>,
}

impl Naps {
    pub(crate) fn new(now: Instant) -> Self {
        Self { period_micros: AtomicU64::new(0), ended_at: Mutex::new(now) }
    }

    /// Notes how many requests wait for the bank, and how long they have lately taken.
    pub(crate) fn note_requests(&self, count: usize, latency: Duration) {
        let period = if count > REQUESTS_FREE { (latency / WAKE_UPS).min(PERIOD_MAX) } else { Duration::ZERO };
        self.period_micros.store(period.as_micros() as u64, Relaxed);
    }

    /// How long a thread that has run out of work should sleep before it looks at its sockets.
    pub(crate) fn next(&self, now: Instant) -> Duration {
        let mut ended_at = self.ended_at.lock().expect("no holder of the lock panics");
        *ended_at = now.max(*ended_at + Duration::from_micros(self.period_micros.load(Relaxed)));
        *ended_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_thread_naps_and_only_for_what_its_work_has_left_of_a_period() {
        let nap = |requests, latency, worked| {
            let start = Instant::now();
            let naps = Naps::new(start);
            naps.note_requests(requests, Duration::from_millis(latency));
            naps.next(start + Duration::from_micros(worked)).as_micros()
        };
        assert_eq!([nap(8, 5, 0), nap(9, 5, 100), nap(10_000, 5, 100)], [0, 400, 400]);
        assert_eq!([nap(9, 1000, 100), nap(9, 1000, 2500)], [1900, 0]);
    }
}
