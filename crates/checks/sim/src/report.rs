//! What came of a run.

use std::collections::BTreeMap;
use std::time::Duration;

/// The result of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first check that failed.
    pub violation: Option<Violation>,
    /// A hash of every message and reply, with its time. Equal runs have equal ones.
    pub fingerprint: u64,
    /// How much simulated time passed.
    pub elapsed: Duration,
    /// How many spends were committed.
    pub spends: usize,
    /// How many faults struck.
    pub faults: usize,
    /// What a run under load measured.
    pub figures: Option<String>,
    /// What the run reached.
    pub coverage: Coverage,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{breach:?}: {detail}")]
pub struct Violation {
    /// What kind of rule was broken.
    pub breach: Breach,
    /// The particulars.
    pub detail: String,
}

/// The kinds of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// The first promise: a serial paid for two sets of outputs.
    DoubleSpend,
    /// The second promise: a client was told of a spend that the committed log lacks.
    NotSaved,
    /// The second promise: a retry got other bytes, or was too old too soon.
    RetryDiffers,
    /// The third promise: a spend that a client had seen was later denied.
    Forgotten,
    /// The fourth promise: a spend was both refused and committed.
    Contradicted,
    /// The fifth promise: something was signed that no valid coin paid for.
    ValueCreated,
    /// A coin was taken without its outputs' worth in return.
    Burned,
    /// One answer showed part of a spend and denied the rest.
    Torn,
    /// An answer was malformed, or a refusal had no grounds.
    WrongAnswer,
    /// Sequencers disagreed on the log, or a term had two leaders.
    LogsDisagree,
    /// The committed log holds an entry that the rules forbid.
    BadEntry,
    /// One node told another something that the committed log contradicts.
    FalseReport,
    /// A node with a sound disk lacks something that it had said was saved.
    LostData,
    /// An id or an authority that was revoked, or is another's, counted again.
    Readmitted,
    /// Bundles were written without a key that the bank uses.
    KeyLost,
    /// The bank's own audit did not pass.
    Audit,
    /// A node panicked, or stopped without cause.
    Crashed,
    /// The bank made no progress once it should have.
    Stuck,
    /// Under load, it cleared less than half of what it can, or a node never caught up.
    Collapsed,
    /// Under load, it missed a bound on time.
    Slow,
}

impl Breach {
    /// A violation of this kind.
    pub fn because(self, detail: impl Into<String>) -> Violation {
        Violation { breach: self, detail: detail.into() }
    }
}

/// Returns a violation from the enclosing function unless the condition holds.
macro_rules! require {
    ($condition:expr, $breach:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::Breach::$breach.because(format!($($detail)+)));
        }
    };
}
pub(crate) use require;

/// How often each path was taken: faults, kinds of answer, and the counters of the nodes themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(pub BTreeMap<String, u64>);

impl Coverage {
    /// Counts a path. A count of zero still lists it, so that paths never reached show up.
    pub fn add(&mut self, name: &str, count: u64) {
        match self.0.get_mut(name) {
            Some(total) => *total += count,
            None => _ = self.0.insert(name.to_owned(), count),
        }
    }

    /// Counts a path once.
    pub fn hit(&mut self, name: &str) {
        self.add(name, 1);
    }
}
