//! What an engine should answer, written the obvious way.

use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochState, EpochTable, Key, Kind, Record, Slots, Table, Totals, fixture};

#[derive(Clone, Debug, Default)]
pub struct Model {
    pub records: BTreeMap<(Key, EpochTable), Record>,
    pub stages: BTreeMap<EpochNumber, EpochState>,
}

impl Model {
    pub fn is_archived(&self, epoch: EpochNumber) -> bool {
        self.stages.get(&epoch) == Some(&EpochState::Archived)
    }

    pub fn answer(&self, Lookup { key, scope }: Lookup) -> Answer {
        let serials = || self.records.values().filter(|record| record.kind != Kind::Output);
        let tombstone_or = |otherwise| {
            let found = serials().any(|record| record.key.0[..12] == key.0[..12] && self.is_archived(record.epoch));
            if found { Answer::Tombstone } else { otherwise }
        };
        match scope {
            Scope::EpochTable(epoch_table) if !self.is_archived(epoch_table.epoch) => {
                self.records.get(&(key, epoch_table)).cloned().map(Box::new).map_or(Answer::Absent, Answer::Found)
            }
            Scope::EpochTable(EpochTable { table: Table::Outputs, .. }) => Answer::Archived,
            Scope::EpochTable(_) => tombstone_or(Answer::Archived),
            Scope::Kin(epoch_table) => {
                let kin = self.records.values().find(|it| it.epoch_table() == epoch_table && it.key.is_kin_from(&key));
                kin.cloned().map(Box::new).map_or(Answer::Absent, Answer::Found)
            }
            Scope::AllSerials => match serials().rfind(|record| record.key == key && !self.is_archived(record.epoch)) {
                Some(record) => Answer::Found(record.clone().into()),
                None => tombstone_or(Answer::Absent),
            },
        }
    }

    /// The totals, and the numbers of records and of tombstones.
    pub fn recount(&self, slots: Slots) -> (BTreeMap<EpochNumber, Totals>, u64, u64) {
        let (mut totals, mut records, mut tombstones) = (BTreeMap::<_, Totals>::new(), 0, BTreeSet::new());
        for record in self.records.values().filter(|record| slots.contains(&record.key)) {
            if !self.is_archived(record.epoch) {
                totals.entry(record.epoch).or_default().add(record.kind, record.denomination);
                records += 1;
            } else if record.kind != Kind::Output {
                tombstones.insert(&record.key.0[..12]);
            }
        }
        (totals, records, tombstones.len() as u64)
    }
}

/// The `n`th key. A few share a slot, or a whole prefix, with an earlier one.
pub fn key(n: u64) -> Key {
    let mut key = fixture::key(n);
    let shared = [2, 8, 8].get(n as usize % 32).copied().unwrap_or(0);
    key.0[..shared].copy_from_slice(&fixture::key(n / 128).0[..shared]);
    key
}

/// The record that the `n`th key has on an epoch table, if it has one there.
pub fn record(epoch: EpochNumber, table: Table, n: u64) -> Record {
    let mut random = fastrand::Rng::with_seed(n << 16 | u64::from(epoch));
    let kind = match table {
        Table::Outputs => Kind::Output,
        Table::Serials if random.u8(..10) == 0 => Kind::Note,
        Table::Serials => Kind::Coin,
    };
    let mut write = fixture::write(kind, epoch, n, 1 << random.u8(..64));
    write.key = key(n);
    if kind == Kind::Coin && random.u8(..12) == 0 {
        let size = [0, 1, 40, 200, 700][random.usize(..5)];
        write.witness = Some((0..size).map(|_| random.u8(..)).collect());
    }
    fixture::claim([write]).into_records().next().unwrap()
}
