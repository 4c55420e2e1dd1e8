//! Reads many sorted sources as one, without repeats. Flushes, merges and exports are all this.

use crate::Damage;
use crate::format::{Blocks, Run};
use crate::rows::{Place, Row, Rows, prefix};
use std::borrow::Cow;
use std::cmp::Reverse;
use tallow_protocol::Key;

/// The rows of a run or a sorted memtable whose prefixes are in some range.
pub(crate) struct Source<'a> {
    rows: Cow<'a, Rows>,
    /// The size of each of those rows, and how many there are.
    width: usize,
    count: usize,
    at: usize,
    more: Option<Blocks<'a>>,
    prefixes: (u64, u64),
}

impl<'a> Source<'a> {
    pub fn of_rows(rows: &'a Rows, prefixes: (u64, u64)) -> Self {
        let (width, at) = (rows.place.row_bytes(), rows.count_below(prefixes.0));
        Self { rows: Cow::Borrowed(rows), width, count: rows.len(), at, more: None, prefixes }
    }

    pub fn of_run(run: &'a Run, prefixes: (u64, u64)) -> Self {
        let rows = Cow::Owned(Rows::new(run.summary.place));
        Self { rows, width: 0, count: 0, at: 0, more: Some(run.blocks(prefixes)), prefixes }
    }

    /// The prefix of the current row, unless the source has ended. Its rows are on their way to `place`.
    #[inline(always)]
    fn head(&mut self, place: Place) -> Result<Option<u64>, Damage> {
        if self.at == self.count && !self.read_on(place)? {
            return Ok(None);
        }
        let prefix = self.prefix_at(self.at);
        Ok((prefix <= self.prefixes.1).then_some(prefix))
    }

    /// Reads blocks until one has a row that is wanted, and says whether any has.
    #[cold]
    fn read_on(&mut self, place: Place) -> Result<bool, Damage> {
        while self.at == self.count {
            let Some(blocks) = &mut self.more else { return Ok(false) };
            if !blocks.read_next(self.rows.to_mut())? {
                return Ok(false);
            }
            if place == Place::Locator {
                self.rows.to_mut().locate();
            }
            self.width = self.rows.place.row_bytes();
            (self.count, self.at) = (self.rows.len(), self.rows.count_below(self.prefixes.0));
        }
        Ok(true)
    }

    #[inline(always)]
    fn key(&self, place: Place) -> &[u8] {
        &self.rows.bytes[self.at * self.width..][..place.key_bytes()]
    }

    #[inline(always)]
    fn prefix_at(&self, index: usize) -> u64 {
        prefix(&self.rows.bytes[index * self.width..])
    }

    /// The current row, as `place` keeps it.
    #[inline(always)]
    fn row(&self, place: Place) -> Row<'_> {
        let witness = place.epoch_table().and_then(|_| self.rows.witnesses.get(self.at));
        Row { bytes: &self.rows.bytes[self.at * self.width..][..place.row_bytes()], witness }
    }
}

/// The rows of several sources in key order, as `place` keeps them.
pub(crate) struct Scan<'a> {
    place: Place,
    /// The sources that it has not reached yet, nearest last. A large epoch table has thousands, of which few cover any one
    /// key, so reading and comparing them all would make each row cost as much as the epoch table is large.
    ahead: Vec<Source<'a>>,
    sources: Vec<Source<'a>>,
    /// The prefix of each source's current row.
    heads: Vec<u64>,
    /// The source of the row last returned, which has yet to move on.
    last: Option<usize>,
    /// No other source has a prefix below this one.
    bound: u64,
}

impl<'a> Scan<'a> {
    pub fn new(place: Place, sources: impl IntoIterator<Item = Source<'a>>) -> Result<Self, Damage> {
        let mut ahead = Vec::from_iter(sources);
        ahead.sort_by_key(|source| Reverse(source.prefixes.0));
        let mut scan = Self { place, ahead, sources: Vec::new(), heads: Vec::new(), last: None, bound: 0 };
        scan.reach_least()?;
        Ok(scan)
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<Row<'_>>, Damage> {
        self.place.specialize(
            #[inline(always)]
            |place| self.next_in(place),
        )
    }

    /// The same, for a caller that is [specialized](Place::specialize) to the scan's place.
    #[inline(always)]
    pub fn next_in(&mut self, place: Place) -> Result<Option<Row<'_>>, Damage> {
        // In a merge into a much larger run, nearly every row follows the last in the same source.
        if let Some(last) = self.last
            && let (source, head) = (&mut self.sources[last], &mut self.heads[last])
            && source.at + 1 < source.count
            && let prefix = source.prefix_at(source.at + 1)
            && (prefix < self.bound) & (prefix != *head)
        {
            (source.at, *head) = (source.at + 1, prefix);
        } else {
            self.change_source(place)?;
        }
        Ok(self.last.map(|last| self.sources[last].row(place)))
    }

    /// Moves on to the least key above the last, in whichever source has it.
    #[inline(always)]
    fn change_source(&mut self, place: Place) -> Result<(), Damage> {
        let mut key = [0; Key::BYTES];
        let before = self.last.map(|last| {
            key[..place.key_bytes()].copy_from_slice(self.sources[last].key(place));
            self.heads[last]
        });
        loop {
            if let Some(last) = self.last.take() {
                self.advance(last)?;
            }
            self.last = self.reach_least()?;
            let is_repeat = |least: usize| {
                before == Some(self.heads[least]) && *self.sources[least].key(place) == key[..place.key_bytes()]
            };
            if !self.last.is_some_and(is_repeat) {
                return Ok(());
            }
        }
    }

    #[inline(always)]
    fn advance(&mut self, source: usize) -> Result<(), Damage> {
        self.sources[source].at += 1;
        match self.sources[source].head(self.place)? {
            Some(head) => self.heads[source] = head,
            None => {
                self.sources.swap_remove(source);
                self.heads.swap_remove(source);
            }
        }
        Ok(())
    }

    /// The source with the next row, once every source that could hold an earlier one has been opened. It sets the bound.
    #[inline(always)]
    fn reach_least(&mut self) -> Result<Option<usize>, Damage> {
        loop {
            let least = self.least();
            let is_reached =
                |source: &mut Source| least.is_none_or(|(least, _)| source.prefixes.0 <= self.heads[least]);
            let Some(mut source) = self.ahead.pop_if(is_reached) else {
                let Some((least, second)) = least else { return Ok(None) };
                let unopened = self.ahead.last().map_or(u64::MAX, |source| source.prefixes.0);
                self.bound = second.min(unopened).min(self.sources[least].prefixes.1);
                return Ok(Some(least));
            };
            if let Some(head) = source.head(self.place)? {
                self.heads.push(head);
                self.sources.push(source);
            }
        }
    }

    /// The source with the least key, and the lowest prefix of any other.
    ///
    /// With few sources and random keys, a pass without branches beats a heap.
    #[inline(always)]
    fn least(&self) -> Option<(usize, u64)> {
        let (mut least, mut lowest, mut second) = (0, *self.heads.first()?, u64::MAX);
        for (source, &head) in self.heads.iter().enumerate().skip(1) {
            least = std::hint::select_unpredictable(head < lowest, source, least);
            (lowest, second) = (lowest.min(head), second.min(lowest.max(head)));
        }
        if second == lowest {
            least = (0..self.sources.len()).min_by_key(|source| self.sources[*source].key(self.place))?;
        }
        Some((least, second))
    }
}
