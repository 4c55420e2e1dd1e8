//! Applies the [hold](super::parts::hold) to the leader's commit position.

use super::Group;
use super::parts::hold::Hold;
use crate::Error;
use crate::packed::command;
use crate::state::State;
use std::time::Duration;
use tallow_protocol::message::peer::{ArchiveEnd, Payload};
use tallow_protocol::{Command, Fingerprint, Position};

impl Group {
    /// The position past which nothing may commit, if this is a leader under a hold. Within a term it never falls.
    pub fn commit_limit(&self) -> Option<Position> {
        self.node.commit_limit()
    }

    pub(super) fn hold(&self) -> Option<&Hold> {
        self.commit_limit().and(self.hold.as_ref())
    }

    /// As of the last entry that every later leader is known to have. Only under a hold is that past the commit position.
    pub fn replicated(&self) -> &State {
        self.hold().map_or(&self.state, |hold| &hold.replicated)
    }

    /// Whether it [leads](Self::leads), or would but for a hold.
    pub fn may_ship(&self) -> bool {
        self.is_elected() && self.replicated().id.term == self.term()
    }

    /// Whether a hold keeps it from leading, and all its log is replicated. It can then name the archive that it waits for.
    pub fn may_append_under_hold(&self) -> bool {
        let is_level = self.replicated().position() == self.last().position;
        self.may_ship() && !self.leads() && is_level && !self.node.is_handing_over()
    }

    /// Whether some entry lacks nothing but the archive to commit.
    pub fn awaits_archive(&self) -> bool {
        self.hold().is_some_and(Hold::is_blocking)
    }

    /// Whether some entry does, or soon may.
    pub fn needs_archive(&self) -> bool {
        self.awaits_archive() || self.hold().is_some_and(Hold::is_half_used)
    }

    /// Takes note of the entry of our log at which the archive ends, and of what its last object says.
    pub fn note_archived(&mut self, end: ArchiveEnd) {
        let is_own = self.may_ship() && end.mark.term == self.replicated().mark().term;
        self.hold.iter_mut().for_each(|hold| hold.note_written(is_own.then_some(end)));
        self.witness(self.hold().and_then(Hold::written));
    }

    /// Takes note of how long an entry may wait for the archive however little the bank has to do.
    pub fn note_archive_floor(&mut self, floor: Duration) {
        self.hold.iter_mut().for_each(|hold| hold.archive_floor = floor);
    }

    /// The archive's part of the [floor](Self::floor). Under an amount, entries wait only once that is used up, which is a queue.
    pub(super) fn archive_floor(&self) -> Duration {
        let hold = self.hold().filter(|hold| hold.replicated.ledger.at_risk == Some(0));
        hold.map_or(Duration::ZERO, |hold| hold.archive_floor)
    }

    pub(super) fn witness(&mut self, end: Option<ArchiveEnd>) {
        self.witnessed_end = self.witnessed_end.into_iter().chain(end).max_by_key(|end| end.mark);
    }

    /// The end of the archive from which a new leader may count, before it has written any object itself.
    ///
    /// A change of `at_risk` in the uncommitted entries must wait for the archive, even one that sets this end's limit again.
    fn inherited_end(&self) -> Option<ArchiveEnd> {
        let may_change = self.log().entries_after(self.state.position()).any(|entry| sets_at_risk(&entry.payload));
        let is_ours = |end: &ArchiveEnd| end.mark.generation() == self.generation() && self.holds(&end.mark);
        self.witnessed_end.filter(|end| !may_change && end.at_risk.is_some_and(|limit| limit > 0) && is_ours(end))
    }

    /// Whether `at_risk` is set, or may be by an entry that another leader has committed.
    pub(super) fn may_limit_risk(&self) -> bool {
        let mut tail = self.log().entries_after(self.state.position());
        self.state.ledger.at_risk.is_some() || tail.any(|entry| sets_at_risk(&entry.payload))
    }

    /// The ledger's `archive` and `next_archive`, counting entries that another leader may have committed.
    pub fn named_archives(&self) -> (Option<Fingerprint>, Option<Option<Fingerprint>>) {
        let tail = self.log().entries_after(self.state.position()).filter_map(|entry| command(&entry.payload));
        tail.fold((self.state.ledger.archive, self.state.ledger.next_archive), |(named, next), command| match command {
            Command::SetArchive(named) => (named, None),
            Command::MoveArchive(next) => (named, Some(next)),
            _ => (named, next),
        })
    }

    /// Begins a hold if this entry of ours calls for one. No follower has been sent the entry yet.
    pub(super) fn begin_hold(&mut self, position: Position, payload: &Payload) {
        let (limit, inherited) = match payload {
            Payload::Opening(_) if self.may_limit_risk() => (self.node.committed(), self.inherited_end()),
            _ if sets_at_risk(payload) => (position - 1, None),
            _ => return,
        };
        if self.hold().is_none() {
            self.hold = Some(Hold::new(self.state.clone(), inherited));
            self.node.limit_commits(Some(limit));
        }
        self.hold.iter_mut().for_each(|hold| hold.set_at = position);
    }

    /// Commits as much as the hold allows.
    pub(super) fn advance_hold(&mut self) -> Result<(), Error> {
        let Some((limit, hold)) = self.node.commit_limit().zip(self.hold.as_mut()) else {
            self.hold = None;
            return Ok(());
        };
        let after = hold.replicated.position();
        let count = self.node.replicated() - after;
        self.node.log().entries_after(after).take(count as usize).try_for_each(|entry| hold.push(entry))?;
        let limit = hold.release().unwrap_or(limit).max(limit);
        self.node.limit_commits((!hold.is_over()).then_some(limit));
        Ok(())
    }
}

pub(crate) fn sets_at_risk(payload: &Payload) -> bool {
    matches!(command(payload), Some(Command::SetAtRisk(_)))
}
