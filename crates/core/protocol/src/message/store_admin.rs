//! Questions about a store as a whole, which operators and other nodes ask. All are safe to send again.

use crate::{ChainHash, EpochNumber, Generation, Position, SlotSet, Slots, Timestamp, Totals};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// Asks a store how it is.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoreQuery {
    /// Comes back in the answer.
    pub id: u64,
}

/// How a store is.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StoreStatus {
    /// From the query.
    pub id: u64,
    /// The generation of the last entry that it has applied.
    pub generation: Generation,
    /// The committed position that it has applied.
    pub position: Position,
    /// The position from which it would start after a power loss.
    pub durable: Position,
    /// The slots of which it holds every record as of `position`, and would still after a power loss.
    pub complete: SlotSet,
    /// The slots in which it cannot read some records.
    pub damaged: SlotSet,
    /// Records that it has copied count as written by any entry up to this one, so it sends them all to whoever missed such an entry.
    pub undated_through: Position,
    /// How much it has copied from peers since it started.
    pub copied_bytes: u64,
    /// The size of its files.
    pub disk_bytes: u64,
    /// The archive that its bundle names, once it has seen a log there.
    pub archive: Option<crate::Fingerprint>,
    /// What an operator should look into.
    pub alarms: Vec<String>,
}

/// Asks a store to recount its ranges as of a position, and how far it has got.
///
/// A store can do so for its latest few [`Command::Audit`](crate::Command::Audit) entries and its latest
/// periodic comparison.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    /// The generation of the entry there. A store that a recovery has left behind can have another at the same position.
    pub generation: Generation,
    /// The position.
    pub position: Position,
    /// The hash of the entry there, if the asker has it. Stores on two sides of a fork must not outvote each other.
    pub hash: Option<ChainHash>,
    /// Whether a store that would take over a minute may give its [summaries](RangeCount::checked_at).
    pub takes_summaries: bool,
}

/// The answer to a [`Recount`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecountReply {
    /// From the question.
    pub position: Position,
    /// How far it has got.
    pub state: RecountState,
}

/// How far a recount has got.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum RecountState {
    /// The store has reached only this position.
    Behind(Position),
    /// It is under way.
    Counting {
        /// How many records and tombstones it has counted.
        counted: u64,
        /// Roughly how many it holds.
        expected: u64,
    },
    /// One count for each range of which it was a replica at that position, and which it could read completely.
    Counted(Vec<RangeCount>),
    /// It passed that position before it last started, or too long ago.
    Missed,
}

/// What one replica holds of one range. Replicas at the same position hold the same.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeCount {
    /// The range.
    pub slots: Slots,
    /// The value of the records of each epoch that has any and is not archived.
    pub totals: BTreeMap<EpochNumber, Totals>,
    /// How many records there are.
    pub records: u64,
    /// The sum of a hash of each, so that it does not depend on how files are laid out.
    pub digest: u128,
    /// How many tombstones there are, or were at the last recount.
    pub tombstones: u64,
    /// Their digest, unless there have been more since that.
    pub tombstone_digest: Option<u128>,
    /// If it is a summary, the log time of its recount. The records that the log has brought since are added to that.
    pub checked_at: Option<Timestamp>,
}

impl RangeCount {
    /// Whether the two are the same in all that both know.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let tombstones = self.tombstone_digest.zip(other.tombstone_digest);
        (self.slots, &self.totals, self.records, self.digest)
            == (other.slots, &other.totals, other.records, other.digest)
            && tombstones.is_none_or(|(ours, theirs)| (ours, self.tombstones) == (theirs, other.tombstones))
    }
}
