//! The server's numbers, for Prometheus.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub(crate) const BOUNDS: [f64; 9] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 2.5, 10.0];

pub static METRICS: LazyLock<Counters> = LazyLock::new(Counters::default);

#[derive(Default)]
pub struct Counter(AtomicU64);

#[derive(Default)]
pub struct Times {
    pub counts: [Counter; BOUNDS.len() + 1],
    pub micros: Counter,
}

#[derive(Default)]
pub struct Counters {
    pub accepted: Times,
    pub refused: Times,
    pub undecided: Times,
    pub turns: Counter,
    pub bank_requests: Counter,
    pub bank_doubts: Counter,
    pub shed: Counter,
    pub displaced: Counter,
    pub webhooks_delivered: Counter,
    pub webhooks_failed: Counter,
}

impl Counter {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Times {
    pub fn add(&self, time: Duration) {
        self.counts[BOUNDS.partition_point(|bound| *bound < time.as_secs_f64())].add(1);
        self.micros.add(time.as_micros() as u64);
    }
}
