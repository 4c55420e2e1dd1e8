//! Gives the stopped stores of a real bank made-up records. The bank will never pass an audit again.

use crate::driver::Driver;
use crate::{gauges, payments};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tallow_disk::OsDisk;
use tallow_protocol::{EpochState, Job, Slots};
use tallow_runs::{Chunk, Config, Engine, Import};

/// Each thread holds one epoch's records, which take about 300 bytes for a payment.
const IMPORTS_AT_ONCE: usize = 16;
/// About as many as a run of the usual size holds.
const RUN_TOMBSTONES: u64 = 32 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// The data folders of the replicas of one store. They end up sharing their files, by hard links.
    #[arg(required_unless_present = "template")]
    folders: Vec<PathBuf>,
    /// Makes the records in this folder, unless it has them already, and gives the stores those in place of their own.
    #[arg(long, requires = "epochs")]
    template: Option<PathBuf>,
    /// Arranges the files for an engine with this many bytes of memory.
    #[arg(long)]
    memory: Option<u64>,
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
    /// How many tombstones earlier epochs have left.
    #[arg(long, default_value_t = 0, requires = "epochs")]
    tombstones: u64,
    /// Merges nothing into the runs that were written up to this position, as if a replica had stopped there.
    #[arg(long, default_value_t = 0)]
    fence: u64,
}

pub fn prefill(options: Options) -> Result<()> {
    let Options { folders, template, memory, .. } = &options;
    // Larger memtables save two rounds of merging.
    let config = Config { memtable_bytes: 512 << 20, memory_bytes: 16 << 30, ..Config::default() };
    let config = memory.map_or(config, |memory_bytes| Config { memory_bytes, ..Config::default() });
    let open = |folder: &Path| anyhow::Ok(Engine::open(Arc::new(OsDisk::new(folder)?), config)?);
    let note = |engine: &Engine| engine.note().map(Vec::from).context("a store has no checkpoint: run the bank once");
    let mut folders = template.iter().chain(folders);
    let source = folders.next().context("name a folder")?;
    let mut engine = open(source)?;
    let (is_filled, own_note) = match template {
        Some(_) => (engine.note().is_some(), Vec::new()),
        None => (false, note(&engine)?),
    };
    if template.is_some() {
        engine.retain(&[Slots::ALL]);
    }
    engine.set_fences(vec![options.fence]);
    let mut driver = Driver::new(engine, own_note);
    if !is_filled {
        fill(&mut driver, &options)?;
    }
    if options.tombstones > 0 && driver.engine.usage().tombstones == 0 {
        add_tombstones(&mut driver, options.tombstones)?;
    }
    driver.settle()?;
    for folder in folders {
        let replica = open(folder)?;
        ensure!(replica.held() == driver.engine.held(), "{} is not a replica", folder.display());
        let note = note(&replica)?;
        drop(replica);
        engine_files(folder)?.try_for_each(|file| fs::remove_file(file.path()))?;
        engine_files(source)?.try_for_each(|file| fs::hard_link(file.path(), folder.join(file.file_name())))?;
        save_note(open(folder)?, note)?;
    }
    gauges::print_usage(&driver.engine)
}

fn fill(driver: &mut Driver, &Options { payments, first, epochs, retired, .. }: &Options) -> Result<()> {
    let Some(count) = epochs else { return driver.pay(1, first..first + payments, None).map(drop) };
    for epochs in Vec::from_iter(1..=count).chunks(IMPORTS_AT_ONCE) {
        import(&mut driver.engine, epochs.iter().map(|epoch| (Slots::ALL, *epoch)), |import, epoch| {
            for record in [payments::serial, payments::output] {
                import.pool_records(&Vec::from_iter((first..first + payments).map(|n| record(epoch, n))))?;
            }
            Ok(())
        })?;
    }
    (1..=retired).for_each(|epoch| driver.advance(epoch, EpochState::Retired));
    Ok(())
}

fn add_tombstones(driver: &mut Driver, tombstones: u64) -> Result<()> {
    let runs = tombstones.div_ceil(RUN_TOMBSTONES).next_power_of_two();
    let width = (1 << 16) / runs;
    let slots = |run| Slots { first: (run * width) as u16, last: ((run + 1) * width - 1) as u16 };
    for some in Vec::from_iter((0..runs).map(slots)).chunks(IMPORTS_AT_ONCE) {
        import(&mut driver.engine, some.iter().map(|slots| (*slots, *slots)), |import, slots| {
            Ok(import.pool_chunk(&Chunk::of_tombstones(slots, payments::tombstones(slots, tombstones / runs)))?)
        })?;
    }
    Ok(())
}

/// Makes a checkpoint, and loads no filter that it would only drop again.
fn save_note(mut engine: Engine, note: Vec<u8>) -> Result<()> {
    let checkpoint = engine.checkpoint(note);
    while engine.durable() < checkpoint {
        let task = engine.next_task().context("the checkpoint has no task")?;
        engine.finish(task.run())?;
    }
    Ok(())
}

/// Runs one import for each of `all`, each on a thread of its own.
fn import<T: Send>(
    engine: &mut Engine,
    all: impl Iterator<Item = (Slots, T)>,
    write: impl Fn(&mut Import, T) -> Result<()> + Sync,
) -> Result<()> {
    std::thread::scope(|scope| {
        let start = |(slots, what)| {
            let (mut import, write) = (engine.begin_pooling(slots, &[], &[]), &write);
            scope.spawn(move || {
                write(&mut import, what)?;
                import.finish_pooling()?;
                anyhow::Ok(import)
            })
        };
        for thread in Vec::from_iter(all.map(start)) {
            engine.pool(thread.join().ok().context("an import panicked")??);
        }
        Ok(())
    })
}

fn engine_files(folder: &Path) -> std::io::Result<impl Iterator<Item = fs::DirEntry>> {
    let files = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?.into_iter();
    Ok(files.filter(|file| file.file_name() == "manifest" || file.path().extension().is_some_and(|it| it == "run")))
}
