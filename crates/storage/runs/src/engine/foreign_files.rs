//! store-1: a run of another replica, in the place of one of ours, is damage and never an "absent".

use super::{Engine, Probe};
use crate::Config;
use crate::folder::Folder;
use crate::format::RunId;
use crate::rows::Place;
use std::sync::Arc;
use tallow_disk::SimDisk;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochState, Job, Kind, Record, fixture};

const STATES: [EpochState; 3] = [EpochState::Issuing, EpochState::Expired, EpochState::Archived];

/// In order of key, so that a run without the last has the same index as one with it.
fn records() -> Vec<Record> {
    let mut records: Vec<_> =
        fixture::claim((0..20).map(|n| fixture::write(Kind::Coin, 1, n, 8))).into_records().collect();
    records.sort_by_key(|record| record.key);
    records
}

fn settle(engine: &mut Engine) {
    while let Some(task) = engine.next_task() {
        engine.finish(task.run()).unwrap();
    }
}

/// The disk of a store with these records, and the name of the run that holds them.
///
/// Without a jump it numbers its runs as releases up to 0.3.0 did.
fn replica(records: &[Record], state: EpochState, jump: Option<u32>) -> (SimDisk, String) {
    let disk = SimDisk::new(1);
    let mut engine =
        Engine::open(disk.mount(), Config { number_jump: jump.unwrap_or(0), ..Config::default() }).unwrap();
    if jump.is_none() {
        engine.folder = Arc::new(Folder::new(disk.mount(), RunId(0)));
    }
    records.iter().for_each(|record| engine.insert(record.clone()));
    engine.set_stages([(1, state)]);
    engine.checkpoint(Vec::new());
    settle(&mut engine);
    let part = engine.epoch_tables.parts().find(|part| part.run.summary.place != Place::Locator).unwrap();
    (disk, part.run.id().file_name())
}

/// Writes over our run in place.
fn overwrite((ours, name): &(SimDisk, String), (theirs, their_name): &(SimDisk, String)) {
    let bytes = theirs.mount().open(their_name).unwrap().read_all().unwrap();
    ours.mount().open(name).unwrap().write_at(&bytes, 0).unwrap();
}

fn look_up(engine: &mut Engine, record: &Record) -> Answer {
    match engine.lookup(&Lookup { key: record.key, scope: Scope::EpochTable(record.epoch_table()) }) {
        Probe::Ready(answer) => answer,
        Probe::Cold(read) => engine.finish_read(read.run()),
    }
}

#[test]
fn a_replicas_run_that_lacks_the_last_record_is_damage_from_the_first_look_up() {
    let records = records();
    for (state, jumps) in STATES.into_iter().flat_map(|state| [(state, [None; 2]), (state, [Some(5), Some(6)])]) {
        let ours = replica(&records, state, jumps[0]);
        overwrite(&ours, &replica(&records[..19], state, jumps[1]));
        ours.0.set_cached_percent(100);
        // Without memory it loads no filter.
        for memory_bytes in [0, 1 << 30] {
            let open = || Engine::open(ours.0.mount(), Config { memory_bytes, ..Config::default() }).unwrap();
            let mut engine = open();
            assert_eq!(look_up(&mut engine, &records[19]), Answer::Unavailable, "{state:?}, {jumps:?}");
            assert!(!engine.damaged().is_empty());
            assert!(open().snapshot().tally(tallow_protocol::Slots::ALL).is_err(), "no peer may copy it");
        }
    }
}

#[test]
fn an_old_run_with_as_many_rows_but_another_key_is_damage() {
    let records = records();
    let ours = replica(&records[..19], EpochState::Expired, None);
    overwrite(&ours, &replica(&[&records[..18], &records[19..]].concat(), EpochState::Expired, None));
    let mut engine = Engine::open(ours.0.mount(), Config::default()).unwrap();
    assert_eq!(look_up(&mut engine, &records[18]), Answer::Unavailable);
}

#[test]
fn the_scrub_finds_an_old_run_that_was_overwritten_under_a_running_store() {
    let records = records();
    for state in STATES {
        let ours = replica(&records, state, None);
        let mut engine = Engine::open(ours.0.mount(), Config::default()).unwrap();
        assert!(matches!(look_up(&mut engine, &records[19]), Answer::Found(_) | Answer::Tombstone));
        settle(&mut engine);
        overwrite(&ours, &replica(&records[..19], state, None));
        for _ in 0..engine.usage().runs {
            engine.scrub();
            settle(&mut engine);
        }
        assert!(!engine.damaged().is_empty(), "{state:?}");
    }
}

#[test]
fn a_run_of_our_own_needs_no_peer_when_only_its_filter_is_damaged() {
    let records = records();
    for jump in [None, Some(5)] {
        let (disk, name) = replica(&records, EpochState::Issuing, jump);
        disk.flip(&name, disk.mount().open(&name).unwrap().size().unwrap() * 8 - 1);
        let mut engine = Engine::open(disk.mount(), Config::default()).unwrap();
        assert!(records.iter().all(|record| matches!(look_up(&mut engine, record), Answer::Found(_))));
        assert_eq!(engine.damaged(), []);
    }
}
