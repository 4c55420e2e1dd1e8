//! What only a merchant's server does with its wallet: it sends requests in batches, and refunds sales.

use super::plan::{Kind, Payment};
use super::{Caller, Later, Market, call_any_gateway};
use crate::{Dice, Violation, World};
use tallow_wallet::orders::{Batch, Error, For, Key, Request, Shop};
use tallow_wallet::{Answer, Call, Outcome};

/// A batch that is on its way.
pub struct SentBatch {
    user: usize,
    life: u32,
    batch: Batch,
    pub call: Call,
}

impl Market {
    pub(super) fn hold_for_batch(&mut self, user: usize, request: Request, world: &mut World) {
        if self.users[user].outbox.is_empty() {
            let wait = world.random.millis(0, 20);
            self.after(wait, Later::SendBatches(user), world);
        }
        self.users[user].outbox.push(request);
    }

    pub(super) fn send_batches(&mut self, user: usize, world: &mut World) {
        for batch in Batch::of(std::mem::take(&mut self.users[user].outbox)) {
            let call = batch.call();
            if batch.requests().len() > 1 && call.body().is_some() {
                world.coverage.hit(&format!("market: batch for {}", call.path()));
            }
            let id = call_any_gateway(crate::Call { path: call.path(), body: call.body().map(Into::into) }, world);
            self.batches.insert(id, SentBatch { user, life: self.users[user].life, batch, call });
        }
    }

    pub(super) fn answer_batch(
        &mut self,
        SentBatch { user, life, batch, call }: SentBatch,
        outcome: Outcome<Answer>,
        world: &mut World,
    ) -> Result<(), Violation> {
        let subjects = || Vec::from_iter(batch.requests().iter().map(|request| request.ticket.subject));
        tracing::debug!("user {user} asked {} for {:?}: {:?}", call.path(), subjects(), outcome.clone().map(drop));
        batch
            .split(outcome)
            .into_iter()
            .try_for_each(|(ticket, it)| self.receive(Caller::Wallet { user, life, ticket }, it, world))
    }

    /// Makes a named `send` that has yet to begin the refund of one of its payer's sales, if one has room for it.
    pub(super) fn maybe_refund(&mut self, index: usize, world: &mut World) {
        let payment = &self.payments[index];
        let has_room = |&number: &usize| {
            let (sale, earlier) = (&self.payments[number], refunds_of(number, &self.payments));
            (sale.payee == payment.payer && sale.name.is_some() && sale.cleared_as.is_some())
                && earlier.iter().all(|refund| refund.token.is_some())
                && earlier.iter().map(|refund| refund.amount).sum::<u64>() + payment.amount <= sale.amount
        };
        if payment.kind == Kind::Sent
            && payment.name.is_some()
            && let Some(sale) = (0..index).filter(has_room).max_by_key(|sale| self.payments[*sale].amount)
            && world.random.percent(80)
        {
            let is_first = refunds_of(sale, &self.payments).is_empty();
            world.coverage.hit(if is_first { "market: refund" } else { "market: further refund of a sale" });
            self.payments[index].refund_of = Some(sale);
        }
    }
}

fn refunds_of(sale: usize, payments: &[Payment]) -> Vec<&Payment> {
    payments.iter().filter(|payment| payment.refund_of == Some(sale)).collect()
}

/// As the manual says, a shop that may have been restored first repeats the sale and its earlier refunds.
pub fn refund(shop: &mut Shop, index: usize, sale: usize, payments: &[Payment]) -> Result<Key, Error> {
    let name = |payment: &Payment| payment.name.clone().expect("sales and refunds are named");
    let order = name(&payments[sale]);
    let mut refunds = refunds_of(sale, &payments[..=index]).into_iter();
    match refunds.try_fold(None, |_, refund| shop.refund(&order, &name(refund), refund.amount).map(Some)) {
        Err(Error::NoSuchInvoice(_) | Error::Refund { left: 0 }) if payments[sale].is_forgotten => {
            shop.receive(payments[sale].token(), For::Order(&order)).and(Err(Error::NotReady))
        }
        last => Ok(last?.expect("the last is this refund")),
    }
}
