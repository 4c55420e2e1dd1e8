//! The changes of members that a plan asks for: which are refused, and in what order the rest are made.

use super::shares::Shares;
use super::{Operator, print, status};
use anyhow::{Result, anyhow, ensure};
use std::cmp::Reverse;
use tallow_admin::{AddSpares, ChangeMembers, Enrol, Health, MoveSequencers, ReplaceSequencer, Status, StatusReport};
use tallow_protocol::{Member, NodeId, Role, View};
use tallow_setup::{Plan, PlannedNode, Vault, admin_settings};

/// From the members that the bank has to those of its plan.
pub struct Changes {
    /// New members, and those with a new address.
    add: Vec<Member>,
    remove: Vec<Member>,
    wanted: Vec<Member>,
    /// Each sequencer that leaves, and the one of its zone that takes its part.
    sequencers: Vec<(NodeId, Member)>,
    /// The new sequencers that replace none.
    spares: Vec<Member>,
    /// The sequencers that keep their ids at new addresses.
    moved: Vec<Member>,
}

impl Changes {
    pub fn new(view: &View, wanted: &[Member], is_dev: bool) -> Result<Self> {
        let mut add: Vec<_> = wanted.iter().filter(|member| !view.members.contains(member)).cloned().collect();
        let remove = view.members.iter().filter(|member| wanted.iter().all(|kept| kept.id != member.id));
        let remove: Vec<_> = remove.cloned().collect();
        let (mut sequencers, leaving) = (Vec::new(), with(&remove, &[Role::Sequencer]));
        for old in &leaving {
            // A zone's last sequencer to leave gets its newest as the heir, the one before it the next, and so on.
            let mut heirs = with(wanted, &[Role::Sequencer]);
            heirs.retain(|new| new.zone == old.zone);
            heirs.sort_by_key(|new| Reverse(new.id));
            let later = leaving.iter().filter(|other| other.zone == old.zone && other.id > old.id).count();
            let new = heirs.get(later).or(heirs.last());
            ensure!(new.is_some(), "{} must be replaced by a sequencer in its own zone, {}", old.name, old.zone);
            sequencers.extend(new.map(|new| (old.id, new.clone())));
        }
        let mut others = with(&add, &[Role::Sequencer]);
        others.retain(|node| view.member(node.id).is_some() || sequencers.iter().all(|(_, new)| new.id != node.id));
        let (mut moved, spares): (Vec<_>, Vec<_>) = others.into_iter().partition(|it| view.member(it.id).is_some());
        moved.retain(|node| sequencers.iter().all(|(_, new)| new.id != node.id));
        // `tallow dev --port` moves every node, and the bundles' routes go on covering that.
        if is_dev {
            add.retain(|node| !moved.contains(node));
            moved.clear();
        }
        Ok(Self { add, remove, wanted: wanted.into(), sequencers, spares, moved })
    }

    /// Refuses the changes that can never be made. It asks no node, so the view may be one from the folder.
    pub fn allowed(operator: &Operator, view: &View) -> Result<Self> {
        let applicants = operator.plan.nodes.iter().map(PlannedNode::applicant).collect();
        let (wanted, _) = Enrol { applicants, call_off: Vec::new(), last_id_on_file: NodeId(0) }.work_out(view)?;
        let changes = Self::new(view, &wanted, operator.plan.dev)?;
        changes.refuse_to_change_machines(operator, view).map(|()| changes)
    }

    /// Refuses the new addresses that the nodes, as they run now, do not allow.
    pub fn refuse_unsafe_moves(&self, operator: &Operator, vault: &Vault, view: &View) -> Result<()> {
        self.refuse_to_move_unplaced_nodes(operator, view)?;
        self.refuse_to_move_running_nodes(operator, vault, view)?;
        self.refuse_to_move_absent_sequencers(operator, vault, view)
    }

    /// The log takes a sequencer's new address only once the bank runs with it there, which the bundles' routes allow.
    fn refuse_to_move_absent_sequencers(&self, operator: &Operator, vault: &Vault, view: &View) -> Result<()> {
        if self.moved.is_empty() {
            return Ok(());
        }
        let settings =
            admin_settings(&operator.plan, vault.admin_credentials(&vault.authorities)?, view.members.clone());
        let report = operator.run_as(settings, Status::new())?;
        for member @ Member { name, .. } in &self.moved {
            ensure!(
                view.member(member.id).is_some() && health(&report, member) == Health::Up,
                "a sequencer cannot change its address; give {name} a new name, and it will be replaced. After a restore on \
                 new machines, start it at its new address first"
            );
        }
        Ok(())
    }

    /// A node with a `name` of its own keeps it when its machine is replaced. It would keep its id too, so nothing would
    /// be copied to it, and the old machine's certificate would go on working.
    fn refuse_to_change_machines(&self, Operator { folder, plan, .. }: &Operator, view: &View) -> Result<()> {
        let bundles = if folder.path().join("machines").exists() { folder.bundle_paths()? } else { Vec::new() };
        for node @ PlannedNode { name, machine, .. } in self.readdressed(plan, view) {
            ensure!(
                bundles.iter().all(|path| !path.ends_with(name) || *path == folder.bundle_path(node)),
                "{name} cannot move to another machine, {machine}, and nothing was changed. Give it a new `name` too, and it \
                 will be replaced."
            );
        }
        Ok(())
    }

    /// Only its bundle shows which machine has a node with a `name` of its own. Without that, a new address may be a new machine.
    fn refuse_to_move_unplaced_nodes(&self, Operator { folder, plan, .. }: &Operator, view: &View) -> Result<()> {
        for node @ PlannedNode { name, machine, role, .. } in self.readdressed(plan, view) {
            ensure!(
                *name == format!("{machine}-{}", role.name()) || folder.bundle_path(node).exists(),
                "{name} has a new address, and machines/ does not show that it is on {machine} already, so nothing was changed. If \
                 that machine is new, give the node a new `name` too. If not, first run `tallow bundles` with its old address."
            );
        }
        Ok(())
    }

    /// The members that keep their ids at new addresses.
    fn readdressed<'a>(&'a self, plan: &'a Plan, view: &'a View) -> impl Iterator<Item = &'a PlannedNode> {
        self.add.iter().filter(|member| view.member(member.id).is_some()).filter_map(|member| plan.node(&member.name))
    }

    /// A node binds its port when it starts, so the bank would lose one that still runs at its old address.
    pub fn refuse_to_move_running_nodes(&self, operator: &Operator, vault: &Vault, view: &View) -> Result<()> {
        let moved = with(&self.add, &[Role::Store, Role::Signer, Role::Sequencer]);
        let mut moved: Vec<_> = moved.iter().filter_map(|member| view.member(member.id)).collect();
        if moved.is_empty() {
            return Ok(());
        }
        // The vault's certificate, since admin/ may not have been written yet.
        let credentials = vault.admin_credentials(&vault.authorities)?;
        let planned = admin_settings(&operator.plan, credentials, view.members.clone());
        let mut listed = planned.clone();
        let at_new = operator.run_as(planned, Status::new())?;
        // After a restore on new machines the old addresses are dead or, in a drill, those of the live bank.
        moved.retain(|member| health(&at_new, member) == Health::Down);
        if moved.is_empty() {
            return Ok(());
        }
        listed.routes.extend(moved.iter().map(|old| (old.name.clone(), old.address.clone())));
        let at_old = operator.probe(listed, Status::new())?;
        for member @ Member { name, address, role, .. } in moved {
            let other_way = match role {
                Role::Sequencer => "There is no other way: a sequencer cannot change its address.",
                _ => "Or stop it, run this again, copy its bundle and start it, one zone at a time.",
            };
            ensure!(
                health(&at_old, member) == Health::Down,
                "{name} is running at {address}, and does not answer at its new address; nothing was changed.\nGive it a \
                 new name, and it will be replaced. {other_way}"
            );
        }
        Ok(())
    }

    pub fn describe(&self) -> Result<()> {
        for (verb, members) in [("add", &self.add), ("remove", &self.remove)] {
            for Member { name, role, zone, address, .. } in members {
                print(format_args!("{verb:6} {name}: a {} in zone {zone}, at {address}", role.name()))?;
            }
        }
        Ok(())
    }

    /// Sequencers come first, since a bank that has lost one has no more to spare.
    pub fn carry_out(self, operator: &Operator, shares: Shares) -> Result<()> {
        let ids = |roles| with(&self.remove, roles).iter().map(|member| member.id).collect();
        let stateless = &[Role::Signer, Role::Gateway];
        operator.run(MoveSequencers(self.moved.clone()))?;
        if !self.spares.is_empty() {
            operator.run(AddSpares(self.spares.clone()))?;
        }
        for (old, new) in self.sequencers.iter().cloned() {
            operator.run(ReplaceSequencer::new(old, new))?;
        }
        operator.run(ChangeMembers { add: with(&self.add, stateless), remove: Vec::new() })?;
        operator.run(shares.into_procedure(ids(&[Role::Store])))?;
        let old = with(&self.remove, stateless);
        if !old.is_empty() {
            let obstacle = |report: &StatusReport| old.iter().find_map(|old| self.obstacle_to_removing(old, report));
            let report = status::look_until(operator, operator.patience, |report| obstacle(report).is_none())?;
            obstacle(&report).map_or(Ok(()), |cause| Err(anyhow!(cause)))?;
            operator.run(ChangeMembers { add: Vec::new(), remove: ids(stateless) })?;
        }
        Ok(())
    }

    /// Why a signer or gateway must stay for now. Its removal revokes it for good.
    ///
    /// The log does not say which nodes are new, so one that runs waits for all that the plan has in its zone, but
    /// for stopped spares.
    fn obstacle_to_removing(&self, old: &Member, report: &StatusReport) -> Option<String> {
        let mut all = with(&self.wanted, &[old.role]);
        all.retain(|member| health(report, member) != Health::Stopped);
        let near: Vec<_> = all.iter().filter(|member| member.zone == old.zone).cloned().collect();
        let needs_each = !near.is_empty() && health(report, old) != Health::Down;
        let heirs = if near.is_empty() { all } else { near };
        let (up, missing): (Vec<_>, Vec<_>) = heirs.iter().partition(|heir| health(report, heir) == Health::Up);
        let name = &missing.first().filter(|_| needs_each || up.is_empty())?.name;
        Some(format!("{name} is not up, so {} was not removed; start it, and run this again", old.name))
    }
}

fn health(report: &StatusReport, member: &Member) -> Health {
    report.nodes.iter().find(|node| node.id == member.id.0).map_or(Health::Down, |node| node.health)
}

fn with(members: &[Member], roles: &[Role]) -> Vec<Member> {
    members.iter().filter(|member| roles.contains(&member.role)).cloned().collect()
}
