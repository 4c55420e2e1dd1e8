//! Slows payments down to what flushes and merges can keep up with.
//!
//! A backlogged engine stops following the log, and then every payment waits for a task that may take seconds. The log
//! cannot be slowed from here, but every record in it began as a look-up. So while the engine owes work, look-ups are
//! let through at a rate that makes its room last until that work is likely to be done.

use std::time::Duration;
use tallow_runs::Room;

/// Work is expected to take at least this long.
const HORIZON_MIN: Duration = Duration::from_millis(100);
/// The room should outlast the expected wait by this fraction of it.
const MARGIN_DIVISOR: u32 = 4;
/// Some look-ups are let through at least this often, even with no room at all.
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// The share of the room that may go in one burst.
const BURST_SHARE: f64 = 0.25;
/// Records a second. An engine with little room still takes a trickle, which the log's window has space for.
const RATE_MIN: f64 = 2000.0;

#[derive(Default)]
pub(crate) struct Pace {
    flushes: Limit,
    merges: Limit,
    allowance: Option<Allowance>,
    applied: u64,
    updated_at: Duration,
    served_at: Duration,
}

/// How many more records may come. A debt in either count holds reads back.
struct Allowance {
    /// Records a second.
    rate: f64,
    /// Counts what the log brings, which includes the payments that other replicas served.
    applied: f64,
    /// Counts this store's own answers, so that a whole queue is not let through before the log shows any of it.
    admitted: f64,
}

/// The history of one kind of room.
#[derive(Default)]
struct Limit {
    /// The last room seen, and since when it has not grown.
    shrinking: Option<(u64, Duration)>,
    /// How long it took to grow the last time.
    last_wait: Duration,
}

impl Limit {
    /// Returns the room, and the rate that it allows.
    fn update(&mut self, room: Option<u64>, now: Duration) -> Option<(f64, f64)> {
        let mut since = now;
        match self.shrinking {
            Some((before, began)) if room.is_some_and(|room| room <= before) => since = began,
            Some((_, began)) => self.last_wait = now - began,
            None => {}
        }
        self.shrinking = room.map(|room| (room, since));
        // The wait is likely to be as long as the last. The longer it is overdue, the longer it is likely to go on.
        let horizon = (self.last_wait.abs_diff(now - since) + self.last_wait / MARGIN_DIVISOR).max(HORIZON_MIN);
        room.map(|room| (room as f64, room as f64 / horizon.as_secs_f64()))
    }
}

impl Pace {
    /// Takes in the engine's room, and how many records it has ever applied.
    pub(crate) fn update(&mut self, room: Room, applied: u64, now: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64();
        let newly_applied = (applied - std::mem::replace(&mut self.applied, applied)) as f64;
        let limits = [self.flushes.update(room.flushes, now), self.merges.update(room.merges, now)];
        let tightest = limits.into_iter().flatten().reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        let before = self.allowance.take();
        self.allowance = tightest.map(|(room, rate)| {
            let rate = rate.max(RATE_MIN);
            let debt_max = rate * PAUSE_MAX.as_secs_f64();
            let burst = (room * BURST_SHARE).max(RATE_MIN * PAUSE_MAX.as_secs_f64());
            let refill = |left: f64| (left + rate * elapsed).clamp(-debt_max, burst);
            let (applied, admitted) = before.map_or((burst, burst), |it| (it.applied - newly_applied, it.admitted));
            Allowance { rate, applied: refill(applied), admitted: refill(admitted) }
        });
    }

    /// When more look-ups may be served.
    pub(crate) fn opens_at(&self) -> Duration {
        let Some(Allowance { rate, applied, admitted }) = self.allowance else { return Duration::ZERO };
        let debt = (-applied.min(admitted)).max(0.0);
        (self.updated_at + Duration::from_secs_f64(debt / rate)).min(self.served_at + PAUSE_MAX)
    }

    /// Whether it is holding look-ups back.
    pub(crate) fn is_binding(&self) -> bool {
        self.opens_at() > self.updated_at
    }

    pub(crate) fn note_served(&mut self, now: Duration) {
        self.served_at = now;
    }

    /// Takes note of answers that are likely to come back as records.
    pub(crate) fn admit(&mut self, records: usize) {
        self.allowance.iter_mut().for_each(|allowance| allowance.admitted -= records as f64);
    }
}
