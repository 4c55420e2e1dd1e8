//! Exports, imports and digests.

use crate::model;
use crate::rig::{self, Rig};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochState, Slots, Table};
use tallow_runs::{Chunk, Config, Cursor, Error, Tally};

const LOW: Slots = Slots { first: 0, last: 0x7fff };
const HIGH: Slots = Slots { first: 0x8000, last: 0xffff };

fn source() -> Rig {
    let mut rig = Rig::new(1, Config::tiny());
    (1..=3).for_each(|epoch| rig.fill(epoch, u64::from(epoch) * 50..u64::from(epoch) * 50 + 70));
    rig
}

#[test]
fn an_epoch_archived_at_any_point_of_a_copy_is_not_lost() {
    let mut source = source();
    source.advance(1, EpochState::Archived);
    let before = source.engine.snapshot();
    source.advance(2, EpochState::Archived);
    source.save();
    for switch_at in 0..40 {
        let mut rig = Rig::new(switch_at, Config::tiny());
        let mut import = rig.engine.begin_import(Slots::ALL);
        for _ in 0..switch_at {
            import.cursor().inspect(|cursor| import.add(&before.export(Slots::ALL, *cursor, 500).unwrap()).unwrap());
        }
        rig::copy(&mut import, &source.engine.snapshot(), 500).unwrap();
        rig.engine.adopt(import);
        rig.advance(2, EpochState::Archived);
        rig.model = source.model.clone();
        rig.check(Slots::ALL);
    }
}

#[test]
fn an_import_takes_only_its_next_chunk() {
    let mut source = source();
    let behind = source.engine.snapshot();
    source.advance(1, EpochState::Archived);
    let ahead = source.engine.snapshot();
    let mut rig = Rig::new(2, Config::tiny());
    let mut import = rig.engine.begin_import(LOW);
    let first = ahead.export(LOW, Cursor::START, 300).unwrap();
    import.add(&first).unwrap();
    let next = first.next().unwrap();
    for wrong in [first, ahead.export(HIGH, next, 300).unwrap(), behind.export(LOW, next, 300).unwrap()] {
        assert!(matches!(import.add(&wrong), Err(Error::BadChunk(_))));
        assert_eq!(import.cursor(), Some(next));
    }
    rig::copy(&mut import, &ahead, 300).unwrap();
    drop(import);
    assert_eq!(rig.disk.mount().list().unwrap(), ["manifest"]);
}

#[test]
fn a_mangled_chunk_never_causes_a_panic() {
    let mut source = source();
    source.advance(1, EpochState::Archived);
    let bytes = borsh::to_vec(
        &source.engine.snapshot().export(Slots { first: 0, last: 0xfff }, Cursor::START, 1 << 20).unwrap(),
    )
    .unwrap();
    let mut refused = 0;
    for (at, flip) in (0..bytes.len()).flat_map(|at| [(at, 1), (at, 0x80)]) {
        let mut mangled = bytes.clone();
        mangled[at] ^= flip;
        let Ok(chunk) = borsh::from_slice::<Chunk>(&mangled) else { continue };
        let mut import = Rig::new(0, Config::tiny()).engine.begin_import(Slots { first: 0, last: 0xfff });
        refused += usize::from(import.add(&chunk).is_err());
    }
    assert!(refused > 20);
}

#[test]
fn the_digest_covers_every_field_and_adds_up() {
    let snapshot = source().engine.snapshot();
    let mut halves = snapshot.tally(LOW).unwrap();
    halves.absorb(&snapshot.tally(HIGH).unwrap());
    assert_eq!(halves, snapshot.tally(Slots::ALL).unwrap());

    let mut records = vec![model::record(1, Table::Serials, 5); 7];
    records[1].epoch = 2;
    records[2].key.0[19] ^= 1;
    records[3].spend.as_mut().unwrap().0.0[31] ^= 1;
    records[4].witness = Some([].into());
    records[5].witness = Some([0].into());
    records[6].denomination = records[6].denomination.max(tallow_cashu::Denomination::of(1 << 63).unwrap());
    let digest = |record| {
        let mut rig = Rig::new(0, Config::tiny());
        rig.insert(record);
        rig.engine.snapshot().tally(Slots::ALL).unwrap().digest()
    };
    assert_eq!(records.into_iter().map(digest).collect::<std::collections::BTreeSet<_>>().len(), 7);
}

#[test]
fn slots_that_are_given_up_are_unavailable_and_free_their_disk() {
    let mut rig = source();
    let used = rig.disk.used();
    rig.engine.retain(&[Slots { first: 0, last: 0x3fff }]);
    let key = (0..).map(model::key).find(|key| HIGH.contains(key)).unwrap();
    assert_eq!(rig.lookup(Lookup { key, scope: Scope::AllSerials }), Answer::Unavailable);
    rig.save();
    rig.check(Slots { first: 0, last: 0x3fff });
    assert!(rig.disk.used() < used / 2);
}

#[test]
fn importing_what_is_already_there_does_not_double_the_disk() {
    let mut rig = Rig::new(1, Config { run_bytes: 1 << 20, depth: 12, ..Config::tiny() });
    rig.fill(1, 0..500);
    let used = rig.disk.used();
    for slots in [LOW, HIGH] {
        let mut import = rig.engine.begin_import(slots);
        rig::copy(&mut import, &rig.engine.snapshot(), 5000).unwrap();
        rig.engine.adopt(import);
        rig.save();
    }
    rig.check(Slots::ALL);
    assert!(rig.disk.used() < used * 9 / 8);
}

#[test]
fn imports_keep_the_memory_budget() {
    let mut source = Rig::new(1, Config { memtable_bytes: 1 << 20, ..Config::tiny() });
    source.fill(1, 0..2000);
    let mut rig = Rig::new(2, Config::tiny());
    let quarter = |n: u16| Slots { first: n << 14, last: n << 14 | 0x3fff };
    for mut import in [0, 1, 2, 3].map(|n| rig.engine.begin_import(quarter(n))) {
        rig::copy(&mut import, &source.engine.snapshot(), 5000).unwrap();
        rig.engine.adopt(import);
    }
    assert_eq!(rig.engine.usage().filter_memory, 0);

    rig.config.memory_bytes += rig.engine.usage().index_memory;
    rig.save();
    rig.disk.kill();
    rig.reopen().unwrap();
    rig.settle();
    let loaded = rig.engine.usage().filter_memory;
    let imports = [0, 1, 2, 3].map(|n| rig.engine.begin_import(quarter(n)));
    rig.settle();
    assert!(rig.engine.usage().filter_memory < loaded, "filters make room for those that imports build");
    drop(imports);
}

#[test]
fn no_flush_or_merge_under_way_brings_back_what_is_discarded() {
    for seed in 0..200 {
        let mut rig = Rig::new(seed, Config::tiny());
        for n in 0..60 + seed {
            rig.insert(model::record(1, Table::Serials, n));
            if n % 10 == 0 && !rig.engine.is_backlogged() {
                rig.engine.checkpoint(Vec::new());
            }
            rig.step().unwrap();
        }
        rig.engine.discard(LOW);
        assert_eq!(rig.engine.discarding(), LOW.into());
        rig.save();
        assert!(rig.engine.discarding().is_empty());
        rig.disk.crash();
        rig.reopen().unwrap();
        assert_eq!(rig.engine.snapshot().tally(LOW).unwrap(), Tally::default());
        rig.check(HIGH);
    }
}

/// Leaves flushes and merges under way, of an epoch that the locator covers.
pub fn busy(seed: u64) -> Rig {
    let mut rig = Rig::new(seed, Config::tiny());
    for n in 0..60 + seed {
        if n == 40 {
            rig.advance(1, EpochState::Retired);
        }
        rig.insert(model::record(1, Table::Serials, n));
        if n % 10 == 0 && !rig.engine.is_backlogged() {
            rig.engine.checkpoint(Vec::new());
        }
        rig.step().unwrap();
    }
    rig
}

#[test]
fn an_import_replaces_withdrawn_records_and_frees_their_files() {
    let (mut rig, source) = (busy(100), busy(20));
    rig.engine.withdraw(Slots::ALL);
    rig.save();
    let mut import = rig.engine.begin_import(Slots::ALL);
    rig::copy(&mut import, &source.engine.snapshot(), 1000).unwrap();
    rig.engine.adopt(import);
    rig.save();
    assert!(rig.engine.withdrawn().is_empty());
    rig.model = source.model;
    rig.check(Slots::ALL);
    assert_eq!(rig.engine.usage().records, 80);
}

/// store-5
#[test]
fn runs_that_lie_side_by_side_are_joined() {
    let (source, mut rig) = (source(), Rig::new(1, Config { open_threads: 1, ..Config::default() }));
    let [third, fourth] = [0x8000..=0xbfff, 0xc000..=0xffff].map(|it| Slots { first: *it.start(), last: *it.end() });
    rig.engine.retain(&[LOW, fourth]);
    for first in (0..=u16::MAX).step_by(0x1000).filter(|first| !(third.first..=third.last).contains(first)) {
        let mut import = rig.engine.begin_import(Slots { first, last: first + 0xfff });
        rig::copy(&mut import, &source.engine.snapshot(), 1000).unwrap();
        rig.engine.adopt(import);
    }
    rig.save();
    assert_eq!(
        rig.engine.usage().runs,
        3 * 2 * 2,
        "one for each epoch table, on each side of the slots that are not held"
    );
    rig.model = source.model;
    [LOW, fourth].into_iter().for_each(|slots| rig.check(slots));
}
