//! Keys that share their first bytes are found in order, wherever each lies.

use crate::model;
use crate::rig::Rig;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Key, Record, Table, fixture};
use tallow_runs::Config;

#[test]
fn kin_are_found_in_order_across_runs_and_memtables() {
    let key = |family: u64, byte: u8| {
        let mut key = fixture::key(family);
        key.0[Key::KIN_BYTES..].fill(byte);
        key
    };
    let record = |family, byte| Record { key: key(family, byte), ..model::record(1, Table::Serials, family) };
    let mut rig = Rig::new(1, Config { memtable_bytes: 200_000, open_threads: 1, ..Config::default() });
    for bytes in [[7, 255], [9, 2], [0, 8]] {
        rig.save();
        (0..100).for_each(|family| bytes.into_iter().for_each(|byte| rig.insert(record(family, byte))));
    }
    for family in 0..101 {
        let (scope, mut next, mut found) = (Scope::Kin(record(0, 0).epoch_table()), Some(key(family, 0)), Vec::new());
        while let Some(Answer::Found(record)) = next.map(|key| rig.lookup(Lookup { key, scope })) {
            found.push(record.key.0[Key::BYTES - 1]);
            next = record.key.next_kin();
        }
        assert_eq!(found, if family < 100 { &[0, 2, 7, 8, 9, 255][..] } else { &[] });
    }
}
