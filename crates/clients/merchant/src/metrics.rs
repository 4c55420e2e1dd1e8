//! The server's numbers, for Prometheus.

use crate::listen::with_fallbacks;
use crate::serve::Server;
use axum::Router;
use axum::routing::get;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallow_protocol::Metrics;
use tallow_runtime::Exposition;

const BOUNDS: [f64; 9] = [0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 2.5, 10.0];

pub static METRICS: LazyLock<Counters> = LazyLock::new(Counters::default);

#[derive(Default)]
pub struct Counter(AtomicU64);

#[derive(Default)]
pub struct Times {
    counts: [Counter; BOUNDS.len() + 1],
    micros: Counter,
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

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Times {
    pub fn add(&self, time: Duration) {
        self.counts[BOUNDS.partition_point(|bound| *bound < time.as_secs_f64())].add(1);
        self.micros.add(time.as_micros() as u64);
    }
}

pub fn routes(server: Arc<Server>) -> Router {
    with_fallbacks(Router::new().route("/metrics", get(async move || render(&server))))
}

fn render(server: &Server) -> String {
    let (mut page, all) = (Metrics::default(), &*METRICS);
    page.gauge("merchant_shops", "Shops in the folder.", server.merchant.shops().len() as f64);
    for (outcome, times) in [("paid", &all.accepted), ("refused", &all.refused), ("not_known_yet", &all.undecided)] {
        let (counts, sum) = (times.counts.each_ref().map(Counter::get), times.micros.get() as f64 / 1e6);
        let help = "How long tokens waited for their answer, repeats included.";
        page.histogram("merchant_token_seconds", help, ("outcome", outcome), &BOUNDS, &counts, sum);
    }
    for (name, help, counter) in [
        ("merchant_turns", "Turns of the wallets. Each commits once at most.", &all.turns),
        ("merchant_bank_requests", "The shops' HTTP requests to the bank.", &all.bank_requests),
        ("merchant_bank_doubts", "Questions that the bank left open, and that are asked again.", &all.bank_doubts),
        ("merchant_shed", "Requests that were turned away at a limit.", &all.shed),
        ("merchant_connections_displaced", "Connections that were closed to let another in.", &all.displaced),
        ("merchant_webhooks_delivered", "Webhooks that their receiver took.", &all.webhooks_delivered),
        ("merchant_webhooks_failed", "Attempts at a webhook that will be repeated.", &all.webhooks_failed),
    ] {
        page.counter(name, help, counter.get());
    }
    Exposition(page.samples).to_string()
}
