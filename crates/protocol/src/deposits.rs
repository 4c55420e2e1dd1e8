//! The deposit feed, which the stores keep as ordinary records so that it can grow without bound.
//!
//! Each deposit writes two records of one unit into the epoch [`DEPOSIT_FEED`]:
//!
//! | Record | Key | Serves to |
//! |---|---|---|
//! | A coin, whose witness is the feed's item | A hash of the deposit's number | Read the feed from any number |
//! | An output | A keyed hash of the payment's id | Let a payment fund only one request |
//!
//! The epoch's totals therefore count the deposits, and whatever saves, copies or audits totals and records does the same
//! for the feed. The leader fills in the number before it appends the claim, so the number is in the log and no replay can
//! change it.

use crate::message::read::{Lookup, Scope};
use crate::{Claim, EpochNumber, Key, Kind, Ledger, Record, Shelf, Table, Timestamp, Write};
use sha2::{Digest as _, Sha256};
use tallow_cashu::Denomination;
use tallow_cashu::treasury::{Deposit, DepositRequest, Gap, RecordedDeposit};

/// Where the feed is filed. Like [`BOOKS`](crate::BOOKS), it has no keys and never expires. Its totals are not money.
pub const DEPOSIT_FEED: EpochNumber = EpochNumber::MAX;

/// The first write of a deposit's claim. The leader [gives it](Ledger::number_deposit) its key and its time.
pub fn item_write(deposit: &Deposit) -> Write {
    let item = borsh::to_vec(&(0 as Timestamp, deposit.request, &deposit.payment)).expect("memory takes any write");
    Write { witness: Some(item.into()), ..unit(Kind::Coin, key(0)) }
}

/// The last write of a deposit's claim, which uses up the payment id that has this key.
pub fn payment_write(key: Key) -> Write {
    unit(Kind::Output, key)
}

/// Finds the item with this number.
pub fn lookup(number: u64) -> Lookup {
    Lookup { key: key(number), scope: Scope::Shelf(Shelf { epoch: DEPOSIT_FEED, table: Table::Serials }) }
}

/// Reads the record that [`lookup`] found.
pub fn read(number: u64, record: &Record) -> Option<RecordedDeposit> {
    let (time, request, payment): (_, DepositRequest, _) = borsh::from_slice(record.witness.as_deref()?).ok()?;
    Some(RecordedDeposit { number, time, amount: request.amount, request, payment })
}

fn unit(kind: Kind, key: Key) -> Write {
    let denomination = Denomination::of(1).expect("one is a power of two");
    Write { epoch: DEPOSIT_FEED, key, kind, denomination, witness: None }
}

/// The leader has no secret to key this hash with, and needs none: no client chooses a number.
fn key(number: u64) -> Key {
    let hash = Sha256::new_with_prefix("Tallow_DepositNumber_v1").chain_update(number.to_le_bytes()).finalize();
    Key(*hash.first_chunk().expect("a hash is longer than a key"))
}

impl Ledger {
    /// The last number of the deposit feed.
    pub fn last_deposit(&self) -> u64 {
        let count = self.totals.get(&DEPOSIT_FEED).map_or(0, |totals| totals.spent);
        let skipped: u64 = self.deposit_gaps.iter().map(|gap| gap.last - gap.first + 1).sum();
        u64::try_from(count).expect("each deposit counts one") + skipped
    }

    /// Leaves out the next numbers, which deposits that were lost with the end of a log may have had.
    pub fn skip_deposit_numbers(&mut self, count: u64) {
        let last = self.last_deposit();
        self.deposit_gaps.extend((count > 0).then_some(Gap { first: last + 1, last: last + count }));
    }

    /// If the claim is a deposit's, the same claim with the next number and the present time.
    #[inline]
    pub fn number_deposit(&self, claim: &Claim) -> Option<Claim> {
        claim.writes.first().filter(|write| write.epoch == DEPOSIT_FEED)?;
        let mut claim = claim.clone();
        let item = &mut claim.writes[0];
        item.key = key(self.last_deposit() + 1);
        *item.witness.as_deref_mut()?.first_chunk_mut()? = self.view.time.to_le_bytes();
        Some(claim)
    }

    /// Whether all that the claim writes to the feed is the next item and one payment id.
    pub(crate) fn is_next_deposit(&self, claim: &Claim) -> bool {
        let writes: Vec<_> = claim.writes.iter().filter(|write| write.epoch == DEPOSIT_FEED).collect();
        let [item, payment] = writes[..] else { return false };
        let next = Write { witness: item.witness.clone(), ..unit(Kind::Coin, key(self.last_deposit() + 1)) };
        *item == next && item.witness.is_some() && *payment == payment_write(payment.key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START, claim, write};
    use crate::{BOOKS, Objection};
    use tallow_cashu::Hex;

    fn deposit(n: u64) -> Claim {
        let request = DepositRequest { amount: 8, quote: Hex([5; 32]) };
        let item = item_write(&Deposit { request, payment: format!("payment {n}"), signature: Hex([0; 64]) });
        claim([item, write(Kind::Note, BOOKS, n, 8), write(Kind::Output, BOOKS, n, 8), payment_write(fixture::key(n))])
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
            let record = claim.into_records().find(|record| record.key == lookup(number).key).unwrap();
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
            assert_eq!((claim.writes[0].key, ledger.check(&claim)), (lookup(number).key, Ok(())));
            ledger.apply_claim(&claim);
        }
        assert_eq!(ledger.deposit_gaps, [Gap { first: 2, last: 101 }, Gap { first: 103, last: 103 }]);
        assert_eq!(ledger.totals[&DEPOSIT_FEED].spent, 3);
    }

    #[test]
    fn a_unit_of_the_feed_cannot_be_turned_into_money() {
        let ledger = Ledger::new(fixture::view(1));
        assert_eq!(ledger.check(&deposit(1)), Err(Objection::Misnumbered));
        let mut claim = ledger.number_deposit(&deposit(1)).unwrap();
        claim.writes[3].epoch = 1;
        assert_eq!(ledger.check(&claim), Err(Objection::Misnumbered));
    }
}
