//! How long one lane's operations take at the signers.

use std::time::Duration;
use tallow_protocol::Waits;

const HALF_LIFE: Duration = Duration::from_secs(1);

pub(super) struct Timing {
    waits: Waits,
    /// The longest wait that `waits` has yet to be told of. Telling it of each would cost more than this is worth.
    longest: Duration,
    /// How long an operation may take before it is late.
    pub(super) limit: Duration,
}

impl Timing {
    pub(super) fn new() -> Self {
        Self { waits: Waits::new(HALF_LIFE), longest: Duration::ZERO, limit: Duration::ZERO }
    }

    pub(super) fn record(&mut self, sent_at: Duration, now: Duration) {
        self.longest = self.longest.max(now - sent_at);
    }

    pub(super) fn update(&mut self, now: Duration) {
        self.waits.note(std::mem::take(&mut self.longest), now);
        self.limit = self.waits.late_after(now);
    }
}
