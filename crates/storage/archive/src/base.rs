//! Bases: all records of some slots, as one store had them.
//!
//! A base's pieces need no common position. Each was read at or after the end of one object of the log, so the base and the
//! objects after that one hold every record of its slots, some of them twice.

use crate::log::{self, Tip};
use crate::{Archive, Error, numbered};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::cmp::Reverse;
use std::fmt;
use tallow_protocol::{NodeId, SlotSet, Slots, Timestamp};

pub(crate) const BASES: &str = "bases";
pub(crate) const PIECES: &str = "pieces";

/// Names a base. A listing shows all of this, so nothing need be read to choose among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
}

impl fmt::Display for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { object, time, slots: Slots { first, last }, store: NodeId(store), nonce } = self;
        write!(f, "{object:012}-{time}-{first:05}-{last:05}-{store}-{nonce}")
    }
}

impl Base {
    fn parse(name: &str) -> Option<Self> {
        let numbers: Vec<u64> = name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [object, time, first, last, store, nonce] = numbers.try_into().ok()?;
        let slots = Slots { first: first.try_into().ok()?, last: last.try_into().ok()? };
        let base = Self { object, time, slots, store: NodeId(store.try_into().ok()?), nonce: nonce.try_into().ok()? };
        (first <= last && base.to_string() == name).then_some(base)
    }

    pub(crate) fn manifest(&self) -> String {
        format!("{BASES}/{self}")
    }

    pub(crate) fn folder(&self) -> String {
        format!("{PIECES}/{self}")
    }

    pub(crate) fn piece(&self, number: u64) -> String {
        numbered::name(&self.folder(), number)
    }
}

/// What an archive holds, by its listings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalogue {
    /// The end of its log.
    pub tip: Tip,
    /// Those that are finished, newest first.
    pub bases: Vec<Base>,
    /// Whether the present chain began with the bank, and nothing of it can have been pruned.
    pub has_genesis: bool,
}

impl Catalogue {
    /// The bases that the present chain leads on from, newest first.
    pub fn chained_bases(&self) -> impl Iterator<Item = &Base> {
        let chained = self.tip.state.chain.map(|chain| chain.first..=self.tip.number);
        self.bases.iter().filter(move |base| chained.as_ref().is_some_and(|it| it.contains(&base.object)))
    }

    /// The slots of which it has every record up to its last entry.
    pub fn complete(&self) -> SlotSet {
        self.based_since(0)
    }

    /// Those of them that a restore would read no log for from before this log time.
    pub fn based_since(&self, time: Timestamp) -> SlotSet {
        let is_young = self.has_genesis && self.tip.state.chain.is_some_and(|chain| chain.began_at >= time);
        let bases = self.chained_bases().filter(|base| base.time >= time).map(|base| base.slots);
        bases.chain(is_young.then_some(Slots::ALL)).collect()
    }
}

impl Archive {
    /// Lists it.
    pub fn catalogue(&self) -> Result<Catalogue, Error> {
        // In this order no base is ahead of the tip, unless the bucket has gone back.
        let (bases, tip) = (self.bases_in(BASES)?, self.tip()?);
        let first = tip.state.chain.filter(|chain| chain.is_from_genesis).map(|chain| log::name(chain.first));
        let has_genesis = first.map(|name| self.header(&name)).transpose()?.flatten().is_some();
        let catalogue = Catalogue { tip, bases, has_genesis };
        // Once pruning may have begun, that name can be one that a resumed writer has taken again.
        Ok(Catalogue { has_genesis: has_genesis && catalogue.needed().is_none(), ..catalogue })
    }

    pub(crate) fn bases_in(&self, folder: &str) -> Result<Vec<Base>, Error> {
        let mut bases = Vec::from_iter(self.bucket.list(&self.path(folder))?.iter().filter_map(|it| Base::parse(it)));
        bases.sort_by_key(|base| Reverse((base.object, base.slots.first, base.store, base.nonce)));
        Ok(bases)
    }

    /// The bases that have pieces and are not finished, each with the number of its last piece.
    pub fn drafts(&self, catalogue: &Catalogue) -> Result<Vec<(Base, u64)>, Error> {
        let drafts = self.bases_in(PIECES)?.into_iter().filter(|base| !catalogue.bases.contains(base));
        drafts.map(|base| Ok((base, self.last_number(&base.folder(), u64::MAX)?.unwrap_or(0)))).collect()
    }

    /// Saves a piece: one chunk, in the storage engine's encoding. Pieces are numbered from one.
    ///
    /// After an error, repeat it with the same chunk, since the first try may have been saved.
    pub fn write_piece(&self, base: &Base, number: u64, chunk: &Bytes) -> Result<(), Error> {
        self.create(&base.piece(number), chunk).map(drop)
    }

    /// Makes a base count. The log must have reached the entry at which its last piece was read.
    pub fn finish_base(&self, base: &Base, pieces: u64) -> Result<(), Error> {
        // A bucket that has gone back meanwhile, or a pruning, has left a hole.
        let mut found = 0;
        while found < pieces {
            let numbers = self.numbers(&base.folder(), found + 1..=pieces, numbered::End::Lowest)?;
            if numbers.last() != Some(&(found + numbers.len() as u64)) {
                return Err(Error::Damaged(base.folder()));
            }
            found += numbers.len() as u64;
        }
        self.create(&base.manifest(), &pieces).map(drop)
    }
}
