//! The subcommands.

use crate::args::{Args, Load, Mode};
use crate::bank::OwnBank;
use crate::report::Report;
use crate::session::{Phase, Session};
use anyhow::{Context, Result, ensure};
use serde::Serialize;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Duration;

/// A search ends when the best rate that passed is within this factor of the lowest that failed.
const SEARCH_PRECISION: f64 = 1.05;

/// Does what the command line says. Fails if the mint broke a promise or left a request unanswered.
pub fn run(args: &Args, local: Option<OwnBank>) -> Result<()> {
    let (load, phase) = match &args.mode {
        Mode::Merge { reports, json } => {
            let merged = reports.iter().map(|path| Report::read(path)).reduce(|sum, report| sum?.merge(report?));
            return publish(&merged.context("no report was given")??, JsonFile::create(json.as_deref())?);
        }
        Mode::Search { load, p99 } => return search(load, *p99, local),
        Mode::Flood(flood) => return crate::flood::run(flood, local.context("a flood needs --dir")?),
        Mode::Run(load) => (load, Phase::default()),
        Mode::Soak(load) => (load, Phase { soak: true, ..Phase::default() }),
        Mode::Storm { load, storm } => {
            ensure!(!storm.cut_for.is_zero(), "--cut-for must not be zero");
            ensure!(storm.cut_at + storm.cut_for < load.duration, "--duration must go on past the end of the cut");
            ensure!(storm.storm_rate.is_none_or(|peak| peak > load.rate), "--storm-rate must be above --rate");
            (load, Phase { storm: Some(*storm), ..Phase::default() })
        }
    };
    let json = JsonFile::create(load.json.as_deref())?;
    publish(&Session::new(load, local)?.measure(Phase { rate: load.rate.get(), ..phase })?, json)
}

fn publish(report: &Report, json: JsonFile) -> Result<()> {
    json.write(report)?;
    writeln!(std::io::stdout(), "{report}")?;
    report.passed()
}

/// Doubles the rate until it fails, then bisects. Each try respends the coins of the one before.
fn search(load: &Load, p99: Duration, local: Option<OwnBank>) -> Result<()> {
    #[derive(Serialize)]
    struct Found {
        version: u32,
        best: Option<Report>,
        tries: Vec<Report>,
    }
    ensure!(
        load.start_at.is_none() && !load.wait,
        "a search has many timed phases, so it cannot use --start-at or --wait"
    );
    let json = JsonFile::create(load.json.as_deref())?;
    let session = Session::new(load, local)?;
    let mut found = Found { version: crate::report::VERSION, best: None, tries: Vec::new() };
    let (mut passed, mut failed, mut rate) = (0, None, load.rate.get());
    while rate > passed && failed.is_none_or(|failed| f64::from(failed) > f64::from(passed) * SEARCH_PRECISION) {
        let send_delay_max = Some(Duration::from_secs(1) + p99);
        let report = session.measure(Phase { rate, send_delay_max, ..Phase::default() })?;
        if report.promises_kept().is_err() {
            return publish(&report, json);
        }
        let good = report.passed().is_ok() && report.p99_ms <= p99.as_secs_f64() * 1000.0;
        writeln!(
            std::io::stdout(),
            "{rate:8}/s  p99 {:.2} ms  {}",
            report.p99_ms,
            if good { "passed" } else { "failed" }
        )?;
        if good {
            (passed, found.best) = (rate, Some(report.clone()));
        } else {
            failed = Some(rate);
        }
        found.tries.push(report);
        rate = failed.map_or(rate.saturating_mul(2), |failed: u32| passed.midpoint(failed));
    }
    json.write(&found)?;
    writeln!(std::io::stdout(), "{}", found.best.context("no rate kept p99 within the limit")?)?;
    Ok(())
}

/// Created before the run, so that a wrong path does not cost its results.
struct JsonFile(Option<File>);

impl JsonFile {
    fn create(path: Option<&Path>) -> Result<Self> {
        let create = |path: &Path| File::create(path).with_context(|| format!("cannot create {}", path.display()));
        path.map(create).transpose().map(Self)
    }

    fn write(self, value: &impl Serialize) -> Result<()> {
        if let Some(mut file) = self.0.map(BufWriter::new) {
            serde_json::to_writer(&mut file, value)?;
            file.flush()?;
        }
        Ok(())
    }
}
