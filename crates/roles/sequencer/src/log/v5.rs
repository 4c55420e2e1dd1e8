//! Log files of format version 5, which are converted as they are read. The readers follow the rules of [`v5`].

use super::frame::{Checkpoint, Frame, Promises};
use crate::encode;
use crate::state::{Restart, State};
use std::io::{self, Read};
use tallow_protocol::old::v5::{self, ledger, list, option, read, sources, summary};

pub(super) const VERSION: u32 = 5;

/// Decodes the body of a frame of versions 3 to 5, apart from its checkpoint's state.
pub(super) fn decode(body: &[u8]) -> Option<Frame> {
    v5::whole(body, frame).ok()
}

/// Converts the frame's checkpoint, if it has one.
pub(super) fn convert(mut frame: Frame) -> Option<Frame> {
    if let Some(checkpoint) = &mut frame.checkpoint {
        checkpoint.state = encode(&v5::whole(&checkpoint.state, state).ok()?).into();
    }
    Some(frame)
}

fn frame(reader: &mut impl Read) -> io::Result<Frame> {
    Ok(Frame {
        checkpoint: checkpoint(reader)?,
        promises: promises(reader)?,
        committed: read(reader)?,
        after: read(reader)?,
        entries: read(reader)?,
    })
}

pub(super) fn checkpoint(reader: &mut impl Read) -> io::Result<Option<Checkpoint>> {
    option(reader, |reader| {
        let (node, predecessor, state, terms, segments) = read(reader)?;
        Ok(Checkpoint { node, predecessor, state, terms, segments, former: Vec::new() })
    })
}

fn promises(reader: &mut impl Read) -> io::Result<Promises> {
    Ok(Promises {
        term: read(reader)?,
        vote: read(reader)?,
        lost: read(reader)?,
        incarnations: read(reader)?,
        missing: read(reader)?,
        successors: read(reader)?,
        lineage: read(reader)?,
        fence: read(reader)?,
        unheard: read(reader)?,
    })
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
    Ok(Restart { summary: summary(reader)?, sources: sources(reader)?, origins: Vec::new() })
}
