//! Pieces: rows of one table, which are uploaded once and which any number of bases may then list.
//!
//! Each piece is two objects with the same content, and either is enough. A piece of serials begins with the prefixes of its rows,
//! which are sealed apart, so that the writer of the next base can read just those.

use crate::base::Base;
use crate::{Archive, Error, Fetched, numbered, seal};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use tallow_protocol::Slots;

/// The folders of the first copies and of the second.
pub(crate) const COPIES: [&str; 2] = ["rows-1", "rows-2"];
/// The folder of the notes that a copy of some piece is missing, damaged or unreadable.
pub(crate) const NOTES: &str = "damaged";

/// Names a piece. No two pieces ever have one name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PieceId {
    /// The base for which it was uploaded.
    pub writer: Base,
    /// That base numbers its uploads from one.
    pub number: u32,
}

impl PieceId {
    /// The object that is its first copy, for 0, or its second.
    pub(crate) fn object(&self, copy: usize) -> String {
        numbered::name(&format!("{}/{}", COPIES[copy], self.writer), self.number.into())
    }

    pub(crate) fn note(&self) -> String {
        format!("{NOTES}/{}.{}", self.writer, self.number)
    }

    fn parse(note: &str) -> Option<Self> {
        let (writer, number) = note.split_once('.')?;
        Some(Self { writer: Base::parse(writer)?, number: number.parse().ok()? })
    }
}

/// What an [`Index`](crate::Index) says of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// Its name.
    pub id: PieceId,
    /// Its table and the prefixes of its first and last row. Other pieces may have rows between those.
    pub span: Span,
    /// The size of its chunk.
    pub bytes: u32,
    /// How many prefixes precede the chunk: one for each row, or none.
    pub prefixes: u32,
}

/// A stretch of one table. A *prefix* is the first eight bytes of a key, and begins with the key's slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// Twice the epoch, plus one for its outputs. The tombstones have the highest number.
    pub table: u64,
    /// The lowest prefix.
    pub first: u64,
    /// The highest.
    pub last: u64,
}

impl Span {
    /// All of a table in these slots.
    pub fn of(table: u64, Slots { first, last }: Slots) -> Self {
        Self { table, first: u64::from(first) << 48, last: u64::from(last) << 48 | u64::MAX >> 16 }
    }

    /// The epoch of its table, unless that is the tombstones.
    pub(crate) fn epoch(&self) -> Option<tallow_protocol::EpochNumber> {
        (self.table >> 1).try_into().ok()
    }

    /// The slots that it touches.
    pub fn slots(&self) -> Slots {
        Slots { first: (self.first >> 48) as u16, last: (self.last >> 48) as u16 }
    }

    /// Whether the two share a prefix, whatever their tables.
    pub fn meets(&self, other: &Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

impl Piece {
    /// How many bytes of each object precede the sealed chunk.
    fn prefix_bytes(&self) -> usize {
        if self.prefixes == 0 {
            0
        } else {
            seal::OVERHEAD + size_of::<u32>() + size_of::<u64>() * self.prefixes as usize
        }
    }
}

fn prefixes_name(object: &str) -> String {
    format!("{object}#prefixes")
}

impl Archive {
    /// Saves both copies of a piece, and returns their size. The chunk is in the storage engine's encoding.
    ///
    /// After an error, repeat it with the same content, since the first try may have been saved.
    pub fn write_piece(&self, piece: &Piece, prefixes: &[u64], chunk: &Bytes) -> Result<usize, Error> {
        assert_eq!((piece.prefixes as usize, piece.bytes as usize), (prefixes.len(), chunk.len()));
        let write = |copy| {
            let name = piece.id.object(copy);
            let start = (!prefixes.is_empty()).then(|| self.key.seal(&prefixes_name(&name), &prefixes));
            let sealed = Bytes::from([start.unwrap_or_default(), self.key.seal(&name, chunk)].concat());
            self.create_as_is(&name, sealed.clone()).map(|()| sealed.len())
        };
        (0..COPIES.len()).map(write).sum()
    }

    /// The prefixes of a piece's rows, unless it has none or no copy gives them.
    pub fn read_prefixes(&self, piece: &Piece) -> Result<Option<Vec<u64>>, Error> {
        for name in (0..COPIES.len()).filter(|_| piece.prefixes > 0).map(|copy| piece.id.object(copy)) {
            let sealed =
                self.read_raw(std::slice::from_ref(&name), Some(piece.prefix_bytes()))?.remove(0).ok().flatten();
            if let Ok(prefixes) = self.key.open(&prefixes_name(&name), &sealed.unwrap_or_default()) {
                return Ok(Some(prefixes));
            }
        }
        Ok(None)
    }

    /// The chunk of a piece, unless the bucket gives no sound copy just now.
    pub fn read_piece(&self, piece: &Piece) -> Result<Option<Bytes>, Error> {
        Ok(self.fetch_pieces(&[*piece])?.remove(0).readable().ok().flatten())
    }

    /// Reads pieces side by side, each from its first copy or else its second. One is damaged only if both copies are.
    pub(crate) fn fetch_pieces(&self, pieces: &[Piece]) -> Result<Vec<Fetched<Bytes>>, Error> {
        let firsts = self.fetch_copies(&Vec::from_iter(pieces.iter().map(|piece| (*piece, 0))))?;
        let either = |(piece, first): (&Piece, _)| match first {
            Fetched::Sound(..) => Ok(first),
            _ => Ok(match self.fetch_copies(&[(*piece, 1)])?.remove(0) {
                Fetched::Damaged => first,
                second => second,
            }),
        };
        pieces.iter().zip(firsts).map(either).collect()
    }

    /// Reads single copies side by side, and checks every byte of each.
    pub(crate) fn fetch_copies(&self, copies: &[(Piece, usize)]) -> Result<Vec<Fetched<Bytes>>, Error> {
        let names = Vec::from_iter(copies.iter().map(|(piece, copy)| piece.id.object(*copy)));
        self.fetch_with(&names, |index, sealed| {
            let (name, length) = (&names[index], copies[index].0.prefix_bytes());
            let (start, rest) = sealed.split_at_checked(length).ok_or_else(|| Error::Damaged(name.clone()))?;
            if length > 0 {
                self.key.open::<Vec<u64>>(&prefixes_name(name), start)?;
            }
            self.key.open(name, rest)
        })
    }

    /// Those of these pieces of which the listings lack a copy, each with how many copies they do show.
    pub(crate) fn unlisted(&self, pieces: &[Piece]) -> Result<BTreeMap<PieceId, usize>, Error> {
        let mut listed = BTreeMap::from_iter(pieces.iter().map(|piece| (piece.id, 0)));
        for writer in BTreeSet::from_iter(pieces.iter().map(|piece| piece.id.writer)) {
            for folder in COPIES {
                for id in self.pieces_in(folder, writer)? {
                    listed.entry(id).and_modify(|count| *count += 1);
                }
            }
        }
        listed.retain(|_, count| *count < COPIES.len());
        Ok(listed)
    }

    /// The pieces that a base uploaded, and of which one of the [`COPIES`] has an object.
    pub(crate) fn pieces_in(&self, folder: &str, writer: Base) -> Result<impl Iterator<Item = PieceId> + use<>, Error> {
        let numbers = self.all_numbers(&format!("{folder}/{writer}"))?.into_iter();
        Ok(numbers.filter_map(move |number| Some(PieceId { writer, number: number.try_into().ok()? })))
    }

    /// The pieces of which someone has found a copy bad. No new base lists them, and pruning reads them.
    pub(crate) fn noted_pieces(&self) -> Result<BTreeSet<PieceId>, Error> {
        Ok(self.bucket.list(&self.path(NOTES))?.iter().filter_map(|note| PieceId::parse(note)).collect())
    }
}
