//! Reads the records of some slots back, for a recovery.
//!
//! It goes from the newest object to the oldest, each of which must be the one that the next names, until it has come to the
//! bank's first day or to a sound base of every slot. So it can stop as soon as the store has the rest, and a damaged base costs
//! only the time to go on to an older one. Anything less is a [`Flaw`]. Past one it reads whatever is left, and where two
//! histories spent one coin, the later one's record comes first and stands.
//!
//! An object that the bucket fails to read is never a flaw. The reader goes round it if it can, and otherwise fails, to be called again.

use crate::base::{BASES, Base};
use crate::index::{Index, Manifest, page_name};
use crate::log::{self, LOG, LogObject};
use crate::{Archive, Error, Fetched, Flaw, Span};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tallow_protocol::message::peer::Payload;
use tallow_protocol::{Entry, Fingerprint, Generation, Mark, Records, Restoring, SlotSet, Slots};

/// A reader fetches as many as make about this many bytes, within this count. A quiet bank's objects are tiny, and many.
const BATCH_BYTES: usize = 16 << 20;
const BATCH_MAX: usize = 128;
/// How many whole pieces are fetched side by side, at least, and how many small ones at most.
pub(crate) const PIECES_AT_ONCE: u64 = 2;
const SMALL_PIECES_MAX: usize = 64;
/// About the size of a piece, and that of a page which travels as one message.
pub(crate) const PAGE_BYTES: usize = 4 << 20;

/// One generation within one chain. It gives no key two different records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    generation: Generation,
    /// The chain's first object.
    chain: u64,
}

impl Origin {
    fn of(LogObject { after, state, .. }: &LogObject) -> Option<Self> {
        let generation = Some(after.generation()).filter(|it| *it == state.mark.generation())?;
        Some(Self { generation, chain: state.chain?.first })
    }
}

/// Some records.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Page {
    /// Pieces of a base, in the storage engine's encoding. They may have more slots than were asked for.
    pub chunks: Vec<Bytes>,
    /// Records from the log, in no order.
    pub records: Records,
    /// What it had to pass over, where no other object makes up for that.
    pub damage: Vec<Flaw>,
    /// Where all of it comes from, if that is known.
    pub origin: Option<Origin>,
}

impl Page {
    /// The size of its chunks and records.
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum::<usize>() + self.records.bytes()
    }
}

impl Archive {
    /// A reader as a merge job's cursor, with which whoever has this archive can go on.
    pub(crate) fn cursor(&self, reader: &Reader) -> Bytes {
        borsh::to_vec(&(self.fingerprint(), reader)).expect("our own values can be encoded").into()
    }

    /// The cursor from which to read what a restore has left for later.
    pub fn rest_of_restore(&self, slots: Slots, later: &Restoring) -> Bytes {
        self.cursor(&Reader { part: Part::Only(later.clone()), ..Reader::new(slots, later.object, None) })
    }

    /// Whether a merge job's cursor is one of this archive.
    pub fn has_cursor(&self, cursor: &[u8]) -> bool {
        borsh::from_slice::<(Fingerprint, Reader)>(cursor).is_ok_and(|(archive, _)| archive == self.fingerprint())
    }

    /// The page of about `bytes_max` at such a cursor, and the next cursor, or `None` at the end.
    pub fn read_page(
        &self,
        cursor: &[u8],
        bytes_max: usize,
        skips_damage: bool,
    ) -> Result<Option<(Page, Bytes)>, Error> {
        let (_, reader): (Fingerprint, Reader) = borsh::from_slice(cursor)?;
        let mut reader = Reader { bytes_max, ..reader };
        match reader.step(self)? {
            Some(Page { damage, .. }) if !damage.is_empty() && !skips_damage => Err(damage[0].into()),
            page => Ok(page.map(|page| (page, self.cursor(&reader)))),
        }
    }
}

/// How far a pass over the archive has got. It is small, and serves as a merge job's cursor.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reader {
    /// The slots that no base has supplied yet.
    wanted: SlotSet,
    has: Option<Mark>,
    part: Part,
    /// The objects of the log after this number have been read.
    through: u64,
    /// A scrub reads no object up to this one.
    floor: u64,
    /// How many objects to fetch next.
    batch: u16,
    /// Those that it has yet to come to, oldest first, once they are listed.
    bases: Option<Vec<Base>>,
    current: Option<Reading>,
    /// The bases of which the bucket has failed to read an object. It returns to them if nothing else makes up for them.
    postponed: Vec<Reading>,
    /// The header that the object at `through` must have, if it has read the one after.
    expected: Option<Bytes>,
    /// What stands in the way at `through`, unless bases make up for it, and the highest number at which it can go on.
    obstacle: Option<(Flaw, u64)>,
    /// The last base that was not sound.
    unsound: Option<Base>,
    /// That of the object after `through`, if it has read that.
    origin: Option<Origin>,
    /// A page takes no further object once its records are this large.
    bytes_max: usize,
}

/// Which of the records a [`Reader`] is for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Part {
    All,
    /// All of the log, and of the bases all but this.
    AllBut(Restoring),
    Only(Restoring),
}

impl Part {
    fn takes(&self, span: &Span) -> bool {
        match self {
            Self::All => true,
            Self::AllBut(later) | Self::Only(later) => {
                span.epoch().is_none_or(|epoch| later.defers(epoch)) == matches!(self, Self::Only(_))
            }
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Reading {
    base: Base,
    /// How many pages of its index have been read, or how many of its chunks.
    read: u64,
    /// How many pieces of the next page have been read.
    pieces: u32,
    manifest: Option<Manifest>,
    is_sound: bool,
}

impl Reading {
    fn new(base: Base) -> Self {
        Self { base, read: 0, pieces: 0, manifest: None, is_sound: true }
    }
}

impl Reader {
    /// Reads `slots` as of the log's object `through`. The caller already `has` every record up to some entry, if any.
    pub fn new(slots: Slots, through: u64, has: Option<Mark>) -> Self {
        Self {
            wanted: slots.into(),
            has,
            part: Part::All,
            through,
            floor: 0,
            batch: 4,
            bases: None,
            current: None,
            postponed: Vec::new(),
            expected: None,
            obstacle: None,
            unsound: None,
            origin: None,
            bytes_max: PAGE_BYTES,
        }
    }

    /// Has it leave some records for [later](Archive::rest_of_restore).
    pub(crate) fn less(self, later: Option<Restoring>) -> Self {
        Self { part: later.map_or(Part::All, Part::AllBut), ..self }
    }

    /// Reads some chunks of an earlier release's base, for which nothing makes up.
    pub(crate) fn of_chunks(base: Base, after: u64, through: u64) -> Self {
        let current = Some(Reading { read: after, manifest: Some(Manifest::Chunks(through)), ..Reading::new(base) });
        let obstacle = Some((Flaw::Base(base), 0));
        Self { bases: Some(Vec::new()), current, obstacle, ..Self::new(base.slots, base.object, None) }
    }

    /// Reads some objects of the log and no base, and takes almost none of their records.
    pub(crate) fn of_log(after: u64, through: u64) -> Self {
        Self { bases: Some(Vec::new()), floor: after, ..Self::new(Slots { first: 0, last: 0 }, through, None) }
    }

    /// What a scrub's reader has failed to read, and a reader of the objects of the log that it has yet to come to.
    pub(crate) fn past_unreadable(&self) -> (Flaw, Option<Self>) {
        match self.postponed.first() {
            Some(reading) => (Flaw::Base(reading.base), None),
            None => (Flaw::Log(self.through), Some(Self::of_log(self.floor, self.through - 1))),
        }
    }

    /// The next page, which may be empty, or `None` at the end. After an error it can be called again.
    pub fn read(&mut self, archive: &Archive) -> Result<Option<Page>, Error> {
        let mut next = self.clone();
        let page = next.step(archive)?;
        *self = next;
        Ok(page)
    }

    fn step(&mut self, archive: &Archive) -> Result<Option<Page>, Error> {
        if self.bases.is_none() {
            let header = archive.header(self.through)?;
            let newest = match &self.part {
                Part::All => self.through,
                // The rest is read from there back, so no newer base may stand in for the log after it.
                Part::AllBut(later) => later.object.min(self.through),
                Part::Only(later) if header.as_deref().and_then(log::anchor) == Some(later.anchor) => self.through,
                Part::Only(_) => return Err(Error::Damaged(log::name(self.through))),
            };
            self.bases = Some(archive.bases_in(BASES)?.into_iter().rev().filter(|it| it.object <= newest).collect());
            self.expect(self.through, header);
        }
        if self.current.is_none()
            && let Some(base) = self.next_base()
        {
            self.bases.iter_mut().for_each(|bases| bases.retain(|it| *it != base));
            self.current = Some(Reading::new(base));
        }
        let mut page = if let Some(reading) = self.current.take() {
            match self.read_pieces(archive, reading.clone()) {
                Err(Error::Unreadable(..) | Error::DamagedBase(_)) => {
                    self.postponed.push(reading);
                    Page::default()
                }
                page => page?,
            }
        } else if self.wanted.is_empty() || self.through <= self.floor && self.postponed.is_empty() {
            return Ok(None);
        } else if (self.obstacle.is_some() || self.through == 0) && !self.postponed.is_empty() {
            self.resume(archive)?
        } else {
            match self.read_log(archive) {
                Err(Error::Unreadable(..)) if !self.postponed.is_empty() => self.resume(archive)?,
                page => page?,
            }
        };
        self.postponed.retain(|it| !self.wanted.intersection(&it.base.slots.into()).is_empty());
        let may_be_made_up_for = self.current.as_ref().is_some_and(|it| it.is_sound)
            || self.next_base().is_some()
            || !self.postponed.is_empty();
        if let Some((flaw, limit)) = self.obstacle.take_if(|_| !may_be_made_up_for && !self.wanted.is_empty()) {
            // It has come this far only because that base was not sound, and the log before a base may well have been pruned.
            let unsound = self.unsound.filter(|base| !self.wanted.intersection(&base.slots.into()).is_empty());
            page.damage.push(unsound.map_or(flaw, Flaw::Base));
            (self.through, self.expected) = (archive.last_number(LOG, limit)?.unwrap_or(0), None);
        }
        Ok(Some(page))
    }

    /// Goes on with the first postponed base that the bucket now reads.
    fn resume(&mut self, archive: &Archive) -> Result<Page, Error> {
        let mut index = 0;
        loop {
            match self.read_pieces(archive, self.postponed[index].clone()) {
                Err(Error::Unreadable(..) | Error::DamagedBase(_)) if index + 1 < self.postponed.len() => index += 1,
                page => return page.inspect(|_| _ = self.postponed.remove(index)),
            }
        }
    }

    /// The newest base that it has yet to read, and that has slots which are wanted.
    fn newest_base(&self) -> Option<Base> {
        let is_wanted = |base: &&Base| !self.wanted.intersection(&base.slots.into()).is_empty();
        // A store that has the start of the log reads the rest of it, which is far less than a base.
        self.bases.iter().flatten().rfind(is_wanted).filter(|_| self.has.is_none()).copied()
    }

    fn has_base_since(&self, number: u64) -> bool {
        self.bases.iter().flatten().any(|base| base.object >= number)
    }

    fn next_base(&self) -> Option<Base> {
        self.newest_base().filter(|base| base.object >= self.through)
    }

    /// Goes on to the object that has this number and header. A base that follows another of that number is of no use.
    fn expect(&mut self, number: u64, header: Option<Bytes>) {
        let is_of_use = |base: &Base| base.object != number || base.follows(header.as_deref());
        self.bases.iter_mut().for_each(|bases| bases.retain(is_of_use));
        (self.through, self.expected) = (number, header);
    }

    /// Halts at an object, beyond which the log is not enough.
    fn halt(&mut self, number: u64, flaw: Flaw, go_on_at: u64) {
        (self.through, self.obstacle, self.has, self.origin) = (number, Some((flaw, go_on_at)), None, None);
    }

    /// After an error the reader is as it was.
    fn read_pieces(&mut self, archive: &Archive, mut reading: Reading) -> Result<Page, Error> {
        let base = reading.base;
        if reading.manifest.is_none() {
            reading.manifest = archive.fetch_one(&base.manifest())?.readable()?;
            reading.is_sound = reading.manifest.is_some();
        }
        let at_once = PIECES_AT_ONCE.max((self.bytes_max / PAGE_BYTES) as u64);
        let (chunks, count) = match reading.manifest.unwrap_or(Manifest::Chunks(0)) {
            Manifest::Chunks(count) => {
                let names = Vec::from_iter((reading.read + 1..=count).take(at_once as usize).map(|it| base.chunk(it)));
                reading.read += names.len() as u64;
                (archive.fetch(&names)?, count)
            }
            Manifest::Pages(count) => (self.read_listed(archive, &mut reading, at_once as usize * PAGE_BYTES)?, count),
        };
        let origin = self.origin.filter(|origin| base.object == self.through && base.object >= origin.chain);
        let mut page = Page { origin, ..Page::default() };
        for chunk in chunks {
            let chunk: Option<Bytes> = chunk.readable()?;
            reading.is_sound &= chunk.is_some();
            page.chunks.extend(chunk);
        }
        // Nobody can skip damage in the rest of a restore. So it is postponed too, and read again once it has been mended.
        if !reading.is_sound && matches!(self.part, Part::Only(_)) {
            return Err(Flaw::Base(base).into());
        }
        if reading.read < count {
            self.current = Some(reading);
        } else if reading.is_sound {
            self.wanted = self.wanted.without(&base.slots.into());
        } else {
            self.unsound = Some(base);
        }
        Ok(page)
    }

    /// Reads the next pieces that an index lists, less those of slots that are not wanted.
    fn read_listed(&self, archive: &Archive, at: &mut Reading, bytes_max: usize) -> Result<Vec<Fetched<Bytes>>, Error> {
        let page: Option<Index> = archive.fetch_one(&page_name(&at.base, at.read + 1))?.readable()?;
        at.is_sound &= page.is_some();
        let (listed, mut pieces, mut bytes) = (page.unwrap_or_default().pieces, Vec::new(), 0);
        while let Some(piece) = listed.get(at.pieces as usize).filter(|_| pieces.len() < SMALL_PIECES_MAX) {
            if self.part.takes(&piece.span) && !self.wanted.intersection(&piece.span.slots().into()).is_empty() {
                bytes += piece.bytes as usize;
                // A whole piece is a little over its nominal size.
                if bytes > bytes_max + PAGE_BYTES / 2 && !pieces.is_empty() {
                    break;
                }
                pieces.push(*piece);
            }
            at.pieces += 1;
        }
        if at.pieces as usize >= listed.len() {
            (at.read, at.pieces) = (at.read + 1, 0);
        }
        let chunks = archive.fetch_pieces(&pieces)?;
        // Otherwise the first base after the restore would list the piece again, if some disk has made up for it.
        for (piece, _) in pieces.iter().zip(&chunks).filter(|(_, chunk)| matches!(chunk, Fetched::Damaged)) {
            // A bucket that takes no writes can still be read.
            _ = archive.create(&piece.id.note(), &());
        }
        Ok(chunks)
    }

    /// Reads some of the objects after the next base.
    fn read_log(&mut self, archive: &Archive) -> Result<Page, Error> {
        let floor = self.newest_base().map_or(self.floor, |base| base.object);
        let numbers = Vec::from_iter((floor + 1..=self.through).rev().take(self.batch.into()));
        let (mut page, mut count, mut bytes) = (Page::default(), 0, 0);
        for (&number, object) in numbers.iter().zip(archive.read_log(&numbers)?) {
            let (header, object) = match object {
                Fetched::Sound(header, object) => (header, object),
                Fetched::Damaged => {
                    self.halt(number, Flaw::Log(number), number - 1);
                    break;
                }
                Fetched::Unreadable(_) if count > 0 => break,
                // It has passed bases by, since the log was less to read.
                Fetched::Unreadable(_) if self.has.is_some() && self.has_base_since(number) => {
                    (self.has, self.origin) = (None, None);
                    break;
                }
                Fetched::Unreadable(error) => return Err(error),
            };
            if self.expected.as_ref().is_some_and(|expected| *expected != header) {
                self.halt(number, Flaw::Log(number), number);
                break;
            }
            if page.bytes() > 0 && page.origin != Origin::of(&object) {
                break;
            }
            [page.origin, self.origin] = [Origin::of(&object); 2];
            self.expect(number - 1, object.previous.clone());
            count += 1;
            bytes += borsh::object_length(&object.entries)?;
            self.take(number, &object, &mut page.records)?;
            if self.wanted.is_empty() || self.obstacle.is_some() || page.records.bytes() >= self.bytes_max {
                break;
            }
        }
        let fitting =
            (BATCH_BYTES.max(self.bytes_max) * count / bytes.max(1)).min(self.bytes_max * count / page.bytes().max(1));
        self.batch = fitting.min(2 * count).clamp(1, BATCH_MAX) as u16;
        Ok(page)
    }

    fn take(&mut self, number: u64, object: &LogObject, records: &mut Records) -> Result<(), Error> {
        let (mut mark, mut is_reached) = (object.after, self.has == Some(object.state.mark));
        for entry in &object.entries {
            mark = mark.next(entry.opens(), entry.hash);
            is_reached |= self.has == Some(mark);
            if let Payload::Entry(bytes) = &entry.payload
                && let Entry::Claims(claims) = log::decode(number, bytes)?
            {
                for claim in &claims {
                    let is_read = |epoch| matches!(&self.part, Part::Only(later) if !later.defers(epoch));
                    let wanted = claim.writes.iter().filter(|it| self.wanted.contains(&it.key) && !is_read(it.epoch));
                    wanted.for_each(|write| records.push(write, claim));
                }
            }
        }
        match object.state.chain.filter(|chain| chain.first == number) {
            _ if is_reached => self.wanted = SlotSet::default(),
            // What is older is a second copy, or a history that was given up.
            Some(chain) if chain.is_from_genesis => self.wanted = SlotSet::default(),
            Some(_) => self.halt(number, Flaw::Gap, number - 1),
            None => {}
        }
        Ok(())
    }
}
