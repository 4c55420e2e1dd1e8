//! Log files as release 0.2.0 wrote them. They differ from [`v4`](super::v4) only in the promises, and are converted as they are read.

use super::frame::{self, Checkpoint, Promises};
use borsh::BorshDeserialize;
use tallow_protocol::message::peer::{LogEntry, LogId};
use tallow_protocol::{Generation, Incarnations, Lineage, Mark, Position};

pub(super) const VERSION: u32 = 2;

#[derive(BorshDeserialize)]
struct Frame {
    #[borsh(deserialize_with = "super::v5::checkpoint")]
    checkpoint: Option<Checkpoint>,
    term: u64,
    vote: u64,
    lost: Option<LogId>,
    incarnations: Incarnations,
    missing: Vec<Mark>,
    generation: Generation,
    fence: Generation,
    committed: Position,
    after: Position,
    entries: Vec<LogEntry>,
}

/// Decodes the body of a frame. The lineage is filled in later, from the log's outline.
pub(super) fn decode(body: &[u8]) -> Option<frame::Frame> {
    let Frame { checkpoint, term, vote, lost, incarnations, missing, generation, fence, committed, after, entries } =
        borsh::from_slice(body).ok()?;
    // That release took any higher generation for a successor, so the marks that it lacked go on stopping it.
    let later = missing.iter().map(Mark::generation).filter(|later| *later > generation);
    let successors = later.map(|later| Lineage::new(later, [generation])).collect();
    let lineage = Lineage::new(generation, []);
    let promises =
        Promises { term, vote, lost, incarnations, missing, successors, lineage, fence, unheard: Vec::new() };
    Some(frame::Frame { checkpoint, promises, committed, after, entries })
}
