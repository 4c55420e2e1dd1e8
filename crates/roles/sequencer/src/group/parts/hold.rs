//! The rule by which a leader keeps its commits within `at_risk` of the archive.
//!
//! An entry is *replicated* once Raft would call it committed: every later leader will have it, so it may be archived. Under a
//! hold it commits only when this rule allows. Verdicts, read indexes, followers and stores all go by the commit position, so nobody
//! hears of it before.

use crate::Error;
use crate::state::State;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::Position;
use tallow_protocol::message::peer::{ArchiveEnd, LogEntry};

/// What the rule needs to know of the books, as of one entry.
#[derive(Clone, Copy, Debug)]
struct Exposure {
    position: Position,
    /// The value of all inputs ever spent.
    spent: u128,
    at_risk: Option<u64>,
}

impl From<ArchiveEnd> for Exposure {
    fn from(ArchiveEnd { mark, spent, at_risk }: ArchiveEnd) -> Self {
        Self { position: mark.position, spent, at_risk }
    }
}

impl Exposure {
    /// Whether an archive that ends here lets that entry commit.
    ///
    /// A change of the setting waits for the archive, so what the archive's end says of the limit is always true.
    fn allows(&self, entry: &Self) -> bool {
        let is_within = |limit| limit > 0 && entry.spent.saturating_sub(self.spent) <= u128::from(limit);
        entry.position <= self.position || entry.at_risk == self.at_risk && entry.at_risk.is_some_and(is_within)
    }
}

/// It lasts for one term at most.
#[derive(Debug)]
pub(in crate::group) struct Hold {
    /// As of the last entry that is replicated.
    pub replicated: State,
    /// The position of the term's first entry, or of its latest that sets `at_risk`.
    pub set_at: Position,
    /// The end of the archive, once that is an entry of this term.
    written: Option<ArchiveEnd>,
    /// Until then, an end that an earlier leader wrote while this process was running.
    ///
    /// With neither, nothing commits. Otherwise one backup could be started again and again, and spend `at_risk` each time.
    /// A process that starts from a backup has witnessed nothing, so each such start needs a new object, which exposes the backup.
    inherited: Option<ArchiveEnd>,
    /// The entries that are replicated and may not commit yet.
    held: VecDeque<Exposure>,
    /// How long an entry may wait for the archive however little the bank has to do.
    pub archive_floor: Duration,
}

impl Hold {
    pub fn new(committed: State, inherited: Option<ArchiveEnd>) -> Self {
        let (set_at, archive_floor) = (committed.position(), Duration::ZERO);
        Self { set_at, replicated: committed, written: None, inherited, held: VecDeque::new(), archive_floor }
    }

    pub fn written(&self) -> Option<ArchiveEnd> {
        self.written
    }

    /// Takes in the end of the archive, or `None` if that is no entry of this term.
    pub fn note_written(&mut self, end: Option<ArchiveEnd>) {
        (self.written, self.inherited) = (end, self.inherited.filter(|_| end.is_none()));
    }

    fn archived(&self) -> Option<Exposure> {
        self.written.or(self.inherited).map(Exposure::from)
    }

    /// Takes in the next entry that is replicated.
    pub fn push(&mut self, entry: &LogEntry) -> Result<(), Error> {
        self.replicated.apply(entry)?;
        let (position, ledger) = (self.replicated.position(), &self.replicated.ledger);
        self.held.push_back(Exposure { position, spent: ledger.spent(), at_risk: ledger.at_risk });
        Ok(())
    }

    /// The last of the entries that may now commit, if there are any new ones.
    pub fn release(&mut self) -> Option<Position> {
        let archived = self.archived()?;
        std::iter::from_fn(|| self.held.pop_front_if(|entry| archived.allows(entry))).last().map(|it| it.position)
    }

    /// Whether some entry waits for the archive.
    pub fn is_blocking(&self) -> bool {
        !self.held.is_empty()
    }

    /// Whether half of what may be at risk is.
    pub fn is_half_used(&self) -> bool {
        let unarchived = |archived: Exposure| self.replicated.ledger.spent().saturating_sub(archived.spent);
        self.archived().is_some_and(|it| it.at_risk.is_some_and(|limit| unarchived(it) > u128::from(limit / 2)))
    }

    /// Whether the limit has been lifted, and the archive says so.
    pub fn is_over(&self) -> bool {
        let is_lifted = |archived: Exposure| archived.at_risk.is_none() && archived.position >= self.set_at;
        self.replicated.ledger.at_risk.is_none() && self.archived().is_some_and(is_lifted)
    }
}
