//! Finding a payout by its quote.
//!
//! A melt's records lie in many ranges, and a loss can take any of them. So it writes an *index entry* beside each copy of its
//! [payout](tallow_protocol::payout_file), under a key that follows from the quote. A slot's records are kept or lost by log
//! position, so a payout is on file exactly if one of its index entries is.

use crate::task::Known;
use crate::task::spend::deal::{self, Booking};
use tallow_cashu::Denomination;
use tallow_cashu::treasury::{MeltQuote, PasswordSource};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{BOOKS, Kind, QUOTE_INDEX, Record, Write, payout_file};

/// What a melt writes beside its payout.
pub(in crate::task) fn index_entries(quote: &MeltQuote, known: &Known) -> [Write; 2] {
    let (mut key, one) =
        (known.secrets.index_entry_key(&quote.digest()), Denomination::of(1).expect("one is a power of two"));
    payout_file::SLOTS.map(|slot| {
        key.0[..2].copy_from_slice(&slot.to_be_bytes());
        Write { epoch: QUOTE_INDEX, key, kind: Kind::Coin, denomination: one, witness: None }
    })
}

/// Whether the melt of this quote wrote index entries. Release 0.5.0 wrote none, and its quotes name no source of a password.
pub(in crate::task) fn surely_has_index_entries(quote: &MeltQuote) -> bool {
    PasswordSource::of(&quote.nonce) != PasswordSource::Unnamed
}

/// Whether this is a melt's output in the books that says nothing of its payout, once a loss may have taken that.
///
/// A melt that tagged its outputs also wrote index entries, so those tell. One with no tag may be release 0.5.0's, which wrote none.
pub(in crate::task) fn defers_to_index_entries(record: &Record) -> bool {
    record.epoch == BOOKS && record.witness.is_some()
}

/// Whether the answers to [`lookups`] show the quote to be paid.
pub(in crate::task) fn is_paid(answers: &[Answer], known: &Known) -> bool {
    answers
        .iter()
        .any(|it| matches!(it, Answer::Found(it) if !(known.may_have_lost_records() && defers_to_index_entries(it))))
}

/// Looks for every record that follows from the quote alone.
pub(in crate::task) fn lookups(quote: &MeltQuote, known: &Known) -> Vec<Lookup> {
    // An amount of zero has no records to look up, and is never booked.
    let mut lookups = Vec::from_iter(Booking { amount: quote.amount.max(1), ..Booking::payout(quote) }.lookups(known));
    if known.may_have_lost_records() {
        lookups.extend(index_entries(quote, known).iter().map(deal::lookup));
    }
    lookups
}
