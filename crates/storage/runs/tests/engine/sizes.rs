//! What things cost in disk, memory and reads.

use crate::model;
use crate::rig::Rig;
use std::ops::Range;
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{EpochState, EpochTable, Job, Pool, Record, Slots, Table, fixture};
use tallow_runs::{Config, Cursor};

fn config() -> Config {
    Config { memtable_bytes: 200_000, run_bytes: 400_000, memory_bytes: 1 << 30, ..Config::default() }
}

/// One-coin payments, which the model is not told of.
fn pay(rig: &mut Rig, epoch: u32, payments: Range<u64>) {
    for n in payments {
        for table in [Table::Serials, Table::Outputs] {
            rig.engine.insert(Record { key: fixture::key(n), witness: None, ..model::record(epoch, table, n) });
        }
        if rig.engine.wants_checkpoint() {
            rig.save();
        }
    }
    rig.save();
}

/// How many blocks are read to find that one key is absent.
fn reads(rig: &mut Rig, scope: Scope) -> f64 {
    let count = |rig: &Rig| rig.metric("runs_block_reads");
    let before = count(rig);
    (0..2000).for_each(|n| _ = rig.lookup(Lookup { key: fixture::key(1 << 40 | n), scope }));
    (count(rig) - before) / 2000.0
}

fn serials(epoch: u32) -> Scope {
    Scope::EpochTable(EpochTable { epoch, table: Table::Serials })
}

#[test]
fn a_payment_is_small_and_its_tombstone_smaller() {
    let mut rig = Rig::new(1, config());
    pay(&mut rig, 1, 0..60_000);
    let usage = rig.engine.usage();
    assert!(rig.disk.used() < 60_000 * 90, "{usage:?}");
    assert!(usage.filtered_records == usage.records && usage.filter_memory + usage.index_memory < 120_000 * 5 / 2);
    assert!(reads(&mut rig, serials(1)) < 0.05);
    rig.advance(1, EpochState::Archived);
    rig.save();
    // So few tombstones share fewer leading bits than a real store's.
    assert!(rig.disk.used() < 60_000 * 23 / 2, "{:?}", rig.engine.usage());
}

#[test]
fn tombstones_of_many_epochs_take_three_reads() {
    let mut rig = Rig::new(2, Config { run_bytes: 100_000, memory_bytes: 0, ..config() });
    for epoch in 1..=60 {
        pay(&mut rig, epoch, u64::from(epoch) * 500..u64::from(epoch + 1) * 500);
        rig.advance(epoch, EpochState::Archived);
        rig.save();
        assert!(reads(&mut rig, Scope::AllSerials) <= 3.0);
    }
}

#[test]
fn spare_memory_filters_all_tombstones_and_they_give_it_back_first() {
    let mut rig = Rig::new(2, config());
    rig.fill(1, 0..1500);
    rig.fill(2, 1500..3000);
    rig.advance(1, EpochState::Archived);
    rig.save();
    let usage = rig.engine.usage();
    assert!(reads(&mut rig, Scope::AllSerials) < 0.05);
    rig.check(Slots::ALL);
    let is_short = |memory_bytes| {
        rig.config.memory_bytes = memory_bytes;
        rig.reopen().unwrap();
        rig.settle();
        rig.engine.usage().filter_memory < usage.filter_memory
    };
    assert!((1_800_000..2_000_000).rev().step_by(1000).any(is_short));
    assert_eq!(rig.engine.usage().filtered_records, usage.records);
    assert!((0.9..1.05).contains(&reads(&mut rig, Scope::AllSerials)));
}

#[test]
fn filters_go_first_from_expired_epochs_then_from_the_oldest_retired() {
    let mut rig = Rig::new(3, config());
    (1..=4).for_each(|epoch| pay(&mut rig, epoch, 0..10_000));
    rig.advance(1, EpochState::Retired);
    rig.advance(2, EpochState::Retired);
    rig.advance(3, EpochState::Expired);
    rig.save();
    let mut lost = Vec::new();
    for memory_bytes in (1_800_000..2_100_000).rev().step_by(5000) {
        rig.config.memory_bytes = memory_bytes;
        rig.reopen().unwrap();
        rig.settle();
        let usage = rig.engine.usage();
        assert!(usage.filter_memory + usage.index_memory + 3 * rig.config.memtable_bytes as u64 <= memory_bytes);
        for epoch in 1..=4 {
            if !lost.contains(&epoch) && reads(&mut rig, serials(epoch)) > 0.9 {
                lost.push(epoch);
            }
        }
    }
    assert_eq!(lost, [3, 1, 2, 4]);
    assert!(reads(&mut rig, serials(3)) <= 1.0, "a closed epoch table is one run deep");
}

/// scan-4
#[test]
fn a_search_of_a_retired_epoch_for_unsigned_outputs_seldom_reads_the_disk() {
    let mut rig = Rig::new(9, config());
    pay(&mut rig, 1, 0..10_000);
    rig.advance(1, EpochState::Retired);
    rig.save();
    let reads = reads(&mut rig, Scope::EpochTable(EpochTable { epoch: 1, table: Table::Outputs }));
    assert!(reads < 0.05, "{reads} reads for each");
}

#[test]
fn small_runs_keep_their_filters_when_even_an_issuing_epochs_do_not_fit() {
    let mut rig = Rig::new(8, config());
    [0..18_000, 18_000..18_100, 18_100..18_200].into_iter().for_each(|payments| pay(&mut rig, 1, payments));
    let mut budgets_tried = 0;
    for memory_bytes in (1_900_000..2_000_000).step_by(2000) {
        rig.config.memory_bytes = memory_bytes;
        rig.reopen().unwrap();
        // Each epoch table has one large run in any slot, and the filters of all the others take under 8,000 bytes.
        if (8000..70_000).contains(&rig.engine.usage().filter_memory) {
            let reads = reads(&mut rig, serials(1));
            assert!(reads < 1.05, "{reads} reads with {:?}", rig.engine.usage());
            budgets_tried += 1;
        }
    }
    assert!(budgets_tried > 20);
}

#[test]
fn an_engine_whose_tasks_do_not_run_is_backlogged() {
    let mut rig = Rig::new(4, Config::tiny());
    let inserted = (0..1000).find(|n| {
        rig.insert(model::record(1, Table::Outputs, *n));
        if rig.engine.wants_checkpoint() {
            rig.engine.checkpoint(Vec::new());
        }
        rig.engine.is_backlogged()
    });
    assert!(inserted.is_some_and(|inserted| inserted < 100));
    rig.settle();
}

#[test]
fn payments_go_on_while_work_of_low_priority_starves() {
    let mut rig = Rig::new(7, Config::tiny());
    let mut starved = Vec::new();
    for n in 0..1000 {
        rig.insert(model::record(1, Table::Outputs, n));
        if rig.engine.wants_checkpoint() {
            rig.engine.checkpoint(Vec::new());
        }
        while let Some(task) = rig.engine.next_task() {
            match task.pool() {
                Pool::Background => starved.push(task),
                _ => rig.engine.finish(task.run()).unwrap(),
            }
        }
        assert!(!rig.engine.is_backlogged(), "after {n} records, with {} tasks starved", starved.len());
    }
    rig.check(Slots::ALL);
}

/// Each narrow part used to weigh a whole page, which made the next merge narrower still. A thousand flushes then left
/// thousands of files, and each flush took dozens of merges.
#[test]
fn merges_leave_no_slivers_whatever_the_page_size() {
    for (page_bytes, steps_between_flushes) in [(64, 4), (64, 1000), (4096, 4), (4096, 1000)] {
        let config = Config { page_bytes, ..Config::tiny() };
        let mut rig = Rig::new(5, config);
        let (flushes, rows_per_flush, mut steps) = (512, 6, 0);
        for n in 1..=flushes * rows_per_flush {
            rig.insert(Record { key: fixture::key(n), witness: None, ..model::record(1, Table::Serials, n) });
            if n % rows_per_flush == 0 {
                rig.engine.checkpoint(Vec::new());
                let enough = steps + steps_between_flushes;
                while (steps < enough || rig.engine.is_backlogged()) && rig.step().unwrap() {
                    steps += 1;
                }
                let (files, full_files) = (rig.engine.usage().runs, n * 54 / config.run_bytes);
                assert!(files <= 3 * full_files + 20, "{files} files for {n} rows, with pages of {page_bytes}");
            }
        }
        // A plan takes two steps, and touches no file.
        let steps = steps - 2 * rig.metric("runs_plans") as u64;
        assert!(steps <= 20 * flushes, "{steps} steps, with pages of {page_bytes}");
        rig.check(Slots::ALL);
    }
}

/// A chunk that opened every run ahead of it would make a copy or a recount cost the square of the store's size.
#[test]
fn a_chunk_reads_only_the_runs_that_it_reaches() {
    let mut rig = Rig::new(6, Config::tiny());
    pay(&mut rig, 1, 0..2000);
    rig.advance(1, EpochState::Expired);
    rig.save();
    let (snapshot, mut files) = (rig.engine.snapshot(), rig.disk.mount().list().unwrap());
    files.retain(|name| name.ends_with(".run"));
    let is_read = |name: &&String| {
        rig.disk.flip(name, 0);
        let met_damage = snapshot.export(Slots::ALL, Cursor::START, 100).is_err();
        rig.disk.flip(name, 0);
        met_damage
    };
    assert!(files.len() > 40);
    assert_eq!(files.iter().filter(is_read).count(), 1);
}
