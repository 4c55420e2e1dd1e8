//! The archive as one more input copy of a recovery.

use crate::end::End;
use crate::reader::PAGE_BYTES;
use crate::{Archive, Catalogue, Error, Page, Reader};
use bytes::Bytes;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use tallow_protocol::message::recover::{Holdings, InputCopy, Parcel, RecordHoldings};
use tallow_protocol::message::view::Seen;
use tallow_protocol::{EpochState, Generation, MergeJob, Restoring, SlotSet, Slots, Summary};

/// How many parcels it keeps that are being read or wait to be fetched. Each source has about one.
const PARCELS_MAX: usize = 64;

/// Runs a call to the bucket: on another thread in a command, and at once in the simulator.
pub type Spawn = fn(Box<dyn FnOnce() + Send>);

type Pending<T> = Arc<OnceLock<Result<T, Error>>>;

/// Reads an archive for `tallow recover`.
pub struct ArchiveInputCopy {
    archive: Archive,
    spawn: Spawn,
    contents: Contents,
    /// The generation for which `contents` are final.
    closed: Generation,
    closing: Option<(Generation, Pending<Option<Contents>>)>,
    /// By the cursor at which each starts, oldest first, and with whether it passes over damage.
    parcels: VecDeque<(Bytes, Pending<(Parcel, bool)>)>,
    skips_damage: bool,
    is_newest_first: bool,
    /// The slots for which it has passed over any. The listings do not show that.
    damaged: SlotSet,
    report: Box<dyn FnMut(&Error)>,
}

#[derive(Clone)]
struct Contents {
    catalogue: Catalogue,
    summary: Summary,
    /// The last object that the summary accounts for. No record is taken from a later one: a melt would be spent, and its
    /// payout in no books.
    through: u64,
    /// That object's header.
    header: Option<Bytes>,
    /// An object after that one which is missing or damaged.
    lost: Option<u64>,
    /// The [bound](crate::TipState::loss_bound) that the bank last wrote. The objects with which recoveries close the archive have none.
    banks_bound: Option<u64>,
}

impl Contents {
    /// The objects that a leader wrote while it caught up have no summary, and can be gigabytes. So it goes on from an `earlier` reading.
    fn read(archive: &Archive, earlier: Option<Self>) -> Result<Option<Self>, Error> {
        let End { catalogue, lost, .. } = archive.end()?;
        let known = match earlier {
            Some(it) if archive.header(it.through)? == it.header => Some((it.through, it.summary)),
            _ => None,
        };
        match archive.last_summary(&catalogue.tip, known)? {
            None if catalogue.tip.state.mark.position > 0 => Err(Error::NoBooks),
            None => Ok(None),
            Some((through, summary)) => {
                let lost = (summary.history.head() != catalogue.tip.state.mark).then_some(through + 1).or(lost);
                let banks_bound = archive.before_closings(&catalogue.tip)?.1.loss_bound();
                Ok(Some(Self { catalogue, summary, through, header: archive.header(through)?, lost, banks_bound }))
            }
        }
    }
}

impl Archive {
    /// Why a restore refuses this archive, which says that it is abandoned and has these books.
    pub fn why_abandoned(&self, summary: Option<&Summary>) -> Error {
        let own = self.fingerprint();
        let is_next = |Summary { ledger, .. }: &Summary| {
            ledger.next_archive == Some(Some(own)) && ledger.archive.is_some_and(|named| named != own)
        };
        if summary.is_some_and(is_next) { Error::Unfilled } else { Error::Abandoned }
    }
}

impl ArchiveInputCopy {
    /// Reads the archive's books, unless it is empty.
    ///
    /// Every later failure goes to `report`, and holds the recovery up. So does an object that is damaged and that no other
    /// makes up for, unless it `skips_damage`: the coins that were spent in it could be spent again. The
    /// same goes for an archive that the bank has abandoned.
    pub fn open(
        archive: Archive,
        spawn: Spawn,
        skips_damage: bool,
        report: impl FnMut(&Error) + 'static,
    ) -> Result<Option<Self>, Error> {
        let (closed, closing, parcels, report) = (Generation::default(), None, VecDeque::new(), Box::new(report));
        let contents = Contents::read(&archive, None)?;
        if let Some(it) = contents.as_ref().filter(|it| !skips_damage && it.catalogue.tip.state.is_abandoned) {
            return Err(archive.why_abandoned(Some(&it.summary)));
        }
        let damaged = SlotSet::default();
        Ok(contents.map(|contents| Self {
            archive,
            spawn,
            contents,
            closed,
            closing,
            parcels,
            skips_damage,
            is_newest_first: false,
            damaged,
            report,
        }))
    }

    /// Offers a recovery to leave the older keysets [for later](Restoring), if the archive is complete and has bases.
    pub fn newest_first(self) -> Self {
        Self { is_newest_first: true, ..self }
    }

    fn deferrable(&self) -> Option<Restoring> {
        let Contents { catalogue, summary, through, .. } = &self.contents;
        let bases = || catalogue.chained_bases().filter(|base| base.object <= *through);
        let is_based = bases().map(|base| base.slots).collect::<SlotSet>().covers(Slots::ALL);
        let newest = bases().next().filter(|_| self.is_newest_first && is_based)?;
        let older = summary.ledger.view.epochs.iter().filter(|epoch| epoch.state > EpochState::Issuing);
        let mut keysets = Vec::from_iter(older.map(|epoch| epoch.number));
        keysets.sort_unstable();
        (!keysets.is_empty()).then_some(Restoring { object: newest.object, anchor: newest.anchor?, keysets })
    }

    /// The most that the inputs of the commits which it lacks can be worth, if that is known.
    pub fn loss_bound(&self) -> Option<u64> {
        self.contents.catalogue.tip.state.loss_bound().filter(|_| self.is_whole())
    }

    fn is_whole(&self) -> bool {
        let is_complete = matches!(self.holdings(), Holdings::Records(held) if held.complete.covers(Slots::ALL));
        // During a move, the other place may have later commits.
        is_complete && self.summary().ledger.next_archive.is_none() && !self.skips_damage
    }

    /// The outline and the books as of its end.
    pub fn summary(&self) -> &Summary {
        &self.contents.summary
    }

    fn start<T: Send + Sync + 'static>(
        &self,
        call: impl FnOnce(&Archive) -> Result<T, Error> + Send + 'static,
    ) -> Pending<T> {
        let (archive, pending) = (self.archive.clone(), Pending::default());
        let result = pending.clone();
        (self.spawn)(Box::new(move || _ = result.set(call(&archive))));
        pending
    }

    /// The index of the parcel at this cursor, which it begins to read if it has not.
    fn fetch(&mut self, cursor: &[u8]) -> Option<usize> {
        if let Some(index) = self.parcels.iter().position(|(start, _)| start == cursor) {
            return Some(index);
        }
        if !self.archive.has_cursor(cursor) {
            return None;
        }
        if self.parcels.len() == PARCELS_MAX {
            let oldest_done = self.parcels.iter().position(|(_, parcel)| parcel.get().is_some())?;
            self.parcels.remove(oldest_done);
        }
        let (start, skips_damage) = (Bytes::copy_from_slice(cursor), self.skips_damage);
        let parcel = self.start(move |archive| {
            let parcel = |(Page { chunks, records, damage, .. }, next)| {
                (Parcel { chunks, records, next: Some(next) }, !damage.is_empty())
            };
            Ok(archive.read_page(&start, PAGE_BYTES, skips_damage)?.map(parcel).unwrap_or_default())
        });
        self.parcels.push_back((Bytes::copy_from_slice(cursor), parcel));
        Some(self.parcels.len() - 1)
    }
}

impl InputCopy for ArchiveInputCopy {
    fn node(&self) -> Option<tallow_protocol::NodeId> {
        None
    }

    fn name(&self) -> String {
        "the archive".into()
    }

    fn is_archive(&self) -> bool {
        !self.contents.catalogue.tip.state.is_abandoned
    }

    fn precedes_commits(&self) -> bool {
        self.contents.banks_bound == Some(0) && self.is_whole()
    }

    fn seen(&self) -> Seen {
        let state = &self.contents.catalogue.tip.state;
        Seen { lineage: state.lineage.clone(), marks: vec![state.mark], ..Seen::default() }
    }

    fn holdings(&self) -> Holdings {
        let Contents { catalogue, summary, lost, .. } = &self.contents;
        let state = &catalogue.tip.state;
        let complete = if lost.is_none() { catalogue.complete() } else { SlotSet::default() };
        let held = RecordHoldings::new(summary.clone(), complete.without(&self.damaged));
        Holdings::Records(Box::new(RecordHoldings {
            touched: Slots::ALL.into(),
            fence: state.fence,
            deferrable: self.deferrable(),
            damaged: self.damaged.clone(),
            ..held
        }))
    }

    fn close(&mut self, generation: Generation) -> bool {
        if self.closed != generation && self.closing.as_ref().is_none_or(|(wanted, _)| *wanted != generation) {
            let earlier = Some(self.contents.clone());
            let close = move |archive: &Archive| {
                archive.close(generation)?.map_or(Ok(None), |_| Contents::read(archive, earlier))
            };
            self.closing = Some((generation, self.start(close)));
        }
        let ended = self.closing.take_if(|(_, pending)| pending.get().is_some());
        match ended.as_ref().and_then(|(_, pending)| pending.get()) {
            // A bucket that has gone back meanwhile has lost the closing object.
            Some(Ok(Some(contents))) if contents.catalogue.tip.state.fence >= generation => {
                (self.contents, self.closed) = (contents.clone(), generation);
            }
            Some(Err(error)) => (self.report)(error),
            _ => {}
        }
        self.closed == generation
    }

    fn read(&mut self, merge_job: &MergeJob, cursor: &[u8]) -> Option<Parcel> {
        if let Some(number) = self.contents.lost.filter(|_| !self.skips_damage) {
            (self.report)(&Error::Damaged(crate::log::name(number)));
            return None;
        }
        // For an empty store a base is less to read than all of the log.
        let has = merge_job.after.filter(|mark| mark.position > 0);
        let start =
            self.archive.cursor(&Reader::new(merge_job.slots, self.contents.through, has).less(merge_job.less.clone()));
        let index = self.fetch(if cursor.is_empty() { &start } else { cursor })?;
        let parcel = self.parcels[index].1.get()?.as_ref().map_err(&mut self.report).ok().cloned();
        self.parcels.remove(index);
        let (parcel, has_skipped) = parcel?;
        if has_skipped {
            self.damaged = self.damaged.union(&merge_job.slots.into());
        }
        // The next is read while the store imports this one. But after the first, a store usually reads on by itself.
        parcel.next.iter().filter(|_| !cursor.is_empty()).for_each(|next| _ = self.fetch(next));
        Some(parcel)
    }
}
