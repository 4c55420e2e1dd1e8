//! The runs and filters of one instant. Look-ups, the planner and the manifest's writer share it, on any thread.
//!
//! A change copies only the list of places, and the [band](super::stacks) that it is in.

use super::part::Part;
use super::serials::Serials;
use super::stacks::{BandId, Stacks};
use crate::epochs::Stages;
use crate::rows::Place;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tallow_protocol::{EpochNumber, Table};

#[derive(Clone, Debug, Default)]
pub(super) struct Layout {
    stages: Arc<Stages>,
    /// None is empty.
    places: BTreeMap<Place, Arc<Stacks>>,
    serials: OnceLock<Arc<Serials>>,
}

impl Layout {
    #[inline]
    pub fn stages(&self) -> &Arc<Stages> {
        &self.stages
    }

    pub fn set_stages(&mut self, stages: Arc<Stages>) {
        (self.stages, self.serials) = (stages, OnceLock::new());
    }

    /// Changes the parts of one band of a place.
    pub fn edit<R>(&mut self, place: Place, band: BandId, change: impl FnOnce(&mut Vec<Part>) -> R) -> R {
        self.serials.take();
        let stacks = self.places.entry(place).or_default();
        let result = stacks.edit(band, change);
        if stacks.iter().next().is_none() {
            self.places.remove(&place);
        }
        result
    }

    pub fn places(&self) -> impl Iterator<Item = (Place, &Stacks)> + Clone {
        self.places.iter().map(|(place, stacks)| (*place, &**stacks))
    }

    #[inline]
    pub fn stacks(&self, place: Place) -> Option<&Stacks> {
        self.places.get(&place).map(Arc::as_ref)
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> + Clone {
        self.places().flat_map(|(_, stacks)| stacks.iter())
    }

    pub fn parts_in(&self, place: Place) -> impl Iterator<Item = &Part> + Clone {
        self.stacks(place).into_iter().flat_map(Stacks::iter)
    }

    /// The epochs that have serials and are not archived.
    pub fn epochs(&self) -> impl Iterator<Item = EpochNumber> {
        let serials =
            self.places.keys().filter_map(|place| place.epoch_table()).filter(|it| it.table == Table::Serials);
        serials.map(|epoch_table| epoch_table.epoch).filter(|epoch| !self.stages.is_archived(*epoch))
    }

    /// Shows `each` the parts of a place that are live in a slot. Those of an archived epoch table count until they are merged away.
    #[inline]
    pub fn at<'a>(&'a self, place: Place, slot: u16, each: impl FnMut(&'a Part)) {
        if let Some(stacks) = self.stacks(place) {
            stacks.at(slot, each);
        }
    }

    #[inline]
    pub fn serials(&self) -> &Serials {
        self.serials.get_or_init(|| Serials::new(&self.places, &self.stages).into())
    }
}
