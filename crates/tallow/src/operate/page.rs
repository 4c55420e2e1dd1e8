//! The status as a web page. The page is fixed, and fetches the report as JSON.

use super::traffic::{Point, Traffic};
use super::{Operator, status};
use crate::follower::follow_parent;
use crate::probe;
use crate::terminal::print;
use anyhow::{Context, Result};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tallow_admin::StatusReport;
use tallow_protocol::{Metrics, Role};
use tallow_runtime::web::{self, Page, StatusCode};
use tallow_runtime::{Exposition, block_on, listen};
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A process that has not run for so long may have missed the nodes' answers.
const STALL: Duration = Duration::from_millis(500);

#[derive(serde::Serialize)]
struct Shown<'a> {
    #[serde(flatten)]
    report: StatusReport,
    /// The lines in which `tallow status` gives the books: their totals, and then each loss, hold, freeze or pause.
    books: Vec<String>,
    traffic: &'a VecDeque<Point>,
}

/// However many browsers watch, the bank is asked once a second.
pub fn serve(operator: Operator, address: SocketAddr) -> Result<()> {
    follow_parent();
    let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
    let (mut traffic, began) = (Traffic::default(), Instant::now());
    let (publish, latest) = watch::channel(unless_stalled(|| look(&operator, &mut traffic, began)));
    print(format_args!("http://{}/", listener.local_addr()?))?;
    std::thread::spawn(move || {
        while publish.send(unless_stalled(|| look(&operator, &mut traffic, began))).is_ok() {
            std::thread::sleep(LOOK_EVERY);
        }
    });
    block_on(async move {
        let found = |content_type, body: &str| Page { status: StatusCode::OK, content_type, body: body.into() };
        let page = async move |path: &str| match path {
            "/" => found("text/html; charset=utf-8", include_str!("page.html")),
            "/page.js" => found("text/javascript; charset=utf-8", include_str!("page.js")),
            "/status.json" | "/metrics" => match &*latest.borrow() {
                Some(Ok((_, metrics))) if path == "/metrics" => found("text/plain; version=0.0.4", metrics),
                Some(Ok((json, _))) => found("application/json", json),
                Some(Err(reason)) => Page::text(StatusCode::SERVICE_UNAVAILABLE, reason),
                None => Page::text(StatusCode::GATEWAY_TIMEOUT, "it stalled while it asked the bank"),
            },
            _ => Page::text(StatusCode::NOT_FOUND, "not found\n"),
        };
        web::serve(tokio::net::TcpListener::from_std(listener)?, page).await;
        Ok(())
    })?
}

/// What `look` gives, unless this process has stalled meanwhile.
fn unless_stalled<T: Send>(look: impl FnOnce() -> T + Send) -> Option<T> {
    std::thread::scope(|scope| {
        let mut awake_at = Instant::now();
        let looker = scope.spawn(look);
        loop {
            let is_finished = looker.is_finished();
            if std::mem::replace(&mut awake_at, Instant::now()).elapsed() > STALL {
                return None;
            } else if is_finished {
                return looker.join().ok();
            }
            std::thread::sleep(STALL / 20);
        }
    })
}

/// The report as JSON, and as metrics. It reads the plan afresh, so that the page follows `tallow apply`.
fn look(operator: &Operator, traffic: &mut Traffic, began: Instant) -> Result<(String, String), String> {
    let plan = operator.folder.plan().unwrap_or_else(|_| operator.plan.clone());
    let report = status::look(&Operator { plan: plan.clone(), ..operator.clone() });
    let gateways = || plan.nodes.iter().filter(|node| node.role == Role::Gateway);
    // The time is taken first, since a silent gateway delays the others' pages.
    let seconds = began.elapsed().as_secs_f64();
    let pages = probe::ask(gateways().map(|node| node.metrics_address.as_str()), "/metrics");
    let pages =
        gateways().zip(pages).filter_map(|(node, page)| Some((node.name.clone(), page.filter(|it| it.0 == 200)?.1)));
    traffic.add(seconds, pages, report.as_ref().ok().and_then(|report| report.archive.as_ref()?.seconds_behind));
    let json = report.and_then(|report| {
        let books = report.describe_money().lines().map(String::from).collect();
        let metrics = margin_metrics(&report);
        Ok((serde_json::to_string(&Shown { report, books, traffic: &traffic.points })?, metrics))
    });
    json.map_err(|error| format!("{error:#}"))
}

/// No node can count these, since none hears every other.
fn margin_metrics(report: &StatusReport) -> String {
    let mut metrics = Metrics::default();
    let help = "How many more nodes may fail, one after another, while payments go on.";
    metrics.gauge("bank_failures_left", help, report.margin.as_ref().map_or(0, |margin| margin.in_turn).into());
    for role in report.margin.iter().flat_map(|margin| &margin.roles) {
        for (zone, count) in &role.spares {
            let help =
                "Sequencers and stores that a zone could lose and replace, and its stopped signers and gateways.";
            metrics.gauge("bank_spares", help, (*count).into()).label("of_role", role.role).label("in_zone", zone);
        }
    }
    metrics.gauge("bank_warnings", "Places where spares are running out.", report.warnings.len() as f64);
    Exposition(metrics.samples).to_string()
}
