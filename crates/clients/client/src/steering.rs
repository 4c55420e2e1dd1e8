//! The gateway that a client is using. All its threads share one, and leave it together when it fails.

use crate::failover::{Ending, Gateways, LATE_MIN, pause_after};
use std::time::Duration;

/// How many hedges a client can save up.
const HEDGES_MAX: usize = 3;
/// A client that has left its own gateway tries it again after this long. If clients never went back, a few faults in a row
/// would gather them all in one zone.
const RETURN_AFTER: Duration = Duration::from_secs(60);

/// Which gateway gets a client's next request. Times may count from any moment.
#[derive(Debug)]
pub struct Steering {
    gateways: Gateways,
    count: usize,
    /// Drawn at random, which spreads clients over the gateways.
    home: usize,
    current: usize,
    left_home_at: Duration,
    /// When the bank's last `Retry-After` runs out. An answer ends it sooner.
    welcome_at: Duration,
    random: fastrand::Rng,
}

impl Steering {
    /// For so many gateways, which it numbers from 0.
    pub fn new(count: usize, mut random: fastrand::Rng) -> Self {
        let (gateways, home) = (Gateways::new(count, LATE_MIN, HEDGES_MAX, &mut random), random.usize(..count));
        Self { gateways, count, home, current: home, left_home_at: Duration::ZERO, welcome_at: Duration::ZERO, random }
    }

    /// The gateway in use.
    pub fn current(&mut self, now: Duration) -> usize {
        if self.current != self.home && now >= self.left_home_at + RETURN_AFTER {
            self.gateways.note_up(self.home, now);
            self.current = self.home;
        }
        self.current
    }

    /// Begins a request, and returns its gateway.
    pub fn begin(&mut self, now: Duration) -> usize {
        let gateway = self.current(now);
        self.gateways.note_sent(gateway, now);
        gateway
    }

    /// How long a request may take at this gateway before it is late.
    pub fn late_after(&self, gateway: usize) -> Duration {
        self.gateways.late_after(gateway)
    }

    /// Begins a hedge for a request that has `waited` at a gateway, if it should have one, and returns where it goes.
    pub fn hedge(&mut self, late: usize, waited: Duration, tried: &[usize], now: Duration) -> Option<usize> {
        // If another thread has found a gateway that answers, following that thread takes nothing from the budget.
        let is_following = !tried.contains(&self.current) && waited >= self.late_after(late);
        if !is_following && (tried.len() == self.count || !self.gateways.take_hedge(late, waited, now)) {
            return None;
        }
        self.gateways.choose(self.current, tried).inspect(|gateway| self.gateways.note_sent(*gateway, now))
    }

    /// A request that went to `first` got its answer from `gateway`, and no longer waits for the `others`.
    pub fn note_answer(&mut self, [first, gateway]: [usize; 2], took: Duration, others: &[usize], now: Duration) {
        self.gateways.note_end(gateway, Ending::Served(took), now);
        others.iter().for_each(|other| self.gateways.note_end(*other, Ending::Unanswered, now));
        self.welcome_at = Duration::ZERO;
        self.switch(first, gateway, now);
    }

    /// An attempt has ended with no answer, and perhaps with a `Retry-After`.
    pub fn note_failure(&mut self, gateway: usize, retry_after: Duration, now: Duration) {
        self.gateways.note_end(gateway, Ending::Unanswered, now);
        self.welcome_at = now + retry_after;
        self.leave(gateway, now);
    }

    /// Moves on from a gateway that has failed, if that is still the one in use.
    pub fn leave(&mut self, gateway: usize, now: Duration) {
        self.gateways.note_down(gateway, now);
        if self.current == gateway
            && let Some(next) = self.gateways.choose(gateway, &[gateway])
        {
            self.switch(gateway, next, now);
        }
    }

    /// Changes the gateway in use, unless another thread has done so.
    fn switch(&mut self, from: usize, to: usize, now: Duration) {
        if self.current == from {
            self.current = to;
            if from == self.home {
                self.left_home_at = now;
            }
        }
    }

    /// How long to wait before a request that has failed so many times in a row is sent again.
    pub fn pause(&mut self, failures: u32, now: Duration) -> Duration {
        pause_after(failures, self.welcome_at.saturating_sub(now), self.count > 1, &mut self.random)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn clients_of_a_dead_gateway_spread_over_the_others_and_go_back() {
        let mut moves = std::collections::BTreeSet::new();
        for seed in 0..100 {
            let mut steering = Steering::new(3, fastrand::Rng::with_seed(seed));
            let home = steering.begin(SECOND);
            steering.note_failure(home, Duration::ZERO, SECOND);
            moves.insert((home, steering.current(RETURN_AFTER)));
            assert_eq!(steering.current(RETURN_AFTER + SECOND), home);
        }
        assert_eq!(Vec::from_iter(moves), [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)]);
    }

    #[test]
    fn retry_after_holds_until_it_runs_out_or_the_bank_answers() {
        let mut steering = Steering::new(1, fastrand::Rng::with_seed(1));
        let [shed, served] = [(); 2].map(|()| steering.begin(SECOND));
        steering.note_failure(shed, 3 * SECOND, SECOND);
        assert_eq!([2, 5].map(|second| steering.pause(1, second * SECOND).as_secs()), [2, 0]);
        steering.note_answer([served; 2], SECOND, &[], 2 * SECOND);
        assert_eq!(steering.pause(1, 2 * SECOND), Duration::ZERO);
    }
}
