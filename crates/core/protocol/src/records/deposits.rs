//! The deposit feed, which the stores keep as ordinary records so that it can grow without bound.
//!
//! Each deposit writes a *listing* of three records into the epoch [`DEPOSIT_FEED`]:
//!
//! | Record | Key | Serves to |
//! |---|---|---|
//! | A coin of 1, whose witness is the feed's item | A hash of the deposit's number | Read the feed from any number |
//! | A note of 1 | A keyed hash of the payment's id | Let a payment fund only one request, and recognise a retry |
//! | An output of 2 | A keyed hash of the request | List a request only once |
//!
//! The epoch's totals therefore count the deposits, and whatever saves, copies or audits totals and records does the same
//! for the feed. The leader fills in the number before it appends the claim, so the number is in the log and no replay can
//! change it.
//!
//! All three keys are in one slot. A recovery keeps or loses a slot's records by log position, so it keeps or loses a
//! listing whole, and a report that is sent again can tell whether its item is still in the feed.
//!
//! Format version 2 wrote only the item and an output of 1 for the payment id, each in whatever slot its hash gave.

use crate::message::read::{Lookup, Scope};
use crate::{DEPOSIT_FEED, EpochTable, Key, Kind, Record, Table, Timestamp, Write};
use sha2::{Digest as _, Sha256};
use tallow_cashu::Denomination;
use tallow_cashu::treasury::{DepositRequest, RecordedDeposit};

/// The slot of every listing.
pub const LISTING_SLOT: u16 = 0;

/// The first writes of a deposit's claim, given the keyed hashes of its payment id and of its request. The leader
/// [gives](Ledger::number_deposit) the item its key and its time.
pub fn listing(paid: &DepositRequest, payment_id: &str, payment: Key, request: Key) -> [Write; 3] {
    let item = borsh::to_vec(&(0 as Timestamp, paid, payment_id)).expect("memory takes any write");
    [Write { witness: Some(item.into()), ..item_write(0) }, payment_write(payment), request_write(request)]
}

pub(crate) fn item_write(number: u64) -> Write {
    write(Kind::Coin, 1, number_key(number))
}

pub(crate) fn payment_write(key: Key) -> Write {
    write(Kind::Note, 1, key)
}

pub(crate) fn request_write(key: Key) -> Write {
    write(Kind::Output, 2, key)
}

fn write(kind: Kind, amount: u64, key: Key) -> Write {
    let denomination = Denomination::of(amount).expect("the amount is a power of two");
    Write { epoch: DEPOSIT_FEED, key: in_listing_slot(key), kind, denomination, witness: None }
}

fn in_listing_slot(mut key: Key) -> Key {
    key.0[..2].copy_from_slice(&LISTING_SLOT.to_be_bytes());
    key
}

/// The leader has no secret to key this hash with, and needs none: no client chooses a number.
fn number_key(number: u64) -> Key {
    let hash = Sha256::new_with_prefix("Tallow_DepositNumber_v1").chain_update(number.to_le_bytes()).finalize();
    Key(*hash.first_chunk().expect("a hash is longer than a key"))
}

fn lookup(table: Table, key: Key) -> Lookup {
    Lookup { key, scope: Scope::EpochTable(EpochTable { epoch: DEPOSIT_FEED, table }) }
}

/// Finds the item with this number, in a feed whose numbers up to `last_v2` are of format version 2.
pub fn item_lookup(number: u64, last_v2: u64) -> Lookup {
    lookup(Table::Serials, if number <= last_v2 { number_key(number) } else { item_write(number).key })
}

/// Finds the listing of the payment id that has this keyed hash. Its spend id tells which request the payment funded.
pub fn payment_lookup(key: Key) -> Lookup {
    lookup(Table::Serials, in_listing_slot(key))
}

/// Like [`payment_lookup`], for a payment that was recorded in format version 2. The record has no spend id.
pub fn v2_payment_lookup(key: Key) -> Lookup {
    lookup(Table::Outputs, key)
}

/// Finds the listing of the request that has this keyed hash.
pub fn request_lookup(key: Key) -> Lookup {
    lookup(Table::Outputs, in_listing_slot(key))
}

/// Reads the record that [`item_lookup`] found.
pub fn read(number: u64, record: &Record) -> Option<RecordedDeposit> {
    let (time, request, payment): (_, DepositRequest, _) = borsh::from_slice(record.witness.as_deref()?).ok()?;
    Some(RecordedDeposit { number, time, amount: request.amount, request, payment })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START, claim, write};
    use crate::{BOOKS, CANCELLED, Claim, Ledger, Objection};
    use tallow_cashu::Hex;
    use tallow_cashu::treasury::Gap;

    fn deposit(n: u64) -> Claim {
        let request = DepositRequest { amount: 8, quote: Hex([5; 32]) };
        let [item, payment, request] = listing(&request, &format!("payment {n}"), fixture::key(n), fixture::key(n));
        claim([item, payment, request, write(Kind::Note, BOOKS, n, 8), write(Kind::Output, BOOKS, n, 8)])
    }

    #[test]
    fn each_deposit_gets_the_next_number_and_adds_only_its_own_amount() {
        let mut ledger = Ledger::new(fixture::view(1));
        // Release 0.1.0 wrote deposits without an item. They are not counted, wherever a replay starts.
        let old = claim([write(Kind::Note, BOOKS, 9, 8), write(Kind::Output, BOOKS, 9, 8)]);
        assert_eq!(ledger.number_deposit(&old), None);
        ledger.apply_claim(&old);
        for number in 1..=3 {
            let claim = ledger.number_deposit(&deposit(number)).unwrap();
            assert_eq!(ledger.check(&claim), Ok(()));
            ledger.apply_claim(&claim);
            assert_eq!(ledger.check(&claim), Err(Objection::Misnumbered));
            let record = claim.into_records().find(|record| record.key == item_lookup(number, 0).key).unwrap();
            let item = read(number, &record).unwrap();
            assert_eq!((item.time, item.amount, item.payment), (START, 8, format!("payment {number}")));
        }
        assert_eq!((ledger.last_deposit(), ledger.deposits_owed(), ledger.fees), (3, 32, 0));
    }

    #[test]
    fn a_skipped_number_is_never_given_and_is_in_no_total() {
        let mut ledger = Ledger::new(fixture::view(1));
        for (skipped, number) in [(0, 1), (100, 102), (1, 104)] {
            ledger.skip_deposit_numbers(skipped);
            let claim = ledger.number_deposit(&deposit(number)).unwrap();
            assert_eq!((claim.writes[0].key, ledger.check(&claim)), (item_lookup(number, 0).key, Ok(())));
            ledger.apply_claim(&claim);
        }
        assert_eq!(ledger.deposit_gaps, [Gap { first: 2, last: 101 }, Gap { first: 103, last: 103 }]);
        assert_eq!(ledger.totals[&DEPOSIT_FEED].spent, 3);
    }

    #[test]
    fn the_numbers_of_version_2_end_where_they_did_whatever_is_skipped() {
        let mut ledger = Ledger::new(fixture::view(1));
        let v2 = claim([write(Kind::Coin, DEPOSIT_FEED, 1, 1), write(Kind::Output, DEPOSIT_FEED, 1, 1)]);
        for (skipped, last) in [(10, 11), (0, 12), (5, 18)] {
            ledger.skip_deposit_numbers(skipped);
            ledger.apply_claim(&v2);
            assert_eq!((ledger.last_deposit(), ledger.last_v2_deposit()), (last, last));
        }
        for skipped in [0, 7] {
            ledger.skip_deposit_numbers(skipped);
            ledger.apply_claim(&ledger.number_deposit(&deposit(skipped)).unwrap());
            assert_eq!(ledger.last_v2_deposit(), 18);
        }
    }

    #[test]
    fn a_cancelled_deposit_is_neither_owed_nor_a_fee_and_cannot_be_spent() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&ledger.number_deposit(&deposit(1)).unwrap());
        let cancel = claim([write(Kind::Coin, BOOKS, 2, 8), write(Kind::Output, CANCELLED, 2, 8)]);
        assert_eq!(ledger.check(&cancel), Ok(()));
        ledger.apply_claim(&cancel);
        assert_eq!((ledger.deposits_cancelled(), ledger.deposits_owed(), ledger.fees), (8, 0, 0));
        let revive = claim([write(Kind::Coin, CANCELLED, 3, 8), write(Kind::Output, 1, 3, 8)]);
        assert_eq!(ledger.check(&revive), Err(Objection::Epoch(CANCELLED)));
    }

    /// treasury-13
    #[test]
    fn a_deposit_that_is_recorded_as_cancelled_needs_no_balance() {
        let mut ledger = Ledger::new(fixture::view(1));
        let both = |booked| {
            let money = [write(Kind::Note, BOOKS, 1, booked), write(Kind::Output, BOOKS, 1, booked)];
            claim([money, [write(Kind::Coin, BOOKS, 2, 8), write(Kind::Output, CANCELLED, 2, 8)]].concat())
        };
        assert_eq!([4, 8].map(|booked| ledger.check(&both(booked))), [Err(Objection::Overdraft(BOOKS)), Ok(())]);
        ledger.apply_claim(&both(8));
        assert_eq!((ledger.deposits_cancelled(), ledger.deposits_owed(), ledger.overdraft()), (8, 0, 0));
    }

    #[test]
    fn a_unit_of_the_feed_cannot_be_turned_into_money() {
        let ledger = Ledger::new(fixture::view(1));
        assert_eq!(ledger.check(&deposit(1)), Err(Objection::Misnumbered));
        let mut claim = ledger.number_deposit(&deposit(1)).unwrap();
        claim.writes[2].epoch = 1;
        assert_eq!(ledger.check(&claim), Err(Objection::Misnumbered));
    }
}
