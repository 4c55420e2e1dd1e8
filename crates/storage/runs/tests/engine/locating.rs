//! A query by serial alone costs the same however many epochs are live.

use crate::model;
use crate::rig::Rig;
use std::collections::BTreeSet;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochState, Record, Slots, Table, fixture};
use tallow_runs::Config;

const SERIALS: u64 = 200;
const LATE_ROUNDS: u64 = 3;
/// Six runs of the locator, the four of the issuing epoch, and for a spent coin the four of its own.
const COST_MAX: f64 = 6.0 + 4.0 + 4.0 / 2.0;

fn serial(epoch: u32, n: u64) -> Record {
    let key = fixture::key(u64::from(epoch) << 32 | n);
    Record { key, witness: None, ..model::record(epoch, Table::Serials, n) }
}

/// All the epochs but the last are retired, and have had more of their coins spent since.
fn bank(epochs: u32) -> Rig {
    bank_with(epochs, Config { unlocated_depth: 0, ..config() })
}

fn config() -> Config {
    Config { memtable_bytes: 200_000, open_threads: 1, ..Config::default() }
}

fn bank_with(epochs: u32, config: Config) -> Rig {
    let mut rig = Rig::new(1, config);
    for epoch in 1..=epochs {
        rig.advance(epoch - 1, EpochState::Retired);
        (LATE_ROUNDS..SERIALS).for_each(|n| rig.insert(serial(epoch, n)));
        rig.save();
    }
    for n in 0..LATE_ROUNDS {
        (1..=epochs).for_each(|epoch| rig.insert(serial(epoch, n)));
        rig.save();
    }
    rig
}

/// How many runs are considered, and how many blocks are read, for each query. Half are for spent coins.
fn cost(rig: &mut Rig, epochs: u32) -> [f64; 2] {
    let counts = |rig: &Rig| ["runs_considered", "runs_block_reads"].map(|name| rig.metric(name));
    let before = counts(rig);
    for n in 0..2 * SERIALS {
        let record = serial(1 + n as u32 % epochs, n);
        let answer = rig.lookup(Lookup { key: record.key, scope: Scope::AllSerials });
        assert_eq!(answer, if n < SERIALS { Answer::Found(record.into()) } else { Answer::Absent });
    }
    [0, 1].map(|index| (counts(rig)[index] - before[index]) / (2 * SERIALS) as f64)
}

#[test]
fn status_costs_no_more_with_more_epochs() {
    for epochs in [4, 32, 256] {
        let mut rig = bank(epochs);
        let [runs, reads] = cost(&mut rig, epochs);
        assert!(runs <= COST_MAX && reads < 1.1, "{runs} runs and {reads} reads, with {epochs} epochs");
        rig.config.memory_bytes = 0;
        rig.reopen().unwrap();
        rig.settle();
        let [runs, reads] = cost(&mut rig, epochs);
        assert!(
            runs <= COST_MAX && reads <= COST_MAX,
            "{runs} runs and {reads} reads, with {epochs} epochs and no filters"
        );
    }
}

#[test]
fn a_store_builds_a_locator_only_once_its_filters_are_too_many_or_do_not_fit() {
    let mut rig = bank_with(8, config());
    assert_eq!(rig.engine.usage().locator_disk, 0);
    assert!(cost(&mut rig, 8)[1] < 0.55, "a spent coin costs one read, and an unspent one none");
    rig.config.memory_bytes = 0;
    rig.reopen().unwrap();
    rig.settle();
    assert!(rig.engine.usage().locator_disk > 0 && cost(&mut rig, 8)[1] <= COST_MAX);

    let [runs, reads] = cost(&mut bank_with(256, config()), 256);
    assert!(runs <= 32.0 + 4.0 + COST_MAX && reads < 1.1, "{runs} runs and {reads} reads");
}

#[test]
fn payments_in_an_issuing_epoch_write_nothing_for_the_locator() {
    let mut rig = Rig::new(2, Config::tiny());
    rig.fill(1, 0..300);
    assert_eq!(rig.engine.usage().locator_disk, 0);
}

#[test]
fn the_newest_epoch_answers_for_a_secret_that_was_used_in_several() {
    let mut rig = Rig::new(3, Config::tiny());
    (1..=5).for_each(|epoch| rig.fill(epoch, u64::from(epoch) * 10..u64::from(epoch) * 10 + 35));
    // Epoch 3 goes on issuing, between epochs that the locator covers.
    for (epoch, state) in [(1, EpochState::Archived), (2, EpochState::Retired), (4, EpochState::Expired)] {
        rig.advance(epoch, state);
        rig.save();
        rig.check(Slots::ALL);
    }
    (0..90).for_each(|n| rig.insert(model::record(2, Table::Serials, n)));
    rig.check(Slots::ALL);
    rig.save();
    rig.check(Slots::ALL);
}

#[test]
fn a_lost_locator_is_built_again_without_a_peer() {
    let mut rig = bank(32);
    let names = |rig: &Rig| BTreeSet::from_iter(rig.disk.mount().list().unwrap());
    let mut rebuilt = 0;
    for name in names(&rig).iter().filter(|name| name.ends_with(".run")) {
        let mut copy = Rig::on(rig.disk.copy(), 0, rig.config, rig.model.clone());
        copy.disk.mount().remove(name).unwrap();
        copy.reopen().unwrap();
        if copy.engine.damaged().is_empty() {
            assert!(cost(&mut copy, 32)[0] > 30.0, "every epoch is searched meanwhile");
            copy.settle();
            assert!(cost(&mut copy, 32)[0] <= COST_MAX);
            rebuilt += 1;
        }
    }
    assert!(rebuilt > 0);

    // A restart does not build it again.
    let before = names(&rig);
    rig.reopen().unwrap();
    rig.settle();
    assert_eq!(names(&rig), before);
}

#[test]
fn archiving_gives_back_the_locators_disk() {
    let mut rig = bank(32);
    let before = rig.engine.usage().locator_disk;
    (1..=24).for_each(|epoch| rig.advance(epoch, EpochState::Archived));
    rig.save();
    assert!(rig.engine.usage().locator_disk < before * 2 / 3);
    (25..=32).for_each(|epoch| rig.advance(epoch, EpochState::Archived));
    rig.save();
    assert_eq!(rig.engine.usage().locator_disk, 0);
}
