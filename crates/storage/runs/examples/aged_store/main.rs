//! A scale model of one store of a bank that has run for years, on the real engine. Its disk is in memory, so it gives
//! counts, and the CPU time of the store's main thread. `journal/old-data.md` has the commands and their results.

mod memory;
mod store;

use anyhow::Result;
use clap::Parser;
use memory::{Memory, bytes_read};
use std::sync::Arc;
use store::{Store, Traffic, anywhere, cpu_seconds, on_epoch_table};
use tallow_disk::Disk;
use tallow_protocol::{Kind, Slots, sale_epochs};
use tallow_runs::{Config, Engine};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// Weeks since the bank began
    #[arg(long, default_value_t = 173)]
    weeks: u32,
    #[command(flatten)]
    traffic: Traffic,
    /// Checkpoints in each of the weeks that are not archived by the end. A real store makes 60,480
    #[arg(long, default_value_t = 200)]
    flushes: u64,
    /// Count the reads of look-ups under several budgets of memory
    #[arg(long)]
    reads: bool,
    /// Copy the store into runs of these many KiB, which stand for those of 512 MiB, and time its main thread and its start
    #[arg(long)]
    run_kib: Option<u64>,
}

const LIVE_WEEKS: u32 = 17;

fn main() -> Result<()> {
    let args = Args::parse();
    // Filters are kept or dropped a run at a time, so runs must be small beside the budget.
    let run_bytes = if args.reads { 1 << 20 } else { Config::default().run_bytes };
    let config = Config { memory_bytes: 1 << 40, open_threads: 1, run_bytes, ..Config::default() };
    let disk: Arc<dyn Disk> = Arc::new(Memory::default());
    let mut store = Store::new(Engine::open(disk.clone(), config)?, args.traffic);
    let mut written_before = 0.0;
    for week in 1..=args.weeks {
        if week > 1 {
            store.begin_next_week();
        }
        if week + LIVE_WEEKS > args.weeks {
            (0..args.flushes).try_for_each(|_| store.pay(args.traffic.coins / args.flushes))?;
        } else {
            store.pay(args.traffic.coins)?;
            written_before = store.metric("runs_written_bytes");
        }
    }
    let (usage, coins) = (store.engine.usage(), (args.traffic.coins * u64::from(LIVE_WEEKS.min(args.weeks))) as f64);
    let tombstones = usage.tombstones as f64;
    // A coin that is spent late becomes a tombstone before its output is deleted, so only `--fresh 1` gives whole payments.
    let serials = (args.traffic.coins * u64::from(args.weeks)) as f64 - tombstones;
    println!(
        "bytes: {:.1} of records for a payment, with {:.0}% of their serials left; {:.1} of locator for a serial; \
         {:.2} for a tombstone; {:.0} written for a payment",
        usage.record_disk as f64 / coins,
        100.0 * serials / coins,
        usage.locator_disk as f64 / serials,
        usage.tombstone_disk as f64 / tombstones,
        (store.metric("runs_written_bytes") - written_before) / coins,
    );
    println!("{usage:?}");
    if args.reads {
        count_reads(&mut store, &disk, config)?;
    }
    args.run_kib.map_or(Ok(()), |kib| time_many_files(store, config, kib << 10))
}

fn count_reads(store: &mut Store, disk: &Arc<dyn Disk>, config: Config) -> Result<()> {
    println!("Blocks read, by the memory for filters. Its unit is the filter of one week's serials.");
    println!("memory | plain coin | output | sale | twin, or unspent status | spent status | retry");
    let (indexes, unit) = (store.engine.usage().index_memory, 2.0 * store.traffic.coins as f64);
    for weeks in [1000.0, 26.0, 20.5, 14.6, 8.0, 2.3] {
        // With these sizes the engine keeps back next to nothing for memtables and merges.
        let memory_bytes = indexes + 2048 + (weeks * unit) as u64;
        store.engine =
            Engine::open(disk.clone(), Config { memory_bytes, memtable_bytes: 64, run_bytes: 64, ..config })?;
        store.settle()?;
        let output = |epoch| move |store: &Store, n| on_epoch_table(store.record(Kind::Output, epoch, u64::MAX - n));
        let sale = sale_epochs(store.view.time).map(|epoch| store.reads(false, output(epoch)));
        println!(
            "{weeks:6} | {:.3} | {:.3} | {:.3} | {:.3} | {:.3} | {:.3}",
            store.reads(false, |store, n| on_epoch_table(store.unspent(n)))?,
            store.reads(false, output(store.week()))?,
            sale.into_iter().sum::<Result<f64>>()?,
            store.reads(false, |store, n| anywhere(store.unspent(n)))?,
            store.reads(true, |store, n| anywhere(store.lately_spent(n)))?,
            store.reads(true, |store, n| on_epoch_table(store.lately_spent(n)))?,
        );
    }
    Ok(())
}

fn time_many_files(mut store: Store, config: Config, run_bytes: u64) -> Result<()> {
    let scale = Config::default().run_bytes / run_bytes;
    let (disk, snapshot) = (Arc::new(Memory::default()), store.engine.snapshot());
    let config = Config { run_bytes, open_bytes: config.open_bytes / scale, ..config };
    store.engine = Engine::open(disk.clone(), config)?;
    store.engine.set_stages(store.view.stages(|_| true));
    let mut import = store.engine.begin_import(Slots::ALL);
    while let Some(cursor) = import.cursor() {
        import.add(&snapshot.export(Slots::ALL, cursor, 1 << 20)?)?;
    }
    store.engine.adopt(import);
    store.pauses.clear();
    store.settle()?;
    println!("It stands for {:.1} TB.", (store.engine.usage().disk() * scale) as f64 / 1e12);
    print_pauses(&mut store, "after a copy");
    (0..60).try_for_each(|_| store.pay(1000))?;
    print_pauses(&mut store, "checkpoints");
    store.begin_next_week();
    store.pay(1000)?;
    print_pauses(&mut store, "a new week");

    let (manifest, read_before, started) = (disk.open("manifest")?.size()?, bytes_read(), cpu_seconds());
    store.engine = Engine::open(disk, config)?;
    let (seconds, read) = (cpu_seconds() - started, (bytes_read() - read_before - manifest) * scale + manifest);
    println!("A start takes {seconds:.2} s of CPU, and reads what stands for {:.2} GB.", read as f64 / 1e9);
    store.settle()?;
    print_pauses(&mut store, "after a start");
    Ok(())
}

fn print_pauses(store: &mut Store, phase: &str) {
    let mut pauses = std::mem::take(&mut store.pauses);
    pauses.sort_by(f64::total_cmp);
    let [median, p99, max] = [0.5, 0.99, 1.0].map(|share| pauses[((pauses.len() - 1) as f64 * share) as usize] * 1e3);
    let (files, count) = (store.engine.usage().runs, pauses.len());
    println!("{phase}: {files} files, {count} pauses: p50 {median:.2}, p99 {p99:.2}, longest {max:.2} ms");
}
