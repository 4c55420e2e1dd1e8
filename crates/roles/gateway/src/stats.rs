//! Counts of responses, and how long they took.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};
use tallow_protocol::{Metrics, Profile};

const BUCKETS_MILLIS: [u64; 13] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 10_000, 60_000];
/// About how many answers the usual latency is the mean of.
const MEAN_ANSWERS: u32 = 16;

/// The label of an operation in metrics.
pub(crate) fn kind(operation: &Operation, outcome: &Outcome) -> &'static str {
    match operation {
        // A healthy bank gives these 503s too, and any client can earn them, so they must not look like failing payments.
        _ if matches!(
            outcome,
            Outcome::Unknown(
                Doubt::NotYet(_)
                    | Doubt::NotPaid
                    | Doubt::TooOld
                    | Doubt::Behind
                    | Doubt::NotActive
                    | Doubt::NotExpired
                    | Doubt::Ambiguous
            )
        ) =>
        {
            "untimely"
        }
        Operation::Swap(_) => "swap",
        Operation::Status(_) | Operation::Sales(_) | Operation::CatchUp => "status",
        Operation::Restore(_) => "restore",
        Operation::Treasury(_) => "treasury",
    }
}

/// What the gateway has told clients.
#[derive(Default)]
pub(crate) struct Stats {
    by_kind: Vec<(&'static str, Kind)>,
    pub(crate) shared: u64,
    pub(crate) cancelled: u64,
    pub(crate) expired: u64,
    pub(crate) profile: Profile,
    /// A moving mean, of the answers that had to wait.
    pub(crate) usual_latency: Duration,
}

#[derive(Default)]
struct Kind {
    by_status: BTreeMap<u16, u64>,
    /// Of answers only: a quick 503 would flatter the figures.
    latency: [u64; BUCKETS_MILLIS.len() + 1],
    latency_sum: Duration,
}

impl Stats {
    pub(crate) fn responded(&mut self, kind: &'static str, status: u16, latency: Duration) {
        let kind = match self.by_kind.iter().position(|(name, _)| *name == kind) {
            Some(index) => &mut self.by_kind[index].1,
            None => &mut self.by_kind.push_mut((kind, Kind::default())).1,
        };
        *kind.by_status.entry(status).or_default() += 1;
        if status != 503 {
            kind.latency[BUCKETS_MILLIS.partition_point(|&bound| Duration::from_millis(bound) < latency)] += 1;
            kind.latency_sum += latency;
            if !latency.is_zero() {
                self.usual_latency = (self.usual_latency * (MEAN_ANSWERS - 1) + latency) / MEAN_ANSWERS;
            }
        }
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        for (name, kind) in &self.by_kind {
            for (status, &count) in &kind.by_status {
                let sample = metrics.counter("gateway_responses", "Responses to clients.", count);
                sample.label("kind", name).label("status", status);
            }
            let bounds = BUCKETS_MILLIS.map(|bound| bound as f64 / 1000.0);
            let help = "Time from a whole request to its answer, leaving out 503s.";
            let sum = kind.latency_sum.as_secs_f64();
            metrics.histogram("gateway_latency_seconds", help, ("kind", name), &bounds, &kind.latency, sum);
        }
        self.profile.report(metrics);
        metrics.counter("gateway_shared", "Swaps that joined an identical one in flight.", self.shared);
        metrics.counter("gateway_cancelled", "Requests whose client went away.", self.cancelled);
        metrics.counter("gateway_expired", "Requests held to the limit without an outcome.", self.expired);
    }
}
