//! Log files as release 0.1.0 wrote them. They are converted as they are read, and leave the disk as the log is trimmed.

use super::frame::{self, FrameEnd, Segment};
use crate::encode;
use borsh::BorshDeserialize;
use bytes::Bytes;
use std::collections::VecDeque;
use tallow_protocol::message::peer::{LogEntry, LogId, Membership, Payload};
use tallow_protocol::{ChainHash, History, NodeId, Position, old::v1};

pub(super) const VERSION: u32 = 1;

#[derive(BorshDeserialize)]
struct Frame {
    checkpoint: Option<Checkpoint>,
    /// The term, the vote, and how far lost entries reached.
    promises: (u64, u64, Option<LogId>),
    committed: Position,
    after: Position,
    /// Each is a term and a payload.
    entries: Vec<(u64, Payload)>,
}

#[derive(BorshDeserialize)]
struct Checkpoint {
    node: NodeId,
    predecessor: FrameEnd,
    state: Bytes,
    terms: Vec<LogId>,
    segments: Vec<Segment>,
}

#[derive(BorshDeserialize)]
struct State {
    id: LogId,
    ledger: v1::Ledger,
    membership: Membership,
    membership_since: Position,
    audits: VecDeque<(Position, v1::Ledger)>,
}

/// Decodes the body of a frame.
pub(super) fn decode(body: &[u8]) -> Option<frame::Frame> {
    let Frame { checkpoint, promises: (term, vote, lost), committed, after, entries } = borsh::from_slice(body).ok()?;
    let checkpoint = match checkpoint {
        Some(checkpoint) => Some(checkpoint.convert()?),
        None => None,
    };
    let promises = frame::Promises { term, vote, lost, ..Default::default() };
    let entries = entries.into_iter().map(|(term, payload)| LogEntry { term, payload, hash: ChainHash::default() });
    Some(frame::Frame { checkpoint, promises, committed, after, entries: entries.collect() })
}

impl Checkpoint {
    fn convert(self) -> Option<frame::Checkpoint> {
        let Self { node, predecessor, state, terms, segments } = self;
        let State { id, ledger, membership, membership_since, audits } = borsh::from_slice(&state).ok()?;
        let audits = audits.into_iter().map(|(position, ledger)| (position, ledger.into())).collect();
        let (history, ledger) = (History::before_chain(id.position), ledger.into());
        let state = crate::state::State { id, history, ledger, membership, membership_since, audits, restart: None };
        Some(frame::Checkpoint { node, predecessor, state: encode(&state).into(), terms, segments, former: Vec::new() })
    }
}
