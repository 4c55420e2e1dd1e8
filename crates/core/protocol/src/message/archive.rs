//! Between a signer and the leader: the wait for the archive, before an answer reaches the core system.

use super::view::Stamp;
use crate::Mark;
use borsh::{BorshDeserialize, BorshSerialize};

/// Asks the leader to say when its whole log, as it is now, is archived. In a bank without an archive, it says so at once.
/// Any other sequencer ignores it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveQuery {
    /// Comes back in the answer.
    pub id: u64,
    /// Commits that cover all that the waiting answers rest on.
    pub marks: Vec<Mark>,
}

/// The answer to an [`ArchiveQuery`].
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveReply {
    /// From the query.
    pub id: u64,
    /// The leader's.
    pub stamp: Stamp,
    /// If not, the archive is failing or far behind, and nobody should wait for it.
    pub is_archived: bool,
}
