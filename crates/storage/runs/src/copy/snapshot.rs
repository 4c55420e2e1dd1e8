//! The engine's contents at one instant.

use super::chunk::Batch;
use super::{Chunk, Cursor, Tables, Tally};
use crate::Damage;
use crate::epochs::Stages;
use crate::format::{CHUNK_VERSION, Run};
use crate::memtable::{self, Segment};
use crate::rests::Rests;
use crate::rows::{Place, Rows, prefix};
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use tallow_cashu::Denomination;
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{Kind, Positions, Record, Slots, Table};

/// The most rows that a recount holds in memory at once.
const COUNT_CHUNK_BYTES: usize = 1 << 20;

/// Every record that an engine held at one instant, with archived epochs as tombstones.
///
/// Its methods block. While it lives, the files that it reads are not deleted.
#[derive(Clone, Debug)]
pub struct Snapshot(Arc<Contents>, Tables);

#[derive(Debug)]
struct Contents {
    stages: Arc<Stages>,
    places: Vec<(Place, Extents)>,
    /// Only the runs in which these entries wrote something count.
    written: Positions,
    segments: Vec<Arc<Segment>>,
    sorted: OnceLock<Vec<Rows>>,
}

/// Some slots of a run, and the entries that wrote its records.
#[derive(Debug)]
pub(crate) struct Extent {
    pub run: Arc<Run>,
    pub slots: Slots,
    pub written: Positions,
}

/// Those of one place, in lists that are shared with the engine. So a snapshot is cheap however many files there are.
pub(crate) type Extents = Arc<[Arc<[Extent]>]>;

impl Snapshot {
    pub(crate) fn new(
        stages: Arc<Stages>,
        places: Vec<(Place, Extents)>,
        written: Positions,
        segments: Vec<Arc<Segment>>,
    ) -> Self {
        Self(Arc::new(Contents { stages, places, written, segments, sorted: OnceLock::new() }), Tables::default())
    }

    /// The same, but it exports and counts only these tables.
    pub fn only(&self, tables: Tables) -> Self {
        Self(self.0.clone(), tables)
    }

    fn extents(&self, is_wanted: impl Fn(Place) -> bool) -> impl Iterator<Item = &Extent> {
        let lists = self.0.places.iter().filter(move |(place, _)| is_wanted(*place)).flat_map(|(_, lists)| &**lists);
        lists.flat_map(|list| &**list).filter(|extent| extent.written.meets(self.0.written))
    }

    fn in_memory(&self) -> &[Rows] {
        self.0.sorted.get_or_init(|| memtable::sort(&self.0.segments, &Rests::default()))
    }

    /// Where its rows belong.
    pub(super) fn places(&self) -> BTreeSet<Place> {
        let filed = self.0.places.iter().map(|(place, _)| *place).chain(self.in_memory().iter().map(|rows| rows.place));
        filed
            .filter(|place| self.1.include(*place, &self.0.stages))
            .filter_map(|place| self.0.stages.destiny(place))
            .collect()
    }

    /// About `bytes_max` of the rows in `slots`, starting at `from`. A chunk that is not the last is never empty.
    pub fn export(&self, slots: Slots, from: Cursor, bytes_max: usize) -> Result<Chunk, Damage> {
        let archived = self.0.stages.archived().collect();
        let mut chunk = Chunk { version: CHUNK_VERSION, slots, from, next: None, archived, batches: Vec::new() };
        let mut bytes = 0;
        for &place in self.places().range(from.place..) {
            let (sources, rows_left) = {
                let (first, last) = slots.prefixes();
                self.sources(place, (if place == from.place { first.max(from.prefix) } else { first }, last))
            };
            let mut scan = Scan::new(place, sources)?;
            let (mut rows, mut last) = (Rows::new(place), None);
            while let Some(row) = scan.next()? {
                // A cursor holds only a prefix, so rows that share one travel together.
                if bytes >= bytes_max.max(1) && last != Some(row.prefix()) {
                    chunk.next = Some(Cursor { place, prefix: row.prefix() });
                    break;
                }
                last = Some(row.prefix());
                bytes += row.bytes.len() + row.witness.map_or(0, <[u8]>::len);
                rows.push(row);
            }
            chunk.batches.extend((!rows.is_empty()).then_some(Batch { rows, rows_left }));
            if chunk.next.is_some() {
                break;
            }
        }
        Ok(chunk)
    }

    /// The records under a key, on every epoch table in its scope. Among all serials, a tombstone is given as a coin of 1 in the
    /// first archived epoch, with no spend.
    pub fn find(&self, Lookup { key, scope }: &Lookup) -> Result<Vec<Record>, Damage> {
        let epoch_table_of = |place: Place| {
            place.epoch_table().filter(|it| {
                *scope == Scope::EpochTable(*it) || *scope == Scope::AllSerials && it.table == Table::Serials
            })
        };
        let (prefixes, mut found) = ((prefix(&key.0), prefix(&key.0)), Vec::new());
        let runs = self.extents(|place| epoch_table_of(place).is_some()).filter(|extent| extent.slots.contains(key));
        let of_runs = runs
            .filter_map(|Extent { run, .. }| Some((epoch_table_of(run.summary.place)?, Source::of_run(run, prefixes))));
        let in_memory = self.in_memory().iter();
        let of_memory =
            in_memory.filter_map(|rows| Some((epoch_table_of(rows.place)?, Source::of_rows(rows, prefixes))));
        for (epoch_table, source) in of_runs.chain(of_memory) {
            let mut scan = Scan::new(Place::EpochTable(epoch_table), [source])?;
            while let Some(row) = scan.next()? {
                found.extend(row.bytes.starts_with(&key.0).then(|| row.to_record(epoch_table)));
            }
        }
        if let (Scope::AllSerials, Some(epoch)) = (scope, self.0.stages.archived().next()) {
            let runs = self.extents(|place| place == Place::Tombstones).filter(|extent| extent.slots.contains(key));
            let mut scan = Scan::new(Place::Tombstones, runs.map(|extent| Source::of_run(&extent.run, prefixes)))?;
            let denomination = Denomination::of(1).expect("one is a power of two");
            while let Some(row) = scan.next()? {
                let stand_in = Record { epoch, key: *key, kind: Kind::Coin, denomination, spend: None, witness: None };
                found.extend(key.0.starts_with(row.bytes).then_some(stand_in));
            }
        }
        Ok(found)
    }

    /// Recounts about `bytes_max` of the rows in `slots`, starting at `from`, and says where to go on.
    pub fn count(&self, slots: Slots, from: Cursor, bytes_max: usize) -> Result<(Tally, Option<Cursor>), Damage> {
        let (mut tally, mut cursor) = (Tally::default(), Some(from));
        let chunks = bytes_max.div_ceil(COUNT_CHUNK_BYTES).max(1);
        for _ in 0..chunks {
            let Some(from) = cursor else { break };
            let chunk = self.export(slots, from, bytes_max / chunks)?;
            tally.add(&chunk);
            cursor = chunk.next;
        }
        Ok((tally, cursor))
    }

    /// Recounts everything in `slots`.
    pub fn tally(&self, slots: Slots) -> Result<Tally, Damage> {
        self.count(slots, Cursor::START, usize::MAX).map(|(tally, _)| tally)
    }

    /// The sources of the rows that belong in a place, between two prefixes, and about how many rows they have.
    pub(super) fn sources(&self, place: Place, (from, to): (u64, u64)) -> (Vec<Source<'_>>, u64) {
        let belongs = |filed: Place| self.0.stages.destiny(filed) == Some(place);
        let ahead = |live: Slots| {
            let (first, last) = live.prefixes();
            Some((first.max(from), last.min(to))).filter(|(first, last)| first <= last)
        };
        let of_runs = self.extents(belongs).filter_map(|Extent { run, slots, .. }| {
            ahead(*slots).map(|prefixes| (Source::of_run(run, prefixes), run.rows_in(prefixes)))
        });
        let of_memory = self.in_memory().iter().filter(|rows| belongs(rows.place)).filter_map(|rows| {
            ahead(Slots::ALL).map(|prefixes| (Source::of_rows(rows, prefixes), rows.count_between(prefixes)))
        });
        let (sources, counts): (_, Vec<u64>) = of_runs.chain(of_memory).unzip();
        (sources, counts.iter().sum())
    }
}
