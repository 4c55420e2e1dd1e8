//! Between `tallow recover` and the nodes: what each one holds of the bank's history.

use super::peer::{LogEntry, LogId, Report};
use super::read::Lookup;
use super::view::Seen;
use crate::{
    Bequest, EpochNumber, Generation, Incarnation, Incarnations, LastSeen, Ledger, Mark, Member, MergeJob, NodeId,
};
use crate::{Fingerprint, Pooled, Position, Record, Records, SlotSet, Source, Summary, Totals, View};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

/// Asks a node what it holds. It is safe to send again.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Inspect {
    /// Comes back in the answer.
    pub id: u64,
    /// What the node must first shut out, if anything.
    pub fence: Option<Fence>,
    /// The commits that other nodes have named. A sequencer compares their hashes with its log, since those nodes may
    /// be unable to reach it.
    pub marks: Vec<Mark>,
    /// Whether a sequencer is to send its [`Tail`].
    pub wants_tail: bool,
}

/// From a node that stays out of a generation. If that lacks any of its committed records, its leader stops the bank.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Unpooled {
    /// That generation. A later one may have pooled the records while this was on its way.
    pub generation: Generation,
    /// The last entries of the histories whose records it has.
    pub origins: Vec<Mark>,
}

/// Stops a node from learning anything more than the recovery can see.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    /// A sequencer takes no more part in any earlier generation.
    pub generation: Generation,
    /// A store or signer takes nothing more from any earlier incarnation.
    pub incarnations: Incarnations,
}

/// Has a source take merge jobs, for good. Their input copies get it too, so that they let the source in. It is safe to send again.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Backfill {
    /// The generation that the recovery is to begin.
    pub generation: Generation,
    /// All that it has yet to take, in order.
    pub merge_jobs: Vec<MergeJob>,
    /// As in [`Pooled`].
    pub bequest: Bequest,
    /// Every node that takes or gives a merge job. An old disk may know nothing of the others.
    pub parties: Vec<Member>,
}

/// Tells a node that the sources have saved all that they are to take of it, so that it may give up its data for this
/// generation. A store saves that, and is a [`Source`] of the generation only on this very disk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// The generation that the recovery is to begin.
    pub generation: Generation,
    /// The entry at which the node stood when it was read. It ignores the order if it stands elsewhere.
    pub head: Mark,
    /// Whether a store is to stay at that entry, as if it had pooled. More of its own history would make it no source.
    pub freezes: bool,
    /// A source's [orphans](Source::orphans). No peer can repair them, so it gives up the parts that cannot be read.
    pub orphans: SlotSet,
}

/// Asks the command that sent a [`Backfill`], or the sequencer that has a [`FormerLog`], for the next part of a merge job.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FetchMergeJob {
    /// Comes back in the answer.
    pub id: u64,
    /// The merge job.
    pub merge_job: Box<MergeJob>,
    /// From the last [`Parcel`], or empty at the start.
    pub cursor: Bytes,
}

/// The answer to a [`FetchMergeJob`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// From the question.
    pub id: u64,
    /// There is none if the input copy is not ready.
    pub parcel: Option<Parcel>,
}

/// Part of a merge job. It may hold records of other slots, and records that have come before.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    /// Chunks in the storage engine's encoding. Those that follow on from each other make the fewest files.
    pub chunks: Vec<Bytes>,
    /// Records in any order.
    pub records: Records,
    /// Where the next parcel starts, unless this is the last.
    pub next: Option<Bytes>,
}

/// A copy of the bank's data that no node serves, such as a stopped node's folder. The command reads it for the sources.
///
/// Its history may be the one that goes on, but it is never a source or a voter.
pub trait InputCopy {
    /// The node that wrote it, if one did. A recovery does not wait for that node's records.
    fn node(&self) -> Option<NodeId>;

    /// What to call it, if no node wrote it.
    fn name(&self) -> String {
        "a folder".into()
    }

    /// Whether it is the bank's archive. No change of members is finished before that has it.
    fn is_archive(&self) -> bool {
        false
    }

    /// Whether nothing could commit before this copy had it, as with a whole archive at `at_risk = 0`. It then has every
    /// commit, unless the bank has gone on without it or it has gone back.
    fn precedes_commits(&self) -> bool {
        false
    }

    /// The commits that it knows of, and their lineage.
    fn seen(&self) -> Seen;

    /// Tells it of commits that other copies know of. A log's [`Tail`] then begins after any of those that it holds.
    fn note_commits(&mut self, _: &[Mark]) {}

    /// What it has. A log's holdings come with its [`Tail`].
    fn holdings(&self) -> Holdings;

    /// Tells it from every copy that could give other records. An input copy without one is read by each recovery that is given it.
    fn fingerprint(&self) -> Option<Fingerprint> {
        None
    }

    /// Sees to it that nothing is added before this generation begins. It is called until it says that this is so.
    fn close(&mut self, _: Generation) -> bool {
        true
    }

    /// The part of a merge job that starts at a cursor of its own making, or `None` if it must be asked again.
    fn read(&mut self, merge_job: &MergeJob, cursor: &[u8]) -> Option<Parcel>;
}

/// Asks a source what it has under some keys, whether or not it is complete.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Find {
    /// Comes back in the answer.
    pub id: u64,
    /// The keys.
    pub lookups: Vec<Lookup>,
}

/// The answer to a [`Find`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Found {
    /// From the question.
    pub id: u64,
    /// Every record that any look-up met.
    pub records: Vec<Record>,
}

/// Asks a source to add up the next part of its records in some slots, whether or not it is complete.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Count {
    /// Comes back in the answer.
    pub id: u64,
    /// The slots.
    pub slots: crate::Slots,
    /// From the last [`Counted`], or empty at the start.
    pub cursor: Bytes,
}

/// The answer to a [`Count`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Counted {
    /// From the question.
    pub id: u64,
    /// The value of that part's records, for each epoch that is not archived.
    pub totals: BTreeMap<EpochNumber, Totals>,
    /// Where the next part starts, unless this is the last.
    pub next: Option<Bytes>,
}

/// The answer to an [`Inspect`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Inspected {
    /// From the question.
    pub id: u64,
    /// The incarnations that it knows of, and the entries that it knows to be committed.
    pub seen: Seen,
    /// Whether all of this answer would survive a power loss.
    pub is_synced: bool,
    /// What it keeps.
    pub holdings: Holdings,
}

/// What a node keeps.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Holdings {
    /// A sequencer's log.
    Log(Box<LogHoldings>),
    /// A store's records.
    Records(Box<RecordHoldings>),
    /// The view that a signer has in memory.
    View(Box<View>),
    /// A signer that has had no view since it started keeps nothing.
    Nothing,
}

impl Holdings {
    /// The [fingerprint](InputCopy::fingerprint) of a node's folder that holds this, and of which these parts cannot be read.
    pub fn fingerprint(&self, node: NodeId, unreadable: &impl BorshSerialize) -> Fingerprint {
        let bytes = borsh::to_vec(&(node, self, unreadable)).expect("it fits in memory");
        tallow_cashu::Hex(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// A sequencer's log, with the entries that it does not know to be committed.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LogHoldings {
    /// Its incarnation.
    pub incarnation: Incarnation,
    /// What it tells its peers.
    pub report: Report,
    /// Whether its marker shows that its disk is current, though it has not rejoined yet.
    pub has_marker: bool,
    /// The books as of the end of its log.
    pub ledger: Ledger,
    /// It can supply the entries after this position.
    pub after_min: Position,
    /// [`Adoption::after`](crate::Adoption::after), if the log begins with adopted claims.
    pub adopted_after: Option<Position>,
    /// The last entry that it has applied. It knows that one to be committed, or a recovery has gone on from it.
    pub settled: Mark,
    /// It has no claim or [remedy](crate::Command::is_remedy) after this entry, up to `settled`. If it has none at all, this is the mark of the empty log.
    pub written: Mark,
    /// Whether it has claims after `settled`.
    pub has_unsettled_claims: bool,
    /// Present if it was asked for.
    pub tail: Option<Box<Tail>>,
    /// The last generation for which this process has had a [`Seal`].
    pub sealed: Generation,
    /// The totals as of `settled`.
    pub committed_totals: BTreeMap<EpochNumber, Totals>,
    /// Whether it refuses a leader whose log contradicts its own.
    pub is_forked: bool,
    /// The nodes that it has lately heard from a rival generation, which the command may be unable to ask.
    pub rivals: Vec<(NodeId, LastSeen)>,
    /// Stores that it takes straight to the entry after `after_min`, which began a generation.
    pub sources: Vec<Source>,
    /// That generation.
    pub sources_of: Generation,
    /// The logs that this one has replaced, oldest first.
    pub former: Vec<FormerLog>,
}

impl LogHoldings {
    /// Its entries write every record that its history wrote after this position.
    pub fn records_after(&self) -> Position {
        self.adopted_after.unwrap_or(self.after_min)
    }
}

/// The committed part of a log that a recovery or a snapshot has replaced. A sequencer keeps it until two zones of stores
/// have saved what took its place, since until then one lost disk could take its records.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FormerLog {
    /// Its outline.
    pub history: crate::History,
    /// The totals as of its last entry.
    pub totals: BTreeMap<EpochNumber, Totals>,
    /// It can supply the entries after this position.
    pub after_min: Position,
    /// As [`LogHoldings::written`].
    pub written: Mark,
    /// As [`LogHoldings::records_after`].
    pub records_after: Position,
}

/// The entries of a log that it does not know to be committed.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Tail {
    /// As of the entry before them.
    pub settled: Summary,
    /// Raft's name for that entry.
    pub after: LogId,
    /// The entries.
    pub entries: Vec<LogEntry>,
    /// The [origins](crate::Adoption::origins) of its first entries, if a recovery adopted those.
    pub origins: Vec<Mark>,
}

/// A store's records.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecordHoldings {
    /// As of the last entry that it has applied.
    pub summary: Summary,
    /// No entry after this one wrote a record, in any slot, or was a [remedy](crate::Command::is_remedy).
    pub written: Mark,
    /// Whether it has more of the ledger than the view. A store of format version 1 has not, until it catches up.
    pub has_books: bool,
    /// The slots of which it holds every record up to that entry.
    pub complete: SlotSet,
    /// Those of which it holds all but what the bank is still [restoring](crate::Restoring). A log can go on from these.
    pub unrestored: SlotSet,
    /// What a restore from it may leave for later, if it is an archive and the operator has asked for that.
    pub deferrable: Option<crate::Restoring>,
    /// The slots of which it cannot read some records. Nothing shows how many those are.
    pub damaged: SlotSet,
    /// The slots of which it may have any record, in use or not.
    pub touched: SlotSet,
    /// The slots of which it has records that it has taken out of use.
    pub withdrawn: SlotSet,
    /// Whether some of those are of a history that it has left.
    pub has_foreign_withdrawn: bool,
    /// How far it has read the log again from its start, to make slots complete.
    pub reread: Position,
    /// Present once it has set out to take a merge job, until a generation begins.
    pub pooled: Option<Pooled>,
    /// The merge jobs that this process has taken, and for which generation.
    pub taken: (Generation, Vec<MergeJob>),
    /// How much this process has received of merge jobs.
    pub taken_bytes: u64,
    /// About how many records it has, complete or not.
    pub records: u64,
    /// The highest generation that a recovery has set out to begin. A sequencer on a new disk has forgotten it.
    pub fence: Generation,
    /// The last generation for which this very disk has had a [`Seal`].
    pub sealed: Generation,
    /// Whether it has got records since that seal. The recovery may not have read those.
    pub has_outgrown_seal: bool,
    /// The nodes whose certificates it refuses.
    pub refused: BTreeSet<NodeId>,
}

impl RecordHoldings {
    /// The slots for which it can answer if it goes on following its log.
    pub fn serving(&self) -> SlotSet {
        self.complete.union(&self.unrestored)
    }

    /// Those of a copy that has every record of these slots, and nothing else.
    pub fn new(summary: Summary, complete: SlotSet) -> Self {
        Self {
            written: summary.history.head(),
            summary,
            has_books: true,
            touched: complete.clone(),
            complete,
            unrestored: SlotSet::default(),
            deferrable: None,
            damaged: SlotSet::default(),
            withdrawn: SlotSet::default(),
            has_foreign_withdrawn: false,
            reread: 0,
            pooled: None,
            taken: Default::default(),
            taken_bytes: 0,
            records: 0,
            fence: Generation::default(),
            sealed: Generation::default(),
            has_outgrown_seal: false,
            refused: BTreeSet::new(),
        }
    }

    /// The last entry that it has applied.
    pub fn head(&self) -> Mark {
        self.summary.history.head()
    }

    /// The generation whose recovery has read all that it has, if any has.
    pub fn read_for(&self) -> Generation {
        if self.has_outgrown_seal { Generation::default() } else { self.sealed }
    }

    /// The last entries of the histories whose records it may have in use.
    pub fn origins(&self) -> impl Iterator<Item = Mark> {
        self.pooled.iter().flat_map(|pooled| pooled.origins.iter().copied()).chain([self.written])
    }

    /// The position after which it may lack records of the generation before its own, since it has yet to apply all
    /// [adopted](crate::Adoption) entries.
    pub fn awaits_adopted_after(&self) -> Option<Position> {
        self.summary.ledger.adopted_after.filter(|_| !self.summary.history.is_past_recovery())
    }
}
