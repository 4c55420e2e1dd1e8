//! Hides the entries that the bank has [gone on without](Retention::has_replaced), before any later stage sees a log.
//!
//! Their claims may have been refused for good since, and their commands taken back.

use std::collections::BTreeMap;
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::message::recover::{Holdings, Inspected, LogHoldings};
use tallow_protocol::{Entry, History, Loss, Mark, NodeId, Retention, Summary, Term};

/// All that this run has heard to be committed. That stays true, so nothing is forgotten when a node falls silent.
#[derive(Debug, Default)]
pub(in crate::recover) struct Commits {
    /// Each copy's last commit, its outline and its losses.
    outlines: BTreeMap<NodeId, (Mark, History, Vec<Loss>)>,
    /// The outlines and losses of logs whose last generation may never begin. Only a mark shows how much of one is committed.
    unsettled: BTreeMap<NodeId, (History, Vec<Loss>)>,
    /// The furthest of each term.
    marks: BTreeMap<Term, Mark>,
}

impl Commits {
    pub fn note(&mut self, mark: Mark) {
        self.marks.entry(mark.term).and_modify(|known| *known = mark.max(*known)).or_insert(mark);
    }

    /// Forgets the outlines of the other nodes, which may be a thief's.
    pub fn keep_input_copies(&mut self, is_input_copy: impl Fn(NodeId) -> bool) {
        self.outlines.retain(|node, _| is_input_copy(*node));
        self.unsettled.retain(|node, _| is_input_copy(*node));
    }

    /// Learns from an answer.
    pub fn learn(&mut self, from: NodeId, answer: &Inspected) {
        answer.seen.marks.iter().for_each(|mark| self.note(*mark));
        let (commit, outline, ledger) = match &answer.holdings {
            // The first entry of a generation is applied before it commits.
            Holdings::Log(log) if log.settled.generation() > log.report.history.settled_generation() => {
                self.unsettled.insert(from, (log.report.history.clone(), log.ledger.losses.clone()));
                return;
            }
            Holdings::Log(log) => (log.settled, &log.report.history, &log.ledger),
            Holdings::Records(held) => (held.head(), &held.summary.history, &held.summary.ledger),
            Holdings::View(_) | Holdings::Nothing => return,
        };
        self.note(commit);
        self.outlines.insert(from, (commit, outline.clone(), ledger.losses.clone()));
    }

    /// Whether the end of this log is dead.
    pub fn has_replaced(&self, log: &LogHoldings) -> bool {
        let end = log.report.history.head();
        let replaces = |(commit, outline, losses): &(Mark, History, Vec<Loss>)| {
            Retention::new(outline, losses).has_replaced(commit.position, &log.settled, &end)
        };
        let replaces_by_mark = |(outline, losses): &(History, Vec<Loss>)| {
            let commit = outline.term_after(end.term).and_then(|(_, next)| self.marks.get(&next));
            commit.is_some_and(|it| Retention::new(outline, losses).has_replaced(it.position, &log.settled, &end))
        };
        end != log.settled
            && !self.has(&end)
            && (self.outlines.values().any(replaces) || self.unsettled.values().any(replaces_by_mark))
    }

    fn has(&self, mark: &Mark) -> bool {
        self.marks.get(&mark.term).is_some_and(|it| it.position >= mark.position)
            || self.outlines.values().any(|(commit, it, _)| commit.position >= mark.position && it.covers(mark))
    }

    /// Has a log end at its last living entry, if it came with its tail.
    pub fn cut(&self, log: &mut LogHoldings) {
        let is_replaced = self.has_replaced(log);
        let Some(tail) = log.tail.as_mut().filter(|_| is_replaced) else { return };
        let marks = Vec::from_iter(tail.entries.iter().scan(log.settled, |mark, entry| {
            *mark = mark.next(entry.opens(), entry.hash);
            Some(*mark)
        }));
        tail.entries.truncate(marks.iter().rposition(|mark| self.has(mark)).map_or(0, |index| index + 1));
        let (mut own, mut last, mut has_claims) = (tail.settled.clone(), tail.after, false);
        for entry in &tail.entries {
            apply(&mut own, entry);
            has_claims |= matches!(entry_of(entry), Some(Entry::Claims(_)));
            last = LogId { term: entry.term, position: last.position + 1 };
        }
        (log.report.last, log.report.history) = (last, own.history);
        (log.ledger, log.has_unsettled_claims) = (own.ledger, has_claims);
    }
}

/// The claims or the command in an entry of a tail.
pub(in crate::recover) fn entry_of(entry: &LogEntry) -> Option<Entry> {
    let Payload::Entry(bytes) = &entry.payload else { return None };
    Some(borsh::from_slice(bytes).expect("the sequencer has applied it"))
}

/// Takes a summary past the next entry of its log.
pub(in crate::recover) fn apply(Summary { history, ledger }: &mut Summary, entry: &LogEntry) {
    history.push(entry.opens(), entry.hash);
    match (&entry.payload, entry_of(entry)) {
        (Payload::Recovery(recovery), _) => ledger.apply_recovery(history.head().position, recovery),
        (_, Some(entry)) => ledger.apply(history.head().position, &entry),
        (_, None) => {}
    }
}
