//! Reads a whole archive, and checks that a restore would get every record. Only [`Archive::note_damage`] writes.

use crate::base::{BASES, Base, Catalogue};
use crate::end::End;
use crate::index::{Index, Manifest, page_name};
use crate::log::{self, LOG, LogObject};
use crate::reader::PIECES_AT_ONCE;
use crate::scrub::Step;
use crate::{Archive, Error, Fetched, Piece, PieceId, Reader, numbered};
use bytes::Bytes;
use std::collections::btree_map::{BTreeMap, Entry};
use tallow_protocol::{Mark, SlotSet, Slots, Summary};

/// Of one gap in the log it names only the last so many objects.
const GAP_NAMES_MAX: u64 = 1000;

/// What an archive was found to hold.
#[derive(Clone, Debug, Default)]
pub struct Verification {
    /// Its listings, as of the object at which a restore would begin.
    pub catalogue: Catalogue,
    /// The books as of its last entry.
    pub summary: Option<Summary>,
    /// How many objects were read and are sound.
    pub objects: u64,
    /// The objects that are missing or damaged, or that contradict those before them.
    pub damage: Vec<String>,
    /// Those that the bucket has failed to read. They may be sound.
    pub unreadable: Vec<String>,
    /// The slots of which a restore would get every record, in spite of those.
    pub restorable: SlotSet,
    /// The pieces of which a copy was not sound.
    bad_pieces: Vec<Piece>,
    /// The steps by which a scrub would come to the other bad objects.
    bad_steps: Vec<Step>,
}

impl Verification {
    /// Whether a restore would get everything, and nothing is damaged.
    pub fn is_sound(&self) -> bool {
        self.damage.is_empty()
            && self.unreadable.is_empty()
            && self.restorable.covers(Slots::ALL)
            && self.has_books()
            && !self.catalogue.tip.state.is_abandoned
    }

    /// Counts or lists an object. Returns it, with its header, if it is sound and `fits` those before it.
    fn check<T>(&mut self, name: String, object: Fetched<T>, fits: impl FnOnce(&T) -> bool) -> Option<(Bytes, T)> {
        match object {
            Fetched::Sound(header, body) if fits(&body) => {
                self.objects += 1;
                return Some((header, body));
            }
            Fetched::Sound(..) | Fetched::Damaged => self.damage.push(name),
            Fetched::Unreadable(_) => self.unreadable.push(name),
        }
        None
    }

    /// Whether the books can be rebuilt as of the last entry.
    pub fn has_books(&self) -> bool {
        self.summary.as_ref().is_some_and(|summary| summary.history.head() == self.catalogue.tip.state.mark)
    }
}

impl Archive {
    /// Checks every object. `is_sound` checks a piece's chunk, and `progress` is told how many objects have been read.
    pub fn verify(
        &self,
        is_sound: impl Fn(&Bytes) -> bool,
        mut progress: impl FnMut(u64),
    ) -> Result<Verification, Error> {
        let End { catalogue, lost, last } = match self.end() {
            Err(Error::Unreadable(path, _)) => {
                let name = path.split_once('/').map_or(&*path, |(_, name)| name);
                return Ok(Verification { unreadable: vec![name.into()], ..Verification::default() });
            }
            end => end?,
        };
        let summary = match self.summary(&catalogue.tip) {
            // Reading the log lists that object.
            Err(Error::Unreadable(..)) => None,
            summary => summary?,
        };
        // The catalogue leaves out a base whose manifest is not authentic.
        let mut others = self.bases_in(BASES)?;
        others.retain(|base| base.object <= last && !catalogue.bases.contains(base));
        let sound = self.authentic(others.clone(), Base::manifest)?;
        others.retain(|base| !sound.contains(base));
        let damage = self.anchored(others)?.iter().map(Base::manifest).collect();
        let mut found = Verification { summary, catalogue, damage, ..Verification::default() };
        let unbroken_after = self.verify_log(last, &mut found, &mut progress)?.max(lost.unwrap_or(0));
        found.damage.extend(lost.filter(|number| *number > last).map(log::name));
        let chain = found.catalogue.tip.state.chain;
        if found.catalogue.has_genesis && chain.is_some_and(|chain| unbroken_after < chain.first) {
            found.restorable = Slots::ALL.into();
        }
        let mut pieces = BTreeMap::new();
        for base in found.catalogue.bases.clone() {
            let is_chained = base.object >= unbroken_after && found.catalogue.chained_bases().any(|it| *it == base);
            if self.verify_base(&base, &mut pieces, &is_sound, &mut found, &mut progress)? && is_chained {
                found.restorable = found.restorable.union(&base.slots.into());
            }
        }
        Ok(found)
    }

    /// Reads again what a verification has found bad, and leaves the notes that a scrub would. Otherwise new bases would list the
    /// same pieces, and the log that makes up for them would be pruned.
    pub fn note_damage(&self, found: &Verification) -> Result<(), Error> {
        self.examine(&found.bad_pieces)?;
        if found.bad_steps.is_empty() { Ok(()) } else { self.scrub_only(found.bad_steps.clone()) }
    }

    /// Returns the number after which every object that a restore reads is sound.
    fn verify_log(&self, last: u64, found: &mut Verification, progress: &mut impl FnMut(u64)) -> Result<u64, Error> {
        // What is before that is being pruned, or was left by a writer that found itself shut out.
        let oldest = found.catalogue.needed().map_or(1, |(_, first)| first.max(1));
        let Some(&lowest) = self.numbers(LOG, oldest..=last, numbered::End::Lowest)?.first() else { return Ok(last) };
        // Only bases allow a pruning. Without those, what is absent at the start is missing.
        let first =
            if found.catalogue.bases.is_empty() || found.catalogue.needed().is_some() { oldest } else { lowest };
        let (mut unbroken_after, mut before, mut books) = (first - 1, None::<(Bytes, Mark)>, None);
        // Of the objects that are damaged, and of those that are unreadable, only the last bears on which bases are due.
        let (tip, mut last_bad) = (found.catalogue.tip.number, [None; 2]);
        let mut take = |number: u64, object: Fetched<LogObject>| {
            // One without a chain was written after damage, which may have been mended since.
            let is_first = |it: &LogObject| it.state.chain.is_none() || it.begins_chain(number);
            let is_linked = |it: &LogObject| {
                before.as_ref().is_none_or(|(header, mark)| it.previous.as_ref() == Some(header) && it.after == *mark)
            };
            let fits = |it: &_| (is_first(it) || is_linked(it)) && is_consistent(number, it, &mut books);
            let kind = usize::from(matches!(object, Fetched::Unreadable(_)));
            let object = found.check(log::name(number), object, fits);
            before = object.as_ref().map(|(header, object)| (header.clone(), object.state.mark));
            if object.is_none() {
                books = None;
                if number <= tip {
                    (unbroken_after, last_bad[kind]) = (number, Some(number));
                }
            }
            progress(found.objects);
        };
        let gap = |from: u64, to: u64| from.max(to.saturating_sub(GAP_NAMES_MAX))..to;
        let mut next = first;
        self.read_listed_log(first..=last, |number, object| {
            gap(next, number).for_each(|missing| take(missing, Fetched::Damaged));
            take(number, object);
            next = number + 1;
            Ok(())
        })?;
        gap(next, last + 1).for_each(|missing| take(missing, Fetched::Damaged));
        // An object may be bad only in that it is not the one that the next follows, or does not follow the one before.
        let around = |number: u64| Step::Walk(Reader::of_log(number.saturating_sub(2), tip.min(number + 1)).into());
        found.bad_steps.extend(last_bad.into_iter().flatten().map(around));
        Ok(unbroken_after)
    }

    /// Returns whether a restore would get all of it. `pieces` says of each piece that has been read whether it has a sound copy.
    fn verify_base(
        &self,
        base: &Base,
        pieces: &mut BTreeMap<PieceId, bool>,
        is_sound: impl Fn(&Bytes) -> bool,
        found: &mut Verification,
        progress: &mut impl FnMut(u64),
    ) -> Result<bool, Error> {
        let manifest = found.check(base.manifest(), self.fetch_one(&base.manifest())?, |_| true);
        let mut is_whole = manifest.is_some();
        found.bad_steps.extend((!is_whole).then_some(Step::Inspect(*base)));
        let (chunks, pages) = match manifest.map_or(Manifest::Chunks(0), |(_, manifest)| manifest) {
            Manifest::Chunks(count) => (count, 0),
            Manifest::Pages(count) => (0, count),
        };
        for first in (1..=chunks).step_by(PIECES_AT_ONCE as usize) {
            let names = Vec::from_iter((first..=chunks).take(PIECES_AT_ONCE as usize).map(|it| base.chunk(it)));
            for ((chunk, name), number) in self.fetch(&names)?.into_iter().zip(names).zip(first..) {
                if found.check(name, chunk, &is_sound).is_none() && std::mem::take(&mut is_whole) {
                    found.bad_steps.push(Step::Walk(Reader::of_chunks(*base, number - 1, number).into()));
                }
            }
            progress(found.objects);
        }
        for name in (1..=pages).map(|number| page_name(base, number)) {
            let page = found.check::<Index>(name.clone(), self.fetch_one(&name)?, |_| true);
            is_whole &= page.is_some();
            found.bad_steps.extend(page.is_none().then_some(Step::Inspect(*base)));
            for piece in page.into_iter().flat_map(|(_, page)| page.pieces) {
                if let Entry::Vacant(unread) = pieces.entry(piece.id) {
                    let copies = self.fetch_copies(&[(piece, 0), (piece, 1)])?.into_iter().enumerate();
                    let sound =
                        copies.filter_map(|(copy, it)| found.check(piece.id.object(copy), it, &is_sound)).count();
                    unread.insert(sound > 0);
                    found.bad_pieces.extend((sound < 2).then_some(piece));
                    progress(found.objects);
                }
                is_whole &= pieces[&piece.id];
            }
        }
        Ok(is_whole)
    }
}

/// Whether its entries hash on from one another, and add up to its summary. `books` are those as of the object before.
fn is_consistent(number: u64, object: &LogObject, books: &mut Option<Summary>) -> bool {
    if object.begins_chain(number) {
        books.clone_from(&object.summary);
        return object.summary.as_ref().is_some_and(|summary| summary.history.head() == object.state.mark);
    }
    let end = object.entries.iter().try_fold(object.after, |mark, entry| {
        (entry.hash_after(mark.hash) == entry.hash).then(|| mark.next(entry.opens(), entry.hash))
    });
    if end != Some(object.state.mark) || books.as_mut().is_some_and(|books| object.apply_to(number, books).is_err()) {
        return false;
    }
    object.summary.as_ref().is_none_or(|summary| books.get_or_insert_with(|| summary.clone()) == summary)
}
