//! What a call says, once it is parsed.

use crate::crypto::{Digest, Item, KeysetId, Point, Proof, Schnorr, sha256};
use crate::record::{Loss, Phase, Time};
use serde::Deserialize;
use std::collections::BTreeMap;

/// One line of a record.
pub enum Entry {
    Call {
        when: When,
        hasty: bool,
        reply: Reply,
        fact: Fact,
    },
    /// A response that the protocol does not allow, and why.
    Malformed(When, String),
    Phase(Phase),
    Settling(Time),
    Closing(Time),
    Doubt(Time),
    Loss(Loss),
}

#[derive(Clone, Copy)]
pub struct When {
    pub sent: Time,
    pub done: Time,
    pub line: usize,
    pub gateway: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    Done,
    Refused(u32),
    NotYet,
    TooOld,
    /// Any other 503, or nothing.
    Failed,
}

/// A request, and the contents of its response if that was [`Reply::Done`].
pub enum Fact {
    Keysets(Vec<Keyset>),
    /// The showings are in the order of the terms' inputs.
    Spend(Terms, Vec<Showing>, Vec<Signed>),
    Status(Status),
    Restore(Restore),
    Quote(Option<Quote>),
    Deposits(Option<super::deposits::Deposits>),
    Payouts(Option<Payouts>),
    Doubtful(Option<Doubtful>),
    Acknowledge,
}

#[derive(Clone, Deserialize)]
pub struct Keyset {
    pub id: KeysetId,
    pub active: bool,
    pub final_expiry: u64,
    #[serde(default)]
    pub input_fee_ppk: u64,
    #[serde(default)]
    pub keys: BTreeMap<u64, Point>,
}

/// What makes two requests the same spend. Its lists are sorted.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Terms {
    /// What it uses up besides coins. A swap has none.
    pub ticket: Option<Ticket>,
    /// The core system's name for a deposit's payment.
    pub payment: Option<String>,
    pub inputs: Vec<Item>,
    pub outputs: Vec<Item>,
}

/// A deposit request, a mint quote or a melt quote. Like a coin, each can be used once.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Ticket {
    Deposit(String),
    Mint(String),
    Melt(String),
    /// The cancellation of a deposit request.
    Cancel(String),
}

/// What one request offered as proof that it may spend an input.
pub struct Showing {
    pub signature: Option<Point>,
    /// A note pays no fee.
    pub is_note: bool,
    pub is_good_note: bool,
    pub witness: Option<String>,
    /// From which second on the witness opens the lock: zero for always, `None` for never.
    pub opens_at: Option<u64>,
}

/// An output's signature.
#[derive(Clone)]
pub struct Signed {
    pub output: Item,
    pub signature: Point,
    pub proof: Proof,
    /// A hash of its JSON, exactly as it came.
    pub bytes: Digest,
}

pub struct Status {
    pub keyset: Option<KeysetId>,
    pub wants_receipts: bool,
    pub states: Vec<State>,
}

pub struct State {
    pub y: Point,
    pub is_spent: bool,
    pub keyset: Option<KeysetId>,
    pub spent_by: Option<Digest>,
    pub witness: Option<String>,
    pub receipt: Option<Box<Receipt>>,
}

pub struct Receipt {
    pub coin: Item,
    /// Whether the bank signed it, over this state's Y, `spent_by` and witness.
    pub is_genuine: bool,
}

pub struct Restore {
    pub asked: Vec<Item>,
    pub found: Vec<Signed>,
}

pub struct Quote {
    pub ticket: Ticket,
    pub request: String,
    pub amount: u64,
    pub state: QuoteState,
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum QuoteState {
    Unpaid,
    Paid,
    Issued,
}

#[derive(Deserialize)]
pub struct Doubtful {
    pub payouts: Vec<Payout>,
}

#[derive(Deserialize)]
pub struct Payouts {
    #[serde(skip)]
    pub after: u64,
    #[serde(skip)]
    pub expiry: u64,
    pub payouts: Vec<Payout>,
    pub last: u64,
    pub acknowledged: u64,
    pub fresh_signature: Schnorr,
}

impl Payouts {
    /// What the bank signs.
    pub fn message(&self) -> Digest {
        let length = |count: usize| (count as u32).to_le_bytes();
        let mut bytes = [self.after, self.expiry, self.acknowledged, self.last].map(u64::to_le_bytes).concat();
        bytes.extend(length(self.payouts.len()));
        for payout in &self.payouts {
            bytes.extend([payout.number, payout.amount].map(u64::to_le_bytes).concat());
            for text in [&payout.destination, &payout.quote] {
                bytes.extend(length(text.len()));
                bytes.extend(text.as_bytes());
            }
        }
        sha256(&[b"Tallow_FreshPayoutPage_v1", &bytes])
    }
}

#[derive(PartialEq, Deserialize)]
pub struct Payout {
    pub number: u64,
    pub amount: u64,
    pub destination: String,
    pub quote: String,
}
