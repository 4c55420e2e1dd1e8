//! Judges a record against the promises in `docs/promises.md`.
//!
//! Calls are parsed into facts and gathered into a [`History`], which knows each spend and when any client first
//! learned that it had taken effect. The rules then go over that. They use only the order of calls that do not
//! overlap, so the checker needs no search and takes linear time.

mod closing;
mod deposits;
mod fact;
mod history;
mod lock;
mod loss;
mod mending;
mod parse;
mod queries;
mod refusals;
mod report;
mod service;
mod spends;
mod stalls;
#[cfg(test)]
mod tests;
mod treasury;

use crate::parallel;
use crate::record::{Event, Header, VERSION};
use anyhow::{Context, Result, ensure};
use history::History;
pub use report::{Report, Verdict};
pub use stalls::Bound;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

/// How many lines are in memory at once.
const LINES_AT_ONCE: usize = 20_000;

pub fn check_file(path: &Path, bound: Bound) -> Result<Report> {
    let checked = File::open(path).map_err(Into::into).and_then(|file| check(BufReader::new(file)));
    let mut report = checked.with_context(|| format!("cannot check {}", path.display()))?;
    report.hold_to(bound);
    Ok(report)
}

fn check(record: impl BufRead) -> Result<Report> {
    let mut lines = record.lines().zip(1..).map(|(text, line)| text.map(|text| (line, text)));
    let header: serde_json::Value = serde_json::from_str(&lines.next().context("it is empty")??.1)?;
    ensure!(header["version"] == VERSION, "its version is {}, and only {VERSION} is known", header["version"]);
    let header: Header = serde_json::from_value(header)?;

    let (mut history, mut report) = (History::new(&header)?, Report::default());
    loop {
        let batch = lines.by_ref().take(LINES_AT_ONCE).collect::<Result<Vec<_>, _>>()?;
        if batch.is_empty() {
            break;
        }
        let parse = |(line, text): &(usize, String)| {
            let event = serde_json::from_str::<Event>(text).map_err(Into::into);
            event.and_then(|event| parse::entry(&header, *line, event)).with_context(|| format!("line {line}"))
        };
        for entry in parallel::map(&batch, parse) {
            history.add(entry?, &mut report);
        }
    }
    history.conclude(&mut report);
    for rules in
        [spends::check, refusals::check, queries::check, treasury::check, closing::check, loss::check, service::check]
    {
        rules(&history, &mut report);
    }
    Ok(report)
}
