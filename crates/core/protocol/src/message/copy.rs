//! Between two stores: copying the records of some slots, a chunk at a time.
//!
//! The store that copies already follows the log for those slots. So any chunk read at or after the position at
//! which it began will do, and each may come from a different peer. The peer keeps no state for the copy.

use crate::{Generation, Mark, Position, Slots};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Asks for one chunk.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fetch {
    /// Comes back in the answer.
    pub id: u64,
    /// The keys being copied. The peer must hold them completely, unless the asker `takes_remains`.
    pub slots: Slots,
    /// The chunk must be read in this generation.
    pub generation: Generation,
    /// The chunk must be read at or after this position.
    pub position_min: Position,
    /// Where the chunk starts, in the storage engine's encoding.
    pub cursor: Bytes,
    /// Whether whatever the peer can read will do.
    pub takes_remains: bool,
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
