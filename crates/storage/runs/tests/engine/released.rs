//! Files that an earlier release wrote must go on opening, with the same answers and the same digest.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]

use crate::model::{self, Model};
use crate::rig::Rig;
use std::fs;
use tallow_disk::SimDisk;
use tallow_protocol::{EpochState, Record, Slots, Table};
use tallow_runs::Config;

/// What the folder was given: 40 payments in each of three epochs, the first of them since archived.
fn contents() -> Model {
    let keys = (1..=3).flat_map(|epoch| (0..40).map(move |n| (epoch, u64::from(epoch) * 30 + n)));
    let records =
        keys.flat_map(|(epoch, n)| [Table::Serials, Table::Outputs].map(|table| model::record(epoch, table, n)));
    let untagged = |it: Record| Record { witness: it.witness.filter(|_| it.spend.is_some()), ..it };
    let records = records.map(untagged).map(|record| ((record.key, record.epoch_table()), record)).collect();
    Model { records, stages: [(1, EpochState::Archived), (2, EpochState::Expired)].into() }
}

/// The folder, and the names of its files.
fn format_1(seed: u64) -> (SimDisk, Vec<String>) {
    let disk = SimDisk::new(seed);
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1")).unwrap().map(Result::unwrap) {
        disk.mount().replace(file.file_name().to_str().unwrap(), &fs::read(file.path()).unwrap()).unwrap();
    }
    let files = disk.mount().list().unwrap();
    (disk, files)
}

#[test]
fn format_1_opens() {
    let mut rig = Rig::on(format_1(1).0, 1, Config { unlocated_depth: 0, ..Config::default() }, contents());
    // The second time it has a locator, and a manifest of the present version.
    for has_locator in [false, true] {
        assert_eq!(rig.engine.usage().locator_disk > 0, has_locator);
        rig.check(Slots::ALL);
        assert_eq!(rig.engine.snapshot().tally(Slots::ALL).unwrap().digest(), 0xdc454b003318b1bc9980e9df88dc954c);
        rig.settle();
        rig.disk.crash();
        rig.reopen().unwrap();
    }
}

#[test]
fn old_runs_are_rewritten_beside_new_records_wherever_the_power_fails() {
    for steps in 0..150 {
        let (disk, old_files) = format_1(steps);
        let mut rig = Rig::on(disk, steps, Config::tiny(), contents());
        let before = rig.model.clone();
        (200..230).for_each(|n| rig.insert(model::record(3, Table::Serials, n)));
        rig.engine.checkpoint(b"new".to_vec());
        (0..steps).for_each(|_| _ = rig.step().unwrap());
        rig.check(Slots::ALL);
        rig.disk.crash();
        rig.reopen().unwrap();
        if rig.engine.note() != Some(b"new") {
            rig.model = before;
        }
        rig.check(Slots::ALL);
        rig.settle();
        rig.check(Slots::ALL);
        let files = rig.disk.mount().list().unwrap();
        assert!(files.iter().all(|name| name == "manifest" || !old_files.contains(name)), "{files:?}");
    }
}
