//! Pooling what is left of some slots, when no store holds them completely.
//!
//! What comes in is kept as withdrawn. So it is saved, and changes no answer unless it is reinstated.

use super::Engine;
use super::removal::Kind;
use super::shelves::Part;
use crate::copy::Sound;
use crate::format::Run;
use crate::memtable::Memtable;
use crate::rows::Place;
use crate::{Damage, Import, Snapshot};
use std::sync::Arc;
use tallow_protocol::{Shelf, SlotSet, Slots};

impl Engine {
    /// All that can still be read, with the withdrawn records of some slots. It leaves out the damage that is known, and
    /// the `unreadable`. Where the first of the `tied` shelves is damaged, it leaves out the second too.
    pub fn remains(&self, withdrawn: &SlotSet, unreadable: &[Damage], tied: [Shelf; 2]) -> Snapshot {
        let segments = self.memtables().flat_map(Memtable::segments).collect();
        Snapshot::new(self.current.stages.clone(), self.readable(withdrawn, unreadable, tied), segments)
    }

    /// Starts an import that leaves out what this engine's own [remains](Self::remains) hold.
    pub fn begin_backfilling(&mut self, slots: Slots, tied: [Shelf; 2]) -> Import {
        self.upkeep.is_stale = true;
        // Once what comes in lies beside them, nothing tells which withdrawn runs were tied to one that is missing.
        let missing: Vec<_> = self.shelves.withdrawn().iter().filter(|it| it.run.loss().is_some()).cloned().collect();
        for (lost, slots) in missing.iter().filter_map(|part| Some((part, part.slots.overlap(slots)?))) {
            let is_tied = |part: &Part| [lost.shelf(), part.shelf()] == tied.map(Some);
            self.shelves.cut_withdrawn_if(slots, |part| part.run.id() == lost.run.id() || is_tied(part));
        }
        let mut sound = Sound::default();
        self.readable(&slots.into(), &[], tied).iter().for_each(|(run, slots)| sound.add(run, *slots));
        Import::new(self.folder.clone(), self.config, slots, Vec::new(), self.importing.clone()).beside(sound)
    }

    /// Adds a complete import to the withdrawn records. It is saved with the next checkpoint.
    pub fn keep_withdrawn(&mut self, import: Import) {
        let since = self.last_checkpoint() + 1;
        for new in import.into_imported().runs {
            let slots = new.run.summary.slots;
            self.shelves.add_withdrawn(Part { slots, filter: None, run: Arc::new(new.run), since });
        }
    }

    /// Deletes the withdrawn records of some slots, with the next checkpoint.
    pub fn drop_withdrawn(&mut self, slots: Slots) {
        self.remove(slots, Kind::Replace);
    }

    fn readable(&self, withdrawn: &SlotSet, unreadable: &[Damage], [from, to]: [Shelf; 2]) -> Vec<(Arc<Run>, Slots)> {
        let live = self.shelves.parts().filter(|part| part.run.summary.place != Place::Locator);
        let kept = self.shelves.withdrawn().iter().map(|part| (part, withdrawn.intersection(&part.slots.into())));
        let parts: Vec<(&Part, SlotSet)> = live.map(|part| (part, part.slots.into())).chain(kept).collect();
        let damaged = |(part, slots): &(&Part, SlotSet)| {
            let all = self.known_damage().chain(unreadable).copied().chain(part.run.loss());
            slots.intersection(&all.filter(|it| it.run == part.run.id()).map(|it| it.slots).collect())
        };
        let untied = parts.iter().filter(|(part, _)| part.shelf() == Some(from));
        let untied = untied.fold(SlotSet::default(), |all, part| all.union(&damaged(part)));
        let mut readable = Vec::new();
        for each @ (part, slots) in &parts {
            let sound = slots.without(&damaged(each));
            let sound = if part.shelf() == Some(to) { sound.without(&untied) } else { sound };
            readable.extend(sound.stretches().iter().map(|slots| (part.run.clone(), *slots)));
        }
        readable
    }
}
