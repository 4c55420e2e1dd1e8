//! When the records of each run were written, so that a replica which was away is sent only the runs that it missed.
//!
//! A merge would blur that, so none joins runs that lie on different sides of a fence: a position at which some replica
//! stopped following the log, or took it up again.

use super::Engine;
use super::part::Part;
use super::planner::Planner;
use crate::Config;
use crate::rows::Place;
use std::collections::BTreeMap;
use tallow_protocol::{Position, Positions};

impl Engine {
    /// The last entry that may have written a record of a run whose ages are not known, as after an import.
    pub fn undated_through(&self) -> Position {
        self.epoch_tables
            .parts()
            .filter(|part| part.written.first == 0)
            .map(|part| part.written.last)
            .max()
            .unwrap_or(0)
    }

    /// Says that no record which it has or is given was written after this position. Until then any may have been.
    pub fn reach(&mut self, position: Position) {
        if std::mem::replace(&mut self.position, position) > position {
            self.epoch_tables.bound_ages(position);
        }
    }

    /// Names the positions across which no runs are to be merged.
    pub fn set_fences(&mut self, mut fences: Vec<Position>) {
        fences.sort_unstable();
        fences.dedup();
        self.upkeep.is_stale |= fences != self.fences;
        self.fences = fences;
    }

    /// When a record that comes without a position may have been written.
    pub(super) fn any_age(&self) -> Positions {
        Positions { first: 0, last: self.position }
    }
}

impl Planner {
    /// Sorts the parts of one place into the groups that may be merged, each with its sizes.
    ///
    /// Only the oldest group gets the full depth, since a look-up pays for the stacks of all.
    pub(super) fn between_fences<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> impl Iterator<Item = (Vec<&'a Part>, Config)> {
        let side = |position| self.fences.partition_point(|fence| *fence < position);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for part in parts {
            let is_copied = part.run.summary.place != Place::Locator;
            let sides = is_copied.then(|| (side(part.written.first), side(part.written.last)));
            groups.entry(sides).or_default().push(part);
        }
        let younger = Config { depth: self.config.depth.div_ceil(2), ..self.config };
        groups.into_values().zip(std::iter::once(self.config).chain(std::iter::repeat(younger)))
    }
}
