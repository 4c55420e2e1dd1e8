//! Whom to hear out, and when to stand. The timers are in [`Election`](super::parts::election::Election).

use super::Group;
use super::parts::silence::{HEARTBEAT, TIMEOUT_MAX};
use crate::Context;
use raft::StateRole;
use std::time::Duration;
use tallow_protocol::NodeId;
use tallow_protocol::message::peer::{LogId, Step};

/// A write that takes this long shows a disk that hangs.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);

impl Group {
    pub(super) fn advance_clock(&mut self, now: Duration) {
        if let Some(stall) = self.clock.advance(now) {
            self.election.note_own_stall(stall, self.clock.awake());
        }
    }

    pub fn election_timeout(&self) -> Duration {
        self.election.silences.timeout(self.clock.awake())
    }

    /// Whether it leads, or has heard from the leader lately. A short silence does not change this.
    pub fn has_leader(&self) -> bool {
        self.is_elected() || self.has_heard_leader_within(TIMEOUT_MAX.max(self.election_timeout()))
    }

    /// Whether the leader, which may be this node, shows no sign of needing to be replaced.
    pub fn trusts_leader(&self) -> bool {
        let limit = self.election.silences.stickiness(self.clock.awake());
        if self.is_elected() { self.unheard_for() < limit } else { self.has_heard_leader_within(limit) }
    }

    fn has_heard_leader_within(&self, limit: Duration) -> bool {
        self.leader().is_some() && self.election.has_heard_leader_within(limit, self.clock.awake())
    }

    /// The peer's process seems to have died.
    pub(super) fn suspect(&mut self, node: NodeId, cx: &mut Context) {
        self.election.silences.forget(node);
        if self.leader() == Some(node) {
            self.election.suspect_leader(self.pings.round_trip(node), self.clock.awake(), &mut cx.random);
        }
    }

    /// Whether its disk has stopped answering.
    pub fn is_disk_stuck(&self, now: Duration) -> bool {
        self.write_age(now) >= WRITE_TIME_MAX
    }

    /// Notes a message in the timers, and says whether Raft should see it.
    pub(super) fn admits(&mut self, from: NodeId, term: u64, step: &Step, cx: &mut Context) -> bool {
        // Heartbeats are answered without a sync, so a voter that can promise nothing would look well for ever. Once it is
        // silent, the others do without it as they would without a dead one.
        if self.is_disk_stuck(cx.now) {
            return false;
        }
        let awake = self.clock.awake();
        if let Step::Pong { silence_millis, .. } = *step {
            self.election.silences.note_report(from, Duration::from_millis(silence_millis.into()), awake);
            self.contacts.hear(from, awake);
            return true;
        }
        if matches!(step, Step::Deputing(_)) {
            return term == self.term();
        }
        let deafness = self.election.silences.note(from, step, term < self.node.term(), awake);
        let deafness = self.election.silences.unexplained(deafness, awake);
        if matches!(step, Step::Ping { .. }) {
            return true;
        }
        self.contacts.hear(from, awake);
        // A leader that asks for votes has stepped down. A starved follower would take many stalls to find it silent.
        let has_resigned = self.leader() == Some(from) && term > self.term();
        match *step {
            // A deaf leader's messages would call off the election that replaces it. The answer may show that it hears.
            _ if term == self.term() && deafness >= self.election.silences.stickiness(awake) => {
                if let Step::Heartbeat { round, .. } = *step {
                    cx.send(from, self.envelope(term, Step::HeartbeatReply(round), None));
                }
                false
            }
            Step::Append { .. } | Step::Heartbeat { .. } | Step::Snapshot(_) if term >= self.term() => {
                self.tenure.forget_silences();
                self.election.hear_leader(term > self.node.term(), deafness, awake, &mut cx.random);
                true
            }
            Step::RequestVote { last, .. } if !self.may_vote_for(last) => false,
            Step::RequestVote { invited: false, .. } if self.is_elected() || self.trusts_leader() && !has_resigned => {
                false
            }
            // A pre-vote needs no sync, so it would overtake the real vote that is on its way, and begin another term.
            Step::RequestVote { trial: true, .. } if self.node.vote() == u64::from(from.0) && self.is_syncing() => {
                false
            }
            Step::RequestVote { trial: true, last, .. } if term == self.term() + 1 => self.yields_to(from, last, cx),
            Step::TimeoutNow => self.may_stand(),
            _ => true,
        }
    }

    /// How long a candidate needs: to sync its own vote, and for the quickest peer's to be synced and come back.
    ///
    /// It grows faster than a write that is under way, so no election is given up while a vote is on its way to a disk.
    fn election_time(&self, now: Duration) -> Duration {
        2 * self.write_time(now) + self.pings.vote_time(now)
    }

    pub(super) fn wait_for_election(&mut self, cx: &mut Context) {
        self.election.wait_for_outcome(self.election_time(cx.now), self.clock.awake(), &mut cx.random);
    }

    /// Keeps two followers from splitting the vote, however far apart they are: the one with the better log, or else the
    /// higher id, goes first. Says whether the rival's request for a pre-vote should be answered.
    fn yields_to(&mut self, rival: NodeId, last: LogId, cx: &mut Context) -> bool {
        let term = self.term();
        if !self.election.note_rival(term, self.election_time(cx.now), self.clock.awake()) || !self.may_stand() {
            return true;
        }
        if (self.last(), self.id) < (last, rival) {
            if self.node.role() == StateRole::PreCandidate {
                self.step_down();
            }
            self.election.defer();
            return true;
        }
        // The request shows that the rival has lost the leader and would vote for us, which is all that a pre-vote asks.
        if !self.is_syncing() {
            self.node.campaign();
            self.node.count_trial_vote(rival);
            if self.term() != term {
                self.wait_for_election(cx);
            }
        }
        false
    }

    pub(super) fn step_down(&mut self) {
        self.node.step_down();
    }

    pub(super) fn run_timers(&mut self, cx: &mut Context) {
        if self.is_elected() {
            return self.run_leader_timers(cx);
        }
        if !self.node.is_voter() {
            self.contacts.note_spare(self.clock.awake());
        }
        self.ping(cx);
        let is_due = self.election.take_due(self.election_time(cx.now), self.clock.awake(), &mut cx.random);
        // While our own vote is still being synced, the election that it belongs to has not had its chance.
        if is_due && self.may_stand() && !self.trusts_leader() && !self.is_syncing() {
            self.node.campaign();
        }
    }

    /// When the timers next need a turn.
    pub fn deadline(&self, now: Duration) -> Duration {
        let due =
            if self.is_elected() { self.tenure.heartbeat_at() } else { self.election.due_at(self.election_time(now)) };
        now + due.saturating_sub(self.clock.awake()).min(HEARTBEAT)
    }
}
