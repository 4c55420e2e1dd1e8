//! Writes one base, and uploads only the rows that the archive lacks.
//!
//! It starts from the [`Index`] of the last base, and sweeps each table in *windows*. It leaves a window only once the index's pieces
//! have exactly the store's rows there, which it learns in the cheapest of three ways:
//!
//! 1. The rows have the window's digest, so nothing has changed.
//! 2. It guesses which rows are new, from the prefixes that pieces begin with, and the other rows have that digest.
//! 3. It reads the pieces. One that is damaged, or has a row that the store lacks, is taken out, and its span is swept again.
//!
//! So only content decides. It does not matter which store wrote the last base, how its files were merged, what stage an epoch is in,
//! or whether there has been a gap or a recovery since.

use bytes::Bytes;
use std::collections::VecDeque;
use std::collections::btree_map::{BTreeMap, Entry};
use tallow_archive::{Archive, Base, Digest, Error, Index, Piece, PieceId, Span};
use tallow_runs::{Damage, Excerpt, Snapshot, TableNumber};

/// A digest covers about one piece's worth of rows. It can still be checked once those have grown so many times.
const GROWTH_MAX: usize = 4;
/// How many windows one step reads, and how many pieces it leaves to upload, before it ends.
const WINDOWS_PER_STEP: usize = 256;
const UPLOADS_PER_STEP: usize = 8;

/// What a [`Writer`] needs for its next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A call of [`Writer::exchange`].
    Bucket,
    /// A call of [`Writer::read`].
    Snapshot,
    /// A call of [`Writer::finish`].
    Finish,
}

/// A base that is being written. Each of its steps blocks.
#[derive(Debug)]
pub struct Writer {
    base: Base,
    piece_bytes: usize,
    /// The bases that it has inherited from, once it has.
    parents: Option<Vec<Base>>,
    /// The index, less the table that is being swept.
    tables: BTreeMap<TableNumber, Index>,
    /// The pieces of serials whose epochs have been archived. They show which tombstones are new.
    archived: Vec<Piece>,
    sweep: Option<Sweep>,
    /// The table that was swept last.
    swept: Option<TableNumber>,
    /// Pieces that the index lists already, and that are still to be uploaded.
    uploads: VecDeque<(Piece, Vec<u64>, Bytes)>,
    pieces_cut: u32,
    bytes_written: u64,
}

/// The progress through one table.
#[derive(Debug)]
struct Sweep {
    table: TableNumber,
    /// What is left of the table, unless all is swept.
    rest: Option<Span>,
    pieces: Vec<Piece>,
    /// The digests before `rest`, which leave no gap, and the inherited ones within it.
    behind: Vec<Digest>,
    ahead: VecDeque<Digest>,
    /// Rows that are new and in no piece yet, and the prefix from which they were gathered.
    unsent: (Excerpt, u64),
    /// The window at the start of `rest`, if it takes the bucket to tell what is new in it.
    changed: Option<Window>,
    /// What it has read of pieces that reach beyond the last window.
    prefixes: BTreeMap<PieceId, Option<Vec<u64>>>,
    rows: BTreeMap<PieceId, Option<Excerpt>>,
}

#[derive(Debug)]
struct Window {
    span: Span,
    /// The store's.
    rows: Excerpt,
    /// That of the pieces' rows, if the index has it for just this span.
    hash: Option<[u8; 16]>,
}

fn hash(rows: &Excerpt) -> [u8; 16] {
    Digest::hash(&rows.canonical())
}

impl Writer {
    /// Begins a base whose pieces have about this size.
    pub fn new(base: Base, piece_bytes: usize) -> Self {
        let (parents, tables, archived, sweep, swept, uploads, pieces_cut, bytes_written) = Default::default();
        Self { base, piece_bytes, parents, tables, archived, sweep, swept, uploads, pieces_cut, bytes_written }
    }

    /// What it needs next.
    pub fn need(&self) -> Need {
        match &self.sweep {
            _ if self.parents.is_none() || !self.uploads.is_empty() => Need::Bucket,
            Some(Sweep { changed: Some(_), .. }) => Need::Bucket,
            None if self.swept == Some(TableNumber::TOMBSTONES) => Need::Finish,
            _ => Need::Snapshot,
        }
    }

    /// How much it has uploaded since the last call.
    pub fn take_bytes_written(&mut self) -> u64 {
        std::mem::take(&mut self.bytes_written)
    }

    /// Reads some windows. The snapshot must be complete for the base's slots, and no older than the last one.
    pub fn read(&mut self, snapshot: &Snapshot) -> Result<(), Damage> {
        let (held, bytes_max, mut bytes) = (snapshot.tables(), GROWTH_MAX * self.piece_bytes, 0);
        for _ in 0..WINDOWS_PER_STEP {
            let is_held =
                |sweep: &&mut Sweep| sweep.table == TableNumber::TOMBSTONES || held.binary_search(&sweep.table).is_ok();
            let Some((rest, sweep)) = self.sweep.as_mut().filter(is_held).and_then(|it| it.rest.zip(Some(it))) else {
                if self.next_table(&held) { continue } else { break }
            };
            let next = sweep.ahead.front().copied();
            let limit = next.map_or(rest.last, |Digest { span, .. }| match span.first == rest.first {
                true => span.last,
                false => span.first - 1,
            });
            let (rows, last) = snapshot.excerpt(sweep.table, rest.first..=limit, bytes_max)?;
            let span = Span { last, ..rest };
            let window = Window { span, hash: next.filter(|it| it.span == span).map(|it| it.hash), rows };
            bytes += window.rows.bytes();
            if let Some(hash) = window.hash.filter(|it| *it == hash(&window.rows)) {
                sweep.pass(&[Digest { span, hash }]);
            } else if sweep.pieces.iter().any(|piece| piece.span.meets(&span)) {
                sweep.changed = Some(window);
                break;
            } else {
                self.accept(&window, &window.rows);
            }
            if bytes >= bytes_max || self.uploads.len() >= UPLOADS_PER_STEP {
                break;
            }
        }
        Ok(())
    }

    /// Ends the present table and begins the next. Returns false if there is none.
    fn next_table(&mut self, held: &[TableNumber]) -> bool {
        self.cut(true);
        if let Some(Sweep { table, pieces, behind, .. }) = self.sweep.take() {
            self.tables.insert(table, Index { pieces, digests: behind });
            self.swept = Some(table);
        }
        if self.swept == Some(TableNumber::TOMBSTONES) {
            return false;
        }
        // The store has no rows in these, as when their epoch has been archived. The tombstones are still to come, and are read
        // from this snapshot or a later one.
        for (table, index) in self.tables.extract_if(.., |table, _| held.binary_search(table).is_err()) {
            self.archived.extend(index.pieces.into_iter().filter(|_| table.is_serials()));
        }
        let Some(&table) = held.get(held.partition_point(|table| Some(*table) <= self.swept)) else {
            self.swept = Some(TableNumber::TOMBSTONES);
            return false;
        };
        let Index { pieces, mut digests } = self.tables.remove(&table).unwrap_or_default();
        digests.sort_unstable_by_key(|digest| digest.span);
        let all = Span::of(table.0, self.base.slots);
        let (behind, changed, prefixes, rows) = Default::default();
        let (rest, ahead, unsent) = (Some(all), digests.into(), (Excerpt::empty(table), all.first));
        self.sweep = Some(Sweep { table, rest, pieces, behind, ahead, unsent, changed, prefixes, rows });
        true
    }

    /// Inherits, uploads or compares. After [`Error::Damaged`] the base must be given up, and after any other error it can go on.
    pub fn exchange(&mut self, archive: &Archive) -> Result<(), Error> {
        if self.parents.is_none() {
            archive.write_heartbeat(&self.base, 1)?;
            let (parents, Index { pieces, digests }) = archive.inherit(self.base.slots)?;
            for piece in pieces {
                self.tables.entry(TableNumber(piece.span.table)).or_default().pieces.push(piece);
            }
            for digest in digests {
                self.tables.entry(TableNumber(digest.span.table)).or_default().digests.push(digest);
            }
            self.parents = Some(parents);
        }
        while let Some((piece, prefixes, chunk)) = self.uploads.front() {
            self.bytes_written += archive.write_piece(piece, prefixes, chunk)? as u64;
            self.uploads.pop_front();
        }
        let Some(sweep) = &mut self.sweep else { return Ok(()) };
        let Some(window) = sweep.changed.take() else { return Ok(()) };
        let found = sweep.guess(&window, &self.archived, archive).and_then(|guess| match guess {
            Some(new) => Ok(Ok(new)),
            None => sweep.compare(&window, archive),
        });
        match found {
            Ok(Ok(new)) => self.accept(&window, &new),
            Ok(Err(unfit)) => self.take_out(&unfit),
            Err(error) => {
                sweep.changed = Some(window);
                return Err(error);
            }
        }
        Ok(())
    }

    /// Passes a window in which the pieces have all rows but these, and no others.
    fn accept(&mut self, Window { span, rows, .. }: &Window, new: &Excerpt) {
        let sweep = self.sweep.as_mut().expect("a window belongs to a sweep");
        let (bytes, mut digests) = (rows.bytes(), Vec::<Digest>::new());
        let parts = rows.split(bytes.div_ceil(bytes.div_ceil(self.piece_bytes).max(1)));
        for part in if parts.is_empty() { std::slice::from_ref(rows) } else { &parts } {
            let mut first = span.first;
            if let Some((before, prefix)) = digests.last_mut().zip(part.prefixes().next()) {
                (before.span.last, first) = (prefix - 1, prefix);
            }
            digests.push(Digest { span: Span { first, ..*span }, hash: hash(part) });
        }
        sweep.pass(&digests);
        sweep.unsent.0.append(new);
        self.cut(false);
    }

    /// Makes pieces of the unsent rows: of all, or of as many as fill whole pieces.
    fn cut(&mut self, takes_all: bool) {
        let Some(Sweep { table, pieces, unsent: (unsent, from), .. }) = &mut self.sweep else { return };
        if !takes_all && unsent.bytes() <= self.piece_bytes {
            return;
        }
        let (mut parts, end) = (unsent.split(self.piece_bytes), Span::of(table.0, self.base.slots).last);
        *unsent = parts.pop_if(|_| !takes_all).unwrap_or_else(|| Excerpt::empty(*table));
        for rows in parts {
            let mut prefixes = Vec::from_iter(rows.prefixes());
            let span = Span { table: table.0, first: prefixes[0], last: prefixes[prefixes.len() - 1] };
            // Keys are spread evenly, so the rest of the table has new rows about as densely as this piece.
            let spread = if takes_all { 1.0 } else { (end - *from) as f64 / (span.last - *from).max(1) as f64 };
            let rows_left = (rows.len() as f64 * spread).min(f64::from(u32::MAX)) as u64;
            let chunk = crate::copy::encode(&rows.into_chunk(self.base.slots, *from, rows_left));
            // Outputs and tombstones are not much longer than their prefixes, and seldom gain rows that prefixes would show.
            prefixes.retain(|_| table.is_serials());
            (self.pieces_cut, *from) = (self.pieces_cut + 1, span.last.saturating_add(1));
            let id = PieceId { writer: self.base, number: self.pieces_cut };
            let piece = Piece { id, span, bytes: chunk.len() as u32, prefixes: prefixes.len() as u32 };
            pieces.push(piece);
            self.uploads.push_back((piece, prefixes, chunk));
        }
    }

    /// Takes pieces out of the present table, and goes back to the first digest that counted on them.
    fn take_out(&mut self, unfit: &[PieceId]) {
        self.cut(true);
        let sweep = self.sweep.as_mut().expect("a window belongs to a sweep");
        let digests = Vec::from_iter(sweep.behind.drain(..).chain(sweep.ahead.drain(..)));
        let mut index = Index { pieces: std::mem::take(&mut sweep.pieces), digests };
        index.remove(|piece| unfit.contains(&piece.id));
        let stopped_at = sweep.rest.expect("the window was not passed").first;
        let mut rest = Span::of(sweep.table.0, self.base.slots);
        (sweep.pieces, sweep.ahead) = (index.pieces, index.digests.into());
        while let Some(digest) = sweep.ahead.pop_front_if(|it| it.span.first == rest.first && it.span.last < stopped_at)
        {
            rest.first = digest.span.last + 1;
            sweep.behind.push(digest);
        }
        (sweep.rest, sweep.unsent.1) = (Some(rest), rest.first);
    }

    /// Saves the index, which makes the base count. Errors are as for [`Self::exchange`].
    pub fn finish(&self, archive: &Archive) -> Result<(), Error> {
        assert_eq!(self.need(), Need::Finish, "a base counts only once every table is swept");
        let mut whole = Index::default();
        for Index { pieces, digests } in self.tables.values() {
            whole.pieces.extend(pieces);
            whole.digests.extend(digests);
        }
        archive.finish_base(&self.base, self.parents.as_deref().unwrap_or_default(), &whole)
    }
}

impl Sweep {
    /// Moves on past these digests, which follow each other from the start of `rest`.
    fn pass(&mut self, digests: &[Digest]) {
        let last = digests.last().expect("even a window with no rows has a digest").span.last;
        self.behind.extend(digests);
        while self.ahead.pop_front_if(|digest| digest.span.first <= last).is_some() {}
        self.rest = self.rest.filter(|rest| last < rest.last).map(|rest| Span { first: last + 1, ..rest });
    }

    /// The new rows of a window, if prefixes tell them apart and its digest bears that out.
    ///
    /// A serial is new if no piece has its prefix. A tombstone is new if one of the `archived` pieces has its prefix.
    fn guess(&mut self, window: &Window, archived: &[Piece], archive: &Archive) -> Result<Option<Excerpt>, Error> {
        let (Window { span, rows, .. }, is_listed_new) = (window, self.table == TableNumber::TOMBSTONES);
        let Some(expected) = window.hash else { return Ok(None) };
        let sources = if is_listed_new { archived } else { &self.pieces };
        let sources = Vec::from_iter(sources.iter().filter(|piece| piece.span.meets(span)));
        self.prefixes.retain(|id, _| sources.iter().any(|piece| piece.id == *id));
        let mut listed = Vec::new();
        for piece in sources {
            if let Entry::Vacant(unread) = self.prefixes.entry(piece.id) {
                unread.insert(archive.read_prefixes(piece)?);
            }
            let Some(all) = &self.prefixes[&piece.id] else { return Ok(None) };
            listed.extend(&all[all.partition_point(|it| *it < span.first)..all.partition_point(|it| *it <= span.last)]);
        }
        listed.sort();
        let is_new = Vec::from_iter(rows.prefixes().map(|it: u64| listed.binary_search(&it).is_ok() == is_listed_new));
        Ok((hash(&rows.select(&is_new, false)) == expected).then(|| rows.select(&is_new, true)))
    }

    /// The rows of a window that no piece has, or else the pieces that are damaged or have a row that the store lacks.
    fn compare(&mut self, window: &Window, archive: &Archive) -> Result<Result<Excerpt, Vec<PieceId>>, Error> {
        let Window { span, rows, .. } = window;
        let pieces = Vec::from_iter(self.pieces.iter().filter(|piece| piece.span.meets(span)));
        self.rows.retain(|id, _| pieces.iter().any(|piece| piece.id == *id));
        let (mut is_archived, mut unfit) = (vec![false; rows.len()], Vec::new());
        for piece in pieces {
            if let Entry::Vacant(unread) = self.rows.entry(piece.id) {
                let chunk = archive.read_piece(piece)?.and_then(|chunk| borsh::from_slice(&chunk).ok());
                unread.insert(chunk.and_then(|chunk| Excerpt::of_chunk(chunk, self.table)));
            }
            let theirs = self.rows[&piece.id].as_ref();
            if !theirs.is_some_and(|theirs| rows.flag_shared(theirs, span.first..=span.last, &mut is_archived)) {
                unfit.push(piece.id);
            }
        }
        Ok(if unfit.is_empty() { Ok(rows.select(&is_archived, false)) } else { Err(unfit) })
    }
}
