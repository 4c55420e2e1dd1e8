//! Where to look for a serial whose epoch is not known.
//!
//! Such a look-up may ask the filters of hundreds of runs. Finding each of them through its epoch table costs several cache
//! misses, so the runs for a range of slots are listed in one array, when a look-up first needs it.

use super::stacks::{Costs, PartRef, Stacks};
use crate::epochs::Stages;
use crate::rows::Place;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{EpochNumber, EpochTable, Key, Slots, Table};

/// A list covers at least 2^this slots.
const LIST_BITS_MIN: u32 = 4;

/// What a match in a run would mean.
#[derive(Clone, Copy, Debug)]
pub(super) enum Meaning {
    Tombstone,
    Record(EpochTable),
    /// A record that a lower key in another run would displace.
    Kin(EpochTable),
    /// That an epoch, no newer than this one, is worth searching.
    Lead(EpochNumber),
}

impl Meaning {
    /// Candidates are tried from the highest rank down, so that the newest epoch that holds the key answers.
    #[inline]
    pub fn rank(self) -> Option<(EpochNumber, bool)> {
        match self {
            Self::Tombstone => None,
            Self::Record(epoch_table) | Self::Kin(epoch_table) => Some((epoch_table.epoch, false)),
            Self::Lead(epoch) => Some((epoch, true)),
        }
    }

    /// Whether a match could take the place of the answer that the memtables gave.
    #[inline]
    pub fn could_override(self, recalled: &Answer) -> bool {
        match (self.rank(), recalled) {
            (None, recalled) => matches!(recalled, Answer::Absent),
            (Some((epoch, _)), Answer::Found(record)) => record.epoch < epoch,
            (Some(_), _) => true,
        }
    }
}

#[derive(Debug)]
pub(super) struct Serials {
    /// Tombstones come first, with the serials that are due to become tombstones.
    places: Vec<(Place, Arc<Stacks>, Meaning)>,
    /// Whether the locator stands in for the parts that it covers.
    uses_locator: bool,
    /// Each list covers 2^this slots, which is about as many as a run does.
    list_bits: u32,
    lists: Box<[OnceLock<Box<[Listed]>>]>,
}

#[derive(Debug)]
struct Listed {
    part: PartRef,
    slots: Slots,
    meaning: Meaning,
    has_whole_keys: bool,
}

impl Serials {
    /// It leaves the locator out if asking the epoch tables' own filters is cheaper.
    pub fn new(all: &BTreeMap<Place, Arc<Stacks>>, stages: &Stages) -> Self {
        let (mut places, mut live) = (Vec::new(), Vec::new());
        for (place, stacks) in all {
            match stages.destiny(*place) {
                Some(Place::EpochTable(it)) if it.table == Table::Serials => live.push((it, stacks)),
                Some(Place::Tombstones) => places.push((*place, stacks.clone(), Meaning::Tombstone)),
                _ => {}
            }
        }
        let located_cost: u64 = live.iter().map(|(_, stacks)| stacks.costs().located).sum();
        let newest_located = live.iter().rfind(|(_, stacks)| stacks.costs().located > 0).map(|(it, _)| it.epoch);
        let locator = all.get(&Place::Locator).filter(|it| it.costs().unlocated < located_cost).zip(newest_located);
        live.retain(|(_, stacks)| locator.is_none() || stacks.costs().unlocated > 0);
        places
            .extend(live.into_iter().map(|(it, stacks)| (Place::EpochTable(it), stacks.clone(), Meaning::Record(it))));
        places.extend(locator.map(|(stacks, newest)| (Place::Locator, stacks.clone(), Meaning::Lead(newest))));

        let Costs { parts, slots, .. } = places.iter().map(|(_, stacks, _)| stacks.costs()).sum();
        let list_bits = slots.checked_div(parts).map_or(u16::BITS, u64::ilog2).max(LIST_BITS_MIN);
        let lists = (0..1 << (u16::BITS - list_bits)).map(|_| OnceLock::new()).collect();
        Self { places, uses_locator: locator.is_some(), list_bits, lists }
    }

    /// The parts that may hold the key, its tombstone or a lead to it. Each comes with whether its filter goes by whole keys.
    ///
    /// That of an archived epoch table does. It may miss a tombstone that only another key has left.
    #[inline]
    pub fn parts(&self, key: &Key) -> impl Iterator<Item = (&PartRef, bool, Meaning)> {
        let slot = key.slot();
        let number = u32::from(slot) >> self.list_bits;
        let listed = self.lists[number as usize].get_or_init(|| self.list(number)).iter();
        listed
            .filter(move |it| (it.slots.first..=it.slots.last).contains(&slot))
            .map(|it| (&it.part, it.has_whole_keys, it.meaning))
    }

    fn list(&self, number: u32) -> Box<[Listed]> {
        let [first, last] = [number << self.list_bits, ((number + 1) << self.list_bits) - 1].map(|slot| slot as u16);
        let mut list = Vec::new();
        for &(place, ref stacks, meaning) in &self.places {
            let is_covered =
                |part: &PartRef| self.uses_locator && part.is_located && matches!(meaning, Meaning::Record(_));
            let parts = stacks.refs_over(Slots { first, last }).filter(|part| !is_covered(part));
            let has_whole_keys = place.epoch_table().is_some();
            list.extend(parts.map(|part| Listed { slots: part.slots, part, meaning, has_whole_keys }));
        }
        list.into()
    }
}
