//! Finds damage before a restore needs the object, and leaves a note of it beside the bases.
//!
//! Every node lists those notes. What a note names no longer counts, so the stores write the bases that make up for it.

use crate::base::{BASES, Base, Catalogue};
use crate::log::{self, Tip};
use crate::{Archive, Error, Reader};
use borsh::{BorshDeserialize, BorshSerialize};

/// Why a [`Reader`] cannot be sure of every record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Flaw {
    /// This object of the log is missing or damaged, or is not the one that the next follows.
    Log(u64),
    /// So is the manifest or a piece of this base.
    Base(Base),
    /// The chain began after the bank did, and no base has the older records yet.
    Gap,
}

impl From<Flaw> for Error {
    fn from(flaw: Flaw) -> Self {
        match flaw {
            Flaw::Log(number) => Self::Damaged(log::name(number)),
            Flaw::Base(base) => Self::Damaged(base.folder()),
            Flaw::Gap => Self::Incomplete,
        }
    }
}

impl Flaw {
    /// The name of its note. Listings show a gap without one.
    pub(crate) fn note(&self) -> Option<String> {
        match self {
            Self::Log(number) => Some(format!("{BASES}/{number:012}.damaged")),
            Self::Base(base) => Some(format!("{BASES}/{base}.damaged")),
            Self::Gap => None,
        }
    }

    pub(crate) fn parse(note: &str) -> Option<Self> {
        let subject = note.strip_suffix(".damaged")?;
        subject.parse().ok().map(Self::Log).or_else(|| Base::parse(subject).map(Self::Base))
    }
}

/// A walk over one base, or over the log, as a restore would make it.
#[derive(Clone, Debug)]
pub struct Scrub {
    reader: Reader,
    /// The end of the log when it began.
    tip: Tip,
}

impl Catalogue {
    /// The walk over one of its bases.
    pub fn scrub_base(&self, base: &Base) -> Scrub {
        Scrub { reader: Reader::of_base(*base), tip: self.tip.clone() }
    }

    /// The walk over the present chain, back to its start or its first flaw.
    pub fn scrub_log(&self) -> Scrub {
        Scrub { reader: Reader::of_log(self.tip.number), tip: self.tip.clone() }
    }

    /// Whether it counts on what the flaw names. It does not if that was pruned during a walk.
    fn relies_on(&self, flaw: &Flaw) -> bool {
        match flaw {
            Flaw::Log(number) => self.reaches_genesis() || self.chained_bases().any(|base| base.object < *number),
            Flaw::Base(base) => self.chained_bases().any(|it| it == base),
            Flaw::Gap => false,
        }
    }
}

/// What came of one step of a [`Scrub`].
#[derive(Debug)]
pub enum Scrubbed {
    /// There is more to read.
    Partly(Box<Scrub>),
    /// It has ended, and has left a note of this flaw, if of any.
    Wholly(Option<Flaw>),
}

impl Archive {
    /// Reads the next page of a walk. After an error it can be called again.
    pub fn scrub(&self, scrub: &Scrub) -> Result<Scrubbed, Error> {
        let step = || {
            let mut next = Box::new(scrub.clone());
            Ok::<_, Error>(match next.reader.read(self)? {
                Some(page) if page.damage.is_empty() => Scrubbed::Partly(next),
                page => Scrubbed::Wholly(page.map(|page| page.damage[0])),
            })
        };
        // A note costs a new base, for which the core system waits. So one garbled answer is not enough for it.
        let (flaw, again) = match step()? {
            Scrubbed::Wholly(Some(flaw)) => (flaw, step()?),
            sound => return Ok(sound),
        };
        if !matches!(again, Scrubbed::Wholly(Some(_))) {
            return Ok(again);
        }
        // The leader writes again what a bucket that has gone back lacks.
        let counts = self.has_tip(&scrub.tip)? && self.catalogue()?.relies_on(&flaw);
        Ok(Scrubbed::Wholly(counts.then(|| self.note_flaw(&flaw).map(|()| flaw)).transpose()?))
    }

    pub(crate) fn note_flaw(&self, flaw: &Flaw) -> Result<(), Error> {
        flaw.note().map_or(Ok(()), |name| self.create(&name, &()).map(drop))
    }
}
