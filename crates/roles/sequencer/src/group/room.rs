//! Keeps the log from filling the voters' disks. [`Room`] has the levels.

use super::{Group, membership};
use crate::log::Room;
use tallow_protocol::NodeId;

impl Group {
    /// Whether this node's disk, or a peer's by its last hello, has too little room for more claims.
    pub fn is_short_of_room(&self, node: NodeId) -> bool {
        if node == self.id { self.writer.spares.room() >= Room::Short } else { self.sessions.is_short_of_room(node) }
    }

    pub(super) fn has_no_room(&self) -> bool {
        self.writer.spares.room() == Room::None
    }

    /// Whether this leader should let its log grow by claims and by the time. What an operator or the healer orders is
    /// appended regardless, since it may be what lets the log be trimmed.
    pub fn may_grow(&self) -> bool {
        // Without any that is short, a lack of contact is for the leader's timers to judge.
        let is_any_short = self.state.membership.voters.iter().any(|&voter| self.is_short_of_room(voter));
        !self.is_short_of_room(self.id) && (!is_any_short || self.has_roomy_quorum())
    }

    fn has_roomy_quorum(&self) -> bool {
        let is_roomy = |voter| self.is_in_contact(voter) && !self.is_short_of_room(voter);
        membership::quorum_value(&self.state.membership, is_roomy)
    }

    /// Hands over if this leader is short of room, and the others could go on without it.
    pub fn yield_if_short_of_room(&mut self) {
        if self.is_short_of_room(self.id) && self.has_roomy_quorum() {
            let roomy = Vec::from_iter(self.other_voters().into_iter().filter(|&it| !self.is_short_of_room(it)));
            self.hand_over_among(|voter| roomy.contains(&voter));
        }
    }
}
