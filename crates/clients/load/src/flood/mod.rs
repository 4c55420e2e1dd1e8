//! One hostile client, for testing that a bank's other customers do not notice it.
//!
//! `attacks` holds what the client does, and `bystander` the honest requests that `tallow load run` does not make.

mod attacks;
mod bystander;
mod coins;

use crate::OwnBank;
use crate::session::open_files_max;
use anyhow::{Context, Result};
use attacks::{Attack, Kind};
use coins::Issuer;
use serde_json::json;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tallow_runtime::block_on;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Flood {
    /// What the hostile client does.
    #[arg(value_enum)]
    kind: Kind,
    /// The folder of a bank that is only for trials. Its first gateway is the target.
    #[arg(long)]
    pub dir: PathBuf,
    /// How long the flood lasts.
    #[arg(long, default_value = "10s", value_parser = tallow_time::parse_duration)]
    duration: Duration,
    /// Connections to keep open [default: depends on the kind]
    #[arg(long)]
    connections: Option<usize>,
    /// Once ready, wait for a line on standard input before beginning.
    #[arg(long)]
    wait: bool,
}

/// Prints a line when the flood is ready, and a line of JSON when it has ended.
pub(crate) fn run(flood: &Flood, bank: OwnBank) -> Result<()> {
    let issuer = Arc::new(Issuer::new(bank)?);
    // The rest of the open files are for the bystander.
    let connections = flood.connections.unwrap_or(flood.kind.connections()).min(open_files_max().saturating_sub(50));
    let (attack, duration) = (Attack::prepare(flood.kind, issuer.clone())?, flood.duration);
    writeln!(std::io::stdout(), "ready")?;
    if flood.wait {
        std::io::stdin().read_line(&mut String::new())?;
    }
    let bystander = std::thread::spawn(move || block_on(bystander::watch(issuer, duration)));
    let (outcomes, neighbour) = block_on(attack.run(connections, duration))?;
    let [large_swaps, notices] = bystander.join().ok().context("the bystander panicked")???;
    let honest = json!({ "neighbour": neighbour, "large_swaps": large_swaps, "notices": notices });
    Ok(writeln!(std::io::stdout(), "{}", json!({ "hostile": outcomes, "honest": honest }))?)
}
