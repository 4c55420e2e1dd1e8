//! The quote that mints [a refund](PasswordSource), and who is given it.

use super::traces::Traces;
use super::{Known, Stop};
use tallow_cashu::treasury::{DepositRequest, MeltQuote, MintQuote, PasswordSource, QuoteVersion};
use tallow_cashu::{Code, Hex, Point, Refusal};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup};

/// Who can mint the quote in a melt's answer.
///
/// Whoever knows the inputs' secrets gets that answer by a retry, and the payer of a locked coin knows its secret.
#[derive(Clone, Copy)]
pub(super) enum Holder {
    /// No input is locked, so whoever has the secrets has the coins.
    Bearer,
    /// This key opened every lock by itself.
    Key(Point),
    /// No one key is known to own the locked inputs, so the answer has no quote.
    Nobody,
}

/// The deposits that the rejection of a payout can have made, whoever holds them. A new rejection makes the last.
///
/// Release 0.5.0 made an unnamed refund, whatever the nonce.
pub(super) fn requests(melted: &MeltQuote, known: &Known) -> Vec<DepositRequest> {
    let has_source = PasswordSource::of(&melted.nonce) != PasswordSource::Unnamed;
    [unnamed(melted, known).request()].into_iter().chain(has_source.then(|| melted.refund_request())).collect()
}

/// Looks for the refund of one payout.
pub(super) struct Search {
    requests: Vec<DepositRequest>,
    /// They have one amount, so each takes this many look-ups.
    lookups_each: usize,
}

impl Search {
    pub fn new(melted: &MeltQuote, known: &Known) -> (Self, Vec<Lookup>) {
        let requests = requests(melted, known);
        let lookups = Vec::from_iter(requests.iter().flat_map(|request| Traces::lookups(request, known)));
        (Self { lookups_each: lookups.len() / requests.len(), requests }, lookups)
    }

    /// How many look-ups it has.
    pub fn count(&self) -> usize {
        self.lookups_each * self.requests.len()
    }

    /// The refund that has been made, or else the one to make. `answers` begins with those to its look-ups.
    pub fn read(&self, answers: &[Answer]) -> (DepositRequest, Traces) {
        let each = self.requests.iter().zip(answers.chunks(self.lookups_each));
        let each = each.map(|(request, answers)| (*request, Traces::read(request, answers)));
        each.reduce(|earlier, next| if earlier.1.is_paid { earlier } else { next }).expect("a payout has a refund")
    }
}

/// The quote that a melt's answer carries, if any.
pub(super) fn quote(melted: &MeltQuote, holder: Holder, known: &Known) -> Result<Option<MintQuote>, Stop> {
    let (seed, pubkey) = match (PasswordSource::of(&melted.nonce), holder) {
        (PasswordSource::Seed(seed), Holder::Bearer) => (seed, None),
        (PasswordSource::Seed(seed), Holder::Key(key)) => (seed, Some(key)),
        (PasswordSource::Unnamed, Holder::Bearer) => return Ok(Some(unnamed(melted, known))),
        // With a key, an unnamed refund would be another deposit.
        (PasswordSource::Unnamed | PasswordSource::Owner, _) | (_, Holder::Nobody) => return Ok(None),
    };
    let quote = MintQuote { pubkey, ..melted.refund(Hex([0; 16])) };
    Ok(Some(MintQuote { nonce: password(seed, &quote, known)?, ..quote }))
}

/// Refuses a new melt whose refund nobody could mint.
pub(super) fn check_holder(melted: &MeltQuote, holder: Holder, known: &Known) -> Result<(), Stop> {
    if PasswordSource::of(&melted.nonce) == PasswordSource::Owner || quote(melted, holder, known)?.is_some() {
        return Ok(());
    }
    let detail = "this melt could not be refunded, since that takes a new quote and one key that opens every lock \
                  alone; swap the locked coins first";
    Err(Stop::Unsure(Outcome::Refused(Refusal::new(Code::ProofInvalid, detail))))
}

/// Whether the deposit for a quote's request is that quote's to mint. A refund with a wrong password is never paid.
pub(super) fn is_entitled(quote: &MintQuote, known: &Known) -> Result<bool, Stop> {
    let QuoteVersion::PasswordRefund { melt, .. } = quote.version else { return Ok(true) };
    Ok(match PasswordSource::of(&melt) {
        // These hashes compare in constant time.
        PasswordSource::Seed(seed) => blake3::hash(&password(seed, quote, known)?.0) == blake3::hash(&quote.nonce.0),
        PasswordSource::Owner => quote.has_owners_password(),
        PasswordSource::Unnamed => false,
    })
}

fn unnamed(melted: &MeltQuote, known: &Known) -> MintQuote {
    let nonce = known.secrets.refund_nonce(melted);
    MintQuote { version: QuoteVersion::Refund, amount: melted.amount, nonce, pubkey: None }
}

fn password(seed: [u8; 4], refund: &MintQuote, known: &Known) -> Result<Hex<16>, Stop> {
    // Another signer may have the seed, or a vault may bring it back, so this is no refusal.
    known.secrets.refund_password(seed, refund).ok_or(Stop::Unsure(Outcome::Unknown(Doubt::Behind)))
}
