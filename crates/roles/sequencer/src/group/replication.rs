//! Keeps each follower's [window](super::parts::replication) full, and confirms the lead.

use super::{Group, membership};
use crate::Error;
use std::time::Duration;
use tallow_protocol::NodeId;

impl Group {
    /// Asks a quorum to confirm that we still lead. Returns the round's number, which is higher than any before.
    pub fn start_round(&mut self) -> u64 {
        assert!(self.leads());
        let round = self.replication.start_round();
        self.node.send_heartbeats();
        round
    }

    /// The latest [round](Group::start_round) that a quorum has answered in this term. No other leader was elected
    /// before that round began.
    pub fn round_confirmed(&self) -> u64 {
        let (replication, term) = (&self.replication, self.term());
        let answered = |voter| if voter == self.id { replication.round() } else { replication.round_of(voter, term) };
        membership::quorum_value(&self.state.membership, answered)
    }

    /// Takes in a reply of the term that we lead.
    pub(super) fn handle_heartbeat_reply(&mut self, from: NodeId, round: u64, now: Duration) {
        // A round that we have not begun was begun by another copy of this process.
        let Some(matched) = self.node.matched(from).filter(|_| round <= self.replication.round()) else { return };
        let follower = self.replication.follower(from, self.node.term());
        follower.note_round(round);
        follower.note_matched(matched, self.node.last().position, now);
        if follower.take_resend(self.node.awaits_snapshot(from), now) {
            self.node.send_append(from);
        }
    }

    /// Has the library send the log to every listed sequencer. Only a leader needs to know them.
    pub(super) fn choose_learners(&mut self) -> Result<(), Error> {
        let now = (self.term(), self.state.view().version, self.state.membership_since);
        if std::mem::replace(&mut self.learners_of, now) == now {
            return Ok(());
        }
        self.node.set_replicas(&self.replicas());
        self.advance()
    }

    /// Sends each follower the entries and the commit that it lacks, as far as its window has room.
    pub(super) fn fill_windows(&mut self, now: Duration) {
        let (term, last, committed) = (self.term(), self.last().position, self.known_commit());
        for node in self.node.followers() {
            let matched = self.node.matched(node).unwrap_or(0);
            self.replication.follower(node, term).note_matched(matched, last, now);
            while let Some(sent) = self.node.streamed_through(node) {
                if !self.replication.follower(node, term).is_owed(sent < last, committed)
                    || !self.node.send_append(node)
                {
                    break;
                }
                self.take_batch();
            }
        }
    }
}
