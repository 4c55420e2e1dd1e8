//! Reads the records of some slots back, for a recovery.
//!
//! It goes from the newest object to the oldest. So it can stop as soon as the store has the rest, a damaged base costs only
//! the time to go on to an older one, and where two histories spent one coin, the later one's record comes first and stands.

use crate::base::{BASES, Base};
use crate::log::{self, LOG, LogObject};
use crate::numbered::End;
use crate::{Archive, Error, if_sound};
use bytes::Bytes;
use tallow_protocol::message::peer::Payload;
use tallow_protocol::{Entry, Mark, Records, SlotSet, Slots};

/// How many objects of the log are fetched side by side.
pub(crate) const OBJECTS_AT_ONCE: usize = 16;
/// The same for pieces, which are larger.
pub(crate) const PIECES_AT_ONCE: u64 = 4;

/// Some records.
#[derive(Clone, Debug, PartialEq)]
pub enum Page {
    /// A piece of a base, in the storage engine's encoding. It may have more slots than were asked for.
    Chunk(Bytes),
    /// Records from the log, in no order.
    Records(Records),
}

/// A pass over the archive.
#[derive(Clone, Debug)]
pub struct Reader {
    archive: Archive,
    /// The slots that no base has supplied yet.
    wanted: SlotSet,
    has: Option<Mark>,
    /// The objects of the log after this number have been read.
    through: u64,
    /// Those that it has yet to come to, oldest first, once they are listed.
    bases: Option<Vec<Base>>,
    current: Option<Reading>,
    damage: Vec<String>,
}

#[derive(Clone, Debug)]
struct Reading {
    base: Base,
    read: u64,
    pieces: u64,
    is_sound: bool,
}

impl Reader {
    /// Reads `slots` as of the log's object `through`. The caller already `has` every record up to some entry, if any.
    pub fn new(archive: Archive, slots: Slots, through: u64, has: Option<Mark>) -> Self {
        Self { archive, wanted: slots.into(), has, through, bases: None, current: None, damage: Vec::new() }
    }

    /// The objects of the log that it had to pass over, and the bases that no older one made up for.
    pub fn damage(&self) -> &[String] {
        &self.damage
    }

    /// The next pages, which may be none, or `None` at the end. After an error it can be called again.
    pub fn read(&mut self) -> Result<Option<Vec<Page>>, Error> {
        let mut next = self.clone();
        let pages = next.step()?;
        *self = next;
        Ok(pages)
    }

    fn step(&mut self) -> Result<Option<Vec<Page>>, Error> {
        if let Some(reading) = self.current.take() {
            return self.read_pieces(reading).map(Some);
        }
        let mut bases = match self.bases.take() {
            Some(bases) => bases,
            None => self.archive.bases_in(BASES)?.into_iter().rev().filter(|it| it.object <= self.through).collect(),
        };
        bases.retain(|base| !self.wanted.intersection(&base.slots.into()).is_empty());
        // A store that has the start of the log reads the rest of it, which is far less than a base.
        let base = bases.pop_if(|base| base.object >= self.through && (self.has.is_none() || self.through == 0));
        let floor = bases.last().filter(|_| self.has.is_none()).map_or(0, |base| base.object);
        self.bases = Some(bases);
        match base {
            _ if self.wanted.is_empty() => Ok(None),
            Some(base) => {
                let pieces = if_sound(self.archive.read(&base.manifest()))?;
                self.current = Some(Reading { base, read: 0, pieces: pieces.unwrap_or(0), is_sound: pieces.is_some() });
                Ok(Some(Vec::new()))
            }
            None if self.through == 0 => Ok(None),
            None => self.read_log(floor).map(Some),
        }
    }

    fn read_pieces(&mut self, mut reading: Reading) -> Result<Vec<Page>, Error> {
        let (base, until) = (reading.base, reading.pieces.min(reading.read + PIECES_AT_ONCE));
        let mut pages = Vec::new();
        for piece in self.archive.read_all(&Vec::from_iter((reading.read + 1..=until).map(|it| base.piece(it))))? {
            let piece = if_sound(piece)?;
            reading.is_sound &= piece.is_some();
            pages.extend(piece.map(Page::Chunk));
        }
        let open = self.wanted.intersection(&base.slots.into());
        if until < reading.pieces {
            self.current = Some(Reading { read: until, ..reading });
        } else if reading.is_sound {
            self.wanted = self.wanted.without(&open);
        } else if !open.without(&self.bases.iter().flatten().map(|older| older.slots).collect()).is_empty() {
            self.damage.push(base.folder());
        }
        Ok(pages)
    }

    /// Reads some of the objects after `floor`.
    fn read_log(&mut self, floor: u64) -> Result<Vec<Page>, Error> {
        let numbers = Vec::from_iter((floor + 1..=self.through).rev().take(OBJECTS_AT_ONCE));
        let mut records = Records::default();
        for (&number, object) in numbers.iter().zip(self.archive.read_log(&numbers)?) {
            self.through = number - 1;
            let Some(object) = if_sound(object)? else {
                self.pass_hole(number)?;
                break;
            };
            if self.take(number, &object, &mut records)? {
                self.wanted = SlotSet::default();
                break;
            }
        }
        Ok(vec![Page::Records(records)])
    }

    /// Goes on at the next object that exists. What is before the first one was pruned, and is in a base.
    fn pass_hole(&mut self, number: u64) -> Result<(), Error> {
        let exists = self.archive.numbers(LOG, 1..=number, End::Highest)?;
        let based: SlotSet = self.bases.iter().flatten().filter(|it| it.object >= number).map(|it| it.slots).collect();
        if !self.wanted.without(&based).is_empty() {
            self.damage.push(log::name(number));
        }
        self.through = exists.first().map_or(0, |last| (*last).min(number - 1));
        // The rest of the log is no longer enough.
        self.has = None;
        Ok(())
    }

    /// Adds an object's records. Returns whether the caller has all that came before them.
    fn take(&mut self, number: u64, object: &LogObject, records: &mut Records) -> Result<bool, Error> {
        let (mut mark, mut is_reached) = (object.after, false);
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
        is_reached |= self.has == Some(object.state.mark);
        if object.begins_chain(number) {
            // What came before the chain may be only in the bases.
            self.has = None;
        }
        Ok(is_reached)
    }
}
