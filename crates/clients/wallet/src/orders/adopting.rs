//! Letting a token pay an order although it was first handed in for none.
//!
//! Its swap lacked the order's [names](super::names), so [another swap](super::naming) uses them up.

use super::database::Table;
use super::question::{Heard, Pause, Step};
use super::shop::{Job, bytes};
use super::{Ending, Error, Key, Obstacle, Order, Receive, Shop, Task};
use tallow_cashu::limits::SALE_NAMES_MAX;

impl Shop<'_> {
    /// The order under which the token at `key` was first handed in, if that named no order and this one may take its place.
    pub fn adoptable(&mut self, key: Key) -> Result<Option<Key>, Error> {
        let Some(Order { name: Some(_), task: Task::Receive(receive), swap: None, ending: None, .. }) =
            self.order(key)?
        else {
            return Ok(None);
        };
        let Some(first) = self.order_with_coins(receive.bare_key())? else { return Ok(None) };
        let fits = |it: &Receive| !it.is_named && (it.invoice.is_none() || it.invoice == receive.invoice);
        Ok(self.order(first)?.filter(|order| matches!(&order.task, Task::Receive(it) if fits(it))).map(|_| first))
    }

    /// Has the money of that [first order](Self::adoptable) pay this one. The caller must never have reported it as new.
    pub fn adopt(&mut self, key: Key) -> Result<(), Error> {
        let Some((first, mut order)) = self.adoptable(key)?.zip(self.order(key)?) else { return Ok(()) };
        if let Task::Receive(receive) = &mut order.task {
            receive.adopts = Some(first);
        }
        self.file(key, order)
    }

    /// An order that is trying to adopt the token at `first`, or else one that has.
    pub fn adopter(&mut self, first: Key) -> Result<Option<Key>, Error> {
        let adopts = |order: &Order| matches!(&order.task, Task::Receive(it) if it.adopts == Some(first));
        if let Some((key, _)) = self.working().find(|(_, order)| adopts(order)) {
            return Ok(Some(key));
        }
        let Some(holder) = self.holder(first)? else { return Ok(None) };
        Ok(self.order(holder)?.filter(adopts).map(|_| holder))
    }

    /// The order that has cleared the coins of the token at `key`, or is trying to.
    pub fn holder(&mut self, key: Key) -> Result<Option<Key>, Error> {
        let Some(Task::Receive(receive)) = self.order(key)?.map(|order| order.task) else { return Ok(None) };
        self.order_with_coins(receive.bare_key())
    }

    /// `None` if the token is to be judged like any other.
    pub(super) fn collect_adopted(&mut self, key: Key, job: &mut Job, heard: &mut Heard) -> Step<Option<Ending>> {
        let Task::Receive(receive @ Receive { adopts: Some(first), .. }) = &job.order.task else { return Ok(None) };
        let (first, receive) = (self.order(*first)?, receive.clone());
        let paid = match first {
            Some(Order { ending: None, .. }) => return Err(Pause::Wait),
            Some(Order { task: Task::Receive(it), ending: Some(Ending::Cleared { by_copy: false, .. }), .. }) => {
                it.invoice
            }
            _ => return Ok(give_up(job)),
        };
        if self.finish_naming_swap(key, job, heard)? {
            return Ok(Some(self.close_adopted(key, &receive, receive.may_be_copys)?));
        }
        // It lets no copy give the same token to another order.
        let adopted = self.paid_with(receive.bare_key().id(), &receive.digest());
        if heard.is_used(&[adopted])? {
            return Ok(give_up(job));
        }
        let unpaid = Receive { invoice: receive.invoice.filter(|_| paid.is_none()), ..receive };
        if self.is_paid(&unpaid, true, heard)? {
            return Ok(None);
        }
        let obstacle = match self.names_for(&unpaid, heard)?.map(|names| [names, vec![adopted]].concat()) {
            None => Obstacle::Unpriced,
            Some(names) if names.len() < SALE_NAMES_MAX => self.save_naming_swap(key, &names, job, heard)?,
            Some(_) => {
                Obstacle::Unusable("this wallet has the token's money; give it again without its invoice".into())
            }
        };
        Ok(Some(Ending::NotStarted(obstacle)))
    }

    /// The history has the money already.
    fn close_adopted(&mut self, key: Key, receive: &Receive, by_copy: bool) -> Result<Ending, Error> {
        for id in receive.invoice.into_iter().chain(receive.order) {
            self.close_sale(id, receive, by_copy)?;
        }
        self.rows.put(Table::Aliases, &bytes(receive.bare_key()), &key)?;
        Ok(Ending::Cleared { amount: receive.amount, by_copy })
    }
}

fn give_up(job: &mut Job) -> Option<Ending> {
    if let Task::Receive(receive) = &mut job.order.task {
        receive.adopts = None;
    }
    None
}
