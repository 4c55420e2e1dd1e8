//! `invoice` and `receive`.

use super::{HAS_MONEY, Session};
use crate::cli::output::note;
use crate::cli::report::{Outcome, State};
use crate::cli::{EXIT_ALREADY_RECEIVED, EXIT_REFUSED, describe, unreported};
use crate::orders::{Ending, For, Key, Order, OrderId, Reason, Shop, Standing, Task};
use crate::{Id, Invoice, check_memo};
use anyhow::{Result, bail};
use std::path::Path;
use std::process::ExitCode;
use tallow_cashu::amount::Typed;
use tallow_cashu::token::Token;

/// An invoice as `--invoice` gave it.
pub enum Given {
    Id(Id),
    Whole(Box<Invoice>),
}

impl Session {
    pub fn invoice(
        &mut self,
        order: Option<&OrderId>,
        amount: u64,
        memo: Option<&str>,
        lock: Option<u32>,
    ) -> Result<ExitCode> {
        check_memo(memo)?;
        self.order(
            |shop| shop.invoice(order, amount, memo.map(String::from), lock),
            |session, invoice| {
                let json = session.outcome(Key::In(invoice.id()), State::Requested, Some(amount.into()))?;
                session.format.print(&invoice, &Outcome { invoice: Some(invoice.to_string()), ..json })?;
                Ok(ExitCode::SUCCESS)
            },
        )
    }

    pub fn receive(
        &mut self,
        token: &Token,
        order: Option<&OrderId>,
        invoice: Option<&Given>,
        locked_to_key: Option<Typed>,
        evidence: Option<&Path>,
    ) -> Result<ExitCode> {
        self.has_order = order.is_some();
        let expected = locked_to_key.map(|amount| self.amount(amount)).transpose()?;
        let start = |shop: &mut Shop| {
            let invoice = invoice.map(|given| match given {
                Given::Id(id) => Ok(*id),
                Given::Whole(invoice) => shop.recall(invoice).map(|()| invoice.id()),
            });
            let sale = match (order, invoice.transpose()?) {
                (None, None) => For::Anything,
                (None, Some(invoice)) => For::Invoice(invoice),
                (Some(order), None) => For::Order(order),
                (Some(order), Some(invoice)) => For::Both(order, invoice),
            };
            let key = shop.receive_expecting(token, sale, expected)?;
            if let Some(first) = shop.adoptable(key)?
                && unreported::has(shop, first)?
            {
                shop.adopt(key)?;
            }
            let is_open = shop.standing(key)? == Some(Standing::Working);
            unreported::add(shop, is_open.then_some(key)).map(|()| key)
        };
        self.order(start, |session, key| {
            // An order that was open may have had a damaged copy of the token. The token then gets its own turn.
            match session.online.finish(key)? {
                Standing::Working => session.still_open(key),
                Standing::Ended(Ending::Refused(Reason::Bank(_))) => {
                    session.order(start, |session, key| session.conclude(key, order, evidence))
                }
                _ => session.conclude(key, order, evidence),
            }
        })
    }

    fn conclude(&mut self, key: Key, order: Option<&OrderId>, evidence: Option<&Path>) -> Result<ExitCode> {
        while let Some(adopter) = self.online.shop(|shop| shop.adopter(key))?
            && self.online.shop(|shop| shop.standing(adopter))? == Some(Standing::Working)
        {
            if self.online.finish(adopter)? == Standing::Working {
                return self.still_open(adopter);
            }
        }
        // A token that has paid an order is news only to a run that names that order.
        let has_order =
            |shop: &mut Shop| Ok(shop.order(key)?.is_some_and(|it| it.name.is_some()) || shop.adopter(key)?.is_some());
        let is_anothers = order.is_none() && self.online.shop(has_order)?;
        let status = match self.finish(key)? {
            Err(status) => return Ok(status),
            Ok(Standing::Ended(ending @ Ending::Cleared { by_copy, .. })) => {
                let is_repeat = by_copy || is_anothers || !self.online.shop(|shop| unreported::has(shop, key))?;
                if !is_repeat && self.online.shop(|shop| Ok(shop.has_coins_to_move()))? {
                    return self.not_known_yet("the coins are in this folder, and need a second swap to be safe");
                }
                if is_repeat
                    && order.is_none()
                    && !is_anothers
                    && self.online.shop(|shop| unreported::is_in_doubt(shop, key))?
                {
                    return self.report_doubt(key, HAS_MONEY);
                }
                self.report_sale(key, &ending, order, is_repeat)?;
                if is_repeat && order.is_none() { EXIT_ALREADY_RECEIVED.into() } else { ExitCode::SUCCESS }
            }
            Ok(Standing::Ended(Ending::Refused(Reason::Spent(_))))
                if evidence.is_none() && self.online.shop(|shop| shop.has_coins_of(key))? =>
            {
                let may_be_for_order = |shop: &mut Shop| {
                    let Some((name, first)) = order.zip(shop.holder(key)?) else { return Ok(false) };
                    Ok(unreported::is_in_doubt(shop, first)?
                        && matches!(shop.order(first)?, Some(Order { task: Task::Receive(it), .. }) if !it.is_named)
                        && !matches!(shop.standing(Key::In(shop.id_of(name)))?, Some(Standing::Ended(_))))
                };
                if self.online.shop(may_be_for_order)? {
                    return self.report_doubt(key, HAS_MONEY);
                }
                let reason = "this wallet has the token's money already, for another order or for none";
                let json = Outcome { reason: Some(reason.into()), ..self.outcome(key, State::Refused, None)? };
                self.format.print(format!("refused for good: {reason}"), &json)?;
                EXIT_REFUSED.into()
            }
            Ok(Standing::Ended(ending)) => self.report(key, &ending, evidence)?,
            Ok(_) => bail!("the wallet has filed the token as another kind of order"),
        };
        // This comes last, so that a run which died before it had reported is not taken for one that had. The new stamp makes
        // a backup from during the command differ from the folder.
        self.folder.stamp_report(&mut self.online.wallet, |shop| {
            if let Some(Order { task: Task::Receive(it), ending: Some(Ending::Cleared { .. }), .. }) =
                shop.order(key)?
                && order.is_some()
                && let Some(first) = it.adopts.or(shop.holder(key)?)
            {
                unreported::remove(shop, first)?;
            }
            // Strangers could fill the disk with refused tokens, and the bank gives the same refusal again.
            shop.forget(key)?;
            if is_anothers && shop.is_saved(key)? { Ok(()) } else { unreported::remove(shop, key) }
        })?;
        Ok(status)
    }

    fn report_sale(&mut self, key: Key, ending: &Ending, order: Option<&OrderId>, is_repeat: bool) -> Result<()> {
        let (named, short_lock, paid) = self.online.shop(|shop| {
            let Some(Task::Receive(receive)) = shop.order(key)?.map(|it| it.task) else {
                return Ok((None, None, None));
            };
            let sale = receive.invoice.map(|id| shop.order(Key::In(id))).transpose()?.flatten();
            Ok((receive.invoice, receive.short_lock, sale.and_then(|sale| sale.invoice().cloned())))
        })?;
        match (&paid, named) {
            (Some(invoice), _) => note!("{}", describe::invoice(invoice, &self.unit)),
            (None, Some(id)) if order.is_none() => {
                note!("The token names invoice {id}, of which this wallet has no record.")
            }
            (None, _) => {}
        }
        short_lock.inspect(|lock| note!("{}", describe::short_lock(lock)));
        if is_repeat {
            note!("already received: this token cleared before, and brings no new money");
        }
        // The history has a sale under the id of its invoice or order.
        let sale = self.online.shop(|shop| Ok(order.map(|name| shop.id_of(name))))?.or(paid.as_ref().map(Invoice::id));
        let (text, json) = self.describe(sale.map_or(key, Key::In), ending, None)?;
        let invoice = paid.map(|invoice| invoice.to_string());
        self.format.print(text, &Outcome { invoice, repeat: Some(is_repeat), ..json })
    }
}
