//! Which runs answer for which keys.
//!
//! A run's file never changes, but the slots for which it is live can shrink. Merging a stretch of an epoch table,
//! giving up a range and cutting out a damaged block all only take slots away. A run with none left is deleted.

use super::layout::Layout;
use super::part::Part;
use super::stacks::{BandId, Stacks, band_of};
use super::usage::Usage;
use crate::epochs::Stages;
use crate::format::{Filter, NewRun, Run, RunId};
use crate::rows::Place;
use crate::slots::Stretch;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tallow_protocol::{Position, Positions, Slots};

/// A run that has not been handed over for deletion, live or not.
#[derive(Clone, Debug)]
pub(super) struct Owned {
    pub run: Arc<Run>,
    pub filter: Option<Arc<Filter>>,
}

#[derive(Debug, Default)]
pub(super) struct EpochTables {
    layout: Arc<Layout>,
    /// Parts that answer for nothing, and are kept in case no import ever replaces them.
    withdrawn: Arc<Vec<Part>>,
    /// Holding every run here keeps a part from being the last holder, so removing one frees nothing large.
    owned: BTreeMap<RunId, Owned>,
    /// What those add up to.
    usage: Usage,
    /// The runs that have lost slots since the dead were last taken.
    shrunk: BTreeSet<RunId>,
}

impl EpochTables {
    #[inline]
    pub fn layout(&mut self, stages: &Arc<Stages>) -> &Arc<Layout> {
        if !Arc::ptr_eq(self.layout.stages(), stages) {
            Arc::make_mut(&mut self.layout).set_stages(stages.clone());
        }
        &self.layout
    }

    fn edit<R>(&mut self, (place, band): (Place, BandId), change: impl FnOnce(&mut Vec<Part>) -> R) -> R {
        Arc::make_mut(&mut self.layout).edit(place, band, change)
    }

    fn edit_run(&mut self, id: RunId, change: impl FnMut(&mut Part)) {
        let Some(run) = self.run(id).map(|owned| owned.run.clone()) else { return };
        self.edit(home(&run), |parts| parts.iter_mut().filter(|part| part.is_of(&run)).for_each(change));
    }

    pub fn add(&mut self, NewRun { run, filter }: NewRun, since: u64, written: Positions) {
        self.add_part(Part { filter: filter.map(Arc::new), ..Part::whole(Arc::new(run), since, written) });
    }

    pub fn add_part(&mut self, part: Part) {
        self.own(&part.run, part.filter.clone());
        self.edit(home(&part.run), |parts| parts.push(part));
    }

    /// Returns the filter that the run had.
    fn own(&mut self, run: &Arc<Run>, filter: Option<Arc<Filter>>) -> Option<Arc<Filter>> {
        let (old, new) = (self.disown(run.id()), Owned { run: run.clone(), filter });
        self.usage.count(&new, u64::strict_add);
        self.owned.insert(run.id(), new);
        old?.filter
    }

    fn disown(&mut self, id: RunId) -> Option<Owned> {
        self.owned.remove(&id).inspect(|owned| self.usage.count(owned, u64::strict_sub))
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }

    pub fn run(&self, id: RunId) -> Option<&Owned> {
        self.owned.get(&id)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Owned> {
        self.owned.values()
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> + Clone {
        self.layout.parts()
    }

    pub fn places(&self) -> impl Iterator<Item = (Place, &Stacks)> {
        self.layout.places()
    }

    pub fn parts_in(&self, place: Place) -> impl Iterator<Item = &Part> {
        self.layout.parts_in(place)
    }

    /// The parts of a place that are live in any of these slots.
    pub fn parts_over(&self, place: Place, slots: Slots) -> impl Iterator<Item = &Part> {
        self.layout.stacks(place).into_iter().flat_map(move |stacks| stacks.over(slots))
    }

    pub fn parts_of(&self, id: RunId) -> impl Iterator<Item = &Part> {
        self.run(id).into_iter().flat_map(|Owned { run, .. }| {
            let (place, band) = home(run);
            self.layout.stacks(place).map_or(&[][..], |stacks| stacks.band(band)).iter().filter(|part| part.is_of(run))
        })
    }

    /// The live stretches that end after some prefix of a run, in order of run and slot, and in runs below `end`.
    pub fn stretches_after(&self, done: Option<(RunId, u64)>, end: RunId) -> impl Iterator<Item = (&Owned, Slots)> {
        let runs = self.owned.range(done.unwrap_or_default().0..).take_while(move |(id, _)| **id < end);
        runs.flat_map(move |(&id, owned)| {
            let live = self.parts_of(id).map(|part| part.slots);
            let mut due: Vec<_> = live.filter(|slots| Some((id, slots.prefixes().1)) > done).collect();
            due.sort_by_key(|slots| slots.first);
            due.into_iter().map(move |slots| (owned, slots))
        })
    }

    /// A run, and all the slots in which it is live.
    pub fn extent_of(&self, id: RunId) -> Option<(Arc<Run>, Vec<Slots>)> {
        Some((self.run(id)?.run.clone(), self.parts_of(id).map(|part| part.slots).collect()))
    }

    /// Takes `slots` away from the parts that `select` picks in the places that are `wanted`, and returns what it took.
    pub fn cut(&mut self, slots: Slots, wanted: impl Fn(Place) -> bool, select: impl Fn(&Part) -> bool) -> Vec<Part> {
        let places: Vec<_> = self.layout.places().map(|(place, _)| place).filter(|place| wanted(*place)).collect();
        places.into_iter().flat_map(|place| self.cut_in(place, slots, &select)).collect()
    }

    pub fn cut_run(&mut self, slots: Slots, id: RunId) {
        let Some(run) = self.run(id).map(|owned| owned.run.clone()) else { return };
        self.cut_in(run.summary.place, slots, |part| part.is_of(&run));
    }

    fn cut_in(&mut self, place: Place, slots: Slots, select: impl Fn(&Part) -> bool) -> Vec<Part> {
        let homes =
            BTreeSet::from_iter(self.parts_over(place, slots).filter(|part| select(part)).map(|it| home(&it.run)));
        let cut =
            Vec::from_iter(homes.into_iter().flat_map(|home| self.edit(home, |parts| cut_out(parts, slots, &select))));
        self.shrunk.extend(cut.iter().map(|part| part.run.id()));
        cut
    }

    pub fn withdrawn(&self) -> &Arc<Vec<Part>> {
        &self.withdrawn
    }

    pub fn add_withdrawn(&mut self, part: Part) {
        if self.run(part.run.id()).is_none() {
            self.own(&part.run, None);
        }
        Arc::make_mut(&mut self.withdrawn).push(Part { filter: None, ..part });
    }

    /// Takes `slots` away from every part, and keeps all but the locator's as withdrawn.
    pub fn withdraw(&mut self, slots: Slots) {
        let cut = self.cut(slots, |_| true, |_| true);
        cut.into_iter().filter(|part| part.run.summary.place != Place::Locator).for_each(|it| self.add_withdrawn(it));
    }

    pub fn cut_withdrawn(&mut self, slots: Slots) {
        if self.withdrawn.iter().any(|part| part.slots.overlap(slots).is_some()) {
            let cut = cut_out(Arc::make_mut(&mut self.withdrawn), slots, |_| true);
            self.shrunk.extend(cut.iter().map(|part| part.run.id()));
        }
    }

    /// Returns the filter that this replaces, for someone else to free.
    pub fn set_filter(&mut self, id: RunId, filter: Option<Arc<Filter>>) -> Option<Arc<Filter>> {
        let Some(run) = self.parts_of(id).next().map(|part| part.run.clone()) else { return filter };
        self.edit_run(id, |part| part.filter.clone_from(&filter));
        self.own(&run, filter)
    }

    /// Puts a run that has been opened anew in the place of its old self.
    pub fn replace_run(&mut self, run: Arc<Run>) {
        let Some(Owned { run: old, filter }) = self.run(run.id()).cloned() else { return };
        self.edit_run(run.id(), |part| part.run = run.clone());
        let withdrawn = Arc::make_mut(&mut self.withdrawn).iter_mut().filter(|part| part.is_of(&old));
        withdrawn.for_each(|part| part.run = run.clone());
        self.own(&run, filter);
    }

    /// Takes note that no record was written after this position.
    pub fn bound_ages(&mut self, position: Position) {
        let bound = |Part { written, .. }: &mut Part| {
            *written = Positions { first: written.first.min(position), last: written.last.min(position) };
        };
        let homes = BTreeSet::from_iter(self.parts().map(|part| home(&part.run)));
        homes.into_iter().for_each(|home| self.edit(home, |parts| parts.iter_mut().for_each(bound)));
    }

    pub fn is_located(&self, id: RunId) -> bool {
        self.parts_of(id).next().is_some_and(|part| part.is_located)
    }

    pub fn set_located(&mut self, id: RunId, is_located: bool) {
        self.edit_run(id, |part| part.is_located = is_located);
    }

    /// Gives up the runs that are neither live nor withdrawn anywhere, and the filters of all that are not live.
    pub fn take_dead(&mut self) -> (Vec<Owned>, Vec<Arc<Filter>>) {
        let shrunk = std::mem::take(&mut self.shrunk).into_iter().filter(|id| self.parts_of(*id).next().is_none());
        let idle = Vec::from_iter(shrunk.filter_map(|id| self.run(id)).map(|owned| owned.run.clone()));
        let filters = idle.iter().filter_map(|run| self.own(run, None)).collect();
        let mut dead: BTreeSet<_> = idle.iter().map(Arc::as_ptr).collect();
        self.withdrawn.iter().for_each(|part| _ = dead.remove(&Arc::as_ptr(&part.run)));
        let dead = idle.iter().filter(|run| dead.contains(&Arc::as_ptr(run)));
        (dead.filter_map(|run| self.disown(run.id())).collect(), filters)
    }
}

/// Where all parts of a run are listed.
fn home(run: &Run) -> (Place, BandId) {
    (run.summary.place, band_of(run.summary.slots))
}

/// Takes `slots` away from the parts that `select` picks, and returns what it took.
fn cut_out(parts: &mut Vec<Part>, slots: Slots, select: impl Fn(&Part) -> bool) -> Vec<Part> {
    let cut: Vec<_> = parts.extract_if(.., |part| select(part) && part.slots.overlap(slots).is_some()).collect();
    parts.extend(cut.iter().flat_map(|part| part.slots.minus(slots).map(|slots| Part { slots, ..part.clone() })));
    cut.into_iter().filter_map(|part| Some(Part { slots: part.slots.overlap(slots)?, ..part })).collect()
}
