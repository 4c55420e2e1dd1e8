//! Bases: all records of some slots, as one store had them.
//!
//! A base is an [`Index`](crate::Index) of pieces, most of which earlier bases uploaded. Its rows need no common position. Each table
//! was read at or after the end of one object of the log, so the base and the objects after that one hold every record of its slots,
//! some of them twice.

use crate::index::page_name;
use crate::log::{self, LogObject, Tip};
use crate::notes::Note;
use crate::{Archive, Error, Fetched, Flaw, numbered, seal};
use borsh::{BorshDeserialize, BorshSerialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tallow_protocol::{NodeId, SlotSet, Slots, Timestamp};

pub(crate) const BASES: &str = "bases";
/// The folder in which releases 0.5.0 and 0.6.0 wrote the chunks of their bases.
pub(crate) const CHUNKS: &str = "pieces";
/// The folder in which the writer of a base shows that it is at work.
pub(crate) const DRAFTS: &str = "drafts";

/// Names a base. Its manifest is sealed under all of this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Base {
    /// It has every record that the log had as of this object.
    pub object: u64,
    /// Log time as of that object.
    pub time: Timestamp,
    /// Its slots.
    pub slots: Slots,
    /// The store that wrote it.
    pub store: NodeId,
    /// Random, so that no two tries mix their pieces.
    pub nonce: u32,
    /// Which object had that number. After a bucket has gone back, the number comes to mean another entry, from which the
    /// base does not lead on. The bases of release 0.5.0 have none.
    pub anchor: Option<u64>,
}

impl fmt::Display for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { object, time, slots: Slots { first, last }, store: NodeId(store), nonce, anchor } = self;
        write!(f, "{object:012}-{time}-{first:05}-{last:05}-{store}-{nonce}")?;
        anchor.iter().try_for_each(|anchor| write!(f, "-{anchor}"))
    }
}

impl Base {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let (&[object, time, first, last, store, nonce], anchor) = (numbers.first_chunk()?, numbers.get(6).copied());
        let slots = Slots { first: first.try_into().ok()?, last: last.try_into().ok()? };
        let (store, nonce) = (NodeId(store.try_into().ok()?), nonce.try_into().ok()?);
        let base = Self { object, time, slots, store, nonce, anchor };
        (first <= last && base.to_string() == name).then_some(base)
    }

    /// Whether it was begun after the object that has its number and this header.
    pub(crate) fn follows(&self, header: Option<&[u8]>) -> bool {
        self.anchor.is_none() || self.anchor == header.and_then(log::anchor)
    }

    pub(crate) fn manifest(&self) -> String {
        format!("{BASES}/{self}")
    }

    pub(crate) fn chunks(&self) -> String {
        format!("{CHUNKS}/{self}")
    }

    pub(crate) fn chunk(&self, number: u64) -> String {
        numbered::name(&self.chunks(), number)
    }
}

/// What an archive holds, by its listings and its small objects.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalogue {
    /// The end of its log.
    pub tip: Tip,
    /// Those that are finished, and whose object the log still has, newest first.
    pub bases: Vec<Base>,
    /// The damage that anyone has found.
    pub flaws: Vec<Flaw>,
    /// What the bucket has failed to read, and the bases that have only one sound copy of some piece. They still count, but are
    /// due to be replaced.
    pub worn: Vec<Flaw>,
    /// Whether the present chain began with the bank, and nothing of it can have been pruned.
    pub has_genesis: bool,
}

impl Catalogue {
    /// The bases that the present chain leads on from, past no known flaw, newest first.
    pub fn chained_bases(&self) -> impl Iterator<Item = &Base> {
        let chained = self.tip.state.chain.map(|chain| chain.first.max(self.last_break())..=self.tip.number);
        self.unflawed_bases().filter(move |base| chained.as_ref().is_some_and(|it| it.contains(&base.object)))
    }

    pub(crate) fn unflawed_bases(&self) -> impl Iterator<Item = &Base> {
        self.bases.iter().filter(|base| !self.flaws.contains(&Flaw::Base(**base)))
    }

    /// The last object of the log that is known to be flawed, or zero.
    fn last_break(&self) -> u64 {
        self.last_of_log(&self.flaws)
    }

    fn last_of_log(&self, flaws: &[Flaw]) -> u64 {
        let numbers = flaws.iter().filter_map(|flaw| if let Flaw::Log(it) = flaw { Some(*it) } else { None });
        numbers.filter(|number| *number <= self.tip.number).max().unwrap_or(0)
    }

    /// Whether the present chain alone has every record.
    pub(crate) fn reaches_genesis(&self) -> bool {
        self.has_genesis && self.tip.state.chain.is_some_and(|chain| chain.first > self.last_break())
    }

    /// The slots of which it has every record up to its last entry.
    pub fn complete(&self) -> SlotSet {
        self.chained_bases().map(|base| base.slots).chain(self.reaches_genesis().then_some(Slots::ALL)).collect()
    }

    /// Those of them that need no new base: a restore would read no log from before this log time, and nothing that is worn.
    pub fn based_since(&self, time: Timestamp) -> SlotSet {
        let last_worn = self.last_of_log(&self.worn);
        let is_young = |chain: log::Chain| chain.began_at >= time && chain.first > last_worn;
        let is_young = self.reaches_genesis() && self.tip.state.chain.is_some_and(is_young);
        let is_fit = |base: &&Base| base.object >= last_worn && !self.worn.contains(&Flaw::Base(**base));
        let bases = self.chained_bases().filter(|base| base.time >= time).filter(is_fit);
        bases.map(|base| base.slots).chain(is_young.then_some(Slots::ALL)).collect()
    }
}

impl Archive {
    /// Lists it, and checks that the bank has written each manifest and note.
    pub fn catalogue(&self) -> Result<Catalogue, Error> {
        // In this order no base is ahead of the tip, unless the bucket has gone back.
        let (names, tip) = (self.bucket.list(&self.path(BASES))?, self.tip()?);
        let notes = self.authentic(names.iter().filter_map(|name| Note::parse(name)).collect(), Note::name)?;
        let bases = self.anchored(self.finished(newest_first(&names))?)?;
        let mut catalogue = Catalogue { tip, bases, ..Catalogue::default() };
        for note in notes {
            match note {
                Note::Damaged(flaw) => catalogue.flaws.push(flaw),
                Note::Worn(flaw) => catalogue.worn.push(flaw),
            }
        }
        self.with_genesis(catalogue)
    }

    /// Those of these listed bases that the bank has written. If the manifest is unreadable, the first page or chunk must show that.
    pub(crate) fn finished(&self, listed: Vec<Base>) -> Result<Vec<Base>, Error> {
        let mut bases = Vec::new();
        for (base, manifest) in listed.iter().zip(self.glance(&listed, Base::manifest)?) {
            let is_sound = |it: &Fetched<_>| matches!(it, Fetched::Sound(..));
            let is_authentic = match manifest {
                Fetched::Unreadable(_) => {
                    self.glance(&[page_name(base, 1), base.chunk(1)], String::clone)?.iter().any(is_sound)
                }
                manifest => is_sound(&manifest),
            };
            bases.extend(is_authentic.then_some(*base));
        }
        Ok(bases)
    }

    /// Those of these bases for which the log is known to have the very object that they were begun after.
    pub(crate) fn anchored(&self, mut bases: Vec<Base>) -> Result<Vec<Base>, Error> {
        let objects = BTreeSet::from_iter(bases.iter().map(|base| base.object));
        let names = Vec::from_iter(objects.iter().copied().map(log::name));
        let mut headers = BTreeMap::new();
        for (number, header) in objects.into_iter().zip(self.read_raw(&names, Some(seal::HEADER_BYTES))?) {
            match header.or_else(|_| self.header(number)) {
                Err(Error::Unreadable(..)) => headers.insert(number, None),
                header => headers.insert(number, header?),
            };
        }
        bases.retain(|base| base.follows(headers[&base.object].as_deref()));
        Ok(bases)
    }

    /// Fills in [`Catalogue::has_genesis`].
    pub(crate) fn with_genesis(&self, catalogue: Catalogue) -> Result<Catalogue, Error> {
        let has_genesis = match catalogue.tip.state.chain.filter(|chain| chain.is_from_genesis) {
            Some(chain) => !matches!(self.fetch_one::<LogObject>(&log::name(chain.first))?, Fetched::Damaged),
            None => false,
        };
        let catalogue = Catalogue { has_genesis, ..catalogue };
        // Once pruning may have reached that object, its name can be one that a resumed writer has taken again.
        let is_kept = |(_, log_from)| catalogue.tip.state.chain.is_some_and(|chain| log_from <= chain.first);
        Ok(Catalogue { has_genesis: has_genesis && catalogue.needed().is_none_or(is_kept), ..catalogue })
    }

    /// The bases that have a name in this folder, newest first. The names may be strays.
    pub(crate) fn bases_in(&self, folder: &str) -> Result<Vec<Base>, Error> {
        Ok(newest_first(&self.bucket.list(&self.path(folder))?))
    }

    /// The unfinished bases that no finished one has overtaken, each with its writer's count of heartbeats.
    pub fn drafts(&self, catalogue: &Catalogue) -> Result<Vec<(Base, u64)>, Error> {
        let is_overtaken = |draft: &Base| {
            catalogue.bases.iter().any(|base| base.object >= draft.object && base.slots.overlap(draft.slots).is_some())
        };
        self.heartbeats(self.bases_in(DRAFTS)?.into_iter().filter(|draft| !is_overtaken(draft)))
    }

    /// Those of these drafts whose last heartbeat is authentic, each with the number of that.
    pub(crate) fn heartbeats(&self, drafts: impl Iterator<Item = Base>) -> Result<Vec<(Base, u64)>, Error> {
        let last = |base| Ok((base, self.last_number(&format!("{DRAFTS}/{base}"), u64::MAX)?.unwrap_or(0)));
        let drafts = drafts.map(last).collect::<Result<_, Error>>()?;
        self.authentic(drafts, |(base, number)| numbered::name(&format!("{DRAFTS}/{base}"), *number))
    }

    /// Shows the other stores that a base is being worked on, which may go for hours without an upload. Heartbeats are numbered
    /// from one. The first must come before any piece, since pruning finds an abandoned base by it.
    pub fn write_heartbeat(&self, base: &Base, number: u64) -> Result<(), Error> {
        self.create(&numbered::name(&format!("{DRAFTS}/{base}"), number), &()).map(drop)
    }
}

fn newest_first(names: &[String]) -> Vec<Base> {
    let mut bases = Vec::from_iter(names.iter().filter_map(|it| Base::parse(it)));
    bases.sort_by_key(|base| Reverse((base.object, base.slots.first, base.store, base.nonce)));
    bases
}
