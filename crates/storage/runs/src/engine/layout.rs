//! The runs and filters of one instant, arranged for look-ups. Other threads share it, so it never changes.

use super::shelves::{Part, Shelves};
use crate::epochs::Stages;
use crate::rows::Place;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, Shelf, Table};

#[derive(Debug)]
pub(super) struct Layout {
    pub stages: Arc<Stages>,
    /// The shelves that are not archived.
    shelves: BTreeMap<Shelf, Stacks>,
    /// The serials on those shelves that the locator does not cover.
    pub unlocated: Stacks,
    pub locator: Stacks,
    /// The newest epoch with serials that it does cover.
    pub newest_located: Option<EpochNumber>,
    /// Tombstones, and the serials that are due to become tombstones.
    pub tombstones: Stacks,
}

impl Layout {
    pub fn new(shelves: &Shelves, stages: Arc<Stages>) -> Self {
        let (mut by_shelf, mut unlocated, mut tombstones) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut newest_located = None;
        for (place, parts) in shelves.places() {
            match stages.destiny(place) {
                Some(Place::Shelf(shelf)) => {
                    by_shelf.insert(shelf, Stacks::new(parts.to_vec()));
                    for part in parts.iter().filter(|_| shelf.table == Table::Serials) {
                        if shelves.is_located(part.run.id()) {
                            newest_located = Some(shelf.epoch);
                        } else {
                            unlocated.push(part.clone());
                        }
                    }
                }
                Some(Place::Tombstones) => tombstones.extend_from_slice(parts),
                Some(Place::Locator) | None => {}
            }
        }
        Self {
            stages,
            shelves: by_shelf,
            unlocated: Stacks::new(unlocated),
            locator: Stacks::new(shelves.parts_in(Place::Locator).to_vec()),
            newest_located,
            tombstones: Stacks::new(tombstones),
        }
    }

    /// The epochs that have serials and are not archived.
    pub fn epochs(&self) -> impl Iterator<Item = EpochNumber> {
        self.shelves.keys().filter(|shelf| shelf.table == Table::Serials).map(|shelf| shelf.epoch)
    }

    /// The parts of a shelf that are live in a slot.
    #[inline]
    pub fn on_shelf(&self, shelf: Shelf, slot: u16) -> impl Iterator<Item = &Part> {
        let stacks = self.shelves.get(&shelf);
        let (parts, stack) = stacks.map_or_else(Default::default, |stacks| (&stacks.parts[..], stacks.indexes(slot)));
        stack.iter().map(move |index| &parts[*index as usize])
    }
}

/// Some parts, indexed by slot. A large shelf has thousands, of which only a few are live in any one slot.
#[derive(Debug)]
pub(super) struct Stacks {
    parts: Vec<Part>,
    /// The slots at which the stack changes, from zero up.
    firsts: Vec<u16>,
    /// For each of those, the indexes of the parts in its stack.
    stacks: Vec<Box<[u32]>>,
}

impl Stacks {
    fn new(mut parts: Vec<Part>) -> Self {
        parts.sort_by_key(|part| part.slots.first);
        let edges = parts.iter().flat_map(|part| [Some(part.slots.first), part.slots.last.checked_add(1)]);
        let mut firsts: Vec<u16> = edges.flatten().chain([0]).collect();
        firsts.sort_unstable();
        firsts.dedup();
        let (mut stack, mut ahead) = (Vec::new(), (0..parts.len() as u32).peekable());
        let stack_at = |&slot: &u16| {
            stack.retain(|index: &u32| parts[*index as usize].slots.last >= slot);
            stack.extend(std::iter::from_fn(|| ahead.next_if(|index| parts[*index as usize].slots.first == slot)));
            stack.as_slice().into()
        };
        Self { stacks: firsts.iter().map(stack_at).collect(), firsts, parts }
    }

    /// The parts that are live in a slot.
    #[inline]
    pub fn at(&self, slot: u16) -> impl Iterator<Item = &Part> {
        self.indexes(slot).iter().map(|index| &self.parts[*index as usize])
    }

    #[inline]
    fn indexes(&self, slot: u16) -> &[u32] {
        &self.stacks[self.firsts.partition_point(|first| *first <= slot) - 1]
    }
}
