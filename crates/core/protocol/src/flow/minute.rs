//! The leader's steady clock, for nodes that must act at the same moment. Their own clocks may be too far apart for that.

use std::time::Duration;

const MINUTE_MILLIS: u64 = 60_000;

/// Shows the millisecond within a minute. The default follows this node's own steady clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct MinuteClock {
    offset_millis: u64,
}

impl MinuteClock {
    /// A clock that showed `millis` when our steady clock showed `at`.
    pub fn showing(millis: u16, at: Duration) -> Self {
        Self { offset_millis: u64::from(millis) + MINUTE_MILLIS - u64::from(Self::default().read(at)) }
    }

    /// What it shows when our steady clock shows `now`.
    pub fn read(self, now: Duration) -> u16 {
        ((self.offset_millis + now.as_millis() as u64) % MINUTE_MILLIS) as u16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_on_from_what_it_was_shown_and_wraps_at_a_minute() {
        let clock = MinuteClock::showing(59_000, Duration::from_millis(1_234_567));
        assert_eq!(
            [1_234_567, 1_235_566, 1_235_567].map(|now| clock.read(Duration::from_millis(now))),
            [59_000, 59_999, 0]
        );
    }
}
