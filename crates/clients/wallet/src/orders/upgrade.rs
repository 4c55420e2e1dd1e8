//! Settling, once, what earlier releases left for the folder alone to know.
//!
//! | An earlier release | So a restored wallet would | The shop now |
//! |---|---|---|
//! | Paid an invoice under no name (up to 0.3.0) | Pay it again | Uses up the payment's name |
//! | Called a payment off by its row alone (up to 0.5.0) | Make it | Uses up its name, and the one for calling it off |
//! | Locked a token with secrets that the words do not give (up to 0.4.0) | Lose it, if nobody collects it | Takes it back after a week |
//!
//! The shop goes through its payments in order, and passes one only when the bank has called its name used. So the work
//! can be cut short at any point, and a backup that is upgraded later pays no fee for it again.

use super::database::Table;
use super::question::{Heard, Pause, Step};
use super::shop::bytes;
use super::swaps::latest_locktime;
use super::{Ending, Error, Key, Order, Payment, Shop, Task};
use crate::invoice::id_of;
use serde::{Deserialize, Serialize};
use tallow_cashu::limits::SALE_NAMES_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::{Hex, SaleId};

/// So many payments are read, and their names asked about, at a time.
const READ_TOGETHER: usize = 100;
/// The payee of an old locked token has this long after the upgrade, and after the locktime, to collect it.
const GRACE_SECONDS: u64 = 7 * 24 * 3600;

/// How far a shop has got. A row of release 0.6.0 or earlier has none, and so is at the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upgrade {
    #[default]
    Due,
    After(Key),
    Done,
}

impl Order {
    /// Whether a release up to 0.4.0 began it. Those recorded no time.
    fn is_imported(&self) -> bool {
        self.began_at == 0
    }
}

impl Shop<'_> {
    pub(super) fn settle_old_payments(&mut self, heard: &mut Heard) -> Step<()> {
        loop {
            let after = match self.memory.stored.upgrade {
                // The keys of payments begin with this byte.
                Upgrade::Due => vec![1],
                Upgrade::After(key) => bytes(key),
                Upgrade::Done => return Ok(()),
            };
            if self.scan_gap().is_some() || self.working().any(|(_, order)| is_in_the_way(order)) {
                return Err(Pause::Wait);
            }
            let rows: Vec<(_, Order)> = self.rows.list_with_keys(Table::Orders, &after, READ_TOGETHER)?;
            let key_of = |row: &[u8]| row.last_chunk().map(|id| Key::Out(Hex(*id)));
            let orders = Vec::from_iter(rows.into_iter().filter_map(|(row, order)| Some((key_of(&row)?, order))));
            let owed = Vec::from_iter(orders.iter().filter_map(|(key, order)| self.names_owed(*key, order)));
            let used = heard.each_used(&Vec::from_iter(owed.iter().map(|names| names[0])))?;
            heard.names.clear();

            // The names of one payment must share a swap, and each swap has one more name of its own.
            let mut names = Vec::new();
            for (unused, _) in owed.into_iter().zip(used).filter(|(_, is_used)| !is_used) {
                if names.len() + unused.len() < SALE_NAMES_MAX && !names.contains(&unused[0]) {
                    names.extend(unused);
                }
            }
            if let Some(first) = names.first() {
                let key = Key::Out(id_of(&[b"upgrade", &first.0]));
                self.file(key, Order::new(None, self.memory.facts.now(), Task::Naming(names)))?;
                return Err(Pause::Wait);
            }
            orders.iter().try_for_each(|(key, _)| self.hasten_old_lock(*key))?;
            self.memory.stored.upgrade = orders.last().map_or(Upgrade::Done, |(key, _)| Upgrade::After(*key));
        }
    }

    /// The names that today's wallet would have used for a payment, if an earlier release may not have. The first decides.
    fn names_owed(&self, key: Key, order: &Order) -> Option<Vec<SaleId>> {
        let Task::Pay(payment) = &order.task else { return None };
        let has_paid = !payment.token.is_empty() || order.ending.as_ref().is_some_and(Ending::is_final);
        match &payment.invoice {
            _ if order.ending == Some(Ending::CalledOff) => {
                Some(vec![self.payment_name(key, order, payment.amount), self.seed().called_off_name(key.id())])
            }
            Some(invoice) if order.is_imported() && has_paid => {
                Some(vec![self.seed().payment_name(invoice.id(), invoice.amount)])
            }
            _ => None,
        }
    }

    /// Brings forward the deadline of a locked token that the words would not restore.
    fn hasten_old_lock(&mut self, key: Key) -> Result<(), Error> {
        let Some(mut order) = self.order(key)?.filter(|it| it.is_imported() && it.ending.is_none()) else {
            return Ok(());
        };
        let Task::Pay(payment @ Payment { settling: None, .. }) = &mut order.task else { return Ok(()) };
        let locktime = latest_locktime(&Vec::from_iter(payment.token.iter().map(Coin::to_input)));
        if locktime == 0 {
            return Ok(());
        }
        let usual = payment.deadline.map_or_else(|| self.deadline_for(payment), Ok)?;
        payment.deadline = Some(usual.min(locktime.max(self.memory.facts.now()).saturating_add(GRACE_SECONDS)));
        self.wake_at(payment.deadline);
        self.file(key, order)
    }
}

/// Whether an order that is being worked on may yet use a name, or turn out to owe one.
fn is_in_the_way(order: &Order) -> bool {
    match &order.task {
        Task::Naming(_) => true,
        Task::Pay(payment) => order.is_imported() && order.swap.is_some() && payment.token.is_empty(),
        _ => false,
    }
}
