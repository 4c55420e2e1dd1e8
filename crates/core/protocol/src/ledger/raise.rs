//! Raising the books to what the records show.

use crate::raise::money;
use crate::{BOOKS, DISPLACED, Ledger, NUMBERED, Raise};
use std::collections::BTreeMap;

impl Ledger {
    /// Whether the stores may hold records that the books do not count. One [`Raise`] ends that.
    pub fn awaits_recount(&self) -> bool {
        self.losses.iter().any(|loss| loss.uncounted_through.is_some())
    }

    /// Whether the outputs and the fees add up to the inputs and the deficit.
    pub fn is_balanced(&self) -> bool {
        let all = money(&self.totals);
        all.issued + self.fees == all.inputs() + self.deficit
    }

    pub(crate) fn apply_raise(&mut self, Raise { generation, by, unrecorded }: &Raise) {
        if !self.awaits_recount() || *generation != self.view.generation {
            return;
        }
        for loss in &mut self.losses {
            (loss.uncounted_through, loss.unrecorded) = (None, BTreeMap::new());
        }
        self.losses.last_mut().expect("a loss awaited the recount").unrecorded.clone_from(unrecorded);
        let (mut by, before) = (by.clone(), self.counted_deposits());
        by.retain(|epoch, _| !NUMBERED.contains(epoch));
        by.iter().for_each(|(epoch, excess)| *self.totals.entry(*epoch).or_default() += *excess);
        // A coin that two spends took has one record, but paid for the outputs and fees of both.
        let (all, twice) = (money(&by), by.get(&DISPLACED).map_or(0, |displaced| displaced.issued));
        self.fees += (all.inputs() + twice).saturating_sub(all.issued);
        self.deficit += twice.max(all.issued.saturating_sub(all.inputs()));
        // A deposit is a note and an output in the books, and a payout is an output alone.
        self.payouts.add_pooled(by.get(&BOOKS).map_or(0, |books| books.issued.saturating_sub(books.notes)));
        let pooled = self.counted_deposits().zip(before, u128::saturating_sub);
        self.deposit_floor = self.deposit_floor.map(|floor| floor.zip(pooled, u128::saturating_add));
    }
}
