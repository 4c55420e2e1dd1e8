//! Checkpoints of format version 6. They differ in the encodings of the ledger and of former logs, and are converted as they are read.

use super::former::Former;
use super::frame::{Checkpoint, Frame};
use crate::encode;
use crate::state::{Restart, State};
use std::io::{self, Read};
use tallow_protocol::message::recover::FormerLog;
use tallow_protocol::old::v5::{list, option, read, whole};
use tallow_protocol::old::v6::{ledger, summary};

pub(super) const VERSION: u32 = 6;

/// Decodes the body of a frame, apart from its checkpoint's state.
pub(super) fn decode(body: &[u8]) -> Option<Frame> {
    whole(body, frame).ok()
}

fn frame(reader: &mut impl Read) -> io::Result<Frame> {
    let checkpoint = option(reader, |reader| {
        let (node, predecessor, state, terms, segments) = read(reader)?;
        Ok(Checkpoint { node, predecessor, state, terms, segments, former: list(reader, former)? })
    })?;
    let (promises, committed, after, entries) = read(reader)?;
    Ok(Frame { checkpoint, promises, committed, after, entries })
}

fn former(reader: &mut impl Read) -> io::Result<Former> {
    let (history, totals, after_min, written, segments, terms) = read(reader)?;
    Ok(Former { held: FormerLog { history, totals, after_min, written, records_after: after_min }, segments, terms })
}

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
    Ok(Restart { summary: summary(reader)?, sources: read(reader)?, origins: Vec::new() })
}
