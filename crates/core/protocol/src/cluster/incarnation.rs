//! Which process speaks for each sequencer.
//!
//! A promise can outlive the disk that backed it, in a message that is still in flight or in a copy of the node that
//! is still running. So each start of a sequencer takes a higher incarnation, every message between sequencers
//! carries the highest known of each, and nobody who has heard of one takes anything more from a lower one.

use crate::{Generation, NodeId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// How many starts of a lost history a recovery passes at least.
const LEAP: u32 = 1 << 12;
/// How far apart the generations' leaps begin. The count has room for a quarter of a million of these.
const STRIDE: u32 = 4 * LEAP;

/// Names one run of a sequencer's process.
///
/// A restart that its marker vouches for stays below every start without one that came after the marker was written.
/// So a machine that the node has moved away from cannot take its seat back unnoticed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    /// The latest start without a marker.
    cold: Start,
    /// The latest restart since then.
    warm: Start,
}

/// The count may come from an old disk, so two starts can share it. The nonce orders those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Start {
    count: u32,
    nonce: u32,
}

impl Start {
    fn next(self, random: &mut fastrand::Rng) -> Self {
        Self { count: self.count.saturating_add(1), nonce: random.u32(..) }
    }
}

impl Incarnation {
    /// One for a process that has proof that it continues this one.
    pub fn restarted(self, random: &mut fastrand::Rng) -> Self {
        Self { warm: self.warm.next(random), ..self }
    }

    /// One that is above this one and all of its restarts.
    pub fn superseding(self, random: &mut fastrand::Rng) -> Self {
        Self { cold: self.cold.next(random), warm: Start::default() }
    }

    /// One that is also above those that a lost history took, unless that had thousands of starts without a marker.
    ///
    /// That history's own recoveries have leapt too, so each `generation` leaps from above all earlier ones.
    pub fn leaping(self, generation: Generation, random: &mut fastrand::Rng) -> Self {
        let from = self.cold.count.max(generation.number.saturating_mul(STRIDE));
        let cold = Start { count: from.saturating_add(LEAP), ..self.cold };
        Self { cold, ..self }.superseding(random)
    }
}

/// The highest incarnation known of each sequencer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    /// The highest known of a sequencer, which is the lowest possible if none is known.
    pub fn of(&self, node: NodeId) -> Incarnation {
        self.0.get(&node).copied().unwrap_or_default()
    }

    /// Takes note of an incarnation, and says whether it is higher than any before.
    pub fn raise(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let is_higher = incarnation > self.of(node);
        if is_higher {
            self.0.insert(node, incarnation);
        }
        is_higher
    }

    /// Takes note of all that another knows, and says whether any was higher.
    pub fn merge(&mut self, other: &Self) -> bool {
        other.iter().fold(false, |rose, (node, incarnation)| self.raise(node, incarnation) | rose)
    }

    /// Takes note of a message's sender, and says whether it still speaks for its node.
    pub fn admit(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        self.raise(node, incarnation);
        self.of(node) == incarnation
    }

    /// Whether this knows of every incarnation in `other`, or of a higher one.
    pub fn includes(&self, other: &Self) -> bool {
        other.iter().all(|(node, incarnation)| self.of(node) >= incarnation)
    }

    /// Forgets the sequencers that are not chosen.
    pub fn retain(&mut self, is_chosen: impl Fn(NodeId) -> bool) {
        self.0.retain(|node, _| is_chosen(*node));
    }

    /// Each sequencer that is known of, in order.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.0.iter().map(|(node, incarnation)| (*node, *incarnation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_restart_overtakes_a_start_that_superseded_its_machine() {
        let mut random = fastrand::Rng::with_seed(1);
        let shared = Incarnation::default().superseding(&mut random);
        for _ in 0..100 {
            let mut pair = [shared.superseding(&mut random), shared.superseding(&mut random)];
            pair.sort();
            let restarted = |from: Incarnation, random: &mut _| from.restarted(random).restarted(random);
            assert!(restarted(shared, &mut random) < pair[0]);
            assert!((pair[0]..pair[1]).contains(&restarted(pair[0], &mut random)));
        }
    }

    #[test]
    fn a_superseded_incarnation_is_never_admitted_again() {
        let (mut random, node, mut known) = (fastrand::Rng::with_seed(2), NodeId(1), Incarnations::default());
        let first = Incarnation::default().superseding(&mut random);
        let second = first.restarted(&mut random);
        assert_eq!([first, second, first, second].map(|each| known.admit(node, each)), [true, true, false, true]);
    }
}
