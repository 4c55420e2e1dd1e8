//! The commands that come before a bank runs.

use crate::cli::Folder;
use crate::operate::print;
use crate::sizing::Traffic;
use anyhow::{Result, ensure};
use serde_json::json;
use std::path::Path;
use std::time::{Duration, SystemTime};
use tallow_admin::Permit;
use tallow_cashu::amount;
use tallow_setup::{BankFolder, Plan, PlannedNode};

const KEYSETS_MANY: u64 = 1000;
/// A little over what `active = "1h"` gives with the other defaults, which is the most that has been tried.
const KEYSETS_MAX: u64 = 20_000;

#[derive(Debug, clap::Args)]
pub struct InitOptions {
    #[command(flatten)]
    bank: Folder,
    /// How long the bundles can create the bank, at most 30 days; until then, a stray copy of them could do so a second time
    #[arg(long, value_name = "TIME", default_value = "3days", value_parser = tallow_time::parse_duration)]
    start_within: Duration,
}

pub fn check(file: &Path, traffic: &Traffic) -> Result<()> {
    let plan = Plan::read(file)?;
    plan.refuse_hazards(file)?;
    if let Err(error) = plan.demand_archive(file) {
        eprintln!("warning: {error}");
    }
    check_keysets(&plan)?;
    check_unit(&plan)?;
    let days = |seconds| match seconds % 86_400 {
        0 => format!("{} days", seconds / 86_400),
        _ => format!("{seconds} s"),
    };
    let schedule = plan.schedule;
    let [active, spendable, retried] = [schedule.active, schedule.spendable, schedule.retry_window].map(days);
    let urls = plan.urls.iter().map(|url| tallow_client::public_url(url)).collect::<Vec<_>>().join(" ");
    print(format_args!("{}: unit {}, fee {} ppk, at {urls}", plan.name, plan.unit, plan.fee_ppk))?;
    if amount::decimals(&plan.unit) > 0 {
        print(format_args!("Amounts count the minor unit: 150 is {}.", amount::show(150u8, &plan.unit)))?;
    }
    print(format_args!(
        "A keyset is active for {active}, then spendable for {spendable}, then retried for {retried}."
    ))?;
    let width = plan.nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    for node in &plan.nodes {
        let (name, role, zone, address) = (&node.name, node.role.name(), &node.zone, &node.address);
        print(format_args!("  {name:width$}  {role:9}  zone {zone}  {address}  metrics {}", node.metrics_address))?;
    }
    traffic.print_needs(&plan)
}

/// The unit never changes, so this too is a mistake only for a new bank.
fn check_unit(plan: &Plan) -> Result<()> {
    ensure!(plan.unit != "auth", "Cashu reserves the unit \"auth\" for its logins, so no wallet takes it for money");
    Ok(())
}

/// Every change of keysets sends all their keys to every gateway, and a signer derives them all when it starts.
///
/// The epochs never change, so this is no mistake of the plan's for a bank that exists, whose commands must go on working.
fn check_keysets(Plan { schedule, dev, .. }: &Plan) -> Result<()> {
    let count = (schedule.active + schedule.spendable + schedule.retry_window) / schedule.active;
    let cause = format!("these epochs keep {count} keysets live, and each change of keysets then holds payments up");
    ensure!(
        *dev || count <= KEYSETS_MAX,
        "{cause}; a new bank may have at most {KEYSETS_MAX}, so make `active` longer or `spendable` shorter"
    );
    if count > KEYSETS_MANY {
        eprintln!("warning: {cause}; see docs/sizing.md");
    }
    Ok(())
}

pub fn targets(folder: &BankFolder) -> Result<()> {
    let target = |node: &PlannedNode| {
        let labels = json!({ "node": node.name, "role": node.role.name(), "zone": node.zone });
        json!({ "targets": [node.metrics_address], "labels": labels })
    };
    print(serde_json::to_string_pretty(&folder.plan()?.nodes.iter().map(target).collect::<Vec<_>>())?)
}

pub fn init(InitOptions { bank, start_within }: InitOptions) -> Result<()> {
    ensure!(
        start_within.as_secs() <= Permit::LIFE_MAX,
        "--start-within can be at most 30days, since a machine may remember no longer that it has created the bank"
    );
    let folder = bank.open()?;
    check_keysets(&folder.plan()?)?;
    check_unit(&folder.plan()?)?;
    create_bank(&folder, start_within)?;
    let start_within = tallow_time::format_duration(start_within);
    print(format_args!(
        "Created a bank in {}.\n\n\
         \x20 vault/      signing keys and the certificate authority: back it up now, and keep it off the nodes\n\
         \x20 treasury/   the key that issues money: for the treasury alone\n\
         \x20 admin/      the certificate for status, audit and other operators' commands\n\
         \x20 machines/   a folder for each machine\n\n\
         Copy each folder in machines/ to its machine, and within {start_within} run there:  tallow start --new-bank FOLDER",
        folder.path().display()
    ))
}

pub fn create_bank(folder: &BankFolder, start_within: Duration) -> Result<()> {
    Ok(folder.create_bank(&folder.plan()?, SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), start_within)?)
}

/// Call it once the bank has answered. Bundles that are copied from here afterwards cannot create the bank again.
pub fn withdraw_permits(folder: &BankFolder) {
    if let Err(error) = folder.withdraw_permits() {
        eprintln!("warning: the bank exists, but a permit to create it could not be deleted: {error}");
    }
}
