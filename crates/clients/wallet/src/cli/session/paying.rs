//! `pay`, `send` and `settle`.

use super::selling::Given;
use super::{Session, in_doubt};
use crate::cli::output::note;
use crate::cli::report::{Outcome, State};
use crate::cli::{EXIT_REFUSED, describe, unreported};
use crate::orders::{Ending, Key, OrderId, Shop, Standing, Task};
use crate::{Invoice, check_memo};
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

    pub(super) fn announce(&mut self, invoice: &Invoice, at_most: Option<Typed>) -> Result<()> {
        let at_most = at_most.map_or(Ok(u64::MAX), |most| self.amount(most))?;
        ensure!(invoice.amount <= at_most, "the invoice is for {}", self.show(invoice.amount));
        // An earlier release may have paid it, and its retry needs the token.
        if !self.online.shop(|shop| shop.is_saved(Key::Out(invoice.id())))? {
            check_memo(invoice.memo.as_deref())?;
        }
        note!("{}", describe::invoice(invoice, &self.unit));
        Ok(())
    }

    pub fn send(&mut self, order: &OrderId, amount: u64) -> Result<ExitCode> {
        self.refuse_old_retry(order, amount, None)?;
        self.order(|shop| shop.send(Some(order), amount), Self::hand_over)
    }

    /// A retry of a payment that release 0.6.0 left unreported comes under a new id, since that payment has none. It would pay twice.
    pub(super) fn refuse_old_retry(&mut self, order: &OrderId, amount: u64, destination: Option<&str>) -> Result<()> {
        let find = |shop: &mut Shop| match unreported::old_payment(shop, amount, destination)? {
            Some(old) if shop.order(Key::Out(shop.id_of(order)))?.is_none() => Ok(Some(old.id())),
            _ => Ok(None),
        };
        if let Some(id) = self.online.shop(find).map_err(|error| in_doubt(error.into()))? {
            bail!(
                "nothing was started, since an earlier release began a payment on these terms and never reported it. Run \
                 `tallow wallet settle {id}`, and pay again only if that says `back` or `not paid`"
            );
        }
        Ok(())
    }

    pub(super) fn hand_over(&mut self, key: Key) -> Result<ExitCode> {
        let standing = match self.finish(key)? {
            Ok(standing) => standing,
            Err(status) => return Ok(status),
        };
        let (order, token) = self.online.shop(|shop| Ok((shop.order(key)?, shop.token(key)?)))?;
        let Some(Task::Pay(payment)) = order.map(|it| it.task) else { bail!("it is no payment") };
        let token = match (standing, token) {
            (Standing::Handed(token), _) => {
                note!("Hand this token over. `tallow wallet settle {}` tells who got it, or takes it back.", key.id());
                payment.deadline.and_then(describe::deadline).inspect(|deadline| note!("{deadline}"));
                token
            }
            // That the wallet has seen it collected must not change what a repeated command gives.
            (Standing::Ended(Ending::Taken { back: 0, .. }), Some(token)) => {
                note!("This token has been collected.");
                token
            }
            (Standing::Ended(ending), _) => {
                let (text, json) = self.describe(key, &ending, None)?;
                self.format.remark(&format!("This payment is closed, so it has no token: {text}"), &json)?;
                return Ok(if matches!(json.state, State::Untraced) { ExitCode::FAILURE } else { EXIT_REFUSED.into() });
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
        pollster::block_on(self.online.wait_for_payee(key, wait))?;
        // If the bank never answers again, the receipts that it gave are all there is.
        if let Some((path, known)) = evidence.zip(self.online.shop(|shop| shop.evidence(key))?) {
            self.online.shop(|shop| shop.renew_evidence(key))?;
            if self.online.finish(key)? == Standing::Working {
                crate::cli::evidence::save(path, &known)?;
                return self.not_known_yet("the file has earlier receipts, whose key the bank may have revoked since");
            }
        }
        self.order(
            |shop| shop.settle(key),
            |session, ()| match session.online.finish(key)? {
                Standing::Melted | Standing::Ended(Ending::PaidOut) => {
                    let status = session.report_withdrawn(key)?;
                    session.mark_reported(key).map(|()| status)
                }
                Standing::Ended(ending) => {
                    let status = session.report_settled(key, &ending, evidence)?;
                    session.mark_reported(key).map(|()| status)
                }
                _ => session.still_open(key),
            },
        )
    }

    /// Only a copy of the wallet can have spent a withdrawal's token, and only its command knows the destination.
    fn report_settled(&mut self, key: Key, ending: &Ending, evidence: Option<&Path>) -> Result<ExitCode> {
        match (ending, self.online.shop(|shop| shop.order(key))?.map(|order| order.task)) {
            (Ending::Taken { back: 0, spends }, Some(Task::Pay(it))) if it.is_withdrawal() && !spends.is_empty() => {
                self.describe(key, ending, evidence)?;
                note!("If its payout is rejected, only its `withdraw --order` or its refund's quote takes that back.");
                let text = format!("withdrawn: {}, by another copy of this wallet", self.show(it.amount));
                let json = self.outcome(key, State::Withdrawn, Some(it.amount.into()))?;
                self.format.print(text, &json).map(|()| ExitCode::SUCCESS)
            }
            _ => self.report(key, ending, evidence),
        }
    }
}
