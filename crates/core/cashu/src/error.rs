//! The two ways in which a request fails: a final [`Refusal`], which has a code, and [`Unanswered`], which has none.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The error codes of the specification that the bank uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = false)]
pub enum Code {
    /// The request cannot be read. The specification has no code for this; other mints use 10000.
    Malformed = 10000,
    /// A coin's signature or witness is wrong.
    ProofInvalid = 10001,
    /// Another spend has one of the inputs.
    AlreadySpent = 11001,
    /// Another spend has one of the outputs.
    AlreadySigned = 11003,
    /// The inputs, less the fee, do not equal the outputs.
    Unbalanced = 11005,
    /// An amount is not a denomination, or a sum is too large.
    AmountOutOfRange = 11006,
    /// An input appears twice.
    DuplicateInputs = 11007,
    /// An output appears twice.
    DuplicateOutputs = 11008,
    /// A melt quote names no amount.
    AmountMissing = 11011,
    /// A melt quote names two different amounts.
    AmountMismatch = 11012,
    /// The bank does not deal in this unit.
    UnitUnsupported = 11013,
    /// There are too many inputs.
    TooManyInputs = 11014,
    /// There are too many outputs.
    TooManyOutputs = 11015,
    /// The bank has never had this keyset.
    KeysetUnknown = 12001,
    /// The keyset no longer signs outputs.
    KeysetInactive = 12002,
    /// The keyset's coins have expired.
    KeysetExpired = 12003,
    /// Another request has minted the quote, or cancelled its deposit.
    QuoteIssued = 20002,
    /// Another request has paid the quote.
    QuotePaid = 20006,
    /// The signature on a mint is missing or wrong. A call of the core system gets it too, but as a 403 and not a refusal.
    SignatureInvalid = 20008,
    /// The key to which a mint quote is to be locked is missing, or is not a public key.
    PubkeyInvalid = 20009,
    /// The core system's payment has funded another request. This code is Tallow's own.
    PaymentReused = 90001,
    /// Another spend has collected the swap's sale. This code is Tallow's own.
    SaleCollected = 90002,
    /// The swap's sale is past its expiry. This code is Tallow's own.
    SaleExpired = 90003,
    /// A coin of a revoked keyset lacks its blinding factor. This code is Tallow's own.
    KeysetRevoked = 90004,
}

impl Code {
    /// The number that goes in the `code` field.
    pub fn number(self) -> u32 {
        self as u32
    }
}

/// The bank will never accept this request. A wallet may throw its outputs away.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[error("{detail} (code {})", code.number())]
pub struct Refusal {
    /// For programs.
    pub code: Code,
    /// For people.
    pub detail: String,
}

impl Refusal {
    /// A refusal with the given explanation.
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into() }
    }
}

/// The body of a 503. It says nothing about whether the request has been, or will be, carried out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unanswered {
    /// For people.
    pub detail: String,
    /// For programs.
    pub reason: Reason,
    /// With [`Reason::Locktime`], the first second of log time at which every lock of the request is open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opens_at: Option<u64>,
}

/// Why a request has no answer, and so when it is worth sending again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The request was shed. Send it again soon.
    Overloaded,
    /// Part of the bank is down or out of reach. Send it again soon.
    Unavailable,
    /// A lock is still shut. Send it again at [`Unanswered::opens_at`].
    Locktime,
    /// The mint quote is not paid. Send it again once the deposit has been reported.
    Unpaid,
    /// An operator has frozen a keyset, and must unfreeze it.
    Frozen,
    /// The bank's totals do not allow the spend until an operator acts.
    Books,
    /// An operator has paused deposits or payouts, and must resume them.
    Paused,
    /// The amount is above one of the bank's limits, which an operator may raise.
    Limit,
    /// The records that would tell are archived, so the request will never have an answer.
    Archived,
    /// The bank's time has not reached what the request needs. Send it again later; nobody has to act.
    Early,
    /// A reason that a later release has added. Treat it like [`Reason::Unavailable`].
    #[serde(other)]
    Other,
}
