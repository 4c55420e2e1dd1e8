//! Checking a claim against limits and pauses.

use crate::policy::limits::within;
use crate::{BOOKS, CANCELLED, Claim, Kind, Ledger, PayoutStep, Restriction, Service, is_money};
use tallow_cashu::treasury::MeltQuote;

impl Ledger {
    /// Checks a claim against the pauses that hold even plain swaps.
    #[cold]
    pub(crate) fn check_stoppage(&self, claim: &Claim) -> Result<(), Restriction> {
        let is_paused = |service| self.view.paused.contains(&service);
        if is_paused(Service::Drill) {
            return Err(Restriction::Drill);
        }
        // A loss may have revived a stolen key of the treasury, whose deposits would be minted later.
        let moves_money = claim.is_by_treasury() || claim.writes.iter().any(|it| self.view.epoch(it.epoch).is_some());
        // The spend of a retry has cleared, and its signatures are out.
        let is_held = moves_money && !claim.provisos.is_retry && is_paused(Service::Payments);
        if is_held { Err(Restriction::Paused(Service::Payments)) } else { Ok(()) }
    }

    /// Checks a claim that has a note or writes to the books. No other can meet a restriction.
    #[cold]
    pub(crate) fn check_limits(&self, claim: &Claim) -> Result<(), Restriction> {
        let (view, limits) = (&self.view, &self.view.terms.limits);
        let notes = |in_books: bool| -> u128 {
            let all = claim.writes.iter().filter(|write| write.kind == Kind::Note && is_money(write.epoch));
            all.filter(|it| (it.epoch == BOOKS) == in_books).map(|it| u128::from(it.denomination.amount())).sum()
        };
        let step = claim.payout.as_deref();
        if let Some(&PayoutStep::Add(amount) | &PayoutStep::Owe(MeltQuote { amount, .. })) = step {
            view.allows(Service::Payouts, amount.into())?;
        }
        if let Some(PayoutStep::Refile(quote)) = step {
            view.allows(Service::Payouts, quote.amount.into())?;
        }
        // The bank owes a deposit once it is reported, so a limit that was lowered since does not keep it from its owner.
        if claim.is_mint() {
            view.allows(Service::Deposits, 0)?;
        }
        // A refund is the customer's own money, and a cancellation adds none. Under a hold on mints, the core system is
        // repeating reports that have had their 200, and nothing tells those from new ones.
        let is_exempt = matches!(step, Some(PayoutStep::Reject { .. }))
            || claim.writes.iter().any(|write| write.epoch == CANCELLED)
            || self.mint_hold.is_some();
        let (issued, deposited) = (notes(false), if is_exempt { 0 } else { notes(true) });
        if deposited > 0 {
            view.allows(Service::Deposits, deposited)?;
        }
        within(limits.issue, issued, Restriction::Issue)?;
        if limits.outstanding.is_some() && issued + deposited > 0 {
            within(limits.outstanding, self.liabilities() + issued + deposited, Restriction::Outstanding)?;
        }
        Ok(())
    }
}
