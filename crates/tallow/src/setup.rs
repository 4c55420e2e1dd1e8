//! The commands that come before a bank runs.

use crate::operate::{Operator, apply, terms};
use crate::sizing::Traffic;
use crate::terminal::{Folder, print};
use anyhow::{Result, ensure};
use serde_json::json;
use std::path::Path;
use std::time::{Duration, SystemTime};
use tallow_admin::Permit;
use tallow_cashu::amount;
use tallow_manifests::Manifests;
use tallow_setup::{BankFolder, Plan, PlannedNode};

#[derive(Debug, clap::Args)]
pub struct InitOptions {
    #[command(flatten)]
    bank: Folder,
    /// How long the bundles can create the bank, at most 30 days; until then, a stray copy of them could do so a second time
    #[arg(long, value_name = "TIME", default_value = "3days", value_parser = tallow_time::parse_duration)]
    start_within: Duration,
}

#[derive(Debug, clap::Args)]
pub struct ManifestsOptions {
    #[command(flatten)]
    bank: Folder,
    /// Print only the Jobs that give a new bank its first log. Run them once, and keep them out of anything that is applied again
    #[arg(long, conflicts_with = "only")]
    new_bank: bool,
    /// Print only the Secrets, or only the rest, which is safe to keep in version control
    #[arg(long, value_name = "PART", value_parser = ["secrets", "rest"])]
    only: Option<String>,
}

pub fn manifests(ManifestsOptions { bank, new_bank, only }: ManifestsOptions) -> Result<()> {
    let folder = bank.open()?;
    let plan = folder.plan()?;
    let manifests = Manifests::new(&folder, &plan)?;
    if !new_bank && manifests.has_permits() {
        eprintln!(
            "note: for a new bank, apply this only once the Jobs of `tallow manifests --new-bank` have completed"
        );
    }
    let yaml = match only.as_deref() {
        _ if new_bank => manifests.new_bank()?,
        Some("secrets") => manifests.secrets()?,
        Some(_) => manifests.without_secrets()?,
        None => manifests.all()?,
    };
    print(yaml.trim_end())
}

pub fn check(file: &Path, traffic: &Traffic) -> Result<()> {
    let plan = Plan::read(file)?;
    plan.refuse_hazards(file)?;
    let folder = BankFolder::new(std::path::absolute(file)?.parent().unwrap_or(file))?;
    terms::check(&plan, file, folder.known_view().as_ref())?;
    folder.roster().iter().try_for_each(|roster| roster.refuse_dev(&plan, file))?;
    let schedule = plan.terms.schedule;
    let [active, spendable, retried] = [schedule.active, schedule.spendable, schedule.retry_window].map(terms::span);
    let urls = plan.urls.iter().map(|url| tallow_client::public_url(url)).collect::<Vec<_>>().join(" ");
    print(format_args!("{}: unit {}, fee {} ppk, at {urls}", plan.terms.name, plan.unit, plan.terms.fee_ppk))?;
    if amount::decimals(&plan.unit) > 0 {
        print(format_args!("Amounts count the minor unit: 150 is {}.", amount::show(150u8, &plan.unit)))?;
    }
    print(format_args!(
        "A keyset is active for {active}, then spendable for {spendable}, then retried for {retried}."
    ))?;
    let width = plan.nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
    for node in &plan.nodes {
        let (name, role, zone, address) = (&node.name, node.role.name(), &node.zone, &node.address);
        let (metrics, spare) = (&node.metrics_address, if node.is_spare { "  spare" } else { "" });
        print(format_args!("  {name:width$}  {role:9}  zone {zone}  {address}  metrics {metrics}{spare}"))?;
    }
    traffic.print_needs(&plan)?;
    let operator = Operator { is_dry_run: true, ..Operator::with_plan(folder, plan) };
    apply::check(&operator)?;
    Ok(operator.plan.demand_choices(file)?)
}

pub fn targets(folder: &BankFolder) -> Result<()> {
    let target = |node: &PlannedNode| {
        let mut labels = json!({ "node": node.name, "role": node.role.name(), "zone": node.zone });
        if node.may_stop() {
            labels["may_stop"] = "true".into();
        }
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
    terms::check(&folder.plan()?, &folder.plan_path(), None)?;
    create_bank(&folder, start_within)?;
    let start_within = tallow_time::format_duration(start_within);
    let plan = folder.plan()?;
    let next = match plan.kubernetes {
        Some(_) => {
            format!("Within {start_within}, run:  tallow manifests --new-bank | kubectl apply --server-side -f -")
        }
        None => format!(
            "Copy each folder in machines/ to its machine, and within {start_within} run there:  tallow start --new-bank FOLDER"
        ),
    };
    print(format_args!(
        "Created a bank in {}.\n\n\
         \x20 vault/      signing keys and the certificate authority: back it up now, and keep it off the nodes\n\
         \x20 treasury/   the key that issues money: for the treasury alone\n\
         \x20 admin/      the certificate that can accept a loss: guard it, and give people their own by `tallow operators add`\n\
         \x20 auditor/    the certificate for status and audit, which can change nothing\n\
         \x20 machines/   a folder for each machine\n\n\
         {next}",
        folder.path().display()
    ))?;
    remind_of_key_source(&plan)
}

/// Call it when the vault has keys that the signers lack.
pub fn remind_of_key_source(plan: &Plan) -> Result<()> {
    let reminder =
        "The bundles hold no keys, so also put vault/keys.json where [keys] in bank.toml has the signers get it.";
    plan.key_source.as_ref().map_or(Ok(()), |_| print(reminder))
}

pub fn create_bank(folder: &BankFolder, start_within: Duration) -> Result<()> {
    let plan = folder.plan()?;
    folder.create_bank(&plan, SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), start_within)?;
    let mut vault = folder.vault(&plan)?;
    // An interrupted run may have made the bank from another plan.
    if vault.genesis.terms == plan.terms {
        apply::note_agreement(&plan, &mut vault)?;
    }
    Ok(vault.save()?)
}

/// Call it once the bank has answered. Bundles that are copied from here afterwards cannot create the bank again.
pub fn withdraw_permits(folder: &BankFolder) {
    if let Err(error) = folder.withdraw_permits() {
        eprintln!("warning: the bank exists, but a permit to create it could not be deleted: {error}");
    }
}
