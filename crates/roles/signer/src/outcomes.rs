//! What the main thread needs to know of an outcome that it sends without looking inside.

use tallow_protocol::Metrics;
use tallow_protocol::message::operation::Outcome;

/// The kind of an outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gist {
    Swapped,
    /// The answer to a query, other than the next.
    Status,
    /// A status query has found an unspent coin.
    Unspent,
    Restored,
    CaughtUp,
    Treasury,
    Refused,
    Unauthorized,
    Unknown,
}

impl Gist {
    pub fn of(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Swapped(_) => Self::Swapped,
            Outcome::Status(states) if states.iter().any(Option::is_none) => Self::Unspent,
            Outcome::Status(_) | Outcome::Sales(_) => Self::Status,
            Outcome::Restored(_) => Self::Restored,
            Outcome::CaughtUp(_) => Self::CaughtUp,
            Outcome::Treasury(_) => Self::Treasury,
            Outcome::Refused(_) => Self::Refused,
            Outcome::Unauthorized(_) => Self::Unauthorized,
            Outcome::Unknown(_) => Self::Unknown,
        }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Swapped => "swapped",
            Self::Status | Self::Unspent => "status",
            Self::Restored => "restored",
            Self::CaughtUp => "caught_up",
            Self::Treasury => "treasury",
            Self::Refused => "refused",
            Self::Unauthorized => "unauthorized",
            Self::Unknown => "unknown",
        }
    }
}

/// How many outcomes have been sent under each label.
#[derive(Default)]
pub(crate) struct Counts(Vec<(&'static str, u64)>);

impl Counts {
    pub fn note(&mut self, gist: Gist) {
        match self.0.iter_mut().find(|(label, _)| *label == gist.label()) {
            Some((_, count)) => *count += 1,
            None => self.0.push((gist.label(), 1)),
        }
    }

    pub fn report(&self, metrics: &mut Metrics) {
        for (label, count) in &self.0 {
            metrics.counter("signer_operations", "Operations answered.", *count).label("outcome", label);
        }
    }
}
