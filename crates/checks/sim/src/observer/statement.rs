//! Things that one node tells another about the log, and whether they are true.

use super::log::{Logged, Written};
use super::{Log, Tree};
use crate::report::require;
use crate::{Breach, Violation};
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Item, Span};
use tallow_protocol::message::peer::Payload;
use tallow_protocol::message::read::{Answer, Lookup, ReadReply, Scope};
use tallow_protocol::{
    Claim, Entry, EpochState, Ledger, Mark, NodeId, Position, Record, SlotSet, Table, Turnover, View,
};

pub(super) enum Statement {
    /// A piece of the log, for a store that asked for these slots and stood at this entry.
    Span(SlotSet, Mark, Span),
    /// A store's answers.
    Read(Vec<Lookup>, ReadReply),
    /// A view that is passed on or published, with the entry as of which it holds if that is named.
    View(Mark, Box<View>),
    /// The version of the view as of an entry.
    Version { mark: Mark, version: Position },
    /// The books that a store or a sequencer has kept up to an entry.
    Books(Mark, Box<Ledger>),
    /// A store's last entry, and the last before that which it says may have written a record or been a remedy.
    Written(Mark, Mark),
}

impl Statement {
    /// How much of the log must be known to judge it.
    pub fn horizon(&self) -> Position {
        match self {
            Self::Read(_, reply) => reply.position_after.max(reply.mark.position),
            Self::View(mark, view) => view.version.max(mark.position),
            _ => self.mark().position,
        }
    }

    /// The entry that it takes to be committed.
    pub fn mark(&self) -> Mark {
        match self {
            Self::Span(.., span) => span.stamp.mark,
            Self::Read(_, reply) => reply.mark,
            Self::Version { mark, .. } | Self::View(mark, _) | Self::Books(mark, _) | Self::Written(mark, _) => *mark,
        }
    }

    /// Whether it is of a log's tail, which a store backfills for a recovery that may never be finished.
    pub fn is_tentative(&self) -> bool {
        matches!(self, Self::Span(.., span) if span.stream == BACKFILLING_STREAM && span.stamp.mark.position > span.committed)
    }

    /// Judges it, and says whether that was possible yet. It must be true of some branch that holds its mark.
    pub fn check(&self, from: NodeId, tree: &Tree) -> Result<bool, Violation> {
        let (mark, log) = (self.mark(), tree.log());
        let mut verdict = Ok(false);
        for branch in tree.holding(mark).filter(|branch| branch.position() >= self.horizon()) {
            match self.check_against(from, branch, tree) {
                Ok(()) => return Ok(true),
                Err(violation) => verdict = Err(violation),
            }
        }
        // The branch of which it is true may be one that has yet to grow.
        if log.position() < self.horizon() || tree.era(log.head().generation()) < tree.era(mark.generation()) {
            return Ok(false);
        }
        require!(tree.holding(mark).next().is_some(), LogsDisagree, "node {from} took {mark:?} to be committed");
        verdict
    }

    fn check_against(&self, from: NodeId, log: &Log, tree: &Tree) -> Result<(), Violation> {
        match self {
            Self::Span(slots, start, span) => {
                require!(log.holds(*start), LogsDisagree, "node {from} fed a store that stands at {start:?} on a fork");
                let entries = log.entries(span.after, span.stamp.mark.position);
                let items: Vec<_> = entries.iter().map(|logged| (logged.mark.hash, item(logged, slots))).collect();
                require!(items == span.items, LogsDisagree, "node {from} sent {span:?}, but the log has {items:?}");
            }
            Self::Written(head, written) => {
                let is_remedy = |it: &Logged| matches!(&it.entry, Some(Entry::Command(it)) if it.is_remedy());
                let last = log.entries(0, head.position).iter().rfind(|it| !it.claims().is_empty() || is_remedy(it));
                let last = last.map(|logged| logged.mark).unwrap_or_default();
                let has_skipped = tree.fed.get(&from).is_some_and(|fed| fed.contains(&(*written, true)));
                let is_true = *written == last || has_skipped && *written > last && log.holds(*written);
                require!(is_true, FalseReport, "node {from} wrote last at {written:?}, but the log at {last:?}");
            }
            Self::Read(lookups, reply) => {
                // A read that expired has no answers.
                require!(
                    [0, lookups.len()].contains(&reply.answers.len()),
                    FalseReport,
                    "node {from} left out answers"
                );
                for (lookup, answer) in lookups.iter().zip(&reply.answers) {
                    require!(
                        is_true(lookup, answer, reply, log, tree),
                        FalseReport,
                        "node {from} at {:?}..={} answered {answer:?} to {lookup:?}, but the log has {:?}",
                        reply.mark,
                        reply.position_after,
                        log.records(&lookup.key)
                    );
                }
            }
            Self::View(_, view) => {
                let mut truth = View { time: view.time, ..log.view_at(view.version).clone() };
                // A signer begins from the bank's first view, but with the members that its configuration lists.
                if view.version == 0 {
                    truth.members.clone_from(&view.members);
                }
                require!(**view == truth, FalseReport, "node {from} has a false view of version {}", view.version);
            }
            Self::Version { mark: Mark { position, .. }, version } => {
                let truth = log.view_at(*position).version;
                require!(
                    *version == truth,
                    FalseReport,
                    "node {from} has version {version} at {position}, not {truth}"
                );
            }
            Self::Books(mark, books) if **books != log.ledger_at(mark.position) => {
                return Err(Breach::FalseReport.because(format!("node {from} has false books at {mark:?}: {books:?}")));
            }
            Self::Books(..) => {}
        }
        Ok(())
    }
}

fn item(logged: &Logged, slots: &SlotSet) -> Item {
    match (&logged.entry, &logged.payload) {
        (Some(Entry::Command(command)), _) => Item::Command(command.clone()),
        (Some(Entry::Claims(claims)), _) => {
            let mut turnover = Turnover::default();
            claims.iter().for_each(|claim| turnover.add(claim));
            let records = claims.iter().cloned().flat_map(Claim::into_records);
            Item::Claims(records.filter(|record| slots.contains(&record.key)).collect(), turnover)
        }
        (None, Payload::Opening(term)) => Item::Opening(*term),
        (None, Payload::Recovery(recovery)) => Item::Recovery(Box::new((***recovery).clone())),
        (None, _) => Item::Nothing,
    }
}

fn is_true(lookup: &Lookup, answer: &Answer, reply: &ReadReply, log: &Log, tree: &Tree) -> bool {
    if let Scope::Kin(epoch_table) = lookup.scope {
        let (first, scope) = (log.first_kin(&lookup.key, reply.mark.position), Scope::EpochTable(epoch_table));
        let key = if let Answer::Found(record) = answer { record.key } else { first.unwrap_or(lookup.key) };
        let is_due = |key| log.records(&key).iter().any(|it| log.is_adopted_after(&it.record, reply.mark));
        let skips_none = key.is_kin_from(&lookup.key) && first.is_none_or(|first| key <= first || is_due(first));
        return skips_none && is_true(&Lookup { key, scope }, answer, reply, log, tree);
    }
    let in_scope = |record: &Record| match lookup.scope {
        Scope::EpochTable(epoch_table) | Scope::Kin(epoch_table) => record.epoch_table() == epoch_table,
        Scope::AllSerials => record.kind.table() == Table::Serials,
    };
    let own = log.records(&lookup.key);
    let mut standing = own.iter().filter(|written| written.stands_at(reply.mark.position) && in_scope(&written.record));
    let is_absent = standing.all(|written| log.is_adopted_after(&written.record, reply.mark));
    let foreign = tree.branches.iter().filter(|_| log.has_foreign_records());
    let written = own.iter().filter(|written| written.position <= reply.position_after);
    let mut written =
        written.chain(foreign.flat_map(|branch| branch.records(&lookup.key))).map(|Written { record, .. }| record);
    // A source from a fork also cannot undo what that fork archived. Signers refuse nothing for such an answer.
    let view_of = |head: &Mark| tree.holding(*head).next().map(|branch| branch.view_at(head.position));
    let is_archived = |epoch| {
        let mut views = log.foreign_sources.iter().filter_map(view_of).chain([log.view_at(reply.position_after)]);
        views.any(|view| view.epoch(epoch).is_some_and(|epoch| epoch.state == EpochState::Archived))
    };
    match (answer, lookup.scope) {
        (Answer::Unavailable, _) => true,
        (Answer::Unrestored, _) => log.ledger_at(reply.mark.position).restoring.is_some(),
        (Answer::Absent, _) => is_absent,
        (Answer::Found(found), _) => written.any(|record| *record == **found && in_scope(record)),
        // A tombstone does not name its epoch, so all archived epochs share theirs.
        (Answer::Tombstone, scope) => {
            written.any(|record| record.kind.table() == Table::Serials && is_archived(record.epoch))
                && !matches!(scope, Scope::EpochTable(epoch_table) if !is_archived(epoch_table.epoch))
        }
        (Answer::Archived, Scope::EpochTable(epoch_table)) => {
            is_archived(epoch_table.epoch) && (epoch_table.table == Table::Outputs || is_absent)
        }
        (Answer::Archived, Scope::AllSerials | Scope::Kin(_)) => false,
    }
}
