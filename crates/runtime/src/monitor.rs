//! A node's `/metrics`, `/health` and `/ready`.
//!
//! They are served from a thread of their own, so that a stuck driver shows as unhealthy instead of as silence.

use crate::prometheus::Exposition;
use crate::web::{self, Page, StatusCode};
use crate::{Remote, Report};
use std::time::Duration;
use tallow_protocol::Metrics;
use tokio::net::TcpListener;

/// How `/ready` begins if the node is in good order but no payment could clear through it.
pub const STOPPED: &str = "no payment could clear: ";

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// Serves the pages of a node with these drivers, until it is dropped. `report` adds the numbers of the process.
pub async fn serve(listener: TcpListener, drivers: Remote, report: impl Fn(&mut Metrics) + 'static) {
    web::serve(listener, async move |path: &str| {
        if !["/metrics", "/health", "/ready"].contains(&path) {
            return Page::text(StatusCode::NOT_FOUND, "try /metrics, /health or /ready\n");
        }
        let Ok(Some(reports)) = tokio::time::timeout(ANSWER_TIME_MAX, drivers.reports()).await else {
            return Page::text(StatusCode::SERVICE_UNAVAILABLE, "starting, stuck or stopping\n");
        };
        let ready = reports.iter().all(|report| report.ready);
        let stoppage = reports.iter().find_map(|report| report.stoppage);
        match (path, stoppage) {
            ("/metrics", _) => Page {
                status: StatusCode::OK,
                content_type: "text/plain; version=0.0.4; charset=utf-8",
                body: exposition(&report, ready && stoppage.is_none(), reports).to_string(),
            },
            ("/ready", _) if !ready => Page::text(StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
            ("/ready", Some(cause)) => Page::text(StatusCode::SERVICE_UNAVAILABLE, format!("{STOPPED}{cause}\n")),
            _ => Page::text(StatusCode::OK, "ok\n"),
        }
    })
    .await;
}

fn exposition(report: impl Fn(&mut Metrics), ready: bool, reports: Vec<Report>) -> Exposition {
    let mut metrics = Metrics::default();
    metrics.gauge("ready", "Whether the node can do its job.", f64::from(ready));
    report(&mut metrics);
    let several = reports.len() > 1;
    for (thread, report) in reports.into_iter().enumerate() {
        for sample in report.metrics.samples {
            let sample = metrics.samples.push_mut(sample);
            if several {
                sample.label("thread", thread);
            }
        }
    }
    Exposition(metrics.samples)
}
