//! Stores a witness that several coins share only once.
//!
//! Under SIG_ALL every coin has the first input's witness. The first coin of each keyset keeps it, and the others keep a
//! reference to that coin's record, which is on the same epoch table and so is archived with theirs. No
//! [stored witness](tallow_protocol::witness) begins with the byte that begins a reference.

use smallvec::SmallVec;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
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

/// Replaces each reference whose holder is among these answers with the witness. A query usually asks about all the
/// coins of a spend, and is so spared a second round trip to the stores.
pub(in crate::task) fn resolve_among(answers: &mut [Answer]) {
    fn found(answer: &Answer) -> Option<&Record> {
        if let Answer::Found(record) = answer { Some(record) } else { None }
    }
    let may_hold = |record: &&Record| record.witness.as_ref().is_some_and(|witness| witness.len() > 1 + Key::BYTES);
    let name = |record: &Record, key| (key, record.epoch, record.spend);
    let records = answers.iter().enumerate().filter_map(|(index, it)| Some((found(it).filter(may_hold)?, index)));
    let mut holders = SmallVec::<[_; 2]>::from_iter(records.map(|(record, index)| (name(record, record.key), index)));
    holders.sort_unstable();
    for index in 0..answers.len() {
        let Some(wanted) = found(&answers[index]).and_then(|it| Some(name(it, holder(it)?.key))) else { continue };
        let Ok(place) = holders.binary_search_by_key(&wanted, |(name, _)| *name) else { continue };
        if let Ok([Answer::Found(record), Answer::Found(holder)]) = answers.get_disjoint_mut([index, holders[place].1])
        {
            record.witness.clone_from(&holder.witness);
        }
    }
}
