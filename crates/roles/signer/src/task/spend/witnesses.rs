//! Stores a witness that several coins share only once.
//!
//! Under SIG_ALL every coin has the first input's witness. The first coin of each keyset keeps it, and the others keep a
//! reference to that coin's record, which is on the same epoch table and so is archived with theirs. No
//! [stored witness](tallow_protocol::witness) begins with the byte that begins a reference.

use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{Key, Record, Write};

const REFERENCE: u8 = 0xff;

/// Replaces each witness that repeats the first one of its epoch with a reference, if that is shorter.
pub(in crate::task) fn share(inputs: &mut [Write]) {
    let mut holders = Vec::<usize>::new();
    for index in 0..inputs.len() {
        let Write { epoch, witness: Some(witness), .. } = &inputs[index] else { continue };
        match holders.iter().map(|&holder| &inputs[holder]).find(|holder| holder.epoch == *epoch) {
            Some(holder) if holder.witness.as_ref() == Some(witness) && witness.len() > 1 + Key::BYTES => {
                inputs[index].witness = Some([&[REFERENCE][..], &holder.key.0].concat().into());
            }
            Some(_) => {}
            None => holders.push(index),
        }
    }
}

/// Where a record's witness is, if the record holds only a reference to it.
pub(in crate::task) fn holder(record: &Record) -> Option<Lookup> {
    let key = record.witness.as_deref()?.strip_prefix(&[REFERENCE])?.try_into().ok()?;
    Some(Lookup { key: Key(key), scope: Scope::EpochTable(record.epoch_table()) })
}
