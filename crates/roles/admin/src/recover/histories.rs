//! Which history a recovery goes on from, and which others it gives up.
//!
//! Histories part in two ways. After a recovery that nobody in reach remembers there are rival *generations*, and the
//! bank can run on in one of them. After disks have gone back there are *forks* of one generation, and the bank stops as
//! soon as they meet.

use super::plan::Inventory;
use super::sources::Books;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::peer::LogId;
use tallow_protocol::message::recover::LogHoldings;
use tallow_protocol::{DEPOSIT_FEED, Generation, History, Ledger, Lineage, Mark, NodeId, Position};

/// A history with commits that the chosen one lacks, and that no recovery has given up yet.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Rival {
    /// The nodes that hold it, and for a rival generation those that have seen it. The operator's own mark is not a node's.
    pub holders: BTreeSet<NodeId>,
    /// How far it is known to reach.
    pub position: Position,
    /// Its last payout, if a copy of its books is in reach.
    pub last_payout: Option<u64>,
    /// Its last deposit, as far as is known.
    pub last_deposit: u64,
}

/// One node's log or records.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub node: NodeId,
    pub history: &'a History,
    pub ledger: &'a Ledger,
    pub log: Option<&'a LogHoldings>,
    pub has_books: bool,
    /// Whether it is a log that can go on, since its sequencer has not been replaced.
    may_vote: bool,
}

impl Rival {
    fn note(&mut self, node: Option<NodeId>, position: Position, books: Option<&Ledger>) {
        self.holders.extend(node);
        self.position = self.position.max(position);
        self.last_payout = self.last_payout.max(books.map(|books| books.payouts.last()));
        self.last_deposit = self.last_deposit.max(books.map_or(0, Ledger::last_deposit));
    }
}

impl Candidate<'_> {
    /// The latest generation of which it may hold a commit.
    fn settled(&self) -> Generation {
        if self.log.is_some() { self.history.settled_generation() } else { self.history.head().generation() }
    }

    /// Among copies of the same commits the best is the furthest, as Raft would have it. A recovery that was begun from
    /// those commits and interrupted is taken up again.
    fn rank(&self) -> impl Ord + use<> {
        let reach = self.log.map(|log| Reverse(log.after_min));
        (self.history.head().generation(), self.last(), self.has_books, self.may_vote, reach)
    }

    pub fn last(&self) -> LogId {
        let head = self.history.head();
        self.log.map_or(LogId { term: head.term.number, position: head.position }, |log| log.report.last)
    }

    /// The last payout that it surely shares with the history of a commit that it lacks.
    pub fn last_shared_payout(&self, lost: &Mark) -> u64 {
        // Otherwise it may have run on from a restore.
        if self.leads_to(lost) { self.ledger.payouts.last() } else { self.ledger.payouts.settled() }
    }

    /// Whether all of it surely came before this commit.
    fn leads_to(&self, mark: &Mark) -> bool {
        let head = self.history.head();
        mark.term == head.term && mark.position > head.position
    }

    /// The hash of a store's last entry can show which version it holds of a term that was written twice.
    fn holds(&self, mark: &Mark) -> bool {
        self.history.covers(mark) || self.history.head() == mark.forked()
    }
}

impl<'a> Inventory<'a> {
    pub fn candidates(&self) -> impl Iterator<Item = Candidate<'a>> + use<'a> {
        let known = self.known;
        let logs = self.logs().map(move |(node, log)| Candidate {
            node,
            history: &log.report.history,
            ledger: &log.ledger,
            log: Some(log),
            has_books: true,
            may_vote: known.keeps_sequencer(node) && !known.is_removed(node, None),
        });
        logs.chain(self.stores().map(|(node, held)| Candidate {
            node,
            history: &held.summary.history,
            ledger: &held.summary.ledger,
            log: None,
            has_books: held.has_books,
            may_vote: false,
        }))
    }

    /// All that anyone knows a generation to overrule.
    pub fn lineage(&self, generation: Generation) -> Lineage {
        let mut lineage = Lineage::new(generation, []);
        let own = self.hearsay().map(|(_, seen)| &seen.lineage);
        let successors = self.logs().flat_map(|(_, log)| &log.report.successors);
        let told = self.answers.values().map(|answer| &answer.seen.lineage).chain(successors).chain(own);
        told.for_each(|told| lineage.merge(told));
        self.candidates().for_each(|copy| lineage.merge(&copy.history.lineage()));
        lineage
    }

    /// The copy to go on from.
    ///
    /// Of forks it takes the one in which most was spent, since what the others spent can be spent again. A fork that
    /// more zones hold may be no more than restored disks that have idled together.
    pub fn tip(&self) -> Option<Candidate<'a>> {
        let generation = self.standing_generation()?;
        let marks: BTreeSet<Mark> = self.marks().into_iter().filter(|mark| mark.generation() == generation).collect();
        let mut by_commits = BTreeMap::<BTreeSet<Mark>, Candidate>::new();
        for copy in self.candidates().filter(|copy| copy.settled() == generation) {
            let held = marks.iter().filter(|mark| copy.history.covers(mark)).copied().collect();
            let best = by_commits.entry(held).or_insert(copy);
            *best = std::cmp::max_by_key(*best, copy, Candidate::rank);
        }
        let is_passed =
            |held: &BTreeSet<Mark>| by_commits.keys().any(|other| other.len() > held.len() && other.is_superset(held));
        let forks = by_commits.iter().filter(|(held, _)| !is_passed(held)).map(|(_, copy)| *copy);
        forks.max_by_key(|tip| {
            (self.has_records(*tip), tip.ledger.spent(), self.zones(self.followers(*tip)), tip.rank())
        })
    }

    /// Whether any store has this copy's records, or can get them from it. A trimmed log is of no use to one that has
    /// records of another fork.
    fn has_records(&self, tip: Candidate<'a>) -> bool {
        let Some(after_min @ 1..) = tip.log.map(|log| log.after_min) else { return true };
        let runs = |node: NodeId| !self.known.backups.contains(&node);
        self.followers(tip)
            .any(|copy| copy.log.is_none() && runs(copy.node) && copy.history.head().position >= after_min)
            || self.stores().any(|(node, held)| runs(node) && self.has_only_idled(held, tip, &tip.ledger.losses))
    }

    /// The generation that nothing overrules. Among rivals it is the one in which the bank ran when this command began.
    ///
    /// Failing that it is the one that most zones' sequencers hold, so that a second run chooses as an interrupted one did.
    fn standing_generation(&self) -> Option<Generation> {
        let held: BTreeSet<Generation> = self.candidates().map(|copy| copy.settled()).collect();
        let lineages: Vec<Lineage> = held.iter().map(|generation| self.lineage(*generation)).collect();
        let standing = held.into_iter().filter(|generation| lineages.iter().all(|it| !it.overrules(*generation)));
        standing.max_by_key(|generation| {
            let copies = || self.candidates().filter(|copy| copy.settled() == *generation);
            let sequencers = copies().filter(|copy| copy.log.is_some());
            let spent = copies().map(|copy| copy.ledger.spent()).max();
            (self.led == Some(*generation), self.zones(sequencers), self.zones(copies()), spent)
        })
    }

    /// The copies whose history leads to this one's.
    pub fn followers(&self, tip: Candidate<'a>) -> impl Iterator<Item = Candidate<'a>> + use<'a> {
        self.candidates().filter(move |copy| {
            let head = copy.log.and_then(|log| log.report.committed).unwrap_or(copy.history.head());
            tip.history.covers(&head)
        })
    }

    /// How many of this copy's last deposits may never have committed, if others did that it lacks.
    pub fn unsure_deposits(&self, tip: Candidate<'a>, lacked: &BTreeSet<Mark>) -> u64 {
        // A later commit of the same leader shows that all before it committed.
        if lacked.is_empty() || lacked.iter().any(|mark| tip.leads_to(mark)) {
            return 0;
        }
        let count = |books: &Books| books.get(&DEPOSIT_FEED).map_or(0, |totals| totals.spent as u64);
        let committed = self.followers(tip).map(|copy| match copy.log {
            Some(log) if copy.node == tip.node || !tip.history.covers(&copy.history.head()) => {
                count(&log.committed_totals)
            }
            // Two logs are a majority.
            _ => count(&copy.ledger.totals),
        });
        let unsure = count(&tip.ledger.totals).saturating_sub(committed.max().unwrap_or(0));
        // A run that was interrupted has dealt with those before its own gap.
        unsure.min(tip.ledger.last_deposit() - tip.ledger.deposit_gaps.last().map_or(0, |gap| gap.last))
    }

    fn zones(&self, copies: impl Iterator<Item = Candidate<'a>>) -> usize {
        copies.filter_map(|copy| self.known.zone_of(copy.node)).collect::<BTreeSet<_>>().len()
    }

    /// The generations that a recovery from `chosen` would be the first to give up.
    pub fn rivals(&self, chosen: &Lineage) -> BTreeMap<Generation, Rival> {
        let mut rivals = BTreeMap::<Generation, Rival>::new();
        let mut note = |generation, node: Option<NodeId>, position: Position, books: Option<&Ledger>| {
            if !chosen.includes(generation) {
                rivals.entry(generation).or_default().note(node, position, books);
            }
        };
        for copy in self.candidates() {
            note(copy.settled(), Some(copy.node), copy.history.head().position, Some(copy.ledger));
        }
        let seen = self.answers.iter().flat_map(|(node, it)| it.seen.marks.iter().map(|mark| (Some(*node), *mark)));
        for (node, mark) in seen.chain(self.hearsay().map(|(node, seen)| (node, seen.mark))) {
            note(mark.generation(), node, mark.position, None);
        }
        rivals
    }

    /// Sorts commits that the chosen copy lacks into the forks that hold them, each under its furthest, and the rest.
    pub fn forks(&self, mut lacked: BTreeSet<Mark>) -> (BTreeMap<Mark, Rival>, BTreeSet<Mark>) {
        let (mut forks, mut unheld) = (BTreeMap::new(), BTreeSet::new());
        while let Some(furthest) = lacked.pop_last() {
            let Some(end) = self.candidates().find(|copy| copy.holds(&furthest)) else {
                unheld.insert(furthest);
                continue;
            };
            let own: Vec<Mark> = lacked.extract_if(.., |mark| end.holds(mark)).chain([furthest]).collect();
            let mut fork = Rival::default();
            for copy in self.candidates().filter(|copy| own.iter().any(|mark| copy.holds(mark))) {
                fork.note(Some(copy.node), furthest.position, Some(copy.ledger));
            }
            forks.insert(furthest, fork);
        }
        (forks, unheld)
    }
}
