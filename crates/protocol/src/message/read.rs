//! Between a signer and a store: look-ups.

use crate::{Fingerprint, Key, Mark, Position, Record, Shelf};
use borsh::{BorshDeserialize, BorshSerialize};

/// The most look-ups in one read.
pub const LOOKUPS_MAX: usize = 4096;

/// Some look-ups. A read with none asks only whether the store is alive, and where it is in the log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// Comes back in the answer.
    pub id: u64,
    /// The fingerprint of the secret under which the keys were hashed.
    pub bank: Fingerprint,
    /// The store waits briefly to reach this position. If it cannot, it answers from where it is.
    pub position_min: Position,
    /// What to look up.
    pub lookups: Vec<Lookup>,
}

/// One key to look up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lookup {
    /// The key.
    pub key: Key,
    /// Where to look.
    pub scope: Scope,
}

/// Where to look for a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Scope {
    /// One shelf, or its tombstones.
    Shelf(Shelf),
    /// The serials of every epoch, and all tombstones. The newest epoch that holds the key answers.
    AllSerials,
}

/// The answers to a read.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReadReply {
    /// From the read.
    pub id: u64,
    /// The store's last entry before the look-ups: a key that is absent was unwritten as of it.
    pub mark: Mark,
    /// A committed position, taken after the look-ups: every record found was written at or before it.
    pub position_after: Position,
    /// One for each look-up, in order.
    pub answers: Vec<Answer>,
}

/// What a look-up found.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The key is unwritten. An epoch that the store has not heard of yet holds nothing.
    Absent,
    /// Its record.
    Found(Record),
    /// The serial was spent in an epoch that is now archived.
    Tombstone,
    /// The shelf asked for is archived, and has no tombstone for the key. For an output this tells nothing.
    Archived,
    /// This store cannot say: it does not hold the whole range, is overloaded, or met a bad checksum.
    Unavailable,
}
