//! Sales: the invoices that a shop writes, and whether each is paid.
//!
//! The bank decides that. The swap that collects a sale has [names](super::names) which every copy of the wallet derives
//! alike, and the bank lets only one swap have each.

use super::events::Sums;
use super::purse::fewest_coins;
use super::question::{Heard, Step};
use super::shop::{Exchange, Job};
use super::{Ending, Error, EventKind, Key, Offer, Order, OrderId, Payment, Reason, Receive, Sale, Shop, Task};
use crate::{Id, Invoice, LOCK_SECONDS_MAX, Output};
use tallow_cashu::{Hex, SaleState};

/// Among so many of the latest counters the outputs of a recalled invoice are looked for, and so many at a time.
const SEARCHED_MAX: u64 = 20_000;
const SEARCHED_TOGETHER: usize = 2000;
/// For so long after its expiry the bank is sure to remember a name.
pub const REMEMBERED_SECONDS: u64 = 365 * 24 * 3600;

/// A copy of the wallet was paid for the sale, at a price that this one does not know. The right one opens it again.
pub const PAID_OTHERWISE: Ending = Ending::Refused(Reason::OtherTerms);

pub fn check_amount(amount: u64) -> Result<(), Error> {
    (1..1 << 63).contains(&amount).then_some(()).ok_or(Error::Amount)
}

pub fn check_lock(seconds: Option<u32>) -> Result<(), Error> {
    seconds.is_none_or(|it| it <= LOCK_SECONDS_MAX).then_some(()).ok_or(Error::Invoice("its lock lasts over a week"))
}

impl Shop<'_> {
    /// The id of the order that its caller gave this name. It is that of the order's invoice, if it has one.
    pub fn id_of(&self, name: &OrderId) -> Id {
        let nonce = self.seed().order_nonce(name.as_str());
        Invoice::id_for(&self.seed().digest_of_no_outputs(nonce), &nonce.0)
    }

    /// Fails if `name` is that of another order than the one at `key`.
    pub(super) fn check_name(&mut self, name: Option<&OrderId>, key: Key) -> Result<(), Error> {
        let Some(id) = name.map(|name| self.id_of(name)) else { return Ok(()) };
        let mut is_taken = self.alias(Key::Out(id))?.is_some_and(|other| other != key);
        // The payment of an invoice has that alias only once it has its token. A server pays no invoices, and has many jobs.
        is_taken |= self.memory.stored.reach == super::REACH
            && self.memory.jobs.iter().any(|(other, job)| {
                *other != key
                    && job.saved.is_some()
                    && matches!(&job.order.task, Task::Pay(it) if it.order.as_ref() == name)
            });
        for other in [Key::In(id), Key::Out(id)].into_iter().filter(|other| *other != key) {
            is_taken |= self.order(other)?.is_some_and(|order| match &order.task {
                // The bank has not confirmed that the name was used for this.
                Task::Pay(_) if order.ending == Some(Ending::MadeByCopy) => matches!(key, Key::In(_)),
                // A scan can tell that a payment had a name, but not which.
                Task::Pay(Payment { invoice: None, note: Some(note), .. }) => note.is_named || order.name.is_some(),
                _ => order.name.is_some(),
            });
        }
        (!is_taken).then_some(()).ok_or(Error::Conflict)
    }

    /// Writes an invoice. Without a name it differs from every other. With `lock_seconds`, the coins are locked to this
    /// shop for that long.
    pub fn invoice(
        &mut self,
        name: Option<&OrderId>,
        amount: u64,
        memo: Option<String>,
        lock_seconds: Option<u32>,
    ) -> Result<Invoice, Error> {
        self.write_invoice(name, amount, memo, lock_seconds, None)
    }

    pub(super) fn write_invoice(
        &mut self,
        name: Option<&OrderId>,
        amount: u64,
        memo: Option<String>,
        lock_seconds: Option<u32>,
        offer: Option<Offer>,
    ) -> Result<Invoice, Error> {
        check_amount(amount)?;
        check_lock(lock_seconds)?;
        let nonce = match name {
            Some(name) => self.seed().order_nonce(name.as_str()),
            None => self.fresh_id(),
        };
        let outputs = self.seed().digest_of_no_outputs(nonce);
        let id = Invoice::id_for(&outputs, &nonce.0);
        self.check_name(name, Key::In(id))?;
        let invoice = match self.sale_at(id, amount)?.and_then(|sale| sale.invoice) {
            Some(it)
                if (it.amount, &it.memo, it.lock.as_ref().map(|it| it.seconds)) == (amount, &memo, lock_seconds) =>
            {
                it
            }
            Some(_) => return Err(Error::Conflict),
            None => {
                self.now()?;
                let (mint, keyset, seed) =
                    (self.settings().mint.clone(), self.keysets().active()?.info.id, self.seed());
                let invoice = Invoice { mint, keyset, amount, memo, outputs, lock: None, nonce: Some(nonce) };
                let invoice = invoice.marked_by(Hex(seed.mark_key(id, amount).public()));
                match lock_seconds {
                    Some(it) => invoice.locked(Hex(seed.payee_keys(id, amount)[0].public()), it, &seed.identity()),
                    None => invoice,
                }
            }
        };
        let sale = Sale { invoice: Some(invoice.clone()), offer, ..Sale::default() };
        self.file_sale(id, name, self.memory.facts.time, sale).map(|()| invoice)
    }

    /// The sale whose terms an order of this price must repeat. One that was paid at another price binds it to none.
    pub(super) fn sale_at(&mut self, id: Id, price: u64) -> Result<Option<Sale>, Error> {
        match self.sale(Some(id))? {
            Some((order, sale)) if order.ending == Some(PAID_OTHERWISE) => {
                sale.invoice.is_none_or(|it| it.amount != price).then_some(None).ok_or(Error::Conflict)
            }
            // A price that was mistyped after a restore must not keep out the one at which a lost copy was paid.
            Some((order, Sale { invoice: Some(invoice), .. }))
                if order.ending.is_none()
                    && invoice.amount != price
                    && self.memory.stored.has_scanned
                    && self.are_used(vec![self.sale_names(id, price).exact])? == [true] =>
            {
                self.file(Key::In(id), Order { ending: Some(PAID_OTHERWISE), ..order }).map(|()| None)
            }
            known => Ok(known.map(|(_, sale)| sale)),
        }
    }

    /// Makes a sale, or adds a name or an invoice to one that has none.
    pub(super) fn file_sale(&mut self, id: Id, name: Option<&OrderId>, time: u64, sale: Sale) -> Result<(), Error> {
        let mut order = self.order(Key::In(id))?.unwrap_or(Order::new(None, time, Task::Sale(Sale::default())));
        let Task::Sale(known) = &mut order.task else { return Err(Error::Conflict) };
        let is_reopened = order.ending.take_if(|it| *it == PAID_OTHERWISE && sale.invoice.is_some()).is_some();
        if is_reopened {
            *known = Sale::default();
        }
        if let (None, Some(invoice)) = (&known.invoice, &sale.invoice) {
            let is_other = |(_, order): (Key, &Order)| matches!(&order.task, Task::Receive(it) if it.order == Some(id) && it.amount != invoice.amount);
            let is_paid_otherwise =
                matches!(order.ending, Some(Ending::Cleared { amount, .. }) if amount != invoice.amount);
            if is_paid_otherwise || self.working().any(is_other) {
                return Err(Error::Conflict);
            }
            (known.invoice, known.outputs) = (sale.invoice, sale.outputs);
        }
        if known.offer.is_none() && sale.offer.is_some() {
            (known.offer, known.fee_ppk) = (sale.offer, Some(self.highest_fee_ppk()).filter(|fee| *fee > 0));
        }
        self.memory.wake_after(known.expires_at());
        order.name = order.name.or(name.cloned());
        self.file(Key::In(id), order)?;
        if is_reopened { self.check(Key::In(id)) } else { Ok(()) }
    }

    pub(super) fn sale(&mut self, id: Option<Id>) -> Result<Option<(Order, Sale)>, Error> {
        let order = id.map(|id| self.order(Key::In(id))).transpose()?.flatten();
        Ok(order.and_then(|order| if let Task::Sale(sale) = order.task.clone() { Some((order, sale)) } else { None }))
    }

    /// Takes an invoice for its own again, if it has lost the record of one that bears its key.
    pub fn recall(&mut self, invoice: &Invoice) -> Result<(), Error> {
        let (id, seed) = (invoice.id(), self.seed());
        let is_own = match (invoice.mark_key(), &invoice.lock) {
            (Some(key), _) if key != Hex(seed.mark_key(id, invoice.amount).public()) => false,
            (_, Some(lock)) => lock.payee == Hex(seed.identity().public()) && invoice.is_genuine(),
            (key, None) => key.is_some(),
        };
        if !is_own || self.sale(Some(id))?.is_some_and(|(_, sale)| sale.invoice.is_some()) {
            return Ok(());
        }
        let outputs = if invoice.mark_key().is_some() { Vec::new() } else { self.find_outputs(invoice)? };
        self.file_sale(id, None, 0, Sale { invoice: Some(invoice.clone()), outputs, ..Sale::default() })
    }

    /// The outputs that an invoice names, if they are on recent counters and the bank may still sign them.
    fn find_outputs(&self, invoice: &Invoice) -> Result<Vec<Output>, Error> {
        self.now()?;
        let Some(entry) = self.keysets().0.get(&invoice.keyset).filter(|entry| !entry.info.expired) else {
            return self.knows_all_keysets().then(Vec::new).ok_or(Error::NotReady);
        };
        let (amounts, end) = (fewest_coins(invoice.amount), entry.counters.next() + super::GAP);
        let low = (entry.floor > 0).then_some(0..SEARCHED_MAX);
        let ranges = std::iter::once(end.saturating_sub(SEARCHED_MAX).max(entry.floor)..end).chain(low);
        let find = |start: u64| {
            let counters = start..start + (SEARCHED_TOGETHER + amounts.len()) as u64;
            let all = self.seed().outputs(invoice.keyset, counters.map(|counter| (counter, 1)));
            let place = all.windows(amounts.len()).position(|row| Output::digest_as(row, &amounts) == invoice.outputs);
            place.map(|place| start + place as u64)
        };
        match ranges.flat_map(|range| range.step_by(SEARCHED_TOGETHER)).find_map(find) {
            Some(first) => Ok(self.seed().outputs(invoice.keyset, (first..).zip(amounts))),
            None => entry.walks.is_empty().then(Vec::new).ok_or(Error::NotReady),
        }
    }

    pub(super) fn look_up_sale(&mut self, key: Key, job: &mut Job, exchange: &mut Exchange) -> Step<Option<Ending>> {
        let amount = job.order.invoice().map_or(0, |invoice| invoice.amount);
        let expiry = if let Task::Sale(sale) = &job.order.task { sale.expires_at() } else { None };
        let names = self.sale_names(key.id(), amount).of_payment();
        match self.state_at_bank(&names, expiry, &exchange.heard)? {
            SaleState::Unused => return Ok(None),
            SaleState::TooOld
                if expiry.is_some_and(|it| self.memory.facts.now().saturating_sub(it) > REMEMBERED_SECONDS) =>
            {
                return Ok(Some(Ending::Unproven));
            }
            SaleState::TooOld => {
                self.record(key, &job.order, EventKind::Expired, Sums::NONE)?;
                return Ok(Some(Ending::Refused(Reason::TooLate)));
            }
            SaleState::Used => {}
        }
        self.paid_to_copy(key.id(), &job.order, amount, &exchange.heard).map(Some)
    }

    /// How a sale ends that the bank has called paid. Only the name that has the amount shows what it was paid with.
    pub(super) fn paid_to_copy(&mut self, id: Id, sale: &Order, amount: u64, heard: &Heard) -> Step<Ending> {
        let is_exact = amount > 0 && heard.is_used(&[self.sale_names(id, amount).exact])?;
        self.suspect();
        if !is_exact {
            return Ok(PAID_OTHERWISE);
        }
        self.record(Key::In(id), sale, EventKind::Paid, Sums::by_copy(amount, None))?;
        Ok(Ending::Cleared { amount, by_copy: true })
    }

    /// Ends a sale as paid by this token, unless another has. Returns it then, with what the history has of it so far.
    pub(super) fn close_sale(
        &mut self,
        id: Id,
        receive: &Receive,
        by_copy: bool,
    ) -> Result<Option<(Order, u64)>, Error> {
        let Some((mut order, sale)) = self.sale(Some(id))? else { return Ok(None) };
        let told = match order.ending {
            None | Some(Ending::Refused(Reason::OtherTerms)) => 0,
            Some(Ending::Cleared { amount, by_copy: true })
                if by_copy && sale.paid_by.is_none() && amount == receive.price() =>
            {
                amount
            }
            Some(_) => return Ok(None),
        };
        order.task = Task::Sale(Sale { paid_by: Some(receive.key()), ..sale });
        order.ending = Some(Ending::Cleared { amount: receive.amount, by_copy });
        self.file(Key::In(id), order.clone()).map(|()| Some((order, told)))
    }
}
