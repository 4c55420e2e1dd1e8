//! Which stores a new generation takes its records from, if no log can bring them there.
//!
//! Any listed store would do, since it reads all that the others have beyond it. The fullest has the least to read. Slots
//! of which it is not a complete replica are its *orphans*, and count as complete once it has read every input copy.

use crate::recover::choose::Choice;
use crate::recover::survey::Inventory;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tallow_protocol::message::recover::{FormerLog, LogHoldings, RecordHoldings};
use tallow_protocol::{EpochNumber, Mark, NodeId, Position, Retention, SlotSet, Slots, Source, Totals, View};

/// A store or a store's folder, as it will be once it has replayed what it can.
pub(super) struct Replica<'a> {
    pub node: NodeId,
    pub held: &'a RecordHoldings,
    /// Whether its own history wrote only records of the lead's.
    pub descends: bool,
    /// Whether it can follow the lead's log, from wherever that reaches back to it.
    follows: bool,
    /// Whether the outline shows that it is on another history.
    has_left: bool,
    /// If it descends, it has every record of its complete slots up to this position.
    pub position: Position,
    pub books: Option<&'a Books>,
    /// The same two, with what the logs' merge jobs add to it.
    pub reach: (Position, Option<&'a Books>),
}

/// Replicas, each with the slots that it is to be a source of.
pub(super) type Shares<'r, 'a> = Vec<(&'r Replica<'a>, SlotSet)>;

/// Every input copy that has records in runs. Those on the lead's history come first, and the furthest first among them.
pub(super) fn replicas<'a>(inventory: &Inventory<'a>, choice: &Choice) -> Vec<Replica<'a>> {
    let mut all = Vec::from_iter(inventory.stores().map(|(node, held)| replica(inventory, choice, node, held)));
    all.sort_by_key(|it| {
        let fullness = if it.descends { it.position.into() } else { it.held.summary.ledger.spent() };
        Reverse((it.descends, fullness, it.held.pooled.is_some(), !it.is_replaying(), !it.has_left))
    });
    all
}

fn replica<'a>(inventory: &Inventory<'a>, choice: &Choice, node: NodeId, held: &'a RecordHoldings) -> Replica<'a> {
    let (lead, head) = (choice.lead(inventory), held.head());
    // A loss that an interrupted run only wrote down has given up no record yet.
    let kept = Retention::new(lead.history, &choice.finished);
    let is_on_lead = |mark: &Mark| {
        let is_exact = *mark == lead.history.head() || lead.log.is_some_and(|log| log.settled == *mark);
        lead.history.covers(mark) && kept.has(mark) && (is_exact || !choice.written_twice.contains(&mark.term))
    };
    // Until they are raised, the books do not show how much a recovery has pooled since.
    let has_pooled_since =
        choice.finished.iter().any(|it| it.generation > head.generation() && it.uncounted_through.is_some());
    let own_books = (held.has_books && !has_pooled_since).then_some(&held.summary.ledger.totals);
    let own = match is_on_lead(&head) {
        true if head == lead.history.head() => (head.position, Some(&lead.ledger.totals)),
        true => (head.position, own_books),
        false => (held.written.position, own_books),
    };
    let onward = |from: Mark| {
        let logs = inventory.logs().filter(move |(_, log)| is_on_lead(&from) && from.position >= log.after_min);
        logs.filter(move |(_, log)| log.settled > from && is_on_lead(&log.settled))
    };
    let end_of = |(_, log): (NodeId, &'a LogHoldings)| (log.settled.position, Some(&log.committed_totals));
    // A sequencer that was replaced may still be running, but no store asks it for anything.
    let feeds = |(node, log): &(NodeId, &LogHoldings)| {
        lead.ledger.view.member(*node).is_some() && log.report.committed.is_some()
    };
    let is_fed = !inventory.known.is_folder(node) && !inventory.known.is_removed(node, Some(&choice.later));
    let is_fed = is_fed && held.pooled.is_none();
    let replayed =
        onward(head).filter(|log| is_fed && inventory.expects_replay && feeds(log)).map(end_of).max_by_key(|it| it.0);
    let (position, books) = replayed.unwrap_or(own);
    let is_whole = |(node, log): (NodeId, &'a LogHoldings)| match node == lead.node {
        true => (lead.history.head().position, Some(&lead.ledger.totals)),
        false => end_of((node, log)),
    };
    // The source may refuse a log whose removal is remembered.
    let is_readable = |(node, _): &(NodeId, &LogHoldings)| !inventory.known.is_shunned(*node);
    let former_from = |from: Mark| {
        let leads_on = |it: &&FormerLog| {
            it.records_after <= from.position && from < it.history.head() && is_on_lead(&it.history.head())
        };
        let all = inventory.logs().filter(is_readable).flat_map(|(_, log)| &log.former);
        all.filter(leads_on).max_by_key(|it| it.history.head()).filter(|_| is_on_lead(&from))
    };
    let former = std::iter::successors(former_from(head), |it| former_from(it.history.head())).last();
    let from = former.map_or(head, |it| it.history.head());
    let through_lead =
        lead.log.filter(|log| is_on_lead(&from) && from.position >= log.records_after()).map(|it| (lead.node, it));
    let ends = onward(from).chain(through_lead).filter(is_readable).map(is_whole);
    let reach =
        ends.max_by_key(|it| it.0).or(former.map(|it| (from.position, (!has_pooled_since).then_some(&it.totals))));
    Replica {
        node,
        held,
        descends: is_on_lead(&head) || is_on_lead(&held.written),
        follows: is_on_lead(&head) && held.pooled.is_none() && lead.history.descends_from(&head, &lead.ledger.losses),
        has_left: !lead.history.covers(&head),
        position,
        books,
        reach: reach.unwrap_or((position, books)),
    }
}

impl Replica<'_> {
    fn followed(&self) -> SlotSet {
        self.held.summary.ledger.view.placement.followed_by(self.node)
    }

    pub fn is_replaying(&self) -> bool {
        self.position > self.held.head().position
    }

    pub fn source(&self, slots: &SlotSet) -> Source {
        let orphans = slots.without(&self.held.complete);
        Source { store: self.node, head: self.held.head(), slots: slots.clone(), orphans }
    }
}

/// Whether a store can be counted on to read some of these slots from the start of a log.
pub(super) fn can_reread(inventory: &Inventory, slots: &SlotSet, replica: &Replica, view: &View) -> bool {
    let head = replica.held.head();
    // A log that is growing may have answered before the store did.
    let reaches = |end: &Mark, log: &LogHoldings| log.report.history.covers(&head) || end.term == head.term;
    let feeds = |(node, log): (NodeId, &LogHoldings)| {
        log.after_min == 0 && view.member(node).is_some() && log.report.committed.is_some_and(|end| reaches(&end, log))
    };
    let is_wanted = !replica.followed().intersection(slots).is_empty();
    inventory.expects_replay && replica.follows && is_wanted && inventory.logs().any(feeds)
}

/// The sources among the `listed` stores, and the slots that none of them holds or owns.
///
/// Every complete replica that has all that the `books` count is one. A replica that is short of them may yet get more of
/// the old log before it hears of the recovery. So it shares its slots with no other, or the two could end up apart.
pub(super) fn shares<'r, 'a>(listed: &[&'r Replica<'a>], view: &View, books: &Books) -> (Shares<'r, 'a>, SlotSet) {
    let is_full = |it: &&&Replica| it.descends && it.books == Some(books);
    let mut shares: Shares = listed.iter().filter(is_full).map(|it| (*it, it.held.complete.clone())).collect();
    shares.sort_by_key(|(it, _)| it.held.pooled.is_none());
    let mut open = shares.iter().fold(SlotSet::from(Slots::ALL), |open, (_, slots)| open.without(slots));
    // An empty disk is complete too, as of position zero.
    let filled =
        listed.iter().filter(|it| it.position > 0 || it.held.records > 0).map(|it| (*it, it.held.complete.clone()));
    let owned = |it: &Replica| view.placement.owned_by(it.node);
    let begun = listed.iter().filter_map(|it| Some((*it, it.held.pooled.as_ref()?.slots.intersection(&owned(it)))));
    let mut owners = Vec::from_iter(listed.iter().map(|it| (*it, owned(it))));
    owners.sort_by_key(|(it, _)| Reverse(it.held.records));
    for (replica, slots) in filled.chain(begun).chain(owners) {
        let slots = slots.intersection(&open);
        open = open.without(&slots);
        match shares.iter_mut().find(|(it, _)| it.node == replica.node) {
            Some((_, share)) => *share = share.union(&slots),
            None => shares.push((replica, slots)),
        }
    }
    shares.retain(|(_, slots)| !slots.is_empty());
    (shares, open)
}

/// Whether some listed store of each slot can be complete at the end of this log.
pub(super) fn reaches_every_slot(log: &LogHoldings, view: &View, listed: &[&Replica]) -> bool {
    let reached = |replica: &Replica| {
        let Replica { node, held, .. } = replica;
        let named = Source::find((&log.sources, log.sources_of), *node, &held.head(), held.sealed, &log.report.history);
        match (named, replica.follows && replica.position >= log.after_min) {
            (Some(source), _) => source.slots.intersection(&held.serving()).union(&source.orphans),
            (None, true) if log.after_min == 0 => held.complete.union(&replica.followed()),
            (None, true) => held.serving(),
            // It will set its records aside, and read the log from its start.
            (None, false) if log.after_min == 0 && (replica.has_left || held.pooled.is_some()) => {
                view.placement.owned_by(*node)
            }
            (None, false) => SlotSet::default(),
        }
    };
    listed.iter().fold(SlotSet::default(), |slots, replica| slots.union(&reached(replica))).covers(Slots::ALL)
}

pub(in crate::recover) type Books = BTreeMap<EpochNumber, Totals>;
