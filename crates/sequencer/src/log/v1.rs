//! Log files as release 0.1.0 wrote them. They are converted as they are read, and leave the disk as the log is trimmed.

use super::frame::{self, Mark, Segment};
use crate::encode;
use borsh::BorshDeserialize;
use bytes::Bytes;
use std::collections::VecDeque;
use tallow_protocol::message::peer::{LogEntry, LogId, Membership};
use tallow_protocol::{NodeId, Position, v1};

pub(super) const VERSION: u32 = 1;

#[derive(BorshDeserialize)]
struct Frame {
    checkpoint: Option<Checkpoint>,
    promises: frame::Promises,
    committed: Position,
    after: Position,
    entries: Vec<LogEntry>,
}

#[derive(BorshDeserialize)]
struct Checkpoint {
    node: NodeId,
    predecessor: Mark,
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
    let Frame { checkpoint, promises, committed, after, entries } = borsh::from_slice(body).ok()?;
    let checkpoint = match checkpoint {
        Some(checkpoint) => Some(checkpoint.convert()?),
        None => None,
    };
    Some(frame::Frame { checkpoint, promises, committed, after, entries })
}

impl Checkpoint {
    fn convert(self) -> Option<frame::Checkpoint> {
        let Self { node, predecessor, state, terms, segments } = self;
        let State { id, ledger, membership, membership_since, audits } = borsh::from_slice(&state).ok()?;
        let audits = audits.into_iter().map(|(position, ledger)| (position, ledger.into())).collect();
        let state = crate::state::State { id, ledger: ledger.into(), membership, membership_since, audits };
        Some(frame::Checkpoint { node, predecessor, state: encode(&state).into(), terms, segments })
    }
}
