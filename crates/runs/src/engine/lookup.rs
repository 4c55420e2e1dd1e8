//! The three steps of a look-up: memtables, filters and blocks.
//!
//! Only the first needs the engine. The others work on a [`Layout`] of the same instant, on any thread.

use super::Engine;
use super::layout::Layout;
use super::report::Effort;
use super::shelves::Part;
use crate::Damage;
use crate::format::{Pattern, Run};
use crate::rows::{Place, Rows, prefix};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, Key, Record, Shelf, Table};

/// A try at the page cache that misses still starts the read, which costs more than ten look-ups in memory.
/// So after one miss, this many look-ups go straight to the disk's threads.
const SKIPS_AFTER_MISS: u8 = 15;

/// How a look-up stands.
#[derive(Debug)]
pub enum Probe {
    /// It is over. Damage gives [`Answer::Unavailable`].
    Ready(Answer),
    /// It needs the disk.
    Cold(ColdRead),
}

/// A look-up that the memtables did not settle.
#[derive(Debug)]
pub(super) struct Query {
    lookup: Lookup,
    /// The memtables' answer, which a run of a newer epoch would override.
    recalled: Option<Box<Answer>>,
}

/// The rest of a look-up. Its answer is as of the moment when the look-up began.
#[derive(Debug)]
pub struct ColdRead {
    key: Key,
    /// The runs that may hold the key, with the one to try first at the end.
    candidates: Vec<Candidate>,
    /// The answer if none of them does.
    otherwise: Answer,
}

#[derive(Debug)]
struct Candidate {
    run: Arc<Run>,
    /// The shelf, unless a match counts only as a tombstone.
    shelf: Option<Shelf>,
}

/// The result of a [`ColdRead`], for [`Engine::finish_read`].
#[derive(Debug)]
pub struct ColdAnswer {
    result: Result<Answer, Damage>,
    effort: Effort,
}

impl ColdAnswer {
    /// Whether the key has a record.
    pub fn is_found(&self) -> bool {
        matches!(self.result, Ok(Answer::Found(_)))
    }
}

/// Reads blocks for look-ups, and keeps account of what it has done and met.
#[derive(Debug)]
pub(super) struct Reader {
    /// One block, as read and as decoded.
    buffer: Vec<u8>,
    rows: Rows,
    cache_tries_to_skip: u8,
    pub effort: Effort,
    damage: Vec<Damage>,
}

impl Reader {
    fn new(cache_tries_to_skip: u8) -> Self {
        let (rows, effort) = (Rows::new(Place::Tombstones), Effort::default());
        Self { buffer: Vec::new(), rows, cache_tries_to_skip, effort, damage: Vec::new() }
    }

    /// Consults the filters and, if it `may_read`, the page cache.
    #[inline]
    pub fn probe(&mut self, query: Query, layout: &Layout, may_read: bool) -> Probe {
        let mut read = ColdRead::new(query, layout, &mut self.effort);
        if read.candidates.is_empty() {
            return Probe::Ready(read.otherwise);
        }
        if !may_read {
            return Probe::Cold(read);
        }
        if self.cache_tries_to_skip > 0 {
            self.cache_tries_to_skip -= 1;
            return Probe::Cold(read);
        }
        match read.search(false, self) {
            Ok(Some(answer)) => Probe::Ready(answer),
            Ok(None) => {
                self.cache_tries_to_skip = SKIPS_AFTER_MISS;
                Probe::Cold(read)
            }
            Err(damage) => {
                self.damage.push(damage);
                Probe::Ready(Answer::Unavailable)
            }
        }
    }
}

impl ColdRead {
    #[inline]
    fn new(Query { lookup: Lookup { key, scope }, recalled }: Query, layout: &Layout, effort: &mut Effort) -> Self {
        let otherwise = recalled.map_or(Answer::Absent, |answer| *answer);
        let (mut read, slot) = (Self { key, candidates: Vec::new(), otherwise }, key.slot());
        match scope {
            Scope::Shelf(shelf) if !layout.stages.is_archived(shelf.epoch) => {
                read.consider(layout.on_shelf(shelf, slot), |_| Some(shelf), effort);
            }
            Scope::Shelf(_) => {
                read.otherwise = Answer::Archived;
                read.consider(layout.tombstones.at(slot), |_| None, effort);
            }
            Scope::AllSerials => {
                if read.otherwise == Answer::Absent {
                    read.consider(layout.tombstones.at(slot), |_| None, effort);
                }
                let recalled = read.recalled_epoch();
                let newer = layout.serials.at(slot).filter(|part| part.shelf().map(|shelf| shelf.epoch) > recalled);
                read.consider(newer, Part::shelf, effort);
                // The newest epoch is tried first, and tombstones last.
                read.candidates.sort_by_key(|candidate| candidate.shelf);
            }
        }
        read
    }

    /// Reads the disk. This blocks.
    pub fn run(mut self) -> ColdAnswer {
        let mut reader = Reader::new(0);
        let result = self.search(true, &mut reader).map(|answer| answer.expect("a search that may wait ends"));
        ColdAnswer { result, effort: reader.effort }
    }

    fn recalled_epoch(&self) -> Option<EpochNumber> {
        if let Answer::Found(record) = &self.otherwise { Some(record.epoch) } else { None }
    }

    /// Tries the candidates in turn. Unless it may `wait`, it stops at the first whose block is not cached.
    fn search(&mut self, wait: bool, reader: &mut Reader) -> Result<Option<Answer>, Damage> {
        let Reader { buffer, rows, effort, .. } = reader;
        while let Some(Candidate { run, shelf }) = self.candidates.last() {
            if let Some(block) = run.block_with(prefix(&self.key.0)) {
                if !run.read_block(block, wait, buffer, rows)? {
                    return Ok(None);
                }
                *if wait { &mut effort.cold_reads } else { &mut effort.cached_reads } += 1;
                let key = if shelf.is_some() { &self.key.0[..] } else { &self.key.0[..Place::Tombstones.key_bytes()] };
                if let Some(row) = rows.find(key) {
                    return Ok(Some(shelf.map_or(Answer::Tombstone, |shelf| Answer::Found(row.to_record(shelf)))));
                }
            }
            self.candidates.pop();
        }
        Ok(Some(std::mem::replace(&mut self.otherwise, Answer::Absent)))
    }

    /// Makes candidates of the parts whose filters do not rule the key out.
    #[inline]
    fn consider<'a>(
        &mut self,
        parts: impl Iterator<Item = &'a Part>,
        shelf: impl Fn(&Part) -> Option<Shelf>,
        effort: &mut Effort,
    ) {
        let pattern = Pattern::of(&self.key.0);
        parts.for_each(|part| {
            effort.runs += 1;
            if part.filter.as_ref().is_none_or(|filter| filter.may_hold(&pattern)) {
                self.candidates.push(Candidate { run: part.run.clone(), shelf: shelf(part) });
            }
        });
    }
}

impl Engine {
    /// Looks one key up without blocking. [`Self::search`] takes many, and leaves most of the work to any thread.
    ///
    /// A tombstone names no epoch. A shelf that is not archived therefore never consults them, since the same key
    /// under another keyset is another coin. An archived shelf consults them all, and may report a tombstone that
    /// another archived epoch left: that errs only towards "spent", for a coin that can no longer be spent.
    pub fn lookup(&mut self, lookup: &Lookup) -> Probe {
        self.counters.effort.lookups += 1;
        let query = match self.recall(lookup) {
            Break(answer) => return Probe::Ready(answer),
            Continue(query) => query,
        };
        let mut reader = self.reader();
        let probe = reader.probe(query, self.shelves.layout(&self.current.stages), true);
        self.finish_reader(reader);
        probe
    }

    /// Takes in the result of a [`ColdRead`].
    pub fn finish_read(&mut self, cold: ColdAnswer) -> Answer {
        self.counters.effort += cold.effort;
        cold.result.unwrap_or_else(|damage| {
            self.report_damage(damage);
            Answer::Unavailable
        })
    }

    pub(super) fn reader(&self) -> Reader {
        Reader::new(self.cache_tries_to_skip)
    }

    pub(super) fn finish_reader(&mut self, reader: Reader) {
        self.cache_tries_to_skip = reader.cache_tries_to_skip;
        self.counters.effort += reader.effort;
        reader.damage.into_iter().for_each(|damage| self.report_damage(damage));
    }

    /// Searches the memtables.
    #[inline]
    pub(super) fn recall(&self, &lookup: &Lookup) -> ControlFlow<Answer, Query> {
        let Lookup { key, scope } = lookup;
        if !self.current.held.contains(&key) {
            return Break(Answer::Unavailable);
        }
        let is_archived = |epoch| self.current.stages.is_archived(epoch);
        let mut records = self.memtables().flat_map(|memtable| memtable.find(&key));
        let is_serial = |record: &&Record| record.shelf().table == Table::Serials;
        let found = |record: &Record| Answer::Found(record.clone());
        let answer = match scope {
            Scope::Shelf(shelf) if !is_archived(shelf.epoch) => {
                records.find(|record| record.shelf() == shelf).map(found)
            }
            Scope::Shelf(Shelf { table: Table::Outputs, .. }) => Some(Answer::Archived),
            Scope::Shelf(_) => {
                records.filter(is_serial).any(|record| is_archived(record.epoch)).then_some(Answer::Tombstone)
            }
            Scope::AllSerials => {
                let best = records.filter(is_serial).max_by_key(|record| (!is_archived(record.epoch), record.epoch));
                let recalled = best.map(|it| if is_archived(it.epoch) { Answer::Tombstone } else { found(it) });
                return Continue(Query { lookup, recalled: recalled.map(Box::new) });
            }
        };
        answer.map_or(Continue(Query { lookup, recalled: None }), Break)
    }
}
