//! Deals items that share a key into lanes, so that each lane does its key's work only once.

use crate::field::Field;
use std::collections::BinaryHeap;

/// Cuts runs of items into hands, each of which has equally long lanes for one vector. A hand costs `overhead` rows besides its
/// own. Each takes as many items as it can for its cost, and then is as long as it can be.
pub fn deal_evenly<'a, F: Field>(runs: impl Iterator<Item = &'a [usize]>, overhead: usize) -> Vec<Vec<&'a [usize]>> {
    let (mut left, mut hands) = (BinaryHeap::from_iter(runs.map(|run| (run.len(), run))), Vec::new());
    while let Some(&(longest, _)) = left.peek() {
        let runs: Vec<_> = std::iter::from_fn(|| left.pop()).take(F::LANES).collect();
        let lanes = |depth: usize| runs.iter().map(|(length, _)| length / depth).sum::<usize>().min(F::LANES);
        let depth = (1..=longest).max_by_key(|&depth| 1000 * lanes(depth) * depth / (overhead + depth)).unwrap_or(1);
        let mut hand = Vec::with_capacity(F::LANES);
        for (length, run) in runs {
            let (taken, rest) = run.split_at(depth * (length / depth).min(F::LANES - hand.len()));
            hand.extend(taken.chunks(depth));
            left.extend((!rest.is_empty()).then_some((rest.len(), rest)));
        }
        hands.push(hand);
    }
    hands
}

/// The items of each vector of a hand, by lane.
pub fn rows(hand: &[&[usize]]) -> impl Iterator<Item = Vec<usize>> {
    (0..hand[0].len()).map(|row| hand.iter().map(|lane| lane[row]).collect())
}
