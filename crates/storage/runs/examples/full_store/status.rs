//! Measures how the cost of a status query by serial alone depends on the number of live epochs.

use crate::driver::Driver;
use crate::gauges::{self, Meter};
use crate::payments;
use anyhow::ensure;
use std::path::PathBuf;
use std::sync::Arc;
use tallow_disk::OsDisk;
use tallow_protocol::EpochState;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_runs::{Config, Engine};

const QUERIES: u64 = 20_000;
const READ_KEYS: u64 = 25;
/// A retired epoch's coins are spent in this many rounds, each of which leaves a small run on its epoch table.
const LATE_ROUNDS: u64 = 11;

#[derive(clap::Args)]
pub struct Options {
    /// An empty folder, which is removed at the end.
    folder: PathBuf,
    /// How many epochs there are. The last is issuing, and the rest are retired.
    #[arg(long)]
    epochs: u32,
    /// The payments in each while it issues. A tenth as many of its coins are spent later.
    #[arg(long, default_value_t = 200_000)]
    payments: u64,
}

pub fn measure(Options { folder, epochs, payments }: Options) -> anyhow::Result<()> {
    let open = |config| anyhow::Ok(Driver::new(Engine::open(Arc::new(OsDisk::new(&folder)?), config)?, Vec::new()));
    let mut driver = open(Config::default())?;
    ensure!(driver.engine.note().is_none(), "the folder is not empty");
    let mut meter = Meter::start(&driver.engine);
    for epoch in 1..=epochs {
        driver.advance(epoch - 1, EpochState::Retired);
        driver.pay(epoch, 0..payments, None)?;
        driver.settle()?;
    }
    meter.print("payments, and retiring their epochs", 2 * u64::from(epochs) * payments, &driver.engine);
    let late = payments / 10 / LATE_ROUNDS;
    for first in (0..LATE_ROUNDS).map(|round| payments + round * late) {
        for epoch in 1..epochs {
            (first..first + late).for_each(|n| driver.engine.insert(payments::serial(epoch, n)));
        }
        driver.settle()?;
    }
    meter.print("serials of retired epochs", u64::from(epochs - 1) * late * LATE_ROUNDS, &driver.engine);
    gauges::print_usage(&driver.engine)?;
    drop(driver);

    for (filters, memory_bytes) in [("with filters", Config::default().memory_bytes), ("without filters", 0)] {
        let mut driver = open(Config { memory_bytes, ..Config::default() })?;
        driver.settle()?;
        let mut meter = Meter::start(&driver.engine);
        let unspent = |n| Lookup { key: payments::serial(0, n).key, scope: Scope::AllSerials };
        (0..QUERIES)
            .try_for_each(|read| driver.find_absent((0..READ_KEYS).map(|n| unspent(read * READ_KEYS + n)).collect()))?;
        driver.await_reads()?;
        meter.print(
            &format!("status by Y, unspent, {READ_KEYS} at a time, {filters}"),
            QUERIES * READ_KEYS,
            &driver.engine,
        );
        for (state, first) in [("unspent", u64::MAX - QUERIES), ("spent", 0)] {
            for n in first..first + QUERIES {
                let record = payments::serial(1 + (n % u64::from(epochs)) as u32, n);
                let lookup = Lookup { key: record.key, scope: Scope::AllSerials };
                driver.look_up(lookup, if n < payments { Answer::Found(record.into()) } else { Answer::Absent })?;
            }
            driver.await_reads()?;
            meter.print(&format!("status by Y, {state}, {filters}"), QUERIES, &driver.engine);
        }
    }
    Ok(std::fs::remove_dir_all(&folder)?)
}
