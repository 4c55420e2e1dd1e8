//! A histogram of waits that can be saved and added to another without losing its tail.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// Waits in microseconds. Quantiles err upwards, by less than 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Latency(Histogram<u64>);

impl Default for Latency {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl Latency {
    pub fn record(&mut self, wait: Duration) {
        self.record_many(u32::try_from(wait.as_micros()).unwrap_or(u32::MAX), 1);
    }

    fn record_many(&mut self, wait_us: u32, count: u64) {
        self.0.record_n(wait_us.into(), count).expect("the histogram grows to fit");
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count() == 0 {
            return f.write_str("none answered");
        }
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| self.quantile_ms(quantile));
        write!(f, "p50 {p50:.2}  p99 {p99:.2}  p99.9 {p999:.2}  max {max:.2} ms")
    }
}

/// The quantiles are for readers. Only the buckets are read back.
#[derive(Serialize, Deserialize)]
struct Saved {
    count: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
    /// Pairs of microseconds and a count.
    buckets: Vec<(u32, u64)>,
}

impl From<Latency> for Saved {
    fn from(latency: Latency) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(|quantile| latency.quantile_ms(quantile));
        let buckets =
            latency.0.iter_recorded().map(|bucket| (bucket.value_iterated_to() as u32, bucket.count_at_value()));
        Self { count: latency.count(), p50_ms, p99_ms, p999_ms, max_ms, buckets: buckets.collect() }
    }
}

impl From<Saved> for Latency {
    fn from(saved: Saved) -> Self {
        let mut latency = Self::default();
        saved.buckets.into_iter().for_each(|(wait_us, count)| latency.record_many(wait_us, count));
        latency
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_tail_survives_a_merge() {
        let (mut fast, mut slow) = (Latency::default(), Latency::default());
        (0..980).for_each(|_| fast.record(Duration::from_millis(1)));
        (0..20).for_each(|_| slow.record(Duration::from_secs(30)));
        fast.merge(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());
        assert!((1.0..1.01).contains(&fast.quantile_ms(0.5)));
        assert!((30_000.0..30_300.0).contains(&fast.quantile_ms(0.99)));
    }
}
