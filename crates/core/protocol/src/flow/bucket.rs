//! A token bucket.

use std::time::Duration;

/// An allowance that refills with time. It can be overdrawn once, so that no cost is too large ever to pass.
#[derive(Debug)]
pub struct Bucket {
    tokens: f64,
    tokens_max: f64,
    tokens_per_second: f64,
    refilled: Duration,
}

impl Bucket {
    /// A full bucket.
    pub fn new(tokens_per_second: usize, tokens_max: usize) -> Self {
        let tokens_max = tokens_max as f64;
        Self { tokens: tokens_max, tokens_max, tokens_per_second: tokens_per_second as f64, refilled: Duration::ZERO }
    }

    /// Puts in what has been earned in some other way than by waiting.
    pub fn add(&mut self, tokens: f64) {
        self.tokens = (self.tokens + tokens).min(self.tokens_max);
    }

    /// Pays `cost`, unless the bucket is empty.
    pub fn take(&mut self, cost: usize, now: Duration) -> bool {
        self.add((now - self.refilled).as_secs_f64() * self.tokens_per_second);
        self.refilled = now;
        let allowed = self.tokens > 0.0;
        if allowed {
            self.tokens -= cost as f64;
        }
        allowed
    }
}
