//! The page that Prometheus reads.

use crate::listen::with_fallbacks;
use crate::merchant::Server;
use crate::metrics::{BOUNDS, Counter, METRICS};
use axum::Router;
use axum::routing::get;
use std::sync::Arc;
use tallow_protocol::Metrics;
use tallow_runtime::Exposition;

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
