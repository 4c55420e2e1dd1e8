//! The parts of one place. A large one has thousands, of which only a few are live in any one slot.
//!
//! They are kept in bands, so that a change copies and sorts a short list however many files there are. The slots are cut
//! into 256 equal stretches. Each has a band for the runs that lie within it, and one more band has all wider runs.
//! Whatever follows from a list is worked out when first needed.

use super::part::Part;
use crate::copy::{Extent, Extents};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tallow_protocol::Slots;

/// About how many filters can be asked for the price of reading one block, counting the reads that they cause by mistake.
const PROBES_PER_READ: u64 = 500;

/// The stretch that a band's runs lie within, or `None` for the wide ones.
pub(super) type BandId = Option<u8>;

/// The band of a run that was written for these slots.
pub(super) fn band_of(slots: Slots) -> BandId {
    Some(stretch_of(slots.first)).filter(|first| *first == stretch_of(slots.last))
}

#[inline]
fn stretch_of(slot: u16) -> u8 {
    slot.to_be_bytes()[0]
}

#[derive(Debug, Default)]
pub(super) struct Stacks {
    wide: Arc<Band>,
    /// None is empty.
    narrow: BTreeMap<u8, Arc<Band>>,
    costs: OnceLock<Costs>,
    extents: OnceLock<Extents>,
}

#[derive(Debug, Default)]
struct Band {
    parts: Vec<Part>,
    by_slot: OnceLock<BySlot>,
    costs: OnceLock<Costs>,
    extents: OnceLock<Arc<[Extent]>>,
}

/// What it takes to rule out a key of each slot, in probes of a filter: in the parts that the locator covers, and in the rest.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Costs {
    pub located: u64,
    pub unlocated: u64,
    /// How many parts there are, and the sum of their widths.
    pub parts: u64,
    pub slots: u64,
}

impl std::iter::Sum for Costs {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            located: sum.located + it.located,
            unlocated: sum.unlocated + it.unlocated,
            parts: sum.parts + it.parts,
            slots: sum.slots + it.slots,
        })
    }
}

/// A part, held by way of its band. Making or dropping one touches neither the run nor its filter.
#[derive(Debug)]
pub(super) struct PartRef {
    band: Arc<Band>,
    index: usize,
}

impl std::ops::Deref for PartRef {
    type Target = Part;

    #[inline]
    fn deref(&self) -> &Part {
        &self.band.parts[self.index]
    }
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
    /// Changes the parts of one band, and copies whatever else shares them.
    pub fn edit<R>(self: &mut Arc<Self>, id: BandId, change: impl FnOnce(&mut Vec<Part>) -> R) -> R {
        let (mut wide, mut narrow) = Arc::try_unwrap(std::mem::take(self))
            .map_or_else(|shared| (shared.wide.clone(), shared.narrow.clone()), |own| (own.wide, own.narrow));
        let band = id.map_or(&mut wide, |stretch| narrow.entry(stretch).or_default());
        let mut parts =
            Arc::try_unwrap(std::mem::take(band)).map_or_else(|shared| shared.parts.clone(), |own| own.parts);
        let result = change(&mut parts);
        *band = Arc::new(Band { parts, ..Band::default() });
        if let Some(stretch) = id.filter(|_| band.parts.is_empty()) {
            narrow.remove(&stretch);
        }
        *self = Arc::new(Self { wide, narrow, costs: OnceLock::new(), extents: OnceLock::new() });
        result
    }

    fn bands(&self) -> impl Iterator<Item = &Arc<Band>> + Clone {
        [&self.wide].into_iter().chain(self.narrow.values())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Part> + Clone {
        self.bands().flat_map(|band| &band.parts)
    }

    pub fn band(&self, id: BandId) -> &[Part] {
        id.map_or(Some(&self.wide), |stretch| self.narrow.get(&stretch)).map_or(&[], |band| &band.parts)
    }

    fn bands_over(&self, slots: Slots) -> impl Iterator<Item = &Arc<Band>> {
        let narrow =
            self.narrow.range(stretch_of(slots.first)..).take_while(move |(it, _)| **it <= stretch_of(slots.last));
        [&self.wide].into_iter().chain(narrow.map(|(_, band)| band))
    }

    /// The parts that are live in any of these slots.
    pub fn over(&self, slots: Slots) -> impl Iterator<Item = &Part> {
        self.bands_over(slots).flat_map(|band| &band.parts).filter(move |part| part.slots.overlap(slots).is_some())
    }

    /// The same parts, for a list that outlives the borrow.
    pub fn refs_over(&self, slots: Slots) -> impl Iterator<Item = PartRef> {
        self.bands_over(slots).flat_map(move |band| {
            let indexes = (0..band.parts.len()).filter(move |index| band.parts[*index].slots.overlap(slots).is_some());
            indexes.map(|index| PartRef { band: band.clone(), index })
        })
    }

    /// Shows `each` the parts that are live in a slot.
    #[inline]
    pub fn at<'a>(&'a self, slot: u16, mut each: impl FnMut(&'a Part)) {
        self.wide.at(slot).for_each(&mut each);
        if let Some(band) = self.narrow.get(&stretch_of(slot)) {
            band.at(slot).for_each(each);
        }
    }

    pub fn costs(&self) -> Costs {
        *self.costs.get_or_init(|| self.bands().map(|band| band.costs()).sum())
    }

    /// What a snapshot keeps of the parts. It has no filters, which must be freed while a long recount goes on.
    pub fn extents(&self) -> &Extents {
        let of_band =
            |band: &Arc<Band>| band.extents.get_or_init(|| band.parts.iter().map(Part::extent).collect()).clone();
        self.extents.get_or_init(|| self.bands().map(of_band).collect())
    }
}

impl Band {
    #[inline]
    fn at(&self, slot: u16) -> impl Iterator<Item = &Part> {
        let BySlot { firsts, members, bounds } = self.by_slot.get_or_init(|| BySlot::new(&self.parts));
        let next = firsts.partition_point(|first| *first <= slot);
        members[bounds[next - 1]..bounds[next]].iter().map(|index| &self.parts[*index as usize])
    }

    fn costs(&self) -> Costs {
        *self.costs.get_or_init(|| {
            let mut costs = Costs::default();
            for part in &self.parts {
                let sum = if part.is_located { &mut costs.located } else { &mut costs.unlocated };
                *sum += u64::from(part.slots.count()) * if part.filter.is_some() { 1 } else { PROBES_PER_READ };
                (costs.parts, costs.slots) = (costs.parts + 1, costs.slots + u64::from(part.slots.count()));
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
