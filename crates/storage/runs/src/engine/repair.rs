//! Damage, and the imports that bring in slots from a peer.
//!
//! Damage is not saved. A damaged block stays where it is, and is [read again](super::recheck), until the
//! checkpoint that also saves its replacement.

use super::Engine;
use super::part::Part;
use super::removal::Kind;
use crate::copy::{Imported, Sound};
use crate::format::RunId;
use crate::rows::Place;
use crate::slots::Stretch;
use crate::{Damage, Import, Tables};
use std::sync::Arc;
use tallow_protocol::{EpochState, EpochTable, Positions, SlotSet, Slots};

impl Engine {
    /// The slots in which damage has been found, and for which no import has been adopted since.
    pub fn damaged(&self) -> Vec<Slots> {
        self.damage.iter().flat_map(|damage| self.live_slots(*damage)).collect::<SlotSet>().stretches().to_vec()
    }

    /// The tables in which these slots are [damaged](Self::damaged), and the entries that wrote the records in doubt.
    pub fn damaged_records(&self, slots: Slots) -> Option<(Tables, Positions)> {
        let parts = || self.damage.iter().flat_map(move |damage| self.parts_hit(*damage, slots));
        let written = parts().map(|part| part.written).reduce(Positions::join)?;
        Some((Tables(Some(parts().map(|part| part.run.summary.place).collect())), written))
    }

    /// Whether no known damage touches what these entries wrote in these tables and slots.
    pub fn is_sound_in(&self, slots: Slots, tables: &Tables, written: Positions) -> bool {
        let mut parts = self.known_damage().flat_map(|damage| self.parts_hit(*damage, slots));
        !parts.any(|part| part.written.meets(written) && tables.include(part.run.summary.place, &self.current.stages))
    }

    fn parts_hit(&self, damage: Damage, within: Slots) -> impl Iterator<Item = &Part> {
        let slots = damage.slots.overlap(within);
        self.epoch_tables
            .parts_of(damage.run)
            .filter(move |part| slots.is_some_and(|it| it.overlap(part.slots).is_some()))
    }

    /// All damage that is known, in use or withdrawn, and that no import has replaced.
    pub fn damage(&self) -> impl Iterator<Item = &Damage> {
        self.damage.iter().chain(&self.withdrawn_damage)
    }

    /// The slots in which withdrawn runs are known to be damaged or missing.
    pub fn damaged_withdrawn(&self) -> SlotSet {
        let lost = self.epoch_tables.withdrawn().iter().filter_map(|part| part.run.loss()?.slots.overlap(part.slots));
        self.withdrawn_damage.iter().map(|damage| damage.slots).chain(lost).collect()
    }

    /// Whether any damage is known, in use or withdrawn, that no import has replaced.
    pub fn has_damage(&self) -> bool {
        !self.damage.is_empty() || !self.withdrawn_damage.is_empty()
    }

    /// Counts the runs of one epoch table as damaged wherever another's are within these slots.
    pub(super) fn spread_damage(&mut self, from: EpochTable, to: EpochTable, within: Slots) {
        let is_from =
            |damage: &&Damage| self.epoch_tables.parts_of(damage.run).any(|part| part.epoch_table() == Some(from));
        let damaged = self.damage.iter().filter(is_from).filter_map(|damage| damage.slots.overlap(within));
        let runs = || self.epoch_tables.parts_in(Place::EpochTable(to)).map(|part| part.run.id());
        let spread: Vec<_> = damaged.flat_map(|slots| runs().map(move |run| Damage { run, slots })).collect();
        spread.into_iter().for_each(|damage| self.report_damage(damage));
    }

    /// Takes note of damage that a [`Snapshot`](crate::Snapshot) met. Look-ups and tasks report their own.
    pub fn report_damage(&mut self, damage: Damage) {
        if self.epoch_tables.run(damage.run).is_some_and(|owned| owned.run.summary.place == Place::Locator) {
            return self.drop_damaged_locator(damage.run);
        }
        if self.is_withdrawn(damage) && !self.withdrawn_damage.contains(&damage) {
            self.withdrawn_damage.push(damage);
        }
        let known = self.known_damage().filter(|known| known.run == damage.run).map(|known| known.slots).collect();
        for &slots in self.live_slots(damage).collect::<SlotSet>().without(&known).stretches() {
            self.damage.push(Damage { slots, ..damage });
            self.counters.damage += 1;
            self.upkeep.is_stale = true;
        }
    }

    /// Has the next stretch of the files checked, so that damage is found while peers can still repair it.
    pub fn scrub(&mut self) {
        self.upkeep.is_scrub_due = true;
    }

    /// Starts a copy of `slots`, which also repairs the damage known in them so far.
    ///
    /// Every chunk must come from a store that holds all that this one lacks by now. A repair relies on the sound
    /// records that are here, so it must be dropped if any of its slots are given up or removed meanwhile.
    pub fn begin_import(&mut self, slots: Slots) -> Import {
        self.upkeep.is_stale = true;
        let repairs = self.damage_in(slots);
        let sound = if repairs.is_empty() { Sound::default() } else { self.sound_in(slots) };
        Import::new(self.folder.clone(), self.config, slots, repairs, self.importing.clone()).beside(sound)
    }

    pub(super) fn damage_in(&self, slots: Slots) -> Vec<Damage> {
        self.damage.iter().filter_map(|it| Some(Damage { slots: it.slots.overlap(slots)?, ..*it })).collect()
    }

    fn sound_in(&self, slots: Slots) -> Sound {
        // A checkpoint that is not flushed yet may still take away the records of slots that have since come back.
        let settled = self.pending.iter().map(|pending| &pending.settled).chain([&self.current]);
        let lasting =
            settled.fold(SlotSet::from(slots).without(&self.discarding()), |all, it| all.intersection(&it.held));
        let mut sound = Sound::default();
        for part in self.epoch_tables.parts().filter(|part| part.slots.overlap(slots).is_some()) {
            let damaged = self.known_damage().filter(|damage| damage.run == part.run.id()).map(|it| it.slots).collect();
            let whole = lasting.intersection(&part.slots.into()).without(&damaged);
            whole.stretches().iter().for_each(|slots| sound.add(&part.run, *slots));
        }
        sound
    }

    /// Adds a complete import. It shows at once, and is saved with the next checkpoint. Tasks load its filters.
    ///
    /// It replaces any withdrawn records. Epochs that its source had archived become archived here.
    ///
    /// # Panics
    /// If the import still has a [cursor](Import::cursor).
    pub fn adopt(&mut self, import: Import) {
        self.remove(import.slots(), Kind::Replace);
        let Imported { runs, archived, repairs, .. } = import.into_imported();
        let (since, written) = (self.last_checkpoint() + 1, self.any_age());
        runs.into_iter().for_each(|new| self.epoch_tables.add(new, since, written));
        let stages = Arc::make_mut(&mut self.current.stages);
        archived.into_iter().for_each(|epoch| stages.advance(epoch, EpochState::Archived));
        self.cut_out_with_checkpoint(repairs, since);
    }

    /// Stops counting this damage, and has that checkpoint delete the parts that it is in.
    pub(super) fn cut_out_with_checkpoint(&mut self, repairs: Vec<Damage>, since: u64) {
        for repair in repairs {
            let same_run: Vec<_> = self.damage.extract_if(.., |damage| damage.run == repair.run).collect();
            let rest = same_run.into_iter().flat_map(|damage| damage.slots.minus(repair.slots));
            self.damage.extend(rest.map(|slots| Damage { slots, ..repair }));
            self.repairs.push((since, repair));
        }
        self.upkeep.is_stale = true;
    }

    pub(super) fn is_damaged(&self, run: RunId) -> bool {
        self.known_damage().any(|damage| damage.run == run)
    }

    pub(super) fn forget_dead_damage(&mut self) {
        let damage = std::mem::take(&mut self.damage);
        self.damage = damage.into_iter().filter(|damage| self.live_slots(*damage).next().is_some()).collect();
        let withdrawn = std::mem::take(&mut self.withdrawn_damage);
        self.withdrawn_damage = withdrawn.into_iter().filter(|damage| self.is_withdrawn(*damage)).collect();
    }

    fn is_withdrawn(&self, Damage { run, slots }: Damage) -> bool {
        self.epoch_tables.withdrawn().iter().any(|part| part.run.id() == run && part.slots.overlap(slots).is_some())
    }

    pub(super) fn known_damage(&self) -> impl Iterator<Item = &Damage> {
        self.damage.iter().chain(self.repairs.iter().map(|(_, repair)| repair))
    }

    fn live_slots(&self, damage: Damage) -> impl Iterator<Item = Slots> {
        self.epoch_tables.parts_of(damage.run).filter_map(move |part| part.slots.overlap(damage.slots))
    }
}
