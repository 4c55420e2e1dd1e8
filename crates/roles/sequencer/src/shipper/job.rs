//! The shipper's calls to the bucket.

use tallow_archive::{Appended, Archive, Catalogue, Error, Tip, TipState};
use tallow_protocol::Summary;
use tallow_protocol::message::peer::LogEntry;

#[derive(Debug)]
pub(crate) struct Task {
    pub archive: Archive,
    pub(super) call: Call,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the whole task is boxed")]
pub(super) enum Call {
    Look,
    Probe,
    /// Finds the end of the log, and then probes, unless the place is empty and must not be.
    Try {
        may_be_empty: bool,
    },
    Append {
        must_probe: bool,
        tip: Tip,
        state: TipState,
        entries: Vec<LogEntry>,
        summary: Option<Summary>,
    },
}

#[derive(Debug)]
pub(crate) enum Done {
    Looked(Result<Box<Catalogue>, Error>),
    Probed(Result<(), Error>),
    Tried(Result<Box<Tip>, Error>),
    Appended(Result<Appended, Error>),
}

impl Task {
    pub fn run(self) -> Done {
        let Self { archive, call } = self;
        match call {
            Call::Look => Done::Looked(archive.catalogue().map(Box::new)),
            Call::Probe => Done::Probed(archive.probe()),
            Call::Try { may_be_empty } => Done::Tried(archive.tip().and_then(|tip| match tip.number {
                0 if !may_be_empty => Err(Error::Emptied),
                _ => archive.probe().map(|()| Box::new(tip)),
            })),
            Call::Append { must_probe, tip, state, entries, summary } => {
                let probed = if must_probe { archive.probe() } else { Ok(()) };
                Done::Appended(probed.and_then(|()| archive.append(&tip, state, entries, summary)))
            }
        }
    }
}
