//! Time that passes only while this process can run, so that a node which was stalled blames nobody else for it.

use std::time::Duration;

/// A longer gap between turns means that we were stalled ourselves.
const GAP_MAX: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub(in crate::group) struct Clock {
    awake: Duration,
    prompt: Duration,
    turn_at: Duration,
}

impl Clock {
    pub fn new(now: Duration) -> Self {
        Self { awake: Duration::ZERO, prompt: Duration::ZERO, turn_at: now }
    }

    /// Returns the time since the last turn, if that was a stall.
    pub fn advance(&mut self, now: Duration) -> Option<Duration> {
        let gap = now - std::mem::replace(&mut self.turn_at, now);
        self.awake += gap.min(GAP_MAX);
        self.prompt += if gap > GAP_MAX { Duration::ZERO } else { gap };
        (gap > GAP_MAX).then_some(gap)
    }

    /// For how long its turns have come on time.
    pub fn prompt(&self) -> Duration {
        self.prompt
    }

    /// How long it has waited for a job that began at this time, when [`Clock::prompt`] was `prompt`.
    ///
    /// A job that is seen to end after one long turn may have been quick. One that has outlasted many short turns was not.
    pub fn waited_since(&self, began_at: Duration, prompt: Duration) -> Duration {
        (self.turn_at - began_at).min(3 * (self.prompt - prompt))
    }

    /// How long this process has been able to run.
    pub fn awake(&self) -> Duration {
        self.awake
    }
}
