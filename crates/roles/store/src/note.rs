//! What a store saves with each checkpoint, so that its files say what they are.

use crate::Config;
use crate::replica::Trail;
use crate::summaries::Summaries;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use tallow_protocol::message::feed::Progress;
use tallow_protocol::old::{v1, v4, v5, v6};
use tallow_protocol::{
    Fingerprint, Generation, History, Ledger, Mark, NodeId, Pooled, Position, Positions, SlotSet, Slots,
};

const VERSION: u16 = 8;

/// Why a store cannot start. Damage is no such reason: the store repairs that by itself.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed, or the files are of an unknown version.
    #[error(transparent)]
    Engine(#[from] tallow_runs::Error),
    /// Another release wrote the checkpoint.
    #[error("the store's checkpoint is in no format that this release reads (1 to {VERSION})")]
    Format,
    /// The folder is another node's.
    #[error("the data folder belongs to store {store} of bank {bank}")]
    Foreign {
        /// The store that wrote it.
        store: NodeId,
        /// That store's bank.
        bank: Fingerprint,
    },
}

/// All of a store's state but its records.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Note {
    pub(crate) store: NodeId,
    /// It ends at the last entry applied.
    pub(crate) history: History,
    /// As of that entry, so that a recovery can start a log from the stores alone.
    pub(crate) ledger: Ledger,
    /// Whether the ledger has more than the view. In format version 1 it had not, so a sequencer must send the rest.
    pub(crate) has_books: bool,
    /// The slots of which every record up to that entry was stored. Some may have been damaged since.
    pub(crate) held: SlotSet,
    /// Whether some of its withdrawn records are of a history that it has left.
    pub(crate) has_foreign_withdrawn: bool,
    /// Present from before it takes a merge job until it skips to a later generation.
    pub(crate) pooled: Option<Pooled>,
    /// No entry after this one wrote a record or was a remedy. A fork that parted later has all of the store's records.
    pub(crate) written: Mark,
    /// The last generation for which a recovery has read this disk, or made it a source.
    pub(crate) sealed: Generation,
    /// Whether it has got records since, from a log that the recovery never heard.
    pub(crate) has_outgrown_seal: bool,
    /// Slots that would be `held` but for the records of some entries, which it has skipped.
    pub(crate) missed: Vec<(Positions, SlotSet)>,
    pub(crate) trail: Trail,
    pub(crate) summaries: Summaries,
    pub(crate) refilled: Refilled,
}

/// How far the store has read what the ledger is [restoring](Ledger::restoring).
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Refilled {
    /// The slots of which it has all.
    pub(crate) slots: SlotSet,
    /// Those of which it has some, with the archive's cursor for the rest.
    pub(crate) begun: Option<(Slots, bytes::Bytes)>,
}

/// Notes of format versions 2 and 3. Each version up to 4 added fields at the end.
type V2 = (NodeId, History, v4::Ledger, bool, SlotSet);
type V3 = (V2, Vec<V3Remnant>, Vec<V3MergeJob>, Mark);
/// Withdrawn slots, about how much they lack, and whether they are of another history.
type V3Remnant = (SlotSet, u128, bool);
/// Records that an unfinished recovery had the store take. They lie among the withdrawn ones.
type V3MergeJob = (NodeId, Slots, Option<Mark>, Mark);

impl Note {
    /// An empty disk. At position zero there are no records, so it holds them all.
    pub(crate) fn genesis(config: &Config) -> Self {
        let held = config.genesis.placement.followed_by(config.id);
        let ledger = Ledger::new(config.genesis.clone());
        Self::new(config.id, History::default(), ledger, true, held)
    }

    fn from_v1((store, position, view, held): (NodeId, Position, v1::View, SlotSet)) -> Self {
        Self::new(store, History::before_chain(position), Ledger::new(view.into()), false, held)
    }

    fn from_v2((store, history, ledger, has_books, held): V2) -> Self {
        Self::new(store, history, ledger.0, has_books, held)
    }

    fn from_v3((head, remnants, merge_jobs, written): V3) -> Self {
        let has_foreign_withdrawn = remnants.iter().any(|(.., is_foreign)| *is_foreign) || !merge_jobs.is_empty();
        Self { has_foreign_withdrawn, written, ..Self::from_v2(head) }
    }

    fn from_v4((head, sealed): (V3, Generation)) -> Self {
        Self { sealed, ..Self::from_v3(head) }
    }

    /// Reads version 5 or 6, which differ in the encodings of these two fields.
    fn read_with<R: io::Read>(
        reader: &mut R,
        ledger: fn(&mut R) -> io::Result<Ledger>,
        pooled: fn(&mut R) -> io::Result<Pooled>,
    ) -> io::Result<Self> {
        Ok(Self {
            store: v5::read(reader)?,
            history: v5::read(reader)?,
            ledger: ledger(reader)?,
            has_books: v5::read(reader)?,
            held: v5::read(reader)?,
            has_foreign_withdrawn: v5::read(reader)?,
            pooled: v5::option(reader, pooled)?,
            written: v5::read(reader)?,
            sealed: v5::read(reader)?,
            has_outgrown_seal: v5::read(reader)?,
            missed: v5::read(reader)?,
            trail: v5::read(reader)?,
            summaries: v5::read(reader)?,
            refilled: Refilled::default(),
        })
    }

    fn new(store: NodeId, history: History, ledger: Ledger, has_books: bool, held: SlotSet) -> Self {
        let written = history.head();
        Self {
            store,
            history,
            ledger,
            has_books,
            held,
            has_foreign_withdrawn: false,
            pooled: None,
            written,
            sealed: Generation::default(),
            has_outgrown_seal: false,
            missed: Vec::new(),
            trail: Trail::default(),
            summaries: Summaries::default(),
            refilled: Refilled::default(),
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        let head = self.history.head();
        Progress { generation: head.generation(), durable: head.position, complete: self.held.clone() }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        borsh::to_vec(&(VERSION, self)).expect("a note fits in memory")
    }

    pub(crate) fn decode(bytes: &[u8], config: &Config) -> Result<Self, OpenError> {
        let note = Self::read(bytes)?;
        note.check_owner(config.id, config.genesis.charter.bank).map(|()| note)
    }

    /// Any store's note.
    pub(crate) fn read(bytes: &[u8]) -> Result<Self, OpenError> {
        let (version, body) = bytes.split_first_chunk().ok_or(OpenError::Format)?;
        let version = u16::from_le_bytes(*version);
        let note = match version {
            1 => borsh::from_slice(body).map(Self::from_v1).ok(),
            2 => borsh::from_slice(body).map(Self::from_v2).ok(),
            3 => borsh::from_slice(body).map(Self::from_v3).ok(),
            4 => borsh::from_slice(body).map(Self::from_v4).ok(),
            5 => v5::whole(body, |reader| Self::read_with(reader, v5::ledger, v5::pooled)).ok(),
            6 => v5::whole(body, |reader| Self::read_with(reader, v6::ledger, v6::pooled)).ok(),
            // Version 8 only adds variants to some enums.
            7 | VERSION => borsh::from_slice(body).ok(),
            _ => None,
        };
        let mut note = note.ok_or(OpenError::Format)?;
        // Earlier versions noted only records, and any later change of the view may be a remedy.
        if version < 6 && note.ledger.view.version > note.written.position {
            note.written = note.history.head();
        }
        Ok(note)
    }

    pub(crate) fn check_owner(&self, own_id: NodeId, own_bank: Fingerprint) -> Result<(), OpenError> {
        let (store, bank) = (self.store, self.ledger.view.charter.bank);
        if (store, bank) == (own_id, own_bank) { Ok(()) } else { Err(OpenError::Foreign { store, bank }) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use tallow_protocol::fixture;

    fn config(id: u32) -> Config {
        Config::tiny(NodeId(id), fixture::view(1))
    }

    #[test]
    fn only_its_own_note_in_a_known_format_is_accepted() {
        let note = Note::genesis(&config(10));
        let mut bytes = note.encode();
        assert_eq!(Note::decode(&bytes, &config(10)).unwrap(), note);
        assert!(matches!(Note::decode(&bytes, &config(11)), Err(OpenError::Foreign { store: NodeId(10), .. })));
        bytes[0] += 1;
        assert!(matches!(Note::decode(&bytes, &config(10)), Err(OpenError::Format)));
    }

    #[test]
    fn notes_of_versions_2_to_4_are_read() {
        let note = Note::genesis(&config(10));
        let Ledger { view, totals, fees, timekeeping, .. } = &note.ledger;
        let ledger = (&v4::View::from(view.clone()), totals, fees, (0u64, 0u64, 0u32, 0u128), 0u32, timekeeping, 0u32);
        let v2 = (note.store, &note.history, ledger, true, &note.held);
        let v3 = (v2, 0u32, 0u32, note.written);
        for bytes in [borsh::to_vec(&(2u16, v2)), borsh::to_vec(&(3u16, v3)), borsh::to_vec(&(4u16, v3, note.sealed))] {
            assert_eq!(Note::decode(&bytes.unwrap(), &config(10)).unwrap(), note);
        }
    }

    #[test]
    fn a_note_of_version_7_is_read() {
        let note = Note::genesis(&config(10));
        assert_eq!(Note::decode(&borsh::to_vec(&(7u16, &note)).unwrap(), &config(10)).unwrap(), note);
    }

    proptest! {
        #[test]
        fn a_cut_note_is_refused_whatever_else_is_wrong(cut: prop::sample::Index, at: prop::sample::Index, byte: u8) {
            let mut bytes = Note::genesis(&config(10)).encode();
            let length = bytes.len();
            prop_assert!(Note::decode(&bytes[..cut.index(length)], &config(10)).is_err());
            bytes[at.index(length)] = byte;
            if let Ok(note) = Note::decode(&bytes, &config(10)) {
                prop_assert_eq!(note.store, NodeId(10));
            }
        }
    }
}
