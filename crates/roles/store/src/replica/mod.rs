//! The records, the position that they are at, and which slots are complete. The crate's invariants live here.

mod absence;
mod pooling;
mod restoring;
mod trail;

pub(crate) use trail::Trail;

pub(crate) use absence::Wanted;

use crate::Config;
use crate::note::{Note, OpenError};
use crate::summaries::Summaries;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::Disk;
use tallow_protocol::message::feed::{Item, Progress};
use tallow_protocol::message::read::Read;
use tallow_protocol::message::store_admin::RangeCount;
use tallow_protocol::{
    ChainHash, Command, Generation, History, Ledger, Mark, NodeId, Position, Positions, SlotSet, Slots, Summary, View,
};
use tallow_runs::{Engine, Import, Scratch, Search, Snapshot};

/// How many entries' hashes are remembered, for checking copies. It is some tens of seconds of a busy log.
pub(crate) const HASHES_MAX: usize = 1 << 16;

/// The records as they were at one entry.
#[derive(Clone)]
pub(crate) struct Frozen {
    pub(crate) head: Mark,
    pub(crate) complete: SlotSet,
    pub(crate) snapshot: Snapshot,
}

pub(crate) struct Replica {
    pub(crate) engine: Engine,
    note: Note,
    /// The hashes of the latest entries, ending with the head's.
    hashes: VecDeque<ChainHash>,
    /// See [`Config::trail_entries`].
    trail_entries: Position,
    scratch: Scratch,
    /// What the placement gives it, and what is `leaving`.
    followed: SlotSet,
    /// What has moved away. It is kept up to date until a new owner is seen to hold it, because a store that replays
    /// an old move may have the last copy.
    leaving: SlotSet,
    damaged: SlotSet,
    /// Since when it has had damage without a break, and whether that is long enough to believe it.
    damaged_since: Option<(Duration, bool)>,
    /// What the next checkpoint will empty.
    discarding: SlotSet,
    /// What is held, and neither damaged nor being emptied.
    intact: SlotSet,
    /// The same, unless it has pooled.
    complete: SlotSet,
    /// What is owned, and complete but for any damage. In a damaged slot the engine finds records, and calls no key absent.
    answerable: SlotSet,
    /// What the placement gives it and is not complete.
    gaps: SlotSet,
    is_whole: bool,
    /// As of the start, or of the last copy that it adopted.
    pub(crate) undated_through: Position,
    /// What a restart would find.
    durable: Progress,
    /// Checkpoints under way, oldest first, with the engine's number for each.
    saving: VecDeque<(u64, Progress)>,
    /// When the oldest unsaved change must be saved.
    save_at: Option<Duration>,
    /// The entry at which the latest checkpoint was begun.
    saved_head: Mark,
    /// The number of the first checkpoint that has all of the slots that it has refilled.
    refilled_by: u64,
}

impl Replica {
    pub(crate) fn open(config: &Config, disk: &Arc<dyn Disk>) -> Result<Self, OpenError> {
        let engine = match Engine::open(disk.clone(), config.engine) {
            Err(tallow_runs::Error::DamagedManifest) => {
                tracing::error!("the manifest is damaged; setting the files aside until the store is rebuilt");
                tallow_runs::set_aside(&**disk).map_err(tallow_runs::Error::from)?;
                Engine::open(disk.clone(), config.engine)?
            }
            opened => opened?,
        };
        let note = engine.note().map_or_else(|| Ok(Note::genesis(config)), |bytes| Note::decode(bytes, config))?;
        Ok(Self { trail_entries: config.trail_entries, ..Self::new(engine, note) })
    }

    pub(crate) fn new(engine: Engine, note: Note) -> Self {
        let mut replica = Self {
            engine,
            durable: note.progress(),
            saved_head: note.history.head(),
            hashes: [note.history.head().hash].into(),
            note,
            trail_entries: 0,
            scratch: Scratch::default(),
            followed: SlotSet::default(),
            leaving: SlotSet::default(),
            damaged: SlotSet::default(),
            damaged_since: None,
            discarding: SlotSet::default(),
            intact: SlotSet::default(),
            complete: SlotSet::default(),
            answerable: SlotSet::default(),
            gaps: SlotSet::default(),
            is_whole: false,
            undated_through: 0,
            saving: VecDeque::new(),
            save_at: None,
            refilled_by: 0,
        };
        replica.engine.reach(replica.position());
        replica.undated_through = replica.engine.undated_through();
        replica.follow_view();
        replica.notice_damage();
        replica
    }

    pub(crate) fn id(&self) -> NodeId {
        self.note.store
    }

    pub(crate) fn position(&self) -> Position {
        self.head().position
    }

    /// The last entry applied.
    pub(crate) fn head(&self) -> Mark {
        self.note.history.head()
    }

    /// Whether this is one of the latest entries that it has applied.
    pub(crate) fn has_just_applied(&self, mark: &Mark) -> bool {
        let age = self.position().checked_sub(mark.position);
        age.and_then(|age| self.hashes.iter().nth_back(age as usize)) == Some(&mark.hash)
    }

    pub(crate) fn history(&self) -> &History {
        &self.note.history
    }

    pub(crate) fn generation(&self) -> Generation {
        self.head().generation()
    }

    pub(crate) fn has_books(&self) -> bool {
        self.note.has_books
    }

    /// Whether a recovery has ever left some slots without records that the books count.
    pub(crate) fn has_lost_slots(&self) -> bool {
        self.note.ledger.lacks_records()
    }

    pub(crate) fn view(&self) -> &View {
        &self.note.ledger.view
    }

    pub(crate) fn ledger(&self) -> &Ledger {
        &self.note.ledger
    }

    /// The slots whose records it takes from the log.
    pub(crate) fn followed(&self) -> &SlotSet {
        &self.followed
    }

    pub(crate) fn leaving(&self) -> &SlotSet {
        &self.leaving
    }

    pub(crate) fn complete(&self) -> &SlotSet {
        &self.complete
    }

    pub(crate) fn intact(&self) -> &SlotSet {
        &self.intact
    }

    pub(crate) fn damaged(&self) -> &SlotSet {
        &self.damaged
    }

    /// The slots that must be copied from a peer.
    pub(crate) fn gaps(&self) -> &SlotSet {
        &self.gaps
    }

    /// The gaps for which a copy may begin now.
    pub(crate) fn fillable(&self) -> SlotSet {
        self.gaps.without(&self.engine.discarding())
    }

    /// Whether it answers for all that it owns.
    pub(crate) fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub(crate) fn search(&mut self, read: &Read, range: Range<usize>) -> Search {
        let mut search = self.engine.search(read, range, &self.answerable);
        if self.note.ledger.restoring.is_some() {
            search.withhold(|index| self.note.ledger.awaits_restore(read.lookups[index].scope));
        }
        search
    }

    /// What a recount of the range should show now, if it has had one.
    pub(crate) fn summary(&self, slots: Slots) -> Option<RangeCount> {
        self.note.summaries.of(slots, &self.engine)
    }

    pub(crate) fn summaries(&mut self) -> &mut Summaries {
        &mut self.note.summaries
    }

    pub(crate) fn freeze(&self) -> Frozen {
        self.freeze_only(Positions::ALL)
    }

    /// It has the records that these entries wrote, and perhaps others.
    pub(crate) fn freeze_only(&self, written: Positions) -> Frozen {
        Frozen { head: self.head(), complete: self.complete.clone(), snapshot: self.engine.snapshot_of(written) }
    }

    /// Applies all that the next entry holds for the followed slots.
    pub(crate) fn apply(&mut self, hash: ChainHash, item: &Item) {
        assert!(!self.has_pooled(), "the log could give a pooled key a second record");
        self.note.history.push(item.opens(), hash);
        if self.hashes.len() == HASHES_MAX {
            self.hashes.pop_front();
        }
        self.hashes.push_back(self.head().hash);
        self.note.trail.push(&self.head(), self.trail_entries);
        let position = self.position();
        self.engine.reach(position);
        match item {
            Item::Claims(records, turnover) => {
                self.engine.insert_all(records, position, |record| self.note.summaries.add(record, &mut self.scratch));
                self.note.ledger.apply_turnover(turnover);
                (self.note.written, self.note.has_outgrown_seal) = (self.head(), true);
            }
            Item::Command(command) => {
                if *command == Command::Restored {
                    self.settle_restore(None);
                }
                self.note.ledger.apply_command(position, command);
                if command.is_remedy() {
                    (self.note.written, self.note.has_outgrown_seal) = (self.head(), true);
                }
                if self.view().version == position {
                    self.follow_view();
                }
            }
            Item::Recovery(recovery) => {
                if recovery.sources.is_some() {
                    self.settle_restore(recovery.restoring.as_ref());
                }
                self.note.ledger.apply_recovery(position, recovery);
                // The recovery may have pooled records, which no entry wrote.
                self.note.missed.clear();
                // An adopted claim can repeat a record, which a summary would count twice.
                if !recovery.adoption.origins.is_empty() {
                    self.note.summaries = Summaries::default();
                }
                self.follow_view();
                self.save_soon();
            }
            Item::Opening(_) | Item::Nothing => {}
        }
    }

    /// Takes the ledger as of its last entry from a sequencer.
    pub(crate) fn adopt_books(&mut self, ledger: Ledger) {
        (self.note.ledger, self.note.has_books) = (ledger, true);
        self.save_soon();
    }

    /// Whether a recovery has left it behind with records that the bank has given up.
    pub(crate) fn has_strayed_from(&self, Summary { history, ledger }: &Summary) -> bool {
        self.generation() < history.head().generation() && !history.descends_from(&self.head(), &ledger.losses)
    }

    /// Passes entries that can no longer be had. Only the slots in `keep` stay complete, and `orphans` become so.
    ///
    /// Its last entry cannot be compared with the log, and may be on the other side of a term that was written twice. So
    /// the records outside `keep` go out of use. They stay on the disk until a copy replaces them, since the peers
    /// may yet be lost and the slots become orphans.
    pub(crate) fn skip_to(&mut self, summary: Summary, keep: &SlotSet, orphans: &SlotSet) {
        assert!(summary.history.head() > self.head(), "a store never goes back within a generation");
        self.settle_restore(summary.ledger.restoring.as_ref());
        let is_foreign = |mark| !summary.history.covers(mark) && self.generation() < summary.ledger.view.generation;
        let has_foreign = self.origins().any(is_foreign);
        self.note.has_foreign_withdrawn |= has_foreign;
        SlotSet::from(Slots::ALL).without(keep).stretches().iter().for_each(|slots| self.engine.withdraw(*slots));
        if keep.is_empty() {
            // Another history may have archived epochs that are still live.
            self.engine.forget_stages();
        }
        // Damage that is newer than the seal stays, since no recovery has counted it as lost.
        orphans.stretches().iter().for_each(|slots| self.engine.discard_withdrawn(*slots));
        self.note.pooled = None;
        self.note.held = self.note.held.intersection(keep).union(orphans);
        self.damaged = self.engine.damaged().into_iter().collect();
        (self.note.missed, self.note.trail) = Default::default();
        self.land_on(summary);
    }

    fn land_on(&mut self, summary: Summary) {
        (self.note.written, self.note.history) = (summary.history.head(), summary.history);
        // What it now copies of an older generation is more than the recovery that sealed it has read.
        self.note.has_outgrown_seal |= self.head().generation() < self.note.sealed;
        self.hashes = [self.head().hash].into();
        self.note.summaries = Summaries::default();
        self.note.trail.push(&self.head(), self.trail_entries);
        self.engine.reach(self.position());
        self.adopt_books(summary.ledger);
        self.follow_view();
    }

    /// Completes some slots with a copy that was read between the import's start and the present position.
    pub(crate) fn adopt(&mut self, slots: Slots, import: Import) {
        assert!(self.followed.covers(slots), "a copy is abandoned when its slots move away");
        self.engine.adopt(import);
        self.undated_through = self.position();
        let slots = SlotSet::from(slots);
        self.note.held = self.note.held.union(&slots);
        self.forget_missed(&slots);
        // Earlier checkpoints may list these slots, yet hold the damage that this copy repairs.
        for progress in self.saving.iter_mut().map(|(_, progress)| progress).chain([&mut self.durable]) {
            progress.complete = progress.complete.without(&slots);
        }
        self.damaged = self.engine.damaged().into_iter().collect();
        self.derive();
        self.save_soon();
    }

    /// Stops answering for slots that differ from their replicas, until they have been copied again.
    pub(crate) fn distrust(&mut self, slots: Slots) {
        self.note.held = self.note.held.without(&slots.into());
        self.forget_missed(&slots.into());
        self.derive();
        self.save_soon();
    }

    /// Drops slots that are leaving.
    pub(crate) fn release(&mut self, slots: &SlotSet) {
        self.note.held = self.note.held.without(slots);
        self.follow_view();
        self.save_soon();
    }

    /// Takes in the checksum failures that the engine has met.
    pub(crate) fn notice_damage(&mut self) {
        let damaged: SlotSet = self.engine.damaged().into_iter().collect();
        if damaged != self.damaged || self.engine.discarding() != self.discarding {
            let slots = damaged.without(&self.damaged);
            if !slots.is_empty() {
                tracing::error!(%slots, "a checksum failed; these slots will be copied from a peer");
            }
            self.damaged = damaged;
            self.derive();
        }
    }

    fn follow_view(&mut self) {
        let given = self.note.ledger.view.placement.followed_by(self.id());
        self.followed = given.union(&self.note.held);
        self.leaving = self.note.held.without(&given);
        self.forget_missed(&self.behind().without(&given));
        self.follow_bookmarks();
        self.engine.set_stages(self.note.ledger.stages());
        self.retain();
        self.derive();
    }

    fn derive(&mut self) {
        self.discarding = self.engine.discarding();
        self.intact = self.note.held.without(&self.damaged).without(&self.discarding);
        self.complete = if self.has_pooled() { SlotSet::default() } else { self.intact.clone() };
        self.note.refilled.keep_within(&self.complete);
        self.note.summaries.keep_within(&self.complete, &self.note.ledger.view);
        self.gaps = self.followed.without(&self.leaving).without(&self.intact);
        let owned = self.note.ledger.view.placement.owned_by(self.id());
        let held = if self.has_pooled() { SlotSet::default() } else { self.note.held.without(&self.discarding) };
        self.answerable = held.intersection(&owned);
        self.is_whole = self.complete.intersection(&owned) == owned;
        self.note.has_foreign_withdrawn &= !self.followed.without(&self.note.held).is_empty();
    }

    /// Makes a checkpoint due at once.
    pub(crate) fn save_soon(&mut self) {
        self.save_at = Some(Duration::ZERO);
    }

    /// Starts a checkpoint if one is due, and takes note of those that have finished.
    pub(crate) fn save(&mut self, now: Duration, interval: Duration) {
        let saved = self.engine.durable();
        while let Some((_, progress)) = self.saving.pop_front_if(|(number, _)| *number <= saved) {
            self.durable = progress;
        }
        if self.head() != self.saved_head {
            self.save_at.get_or_insert(now + interval);
        }
        let is_due = self.saving.is_empty() && self.save_at.is_some_and(|at| now >= at);
        if (is_due || self.engine.wants_checkpoint()) && !self.engine.is_backlogged() {
            self.note.trail.prune(self.trail_entries);
            self.saving.push_back((self.engine.checkpoint(self.note.encode()), self.note.progress()));
            (self.save_at, self.saved_head) = (None, self.head());
        }
    }

    /// Whether a power loss would cost it nothing.
    pub(crate) fn is_saved(&self) -> bool {
        self.saving.is_empty() && self.save_at.is_none() && self.head() == self.saved_head
    }

    /// Whether it would start from this entry or a later one after a power loss.
    pub(crate) fn has_saved(&self, mark: Mark) -> bool {
        (self.durable.generation, self.durable.durable) >= (mark.generation(), mark.position)
    }

    /// The position that would survive a power loss.
    pub(crate) fn durable(&self) -> Position {
        self.durable.durable
    }

    /// All that would survive a power loss.
    pub(crate) fn progress(&self) -> Progress {
        Progress { complete: self.durable.complete.intersection(&self.complete), ..self.durable }
    }
}
