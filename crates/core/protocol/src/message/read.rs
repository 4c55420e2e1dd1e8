//! Between a signer and a store: look-ups.

use crate::{Class, EpochTable, Fingerprint, Key, Mark, Micros, Position, Record};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;
use std::time::Duration;

/// The most look-ups in one read.
pub const LOOKUPS_MAX: usize = 4096;

/// How long a store waits to reach [`Read::position_min`]. The position may have been lost with a leader, and never come.
pub const POSITION_WAIT: Duration = Duration::from_millis(40);

/// Some look-ups. A read with none asks only whether the store is alive, and where it is in the log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// Comes back in the answer.
    pub id: u64,
    /// The fingerprint of the secret under which the keys were hashed.
    pub bank: Fingerprint,
    /// Whose look-ups they are.
    pub class: Class,
    /// The store waits briefly to reach this position. If it cannot, it answers from where it is.
    pub position_min: Position,
    /// How long after the read's arrival the signer still wants an answer.
    pub patience_millis: u32,
    /// What to look up.
    pub lookups: Vec<Lookup>,
    /// The stretches of `lookups` that belong to one spend each. They are disjoint and ascending.
    pub spends: Vec<SpendLookups>,
}

impl Read {
    /// A read whose look-ups are all wanted, however long they take.
    pub fn new(id: u64, bank: Fingerprint, position_min: Position, lookups: Vec<Lookup>) -> Self {
        Self { id, bank, class: Class::Payment, position_min, patience_millis: u32::MAX, lookups, spends: Vec::new() }
    }

    /// How long after the read's arrival the signer still wants an answer.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(self.patience_millis.into())
    }

    /// Whether the read keeps to [`LOOKUPS_MAX`], and its spends are in order and within its look-ups.
    pub fn is_well_formed(&self) -> bool {
        let end = self.spends.iter().try_fold(0, |end, spend| {
            (end <= spend.all().start && spend.inputs <= spend.count && spend.count > 0).then_some(spend.all().end)
        });
        self.lookups.len() <= LOOKUPS_MAX && end.is_some_and(|end| end <= self.lookups.len())
    }
}

/// The look-ups of one spend within a read.
///
/// One input's record settles a spend, as a retry or as a conflict. So once one of the inputs is [`Answer::Found`],
/// the store may leave any of the spend's other look-ups [`Answer::Unavailable`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SpendLookups {
    /// The index of the first look-up.
    pub start: u16,
    /// How many of the look-ups, from the first, are for inputs.
    pub inputs: u16,
    /// How many look-ups there are. There is at least one.
    pub count: u16,
}

impl SpendLookups {
    /// The indexes of all the spend's look-ups.
    pub fn all(&self) -> Range<usize> {
        usize::from(self.start)..usize::from(self.start) + usize::from(self.count)
    }

    /// The indexes of the look-ups for its inputs.
    pub fn inputs(&self) -> Range<usize> {
        usize::from(self.start)..usize::from(self.start) + usize::from(self.inputs)
    }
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
    /// One epoch table, or its tombstones.
    EpochTable(EpochTable),
    /// The serials of every epoch, and all tombstones. The newest epoch that holds the key answers.
    AllSerials,
    /// The lowest of the key and its [later kin](Key::is_kin_from), on an epoch table that is never archived. No filter can help, so
    /// it reads a block of each run. It says that no lower one is written, so like "absent" it needs a position.
    Kin(EpochTable),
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
    /// How long the store's oldest waiting look-up of the read's class has waited, in microseconds.
    pub queue_delay_micros: u32,
    /// How long the store has had this read.
    pub held: Micros,
    /// One for each look-up, in order. A read that expired unserved has none.
    pub answers: Vec<Answer>,
}

/// What a look-up found.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The key is unwritten. An epoch that the store has not heard of yet holds nothing.
    Absent,
    /// Its record. It is boxed because nearly every answer is another, and lists of answers are copied several times.
    Found(Box<Record>),
    /// The serial was spent in an epoch that is now archived.
    Tombstone,
    /// The epoch table asked for is archived, and has no tombstone for the key. For an output this tells nothing.
    Archived,
    /// This store cannot say: it does not hold the whole range, is overloaded, or met a bad checksum. Or it
    /// need not say, because it found an input of the same spend.
    Unavailable,
    /// No store can say yet, since the bank is [restoring](crate::Restoring) such records.
    Unrestored,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spends_are_disjoint_ascending_and_within_the_lookups() {
        let is_well_formed = |spends: &[(u16, u16, u16)]| {
            let lookups = vec![Lookup { key: Key([0; Key::BYTES]), scope: Scope::AllSerials }; 10];
            let spends = spends.iter().map(|&(start, inputs, count)| SpendLookups { start, inputs, count }).collect();
            Read { spends, ..Read::new(0, tallow_cashu::Hex(Default::default()), 0, lookups) }.is_well_formed()
        };
        assert!(is_well_formed(&[]));
        assert!(is_well_formed(&[(0, 1, 3), (3, 0, 1), (8, 2, 2)]));
        assert!(!is_well_formed(&[(0, 1, 3), (2, 1, 3)]));
        assert!(!is_well_formed(&[(5, 1, 1), (0, 1, 1)]));
        assert!(!is_well_formed(&[(8, 1, 3)]));
        assert!(!is_well_formed(&[(0, 2, 1)]));
        assert!(!is_well_formed(&[(0, 0, 0)]));
        assert!(!is_well_formed(&[(u16::MAX, u16::MAX, u16::MAX)]));
    }
}
