//! Whom a leader still hears, and when it gives up the lead.

use super::parts::sessions::CONTACT_LIFE;
use super::{Group, membership};
use crate::Context;
use std::time::Duration;
use tallow_protocol::NodeId;

/// How long a follower is silent before the leader counts it as gone.
const CONTACT: Duration = Duration::from_millis(600);
/// How long a hand-over is given beyond the time that the heir takes to catch up and to be elected.
const HAND_OVER: Duration = Duration::from_millis(300);

impl Group {
    /// For how long this leader has not heard from a quorum.
    pub(super) fn unheard_for(&self) -> Duration {
        let awake = self.clock.awake();
        let heard_at = |voter| if voter == self.id { awake } else { self.contacts.heard_at(voter).unwrap_or_default() };
        awake - membership::quorum_value(&self.state.membership, heard_at).max(self.tenure.began_at(self.term(), awake))
    }

    /// Whether this leader has not heard a quorum for longer than healthy followers take.
    pub fn lacks_quorum(&self) -> bool {
        self.unheard_for() >= CONTACT.max(2 * self.election_timeout())
    }

    /// Whether this is us, or a peer that has taken part in Raft lately.
    pub fn is_in_contact(&self, node: NodeId) -> bool {
        node == self.id || self.contacts.heard_at(node).is_some_and(|at| self.clock.awake() < at + CONTACT)
    }

    /// Whether this peer has answered neither Raft's messages nor pings for so long, all while this process ran, or
    /// before that a peer's.
    pub fn is_silent_for(&self, node: NodeId, time: Duration, now: Duration) -> bool {
        let (contacts, awake) = (&self.contacts, self.clock.awake());
        // The peer may only have been cut off from it, so this process listens for a while itself.
        let is_unheard = awake >= CONTACT_LIFE && !self.sessions.hears(node, now);
        let silence = if is_unheard { contacts.silence_of(node, awake) } else { contacts.own_silence_of(node, awake) };
        node != self.id && silence >= time
    }

    /// The voters that it has had no sign of lately, by any message.
    pub fn unheard_voters(&self, now: Duration) -> Vec<NodeId> {
        let is_silent = |node| self.contacts.own_silence_of(node, self.clock.awake()) >= CONTACT_LIFE;
        self.other_voters().into_iter().filter(|&node| is_silent(node) && !self.sessions.hears(node, now)).collect()
    }

    /// What it tells its peers, so that their restarts do not begin a silent voter's time again.
    pub(super) fn silences(&self, now: Duration) -> Vec<(NodeId, u64)> {
        let silent = self.other_voters().into_iter().filter(|node| !self.sessions.hears(*node, now));
        silent.map(|node| (node, self.contacts.silence_of(node, self.clock.awake()).as_millis() as u64)).collect()
    }

    /// Asks the voter that is furthest along to take over. Returns whether there is one.
    pub fn hand_over(&mut self) -> bool {
        self.hand_over_among(|_| true)
    }

    /// The same, among the voters that are fit for it.
    pub fn hand_over_among(&mut self, is_fit: impl Fn(NodeId) -> bool) -> bool {
        let voters = self.state.membership.voters.iter().copied();
        let heirs = voters.filter(|&voter| voter != self.id && self.is_in_contact(voter) && is_fit(voter));
        let heir = heirs.max_by_key(|&heir| (self.matched(heir), self.contacts.heard_at(heir)));
        let Some(heir) = heir.filter(|_| self.is_elected()) else { return false };
        if !self.node.is_handing_over() {
            tracing::info!(%heir, "handing over leadership");
            self.node.hand_over(heir);
            self.tenure.hand_over_until = self.clock.awake() + HAND_OVER + 2 * self.pings.promise_time(heir);
        }
        true
    }

    pub(super) fn run_leader_timers(&mut self, cx: &mut Context) {
        let awake = self.clock.awake();
        self.election.wait_for_leader(awake, &mut cx.random);
        self.tenure.note_term(self.node.term(), awake);
        let silence = self.lacks_quorum().then(|| self.unheard_for());
        self.tenure.note_silence(silence, awake);
        if !self.node.is_voter() || silence.is_some_and(|silence| silence >= self.tenure.patience(awake)) {
            tracing::warn!(term = self.term(), "stepping down: no quorum follows this leader");
            return self.step_down();
        }
        if self.tenure.take_heartbeat(awake) {
            self.node.send_heartbeats();
        }
        if awake >= self.tenure.hand_over_until {
            self.node.cancel_hand_over();
        }
    }
}
