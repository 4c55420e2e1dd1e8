//! `pay`, `send` and `settle`.

use super::Session;
use super::selling::Given;
use crate::Invoice;
use crate::cli::report::{Outcome, State};
use crate::cli::{EXIT_REFUSED, describe};
use crate::orders::{Ending, Key, OrderId, Shop, Standing, Task};
use anyhow::{Result, bail, ensure};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tallow_cashu::amount::Typed;

impl Session {
    pub fn pay(&mut self, invoice: &Invoice, order: Option<&OrderId>, at_most: Option<Typed>) -> Result<ExitCode> {
        self.announce(invoice, at_most)?;
        self.order(|shop| shop.pay_as(order, invoice), Self::hand_over)
    }

    pub(super) fn announce(&self, invoice: &Invoice, at_most: Option<Typed>) -> Result<()> {
        let at_most = at_most.map_or(Ok(u64::MAX), |most| self.amount(most))?;
        ensure!(invoice.amount <= at_most, "the invoice is for {}", self.show(invoice.amount));
        eprintln!("{}", describe::invoice(invoice, &self.unit));
        Ok(())
    }

    pub fn send(&mut self, order: Option<&OrderId>, amount: u64) -> Result<ExitCode> {
        self.order(|shop| shop.send(order, amount), Self::hand_over)
    }

    pub(super) fn hand_over(&mut self, key: Key) -> Result<ExitCode> {
        let standing = match self.finish(key)? {
            Ok(standing) => standing,
            Err(status) => return Ok(status),
        };
        let (order, token) = self.online.shop(|shop| Ok((shop.order(key)?, shop.token(key)?)))?;
        let Some((name, Task::Pay(payment))) = order.map(|it| (it.name, it.task)) else { bail!("it is no payment") };
        let token = match (standing, token) {
            (Standing::Handed(token), _) => {
                eprintln!(
                    "Hand this token over. `tallow wallet settle {}` tells who got it, or takes it back.",
                    key.id()
                );
                payment.deadline.and_then(describe::deadline).inspect(|deadline| eprintln!("{deadline}"));
                token
            }
            // That the wallet has seen it collected must not change what a repeated command gives.
            (Standing::Ended(Ending::Taken { back: 0, .. }), Some(token))
                if name.is_some() || payment.order.is_some() || payment.settling.is_none() =>
            {
                eprintln!("This token has been collected.");
                token
            }
            (Standing::Ended(ending), _) => {
                let (text, json) = self.describe(key, &ending, None)?;
                self.format.remark(&format!("This payment is closed, so it has no token: {text}"), &json)?;
                return Ok(EXIT_REFUSED.into());
            }
            _ => bail!("it is no payment"),
        };
        let json = self.outcome(key, State::Sent, Some(payment.amount.into()))?;
        self.format.print(&token, &Outcome { token: Some(token.to_string()), ..json }).map(|()| ExitCode::SUCCESS)
    }

    pub fn settle(&mut self, payment: &Given, wait: Duration, evidence: Option<&Path>) -> Result<ExitCode> {
        let find = |shop: &mut Shop| {
            let key = match payment {
                Given::Id(id) => Key::Out(*id),
                Given::Whole(invoice) => shop.payment_for(invoice)?.unwrap_or(Key::Out(invoice.id())),
            };
            shop.find_payment(key).map(|_| key)
        };
        self.order(find, |session, key| session.settle_found(key, wait, evidence))
    }

    fn settle_found(&mut self, key: Key, wait: Duration, evidence: Option<&Path>) -> Result<ExitCode> {
        self.online.wait_for_payee(key, wait)?;
        self.order(
            |shop| shop.settle(key),
            |session, ()| match session.online.finish(key)? {
                Standing::Ended(ending) => session.report(key, &ending, evidence),
                _ => session.still_open(key),
            },
        )
    }
}
