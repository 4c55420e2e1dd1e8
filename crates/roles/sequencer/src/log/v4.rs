//! Checkpoints of format versions 2 to 4. They differ only in the ledger's encoding, and are converted as they are read.

use super::frame::Frame;
use crate::encode;
use crate::state::{self, Restart};
use borsh::BorshDeserialize;
use tallow_protocol::message::peer::{LogId, Membership};
use tallow_protocol::old::v4;
use tallow_protocol::{History, Position};

pub(super) const VERSION: u32 = 4;

#[derive(BorshDeserialize)]
struct State {
    id: LogId,
    history: History,
    ledger: v4::Ledger,
    membership: Membership,
    membership_since: Position,
    audits: Vec<(Position, v4::Ledger)>,
    restart: Option<(v4::Summary, Vec<v4::Source>)>,
}

/// Converts the frame's checkpoint, if it has one.
pub(super) fn convert(mut frame: Frame) -> Option<Frame> {
    let Some(checkpoint) = &mut frame.checkpoint else { return Some(frame) };
    let State { id, history, ledger, membership, membership_since, audits, restart } =
        borsh::from_slice(&checkpoint.state).ok()?;
    let audits = audits.into_iter().map(|(position, ledger)| (position, ledger.0)).collect();
    let restart = restart.map(|(summary, sources)| {
        let sources = sources.into_iter().map(Into::into).collect();
        Box::new(Restart { summary: summary.into(), sources, origins: Vec::new() })
    });
    let state = state::State { id, history, ledger: ledger.0, membership, membership_since, audits, restart };
    checkpoint.state = encode(&state).into();
    Some(frame)
}
