//! `tallow chaos`.

use crate::check::{self, Bound, Verdict};
use crate::faults::{self, Programs, SCENARIOS, Scenario, Settings};
use crate::recorder::{Load, Recorder, Target};
use crate::{parallel, seed};
use anyhow::{Context, Result};
use clap::builder::{PossibleValue, PossibleValuesParser};
use std::fmt::Write as _;
use std::io::Write as _;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The arguments of `tallow chaos`.
#[derive(Debug, clap::Args)]
#[command(after_help = "Exits with 0 for a pass, 1 for a failure, and 3 if the check could not be finished.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Put throw-away banks on this machine through faults under load, and check what their clients saw
    Run(Run),
    /// Load a bank while something else harms it, and write a record. It creates money, so never use a real bank
    Record(Record),
    /// Judge a record against each promise
    Check {
        /// The record
        file: PathBuf,
        #[command(flatten)]
        bound: Bound,
    },
}

#[derive(Debug, clap::Args)]
struct Run {
    /// The scenarios to play [default: all]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|it| PossibleValue::new(it.name).help(it.about))))]
    scenarios: Vec<String>,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    seed: Seed,
    /// How many to play at once. Timings mean little unless each has about 8 cores
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
    /// Where to put the banks. One that does not pass is left there, with its logs and its record
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Leave the banks that pass there too
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    programs: Programs,
}

#[derive(Clone, Copy, Debug, clap::Args)]
struct Seed {
    /// Decides the faults and what the wallets try, but not the timing of real processes [default: a random one]
    #[arg(long)]
    seed: Option<u64>,
}

impl Seed {
    /// Draws the seed if none was given, and prints it.
    fn announce(self) -> Result<u64> {
        let seed = self.seed.unwrap_or_else(|| fastrand::u32(..).into());
        writeln!(std::io::stdout(), "Seed: {seed}\n")?;
        Ok(seed)
    }
}

#[derive(Debug, clap::Args)]
struct Record {
    /// Where to write it
    file: PathBuf,
    /// A gateway's URL; give each
    #[arg(long, required = true, value_name = "URL")]
    gateway: Vec<String>,
    /// A PEM file with the certificate of a private authority that signed the gateways'
    #[arg(long, value_name = "FILE")]
    authority: Option<PathBuf>,
    /// The bank's treasury/key.json. The bank must have no payouts but this run's
    #[arg(long, value_name = "FILE")]
    treasury_key: PathBuf,
    /// The bank's retry window
    #[arg(long, default_value = "30days", value_parser = tallow_time::parse_duration)]
    retry_window: Duration,
    /// How long the wallets work
    #[arg(long, default_value = "60s", value_parser = tallow_time::parse_duration)]
    duration: Duration,
    /// How long the closing sweep may then take
    #[arg(long, default_value = "5min", value_parser = tallow_time::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    seed: Seed,
}

/// Carries out `tallow chaos`.
pub fn run(args: Args) -> Result<ExitCode> {
    let verdict = match args.command {
        Command::Run(run) => play_all(&run)?,
        Command::Record(Record {
            file,
            gateway,
            authority,
            treasury_key,
            retry_window,
            duration,
            patience,
            load,
            seed,
        }) => {
            seed::set(seed.announce()?, "record");
            let recorder = Recorder::start(
                &Target {
                    gateways: gateway,
                    authority,
                    treasury_key,
                    retry_window,
                    payouts_before: 0,
                    may_be_old: false,
                },
                load,
                &file,
            )?;
            std::thread::sleep(duration);
            recorder.finish(patience)?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::Check { file, bound } => {
            let report = check::check_file(&file, bound)?;
            write!(std::io::stdout(), "{report}")?;
            report.verdict()
        }
    };
    writeln!(std::io::stdout(), "Verdict: {verdict}")?;
    Ok(ExitCode::from(match verdict {
        Verdict::Pass => 0,
        Verdict::Fail => 1,
        Verdict::Unknown => 3,
    }))
}

fn play_all(run: &Run) -> Result<Verdict> {
    let seed = run.seed.announce()?;
    let is_chosen = |scenario: &&Scenario| {
        if run.scenarios.is_empty() {
            !scenario.is_upgrade || run.programs.upgrade_from.is_some()
        } else {
            run.scenarios.iter().any(|it| it == scenario.name)
        }
    };
    let (alone, together): (Vec<_>, Vec<_>) = SCENARIOS.iter().filter(is_chosen).partition(|it| it.is_alone);
    let queue = Mutex::new(together.into_iter());
    let next = || queue.lock().expect("no player panics").next();
    let players = vec![(); run.jobs.get().min(SCENARIOS.len())];
    let verdicts = parallel::map_shares(&players, players.len(), |_| {
        std::iter::from_fn(next).map(|scenario| play(scenario, seed, run)).collect()
    });
    let mut verdicts = verdicts.into_iter().chain(alone.into_iter().map(|scenario| play(scenario, seed, run)));
    verdicts.try_fold(Verdict::Pass, |worst, verdict| Ok(worst.max(verdict?)))
}

fn play(scenario: &Scenario, seed: u64, run: &Run) -> Result<Verdict> {
    let folder = tempfile::Builder::new().prefix(&format!("chaos-{}-", scenario.name)).tempdir_in(&run.dir);
    let (folder, began) = (folder.with_context(|| format!("cannot use {}", run.dir.display()))?, Instant::now());
    seed::set(seed, scenario.name);
    let (verdict, mut text) = match faults::play(scenario, &run.programs, folder.path(), run.settings) {
        Ok(outcome) => {
            let troubles: String = outcome.troubles.iter().map(|trouble| format!("  TROUBLE: {trouble}\n")).collect();
            (outcome.verdict(), outcome.reports.iter().map(ToString::to_string).chain([troubles]).collect())
        }
        Err(error) => (Verdict::Unknown, format!("  It could not be played: {error:#}\n")),
    };
    if verdict != Verdict::Pass || run.keep {
        writeln!(text, "  Its seed was {seed}. The evidence is in {}", folder.keep().display())?;
    }
    let (name, about, seconds) = (scenario.name, scenario.about, began.elapsed().as_secs());
    std::io::stdout().write_all(format!("{name}: {verdict} in {seconds} s. {about}.\n{text}\n").as_bytes())?;
    Ok(verdict)
}
