//! `tallow recover`.

use super::Operator;
use super::archive::{self, Trouble};
use crate::terminal::{Folder, print};
use anyhow::{Context, Result, bail, ensure};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use tallow_admin::{
    Applicant, CheckSources, Ending, Exposure, RaiseBooks, RaiseLoss, Recover, RecoverOptions, SourceCheck,
};
use tallow_cashu::amount::Typed;
use tallow_disk::OsDisk;
use tallow_protocol::message::recover::InputCopy;
use tallow_protocol::{Fingerprint, Ledger, Role};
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
    /// that your core system has paid. On a bank that has had a loss and has no new one, it raises the sum of all accepted
    /// losses to this much.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    accept_loss: Option<Amount>,
    /// The last payout that the core system has saved. Without it, numbers jump ahead after an unknown loss
    #[arg(long, value_name = "NUMBER", requires = "accept_loss", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    last_payout: Option<u64>,
    // It ends a hold with no loss recorded. There is no gain to measure. It is off since a wrong answer lets spent
    // coins clear again, so turn it on only when you know that no disk was restored. See journal/vouching.md.
    /// After a reboot of every sequencer's machine: no disk was restored from a backup, so nothing is missing
    #[arg(long)]
    disks_are_current: bool,
    // It restores with no loss recorded, so mints are not held and no numbers jump. It is off since a wrong answer lets
    // spent coins clear again, so turn it on only when you know the bucket. See journal/bugs/relic-14-a-whole-restore-reports-a-loss.md.
    /// For a restore under `at_risk = 0`: the bank wrote to this archive until it stopped, so nothing is missing
    ///
    /// Never give it for a copy of the bucket, a bucket that was restored, or one that the bank had given up.
    #[arg(long)]
    archive_is_current: bool,
    // Payments clear as soon as the command ends, and not after one more. It is off since a wrong answer lets a thief's
    // coins clear, so turn it on only when you know what every operator has done. See journal/holds-after-a-loss.md.
    /// No operator has lately frozen, revoked or rotated anything, so do not pause payments after an unknown loss
    #[arg(long, requires = "accept_loss")]
    changes_are_current: bool,
    /// Rehearse a restore from a copy of the archive. The restored bank answers queries and retries, and never signs a new coin
    #[arg(long, requires = "accept_loss", conflicts_with_all = ["disks_are_current", "archive_is_current", "without"])]
    drill: bool,
    /// Keep the records in this copy of a store's or sequencer's data folder. May be given for several
    ///
    /// The folder is only read. Whoever could change it can forge money, so give none from a machine that was stolen.
    #[arg(long, value_name = "FOLDER")]
    store_backup: Vec<PathBuf>,
    /// Give up the records of this store or sequencer without reading them. May be given for several
    ///
    /// Payments wait while a store on another history is read whole. The spends that only that node has are then lost, and
    /// it refills from its peers. `--without archive` does the same for an archive that is lost or out of reach.
    /// `--without SEED` gives up any coins of a seed that only the signers know of.
    #[arg(long, value_name = "NODE")]
    without: Vec<String>,
    // There is no gain to measure. It is off since the coins that were spent in those objects can then be spent again, so
    // turn it on only if no sound copy of them can be put back. See journal/archive.md.
    /// Go on although objects of the archive are missing or damaged, or the bank has abandoned it; see `tallow verify-archive`
    #[arg(long, requires = "accept_loss")]
    skip_damaged_objects: bool,
    // Payments in the newest keysets clear after a small part of a restore's time. It is off since damage to the rest shows only
    // once the bank runs again, and any further recovery from the stores then counts as a loss. Turn it on if a whole restore
    // would take longer than wallets can wait. See journal/restoring-newest-first.md.
    /// For a restore from the archive alone: clear payments in the newest keysets while the older ones are still being read
    #[arg(long, conflicts_with_all = ["skip_damaged_objects", "store_backup"])]
    newest_first: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// A whole number of the smallest unit, or a value with a decimal point.
#[derive(Clone, Copy, Debug)]
enum Amount {
    Whole(u128),
    Value(Typed),
}

/// A bound counts turnover, which can pass 2^64. The books add up all losses, so each leaves room for that.
fn parse_amount(text: &str) -> Result<Amount> {
    if text.contains('.') {
        return Ok(Amount::Value(text.parse()?));
    }
    let amount: u128 = text.parse()?;
    ensure!(amount < 1 << 112, "it must be below 2^112");
    Ok(Amount::Whole(amount))
}

pub fn run(options: Options) -> Result<ExitCode> {
    let (skips_damage, archive_is_current) = (options.skip_damaged_objects, options.archive_is_current);
    let (newest_first, changes_are_current, is_drill) =
        (options.newest_first, options.changes_are_current, options.drill);
    let Options { bank, dry_run, accept_loss, last_payout, disks_are_current, store_backup, without, json, .. } =
        options;
    let folder = bank.open()?;
    // A named operator can end a power cut, so that admin/ and the vault may stay in the safe.
    let is_power_cut = disks_are_current && accept_loss.is_none() && store_backup.is_empty() && !archive_is_current;
    let is_named = is_power_cut && !folder.holds(Role::Admin) && folder.holds(Role::Operator);
    let role = if is_named { Role::Operator } else { Role::Admin };
    let operator = Operator { is_dry_run: dry_run, ..Operator::open(folder)?.acting_as(role)? };
    let operator = if is_named { operator } else { with_vault(operator) };
    let accepted_loss = match accept_loss {
        Some(Amount::Value(value)) => Some(value.in_unit(&operator.plan.unit)?.into()),
        Some(Amount::Whole(amount)) => Some(amount),
        None => None,
    };
    let options = RecoverOptions {
        dry_run,
        accepted_loss,
        last_payout,
        disks_are_current,
        archive_is_current,
        changes_are_current,
        is_drill,
    };
    let mut recover = prepare(&operator, role, options, &store_backup)?;
    let (archives, nodes): (Vec<_>, Vec<_>) = without.into_iter().partition(|name| name == "archive");
    for name in nodes {
        match name.parse() {
            Ok(seed) if operator.plan.node(&name).is_none() => recover.do_without_seed(seed),
            _ => recover.do_without(name),
        }
    }
    if !archives.is_empty() && accepted_loss.is_some() {
        refuse_useless_sacrifice(&operator)?;
        recover.do_without_archive();
    }
    if skips_damage || !archives.is_empty() && accepted_loss.is_some() {
        recover.end_restore();
    }
    let trouble = Trouble::default();
    // Only the vault has the archive's key. The leader compares its log with the archive too, but not if the bucket is down.
    ensure!(
        !is_named || operator.plan.archive.is_none() || !archives.is_empty(),
        "only vault/ can check the disks against the archive; run this beside admin/ and vault/, or add `--without archive`"
    );
    if archives.is_empty() && !is_named {
        match archive::input_copy(&operator, &options, skips_damage, &trouble)? {
            Some(archive) => {
                if is_drill {
                    refuse_live_archive(&operator, &archive.summary().ledger)?;
                }
                recover.add_input_copy(Box::new(if newest_first { archive.newest_first() } else { archive }))
            }
            None if is_drill => bail!("a drill restores from a copy of the archive, and bank.toml names none"),
            // The sequencers may have been too late to say that there is one.
            None if accepted_loss.is_some() || disks_are_current => recover.expect_no_archive(),
            None => {}
        }
    }
    let mut report = operator.run(recover).map_err(|error| trouble.explain(error))?;
    ensure!(
        !is_named || report.ending != Ending::Declined,
        "more is wrong than a power cut, and nothing was changed; run `tallow recover` beside admin/ and vault/"
    );
    ensure!(
        !is_drill || report.is_drill || matches!(report.ending, Ending::Declined | Ending::Possible),
        "this bank was not restored as a drill, so its coins are real money; erase its disks, and restore it with `--drill`"
    );
    // A run that records no loss of its own raises the sum, whether or not the bank had a leader when it looked.
    let is_running = matches!(report.ending, Ending::Healthy | Ending::Recovered | Ending::Resumed);
    if let Some(sum) = options.accepted_loss.filter(|_| is_running && report.loss == Exposure::Nothing) {
        let raised = operator.run(RaiseLoss::new(sum, dry_run));
        report.accepted = Some(
            raised
                .context("the bank needs no more recovery, but its accepted loss may not be raised; run this again")?,
        );
    }
    if report.ending != Ending::Declined && !dry_run {
        super::mints::note_hold(&operator);
    }
    if report.awaits_recount && !dry_run && !report.is_restoring {
        // Payments clear by now, so nothing that goes wrong here may hide the report.
        report.deficit = operator.run(RaiseBooks::default()).unwrap_or_default();
        report.awaits_recount = report.deficit.is_none();
    }
    let check = match (report.ending, report.loss) {
        (Ending::Recovered | Ending::Resumed, Exposure::Nothing) if !report.is_restoring => {
            operator.run(CheckSources::new(!report.refilling.is_empty())).unwrap_or(SourceCheck::Unfinished)
        }
        _ => SourceCheck::Sound,
    };
    report.is_unchecked = check != SourceCheck::Sound;
    print(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })?;
    if let SourceCheck::Failed(why) = check {
        bail!("{why}; see `tallow status`, and run `tallow recover` again with every backup");
    }
    Ok(if report.ending == Ending::Declined { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Under a limit, nothing commits until the bucket answers. So giving up one that is out of reach would reopen the bank no
/// sooner, and would hide its spends for good once it is back.
fn refuse_useless_sacrifice(Operator { folder, plan, .. }: &Operator) -> Result<()> {
    if plan.archive.as_ref().is_none_or(|planned| planned.at_risk.is_none()) {
        return Ok(());
    }
    let state = match folder.archive()?.map(|access| access.open()).transpose()?.map(|archive| archive.tip()) {
        Some(Err(error)) => format!("cannot be read: {error}"),
        // A share that is not mounted looks like this, and no leader writes there.
        Some(Ok(tip)) if tip.number == 0 => "is empty".into(),
        Some(Ok(_)) | None => return Ok(()),
    };
    bail!(
        "under `at_risk` no payment clears without the archive, which {state}\nNothing was changed. Run this again without \
         `--without archive` once it is back. If it is lost for good, first name a `url` that works in bank.toml, and run \
         `tallow bundles --without archive`"
    )
}

/// A drill's machines must not be able to reach the bank's own archive, though they only read. `ledger` is the archived one.
fn refuse_live_archive(operator: &Operator, ledger: &Ledger) -> Result<()> {
    let archive = operator.folder.archive()?.context("vault/ names no archive")?.open()?;
    let is_named = ledger.archive.into_iter().chain(ledger.next_archive.flatten()).any(|it| archive.is_named(it));
    ensure!(
        !is_named,
        "{} is the real bank's own archive, so nothing was changed; copy it, name the copy in bank.toml, and run `tallow bundles`",
        archive.url()
    );
    Ok(())
}

/// Only the vault's certificate may write a history. Without it, the command still looks, and stops before its first change.
fn with_vault(operator: Operator) -> Operator {
    match operator.folder.holds(Role::Vault).then(|| operator.folder.settings_as(Role::Vault, &operator.plan)) {
        Some(Ok(_)) => return Operator { role: Some(Role::Vault), ..operator },
        Some(Err(error)) => eprintln!("warning: the vault cannot be used: {error}"),
        None => {}
    }
    operator
}

/// Tells the procedure all that the folder knows beyond `admin/`, which may be older than `bank.toml`.
fn prepare(operator: &Operator, role: Role, options: RecoverOptions, backups: &[PathBuf]) -> Result<Recover> {
    let settings = operator.folder.settings_as(role, &operator.plan)?;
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
    recover.remember_roster(roster.last_id(), roster.view_version());
    recover.expect_spares(operator.plan.spares());
    operator.folder.last_view()?.into_iter().for_each(|view| recover.remember_view(view));
    recover.remember_former(operator.folder.former_members()?);
    if let Some(Kept { seen, view, former }) = further {
        recover.remember(seen);
        recover.remember_former(former);
        // It takes the place of the older view.
        view.into_iter().for_each(|view| recover.remember_view(view));
    }
    for folder in backups {
        let bank = settings.credentials.identity().bank;
        recover.add_input_copy(
            open_backup(folder, backups, bank)
                .with_context(|| format!("cannot use the backup {}", folder.display()))?,
        );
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

fn open_backup(folder: &Path, all: &[PathBuf], bank: Fingerprint) -> Result<Box<dyn InputCopy>> {
    ensure!(folder.is_dir(), "there is no such folder");
    let given = Vec::from_iter(all.iter().filter_map(|it| it.canonicalize().ok()));
    for entry in folder.read_dir()? {
        let entry = entry?;
        let is_aside = entry.file_name().to_string_lossy().starts_with(crate::node::ASIDE_PREFIX);
        ensure!(
            !is_aside || given.contains(&entry.path().canonicalize()?),
            "the data of an earlier node of that name was set aside in {}; give that folder to `--store-backup`, or move it away",
            entry.path().display()
        );
    }
    let disk = Arc::new(OsDisk::new(folder)?.read_only());
    Ok(match tallow_sequencer::Backup::is_in(&*disk)? {
        true => Box::new(tallow_sequencer::Backup::open(disk, bank)?),
        false => Box::new(tallow_store::Backup::open(disk, bank)?),
    })
}
