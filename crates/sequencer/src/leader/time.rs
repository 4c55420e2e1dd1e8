//! Log time: it advances only as far as a quorum's clocks agree, and at a bounded rate.

use crate::Context;
use crate::group::{Group, membership};
use std::time::Duration;
use tallow_protocol::Timestamp;

/// How many times faster than real time it may run, as it does to catch up after an outage. Even if two clocks
/// are far ahead, the 30 days in which retries are answered then last three, which leaves time to answer the alarm.
const RATE_MAX: u32 = 10;
/// The log grows at least this often, so that every position that anyone waits for is passed in the end.
const TICK: Duration = Duration::from_secs(1);

/// The latest time that the clocks of a quorum have reached, if we know enough of them.
pub(crate) fn agreed(group: &Group, cx: &Context) -> Option<Timestamp> {
    let wall = |voter| group.clocks(voter, cx).map(|(clocks, _)| clocks.wall_millis / 1000);
    membership::quorum_value(&group.state().membership, wall)
}

#[derive(Debug)]
pub(super) struct Pace {
    ticked_at: Duration,
}

impl Pace {
    pub fn new(now: Duration) -> Self {
        Self { ticked_at: now }
    }

    /// The time to append now, if any, to a log whose time is `time`.
    pub fn tick(&mut self, time: Timestamp, group: &Group, cx: &Context) -> Option<Timestamp> {
        let waited = cx.now - self.ticked_at;
        let allowed = (waited.min(TICK) * RATE_MAX).as_secs();
        let next = if allowed == 0 { time } else { agreed(group, cx).unwrap_or(0).clamp(time, time + allowed) };
        // An idle tick is a little late, so that it does not come just before the clocks turn.
        let is_due = next > time || waited > TICK + TICK / 4 || group.has_new_peer();
        is_due.then(|| {
            self.ticked_at = cx.now;
            next
        })
    }
}
