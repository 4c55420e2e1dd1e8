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
use tallow_protocol::displaced::{TAKERS, Taker};
use tallow_protocol::{EpochTable, Record, Slots, Table, counterpart_of, displaced};

/// About how many rows can be scanned in the time that it takes to find one in one run.
const ROWS_PER_SEEK: u64 = 200;

type Parts = [(Arc<Run>, Slots)];

/// Parts of runs in which no damage is known, and which nothing is about to delete.
#[derive(Debug, Default)]
pub(crate) struct Sound {
    parts: BTreeMap<Place, Vec<(Arc<Run>, Slots)>>,
    /// Whether a row is left out for its key alone, though the rest of it differs.
    is_by_key: bool,
    /// What it has found in them after all.
    pub damage_met: Vec<Damage>,
    /// The records of [`displaced`] that the import has yet to write.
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
        let is_by_key = self.is_by_key;
        let (lacking, displaced) = self.compare(rows.place, rows, |parts| subtract(rows, parts, is_by_key))?;
        self.displaced.extend(displaced);
        let rows_left = (rows_left / rows.len() as u64).saturating_mul(lacking.len() as u64);
        Some(Batch { rows: lacking, rows_left })
    }

    /// Notes each of these coins that is spent in one history and redeemed in the other. The two records have one key, but
    /// are in different epochs, so [`Self::lacking`] never sees them meet.
    pub(super) fn note_redeemed_and_spent(&mut self, rows: &Rows) {
        let Some(theirs) = rows.place.epoch_table().filter(|it| it.table == Table::Serials) else { return };
        let Some(epoch) = counterpart_of(theirs.epoch) else { return };
        let place = Place::EpochTable(EpochTable { epoch, ..theirs });
        let stand_ins = self.compare(place, rows, |parts| {
            let mut stand_ins = Vec::new();
            join(rows, place, parts, |row, held| {
                stand_ins.extend(held.map(|_| displaced::redeemed_and_spent(&row.to_record(theirs))));
            })?;
            Ok(stand_ins)
        });
        self.displaced.extend(stand_ins.into_iter().flatten());
    }

    /// Notes the stand-ins for every pair of spends, for each coin in these slots that three or more have taken.
    pub(super) fn note_pairs_of_takers(&mut self, slots: Slots) {
        let place = Place::EpochTable(TAKERS);
        let stand_ins = self.read(place, |parts| {
            let source = |(run, part): &(Arc<Run>, Slots)| Some((run.clone(), part.overlap(slots)?));
            let parts = Vec::from_iter(parts.iter().filter_map(source));
            let mut scan = Scan::new(place, parts.iter().map(|(run, slots)| Source::of_run(run, slots.prefixes())))?;
            let (mut stand_ins, mut takers) = (Vec::new(), Vec::<Taker>::new());
            while let Some(row) = scan.next()? {
                let Some(taker) = Taker::read(&row.to_record(TAKERS)) else { continue };
                // One coin's takers are next to each other.
                takers.retain(|earlier| earlier.shares_coin_with(&taker));
                takers.push(taker);
                if takers.len() > 2 {
                    stand_ins.extend(Taker::stand_ins_among(&takers));
                }
            }
            Ok(stand_ins)
        });
        self.displaced.extend(stand_ins.into_iter().flatten());
    }

    /// Like [`Self::read`], for work on some rows. It is `None` if there are none.
    fn compare<T>(&mut self, place: Place, rows: &Rows, work: impl Fn(&Parts) -> Result<T, Damage>) -> Option<T> {
        if rows.is_empty() { None } else { self.read(place, work) }
    }

    /// Runs `work` on the parts of a place, again and again until it meets no damage. It is `None` if there are no parts.
    fn read<T>(&mut self, place: Place, work: impl Fn(&Parts) -> Result<T, Damage>) -> Option<T> {
        let parts = self.parts.get_mut(&place)?;
        loop {
            let damage = match work(parts) {
                Ok(result) => return Some(result),
                Err(damage) => damage,
            };
            self.damage_met.push(damage);
            // Damage seldom comes alone. Once its slots are cut out, nothing reads that block.
            let hit: Vec<_> = parts.extract_if(.., |(run, _)| run.id() == damage.run).collect();
            parts.extend(hit.iter().flat_map(|(run, slots)| slots.minus(damage.slots).map(|rest| (run.clone(), rest))));
        }
    }
}

/// The rows that the parts lack, and the stand-ins for those whose keys other spends hold.
fn subtract(rows: &Rows, parts: &Parts, is_by_key: bool) -> Result<(Rows, Vec<Record>), Damage> {
    let (mut lacking, mut stand_ins) = (Rows::new(rows.place), Vec::new());
    join(rows, rows.place, parts, |row, held| {
        let Some(held) = held.filter(|held| is_by_key || (row.bytes, row.witness) == (held.bytes, held.witness)) else {
            return lacking.push(row);
        };
        if let Some(epoch_table) = rows.place.epoch_table().filter(|_| row.bytes != held.bytes)
            && let Some(spend) = row.to_record(epoch_table).spend
        {
            stand_ins.extend(displaced::stand_ins(&held.to_record(epoch_table), spend));
        }
    })?;
    Ok((lacking, stand_ins))
}

/// Shows `each` every row in order, with the row of the same key that the parts of `place` hold, if there is one.
///
/// A few rows that lie far apart, such as a log's, are sought one by one. Otherwise one scan passes them all.
fn join(rows: &Rows, place: Place, parts: &Parts, mut each: impl FnMut(Row, Option<Row>)) -> Result<(), Damage> {
    let (theirs, key_bytes) = (Vec::from_iter(rows.iter()), place.key_bytes());
    let own: u64 = overlaps(parts, &theirs).map(|(run, prefixes)| run.rows_in(prefixes)).sum();
    let seeks = theirs.len() as u64 * overlaps(parts, &theirs[..1]).count().max(1) as u64;
    for group in theirs.chunks(if seeks * ROWS_PER_SEEK < own { 1 } else { theirs.len() }) {
        let sources = overlaps(parts, group).map(|(run, prefixes)| Source::of_run(run, prefixes));
        let (mut own, mut theirs) = (Scan::new(place, sources)?, group.iter().copied().peekable());
        while let Some(held) = own.next()? {
            while let Some(row) = theirs.next_if(|row| row.bytes[..key_bytes] <= held.bytes[..key_bytes]) {
                each(row, (row.bytes[..key_bytes] == held.bytes[..key_bytes]).then_some(held));
            }
        }
        theirs.for_each(|row| each(row, None));
    }
    Ok(())
}

/// The runs that may have any of these rows, each with the prefixes to read of it.
fn overlaps<'a>(parts: &'a Parts, rows: &[Row]) -> impl Iterator<Item = (&'a Run, (u64, u64))> + use<'a> {
    let (low, high) = (rows[0].prefix(), rows[rows.len() - 1].prefix());
    parts.iter().filter_map(move |(run, slots)| {
        let (first, last) = slots.prefixes();
        (first <= high && low <= last).then(|| (&**run, (first.max(low), last.min(high))))
    })
}
