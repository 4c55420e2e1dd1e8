//! The password that [a refund](PasswordSource) needs.

use super::{Known, Stop};
use tallow_cashu::Hex;
use tallow_cashu::treasury::{DepositRequest, MeltQuote, MintQuote, PasswordSource, QuoteVersion};
use tallow_protocol::message::operation::{Doubt, Outcome};

/// The quote that a melt's answer carries, unless its owner chose the password.
pub(super) fn quote(melted: &MeltQuote, known: &Known) -> Result<Option<MintQuote>, Stop> {
    Ok(password(&melted.nonce, &melted.refund_request(), known)?.map(|password| melted.refund(password)))
}

/// Whether the deposit for a quote's request is that quote's to mint. A refund with a wrong password is never paid.
pub(super) fn is_entitled(quote: &MintQuote, known: &Known) -> Result<bool, Stop> {
    let QuoteVersion::Refund { melt, .. } = quote.version else { return Ok(true) };
    Ok(match password(&melt, &quote.request(), known)? {
        // These hashes compare in constant time.
        Some(password) => blake3::hash(&password.0) == blake3::hash(&quote.nonce.0),
        None => quote.has_owners_password(),
    })
}

fn password(melt: &Hex<16>, refund: &DepositRequest, known: &Known) -> Result<Option<Hex<16>>, Stop> {
    let seed = match PasswordSource::of(melt) {
        PasswordSource::Owner => return Ok(None),
        PasswordSource::Seed(seed) => Some(seed),
        PasswordSource::Unnamed => None,
    };
    // Another signer may have the seed, or a vault may bring it back, so this is no refusal.
    known.secrets.refund_password(seed, refund).map(Some).ok_or(Stop::Unsure(Outcome::Unknown(Doubt::Behind)))
}
