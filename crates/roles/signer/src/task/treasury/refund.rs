//! The quote that mints [a refund](PasswordSource), and who is given it.
//!
//! A password from a seed has two halves. The first is a hash of the melt's coins, and the second shows that the bank made it. A
//! thief of the seed can make the second. So the melt records a hash of the first, which a mint needs once the seed is revoked.

use crate::task::treasury::traces::Traces;
use crate::task::{Known, Stop, spend::deal};
use tallow_cashu::treasury::{DepositRequest, MeltQuote, MintQuote, PasswordSource, QuoteVersion};
use tallow_cashu::{Code, Digest, Hex, Point, Refusal};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{BOOKS, VOUCHERS, View, Write, voucher};

/// The first half of a password from a seed.
pub(in crate::task) type CoinsHash = [u8; 8];

/// No record holds the inputs' side of a spend id, or the serials from which it is made.
pub(in crate::task) fn coins_hash(inputs: &Digest) -> CoinsHash {
    *blake3::derive_key("tallow v6 refund coins", &inputs.0).first_chunk().expect("a hash is long enough")
}

/// What a melt records of its refund's password, if that comes from a seed.
pub(in crate::task) fn stub(melted: &MeltQuote, coins: CoinsHash, known: &Known) -> Option<Write> {
    let has_seed = matches!(PasswordSource::of(&melted.nonce), PasswordSource::Seed(_));
    has_seed.then(|| stub_of(&melted.refund_request(), coins, known))
}

/// Looks up the [`stub`] of this quote's password, if that comes from a seed.
pub(in crate::task) fn stub_lookup(quote: &MintQuote, known: &Known) -> Option<Lookup> {
    seed_of(quote).map(|_| deal::lookup(&stub_of(&quote.request(), coins_of(quote), known)))
}

/// Whether a thief could have made this quote's password, so that it is paid only if its [`stub`] is on record.
pub(in crate::task) fn needs_stub(quote: &MintQuote, view: &View) -> bool {
    seed_of(quote).is_some_and(|seed| view.epochs.iter().any(|epoch| epoch.revoked && epoch.seed.0.starts_with(&seed)))
}

fn seed_of(quote: &MintQuote) -> Option<[u8; 4]> {
    let QuoteVersion::PasswordRefund { melt, .. } = quote.version else { return None };
    if let PasswordSource::Seed(seed) = PasswordSource::of(&melt) { Some(seed) } else { None }
}

/// Whether it is a [`stub`]. That has the form of a voucher for the books, which no recoup needs.
pub(in crate::task) fn is_stub(write: &Write) -> bool {
    write.epoch == VOUCHERS && write.key == voucher(BOOKS, write.key).key
}

fn stub_of(refund: &DepositRequest, coins: CoinsHash, known: &Known) -> Write {
    voucher(BOOKS, known.secrets.stub_key(&refund.digest(), coins))
}

fn coins_of(refund: &MintQuote) -> CoinsHash {
    *refund.nonce.0.first_chunk().expect("a password has two halves")
}

/// Who can mint the quote in a melt's answer.
///
/// Whoever knows the inputs' secrets gets that answer by a retry, and the payer of a locked coin knows its secret.
#[derive(Clone, Copy)]
pub(in crate::task) enum Holder {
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
pub(in crate::task) fn requests(melted: &MeltQuote, known: &Known) -> Vec<DepositRequest> {
    let has_source = PasswordSource::of(&melted.nonce) != PasswordSource::Unnamed;
    [unnamed(melted, known).request()].into_iter().chain(has_source.then(|| melted.refund_request())).collect()
}

/// Looks for the refund of one payout.
pub(in crate::task) struct Search {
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
pub(in crate::task) fn quote(
    melted: &MeltQuote,
    holder: Holder,
    coins: CoinsHash,
    known: &Known,
) -> Result<Option<MintQuote>, Stop> {
    let (seed, pubkey) = match (PasswordSource::of(&melted.nonce), holder) {
        (PasswordSource::Seed(seed), Holder::Bearer) => (seed, None),
        (PasswordSource::Seed(seed), Holder::Key(key)) => (seed, Some(key)),
        (PasswordSource::Unnamed, Holder::Bearer) => return Ok(Some(unnamed(melted, known))),
        // With a key, an unnamed refund would be another deposit.
        (PasswordSource::Unnamed | PasswordSource::Owner, _) | (_, Holder::Nobody) => return Ok(None),
    };
    let quote = MintQuote { pubkey, ..melted.refund(Hex([0; 16])) };
    Ok(Some(MintQuote { nonce: password(seed, &quote, coins, known)?, ..quote }))
}

/// The quote for whoever proves to have made a melt's quote, and has no coins to show.
pub(in crate::task) fn quote_without_coins(melted: &MeltQuote, known: &Known) -> Option<MintQuote> {
    (PasswordSource::of(&melted.nonce) == PasswordSource::Unnamed).then(|| unnamed(melted, known))
}

/// Refuses a new melt whose refund nobody could mint.
pub(in crate::task) fn check_holder(melted: &MeltQuote, holder: Holder, known: &Known) -> Result<(), Stop> {
    if PasswordSource::of(&melted.nonce) == PasswordSource::Owner
        || quote(melted, holder, CoinsHash::default(), known)?.is_some()
    {
        return Ok(());
    }
    let detail = "this melt could not be refunded, since that takes a new quote and one key that opens every lock \
                  alone; swap the locked coins first";
    Err(Stop::Unsure(Outcome::Refused(Refusal::new(Code::ProofInvalid, detail))))
}

/// Refuses a new melt whose refund would follow from the bank's lasting secret, which no revocation takes from a thief.
pub(in crate::task) fn check_password(melted: &MeltQuote) -> Result<(), Stop> {
    if PasswordSource::of(&melted.nonce) != PasswordSource::Unnamed {
        return Ok(());
    }
    let detail = "this quote is of release 0.5.0 or earlier, and a thief of the bank's keys could take its refund; \
                  ask for a new quote, or upgrade the wallet";
    Err(Stop::Unsure(Outcome::Refused(Refusal::new(Code::ProofInvalid, detail))))
}

/// Whether the deposit for a quote's request is that quote's to mint. A refund with a wrong password is never paid.
pub(in crate::task) fn is_entitled(quote: &MintQuote, known: &Known) -> Result<bool, Stop> {
    let QuoteVersion::PasswordRefund { melt, .. } = quote.version else { return Ok(true) };
    Ok(match PasswordSource::of(&melt) {
        // These hashes compare in constant time.
        PasswordSource::Seed(seed) => {
            blake3::hash(&password(seed, quote, coins_of(quote), known)?.0) == blake3::hash(&quote.nonce.0)
        }
        PasswordSource::Owner => quote.has_owners_password(),
        PasswordSource::Unnamed => false,
    })
}

fn unnamed(melted: &MeltQuote, known: &Known) -> MintQuote {
    let nonce = known.secrets.refund_nonce(melted);
    MintQuote { version: QuoteVersion::Refund, amount: melted.amount, nonce, pubkey: None }
}

fn password(seed: [u8; 4], refund: &MintQuote, coins: CoinsHash, known: &Known) -> Result<Hex<16>, Stop> {
    // Another signer may have the seed, or a vault may bring it back, so this is no refusal.
    known.secrets.refund_password(seed, refund, coins).ok_or(Stop::Unsure(Outcome::Unknown(Doubt::Behind)))
}
