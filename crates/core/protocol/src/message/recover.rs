//! Between `tallow recover` and the nodes: what each one holds of the bank's history.

use super::copy::Fetch;
use super::peer::Report;
use super::view::Seen;
use crate::{
    EpochNumber, Generation, Incarnation, Incarnations, LastSeen, Ledger, Lot, Mark, Member, NodeId, Position, Remnant,
    SlotSet, Source, Summary, Totals, View,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::Point;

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
}

/// Stops a node from learning anything more than the recovery can see.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    /// A sequencer takes no more part in any earlier generation.
    pub generation: Generation,
    /// A store or signer takes nothing more from any earlier incarnation.
    pub incarnations: Incarnations,
}

/// Has a store take records from other nodes, and keep them aside for the recovery. Those nodes get it too, so that they
/// let the store in. It is safe to send again.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Backfill {
    /// The generation that the recovery is to begin.
    pub generation: Generation,
    /// All that it has yet to take.
    pub lots: Vec<Lot>,
    /// Lots that it has taken for a history that ends elsewhere. It first drops all that it has backfilled of their slots,
    /// but where that lies among its own withdrawn records.
    pub stale: Vec<Lot>,
    /// Every node that takes or gives a lot. An old disk may know nothing of the others.
    pub parties: Vec<Member>,
    /// The donors that are only backups. The sender reads those, and answers a [`FetchBackup`].
    pub backups: Vec<NodeId>,
    /// Whether the store has all that it is to take, and must save that this disk is a [`Source`] of the generation.
    pub seals: bool,
}

/// Asks the command that sent a [`Backfill`] for one chunk of a backup.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FetchBackup {
    /// The store that wrote the backup.
    pub donor: NodeId,
    /// What that store would be asked.
    pub fetch: Fetch,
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
    View {
        /// The view.
        view: Box<View>,
        /// The lists of treasury keys that it has seen replaced.
        former_keys: Vec<Vec<Point>>,
    },
    /// A signer that has had no view since it started keeps nothing.
    Nothing,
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
    /// The totals as of the last entry that it knows to be committed, which is as far as it feeds stores.
    pub committed_totals: BTreeMap<EpochNumber, Totals>,
    /// Whether it refuses a leader whose log contradicts its own.
    pub is_forked: bool,
    /// The nodes that it has lately heard from a rival generation, which the command may be unable to ask.
    pub rivals: Vec<(NodeId, LastSeen)>,
    /// Stores that it takes straight to the entry after `after_min`, which began a generation.
    pub sources: Vec<Source>,
    /// That generation.
    pub sources_of: Generation,
}

/// A store's records.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecordHoldings {
    /// As of the last entry that it has applied.
    pub summary: Summary,
    /// No entry after this one wrote a record, in any slot.
    pub written: Mark,
    /// Whether it has more of the ledger than the view. A store of format version 1 has not, until it catches up.
    pub has_books: bool,
    /// The slots of which it holds every record up to that entry.
    pub complete: SlotSet,
    /// What it has of other slots.
    pub remnants: Vec<Remnant>,
    /// The slots of which it may have withdrawn records of its own.
    pub withdrawn: SlotSet,
    /// How far it has read the log again from its start, to make slots complete.
    pub reread: Position,
    /// What it has taken from other nodes, and not yet put to use.
    pub backfilled: Vec<Lot>,
    /// How much this process has received of such lots.
    pub backfilled_bytes: u64,
    /// About how many records it has, complete or not.
    pub records: u64,
    /// The highest generation that a recovery has set out to begin. A sequencer on a new disk has forgotten it.
    pub fence: Generation,
    /// The last generation for which a recovery has made this very disk a source.
    pub sealed: Generation,
    /// The nodes whose certificates it refuses.
    pub refused: BTreeSet<NodeId>,
}
