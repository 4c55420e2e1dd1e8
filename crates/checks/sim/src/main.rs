//! Runs a range of seeds, or traces one.

use clap::Parser;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use tallow_sim::{Crowd, Disaster, Market, Report, Setup, Trial, run_with};
use tracing::Level;

/// Runs the bank's real logic under simulated faults. Exits with 0 only if every seed passes.
#[derive(Parser)]
struct Options {
    /// One seed, or a range such as 0..1000, which leaves out its end.
    #[arg(value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Runs real wallets that make 250 payments to each other, in place of the standard clients.
    #[arg(long)]
    market: bool,
    /// Gives every seed this disaster, in place of the one that it would draw.
    #[arg(long, conflicts_with = "market")]
    disaster: Option<Disaster>,
    /// Puts every seed's zones up to 100 ms apart or slows its disks, and adds cuts between roles and syncs of up to 1 s.
    #[arg(long, conflicts_with = "market")]
    spread: bool,
    /// Gives the bank an archive, in a bucket that is slow, down, full, damaged, partly unreadable, cluttered or rolled back.
    #[arg(long, conflicts_with_all = ["market", "load"])]
    archive: bool,
    /// The same, and operators set `at_risk`, change it and lift it.
    #[arg(long, conflicts_with_all = ["market", "load"])]
    at_risk: bool,
    /// Loses the region of a bank with short epochs, and restores its newest keysets first.
    #[arg(long, conflicts_with_all = ["market", "load", "disaster"])]
    newest_first: bool,
    /// Gives the bank spare stores, and has stores die for so long that it gives their ranges to others.
    #[arg(long, conflicts_with_all = ["market", "load"])]
    heal: bool,
    /// Gives the zones spare sequencers. Once a zone is lost, one more sequencer's machine then goes too.
    #[arg(long, conflicts_with_all = ["market", "load"])]
    spares: bool,
    /// Times the bank under load, in these trials by turns [default: all]. Prints what each seed measured.
    #[arg(long, value_name = "TRIAL", num_args = 0.., value_delimiter = ',', conflicts_with_all = ["market", "disaster", "spread"])]
    load: Option<Vec<Trial>>,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Prints what happens: `info` for faults and nodes' logs, `debug` adds clients and commits, `trace` every message.
    #[arg(long, value_name = "LEVEL", num_args = 0..=1, default_missing_value = "debug")]
    trace: Option<Level>,
    /// Starts no more seeds once one has failed.
    #[arg(long)]
    fail_fast: bool,
    /// Prints how often each path was reached.
    #[arg(long)]
    coverage: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().map_err(|error| error.to_string());
    let seeds = match text.split_once("..") {
        Some((first, end)) => number(first)?..number(end)?,
        None => number(text).map(|seed| seed..seed.saturating_add(1))?,
    };
    if seeds.is_empty() { Err("the range has no seed".into()) } else { Ok(seeds) }
}

#[derive(Default)]
struct Tally {
    seeds: u64,
    failed: u64,
    spends: usize,
    faults: usize,
    elapsed: Duration,
    /// For each path, how many seeds reached it and how often in all.
    paths: BTreeMap<String, (u64, u64)>,
}

impl Tally {
    fn add(&mut self, seed: u64, report: Report) -> io::Result<()> {
        self.seeds += 1;
        self.spends += report.spends;
        self.faults += report.faults;
        self.elapsed += report.elapsed;
        report.figures.iter().try_for_each(|figures| writeln!(io::stdout(), "seed {seed}: {figures}"))?;
        if let Some(violation) = report.violation {
            self.failed += 1;
            writeln!(io::stdout(), "seed {seed} failed at {:.3?}: {violation}", report.elapsed)?;
        }
        for (name, count) in report.coverage.0 {
            let (seeds, total) = self.paths.entry(name).or_default();
            *seeds += u64::from(count > 0);
            *total += count;
        }
        Ok(())
    }
}

fn main() -> io::Result<ExitCode> {
    match search(&Options::parse()) {
        // Its reader has seen enough, as `head` does.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(ExitCode::FAILURE),
        result => result,
    }
}

fn search(options: &Options) -> io::Result<ExitCode> {
    let mut threads = options.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    if let Some(level) = options.trace {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .log_internal_errors(false)
            .init();
        threads = 1;
    }

    let (started, mut tally) = (Instant::now(), Tally::default());
    let (next, stop) = (AtomicU64::new(options.seeds.start), AtomicBool::new(false));
    let take_seed = || {
        let advance = |seed| (seed < options.seeds.end && !stop.load(Ordering::Relaxed)).then(|| seed + 1);
        next.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance).ok()
    };
    let play = |seed| {
        if let Some(named) = &options.load {
            let trials = if named.is_empty() { &Trial::usual() } else { named };
            return trials[seed as usize % trials.len()].run(seed);
        }
        if options.market {
            return run_with(Market::setup(seed), Market::new);
        }
        let setup = if options.spread { Setup::new(seed).spread() } else { Setup::new(seed) };
        let setup = if options.heal { setup.healing() } else { setup };
        let setup = if options.archive { setup.archived() } else { setup };
        let setup = if options.at_risk { setup.with_risk_limited() } else { setup };
        let setup = if options.newest_first { setup.restored_newest_first() } else { setup };
        let setup = if options.spares { setup.with_spares() } else { setup };
        run_with(Setup { disaster: options.disaster.or(setup.disaster), ..setup }, Crowd::new)
    };
    std::thread::scope(|scope| {
        let (sender, reports) = mpsc::sync_channel(threads);
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(move || std::iter::from_fn(take_seed).all(|seed| sender.send((seed, play(seed))).is_ok()));
        }
        for (seed, report) in reports {
            tally.add(seed, report)?;
            stop.store(options.fail_fast && tally.failed > 0, Ordering::Relaxed);
            if tally.seeds.is_multiple_of(1000) {
                writeln!(io::stderr(), "{} seeds so far, {} failed", tally.seeds, tally.failed)?;
            }
        }
        io::Result::Ok(())
    })?;

    let Tally { seeds, failed, spends, faults, elapsed, paths } = tally;
    let mut out = io::stdout();
    if options.coverage {
        writeln!(out, "{:>8} {:>12}  path", "seeds", "times")?;
        paths.iter().try_for_each(|(name, (seeds, total))| writeln!(out, "{seeds:>8} {total:>12}  {name}"))?;
    }
    let took = started.elapsed();
    writeln!(
        out,
        "{seeds} seeds, {failed} failed: {spends} spends, {faults} faults, {elapsed:.0?} simulated in {took:.1?}"
    )?;
    // Fewer than one in a hundred do. More would mean that the bank stops too easily, or that the excuse is too wide.
    let cut_short = paths.get(Market::CUT_SHORT).map_or(0, |(seeds, _)| *seeds);
    if cut_short > 1 + seeds / 40 {
        writeln!(out, "{cut_short} seeds ended early, as coins expired in a stop of the bank: that is too many")?;
        return Ok(ExitCode::FAILURE);
    }
    if failed == 0 {
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(out, "To replay one: tallow-sim SEED --trace")?;
    Ok(ExitCode::FAILURE)
}
