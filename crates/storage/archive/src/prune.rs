//! Keeps the archive bounded: two bases of each slot, the log since the older, and the pieces that they list. Nothing else removes
//! an object that anything has counted on.
//!
//! Bases share pieces, and any store may be writing a base or pruning, however long ago it last looked. One rule makes that safe:
//! **an index protects its pieces for as long as the log has the object that its base was begun after,** finished or not.
//!
//! - Pruning removes the log first, and only then lists the indexes. It removes no piece that a protecting index lists.
//! - A writer saves its index first, and only then [checks](Archive::finish_base) that the log has the objects of its parents.
//!
//! So pruning sees either the new index or a parent's, or else the writer gives up. A piece that no such index lists can never be
//! listed again, since names are not used twice, and its removal may take any time.

use crate::append::{LINKS_CHECKED, STRIDE};
use crate::base::{BASES, Base, CHUNKS, Catalogue, DRAFTS};
use crate::end::ENDS;
use crate::index::{INDEX, Inspection, Manifest};
use crate::log::{self, LOG};
use crate::notes::Note;
use crate::numbered::{self, End};
use crate::objects::Ignored;
use crate::piece::{COPIES, PieceId};
use crate::{Archive, Error, Fetched, Flaw, if_sound, seal};
use bytes::Bytes;
use std::collections::BTreeSet;
use tallow_protocol::{SlotSet, Slots};

/// About how many calls to the bucket one step makes, and how many pieces it checks for each.
const CALLS_PER_STEP: usize = 1000;
const PIECES_PER_CALL: usize = 128;
/// The folders in which each base has objects that no other base needs.
const OWN_FOLDERS: [&str; 3] = [CHUNKS, DRAFTS, INDEX];

/// The bases to keep, and the first object of the log to keep.
type Needed = (Vec<Base>, u64);

/// How far a store has got with pruning. The default has not begun.
#[derive(Debug, Default)]
pub struct Pruning {
    plan: Option<Plan>,
    /// What was needed when it last removed all that it could.
    finished: Option<Needed>,
}

#[derive(Debug)]
struct Plan {
    needed: Needed,
    /// The kept bases that it has yet to check. Nothing is removed before that.
    unchecked: Vec<Base>,
    /// The bases whose pieces and indexes it has yet to see to, once the log is removed.
    dead: Option<Vec<Base>>,
    /// Objects that nothing can need again, last first.
    garbage: Vec<String>,
}

/// Whether the older bases and the log may go in favour of a base.
enum Fitness {
    /// With how many pieces it has.
    Fit(usize),
    /// It no longer counts, so the next catalogue gives another plan.
    Flawed,
    /// It still counts, but not all of it could be read. The next base gives another plan.
    Unreadable,
}

impl Catalogue {
    /// What to keep, unless everything is needed.
    pub(crate) fn needed(&self) -> Option<Needed> {
        let chain = self.tip.state.chain.filter(|_| self.complete().covers(Slots::ALL))?;
        let (mut once, mut twice, mut kept) = (SlotSet::default(), SlotSet::default(), Vec::new());
        for base in self.unflawed_bases().filter(|base| base.object <= self.tip.number) {
            if !twice.covers(base.slots) {
                twice = twice.union(&once.intersection(&base.slots.into()));
                once = once.union(&base.slots.into());
                kept.push(*base);
            }
        }
        let oldest = kept.last().filter(|_| twice.covers(Slots::ALL))?.object;
        // The books as of the tip come from the last summary, and the tip is checked against the objects before it.
        let log_from = oldest.min(chain.last_summary).saturating_sub(1);
        Some((kept, log_from.min(self.tip.number.saturating_sub(LINKS_CHECKED))))
    }
}

impl Archive {
    /// Takes one step in removing what no restore needs, and returns whether there may be more. Pass a recent catalogue each time.
    ///
    /// It goes by what listings show, and never by what they lack, so one that is wrongly empty removes nothing. If a base
    /// that is to be kept lacks records, it leaves a note of that, and removes nothing either.
    pub fn prune(&self, catalogue: &Catalogue, pruning: &mut Pruning) -> Result<bool, Error> {
        let Some(needed) = catalogue.needed() else {
            pruning.plan = None;
            return Ok(false);
        };
        // A plan holds only while what it keeps is there, which is not so once the bucket has gone back.
        let is_kept = |base: &Base| catalogue.unflawed_bases().any(|it| it == base);
        pruning.plan.take_if(|plan| plan.needed.1 > needed.1 || !plan.needed.0.iter().all(is_kept));
        if pruning.plan.is_none()
            && (pruning.finished.as_ref() == Some(&needed) || self.is_pruned(catalogue, &needed)?)
        {
            return Ok(false);
        }
        let plan = || Plan { unchecked: needed.0.clone(), needed, dead: None, garbage: Vec::new() };
        let (plan, mut calls) = (pruning.plan.get_or_insert_with(plan), 0);
        while calls < CALLS_PER_STEP {
            calls += match (plan.unchecked.last(), &mut plan.dead, plan.garbage.last()) {
                (Some(base), ..) => match self.check(base)? {
                    Fitness::Fit(pieces) => plan.unchecked.pop().map_or(0, |_| 1 + pieces / PIECES_PER_CALL),
                    Fitness::Flawed => return Ok(pruning.plan.take().is_some()),
                    Fitness::Unreadable => {
                        pruning.finished = pruning.plan.take().map(|plan| plan.needed);
                        return Ok(false);
                    }
                },
                (_, None, _) => {
                    let removed = self.remove_log(catalogue, &plan.needed)?;
                    plan.dead = (removed == 0).then(|| self.dead_bases(plan.needed.1)).transpose()?;
                    removed
                }
                (.., Some(name)) => {
                    self.bucket.remove(&self.path(name))?;
                    plan.garbage.pop().map_or(0, |_| 1)
                }
                (_, Some(dead), None) => {
                    let Some(&Base { slots, .. }) = dead.last() else {
                        pruning.finished = pruning.plan.take().map(|plan| plan.needed);
                        break;
                    };
                    let alike = Vec::from_iter(dead.iter().filter(|base| base.slots == slots).copied());
                    plan.garbage = match self.garbage(&alike, &plan.needed) {
                        Err(Error::Unreadable(..)) => Vec::new(),
                        garbage => garbage?.unwrap_or_default(),
                    };
                    dead.retain(|base| base.slots != slots);
                    1
                }
            };
        }
        Ok(true)
    }

    fn is_pruned(&self, catalogue: &Catalogue, needed: &Needed) -> Result<bool, Error> {
        Ok(!self.bases_in(BASES)?.iter().any(|base| is_replaced(base, catalogue, needed))
            && self.numbers(LOG, 0..=needed.1.saturating_sub(1), End::Lowest)?.is_empty()
            && self.dead_bases(needed.1)?.is_empty())
    }

    /// Looks for a sound copy of all that the listings lack or that has a note, and leaves notes of what it finds.
    fn check(&self, base: &Base) -> Result<Fitness, Error> {
        let flaw = Flaw::Base(*base);
        match self.inspect(base) {
            Ok(Inspection::Chunks(count)) => Ok(Fitness::Fit(count as usize)),
            Ok(Inspection::Pieces { all, suspect }) => Ok(match self.examine(&suspect)? {
                found if !found.lacks_a_piece => Fitness::Fit(all.len()),
                found if found.unreadable.is_some() && !found.flaws.contains(&flaw) => Fitness::Unreadable,
                _ => Fitness::Flawed,
            }),
            // Another store may have pruned it meanwhile.
            Ok(Inspection::Flawed) if !self.catalogue()?.bases.contains(base) => Ok(Fitness::Flawed),
            Ok(Inspection::Flawed) => self.attest(&Note::Damaged(flaw).name()).map(|()| Fitness::Flawed),
            Err(Error::Unreadable(..)) => self.attest(&Note::Worn(flaw).name()).map(|()| Fitness::Unreadable),
            Err(error) => Err(error),
        }
    }

    /// Removes the manifests and notes that are past, and then some objects of the log and their marks. Returns how many of those.
    fn remove_log(&self, catalogue: &Catalogue, needed @ (_, log_from): &Needed) -> Result<usize, Error> {
        let is_dead = |base: &Base| is_replaced(base, catalogue, needed);
        let is_past = |note: &Note| match note.subject() {
            Flaw::Log(number) => number < *log_from,
            Flaw::Base(base) => is_dead(&base),
            Flaw::Gap => false,
        };
        let manifests = self.bases_in(BASES)?.into_iter().filter(is_dead).map(|base| base.manifest());
        let notes = catalogue.flaws.iter().copied().map(Note::Damaged);
        let notes = notes.chain(catalogue.worn.iter().copied().map(Note::Worn)).filter(is_past);
        let ends = self.numbers(ENDS, 0..=log_from.saturating_sub(1), End::Lowest)?;
        let names = manifests.chain(notes.map(|note| note.name())).chain(self.outdated_scrub_marks()?);
        for name in names {
            self.bucket.remove(&self.path(&name))?;
        }
        ends.chunks(STRIDE as usize).try_for_each(|some| self.remove_numbered(ENDS, some))?;
        let numbers = self.numbers(LOG, 0..=log_from.saturating_sub(1), End::Lowest)?;
        self.remove_objects(&numbers)?;
        Ok(numbers.len() + ends.len())
    }

    /// Removes the lowest objects of the log, in the order that [`Archive::confirm`] relies on.
    fn remove_objects(&self, numbers: &[u64]) -> Result<(), Error> {
        let Some(lowest) = numbers.first() else { return Ok(()) };
        // A writer of release 0.7.0 looks only at the object before its own, so it needs each to be gone before the next.
        let stride = match self.fetch_one::<Ignored>(&log::name(*lowest))? {
            Fetched::Sound(header, _) if seal::shuts_out_old_writers(&header) => STRIDE,
            _ => 1,
        };
        numbers
            .chunk_by(|one, next| *one > 1 && one / stride == next / stride)
            .try_for_each(|some| self.remove_numbered(LOG, some))
    }

    fn remove_numbered(&self, folder: &str, numbers: &[u64]) -> Result<(), Error> {
        let paths = Vec::from_iter(numbers.iter().map(|number| self.path(&numbered::name(folder, *number))));
        Ok(self.bucket.remove_all(&paths)?)
    }

    /// The bases, finished or not, that were begun before this object of the log and still have objects of their own.
    fn dead_bases(&self, log_from: u64) -> Result<Vec<Base>, Error> {
        let mut bases = BTreeSet::new();
        for folder in OWN_FOLDERS {
            bases.extend(self.bases_in(folder)?.into_iter().filter(|base| base.object < log_from));
        }
        Ok(bases.into_iter().collect())
    }

    /// The own objects of some dead bases that have the same slots, and then every piece in those slots that is not protected.
    /// It is `None` if it cannot tell which those are.
    fn garbage(&self, dead: &[Base], needed: &Needed) -> Result<Option<Vec<String>>, Error> {
        let mut writers = BTreeSet::new();
        for folder in COPIES {
            let is_swept = |it: &Base| it.object < needed.1 && it.slots.overlap(dead[0].slots).is_some();
            writers.extend(self.bases_in(folder)?.into_iter().filter(is_swept));
        }
        let Some(protected) = self.protected(&writers.iter().map(|it| it.slots).collect(), needed)? else {
            return Ok(None);
        };
        let mut garbage = Vec::new();
        for folder in dead.iter().flat_map(|base| OWN_FOLDERS.map(|folder| format!("{folder}/{base}"))) {
            garbage.extend(self.all_numbers(&folder)?.into_iter().map(|number| numbered::name(&folder, number)));
        }
        let is_garbage = |id: &PieceId| writers.contains(&id.writer) && !protected.contains(id);
        garbage.extend(self.noted_pieces()?.into_iter().filter(is_garbage).map(|id| id.note()));
        for (copy, folder) in COPIES.into_iter().enumerate() {
            for writer in &writers {
                garbage.extend(self.pieces_in(folder, *writer)?.filter(is_garbage).map(|id| id.object(copy)));
            }
        }
        Ok(Some(garbage))
    }

    /// The pieces in these slots that the indexes since the start of the log list, unless any such index is incomplete.
    fn protected(&self, slots: &SlotSet, (kept, log_from): &Needed) -> Result<Option<BTreeSet<PieceId>>, Error> {
        let start = self.start_of_log()?;
        let mut bases = BTreeSet::from_iter(kept.iter().copied());
        for folder in [BASES, INDEX] {
            bases.extend(self.bases_in(folder)?.into_iter().filter(|base| base.object >= *log_from));
        }
        let mut protected = BTreeSet::new();
        for base in bases.iter().filter(|base| !slots.intersection(&base.slots.into()).is_empty()) {
            let pages = match if_sound(self.manifest(base))? {
                Some(Manifest::Pages(pages)) => pages,
                None if kept.contains(base) => return Ok(None),
                // Only the object that a base was begun after makes its index protect anything, and a stray's name has none.
                None if base.anchor.is_none() || !base.follows(self.header(base.object)?.as_deref()) => continue,
                Some(Manifest::Chunks(_)) => continue,
                None => self.last_number(&format!("{INDEX}/{base}"), u64::MAX)?.unwrap_or(0),
            };
            let Some(index) = if_sound(self.read_pages(base, pages))? else { return Ok(None) };
            protected.extend(index.pieces.iter().map(|piece| piece.id));
        }
        // Otherwise another store has pruned further meanwhile, and may have removed an index before this one read it.
        Ok((start.is_some() && self.start_of_log()? == start).then_some(protected))
    }

    /// The number and header of the first object that the log has.
    fn start_of_log(&self) -> Result<Option<(u64, Bytes)>, Error> {
        let Some(&number) = self.numbers(LOG, 0..=u64::MAX, End::Lowest)?.first() else { return Ok(None) };
        Ok(self.header(number)?.map(|header| (number, header)))
    }
}

/// Whether newer bases make a finished one needless. One that is newer than the plan is not.
fn is_replaced(base: &Base, catalogue: &Catalogue, (kept, log_from): &Needed) -> bool {
    let is_needless = || catalogue.needed().is_some_and(|(now, _)| !now.contains(base));
    !kept.contains(base) && (base.object < *log_from || catalogue.bases.contains(base) && is_needless())
}
