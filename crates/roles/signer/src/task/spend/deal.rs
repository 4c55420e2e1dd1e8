//! The four kinds of spend, reduced to one shape: inputs for outputs, some of which may be in the books.
//!
//! | Deal | Inputs | Outputs |
//! |---|---|---|
//! | swap | coins or notes | blinded |
//! | mint | the deposit, in the books | blinded |
//! | melt | coins | the payout, in the books, and any [change](crate::task::spend::change_record) |
//! | redemption | [expired coins](crate::task::spend::redemption) | blinded |
//!
//! An amount in the books is one record for each of its powers of two, so it is counted and audited like coins.

use crate::task::treasury::refund::{self, CoinsHash, Holder};
use crate::task::{Known, Stop, blind_signature};
use crate::work::Check;
use tallow_cashu::limits::WITNESS_BYTES_MAX;
use tallow_cashu::treasury::{
    Answer, Call, DepositRequest, MeltQuote, MeltQuoteResponse, MeltRequest, MintRequest, QuoteState, QuoteVersion,
    Redemption,
};
use tallow_cashu::{BlindSignature, BlindedMessage, Code, Denomination, Digest, Proof, Refusal, SpendId};
use tallow_cashu::{SaleNames, SwapRequest, SwapResponse, lock, side_digest};
use tallow_curve::Signed;
use tallow_protocol::message::operation::{Doubt, Operation, Outcome, USUAL_PAIRS_MAX};
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{BOOKS, CANCELLED, EpochNumber, Kind, PayoutStep, QUOTE_INDEX, Write, is_sales};

#[derive(Clone, Copy)]
pub(crate) enum Deal<'a> {
    Swap(&'a SwapRequest),
    Mint(&'a MintRequest),
    Melt(&'a MeltRequest),
    Redemption(&'a Redemption),
}

/// An amount in the books.
#[derive(Clone, Copy)]
pub(in crate::task) struct Booking {
    /// The digest of a deposit request or of a melt quote.
    pub subject: Digest,
    pub kind: Kind,
    pub amount: u64,
}

impl Booking {
    /// What the melt of this quote issues into the books.
    pub fn payout(quote: &MeltQuote) -> Self {
        Self { subject: quote.digest(), kind: Kind::Output, amount: quote.amount }
    }

    pub fn writes(self, known: &Known) -> impl Iterator<Item = Write> {
        Denomination::split(self.amount).map(move |denomination| {
            let key = known.secrets.book_key(&self.subject, self.kind, denomination);
            Write { epoch: BOOKS, key, kind: self.kind, denomination, witness: None }
        })
    }

    /// The same amount, as the outputs of a cancellation.
    pub fn cancelled(self, known: &Known) -> impl Iterator<Item = Write> {
        Self { kind: Kind::Output, ..self }.writes(known).map(|write| Write { epoch: CANCELLED, ..write })
    }

    /// Finds whether it is in the books: it is if any of these is found.
    pub fn lookups(self, known: &Known) -> impl Iterator<Item = Lookup> {
        telling(self.writes(known), known)
    }
}

/// Enough look-ups to tell whether these records, which are written together, were written. One tells of all, unless a
/// recovery has lost some.
pub(in crate::task) fn telling(writes: impl Iterator<Item = Write>, known: &Known) -> impl Iterator<Item = Lookup> {
    writes.take(if known.may_have_lost_records() { usize::MAX } else { 1 }).map(|write| lookup(&write))
}

pub(in crate::task) fn lookup(write: &Write) -> Lookup {
    Lookup { key: write.key, scope: Scope::EpochTable(write.epoch_table()) }
}

/// Pairs each output with its signature.
pub(in crate::task) fn signatures(outputs: &[BlindedMessage], signed: &[Signed]) -> Vec<BlindSignature> {
    outputs.iter().zip(signed).map(|(output, signed)| blind_signature(output.id, output.amount, signed)).collect()
}

/// Whether no other rising list of as many powers of two has the same sum.
fn is_only_split(outputs: &[BlindedMessage]) -> bool {
    let runs = || outputs.chunk_by(|one, next| one.amount == next.amount).map(|run| (run[0].amount, run.len()));
    // Another is made by joining two equal outputs and halving a third.
    let has_third =
        |pair: u64| runs().any(|(third, count)| third > 1 && third / 2 != pair && (third != pair || count > 2));
    outputs.is_sorted_by_key(|it| it.amount) && !runs().any(|(amount, count)| count > 1 && has_third(amount))
}

impl<'a> Deal<'a> {
    pub fn of(operation: &'a Operation) -> Option<Self> {
        match operation {
            Operation::Swap(swap) => Some(Self::Swap(swap)),
            Operation::Treasury(call) => match &**call {
                Call::Mint(mint) => Some(Self::Mint(mint)),
                Call::Melt(melt) => Some(Self::Melt(melt)),
                Call::Redeem(redemption) => Some(Self::Redemption(redemption)),
                _ => None,
            },
            Operation::Status(_) | Operation::Restore(_) | Operation::Sales(_) | Operation::CatchUp => None,
        }
    }

    /// For an operation that is known to be a deal.
    pub fn expect(operation: &'a Operation) -> Self {
        Self::of(operation).expect("the operation is a deal")
    }

    pub fn inputs(self) -> &'a [Proof] {
        match self {
            Self::Swap(SwapRequest { inputs, .. }) | Self::Melt(MeltRequest { inputs, .. }) => inputs,
            Self::Redemption(redemption) => &redemption.inputs,
            Self::Mint(_) => &[],
        }
    }

    pub(in crate::task) fn is_redemption(self) -> bool {
        matches!(self, Self::Redemption(_))
    }

    /// Whether it is a redemption that the treasury says has cleared before.
    pub(in crate::task) fn is_repeated_redemption(self) -> bool {
        matches!(self, Self::Redemption(Redemption { again: true, .. }))
    }

    /// The outputs to sign, apart from change.
    pub(in crate::task) fn outputs(self) -> &'a [BlindedMessage] {
        match self {
            Self::Swap(SwapRequest { outputs, .. }) | Self::Mint(MintRequest { outputs, .. }) => outputs,
            Self::Redemption(redemption) => &redemption.outputs,
            Self::Melt(_) => &[],
        }
    }

    /// The outputs that a melt offers for change.
    pub(in crate::task) fn blanks(self) -> &'a [BlindedMessage] {
        let Self::Melt(melt) = self else { return &[] };
        melt.outputs.as_deref().unwrap_or_default()
    }

    pub(in crate::task) fn booked_input(self) -> Option<Booking> {
        let Self::Mint(mint) = self else { return None };
        Some(Booking { subject: mint.quote.request().digest(), kind: Kind::Coin, amount: mint.quote.amount })
    }

    pub(in crate::task) fn booked_output(self) -> Option<Booking> {
        let Self::Melt(melt) = self else { return None };
        Some(Booking::payout(&melt.quote))
    }

    /// The sale that it collects.
    pub(in crate::task) fn sale(self) -> Option<&'a SaleNames> {
        let Self::Swap(swap) = self else { return None };
        swap.sale.as_ref()
    }

    /// The deposit that must be in the books already. A coin's signature shows that it was paid for; for a mint, this does.
    pub(in crate::task) fn prerequisite(self) -> Option<DepositRequest> {
        let Self::Mint(mint) = self else { return None };
        Some(mint.quote.request())
    }

    /// Whether it mints a quote that has neither a key nor a password. A signer's thief may know any such quote.
    pub(in crate::task) fn mints_bare_quote(self) -> bool {
        let Self::Mint(MintRequest { quote, .. }) = self else { return false };
        quote.pubkey.is_none() && !matches!(quote.version, QuoteVersion::PasswordRefund { .. })
    }

    pub(in crate::task) fn stub_lookup(self, known: &Known) -> Option<Lookup> {
        let Self::Mint(mint) = self else { return None };
        refund::stub_lookup(&mint.quote, known)
    }

    /// Stops the mint of a refund without its password, and a melt whose answer this signer could not give.
    pub(in crate::task) fn check_refund(self, known: &Known) -> Result<(), Stop> {
        match self {
            Self::Mint(mint) if !refund::is_entitled(&mint.quote, known)? => {
                Err(Stop::Unsure(Outcome::Unknown(Doubt::NotPaid)))
            }
            Self::Melt(melt) => refund::check_holder(&melt.quote, Holder::Bearer, known),
            _ => Ok(()),
        }
    }

    pub(in crate::task) fn payout(self) -> Option<Box<PayoutStep>> {
        let Self::Melt(melt) = self else { return None };
        Some(Box::new(PayoutStep::Owe(melt.quote.clone())))
    }

    /// The inputs' side of its id. `ys` has the serial of each input.
    pub(in crate::task) fn input_side(self, ys: impl Iterator<Item = tallow_cashu::Point>) -> Digest {
        match self.booked_input() {
            Some(booking) => booking.subject,
            None => side_digest(self.inputs().iter().zip(ys).map(|(input, y)| (input.id, input.amount, y))),
        }
    }

    pub(in crate::task) fn id(self, inputs: Digest, has_change: bool) -> SpendId {
        let blinded = || side_digest(self.outputs().iter().map(|each| (each.id, each.amount, each.b)));
        let outputs = match self {
            Self::Melt(melt) if has_change => melt.quote.digest_with_change(self.blanks()),
            Self::Melt(melt) => melt.quote.digest(),
            Self::Swap(_) | Self::Mint(_) => blinded(),
            Self::Redemption(_) => return Redemption::spend_id(&inputs, &blinded()),
        };
        SpendId::new(&inputs, &outputs)
    }

    /// The signature that allows the booked input to be spent, if it needs one.
    pub(in crate::task) fn authority(self) -> Option<Check> {
        let Self::Mint(mint) = self else { return None };
        let keys = vec![mint.quote.pubkey?];
        // The earlier message covers no amounts, so it counts only if they follow from their sum and number.
        let [earlier, present] = mint.digests();
        let digests = [present].into_iter().chain(is_only_split(&mint.outputs).then_some(earlier));
        Some(Check::Signature { keys, digests: digests.collect(), signature: mint.signature })
    }

    /// Whether a signature covers its outputs. None of Cashu's messages covers their keysets, but the treasury's does.
    pub(in crate::task) fn signs_outputs(self, locks: &lock::Locks) -> bool {
        locks.has_sig_all() && !self.is_redemption() || matches!(self, Self::Mint(mint) if mint.quote.pubkey.is_some())
    }

    pub(in crate::task) fn lock_attempts(self, locks: &lock::Locks) -> Result<Vec<lock::Attempt>, lock::Error> {
        let (outputs, quote) = match self {
            Self::Melt(melt) => (self.blanks(), Some(melt.quote.to_string())),
            _ => (self.outputs(), None),
        };
        locks.attempts(&lock::Spend { inputs: self.inputs(), outputs, quote: quote.as_deref() })
    }

    /// The attempts at its locks, unless they cannot be read or one would cost more than is usual.
    pub(crate) fn usual_lock_attempts(self) -> Option<Vec<lock::Attempt>> {
        if self.has_long_witness() {
            return None;
        }
        let attempts = self.lock_attempts(&lock::Locks::read(self.inputs())).ok()?;
        attempts.iter().all(|attempt| attempt.work() <= USUAL_PAIRS_MAX).then_some(attempts)
    }

    pub(in crate::task) fn has_long_witness(self) -> bool {
        self.inputs().iter().flat_map(|input| &input.witness).any(|text| text.len() > WITNESS_BYTES_MAX)
    }

    pub(in crate::task) fn forged(self) -> Refusal {
        match self {
            Self::Mint(_) => Refusal::new(Code::SignatureInvalid, "the signature is not valid"),
            _ => Refusal::new(Code::ProofInvalid, "an input's signature is not valid"),
        }
    }

    pub(in crate::task) fn input_taken(self) -> Refusal {
        match self {
            Self::Swap(_) | Self::Melt(_) | Self::Redemption(_) => {
                Refusal::new(Code::AlreadySpent, "an input is already spent")
            }
            Self::Mint(_) => Refusal::new(
                Code::QuoteIssued,
                "the quote has been minted to other outputs, or its deposit was cancelled",
            ),
        }
    }

    /// For a record that it would write as an output, and that was found in this epoch.
    pub(in crate::task) fn output_taken(self, epoch: EpochNumber) -> Refusal {
        match self {
            _ if is_sales(epoch) => Refusal::new(Code::SaleCollected, "another spend has collected this sale"),
            Self::Melt(_) if matches!(epoch, BOOKS | QUOTE_INDEX) => {
                Refusal::new(Code::QuotePaid, "the quote is already paid")
            }
            // Wallets look for this very text, and then skip ahead in their derivation counters.
            _ => Refusal::new(Code::AlreadySigned, "outputs have already been signed"),
        }
    }

    pub(in crate::task) fn success(
        self,
        signatures: Vec<BlindSignature>,
        holder: Holder,
        coins: CoinsHash,
        known: &Known,
    ) -> Result<Outcome, Stop> {
        Ok(Outcome::Treasury(Box::new(match self {
            Self::Swap(_) | Self::Mint(_) | Self::Redemption(_) => {
                return Ok(Outcome::Swapped(SwapResponse { signatures }));
            }
            Self::Melt(melt) => Answer::MeltQuote(MeltQuoteResponse {
                change: signatures,
                refund: refund::quote(&melt.quote, holder, coins, known)?,
                ..MeltQuoteResponse::new(melt.quote.clone(), &known.view.charter.unit, QuoteState::Paid)
            }),
        })))
    }
}
