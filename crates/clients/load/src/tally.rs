//! What has been counted. Tallies of threads and of instances add up in the same way.

use crate::latency::Latency;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Distinct texts kept of broken promises, and of failures.
const TEXTS_MAX: usize = 20;

/// Why a request is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Payment,
    Retry,
    Rival,
    Poll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// Requests that had no final answer when patience ran out, or when a search gave the rate up.
    Unanswered,
    Expired,
    Connections,
    /// Connections opened once a storm's cut had healed.
    StormConnections,
    /// Handshakes that phones finished.
    PhoneConnections,
    /// Merchants and subscribers that were served at their first attempt.
    Merchants,
    /// Their connections that were lost.
    MerchantsCut,
    /// Requests that were also sent to a second gateway.
    Hedges,
    ProofsVerified,
    CoinsAudited,
    LateRetries,
}

/// One second of the timed phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Payments that fell due.
    pub due: u64,
    /// Requests of all kinds that were sent.
    pub sent: u64,
    /// Payments that cleared, whenever they were due.
    pub cleared: u64,
    /// Requests that ended without an answer, and were sent again.
    pub failed: u64,
    /// Payments that fell due in this second, and were given up.
    #[serde(default)]
    pub unanswered: u64,
    /// Of the payments that fell due in this second.
    pub latency: Latency,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// From when a request was due until its final answer.
    pub latency: BTreeMap<Kind, Latency>,
    /// The payments in `latency` again, by how they came. Both are empty unless some come from phones.
    #[serde(default)]
    pub on_phones: Latency,
    #[serde(default)]
    pub on_kept_connections: Latency,
    /// From when a payment was due until it was first sent. This part of the wait is the generator's.
    pub send_delay: Latency,
    pub counts: BTreeMap<Count, u64>,
    pub broken: BTreeMap<String, u64>,
    pub failures: BTreeMap<String, u64>,
    /// Processor time of the threads that send.
    pub cpu_s: f64,
    /// The largest share of a core that one of them used over a second. Near 1, the generator was the limit.
    pub busiest: f64,
    /// When the last payment cleared.
    pub last_cleared_s: f64,
    /// When the last payment that fell due before a storm's heal was answered.
    pub backlog_cleared_s: f64,
    pub seconds: BTreeMap<u64, Second>,
}

impl Tally {
    pub fn add(&mut self, count: Count, more: u64) {
        *self.counts.entry(count).or_default() += more;
    }

    pub fn count(&self, count: Count) -> u64 {
        self.counts.get(&count).copied().unwrap_or(0)
    }

    pub fn second(&mut self, time: Duration) -> &mut Second {
        self.seconds.entry(time.as_secs()).or_default()
    }

    pub fn sum(&self, field: impl Fn(&Second) -> u64) -> u64 {
        self.seconds.values().map(field).sum()
    }

    pub fn broken(&mut self, promise: impl Into<String>) {
        note(&mut self.broken, promise.into(), 1);
    }

    pub fn failure(&mut self, reason: String) {
        note(&mut self.failures, reason, 1);
    }

    pub fn merge(&mut self, other: Self) {
        other.latency.iter().for_each(|(kind, latency)| self.latency.entry(*kind).or_default().merge(latency));
        self.on_phones.merge(&other.on_phones);
        self.on_kept_connections.merge(&other.on_kept_connections);
        self.send_delay.merge(&other.send_delay);
        other.counts.into_iter().for_each(|(count, more)| self.add(count, more));
        other.broken.into_iter().for_each(|(text, more)| note(&mut self.broken, text, more));
        other.failures.into_iter().for_each(|(text, more)| note(&mut self.failures, text, more));
        self.cpu_s += other.cpu_s;
        self.busiest = self.busiest.max(other.busiest);
        self.last_cleared_s = self.last_cleared_s.max(other.last_cleared_s);
        self.backlog_cleared_s = self.backlog_cleared_s.max(other.backlog_cleared_s);
        for (index, more) in other.seconds {
            let second = self.seconds.entry(index).or_default();
            second.due += more.due;
            second.sent += more.sent;
            second.cleared += more.cleared;
            second.failed += more.failed;
            second.unanswered += more.unanswered;
            second.latency.merge(&more.latency);
        }
    }
}

fn note(texts: &mut BTreeMap<String, u64>, text: String, more: u64) {
    let text = if texts.len() < TEXTS_MAX || texts.contains_key(&text) { text } else { "(others)".into() };
    *texts.entry(text).or_default() += more;
}
