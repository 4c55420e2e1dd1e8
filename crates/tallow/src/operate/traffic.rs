//! The last minutes of traffic, for the status page, worked out from the gateways' counters.

use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};

/// How far back the plots go, in seconds.
const KEPT: f64 = 300.0;

/// What one gateway has counted since it started, over all its threads.
#[derive(Debug, Default)]
struct Counts {
    cleared: f64,
    failed: f64,
    held: f64,
    /// How many payments took at most so many milliseconds.
    within: BTreeMap<u64, f64>,
}

impl Counts {
    /// No label of these series has a character that would be escaped.
    fn parse(page: &str) -> Self {
        let mut counts = Self::default();
        for (series, value) in page.lines().filter_map(|line| line.strip_prefix("tallow_gateway_")?.rsplit_once(' ')) {
            let (name, labels) = series.split_once('{').unwrap_or((series, ""));
            let label =
                |name| labels.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix("=\"")?.split('"').next());
            let count = match (name, label("kind"), label("status"), label("le").and_then(|it| it.parse::<f64>().ok()))
            {
                ("responses_total", Some("swap"), Some("200"), _) => &mut counts.cleared,
                ("responses_total", Some("swap"), Some("503"), _) => &mut counts.failed,
                ("latency_seconds_bucket", Some("swap"), _, Some(bound)) => {
                    counts.within.entry((bound * 1000.0).round() as u64).or_default()
                }
                ("held", ..) => &mut counts.held,
                _ => continue,
            };
            *count += value.parse().unwrap_or(0.0);
        }
        counts
    }
}

/// The bank between two looks. A figure is missing if nothing that answered could tell it.
#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Point {
    /// Since the server started.
    seconds: f64,
    payments_per_second: Option<f64>,
    p99_millis: Option<f64>,
    errors_per_second: Option<f64>,
    backlog: Option<f64>,
    archive_lag_seconds: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Traffic {
    last: BTreeMap<String, Counts>,
    pub points: VecDeque<Point>,
}

impl Traffic {
    /// Takes in the metrics of the gateways that answered, by name.
    pub fn add(
        &mut self,
        seconds: f64,
        pages: impl Iterator<Item = (String, String)>,
        archive_lag_seconds: Option<u64>,
    ) {
        let before =
            std::mem::replace(&mut self.last, pages.map(|(name, page)| (name, Counts::parse(&page))).collect());
        let span = seconds - self.points.back().map_or(0.0, |point| point.seconds);
        let (mut point, mut within) = (Point { seconds, archive_lag_seconds, ..Point::default() }, BTreeMap::new());
        for (name, now) in &self.last {
            *point.backlog.get_or_insert_default() += now.held;
            // Counters that have fallen are those of a new process.
            let Some(then) = before.get(name).filter(|then| then.cleared <= now.cleared && then.failed <= now.failed)
            else {
                continue;
            };
            *point.payments_per_second.get_or_insert_default() += (now.cleared - then.cleared) / span;
            *point.errors_per_second.get_or_insert_default() += (now.failed - then.failed) / span;
            for (bound, count) in &now.within {
                *within.entry(*bound).or_default() += count - then.within.get(bound).unwrap_or(&0.0);
            }
        }
        self.points.push_back(Point { p99_millis: p99(&within), ..point });
        self.points.retain(|point| point.seconds >= seconds - KEPT);
    }
}

/// It is interpolated within its bucket, as Prometheus does, so that the page agrees with the dashboard.
fn p99(within: &BTreeMap<u64, f64>) -> Option<f64> {
    let rank = 0.99 * within.values().last().filter(|all| **all > 0.0)?;
    let (&bound, count) = within.iter().find(|(_, count)| **count >= rank)?;
    let (low, below) = within.range(..bound).next_back().map_or((0.0, 0.0), |(low, below)| (*low as f64, *below));
    Some(if bound == u64::MAX { low } else { low + (bound as f64 - low) * (rank - below) / (count - below) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a gateway with two threads, each of which has cleared `100 * n` payments.
    fn page(n: u32) -> (String, String) {
        let series = [
            (r#"responses_total{kind="swap",status="200","#, 100 * n),
            (r#"responses_total{kind="swap",status="503","#, n),
            (r#"responses_total{kind="untimely",status="503","#, 9 * n),
            (r#"latency_seconds_bucket{kind="swap",le="0.01","#, 98 * n),
            (r#"latency_seconds_bucket{kind="swap",le="0.02","#, 100 * n),
            (r#"latency_seconds_bucket{kind="swap",le="+Inf","#, 100 * n),
            ("held{", 3),
        ];
        let lines = |thread| {
            series.map(|(name, value)| format!("tallow_gateway_{name}thread=\"{thread}\"}} {value}\n")).concat()
        };
        ("a-gateway".into(), lines(0) + &lines(1))
    }

    #[test]
    fn rates_come_from_differences_and_a_restart_or_a_silence_leaves_a_gap() {
        let mut traffic = Traffic::default();
        for (seconds, n) in [(0.0, Some(5)), (2.0, Some(6)), (3.0, Some(1)), (4.0, Some(1)), (5.0, None)] {
            traffic.add(seconds, n.map(page).into_iter(), None);
        }
        let Point { p99_millis, errors_per_second, backlog, .. } = traffic.points[1];
        assert_eq!([p99_millis, errors_per_second, backlog], [15.0, 1.0, 6.0].map(Some));
        let rates: Vec<_> = traffic.points.iter().map(|point| point.payments_per_second).collect();
        assert_eq!(rates, [None, Some(100.0), None, Some(0.0), None]);
        traffic.add(KEPT + 4.5, std::iter::empty(), None);
        assert_eq!(traffic.points.len(), 2);
    }
}
