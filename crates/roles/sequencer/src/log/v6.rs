//! Checkpoints of format version 6. They differ only in the ledger's encoding, and are converted as they are read.

use super::frame::Frame;
use crate::encode;
use crate::state::{Restart, State};
use std::io::{self, Read};
use tallow_protocol::old::v5::{list, option, read, whole};
use tallow_protocol::old::v6::{ledger, summary};

pub(super) const VERSION: u32 = 6;

/// Converts the frame's checkpoint, if it has one.
pub(super) fn convert(mut frame: Frame) -> Option<Frame> {
    if let Some(checkpoint) = &mut frame.checkpoint {
        checkpoint.state = encode(&whole(&checkpoint.state, state).ok()?).into();
    }
    Some(frame)
}

fn state(reader: &mut impl Read) -> io::Result<State> {
    Ok(State {
        id: read(reader)?,
        history: read(reader)?,
        ledger: ledger(reader)?,
        membership: read(reader)?,
        membership_since: read(reader)?,
        audits: list(reader, |reader| Ok((read(reader)?, ledger(reader)?)))?,
        restart: option(reader, restart)?.map(Box::new),
    })
}

fn restart(reader: &mut impl Read) -> io::Result<Restart> {
    Ok(Restart { summary: summary(reader)?, sources: read(reader)? })
}
