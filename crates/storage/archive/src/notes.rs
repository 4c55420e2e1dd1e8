//! Notes of damage, which whoever finds any leaves beside the bases.
//!
//! Every node lists them. What a note names no longer counts, or is due to be replaced, so the stores write new bases, and nothing is
//! pruned in its favour.

use crate::base::{BASES, Base, Catalogue};
use crate::index::Inspection;
use crate::log::{self, LOG, Tip};
use crate::numbered::End;
use crate::{Archive, Error, Fetched, Piece};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use tallow_protocol::SlotSet;

/// Why a [`Reader`](crate::Reader) cannot be sure of every record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Flaw {
    /// This object of the log is missing or damaged, or is not the one that the next follows.
    Log(u64),
    /// So is the manifest or the index of this base, or every copy of one of its pieces.
    Base(Base),
    /// The chain began after the bank did, and no base has the older records yet.
    Gap,
}

impl From<Flaw> for Error {
    fn from(flaw: Flaw) -> Self {
        match flaw {
            Flaw::Log(number) => Self::Damaged(log::name(number)),
            Flaw::Base(base) => Self::DamagedBase(base.to_string()),
            Flaw::Gap => Self::Incomplete,
        }
    }
}

/// What someone has found of a base, or of an object of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Note {
    /// See [`Catalogue::flaws`].
    Damaged(Flaw),
    /// See [`Catalogue::worn`].
    Worn(Flaw),
}

impl Note {
    pub fn subject(&self) -> Flaw {
        let (Self::Damaged(flaw) | Self::Worn(flaw)) = self;
        *flaw
    }

    pub fn name(&self) -> String {
        let kind = if matches!(self, Self::Worn(_)) { "worn" } else { "damaged" };
        match self.subject() {
            Flaw::Log(number) => format!("{BASES}/{number:012}.{kind}"),
            Flaw::Base(base) => format!("{BASES}/{base}.{kind}"),
            Flaw::Gap => unreachable!("the log itself shows a gap, so none is noted"),
        }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (subject, kind) = name.split_once('.')?;
        let subject = subject.parse().ok().map(Flaw::Log).or_else(|| Base::parse(subject).map(Flaw::Base))?;
        [("damaged", Self::Damaged(subject)), ("worn", Self::Worn(subject))]
            .into_iter()
            .find(|it| it.0 == kind)
            .map(|it| it.1)
    }
}

/// What reading both copies of some pieces has shown.
#[derive(Default)]
pub(crate) struct Examination {
    /// The bases that list a piece of which both copies are damaged.
    pub flaws: Vec<Flaw>,
    /// Whether some piece had no sound copy, be that only for now.
    pub lacks_a_piece: bool,
    /// Why some copy could not be read.
    pub unreadable: Option<Error>,
}

impl Catalogue {
    /// Whether it counts on what the flaw names. It does not if that was pruned while someone read it.
    fn relies_on(&self, flaw: &Flaw) -> bool {
        match flaw {
            Flaw::Log(number) => self.reaches_genesis() || self.chained_bases().any(|base| base.object < *number),
            Flaw::Base(base) => self.chained_bases().any(|it| it == base),
            Flaw::Gap => false,
        }
    }

    /// The first object of the present chain that a restore might read.
    pub(crate) fn first_relied_on(&self) -> Option<u64> {
        let first = self.tip.state.chain.filter(|_| self.reaches_genesis()).map(|chain| chain.first);
        first.or_else(|| self.chained_bases().last().map(|base| base.object + 1))
    }
}

impl Archive {
    /// Leaves a note of what was found while the log ended at `tip`, and says so, unless the archive has moved on from that.
    pub(crate) fn note_if_relied_on(&self, note: Note, tip: &Tip) -> Result<bool, Error> {
        // The leader writes again what a bucket that has gone back lacks.
        let counts = self.has_tip(tip)? && self.catalogue()?.relies_on(&note.subject());
        counts.then(|| self.attest(&note.name())).transpose().map(|_| counts)
    }

    /// Reads both copies of each of these pieces, and leaves notes of those that are bad and of the bases that list them. Such a base
    /// is flawed if both copies are damaged, and otherwise worn.
    pub(crate) fn examine(&self, suspect: &[Piece]) -> Result<Examination, Error> {
        let (mut bad, mut lost, mut slots) = (BTreeSet::new(), BTreeSet::new(), SlotSet::default());
        let mut found = Examination::default();
        for piece in suspect {
            let copies = self.fetch_copies(&[(*piece, 0), (*piece, 1)])?;
            let sound = copies.iter().filter(|copy| matches!(copy, Fetched::Sound(..))).count();
            if sound < copies.len() {
                slots = slots.union(&piece.span.slots().into());
                bad.insert(piece.id);
                lost.extend(copies.iter().all(|copy| matches!(copy, Fetched::Damaged)).then_some(piece.id));
            }
            found.lacks_a_piece |= sound == 0;
            found.unreadable = found.unreadable.or(copies.into_iter().find_map(|copy| copy.readable().err()));
        }
        if bad.is_empty() {
            return Ok(found);
        }
        // A piece that no base lists has been pruned meanwhile.
        for base in self.catalogue()?.bases.iter().filter(|it| !slots.intersection(&it.slots.into()).is_empty()) {
            let pieces = match self.index(base) {
                Err(Error::Damaged(_) | Error::Unreadable(..)) => continue,
                index => index?.unwrap_or_default().pieces,
            };
            let listed = Vec::from_iter(pieces.iter().map(|piece| piece.id).filter(|id| bad.contains(id)));
            // The pieces' notes come first, so that the base which the next note brings about leaves them out.
            listed.iter().try_for_each(|id| self.create(&id.note(), &()).map(drop))?;
            if listed.iter().any(|id| lost.contains(id)) {
                self.attest(&Note::Damaged(*found.flaws.push_mut(Flaw::Base(*base))).name())?;
            } else if !listed.is_empty() {
                self.attest(&Note::Worn(Flaw::Base(*base)).name())?;
            }
        }
        Ok(found)
    }

    /// Leaves a note of each base, and of the last object of the log, that the listings do not show in full.
    ///
    /// A place that the bank is to take up may hold part of a copy, whose bases would pass for whole until the next scrub.
    pub(crate) fn note_what_is_missing(&self) -> Result<(), Error> {
        let catalogue = self.catalogue()?;
        let mut flaws = Vec::new();
        for base in catalogue.chained_bases() {
            let is_whole = match self.inspect(base) {
                Ok(Inspection::Chunks(_)) => true,
                Ok(Inspection::Pieces { suspect, .. }) => suspect.is_empty(),
                Ok(Inspection::Flawed) | Err(Error::Unreadable(..)) => false,
                Err(error) => return Err(error),
            };
            flaws.extend((!is_whole).then_some(Flaw::Base(*base)));
        }
        let (first, mut last) = (catalogue.first_relied_on().unwrap_or(u64::MAX), catalogue.tip.number);
        while first <= last {
            let numbers = self.numbers(LOG, first..=last, End::Highest)?;
            let listed = numbers.iter().zip((0..=last).rev()).take_while(|(it, expected)| *it == expected).count();
            if listed == 0 {
                flaws.insert(0, Flaw::Log(last));
                break;
            }
            last -= listed as u64;
        }
        flaws.into_iter().try_for_each(|flaw| self.note_if_relied_on(Note::Damaged(flaw), &catalogue.tip).map(drop))
    }
}
