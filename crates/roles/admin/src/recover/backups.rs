//! The backups of removed stores that the operator has handed to the command.
//!
//! Each counts as its store's answer, so its history may be the one that goes on. It is never a source, since it serves no
//! peer. The sources backfill it through the command, and so no node has to trust a revoked certificate.

use std::fmt;
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::message::recover::{Fence, Holdings, Inspected, RecordHoldings};
use tallow_protocol::message::view::Seen;

/// What a store's folder holds, and a way to read its records.
pub struct Backup {
    /// What that store would tell a recovery.
    pub held: RecordHoldings,
    /// Answers as that store would.
    pub fetch: Box<dyn FnMut(&Fetch) -> FetchReply>,
}

impl fmt::Debug for Backup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.held.fmt(f)
    }
}

impl Backup {
    /// It learns nothing more, so it is within any fence.
    pub(super) fn answer(&self, id: u64, fence: Option<&Fence>) -> Inspected {
        let (history, incarnations) = (&self.held.summary.history, fence.map(|it| it.incarnations.clone()));
        let seen = Seen {
            marks: vec![history.head()],
            lineage: history.lineage(),
            incarnations: incarnations.unwrap_or_default(),
        };
        Inspected { id, seen, is_synced: true, holdings: Holdings::Records(Box::new(self.held.clone())) }
    }
}
