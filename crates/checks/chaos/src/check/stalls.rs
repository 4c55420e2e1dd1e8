//! Finds the times at which clients were kept waiting, and holds each against the bound.

use super::fact::When;
use super::history::History;
use super::report::{Report, Rule};
use super::service::Span;
use crate::record::{SECOND, Service, Time};
use std::fmt::{self, Display};
use std::time::Duration;

/// A time without any payment is listed from this length on.
const PAUSE_NOTED: Time = SECOND / 10;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bound {
    /// The longest stall that a fault of one node or zone may cause. Use 150ms if sequencers have machines of their own
    #[arg(long, default_value = "300ms", value_parser = tallow_time::parse_duration)]
    pub stall_max: Duration,
    // It makes the bound on stalls a check that can fail. It is off since on a busy machine payments took up to 253 ms
    // with no fault, so turn it on when each scenario has about 8 idle cores. See journal/chaos.md.
    /// Fail for a longer stall. Without this it is only reported, since a busy machine can cause one
    #[arg(long)]
    pub fail_on_stall: bool,
}

pub struct Stall {
    kind: Kind,
    phase: String,
    from: Time,
    length: Duration,
    /// Whether the bank should mask the faults of that time.
    is_bounded: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    /// No payment cleared.
    Pause,
    /// The longest that a request waited in a phase.
    Wait,
}

/// `payments` are in the order of their answers.
pub(super) fn find(history: &History, payments: &[When], spans: &[Span]) -> Vec<Stall> {
    // A later fault does not excuse the time that has already passed.
    let stall = |kind, least, (from, to): (Time, Time)| {
        let rest = &spans[spans.partition_point(|(_, end)| *end <= from)..];
        let (phase, _) = rest.first()?;
        let bounded_until = rest.iter().take_while(|(phase, _)| phase.expect >= least).last().map(|(_, end)| *end);
        let length = Duration::from_micros(bounded_until.map_or(to, |end| end.min(to)).saturating_sub(from));
        Some(Stall { kind, phase: phase.name.trim().to_owned(), from, length, is_bounded: bounded_until.is_some() })
    };
    let times: Vec<_> = payments.iter().map(|when| when.done).chain(spans.last().map(|(_, end)| *end)).collect();
    let is_long = |(from, to): &(Time, Time)| *to >= from + PAUSE_NOTED;
    let gaps = times.windows(2).map(|pair| (pair[0], pair[1])).filter(is_long);
    let pauses = gaps.filter_map(|gap| Some((felt_from(history, gap)?, gap.1))).filter(is_long);
    let mut stalls: Vec<_> = pauses.filter_map(|pause| stall(Kind::Pause, Service::Steady, pause)).collect();
    for (phase, end) in spans.iter().filter(|(phase, _)| phase.expect >= Service::Prompt) {
        // A request that is in flight when the phase begins waits for its fault from then on.
        let calls = history.calls.iter().map(|(when, _)| when).filter(|when| when.done >= phase.at && when.sent < *end);
        let waits = calls.filter_map(|when| stall(Kind::Wait, Service::Prompt, (when.sent.max(phase.at), when.done)));
        stalls.extend(waits.max_by_key(|stall| stall.length));
    }
    stalls.sort_by_key(|stall| stall.from);
    stalls
}

/// From when two gateways were failing their clients in a gap. Until then all may have been waiting at a faulty one.
fn felt_from(history: &History, (from, to): (Time, Time)) -> Option<Time> {
    let is_let_down = |(when, failed): &&(When, bool)| when.sent < to && when.done >= if *failed { from } else { to };
    let calls = || history.calls.iter().filter(is_let_down).map(|(when, _)| when);
    let first = calls().min_by_key(|when| when.sent)?;
    calls().filter(|when| when.gateway != first.gateway).map(|when| when.sent.max(from)).min()
}

impl Report {
    /// Sets the bound, and counts each stall that is over it as a breach if asked to.
    pub fn hold_to(&mut self, bound: Bound) {
        self.stall_max = bound.stall_max;
        let over: Vec<_> = self.stalls.iter().filter(|it| it.exceeds(bound.stall_max)).map(Stall::to_string).collect();
        over.iter().filter(|_| bound.fail_on_stall).for_each(|stall| self.breach(Rule::Stall, &[], stall));
    }
}

impl Stall {
    pub fn exceeds(&self, bound: Duration) -> bool {
        self.is_bounded && self.length > bound
    }

    pub fn verdict(&self, bound: Duration) -> String {
        let bound_millis = bound.as_millis();
        match (self.is_bounded, self.exceeds(bound)) {
            (false, _) => "no bound applies".into(),
            (true, false) => format!("within the bound of {bound_millis} ms"),
            (true, true) => format!("OVER THE BOUND of {bound_millis} ms"),
        }
    }
}

impl Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.kind {
            Kind::Pause => "No payment cleared for",
            Kind::Wait => "The slowest request waited",
        };
        let (millis, from) = (self.length.as_millis(), self.from as f64 / SECOND as f64);
        write!(f, "{what} {millis} ms in \"{}\", from Unix time {from:.1}", self.phase)
    }
}
