//! The deposit feed's numbers.

use crate::deposits::{item_write, payment_write, request_write};
use crate::{CANCELLED, Claim, DEPOSIT_FEED, Ledger, Write};
use tallow_cashu::treasury::Gap;

impl Ledger {
    /// The last number of the deposit feed.
    pub fn last_deposit(&self) -> u64 {
        let count = self.counted(DEPOSIT_FEED).spent;
        let skipped: u64 = self.deposit_gaps.iter().map(|gap| gap.last - gap.first + 1).sum();
        u64::try_from(count).expect("each deposit counts one") + skipped
    }

    /// The last number that was given out in format version 2. Those deposits come first, and have no note in the feed.
    pub fn last_v2_deposit(&self) -> u64 {
        let listed = self.counted(DEPOSIT_FEED);
        let count = listed.spent - listed.notes;
        let pass = |number, gap: &Gap| if gap.first <= number { number + (gap.last - gap.first + 1) } else { number };
        self.deposit_gaps.iter().fold(u64::try_from(count).expect("each deposit counts one"), pass)
    }

    /// The value of every cancellation that the totals count, without the [correction](crate::Correction).
    pub fn deposits_cancelled(&self) -> u128 {
        self.books(CANCELLED).issued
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
        item.key = item_write(self.last_deposit() + 1).key;
        *item.witness.as_deref_mut()?.first_chunk_mut()? = self.view.time.to_le_bytes();
        Some(claim)
    }

    /// Whether all that the claim writes to the feed is the next listing.
    pub(crate) fn is_next_deposit(&self, claim: &Claim) -> bool {
        let writes: Vec<_> = claim.writes.iter().filter(|write| write.epoch == DEPOSIT_FEED).collect();
        let [item, payment, request] = writes[..] else { return false };
        let next = Write { witness: item.witness.clone(), ..item_write(self.last_deposit() + 1) };
        item.witness.is_some()
            && [item, payment, request] == [&next, &payment_write(payment.key), &request_write(request.key)]
    }
}
