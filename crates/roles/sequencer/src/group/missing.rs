//! Compares the marks that others have seen with our log, and notes those that are [missing](super::parts::missing).

use super::{Group, membership};
use crate::log;
use std::collections::BTreeMap;
use tallow_protocol::message::peer::Report;
use tallow_protocol::{Lineage, Mark, NodeId, Term};

impl Group {
    /// Whether the entry is in our log, or was before that was trimmed.
    pub fn holds(&self, mark: &Mark) -> bool {
        match self.log().hash(mark.position) {
            Some(hash) if hash != mark.hash => false,
            Some(_) if mark.position > self.state.position() => true,
            _ => self.state.history.covers(mark),
        }
    }

    /// Whether we have committed another entry under the same term and position.
    fn has_rival_of(&self, mark: &Mark) -> bool {
        let own = self.log().hash(mark.position).filter(|hash| *hash != mark.hash);
        own.is_some_and(|hash| self.state.history.covers(&Mark { hash, ..*mark }))
    }

    /// Whether a recovery has settled the entry's fate, so that it no longer matters whether we hold it.
    pub fn has_overruled(&self, mark: &Mark) -> bool {
        self.generations.lineage.overrules(mark.generation())
    }

    /// Like [`Self::note_mark`], for a mark that comes with the lineage of its generation.
    pub fn note_mark_of(&mut self, lineage: &Lineage, mark: &Mark) -> bool {
        let is_successor = lineage.generation == mark.generation() && lineage.overrules(self.generation());
        if is_successor && !self.missing.has_successor(lineage.generation) {
            self.missing.successors.push(lineage.clone());
        }
        // A zone that missed the recovery may have gone on committing, together with a disk from before it.
        if self.is_serving() {
            self.note_earlier_mark(mark);
        }
        self.note_mark(mark)
    }

    /// Takes note that an entry is committed. Returns whether we hold it, or need not.
    ///
    /// A mark of a generation that may be a rival is not met, and stops nothing.
    pub fn note_mark(&mut self, mark: &Mark) -> bool {
        if !self.generations.lineage.includes(mark.generation()) && !self.missing.has_successor(mark.generation()) {
            return false;
        }
        let is_met = self.has_overruled(mark) || self.holds(mark);
        if is_met && !self.has_overruled(mark) {
            self.generations.rivals.marked = self.generations.rivals.marked.max(mark.position);
        }
        if !is_met {
            self.missing.add(*mark);
        } else if self.is_only_on_disk(mark) {
            self.old_marks.note(*mark);
        }
        is_met
    }

    /// Takes note of a commit that may be of an earlier generation. Returns false if a recovery may have lost it unawares.
    ///
    /// A recovery that accepted no unknown loss has settled nothing about a commit that it did not hear of, such as one
    /// that only the core system had seen. One that we lack counts as missing from this generation.
    pub fn note_earlier_mark(&mut self, mark: &Mark) -> bool {
        if !self.has_overruled(mark) {
            return true;
        }
        if !self.has_reached_generation() {
            return false;
        }
        self.holds(mark)
            || !self.state.history.remembers(mark.position)
            || self.state.ledger.has_given_up(mark)
            || self.note_mark(&Mark { term: Term { generation: self.generation(), ..mark.term }, ..*mark })
    }

    fn is_only_on_disk(&self, mark: &Mark) -> bool {
        let log = self.log();
        let is_kept = (log.trimmed() + 1..=log.last().position).contains(&mark.position);
        is_kept && log.hash(mark.position).is_none() && !self.has_overruled(mark)
    }

    /// Compares old marks with the entries that have been read for them.
    fn check_old_marks(&mut self) {
        for mark in std::mem::take(&mut self.old_marks.unchecked) {
            match self.is_only_on_disk(&mark).then(|| self.log().read(mark.position).map(|entry| entry.hash)) {
                Some(Err(log::Missing::Loading)) => {
                    self.old_marks.unchecked.insert(mark);
                    continue;
                }
                Some(Ok(hash)) if hash != mark.hash => _ = self.note_mark(&mark.forked()),
                _ => {}
            }
            self.old_marks.note_checked(mark);
        }
    }

    /// Forgets the marks that have arrived, and gives up the lead if any has not.
    pub(super) fn review_missing(&mut self) {
        self.check_old_marks();
        let mut marks: BTreeMap<_, _> = self.missing.marks().into_iter().map(|mark| (mark.term, mark)).collect();
        let forked: Vec<_> = marks.values().filter(|mark| self.has_rival_of(mark)).map(|mark| mark.forked()).collect();
        marks.extend(forked.into_iter().map(|mark| (mark.term, mark)));
        marks.retain(|_, mark| !self.has_overruled(mark) && !self.holds(mark));
        if let Some(mark) = marks.values().next().filter(|_| self.is_elected()) {
            tracing::warn!(position = mark.position, "stepping down: this log lacks an entry that is committed");
            self.step_down();
        }
        self.missing.review(marks, self.has_leader(), self.clock.awake());
    }

    /// A committed entry that no voter in reach holds. A spare may, but cannot be elected to pass it on.
    pub fn lost_mark(&self) -> Option<Mark> {
        // A report also lists the voters of changes that are not committed, and those cannot stand yet.
        let votes = |(node, report): &(NodeId, &Report)| match report.voters_since > self.state.membership_since {
            true => report.voters.contains(node),
            false => membership::is_voter(&self.state.membership, *node),
        };
        let voters = || self.sessions.reports().filter(votes);
        let is_held = |mark: &Mark| voters().any(|(_, report)| report.history.covers(mark));
        let is_sure = self.missing.aged().iter().any(|mark| !self.holds(mark) && !is_held(mark));
        self.missing.lasting().into_iter().rfind(|mark| is_sure && !is_held(mark))
    }

    /// A peer that holds a committed entry in whose place we have committed another, while no leader is in sight.
    pub(super) fn holder_of_rival(&self) -> Option<NodeId> {
        let own = self.state.mark();
        let mut rivals = self.missing.lasting();
        rivals.retain(|mark| mark.generation() == own.generation() && mark.position <= own.position);
        let mut reports = self.sessions.reports();
        reports.find(|(_, report)| rivals.iter().any(|mark| report.history.covers(mark))).map(|(node, _)| node)
    }
}
