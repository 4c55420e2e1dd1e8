//! Which generations may displace which.
//!
//! A recovery numbers its generation above all that it meets. After a restore from backups, a silent node can be in a
//! generation that nobody else remembers, so numbers alone do not show which came later, and clocks cannot be trusted
//! to. So each generation lists those that it overrules. Two of which neither lists the other are *rivals*: each may
//! hold commits that no operator has given up, and only a recovery that meets both may choose between them.

use crate::{Generation, Mark};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// A generation, with those that it descends from and those whose commits its recovery met.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The generation.
    pub generation: Generation,
    /// All are lower. The bank's first generation is left out, since every other descends from it.
    overruled: BTreeSet<Generation>,
}

impl Lineage {
    /// How many generations it lists. A node from before those counts as a rival, which costs one more recovery.
    pub const OVERRULED_MAX: usize = 128;

    /// A generation that overrules those of `earlier` that are lower.
    pub fn new(generation: Generation, earlier: impl IntoIterator<Item = Generation>) -> Self {
        let mut lineage = Self { generation, overruled: BTreeSet::new() };
        lineage.extend(earlier);
        lineage
    }

    /// Takes note that it also overrules those of `earlier` that are lower.
    pub fn extend(&mut self, earlier: impl IntoIterator<Item = Generation>) {
        let is_listed = |earlier: &Generation| Generation::default() < *earlier && *earlier < self.generation;
        self.overruled.extend(earlier.into_iter().filter(is_listed));
        while self.overruled.len() > Self::OVERRULED_MAX {
            self.overruled.pop_first();
        }
    }

    /// Takes in another node's account, if that is of the same generation. Files of format version 2 show only a part.
    pub fn merge(&mut self, other: &Self) {
        if other.generation == self.generation {
            self.extend(other.generations());
        }
    }

    /// The generations that it lists, and then its own.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        self.overruled.iter().copied().chain([self.generation])
    }

    /// Whether the commits of that generation are either part of this one or have been given up.
    pub fn overrules(&self, other: Generation) -> bool {
        other < self.generation && (other == Generation::default() || self.overruled.contains(&other))
    }

    /// Whether it is that generation or overrules it.
    pub fn includes(&self, other: Generation) -> bool {
        other == self.generation || self.overrules(other)
    }

    /// Whether neither includes the other.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        !self.includes(other.generation) && !other.includes(self.generation)
    }
}

/// The furthest commit that an operator's commands have seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastSeen {
    /// The commit.
    pub mark: Mark,
    /// Of its generation.
    pub lineage: Lineage,
}

impl LastSeen {
    /// Whether it should be kept in the place of `other`. The mark of a rival generation is evidence until a recovery.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.mark > other.mark && self.lineage.includes(other.mark.generation())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generation(number: u32) -> Generation {
        Generation { number, nonce: 0 }
    }

    fn lineage(number: u32, earlier: impl IntoIterator<Item = u32>) -> Lineage {
        Lineage::new(generation(number), earlier.into_iter().map(generation))
    }

    #[test]
    fn a_higher_number_overrules_only_what_it_lists() {
        let (first, third) = (Lineage::default(), lineage(3, [1, 9]));
        assert_eq!([0, 1, 2, 3, 9].map(|it| third.overrules(generation(it))), [true, true, false, false, false]);
        let others = [first, lineage(1, []), lineage(2, [1]), lineage(3, []), lineage(4, [1]), lineage(4, [3])];
        assert_eq!(others.each_ref().map(|it| it.is_rival_of(&third)), [false, false, true, false, true, false]);
        assert!(others.iter().all(|other| other.is_rival_of(&third) == third.is_rival_of(other)));
    }

    #[test]
    fn the_oldest_are_forgotten_and_count_as_rivals() {
        let latest = lineage(1000, 1..1000);
        assert_eq!(latest.generations().count(), Lineage::OVERRULED_MAX + 1);
        assert_eq!([0, 1, 999].map(|it| latest.is_rival_of(&lineage(it, []))), [false, true, false]);
    }
}
