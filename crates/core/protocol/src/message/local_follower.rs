//! A follower that answers for a distant leader, so that a payment or a status crosses between regions only once.
//!
//! The leader and one voting follower are a majority. A signer that is far from the leader names its own zone's sequencer as
//! its *local follower*. That one knows of a commit as soon as both have synced the entry, which is a round trip before the leader's
//! word could arrive. The leader answers too, so a local follower that fails costs only that round trip.

use super::claim::VerdictRun;
use crate::{Micros, NodeId, Position};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a leader and a local follower say to each other. It counts only within their common term.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Deputing {
    /// The leader has synced its log this far. An entry up to there is committed once the receiver has synced it too.
    Synced(Position),
    /// The leader has appended a signer's claims. The receiver tells the signer when that entry commits.
    Appended {
        /// The entry.
        position: Position,
        /// The signer.
        signer: NodeId,
        /// What to tell it.
        runs: Vec<VerdictRun>,
        /// As in [`Verdicts::floor`](super::claim::Verdicts::floor).
        floor: Micros,
    },
    /// The local follower has read indexes to answer, and asks where the log ends. This is the number of its question.
    AskEnd(u64),
    /// The leader's answer. Both were in this term after the read indexes arrived, so nobody else had been elected.
    End {
        /// From the question.
        question: u64,
        /// The leader's last entry.
        position: Position,
    },
}

impl Deputing {
    /// The position of the entry that it is about.
    pub fn subject(&self) -> Option<Position> {
        match *self {
            Self::Synced(position) | Self::Appended { position, .. } | Self::End { position, .. } => Some(position),
            Self::AskEnd(_) => None,
        }
    }
}
