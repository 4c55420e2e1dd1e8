//! The types of `tallow-sdk`, repeated for UniFFI. The compiler checks that they agree.

use tallow_sdk::{Balance, Entry, EntryKind, Inspection, OpenOrder, Outcome, State, Status, TextKind, WalletError};

#[uniffi::remote(Enum)]
pub enum Status {
    Done,
    Refused,
    Unknown,
}

#[uniffi::remote(Enum)]
pub enum State {
    Requested,
    Received,
    Sent,
    Delivered,
    Withdrawn,
    Collected,
    Taken,
    Back,
    NotPaid,
    Refused,
    Renewed,
    Pending,
    Untraced,
}

#[uniffi::remote(Record)]
pub struct Outcome {
    pub status: Status,
    pub state: State,
    pub amount: Option<u64>,
    pub token: Option<String>,
    pub request: Option<String>,
    pub reason: Option<String>,
    pub evidence: Option<String>,
}

#[uniffi::remote(Record)]
pub struct Balance {
    pub available: u64,
    pub tied_up: u64,
    pub frozen: u64,
    pub expired: u64,
    pub unit: String,
    pub decimals: u32,
    pub restoring: bool,
    pub open: Vec<OpenOrder>,
}

#[uniffi::remote(Record)]
pub struct OpenOrder {
    pub id: String,
    pub state: State,
    pub amount: u64,
    pub outgoing: bool,
}

#[uniffi::remote(Record)]
pub struct Entry {
    pub number: u64,
    pub time: Option<u64>,
    pub kind: EntryKind,
    pub amount: u64,
    pub fee: Option<u64>,
    pub id: Option<String>,
    pub memo: Option<String>,
    pub by_copy: bool,
}

#[uniffi::remote(Enum)]
pub enum TextKind {
    Token,
    Invoice,
}

#[uniffi::remote(Record)]
pub struct Inspection {
    pub kind: TextKind,
    pub amount: u64,
    pub memo: Option<String>,
}

#[uniffi::remote(Enum)]
pub enum EntryKind {
    Paid,
    Expired,
    Received,
    Sent,
    Collected,
    TakenBack,
    Lapsed,
    Deposited,
    Withdrawn,
    Returned,
    Failed,
    Refreshed,
    Restored,
}

#[uniffi::remote(Error)]
#[uniffi(flat_error)]
pub enum WalletError {
    InvalidArgument(String),
    InvalidToken(String),
    InvalidInvoice(String),
    InvalidWords(String),
    InvalidKey(String),
    InsufficientFunds(String),
    IdConflict(String),
    NoSuchPayment(String),
    NoWallet(String),
    WalletExists(String),
    Busy(String),
    Unreachable(String),
    StorageFull(String),
    StorageDenied(String),
    StorageLost(String),
    StorageDamaged(String),
    StorageFailed(String),
}
