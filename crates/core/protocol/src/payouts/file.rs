//! How the stores keep payouts: for ever, as ordinary records of the epoch [`PAYOUT_FEED`].
//!
//! A payout's record is a coin of 1, whose witness is a [`FiledPayout`]. Its key is a slot, a hash of the number, and then a
//! hash of the payout. Forks use a number again, but their keys differ in that last part, so a recovery can pool them
//! all. A [`Scope::Kin`] look-up then finds each payout of a number in turn.
//!
//! Each is filed twice, in the first slot and in the last, so that it outlasts the loss of either range.

use super::step::PayoutStep;
use crate::message::read::{Lookup, Scope};
use crate::{
    Claim, EpochTable, History, Key, Kind, Ledger, PAYOUT_FEED, Position, Record, Table, Term, Timestamp, Write,
};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use tallow_cashu::Denomination;
use tallow_cashu::treasury::{MeltQuote, Payout};

/// The slots of the two copies.
pub const SLOTS: [u16; 2] = [0, u16::MAX];

const EPOCH_TABLE: EpochTable = EpochTable { epoch: PAYOUT_FEED, table: Table::Serials };

/// A payout as the stores keep it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FiledPayout {
    /// Its number, in its own history.
    pub number: u64,
    /// Log time at its melt, unless a release that kept no times took that.
    pub time: Option<Timestamp>,
    /// The entry that filed it, unless that was only for the list of doubtful payouts.
    pub entry: Option<(Term, Position)>,
    /// The value of the payouts that its history has filed, up to and including this one.
    pub sum: u128,
    /// What was melted.
    pub quote: MeltQuote,
}

impl FiledPayout {
    /// Reads a record that a [`lookup`] found.
    pub fn read(record: &Record) -> Option<Self> {
        borsh::from_slice(record.witness.as_deref()?).ok()
    }

    /// Whether this history gave it its number. One from before the terms that the outline remembers counts.
    pub fn is_of(&self, history: &History) -> bool {
        self.entry.is_some_and(|(term, at)| !history.remembers(at) || history.term_at(at) == Some(term))
    }

    /// `serial` makes the keys new even if the same payout is filed again.
    fn writes(&self, serial: u128) -> [Write; 2] {
        let witness = borsh::to_vec(self).expect("memory takes any write");
        let hash = Sha256::new_with_prefix("Tallow_FiledPayout_v1").chain_update(serial.to_le_bytes());
        let hash = hash.chain_update(&witness).finalize();
        let denomination = Denomination::of(1).expect("one is a power of two");
        SLOTS.map(|slot| {
            let mut key = lookup(slot, self.number).key;
            key.0[Key::KIN_BYTES..].copy_from_slice(&hash[Key::KIN_BYTES..Key::BYTES]);
            Write { epoch: PAYOUT_FEED, key, kind: Kind::Coin, denomination, witness: Some(witness[..].into()) }
        })
    }
}

impl From<FiledPayout> for Payout {
    fn from(FiledPayout { number, time, quote, .. }: FiledPayout) -> Self {
        Self { number, time, amount: quote.amount, destination: quote.destination.clone(), quote }
    }
}

/// Finds the first payout with this number. The leader has no secret to key the hash with, and no client chooses a number.
pub fn lookup(slot: u16, number: u64) -> Lookup {
    let hash = Sha256::new_with_prefix("Tallow_PayoutNumber_v1").chain_update(number.to_le_bytes()).finalize();
    let mut key = Key([0; Key::BYTES]);
    key.0[..Key::KIN_BYTES].copy_from_slice(&hash[..Key::KIN_BYTES]);
    key.0[..2].copy_from_slice(&slot.to_be_bytes());
    Lookup { key, scope: Scope::Kin(EPOCH_TABLE) }
}

impl Ledger {
    /// If the claim asks for it, the same claim with its payout filed under the next number. `entry` is to hold it.
    #[inline]
    pub fn file_payout(&self, claim: &Claim, entry: (Term, Position)) -> Option<Claim> {
        let (quote, step, time, entry) = match claim.payout.as_deref()? {
            PayoutStep::Owe(quote) => (quote, PayoutStep::Add(quote.amount), Some(self.view.time), Some(entry)),
            // Nothing can be missing, so an earlier release filed it.
            PayoutStep::Refile(_) if self.losses.is_empty() => return Some(Claim { payout: None, ..claim.clone() }),
            step @ PayoutStep::Refile(quote) => (quote, step.clone(), None, None),
            _ => return None,
        };
        let mut claim = Claim { payout: Some(Box::new(step)), ..claim.clone() };
        claim.writes.extend(self.payout_writes(self.payouts.last + 1, quote, time, entry));
        Some(claim)
    }

    /// The claim that files the next payout that is still in one of the ledger's lists, if any is.
    pub fn file_listed_payout(&self, entry: (Term, Position)) -> Option<Claim> {
        let writes = match (self.payouts.unfiled.front(), self.payouts.doubtful.unfiled.last()) {
            (Some((number, quote)), _) => self.payout_writes(*number, quote, None, Some(entry)),
            (None, Some((number, quote))) => self.payout_writes(*number, quote, None, None),
            (None, None) => return None,
        };
        Some(Claim { writes: writes.into(), payout: Some(Box::new(PayoutStep::File)), ..Claim::blank() })
    }

    fn payout_writes(
        &self,
        number: u64,
        quote: &MeltQuote,
        time: Option<Timestamp>,
        entry: Option<(Term, Position)>,
    ) -> [Write; 2] {
        let (sum, quote) = (self.payouts.sum + u128::from(quote.amount), quote.clone());
        let serial = self.totals.get(&PAYOUT_FEED).map_or(0, |totals| totals.spent);
        FiledPayout { number, time, entry, sum, quote }.writes(serial)
    }

    /// Whether all that the claim writes to the feed is the two copies of the payout that its step files.
    pub(crate) fn is_next_payout(&self, claim: &Claim) -> bool {
        let writes: Vec<_> = claim.writes.iter().filter(|write| write.epoch == PAYOUT_FEED).cloned().collect();
        let filed = writes.first().and_then(|write| borsh::from_slice(write.witness.as_deref()?).ok());
        let Some(FiledPayout { entry, quote, .. }) = filed else { return false };
        match (claim.payout.as_deref(), entry) {
            (Some(&PayoutStep::Add(amount)), Some(_)) if amount == quote.amount => {
                writes == self.payout_writes(self.payouts.last + 1, &quote, Some(self.view.time), entry)
            }
            (Some(PayoutStep::Refile(quote)), _) => {
                writes == self.payout_writes(self.payouts.last + 1, quote, None, None)
            }
            (Some(PayoutStep::File), _) => self.file_listed_payout(entry.unwrap_or_default()).as_ref() == Some(claim),
            _ => false,
        }
    }
}
