//! Between two stores: copying the records of some slots, a chunk at a time.
//!
//! The store that copies already follows the log for those slots. So any chunk read at or after the position at
//! which it began will do, and each may come from a different peer. The peer keeps no state for the copy.

use crate::{Generation, Mark, Position, Positions, SlotSet, Slots};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Asks for one chunk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    /// Comes back in the answer.
    pub id: u64,
    /// The keys being copied. The peer must hold all that is wanted of them, unless the asker takes its `remains`.
    pub slots: Slots,
    /// The entries whose records are wanted. Others may come too.
    pub written: Positions,
    /// The tables whose records are wanted, in the storage engine's encoding. The peer may have damage in any others.
    pub tables: Bytes,
    /// The chunk must be read in this generation.
    pub generation: Generation,
    /// The chunk must be read at or after this position.
    pub position_min: Position,
    /// Where the chunk starts, in the storage engine's encoding.
    pub cursor: Bytes,
    /// About how large it may be.
    pub bytes_max: u32,
    /// Present if whatever the peer can read will do, with the slots that it must hold completely all the same.
    pub remains: Option<SlotSet>,
}

/// The answer to a [`Fetch`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FetchReply {
    /// From the fetch.
    pub id: u64,
    /// The entry at which the chunk was read, and the chunk in the storage engine's encoding.
    ///
    /// There is none if the peer is behind, is busy, or does not hold all of the slots.
    pub chunk: Option<(Mark, Bytes)>,
}

/// Tells the other replicas of a store's ranges what it would lack, were it to fall silent now.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// The generation of its last checkpoint.
    pub generation: Generation,
    /// The position of that checkpoint.
    pub saved: Position,
    /// The entries that it has skipped, and whose records it has yet to copy.
    pub missed: Vec<Positions>,
}

/// Asks a store whether it has applied both of these entries, so that one leads to the other.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Descent {
    /// The asker's last entry.
    pub from: Mark,
    /// Where it would take up the log again.
    pub to: Mark,
}

/// The answer to a [`Descent`].
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct DescentReply {
    /// The question.
    pub descent: Descent,
    /// If it is not, the store has other entries there, or does not remember the first.
    pub is_confirmed: bool,
}
