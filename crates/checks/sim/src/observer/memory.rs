//! What each store and signer knows to be committed, and when it was out of reach.
//!
//! This is worked out from what a node does, such as signing a spend or answering a read, and not only from the marks
//! that it sends. A node that acted on an entry and then failed to mention it would otherwise be its own excuse.

use super::Tree;
use crate::Violation;
use crate::report::require;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallow_protocol::{Mark, NodeId};

/// A store or signer that is working normally has synced its mark within this time.
const SYNCED_WITHIN: Duration = Duration::from_millis(600);

/// A store or signer with one disk: its node, and how many disks that node had before.
pub(crate) type Witness = (NodeId, u32);

#[derive(Default)]
pub(crate) struct Memories {
    nodes: BTreeMap<NodeId, Memory>,
    /// Every entry that a store or signer has ever shown that it knew of, or been sent as a verdict.
    pub(super) ever_known: BTreeSet<Mark>,
}

#[derive(Default)]
struct Memory {
    wipes: u32,
    furthest: Mark,
    /// The latest values of `furthest`, with when each was first shown.
    recent: VecDeque<(Duration, Mark)>,
    /// When it was last down, cut off, or too ill to answer.
    away_at: Option<Duration>,
    /// When a sequencer last did not know of it, or had too fast a clock to wait for it.
    overlooked_at: Option<Duration>,
}

impl Memories {
    pub fn note_away(&mut self, node: NodeId, now: Duration) {
        self.nodes.entry(node).or_default().away_at = Some(now);
    }

    pub fn note_overlooked(&mut self, node: NodeId, now: Duration) {
        self.nodes.entry(node).or_default().overlooked_at = Some(now);
    }

    /// The node's disk has been harmed.
    pub fn wipe(&mut self, node: NodeId) {
        let memory = self.nodes.entry(node).or_default();
        (memory.wipes, memory.furthest, memory.recent) = (memory.wipes + 1, Mark::default(), VecDeque::new());
    }

    /// The node has ended. It may forget what it had no time to sync.
    pub fn keep_synced(&mut self, node: NodeId, now: Duration) {
        let memory = self.nodes.entry(node).or_default();
        let was_well = memory.away_at.is_none_or(|at| at + SYNCED_WITHIN < now);
        memory.recent.retain(|(at, _)| was_well && *at + SYNCED_WITHIN < now);
        memory.furthest = memory.recent.back().map_or_else(Mark::default, |(_, mark)| *mark);
    }

    /// The node with its present disk.
    pub fn witness(&self, node: NodeId) -> Witness {
        (node, self.nodes.get(&node).map_or(0, |memory| memory.wipes))
    }

    /// A store's answer reaches a signer. News from a disk that has gone since may be too late for any roll call.
    pub(super) fn pass_on(&mut self, store: Witness, signer: NodeId, mark: Mark, now: Duration) {
        if self.witness(store.0) != store && mark > self.nodes.entry(signer).or_default().furthest {
            self.note_overlooked(signer, now);
        }
    }

    /// The node has acted on an entry, or named it.
    pub(super) fn show(&mut self, node: NodeId, mark: Mark, now: Duration) -> Witness {
        let memory = self.nodes.entry(node).or_default();
        if mark > memory.furthest {
            memory.furthest = mark;
            memory.recent.push_back((now, mark));
            while memory.recent.get(1).is_some_and(|(at, _)| *at + SYNCED_WITHIN < now) {
                memory.recent.pop_front();
            }
        }
        self.ever_known.insert(mark);
        (node, memory.wipes)
    }

    /// A node tells a sequencer or an operator what it has seen. That must reach as far as anything that it has shown.
    pub(super) fn check_told(&self, node: NodeId, marks: &[Mark], tree: &Tree) -> Result<(), Violation> {
        let furthest = self.nodes.get(&node).map_or_else(Mark::default, |memory| memory.furthest);
        let told = marks.iter().copied().max().unwrap_or_default();
        let is_committed = tree.holding(furthest).next().is_some();
        require!(
            told >= furthest || !is_committed,
            Forgotten,
            "node {node} knew of {furthest:?}, but tells of {told:?}"
        );
        Ok(())
    }

    /// What each one knows now.
    pub(super) fn furthest(&self) -> BTreeMap<Witness, Mark> {
        self.nodes.iter().map(|(node, memory)| ((*node, memory.wipes), memory.furthest)).collect()
    }

    /// Those that have not been overlooked since `known_since`, nor away since `present_since`.
    pub(super) fn in_reach(&self, known_since: Duration, present_since: Duration) -> BTreeSet<Witness> {
        let is_in_reach =
            |memory: &Memory| memory.overlooked_at < Some(known_since) && memory.away_at < Some(present_since);
        self.nodes
            .iter()
            .filter(|(_, memory)| is_in_reach(memory))
            .map(|(node, memory)| (*node, memory.wipes))
            .collect()
    }
}
