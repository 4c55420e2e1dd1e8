//! Asks the filters about many keys at once, so that their cache misses overlap.
//!
//! A status query names no keyset, so each of its keys meets the filter of every run of every keyset: dozens in a busy bank.

use super::layout::Layout;
use super::lookup::Query;
use super::part::Part;
use crate::format::{Line, Pattern};
use crate::rows::Place;
use tallow_protocol::message::read::{Answer, Lookup, Scope};

/// Enough keys to keep the memory busy, and few enough that their lines stay in the nearest cache.
const KEYS_MAX: usize = 32;
/// It takes no more keys once it has this many lines. Each is on a page of its own, and with more the processor
/// would have forgotten where the first ones are by the time that they are tested.
const LINES_MAX: usize = 100;

pub(super) struct Sieve<'a> {
    lines: Vec<&'a Line>,
    stretches: Vec<Stretch>,
    verdicts: Vec<Option<u64>>,
}

/// Lines that are tested for one pattern.
struct Stretch {
    pattern: Pattern,
    /// Where they end in [`Sieve::lines`].
    end: usize,
    /// The place of their key in [`Sieve::verdicts`].
    key: usize,
}

impl<'a> Sieve<'a> {
    pub fn new() -> Self {
        let (lines, stretches) = (Vec::with_capacity(LINES_MAX), Vec::with_capacity(KEYS_MAX));
        Self { lines, stretches, verdicts: Vec::with_capacity(KEYS_MAX) }
    }

    /// For each key for which filters alone show that the memtables' answer stands, how many runs they ruled out. Nearly
    /// every key is such a key. It may stop early, but judges at least one.
    pub fn sift<'q>(&mut self, queries: impl Iterator<Item = &'q Query>, layout: &'a Layout) -> &[Option<u64>] {
        self.lines.clear();
        self.stretches.clear();
        self.verdicts.clear();
        for query in queries.take(KEYS_MAX) {
            let runs = self.gather(query, layout);
            self.verdicts.push(runs);
            if self.lines.len() >= LINES_MAX {
                break;
            }
        }
        // This loop is so short that many of its loads are in flight at once.
        std::hint::black_box(self.lines.iter().fold(0, |sum, line| sum ^ line[0]));
        let mut start = 0;
        for Stretch { pattern, end, key } in &self.stretches {
            let mask = pattern.mask();
            if self.lines[start..*end].iter().any(|line| mask.is_in(line)) {
                self.verdicts[*key] = None;
            }
            start = *end;
        }
        &self.verdicts
    }

    /// Lists the lines of a key's runs and counts them, unless filters cannot settle it.
    #[inline]
    fn gather(&mut self, query: &Query, layout: &'a Layout) -> Option<u64> {
        let (Query { lookup: Lookup { key, scope }, recalled, unsound: None }, before) = (query, self.lines.len())
        else {
            return None;
        };
        let (mut pattern, mut are_filtered) = (Pattern::of(&key.0), true);
        match *scope {
            Scope::EpochTable(epoch_table) if !layout.stages().is_archived(epoch_table.epoch) => {
                layout.at(Place::EpochTable(epoch_table), key.slot(), |part| are_filtered &= self.list(part, &pattern));
            }
            // Even if a block must be read, the lines are then in the cache.
            Scope::AllSerials => {
                let (recalled, mut is_of_whole_key) = (recalled.as_ref().unwrap_or(&Answer::Absent), true);
                for (part, has_whole_keys, _) in layout.serials().parts(key).filter(|it| it.2.could_override(recalled))
                {
                    if std::mem::replace(&mut is_of_whole_key, has_whole_keys) != has_whole_keys {
                        self.end_stretch(std::mem::replace(&mut pattern, Pattern::in_run(&key.0, has_whole_keys)));
                    }
                    are_filtered &= self.list(part, &pattern);
                }
            }
            Scope::EpochTable(_) | Scope::Kin(_) => return None,
        }
        self.end_stretch(pattern);
        are_filtered.then_some((self.lines.len() - before) as u64)
    }

    /// Returns whether the part has a filter.
    #[inline]
    fn list(&mut self, part: &'a Part, pattern: &Pattern) -> bool {
        part.filter.as_ref().map(|filter| self.lines.push(filter.line(pattern))).is_some()
    }

    #[inline]
    fn end_stretch(&mut self, pattern: Pattern) {
        self.stretches.push(Stretch { pattern, end: self.lines.len(), key: self.verdicts.len() });
    }
}
