//! Makes the running bank's members those of `bank.toml`.
//!
//! The log lists a node from before its bundle is written until it has left, and each procedure can be repeated, so
//! after an interruption the same command carries on.

use super::vault::{self, Checked};
use super::{Operator, print};
use crate::cli::Folder;
use anyhow::{Result, ensure};
use std::collections::BTreeSet;
use tallow_admin::{ChangeMembers, ChangeStores, Enrol, Error, ReadView, ReplaceSequencer};
use tallow_protocol::{Member, NodeId, Role, View};
use tallow_setup::PlannedNode;

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    /// How long to wait without progress, for example for a new machine to be started
    #[arg(long, default_value = "10min")]
    patience: humantime::Duration,
}

pub fn run(options: Options) -> Result<()> {
    let operator = Operator::open(options.bank.open()?)?;
    let (folder, plan) = (&operator.folder, &operator.plan);
    let (checked, view) = Checked::with_bank(&operator)?;
    let known = checked.known_before.clone();
    let is_known = |node: &Member| known.iter().any(|known| known.id == node.id);
    let is_planned = |node: &Member| plan.node(&node.name).is_some();
    let strangers = view.members.iter().filter(|member| !is_known(member) && !is_planned(member));
    let strangers: Vec<_> = strangers.map(|member| member.name.as_str()).collect();
    ensure!(
        strangers.is_empty(),
        "this folder is older than the bank, and nothing was changed: the bank has {}, which neither bank.toml nor \
         vault/ knows.\nUse the newer bank.toml. To remove them, run `tallow bundles` and then this again.",
        strangers.join(", ")
    );
    let call_off = view.registry.enrolled.iter().filter(|node| is_known(node) && !is_planned(node));
    let enrol = Enrol {
        applicants: plan.nodes.iter().map(PlannedNode::applicant).collect(),
        call_off: call_off.map(|node| node.id).collect(),
        last_id_on_file: checked.vault.roster.last_id(),
    };
    Changes::new(&view, &enrol.work_out(&view)?.0, plan.dev)?.describe()?;
    if options.dry_run {
        return Ok(());
    }

    let mut vault = checked.settle(&operator)?;
    let wanted = operator.run(enrol)?;
    vault.roster.follow(&operator.run(ReadView)?, true);
    vault::publish(&operator, &vault)?;
    let new = plan.nodes.iter().zip(&wanted).filter(|(_, member)| view.member(member.id).is_none());
    for machine in new.map(|(node, _)| &node.machine).collect::<BTreeSet<_>>() {
        print(format_args!("Now copy machines/{machine} to that machine, and have `tallow start` run there."))?;
    }
    Changes::new(&view, &wanted, plan.dev)?
        .carry_out(&Operator { patience: *options.patience, ..operator.clone() }, &view)?;

    let view = operator.run(ReadView)?;
    vault.roster.follow(&view, true);
    vault::publish(&operator, &vault)?;
    folder.remove_old_bundles(plan, &vault)?;
    let matches = view.members.len() == wanted.len() && wanted.iter().all(|member| view.member(member.id).is_some());
    ensure!(matches, "another operator has changed the members meanwhile; see `tallow apply --dry-run`");
    print("The bank matches bank.toml. Copy machines/ to the machines, so that each knows the members when it starts.")
}

struct Changes {
    /// New members, and those with a new address.
    add: Vec<Member>,
    remove: Vec<Member>,
    /// The stores that are to stay. Evening them out again finishes a move that was interrupted.
    stores: Vec<Member>,
    /// Each old sequencer, and its zone's new one.
    sequencers: Vec<(NodeId, Member)>,
}

impl Changes {
    fn new(view: &View, wanted: &[Member], is_dev: bool) -> Result<Self> {
        let mut add: Vec<_> = wanted.iter().filter(|member| !view.members.contains(member)).cloned().collect();
        let remove = view.members.iter().filter(|member| wanted.iter().all(|kept| kept.id != member.id));
        let remove: Vec<_> = remove.cloned().collect();
        let mut sequencers = Vec::new();
        for old in with(&remove, &[Role::Sequencer]) {
            let new = with(wanted, &[Role::Sequencer]).into_iter().find(|new| new.zone == old.zone);
            ensure!(new.is_some(), "{} must be replaced by a sequencer in its own zone, {}", old.name, old.zone);
            sequencers.extend(new.map(|new| (old.id, new)));
        }
        for Member { id, name, .. } in with(&add, &[Role::Sequencer]) {
            let replaces = sequencers.iter().any(|(_, new)| new.id == id);
            // `tallow dev --port` moves every node, and the bundles' routes go on covering that.
            add.retain(|node| replaces || node.id != id);
            ensure!(
                replaces || is_dev,
                "a sequencer cannot change its address; give {name} a new name, and it will be replaced"
            );
        }
        Ok(Self { add, remove, stores: with(wanted, &[Role::Store]), sequencers })
    }

    fn describe(&self) -> Result<()> {
        for (verb, members) in [("add", &self.add), ("remove", &self.remove)] {
            for Member { name, role, zone, address, .. } in members {
                print(format_args!("{verb:6} {name}: a {} in zone {zone}, at {address}", role.name()))?;
            }
        }
        Ok(())
    }

    /// Sequencers come first, since a bank that has lost one has no more to spare.
    fn carry_out(self, operator: &Operator, view: &View) -> Result<()> {
        let ids = |roles| with(&self.remove, roles).iter().map(|member| member.id).collect();
        let stateless = &[Role::Signer, Role::Gateway];
        // An interrupted run can leave two to remove from one zone, and the one with the vote must go first.
        let mut later = Vec::new();
        for (old, new) in self.sequencers {
            match operator.run(ReplaceSequencer::new(old, new.clone())) {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => later.push((old, new)),
                outcome => outcome?,
            }
        }
        later.into_iter().try_for_each(|(old, new)| operator.run(ReplaceSequencer::new(old, new)))?;
        operator.run(ChangeMembers { add: with(&self.add, stateless), remove: Vec::new() })?;
        let is_unfinished = view.placement.ranges.iter().any(|range| !range.incoming.is_empty())
            || self.stores.iter().any(|store| view.placement.owned_by(store.id).is_empty());
        let stores = if is_unfinished { self.stores } else { with(&self.add, &[Role::Store]) };
        operator.run(ChangeStores::new(stores, ids(&[Role::Store])))?;
        let old: Vec<_> = ids(stateless);
        if !old.is_empty() {
            super::status::wait_until_up(operator, &with(&self.add, stateless))?;
            operator.run(ChangeMembers { add: Vec::new(), remove: old })?;
        }
        Ok(())
    }
}

fn with(members: &[Member], roles: &[Role]) -> Vec<Member> {
    members.iter().filter(|member| roles.contains(&member.role)).cloned().collect()
}
