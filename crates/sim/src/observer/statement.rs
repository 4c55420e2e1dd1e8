//! Things that one node tells another about the log, and whether they are true.

use super::Log;
use crate::Violation;
use crate::report::require;
use tallow_protocol::message::feed::{Item, Span};
use tallow_protocol::message::read::{Answer, Lookup, ReadReply, Scope};
use tallow_protocol::{Claim, Entry, EpochState, NodeId, Position, Record, SlotSet, Table, View};

pub(super) enum Statement {
    /// A piece of the log, for a store that asked for these slots.
    Span(SlotSet, Span),
    /// A store's answers.
    Read(Vec<Lookup>, ReadReply),
    /// A view that is passed on or published.
    View(Box<View>),
    /// The version of the view as of a position.
    Version { position: Position, version: Position },
}

impl Statement {
    /// How much of the log must be known to judge it.
    pub fn horizon(&self) -> Position {
        match self {
            Self::Span(_, span) => span.through,
            Self::Read(_, reply) => reply.position_after.max(reply.position),
            Self::View(view) => view.version,
            Self::Version { position, .. } => *position,
        }
    }

    pub fn check(&self, from: NodeId, log: &Log) -> Result<(), Violation> {
        match self {
            Self::Span(slots, span) => {
                let items = (span.after + 1..=span.through).filter_map(|at| Some((at, item(log.entry(at)?, slots)?)));
                let items: Vec<_> = items.collect();
                require!(items == span.items, LogsDisagree, "node {from} sent {span:?}, but the log has {items:?}");
            }
            Self::Read(lookups, reply) => {
                require!(lookups.len() == reply.answers.len(), FalseReport, "node {from} left out answers");
                for (lookup, answer) in lookups.iter().zip(&reply.answers) {
                    require!(
                        is_true(lookup, answer, reply, log),
                        FalseReport,
                        "node {from} at {}..={} answered {answer:?} to {lookup:?}, but the log has {:?}",
                        reply.position,
                        reply.position_after,
                        log.records(&lookup.key)
                    );
                }
            }
            Self::View(view) => {
                let mut truth = View { time: view.time, ..log.view_at(view.version).clone() };
                // A signer begins from the bank's first view, but with the members that its configuration lists.
                if view.version == 0 {
                    truth.members.clone_from(&view.members);
                }
                require!(**view == truth, FalseReport, "node {from} has a false view of version {}", view.version);
            }
            Self::Version { position, version } => {
                let truth = log.view_at(*position).version;
                require!(
                    *version == truth,
                    FalseReport,
                    "node {from} has version {version} at {position}, not {truth}"
                );
            }
        }
        Ok(())
    }
}

fn item(entry: &Entry, slots: &SlotSet) -> Option<Item> {
    match entry {
        Entry::Command(command) => Some(Item::Command(command.clone())),
        Entry::Claims(claims) => {
            let records = claims.iter().cloned().flat_map(Claim::into_records);
            let records: Vec<_> = records.filter(|record| slots.contains(&record.key)).collect();
            (!records.is_empty()).then(|| Item::Records(records.into_iter().collect()))
        }
    }
}

fn is_true(lookup: &Lookup, answer: &Answer, reply: &ReadReply, log: &Log) -> bool {
    let in_scope = |record: &Record| match lookup.scope {
        Scope::Shelf(shelf) => record.shelf() == shelf,
        Scope::AllSerials => record.kind.table() == Table::Serials,
    };
    let written_by = |position: Position| {
        let records = log.records(&lookup.key).iter().filter(move |(at, _)| *at <= position);
        records.map(|(_, record)| record).filter(|record| in_scope(record))
    };
    let view = log.view_at(reply.position_after);
    let is_archived = |epoch| view.epoch(epoch).is_some_and(|epoch| epoch.state == EpochState::Archived);
    let is_unwritten = written_by(reply.position).next().is_none();
    match (answer, lookup.scope) {
        (Answer::Unavailable, _) => true,
        (Answer::Absent, _) => is_unwritten,
        (Answer::Found(found), _) => written_by(reply.position_after).any(|record| record == found),
        // A tombstone does not name its epoch, so all archived epochs share theirs.
        (Answer::Tombstone, scope) => {
            let is_source = |(at, record): &(Position, Record)| {
                *at <= reply.position_after && record.kind.table() == Table::Serials && is_archived(record.epoch)
            };
            log.records(&lookup.key).iter().any(is_source)
                && !matches!(scope, Scope::Shelf(shelf) if !is_archived(shelf.epoch))
        }
        (Answer::Archived, Scope::Shelf(shelf)) => {
            is_archived(shelf.epoch) && (shelf.table == Table::Outputs || is_unwritten)
        }
        (Answer::Archived, Scope::AllSerials) => false,
    }
}
