//! A sequencer's two parts in [relaying](tallow_protocol::message::relay): a follower passes messages on, and the
//! leader answers through that follower.
//!
//! Each uses the connection that the other dialled. A claim can have 2 MB, and on the follower's own connection its pings and
//! its answers to heartbeats would wait behind that.

use crate::Context;
use crate::group::Group;
use std::collections::BTreeMap;
use tallow_protocol::message::relay::{Parcel, Relay, Relayed};
use tallow_protocol::{Message, NodeId, Peer, Role};

/// Marks a [`Peer::link`] that leads through a follower, whose id is in the other bits. No driver's numbers have it.
const THROUGH: u32 = 1 << 31;

#[derive(Debug, Default)]
pub(crate) struct Relays {
    /// The connection on which each signer last sent us something to relay, and that which each sequencer last dialled.
    neighbours: BTreeMap<NodeId, Peer>,
    /// How many messages it has passed on.
    pub passed: u64,
}

impl Relays {
    /// Takes in the connection that one of Raft's messages came on.
    pub fn note_sequencer(&mut self, from: Peer) {
        if !from.is_dialled() {
            self.neighbours.insert(from.node, from);
        }
    }

    fn way_to(&self, sequencer: NodeId) -> Peer {
        self.neighbours.get(&sequencer).copied().unwrap_or(Peer::dialled(sequencer))
    }

    pub fn pass_on(&mut self, from: Peer, Relay { signer, parcel }: Relay, group: &Group, cx: &mut Context) {
        let to = match signer {
            None if has_role(from.node, Role::Signer, group) => {
                self.neighbours.insert(from.node, from);
                group.leader().filter(|&leader| leader != group.id()).map(|leader| self.way_to(leader))
            }
            Some(signer) if has_role(from.node, Role::Sequencer, group) && has_role(signer, Role::Signer, group) => {
                self.neighbours.get(&signer).copied()
            }
            _ => None,
        };
        if let Some(to) = to {
            self.passed += 1;
            cx.reply(to, Relayed { origin: from.node, parcel });
        }
    }

    /// The signer's message, and a peer whose replies [`Self::wrap_replies`] will send back through the same follower.
    pub fn open(&self, from: Peer, Relayed { origin, parcel }: Relayed, group: &Group) -> Option<(Peer, Message)> {
        let message = parcel.open(Role::Signer, Role::Sequencer).filter(|_| has_role(origin, Role::Signer, group))?;
        Some((Peer { node: origin, link: THROUGH | from.node.0 }, message))
    }

    /// Ends a turn.
    pub fn wrap_replies(&self, cx: &mut Context) {
        for (to, message) in cx.messages.iter_mut().filter(|(to, _)| is_relayed(*to)) {
            *message = Relay { signer: Some(to.node), parcel: Parcel::new(message) }.into();
            *to = self.way_to(NodeId(to.link & !THROUGH));
        }
    }
}

pub(crate) fn is_relayed(peer: Peer) -> bool {
    peer.link & THROUGH != 0
}

fn has_role(node: NodeId, role: Role, group: &Group) -> bool {
    let directory = group.directory();
    directory.member(node).is_some_and(|member| member.role == role)
        && !directory.registry.access.revoked.contains(&node)
}
