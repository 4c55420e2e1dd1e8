//! What an unknown loss does to the feeds' numbers.

use super::Numbers;
use borsh::{BorshDeserialize, BorshSerialize};
use tallow_cashu::treasury::MeltQuote;

/// The numbers that a recovery passes over. Any payouts or deposits that had them are lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedGap {
    /// The last payout number that the books share with the lost history, if the recovery recorded it.
    pub after: Option<u64>,
    /// Whether that is only the least that they share, since the books have numbered later payouts that it may lack.
    pub overlaps: bool,
    /// Payouts go on after this number. It is zero if the books lack none.
    pub last: u64,
    /// The same for deposits. Without `after`, a fixed count of them is passed over instead.
    pub last_deposit: u64,
    /// How many of the books' last deposits may never have committed, so that the lost history gave their numbers to others.
    /// They are listed under the last of the numbers that are passed over.
    pub moved_deposits: u64,
    /// What the recovery adds to [`Payouts::doubtful`]. It is empty in a ledger, which has moved it there.
    pub doubtful: Doubtful,
}

/// The payouts that were not [settled](Payouts::settled) at an unknown loss. Lost history may have led the core system past
/// their numbers without showing them to it, and only its own records can tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Doubtful {
    /// The numbers of this history's.
    pub own: Numbers,
    /// The numbers that other histories gave to theirs.
    pub foreign: Numbers,
    /// Those of the latter that come from a ledger's list, and that the leader has yet to file.
    pub(crate) unfiled: Vec<(u64, MeltQuote)>,
    pub(crate) count: u64,
    /// The most that another history's books owed, less what recounts and repair claims have shown that these books lacked.
    pub(crate) owed_at_most: u128,
    /// What they have shown. Like this history's own, it is owed until an acknowledgement passes its numbers.
    pub(crate) owed: u128,
}

impl Doubtful {
    /// About how many there are. One that two histories share may count twice, and several under one foreign number once.
    pub fn len(&self) -> usize {
        self.count.try_into().unwrap_or(usize::MAX)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The numbers under which any are filed.
    pub fn numbers(&self) -> Numbers {
        let mut all = self.own.clone();
        all.insert_all(&self.foreign);
        all
    }

    pub(crate) fn add(&mut self, Self { own, foreign, unfiled, count, owed_at_most, owed }: Self) {
        self.own.insert_all(&own);
        self.foreign.insert_all(&foreign);
        self.unfiled.extend(unfiled);
        self.count += count;
        (self.owed_at_most, self.owed) = (self.owed_at_most.max(owed_at_most), self.owed + owed);
    }
}
