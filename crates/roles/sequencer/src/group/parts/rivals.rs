//! Nodes whose generation is a [rival](tallow_protocol::Lineage) of ours.
//!
//! Nothing that they say is taken in, so a majority goes on serving and they keep their data. They only raise an alarm,
//! and keep a sequencer without proof from joining: the disk that has gone back may be its own.
//!
//! A sequencer whose own generation has been overruled keeps its log too, for as long as the later one may lack any of its
//! records. It stays out, and raises the same alarm, until a recovery has pooled them.
//!
//! Either kind stops the bank only by [showing](tallow_protocol::message::recover::Unpooled) committed records that it lacks.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::{Generation, LastSeen, Mark, NodeId, Position};

/// How long a rival is remembered after it was last heard. Every node speaks to each sequencer several times as often.
const MEMORY: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(in crate::group) struct Rivals {
    /// For each, the furthest commit that it knows of, and when it was last heard.
    nodes: BTreeMap<NodeId, (Option<LastSeen>, Duration)>,
    /// The last generation whose recovery has told this process that it has read our log.
    pub sealed: Generation,
    /// The furthest entry of our log that another node has shown to be committed.
    pub marked: Position,
    /// Whether it has declined to follow into a later generation, for the sake of its records.
    pub keeps_log: bool,
}

impl Rivals {
    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        self.commits().map(|(_, seen)| seen.mark)
    }

    pub fn commits(&self) -> impl Iterator<Item = (NodeId, LastSeen)> {
        self.nodes.iter().filter_map(|(node, (seen, _))| Some((*node, seen.clone()?)))
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.nodes.keys().copied().collect()
    }

    /// Returns whether the node is a new one.
    pub fn hear(&mut self, node: NodeId, seen: Option<LastSeen>, now: Duration) -> bool {
        self.nodes.insert(node, (seen, now)).is_none()
    }

    pub fn forget(&mut self, node: NodeId) {
        self.nodes.remove(&node);
    }

    pub fn expire(&mut self, now: Duration) {
        self.nodes.retain(|_, (_, heard_at)| now < *heard_at + MEMORY);
    }
}
