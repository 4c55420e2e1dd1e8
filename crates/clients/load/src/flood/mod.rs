//! One hostile client, for testing that a bank's other customers do not notice it.
//!
//! `attacks` holds what the client does, and `bystander` the honest requests that `tallow load run` does not make.

mod attacks;
mod bystander;
mod coins;

use crate::OwnBank;
use crate::args::Flood;
use crate::limits::open_files_max;
use anyhow::{Context, Result};
use attacks::Attack;
use coins::Issuer;
use serde_json::json;
use std::io::Write;
use std::sync::Arc;
use tallow_runtime::block_on;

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
