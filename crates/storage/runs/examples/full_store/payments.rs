//! Made-up one-coin payments, each a function of its epoch and number.

use tallow_cashu::{Denomination, Hex, SpendId};
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{Key, Kind, Record, Slots};
use tallow_runs::Tombstone;
use twox_hash::XxHash3_128;

fn record(kind: Kind, epoch: u32, n: u64) -> Record {
    let hash = XxHash3_128::oneshot(&(u128::from(n) << 64 | u128::from(epoch) << 8 | kind as u128).to_le_bytes());
    let words = [hash.to_le_bytes(), XxHash3_128::oneshot(&hash.to_le_bytes()).to_le_bytes()];
    let bytes: [u8; 32] = words.as_flattened().try_into().expect("two words are 32 bytes");
    let key = Key(*bytes.first_chunk().expect("a key is shorter"));
    let denomination = Denomination::from_exponent(n as u8 % 16).expect("a small exponent");
    let spend = (kind == Kind::Coin).then_some(SpendId(Hex(bytes)));
    let tag = (kind == Kind::Output).then(|| [bytes[20] | 1, bytes[21], bytes[22], bytes[23]].into());
    Record { epoch, key, kind, denomination, spend, witness: tag }
}

pub fn serial(epoch: u32, n: u64) -> Record {
    record(Kind::Coin, epoch, n)
}

pub fn output(epoch: u32, n: u64) -> Record {
    record(Kind::Output, epoch, n)
}

/// The look-up that a swap makes before it writes the record.
pub fn lookup(record: &Record) -> Lookup {
    Lookup { key: record.key, scope: Scope::EpochTable(record.epoch_table()) }
}

/// So many tombstones in these slots, in order: one at a random place in each of as many equal stretches.
pub fn tombstones(slots: Slots, count: u64) -> impl Iterator<Item = Tombstone> {
    let (first, stride) = (u128::from(slots.first) << 80, (u128::from(slots.count()) << 80) / u128::from(count));
    (0..u128::from(count)).map(move |n| {
        let start = first + n * stride;
        let key = start + XxHash3_128::oneshot(&start.to_le_bytes()) % stride;
        *key.to_be_bytes().last_chunk().expect("a tombstone is shorter")
    })
}
