//! Records and filters that change while no checksum covers them. Only a test inside the crate can reach them.

use super::Engine;
use super::task::Work;
use crate::format::{Filter, Pattern, RunWriter};
use crate::rows::{Place, Rows};
use crate::{Config, Probe};
use std::panic::{AssertUnwindSafe, catch_unwind};
use tallow_cashu::Denomination;
use tallow_disk::SimDisk;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Job, Key, Kind, Record, Records, Slots, fixture};

fn record(key: u64) -> Record {
    fixture::claim([fixture::write(Kind::Coin, 1, key, 8)]).into_records().next().unwrap()
}

/// An engine that is about to save 1,000 serials.
fn filled(disk: &SimDisk) -> Engine {
    let config = Config { memtable_bytes: 1 << 17, ..Config::default() };
    let mut engine = Engine::open(disk.mount(), config).unwrap();
    (0..1000).for_each(|key| engine.insert(record(key)));
    engine.checkpoint(b"filled".to_vec());
    engine
}

fn settle(engine: &mut Engine) {
    while let Some(task) = engine.next_task() {
        engine.finish(task.run()).unwrap();
    }
}

fn answer(engine: &mut Engine, record: &Record) -> Answer {
    match engine.lookup(&Lookup { key: record.key, scope: Scope::EpochTable(record.epoch_table()) }) {
        Probe::Ready(answer) => answer,
        Probe::Cold(read) => engine.finish_read(read.run()),
    }
}

/// An engine whose filter has lost one of the bits of this record.
fn with_a_bit_lost(record: &Record) -> Engine {
    let mut engine = filled(&SimDisk::new(1));
    settle(&mut engine);
    let part = engine.epoch_tables.parts().find(|part| part.epoch_table() == Some(record.epoch_table())).unwrap();
    let (id, sound) = (part.run.id(), part.filter.clone().unwrap());
    let mut changed = Filter::empty(sound.bytes());
    changed.insert(&Pattern::of(&record.key.0));
    let (at, &bit) = changed.as_bytes().iter().enumerate().find(|(_, byte)| **byte != 0).unwrap();
    changed.as_bytes_mut().copy_from_slice(sound.as_bytes());
    changed.as_bytes_mut()[at] ^= bit;
    engine.epoch_tables.set_filter(id, Some(changed.into()));
    engine
}

/// fork-known-4
#[test]
fn a_record_that_changes_in_a_memtable_is_never_saved() {
    let refuses = |change: &dyn Fn(&mut Record)| {
        let disk = SimDisk::new(1);
        let mut engine = filled(&disk);
        let mut task = engine.next_task().unwrap();
        let Work::Flush { segments, .. } = &mut task.work else { panic!("a flush comes first") };
        let mut records = Vec::from_iter((0..1000).map(record));
        change(&mut records[7]);
        *segments = crate::memtable::segments_of(&records);
        let has_failed = engine.finish(task.run()).is_err();
        settle(&mut engine);
        disk.crash();
        has_failed && Engine::open(disk.mount(), Config::default()).unwrap().note().is_none()
    };
    assert!(!refuses(&|_| ()));
    assert!((0..Key::BYTES * 8).all(|bit| refuses(&|record| record.key.0[bit / 8] ^= 1 << (bit % 8))));
    assert!(refuses(&|record| record.epoch ^= 2));
    assert!(refuses(&|record| record.kind = Kind::Note));
    assert!(refuses(&|record| record.denomination = Denomination::of(16).unwrap()));
    assert!(refuses(&|record| record.spend.as_mut().unwrap().0.0[31] ^= 1));
    assert!(refuses(&|record| record.witness = Some([].into())));
}

/// fork-known-4
#[test]
fn a_record_that_changes_on_its_way_from_the_log_stops_the_store() {
    let locked = Record { witness: Some(b"witness".as_slice().into()), ..record(2) };
    let sent = borsh::to_vec(&Records::from_iter([record(1), locked])).unwrap();
    let is_taken = |bytes: &[u8]| {
        borsh::from_slice::<Records>(bytes).is_ok_and(|records| {
            let config = Config { memtable_bytes: 1 << 17, ..Config::default() };
            let mut engine = Engine::open(SimDisk::new(1).mount(), config).unwrap();
            catch_unwind(AssertUnwindSafe(|| engine.insert_all(&records, 1, |_| {}))).is_ok()
        })
    };
    assert!(is_taken(&sent));
    for bit in 0..8 * sent.len() {
        let mut changed = sent.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_taken(&changed), "bit {bit} changed unnoticed");
    }
}

/// fork-known-4
#[test]
fn a_record_that_changes_in_an_unfinished_block_is_never_written() {
    let engine = filled(&SimDisk::new(1));
    let mut rows = Rows::new(Place::EpochTable(record(1).epoch_table()));
    rows.push_record((&record(1)).into());
    let is_written = |at: usize, flipped: u8| {
        let mut writer = RunWriter::create(&engine.folder, &engine.config, rows.place, 1).unwrap();
        writer.check_blocks();
        writer.push(rows.get(0)).unwrap();
        writer.unsealed().bytes[at] ^= flipped;
        writer.finish(Slots { first: 0, last: u16::MAX }).is_ok()
    };
    assert!(is_written(0, 0));
    assert!((0..rows.bytes.len()).all(|at| !is_written(at, 1 << (at % 7))));
}

/// fork-known-4
#[test]
fn the_scrub_finds_a_filter_that_has_lost_a_bit() {
    let mut engine = with_a_bit_lost(&record(7));
    engine.scrub();
    settle(&mut engine);
    assert!(engine.damaged().iter().any(|slots| slots.contains(&record(7).key)));
}

/// fork-known-4
#[test]
fn a_filter_that_has_just_lost_a_bit_frees_no_coin() {
    assert_ne!(answer(&mut with_a_bit_lost(&record(7)), &record(7)), Answer::Absent, "a spent coin is absent");
}

/// salvage-3
#[test]
fn a_filter_that_is_built_again_passes_the_records_that_are_withdrawn() {
    let disk = SimDisk::new(1);
    let mut engine = filled(&disk);
    settle(&mut engine);
    // With more, the rest of the run would be written again.
    let slots = Slots { first: 0, last: u16::MAX / 9 };
    engine.withdraw(slots);
    engine.checkpoint(Vec::new());
    settle(&mut engine);
    let run = engine.epoch_tables.parts().find(|part| part.epoch_table().is_some()).unwrap().run.summary;
    disk.crash();
    let file = disk.mount().open(&run.id.file_name()).unwrap();
    file.write_at(&[0; 64], run.filter.offset).unwrap();

    let mut engine = Engine::open(disk.mount(), Config::default()).unwrap();
    settle(&mut engine);
    let mut import = engine.begin_pooling(slots, &[], &[]);
    import.pool_chunk(&engine.remains(&[], true).export(slots, crate::Cursor::START, usize::MAX).unwrap()).unwrap();
    import.finish_pooling().unwrap();
    engine.pool(import);
    assert!((0..1000).all(|key| matches!(answer(&mut engine, &record(key)), Answer::Found(_))));
}
