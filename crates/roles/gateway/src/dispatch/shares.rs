//! Holds each other lane to its share while payments wait.
//!
//! Otherwise a lane may use what payments leave. But a gateway cannot see what that is when roles share cores, and a flood takes all
//! that it is offered. So the suspects' lane also keeps to its share while it is always busy and its work pays nobody.

use super::lane::LaneRules;
use super::queue::Queue;
use std::time::Duration;
use tallow_protocol::flow::Lane;

/// The most work that a lane can save up.
const ALLOWANCE_MAX: f64 = 64.0;
/// The suspects' lane is flooded once its queue has stood for this long,
const STANDING_MIN: Duration = Duration::from_millis(250);
/// if at least this share of about so many of its latest spends was wasted.
const WASTED_SHARE_MIN: f64 = 0.75;
const SPENDS_REMEMBERED: f64 = 8.0;
/// Payments are under way for this long after one was sent.
const PAYMENT_COUNTS_FOR: Duration = Duration::from_millis(100);
/// The longest that one large spend keeps the suspects' lane shut, and so the honest suspects in it waiting.
const PAUSE_MAX: Duration = Duration::from_secs(1);

type Queues = [Queue; Lane::ALL.len()];

#[derive(Default)]
pub(super) struct Shares {
    /// The work that each lane may start ahead of waiting payments. A large operation overdraws it.
    allowances: [f64; Lane::ALL.len()],
    /// When each lane last sent any.
    sent_at: [Duration; Lane::ALL.len()],
    wasted_share: f64,
}

impl Shares {
    /// Whether a lane may send more.
    pub(super) fn allows(&self, lane: Lane, queues: &Queues, now: Duration) -> bool {
        self.allowances[lane as usize] >= 0.0 || !self.must_yield(lane, queues, now)
    }

    /// Counts work that has been sent.
    pub(super) fn charge(&mut self, lane: Lane, work: f64, queues: &Queues, now: Duration) {
        self.sent_at[lane as usize] = now;
        if lane == Lane::Payment {
            for (other, allowance) in Lane::ALL.into_iter().zip(&mut self.allowances) {
                *allowance = (*allowance + work * other.share()).min(ALLOWANCE_MAX);
            }
        } else if self.must_yield(lane, queues, now) {
            self.allowances[lane as usize] -= work;
        }
    }

    /// Counts the outcome of a suspect's spend. It is wasted if it was refused, or was a replay.
    pub(super) fn record_suspect(&mut self, is_wasted: bool) {
        self.wasted_share += (f64::from(is_wasted) - self.wasted_share) / SPENDS_REMEMBERED;
    }

    /// Forgives the suspects' overdraft, if their lane has been shut for long enough. Payments must not be waiting.
    pub(super) fn forgive_suspects(&mut self, now: Duration) {
        if now >= self.sent_at[Lane::Suspect as usize] + PAUSE_MAX {
            let allowance = &mut self.allowances[Lane::Suspect as usize];
            *allowance = allowance.max(0.0);
        }
    }

    fn must_yield(&self, lane: Lane, queues: &Queues, now: Duration) -> bool {
        let is_flood = || {
            queues[lane as usize].busy_for(now) >= STANDING_MIN
                && self.wasted_share >= WASTED_SHARE_MIN
                && now < self.sent_at[Lane::Payment as usize] + PAYMENT_COUNTS_FOR
        };
        lane != Lane::Payment && queues[Lane::Payment as usize].has_new() || lane == Lane::Suspect && is_flood()
    }
}
