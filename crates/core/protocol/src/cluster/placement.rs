//! Which stores hold which keys.

use crate::{Key, NodeId, SlotSet, Slots};
use borsh::{BorshDeserialize, BorshSerialize};

/// Some keys and their stores.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Range {
    /// The keys.
    pub slots: Slots,
    /// The stores that answer for them: one in each zone.
    pub replicas: Vec<NodeId>,
    /// Stores that are copying them in order to take over. They do not answer yet.
    pub incoming: Vec<NodeId>,
}

impl Range {
    /// Every store that follows the log for these keys: the replicas, then the incoming.
    pub fn stores(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.incoming).copied()
    }
}

/// Ranges in order, which cover every key once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// The ranges.
    pub ranges: Vec<Range>,
}

impl Placement {
    /// Cuts the keys into `count` equal ranges, and deals each zone's stores a stretch of them.
    pub fn even(count: u16, zones: &[Vec<NodeId>]) -> Self {
        let count = usize::from(count);
        let start = |index: usize| (index << 16) / count;
        let range = |index| Range {
            slots: Slots { first: start(index) as u16, last: (start(index + 1) - 1) as u16 },
            replicas: zones.iter().map(|stores| stores[index * stores.len() / count]).collect(),
            incoming: Vec::new(),
        };
        Self { ranges: (0..count).map(range).collect() }
    }

    /// The index of the range that holds the key.
    pub fn index_of(&self, key: &Key) -> usize {
        self.ranges.partition_point(|range| range.slots.last < key.slot())
    }

    /// The slots for which the store answers.
    pub fn owned_by(&self, store: NodeId) -> SlotSet {
        self.ranges.iter().filter(|range| range.replicas.contains(&store)).map(|range| range.slots).collect()
    }

    /// The slots for which the store follows the log: those that it owns or is taking over.
    pub fn followed_by(&self, store: NodeId) -> SlotSet {
        self.ranges.iter().filter(|range| range.stores().any(|each| each == store)).map(|range| range.slots).collect()
    }
}
