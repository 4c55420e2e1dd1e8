//! The furthest commit that the store has met, which can be seconds ahead of its last checkpoint.

use crate::Context;
use std::io;
use std::time::Duration;
use tallow_disk::Disk;
use tallow_protocol::message::view::Seen;
use tallow_protocol::{Fingerprint, History, Lineage, Mark, NodeId, View};
use tallow_seen::Contents;

/// A disk whose write takes this long counts as hung, as a sequencer's does.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);

pub(crate) struct SeenFile {
    pub(crate) current: Contents,
    /// Whether the disk had stopped answering at the last flush.
    pub(crate) is_hung: bool,
    id: NodeId,
    file: tallow_seen::SeenFile,
}

impl SeenFile {
    /// `history` is the store's own.
    pub(crate) fn open(disk: &dyn Disk, bank: Fingerprint, id: NodeId, history: &History) -> io::Result<Self> {
        let (file, current) = tallow_seen::SeenFile::open(disk, bank, id)?;
        let mut seen = Self { current, is_hung: false, id, file };
        seen.raise_to_end_of(history);
        Ok(seen)
    }

    pub(crate) fn seen(&self) -> Seen {
        self.current.seen()
    }

    pub(crate) fn mark(&self) -> Mark {
        self.current.furthest()
    }

    /// A sequencer feeds a store only if its generation overrules the store's, or is the same.
    pub(crate) fn raise(&mut self, mark: Mark) {
        let Contents { lineage, marks, .. } = &mut self.current;
        if mark.generation() > lineage.generation {
            *lineage = Lineage::new(mark.generation(), lineage.generations());
        }
        marks.entry(self.id).and_modify(|furthest| *furthest = mark.max(*furthest)).or_insert(mark);
    }

    pub(crate) fn raise_to_end_of(&mut self, history: &History) {
        self.raise(history.head());
        self.current.lineage.merge(&history.lineage());
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.file.is_synced(&self.current)
    }

    /// Starts a write if one is due, and returns when the next may be.
    pub(crate) fn flush(&mut self, view: &View, cx: &mut Context) -> Duration {
        self.is_hung = self.file.write_age(cx.now) >= WRITE_TIME_MAX;
        self.file.flush(&self.current, view, cx)
    }

    pub(crate) fn finish(&mut self) {
        self.file.finish();
    }
}
