//! What each node has said that its disk holds, and whether the disk still holds it after a restart.
//!
//! The bank repairs a disk that lost data from its peers, and stops if it cannot. So a missing sync seldom harms a
//! client, and would otherwise show only as a bank that is stuck.

use super::tree::Era;
use super::voters::Term;
use crate::Violation;
use crate::report::require;
use std::collections::BTreeMap;
use tallow_protocol::{Metrics, NodeId, Position};

#[derive(Default)]
pub(crate) struct Saved {
    promises: BTreeMap<NodeId, Promise>,
    /// The furthest position whose acknowledgement has reached the leader of each term.
    heard_in: BTreeMap<Term, Position>,
    /// The latest that has been planned. A recovery may cut short what was saved in an earlier one.
    era: Era,
}

#[derive(Default)]
struct Promise {
    /// The committed position that the node has said is on its disk.
    position: Position,
    /// A sequencer's latest acknowledgement, by term and position. Its end may not be committed yet.
    acknowledged: (Term, Position),
    /// The furthest entry that it has let a local follower commit, or has been let to commit as one.
    deputing: (Term, Position),
    /// A bit of this disk was flipped, so the node is not to blame for anything that it loses.
    is_rotten: bool,
}

impl Saved {
    /// A sequencer acknowledges the log of the leader of `term`.
    pub fn acknowledge(&mut self, node: NodeId, term: Term, position: Position) {
        let promise = self.promises.entry(node).or_default();
        promise.acknowledged = promise.acknowledged.max((term, position));
    }

    /// Such an acknowledgement arrives.
    pub fn hear_acknowledgement(&mut self, term: Term, position: Position) {
        let furthest = self.heard_in.entry(term).or_default();
        *furthest = position.max(*furthest);
    }

    /// A local follower has committed `position`, on its own disk and its leader's word.
    pub fn commit_between(&mut self, pair: [NodeId; 2], term: Term, position: Position) {
        for node in pair.into_iter().filter(|_| term.0 == self.era) {
            let promise = self.promises.entry(node).or_default();
            // The word of a disk that has since been replaced does not bind its successor.
            if promise.deputing >= (term, position) {
                promise.position = promise.position.max(position);
            }
        }
    }

    /// A leader lets a local follower commit up to `position`.
    pub fn offer(&mut self, pair: [NodeId; 2], term: Term, position: Position) {
        for node in pair {
            let promise = self.promises.entry(node).or_default();
            promise.deputing = promise.deputing.max((term, position));
        }
    }

    /// Whether a follower of the leader of `term` has acknowledged a position.
    pub fn is_acknowledged(&self, term: Term, position: Position) -> bool {
        self.promises.values().any(|promise| promise.acknowledged.0 == term && promise.acknowledged.1 >= position)
    }

    /// The same, or the leader has heard so from a follower that has since been given another disk.
    pub fn was_acknowledged(&self, term: Term, position: Position) -> bool {
        self.is_acknowledged(term, position) || self.heard_in.get(&term).is_some_and(|furthest| *furthest >= position)
    }

    /// The leader of `term` has committed `position`. No later leader may overwrite what was acknowledged of that.
    pub fn commit(&mut self, term: Term, position: Position) {
        let is_current = term.0 == self.era;
        for promise in self.promises.values_mut().filter(|promise| is_current && promise.acknowledged.0 == term) {
            promise.position = promise.position.max(position.min(promise.acknowledged.1));
        }
    }

    /// A store reports the position that would survive a power loss.
    pub fn report(&mut self, node: NodeId, era: Era, position: Position) {
        self.promises.entry(node).or_default().position = if era == self.era { position } else { 0 };
    }

    /// An operator begins a generation.
    pub fn enter(&mut self, era: Era) {
        if era > self.era {
            self.era = era;
            self.promises.values_mut().for_each(|promise| promise.position = 0);
        }
    }

    pub fn is_rotten(&self, node: NodeId) -> bool {
        self.promises.get(&node).is_some_and(|promise| promise.is_rotten)
    }

    pub fn rot(&mut self, node: NodeId) {
        self.promises.entry(node).or_default().is_rotten = true;
    }

    /// The node has been given another disk, which may be a copy of one that was rotten.
    pub fn swap_disk(&mut self, node: NodeId) {
        self.promises
            .entry(node)
            .and_modify(|promise| *promise = Promise { is_rotten: promise.is_rotten, ..Promise::default() });
    }

    /// Checks a node's own figures, at the start or the end of a process.
    pub fn check(&self, node: NodeId, metrics: &Metrics) -> Result<(), Violation> {
        let Some(Promise { position, is_rotten: false, .. }) = self.promises.get(&node) else { return Ok(()) };
        for sample in &metrics.samples {
            let value = sample.value as u64;
            match sample.name {
                "sequencer_last_position" | "store_durable_position" => {
                    require!(value >= *position, LostData, "node {node} had saved {position}, but holds only {value}");
                }
                "store_slots" if sample.labels.iter().any(|(_, state)| state == "damaged") => {
                    require!(value == 0, LostData, "node {node} has {value} damaged slots on a sound disk");
                }
                _ => {}
            }
        }
        Ok(())
    }
}
