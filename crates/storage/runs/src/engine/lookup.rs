//! The three steps of a look-up: memtables, filters and blocks.
//!
//! Only the first needs the engine. The others work on a [`Layout`] of the same instant, on any thread.

use super::Engine;
use super::layout::Layout;
use super::part::Part;
use super::report::Effort;
use super::serials::Meaning;
use crate::Damage;
use crate::format::{Filter, Pattern, Run, RunId};
use crate::memtable::Stored;
use crate::rows::{Place, Rows, prefix};
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochTable, Key, Record, Table};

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
    pub lookup: Lookup,
    /// The memtables' answer, which a run of a newer epoch would override.
    pub recalled: Option<Answer>,
    /// Present if the key's slot is damaged: the runs that have damage. Only a record from another run is then an answer.
    pub unsound: Option<Arc<[RunId]>>,
}

impl Query {
    /// The same look-up in a damaged slot, unless its answer would rest on keys being absent.
    pub fn avoiding(self, unsound: &Arc<[RunId]>) -> Option<Self> {
        let recalled = self.recalled.filter(|it| matches!(it, Answer::Found(_))).unwrap_or(Answer::Unavailable);
        let query = Self { lookup: self.lookup, recalled: Some(recalled), unsound: Some(unsound.clone()) };
        (!matches!(query.lookup.scope, Scope::Kin(_))).then_some(query)
    }
}

/// The rest of a look-up. Its answer is as of the moment when the look-up began.
#[derive(Debug)]
pub struct ColdRead {
    key: Key,
    /// The runs that may hold the key, with the one to try first at the end.
    candidates: Vec<Candidate>,
    /// The answer if none of them does.
    otherwise: Answer,
    /// Where to follow the locator's leads, if there may be any.
    layout: Option<Arc<Layout>>,
    /// The last lead that was followed. Until they are merged, two of the locator's runs may give the same.
    followed: Option<EpochNumber>,
    /// See [`Query::unsound`].
    unsound: Option<Arc<[RunId]>>,
}

#[derive(Debug)]
struct Candidate {
    run: Arc<Run>,
    filter: Option<Arc<Filter>>,
    meaning: Meaning,
}

impl Candidate {
    /// As [`Run::read_block`]. If the block lacks a key that the filter has passed, the two must agree on the rest.
    fn read(
        &self,
        block: usize,
        key: &[u8],
        wait: bool,
        buffer: &mut Vec<u8>,
        rows: &mut Rows,
    ) -> Result<bool, Damage> {
        let is_read = self.run.read_block(block, Some(prefix(key)), wait, buffer, rows)?;
        let is_filtered = self.filter.is_some() && matches!(self.meaning, Meaning::Record(_));
        if is_read && is_filtered && rows.find(key).is_none() {
            self.run.decode(block, buffer, None, rows)?;
            self.run.check_against(self.filter.as_deref(), block, rows)?;
        }
        Ok(is_read)
    }
}

/// The result of a [`ColdRead`], for [`Engine::finish_read`].
#[derive(Debug)]
pub struct ColdAnswer {
    answer: Answer,
    account: Account,
}

impl ColdAnswer {
    /// Whether the key has a record.
    pub fn is_found(&self) -> bool {
        matches!(self.answer, Answer::Found(_))
    }
}

/// Runs [`ColdRead`]s one after another, in the same buffers.
#[derive(Debug)]
pub struct ColdReader(Reader);

impl Default for ColdReader {
    fn default() -> Self {
        Self(Reader::new(0))
    }
}

impl ColdReader {
    /// Reads the disk. This blocks.
    pub fn run(&mut self, mut read: ColdRead) -> ColdAnswer {
        let answer = read.search(true, &mut self.0).expect("a search that may wait ends");
        ColdAnswer { answer, account: std::mem::take(&mut self.0.account) }
    }
}

/// Reads blocks for look-ups.
#[derive(Debug)]
pub(super) struct Reader {
    /// One block, as read and as decoded.
    buffer: Vec<u8>,
    rows: Rows,
    cache_tries_to_skip: u8,
    pub account: Account,
}

/// What look-ups have done and met, for the engine to take in.
#[derive(Debug, Default)]
pub(super) struct Account {
    pub effort: Effort,
    damage: Vec<Damage>,
}

impl Reader {
    fn new(cache_tries_to_skip: u8) -> Self {
        Self {
            buffer: Vec::new(),
            rows: Rows::new(Place::Tombstones),
            cache_tries_to_skip,
            account: Account::default(),
        }
    }

    /// Consults the filters and, if it `may_read`, the page cache.
    #[inline]
    pub fn probe(&mut self, query: Query, layout: &Arc<Layout>, may_read: bool) -> Probe {
        let mut read = ColdRead::new(query, layout, &mut self.account.effort);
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
        read.search(false, self).map(Probe::Ready).unwrap_or_else(|| {
            self.cache_tries_to_skip = SKIPS_AFTER_MISS;
            Probe::Cold(read)
        })
    }
}

impl ColdRead {
    #[inline]
    fn new(
        Query { lookup: Lookup { key, scope }, recalled, unsound }: Query,
        layout: &Arc<Layout>,
        effort: &mut Effort,
    ) -> Self {
        let otherwise = recalled.unwrap_or(Answer::Absent);
        let mut read = Self { key, candidates: Vec::new(), otherwise, layout: None, followed: None, unsound };
        let (slot, pattern) = (key.slot(), &Pattern::of(&key.0));
        match scope {
            Scope::EpochTable(epoch_table) if !layout.stages().is_archived(epoch_table.epoch) => {
                layout.at(Place::EpochTable(epoch_table), slot, |part| {
                    read.consider(part, pattern, Meaning::Record(epoch_table), effort)
                });
            }
            Scope::EpochTable(_) => {
                read.otherwise = if read.unsound.is_some() { Answer::Unavailable } else { Answer::Archived };
                for (part, has_whole_keys, meaning) in
                    layout.serials().parts(&key).take_while(|it| it.2.rank().is_none())
                {
                    read.consider(part, &Pattern::in_run(&key.0, has_whole_keys), meaning, effort);
                }
            }
            Scope::AllSerials => read.consider_serials(layout, effort),
            Scope::Kin(epoch_table) => layout.at(Place::EpochTable(epoch_table), slot, |part| {
                read.candidates.push(Candidate {
                    run: part.run.clone(),
                    filter: None,
                    meaning: Meaning::Kin(epoch_table),
                });
            }),
        }
        read
    }

    fn consider_serials(&mut self, layout: &Arc<Layout>, effort: &mut Effort) {
        let key = self.key;
        for (part, has_whole_keys, meaning) in layout.serials().parts(&key) {
            if meaning.could_override(&self.otherwise) {
                self.consider(part, &Pattern::in_run(&key.0, has_whole_keys), meaning, effort);
            }
        }
        let has_lead = self.candidates.iter().any(|candidate| matches!(candidate.meaning, Meaning::Lead(_)));
        self.layout = has_lead.then(|| layout.clone());
        self.candidates.sort_by_key(|candidate| candidate.meaning.rank());
    }

    /// Asks the disk for the first block that it will need, and does not wait for it.
    ///
    /// A thread that starts many reads and then runs them sleeps about once, and not once for each.
    pub fn start(&self) {
        self.candidates.last().iter().for_each(|first| first.run.prefetch(prefix(&self.key.0)));
    }

    /// Reads the disk. This blocks.
    pub fn run(self) -> ColdAnswer {
        ColdReader::default().run(self)
    }

    /// Tries the candidates in turn. Unless it may `wait`, it stops at the first whose block is not cached.
    fn search(&mut self, wait: bool, reader: &mut Reader) -> Option<Answer> {
        let Reader { buffer, rows, account: Account { effort, damage }, .. } = reader;
        let key = self.key.0;
        while let Some(candidate) = self.candidates.pop() {
            if !wait && !candidate.run.has_index() {
                self.candidates.push(candidate);
                return None;
            }
            let Some(block) = candidate.run.block_with(prefix(&key)) else { continue };
            match candidate.read(block, &key, wait, buffer, rows) {
                Ok(true) => {}
                Ok(false) => {
                    self.candidates.push(candidate);
                    return None;
                }
                Err(met) => {
                    damage.push(met);
                    let (Meaning::Lead(_), Some(layout)) = (candidate.meaning, self.layout.clone()) else {
                        return Some(Answer::Unavailable);
                    };
                    layout.epochs().for_each(|epoch| self.follow_lead(epoch, effort));
                    continue;
                }
            }
            *if wait { &mut effort.cold_reads } else { &mut effort.cached_reads } += 1;
            let answer = match candidate.meaning {
                Meaning::Tombstone => rows.find(&key[..Place::Tombstones.key_bytes()]).map(|_| Answer::Tombstone),
                Meaning::Record(epoch_table) => {
                    rows.find(&key).map(|row| Answer::Found(row.to_record(epoch_table).into()))
                }
                Meaning::Kin(epoch_table) => {
                    let mut records = rows.with_prefix(prefix(&key)).map(|row| row.to_record(epoch_table));
                    let is_lower = |it: &Record| !matches!(&self.otherwise, Answer::Found(best) if best.key <= it.key);
                    if let Some(record) = records.find(|it| it.key.is_kin_from(&self.key)).filter(is_lower) {
                        self.otherwise = Answer::Found(record.into());
                    }
                    None
                }
                Meaning::Lead(_) => {
                    rows.with_prefix(prefix(&key)).for_each(|row| self.follow_lead(row.located_epoch(), effort));
                    None
                }
            };
            if answer.is_some() {
                return answer;
            }
        }
        Some(std::mem::replace(&mut self.otherwise, Answer::Absent))
    }

    fn follow_lead(&mut self, epoch: EpochNumber, effort: &mut Effort) {
        let is_new =
            self.followed.replace(epoch) != Some(epoch) && Meaning::Lead(epoch).could_override(&self.otherwise);
        let Some(layout) = self.layout.clone().filter(|it| is_new && !it.stages().is_archived(epoch)) else { return };
        let (epoch_table, pattern) = (EpochTable { epoch, table: Table::Serials }, &Pattern::of(&self.key.0));
        layout.at(Place::EpochTable(epoch_table), self.key.slot(), |part| {
            self.consider(part, pattern, Meaning::Record(epoch_table), effort)
        });
        self.candidates.sort_by_key(|candidate| candidate.meaning.rank());
    }

    /// Makes a candidate of a part, unless its filter rules the key out.
    #[inline]
    fn consider(&mut self, part: &Part, pattern: &Pattern, meaning: Meaning, effort: &mut Effort) {
        effort.runs += 1;
        if self.unsound.as_ref().is_some_and(|unsound| unsound.contains(&part.run.id())) {
            return;
        }
        if part.filter.as_ref().is_none_or(|filter| filter.may_hold(pattern)) {
            self.candidates.push(Candidate { run: part.run.clone(), filter: part.filter.clone(), meaning });
        }
    }
}

impl Engine {
    /// Looks one key up without blocking. [`Self::search`] takes many, and leaves most of the work to any thread.
    ///
    /// A tombstone names no epoch. An epoch table that is not archived therefore never consults them, since the same key
    /// under another keyset is another coin. An archived epoch table consults them all, and may report a tombstone that
    /// another archived epoch left: that errs only towards "spent", for a coin that can no longer be spent.
    pub fn lookup(&mut self, lookup: &Lookup) -> Probe {
        self.counters.effort.lookups += 1;
        let query = match self.recall(lookup) {
            Break(answer) => return Probe::Ready(answer),
            Continue(query) => query,
        };
        let mut reader = self.reader();
        let probe = reader.probe(query, self.epoch_tables.layout(&self.current.stages), true);
        self.finish_reader(reader);
        probe
    }

    /// Takes in the result of a [`ColdRead`].
    pub fn finish_read(&mut self, cold: ColdAnswer) -> Answer {
        self.take_in(cold.account);
        cold.answer
    }

    pub(super) fn reader(&self) -> Reader {
        Reader::new(self.cache_tries_to_skip)
    }

    pub(super) fn finish_reader(&mut self, reader: Reader) {
        self.cache_tries_to_skip = reader.cache_tries_to_skip;
        self.take_in(reader.account);
    }

    fn take_in(&mut self, account: Account) {
        self.counters.effort += account.effort;
        account.damage.into_iter().for_each(|damage| self.report_damage(damage));
    }

    /// Searches the memtables.
    #[inline(always)]
    pub(super) fn recall(&self, &lookup: &Lookup) -> ControlFlow<Answer, Query> {
        let Lookup { key, scope } = lookup;
        if !self.current.held.contains(&key) {
            return Break(Answer::Unavailable);
        }
        if let Scope::EpochTable(EpochTable { epoch, table: Table::Outputs }) = scope
            && self.current.stages.is_archived(epoch)
        {
            return Break(Answer::Archived);
        }
        if self.memtable.lacks(&key) && self.pending.iter().all(|pending| pending.memtable.lacks(&key)) {
            return Continue(Query { lookup, recalled: None, unsound: None });
        }
        match (scope, self.recall_records(lookup)) {
            (Scope::EpochTable(_), Some(answer)) => Break(answer),
            (_, recalled) => Continue(Query { lookup, recalled, unsound: None }),
        }
    }

    /// The best answer that the memtables' records give.
    fn recall_records(&self, Lookup { key, scope }: Lookup) -> Option<Answer> {
        let is_archived = |epoch| self.current.stages.is_archived(epoch);
        let mut records = self.memtables().flat_map(|memtable| memtable.find(&key));
        let epoch = |record: &Stored| record.line.epoch_table().epoch;
        let is_serial = |record: &Stored| record.line.epoch_table().table == Table::Serials;
        let found = |record: Stored| Answer::Found(record.to_record().into());
        match scope {
            Scope::EpochTable(epoch_table) if !is_archived(epoch_table.epoch) => {
                records.find(|it| it.line.epoch_table() == epoch_table).map(found)
            }
            Scope::EpochTable(_) => {
                records.filter(is_serial).any(|it| is_archived(epoch(&it))).then_some(Answer::Tombstone)
            }
            Scope::Kin(epoch_table) => {
                let near = self.memtables().flat_map(|memtable| memtable.near(&key));
                let kin = near.filter(|it| it.line.epoch_table() == epoch_table && it.line.key().is_kin_from(&key));
                kin.min_by_key(|it| it.line.key()).map(found)
            }
            Scope::AllSerials => {
                let best = records.filter(is_serial).max_by_key(|it| (!is_archived(epoch(it)), epoch(it)));
                best.map(|it| if is_archived(epoch(&it)) { Answer::Tombstone } else { found(it) })
            }
        }
    }
}
