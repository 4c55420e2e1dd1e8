//! The payer's orders. Giving the same invoice again names the same deal and starts nothing.

use super::{Wallet, check_amount, check_lock};
use crate::deal::{Deal, Payment, Task};
use crate::{Closing, Error, Evidence, Id, Invoice};

impl Wallet {
    /// The payment that this wallet has made for an invoice, if any. A [false start](Closing::is_false_start) is none.
    pub fn payment_for(&self, invoice: &Invoice) -> Result<Option<Id>, Error> {
        for id in [invoice.id()].into_iter().chain(invoice.legacy_id()) {
            let at_rest = self.at_rest(id)?;
            let Some(deal) = self.state.deals.get(&id).or(at_rest.as_ref()) else { continue };
            if deal.closing.as_ref().is_some_and(Closing::is_false_start) {
                continue;
            }
            if matches!(&deal.task, Task::Pay(payment) if payment.invoice.as_ref() == Some(invoice)) {
                return Ok(Some(id));
            } else if id == invoice.id() {
                return Err(Error::Invoice("it reuses the outputs of one that was paid before"));
            }
        }
        Ok(None)
    }

    /// Starts to make the token that pays an invoice.
    pub fn pay(&mut self, invoice: &Invoice) -> Result<Id, Error> {
        if let Some(id) = self.payment_for(invoice)? {
            return Ok(id);
        }
        let time = self.check_ready()?;
        check_lock(invoice.lock.as_ref().map(|lock| lock.seconds))?;
        if !self.state.purse.keysets.contains_key(&invoice.keyset) {
            return Err(self.unlisted(Error::Invoice("it is for another bank, or very old")));
        }
        self.start_payment(invoice.id(), invoice.amount, Some(invoice.clone()), time)
    }

    /// Starts to make a token that anybody can receive, for a payee who wrote no invoice.
    pub fn send(&mut self, amount: u64) -> Result<Id, Error> {
        let (time, id) = (self.check_ready()?, self.fresh_id());
        self.start_payment(id, amount, None, time)
    }

    fn start_payment(&mut self, id: Id, amount: u64, invoice: Option<Invoice>, time: u64) -> Result<Id, Error> {
        check_amount(amount)?;
        let mut payment = Payment::new(amount, invoice, self.state.purse.active()?.info.marks);
        payment.serial = self.state.next_serial();
        payment.check_lock(&self.state.purse, time)?;
        payment.reserve(&mut self.state.purse)?;
        self.admit(id, Deal::new(Task::Pay(Box::new(payment))))
    }

    /// Ends the doubt about a payment: takes its coins back unless another spend has them. It cannot be undone.
    pub fn settle(&mut self, id: Id) -> Result<(), Error> {
        self.begin_settling(id)?;
        self.save()
    }

    /// Whether a spend that the evidence puts down to nobody may be the payee's, who could not use the invoice's outputs
    /// and does not mark its swaps.
    pub fn may_be_payees(&self, evidence: &Evidence) -> bool {
        let unmarked = evidence.invoice.as_ref().filter(|invoice| invoice.mark_key().is_none());
        let keyset = unmarked.and_then(|invoice| self.state.purse.keysets.get(&invoice.keyset));
        evidence.finding().to_other > 0 && keyset.is_some_and(|entry| !entry.info.active || entry.retired)
    }

    /// Whether it was restored, or has had cause to think itself a copy. A lost wallet may then have paid any invoice,
    /// since none shows its age.
    pub fn may_lack_history(&self) -> bool {
        self.state.is_restored || self.state.shared_below > 0
    }

    /// Whether a deal is a payment that a lost copy of the wallet may have made.
    pub(super) fn may_be_paid(&self, deal: &Deal) -> bool {
        let Task::Pay(payment) = &deal.task else { return false };
        if payment.invoice.is_some() { self.may_lack_history() } else { payment.serial < self.state.shared_below }
    }

    /// Ends a payment that is at rest.
    pub(super) fn close_payment(&mut self, id: Id, closing: Closing) -> Result<(), Error> {
        let mut deal = self.at_rest(id)?.ok_or(Error::NoSuchPayment(id))?;
        (deal.closing, self.unsaved) = (Some(closing), true);
        self.state.deals.insert(id, deal);
        Ok(())
    }

    pub(super) fn begin_settling(&mut self, id: Id) -> Result<(), Error> {
        if !self.state.deals.contains_key(&id) {
            match self.at_rest(id)? {
                // A lost wallet may have tried it again.
                Some(deal) if deal.closing.as_ref().is_some_and(Closing::is_false_start) && self.may_be_paid(&deal) => {
                    return self.close_payment(id, Closing::Untraced);
                }
                Some(Deal { task: Task::Pay(_), closing: Some(_), .. }) => return Ok(()),
                Some(deal @ Deal { task: Task::Pay(_), .. }) => _ = self.state.deals.insert(id, deal),
                _ => {}
            }
        }
        let Some(Deal { task: Task::Pay(payment), .. }) = self.state.deals.get_mut(&id) else {
            return Err(Error::NoSuchPayment(id));
        };
        payment.settle();
        self.unsaved = true;
        Ok(())
    }
}
