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

    fn is_shared_false_start(&self, deal: &Deal) -> bool {
        matches!(&deal.task, Task::Pay(payment) if payment.serial < self.state.shared_below)
            && deal.closing.as_ref().is_some_and(Closing::is_false_start)
    }

    pub(super) fn begin_settling(&mut self, id: Id) -> Result<(), Error> {
        if !self.state.deals.contains_key(&id) {
            match self.at_rest(id)? {
                // A lost wallet may have tried it again.
                Some(mut deal) if self.is_shared_false_start(&deal) => {
                    (deal.closing, self.unsaved) = (Some(Closing::Untraced), true);
                    self.state.deals.insert(id, deal);
                    return Ok(());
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
