//! Which payment an invoice and a caller's id stand for. An invoice is paid once, and an id pays one invoice.
//!
//! The bank decides both for every copy of the wallet, by the names on the swap that makes the token:
//!
//! | Name | Says |
//! |---|---|
//! | `exact` | The invoice is paid with this amount. Releases up to 0.5.0 used no other. |
//! | `whole` | The invoice is paid. |
//! | `order` | The caller's id is used. `send` and `withdraw` have the same. |
//! | `pairing` | That id paid this invoice. |

use super::naming::naming_key;
use super::offers::{is_request, payment_id};
use super::selling::check_lock;
use super::{Error, Key, Order, OrderId, Payment, Shop, Task};
use crate::{Id, Invoice};
use tallow_cashu::SaleId;
use tallow_cashu::request::PaymentRequest;

/// Whether the bank, which has `used` these of a [bill's names](Shop::bill_names), contradicts its terms.
pub(super) fn has_other_terms(used: &[bool]) -> bool {
    match *used {
        [exact, whole] => whole && !exact,
        [true, whole, _, pairing] => whole && !pairing,
        [false, whole, order, _] => whole || order,
        _ => false,
    }
}

impl Shop<'_> {
    /// The payment that this shop has for an invoice, if any. One that was rebuilt by a scan gets its invoice back.
    pub fn payment_for(&mut self, invoice: &Invoice) -> Result<Option<Key>, Error> {
        let wanted = Payment { amount: invoice.amount, invoice: Some(invoice.clone()), ..Payment::default() };
        for key in [invoice.id()].into_iter().chain(invoice.legacy_id()).map(Key::Out) {
            let Some(mut order) = self.order(key)? else { continue };
            match &mut order.task {
                Task::Pay(payment) if payment.fits(&wanted) => {
                    payment.invoice.get_or_insert_with(|| invoice.clone());
                    return self.file(key, order).map(|()| Some(key));
                }
                _ if key.id() != invoice.id() => {}
                _ => return Err(Error::Invoice("it has the id of another that was paid before")),
            }
        }
        Ok(None)
    }

    /// Starts to make the token that pays an invoice. The same invoice always gives the same order.
    pub fn pay(&mut self, invoice: &Invoice) -> Result<Key, Error> {
        self.pay_as(None, invoice)
    }

    /// The same under a caller's id. It is a conflict if the id has another order, or the invoice was paid without it.
    pub fn pay_as(&mut self, name: Option<&OrderId>, invoice: &Invoice) -> Result<Key, Error> {
        let known = self.payment_for(invoice)?;
        let key = known.unwrap_or(Key::Out(invoice.id()));
        self.check_name(name, key)?;
        match self.payment(key)? {
            None => {
                if name.map_or(Ok(None), |name| self.payment_listed_as(name))?.is_some() {
                    return Err(Error::Conflict);
                }
                check_lock(invoice.lock.as_ref().map(|lock| lock.seconds))?;
                if !self.keysets().0.contains_key(&invoice.keyset) {
                    if self.was_done_before_restore(self.seed().payment_name(key.id(), invoice.amount))? {
                        return Err(Error::Untraced(key.id()));
                    }
                    return Err(self.unlisted(Error::Invoice("it is for another bank, or very old")));
                }
                // Its payee can collect it only on outputs of its own keyset, and would leave the coins locked.
                let names_outputs = invoice.mark_key().is_none() && !is_request(invoice);
                if names_outputs && invoice.lock.is_some() {
                    self.now()?;
                    if self.keysets()[invoice.keyset].expiry() < self.keysets().active()?.expiry() {
                        return Err(Error::Invoice("it is from an earlier release, and has lapsed"));
                    }
                }
            }
            Some(payment) if name.is_none() || payment.order.as_ref() == name => {}
            Some(payment) => {
                if payment.knows_order {
                    return Err(Error::Conflict);
                }
                match self.are_used(self.bill_names(key.id(), invoice.amount, name))?[..] {
                    ref used if has_other_terms(used) => return Err(Error::Conflict),
                    [true, false, ..] => self.bind_order(key, &Payment { order: name.cloned(), ..payment })?,
                    _ => {}
                }
            }
        }
        let (amount, invoice) = (invoice.amount, Some(invoice.clone()));
        self.order_payment(
            key,
            None,
            Payment { amount, invoice, order: name.cloned(), knows_order: true, ..Payment::default() },
        )
    }

    /// Fails if this id has paid something else, or another id has paid this invoice. A restored shop must ask the bank that.
    pub fn check_pairing(&mut self, name: &OrderId, invoice: &Invoice) -> Result<(), Error> {
        let is_conflict = match self.payment(Key::Out(invoice.id()))?.and_then(|payment| payment.order) {
            Some(known) => known != *name,
            None => has_other_terms(&self.are_used(self.bill_names(invoice.id(), invoice.amount, Some(name)))?),
        };
        if is_conflict { Err(Error::Conflict) } else { Ok(()) }
    }

    /// Like [`Self::pay_as`], for the [invoice of a request](Self::invoice_for). In release 0.5.0 one id could pay several reusable
    /// requests. A token made for this request and this id is no conflict, or its payer would take a new id and pay twice.
    pub fn pay_request(
        &mut self,
        request: &PaymentRequest,
        name: Option<&OrderId>,
        invoice: &Invoice,
    ) -> Result<Key, Error> {
        let is_for_name = invoice.id() != payment_id(request, None);
        match self.pay_as(name, invoice) {
            Err(Error::Conflict) if is_for_name && self.token(Key::Out(invoice.id()))?.is_some() => self.pay(invoice),
            result => result,
        }
    }

    pub(super) fn payment(&mut self, key: Key) -> Result<Option<Payment>, Error> {
        Ok(self.order(key)?.and_then(|order| if let Task::Pay(payment) = order.task { Some(payment) } else { None }))
    }

    /// `exact` and `whole`, and then `order` and `pairing` if the caller gave an id.
    pub(super) fn bill_names(&self, id: Id, amount: u64, name: Option<&OrderId>) -> Vec<SaleId> {
        let (seed, order) = (self.seed(), name.map(|name| self.id_of(name)));
        let of_order = order.map(|order| [seed.payment_name(order, 0), seed.pairing_name(id, order)]);
        [seed.payment_name(id, amount), seed.payment_name(id, 0)]
            .into_iter()
            .chain(of_order.into_iter().flatten())
            .collect()
    }

    /// Whether a release up to 0.5.0 began this payment, and no caller has put another id than `name` to it since.
    pub(super) fn is_open_to(&mut self, name: &OrderId, id: Id, amount: u64) -> Result<bool, Error> {
        let known = self.payment(Key::Out(id))?;
        if known.as_ref().is_some_and(|payment| payment.knows_order) {
            return Ok(false);
        }
        let pairing = self.seed().pairing_name(id, self.id_of(name));
        let used = self.are_used([self.bill_names(id, amount, None), vec![pairing]].concat())?;
        Ok(matches!(used[..], [exact, whole, is_paired] if is_paired || !whole && (exact || known.is_some())))
    }

    /// Starts to tell the bank which id has taken a request's payment whose swap had only the name `exact`.
    pub(super) fn bind_order(&mut self, key: Key, payment: &Payment) -> Result<(), Error> {
        let is_taken = payment.order.is_some() && payment.invoice.as_ref().is_some_and(is_request);
        if !is_taken || self.order(naming_key(key))?.is_some() {
            return Ok(());
        }
        let names = self.bill_names(key.id(), payment.amount, payment.order.as_ref()).split_off(1);
        self.file(naming_key(key), Order::new(None, self.memory.facts.now(), Task::Naming(names)))
    }
}
