//! Names for entries that stay unambiguous when disks go back in time.
//!
//! Raft names an entry by its term and position, which is unique only while no voter forgets anything. Two voters
//! with old disks can reach the same term and position again with other entries. So a term's first entry holds a
//! random nonce, and every entry is hashed onto the one before. The nonce tells histories apart long after their
//! entries have been trimmed, and the hash tells them apart within a term.

use crate::{ChainHash, Generation, Lineage, Mark, Position, Term};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::VecDeque;

/// Some consecutive entries of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Positions {
    /// The position of the first.
    pub first: Position,
    /// That of the last.
    pub last: Position,
}

impl Positions {
    /// The whole log.
    pub const ALL: Self = Self { first: 0, last: Position::MAX };

    /// These, the others, and all between.
    pub fn join(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), last: self.last.max(other.last) }
    }

    /// Whether the two share an entry.
    pub fn meets(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// The outline of a log: where it ends, and where each of its latest terms began.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History {
    head: Mark,
    openings: VecDeque<(Position, Term)>,
}

impl Default for History {
    fn default() -> Self {
        Self::before_chain(0)
    }
}

impl History {
    /// How many terms it remembers.
    pub const TERMS_MAX: usize = 512;

    /// A log of this many entries in format version 1.
    pub fn before_chain(position: Position) -> Self {
        Self { head: Mark { position, ..Mark::default() }, openings: [(0, Term::default())].into() }
    }

    /// The last entry.
    pub fn head(&self) -> Mark {
        self.head
    }

    /// Adds an entry, which has this hash and perhaps opens a term.
    pub fn push(&mut self, opens: Option<Term>, hash: ChainHash) {
        self.head = self.head.next(opens, hash);
        if let Some(term) = opens {
            if self.openings.len() >= Self::TERMS_MAX {
                self.openings.pop_front();
            }
            self.openings.push_back((self.head.position, term));
        }
    }

    /// Whether the entry is part of this log, as far as its outline shows.
    ///
    /// Only hashes can expose a leader that was resumed from an image of its memory, and so wrote one term twice.
    /// An entry from before the terms that it remembers is given the benefit of the doubt, within its generation.
    pub fn covers(&self, mark: &Mark) -> bool {
        // Every log begins with the empty one, however many terms and generations it has forgotten.
        if *mark == Mark::default() {
            return true;
        }
        if mark.position >= self.head.position {
            return *mark == self.head;
        }
        match self.openings.partition_point(|(position, _)| *position <= mark.position).checked_sub(1) {
            Some(index) => self.openings[index].1 == mark.term,
            None => self
                .openings
                .front()
                .is_some_and(|(_, oldest)| mark.generation() == oldest.generation && mark.term.number < oldest.number),
        }
    }

    /// The position up to which both outlines show the same entries.
    pub fn shared_with(&self, other: &Self) -> Position {
        let before_openings = self.openings.iter().chain(&other.openings).map(|(at, _)| at.saturating_sub(1));
        let ends = before_openings.chain([self.head.position, other.head.position]);
        ends.filter(|&at| self.term_at(at).is_some_and(|term| other.term_at(at) == Some(term))).max().unwrap_or(0)
    }

    /// The first term that it has opened after this one, with the position of its first entry.
    pub fn term_after(&self, term: Term) -> Option<(Position, Term)> {
        self.openings.iter().copied().find(|(_, it)| (it.generation, it.number) > (term.generation, term.number))
    }

    /// The term of the entry at a position, if it has that entry and remembers.
    pub fn term_at(&self, position: Position) -> Option<Term> {
        let opening = self.openings.iter().rfind(|(opened_at, _)| *opened_at <= position);
        opening.filter(|_| position <= self.head.position).map(|(_, term)| *term)
    }

    /// The position of a generation's first entry, or of the earliest of its terms that it remembers.
    pub fn start_of(&self, generation: Generation) -> Option<Position> {
        self.openings.iter().find(|(_, term)| term.generation == generation).map(|(position, _)| *position)
    }

    /// Whether the mark shows that one of this log's terms was [written twice](Mark::forked).
    pub fn is_forked_by(&self, mark: &Mark) -> bool {
        self.openings.iter().any(|(_, term)| *term == mark.forked().term)
    }

    /// Whether it still remembers the term of this position.
    pub fn remembers(&self, position: Position) -> bool {
        self.openings.front().is_some_and(|(oldest, _)| *oldest <= position)
    }

    /// The generation of the last entry, with those that the outline shows it to descend from.
    pub fn lineage(&self) -> Lineage {
        Lineage::new(self.head.generation(), self.openings.iter().map(|(_, term)| term.generation))
    }

    /// The latest generation of which this log holds more than the first entry.
    pub fn settled_generation(&self) -> Generation {
        let generations = || self.openings.iter().rev().map(|(_, term)| term.generation);
        let settled = generations().zip(generations().skip(1)).find(|(later, earlier)| later == earlier);
        settled.map(|(generation, _)| generation).unwrap_or_default()
    }

    /// Whether this log has passed the start of its generation.
    ///
    /// A recovery writes the first entry of a generation on some sequencers, and may be interrupted. Only a commit
    /// after that entry shows that a majority has it.
    pub fn is_past_recovery(&self) -> bool {
        let generation = self.head.generation();
        let before = self.openings.iter().rev().nth(1);
        generation == Generation::default() || before.is_some_and(|(_, term)| term.generation == generation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn term(number: u64, nonce: u64) -> Term {
        Term { generation: Generation::default(), number, nonce }
    }

    /// Adds a term of three entries, and returns their marks.
    fn lead(history: &mut History, term: Term) -> [Mark; 3] {
        [Some(term), None, None].map(|opens| {
            history.push(opens, [term.nonce as u8; 16]);
            history.head()
        })
    }

    #[test]
    fn histories_that_reach_the_same_term_and_position_are_told_apart() {
        let mut one = History::default();
        let shared = lead(&mut one, term(1, 1));
        let mut other = one.clone();
        let (ours, theirs) = (lead(&mut one, term(2, 2)), lead(&mut other, term(2, 3)));
        assert!(shared.iter().chain(&ours).all(|mark| one.covers(mark)));
        assert!(theirs.iter().all(|mark| !one.covers(mark)));
        assert!(!one.covers(&Mark { position: 4, ..shared[2] }), "the first term went on for longer elsewhere");
        assert!(!one.covers(&one.head().next(None, [2; 16])));
    }

    #[test]
    fn the_evidence_of_a_term_that_was_written_twice_is_never_covered() {
        let mut history = History::default();
        let rival = Mark { hash: [9; 16], ..lead(&mut history, term(1, 1))[1] };
        assert!(history.covers(&rival) && !history.is_forked_by(&rival), "the outline alone cannot tell");
        assert!(!history.covers(&rival.forked()) && history.is_forked_by(&rival.forked()));
    }

    #[test]
    fn a_position_of_version_1_is_covered_only_up_to_the_start_of_the_chain() {
        let mut history = History::before_chain(10);
        lead(&mut history, term(7, 1));
        let covers = |position| history.covers(&History::before_chain(position).head());
        assert_eq!([0, 10, 11, 13, 14].map(covers), [true, true, false, false, false]);
    }

    #[test]
    fn it_stays_bounded_and_covers_the_terms_that_it_has_forgotten() {
        let mut history = History::default();
        let first = lead(&mut history, term(1, 1));
        (2..1000).for_each(|number| _ = lead(&mut history, term(number, number)));
        assert_eq!(history.openings.len(), History::TERMS_MAX);
        assert!(history.covers(&first[1]));
        assert!(!history.covers(&Mark { term: term(999, 999), ..first[1] }));
    }

    /// log-1
    #[test]
    fn it_covers_the_empty_log_when_it_has_forgotten_the_first_generation() {
        let (mut history, generation) = (History::default(), Generation { number: 1, nonce: 5 });
        let first = lead(&mut history, term(1, 1));
        (2..1000).for_each(|number| _ = lead(&mut history, Term { generation, ..term(number, number) }));
        assert!(history.covers(&History::default().head()));
        assert!(!history.covers(&first[1]), "the recovery may have given that entry up");
    }

    #[test]
    fn a_generation_stands_once_a_leader_has_opened_a_term_in_it() {
        let (mut history, generation) = (History::default(), Generation { number: 1, nonce: 5 });
        assert!(history.is_past_recovery());
        history.push(Some(Term { generation, ..term(1, 1) }), [1; 16]);
        assert!(!history.is_past_recovery() && history.settled_generation() == Generation::default());
        history.push(Some(Term { generation, ..term(2, 2) }), [2; 16]);
        assert!(history.is_past_recovery() && history.settled_generation() == generation);
    }
}
