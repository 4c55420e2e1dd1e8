//! What [pooling](crate::Pooled) keeps of a record that it cannot take. Only pooling writes to the epoch [`DISPLACED`].
//!
//! | The donor's record | Why it cannot be taken | What stands in for it | Serves to |
//! |---|---|---|---|
//! | A serial | Another spend holds it | An output of its value, under a hash of it and both spends | Recognise the spend's retry, and count what was honoured twice |
//! | A payment's id | Its [listing](crate::deposits) has another history's number | The same note | Let the payment fund no other request |
//!
//! Each is in the slot of the record that it stands in for, so the same store writes it.

use crate::message::read::{Lookup, Scope};
use crate::{BOOKS, DEPOSIT_FEED, DISPLACED, Key, Kind, Record, Shelf, Table, deposits, is_money};
use sha2::{Digest as _, Sha256};
use tallow_cashu::SpendId;

/// The record which says that `spend` took this serial too, if that is another spend of the same money.
///
/// It is the same whichever of the two holds the serial, so a recovery that changes its source counts the coin once.
pub fn rival(held: &Record, spend: SpendId) -> Option<Record> {
    let holder = held.spend.filter(|holder| *holder != spend)?;
    // Two reports of one request write the same notes and the same outputs, so nothing is honoured twice.
    if !is_money(held.epoch) || (held.epoch, held.kind) == (BOOKS, Kind::Note) {
        return None;
    }
    let label = borsh::to_vec(&(held.epoch, held.key, holder.min(spend), holder.max(spend)));
    let hash = Sha256::new_with_prefix("Tallow_Displaced_v1").chain_update(label.expect("memory takes any write"));
    let mut key = held.key;
    key.0[2..].copy_from_slice(&hash.finalize()[2..Key::BYTES]);
    Some(Record { epoch: DISPLACED, key, kind: Kind::Output, spend: None, witness: None, ..*held })
}

/// What stands in for this record of another history's listing, if anything does.
pub fn payment(listed: &Record) -> Option<Record> {
    ((listed.epoch, listed.kind) == (DEPOSIT_FEED, Kind::Note)).then(|| Record { epoch: DISPLACED, ..listed.clone() })
}

/// Like [`deposits::payment_lookup`], for a payment that another history listed.
pub fn payment_lookup(key: Key) -> Lookup {
    Lookup { scope: Scope::Shelf(Shelf { epoch: DISPLACED, table: Table::Serials }), ..deposits::payment_lookup(key) }
}
