//! What each node has said that its disk holds, and whether the disk still holds it after a restart.
//!
//! The bank repairs a disk that lost data from its peers, and stops if it cannot. So a missing sync seldom harms a
//! client, and would otherwise show only as a bank that is stuck.

use crate::Violation;
use crate::report::require;
use std::collections::BTreeMap;
use tallow_protocol::{Metrics, NodeId, Position};

#[derive(Default)]
pub(crate) struct Saved(BTreeMap<NodeId, Promise>);

#[derive(Default)]
struct Promise {
    /// The committed position that the node has said is on its disk.
    position: Position,
    /// A sequencer's latest acknowledgement, by term and position. Its end may not be committed yet.
    acknowledged: (u64, Position),
    /// A bit of this disk was flipped, so the node is not to blame for anything that it loses.
    is_rotten: bool,
}

impl Saved {
    /// A sequencer acknowledges the log of the leader of `term`.
    pub fn acknowledge(&mut self, node: NodeId, term: u64, position: Position) {
        let promise = self.0.entry(node).or_default();
        promise.acknowledged = promise.acknowledged.max((term, position));
    }

    /// The leader of `term` has committed `position`. No later leader may overwrite what was acknowledged of that.
    pub fn commit(&mut self, term: u64, position: Position) {
        for promise in self.0.values_mut().filter(|promise| promise.acknowledged.0 == term) {
            promise.position = promise.position.max(position.min(promise.acknowledged.1));
        }
    }

    /// A store reports the position that would survive a power loss.
    pub fn report(&mut self, node: NodeId, position: Position) {
        self.0.entry(node).or_default().position = position;
    }

    pub fn rot(&mut self, node: NodeId) {
        self.0.entry(node).or_default().is_rotten = true;
    }

    /// The node has been given another disk, which may be a copy of one that was rotten.
    pub fn swap_disk(&mut self, node: NodeId) {
        self.0
            .entry(node)
            .and_modify(|promise| *promise = Promise { is_rotten: promise.is_rotten, ..Promise::default() });
    }

    /// Checks a node's own figures, at the start or the end of a process.
    pub fn check(&self, node: NodeId, metrics: &Metrics) -> Result<(), Violation> {
        let Some(Promise { position, is_rotten: false, .. }) = self.0.get(&node) else { return Ok(()) };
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
