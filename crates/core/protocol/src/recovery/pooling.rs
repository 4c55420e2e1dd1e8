//! Pooling: a recovery keeps the committed records of every history in reach, whichever one it goes on from.
//!
//! Each slot has one *source*, a store that reads what it may lack from every *input copy*: any other store, log or folder.
//! No node drops a record until the history that it joins is known to [have it](Retention).

use crate::{Epoch, Generation, History, Loss, Mark, NodeId, Payouts, Position, SlotSet, Slots, Summary};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// What one input copy has of some slots. A source adds each record whose key it lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MergeJob {
    /// The input copy.
    pub input_copy: NodeId,
    /// How the source reads it.
    pub route: Route,
    /// The slots.
    pub slots: Slots,
    /// Those of them of which a store is counted on for every record. It gives nothing while it holds less than that.
    pub complete: SlotSet,
    /// An entry of the input copy's history through which nothing need be read. For a log it is always present, and its hash
    /// may not be known.
    pub after: Option<Mark>,
    /// The entry at which the input copy stands.
    pub head: Mark,
    /// The last entries of the histories whose records it may hold.
    pub origins: Vec<Mark>,
    /// Whether the records of [numbered feeds](crate::NUMBERED) are taken too. Two histories give one number to
    /// different items, so a source takes them only if both it and the input copy are on the history that goes on.
    pub with_feeds: bool,
    /// What is left for later, if the input copy is the archive.
    pub less: Option<crate::Restoring>,
}

impl MergeJob {
    /// Whether taking this one takes the other too. An input copy that has since become more complete must be read again.
    pub fn includes(&self, other: &Self) -> bool {
        other.complete.without(&self.complete).is_empty()
            && *self == Self { complete: self.complete.clone(), ..other.clone() }
    }
}

/// How a source reads a [`MergeJob`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Route {
    /// From a store that runs, which may be the source itself.
    Store,
    /// From a sequencer that runs.
    Log,
    /// From the [former log](crate::message::recover::FormerLog) that ends at the merge job's head, on a sequencer that runs.
    FormerLog,
    /// From the command, which reads a [`InputCopy`](crate::message::recover::InputCopy).
    Command,
}

/// What a store saves before it takes its first merge job. Its records are then ahead of its position, so it serves nothing and
/// follows no log until a recovery has named it or read it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pooled {
    /// The slots of the merge jobs.
    pub slots: SlotSet,
    /// Their [origins](MergeJob::origins).
    pub origins: BTreeSet<Mark>,
    /// What their books said.
    pub bequest: Bequest,
    /// Whether release 0.6.0 had the store take records of logs' tails, which may never have committed. It cannot tell those
    /// from its other records, so no recovery reads it.
    pub has_tails: bool,
}

/// What the books of other histories say of their records. A source saves it, since the input copies may be gone by the next run.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bequest {
    /// The latest stage of each epoch. A tombstone protects no keyset that is still live.
    pub epochs: Vec<Epoch>,
    /// Their payout feeds. A coin that was melted there stays spent, so its payout is owed.
    pub payouts: Vec<Payouts>,
    /// Their keys, pauses and limits.
    pub safeguards: Vec<crate::Safeguards>,
}

/// A loss, as far as records go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    /// The generation that began with it.
    pub began: Generation,
    /// Of all records from before that, only those up to this position are sure to be left.
    pub intact: Position,
    /// As [`Loss::seconded`].
    pub seconded: Option<Position>,
}

impl Loss {
    /// What it does to records.
    pub fn cut(&self) -> Cut {
        // A loss has a bound only if the logs have proved that they held every commit.
        let seconded = if self.bound.is_some() { Some(Position::MAX) } else { self.seconded };
        Cut { began: self.generation, intact: self.intact, seconded }
    }
}

/// Which records of other copies a complete replica of a history is sure to have.
#[derive(Clone, Debug)]
pub struct Retention<'a> {
    /// The history.
    pub history: &'a History,
    /// Those of its losses.
    pub cuts: Vec<Cut>,
}

impl<'a> Retention<'a> {
    /// For a history with these losses.
    pub fn new(history: &'a History, losses: &[Loss]) -> Self {
        Self { history, cuts: losses.iter().map(Loss::cut).collect() }
    }

    /// Whether it has every record that was written up to this entry.
    ///
    /// An entry from before the terms that the outline remembers is taken to be part of the history, unless that has had a
    /// loss. It may then be of a rival generation.
    pub fn has(&self, mark: &Mark) -> bool {
        let is_forgotten =
            self.cuts.is_empty() && !self.history.remembers(mark.position) && *mark < self.history.head();
        (self.history.covers(mark) || is_forgotten) && !self.is_cut_off(mark.generation(), mark.position)
    }

    /// Whether it has all that a node holds which stands at `head`, since the recovery that `sealed` the node had read it.
    pub fn has_read(&self, head: &Mark, sealed: Generation) -> bool {
        head.generation() < sealed && self.history.start_of(sealed).is_some_and(|at| !self.is_cut_off(sealed, at))
    }

    /// Whether all that it lacks of a log's tail is dead: two voters held `settled`, the last commit that the log knows of, and
    /// went on without the rest. The tail ends at `end`, and this history is `committed` up to that position.
    ///
    /// The bank may since have refused those claims for good, so nothing may bring them back. The proof is a later term that
    /// has committed, or the record of the recovery that ended the generation. A history that lacks `settled` too has run on
    /// from old disks, and proves nothing.
    pub fn has_replaced(&self, committed: Position, settled: &Mark, end: &Mark) -> bool {
        let after =
            |term| self.history.term_after(term).filter(|(at, _)| *at <= committed).map(|(_, it)| it.generation);
        let was_seconded = |began| match self.cuts.iter().find(|cut| cut.began == began) {
            Some(cut) => cut.seconded >= Some(settled.position),
            None => true,
        };
        self.history.remembers(settled.position)
            && self.history.covers(settled)
            && settled.generation() == end.generation()
            && after(end.term).is_some_and(|next| next == end.generation() || was_seconded(next))
    }

    /// Whether a later generation than this one began with a loss. Any other had proof that no tail but its own had committed.
    pub fn has_loss_after(&self, generation: Generation) -> bool {
        self.cuts.iter().any(|cut| cut.began > generation)
    }

    fn is_cut_off(&self, generation: Generation, position: Position) -> bool {
        self.cuts.iter().any(|cut| cut.began > generation && position > cut.intact)
    }
}

impl Summary {
    /// Which records of other copies a complete replica has, if it stands here.
    pub fn retention(&self) -> Retention<'_> {
        Retention::new(&self.history, &self.ledger.losses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    #[test]
    fn a_loss_keeps_what_is_intact_and_what_its_recovery_read_until_the_next_loss() {
        let (mut history, [first, second]) = (History::default(), [1, 2].map(|number| Generation { number, nonce: 0 }));
        let [early, late, begun, _] = [Some(Generation::default()), None, Some(first), Some(second)].map(|opens| {
            history.push(opens.map(|generation| Term { generation, ..Term::default() }), [1; 16]);
            history.head()
        });
        let fork = Mark { term: Term { nonce: 9, ..early.term }, ..early };
        let cut = |began, intact| Cut { began, intact, seconded: None };
        let once = Retention { history: &history, cuts: vec![cut(first, 1)] };
        assert_eq!([early, late, fork, begun].map(|it| once.has(&it)), [true, false, false, true]);
        assert!(once.has_read(&fork, first) && !once.has_read(&fork, Generation { number: 1, nonce: 7 }));
        for (intact, has_read) in [(3, true), (2, false)] {
            let twice = Retention { history: &history, cuts: vec![cut(first, 1), cut(second, intact)] };
            assert_eq!(twice.has_read(&fork, first), has_read);
        }
    }

    #[test]
    fn after_a_loss_an_entry_of_a_forgotten_generation_may_be_a_rivals() {
        let [rival, own] = [1, 2].map(|number| Generation { number, nonce: 0 });
        let mut history = History::default();
        for number in 0..History::TERMS_MAX as u64 + 20 {
            history.push(Some(Term { generation: own, number, nonce: 0 }), [1; 16]);
        }
        let mark = Mark { term: Term { generation: rival, ..Term::default() }, position: 5, ..Mark::default() };
        let cut = Cut { began: own, intact: 10, seconded: None };
        assert!(Retention { history: &history, cuts: Vec::new() }.has(&mark));
        assert!(!Retention { history: &history, cuts: vec![cut] }.has(&mark), "a rival may be erased unread");
    }
}
