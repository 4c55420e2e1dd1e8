//! A restore that clears payments before the older keysets' records have arrived.
//!
//! The recovery reads the archive's whole log, and of its bases only the keysets that issue and the bank's own records. While the
//! ledger is [restoring](crate::Ledger::restoring), a store that calls slots complete may lack the rest of their records. So:
//!
//! - No store answers a look-up that [waits](Ledger::awaits_restore) for them, counts its records, or writes a base.
//! - Two replicas of each range read the rest from the archive. The leader then appends [`Command::Restored`](crate::Command::Restored).
//! - At that entry, every store gives up the slots that it has not read the rest of itself, and copies them from a peer.
//! - A recovery from the stores counts none of them as complete, so it reads the archive again.

use crate::message::read::Scope;
use crate::{EpochNumber, EpochState, Ledger};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a restore has left for later: the tombstones and some keysets, as the archive's bases have them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restoring {
    /// The object of the archive's log after which its newest base was begun. All later objects have been read.
    pub object: u64,
    /// Part of that object's header, so that no other archive can pass for this one.
    pub anchor: u64,
    /// The keysets, in order.
    pub keysets: Vec<EpochNumber>,
}

impl Restoring {
    /// How many replicas of each range read it from the archive.
    pub const READERS: usize = 2;

    /// Whether it leaves this epoch for later.
    pub fn defers(&self, epoch: EpochNumber) -> bool {
        self.keysets.binary_search(&epoch).is_ok()
    }
}

impl Ledger {
    /// Whether a look-up must wait until the restore is whole.
    ///
    /// A keyset that has expired since waits too, since its look-ups may come to need the tombstones, and so that none of its coins
    /// is redeemed.
    pub fn awaits_restore(&self, scope: Scope) -> bool {
        self.restoring.as_ref().is_some_and(|restoring| match scope {
            Scope::AllSerials => true,
            Scope::EpochTable(table) | Scope::Kin(table) => {
                restoring.defers(table.epoch)
                    || self.view.epoch(table.epoch).is_some_and(|epoch| epoch.state >= EpochState::Expired)
            }
        })
    }
}
