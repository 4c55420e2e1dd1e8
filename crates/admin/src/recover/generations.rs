//! Which generation a recovery goes on from, and which others it gives up.

use super::plan::Inventory;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::{Generation, History, Ledger, Lineage, NodeId, Position};

/// A generation that has committed entries, and that the chosen one neither descends from nor has given up.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Rival {
    /// The nodes that hold it or have seen it. The operator's own mark is not a node's.
    pub holders: BTreeSet<NodeId>,
    /// How far it is known to reach.
    pub position: Position,
    /// Its last payout, if a copy of its books is in reach.
    pub last_payout: Option<u64>,
    /// Its last deposit, as far as is known.
    pub last_deposit: u64,
}

/// A log or a store's records, with the latest generation of which it may hold a commit.
struct Holding<'a> {
    node: NodeId,
    settled: Generation,
    history: &'a History,
    ledger: &'a Ledger,
}

impl<'a> Inventory<'a> {
    fn holdings(&self) -> impl Iterator<Item = Holding<'a>> {
        let logs = self.logs().map(|(node, log)| {
            let history = &log.report.history;
            Holding { node, settled: history.settled_generation(), history, ledger: &log.ledger }
        });
        logs.chain(self.stores().map(|(node, held)| {
            let history = &held.summary.history;
            Holding { node, settled: history.head().generation(), history, ledger: &held.summary.ledger }
        }))
    }

    /// All that anyone knows a generation to overrule.
    pub fn lineage(&self, generation: Generation) -> Lineage {
        let mut lineage = Lineage::new(generation, []);
        let own = self.own_mark.map(|seen| &seen.lineage);
        let successors = self.logs().flat_map(|(_, log)| &log.report.successors);
        let told = self.answers.values().map(|answer| &answer.seen.lineage).chain(successors).chain(own);
        told.for_each(|told| lineage.merge(told));
        self.holdings().for_each(|holding| lineage.merge(&holding.history.lineage()));
        lineage
    }

    /// The generation to go on from: one of which some node holds an entry, and that no such one overrules.
    ///
    /// Among rivals it is the one that most zones hold, which is the one in which the bank runs if it does. A recovery that
    /// was begun from there and interrupted is taken up again, unless a copy has turned up that agrees with more marks.
    pub fn chosen(&self) -> Lineage {
        let mut zones = BTreeMap::<Generation, BTreeSet<_>>::new();
        for Holding { node, settled, ledger, .. } in self.holdings() {
            zones.entry(settled).or_default().extend(ledger.view.member(node).map(|member| &member.zone));
        }
        let lineages: Vec<Lineage> = zones.keys().map(|generation| self.lineage(*generation)).collect();
        let standing = zones.iter().filter(|(generation, _)| lineages.iter().all(|it| !it.overrules(**generation)));
        let settled = standing.max_by_key(|(_, zones)| zones.len()).map(|(generation, _)| *generation);
        let marks: Vec<_> = self.marks().into_iter().filter(|mark| Some(mark.generation()) == settled).collect();
        let rank =
            |history: &History| (marks.iter().filter(|mark| history.covers(mark)).count(), history.head().generation());
        let ranks = self.holdings().filter(|holding| Some(holding.settled) == settled).map(|it| rank(it.history));
        self.lineage(ranks.max().map(|(_, generation)| generation).unwrap_or_default())
    }

    /// The generations that a recovery from `chosen` would be the first to give up.
    pub fn rivals(&self, chosen: &Lineage) -> BTreeMap<Generation, Rival> {
        let mut rivals = BTreeMap::<Generation, Rival>::new();
        let mut note = |generation, node: Option<NodeId>, position: Position, books: Option<&Ledger>| {
            if !chosen.includes(generation) {
                let rival = rivals.entry(generation).or_default();
                rival.holders.extend(node);
                rival.position = rival.position.max(position);
                rival.last_payout = rival.last_payout.max(books.map(|books| books.payouts.last()));
                rival.last_deposit = rival.last_deposit.max(books.map_or(0, Ledger::last_deposit));
            }
        };
        for Holding { node, settled, history, ledger } in self.holdings() {
            note(settled, Some(node), history.head().position, Some(ledger));
        }
        let seen = self.answers.iter().flat_map(|(node, it)| it.seen.marks.iter().map(|mark| (Some(*node), *mark)));
        for (node, mark) in seen.chain(self.own_mark.map(|seen| (None, seen.mark))) {
            note(mark.generation(), node, mark.position, None);
        }
        rivals
    }
}
