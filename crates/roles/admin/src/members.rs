//! Changes to the list of members.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::{Command, Context, Member, NoJob, NodeId, Role, View};

/// Adds and removes signers and gateways, which hold no state. Adding a listed node changes its address.
#[derive(Clone, Debug, Default)]
pub struct ChangeMembers {
    /// The nodes to list.
    pub add: Vec<Member>,
    /// The nodes to unlist.
    pub remove: Vec<NodeId>,
}

impl Procedure for ChangeMembers {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        let roles = [Role::Signer, Role::Gateway];
        check(view, &self.add, &self.remove, &roles)?;
        let members = edited(view, &self.add, &self.remove);
        if members == view.members {
            return Ok(Step::Done(()));
        }
        if let Some(role) = roles.iter().find(|role| members.iter().all(|member| member.role != **role)) {
            return Err(Error::Refused(format!("that would leave the bank without a {}", role.name())));
        }
        bank.propose(Command::Members(members), cx);
        Ok(Step::waiting("committing the new list of members"))
    }
}

/// Lists sequencers at the addresses where they already run, as after a restore on new machines.
#[derive(Clone, Debug)]
pub struct MoveSequencers(pub Vec<Member>);

impl Procedure for MoveSequencers {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        check(view, &self.0, &[], &[Role::Sequencer])?;
        let listed = Vec::from_iter(self.0.iter().filter(|it| view.member(it.id).is_some()).cloned());
        let members = edited(view, &listed, &[]);
        if members == view.members {
            return Ok(Step::Done(()));
        }
        bank.propose(Command::Members(members), cx);
        Ok(Step::waiting("committing the sequencers' addresses"))
    }
}

/// Lists new sequencers, which are spares. The leader sends each the log as soon as it runs.
#[derive(Clone, Debug)]
pub struct AddSpares(pub Vec<Member>);

impl Procedure for AddSpares {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some(view) = bank.view() else { return Ok(Step::waiting_for_leader(bank)) };
        check(view, &self.0, &[], &[Role::Sequencer])?;
        if self.0.iter().all(|spare| view.member(spare.id).is_some()) {
            return Ok(Step::Done(()));
        }
        bank.propose(Command::Members(edited(view, &self.0, &[])), cx);
        Ok(Step::waiting("listing the new sequencers"))
    }
}

/// Refuses a change that touches other roles than these, or that confuses one node with another.
pub(crate) fn check(view: &View, add: &[Member], remove: &[NodeId], roles: &[Role]) -> Result<(), Error> {
    let refuse = |reason| Err(Error::Refused(reason));
    for member in add.iter().chain(remove.iter().filter_map(|id| view.member(*id))) {
        if !roles.contains(&member.role) {
            return refuse(format!("{} is a {}, which this procedure cannot change", member.name, member.role.name()));
        }
    }
    for new in add {
        if remove.contains(&new.id) {
            return refuse(format!("{} cannot replace itself; a replacement needs a new id", new.name));
        }
        for other in view.members.iter().chain(add) {
            if other.id == new.id && !other.is_same_node(new) {
                return refuse(format!("the id {} belongs to {} in {}", new.id, other.name, other.zone));
            }
            if other.id != new.id && other.name == new.name {
                return refuse(format!("the name {} is taken", new.name));
            }
        }
    }
    Ok(())
}

/// The view's members after the change.
pub(crate) fn edited(view: &View, add: &[Member], remove: &[NodeId]) -> Vec<Member> {
    let mut members = view.members.clone();
    for new in add {
        match members.iter_mut().find(|member| member.id == new.id) {
            Some(listed) => listed.clone_from(new),
            None => members.push(new.clone()),
        }
    }
    members.retain(|member| !remove.contains(&member.id));
    members
}
