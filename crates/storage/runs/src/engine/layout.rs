//! The runs and filters of one instant. Look-ups, the planner and the manifest's writer share it, on any thread.
//!
//! A change copies only the list of the place that it is in. Whatever follows from the lists is worked out when first needed.

use super::shelves::Part;
use crate::epochs::Stages;
use crate::rows::Place;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tallow_protocol::{EpochNumber, Shelf, Table};

/// About how many filters can be asked for the price of reading one block.
const PROBES_PER_READ: u64 = 200;

#[derive(Clone, Debug, Default)]
pub(super) struct Layout {
    stages: Arc<Stages>,
    /// None is empty.
    places: BTreeMap<Place, Arc<Stacks>>,
    serials: OnceLock<Serials>,
}

/// Where to look for a serial whose epoch is not known.
#[derive(Clone, Debug, Default)]
pub(super) struct Serials {
    /// Tombstones, and the serials that are due to become tombstones.
    pub tombstones: Vec<Arc<Stacks>>,
    /// The shelves that have parts to be searched one by one.
    pub shelves: Vec<(Shelf, Arc<Stacks>)>,
    /// Present if the locator is to stand in for the parts that it covers: the newest epoch that has any.
    pub newest_located: Option<EpochNumber>,
}

impl Layout {
    #[inline]
    pub fn stages(&self) -> &Arc<Stages> {
        &self.stages
    }

    pub fn set_stages(&mut self, stages: Arc<Stages>) {
        (self.stages, self.serials) = (stages, OnceLock::new());
    }

    /// Changes the parts of one place.
    pub fn edit<R>(&mut self, place: Place, change: impl FnOnce(&mut Vec<Part>) -> R) -> R {
        self.serials.take();
        let shared = self.places.remove(&place).unwrap_or_default();
        let mut parts = Arc::try_unwrap(shared).map_or_else(|shared| shared.parts.clone(), |own| own.parts);
        let result = change(&mut parts);
        if !parts.is_empty() {
            self.places.insert(place, Arc::new(Stacks { parts, ..Stacks::default() }));
        }
        result
    }

    pub fn places(&self) -> impl Iterator<Item = (Place, &[Part])> + Clone {
        self.places.iter().map(|(place, stacks)| (*place, &stacks.parts[..]))
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> + Clone {
        self.places().flat_map(|(_, parts)| parts)
    }

    pub fn parts_in(&self, place: Place) -> &[Part] {
        self.places.get(&place).map_or(&[], |stacks| &stacks.parts)
    }

    /// The epochs that have serials and are not archived.
    pub fn epochs(&self) -> impl Iterator<Item = EpochNumber> {
        let serials = self.places.keys().filter_map(|place| place.shelf()).filter(|it| it.table == Table::Serials);
        serials.map(|shelf| shelf.epoch).filter(|epoch| !self.stages.is_archived(*epoch))
    }

    /// The parts of a place that are live in a slot. Those of an archived shelf count until they have been merged away.
    #[inline]
    pub fn at(&self, place: Place, slot: u16) -> impl Iterator<Item = &Part> {
        let stacks = self.places.get(&place);
        let (parts, stack) = stacks.map_or_else(Default::default, |stacks| (&stacks.parts[..], stacks.stack(slot)));
        stack.iter().map(move |index| &parts[*index as usize])
    }

    /// It leaves the locator out if the shelves' own filters are in memory and the locator's are not.
    pub fn serials(&self) -> &Serials {
        self.serials.get_or_init(|| {
            let (mut serials, mut located_cost) = (Serials::default(), 0);
            for (place, stacks) in &self.places {
                match self.stages.destiny(*place) {
                    Some(Place::Shelf(shelf)) if shelf.table == Table::Serials => {
                        located_cost += stacks.costs().located;
                        serials.newest_located =
                            (stacks.costs().located > 0).then_some(shelf.epoch).or(serials.newest_located);
                        serials.shelves.push((shelf, stacks.clone()));
                    }
                    Some(Place::Tombstones) => serials.tombstones.push(stacks.clone()),
                    _ => {}
                }
            }
            if self.places.get(&Place::Locator).is_some_and(|locator| locator.costs().unlocated < located_cost) {
                serials.shelves.retain(|(_, stacks)| stacks.costs().unlocated > 0);
            } else {
                serials.newest_located = None;
            }
            serials
        })
    }
}

/// The parts of one place. A large one has thousands, of which only a few are live in any one slot.
#[derive(Debug, Default)]
pub(super) struct Stacks {
    parts: Vec<Part>,
    by_slot: OnceLock<BySlot>,
    costs: OnceLock<Costs>,
}

/// What it takes to rule out a key of each slot, in probes of a filter: in the parts that the locator covers, and in the rest.
#[derive(Clone, Copy, Debug, Default)]
struct Costs {
    located: u64,
    unlocated: u64,
}

#[derive(Debug)]
struct BySlot {
    /// The slots at which the stack changes, from zero up.
    firsts: Vec<u16>,
    /// The indexes of the parts in each of those stacks, one stack after another, and where each begins and ends.
    members: Vec<u32>,
    bounds: Vec<usize>,
}

impl Stacks {
    /// The parts that are live in a slot.
    #[inline]
    pub fn at(&self, slot: u16) -> impl Iterator<Item = &Part> {
        self.stack(slot).iter().map(|index| &self.parts[*index as usize])
    }

    #[inline]
    fn stack(&self, slot: u16) -> &[u32] {
        let BySlot { firsts, members, bounds } = self.by_slot.get_or_init(|| BySlot::new(&self.parts));
        let next = firsts.partition_point(|first| *first <= slot);
        &members[bounds[next - 1]..bounds[next]]
    }

    fn costs(&self) -> Costs {
        *self.costs.get_or_init(|| {
            let mut costs = Costs::default();
            for part in &self.parts {
                let sum = if part.is_located { &mut costs.located } else { &mut costs.unlocated };
                *sum += u64::from(part.slots.count()) * if part.filter.is_some() { 1 } else { PROBES_PER_READ };
            }
            costs
        })
    }
}

impl BySlot {
    fn new(parts: &[Part]) -> Self {
        let mut starts: Vec<_> = parts.iter().map(|part| part.slots.first).zip(0u32..).collect();
        starts.sort();
        let ends = starts.iter().filter_map(|(_, index)| parts[*index as usize].slots.last.checked_add(1));
        let mut firsts: Vec<u16> = [0].into_iter().chain(starts.iter().map(|(slot, _)| *slot)).chain(ends).collect();
        firsts.sort();
        firsts.dedup();
        let (mut stack, mut ahead) = (Vec::new(), starts.into_iter().peekable());
        let (mut members, mut bounds) = (Vec::new(), vec![0]);
        for &slot in &firsts {
            stack.retain(|index: &u32| parts[*index as usize].slots.last >= slot);
            stack.extend(std::iter::from_fn(|| ahead.next_if(|(first, _)| *first == slot)).map(|(_, index)| index));
            members.extend_from_slice(&stack);
            bounds.push(members.len());
        }
        Self { firsts, members, bounds }
    }
}
