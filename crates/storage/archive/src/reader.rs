//! Reads the records of some slots back, for a recovery.
//!
//! It goes from the newest object to the oldest. So it can stop as soon as the store has the rest, a damaged base costs only
//! the time to go on to an older one, and where two histories spent one coin, the later one's record comes first and stands.

use crate::base::{BASES, Base};
use crate::log::{self, LOG, LogObject};
use crate::{Archive, Error, if_sound};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tallow_protocol::message::peer::Payload;
use tallow_protocol::{Entry, Fingerprint, Generation, Mark, Records, SlotSet, Slots};

/// A reader fetches as many as make about this many bytes, within this count. A quiet bank's objects are tiny, and many.
const BATCH_BYTES: usize = 16 << 20;
const BATCH_MAX: usize = 128;
/// How many pieces are fetched side by side, at least.
pub(crate) const PIECES_AT_ONCE: u64 = 2;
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
    pub damage: Vec<String>,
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
    /// A reader as a lot's cursor, with which whoever has this archive can go on.
    pub(crate) fn cursor(&self, reader: &Reader) -> Bytes {
        borsh::to_vec(&(self.fingerprint(), reader)).expect("our own values can be encoded").into()
    }

    /// Whether a lot's cursor is one of this archive.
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
            Some(Page { mut damage, .. }) if !damage.is_empty() && !skips_damage => {
                Err(Error::Damaged(damage.remove(0)))
            }
            page => Ok(page.map(|page| (page, self.cursor(&reader)))),
        }
    }
}

/// How far a pass over the archive has got. It is small, and serves as a lot's cursor.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Reader {
    /// The slots that no base has supplied yet.
    wanted: SlotSet,
    has: Option<Mark>,
    /// The objects of the log after this number have been read.
    through: u64,
    /// How many of them to fetch next.
    batch: u16,
    /// Those that it has yet to come to, oldest first, once they are listed.
    bases: Option<Vec<Base>>,
    current: Option<Reading>,
    /// Whether it has read a chain back to the bank's first day. What is older is a second copy, or a history that was given up.
    is_whole: bool,
    /// That of the object after `through`, if it has read that.
    origin: Option<Origin>,
    /// A page takes no further object once its records are this large.
    bytes_max: usize,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Reading {
    base: Base,
    read: u64,
    pieces: u64,
    is_sound: bool,
}

impl Reader {
    /// Reads `slots` as of the log's object `through`. The caller already `has` every record up to some entry, if any.
    pub fn new(slots: Slots, through: u64, has: Option<Mark>) -> Self {
        Self {
            wanted: slots.into(),
            has,
            through,
            batch: 4,
            bases: None,
            current: None,
            is_whole: false,
            origin: None,
            bytes_max: PAGE_BYTES,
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
        if let Some(reading) = self.current.take() {
            return self.read_pieces(archive, reading).map(Some);
        }
        let mut bases = match self.bases.take() {
            Some(bases) => bases,
            None => archive.bases_in(BASES)?.into_iter().rev().filter(|it| it.object <= self.through).collect(),
        };
        bases.retain(|base| !self.wanted.intersection(&base.slots.into()).is_empty());
        // A store that has the start of the log reads the rest of it, which is far less than a base.
        let base = bases.pop_if(|base| base.object >= self.through && (self.has.is_none() || self.through == 0));
        let floor = bases.last().filter(|_| self.has.is_none()).map_or(0, |base| base.object);
        self.bases = Some(bases);
        match base {
            _ if self.wanted.is_empty() => Ok(None),
            Some(base) => {
                let pieces = if_sound(archive.read(&base.manifest()))?;
                self.read_pieces(
                    archive,
                    Reading { base, read: 0, pieces: pieces.unwrap_or(0), is_sound: pieces.is_some() },
                )
                .map(Some)
            }
            None if self.through == 0 => Ok(None),
            None => self.read_log(archive, floor).map(Some),
        }
    }

    /// The slots that the bases which it has yet to come to hold as of this object or a later one.
    fn based_at(&self, object: u64) -> SlotSet {
        self.bases.iter().flatten().filter(|base| base.object >= object).map(|base| base.slots).collect()
    }

    fn read_pieces(&mut self, archive: &Archive, mut reading: Reading) -> Result<Page, Error> {
        let at_once = PIECES_AT_ONCE.max((self.bytes_max / PAGE_BYTES) as u64);
        let (base, until) = (reading.base, reading.pieces.min(reading.read + at_once));
        let origin = self.origin.filter(|origin| base.object == self.through && base.object >= origin.chain);
        let mut page = Page { origin, ..Page::default() };
        for piece in archive.read_all(&Vec::from_iter((reading.read + 1..=until).map(|it| base.piece(it))))? {
            let piece: Option<Bytes> = if_sound(piece)?;
            reading.is_sound &= piece.is_some();
            page.chunks.extend(piece);
        }
        if until < reading.pieces {
            self.current = Some(Reading { read: until, ..reading });
            return Ok(page);
        }
        let open = self.wanted.intersection(&base.slots.into());
        if reading.is_sound {
            self.wanted = self.wanted.without(&open);
        } else if !self.is_whole && !self.is_made_up_for(archive, &base, &open)? {
            page.damage.push(base.folder());
        }
        Ok(page)
    }

    /// Whether the chain of a base leads back to another base of these slots, or to the bank's first day.
    fn is_made_up_for(&self, archive: &Archive, base: &Base, slots: &SlotSet) -> Result<bool, Error> {
        let chain = if_sound(archive.read::<LogObject>(&log::name(base.object)))?.and_then(|it| it.state.chain);
        Ok(chain.is_some_and(|chain| chain.is_from_genesis || slots.without(&self.based_at(chain.first)).is_empty()))
    }

    /// Reads some of the objects after `floor`.
    fn read_log(&mut self, archive: &Archive, floor: u64) -> Result<Page, Error> {
        let numbers = Vec::from_iter((floor + 1..=self.through).rev().take(self.batch.into()));
        let (mut page, mut count, mut bytes) = (Page::default(), 0, 0);
        for (&number, object) in numbers.iter().zip(archive.read_log(&numbers)?) {
            let Some(object) = if_sound(object)? else {
                if !self.is_whole && !self.wanted.without(&self.based_at(number)).is_empty() {
                    page.damage.push(log::name(number));
                }
                // It goes on at the next object that exists, and the rest of the log is no longer enough.
                (self.through, self.has) = (archive.last_number(LOG, number - 1)?.unwrap_or(0), None);
                self.origin = None;
                break;
            };
            if page.bytes() > 0 && page.origin != Origin::of(&object) {
                break;
            }
            [page.origin, self.origin] = [Origin::of(&object); 2];
            (self.through, count) = (number - 1, count + 1);
            bytes += borsh::object_length(&object.entries)?;
            self.take(number, &object, &mut page.records)?;
            if self.wanted.is_empty() || page.records.bytes() >= self.bytes_max {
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
                    let wanted = claim.writes.iter().filter(|write| self.wanted.contains(&write.key));
                    wanted.for_each(|write| records.push(write, &claim.spend));
                }
            }
        }
        if is_reached {
            self.wanted = SlotSet::default();
        }
        if let Some(chain) = object.state.chain.filter(|chain| chain.first == number) {
            // What came before the chain may be only in the bases.
            (self.has, self.is_whole) = (None, self.is_whole || chain.is_from_genesis);
        }
        Ok(())
    }
}
