//! A call that a wallet wants carried to the bank.

use crate::{Call, Id};

/// A question for the bank. Sending it any number of times, or never, is safe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Hand this back with the answer.
    pub ticket: Ticket,
    /// What to ask.
    pub call: Call,
}

/// Ties an answer to its question, so that a late or repeated one is ignored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// The deal that asks, or `None` for a question about keysets or the time.
    pub deal: Option<Id>,
    pub(crate) round: u64,
}
