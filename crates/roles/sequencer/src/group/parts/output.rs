//! What is waiting for the disk, and the messages that are waiting for it or for the end of the turn.

use super::syncs::Syncs;
use crate::group::wire;
use crate::log::{Log, Promises};
use raft::eraftpb::Message;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::peer::{LogId, Step};
use tallow_protocol::{ChainHash, NodeId, Peer, Position};

#[derive(Debug, Default)]
pub(in crate::group) struct Output {
    /// The number of the latest batch that Raft has handed over.
    pub batch: u64,
    /// Messages that make a promise, each waiting for its batch to be synced.
    pub held: VecDeque<(u64, Outgoing)>,
    /// Messages that can leave at the end of this turn.
    pub free: Vec<Outgoing>,
    /// The connection of the last append. Its answers go back that way, where they carry TCP's acknowledgements with them.
    pub feeder: Option<Peer>,
    /// The term and the position of the last acknowledgement, which may still be waiting for the disk.
    pub acknowledged: (u64, Position),
    pub writing: Option<Writing>,
    /// The committed position that the disk records.
    pub committed_synced: Position,
    /// The promises that the disk records.
    pub synced: Promises,
    pub applied_bytes: u64,
    /// How long the last write took.
    pub write_time: Duration,
    pub syncs: Syncs,
}

/// A message that is waiting to leave.
#[derive(Debug)]
pub(in crate::group) struct Outgoing {
    pub to: NodeId,
    pub term: u64,
    pub step: Step,
    pub hash: Option<ChainHash>,
}

/// What the write under way will make durable.
#[derive(Debug)]
pub(in crate::group) struct Writing {
    pub batch: u64,
    pub committed: LogId,
    pub promises: Promises,
    pub since: Duration,
    /// The same by [`Clock::prompt`](super::clock::Clock::prompt), so that a long turn does not pass for a slow disk.
    pub prompt_since: Duration,
    /// The size of its entries.
    pub bytes: usize,
    /// When entries were first committed without it.
    pub outrun_at: Option<Duration>,
}

impl Output {
    pub fn new(committed_synced: Position, synced: Promises) -> Self {
        Self { committed_synced, synced, ..Self::default() }
    }

    /// The connection that a message takes.
    pub fn way(&self, to: NodeId, step: &Step) -> Peer {
        let answers_append = matches!(step, Step::Appended(_) | Step::Mismatch { .. });
        self.feeder.filter(|feeder| answers_append && feeder.node == to).unwrap_or(Peer::dialled(to))
    }

    /// Drops all that is waiting for the chosen peers.
    pub fn forget(&mut self, is_chosen: impl Fn(NodeId) -> bool) {
        self.acknowledged = Default::default();
        self.held.retain(|(_, message)| !is_chosen(message.to));
        self.free.retain(|message| !is_chosen(message.to));
    }
}

impl Outgoing {
    pub fn new(message: Message, log: &Log) -> Self {
        let (to, term, step) = (wire::node(message.to), message.term, wire::step_from_raft(message, log));
        Self { to, term, hash: step.subject().and_then(|position| log.hash(position)), step }
    }
}

/// Drops each empty append and each acknowledgement for which a later one goes to the same peer in the same turn.
pub(in crate::group) fn drop_superseded(messages: &mut Vec<Outgoing>) {
    let mut later = Vec::new();
    messages.reverse();
    messages.retain(|message| {
        let (position, is_empty) = match &message.step {
            Step::Append { after, entries, .. } => (after.position, entries.is_empty()),
            Step::Appended(position) => (*position, true),
            _ => return true,
        };
        let kind = (message.to, std::mem::discriminant(&message.step), message.term);
        let Some((_, later_position)) = later.iter().find(|(other, _)| *other == kind) else {
            later.push((kind, position));
            return true;
        };
        !is_empty || position > *later_position
    });
    messages.reverse();
}
