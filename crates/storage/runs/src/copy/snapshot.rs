//! The engine's contents at one instant.

use super::chunk::Batch;
use super::{Chunk, Cursor, Tally};
use crate::Damage;
use crate::epochs::Stages;
use crate::format::{CHUNK_VERSION, Run};
use crate::memtable::{self, Segment};
use crate::rows::{Place, Rows, prefix};
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use tallow_protocol::message::read::{Lookup, Scope};
use tallow_protocol::{Record, Slots, Table};

/// The most rows that a recount holds in memory at once.
const COUNT_CHUNK_BYTES: usize = 1 << 20;

/// Every record that an engine held at one instant, with archived epochs as tombstones.
///
/// Its methods block. While it lives, the files that it reads are not deleted.
#[derive(Clone, Debug)]
pub struct Snapshot(Arc<Contents>);

#[derive(Debug)]
struct Contents {
    stages: Arc<Stages>,
    parts: Vec<(Arc<Run>, Slots)>,
    segments: Vec<Segment>,
    sorted: OnceLock<Vec<Rows>>,
}

/// The sources of one place, and about how many rows they have left.
type Sources<'a> = (Vec<Source<'a>>, u64);

impl Snapshot {
    pub(crate) fn new(stages: Arc<Stages>, parts: Vec<(Arc<Run>, Slots)>, segments: Vec<Segment>) -> Self {
        Self(Arc::new(Contents { stages, parts, segments, sorted: OnceLock::new() }))
    }

    /// About `bytes_max` of the rows in `slots`, starting at `from`. A chunk that is not the last is never empty.
    pub fn export(&self, slots: Slots, from: Cursor, bytes_max: usize) -> Result<Chunk, Damage> {
        let archived = self.0.stages.archived().collect();
        let mut chunk = Chunk { version: CHUNK_VERSION, slots, from, next: None, archived, batches: Vec::new() };
        let mut bytes = 0;
        for (place, (sources, rows_left)) in self.sources(slots, from) {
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

    /// The records under a key, on every shelf in its scope. Tombstones are left out.
    pub fn find(&self, Lookup { key, scope }: &Lookup) -> Result<Vec<Record>, Damage> {
        let Contents { parts, segments, sorted, .. } = &*self.0;
        let shelf_of = |place: Place| {
            place
                .shelf()
                .filter(|it| *scope == Scope::Shelf(*it) || *scope == Scope::AllSerials && it.table == Table::Serials)
        };
        let (prefixes, mut found) = ((prefix(&key.0), prefix(&key.0)), Vec::new());
        let runs = parts.iter().filter(|(_, slots)| slots.contains(key));
        let of_runs = runs.filter_map(|(run, _)| Some((shelf_of(run.summary.place)?, Source::of_run(run, prefixes))));
        let in_memory = sorted.get_or_init(|| memtable::sort(segments)).iter();
        let of_memory = in_memory.filter_map(|rows| Some((shelf_of(rows.place)?, Source::of_rows(rows, prefixes))));
        for (shelf, source) in of_runs.chain(of_memory) {
            let mut scan = Scan::new(Place::Shelf(shelf), [source])?;
            while let Some(row) = scan.next()? {
                found.extend(row.bytes.starts_with(&key.0).then(|| row.to_record(shelf)));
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

    fn sources(&self, slots: Slots, from: Cursor) -> BTreeMap<Place, Sources<'_>> {
        let Contents { stages, parts, segments, sorted } = &*self.0;
        // Where the rows of `live` that are still to come belong, and their prefixes.
        let ahead = |place: Place, live: Slots| {
            let place = stages.destiny(place).filter(|place| *place >= from.place)?;
            let (first, last) = live.overlap(slots)?.prefixes();
            let first = if place == from.place { first.max(from.prefix) } else { first };
            (first <= last).then_some((place, (first, last)))
        };
        let of_runs = parts.iter().filter_map(|(run, live)| {
            let (place, prefixes) = ahead(run.summary.place, *live)?;
            Some((place, Source::of_run(run, prefixes), run.rows_in(prefixes)))
        });
        let of_memory = sorted.get_or_init(|| memtable::sort(segments)).iter().filter_map(|rows| {
            let (place, prefixes) = ahead(rows.place, Slots::ALL)?;
            Some((place, Source::of_rows(rows, prefixes), rows.count_between(prefixes)))
        });
        let mut places = BTreeMap::<Place, Sources>::new();
        for (place, source, rows) in of_runs.chain(of_memory) {
            let (sources, rows_left) = places.entry(place).or_default();
            sources.push(source);
            *rows_left += rows;
        }
        places
    }
}
