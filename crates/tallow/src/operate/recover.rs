//! `tallow recover`.

use super::{Operator, print};
use crate::cli::Folder;
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use tallow_admin::{Applicant, Backup, Ending, RaiseLoss, Recover, RecoverOptions};
use tallow_disk::OsDisk;
use tallow_protocol::{Fingerprint, Role};
use tallow_runtime::{block_on, identify};
use tallow_setup::{Kept, PlannedNode};
use tokio::task::JoinSet;

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// Only say what would be done, and what may have been lost
    #[arg(long)]
    dry_run: bool,
    /// Go on although spends may be lost, and let keysets take back up to this much more than they issued
    ///
    /// The coins of lost spends can be spent again. The amount is no limit on what that costs: it does not cover lost payouts
    /// that your core system has paid. On a running bank that has had a loss, it raises the sum of all accepted losses to
    /// this much.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    accept_loss: Option<u128>,
    /// The last payout that the core system has saved. Without it, numbers jump ahead after an unknown loss
    #[arg(long, value_name = "NUMBER", requires = "accept_loss", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    last_payout: Option<u64>,
    // It ends a hold with no loss recorded. There is no gain to measure. It is off since a wrong answer lets spent
    // coins clear again, so turn it on only when you know that no disk was restored. See journal/vouching.md.
    /// After a reboot of every sequencer's machine: no disk was restored from a backup, so nothing is missing
    #[arg(long)]
    disks_are_current: bool,
    /// Keep the records in this backup of the data folder of a store that has been removed. May be given for several
    ///
    /// The folder is only read. Whoever could change it can mark coins as spent, so give none from a machine that was stolen.
    #[arg(long, value_name = "FOLDER")]
    store_backup: Vec<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A bound counts turnover, which can pass 2^64. The books add up all losses, so each leaves room for that.
fn parse_amount(text: &str) -> Result<u128> {
    let amount: u128 = text.parse()?;
    ensure!(amount < 1 << 112, "it must be below 2^112");
    Ok(amount)
}

pub fn run(options: Options) -> Result<ExitCode> {
    let Options { bank, dry_run, accept_loss, last_payout, disks_are_current, store_backup, json } = options;
    let options = RecoverOptions { dry_run, accepted_loss: accept_loss, last_payout, disks_are_current };
    let operator = Operator { is_dry_run: dry_run, ..Operator::open(bank.open()?)? };
    let mut report = operator.run(prepare(&operator, options, &store_backup)?)?;
    if let (Ending::Healthy, Some(sum)) = (report.ending, options.accepted_loss) {
        report.accepted = Some(operator.run(RaiseLoss::new(sum, dry_run))?);
    }
    if report.ending != Ending::Declined && !dry_run {
        super::mints::note_hold(&operator);
    }
    print(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    Ok(if report.ending == Ending::Declined { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Tells the procedure all that the folder knows beyond `admin/`, which may be older than `bank.toml`.
fn prepare(operator: &Operator, options: RecoverOptions, backups: &[PathBuf]) -> Result<Recover> {
    let settings = operator.folder.admin(&operator.plan)?;
    // The vault may be another user's.
    let in_vault = operator.folder.further_in_vault().unwrap_or_else(|error| {
        eprintln!("warning: the keysets that the vault lists are left out: {error}");
        None
    });
    let (further, roster) = match in_vault {
        Some((kept, roster)) => (Some(kept), roster),
        None => (None, operator.folder.roster()?),
    };
    let mut recover = Recover::new(options, roster.members());
    recover.remember_last_id(roster.last_id());
    operator.folder.last_view()?.into_iter().for_each(|view| recover.remember_view(view));
    recover.remember_former(operator.folder.former_members()?);
    if let Some(Kept { seen, view, former }) = further {
        recover.remember(seen);
        recover.remember_former(former);
        // It takes the place of the older view.
        view.into_iter().for_each(|view| recover.remember_view(view));
    }
    let mut folders = BTreeMap::new();
    for folder in backups {
        let bank = settings.credentials.identity().bank;
        let mut backup =
            open_backup(folder, bank).with_context(|| format!("cannot use the backup {}", folder.display()))?;
        if let Some(other) = folders.insert(backup.id(), folder) {
            bail!("{} and {} are backups of one store; give only one of them", other.display(), folder.display());
        }
        recover
            .add_backup(backup.id(), Backup { held: backup.holdings(), fetch: Box::new(move |it| backup.fetch(it)) });
    }
    // That folder may be another user's, and the bank must be recoverable without it.
    match crate::treasury_mark::kept(&operator.folder) {
        Ok(seen) => seen.into_iter().for_each(|seen| recover.remember(seen)),
        Err(error) => eprintln!("warning: the treasury's mark is left out: {error:#}"),
    }
    let planned = operator.plan.nodes.iter().filter(|node| node.role != Role::Gateway);
    let unlisted = planned.filter(|node| roster.named(&node.name).is_none());
    let unlisted: Vec<Applicant> = unlisted.map(PlannedNode::applicant).collect();
    let ask = move |node: Applicant| {
        let id = identify(settings.credentials.clone(), node.role, node.address.clone());
        async { (node, id.await) }
    };
    let asked = block_on(async { unlisted.into_iter().map(ask).collect::<JoinSet<_>>().join_all().await })?;
    asked.into_iter().for_each(|(node, id)| recover.expect(node, id));
    Ok(recover)
}

fn open_backup(folder: &Path, bank: Fingerprint) -> Result<tallow_store::Backup> {
    ensure!(folder.is_dir(), "there is no such folder");
    Ok(tallow_store::Backup::open(Arc::new(OsDisk::new(folder)?.read_only()), bank)?)
}
