//! Which quote a deposit has. The bank keeps nothing for an unpaid one, so a restored shop must ask about its guesses.

use super::question::{Heard, Pause, Question, Step};
use super::selling::check_amount;
use super::{Error, Key, Order, OrderId, Shop, Subject, Task};
use crate::Id;
use crate::invoice::id_of;
use tallow_cashu::treasury::{MintQuote, QuoteState, QuoteVersion};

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
                if self.memory.stored.has_scanned {
                    (1..=LOOKED_AHEAD).try_for_each(|ahead| self.look_for_deposit(id(self, number + ahead), amount))?;
                }
                id(self, number)
            }
        };
        self.check_name(name, Key::In(id))?;
        self.order_deposit(Key::In(id), name, self.quote_of(id, amount))
    }

    /// Mints a quote that came from elsewhere, such as the refund of a withdrawal, once it is paid.
    pub fn claim(&mut self, quote: MintQuote) -> Result<Key, Error> {
        check_amount(quote.amount)?;
        if quote.pubkey.is_some() {
            return Err(Error::Coins("its quote is locked to another wallet's key"));
        }
        self.order_deposit(key_of_claim(quote), None, quote)
    }

    fn order_deposit(&mut self, key: Key, name: Option<&OrderId>, quote: MintQuote) -> Result<Key, Error> {
        match self.order(key)? {
            // An amount that was mistyped after a restore gives way to one that is paid. It may yet be paid too.
            Some(order @ Order { task: Task::Deposit(other), swap: None, ending: None, .. })
                if other != quote && self.memory.stored.has_scanned && self.is_paid_in(quote)? =>
            {
                self.memory.exchanges.remove(&Subject::Order(key));
                self.file(key_of_claim(other), Order { name: None, ..order.clone() })?;
                self.file(key, Order { task: Task::Deposit(quote), ..order })?;
            }
            Some(order) if order.task != Task::Deposit(quote) => return Err(Error::Conflict),
            Some(order) => self.file(key, order)?,
            None => self.file(key, Order::new(name.cloned(), self.now()?, Task::Deposit(quote)))?,
        }
        self.check(key).map(|()| key)
    }

    fn quote_of(&self, id: Id, amount: u64) -> MintQuote {
        MintQuote { version: QuoteVersion::V2, amount, nonce: self.seed().quote_nonce(id), pubkey: None }
    }

    /// Mints the deposit if a lost copy has had it paid. It gets no row otherwise.
    fn look_for_deposit(&mut self, id: Id, amount: u64) -> Result<(), Error> {
        if self.order(Key::In(id))?.is_none() {
            let order = Order::new(None, self.now()?, Task::Deposit(self.quote_of(id, amount)));
            self.memory.start(Key::In(id), order, None);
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

    /// Whether a quote has been paid. Like [`Self::are_used`], it is not ready until the bank has said.
    fn is_paid_in(&mut self, quote: MintQuote) -> Result<bool, Error> {
        match self.memory.quote_inquiry.take() {
            Some((asked, Some(is_paid))) if asked == quote => return Ok(is_paid),
            Some((asked, None)) if asked == quote => {}
            _ => _ = self.memory.exchanges.remove(&Subject::Quote),
        }
        self.memory.quote_inquiry = Some((quote, None));
        Err(Error::NotReady)
    }

    pub(super) fn inquire_about_quote(&mut self, heard: &Heard) -> Step<()> {
        if let Some((quote, answer @ None)) = &mut self.memory.quote_inquiry {
            let (state, is_cancelled) = heard.quote.ok_or(Pause::ask(Question::Deposit(*quote)))?;
            *answer = Some(state != QuoteState::Unpaid && !is_cancelled);
        }
        Ok(())
    }
}
