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
    count: usize,
    at: usize,
    more: Option<Blocks<'a>>,
    prefixes: (u64, u64),
}

impl<'a> Source<'a> {
    pub fn of_rows(rows: &'a Rows, prefixes: (u64, u64)) -> Self {
        Self { rows: Cow::Borrowed(rows), count: rows.len(), at: rows.count_below(prefixes.0), more: None, prefixes }
    }

    pub fn of_run(run: &'a Run, prefixes: (u64, u64)) -> Self {
        let rows = Cow::Owned(Rows::new(run.summary.place));
        Self { rows, count: 0, at: 0, more: Some(run.blocks(prefixes)), prefixes }
    }

    /// The prefix of the current row, unless the source has ended. Its rows are on their way to `place`.
    #[inline(always)]
    fn head(&mut self, place: Place) -> Result<Option<u64>, Damage> {
        if self.at == self.count && !self.read_on(place)? {
            return Ok(None);
        }
        let prefix = prefix(&self.rows.bytes[self.at * self.rows.place.row_bytes()..]);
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
            (self.count, self.at) = (self.rows.len(), self.rows.count_below(self.prefixes.0));
        }
        Ok(true)
    }

    #[inline(always)]
    fn key(&self, place: Place) -> &[u8] {
        &self.rows.bytes[self.at * self.rows.place.row_bytes()..][..place.key_bytes()]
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
    /// The source, prefix and key of the row last returned. That source has yet to move on.
    last: Option<(usize, u64, [u8; Key::BYTES])>,
}

impl<'a> Scan<'a> {
    pub fn new(place: Place, sources: impl IntoIterator<Item = Source<'a>>) -> Result<Self, Damage> {
        let mut ahead = Vec::from_iter(sources);
        ahead.sort_by_key(|source| Reverse(source.prefixes.0));
        let mut scan = Self { place, ahead, sources: Vec::new(), heads: Vec::new(), last: None };
        scan.reach_least()?;
        Ok(scan)
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }

    #[inline(always)]
    pub fn next(&mut self) -> Result<Option<Row<'_>>, Damage> {
        let key_bytes = self.place.key_bytes();
        let least = loop {
            if let Some((source, ..)) = self.last {
                self.advance(source)?;
            }
            let Some(least) = self.reach_least()? else {
                self.last = None;
                return Ok(None);
            };
            let mut key = [0; Key::BYTES];
            self.place.specialize(
                #[inline(always)]
                |place| key[..place.key_bytes()].copy_from_slice(self.sources[least].key(place)),
            );
            let before = self.last.replace((least, self.heads[least], key));
            if before.is_none_or(|(_, prefix, before)| prefix != self.heads[least] || before != key) {
                break least;
            }
        };
        let source = &self.sources[least];
        let row = source.rows.get(source.at);
        Ok(Some(if self.place == Place::Tombstones {
            Row { bytes: &row.bytes[..key_bytes], witness: None }
        } else {
            row
        }))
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

    /// The source with the next row, once every source that could hold an earlier one has been opened.
    #[inline(always)]
    fn reach_least(&mut self) -> Result<Option<usize>, Damage> {
        loop {
            let least = self.least();
            let is_reached = |source: &mut Source| least.is_none_or(|least| source.prefixes.0 <= self.heads[least]);
            let Some(mut source) = self.ahead.pop_if(is_reached) else { return Ok(least) };
            if let Some(head) = source.head(self.place)? {
                self.heads.push(head);
                self.sources.push(source);
            }
        }
    }

    /// With few sources and random keys, a pass without branches beats a heap.
    #[inline(always)]
    fn least(&self) -> Option<usize> {
        let (mut least, mut lowest, mut tied) = (0, *self.heads.first()?, false);
        for (source, &head) in self.heads.iter().enumerate().skip(1) {
            tied |= head == lowest;
            least = std::hint::select_unpredictable(head < lowest, source, least);
            lowest = lowest.min(head);
        }
        if tied {
            (0..self.sources.len()).min_by_key(|source| self.sources[*source].key(self.place))
        } else {
            Some(least)
        }
    }
}
