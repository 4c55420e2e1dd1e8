//! The log's record of the ids that it has handed out and of the authorities that it trusts.
//!
//! A certificate names an id, and never expires. So an id that was used twice would let a removed node back in, and
//! only the log, which cannot be restored from a backup or exist in two copies, can rule that out.

use crate::{Access, Authorities, Member, NodeId};
use borsh::{BorshDeserialize, BorshSerialize};

/// A log of format version 1 did not record the ids of removed nodes, so its bank carries on above this one. Those ids
/// were counted up from one, in a bank of at most 1,000 nodes.
const LAST_UNRECORDED_ID: u32 = 100_000;

/// The part of the [`View`](crate::View) that says who may hold a certificate. The default is that of a bank of format
/// version 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registry {
    /// The highest id handed out. In a bank of format version 1 it is `None` until the first [`Enrolment`], because
    /// each node converts its view at a different position, and all must still arrive at the same value.
    pub last_id: Option<NodeId>,
    /// Nodes that have an id, and are not members yet.
    pub enrolled: Vec<Member>,
    /// Whose certificates count.
    pub access: Access,
}

/// Hands out ids, and calls off arrivals.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrolment {
    /// Replaces [`Registry::enrolled`]. A node that is left out is revoked.
    pub nodes: Vec<Member>,
    /// The highest id that the operator's files know of. Any up to it that the log never recorded are revoked.
    pub last_id_on_file: NodeId,
}

impl Registry {
    pub(crate) fn new(founders: &[Member]) -> Self {
        Self { last_id: founders.iter().map(|member| member.id).max(), ..Self::default() }
    }

    /// Only ids above this one are free.
    pub fn last_taken(&self) -> NodeId {
        self.last_id.unwrap_or(NodeId(LAST_UNRECORDED_ID))
    }

    /// No node with this id or a higher one has been a member, unless it is one or is revoked.
    pub fn first_newcomer(&self) -> NodeId {
        self.enrolled.iter().map(|node| node.id).fold(NodeId(self.last_taken().0.saturating_add(1)), NodeId::min)
    }

    /// Refuses a list of nodes that gives a newcomer an id that is or was another's. `members` are the present ones.
    pub fn check_ids(&self, nodes: &[Member], members: &[Member]) -> Result<(), String> {
        for node in nodes {
            let is_its_own = members.iter().chain(&self.enrolled).any(|holder| holder.is_same_node(node));
            if !is_its_own && node.id <= self.last_taken() {
                return Err(format!("{} cannot have the id {}, which was handed out before", node.name, node.id));
            }
        }
        Ok(())
    }

    /// Refuses an enrolment that would use an id twice.
    pub fn check_enrolment(&self, Enrolment { nodes, last_id_on_file }: &Enrolment) -> Result<(), String> {
        let limit = NodeId(self.last_taken().0.saturating_add(LAST_UNRECORDED_ID));
        if let Some(id) = nodes.iter().map(|node| node.id).chain([*last_id_on_file]).find(|id| *id > limit) {
            return Err(format!("the id {id} is far beyond any that the bank has handed out"));
        }
        if !nodes.is_sorted_by(|first, second| first.id < second.id) {
            return Err("each enrolled node needs an id of its own, in rising order".into());
        }
        self.check_ids(nodes, &[])
    }

    /// Refuses authorities that are not newer than the recorded ones.
    pub fn check_authorities(&self, new: &Authorities) -> Result<(), String> {
        if new.trusted.len() != if new.step() == 0 { 1 } else { 2 } {
            return Err("a bank trusts one authority, or two during a rotation".into());
        }
        if !new.is_newer_than(&self.access.authorities) {
            return Err("the bank's certificate authorities are newer than this vault's".into());
        }
        Ok(())
    }

    pub(crate) fn enrol(&mut self, Enrolment { nodes, last_id_on_file }: &Enrolment, members: &[Member]) {
        let unrecorded = (self.last_id.map_or(0, |id| id.0)..last_id_on_file.0).map(|id| NodeId(id + 1));
        let called_off = std::mem::replace(&mut self.enrolled, nodes.clone()).into_iter().map(|node| node.id);
        self.revoke_unless_listed(unrecorded.chain(called_off), members);
        self.last_id = nodes.iter().map(|node| node.id).chain([self.last_taken(), *last_id_on_file]).max();
    }

    pub(crate) fn change_members(&mut self, old: &[Member], new: &[Member]) {
        if self.last_id.is_some() {
            self.enrolled.retain(|node| new.iter().all(|member| member.id != node.id));
            self.revoke_unless_listed(old.iter().map(|member| member.id), new);
            self.last_id = new.iter().map(|member| member.id).chain(self.last_id).max();
        }
    }

    fn revoke_unless_listed(&mut self, ids: impl Iterator<Item = NodeId>, members: &[Member]) {
        let is_unlisted = |id: &NodeId| members.iter().chain(&self.enrolled).all(|node| node.id != *id);
        self.access.revoked.extend(ids.filter(is_unlisted));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, View, fixture};

    fn signer(view: &View, id: u32, name: &str) -> Member {
        Member { id: NodeId(id), name: name.into(), ..view.members[3].clone() }
    }

    fn enrolment(nodes: &[Member], last_id_on_file: u32) -> Enrolment {
        Enrolment { nodes: nodes.into(), last_id_on_file: NodeId(last_id_on_file) }
    }

    fn revoked(view: &View) -> Vec<u32> {
        view.registry.access.revoked.iter().map(|id| id.0).collect()
    }

    #[test]
    fn an_id_belongs_to_one_node_for_ever() {
        let mut view = fixture::view(1);
        let (founders, [first, second]) = (view.members.clone(), ["x", "y"].map(|name| [signer(&view, 13, name)]));
        view.apply(1, &Command::Enrol(enrolment(&first, 12)));
        assert!(view.registry.check_ids(&first, &founders).is_ok());
        assert!(view.registry.check_ids(&second, &founders).is_err());
        assert!(view.registry.check_enrolment(&enrolment(&second, 12)).is_err());

        view.apply(2, &Command::Members([&founders[..], &first].concat()));
        assert!(view.registry.enrolled.is_empty() && revoked(&view).is_empty());
        view.apply(3, &Command::Members(founders.clone()));
        assert!(view.registry.check_ids(&first, &founders).is_err());

        view.apply(4, &Command::Enrol(enrolment(&[signer(&view, 14, "z")], 12)));
        view.apply(5, &Command::Enrol(enrolment(&[], 12)));
        assert_eq!((revoked(&view), view.registry.last_taken()), (vec![13, 14], NodeId(14)));
    }

    #[test]
    fn an_upgraded_bank_skips_every_id_that_it_may_have_used() {
        let mut view = View { registry: Registry::default(), ..fixture::view(1) };
        let founders = view.members.clone();
        view.apply(1, &Command::Members([&founders[..], &[signer(&view, 13, "x")]].concat()));
        view.apply(2, &Command::Members(founders.clone()));
        assert_eq!(view.registry, Registry::default(), "a node that converts its view here must agree");

        assert!(view.registry.check_ids(&[signer(&view, 14, "y")], &founders).is_err());
        view.apply(3, &Command::Enrol(enrolment(&[], 13)));
        assert_eq!((revoked(&view), view.registry.last_id), (vec![13], Some(NodeId(LAST_UNRECORDED_ID))));
    }
}
