//! Tells a flood of forgeries or replays from honest clients that have become suspects.
//!
//! Suspects may use what payments leave. But a gateway cannot see what that is when roles share cores, and a flood takes all
//! that it is offered. So a lane that is always busy, and whose work pays nobody, is held to its share.

use std::time::Duration;

/// The lane is flooded once its queue has stood for this long,
const STANDING_MIN: Duration = Duration::from_millis(250);
/// if at least this share of about so many of its latest spends was wasted.
const WASTED_SHARE_MIN: f64 = 0.75;
const SPENDS_REMEMBERED: f64 = 8.0;
/// Payments are under way for this long after one was sent.
const PAYMENT_COUNTS_FOR: Duration = Duration::from_millis(100);
/// The longest that one large spend keeps the lane shut, and so the honest suspects in it waiting.
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// What has lately come of the suspects' lane.
#[derive(Default)]
pub(super) struct Flood {
    wasted_share: f64,
    pub(super) payment_sent_at: Duration,
    pub(super) suspect_sent_at: Duration,
}

impl Flood {
    /// Counts a suspect's spend. It is wasted if it was refused, or was a replay.
    pub(super) fn record(&mut self, is_wasted: bool) {
        self.wasted_share += (f64::from(is_wasted) - self.wasted_share) / SPENDS_REMEMBERED;
    }

    /// Whether the lane, whose queue has been `standing` for so long, must keep to its share though no payment waits here.
    pub(super) fn must_yield(&self, standing: Duration, now: Duration) -> bool {
        standing >= STANDING_MIN
            && self.wasted_share >= WASTED_SHARE_MIN
            && now < self.payment_sent_at + PAYMENT_COUNTS_FOR
    }

    /// Whether the lane has been shut for so long that what it has overdrawn is forgiven.
    pub(super) fn has_rested(&self, now: Duration) -> bool {
        now >= self.suspect_sent_at + PAUSE_MAX
    }
}
