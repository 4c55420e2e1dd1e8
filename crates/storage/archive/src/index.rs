//! A base's index: the pieces that make it up, and digests by which the next base finds what has changed.
//!
//! **A digest's promise.** Within its span, the index's pieces together have exactly the rows that it is the digest of. So a store
//! whose own rows there have that digest may list the same pieces, whoever wrote them and whatever has happened to the bank since.
//! Whoever takes a piece out of an index takes out the digests that meet it.

use crate::base::{BASES, Base, Catalogue};
use crate::piece::{Piece, Span};
use crate::{Archive, Error, Flaw, numbered, seal};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use tallow_protocol::{SlotSet, Slots};

pub(crate) const INDEX: &str = "index";
/// How many pieces, and how many digests, a page has at most. A restore reads a page again for each step.
const PAGE_ENTRIES: usize = 256;
/// How many pages are fetched side by side.
const PAGES_AT_ONCE: usize = 16;
/// How many bases' uploads a table may be spread over. A comparison holds a piece of each in memory, and a restore writes files
/// for each. Beyond that, the smaller half is uploaded again as one.
pub const LAYERS_MAX: usize = 32;

/// The object that makes a base count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Manifest {
    /// Releases 0.5.0 and 0.6.0 wrote so many chunks into the base's own folder, once each.
    Chunks(u64),
    /// Its index has so many pages.
    Pages(u64),
}

impl seal::Body for Manifest {
    fn from_v1(bytes: &[u8]) -> io::Result<Self> {
        borsh::from_slice(bytes).map(Self::Chunks)
    }

    fn from_v2(bytes: &[u8]) -> io::Result<Self> {
        Self::from_v1(bytes)
    }
}

/// The hash of all rows in a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    /// No two digests of an index overlap.
    pub span: Span,
    /// See [`Digest::hash`].
    pub hash: [u8; 16],
}

impl Digest {
    /// Hashes rows, in an encoding that is the same on every store.
    pub fn hash(rows: &[u8]) -> [u8; 16] {
        *blake3::hash(rows).as_bytes().first_chunk().expect("it has 32 bytes")
    }
}

/// All that a base holds, or one page of that.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Index {
    /// In the order in which a restore reads them. Two may have the same row, but never different rows with one key.
    pub pieces: Vec<Piece>,
    /// They need not cover everything.
    pub digests: Vec<Digest>,
}

impl seal::Body for Index {}

impl Index {
    /// Takes out some pieces, and the digests that counted on them.
    pub fn remove(&mut self, is_unwanted: impl Fn(&Piece) -> bool) {
        let mut gone = Vec::from_iter(self.pieces.extract_if(.., |piece| is_unwanted(piece)).map(|piece| piece.span));
        gone.sort_unstable();
        gone.dedup_by(|later, earlier| {
            let overlaps = later.table == earlier.table && later.meets(earlier);
            earlier.last = if overlaps { earlier.last.max(later.last) } else { earlier.last };
            overlaps
        });
        self.digests.retain(|Digest { span, .. }| {
            let next = gone.get(gone.partition_point(|it| (it.table, it.last) < (span.table, span.first)));
            !next.is_some_and(|it| it.table == span.table && it.meets(span))
        });
    }

    /// Keeps what lies wholly in these slots.
    fn narrow(&mut self, slots: &SlotSet) {
        self.remove(|piece| !slots.covers(piece.span.slots()));
        self.digests.retain(|digest| slots.covers(digest.span.slots()));
    }

    /// Takes the smaller layers out of each table that has too many. A *layer* is what one base uploaded of one table.
    fn thin(&mut self) {
        let mut tables = BTreeMap::<u64, BTreeMap<Base, u64>>::new();
        for piece in &self.pieces {
            *tables.entry(piece.span.table).or_default().entry(piece.id.writer).or_default() += u64::from(piece.bytes);
        }
        let mut small = BTreeSet::new();
        for (table, layers) in tables.into_iter().filter(|(_, layers)| layers.len() >= LAYERS_MAX) {
            let by_size = BTreeSet::from_iter(layers.into_iter().map(|(writer, bytes)| (bytes, writer)));
            small.extend(by_size.into_iter().rev().skip(LAYERS_MAX / 2).map(|(_, writer)| (table, writer)));
        }
        self.remove(|piece| small.contains(&(piece.span.table, piece.id.writer)));
    }
}

pub(crate) fn page_name(base: &Base, number: u64) -> String {
    numbered::name(&format!("{INDEX}/{base}"), number)
}

impl Archive {
    /// What a new base of these slots starts from, and the *parents* that it comes from: for each slot, the newest base
    /// whose index is sound. A parent may be flawed, or of another chain or history, since the new base checks all that it keeps.
    pub fn inherit(&self, slots: Slots) -> Result<(Vec<Base>, Index), Error> {
        let (mut wanted, mut parents, mut index) = (SlotSet::from(slots), Vec::new(), Index::default());
        let mut unreadable = None;
        let Catalogue { bases, flaws, worn, .. } = self.catalogue()?;
        for base in bases {
            let is_noted = flaws.iter().chain(&worn).any(|flaw| *flaw == Flaw::Base(base));
            let share = wanted.intersection(&base.slots.into());
            match (!share.is_empty()).then(|| self.index(&base)) {
                Some(Ok(Some(mut theirs))) => {
                    theirs.narrow(&share);
                    index.pieces.append(&mut theirs.pieces);
                    index.digests.append(&mut theirs.digests);
                    wanted = wanted.without(&share);
                    parents.push(base);
                }
                None | Some(Ok(None) | Err(Error::Damaged(_))) => {}
                Some(Err(Error::Unreadable(..))) if is_noted => {}
                Some(Err(error @ Error::Unreadable(..))) => unreadable = Some(error),
                Some(Err(error)) => return Err(error),
            }
        }
        // One failed read is no reason to upload everything again, unless a scrub has failed too.
        if let Some(error) = unreadable.filter(|_| !wanted.is_empty()) {
            return Err(error);
        }
        let (noted, unlisted) = (self.noted_pieces()?, self.unlisted(&index.pieces)?);
        index.remove(|piece| noted.contains(&piece.id) || unlisted.contains_key(&piece.id));
        index.thin();
        Ok((parents, index))
    }

    /// Saves a base's index, and makes the base count. The log must have reached the entry at which its last rows were read.
    ///
    /// After [`Error::Damaged`] the base can never count. After any other error, repeat the call with the same index.
    pub fn finish_base(&self, base: &Base, parents: &[Base], Index { pieces, digests }: &Index) -> Result<(), Error> {
        let pages = pieces.len().max(digests.len()).div_ceil(PAGE_ENTRIES).max(1) as u64;
        let (mut pieces_left, mut digests_left) = (pieces.chunks(PAGE_ENTRIES), digests.chunks(PAGE_ENTRIES));
        for name in (1..=pages).map(|number| page_name(base, number)) {
            let page = (pieces_left.next().unwrap_or_default(), digests_left.next().unwrap_or_default());
            self.create_as_is(&name, self.key.seal(&name, &page))?;
        }
        // Pruning relies on this order: the index is there before the look at the parents.
        if !self.anchored(parents.into())?.iter().eq(parents) {
            return Err(Error::Damaged(BASES.into()));
        }
        // A bucket that has gone back meanwhile has left a hole, or a scrub has found damage.
        let (noted, unlisted) = (self.noted_pieces()?, self.unlisted(pieces)?);
        if let Some(piece) = pieces.iter().find(|it| noted.contains(&it.id) || unlisted.contains_key(&it.id)) {
            return Err(Error::Damaged(piece.id.object(0)));
        }
        if !self.has_first(&format!("{INDEX}/{base}"), pages)? {
            return Err(Error::Damaged(format!("{INDEX}/{base}")));
        }
        self.create_as_is(&base.manifest(), self.key.seal(&base.manifest(), &Manifest::Pages(pages)))
    }

    pub(crate) fn manifest(&self, base: &Base) -> Result<Manifest, Error> {
        self.fetch_one(&base.manifest())?.readable()?.ok_or_else(|| Error::Damaged(base.manifest()))
    }

    /// The index of a finished base, unless an earlier release wrote that.
    pub fn index(&self, base: &Base) -> Result<Option<Index>, Error> {
        match self.manifest(base)? {
            Manifest::Chunks(_) => Ok(None),
            Manifest::Pages(pages) => self.read_pages(base, pages).map(Some),
        }
    }

    /// The first so many pages of an index. It stops at the first that is missing, since the count may come from a stray name.
    pub(crate) fn read_pages(&self, base: &Base, pages: u64) -> Result<Index, Error> {
        let mut index = Index::default();
        for first in (1..=pages).step_by(PAGES_AT_ONCE) {
            let names = Vec::from_iter((first..=pages).take(PAGES_AT_ONCE).map(|number| page_name(base, number)));
            for (page, name) in self.fetch::<Index>(&names)?.into_iter().zip(names) {
                let mut page = page.readable()?.ok_or(Error::Damaged(name))?;
                index.pieces.append(&mut page.pieces);
                index.digests.append(&mut page.digests);
            }
        }
        Ok(index)
    }

    /// Checks a finished base by its index and the listings. It reads no piece.
    pub(crate) fn inspect(&self, base: &Base) -> Result<Inspection, Error> {
        let pieces = match self.manifest(base) {
            Ok(Manifest::Chunks(count)) if self.has_first(&base.chunks(), count)? => {
                return Ok(Inspection::Chunks(count));
            }
            Ok(Manifest::Chunks(_)) => Err(Error::Damaged(base.chunks())),
            Ok(Manifest::Pages(pages)) => self.read_pages(base, pages).map(|index| index.pieces),
            Err(error) => Err(error),
        };
        let Some(pieces) = crate::if_sound(pieces)? else { return Ok(Inspection::Flawed) };
        let (noted, unlisted) = (self.noted_pieces()?, self.unlisted(&pieces)?);
        let suspect = pieces.iter().filter(|it| noted.contains(&it.id) || unlisted.contains_key(&it.id)).copied();
        Ok(Inspection::Pieces { suspect: suspect.collect(), all: pieces })
    }
}

/// What a base's index and the listings show.
pub(crate) enum Inspection {
    /// An earlier release wrote it, and all of its chunks, so many, are listed.
    Chunks(u64),
    /// Its manifest or index is missing or damaged, or one of its chunks is missing.
    Flawed,
    /// The suspects have a note, or the listings lack a copy of them.
    Pieces { all: Vec<Piece>, suspect: Vec<Piece> },
}
