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
    Append { must_probe: bool, tip: Tip, state: TipState, entries: Vec<LogEntry>, summary: Option<Summary> },
}

#[derive(Debug)]
pub(crate) enum Done {
    Looked(Result<Box<Catalogue>, Error>),
    Probed(Result<(), Error>),
    Appended(Result<Appended, Error>),
}

impl Task {
    pub fn run(self) -> Done {
        let Self { archive, call } = self;
        match call {
            Call::Look => Done::Looked(archive.catalogue().map(Box::new)),
            Call::Probe => Done::Probed(archive.probe()),
            Call::Append { must_probe, tip, state, entries, summary } => {
                let probed = if must_probe { archive.probe() } else { Ok(()) };
                Done::Appended(probed.and_then(|()| archive.append(&tip, state, entries, summary)))
            }
        }
    }
}
