//! How many look-ups each signer may have outstanding.
//!
//! A burst makes a queue that soon drains, while overload makes one that stands. So the credit follows the least age
//! that the oldest waiting look-up had during a period, whatever it was waiting for: a thread, the disk or the pace.

use std::time::Duration;
use tallow_protocol::message::read::{CREDIT_MAX, CREDIT_MIN};

/// The standing queue to aim for. It keeps the store busy while its replies travel and the next reads come back.
const TARGET: Duration = Duration::from_millis(10);
const PERIOD: Duration = Duration::from_millis(50);
/// The most that one period can change the credit by.
const FACTOR_MIN: f64 = 0.25;
const FACTOR_MAX: f64 = 1.5;

pub(crate) struct Credit {
    lookups: u32,
    period_ends_at: Duration,
    /// The least age of the queue so far in this period.
    least: Duration,
    /// The same for the last period.
    standing: Duration,
    cut_at: Duration,
}

impl Default for Credit {
    fn default() -> Self {
        let zero = Duration::ZERO;
        Self { lookups: CREDIT_MAX, period_ends_at: zero, least: zero, standing: zero, cut_at: zero }
    }
}

impl Credit {
    pub(crate) fn lookups(&self) -> u32 {
        self.lookups
    }

    pub(crate) fn standing(&self) -> Duration {
        self.standing
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.standing > TARGET
    }

    /// Takes note of when the oldest look-up that is left waiting at the end of a turn began to wait.
    pub(crate) fn observe(&mut self, oldest: Option<Duration>, now: Duration) {
        let age = oldest.map_or(Duration::ZERO, |since| now - since);
        self.least = self.least.min(age);
        if now < self.period_ends_at {
            return;
        }
        self.standing = std::mem::replace(&mut self.least, age);
        self.period_ends_at = now + PERIOD;
        let load = self.standing.div_duration_f64(TARGET);
        let factor = if load <= 1.0 {
            FACTOR_MAX - (FACTOR_MAX - 1.0) * load
        } else if oldest > Some(self.cut_at) {
            self.cut_at = now;
            load.recip().max(FACTOR_MIN)
        } else {
            // The queue dates from before the last cut, so it does not show yet whether that was enough.
            1.0
        };
        self.lookups = ((f64::from(self.lookups) * factor) as u32).clamp(CREDIT_MIN, CREDIT_MAX);
    }
}
