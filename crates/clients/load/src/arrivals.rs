//! When each payment falls due.

use crate::args::Pattern;
use std::time::Duration;

const BURST_PERIOD_S: f64 = 0.1;
const BURST_LENGTH_S: f64 = 0.02;
const BURST_FACTOR: f64 = 3.0;

impl Pattern {
    /// How many times the mean rate the busiest span of this length has. The span must not exceed a burst's period.
    pub fn crowding(self, span_s: f64) -> f64 {
        let rate_between = (BURST_PERIOD_S - BURST_LENGTH_S * BURST_FACTOR) / (BURST_PERIOD_S - BURST_LENGTH_S);
        let share_in_burst = (BURST_LENGTH_S / span_s).min(1.0);
        if self == Self::Bursty { share_in_burst * BURST_FACTOR + (1.0 - share_in_burst) * rate_between } else { 1.0 }
    }
}

/// An endless, rising list of times with a given mean rate.
pub struct Arrivals {
    pattern: Pattern,
    gap_s: f64,
    /// The time of the last arrival, had there been no bursts.
    steady_s: f64,
    random: fastrand::Rng,
    /// How many arrive together, and how many have arrived.
    group: u64,
    drawn: u64,
}

impl Arrivals {
    pub fn new(pattern: Pattern, rate: f64, mut random: fastrand::Rng) -> Self {
        // A random phase keeps the even arrivals of several threads from landing together.
        let steady_s = if pattern == Pattern::Even { -random.f64() / rate } else { 0.0 };
        Self { pattern, gap_s: 1.0 / rate, steady_s, random, group: 1, drawn: 0 }
    }

    /// Like [`Self::new`], but so many arrive at each time.
    pub fn in_groups(group: u16, pattern: Pattern, rate: f64, random: fastrand::Rng) -> Self {
        Self { group: group.into(), ..Self::new(pattern, rate / f64::from(group), random) }
    }

    pub fn draw(&mut self) -> Duration {
        if self.drawn.is_multiple_of(self.group) {
            self.steady_s +=
                self.gap_s * if self.pattern == Pattern::Even { 1.0 } else { -(1.0 - self.random.f64()).ln() };
        }
        self.drawn += 1;
        Duration::from_secs_f64(if self.pattern == Pattern::Bursty { bunch(self.steady_s) } else { self.steady_s })
    }
}

/// Bends time so that arrivals crowd into the start of each period. All threads and instances burst together.
fn bunch(steady_s: f64) -> f64 {
    let offset = steady_s % BURST_PERIOD_S;
    let in_burst = BURST_LENGTH_S * BURST_FACTOR;
    let bent = if offset < in_burst {
        offset / BURST_FACTOR
    } else {
        BURST_LENGTH_S + (offset - in_burst) * (BURST_PERIOD_S - BURST_LENGTH_S) / (BURST_PERIOD_S - in_burst)
    };
    steady_s - offset + bent
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pattern_keeps_the_mean_rate_and_only_bursts_bunch() {
        for (pattern, early_share) in [(Pattern::Even, 0.2), (Pattern::Poisson, 0.2), (Pattern::Bursty, 0.6)] {
            let mut arrivals = Arrivals::new(pattern, 10_000.0, fastrand::Rng::with_seed(1));
            let times: Vec<_> = (0..100_000).map(|_| arrivals.draw()).collect();
            assert!(times.is_sorted());
            assert!((times[99_999].as_secs_f64() - 10.0).abs() < 0.15, "{pattern:?}");
            for span_ms in [10, 60] {
                let first = times.iter().filter(|time| time.as_millis() % 100 < span_ms).count() as f64;
                let crowding = first / 1e3 / span_ms as f64;
                assert!((crowding / pattern.crowding(span_ms as f64 / 1e3) - 1.0).abs() < 0.05, "{pattern:?}");
            }
            let early = times.iter().filter(|time| time.as_millis() % 100 < 20).count();
            assert!((early as f64 / 1e5 - early_share).abs() < 0.01, "{pattern:?}");
        }
    }
}
