//! What the targets for files share: a sound disk, and edits to it.

use std::sync::LazyLock;
use tallow_disk::{Disk, SimDisk};
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{EpochState, Job, Kind, Record, Slots, fixture};
use tallow_runs::{Config, Engine, Probe};

/// A store with records in an open epoch and tombstones from an archived one.
pub static STORE: LazyLock<SimDisk> = LazyLock::new(|| {
    let disk = SimDisk::new(0);
    let mut engine = Engine::open(disk.mount(), Config::tiny()).expect("the disk is empty");
    records().for_each(|record| engine.insert(record));
    engine.set_stages([(1, EpochState::Archived)]);
    engine.checkpoint(Vec::new());
    work(&mut engine);
    disk
});

fn records() -> impl Iterator<Item = Record> {
    (0..24).map(|n| {
        let kind = [Kind::Coin, Kind::Note, Kind::Output][n as usize % 3];
        let write = fixture::write(kind, 1 + n as u32 % 2, n, 1 << n);
        let spend = (kind != Kind::Output).then_some(fixture::claim([write.clone()]).spend);
        let witness = (kind == Kind::Coin).then(|| vec![7; n as usize + 1].into());
        Record { epoch: write.epoch, key: write.key, kind, denomination: write.denomination, spend, witness }
    })
}

fn work(engine: &mut Engine) {
    while let Some(task) = engine.next_task() {
        if engine.finish(task.run()).is_err() {
            return;
        }
    }
}

/// Reads `edits` as groups of four bytes: a file among those chosen, an offset in two bytes, and a byte to put there.
pub fn edit(disk: &dyn Disk, is_chosen: impl Fn(&str) -> bool, edits: &[u8]) {
    let names = disk.list().expect("the disk works");
    let files: Vec<_> = names.iter().filter(|name| is_chosen(name)).flat_map(|name| disk.open(name)).collect();
    for &[file, low, high, byte] in edits.as_chunks().0 {
        let file = &files[usize::from(file) % files.len()];
        let offset = u64::from(u16::from_le_bytes([low, high])) % file.size().expect("the disk works");
        file.write_at(&[byte], offset).expect("the disk works");
    }
}

/// Opens an edited copy of [`STORE`], and reads it.
pub fn read_edited_store(is_chosen: impl Fn(&str) -> bool, edits: &[u8]) {
    let disk = STORE.copy().mount();
    edit(&*disk, is_chosen, edits);
    if let Ok(mut engine) = Engine::open(disk, Config::tiny()) {
        read(&mut engine);
    }
}

/// Reads a store in every way: look-ups, a recount, an export, a scrub and merges.
pub fn read(engine: &mut Engine) {
    for record in records() {
        for scope in [Scope::EpochTable(record.epoch_table()), Scope::AllSerials] {
            if let Probe::Cold(cold) = engine.lookup(&Lookup { key: record.key, scope }) {
                engine.finish_read(cold.run());
            }
        }
    }
    _ = engine.snapshot().tally(Slots::ALL);
    let start = engine.begin_import(Slots::ALL).cursor().expect("an import has a start");
    _ = engine.snapshot().export(Slots::ALL, start, 1 << 20);
    records().for_each(|record| engine.insert(Record { key: fixture::key(u64::from(record.key.slot())), ..record }));
    engine.checkpoint(Vec::new());
    engine.scrub();
    work(engine);
}
