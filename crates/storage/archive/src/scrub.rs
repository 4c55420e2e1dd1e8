//! Finds damage before a restore needs the object, and leaves a note of it beside the bases.
//!
//! Every node lists those notes. What a note names no longer counts, or is due for a new base, so the stores make up for it.
//!
//! A scrub of some slots, or of the log, lists every object and reads a share of them. Each object has a fixed moment in a *cycle*
//! of log time, and a scrub reads those whose moment has passed since the last scrub's *mark*. So a scrub that was missed or cut
//! short is made up for by the next, whichever store runs that. The log has no second copy, so its new objects are all read too.

use crate::base::{BASES, Base, Catalogue, worn_note};
use crate::index::Inspection;
use crate::log::{self, LOG, Tip};
use crate::numbered::End;
use crate::piece::Piece;
use crate::reader::PAGE_BYTES;
use crate::{Archive, Error, Fetched, Reader, Schedule};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;
use tallow_protocol::{SlotSet, Slots, Timestamp};

/// The folder of the marks.
const MARKS: &str = "scrubs";
/// So many objects of the log, or chunks of an earlier release's base, share their moment.
const BLOCK: u64 = 64;
/// How many pieces one step reads at most.
const PIECES_MAX: usize = 32;

/// Why a [`Reader`] cannot be sure of every record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Flaw {
    /// This object of the log is missing or damaged, or is not the one that the next follows.
    Log(u64),
    /// So is the manifest or the index of this base, or every copy of one of its pieces.
    Base(Base),
    /// The chain began after the bank did, and no base has the older records yet.
    Gap,
}

impl From<Flaw> for Error {
    fn from(flaw: Flaw) -> Self {
        match flaw {
            Flaw::Log(number) => Self::Damaged(log::name(number)),
            Flaw::Base(base) => Self::DamagedBase(base.to_string()),
            Flaw::Gap => Self::Incomplete,
        }
    }
}

impl Flaw {
    /// The name of its note. Listings show a gap without one.
    pub(crate) fn note(&self) -> Option<String> {
        match self {
            Self::Log(number) => Some(format!("{BASES}/{number:012}.damaged")),
            Self::Base(base) => Some(format!("{BASES}/{base}.damaged")),
            Self::Gap => None,
        }
    }

    pub(crate) fn parse(note: &str) -> Option<Self> {
        let subject = note.strip_suffix(".damaged")?;
        subject.parse().ok().map(Self::Log).or_else(|| Base::parse(subject).map(Self::Base))
    }
}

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
}

#[derive(Clone, Debug)]
enum Step {
    Plan,
    /// Lists the log from this number on.
    ListLog(u64),
    /// Reads some of the log, or of an earlier release's base, as a restore would.
    Walk(Box<Reader>),
    /// Notes a flaw that listings show, if they show it again.
    Inspect(Base),
    /// Reads these copies.
    Read(Vec<(Piece, usize)>),
    Mark,
}

impl Catalogue {
    /// A scrub of the bases of some slots, or with none of the present chain. One should follow in each [turn](Schedule::turn).
    pub fn scrub(&self, slots: Option<Slots>, schedule: Schedule) -> Scrub {
        let mark = Mark { time: self.tip.state.time, object: self.tip.number, slots };
        Scrub { catalogue: self.clone(), mark, schedule, steps: vec![Step::Plan] }
    }

    /// Whether it counts on what the flaw names. It does not if that was pruned during a walk.
    fn relies_on(&self, flaw: &Flaw) -> bool {
        match flaw {
            Flaw::Log(number) => self.reaches_genesis() || self.chained_bases().any(|base| base.object < *number),
            Flaw::Base(base) => self.chained_bases().any(|it| it == base),
            Flaw::Gap => false,
        }
    }

    /// The first object of the present chain that a restore might read.
    fn first_relied_on(&self) -> Option<u64> {
        let first = self.tip.state.chain.filter(|_| self.reaches_genesis()).map(|chain| chain.first);
        first.or_else(|| self.chained_bases().last().map(|base| base.object + 1))
    }
}

impl Scrub {
    /// About how many steps are left. At zero it has ended.
    pub fn steps_left(&self) -> usize {
        self.steps.len()
    }

    /// Puts off the next step, so that an object which the bucket cannot read holds up no other. The mark still comes last.
    pub fn postpone(&mut self) {
        self.steps.iter().position(|step| !matches!(step, Step::Mark)).inspect(|at| self.steps[*at..].rotate_right(1));
    }
}

impl Archive {
    /// Takes the next step of a scrub, and returns the flaws that it has left notes of. After an error it can be called again.
    pub fn scrub(&self, scrub: &mut Scrub) -> Result<Vec<Flaw>, Error> {
        let Some(step) = scrub.steps.last().cloned() else { return Ok(Vec::new()) };
        let tip = &scrub.catalogue.tip;
        let (next, flaws) = match step {
            Step::Plan => (self.plan(scrub)?, Vec::new()),
            Step::ListLog(from) => (self.list_log(from, tip.number)?, Vec::new()),
            Step::Walk(reader) => self.walk(&reader, tip)?,
            Step::Inspect(base) => match self.inspect(&base)? {
                Inspection::Flawed => (Vec::new(), self.note_if_relied_on(Flaw::Base(base), tip)?),
                _ => Default::default(),
            },
            Step::Read(copies) => {
                let mut suspect = Vec::new();
                for ((piece, _), copy) in copies.iter().zip(self.fetch_copies(&copies)?) {
                    suspect.extend(copy.readable()?.is_none().then_some(*piece));
                }
                (Vec::new(), self.examine(&suspect)?)
            }
            Step::Mark => self.create(&scrub.mark.name(), &()).map(|_| Default::default())?,
        };
        scrub.steps.pop();
        scrub.steps.extend(next.into_iter().rev());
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
            match self.inspect(base)? {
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
    fn walk(&self, reader: &Reader, tip: &Tip) -> Result<(Vec<Step>, Vec<Flaw>), Error> {
        let step = || {
            let mut next = Box::new(reader.clone());
            Ok::<_, Error>(match next.read(self)? {
                Some(page) if page.damage.is_empty() => Ok(vec![Step::Walk(next)]),
                Some(page) => Err(page.damage[0]),
                None => Ok(Vec::new()),
            })
        };
        // A note costs a new base, for which the core system waits. So one garbled answer is not enough for it.
        let again = match step()? {
            Err(_) => step()?,
            sound => sound,
        };
        Ok(match again {
            Ok(next) => (next, Vec::new()),
            Err(flaw) => (Vec::new(), self.note_if_relied_on(flaw, tip)?),
        })
    }

    fn note_if_relied_on(&self, flaw: Flaw, tip: &Tip) -> Result<Vec<Flaw>, Error> {
        // The leader writes again what a bucket that has gone back lacks.
        let counts = self.has_tip(tip)? && self.catalogue()?.relies_on(&flaw);
        counts.then(|| self.note_flaw(&flaw).map(|()| flaw)).into_iter().collect()
    }

    /// Reads both copies of each of these pieces, and leaves notes of those that are bad and of the bases that list them. Such a base
    /// is *worn* if it still has a copy of everything, and otherwise flawed. Returns the flaws.
    pub(crate) fn examine(&self, suspect: &[Piece]) -> Result<Vec<Flaw>, Error> {
        let (mut bad, mut lost, mut slots) = (BTreeSet::new(), BTreeSet::new(), SlotSet::default());
        for piece in suspect {
            let copies = self.fetch_copies(&[(*piece, 0), (*piece, 1)])?;
            let damaged = copies.iter().filter(|copy| matches!(copy, Fetched::Damaged)).count();
            if damaged > 0 {
                slots = slots.union(&piece.span.slots().into());
                bad.insert(piece.id);
                lost.extend((damaged == copies.len()).then_some(piece.id));
            }
        }
        let mut flaws = Vec::new();
        if bad.is_empty() {
            return Ok(flaws);
        }
        // A piece that no base lists has been pruned meanwhile.
        for base in self.catalogue()?.bases.iter().filter(|it| !slots.intersection(&it.slots.into()).is_empty()) {
            let pieces = crate::if_sound(self.index(base))?.flatten().unwrap_or_default().pieces;
            let listed = Vec::from_iter(pieces.iter().map(|piece| piece.id).filter(|id| bad.contains(id)));
            // The pieces' notes come first, so that the base which the next note brings about leaves them out.
            listed.iter().try_for_each(|id| self.create(&id.note(), &()).map(drop))?;
            if listed.iter().any(|id| lost.contains(id)) {
                self.note_flaw(flaws.push_mut(Flaw::Base(*base)))?;
            } else if !listed.is_empty() {
                self.create(&worn_note(base), &())?;
            }
        }
        Ok(flaws)
    }

    pub(crate) fn note_flaw(&self, flaw: &Flaw) -> Result<(), Error> {
        flaw.note().map_or(Ok(()), |name| self.create(&name, &()).map(drop))
    }

    /// Newest first.
    fn scrub_marks(&self) -> Result<Vec<Mark>, Error> {
        let names = self.bucket.list(&self.path(MARKS))?;
        Ok(BTreeSet::from_iter(names.iter().filter_map(|name| Mark::parse(name))).into_iter().rev().collect())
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
