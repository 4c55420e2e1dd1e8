//! Which quote a deposit has. The bank keeps nothing for an unpaid one, so a restored shop must ask about its guesses.
//!
//! Every new quote is locked to a key of the seed (NUT-20). Releases up to 0.6.0 gave the same deposit an unlocked quote, and a
//! lost copy may have had that one paid. So a shop that may have such a copy asks about both, and shows only the locked one.

use super::events::Sums;
use super::question::{Funding, Heard, Step};
use super::selling::check_amount;
use super::shop::Job;
use super::{Ending, Error, EventKind, Key, Order, OrderId, Reason, Shop, Subject, Task};
use crate::Id;
use crate::invoice::id_of;
use tallow_cashu::treasury::MintQuote;

/// A restored shop asks about so many later deposits of an amount, since its lost self may have left some unpaid.
const LOOKED_AHEAD: u64 = 10;

fn key_of_claim(quote: MintQuote) -> Key {
    Key::In(id_of(&[b"quote", quote.to_string().as_bytes()]))
}

impl Shop<'_> {
    /// Asks for a deposit, and has the bank asked whether it is paid.
    ///
    /// Without a name, the deposits of each amount are numbered. So a restored shop that asks for the same amount again
    /// comes upon those of its lost self in turn, and mints any that is paid.
    pub fn deposit(&mut self, name: Option<&OrderId>, amount: u64) -> Result<Key, Error> {
        check_amount(amount)?;
        let id = match name {
            Some(name) => self.id_of(name),
            None => {
                let counter = format!("\0deposits of {amount}");
                let number = self.remark(&counter)?.unwrap_or(0u64);
                self.now()?;
                self.set_remark(&counter, &(number + 1))?;
                let id = |shop: &Self, number| shop.seed().order_nonce(&format!("{counter}, {number}"));
                for ahead in (1..=LOOKED_AHEAD).filter(|_| self.memory.stored.has_scanned).collect::<Vec<_>>() {
                    let later = id(self, number + ahead);
                    self.look_for_deposit(Key::In(later), self.seed().quote(later, amount))?;
                }
                id(self, number)
            }
        };
        let (key, quote) = (Key::In(id), self.seed().quote(id, amount));
        self.check_name(name, key)?;
        match self.order(key)? {
            None => {
                self.file(key, Order::new(name.cloned(), self.now()?, Task::Deposit(quote)))?;
                self.check(key)?;
                self.memory.jobs.entry(key).and_modify(|job| job.is_unshown = true);
            }
            Some(order @ Order { task: Task::Deposit(known), .. }) if known.amount == amount => {
                // The transfer that cites a lost copy's request may have come later than the one that cites this shop's.
                if let Some(unlocked) = self.unlocked_form(id, known).filter(|_| order.ending.is_some()) {
                    self.look_for_deposit(key_of_claim(unlocked), unlocked)?;
                }
                self.file(key, order)?;
            }
            // An amount that was mistyped after a restore gives way to one that is paid. It may yet be paid too.
            Some(order @ Order { task: Task::Deposit(other), swap: None, ending: None, .. })
                if self.memory.stored.has_scanned && self.is_paid_in(id, amount)? =>
            {
                self.memory.exchanges.remove(&Subject::Order(key));
                self.file(key_of_claim(other), Order { name: None, ..order.clone() })?;
                self.file(key, Order::new(order.name, order.began_at, Task::Deposit(quote)))?;
                self.check(key)?;
                self.memory.jobs.entry(key).and_modify(|job| job.is_unshown = true);
            }
            Some(_) => return Err(Error::Conflict),
        }
        self.check(key).map(|()| key)
    }

    /// Mints a quote that came from elsewhere, such as the refund of a withdrawal, once it is paid.
    pub fn claim(&mut self, quote: MintQuote) -> Result<Key, Error> {
        check_amount(quote.amount)?;
        if quote.pubkey.is_some() && self.seed().quote_key(&quote).is_none() {
            return Err(Error::Coins("its quote is locked to another wallet's key"));
        }
        let key = key_of_claim(quote);
        let order = match self.order(key)? {
            Some(order) => order,
            None => Order::new(None, self.now()?, Task::Deposit(quote)),
        };
        self.file(key, order)?;
        self.check(key).map(|()| key)
    }

    /// The quote that a lost copy of an earlier release would have shown in place of this locked one, if there can be such a copy.
    fn unlocked_form(&self, id: Id, quote: MintQuote) -> Option<MintQuote> {
        let may_have_old_copy = self.memory.stored.has_scanned || !self.memory.stored.is_recent;
        (may_have_old_copy && quote == self.seed().quote(id, quote.amount))
            .then(|| self.seed().unlocked_quote(id, quote.amount))
    }

    pub(super) fn work_on_deposit(
        &mut self,
        key: Key,
        mut quote: MintQuote,
        job: &mut Job,
        heard: &mut Heard,
    ) -> Step<Option<Ending>> {
        if let Some(unlocked) = self.unlocked_form(key.id(), quote).filter(|_| job.order.swap.is_none()) {
            match (heard.funding(quote)?, heard.funding(unlocked)?) {
                (_, Funding::Unpaid) => {}
                (Funding::Unpaid, _) => {
                    // A request that has been shown may yet be paid too.
                    if job.saved.is_some() && !job.is_unshown && self.order(key_of_claim(quote))?.is_none() {
                        self.file(key_of_claim(quote), Order { name: None, ..job.order.clone() })?;
                    }
                    quote = unlocked;
                    job.order.task = Task::Deposit(unlocked);
                }
                (_, Funding::Paid) => _ = self.claim(unlocked)?,
                _ => {}
            }
        }
        if let Some(ending) = self.finish_mint(key, quote, EventKind::Deposited, job, heard)? {
            return Ok(Some(ending));
        }
        let funding = heard.funding(quote)?;
        let ending = self.mint(key, quote, funding, EventKind::Deposited, job, heard)?;
        if matches!(ending, Some(Ending::Refused(Reason::Bank(_)))) {
            self.record(key, &job.order, EventKind::Failed, Sums::NONE)?;
        }
        Ok(ending)
    }

    /// Mints the deposit if a lost copy has had it paid. It gets no row otherwise.
    fn look_for_deposit(&mut self, key: Key, quote: MintQuote) -> Result<(), Error> {
        if self.order(key)?.is_none() {
            let order = Order::new(None, self.now()?, Task::Deposit(quote));
            self.memory.start(key, order, None);
        }
        Ok(())
    }

    /// The deposits that it is looking for, in case a lost copy has had them paid.
    pub fn guessed_deposits(&self) -> Vec<Key> {
        let guesses = self
            .memory
            .jobs
            .iter()
            .filter(|(_, job)| job.saved.is_none() && matches!(job.order.task, Task::Deposit(_)));
        guesses.map(|(key, _)| *key).collect()
    }

    /// Whether a deposit has been paid under either quote. Like [`Self::are_used`], it is not ready until the bank has said.
    fn is_paid_in(&mut self, id: Id, amount: u64) -> Result<bool, Error> {
        match self.memory.quote_inquiry.take() {
            Some((asked, Some(is_paid))) if asked == (id, amount) => return Ok(is_paid),
            Some((asked, None)) if asked == (id, amount) => {}
            _ => _ = self.memory.exchanges.remove(&Subject::Quote),
        }
        self.memory.quote_inquiry = Some(((id, amount), None));
        Err(Error::NotReady)
    }

    pub(super) fn inquire_about_quote(&mut self, heard: &Heard) -> Step<()> {
        if let Some(((id, amount), None)) = self.memory.quote_inquiry {
            let is_paid = |quote| heard.funding(quote).map(|it| matches!(it, Funding::Paid | Funding::Minted));
            let answer = is_paid(self.seed().quote(id, amount))? || is_paid(self.seed().unlocked_quote(id, amount))?;
            self.memory.quote_inquiry = Some(((id, amount), Some(answer)));
        }
        Ok(())
    }
}
