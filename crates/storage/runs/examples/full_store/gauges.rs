//! Reads clocks and counters, and prints them.

use anyhow::Context;
use rustix::time::{ClockId, clock_gettime};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fmt, fs, io};
use tallow_protocol::Metrics;
use tallow_runs::Engine;

/// Counters at the start of a phase.
pub struct Meter {
    started: Instant,
    /// Microseconds of CPU on all threads and on this one, blocks read by look-ups, and bytes written.
    counts: [f64; 4],
}

impl Meter {
    pub fn start(engine: &Engine) -> Self {
        let cpu = |clock| Duration::try_from(clock_gettime(clock)).map_or(f64::NAN, |time| time.as_secs_f64() * 1e6);
        let mut metrics = Metrics::default();
        engine.report(&mut metrics);
        let sum = |name| metrics.samples.iter().filter(|sample| sample.name == name).map(|sample| sample.value).sum();
        let counts = [
            cpu(ClockId::ProcessCPUTime),
            cpu(ClockId::ThreadCPUTime),
            sum("runs_block_reads"),
            sum("runs_written_bytes"),
        ];
        Self { started: Instant::now(), counts }
    }

    /// Prints the cost for each key of the phase that has ended, and starts another.
    pub fn print(&mut self, phase: &str, keys: u64, engine: &Engine) {
        let before = std::mem::replace(self, Self::start(engine));
        if keys == 0 {
            return;
        }
        let [cpu, owner, reads, written] =
            std::array::from_fn(|at| (self.counts[at] - before.counts[at]) / keys as f64);
        let rate = keys as f64 / before.started.elapsed().as_secs_f64();
        println!("{phase}: {keys} keys, {rate:.0} a second");
        println!(
            "    a key: {cpu:.3} µs of CPU ({owner:.3} on the owner), {reads:.4} reads, {written:.0} bytes written"
        );
    }
}

pub fn print_usage(engine: &Engine) -> anyhow::Result<()> {
    let usage = engine.usage();
    let ratio = |bytes: u64, rows: u64| bytes as f64 / rows as f64;
    println!("{usage:?}");
    println!(
        "    disk: {:.2} bytes a payment, {:.2} a tombstone; memory: {:.3} of filter a filtered key, {:.3} of index a row",
        2.0 * ratio(usage.record_disk, usage.records),
        ratio(usage.tombstone_disk, usage.tombstones),
        ratio(usage.filter_memory, usage.filtered_records),
        ratio(usage.index_memory, usage.records + usage.tombstones),
    );
    let status = fs::read_to_string("/proc/self/status").context("the benchmark needs Linux")?;
    let memory = status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    println!("    {}", memory.flat_map(str::split_whitespace).collect::<Vec<_>>().join(" "));
    Ok(())
}

#[derive(Default)]
pub struct Latencies(Vec<Duration>);

impl Latencies {
    pub fn add(&mut self, latency: Duration) {
        self.0.push(latency);
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut sorted = self.0.clone();
        sorted.sort_unstable();
        let at = |per_mille: usize| {
            sorted.get(sorted.len().saturating_sub(1) * per_mille / 1000).copied().unwrap_or_default()
        };
        write!(f, "p50 {:.2?}, p99 {:.2?}, p99.9 {:.2?}, max {:.2?}", at(500), at(990), at(999), at(1000))
    }
}

/// Times a small synced append every millisecond.
pub struct SyncProbe {
    path: PathBuf,
    running: Sender<()>,
    thread: JoinHandle<io::Result<Latencies>>,
}

impl SyncProbe {
    pub fn start(folder: &Path) -> io::Result<Self> {
        let path = folder.join("sync-probe");
        let (file, (running, stopped)) = (fs::File::create(&path)?, channel());
        let thread = std::thread::spawn(move || {
            let mut syncs = Latencies::default();
            while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
                let started = Instant::now();
                file.write_all_at(&[1; 4096], syncs.0.len() as u64 * 4096)?;
                file.sync_data()?;
                syncs.add(started.elapsed());
            }
            Ok(syncs)
        });
        Ok(Self { path, running, thread })
    }

    pub fn stop(self) -> anyhow::Result<Latencies> {
        drop(self.running);
        fs::remove_file(self.path)?;
        Ok(self.thread.join().ok().context("the probe panicked")??)
    }
}
