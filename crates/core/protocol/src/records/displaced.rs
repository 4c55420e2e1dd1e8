//! What [pooling](crate::Pooled) keeps of a record that it cannot take. Only pooling writes to the epoch [`DISPLACED`].
//!
//! | The input copy's record | Why it cannot be taken | What stands in for it | Serves to |
//! |---|---|---|---|
//! | A serial | Another spend holds it | An output of its value, under a hash of it and both spends | Count what was honoured twice |
//! | The same | | A note under a hash of it and its own spend | Recognise that spend's retry, whichever holds the serial by then |
//! | A payment's id | Its [listing](crate::deposits) has another history's number | The same note | Let the payment fund no other request |
//!
//! Each is in the slot of the record that it stands in for, so the same store writes it.

use crate::message::read::{Lookup, Scope};
use crate::{BOOKS, DEPOSIT_FEED, DISPLACED, EpochTable, Key, Kind, Record, Table, deposits, is_money};
use sha2::{Digest as _, Sha256};
use tallow_cashu::SpendId;

/// The records which say that `spend` took this serial too, if that is another spend of the same money.
///
/// The first is the same whichever of the two holds the serial, so a recovery that changes its source counts the coin once.
/// A later recovery can give the serial to a third spend, so the second does not name the holder. Release 0.6.0 wrote only the first.
pub fn rival(held: &Record, spend: SpendId) -> impl Iterator<Item = Record> + use<> {
    // Two reports of one request write the same notes and the same outputs, so nothing is honoured twice.
    let is_honoured = is_money(held.epoch) && (held.epoch, held.kind) != (BOOKS, Kind::Note);
    let stand_in = |kind, spends: [SpendId; 2], spend| {
        let label = borsh::to_vec(&(held.epoch, held.key, spends));
        let hash = Sha256::new_with_prefix("Tallow_Displaced_v1").chain_update(label.expect("memory takes any write"));
        let mut key = held.key;
        key.0[2..].copy_from_slice(&hash.finalize()[2..Key::BYTES]);
        Record { epoch: DISPLACED, key, kind, spend, witness: None, ..*held }
    };
    let both = |holder: SpendId| {
        [
            stand_in(Kind::Output, [holder.min(spend), holder.max(spend)], None),
            stand_in(Kind::Note, [spend; 2], Some(spend)),
        ]
    };
    held.spend.filter(|holder| is_honoured && *holder != spend).map(both).into_iter().flatten()
}

/// What stands in for this record of another history's listing, if anything does.
pub fn payment(listed: &Record) -> Option<Record> {
    ((listed.epoch, listed.kind) == (DEPOSIT_FEED, Kind::Note)).then(|| Record { epoch: DISPLACED, ..listed.clone() })
}

/// Like [`deposits::payment_lookup`], for a payment that another history listed.
pub fn payment_lookup(key: Key) -> Lookup {
    Lookup {
        scope: Scope::EpochTable(EpochTable { epoch: DISPLACED, table: Table::Serials }),
        ..deposits::payment_lookup(key)
    }
}
