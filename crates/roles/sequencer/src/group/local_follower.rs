//! The rules by which a [local follower](tallow_protocol::message::local_follower) commits entries, and confirms the lead, before the leader can.

use super::parts::local_follower::{DUTIES_MAX, Duty, LocalFollowers};
use super::{Group, Standing, membership};
use crate::Context;
use std::time::Duration;
use tallow_protocol::message::local_follower::Deputing;
use tallow_protocol::message::peer::Step;
use tallow_protocol::{ChainHash, NodeId, Position};

impl Group {
    fn local_followers(&mut self) -> &mut LocalFollowers {
        self.local_followers.in_term(self.node.term())
    }

    fn send_deputing(&self, to: NodeId, step: Deputing, cx: &mut Context) {
        let hash = step.subject().and_then(|position| self.log().hash(position));
        cx.send(to, self.envelope(self.term(), Step::Deputing(step), hash));
    }

    /// Takes in a message of our own term.
    pub(super) fn handle_deputing(&mut self, from: NodeId, step: Deputing, hash: Option<ChainHash>, now: Duration) {
        let (hash, leads) = (hash.filter(|_| self.leader() == Some(from)), self.leads());
        let local_followers = self.local_followers();
        let has_room = local_followers.duties.len() < DUTIES_MAX;
        match (step, hash) {
            (Deputing::AskEnd(question), _) if leads => {
                local_followers.serving.entry(from).or_default().question = Some(question)
            }
            (Deputing::Synced(position), Some(hash)) => local_followers.leader_synced = Some((position, hash)),
            (Deputing::Appended { position, signer, runs, floor }, Some(hash)) if has_room => {
                local_followers.duties.push_back((position, hash, Duty::Verdicts { signer, runs, floor, since: now }));
            }
            // A question that we have not asked was asked by another copy of this process.
            (Deputing::End { question, position }, Some(hash)) if has_room && question <= local_followers.question => {
                local_followers.duties.push_back((position, hash, Duty::ReadIndexes(question)));
            }
            _ => {}
        }
    }
}

/// At the leader. These follow [`Group::flush`], which gives the entries of the turn their hashes.
impl Group {
    /// Whether we lead, and are a quorum with this follower for every entry in the log.
    fn is_quorum_with(&self, node: NodeId) -> bool {
        let is_quorum = membership::quorum_value(&self.state.membership, |voter| voter == self.id || voter == node);
        self.leads() && node != self.id && is_quorum && !self.node.has_pending_change()
    }

    /// The furthest that this leader or a local follower may have committed.
    pub fn committed_max(&mut self) -> Position {
        self.state.position().max(self.local_followers().offered)
    }

    /// Gives a follower a duty, if it can serve as a local follower.
    pub fn depute(&mut self, local_follower: NodeId, duty: Deputing, cx: &mut Context) {
        if self.is_quorum_with(local_follower) {
            let serving = self.local_followers().serving.entry(local_follower).or_default();
            serving.awaits = serving.awaits.max(duty.subject().unwrap_or(0));
            self.send_deputing(local_follower, duty, cx);
        }
    }

    /// Answers the local followers' questions, and tells each one that awaits a commit how far the log is synced.
    pub fn inform_local_followers(&mut self, cx: &mut Context) {
        let synced = self.node.synced().min(self.commit_limit().unwrap_or(Position::MAX));
        let (committed, last) = (self.node.committed(), self.last().position);
        for local_follower in Vec::from_iter(self.local_followers().serving.keys().copied()) {
            let sent =
                self.node.streamed_through(local_follower).filter(|_| self.is_quorum_with(local_follower)).unwrap_or(0);
            let (position, serving) =
                (synced.min(sent), self.local_followers().serving.entry(local_follower).or_default());
            let (question, known) = (serving.question.take(), serving.told.max(committed));
            if position > known && (serving.awaits > known || question.is_some()) {
                serving.told = position;
                self.local_followers.offered = self.local_followers.offered.max(position);
                self.send_deputing(local_follower, Deputing::Synced(position), cx);
            }
            if let Some(question) = question {
                self.depute(local_follower, Deputing::End { question, position: last }, cx);
            }
        }
    }
}

/// At a local follower.
impl Group {
    /// Whether it is a voter that has caught up, and knows of no commit that it lacks.
    fn may_deputise(&self) -> bool {
        self.standing() == Standing::Follower && self.missing.is_empty()
    }

    /// Commits what both the leader and this node have synced.
    ///
    /// A leader says so only once an entry of its own has committed, so whatever is new here is of its term.
    pub(super) fn commit_as_local_follower(&mut self) {
        let Some((position, hash)) = self.local_followers().leader_synced else { return };
        if position > self.node.committed() && self.may_deputise() && self.log().hash(position) == Some(hash) {
            self.node.commit_to(position.min(self.node.synced()));
        }
    }

    /// Asks the leader where the log ends. Returns the question's number, which is higher than any before.
    pub fn ask_for_end(&mut self, cx: &mut Context) -> Option<u64> {
        let leader = self.leader().filter(|_| self.may_deputise())?;
        self.local_followers().question += 1;
        self.send_deputing(leader, Deputing::AskEnd(self.local_followers.question), cx);
        Some(self.local_followers.question)
    }

    /// The next duty whose entry has committed.
    pub fn take_duty(&mut self) -> Option<Duty> {
        let committed = self.state.position();
        while let Some((position, hash, duty)) = self.local_followers().duties.pop_front_if(|(it, ..)| *it <= committed)
        {
            if self.may_deputise() && self.log().hash(position) == Some(hash) {
                return Some(duty);
            }
        }
        None
    }
}
