//! Invoices whose record was lost, and the tokens that came for them before the wallet was shown them again.
//!
//! Such a token has only its memo's word for what it pays. The first one of each value to clear has the claim to the
//! invoice that it names, in case that turns out to be the wallet's own and of that value.

use super::Wallet;
use super::receiving::{WRONG_AMOUNT, Written};
use crate::deal::{Deal, Payment, RECALLED, Receive, Task};
use crate::invoice::id_of;
use crate::purse::Entry;
use crate::{Closing, Error, Evidence, Id, Invoice, files};
use tallow_cashu::Hex;

impl Wallet {
    /// Takes an invoice for its own again, if it has lost the record of one that bears its signature.
    pub fn recall(&mut self, invoice: &Invoice) -> Result<(), Error> {
        let own = Hex(self.settings.seed.identity().public());
        let is_own = invoice.is_genuine() && invoice.lock.as_ref().is_some_and(|lock| lock.payee == own);
        if !is_own || self.written(invoice.id())?.is_some() {
            return Ok(());
        }
        let written = Written { invoice: invoice.clone(), outputs: Vec::new(), serial: RECALLED, time: 0 };
        files::write(&*self.disk, &format!("invoice-{}", invoice.id()), &written)
    }

    /// A backup that is copied over the folder leaves the files of later invoices and payments, of which its state knows
    /// nothing. Those invoices no longer hold their counters, and the scan must not take those tokens' coins.
    pub(super) fn take_in_later_files(&mut self) -> Result<(), Error> {
        for name in self.disk.list()? {
            let Some((kind, id)) = name.strip_suffix(".json").and_then(|name| name.split_once('-')) else { continue };
            let taken_in = match (kind, id.parse()) {
                ("invoice", Ok(id)) => self.take_in_invoice(id),
                ("deal", Ok(id)) => self.take_in_deal(id),
                _ => Ok(()),
            };
            // A damaged file costs only its own deal.
            if !matches!(taken_in, Err(Error::File(..))) {
                taken_in?;
            }
        }
        Ok(())
    }

    /// Without a mark, a payer knows the payee only by the invoice's outputs, so such an invoice never gives them up.
    fn take_in_invoice(&self, id: Id) -> Result<(), Error> {
        let is_later = |it: &Written| self.state.is_unaware_of(it.serial) && it.invoice.mark_key().is_some();
        let Some(written) = self.written(id)?.filter(is_later) else { return Ok(()) };
        files::write(&*self.disk, &format!("invoice-{id}"), &Written { serial: RECALLED, ..written })
    }

    fn take_in_deal(&mut self, id: Id) -> Result<(), Error> {
        let Some(mut deal) = self.at_rest(id)?.filter(|_| !self.is_open(id)) else { return Ok(()) };
        match &mut deal.task {
            // Rounds have gone back with the state, and this sale must still count as older than the copy.
            Task::Receive(receive) if receive.is_unreported && self.state.is_unaware_of(receive.round) => {
                receive.round = self.state.serial;
                self.lay_to_rest(id, &deal)
            }
            Task::Pay(_) if deal.closing.is_none() => self.take_in_payment(id, deal),
            _ => Ok(()),
        }
    }

    fn take_in_payment(&mut self, id: Id, mut deal: Deal) -> Result<(), Error> {
        if let Task::Pay(payment) = &mut deal.task
            && payment.handed().is_some()
            && !self.state.unsettled.contains_key(&id)
        {
            self.make_room_for(payment)?;
            self.state.unsettled.insert(id, payment.amount);
            self.lay_to_rest(id, &deal)?;
        }
        Ok(())
    }

    /// The state may be older than a payment's serial, and than its token's keyset, which the bank may no longer list.
    fn make_room_for(&mut self, payment: &mut Payment) -> Result<(), Error> {
        if let Some(coin) = payment.handed().and_then(<[_]>::first) {
            let info = self.keyset(coin.id)?.info.clone();
            self.state.purse.keysets.entry(coin.id).or_insert_with(|| Entry::new(info));
        }
        payment.serial = payment.serial.min(self.state.serial);
        Ok(())
    }

    /// What became of a payment that was unfinished in a backup, if the folder that this was copied over has a file for it.
    pub(super) fn later_file(&self, id: Id, deal: &Deal) -> Result<Option<Deal>, Error> {
        if !matches!(&deal.task, Task::Pay(it) if !it.is_unsettled() && it.serial < self.state.copied_at) {
            return Ok(None);
        }
        let is_later =
            |it: &Deal| matches!(it.task, Task::Pay(_)) && !it.closing.as_ref().is_some_and(Closing::is_false_start);
        match self.at_rest(id) {
            Err(Error::File(..)) => Ok(None),
            read => Ok(read?.filter(is_later)),
        }
    }

    /// Puts that file in the place of a deal which is about to move, and so has no swap in doubt.
    pub(super) fn yield_to_later_file(&mut self, id: Id, deal: &mut Deal) -> Result<(), Error> {
        if let Task::Pay(own) = &deal.task
            && own.is_sifted()
            && let Some(mut later) = self.later_file(id, deal)?
            && let Task::Pay(payment) = &mut later.task
        {
            self.make_room_for(payment)?;
            if own.is_called_off() {
                payment.settle();
            }
            self.state.purse.add(own.inputs.clone());
            *deal = later;
        }
        Ok(())
    }

    /// Notes the claim of a token that has just cleared.
    pub(super) fn note_claim(&self, id: Id, receive: &Receive) -> Result<(), Error> {
        if let Some(named) = receive.named.filter(|_| receive.own_invoice().is_none() && !receive.was_spent) {
            self.credit_once(claim(named, self.state.purse.net(&receive.coins)?), id)?;
        }
        Ok(())
    }

    pub(super) fn honour_claim(&self, invoice: &Invoice) -> Result<(), Error> {
        let first = self.payer_of(claim(invoice.id(), invoice.amount))?;
        first.map_or(Ok(()), |deal| self.credit_once(invoice.id(), deal).map(drop))
    }

    /// Makes a deal that began before its invoice was recalled the payment of that invoice, if it can be.
    pub(super) fn adopt_for(&self, invoice: &Invoice, id: Id) -> Result<(), Error> {
        let at_rest = self.at_rest(id)?;
        let Some(Deal { task: Task::Receive(receive), .. }) = self.state.deals.get(&id).or(at_rest.as_ref()) else {
            return Ok(());
        };
        if receive.own_invoice().is_some() {
            return Ok(());
        }
        if self.state.purse.net(&receive.coins)? != invoice.amount {
            return Err(WRONG_AMOUNT);
        }
        // A copy has taken spent coins, and only its signature says for what.
        let is_new = !receive.was_spent;
        let is_signed = Evidence::new(Some(invoice), receive.earlier_spends.clone()).bears_invoices_signature();
        let Some(mut deal) = at_rest.filter(|_| !self.is_open(id)) else { return Err(Error::NotReady) };
        match &mut deal.closing {
            Some(Closing::Refused { evidence, .. }) => {
                evidence.invoice = Some(Box::new(invoice.clone()));
                if evidence.bears_invoices_signature() {
                    self.credit_once(invoice.id(), id)?;
                }
            }
            _ if (is_new || is_signed) && self.credit_once(invoice.id(), id)? => {}
            _ => return Err(Error::Coins("this wallet has its coins, but not as the payment of that invoice")),
        }
        if let Task::Receive(receive) = &mut deal.task {
            receive.adopt(invoice.clone());
        }
        self.lay_to_rest(id, &deal)
    }
}

fn claim(invoice: Id, value: u64) -> Id {
    id_of(&[b"claim", &invoice.0, &value.to_be_bytes()])
}
