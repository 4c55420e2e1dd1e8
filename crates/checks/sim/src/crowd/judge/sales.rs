//! What the bank says of the names of sales.

use super::{Judge, Testimony, has_come};
use crate::Violation;
use crate::crowd::history::Exchange;
use crate::report::require;
use tallow_cashu::{Sale, SaleState};

impl Judge<'_> {
    pub(super) fn check_sales(
        &self,
        sales: &[Sale],
        states: &[SaleState],
        exchange: &Exchange,
    ) -> Result<Testimony, Violation> {
        let mut testimony = Testimony::default();
        for (sale, state) in sales.iter().zip(states).filter(|(sale, _)| !self.lost.sales.contains(&sale.name)) {
            let owner = self.sales.get(&sale.name);
            if *state == SaleState::Used {
                require!(owner.is_some(), Burned, "{sale:?} is used, but by no spend");
                testimony.shown.extend(owner);
            } else {
                // No run is long enough for a record to be forgotten, so "too old" denies it too.
                let has_grounds = *state == SaleState::Unused || self.has_expired(sale, exchange);
                require!(has_grounds, WrongAnswer, "{sale:?} is too old before its expiry");
                testimony.denied.extend(owner);
            }
        }
        Ok(testimony)
    }

    /// The refusal is final unless log time goes back.
    pub(super) fn check_sale_expired(&self, index: usize, exchange: &Exchange) -> Result<(), Violation> {
        let sale = self.spend(index).sale.filter(|sale| self.has_expired(sale, exchange));
        require!(sale.is_some(), WrongAnswer, "spend {index} is refused for a sale that has not expired");
        let may_commit = sale.and_then(|it| it.expiry).is_some_and(|it| self.world.observer.tree.has_gone_back_to(it));
        require!(
            !self.committed.contains(&index) || may_commit,
            Contradicted,
            "spend {index} is committed, yet too late"
        );
        Ok(())
    }

    fn has_expired(&self, sale: &Sale, exchange: &Exchange) -> bool {
        sale.expiry.is_some_and(|last| has_come(self.world, last + 1, exchange))
    }
}
