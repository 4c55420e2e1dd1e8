//! The checks on payment ids and on the deposit feed.

use super::{Judge, Testimony};
use crate::crowd::history::Answer;
use crate::report::require;
use crate::{Breach, Violation};
use std::collections::BTreeMap;
use tallow_cashu::treasury::{DepositPage, RecordedDeposit};
use tallow_protocol::Ledger;

#[derive(Default)]
pub(super) struct Deposits {
    /// The committed deposit that each payment funded.
    funded: BTreeMap<String, usize>,
    /// The item that the feed gave for each of those.
    items: BTreeMap<usize, RecordedDeposit>,
}

impl Judge<'_> {
    /// A payment funds one request. The feed holds committed deposits only, each once and under a number of its own.
    pub(super) fn find_deposits(&mut self, complete: bool) -> Result<(), Violation> {
        let (spends, Deposits { funded, items }) = (&self.crowd.spends, &mut self.deposits);
        for (index, report) in self.committed.iter().filter_map(|&index| Some((index, spends[index].form.report()?))) {
            if self.lost.payments.contains(&report.payment) {
                continue;
            }
            let rival = funded.insert(report.payment.clone(), index);
            require!(rival.is_none(), ValueCreated, "spends {rival:?} and {index} were funded by one payment");
        }
        let pages = self.crowd.exchanges.iter().filter_map(|exchange| match &exchange.answer {
            Answer::Deposits(page) => Some(page),
            _ => None,
        });
        let mut numbered = BTreeMap::new();
        for item in pages.flat_map(|page| &page.deposits).filter(|item| !self.lost.payments.contains(&item.payment)) {
            let fits = |index: &&usize| {
                let request = spends[**index].form.report().map(|report| report.request);
                request == Some(item.request) && item.amount == item.request.amount
            };
            let Some(&index) = funded.get(&item.payment).filter(fits) else {
                return Err(Breach::WrongAnswer.because(format!("no committed deposit is {item:?}")));
            };
            // A recovery lists a deposit anew if it cannot tell that it had committed.
            let mut branches = self.world.observer.tree.branches.iter();
            let number = branches.find_map(|log| number_before_move(item.number, log.ledger()));
            let item = &RecordedDeposit { number: number.unwrap_or(item.number), ..item.clone() };
            let first = items.entry(index).or_insert_with(|| item.clone());
            require!(first == item, WrongAnswer, "the feed gave {first:?}, and also {item:?}");
            let owner = *numbered.entry(item.number).or_insert(index);
            require!(owner == index, WrongAnswer, "spends {owner} and {index} are both deposit {}", item.number);
        }
        let unlisted = funded.values().find(|index| complete && !items.contains_key(index));
        require!(unlisted.is_none(), Forgotten, "spend {unlisted:?} is not in the deposit feed");
        Ok(())
    }

    pub(super) fn check_deposits(&self, after: u64, page: &DepositPage) -> Result<Testimony, Violation> {
        let is_whole = page.missing.is_empty() && page.deposits.iter().map(|it| it.number).eq(after + 1..=page.last);
        if self.lost.reuses_numbers {
            return Ok(Testimony::default());
        }
        require!(is_whole || self.lost.has_gaps, Forgotten, "{page:?} does not follow deposit {after}");
        let mut testimony = Testimony::default();
        for (&index, item) in &self.deposits.items {
            if item.number <= page.last { &mut testimony.shown } else { &mut testimony.denied }.push(index);
        }
        Ok(testimony)
    }

    /// The committed deposit that has used this spend's payment id, if there is one.
    pub(super) fn funded_by_payment_of(&self, spend: usize) -> Option<&usize> {
        self.deposits.funded.get(&self.spend(spend).form.report()?.payment)
    }
}

/// The number that the log gave to a deposit, if a recovery has listed it under this one.
fn number_before_move(number: u64, ledger: &Ledger) -> Option<u64> {
    let gap = ledger.deposit_gaps.iter().find(|gap| (gap.first..=gap.last).contains(&number))?;
    let loss = ledger.losses.iter().find(|loss| loss.feed_gap.last_deposit == gap.last)?;
    (gap.last - number < loss.feed_gap.moved_deposits).then(|| gap.first - 1 - (gap.last - number))
}
