//! What the checker found.

use super::fact::{Reply, When};
use super::stalls::Stall;
use crate::record::{SECOND, Time};
use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

/// How many breaches of one rule are described.
const EXAMPLES_MAX: usize = 5;

/// The rules, as `docs/promises.md` names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A coin, an output or a quote serves one spend.
    Once,
    /// A retry or a restore brings the same bytes, for the whole window.
    SameBytes,
    /// A coin that was seen spent stays spent.
    StaysSpent,
    /// Nothing that was refused takes effect.
    Final,
    /// A refusal has the cause that it names.
    Grounds,
    /// Signatures are paid for with valid, unlocked coins of the same value.
    Value,
    /// A coin is spent only by a request that was sent, whose outputs can then be had.
    NoBurn,
    /// Signatures, receipts and witnesses verify, and keys never change.
    Proofs,
    /// Quotes only advance, and the feeds have each deposit and each melt exactly once.
    Treasury,
    /// Every response is one that the protocol allows.
    Form,
    /// Clients are served through the faults that the bank should mask, and not while it should have stopped.
    Service,
    /// The fault of one node or zone keeps nobody waiting for longer than the bound.
    Stall,
    /// A recovery loses no more than it said, and nothing that a disk still held.
    Loss,
}

/// In order of how bad they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Pass,
    /// Nothing is known to be wrong, but not everything was checked.
    Unknown,
    Fail,
}

/// One phase, as patient clients saw it. A payment is the first sending of a swap that succeeded.
pub struct Figures {
    pub name: String,
    pub length: Time,
    pub requests: usize,
    pub payments: usize,
    pub failures: usize,
    pub median: Time,
    pub p99: Time,
    /// Includes payments that began before the phase or ended after it.
    pub slowest: Time,
}

#[derive(Default)]
pub struct Report {
    /// How often each rule was broken, and the first few times.
    pub breaches: BTreeMap<Rule, (usize, Vec<String>)>,
    /// What was left unchecked.
    pub gaps: BTreeMap<&'static str, usize>,
    /// Targets for timing. They depend on the machine, so they are no part of the verdict.
    pub missed: Vec<String>,
    /// How often each case came up.
    pub seen: BTreeMap<&'static str, usize>,
    pub refusals: BTreeMap<u32, usize>,
    pub phases: Vec<Figures>,
    pub stalls: Vec<Stall>,
    /// The bound that they were held to.
    pub stall_max: Duration,
    /// The value of the spent coins that a recovery forgot, and the most that it said it would.
    pub loss: Option<(u128, Option<u64>)>,
}

impl Report {
    /// The case of a spent coin that is unspent after an accepted loss.
    pub const FORGOTTEN: &str = "coins that a recovery forgot";
    /// The case of a retry that calls a coin a note, and gets its change.
    pub const DISGUISED: &str = "retries of change with a false note";

    pub fn breach(&mut self, rule: Rule, calls: &[When], what: impl Display) {
        let (count, examples) = self.breaches.entry(rule).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            let lines: String = calls.iter().map(|when| format!(" (line {})", when.line)).collect();
            examples.push(format!("{what}{lines}"));
        }
    }

    pub fn gap(&mut self, what: &'static str) {
        *self.gaps.entry(what).or_default() += 1;
    }

    pub fn count(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    pub fn count_reply(&mut self, reply: Reply) {
        self.count("requests");
        match reply {
            Reply::Done => {}
            Reply::Refused(code) => *self.refusals.entry(code).or_default() += 1,
            Reply::NotYet => self.count("\"not yet\""),
            Reply::TooOld => self.count("\"too old\""),
            Reply::Failed => self.count("without an answer"),
        }
    }

    pub fn verdict(&self) -> Verdict {
        match (self.breaches.is_empty(), self.gaps.is_empty()) {
            (false, _) => Verdict::Fail,
            (true, false) => Verdict::Unknown,
            (true, true) => Verdict::Pass,
        }
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pass => "pass",
            Self::Unknown => "UNKNOWN",
            Self::Fail => "FAIL",
        })
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (seconds, ms) = (|time| time as f64 / SECOND as f64, |time| time as f64 / 1000.0);
        writeln!(f, "  {:46} seconds requests payments failed  p50 ms  p99 ms  max ms", "phase")?;
        for Figures { name, length, requests, payments, failures, median, p99, slowest } in &self.phases {
            let (length, [median, p99, slowest]) = (seconds(*length), [*median, *p99, *slowest].map(ms));
            write!(f, "  {name:46} {length:7.1} {requests:8} {payments:8} {failures:6}")?;
            writeln!(f, " {median:7.1} {p99:7.1} {slowest:7.0}")?;
        }
        self.stalls.iter().try_for_each(|stall| writeln!(f, "  {stall}: {}.", stall.verdict(self.stall_max)))?;
        if let Some((lost, stated)) = self.loss {
            let stated = stated.map_or("unknown".into(), |amount| format!("at most {amount}"));
            writeln!(f, "  The recovery lost {lost}, and had given its loss as {stated}.")?;
        }
        let seen: Vec<_> = self.seen.iter().map(|(what, count)| format!("{count} {what}")).collect();
        let refusals: Vec<_> = self.refusals.iter().map(|(code, count)| format!("{code} ({count})")).collect();
        writeln!(f, "  Checked: {}.\n  Refusals: {}.", seen.join(", "), refusals.join(", "))?;
        for (rule, (count, examples)) in &self.breaches {
            writeln!(f, "  BROKEN {count} times: {rule:?}")?;
            examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
        }
        self.gaps.iter().try_for_each(|(what, count)| writeln!(f, "  UNCHECKED: {count} {what}"))?;
        self.missed.iter().try_for_each(|what| writeln!(f, "  MISSED TARGET: {what}"))
    }
}
