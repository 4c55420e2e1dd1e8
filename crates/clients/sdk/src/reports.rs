//! What calls return. Amounts count the currency's minor unit, such as cents.

use serde::Serialize;
pub use tallow_wallet::EventKind as EntryKind;

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// It is done, and stored.
    Done,
    /// It is refused for good. The same id never gives anything else.
    Refused,
    /// It is not known yet. Call again with the same id, or settle the payment.
    Unknown,
}

/// Where the money of an order is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// A deposit waits for a transfer that cites its request.
    Requested,
    /// The money of a deposit or a token is in the wallet.
    Received,
    /// A token is made, and the app must hand it over.
    Sent,
    /// The payee of a payment request has accepted the token.
    Delivered,
    /// The bank is to pay the money out.
    Withdrawn,
    /// The bank's receipts show that the payee has the coins.
    Collected,
    /// Another wallet has the coins, and the receipts do not show it to be the payee.
    Taken,
    /// The coins are back in the wallet, and the token is void.
    Back,
    /// The payment was called off before it had a token.
    NotPaid,
    /// The bank or the wallet has refused the order.
    Refused,
    /// The wallet is up to date.
    Renewed,
    /// The bank or the payee has yet to answer.
    Pending,
    /// Only the other party can tell who has the coins.
    Untraced,
}

/// The result of a call that moves money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[must_use]
pub struct Outcome {
    /// Whether the call did what it was asked to.
    pub status: Status,
    /// Where the money is.
    pub state: State,
    /// The order's amount. If the state is `Back` or `Taken`, what came back.
    pub amount: Option<u64>,
    /// The token to hand over, if the state is `Sent`.
    pub token: Option<String>,
    /// What the transfer must cite, if the state is `Requested`.
    pub request: Option<String>,
    /// For people, in English. It is present unless the status is `Done`.
    pub reason: Option<String>,
    /// The bank's receipts for coins that another wallet has spent, as a file for `tallow wallet verify`.
    pub evidence: Option<String>,
}

impl Outcome {
    pub(crate) fn done(state: State, amount: Option<u64>) -> Self {
        Self { status: Status::Done, state, amount, token: None, request: None, reason: None, evidence: None }
    }

    pub(crate) fn pending(reason: String) -> Self {
        Self { status: Status::Unknown, reason: Some(reason), ..Self::done(State::Pending, None) }
    }

    pub(crate) fn refused(reason: String) -> Self {
        Self { status: Status::Refused, reason: Some(reason), ..Self::done(State::Refused, None) }
    }
}

/// Where a wallet's money is, as far as it has heard from the bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Balance {
    /// Can be spent now.
    pub available: u64,
    /// In swaps that the bank has not answered yet.
    pub tied_up: u64,
    /// In keysets that the bank has frozen for now.
    pub frozen: u64,
    /// In coins that have expired, which the bank's operator can redeem.
    pub expired: u64,
    /// The currency, such as `sat` or `eur`.
    pub unit: String,
    /// How many of an amount's digits follow the decimal point when it is shown.
    pub decimals: u32,
    /// The wallet has been restored from its words or a backup, and these figures may be wrong until `renew` is done.
    pub restoring: bool,
    /// The orders that have not ended.
    pub open: Vec<OpenOrder>,
}

/// An order that has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OpenOrder {
    /// The app's id. An order that was found by a restore has the wallet's own, which `settle` takes too.
    pub id: String,
    /// `Pending`, `Requested`, `Sent` or `Delivered`.
    pub state: State,
    /// What it moves.
    pub amount: u64,
    /// Whether it is a payment or a withdrawal, which can be settled.
    pub outgoing: bool,
}

/// Something that has happened to the wallet's money.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Entry {
    /// Counts up from 1.
    pub number: u64,
    /// Seconds since 1970, by the bank's clock.
    pub time: Option<u64>,
    /// What happened.
    pub kind: EntryKind,
    /// What came in, after the fee, or what the other party gets.
    pub amount: u64,
    /// It is absent if only a lost copy of the wallet knew.
    pub fee: Option<u64>,
    /// The app's id for the order.
    pub id: Option<String>,
    /// That of the invoice. It may be a stranger's text.
    pub memo: Option<String>,
    /// Another copy of the wallet did it, and this one has only learnt of it.
    pub by_copy: bool,
}

/// What some text holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TextKind {
    /// Something to `receive`.
    Token,
    /// An invoice or a payment request, to `pay`.
    Invoice,
}

/// What a token or an invoice claims. Nothing in it has been checked against the bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Inspection {
    /// What to do with it.
    pub kind: TextKind,
    /// What the token is worth, or the most that the payee gets. The bank's fees come on top.
    pub amount: u64,
    /// A stranger's text.
    pub memo: Option<String>,
}

/// Only a forged token, or a bank that has issued 2^64, can exceed the limit.
pub(crate) fn narrow(amount: u128) -> u64 {
    amount.try_into().unwrap_or(u64::MAX)
}
