//! Which runs answer for which keys.
//!
//! A run's file never changes, but the slots for which it is live can shrink. Merging a stretch of a shelf,
//! giving up a range and cutting out a damaged block all only take slots away. A run with none left is deleted.

use super::layout::Layout;
use crate::epochs::Stages;
use crate::format::{Coverage, Filter, NewRun, Run, RunId};
use crate::rows::Place;
use crate::slots::Stretch;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tallow_protocol::{Position, Positions, Shelf, Slots};

/// A stretch of slots in which a run is live.
#[derive(Clone, Debug)]
pub(super) struct Part {
    pub slots: Slots,
    pub filter: Option<Arc<Filter>>,
    pub run: Arc<Run>,
    /// For a part imported since the start, the checkpoint that saves it. Otherwise zero.
    pub since: u64,
    /// These entries wrote all of its records.
    pub written: Positions,
}

impl Part {
    pub fn shelf(&self) -> Option<Shelf> {
        self.run.summary.place.shelf()
    }
}

/// A run that has not been handed over for deletion, live or not.
#[derive(Clone, Debug)]
pub(super) struct Owned {
    pub run: Arc<Run>,
    pub filter: Option<Arc<Filter>>,
}

#[derive(Debug, Default)]
pub(super) struct Shelves {
    /// No list is empty.
    places: BTreeMap<Place, Vec<Part>>,
    /// Parts that answer for nothing, and are kept in case no import ever replaces them.
    withdrawn: Vec<Part>,
    /// Holding every run here keeps a part from being the last holder, so removing one frees nothing large.
    owned: BTreeMap<RunId, Owned>,
    coverage: Coverage,
    /// Every change to the parts drops this, and the next look-up builds it again.
    layout: Option<Arc<Layout>>,
}

impl Shelves {
    pub fn new(coverage: Coverage) -> Self {
        Self { coverage, ..Self::default() }
    }

    #[inline]
    pub fn layout(&mut self, stages: &Arc<Stages>) -> &Arc<Layout> {
        let current = self.layout.take().filter(|layout| Arc::ptr_eq(&layout.stages, stages));
        let layout = current.unwrap_or_else(|| Arc::new(Layout::new(self, stages.clone())));
        self.layout.insert(layout)
    }

    pub fn add(&mut self, NewRun { run, filter, census }: NewRun, since: u64, written: Positions) {
        self.coverage.censuses.extend((!census.is_empty()).then_some((run.id(), census)));
        let slots = run.summary.slots;
        self.add_part(Part { slots, filter: filter.map(Arc::new), run: Arc::new(run), since, written });
    }

    pub fn add_part(&mut self, part: Part) {
        self.layout = None;
        self.owned.insert(part.run.id(), Owned { run: part.run.clone(), filter: part.filter.clone() });
        self.places.entry(part.run.summary.place).or_default().push(part);
    }

    pub fn run(&self, id: RunId) -> Option<&Owned> {
        self.owned.get(&id)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Owned> {
        self.owned.values()
    }

    pub fn places(&self) -> impl DoubleEndedIterator<Item = (Place, &[Part])> {
        self.places.iter().map(|(place, parts)| (*place, parts.as_slice()))
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> + Clone {
        self.places.values().flatten()
    }

    pub fn parts_in(&self, place: Place) -> &[Part] {
        self.places.get(&place).map_or(&[], Vec::as_slice)
    }

    pub fn parts_of(&self, id: RunId) -> impl Iterator<Item = &Part> {
        let parts = self.run(id).map_or(&[][..], |owned| self.parts_in(owned.run.summary.place));
        parts.iter().filter(move |part| part.run.id() == id)
    }

    /// A run, and all the slots in which it is live.
    pub fn extent_of(&self, id: RunId) -> Option<(Arc<Run>, Vec<Slots>)> {
        Some((self.run(id)?.run.clone(), self.parts_of(id).map(|part| part.slots).collect()))
    }

    /// Takes `slots` away from the parts that `select` picks.
    pub fn cut(&mut self, slots: Slots, select: impl Fn(&Part) -> bool) {
        self.layout = None;
        self.places.retain(|_, parts| {
            cut_out(parts, slots, &select);
            !parts.is_empty()
        });
    }

    pub fn cut_run(&mut self, slots: Slots, id: RunId) {
        self.cut(slots, |part| part.run.id() == id);
    }

    pub fn withdrawn(&self) -> &[Part] {
        &self.withdrawn
    }

    pub fn add_withdrawn(&mut self, part: Part) {
        self.owned.entry(part.run.id()).or_insert_with(|| Owned { run: part.run.clone(), filter: None });
        self.withdrawn.push(Part { filter: None, ..part });
    }

    /// Takes `slots` away from every part, and keeps all but the locator's as withdrawn.
    pub fn withdraw(&mut self, slots: Slots) {
        self.layout = None;
        let cut: Vec<_> = self.places.values_mut().flat_map(|parts| cut_out(parts, slots, |_| true)).collect();
        self.places.retain(|_, parts| !parts.is_empty());
        cut.into_iter().filter(|part| part.run.summary.place != Place::Locator).for_each(|it| self.add_withdrawn(it));
    }

    pub fn cut_withdrawn(&mut self, slots: Slots) {
        cut_out(&mut self.withdrawn, slots, |_| true);
    }

    /// Returns the filter that this replaces, for someone else to free.
    pub fn set_filter(&mut self, id: RunId, filter: Option<Arc<Filter>>) -> Option<Arc<Filter>> {
        self.layout = None;
        let Some(owned) = self.owned.get_mut(&id) else { return filter };
        let parts = self.places.get_mut(&owned.run.summary.place).into_iter().flatten();
        parts.filter(|part| part.run.id() == id).for_each(|part| part.filter.clone_from(&filter));
        std::mem::replace(&mut owned.filter, filter)
    }

    /// Takes note that no record was written after this position.
    pub fn bound_ages(&mut self, position: Position) {
        for Part { written, .. } in self.places.values_mut().flatten() {
            *written = Positions { first: written.first.min(position), last: written.last.min(position) };
        }
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    pub fn is_located(&self, id: RunId) -> bool {
        self.coverage.located.contains(&id)
    }

    pub fn set_located(&mut self, id: RunId, is_located: bool) {
        self.layout = None;
        _ = if is_located { self.coverage.located.insert(id) } else { self.coverage.located.remove(&id) };
    }

    /// Gives up the runs that are neither live nor withdrawn anywhere.
    pub fn take_dead(&mut self) -> Vec<Owned> {
        let live: BTreeSet<_> = self.parts().map(|part| part.run.id()).collect();
        self.coverage.located.retain(|id| live.contains(id));
        self.coverage.censuses.retain(|id, _| live.contains(id));
        let withdrawn: BTreeSet<_> = self.withdrawn.iter().map(|part| part.run.id()).collect();
        let dead = self.owned.extract_if(.., |id, _| !live.contains(id) && !withdrawn.contains(id));
        dead.map(|(_, owned)| owned).collect()
    }

    /// Takes the filters of the runs that are live nowhere, for someone else to free.
    pub fn take_idle_filters(&mut self) -> Vec<Arc<Filter>> {
        let live: BTreeSet<_> = self.parts().map(|part| part.run.id()).collect();
        self.owned.iter_mut().filter(|(id, _)| !live.contains(id)).filter_map(|(_, it)| it.filter.take()).collect()
    }
}

/// Takes `slots` away from the parts that `select` picks, and returns what it took.
fn cut_out(parts: &mut Vec<Part>, slots: Slots, select: impl Fn(&Part) -> bool) -> Vec<Part> {
    let cut: Vec<_> = parts.extract_if(.., |part| part.slots.overlap(slots).is_some() && select(part)).collect();
    parts.extend(cut.iter().flat_map(|part| part.slots.minus(slots).map(|slots| Part { slots, ..part.clone() })));
    cut.into_iter().filter_map(|part| Some(Part { slots: part.slots.overlap(slots)?, ..part })).collect()
}
