//! A log entry's identity, which holds across recoveries.

use crate::Position;
use borsh::{BorshDeserialize, BorshSerialize};

/// The hash of an entry and of all before it. It is zero up to the first entry written in format version 2.
pub type ChainHash = [u8; 16];

/// The time between two recoveries of the bank. Its [`Lineage`] says which of the lower ones it overrules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    /// Zero for a bank that was never recovered. A recovery that is abandoned uses up a number.
    pub number: u32,
    /// Random, so that recoveries that race are ordered too.
    pub nonce: u32,
}

/// One leader's time in office.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Term {
    /// The generation that it belongs to.
    pub generation: Generation,
    /// Raft's number for it. All entries of format version 1 count as term zero, because stores did not keep theirs.
    pub number: u64,
    /// Random, so that no two histories share a term.
    pub nonce: u64,
}

/// Names an entry and all that came before it. Within one history, a later entry has a greater mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The term in which it was appended.
    pub term: Term,
    /// Its position.
    pub position: Position,
    /// Its hash.
    pub hash: ChainHash,
}

impl Mark {
    /// The generation in which the entry was appended.
    pub fn generation(&self) -> Generation {
        self.term.generation
    }

    /// Names the entry as one of a term that no log has, once its hash has shown that its own term was written twice.
    ///
    /// Only hashes can show that, and a log soon has them out of memory. Under this name the evidence lasts.
    pub fn forked(self) -> Self {
        Self { term: Term { nonce: !self.term.nonce, ..self.term }, ..self }
    }

    /// The mark of the next entry, which has this hash and perhaps opens a term.
    pub fn next(&self, opens: Option<Term>, hash: ChainHash) -> Self {
        Self { term: opens.unwrap_or(self.term), position: self.position + 1, hash }
    }
}
