//! What an import need not write, because the engine has it.
//!
//! A repair leaves out the rows that are sound here. One bad block of a small run puts nearly all slots in doubt, and a
//! peer sends every record of those, which would otherwise need a second disk. Pooling leaves out every key that is here.

use super::chunk::Batch;
use crate::Damage;
use crate::format::Run;
use crate::rows::{Place, Row, Rows};
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::{Record, Slots, displaced};

/// About how many rows can be scanned in the time that it takes to find one in one run.
const ROWS_PER_SEEK: u64 = 200;

/// Parts of runs in which no damage is known, and which nothing is about to delete.
#[derive(Debug, Default)]
pub(crate) struct Sound {
    parts: BTreeMap<Place, Vec<(Arc<Run>, Slots)>>,
    /// Whether a row is left out for its key alone, though the rest of it differs.
    is_by_key: bool,
    /// What it has found in them after all.
    pub damage_met: Vec<Damage>,
    /// What stands in for the rows that it has left out since another spend holds their keys.
    pub displaced: Vec<Record>,
}

impl Sound {
    pub fn by_key() -> Self {
        Self { is_by_key: true, ..Self::default() }
    }

    pub fn add(&mut self, run: &Arc<Run>, slots: Slots) {
        self.parts.entry(run.summary.place).or_default().push((run.clone(), slots));
    }

    /// The rows that the parts lack. It is `None` if they have none of that place.
    pub(super) fn lacking(&mut self, Batch { rows, rows_left }: &Batch) -> Option<Batch> {
        let parts = self.parts.get_mut(&rows.place).filter(|_| !rows.is_empty())?;
        let lacking = loop {
            let damage = match subtract(rows, parts, self.is_by_key) {
                Ok((lacking, displaced)) => {
                    self.displaced.extend(displaced);
                    break lacking;
                }
                Err(damage) => damage,
            };
            self.damage_met.push(damage);
            // Damage seldom comes alone. Once its slots are cut out, nothing reads that block.
            let hit: Vec<_> = parts.extract_if(.., |(run, _)| run.id() == damage.run).collect();
            parts.extend(hit.iter().flat_map(|(run, slots)| slots.minus(damage.slots).map(|rest| (run.clone(), rest))));
        };
        let rows_left = (rows_left / rows.len() as u64).saturating_mul(lacking.len() as u64);
        Some(Batch { rows: lacking, rows_left })
    }
}

/// A few rows that lie far apart, such as a log's, are sought one by one. Otherwise one scan passes them all.
fn subtract(rows: &Rows, parts: &[(Arc<Run>, Slots)], is_by_key: bool) -> Result<(Rows, Vec<Record>), Damage> {
    let (theirs, mut lacking, mut rivals) = (Vec::from_iter(rows.iter()), Rows::new(rows.place), Vec::new());
    let own: u64 = overlaps(parts, &theirs).map(|(run, prefixes)| run.rows_in(prefixes)).sum();
    let seeks = theirs.len() as u64 * overlaps(parts, &theirs[..1]).count().max(1) as u64;
    for group in theirs.chunks(if seeks * ROWS_PER_SEEK < own { 1 } else { theirs.len() }) {
        let sources = overlaps(parts, group).map(|(run, prefixes)| Source::of_run(run, prefixes));
        let (mut own, mut theirs) = (Scan::new(rows.place, sources)?, group.iter().copied().peekable());
        let key_bytes = rows.place.key_bytes();
        while let Some(held) = own.next()? {
            while let Some(row) = theirs.next_if(|row| row.bytes[..key_bytes] <= held.bytes[..key_bytes]) {
                let is_held = match is_by_key {
                    true => row.bytes[..key_bytes] == held.bytes[..key_bytes],
                    false => (row.bytes, row.witness) == (held.bytes, held.witness),
                };
                if !is_held {
                    lacking.push(row);
                } else if let Some(epoch_table) = rows.place.epoch_table().filter(|_| row.bytes != held.bytes) {
                    let spend = row.to_record(epoch_table).spend;
                    rivals.extend(
                        spend.into_iter().flat_map(|spend| displaced::rival(&held.to_record(epoch_table), spend)),
                    );
                }
            }
        }
        theirs.for_each(|row| lacking.push(row));
    }
    Ok((lacking, rivals))
}

/// The runs that may have any of these rows, each with the prefixes to read of it.
fn overlaps<'a>(parts: &'a [(Arc<Run>, Slots)], rows: &[Row]) -> impl Iterator<Item = (&'a Run, (u64, u64))> + use<'a> {
    let (low, high) = (rows[0].prefix(), rows[rows.len() - 1].prefix());
    parts.iter().filter_map(move |(run, slots)| {
        let (first, last) = slots.prefixes();
        (first <= high && low <= last).then(|| (&**run, (first.max(low), last.min(high))))
    })
}
