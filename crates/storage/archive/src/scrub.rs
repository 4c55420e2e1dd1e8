//! Finds damage before a restore needs the object, and leaves a [note](crate::notes) of it. An object that the bucket fails to read
//! gets a note too, and holds up no other.
//!
//! A scrub of some slots, or of the log, lists every object and reads a share of them. Each object has a fixed moment in a *cycle*
//! of log time, and a scrub reads those whose moment has passed since the last scrub's *mark*. So a scrub that was missed or cut
//! short is made up for by the next, whichever store runs that. The log has no second copy, so its new objects are all read too.

use crate::base::{Base, Catalogue};
use crate::index::Inspection;
use crate::log::LOG;
use crate::notes::Note;
use crate::numbered::End;
use crate::piece::Piece;
use crate::reader::PAGE_BYTES;
use crate::{Archive, Error, Fetched, Flaw, Reader, Schedule};
use std::collections::BTreeSet;
use tallow_protocol::{SlotSet, Slots, Timestamp};

/// The folder of the marks.
const MARKS: &str = "scrubs";
/// So many objects of the log, or chunks of an earlier release's base, share their moment.
const BLOCK: u64 = 64;
/// How many pieces one step reads at most.
const PIECES_MAX: usize = 32;

/// Says that a scrub has ended, which began when the log ended at this time and object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Mark {
    time: Timestamp,
    object: u64,
    /// Those of the bases. A scrub of the log has none.
    slots: Option<Slots>,
}

impl Mark {
    fn name(&self) -> String {
        let subject = self.slots.map(|Slots { first, last }| format!("-{first:05}-{last:05}")).unwrap_or_default();
        format!("{MARKS}/{}-{}{subject}", self.time, self.object)
    }

    fn parse(name: &str) -> Option<Self> {
        let (time, object, slots) = match name.split('-').map(|it| it.parse().ok()).collect::<Option<Vec<u64>>>()?[..] {
            [time, object] => (time, object, None),
            [time, object, first, last] if first <= last => {
                (time, object, Some(Slots { first: first.try_into().ok()?, last: last.try_into().ok()? }))
            }
            _ => return None,
        };
        Some(Self { time, object, slots })
    }

    /// The latest of these marks, which are newest first, since which all of this one's subject has been scrubbed.
    fn last_among<'a>(&self, marks: impl IntoIterator<Item = &'a Self>) -> Option<&'a Self> {
        let mut covered = SlotSet::default();
        marks.into_iter().find(|mark| match (self.slots, mark.slots) {
            (Some(own), Some(theirs)) => {
                covered = covered.union(&theirs.into());
                covered.covers(own)
            }
            (own, theirs) => own == theirs,
        })
    }
}

/// The part of a cycle that one scrub reads.
#[derive(Clone, Copy, Debug)]
struct Share {
    since: Timestamp,
    seconds: u64,
    cycle: u64,
}

impl Share {
    /// Whether it has the moment of the object with this number in this series. The second copy's is half a cycle later.
    fn has(&self, series: u32, number: u64, copy: usize) -> bool {
        // Multiples of the golden ratio spread any stretch of numbers evenly over the cycle.
        let phase = (number + u64::from(series)).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add((copy as u64) << 63);
        let moment = ((u128::from(phase) * u128::from(self.cycle)) >> 64) as u64;
        (moment + self.cycle - self.since % self.cycle) % self.cycle < self.seconds
    }
}

/// A scrub of the bases of some slots, or of the log.
#[derive(Debug)]
pub struct Scrub {
    /// The archive when it began.
    catalogue: Catalogue,
    mark: Mark,
    schedule: Schedule,
    /// What is left, last first.
    steps: Vec<Step>,
    unreadable: Option<Error>,
}

#[derive(Clone, Debug)]
pub(crate) enum Step {
    Plan,
    /// Lists the log from this number on.
    ListLog(u64),
    /// Reads some of the log, or of an earlier release's base, as a restore would.
    Walk(Box<Reader>),
    /// Notes that a base's index is bad, or that its chunks are not all listed, if that shows again.
    Inspect(Base),
    /// Reads these copies.
    Read(Vec<(Piece, usize)>),
    Mark,
}

impl Catalogue {
    /// A scrub of the bases of some slots, or with none of the present chain. One should follow in each [turn](Schedule::turn).
    pub fn scrub(&self, slots: Option<Slots>, schedule: Schedule) -> Scrub {
        let mark = Mark { time: self.tip.state.time, object: self.tip.number, slots };
        Scrub { catalogue: self.clone(), mark, schedule, steps: vec![Step::Plan], unreadable: None }
    }
}

impl Scrub {
    /// About how many steps are left. At zero it has ended.
    pub fn steps_left(&self) -> usize {
        self.steps.len()
    }

    /// Why the bucket has failed to read an object that it has left a note of since the last call, if it has.
    pub fn take_unreadable(&mut self) -> Option<Error> {
        self.unreadable.take()
    }
}

impl Archive {
    /// Takes the next step of a scrub, and returns the flaws that it has left notes of. After an error it can be called again.
    pub fn scrub(&self, scrub: &mut Scrub) -> Result<Vec<Flaw>, Error> {
        let Some(step) = scrub.steps.last().cloned() else { return Ok(Vec::new()) };
        let (next, flaws) = match step {
            Step::Plan => (self.plan(scrub)?, Vec::new()),
            Step::ListLog(from) => (self.list_log(from, scrub.catalogue.tip.number)?, Vec::new()),
            Step::Walk(reader) => self.walk(&reader, scrub)?,
            Step::Inspect(base) => match self.inspect(&base) {
                Ok(Inspection::Flawed) => (Vec::new(), self.note_found(Flaw::Base(base), None, scrub)?),
                Err(error @ Error::Unreadable(..)) => {
                    (Vec::new(), self.note_found(Flaw::Base(base), Some(error), scrub)?)
                }
                inspection => inspection.map(|_| Default::default())?,
            },
            Step::Read(copies) => {
                let bad =
                    copies.iter().zip(self.fetch_copies(&copies)?).filter(|(_, it)| !matches!(it, Fetched::Sound(..)));
                let found = self.examine(&Vec::from_iter(bad.map(|((piece, _), _)| *piece)))?;
                scrub.unreadable = found.unreadable.or(scrub.unreadable.take());
                (Vec::new(), found.flaws)
            }
            Step::Mark => self.attest(&scrub.mark.name()).map(|()| Default::default())?,
        };
        scrub.steps.pop();
        scrub.steps.extend(next.into_iter().rev());
        Ok(flaws)
    }

    /// Takes these steps, and those that they lead to, as a scrub would.
    pub(crate) fn scrub_only(&self, steps: Vec<Step>) -> Result<(), Error> {
        let mut scrub = Scrub { steps, ..self.catalogue()?.scrub(None, Schedule::default()) };
        while scrub.steps_left() > 0 {
            self.scrub(&mut scrub)?;
        }
        Ok(())
    }

    /// Leaves a note of damage and returns that, or else of an object that is `unreadable`.
    fn note_found(&self, flaw: Flaw, unreadable: Option<Error>, scrub: &mut Scrub) -> Result<Vec<Flaw>, Error> {
        let note = if unreadable.is_some() { Note::Worn(flaw) } else { Note::Damaged(flaw) };
        if !self.note_if_relied_on(note, &scrub.catalogue.tip)? {
            return Ok(Vec::new());
        }
        let flaws = Vec::from_iter(unreadable.is_none().then_some(flaw));
        scrub.unreadable = unreadable.or(scrub.unreadable.take());
        Ok(flaws)
    }

    /// The steps of a scrub, in order.
    fn plan(&self, Scrub { catalogue, mark, schedule, .. }: &Scrub) -> Result<Vec<Step>, Error> {
        let marks = self.scrub_marks()?;
        // A mark from the future is of a log that the bucket has lost since.
        let last = mark.last_among(marks.iter().filter(|it| it.time <= mark.time && it.object <= mark.object));
        let since = last.map_or(mark.time.saturating_sub(schedule.turn()), |last| last.time);
        let share =
            |cycle| Share { since, cycle, seconds: if cycle <= schedule.turn() { cycle } else { mark.time - since } };
        let shares = [schedule.cycle(), schedule.cycle_of_single_copies()].map(share);
        let mut steps = match mark.slots {
            Some(slots) => self.plan_bases(catalogue, slots, shares)?,
            None => plan_log(catalogue, last.map_or(0, |last| last.object), shares[1]),
        };
        steps.extend((!steps.is_empty()).then_some(Step::Mark));
        Ok(steps)
    }

    fn plan_bases(
        &self,
        catalogue: &Catalogue,
        slots: Slots,
        [share, of_singles]: [Share; 2],
    ) -> Result<Vec<Step>, Error> {
        let (mut steps, mut seen, mut due) = (Vec::new(), BTreeSet::new(), Vec::new());
        for base in catalogue.chained_bases().filter(|base| base.slots.overlap(slots).is_some()) {
            let inspection = match self.inspect(base) {
                Err(Error::Unreadable(..)) => Inspection::Flawed,
                inspection => inspection?,
            };
            match inspection {
                Inspection::Flawed => steps.push(Step::Inspect(*base)),
                Inspection::Chunks(count) if (slots.first..=slots.last).contains(&base.slots.first) => {
                    let blocks = (0..count.div_ceil(BLOCK)).filter(|it| of_singles.has(base.nonce, *it, 0));
                    let walks =
                        blocks.map(|block| Reader::of_chunks(*base, block * BLOCK, count.min((block + 1) * BLOCK)));
                    steps.extend(walks.map(|reader| Step::Walk(reader.into())));
                }
                Inspection::Chunks(_) => {}
                Inspection::Pieces { all, suspect } => {
                    let suspect = BTreeSet::from_iter(suspect.iter().map(|piece| piece.id));
                    let is_own = |piece: &Piece| (slots.first..=slots.last).contains(&piece.span.slots().first);
                    for piece in all.into_iter().filter(|piece| is_own(piece) && seen.insert(piece.id)) {
                        let (series, number) = (piece.id.writer.nonce, piece.id.number.into());
                        let is_due = |copy: &usize| suspect.contains(&piece.id) || share.has(series, number, *copy);
                        due.extend([0, 1].into_iter().filter(is_due).map(|copy| (piece, copy)));
                    }
                }
            }
        }
        let mut bytes = 0;
        for copy @ (piece, _) in due {
            match steps.last_mut() {
                Some(Step::Read(copies)) if bytes < 2 * PAGE_BYTES && copies.len() < PIECES_MAX => copies.push(copy),
                _ => {
                    steps.push(Step::Read(vec![copy]));
                    bytes = 0;
                }
            }
            bytes += piece.bytes as usize;
        }
        Ok(steps)
    }

    /// Lists some of the log. An object that is not listed gets a walk, which alone can show it to be missing.
    fn list_log(&self, from: u64, last: u64) -> Result<Vec<Step>, Error> {
        let numbers = self.numbers(LOG, from..=last, End::Lowest)?;
        let listed = numbers.iter().zip(from..).take_while(|(number, expected)| *number == expected).count() as u64;
        let walk = (listed == 0).then(|| Step::Walk(Reader::of_log(from - 1, from).into()));
        let next = if listed == 0 { numbers.first().copied() } else { Some(from + listed) };
        Ok(walk.into_iter().chain(next.filter(|next| *next <= last).map(Step::ListLog)).collect())
    }

    /// Reads the next page of a walk.
    fn walk(&self, reader: &Reader, scrub: &mut Scrub) -> Result<(Vec<Step>, Vec<Flaw>), Error> {
        let step = || {
            let mut next = Box::new(reader.clone());
            (next.read(self).map(|page| page.map(|page| page.damage.first().copied())), next)
        };
        // A note costs a new base, for which the core system may wait. So one garbled answer is not enough for it.
        let (read, next) = match step() {
            (Ok(Some(Some(_))) | Err(Error::Unreadable(..)), _) => step(),
            first => first,
        };
        Ok(match read {
            Ok(None) => Default::default(),
            Ok(Some(None)) => (vec![Step::Walk(next)], Vec::new()),
            Ok(Some(Some(flaw))) => (Vec::new(), self.note_found(flaw, None, scrub)?),
            Err(error @ Error::Unreadable(..)) => {
                let (flaw, rest) = reader.past_unreadable();
                (Vec::from_iter(rest.map(|rest| Step::Walk(rest.into()))), self.note_found(flaw, Some(error), scrub)?)
            }
            Err(error) => return Err(error),
        })
    }

    /// Newest first.
    fn scrub_marks(&self) -> Result<Vec<Mark>, Error> {
        let names = self.bucket.list(&self.path(MARKS))?;
        let marks = BTreeSet::from_iter(names.iter().filter_map(|name| Mark::parse(name)));
        self.authentic(marks.into_iter().rev().collect(), Mark::name)
    }

    /// The objects of the log at which scrubs have begun, each with its log time.
    pub(crate) fn scrubbed_through(&self) -> Result<Vec<(u64, Timestamp)>, Error> {
        Ok(self.scrub_marks()?.iter().map(|mark| (mark.object, mark.time)).collect())
    }

    /// The names of the marks that later ones have replaced.
    pub(crate) fn outdated_scrub_marks(&self) -> Result<Vec<String>, Error> {
        let marks = self.scrub_marks()?;
        let is_outdated = |(at, mark): &(usize, &Mark)| mark.last_among(&marks[..*at]).is_some();
        Ok(marks.iter().enumerate().filter(is_outdated).map(|(_, mark)| mark.name()).collect())
    }
}

/// Lists all of the log that a restore might read, and reads the objects after `read_through` and a share of the others.
fn plan_log(catalogue: &Catalogue, read_through: u64, share: Share) -> Vec<Step> {
    let last = catalogue.tip.number;
    let Some(first) = catalogue.first_relied_on().filter(|first| *first <= last) else { return Vec::new() };
    let blocks = (first / BLOCK..=last / BLOCK).rev();
    let blocks = blocks.filter(|block| (block + 1) * BLOCK > read_through || share.has(0, *block, 0));
    // Each walk begins in the next block, whose first object names the one before it.
    let walks = blocks.map(|block| Reader::of_log((block * BLOCK).max(first) - 1, ((block + 1) * BLOCK).min(last)));
    walks.map(|reader| Step::Walk(reader.into())).chain([Step::ListLog(first)]).collect()
}
