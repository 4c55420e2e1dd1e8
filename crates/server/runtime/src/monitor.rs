//! A node's `/metrics`, `/health` and `/ready`.
//!
//! They are served from a thread of their own, so that a stuck driver shows as unhealthy instead of as silence.

use crate::prometheus::Exposition;
use crate::web::{self, Page, StatusCode};
use crate::{Remote, Report};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;
use tallow_protocol::Metrics;
use tokio::net::TcpListener;
use tokio::time::Instant;

/// How `/ready` begins if the node is in good order but no payment could clear through it.
pub const STOPPED: &str = "no payment could clear: ";

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// The same page as `/ready`, for operators' commands. A node does not take those who ask it for load balancers.
pub const CONDITION: &str = "/condition";

/// Has the node check its staged programs afresh, and gives the number of that request.
pub const RECHECK: &str = "/recheck";

/// A load balancer is taken to ask at least this often,
const BALANCER_SILENCE_MAX: Duration = Duration::from_millis(2500);
/// and to give a node up within this long. With its defaults, HAProxy needs three checks that are 2 s apart.
const BALANCER_DELAY_MAX: Duration = Duration::from_secs(7);

/// What a node knows of the load balancers that ask its `/ready`. Clones share it.
#[derive(Clone, Default)]
pub struct Balancers {
    asked_at: Rc<Cell<Option<Instant>>>,
    is_leaving: Rc<Cell<bool>>,
    is_holding: Rc<Cell<bool>>,
}

impl Balancers {
    /// Keeps `/ready` at 200 while a gateway holds its clients through an upgrade, since no other could serve them sooner.
    pub fn set_holding(&self, is_holding: bool) {
        self.is_holding.set(is_holding);
    }

    /// Makes `/ready` fail, and waits until any balancer has had time to see that and send its clients elsewhere.
    pub async fn take_leave(&self) {
        self.is_leaving.set(true);
        let end = Instant::now() + BALANCER_DELAY_MAX;
        while let Some(due) = self.asked_at.get().map(|at| end.min(at + BALANCER_SILENCE_MAX))
            && due > Instant::now()
        {
            tokio::time::sleep_until(due).await;
        }
    }
}

/// Serves the pages of a node with these drivers, until it is dropped. `report` adds the numbers of the process, and
/// `recheck` answers [`RECHECK`].
pub async fn serve(
    listener: TcpListener,
    drivers: Remote,
    balancers: Balancers,
    report: impl Fn(&mut Metrics) + 'static,
    recheck: impl Fn() -> u64 + 'static,
) {
    web::serve(listener, async move |path: &str| {
        if path == RECHECK {
            return Page::text(StatusCode::OK, recheck().to_string());
        }
        if !["/metrics", "/health", "/ready", CONDITION].contains(&path) {
            return Page::text(StatusCode::NOT_FOUND, "try /metrics, /health or /ready\n");
        }
        if path == "/ready" {
            balancers.asked_at.set(Some(Instant::now()));
            if balancers.is_holding.get() && !balancers.is_leaving.get() {
                return Page::text(StatusCode::OK, "ok\n");
            }
        }
        let Ok(Some(reports)) = tokio::time::timeout(ANSWER_TIME_MAX, drivers.reports()).await else {
            return Page::text(StatusCode::SERVICE_UNAVAILABLE, "starting, stuck or stopping\n");
        };
        let ready = !balancers.is_leaving.get() && reports.iter().all(|report| report.ready);
        let stoppage = reports.iter().find_map(|report| report.stoppage);
        let (status, verdict) = match (path, stoppage) {
            ("/metrics", _) => {
                let body = exposition(&report, ready && stoppage.is_none(), reports).to_string();
                return Page { status: StatusCode::OK, content_type: "text/plain; version=0.0.4; charset=utf-8", body };
            }
            ("/health", _) => return Page::text(StatusCode::OK, "ok\n"),
            _ if !ready => (StatusCode::SERVICE_UNAVAILABLE, "not ready".into()),
            (_, Some(cause)) => (StatusCode::SERVICE_UNAVAILABLE, format!("{STOPPED}{cause}")),
            (_, None) => (StatusCode::OK, "ok".into()),
        };
        // Threads of one node mostly have the same concerns.
        let concerns: BTreeSet<_> = reports.into_iter().flat_map(|report| report.metrics.concerns).collect();
        Page::text(status, [verdict].into_iter().chain(concerns).map(|line| line + "\n").collect::<String>())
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
