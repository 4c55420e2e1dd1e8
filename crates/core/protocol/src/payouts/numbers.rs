//! A set of payout numbers. Numbers jump only at a loss, so a set of any size takes a few runs.

use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;
use tallow_cashu::treasury::Gap;

/// Runs of numbers, in order. No two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Numbers(Vec<Gap>);

impl Numbers {
    /// Its runs.
    pub fn into_runs(self) -> Vec<Gap> {
        self.0
    }

    /// How many it has.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|run| run.last - run.first + 1).sum()
    }

    /// Whether it has this one.
    pub fn contains(&self, number: u64) -> bool {
        self.0.iter().any(|run| (run.first..=run.last).contains(&number))
    }

    /// Each of them, lowest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.0.iter().flat_map(|run| run.first..=run.last)
    }

    /// Those above a number.
    pub fn after(&self, number: u64) -> Self {
        number.checked_add(1).map_or_else(Self::default, |first| self.within(first..=u64::MAX))
    }

    /// Those up to a number.
    pub fn through(&self, number: u64) -> Self {
        self.within(0..=number)
    }

    fn within(&self, range: RangeInclusive<u64>) -> Self {
        let cut = |run: &Gap| Gap { first: run.first.max(*range.start()), last: run.last.min(*range.end()) };
        Self(self.0.iter().map(cut).filter(|run| run.first <= run.last).collect())
    }

    /// Adds one.
    pub fn insert(&mut self, number: u64) {
        self.insert_run(Gap { first: number, last: number });
    }

    /// Adds all of these.
    pub fn insert_all(&mut self, other: &Self) {
        other.0.iter().for_each(|run| self.insert_run(*run));
    }

    fn insert_run(&mut self, new: Gap) {
        let start = self.0.partition_point(|run| run.last.saturating_add(1) < new.first);
        let end = self.0.partition_point(|run| run.first <= new.last.saturating_add(1));
        let join = |all: Gap, run: &Gap| Gap { first: all.first.min(run.first), last: all.last.max(run.last) };
        let joined = self.0[start..end].iter().fold(new, join);
        self.0.splice(start..end, [joined]);
    }
}

impl FromIterator<u64> for Numbers {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        let mut all = Self::default();
        numbers.into_iter().for_each(|number| all.insert(number));
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn it_is_a_set([one, other] in prop::array::uniform2(prop::collection::vec(0..40u64, 0..30)), at in 0..40u64) {
            let (mut numbers, set) = (Numbers::from_iter(one.clone()), BTreeSet::from_iter([one, other.clone()].concat()));
            numbers.insert_all(&other.into_iter().collect());
            prop_assert_eq!(&numbers, &set.iter().copied().collect());
            prop_assert_eq!((numbers.count(), numbers.contains(at)), (set.len() as u64, set.contains(&at)));
            prop_assert!(numbers.after(at).iter().eq(set.range(at + 1..).copied()));
            prop_assert!(numbers.through(at).iter().eq(set.range(..=at).copied()));
        }
    }
}
