//! Which history a recovery goes on from, and which others there are.
//!
//! Histories part in two ways. After a recovery that nobody in reach remembers there are rival *generations*, and the
//! bank can run on in one of them. After disks have gone back there are *forks* of one generation, and the bank stops as
//! soon as they meet.

use crate::recover::survey::{Holder, Inventory};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::{DEPOSIT_FEED, EpochNumber, Generation, Ledger, Lineage, Loss, Mark, NodeId, Position};
use tallow_protocol::{Retention, Totals};

/// A history with commits that the chosen one lacks, and that no recovery has pooled yet.
#[derive(Clone, Debug, Default, PartialEq)]
pub(in crate::recover) struct Rival {
    /// The nodes that hold it, and for a rival generation those that have seen it. The operator's own mark is not a node's.
    pub holders: BTreeSet<NodeId>,
    /// How far it is known to reach.
    pub position: Position,
    /// Its last payout, if a copy of its books is in reach.
    pub last_payout: Option<u64>,
    /// Its last deposit, as far as is known.
    pub last_deposit: u64,
}

impl Rival {
    fn note(&mut self, node: Option<NodeId>, position: Position, books: Option<&Ledger>) {
        self.holders.extend(node);
        self.position = self.position.max(position);
        self.last_payout = self.last_payout.max(books.map(|books| books.payouts.last()));
        self.last_deposit = self.last_deposit.max(books.map_or(0, Ledger::last_deposit));
    }
}

/// The latest generation of which a copy may hold a commit.
fn settled(copy: &Holder) -> Generation {
    if copy.log.is_some() { copy.history.settled_generation() } else { copy.history.head().generation() }
}

/// Among copies of the same commits the best is the furthest, as Raft would have it. A recovery that was begun from those
/// commits and interrupted is taken up again. A log can go on only if its sequencer runs and has not been replaced.
fn rank(inventory: &Inventory, copy: &Holder) -> impl Ord + use<> {
    let (known, reach) = (inventory.known, copy.log.map(|log| Reverse(log.after_min)));
    let runs = !known.is_folder(copy.node) && !known.is_removed(copy.node, None);
    let may_vote = copy.log.is_some() && runs && known.keeps_sequencer(copy.node);
    (copy.history.head().generation(), copy.last(), copy.has_books(), may_vote, runs, reach)
}

/// The last payout that a copy surely shares with the history of a commit that it lacks.
pub(super) fn last_shared_payout(copy: Holder, lost: &Mark) -> u64 {
    // Otherwise it may have run on from a restore.
    if leads_to(copy, lost) { copy.ledger.payouts.last() } else { copy.ledger.payouts.settled() }
}

/// Whether all of a copy surely came before this commit.
fn leads_to(copy: Holder, mark: &Mark) -> bool {
    let head = copy.history.head();
    mark.term == head.term && mark.position > head.position
}

/// The hash of a store's last entry can show which version it holds of a term that was written twice.
fn holds(copy: &Holder, mark: &Mark) -> bool {
    copy.history.covers(mark) || copy.history.head() == mark.forked()
}

/// The copies that may lead. The books and the outline of a barred log still count a claim that has been dropped.
fn candidates<'a>(inventory: &Inventory<'a>) -> impl Iterator<Item = Holder<'a>> + use<'a> {
    let barred = &inventory.known.barred;
    inventory.input_copies().filter(move |copy| !barred.contains(&copy.node))
}

/// The copy to go on from.
///
/// Of forks it takes the one in which most was spent, since its books have the least to catch up on. A fork
/// that more zones hold may be no more than restored disks that have idled together.
pub(in crate::recover) fn lead<'a>(inventory: &Inventory<'a>) -> Option<Holder<'a>> {
    let generation = standing_generation(inventory)?;
    let marks: BTreeSet<Mark> = inventory.marks().into_iter().filter(|mark| mark.generation() == generation).collect();
    let mut by_commits = BTreeMap::<BTreeSet<Mark>, Holder>::new();
    for copy in candidates(inventory).filter(|copy| settled(copy) == generation) {
        let held = marks.iter().filter(|mark| copy.history.covers(mark)).copied().collect();
        let best = by_commits.entry(held).or_insert(copy);
        *best = std::cmp::max_by_key(*best, copy, |it| rank(inventory, it));
    }
    let is_passed =
        |held: &BTreeSet<Mark>| by_commits.keys().any(|other| other.len() > held.len() && other.is_superset(held));
    let forks = by_commits.iter().filter(|(held, _)| !is_passed(held)).map(|(_, copy)| *copy);
    forks.max_by_key(|lead| (lead.ledger.spent(), zones(inventory, followers(inventory, *lead)), rank(inventory, lead)))
}

/// The generation that nothing overrules. Among rivals it is the one in which the bank ran when this command began.
///
/// Failing that it is the one that most zones' sequencers hold, so that a second run chooses as an interrupted one did.
fn standing_generation<'a>(inventory: &Inventory<'a>) -> Option<Generation> {
    let held: BTreeSet<Generation> = candidates(inventory).map(|copy| settled(&copy)).collect();
    let lineages: Vec<Lineage> = held.iter().map(|generation| inventory.lineage(*generation)).collect();
    let standing = held.into_iter().filter(|generation| lineages.iter().all(|it| !it.overrules(*generation)));
    standing.max_by_key(|generation| {
        let copies = || inventory.input_copies().filter(|copy| settled(copy) == *generation);
        let sequencers = copies().filter(|copy| copy.log.is_some());
        let spent = copies().map(|copy| copy.ledger.spent()).max();
        (inventory.led == Some(*generation), zones(inventory, sequencers), zones(inventory, copies()), spent)
    })
}

/// The copies whose history leads to this one's.
pub(in crate::recover) fn followers<'a>(
    inventory: &Inventory<'a>,
    lead: Holder<'a>,
) -> impl Iterator<Item = Holder<'a>> + use<'a> {
    inventory.input_copies().filter(move |copy| {
        let head = copy.log.and_then(|log| log.report.committed).unwrap_or(copy.history.head());
        lead.history.covers(&head)
    })
}

/// How many of this copy's last deposits may never have committed, if others did that it lacks.
pub(in crate::recover) fn unsure_deposits<'a>(
    inventory: &Inventory<'a>,
    lead: Holder<'a>,
    lacked: &BTreeSet<Mark>,
) -> u64 {
    // A later commit of the same leader shows that all before it committed.
    if lacked.is_empty() || lacked.iter().any(|mark| leads_to(lead, mark)) {
        return 0;
    }
    let count =
        |books: &BTreeMap<EpochNumber, Totals>| books.get(&DEPOSIT_FEED).map_or(0, |totals| totals.spent as u64);
    let committed = followers(inventory, lead).map(|copy| match copy.log {
        Some(log) if copy.node == lead.node || !lead.history.covers(&copy.history.head()) => {
            count(&log.committed_totals)
        }
        // Two logs are a majority.
        _ => count(&copy.ledger.totals),
    });
    let unsure = count(&lead.ledger.totals).saturating_sub(committed.max().unwrap_or(0));
    // A run that was interrupted has dealt with those before its own gap.
    unsure.min(lead.ledger.last_deposit() - lead.ledger.deposit_gaps.last().map_or(0, |gap| gap.last))
}

fn zones<'a>(inventory: &Inventory<'a>, copies: impl Iterator<Item = Holder<'a>>) -> usize {
    copies.filter_map(|copy| inventory.known.zone_of(copy.node)).collect::<BTreeSet<_>>().len()
}

/// The generations that a recovery from `chosen` would be the first to meet.
pub(in crate::recover) fn rivals<'a>(inventory: &Inventory<'a>, chosen: &Lineage) -> BTreeMap<Generation, Rival> {
    let mut rivals = BTreeMap::<Generation, Rival>::new();
    let mut note = |generation, node: Option<NodeId>, position: Position, books: Option<&Ledger>| {
        if !chosen.includes(generation) {
            rivals.entry(generation).or_default().note(node, position, books);
        }
    };
    for copy in inventory.input_copies() {
        note(settled(&copy), Some(copy.node), copy.history.head().position, Some(copy.ledger));
    }
    let seen = inventory.answers.iter().flat_map(|(node, it)| it.seen.marks.iter().map(|mark| (Some(*node), *mark)));
    for (node, mark) in seen.chain(inventory.hearsay().map(|(node, seen)| (node, seen.mark))) {
        note(mark.generation(), node, mark.position, None);
    }
    rivals
}

/// Sorts commits that the chosen copy lacks into the forks that hold them, each under its furthest, and the rest.
pub(in crate::recover) fn forks<'a>(
    inventory: &Inventory<'a>,
    mut lacked: BTreeSet<Mark>,
) -> (BTreeMap<Mark, Rival>, BTreeSet<Mark>) {
    let (mut forks, mut unheld) = (BTreeMap::new(), BTreeSet::new());
    while let Some(furthest) = lacked.pop_last() {
        let Some(end) = inventory.input_copies().find(|copy| holds(copy, &furthest)) else {
            unheld.insert(furthest);
            continue;
        };
        let own: Vec<Mark> = lacked.extract_if(.., |mark| holds(&end, mark)).chain([furthest]).collect();
        let mut fork = Rival::default();
        for copy in inventory.input_copies().filter(|copy| own.iter().any(|mark| holds(copy, mark))) {
            fork.note(Some(copy.node), furthest.position, Some(copy.ledger));
        }
        forks.insert(furthest, fork);
    }
    (forks, unheld)
}

/// Adds to the `forks` the input copies that still have records which an earlier recovery gave up, or had them pool.
pub(super) fn add_given_up(
    inventory: &Inventory,
    (lead, losses, lineage): (Holder, &[Loss], &Lineage),
    rivals: &BTreeMap<Generation, Rival>,
    forks: &mut BTreeMap<Mark, Rival>,
) {
    let retention = Retention::new(lead.history, losses);
    for copy in inventory.input_copies() {
        let is_named = rivals.values().chain(forks.values()).any(|rival| rival.holders.contains(&copy.node));
        let is_news = |mark: &Mark| inventory.growing.is_some_and(|end| mark.term == end.term && *mark > end);
        // The tail of an interrupted run's own generation is no commit.
        let is_lead = copy.history.head() == lead.history.head() && copy.log.is_some();
        if let Some(mark) = copy.beyond(&retention, lineage).filter(|mark| !is_named && !is_lead && !is_news(mark)) {
            let kin = forks.keys().copied().find(|other| other.term == mark.term).unwrap_or(mark);
            forks.entry(kin).or_default().note(Some(copy.node), mark.position, Some(copy.ledger));
        }
    }
}
