//! What a repair need not write again.
//!
//! One bad block of a small run puts nearly all slots in doubt, and a peer sends every record of those. Written beside the
//! sound ones, they would need a second disk.

use super::chunk::Batch;
use crate::Damage;
use crate::format::Run;
use crate::rows::{Place, Rows};
use crate::scan::{Scan, Source};
use crate::slots::Stretch;
use std::collections::BTreeMap;
use std::sync::Arc;
use tallow_protocol::Slots;

/// Parts of runs in which no damage is known, and which nothing is about to delete.
#[derive(Debug, Default)]
pub(crate) struct Sound(BTreeMap<Place, Vec<(Arc<Run>, Slots)>>);

impl Sound {
    pub fn add(&mut self, run: &Arc<Run>, slots: Slots) {
        self.0.entry(run.summary.place).or_default().push((run.clone(), slots));
    }

    /// The rows that the parts lack. It is `None` if they have none of that place.
    pub(super) fn lacking(&mut self, Batch { rows, rows_left }: &Batch) -> Option<Batch> {
        let parts = self.0.get_mut(&rows.place).filter(|_| !rows.is_empty())?;
        let lacking = loop {
            let damage = match subtract(rows, parts) {
                Ok(lacking) => break lacking,
                Err(damage) => damage,
            };
            // Damage seldom comes alone. Once its slots are cut out, nothing reads that block.
            let hit: Vec<_> = parts.extract_if(.., |(run, _)| run.id() == damage.run).collect();
            parts.extend(hit.iter().flat_map(|(run, slots)| slots.minus(damage.slots).map(|rest| (run.clone(), rest))));
        };
        let rows_left = (rows_left / rows.len() as u64).saturating_mul(lacking.len() as u64);
        Some(Batch { rows: lacking, rows_left })
    }
}

fn subtract(rows: &Rows, parts: &[(Arc<Run>, Slots)]) -> Result<Rows, Damage> {
    let (place, key_bytes) = (rows.place, rows.place.key_bytes());
    let (low, high) = (rows.get(0).prefix(), rows.get(rows.len() - 1).prefix());
    let sources = parts.iter().filter_map(|(run, slots)| {
        let (first, last) = slots.prefixes();
        (first <= high && low <= last).then(|| Source::of_run(run, (first.max(low), last.min(high))))
    });
    let (mut own, mut theirs, mut lacking) = (Scan::new(place, sources)?, rows.iter().peekable(), Rows::new(place));
    while let Some(held) = own.next()? {
        while let Some(row) = theirs.next_if(|row| row.bytes[..key_bytes] <= held.bytes[..key_bytes]) {
            if (row.bytes, row.witness) != (held.bytes, held.witness) {
                lacking.push(row);
            }
        }
    }
    theirs.for_each(|row| lacking.push(row));
    Ok(lacking)
}
