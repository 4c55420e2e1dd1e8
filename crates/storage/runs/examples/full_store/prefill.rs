//! Gives the stopped stores of a real bank made-up records. The bank will never pass an audit again.

use crate::driver::Driver;
use crate::{gauges, payments};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tallow_disk::OsDisk;
use tallow_protocol::{EpochState, Slots};
use tallow_runs::{Config, Engine};

/// Each thread holds one epoch's records, which take about 300 bytes for a payment.
const EPOCHS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Options {
    /// The data folders of the replicas of one store. They end up sharing their files, by hard links.
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// How many payments the whole bank should get in each epoch. This store takes those in its slots.
    #[arg(long)]
    payments: u64,
    /// How many an earlier call has added.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Fills this many epochs, each as one run, and not just the first.
    #[arg(long)]
    epochs: Option<u32>,
    /// How many of those no longer issue.
    #[arg(long, default_value_t = 0, requires = "epochs")]
    retired: u32,
    /// Merges nothing into the runs that were written up to this position, as if a replica had stopped there.
    #[arg(long, default_value_t = 0)]
    fence: u64,
}

pub fn prefill(Options { folders, payments, first, epochs, retired, fence }: Options) -> Result<()> {
    // Larger memtables save two rounds of merging.
    let config = Config { memtable_bytes: 512 << 20, memory_bytes: 16 << 30, ..Config::default() };
    let open = |folder: &Path| anyhow::Ok(Engine::open(Arc::new(OsDisk::new(folder)?), config)?);
    let note = |engine: &Engine| engine.note().map(Vec::from).context("a store has no checkpoint: run the bank once");
    let mut engine = open(&folders[0])?;
    engine.set_fences(vec![fence]);
    let (held, first_note) = (engine.held().clone(), note(&engine)?);
    let mut driver = Driver::new(engine, first_note);
    match epochs {
        None => _ = driver.pay(1, first..first + payments, None)?,
        Some(count) => {
            for epochs in Vec::from_iter(1..=count).chunks(EPOCHS_AT_ONCE) {
                import_epochs(&mut driver.engine, epochs, first..first + payments)?;
            }
            (1..=retired).for_each(|epoch| driver.advance(epoch, EpochState::Retired));
        }
    }
    driver.settle()?;
    for folder in &folders[1..] {
        let replica = open(folder)?;
        ensure!(*replica.held() == held, "{} is not a replica", folder.display());
        let note = note(&replica)?;
        drop(replica);
        engine_files(folder)?.try_for_each(|file| fs::remove_file(file.path()))?;
        engine_files(&folders[0])?.try_for_each(|file| fs::hard_link(file.path(), folder.join(file.file_name())))?;
        Driver::new(open(folder)?, note).settle()?;
    }
    gauges::print_usage(&driver.engine)
}

fn import_epochs(engine: &mut Engine, epochs: &[u32], numbers: std::ops::Range<u64>) -> Result<()> {
    std::thread::scope(|scope| {
        let start = |&epoch| {
            let (mut import, numbers) = (engine.begin_pooling(Slots::ALL, &[], &[]), numbers.clone());
            scope.spawn(move || {
                for record in [payments::serial, payments::output] {
                    import.pool_records(&Vec::from_iter(numbers.clone().map(|n| record(epoch, n))))?;
                }
                import.finish_pooling().map(|()| import)
            })
        };
        for thread in Vec::from_iter(epochs.iter().map(start)) {
            engine.pool(thread.join().ok().context("an import panicked")??);
        }
        Ok(())
    })
}

fn engine_files(folder: &Path) -> std::io::Result<impl Iterator<Item = fs::DirEntry>> {
    let files = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(files.filter(|file| file.file_name() == "manifest" || file.path().extension().is_some_and(|it| it == "run")))
}
