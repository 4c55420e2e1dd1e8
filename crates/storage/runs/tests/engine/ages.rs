//! The engine knows which runs hold the records of some entries.

use crate::model;
use crate::rig::Rig;
use std::collections::BTreeSet;
use tallow_protocol::{Key, Position, Positions, Slots, Table};
use tallow_runs::{Config, Cursor};

fn key(position: Position) -> Key {
    model::record(1, Table::Serials, position).key
}

/// An engine in which each of 1,000 entries has written one record, and which has been opened again since.
fn after_a_log(fences: &[Position]) -> Rig {
    let mut rig = Rig::new(1, Config::tiny());
    rig.engine.set_fences(fences.into());
    for position in 1..=1000 {
        rig.engine.reach(position);
        rig.engine.insert_all(&[model::record(1, Table::Serials, position)].into_iter().collect(), position, |_| {});
        if position % 5 == 0 {
            rig.save();
        }
    }
    rig.disk.crash();
    rig.reopen().unwrap();
    rig
}

fn keys(rig: &Rig, first: Position, last: Position) -> BTreeSet<Key> {
    let chunk = rig.engine.snapshot_of(Positions { first, last }).export(Slots::ALL, Cursor::START, usize::MAX);
    chunk.unwrap().records().map(|record| record.key).collect()
}

#[test]
fn a_snapshot_of_some_entries_has_all_that_they_wrote() {
    let rig = after_a_log(&[]);
    for position in (1..=1000).step_by(37) {
        assert!(keys(&rig, position, position).contains(&key(position)));
    }
}

#[test]
fn between_fences_it_has_no_more_than_the_flushes_that_they_cut() {
    let rig = after_a_log(&[400, 703]);
    assert_eq!(keys(&rig, 401, 703), (401..=705).map(key).collect());
}
