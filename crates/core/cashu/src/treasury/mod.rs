//! Money in and out through the `treasury` payment method (NUT-04, NUT-05 and NUT-20).
//!
//! In: a wallet takes a [`MintQuote`] and pays its [`DepositRequest`] outside the bank. The core system reports that
//! with a signed [`Deposit`], which adds a [`RecordedDeposit`] to a numbered feed, and the wallet mints, unless the core system
//! sends a [`Cancellation`] first. Out: a wallet melts
//! coins against a [`MeltQuote`], which adds a [`Payout`] to another feed. The core system reads that, pays, and
//! acknowledges. One that it cannot pay it gives back with a [`Rejection`].
//!
//! Every call is safe to send again. The core system signs its own with a treasury key. Each of their digests covers
//! `bank`, the `pubkey` of `/v1/info`, so a signature is good at one bank only.

mod challenge;
mod deposits;
mod mark;
mod payouts;
mod quote;
mod redemption;
mod refund;
mod rejection;
mod request;
mod statement;
mod text;

pub use challenge::{SignedRefusal, challenged};
pub use deposits::{
    Cancellation, Deposit, DepositPage, DepositQuery, DepositSums, Gap, PAYMENT_BYTES_MAX, RecordedDeposit,
};
pub use mark::{FreshMark, MarkQuery, SignedMark};
pub use payouts::{Acknowledgement, Payout, PayoutList, PayoutPage, PayoutQuery};
pub use quote::{DESTINATION_BYTES_MAX, MeltQuote, MintQuote, QuoteVersion};
pub use redemption::{ArchivedKeys, ExpiredKeyset, ExpiredKeysets, Redemption};
pub use refund::PasswordSource;
pub use rejection::{RefundQuery, Rejected, Rejection};
pub use request::DepositRequest;
pub use statement::Statement;
pub use text::Unreadable;

use crate::{BlindedMessage, Code, Digest, Hex, Point, Proof, Refusal, Signature};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

/// The name of the payment method.
pub const METHOD: &str = "treasury";
/// The HTTP header with the bank's signature on a 200 whose body is `{}`.
pub const SIGNATURE_HEADER: &str = "tallow-signature";
/// The most items in one page of a feed.
pub const PAGE_ITEMS_MAX: usize = 1000;

/// A request to the `treasury` method.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Call {
    /// `POST /v1/mint/quote/treasury`
    NewMintQuote(MintQuoteRequest),
    /// `GET /v1/mint/quote/treasury/{quote}`
    MintQuote(MintQuote),
    /// `POST /v1/mint/treasury`
    Mint(MintRequest),
    /// `POST /v1/melt/quote/treasury`
    NewMeltQuote(MeltQuoteRequest),
    /// `GET /v1/melt/quote/treasury/{quote}`
    MeltQuote(MeltQuote),
    /// `POST /v1/melt/treasury`
    Melt(MeltRequest),
    /// `POST /v1/treasury/deposit`
    Deposit(Deposit),
    /// `POST /v1/treasury/deposits`
    Deposits(DepositQuery),
    /// `POST /v1/treasury/payouts`
    Payouts(PayoutQuery),
    /// `POST /v1/treasury/acknowledge`
    Acknowledge(Acknowledgement),
    /// `POST /v1/treasury/cancel`
    Cancel(Cancellation),
    /// `POST /v1/treasury/mark`
    Mark(MarkQuery),
    /// `POST /v1/treasury/doubtful`
    Doubtful(PayoutQuery),
    /// `POST /v1/treasury/reject`
    Reject(Rejection),
    /// Adds up the next few deposits. It has no path: only an operator's command sends it, straight to a signer.
    SumDeposits {
        /// The last that is added up already.
        after: u64,
        /// The last to add up.
        through: u64,
    },
    /// `POST /v1/melt/refund/treasury`
    Refund(RefundQuery),
    /// Asks for the statements of some days, which are counted from 1970. Like [`Call::SumDeposits`], it has no path.
    Statements(std::ops::Range<u64>),
    /// `POST /v1/treasury/redeem`
    Redeem(Redemption),
    /// `GET /v1/keysets/expired`
    ExpiredKeysets,
    /// `GET /v1/keys/archived/{id}`
    ArchivedKeys(crate::KeysetId),
}

/// The answer to a [`Call`] other than a mint or a redemption, which are answered like a swap. As JSON it is the body of the reply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// A mint quote.
    MintQuote(MintQuoteResponse),
    /// A melt quote.
    MeltQuote(MeltQuoteResponse),
    /// Part of the payout feed.
    Payouts(FreshPayoutPage),
    /// Some of the doubtful payouts.
    Doubtful(DoubtfulPage),
    /// Part of the deposit feed.
    Deposits(SignedPage<DepositPage>),
    /// The furthest commit.
    Mark(SignedMark),
    /// The same, for a query that has a challenge.
    FreshMark(FreshMark),
    /// It goes out as a refusal.
    Refused(SignedRefusal),
    /// The deposit or acknowledgement is committed. The body is `{}`, and the signature goes in [`SIGNATURE_HEADER`].
    Recorded {
        /// Over [`Deposit::answer_digest`] or [`Acknowledgement::answer_digest`].
        #[serde(skip)]
        signature: Signature,
    },
    /// The cancellation is committed. It is over [`Cancellation::answer_digest`].
    Cancelled(Attested),
    /// Another payment has paid the request. It is over [`Deposit::refusal_digest`], and goes out as a refusal.
    AlreadyPaid(Attested),
    /// The deposit, whose report has a challenge, is committed. It is over [`Deposit::answer_digest`].
    Deposited(Attested),
    /// The rejection is committed.
    Rejected(Rejected),
    /// The statements of the first of the days that were asked for.
    Statements(Vec<Statement>),
    /// What some deposits add up to.
    DepositSums {
        /// The last number that this accounts for.
        end: u64,
        /// The sums.
        sums: DepositSums,
        /// Whether the bank may have deposits of release 0.1.0, which are in no feed.
        has_unlisted: bool,
    },
    /// The keysets whose coins can only be redeemed.
    ExpiredKeysets(ExpiredKeysets),
    /// The keys of a keyset that may be archived.
    ArchivedKeys(ArchivedKeys),
}

/// The bank's word for an answer on which the core system acts, and which a gateway could otherwise make up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Attested {
    /// By the key that signs receipts.
    pub signature: Signature,
}

/// A page of a feed, with the bank's word for it. Without that, a gateway could tell the core system whatever it liked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedPage<P> {
    /// The page.
    #[serde(flatten)]
    pub page: P,
    /// By the key that signs receipts, over the page's digest.
    pub signature: Signature,
}

/// A page of the payout feed, with the bank's word that it answers one query.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FreshPayoutPage {
    /// The page.
    #[serde(flatten)]
    pub page: PayoutPage,
    /// By the key that signs receipts, over [`PayoutPage::fresh_digest`].
    pub fresh_signature: Signature,
    /// By the same key, over [`PayoutPage::full_digest`].
    pub full_signature: Signature,
}

/// A page of the doubtful payouts, with the bank's word that it answers one query.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DoubtfulPage {
    /// The page.
    #[serde(flatten)]
    pub page: PayoutPage,
    /// By the key that signs receipts, over [`PayoutPage::doubtful_digest`].
    pub signature: Signature,
    /// By the same key, over [`PayoutPage::full_digest`].
    pub full_signature: Signature,
}

/// Asks for a mint quote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MintQuoteRequest {
    /// How much to deposit.
    pub amount: u64,
    /// The bank's unit.
    pub unit: String,
    /// Minting needs this key's signature. The bank gives no quote without one.
    #[serde(default)]
    pub pubkey: Option<Point>,
}

/// Asks for a melt quote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MeltQuoteRequest {
    /// How much to pay out.
    pub amount: u64,
    /// The bank's unit.
    pub unit: String,
    /// Where to, in whatever form the core system reads.
    pub request: String,
}

impl MeltQuoteRequest {
    /// Reads the fields as a wallet sent them. `cdk` sends no `amount`, so `request` may be `payout1-AMOUNT-DESTINATION`.
    ///
    /// An amount is never guessed, from a destination or from the inputs of the melt, since a payout cannot be undone.
    pub fn new(amount: Option<u64>, unit: String, request: &str) -> Result<Self, Refusal> {
        let form = "payout1-AMOUNT-DESTINATION";
        let Some(rest) = request.strip_prefix("payout1-") else {
            let missing = || Refusal::new(Code::AmountMissing, format!("give an amount, or the request {form}"));
            return Ok(Self { amount: amount.ok_or_else(missing)?, unit, request: request.to_owned() });
        };
        let number = |digits: &str| digits.parse().ok().filter(|number: &u64| number.to_string() == digits);
        let Some((Some(named), destination)) = rest.split_once('-').map(|(digits, rest)| (number(digits), rest)) else {
            return Err(Refusal::new(Code::Malformed, format!("the request does not have the form {form}")));
        };
        if amount.is_some_and(|amount| amount != named) {
            return Err(Refusal::new(Code::AmountMismatch, "the request names another amount"));
        }
        Ok(Self { amount: named, unit, request: destination.to_owned() })
    }
}

/// How far a quote has got. It is never pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum QuoteState {
    /// Nothing has happened.
    Unpaid,
    /// The bank owes the deposit to the wallet, or the payout to its destination.
    Paid,
    /// The deposit has been minted or cancelled, so nothing is left to mint.
    Issued,
}

/// A mint quote and its state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MintQuoteResponse {
    /// The wallet keeps this secret.
    pub quote: MintQuote,
    /// The payer quotes this to the core system.
    pub request: DepositRequest,
    /// Always [`METHOD`].
    #[serde(default)]
    pub method: String,
    /// The bank's unit.
    pub unit: String,
    /// The amount quoted.
    pub amount: u64,
    /// All or nothing.
    pub amount_paid: u64,
    /// All or nothing.
    pub amount_issued: u64,
    /// Grows with each change of state, which is all that wallets use it for. It is no time, since the bank keeps none.
    #[serde(default)]
    pub updated_at: u64,
    /// Its state.
    pub state: QuoteState,
    /// Always absent: a deposit is owed until it is minted.
    pub expiry: Option<u64>,
    /// The key that it is locked to.
    pub pubkey: Option<Point>,
    /// Whether the core system cancelled the deposit. NUT-04 has no state for that, so the state is then `ISSUED`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancelled: bool,
}

impl MintQuoteResponse {
    /// Describes a quote.
    pub fn new(quote: MintQuote, unit: &str, state: QuoteState) -> Self {
        let all_if = |reached| if reached { quote.amount } else { 0 };
        Self {
            request: quote.request(),
            unit: unit.to_owned(),
            amount: quote.amount,
            amount_paid: all_if(state != QuoteState::Unpaid),
            amount_issued: all_if(state == QuoteState::Issued),
            updated_at: 1 + u64::from(state != QuoteState::Unpaid) + u64::from(state == QuoteState::Issued),
            method: METHOD.into(),
            state,
            expiry: None,
            pubkey: quote.pubkey,
            cancelled: false,
            quote,
        }
    }
}

/// A melt quote and its state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MeltQuoteResponse {
    /// The quote.
    pub quote: MeltQuote,
    /// The destination.
    pub request: String,
    /// Always [`METHOD`].
    #[serde(default)]
    pub method: String,
    /// The bank's unit.
    pub unit: String,
    /// The amount quoted.
    pub amount: u64,
    /// Always zero.
    pub fee_reserve: u64,
    /// Its state.
    pub state: QuoteState,
    /// A quote never expires, but wallets need a number here.
    pub expiry: u64,
    /// The quote that mints the money back if the payout is rejected. Only the melt's own answer has it, since it is a
    /// secret and the feed shows `quote`. It goes in the one field of that answer that stock wallets keep.
    #[serde(rename = "payment_preimage", default, skip_serializing_if = "Option::is_none")]
    pub refund: Option<MintQuote>,
    /// Whether the core system rejected the payout. The inputs stay spent, so the state stays `PAID`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rejected: bool,
    /// The signatures of the blank outputs that got an amount, in the request's order. Only a melt's own answer has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub change: Vec<crate::BlindSignature>,
}

impl MeltQuoteResponse {
    /// The last second of the year 9999.
    const NEVER: u64 = 253_402_300_799;

    /// Describes a quote.
    pub fn new(quote: MeltQuote, unit: &str, state: QuoteState) -> Self {
        let (request, unit, amount) = (quote.destination.clone(), unit.to_owned(), quote.amount);
        Self {
            quote,
            request,
            method: METHOD.into(),
            unit,
            amount,
            fee_reserve: 0,
            state,
            expiry: Self::NEVER,
            refund: None,
            rejected: false,
            change: Vec::new(),
        }
    }
}

/// Turns a paid deposit into coins.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MintRequest {
    /// The quote.
    pub quote: MintQuote,
    /// They add up to the quote's amount.
    pub outputs: Vec<BlindedMessage>,
    /// For a locked quote, a signature over one of [`MintRequest::digests`].
    #[serde(default)]
    pub signature: Option<Signature>,
}

impl MintRequest {
    /// The hashes that wallets sign: NUT-20's earlier one, and its present one, which covers the amounts too.
    pub fn digests(&self) -> [Digest; 2] {
        let quote = self.quote.to_string();
        let mut plain = Sha256::new_with_prefix(&quote);
        let mut framed = Sha256::new_with_prefix("Cashu_MintQuoteSig_v1");
        let mut frame = |bytes: &[u8]| {
            framed.update((bytes.len() as u32).to_be_bytes());
            framed.update(bytes);
        };
        frame(quote.as_bytes());
        for output in &self.outputs {
            plain.update(output.b.to_string());
            frame(&output.amount.to_be_bytes()[output.amount.leading_zeros() as usize / 8..]);
            frame(&output.b.0);
        }
        [plain, framed].map(|hash| Hex(hash.finalize().into()))
    }
}

/// Turns coins into a payout.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MeltRequest {
    /// The quote.
    pub quote: MeltQuote,
    /// They add up to the quote's amount, their fee and the change.
    pub inputs: Vec<Proof>,
    /// Blank outputs: at least one for each power of two in the change. A SIG_ALL witness covers them even if there is none.
    #[serde(default)]
    pub outputs: Option<Vec<BlindedMessage>>,
}

/// Stands in for a signature of the core system that is missing or cannot be read, and verifies under no key.
///
/// Such a call thus gets the answer for bad credentials, and not a refusal that could be taken for one of the deposit.
fn no_signature() -> Signature {
    Hex([0; 64])
}

fn read_signature<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Signature, D::Error> {
    let text: Option<String> = Deserialize::deserialize(deserializer)?;
    Ok(text.and_then(|text| text.parse().ok()).unwrap_or_else(no_signature))
}

/// SHA-256 over a domain and then a value's Borsh encoding.
fn digest(domain: &str, value: &impl BorshSerialize) -> Digest {
    let bytes = borsh::to_vec(value).expect("encoding to memory does not fail");
    Hex(Sha256::new_with_prefix(domain).chain_update(bytes).finalize().into())
}
