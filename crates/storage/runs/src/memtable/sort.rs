//! Puts the records of some segments in the order of runs.

use super::segment::{self, Segment, Stored};
use crate::rests::Rests;
use crate::rows::{Place, Rows, prefix};
use std::hint::black_box;
use std::sync::Arc;
use tallow_protocol::EpochTable;

/// So many records are fetched together, so that their cache misses overlap.
const FETCHED_MAX: usize = 64;

/// Sorts records by epoch table and key. Repeats stay.
pub(crate) fn sort(segments: &[Arc<Segment>], rests: &Rests) -> Vec<Rows> {
    // What is sorted is one word for each record: the first bits of its key, and then its number.
    let number_mask = (segments.len() * segment::RECORDS).next_power_of_two() as u64 - 1;
    let stored = |word: &u64| {
        let number = (word & number_mask) as usize;
        segments[number / segment::RECORDS].get(number % segment::RECORDS)
    };
    let mut tables = Vec::<(EpochTable, Vec<u64>)>::new();
    for (segment, first) in segments.iter().zip((0..).step_by(segment::RECORDS)) {
        for (line, number) in segment.lines.iter().zip(first..) {
            let epoch_table = line.epoch_table();
            let index = tables.binary_search_by_key(&epoch_table, |(other, _)| *other).unwrap_or_else(|index| {
                tables.insert(index, (epoch_table, Vec::new()));
                index
            });
            tables[index].1.push(prefix(&line.0) & !number_mask | number);
        }
        rests.after(segment.lines.len());
    }
    let pack = |(epoch_table, mut words): (EpochTable, Vec<u64>)| {
        words.sort_unstable();
        for tied in words.chunk_by_mut(|a, b| a ^ b <= number_mask).filter(|tied| tied.len() > 1) {
            tied.sort_unstable_by_key(|word| stored(word).line.key());
        }
        Place::EpochTable(epoch_table).specialize(
            #[inline(always)]
            |place| gather(place, &words, stored, rests),
        )
    };
    tables.into_iter().map(pack).collect()
}

#[inline(always)]
fn gather<'a>(place: Place, words: &[u64], stored: impl Fn(&u64) -> Stored<'a>, rests: &Rests) -> Rows {
    let (mut rows, mut fetched) = (Rows::new(place), Vec::with_capacity(FETCHED_MAX));
    rows.bytes.reserve(words.len() * place.row_bytes());
    for words in words.chunks(FETCHED_MAX) {
        fetched.extend(words.iter().map(&stored));
        black_box(fetched.iter().fold(0, |sum, it| sum ^ it.line.0[0]));
        let witnesses = fetched.iter().filter_map(|it| it.row_in(place).witness?.last());
        black_box(witnesses.fold(0, |sum, byte| sum ^ byte));
        for stored in fetched.drain(..) {
            rows.push_in(place, stored.row_in(place));
        }
        rests.after(words.len());
    }
    rows
}
