//! What [pooling](crate::Pooled) writes when two histories have records that one history could never have.
//!
//! | The input copy's record | What is wrong with it | What pooling writes |
//! |---|---|---|
//! | A serial | Another spend holds it, so it cannot be taken | Its [`stand_ins`], in the epoch [`DISPLACED`] |
//! | A spent coin or a redeemed one | The same coin is on record as the other | The record, and [`redeemed_and_spent`] |
//! | A payment's id | Its [listing](crate::deposits) has another history's number | A note in [`DISPLACED`], so that the [`payment`] funds no other request |
//!
//! Each new record is in the slot of the one that it is about, so the same store writes it. None says which history was pooled
//! into which. So later poolings copy them like any record, and their sums do not depend on the order of recoveries.

use crate::message::read::{Lookup, Scope};
use crate::{BOOKS, DEPOSIT_FEED, DISPLACED, EpochNumber, EpochTable, Key, Kind, Record, Table};
use crate::{deposits, is_money, redeemed_keyset, redemptions_of};
use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest as _, Sha256};
use tallow_cashu::{Denomination, Hex, SpendId};

/// Takes the place of a spend's id in a stand-in that is about a coin alone.
const NO_SPEND: SpendId = SpendId(Hex([0; _]));

/// Where each [`Taker`] is filed.
pub const TAKERS: EpochTable = EpochTable { epoch: DISPLACED, table: Table::Outputs };

/// One of several spends that took a coin. Its record is an output whose witness is this struct.
///
/// A coin's takers are [kin](Key::is_kin_from), so they can be listed. That is needed because release 0.6.0 noted a displaced
/// spend only under a hash of its own id and the holder's. Once a third spend holds the coin, nothing else names that holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Taker {
    epoch: EpochNumber,
    key: Key,
    denomination: Denomination,
    spend: SpendId,
}

impl Taker {
    /// The taker that this record is of, if it is of one.
    pub fn read(record: &Record) -> Option<Self> {
        borsh::from_slice(record.witness.as_deref().filter(|_| record.epoch_table() == TAKERS)?).ok()
    }

    /// Finds the first taker of the coin that this serial's record is of.
    pub fn first_lookup(coin: &Record) -> Lookup {
        // No pair is in this order, so no other stand-in is their kin.
        let mut key = stand_in(coin, Kind::Output, [SpendId(Hex([u8::MAX; _])), NO_SPEND]).key;
        key.0[Key::KIN_BYTES..].fill(0);
        Lookup { key, scope: Scope::Kin(TAKERS) }
    }

    /// The coin's serial, as if this spend held it.
    pub fn serial(&self) -> Record {
        let Self { epoch, key, denomination, spend } = *self;
        Record { epoch, key, kind: Kind::Coin, denomination, spend: Some(spend), witness: None }
    }

    /// Whether both took the same coin.
    pub fn shares_coin_with(&self, other: &Self) -> bool {
        (self.epoch, self.key) == (other.epoch, other.key)
    }

    /// The [`stand_ins`] for every two of one coin's takers, whether or not those have met in a pooling.
    ///
    /// Release 0.6.0 may have written the output that names such a pair. Without its input, that would count the coin again.
    pub fn stand_ins_among(takers: &[Self]) -> impl Iterator<Item = Record> {
        let pairs = (1..takers.len()).flat_map(move |end| takers[..end].iter().map(move |one| (one, takers[end])));
        pairs.flat_map(|(one, other)| stand_ins(&one.serial(), other.spend))
    }

    fn record(coin: &Record, spend: SpendId) -> Record {
        let taker = Self { epoch: coin.epoch, key: coin.key, denomination: coin.denomination, spend };
        let mut record = stand_in(coin, Kind::Output, [spend; 2]);
        record.key.0[..Key::KIN_BYTES].copy_from_slice(&Self::first_lookup(coin).key.0[..Key::KIN_BYTES]);
        Record { witness: Some(borsh::to_vec(&taker).expect("memory takes any write").into()), ..record }
    }
}

/// The records of which either shows that `spend` took the serial that another spend now holds. Its retry looks for them.
///
/// The first names both spends, and is all that release 0.6.0 wrote. The second is of `spend` as a [`Taker`], since a later
/// recovery can give the serial to a third.
pub fn rival(held: &Record, spend: SpendId) -> impl Iterator<Item = Record> + use<> {
    let both = |holder| [stand_in(held, Kind::Output, pair(holder, spend)), Taker::record(held, spend)];
    other_holder(held, spend).map(both).into_iter().flatten()
}

/// All that pooling writes if `spend` took a serial that another spend holds.
///
/// There is an output for each spend and one input for the coin, all of the coin's value. However many spends took the coin,
/// the outputs less the inputs are then what was honoured beyond the first. The output that names both spends would count
/// the coin again, so an input cancels it. That also cancels the same output from release 0.6.0.
pub fn stand_ins(held: &Record, spend: SpendId) -> impl Iterator<Item = Record> + use<> {
    let rest = |holder| {
        let input = |spends| stand_in(held, Kind::Coin, spends);
        [Taker::record(held, holder), input([NO_SPEND; 2]), input(pair(holder, spend))]
    };
    rival(held, spend).chain(other_holder(held, spend).map(rest).into_iter().flatten())
}

/// The output that pays for the second record of a coin that is on record both as spent and as redeemed. `coin` is either.
///
/// Both records stay, since each answers its own retry. This output is filed with the keyset's redemptions, so the coin
/// uses up nothing that other holders may redeem, and its value shows as a deficit.
pub fn redeemed_and_spent(coin: &Record) -> Record {
    let epoch = redemptions_of(redeemed_keyset(coin.epoch).unwrap_or(coin.epoch));
    Record { epoch, ..stand_in(&Record { epoch, ..coin.clone() }, Kind::Output, [NO_SPEND; 2]) }
}

/// The spend that holds this serial, if it and `spend` were both paid for the same money.
fn other_holder(held: &Record, spend: SpendId) -> Option<SpendId> {
    // Two reports of one request write the same notes and the same outputs, so nothing is honoured twice.
    let is_honoured = is_money(held.epoch) && (held.epoch, held.kind) != (BOOKS, Kind::Note);
    held.spend.filter(|holder| is_honoured && *holder != spend)
}

fn pair(one: SpendId, other: SpendId) -> [SpendId; 2] {
    [one.min(other), one.max(other)]
}

fn stand_in(held: &Record, kind: Kind, spends: [SpendId; 2]) -> Record {
    let label = borsh::to_vec(&(held.epoch, held.key, spends)).expect("memory takes any write");
    let hash = Sha256::new_with_prefix("Tallow_Displaced_v1").chain_update(label).finalize();
    let mut key = held.key;
    key.0[2..].copy_from_slice(&hash[2..Key::BYTES]);
    let spend = (kind != Kind::Output).then_some(NO_SPEND);
    Record { epoch: DISPLACED, key, kind, spend, witness: None, ..*held }
}

/// What stands in for this record of another history's listing, if anything does.
pub fn payment(listed: &Record) -> Option<Record> {
    ((listed.epoch, listed.kind) == (DEPOSIT_FEED, Kind::Note)).then(|| Record { epoch: DISPLACED, ..listed.clone() })
}

/// Like [`deposits::payment_lookup`], for a payment that another history listed.
pub fn payment_lookup(key: Key) -> Lookup {
    Lookup {
        scope: Scope::EpochTable(EpochTable { epoch: DISPLACED, table: Table::Serials }),
        ..deposits::payment_lookup(key)
    }
}
