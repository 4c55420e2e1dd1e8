//! Finding a payout by its quote.
//!
//! A melt's records lie in many ranges, and a loss can take any of them. So it writes a *tab* beside each copy of its
//! [payout](tallow_protocol::payout_file), under a key that follows from the quote. A slot's records are kept or lost by log
//! position, so a payout is on file exactly if one of its tabs is.

use super::Known;
use super::deal::{self, Booking};
use tallow_cashu::Denomination;
use tallow_cashu::treasury::{MeltQuote, PasswordSource};
use tallow_protocol::message::read::Lookup;
use tallow_protocol::{Kind, TABS, Write, payout_file};

/// What a melt writes beside its payout.
pub(super) fn tabs(quote: &MeltQuote, known: &Known) -> [Write; 2] {
    let (mut key, one) = (known.secrets.tab_key(&quote.digest()), Denomination::of(1).expect("one is a power of two"));
    payout_file::SLOTS.map(|slot| {
        key.0[..2].copy_from_slice(&slot.to_be_bytes());
        Write { epoch: TABS, key, kind: Kind::Coin, denomination: one, witness: None }
    })
}

/// Whether the melt of this quote wrote tabs. Release 0.5.0 wrote none, and its quotes name no source of a password.
pub(super) fn surely_has_tabs(quote: &MeltQuote) -> bool {
    PasswordSource::of(&quote.nonce) != PasswordSource::Unnamed
}

/// The quote is paid if any of these is found. A loss may have left only one, and the quote must take no second coin.
pub(super) fn lookups(quote: &MeltQuote, known: &Known) -> Vec<Lookup> {
    // An amount of zero has no records to look up, and is never booked.
    let mut lookups = Vec::from_iter(Booking { amount: quote.amount.max(1), ..Booking::payout(quote) }.lookups(known));
    if known.may_have_lost_records() {
        lookups.extend(tabs(quote, known).iter().map(deal::lookup));
    }
    lookups
}
