//! Many look-ups at one instant, of which the owner has to do only the first step.

use super::Engine;
use super::layout::Layout;
use super::lookup::{ColdRead, Probe, Query, Reader};
use super::sieve::Sieve;
use std::collections::VecDeque;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::Arc;
use tallow_protocol::SlotSet;
use tallow_protocol::message::read::{Answer, Read};

/// Where a look-up stands in its read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// Its index among the read's look-ups.
    pub index: u16,
    /// The index of its spend's first look-up. Outside a spend, this is its own index.
    pub spend: u16,
    /// Whether its record would settle the spend.
    pub is_input: bool,
}

/// Look-ups that have been tried in the memtables. Any thread can [run](Self::run) the rest, and none will block.
#[derive(Debug)]
pub struct Search {
    layout: Arc<Layout>,
    reader: Reader,
    queries: VecDeque<(Origin, Query)>,
    findings: Findings,
}

/// What a [`Search`] came to.
#[derive(Debug)]
pub struct Findings {
    /// The index in the read of the first answer.
    pub start: usize,
    /// One for each look-up. Those that were spared or need the disk are unavailable.
    pub answers: Vec<Answer>,
    /// The look-ups that need the disk, in order.
    pub cold: Vec<(Origin, ColdRead)>,
    /// How many were not needed, because an input of their spend was found.
    pub spared: usize,
}

impl Search {
    /// Goes on through filters and the page cache, until it is done or has read about `blocks_max` blocks.
    /// Returns how many it read.
    pub fn run(&mut self, blocks_max: u64) -> u64 {
        let Self { layout, reader, queries, findings } = self;
        let before = reader.account.effort.cached_reads;
        let mut sieve = Sieve::new();
        // One for each of the next queries.
        let mut verdicts = [].iter();
        while !queries.is_empty() && reader.account.effort.cached_reads - before < blocks_max {
            if verdicts.len() == 0 {
                verdicts = sieve.sift(queries.iter().map(|(_, query)| query), layout).iter();
            }
            let (origin, query) = queries.pop_front().expect("there is one");
            reader.account.effort.lookups += 1;
            let probe = if let Some(Some(runs)) = verdicts.next() {
                reader.account.effort.runs += runs;
                Probe::Ready(query.recalled.unwrap_or(Answer::Absent))
            } else {
                // An earlier input that waits for the disk may yet settle the spend.
                let may_read = findings.cold.last().is_none_or(|(earlier, _)| earlier.spend != origin.spend);
                reader.probe(query, layout, may_read)
            };
            match probe {
                Probe::Cold(read) => findings.cold.push((origin, read)),
                Probe::Ready(answer) => {
                    if origin.is_input && matches!(answer, Answer::Found(_)) {
                        while queries.pop_front_if(|(later, _)| later.spend == origin.spend).is_some() {
                            findings.spared += 1;
                            verdicts.next();
                        }
                    }
                    findings.answers[usize::from(origin.index) - findings.start] = answer;
                }
            }
        }
        reader.account.effort.cached_reads - before
    }

    /// Answers the look-ups with these indexes as [unrestored](Answer::Unrestored), whatever the engine has.
    pub fn withhold(&mut self, is_withheld: impl Fn(usize) -> bool) {
        self.queries.retain(|(origin, _)| !is_withheld(origin.index.into()));
        let answers = self.findings.answers.iter_mut().zip(self.findings.start..);
        answers.filter(|(_, index)| is_withheld(*index)).for_each(|(answer, _)| *answer = Answer::Unrestored);
        // Some of the look-ups that were spared may have an answer now.
        self.findings.spared = 0;
    }

    /// Whether all that is left needs the disk.
    pub fn is_done(&self) -> bool {
        self.queries.is_empty()
    }
}

impl Engine {
    /// Starts some look-ups of a well-formed read. Keys outside `answerable` are unavailable. So are keys in a
    /// [damaged](Self::damaged) slot, unless a sound run or a memtable has their record.
    ///
    /// Their answers are as of now, whenever the search is run. The range must not cut a spend in two.
    pub fn search(&mut self, read: &Read, range: Range<usize>, answerable: &SlotSet) -> Search {
        self.memtable.settle();
        self.memtables().for_each(|memtable| memtable.warm(read.lookups[range.clone()].iter().map(|it| &it.key)));
        let answers = vec![Answer::Unavailable; range.len()];
        let mut findings = Findings { start: range.start, answers, cold: Vec::new(), spared: 0 };
        let mut queries = VecDeque::with_capacity(range.len());
        let mut spends = &read.spends[read.spends.partition_point(|spend| spend.all().start < range.start)..];
        let damaged = SlotSet::from_iter(self.damaged());
        let unsound: Option<Arc<[_]>> = (!damaged.is_empty()).then(|| self.known_damage().map(|it| it.run).collect());
        let mut start = range.start;
        while start < range.end {
            let (all, inputs) = match spends.split_first() {
                Some((spend, later)) if spend.all().start == start => {
                    spends = later;
                    (spend.all(), spend.inputs())
                }
                _ => (start..start + 1, 0..0),
            };
            let queries_before = queries.len();
            for index in all.clone().filter(|index| answerable.contains(&read.lookups[*index].key)) {
                let origin = Origin { index: index as u16, spend: start as u16, is_input: inputs.contains(&index) };
                match self.recall(&read.lookups[index]) {
                    Continue(query) => match unsound.as_ref().filter(|_| damaged.contains(&read.lookups[index].key)) {
                        Some(unsound) => queries.extend(query.avoiding(unsound).map(|query| (origin, query))),
                        None => queries.push_back((origin, query)),
                    },
                    Break(answer) => {
                        let settles = origin.is_input && matches!(answer, Answer::Found(_));
                        findings.answers[index - range.start] = answer;
                        self.counters.effort.lookups += 1;
                        if settles {
                            findings.spared += queries.len() - queries_before + all.end - index - 1;
                            queries.truncate(queries_before);
                            break;
                        }
                    }
                }
            }
            start = all.end;
        }
        Search {
            layout: self.epoch_tables.layout(&self.current.stages).clone(),
            reader: self.reader(),
            queries,
            findings,
        }
    }

    /// Takes in a search. Look-ups that it did not get to are unavailable.
    pub fn finish_search(&mut self, search: Search) -> Findings {
        self.finish_reader(search.reader);
        search.findings
    }
}
