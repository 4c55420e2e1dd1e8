//! Makes the running bank's terms and members those of `bank.toml`. `check` and `bundles` refuse a plan by the same rules.
//!
//! The log lists a node from before its bundle is written until it has left, and each procedure can be repeated, so
//! after an interruption the same command carries on. Each step is therefore guarded by the state of the bank, and never by
//! what this run has added: an earlier one may have added it.

use super::archive_change::{Change, Without, follow_archive};
use super::members::Changes;
use super::shares::Shares;
use super::vault::{self, Checked, GLANCE};
use super::{Operator, archive_change, drift, terms};
use crate::terminal::{Folder, print};
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_admin::{Enrol, ReadView};
use tallow_protocol::{Member, Role, View};
use tallow_setup::{ArchiveAccess, Plan, PlannedNode, Vault};

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    /// How long to wait without progress, for example for a new machine to be started
    #[arg(long, default_value = "10min", value_parser = tallow_time::parse_duration)]
    patience: Duration,
    // There is no gain to measure. It is off since an old plan could lift a limit unnoticed, so turn it on only to lift one, or to
    // undo another operator's change. See journal/bugs/trail-6-an-old-plan-undid-a-remedy.md.
    /// Also raise or remove limits, and undo changes of the terms or the archive that were not made from this folder
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    without: Without,
}

#[derive(Debug, clap::Args)]
pub struct BundlesOptions {
    #[command(flatten)]
    bank: Folder,
    #[command(flatten)]
    without: Without,
}

pub fn run(options: Options) -> Result<()> {
    let operator = Operator::open(options.bank.open()?)?;
    let (folder, plan) = (&operator.folder, &operator.plan);
    if !options.dry_run {
        archive_change::replace_refused_credentials(&operator)?;
    }
    let (mut checked, view) = Checked::with_bank(&operator)?;
    refuse_strangers(&operator, &checked)?;
    let archive = vet_with_bank(&operator, &mut checked.vault, &view)?;
    plan.demand_choices(&folder.plan_path())?;
    archive.refuse_during_restore(&options.without)?;
    let settings = settings(plan, &view, &archive);
    if !options.overwrite {
        drift::refuse(&settings, &checked.vault.roster.agreed)?;
        drift::refuse_lifting(&settings)?;
    }
    drift::forget_edited(&settings, &mut checked.vault.roster.agreed);
    let is_unwanted = |node: &&Member| checked.knew(node) && plan.node(&node.name).is_none();
    let call_off = view.registry.enrolled.iter().filter(is_unwanted);
    let enrol = Enrol {
        applicants: plan.nodes.iter().map(PlannedNode::applicant).collect(),
        call_off: call_off.map(|node| node.id).collect(),
        last_id_on_file: checked.vault.roster.last_id(),
    };
    terms::describe(plan, &view)?;
    Changes::allowed(&operator, &view)?.describe()?;
    let listed = Vec::from_iter(view.members.iter().filter(|member| plan.node(&member.name).is_some()).cloned());
    Shares::work_out(&operator, &view, &listed, &checked.vault.roster.arriving)?.describe()?;
    archive.describe()?;
    if options.dry_run {
        return Ok(());
    }

    let archive = archive.with_secret(plan, &mut checked.vault)?;
    archive.prepare(plan)?;
    options.without.begin_anew(&operator, &checked.vault)?;
    archive.lift_limit(&operator, &checked.vault)?;
    archive.leave(&operator, &checked.vault, &options.without)?;
    let running = checked.running.clone();
    let mut vault = checked.settle(&operator)?;
    terms::apply(&operator)?;
    let wanted = operator.run(enrol)?;
    vault.roster.follow(&operator.run(ReadView)?, true);
    vault::publish(&operator, &vault)?;
    let is_settled =
        |member: &Member| vault.genesis.members.contains(member) || running.iter().any(|node| node.id == member.id);
    let new = plan.nodes.iter().zip(&wanted).filter(|(_, member)| !is_settled(member));
    for machine in new.map(|(node, _)| &node.machine).collect::<BTreeSet<_>>() {
        print(match plan.kubernetes {
            Some(_) => format!("Now apply the output of `tallow manifests`, which starts the new pods of {machine}."),
            None => format!("Now copy machines/{machine} to that machine, and have `tallow start` run there."),
        })?;
    }
    archive.carry_out(&Operator { patience: options.patience, ..operator.clone() }, &vault)?;
    if let Some(planned) = plan.archive.as_ref().filter(|planned| planned.key_number > 1) {
        operator.acting_as(Role::Vault)?.run(tallow_admin::Change::RetireArchiveKeys(planned.key_number))?;
    }
    note_agreement(plan, &mut vault)?;
    let shares = Shares::work_out(&operator, &view, &wanted, &vault.roster.arriving)?;
    vault.roster.arriving = shares.awaited().collect();
    vault.save()?;
    Changes::new(&view, &wanted, plan.dev)?
        .carry_out(&Operator { patience: options.patience, ..operator.clone() }, shares)?;
    vault.roster.arriving.clear();

    let view = operator.run(ReadView)?;
    vault.roster.follow(&view, true);
    vault::publish(&operator, &vault)?;
    folder.remove_old_bundles(plan, &vault)?;
    let matches = view.members.len() == wanted.len() && wanted.iter().all(|member| view.member(member.id).is_some());
    ensure!(matches, "another operator has changed the members meanwhile; see `tallow apply --dry-run`");
    operator.await_archive()?;
    let next =
        plan.kubernetes.as_ref().map_or("Copy machines/ to the machines", |_| "Apply `tallow manifests` to the pods");
    print(format_args!("The bank matches bank.toml. {next}, so that each knows the members when it starts."))
}

/// `tallow bundles`.
pub fn bundles(BundlesOptions { bank, without }: BundlesOptions) -> Result<()> {
    let operator = Operator::open(bank.open()?)?;
    let mut checked = Checked::open(&operator, GLANCE)?;
    if let Some(archive) = vet(&operator, &mut checked)? {
        archive.refuse_move(&checked.vault, &without)?;
        archive.with_secret(&operator.plan, &mut checked.vault)?.prepare(&operator.plan)?;
    } else {
        archive_change::keep_needed_archive(&operator)?;
        if checked.has_heard_log && !without.is_given() {
            archive_change::refuse_empty_place(&operator, &checked.vault)?;
        }
        follow_archive(&operator.plan, &mut checked.vault)?;
    }
    without.begin_anew(&operator, &checked.vault)?;
    let has_leader = checked.view.is_some();
    let (has_heard_log, has_heard_node) = (checked.has_heard_log, !checked.running.is_empty());
    let vault = checked.settle(&operator)?;
    for PlannedNode { name, .. } in operator.plan.nodes.iter().filter(|node| vault.roster.named(&node.name).is_none()) {
        eprintln!("warning: {name} is in bank.toml but not in the bank, so it has no bundle until `tallow apply`");
    }
    for Member { name, role, zone, .. } in
        vault.roster.members().iter().filter(|it| operator.plan.node(&it.name).is_none())
    {
        eprintln!("warning: {name} is in the bank but not in bank.toml, so `tallow apply` would remove it");
        if !has_leader {
            eprintln!(
                "  For a restore, put it in bank.toml as a {} in zone {zone}, run this again, and restart any node.",
                role.name()
            );
        }
    }
    if !has_heard_log && has_heard_node {
        eprintln!("No sequencer answers, so the members may be out of date. Run this again once one does.");
    } else if !has_heard_log {
        eprintln!(
            "No node answers, so the vault was checked only against the files here. Run this again once one does."
        );
    }
    print("The bundles in machines/ and admin/ are up to date.")
}

/// Refuses what `apply --dry-run` would, but for lifting a limit, as far as this folder and the bank's state let that be known.
pub fn check(operator: &Operator) -> Result<()> {
    if !operator.folder.can_read_vault() {
        return vet_without_bank(operator);
    }
    let mut checked = Checked::open(operator, GLANCE)?;
    refuse_strangers(operator, &checked)?;
    let Some((archive, view)) = vet(operator, &mut checked)?.zip(checked.view) else { return Ok(()) };
    drift::refuse(&settings(&operator.plan, &view, &archive), &checked.vault.roster.agreed)
}

/// Opens the vault for a command that writes bundles but applies no plan, so that no edit of the plan slips in unchecked.
pub fn open_vault(operator: &Operator) -> Result<(Checked, View)> {
    let (mut checked, view) = Checked::with_bank(operator)?;
    vet_with_bank(operator, &mut checked.vault, &view)?.refuse_any(&checked.vault).map(|()| (checked, view))
}

/// Has the vault note that the bank has the plan's terms and archive.
pub fn note_agreement(plan: &Plan, vault: &mut Vault) -> Result<()> {
    let archive = plan.archive.as_ref().map(|planned| ArchiveAccess::new(planned, vault)?.open()).transpose()?;
    let archive = (archive.map(|it| it.fingerprint()), plan.archive.as_ref().and_then(|planned| planned.at_risk));
    let settings = terms::compare(plan, &plan.terms).chain(archive_change::settings(archive, archive));
    drift::note(settings.collect(), &mut vault.roster.agreed);
    Ok(())
}

fn settings(plan: &Plan, view: &View, archive: &Change) -> Vec<drift::Setting> {
    terms::compare(plan, &view.terms).chain(archive.settings()).collect()
}

/// Applies every rule on members and the archive that it can. [`Checked`] has applied those on the terms and the vault.
fn vet(operator: &Operator, checked: &mut Checked) -> Result<Option<Change>> {
    match &checked.view {
        Some(view) => vet_with_bank(operator, &mut checked.vault, view).map(Some),
        None => vet_without_bank(operator).map(|()| None),
    }
}

pub(super) fn vet_with_bank(operator: &Operator, vault: &mut Vault, view: &View) -> Result<Change> {
    Changes::allowed(operator, view)?.refuse_unsafe_moves(operator, vault, view)?;
    let least = view.controls.archive_key_min;
    ensure!(
        operator.plan.archive.as_ref().is_none_or(|planned| planned.key_number >= least),
        "the bank has retired the archive's keys below `key_number = {least}`, which a thief may have, so nothing was changed; \
         use the newer bank.toml"
    );
    let archive = Change::work_out(operator, vault)?;
    archive.try_access_key(&operator.plan)?;
    drift::note(settings(&operator.plan, view, &archive), &mut vault.roster.agreed);
    Ok(archive)
}

/// Any address may change while the bank is down, since a restore on new machines begins so.
fn vet_without_bank(operator: &Operator) -> Result<()> {
    // An older view may list a node whose name has since been given to another.
    let is_latest = |view: &View| operator.folder.roster().is_ok_and(|it| it.view_version() <= view.version);
    operator.folder.known_view().filter(is_latest).map_or(Ok(()), |view| Changes::allowed(operator, &view).map(drop))
}

/// An old folder must not remove the nodes that another operator has added. `bundles` is how it learns of them.
fn refuse_strangers(Operator { plan, .. }: &Operator, checked: &Checked) -> Result<()> {
    let members = checked.view.iter().flat_map(|view| &view.members);
    let strangers = members.filter(|member| !checked.knew(member) && plan.node(&member.name).is_none());
    let strangers: Vec<_> = strangers.map(|member| member.name.as_str()).collect();
    ensure!(
        strangers.is_empty(),
        "this folder is older than the bank, and nothing was changed: the bank has {}, which neither bank.toml nor \
         vault/ knows.\nUse the newer bank.toml. To remove them, run `tallow bundles` and then this again.",
        strangers.join(", ")
    );
    Ok(())
}
