//! The second stage: whose books the new generation goes on from, and what is known of the history beyond them.
//!
//! That copy is the *lead*. No spend's fate depends on it, since the records of every other copy are kept too.

mod histories;
mod proof;
mod views;

pub(super) use histories::{Rival, rivals};
pub(super) use proof::Proof;
pub(super) use views::{later_views, successor};

use super::survey::{Holder, Inventory, Silent, awaited};
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::message::peer::LogId;
use tallow_protocol::{Generation, Ledger, Lineage, Loss, Mark, NodeId, Position, Role, Summary, Term, View};

#[derive(Clone, Debug)]
pub(super) struct Choice {
    /// The node or folder whose copy it starts from.
    pub origin: NodeId,
    /// Those whose copies lead to that one.
    pub followers: Vec<NodeId>,
    /// Where that copy ends.
    pub parent: Summary,
    /// Of that copy's generation.
    pub lineage: Lineage,
    /// The latest view that follows on from the parent's, or else that one.
    pub later: View,
    /// The generations that the new one overrules.
    pub overruled: Vec<Generation>,
    /// Those of them that no recovery has met before.
    pub rivals: BTreeMap<Generation, Rival>,
    /// The other histories of generations that are no rivals, each under its furthest commit.
    pub forks: BTreeMap<Mark, Rival>,
    /// The terms that some mark shows to have been written twice. No outline shows which version a copy has of those.
    pub written_twice: BTreeSet<Term>,
    pub silent: Vec<Silent>,
    pub proof: Proof,
    /// As in [`Loss`].
    pub seconded: Option<Position>,
    /// Why the loss cannot be bounded, if it cannot.
    pub doubts: Vec<Doubt>,
    /// The parent's losses that have taken effect.
    pub finished: Vec<Loss>,
    /// Those that interrupted runs have written into it. They take effect with this recovery.
    pub unfinished: Vec<Loss>,
    /// Whether the lead's history has every commit that anybody has seen, even those that a loss has given up.
    pub has_every_mark: bool,
    /// The last payout that the parent surely shares with every other history.
    pub shared_payout: u64,
    /// How many of the parent's last deposits may have numbers that another history gave to others.
    pub unsure_deposits: u64,
}

/// A reason to think that there was more history than the lead holds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Doubt {
    /// Somebody saw a commit at this position that no copy holds.
    Unheld(Position),
    /// Somebody saw a commit at this position in the other version of a term, which no outline tells from this one.
    WrittenTwice(Position),
    /// Some nodes hold a [`Rival`] generation or fork.
    Rival,
    /// This sequencer alone is in a generation of which no commit is known. The others may have gone back to before it.
    Undone(NodeId),
    /// Two logs were damaged beyond the chosen copy, at this position, so what they lost may have been committed.
    Damaged(Position),
    /// Two logs are lost or have gone back, so their last commits may have reached no other node.
    Unseen,
    /// Two logs have entered a generation whose first entry no copy has. That erased what their disks showed of any damage.
    Abandoned,
    /// A silent node may know of more.
    Silence,
    /// Some of the records that are kept are not those that the books count.
    Uncounted,
    /// Damaged copies may have some or all of the records that the whole ones lack. Only a recount after pooling can tell.
    Unreadable,
    /// No node holds anything, though the sequencers once did.
    Empty,
    /// Two logs may be backups, and only an operator can know.
    Outage,
}

impl Choice {
    /// The other generations and forks.
    pub fn others(&self) -> impl Iterator<Item = (Generation, &Rival)> {
        let forks = self.forks.iter().map(|(furthest, fork)| (furthest.generation(), fork));
        self.rivals.iter().map(|(generation, rival)| (*generation, rival)).chain(forks)
    }

    /// The lead's copy.
    pub fn lead<'a>(&self, inventory: &Inventory<'a>) -> Holder<'a> {
        inventory.input_copies().find(|copy| copy.node == self.origin).expect("the choice was made from this inventory")
    }
}

/// There is no choice while no copy answers.
pub(super) fn choose(inventory: &Inventory) -> Option<Choice> {
    let lead = histories::lead(inventory)?;
    let (lineage, all_marks) = (inventory.lineage(lead.history.head().generation()), inventory.marks());
    let rivals = rivals(inventory, &lineage);
    let (included, foreign): (Vec<Mark>, Vec<Mark>) =
        all_marks.iter().partition(|it| lineage.includes(it.generation()));
    let (marks, earlier): (Vec<Mark>, Vec<Mark>) =
        included.iter().partition(|it| it.generation() == lineage.generation);
    let committed = included.iter().map(Mark::generation).max().unwrap_or_default();
    let (unfinished, finished): (Vec<Loss>, Vec<Loss>) =
        lead.ledger.losses.iter().cloned().partition(|loss| loss.generation > committed);
    let parent = summary_of(inventory, lead);
    let later = later_views(inventory, lead).first().copied().unwrap_or(&lead.ledger.view).clone();

    // A recovery leaves at most one log behind. Two may have gone back to before it, and committed more since.
    let left_behind = inventory.sequencers().filter_map(|(_, log)| log.report.committed);
    let has_relapsed = left_behind.filter(|mark| earlier.contains(mark) && !lead.history.covers(mark)).count() > 1;
    let is_owed =
        |mark: &&Mark| lead.history.remembers(mark.position) && (has_relapsed || !lead.ledger.has_given_up(mark));
    let owed = marks.iter().chain(earlier.iter().filter(is_owed));
    let lacked: BTreeSet<Mark> = owed.filter(|mark| !lead.history.covers(mark)).copied().collect();
    let shared = lacked.iter().chain(&foreign).map(|mark| histories::last_shared_payout(lead, mark));
    let shared_payout = shared.fold(parent.ledger.payouts.last(), u64::min);
    let unsure_deposits = histories::unsure_deposits(inventory, lead, &lacked);
    // Otherwise some voter has gone back, and a silent log may have the rest.
    let has_every_commit = lacked.is_empty();
    let (mut forks, unheld) = histories::forks(inventory, lacked);
    histories::add_given_up(inventory, (lead, &finished, &lineage), &rivals, &mut forks);

    let is_twice = |mark: &Mark| inventory.input_copies().any(|copy| copy.history.is_forked_by(mark));
    let doubt = |it: &Mark| if is_twice(it) { Doubt::WrittenTwice(it.position) } else { Doubt::Unheld(it.position) };
    let mut doubts = Vec::from_iter(unheld.last().map(doubt));
    let proof = proof::proof(inventory, lead, &marks, &lineage);
    let has_proof = proof == Proof::Own;
    doubts.extend((!rivals.is_empty() || !forks.is_empty()).then_some(Doubt::Rival));
    // The log may know of another history whose holders have since been lost.
    doubts.extend((!lead.ledger.unpooled.is_empty() && !doubts.contains(&Doubt::Rival)).then_some(Doubt::Rival));
    doubts.extend(damaged_beyond(inventory, lead, &lineage).map(Doubt::Damaged));
    doubts.extend(lone_entrant(inventory).filter(|_| !has_proof && !inventory.has_whole_archive).map(Doubt::Undone));
    let mut silent = inventory.known.silent(Some(&later), |node| inventory.answers.contains_key(&node));
    // Those voters would have seen a node join, so one that only the plan names has never been added.
    silent.retain(|node| node.id.is_some() || !has_proof || !doubts.is_empty());
    let damaged = inventory.sequencers().filter(|(_, log)| log.report.lost.is_some()).count();
    doubts.extend((lead.history.head().position == 0 && damaged > 1).then_some(Doubt::Empty));
    // While a voter is silent, that is the doubt to state. It may yet complete the proof, and no word does without it.
    let is_voter = |node: &Silent| node.id.is_some_and(|id| inventory.old_voters(&lineage).contains(&id));
    let awaits_voter = awaited(&silent, Role::Sequencer).any(is_voter);
    match proof {
        // The archive shows all that logs could have shown. The marks can still refute it.
        _ if inventory.has_whole_archive => {}
        Proof::ByWord if !awaits_voter && !inventory.are_disks_current => doubts.push(Doubt::Outage),
        Proof::None if !awaits_voter && doubts.is_empty() => {
            let entered = inventory.sequencers().filter(|(_, log)| log.report.lineage.generation > lineage.generation);
            doubts.push(if entered.count() > 1 { Doubt::Abandoned } else { Doubt::Unseen });
        }
        _ => {}
    }
    doubts.extend((!silent.is_empty() && !has_proof).then_some(Doubt::Silence));

    let met = rivals.keys().map(|generation| inventory.lineage(*generation)).chain([lineage.clone()]);
    Some(Choice {
        origin: lead.node,
        seconded: proof::seconded(inventory, lead, &lineage).filter(|_| has_every_commit),
        has_every_mark: all_marks.iter().all(|mark| lead.history.covers(mark)),
        followers: histories::followers(inventory, lead).map(|copy| copy.node).collect(),
        overruled: met.flat_map(|lineage| Vec::from_iter(lineage.generations())).collect(),
        written_twice: all_marks.iter().filter(|mark| is_twice(mark)).map(|mark| mark.forked().term).collect(),
        parent,
        lineage,
        later,
        rivals,
        forks,
        silent,
        proof,
        doubts,
        finished,
        unfinished,
        shared_payout,
        unsure_deposits,
    })
}

/// How far a damaged log is known to have reached, if that is past the lead and a second log may have too.
///
/// An empty disk may have reached anywhere, but two of those are no sign that anything followed the lead.
fn damaged_beyond(inventory: &Inventory, lead: Holder, chosen: &Lineage) -> Option<Position> {
    let logs = inventory.sequencers().filter(|(_, log)| chosen.includes(log.report.lineage.generation));
    let lost: Vec<LogId> = logs.filter_map(|(_, log)| log.report.lost).filter(|it| *it > lead.last()).collect();
    lost.iter().filter(|it| lost.len() > 1 && **it != LogId::MAX).map(|it| it.position).min()
}

/// The sequencer that has entered the latest generation, if no other has and nobody knows of a commit in it.
///
/// A recovery that is interrupted between two sequencers leaves that. So does one that was finished without this
/// sequencer, and that the other zones' backups have undone. Only current logs can tell which.
fn lone_entrant(inventory: &Inventory) -> Option<NodeId> {
    let committed = inventory.marks().iter().map(Mark::generation).max().unwrap_or_default();
    let entered = || inventory.sequencers().map(|(node, log)| (log.report.lineage.generation, node));
    let (latest, node) = entered().max().filter(|(latest, _)| *latest > committed)?;
    (entered().filter(|(generation, _)| *generation == latest).count() == 1).then_some(node)
}

/// A store of format version 1 has only the view, so the rest then comes from the furthest log.
fn summary_of(inventory: &Inventory, lead: Holder) -> Summary {
    let furthest = inventory.logs().map(|(_, log)| log).max_by_key(|log| log.report.last).filter(|_| !lead.has_books());
    let ledger = Ledger { view: lead.ledger.view.clone(), ..furthest.map_or(lead.ledger, |log| &log.ledger).clone() };
    Summary { history: lead.history.clone(), ledger }
}
