//! Giving and taking the records of other copies, which may be of other histories.
//!
//! Two histories can give one key different records. The first that an engine has stands: a pooling import leaves out
//! every key that is in use here, and notes what that [displaces](tallow_protocol::displaced). So the owner must run one such
//! import at a time for a slot, and insert nothing meanwhile.

use super::Engine;
use super::part::Part;
use crate::copy::{Extent, Imported, Sound};
use crate::format::Run;
use crate::memtable::Memtable;
use crate::rows::Place;
use crate::{Import, Snapshot};
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::{EpochNumber, EpochTable, Positions, SlotSet, Slots, Table};

impl Engine {
    /// All that can still be read, in use or withdrawn. It leaves out the damage that is known.
    ///
    /// In an epoch of `feeds`, an output says that a serial is there. So where such serials are damaged, it leaves out the
    /// outputs too. Withdrawn records of those epochs count only `with_withdrawn_feeds`.
    pub fn remains(&self, feeds: &[EpochNumber], with_withdrawn_feeds: bool) -> Snapshot {
        let is_feed = |part: &Part| part.epoch_table().is_some_and(|epoch_table| feeds.contains(&epoch_table.epoch));
        let withdrawn = self.epoch_tables.withdrawn().iter().filter(|part| with_withdrawn_feeds || !is_feed(part));
        let mut parts = self.readable(self.epoch_tables.parts(), feeds);
        parts.extend(self.readable(withdrawn, feeds));
        self.snapshot_with(parts)
    }

    /// The same without any withdrawn record.
    pub fn remains_in_use(&self, feeds: &[EpochNumber]) -> Snapshot {
        self.snapshot_with(self.readable(self.epoch_tables.parts(), feeds))
    }

    fn snapshot_with(&self, parts: Vec<(Arc<Run>, Slots)>) -> Snapshot {
        let mut places = BTreeMap::<Place, Vec<Extent>>::new();
        for (run, slots) in parts {
            places.entry(run.summary.place).or_default().push(Extent { run, slots, written: Positions::ALL });
        }
        let places = places.into_iter().map(|(place, extents)| (place, [extents.into()].into())).collect();
        let segments = self.memtables().flat_map(Memtable::segments).collect();
        Snapshot::new(self.current.stages.clone(), places, Positions::ALL, segments)
    }

    /// The slots of which it may have withdrawn records.
    pub fn withdrawn(&self) -> SlotSet {
        self.epoch_tables.withdrawn().iter().map(|part| part.slots).collect::<SlotSet>().union(&self.discarding())
    }

    /// Starts an import that takes only the keys that are not in use here, and none of the epochs that are `left_out`.
    ///
    /// Once it is [pooled](Self::pool), the damage known in these slots is gone for good, with its records.
    ///
    /// # Panics
    /// If some record or removal is not flushed yet.
    pub fn begin_pooling(&mut self, slots: Slots, feeds: &[EpochNumber], left_out: &[EpochNumber]) -> Import {
        let is_flushed = self.memtables().all(|memtable| memtable.bytes() == 0) && self.discarding().is_empty();
        assert!(is_flushed, "a pooling import must see every key that is in use");
        self.rechecks.call_off();
        self.give_up_feeds_with_damage(slots, feeds);
        let mut sound = Sound::by_key();
        self.readable(self.epoch_tables.parts(), feeds).iter().for_each(|(run, slots)| sound.add(run, *slots));
        self.begin_import(slots).beside(sound).pooling(left_out)
    }

    /// Starts a pooling import beside which the owner may insert, for rows that no record here can contradict.
    ///
    /// # Panics
    /// If damage is known in these slots, since pooling would give that up.
    pub fn begin_refill(&mut self, slots: Slots) -> Import {
        assert!(self.damage_in(slots).is_empty(), "only sound slots are refilled");
        self.begin_import(slots).pooling(&[])
    }

    /// Adds a complete pooling import. It shows at once, and is saved with the next checkpoint.
    ///
    /// Withdrawn records stay, and no epoch changes its stage.
    pub fn pool(&mut self, import: Import) {
        let Imported { pooled, repairs, damage_met, .. } = import.into_imported();
        let since = self.last_checkpoint() + 1;
        for run in pooled {
            self.epoch_tables.add_part(Part::whole(run, since, self.any_age()));
        }
        self.cut_out_with_checkpoint(repairs, since);
        damage_met.into_iter().for_each(|damage| self.report_damage(damage));
    }

    /// Has the next checkpoint delete the damage known in these slots, with its records.
    pub fn give_up_damage(&mut self, slots: Slots, feeds: &[EpochNumber]) {
        self.give_up_feeds_with_damage(slots, feeds);
        self.cut_out_with_checkpoint(self.damage_in(slots), self.last_checkpoint() + 1);
    }

    /// Counts the outputs of each feed as damaged wherever its serials are, within these slots.
    fn give_up_feeds_with_damage(&mut self, slots: Slots, feeds: &[EpochNumber]) {
        for &epoch in feeds {
            self.spread_damage(
                EpochTable { epoch, table: Table::Serials },
                EpochTable { epoch, table: Table::Outputs },
                slots,
            );
        }
    }

    fn readable<'a>(&self, parts: impl Iterator<Item = &'a Part>, feeds: &[EpochNumber]) -> Vec<(Arc<Run>, Slots)> {
        let parts = Vec::from_iter(parts.filter(|part| part.run.summary.place != Place::Locator));
        let damaged = |part: &Part| {
            let all = self.known_damage().chain(&self.withdrawn_damage).copied().chain(part.run.loss());
            all.filter(|it| it.run == part.run.id()).filter_map(|it| it.slots.overlap(part.slots)).collect::<SlotSet>()
        };
        let mut readable = Vec::new();
        for part in &parts {
            let mut sound = SlotSet::from(part.slots).without(&damaged(part));
            if let Some(epoch_table) =
                part.epoch_table().filter(|it| it.table == Table::Outputs && feeds.contains(&it.epoch))
            {
                let serials = parts
                    .iter()
                    .filter(|it| it.epoch_table() == Some(EpochTable { table: Table::Serials, ..epoch_table }));
                sound = serials.fold(sound, |sound, serials| sound.without(&damaged(serials)));
            }
            readable.extend(sound.stretches().iter().map(|slots| (part.run.clone(), *slots)));
        }
        readable
    }
}
