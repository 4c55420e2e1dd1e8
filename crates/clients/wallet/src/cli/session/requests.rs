//! `pay` for a payment request (NUT-18): it makes the token, and posts it to the payee.

use super::{Given, Session};
use crate::cli::EXIT_ALREADY_RECEIVED;
use crate::cli::output::note;
use crate::cli::report::{Outcome, State};
use crate::orders::{Delivered, Ending, Error, Key, OrderId, Standing, Taker, is_reusable, payment_id};
use crate::{Invoice, Payee};
use anyhow::{Result, anyhow, ensure};
use pollster::block_on;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tallow_cashu::amount::Typed;
use tallow_cashu::request::PaymentRequest;

impl Session {
    pub fn settle_request(
        &mut self,
        request: &PaymentRequest,
        order: Option<&OrderId>,
        wait: Duration,
        evidence: Option<&Path>,
    ) -> Result<ExitCode> {
        let has_many = self.online.shop(|shop| shop.was_paid_by_name(request))?;
        ensure!(
            order.is_some() || !has_many,
            "this request has been paid with --order, so give that id. A payment without one is {}",
            payment_id(request, None)
        );
        // A payment that a scan has rebuilt needs the invoice, to tell its payee's spend from another's.
        let urls = self.online.gateways().to_vec();
        // A restore loses the row of `has_many`, and release 0.5.0 wrote none.
        let ask_for_id = |error: anyhow::Error| match error.downcast_ref() {
            Some(Error::NoSuchPayment(_)) if order.is_none() && is_reusable(request) => {
                anyhow!("this request may have been paid with --order, so give that id. It has no payment without one")
            }
            _ => error,
        };
        self.order(
            |shop| shop.invoice_for(request, order, &urls),
            |session, invoice| session.settle(&Given::Whole(Box::new(invoice)), wait, evidence).map_err(ask_for_id),
        )
    }

    pub fn pay_request(
        &mut self,
        request: &PaymentRequest,
        order: Option<&OrderId>,
        at_most: Option<Typed>,
    ) -> Result<ExitCode> {
        let payee = request.post().map(|post| Payee::new(&post.target)).transpose()?;
        ensure!(payee.is_some() || request.transports.is_empty(), "this wallet can deliver a payment only over HTTP");
        let urls = self.online.gateways().to_vec();
        self.order(
            |shop| shop.invoice_for(request, order, &urls),
            |session, invoice| {
                // The invoice's signature is nobody's.
                session.announce(&Invoice { lock: None, ..invoice.clone() }, at_most)?;
                invoice.lock.iter().for_each(|lock| note!("Its coins are locked for {} s.", lock.seconds));
                session.order(
                    |shop| shop.pay_request_and_note(request, order, &invoice),
                    |session, key| {
                        let is_collected = match session.finish(key)? {
                            Err(status) => return Ok(status),
                            Ok(Standing::Handed(_)) => false,
                            Ok(Standing::Ended(Ending::Taken { back: 0, .. })) => true,
                            Ok(_) => return session.hand_over(key),
                        };
                        let is_accepted = session.online.shop(|shop| shop.was_accepted(key))?;
                        // Its payer may mean to pay again, and must not be told that it has.
                        if is_reusable(request) && order.is_none() && (is_accepted || is_collected && payee.is_none()) {
                            return session.paid_before(&invoice);
                        }
                        let Some(payee) = &payee else { return session.hand_over(key) };
                        let delivery = block_on(session.online.deliver(key, request, payee))?;
                        let may_be_earlier_bill = is_reusable(request) && key.id() == payment_id(request, None);
                        session.report_delivery(key, &invoice, may_be_earlier_bill, delivery)
                    },
                )
            },
        )
    }

    fn paid_before(&mut self, invoice: &Invoice) -> Result<ExitCode> {
        let json = self.outcome(Key::Out(invoice.id()), State::Delivered, Some(invoice.amount.into()))?;
        let text = "already paid: to pay this request once more, give a new --order";
        self.format.print(text, &Outcome { repeat: Some(true), ..json }).map(|()| EXIT_ALREADY_RECEIVED.into())
    }

    fn report_delivery(
        &mut self,
        key: Key,
        invoice: &Invoice,
        may_be_earlier_bill: bool,
        delivery: Delivered,
    ) -> Result<ExitCode> {
        let settle = format!("`tallow wallet settle {}` tells who got the money, or takes it back", key.id());
        let (reason, standing) = match delivery {
            Delivered::Accepted => {
                let json = self.outcome(key, State::Delivered, Some(invoice.amount.into()))?;
                return self
                    .format
                    .print(format!("paid: {}", self.show(invoice.amount)), &json)
                    .map(|()| ExitCode::SUCCESS);
            }
            Delivered::Unknown(doubt) => {
                return self.format.not_known_yet(&format!("{doubt}. Run this again, or {settle}"));
            }
            Delivered::Refused { reason, standing } => (reason, standing),
        };
        let Standing::Ended(ending) = standing else {
            return self.format.not_known_yet(&format!("{reason}, and has seen the token. {settle}"));
        };
        let (text, json) = self.describe(key, &ending, None)?;
        let taker = self.online.shop(|shop| shop.taker(key))?;
        match ending {
            Ending::Taken { back: 0, .. } if may_be_earlier_bill && taker == Taker::Payee => self.paid_before(invoice),
            Ending::Taken { back: 0, .. } if taker == Taker::Payee => {
                note!("Although {reason}, it has the coins.");
                self.format.print(text, &json).map(|()| ExitCode::SUCCESS)
            }
            Ending::Taken { back: 0, .. } if taker == Taker::Unknown => {
                let again =
                    if may_be_earlier_bill { ". To pay this request once more, give a new --order" } else { "" };
                let reason = format!("{reason}, but it or somebody else has spent the token. Ask the payee{again}");
                let text = format!("untraced: {reason}");
                let json = Outcome { state: State::Untraced, amount: None, reason: Some(reason), ..json };
                self.format.print(text, &json).map(|()| ExitCode::FAILURE)
            }
            Ending::Back { .. } | Ending::Taken { .. } => self.format.refuse(&format!("{reason}; {text}")),
            _ => self.report(key, &ending, None),
        }
    }
}
