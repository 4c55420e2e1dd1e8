//! The one rule for when a peer is late.
//!
//! No fixed time-out suits both a quiet bank and a busy one: a short one blames every node under load, and a long one
//! makes payments wait for a node that has died. So a wait is late when it is more than twice the longest that has
//! lately been seen at the best of the peers that could do the job, plus a margin. When all of them slow down together
//! the limit rises with them, and nothing moves. A peer that has no alternative is compared with its own past.

use std::time::Duration;

/// Waits this short come from the scheduler and the distance between zones, and say nothing about a peer.
const MARGIN: Duration = Duration::from_millis(10);

/// The limit past which a wait is late, given the longest recent wait at each peer that could do the job.
pub fn late_after(longest_waits: impl IntoIterator<Item = Duration>) -> Duration {
    2 * longest_waits.into_iter().min().unwrap_or_default() + MARGIN
}

/// The longest that a peer has lately kept us waiting.
///
/// The figure rises at once and fades slowly, so a peer that runs only some of the time is not trusted again between
/// its stalls. Peers that are compared must be asked equally often, or the one that is asked least will look best.
#[derive(Clone, Copy, Debug)]
pub struct Waits {
    half_life: Duration,
    longest: Duration,
    noted_at: Duration,
}

impl Waits {
    /// A wait counts for half as much after each `half_life`. The dearer a false alarm is, the longer that should be.
    pub const fn new(half_life: Duration) -> Self {
        Self { half_life, longest: Duration::ZERO, noted_at: Duration::ZERO }
    }

    /// Takes in a wait. It counts for three half-lives at most, so that a peer which was away for an hour is trusted
    /// again as soon as one which was away for a moment.
    pub fn note(&mut self, wait: Duration, now: Duration) {
        (self.longest, self.noted_at) = (self.longest(now).max(wait.min(3 * self.half_life)), now);
    }

    /// The longest wait, as far as it has not faded.
    pub fn longest(&self, now: Duration) -> Duration {
        self.longest.mul_f64((-now.saturating_sub(self.noted_at).div_duration_f64(self.half_life)).exp2())
    }

    /// The limit for a peer that has no alternative, by its own past.
    pub fn late_after(&self, now: Duration) -> Duration {
        late_after([self.longest(now)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn the_limit_follows_the_best_peer() {
        assert_eq!(late_after([2, 90, 3].map(millis)), millis(14));
        assert_eq!(late_after([80, 90, 100].map(millis)), millis(170));
    }

    #[test]
    fn a_long_wait_counts_at_once_and_fades_however_many_short_ones_follow() {
        let mut waits = Waits::new(millis(400));
        waits.note(millis(80), millis(1000));
        (0..100).for_each(|_| waits.note(millis(1), millis(1000)));
        assert_eq!([1000, 1400, 1800].map(|now| waits.longest(millis(now))), [80, 40, 20].map(millis));
        assert_eq!(waits.late_after(millis(1400)), millis(90));
    }

    #[test]
    fn an_outage_counts_for_three_half_lives() {
        let mut waits = Waits::new(millis(400));
        waits.note(Duration::from_secs(3600), Duration::from_secs(3600));
        assert_eq!(waits.longest(Duration::from_secs(3600)), millis(1200));
    }
}
