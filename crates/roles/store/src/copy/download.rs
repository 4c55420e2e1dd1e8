//! Reading a merge job from the archive itself, past the command that ordered it.
//!
//! The records of a log come in no order. So they go through the memtables, as the live log's do, and are not compared with
//! each other. That is sound only while no key can have two records, so a download ends where the [`Origin`] changes.

use crate::job::Work;
use crate::replica::Replica;
use crate::{Config, Context};
use bytes::Bytes;
use std::collections::VecDeque;
use tallow_archive::{Archive, Error, Origin, Page};
use tallow_protocol::Record;

/// How many pages may wait to be written.
const PAGES_MAX: usize = 2;

pub(super) struct Download {
    /// Names its jobs.
    pub(super) id: u64,
    archive: Archive,
    /// Where the next page starts.
    cursor: Bytes,
    is_reading: bool,
    pages: VecDeque<Page>,
    /// That of the log's records, once it has read any.
    origin: Option<Option<Origin>>,
    /// Records whose keys the store lacked before this download.
    uninserted: std::vec::IntoIter<Record>,
    end: Option<End>,
}

/// Why a download reads no further.
pub(super) enum End {
    Complete,
    /// The rest must be compared with all that has come so far.
    OtherOrigin,
    /// The command must read the rest. It tells the operator what is wrong, and knows whether damage may be skipped.
    Failed(Bytes),
}

impl Download {
    pub(super) fn new(archive: Archive, cursor: Bytes, cx: &mut Context) -> Self {
        let (is_reading, pages, origin, uninserted, end) = Default::default();
        Self { id: cx.random.u64(..), archive, cursor, is_reading, pages, origin, uninserted, end }
    }

    /// One that goes on where this has ended.
    pub(super) fn sequel(&self, cx: &mut Context) -> Self {
        Self::new(self.archive.clone(), self.cursor.clone(), cx)
    }

    /// Takes in what a job has read, and returns its size.
    pub(super) fn finish_read(&mut self, read: Result<Option<(Page, Bytes)>, Error>) -> usize {
        self.is_reading = false;
        let is_other = |page: &Page| self.origin.is_some_and(|origin| origin.is_none() || origin != page.origin);
        self.end = Some(match read {
            Ok(None) => End::Complete,
            Ok(Some((page, _))) if page.bytes() > 0 && is_other(&page) => End::OtherOrigin,
            Ok(Some((page, next))) => {
                self.origin = self.origin.or((page.records.count() > 0).then_some(page.origin));
                self.cursor = next;
                // A long stretch of an archive may hold no record, and must not look like a standstill.
                let bytes = page.bytes() + self.cursor.len();
                self.pages.extend((page.bytes() > 0).then_some(page));
                return bytes;
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the archive; leaving that to `tallow recover`");
                End::Failed(self.cursor.clone())
            }
        });
        0
    }

    pub(super) fn insert_soon(&mut self, records: Vec<Record>) {
        assert_eq!(self.uninserted.len(), 0, "a page is handed out only once the last is inserted");
        self.uninserted = records.into_iter();
    }

    /// Reads and inserts what there is room for.
    pub(super) fn flush(&mut self, config: &Config, replica: &mut Replica, cx: &mut Context) {
        if !self.is_reading && self.end.is_none() && self.pages.len() < PAGES_MAX {
            let (archive, cursor) = (self.archive.clone(), self.cursor.clone());
            cx.spawn(Work::Download { id: self.id, archive, cursor, bytes_max: 2 * config.fetch_bytes_max }.into());
            self.is_reading = true;
        }
        replica.insert_pooled(&mut self.uninserted, cx.now, config.checkpoint_interval);
    }

    /// The next page to write or, once all are inserted, what follows.
    pub(super) fn next(&mut self) -> Option<Result<Page, End>> {
        if self.uninserted.len() > 0 {
            return None;
        }
        self.pages.pop_front().map(Ok).or_else(|| self.end.take().map(Err))
    }
}
