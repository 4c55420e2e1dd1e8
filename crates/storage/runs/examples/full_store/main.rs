//! Measures the engine with hundreds of millions of records, on a real disk.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs on the real machine")]

mod driver;
mod gauges;
mod payments;
mod prefill;
mod status;
mod uncached;

use anyhow::{Context, ensure};
use clap::Parser;
use driver::Driver;
use gauges::{Meter, SyncProbe};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use tallow_disk::OsDisk;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochState, Slots};
use tallow_runs::{Config, Engine};
use uncached::Uncached;

/// The allocator that a store runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Fills an empty folder as fast as it can, through the same look-ups and inserts as a bank's payments.
    Fill {
        folder: PathBuf,
        #[command(flatten)]
        shape: Shape,
    },
    /// Measures a filled folder with nothing in the page cache. It adds some payments to it.
    Measure {
        folder: PathBuf,
        /// How long to run at a steady rate.
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// That rate, in payments a second.
        #[arg(long, default_value_t = 50_000)]
        rate: u64,
    },
    /// Measures status queries by serial alone against many live epochs, from the page cache.
    Status(status::Options),
    /// Adds made-up payments to stores that were stopped while their bank was idle. It will never pass an audit again.
    Prefill(prefill::Options),
}

/// What a filled folder holds. It is saved as the note of each checkpoint.
#[derive(Clone, Copy, clap::Args, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Shape {
    /// How many epochs are archived.
    #[arg(long, default_value_t = 100)]
    archived: u32,
    /// The payments in each.
    #[arg(long, default_value_t = 1_000_000)]
    archived_payments: u64,
    /// How many epochs follow them. The last is issuing, and the rest are retired.
    #[arg(long, default_value_t = 13)]
    live: u32,
    /// The payments in each.
    #[arg(long, default_value_t = 20_000_000)]
    live_payments: u64,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Fill { folder, shape } => fill(&folder, shape),
        Command::Measure { folder, seconds, rate } => measure(&folder, seconds, rate),
        Command::Status(options) => status::measure(options),
        Command::Prefill(options) => prefill::prefill(options),
    }
}

fn fill(folder: &Path, shape: Shape) -> anyhow::Result<()> {
    let engine = Engine::open(Arc::new(OsDisk::new(folder)?), Config::default())?;
    ensure!(engine.note().is_none(), "the folder is not empty");
    let mut driver = Driver::new(engine, borsh::to_vec(&shape)?);
    let mut meter = Meter::start(&driver.engine);
    for epoch in 1..=shape.archived {
        driver.pay(epoch, 0..shape.archived_payments, None)?;
        driver.advance(epoch, EpochState::Archived);
    }
    driver.settle()?;
    meter.print("fill and archive", 2 * u64::from(shape.archived) * shape.archived_payments, &driver.engine);
    let last = shape.archived + shape.live;
    for epoch in shape.archived + 1..=last {
        let turns = driver.pay(epoch, 0..shape.live_payments, None)?;
        if epoch < last {
            driver.advance(epoch, EpochState::Retired);
        }
        driver.settle()?;
        meter.print(&format!("fill epoch {epoch}, turns {turns}"), 2 * shape.live_payments, &driver.engine);
    }
    gauges::print_usage(&driver.engine)
}

fn measure(folder: &Path, seconds: u64, rate: u64) -> anyhow::Result<()> {
    let disk = Arc::new(Uncached::new(OsDisk::new(folder)?)?);
    let started = Instant::now();
    let engine = Engine::open(disk, Config::default())?;
    let opened = started.elapsed();
    let note = engine.note().context("the folder has not been filled")?.to_vec();
    let shape: Shape = borsh::from_slice(&note)?;
    let mut driver = Driver::new(engine, note);
    driver.settle()?;
    println!("restart: open in {opened:.2?}, every filter loaded after {:.2?}", started.elapsed());
    gauges::print_usage(&driver.engine)?;
    measure_lookups(&mut driver, shape)?;
    measure_payments(&mut driver, folder, shape, seconds, rate)?;
    measure_copy(&driver.engine, folder)
}

fn measure_lookups(driver: &mut Driver, shape: Shape) -> anyhow::Result<()> {
    let mut meter = Meter::start(&driver.engine);
    let mut time = |name: &str, count: u64, case: &dyn Fn(u64) -> (Lookup, Answer)| {
        for (lookup, expected) in (0..count).map(case) {
            driver.look_up(lookup, expected)?;
        }
        driver.await_reads()?;
        meter.print(name, count, &driver.engine);
        anyhow::Ok(())
    };
    let live = |n: u64| shape.archived + 1 + (n % u64::from(shape.live)) as u32;
    let anywhere = |key| Lookup { key, scope: Scope::AllSerials };
    time("swap, inputs from every live epoch", 4_000_000, &|n| {
        let record = match n % 2 {
            0 => payments::serial(live(n / 2), u64::MAX - n),
            _ => payments::output(shape.archived + shape.live, u64::MAX - n),
        };
        (payments::lookup(&record), Answer::Absent)
    })?;
    time("status by Y, unspent", 50_000, &|n| (anywhere(payments::serial(0, n).key), Answer::Absent))?;
    time("status by Y, spent", 50_000, &|n| {
        let record = payments::serial(live(n), n % shape.live_payments);
        (anywhere(record.key), Answer::Found(record.into()))
    })?;
    time("status by Y, archived", if shape.archived == 0 { 0 } else { 50_000 }, &|n| {
        let record = payments::serial(1 + (n % u64::from(shape.archived)) as u32, n % shape.archived_payments);
        (anywhere(record.key), Answer::Tombstone)
    })
}

/// Runs at a steady rate, beside a thread that syncs small writes to the same disk as a log would.
fn measure_payments(driver: &mut Driver, folder: &Path, shape: Shape, seconds: u64, rate: u64) -> anyhow::Result<()> {
    let probe = SyncProbe::start(folder)?;
    std::thread::sleep(std::time::Duration::from_secs(seconds / 4));
    println!("log syncs while idle: {}", probe.stop()?);
    let probe = SyncProbe::start(folder)?;
    let mut meter = Meter::start(&driver.engine);
    // Each measurement takes up payments that no earlier one has.
    let first = driver.engine.usage().records;
    let turns = driver.pay(shape.archived + shape.live, first..first + seconds * rate, Some(rate))?;
    driver.settle()?;
    meter.print(&format!("{rate} payments a second, turns {turns}"), 2 * seconds * rate, &driver.engine);
    println!("log syncs meanwhile: {}", probe.stop()?);
    gauges::print_usage(&driver.engine)
}

/// Recounts a sixteenth of the slots, then copies it to an empty engine.
fn measure_copy(engine: &Engine, folder: &Path) -> anyhow::Result<()> {
    let (snapshot, slots) = (engine.snapshot(), Slots { first: 0x1000, last: 0x1fff });
    let mut meter = Meter::start(engine);
    let tally = snapshot.tally(slots)?;
    let rows = tally.rows();
    meter.print("recount", rows, engine);
    let folder = folder.join("copy");
    let mut copy = Engine::open(Arc::new(OsDisk::new(&folder)?), Config::default())?;
    let mut import = copy.begin_import(slots);
    while let Some(cursor) = import.cursor() {
        import.add(&borsh::from_slice(&borsh::to_vec(&snapshot.export(slots, cursor, 4 << 20)?)?)?)?;
    }
    copy.adopt(import);
    meter.print("export and import on one thread", rows, engine);
    ensure!(copy.snapshot().tally(slots)? == tally, "the copy differs");
    Ok(fs::remove_dir_all(folder)?)
}
