//! Who may connect, and where to dial.

use crate::Identity;
use std::collections::BTreeMap;
use tallow_protocol::{Member, NodeId};

pub(super) struct Directory {
    members: BTreeMap<NodeId, Member>,
    routes: BTreeMap<String, String>,
    pub first_newcomer: Option<NodeId>,
}

impl Directory {
    pub fn new(members: Vec<Member>, routes: BTreeMap<String, String>) -> Self {
        let mut directory = Self { members: BTreeMap::new(), routes, first_newcomer: None };
        directory.set_members(members);
        directory
    }

    pub fn set_members(&mut self, members: Vec<Member>) {
        self.members = members.into_iter().map(|member| (member.id, member)).collect();
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.get(&id)
    }

    pub fn address_of<'a>(&'a self, member: &'a Member) -> &'a str {
        self.routes.get(&member.name).unwrap_or(&member.address)
    }

    /// Whether the holder of a valid certificate is still part of the bank.
    pub fn admits(&self, peer: Identity) -> bool {
        tallow_protocol::admits(self.members.values(), peer.id, peer.role)
    }

    /// Whether it is not listed, but is heard on what it has seen.
    pub fn is_witness(&self, peer: Identity) -> bool {
        tallow_protocol::may_testify(self.first_newcomer, peer.id, peer.role) && self.member(peer.id).is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{Role, fixture};

    #[test]
    fn only_members_admins_and_newer_sequencers_are_admitted() {
        let view = fixture::view(1);
        let members = view.members.into_iter().filter(|member| ![2, 12].contains(&member.id.0)).collect();
        let directory = Directory::new(members, BTreeMap::new());
        let admits = |role, id| directory.admits(Identity { bank: view.charter.bank, role, id: NodeId(id) });
        assert!(admits(Role::Signer, 4) && admits(Role::Admin, u32::MAX) && admits(Role::Sequencer, 13));
        assert!(!admits(Role::Sequencer, 2) && !admits(Role::Store, 12) && !admits(Role::Signer, 13));
        assert!(!admits(Role::Sequencer, 4) && !admits(Role::Admin, 4));
    }
}
