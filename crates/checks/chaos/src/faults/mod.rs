//! Plays scenarios, each on a bank of its own.

mod bank;
mod clocks;
mod disk;
mod limits;
mod machines;
mod network;
mod node;
mod scenarios;
mod stage;

use crate::check::{self, Bound, Report, Verdict};
use crate::record::Service;
use crate::recorder::{Load, Target};
use anyhow::{Context, Result};
use bank::Bank;
pub use clocks::WrongClocks;
pub use network::Network;
pub use scenarios::{SCENARIOS, Scenario};
use stage::{SWEEP_TIME_MAX, Stage};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The retry window of a bank whose scenario sets none.
const RETRY_WINDOW: Duration = Duration::from_secs(30 * 24 * 60 * 60);

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Settings {
    #[command(flatten)]
    load: Load,
    /// How long a zone stays cut off, or random faults go on. Other faults last a tenth of it, and 1.5 s at least
    #[arg(long, default_value = "30s", value_parser = tallow_time::parse_duration)]
    outage: Duration,
    #[command(flatten)]
    bound: Bound,
}

#[derive(Debug, clap::Args)]
pub struct Programs {
    /// The `tallow` program that runs the banks [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The `tallow` program of an earlier release. The `upgrade` scenarios are played only if it is given
    #[arg(long, value_name = "FILE")]
    pub upgrade_from: Option<PathBuf>,
}

pub struct Outcome {
    /// One for each record.
    pub reports: Vec<Report>,
    /// What went wrong that a record cannot show: a node that crashed, a bank that did not recover, a failed audit.
    pub troubles: Vec<String>,
}

impl Outcome {
    pub fn verdict(&self) -> Verdict {
        let own = if self.troubles.is_empty() { Verdict::Pass } else { Verdict::Fail };
        self.reports.iter().map(Report::verdict).fold(own, Verdict::max)
    }
}

/// Plays a scenario in an empty folder, where it leaves the bank, the nodes' logs and `record.jsonl`.
pub fn play(scenario: &Scenario, programs: &Programs, folder: &Path, settings: Settings) -> Result<Outcome> {
    let mut flags = vec!["--signer-threads=2".to_owned(), "--gateway-threads=2".into()];
    flags.extend(scenario.has_proxies.then(|| "--stores=2".into()));
    flags.extend(scenario.fee_ppk.map(|fee| format!("--fee-ppk={fee}")));
    flags.extend(scenario.flags.iter().map(|flag| flag.to_string()));
    let times = ["epoch", "spendable", "retry-window"].into_iter().zip(scenario.epochs.into_iter().flatten());
    flags.extend(times.map(|(name, seconds)| format!("--{name}={seconds}s")));
    let earlier = || programs.upgrade_from.clone().context("it needs --upgrade-from");
    let program = programs.program.clone().map_or_else(std::env::current_exe, Ok)?;
    let first = if scenario.is_upgrade { earlier()? } else { program.clone() };
    let bank = Bank::create(first, program, folder, &flags, scenario.has_proxies)?;
    let target = Target {
        gateways: bank.gateways.clone(),
        authority: None,
        treasury_key: folder.join("treasury/key.json"),
        retry_window: scenario.epochs.map_or(RETRY_WINDOW, |[.., seconds]| Duration::from_secs(seconds)),
        payouts_before: 0,
        may_be_old: scenario.is_upgrade || programs.program.is_some(),
    };
    let mut stage = Stage::new(bank, target, settings.load, settings.outage)?;

    stage.linger();
    let played = (scenario.play)(&mut stage);
    let healed = if played.is_ok() { Ok(()) } else { stage.heal(Service::None) };
    // A bank that cannot be healed has failed already, and waiting for it again would only delay the report.
    let is_up = healed.is_ok();
    let (mut bank, records) = stage.finish(if is_up { SWEEP_TIME_MAX } else { SWEEP_TIME_MAX / 10 })?;
    let audited = if is_up { bank.command(&["audit"]).and_then(|()| bank.heal()) } else { Ok(()) };
    let results = [played, healed, audited];
    drop(bank);

    let mut reports =
        records.iter().map(|record| check::check_file(record, settings.bound)).collect::<Result<Vec<_>>>()?;
    for case in scenario.must_see {
        if !reports.iter().any(|report| report.seen.contains_key(case)) {
            reports[0].gap("cases that the scenario is for did not come up");
        }
    }
    Ok(Outcome { reports, troubles: results.into_iter().filter_map(Result::err).map(|it| format!("{it:#}")).collect() })
}
