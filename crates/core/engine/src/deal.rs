//! Deals items that share a key into lanes, so that each lane does its key's work only once.

use crate::field::Field;

/// What a vector of lanes costs, in products of vectors.
#[derive(Clone, Copy)]
pub struct Costs {
    /// Once.
    pub lane: usize,
    /// For each item of its longest lane.
    pub item: usize,
}

impl Costs {
    pub fn of<F: Field>(self, lanes: &[&[usize]]) -> usize {
        lanes.iter().step_by(F::LANES).map(|lane| self.lane + self.item * lane.len()).sum()
    }

    /// Cuts each run of items into lanes, longest first, in whichever way costs least.
    pub fn deal<'a, F: Field>(self, runs: impl Iterator<Item = &'a [usize]>) -> Vec<&'a [usize]> {
        let runs: Vec<_> = runs.collect();
        let cut = |depth: usize| {
            let pieces = |run: &&'a [usize]| run.chunks(run.len().div_ceil(run.len().div_ceil(depth)));
            let mut lanes: Vec<_> = runs.iter().flat_map(pieces).collect();
            lanes.sort_unstable_by_key(|lane| std::cmp::Reverse(lane.len()));
            lanes
        };
        let longest = runs.iter().map(|run| run.len()).max().unwrap_or(1);
        let choices = (1..=longest.min(2 * F::LANES)).map(|parts| cut(longest.div_ceil(parts)));
        choices.min_by_key(|lanes| self.of::<F>(lanes)).unwrap_or_default()
    }
}
