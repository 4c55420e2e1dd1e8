//! Sends and answers the [pings](super::parts::pings) between voters.

use super::{Group, membership};
use crate::Context;
use std::cmp::Reverse;
use std::time::Duration;
use tallow_protocol::flow::FLOOR_MAX;
use tallow_protocol::message::peer::Step;
use tallow_protocol::{NodeId, Peer};

impl Group {
    /// The voters other than this node.
    pub(super) fn other_voters(&self) -> Vec<NodeId> {
        membership::voters(&self.state.membership).into_iter().filter(|&voter| voter != self.id).collect()
    }

    /// How long a commit takes however little it holds, for the sake of syncs, distance and the archive. Signers allow for
    /// that time, and take any more for a queue.
    pub fn floor(&self) -> Duration {
        let of = |voter| {
            let floor = if voter == self.id { self.sync_time() } else { self.pings.floor(voter) };
            self.is_in_contact(voter).then_some(Reverse(floor.min(FLOOR_MAX)))
        };
        let Reverse(replication) = membership::quorum_value(&self.state.membership, of).unwrap_or_default();
        FLOOR_MAX.min(replication + self.archive_floor())
    }

    /// Pings the other voters, if that is due. One that could not take over has no reason to.
    ///
    /// It goes on through an election. The last answers then show a new leader that it is heard, until the first answers
    /// to its heartbeats have made their way back.
    pub(super) fn ping(&mut self, cx: &mut Context) {
        self.pings.follow_term(self.term(), cx.now);
        if !self.pings.is_due(cx.now) || !self.may_stand() {
            return;
        }
        let (leader, peers) = (self.leader(), self.other_voters());
        let slow = self.pings.begin_round(leader, &peers, cx.now);
        for peer in peers {
            let (complains, floor) = (Some(peer) == slow, (self.pings.distance(peer) + self.sync_time()).into());
            cx.send(
                peer,
                self.envelope(
                    self.term(),
                    Step::Ping { sent_micros: cx.now.as_micros() as u64, complains, floor },
                    None,
                ),
            );
        }
    }

    /// The answer goes back over the connection that the ping came on, where it waits behind no appends.
    pub(super) fn handle_ping(&mut self, from: Peer, term: u64, sent_micros: u64, complains: bool, cx: &mut Context) {
        let [silence_millis, write_millis] =
            [self.election.silences.longest(self.clock.awake()), self.write_time(cx.now)]
                .map(|time| time.as_millis().try_into().unwrap_or(u16::MAX));
        cx.reply(from, self.envelope(term, Step::Pong { sent_micros, silence_millis, write_millis }, None));
        if term == self.term() && self.is_elected() && self.replication.follower(from.node, term).is_held_up(cx.now) {
            // It is of no round, so its reply shows only that we are heard, and not that appends get through.
            let unheard_millis = self.unheard_for().as_millis().try_into().unwrap_or(u16::MAX);
            cx.reply(
                from,
                self.envelope(term, Step::Heartbeat { committed: 0, round: u64::MAX, unheard_millis }, None),
            );
        }
        self.pings.follow_term(self.term(), cx.now);
        if self.leads() {
            self.pings.note_leading();
        }
        if !complains || term != self.term() || !self.may_append() {
            return;
        }
        if self.pings.note_complaint(from.node, &self.other_voters(), cx.now) {
            tracing::warn!("the followers answer each other much sooner than this leader answers them");
            self.hand_over();
        }
    }
}
