//! Recognising a spend as the wallet's own, though another deal or another copy of the wallet made it.

use super::Wallet;
use super::receiving::name_of;
use crate::counters::SEARCHED_MAX;
use crate::deal::{Deal, Payment, Receive, Task};
use crate::purse::fewest_coins;
use crate::{Closing, Error, Evidence, Id, Invoice, Output, Received, SpentCoin};
use tallow_cashu::{Code, SpendId};

impl Wallet {
    /// Starts the scan for a folder that has been copied since it was last used. Unlike [`rescan`](Self::rescan), it
    /// tells the wallet that all of its invoices are older than the copy.
    pub fn rescan_copy(&mut self, gap: u64) -> Result<(), Error> {
        self.take_in_later_files()?;
        (self.state.copied_at, self.state.is_copy_recent) = (self.state.next_serial(), true);
        let round = self.state.next_serial();
        self.state.deals.values_mut().for_each(|deal| deal.look_before_repeating(round));
        self.rescan(gap)
    }

    /// Whether the original of this folder may have reported a token that has cleared.
    pub(super) fn may_have_reported(&self, receive: &Receive) -> bool {
        if receive.round == 0 { self.state.is_copy_recent } else { receive.round < self.state.copied_at }
    }

    /// If a token was refused as spent because another copy of this wallet had received it: its value, and what there
    /// is to tell of it. That names an invoice only if the token is certain to have paid it.
    pub fn received_by_copy(&self, id: Id) -> Result<Option<(u64, Received)>, Error> {
        let Some(Deal { task: Task::Receive(receive), closing: Some(Closing::Refused { refusal, evidence }), .. }) =
            self.at_rest(id)?.filter(|_| !self.is_open(id))
        else {
            return Ok(None);
        };
        let amount = self.state.purse.net(&receive.coins)?;
        let is_whole = evidence.coins.len() == receive.coins.len();
        let is_ours = Receive::is_repeat_of_a_copy(&refusal)
            || refusal.is(Code::AlreadySpent) && is_whole && self.went_to_own_outputs(&evidence, amount);
        if !is_ours {
            return Ok(None);
        }
        let mut received = Received { is_repeat: true, short_lock: None, ..receive.received() };
        if let Some(invoice) = received.invoice.take() {
            let goes_by_outputs = Receive::is_repeat_of_a_copy(&refusal)
                && !receive.is_redirected
                && !receive.is_marked(&self.settings.seed, &self.state.purse);
            let receipts = if is_whole { evidence.coins } else { receive.earlier_spends };
            received.invoice = self.was_paid_by(&invoice, receipts, goes_by_outputs)?.then_some(invoice);
        }
        Ok(Some((amount, received)))
    }

    /// The unsettled payment whose own token a deal receives, which is how other wallets take one back.
    pub(super) fn payment_of(&self, receive: &Receive) -> Result<Option<Id>, Error> {
        let net = self.state.purse.net(&receive.coins)?;
        let has_token = |deal: &Deal| matches!(&deal.task, Task::Pay(it) if it.coins().iter().all(|coin| receive.coins.iter().any(|other| (other.id, &other.secret) == (coin.id, &coin.secret))));
        let alike =
            self.state.unsettled.iter().filter(|(_, amount)| **amount == net && receive.own_invoice().is_none());
        for (&id, _) in alike {
            if !self.is_open(id) && self.at_rest(id)?.as_ref().is_some_and(has_token) {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }

    /// Lets a payment close as taken only once the wallet knows all that it can of who has the coins.
    pub(super) fn check_taken(&self, deal: &mut Deal) {
        if let (Task::Pay(payment), Some(Closing::Taken { evidence, back: 0 })) = (&deal.task, &deal.closing) {
            match self.is_own_spend(payment, evidence.clone()) {
                Ok(true) => deal.closing = Some(Closing::Back { amount: payment.amount.into() }),
                Ok(false) => {}
                Err(_) => deal.closing = None,
            }
        }
    }

    /// Whether this wallet, or a lost copy, took a payment's coins back by another swap than the payment's own.
    fn is_own_spend(&self, payment: &Payment, mut evidence: Evidence) -> Result<bool, Error> {
        self.complete(&mut evidence)?;
        let is_payees = evidence.finding().to_payee > 0 || evidence.is_signed_by_payee();
        let Some(first) = evidence.coins.first().filter(|_| !is_payees) else { return Ok(false) };
        let is_receiving = |other: &Deal| matches!(&other.task, Task::Receive(it) if it.coins.iter().any(|coin| coin.secret == first.secret));
        if self.state.deals.values().any(is_receiving) {
            return Err(Error::NotReady);
        }
        if let Some(id) = self.first_deal_for(name_of(&evidence.inputs(), None))? {
            // One that has paid an invoice of the wallet's own is a sale like any other.
            return Ok(self.received(id)?.is_some_and(|received| received.invoice.is_none()));
        }
        match payment.serial < self.state.shared_below {
            true if self.state.scan().is_some() => Err(Error::NotReady),
            may_be_copys => Ok(may_be_copys && self.went_to_own_outputs(&evidence, payment.amount)),
        }
    }

    /// A wallet that was rolled back unawares writes new invoices on the outputs of paid ones, and a memo can be changed.
    /// So a signature names the invoice. Where a swap can have no mark, outputs must do, if that is older than the copy.
    fn was_paid_by(&self, invoice: &Invoice, receipts: Vec<SpentCoin>, goes_by_outputs: bool) -> Result<bool, Error> {
        let is_older = self.written(invoice.id())?.is_some_and(|written| written.serial < self.state.copied_at);
        let evidence = Evidence::new(Some(invoice), receipts);
        Ok(goes_by_outputs && is_older || evidence.bears_invoices_signature())
    }

    /// Whether the spend in the receipts bought `amount` in outputs that a scan has found, or had this wallet's signature.
    fn went_to_own_outputs(&self, evidence: &Evidence, amount: u64) -> bool {
        if evidence.finding().by_invoice || evidence.is_signed_by_payee() {
            return true;
        }
        let Some(receipt) = evidence.coins.first().map(|coin| &coin.receipt) else { return false };
        let inputs = evidence.inputs();
        let amounts = fewest_coins(amount);
        let is_the_spend = |outputs: &[Output]| {
            SpendId::new(&inputs, &Output::digest_as(outputs, &amounts)).spent_by(&receipt.y) == receipt.spent_by
        };
        let mut keysets: Vec<_> = self.state.purse.keysets.values().collect();
        keysets.sort_by_key(|entry| std::cmp::Reverse(entry.expiry()));
        let mut budget = SEARCHED_MAX;
        keysets.into_iter().any(|entry| {
            let found = entry.counters.found_by_scans();
            let counters = found.start.max(found.end.saturating_sub(budget))..found.end;
            budget -= counters.end - counters.start;
            let outputs = self.settings.seed.outputs(entry.info.id, counters.map(|counter| (counter, 1)));
            outputs.windows(amounts.len()).any(is_the_spend)
        })
    }
}
