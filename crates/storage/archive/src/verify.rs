//! Reads a whole archive, and checks that a restore would get every record. It writes nothing.

use crate::base::{Base, Catalogue};
use crate::end::End;
use crate::index::{Index, Manifest, page_name};
use crate::log::{self, LOG, LogObject, OBJECTS_AT_ONCE};
use crate::reader::PIECES_AT_ONCE;
use crate::{Archive, Error, Fetched, PieceId, numbered};
use bytes::Bytes;
use std::collections::btree_map::{BTreeMap, Entry};
use tallow_protocol::{Mark, SlotSet, Slots, Summary};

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
        let End { catalogue, lost, last } = self.end()?;
        let mut found = Verification { summary: self.summary(&catalogue.tip)?, catalogue, ..Verification::default() };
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

    /// Returns the number after which every object that a restore reads is sound.
    fn verify_log(&self, last: u64, found: &mut Verification, progress: &mut impl FnMut(u64)) -> Result<u64, Error> {
        // What is before that is being pruned, or was left by a writer that found itself shut out.
        let oldest = found.catalogue.needed().map_or(1, |(_, first)| first.max(1));
        let Some(&lowest) = self.numbers(LOG, oldest..=last, numbered::End::Lowest)?.first() else { return Ok(last) };
        // Only bases allow a pruning. Without those, what is absent at the start is missing.
        let first =
            if found.catalogue.bases.is_empty() || found.catalogue.needed().is_some() { oldest } else { lowest };
        let (mut unbroken_after, mut before, mut books) = (first - 1, None::<(Bytes, Mark)>, None);
        for start in (first..=last).step_by(OBJECTS_AT_ONCE) {
            let numbers = Vec::from_iter((start..=last).take(OBJECTS_AT_ONCE));
            for (&number, object) in numbers.iter().zip(self.read_log(&numbers)?) {
                // One without a chain was written after damage, which may have been mended since.
                let is_first = |it: &LogObject| it.state.chain.is_none() || it.begins_chain(number);
                let is_linked = |it: &LogObject| {
                    before
                        .as_ref()
                        .is_none_or(|(header, mark)| it.previous.as_ref() == Some(header) && it.after == *mark)
                };
                let fits = |it: &_| (is_first(it) || is_linked(it)) && is_consistent(number, it, &mut books);
                let object = found.check(log::name(number), object, fits);
                before = object.as_ref().map(|(header, object)| (header.clone(), object.state.mark));
                if object.is_none() {
                    books = None;
                    unbroken_after = if number <= found.catalogue.tip.number { number } else { unbroken_after };
                }
            }
            progress(found.objects);
        }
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
        let manifest = found.check(base.manifest(), self.fetch(&[base.manifest()])?.remove(0), |_| true);
        let mut is_whole = manifest.is_some();
        let (chunks, pages) = match manifest.map_or(Manifest::Chunks(0), |(_, manifest)| manifest) {
            Manifest::Chunks(count) => (count, 0),
            Manifest::Pages(count) => (0, count),
        };
        for names in Vec::from_iter((1..=chunks).map(|number| base.chunk(number))).chunks(PIECES_AT_ONCE as usize) {
            for (chunk, name) in self.fetch(names)?.into_iter().zip(names) {
                is_whole &= found.check(name.clone(), chunk, &is_sound).is_some();
            }
            progress(found.objects);
        }
        for name in (1..=pages).map(|number| page_name(base, number)) {
            let page = found.check::<Index>(name.clone(), self.fetch(&[name])?.remove(0), |_| true);
            is_whole &= page.is_some();
            for piece in page.into_iter().flat_map(|(_, page)| page.pieces) {
                if let Entry::Vacant(unread) = pieces.entry(piece.id) {
                    let copies = self.fetch_copies(&[(piece, 0), (piece, 1)])?.into_iter().enumerate();
                    let sound = copies.filter_map(|(copy, it)| found.check(piece.id.object(copy), it, &is_sound));
                    unread.insert(sound.count() > 0);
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
