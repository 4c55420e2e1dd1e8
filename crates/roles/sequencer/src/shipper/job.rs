//! The shipper's calls to the bucket.

use tallow_archive::{Appended, Archive, Catalogue, Error, MarkedEnd, Tip, TipState, Unconfirmed};
use tallow_protocol::Summary;
use tallow_protocol::message::peer::LogEntry;

#[derive(Debug)]
pub(crate) struct Task {
    pub archive: Archive,
    /// Whether it is for the place that the bank is leaving.
    pub(super) is_former: bool,
    pub(super) call: Call,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the whole task is boxed")]
pub(super) enum Call {
    Look,
    Probe,
    Mark(Tip, Option<MarkedEnd>),
    /// Finds the end of the log, and then probes, unless the place is empty and must not be.
    Try {
        may_be_empty: bool,
    },
    /// A whole [write](super::writes), which looks before it creates.
    Append {
        must_probe: bool,
        tip: Tip,
        draft: Draft,
    },
    /// The first half of a write that does not.
    Create(Tip, Draft),
    Confirm(Unconfirmed),
}

/// The next object.
#[derive(Debug)]
pub(super) struct Draft {
    pub state: TipState,
    pub entries: Vec<LogEntry>,
    pub summary: Option<Summary>,
}

#[derive(Debug)]
pub(crate) struct Done {
    pub(super) is_former: bool,
    pub(super) outcome: Outcome,
}

#[derive(Debug)]
pub(super) enum Outcome {
    Looked(Result<Box<Catalogue>, Error>),
    Probed(Result<(), Error>),
    Marked(Result<MarkedEnd, Error>),
    Tried(Result<Box<Tip>, Error>),
    /// With the number of the write's object.
    Wrote(u64, Step),
}

/// How far a write has got.
#[derive(Debug)]
pub(super) enum Step {
    Created(Box<Unconfirmed>),
    Ended(Result<Appended, Error>),
}

impl Task {
    pub fn run(self) -> Done {
        let Self { archive, is_former, call } = self;
        let outcome = match call {
            Call::Mark(tip, last) => Outcome::Marked(archive.mark_end(&tip, last)),
            Call::Look => Outcome::Looked(archive.catalogue().map(Box::new)),
            Call::Probe => Outcome::Probed(archive.probe()),
            Call::Try { may_be_empty } => Outcome::Tried(archive.tip().and_then(|tip| match tip.number {
                0 if !may_be_empty => Err(Error::Emptied),
                _ => archive.probe().map(|()| Box::new(tip)),
            })),
            Call::Append { must_probe, tip, draft: Draft { state, entries, summary } } => {
                let probed = if must_probe { archive.probe() } else { Ok(()) };
                let result = probed.and_then(|()| archive.append(&tip, state, entries, summary));
                Outcome::Wrote(tip.number + 1, Step::Ended(result))
            }
            Call::Create(tip, Draft { state, entries, summary }) => {
                let step = match archive.create_after(&tip, state, entries, summary) {
                    Ok(Some(object)) => Step::Created(object.into()),
                    taken => Step::Ended(taken.map(|_| Appended::Taken)),
                };
                Outcome::Wrote(tip.number + 1, step)
            }
            Call::Confirm(object) => Outcome::Wrote(object.tip().number, Step::Ended(archive.confirm(&object))),
        };
        Done { is_former, outcome }
    }
}
