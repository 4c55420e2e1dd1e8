//! How long one lane's operations take at the signers, and the window for overdue work that follows from it.
//!
//! Overdue work uses what new requests leave. With no limit it would keep every queue behind the gateway full, and new requests
//! would wait in those. So, like LEDBAT (RFC 6817), it is sent only as fast as keeps the delay near what is usual.

use std::time::Duration;
use tallow_protocol::Waits;
use tallow_protocol::flow::Stage;

const HALF_LIFE: Duration = Duration::from_secs(1);
/// Overdue work may make operations take this many times their usual time, or else this long. If its clients are leaving, much of
/// it is for clients that have left without a word, and it goes only while operations are quicker than usual.
const SPARE_TIMES_USUAL: f64 = 1.25;
const SPARE_HORIZON_MIN: Duration = Duration::from_millis(20);
/// So much overdue work may always be at the signers.
const SPARE_LEAST: u32 = 1;
/// The usual time follows a fall within a few ticks. It rises by at most this part of itself in each, since an overload begins
/// with a rise.
const FALL_GAIN: f64 = 1.0 / 3.0;
const RISE_MAX: f64 = 0.01;

/// What waits in the lane.
pub(super) struct Backlog {
    pub(super) has_new: bool,
    pub(super) has_overdue: bool,
    /// Whether its clients are leaving.
    pub(super) is_deserted: bool,
}

pub(super) struct Timing {
    waits: Waits,
    /// The longest of this tick's times, their sum and their number.
    in_tick: (Duration, Duration, u32),
    /// How long an operation may take before it is late.
    pub(super) limit: Duration,
    /// The mean time without a backlog, in seconds.
    usual: Option<f64>,
    /// How long overdue work may make operations take.
    horizon: Duration,
    /// The overdue work that has been sent because nothing new waited.
    spare: Stage,
}

impl Default for Timing {
    fn default() -> Self {
        let (in_tick, limit, usual, horizon, spare) = Default::default();
        Self { waits: Waits::new(HALF_LIFE), in_tick, limit, usual, horizon, spare }
    }
}

impl Timing {
    /// Takes in how long an operation took.
    pub(super) fn record(&mut self, took: Duration) {
        let (longest, sum, count) = self.in_tick;
        self.in_tick = (longest.max(took), sum + took, count + 1);
    }

    /// Ends a tick.
    pub(super) fn tick(&mut self, Backlog { has_new, has_overdue, is_deserted }: Backlog, now: Duration) {
        let (longest, sum, count) = std::mem::take(&mut self.in_tick);
        self.waits.note(longest, now);
        self.limit = self.waits.late_after(now);
        let Some(mean) = sum.checked_div(count) else { return };
        // The window keeps its own work far below twice the horizon, so such a time shows that the bank itself is slower now.
        let is_usual = !has_new && (!has_overdue || mean > 2 * self.horizon);
        let (mean, usual) = (mean.as_secs_f64(), self.usual.get_or_insert(mean.as_secs_f64()));
        *usual += (FALL_GAIN * (mean - *usual)).min(if is_usual { RISE_MAX * *usual } else { 0.0 });
        let usual = Duration::from_secs_f64(*usual);
        self.horizon =
            if is_deserted { usual * 3 / 4 } else { usual.mul_f64(SPARE_TIMES_USUAL).max(SPARE_HORIZON_MIN) };
    }

    /// Whether more overdue work may be sent beside new requests.
    pub(super) fn has_spare(&self, now: Duration) -> bool {
        self.spare.spare(SPARE_LEAST, self.horizon, now) > 0
    }

    /// Counts overdue work that is sent because nothing new waits.
    pub(super) fn take_spare(&mut self, work: u32, now: Duration) {
        self.spare.enter(work, now);
    }

    /// Stops counting it. It `took` a time if it was finished.
    pub(super) fn release_spare(&mut self, work: u32, took: Option<Duration>, now: Duration) {
        self.spare.leave(work, took, self.horizon, now);
    }
}
