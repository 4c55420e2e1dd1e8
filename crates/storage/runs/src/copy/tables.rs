//! The tables that a repair needs.

use crate::epochs::Stages;
use crate::rows::Place;
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// Some tables of records, or by default all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Tables(pub(crate) Option<BTreeSet<Place>>);

impl Tables {
    /// Whether the rows that are filed in `place` may be of these tables. Archiving turns serials into tombstones, and another
    /// engine may have got further with that.
    pub(crate) fn include(&self, place: Place, stages: &Stages) -> bool {
        let is_same = |wanted: &Place| stages.destiny(*wanted).is_some_and(|it| Some(it) == stages.destiny(place));
        self.0.as_ref().is_none_or(|wanted| wanted.iter().any(is_same))
    }
}
