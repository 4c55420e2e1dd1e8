//! The archived log: objects numbered from one, each of which continues the one before or begins a [`Chain`].

use crate::append::LINKS_CHECKED;
use crate::numbered::{self, End};
use crate::{Appended, Archive, Error, Fetched, seal};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::io;
use std::ops::RangeInclusive;
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::old::{v5, v6};
use tallow_protocol::{Edition, Entry, Generation, Lineage, Mark, Summary, Timestamp};

pub(crate) const LOG: &str = "log";

pub(crate) fn name(number: u64) -> String {
    numbered::name(LOG, number)
}

/// The folder that must be there already when an object of this name is created. Only its first object begins a log.
pub fn required_folder(path: &str) -> Option<String> {
    let (key, object) = path.split_once('/')?;
    (object.split_once('/')?.0 == LOG && object != name(1)).then(|| format!("{key}/{LOG}"))
}

/// A series of objects that lacks no record. Records from before it are in the archive only once a base has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    /// The number of its first object, which has a summary and no entries.
    pub first: u64,
    /// Log time as of that summary.
    pub began_at: Timestamp,
    /// Whether there were no records before it.
    pub is_from_genesis: bool,
    /// The number of its latest object that has a summary.
    pub last_summary: u64,
}

/// What the log amounts to as of one object. Each object repeats it, so a writer needs to read only the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TipState {
    /// The last entry.
    pub mark: Mark,
    /// Of that entry's generation, or of a later one.
    pub lineage: Lineage,
    /// Log time as of that entry, or of an earlier one.
    pub time: Timestamp,
    /// The value of all inputs ever spent, as of the same entry.
    pub spent: u128,
    /// No earlier generation may write, since a recovery has set out to begin this one.
    pub fence: Generation,
    /// The chain that the next object may continue. There is none after damage, or before the first entry.
    pub chain: Option<Chain>,
    /// Whether the bank has left, is leaving, or has not yet arrived. A later object of the bank's can take that back.
    pub is_abandoned: bool,
    /// How far the log had got, if an operator has [offered](Archive::begin_anew) this place and no leader has written since.
    pub offered_at: Option<Edition>,
    /// While this is the last object, the inputs of later commits are worth no more. At zero there are no later commits.
    pub at_risk: Option<u64>,
}

impl TipState {
    /// The most that commits after `mark` can have spent, if the archive that ends here shows that.
    pub fn loss_bound(&self) -> Option<u64> {
        self.at_risk.filter(|_| self.chain.is_some() && !self.is_abandoned)
    }
}

/// One object of the log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LogObject {
    /// As of its last entry.
    pub state: TipState,
    /// The header of the object before.
    pub previous: Option<Bytes>,
    /// The entry that its own follow.
    pub after: Mark,
    /// All are committed, or wait for nothing but this object.
    pub entries: Vec<LogEntry>,
    /// As of its last entry. Those that a leader writes while it catches up have none.
    pub summary: Option<Summary>,
}

impl seal::Body for LogObject {
    /// It follows the rules of [`v5`].
    fn from_v1(bytes: &[u8]) -> io::Result<Self> {
        v5::whole(bytes, |reader| {
            let state = TipState {
                mark: v5::read(reader)?,
                lineage: v5::read(reader)?,
                time: v5::read(reader)?,
                spent: v5::read(reader)?,
                fence: v5::read(reader)?,
                chain: v5::read(reader)?,
                is_abandoned: v5::read(reader)?,
                offered_at: None,
                at_risk: v5::read(reader)?,
            };
            Ok(Self {
                state,
                previous: v5::read(reader)?,
                after: v5::read(reader)?,
                entries: v5::read(reader)?,
                summary: v5::option(reader, v5::summary)?,
            })
        })
    }

    fn from_v2(bytes: &[u8]) -> io::Result<Self> {
        v5::whole(bytes, |reader| {
            let (state, previous, after, entries) = v5::read(reader)?;
            Ok(Self { state, previous, after, entries, summary: v5::option(reader, v6::summary)? })
        })
    }
}

impl LogObject {
    pub(crate) fn begins_chain(&self, number: u64) -> bool {
        self.state.chain.is_some_and(|chain| chain.first == number)
    }

    /// Applies its entries to the summary as of `after`.
    pub(crate) fn apply_to(&self, number: u64, Summary { history, ledger }: &mut Summary) -> Result<(), Error> {
        for entry in &self.entries {
            history.push(entry.opens(), entry.hash);
            let position = history.head().position;
            match &entry.payload {
                Payload::Entry(bytes) => ledger.apply(position, &decode(number, bytes)?),
                Payload::Recovery(recovery) => ledger.apply_recovery(position, recovery),
                Payload::Empty | Payload::Membership(_) | Payload::Opening(_) => {}
            }
        }
        Ok(())
    }
}

pub(crate) fn decode(number: u64, entry: &[u8]) -> Result<Entry, Error> {
    borsh::from_slice(entry).map_err(|_| Error::Damaged(name(number)))
}

/// The end of the archived log. The default is that of an empty archive.
#[derive(Clone, Debug, Default, Eq)]
pub struct Tip {
    /// The last sound object's number, or that of the last damaged one which follows it without a gap.
    pub number: u64,
    /// That of the last sound object.
    pub state: TipState,
    /// The object at `number` or one of the few before it, if that is missing or damaged.
    pub damage: Option<String>,
    pub(crate) header: Option<Bytes>,
    /// The headers of this object and those before it, newest first, by which its writer [confirms](Archive::confirm) the next ones.
    pub(crate) trail: Vec<Bytes>,
}

/// The trail is only what one writer remembers.
impl PartialEq for Tip {
    fn eq(&self, other: &Self) -> bool {
        self.is_at(other) && (&self.state, &self.damage) == (&other.state, &other.damage)
    }
}

impl Tip {
    /// Whether both are the same object.
    pub(crate) fn is_at(&self, other: &Self) -> bool {
        (self.number, &self.header) == (other.number, &other.header)
    }

    /// The [anchor](crate::Base::anchor) of a base that begins here.
    pub fn anchor(&self) -> Option<u64> {
        self.header.as_deref().and_then(anchor)
    }
}

/// Part of the nonce in an object's header, which is a hash of its content, and so of the whole chain up to it.
pub(crate) fn anchor(header: &[u8]) -> Option<u64> {
    header.last_chunk().copied().map(u64::from_le_bytes)
}

impl Archive {
    /// Finds the end of the log. A name beyond a gap that does not prove authentic is a stray, and no part of the log.
    ///
    /// It looks past no other object that it cannot read, since that may be ahead of every disk.
    pub fn tip(&self) -> Result<Tip, Error> {
        // The lowest run of objects in a row that are not sound, and why one of those could not be read.
        let (mut damaged, mut unreadable) = (None::<RangeInclusive<u64>>, None);
        let (mut sound, mut hole) = (Tip::default(), None);
        for object in self.read_down::<LogObject>(LOG, u64::MAX) {
            let (number, object) = object?;
            if let Fetched::Sound(header, last) = object {
                hole = self.hole_before(number, &last)?;
                sound = Tip { number, state: last.state, header: Some(header), ..Tip::default() };
                break;
            }
            let above = damaged.filter(|run| *run.start() == number + 1);
            unreadable = unreadable.filter(|_| above.is_some()).or(object.readable().err());
            let last = above.map_or(number, |run| *run.end());
            damaged = Some(number..=last);
            // So many in a row are no strays, and the whole log may be unreadable.
            if let Some(error) = unreadable.take_if(|_| last - number >= OBJECTS_AT_ONCE as u64) {
                return Err(error);
            }
        }
        let damaged = damaged.filter(|run| *run.start() == sound.number + 1);
        if let Some(error) = unreadable.filter(|_| damaged.is_some() || sound.number == 0) {
            return Err(error);
        }
        let state = TipState { chain: None, ..sound.state.clone() };
        Ok(match damaged.map(|run| *run.end()) {
            Some(number) => {
                Tip { number, state, damage: Some(name(number)), header: self.header(number)?, ..Tip::default() }
            }
            None if hole.is_none() => sound,
            None => Tip { state, damage: hole.map(name), ..sound },
        })
    }

    /// The nearest object of its chain that this one leads back to within [`LINKS_CHECKED`] links, and that is lost or replaced.
    fn hole_before(&self, number: u64, last: &LogObject) -> Result<Option<u64>, Error> {
        let first = last.state.chain.map_or(number - 1, |chain| chain.first);
        let numbers = Vec::from_iter((first.max(number.saturating_sub(LINKS_CHECKED)).max(1)..number).rev());
        let mut link = Some(last.previous.clone());
        for (&at, object) in numbers.iter().zip(self.read_log(&numbers)?) {
            let is_hole = match &object {
                Fetched::Sound(header, _) => link.is_some_and(|link| link.as_ref() != Some(header)),
                Fetched::Damaged if at + 1 == number => !self.has_object(at, last.previous.as_ref())?,
                // Rot further back is left to the scrubs, as in any older object.
                Fetched::Damaged => self.header(at)?.is_none(),
                Fetched::Unreadable(_) => false,
            };
            if is_hole {
                return Ok(Some(at));
            }
            link = if let Fetched::Sound(_, object) = object { Some(object.previous) } else { None };
        }
        Ok(None)
    }

    /// The last object up to this number that is not damaged.
    pub(crate) fn last_sound(&self, limit: u64) -> Result<Option<(u64, LogObject)>, Error> {
        for object in self.read_down(LOG, limit) {
            let (number, object) = object?;
            if let Some(object) = object.readable()? {
                return Ok(Some((number, object)));
            }
        }
        Ok(None)
    }

    /// The start of an object, which differs for any other content. The next object repeats it, in case this one is unreadable.
    pub(crate) fn header(&self, number: u64) -> Result<Option<Bytes>, Error> {
        if number == 0 {
            return Ok(None);
        }
        match self.read_one(&name(number), Some(seal::HEADER_BYTES)) {
            Err(error @ Error::Unreadable(..)) => match self.fetch_one::<LogObject>(&name(number + 1))? {
                Fetched::Sound(_, next) => Ok(next.previous),
                _ => Err(error),
            },
            header => header,
        }
    }

    /// Whether the object that had this header is still there. One that is listed and unreadable gets the benefit of the doubt,
    /// or it would stop the log. Its successor names the header, so a reader or a scrub would notice another.
    fn has_object(&self, number: u64, header: Option<&Bytes>) -> Result<bool, Error> {
        match self.header(number) {
            Err(Error::Unreadable(..)) => Ok(true),
            found => Ok(found?.as_ref() == header),
        }
    }

    /// Whether the object that was once the last is still there.
    pub(crate) fn has_tip(&self, tip: &Tip) -> Result<bool, Error> {
        self.has_object(tip.number, tip.header.as_ref())
    }

    /// Readies the place for a move. Nodes tell it from a bare mount point by this object, and restores refuse it until the log
    /// has arrived. If the leader takes every number first, this is its own place by another name, and it notes the move there.
    pub fn reserve(&self) -> Result<(), Error> {
        self.amend(|state| TipState { is_abandoned: true, offered_at: None, ..state }).map(drop)
    }

    /// Leaves an operator's word that a leader may take up this place, though the bank's archive cannot be told. It lapses if the
    /// log names any archive after `log_end`. The place may be an old copy, so restores refuse it until the log has arrived.
    pub fn begin_anew(&self, log_end: Edition) -> Result<(), Error> {
        let offer = |state| TipState { offered_at: Some(log_end), is_abandoned: true, at_risk: None, ..state };
        let is_written = self.amend(offer)?;
        if is_written { Ok(()) } else { Err(io::Error::other("a bank keeps writing there").into()) }
    }

    /// Checks a place that the bank is to take up, appends an object that has no entries, and says whether it found a free number.
    fn amend(&self, change: impl Fn(TipState) -> TipState) -> Result<bool, Error> {
        self.note_what_is_missing()?;
        for _ in 0..AMEND_TRIES {
            let tip = self.tip()?;
            if let Appended::Done(_) = self.append(&tip, change(tip.state.clone()), Vec::new(), None)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The outline and the books as of `tip`, or as near to it as damage allows. An empty archive has none.
    pub fn summary(&self, tip: &Tip) -> Result<Option<Summary>, Error> {
        Ok(self.last_summary(tip, None)?.map(|(_, summary)| summary))
    }

    /// The same, with the last object that it accounts for. It reads nothing again that a `known` summary accounts for.
    pub(crate) fn last_summary(
        &self,
        tip: &Tip,
        mut known: Option<(u64, Summary)>,
    ) -> Result<Option<(u64, Summary)>, Error> {
        let mut limit = tip.number;
        let (mut through, mut summary) = loop {
            if let Some(known) = known.take_if(|(through, _)| (limit..=tip.number).contains(through)) {
                break known;
            }
            let Some((number, object)) = self.last_sound(limit)? else { return Ok(None) };
            match object.summary {
                Some(summary) => break (number, summary),
                None => limit = object.state.chain.map_or(number, |chain| chain.last_summary).min(number - 1),
            }
        };
        self.read_listed_log(through + 1..=tip.number, |number, object| {
            match object.readable()? {
                Some(LogObject { summary: Some(later), .. }) => summary = later,
                Some(object) if object.after == summary.history.head() => object.apply_to(number, &mut summary)?,
                _ => return Ok(()),
            }
            through = number;
            Ok(())
        })?;
        Ok(Some((through, summary)))
    }

    pub(crate) fn read_log(&self, numbers: &[u64]) -> Result<Vec<Fetched<LogObject>>, Error> {
        self.fetch(&Vec::from_iter(numbers.iter().copied().map(name)))
    }

    /// Passes each of these objects that is listed to `take`, in order. The numbers between them may be billions.
    pub(crate) fn read_listed_log(
        &self,
        mut range: RangeInclusive<u64>,
        mut take: impl FnMut(u64, Fetched<LogObject>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while !range.is_empty() {
            let listed = self.numbers(LOG, range.clone(), End::Lowest)?;
            let Some(last) = listed.last() else { break };
            range = last + 1..=*range.end();
            for numbers in listed.chunks(OBJECTS_AT_ONCE) {
                numbers.iter().zip(self.read_log(numbers)?).try_for_each(|(number, object)| take(*number, object))?;
            }
        }
        Ok(())
    }
}

/// How often an operator's object may lose its number to a leader's.
const AMEND_TRIES: usize = 8;
/// How many objects of the log are fetched side by side.
const OBJECTS_AT_ONCE: usize = 16;
