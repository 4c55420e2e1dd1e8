//! A command's result, as a line for people or as JSON.

use super::output::{json_text, note, say};
use super::{EXIT_NOT_KNOWN_YET, EXIT_REFUSED};
use crate::orders::OrderId;
use crate::{Finding, Id};
use anyhow::Result;
use serde::Serialize;
use std::process::ExitCode;

/// Whether results are printed as JSON.
#[derive(Clone, Copy)]
pub struct Format {
    pub is_json: bool,
}

impl Format {
    pub fn print(self, text: impl std::fmt::Display, json: &impl Serialize) -> Result<()> {
        if self.is_json { say(json_text(json)?) } else { say(text) }
    }

    /// For a result of which people get only a remark.
    pub fn remark(self, text: &str, json: &impl Serialize) -> Result<()> {
        note!("{text}");
        if self.is_json { say(json_text(json)?) } else { Ok(()) }
    }

    pub fn not_known_yet(self, reason: &str) -> Result<ExitCode> {
        let json = Outcome { reason: Some(reason.into()), ..Outcome::new(State::Unknown) };
        // A failed output may be the very reason, and status 1 would say that no money has moved.
        _ = self.remark(&format!("not known yet: {reason}"), &json);
        Ok(EXIT_NOT_KNOWN_YET.into())
    }

    /// Refuses an order that the wallet has not taken.
    pub fn refuse(self, reason: &str) -> Result<ExitCode> {
        let json = Outcome { reason: Some(reason.into()), ..Outcome::new(State::Refused) };
        self.remark(&format!("refused for good: {reason}"), &json).map(|()| EXIT_REFUSED.into())
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Unknown,
    /// An invoice or a deposit's request is out.
    Requested,
    /// A token is made.
    Sent,
    /// The payee of a payment request has accepted its token.
    Delivered,
    Cleared,
    Withdrawn,
    Refused,
    Back,
    Taken,
    NotPaid,
    Untraced,
}

/// What became of one order.
#[derive(Default, Serialize)]
pub struct Outcome {
    pub state: State,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub id: Option<Id>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<OrderId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<u128>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invoice: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request: Option<String>,
    /// The quote that a rejection of the payout pays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund: Option<String>,
    /// Whether a token that has cleared brings no new money.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeat: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finding: Option<Finding>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
}

impl Outcome {
    pub fn new(state: State) -> Self {
        Self { state, ..Self::default() }
    }
}
