//! `pay` for a payment request (NUT-18): it makes the token, and posts it to the payee.

use super::{Given, Session};
use crate::cli::EXIT_ALREADY_RECEIVED;
use crate::cli::output::note;
use crate::cli::report::{Outcome, State};
use crate::forwarded::find_requests;
use crate::orders::{Ending, Error, Key, OrderId, Standing, is_reusable, payment_id};
use crate::{Delivery, Invoice, InvoiceError, Payee, find_invoice, quoted};
use anyhow::{Result, anyhow, ensure};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;
use tallow_cashu::amount::Typed;
use tallow_cashu::request::{PaymentPayload, PaymentRequest, RequestError};
use tallow_cashu::token::Token;

/// What `pay` is given.
pub enum Bill {
    Invoice(Invoice),
    Request(PaymentRequest),
}

#[derive(Debug, thiserror::Error)]
pub enum BillError {
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("this holds {0} payment requests; give one at a time")]
    Several(usize),
}

impl Bill {
    pub fn find(text: &str) -> Result<Self, BillError> {
        let no_invoice = match find_invoice(text) {
            Ok(invoice) => return Ok(Self::Invoice(invoice)),
            Err(flaw) => flaw,
        };
        match find_requests(text) {
            Ok(_) if no_invoice != InvoiceError::NotAnInvoice => Err(no_invoice.into()),
            Ok(mut requests) if requests.len() == 1 => Ok(Self::Request(requests.remove(0))),
            Ok(requests) => Err(BillError::Several(requests.len())),
            Err(RequestError::NotARequest) => Err(no_invoice.into()),
            Err(flaw) => Err(flaw.into()),
        }
    }
}

fn delivered_row(invoice: &Invoice) -> String {
    format!("delivered {}", invoice.id())
}

/// The row which says that a reusable request has been paid with `--order`.
fn ordered_row(request: &PaymentRequest) -> String {
    format!("ordered {}", payment_id(request, None))
}

impl Session {
    pub fn settle_request(
        &mut self,
        request: &PaymentRequest,
        order: Option<&OrderId>,
        wait: Duration,
        evidence: Option<&Path>,
    ) -> Result<ExitCode> {
        let has_many = self.online.shop(|shop| shop.remark(&ordered_row(request)))? == Some(());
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
        patience: Duration,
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
                    |shop| {
                        let key = shop.pay_request(request, order, &invoice)?;
                        if key.id() != payment_id(request, None) {
                            shop.set_remark(&ordered_row(request), &())?;
                        }
                        Ok(key)
                    },
                    |session, key| {
                        let is_collected = match session.finish(key)? {
                            Err(status) => return Ok(status),
                            Ok(Standing::Handed(_)) => false,
                            Ok(Standing::Ended(Ending::Taken { back: 0, .. })) => true,
                            Ok(_) => return session.hand_over(key),
                        };
                        // To post it again would let a refusal take back coins that the payee counts on.
                        let is_accepted =
                            session.online.shop(|shop| shop.remark(&delivered_row(&invoice)))? == Some(());
                        // Its payer may mean to pay again, and must not be told that it has.
                        if is_reusable(request) && order.is_none() && (is_accepted || is_collected && payee.is_none()) {
                            return session.paid_before(&invoice);
                        }
                        let Some(payee) = &payee else { return session.hand_over(key) };
                        let delivery = if is_accepted {
                            Delivery::Accepted
                        } else {
                            session.post(key, request, payee, patience)?
                        };
                        let may_be_earlier_bill = is_reusable(request) && key.id() == payment_id(request, None);
                        session.report_delivery(key, &invoice, may_be_earlier_bill, delivery)
                    },
                )
            },
        )
    }

    fn post(&mut self, key: Key, request: &PaymentRequest, payee: &Payee, patience: Duration) -> Result<Delivery> {
        let token = self.online.shop(|shop| shop.token(key))?.expect("it has been made");
        // The memo would name the payer's own id for the payment, which the payee does not know.
        let payload = PaymentPayload { id: request.id.clone(), token: Token { memo: None, ..token } };
        Ok(payee.deliver(payload.to_json().as_bytes(), patience))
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
        delivery: Delivery,
    ) -> Result<ExitCode> {
        let settle = format!("`tallow wallet settle {}` tells who got the money, or takes it back", key.id());
        let reason = match delivery {
            Delivery::Accepted => {
                self.online.shop(|shop| shop.set_remark(&delivered_row(invoice), &()))?;
                let json = self.outcome(key, State::Delivered, Some(invoice.amount.into()))?;
                return self
                    .format
                    .print(format!("paid: {}", self.show(invoice.amount)), &json)
                    .map(|()| ExitCode::SUCCESS);
            }
            Delivery::Unknown(doubt) => {
                return self.format.not_known_yet(&format!("{doubt}. Run this again, or {settle}"));
            }
            Delivery::Refused(reason) => format!("the payee says {}", quoted(&reason)),
        };
        // The payee has seen the coins, so its word does not make them safe.
        self.online.renew_patience();
        let standing = match invoice.lock {
            None => self.online.order(|shop| shop.settle(key)).and_then(|()| self.online.finish(key))?,
            Some(_) => self.online.finish(key)?,
        };
        let Standing::Ended(ending) = standing else {
            return self.format.not_known_yet(&format!("{reason}, and has seen the token. {settle}"));
        };
        let (text, json) = self.describe(key, &ending, None)?;
        let is_payees = json.finding.is_some_and(|it| it.to_payee > 0 && it.to_payer + it.to_other == 0);
        // Without a mark or a lock, the payee's own swap looks like a thief's.
        let can_tell = json.finding.is_some() && (invoice.mark_key().is_some() || invoice.lock.is_some());
        match ending {
            Ending::Taken { back: 0, .. } if may_be_earlier_bill && (is_payees || !can_tell) => {
                self.paid_before(invoice)
            }
            Ending::Taken { back: 0, .. } if is_payees => {
                note!("Although {reason}, it has the coins.");
                self.format.print(text, &json).map(|()| ExitCode::SUCCESS)
            }
            Ending::Taken { back: 0, .. } if !can_tell => {
                let reason = format!("{reason}, but it or somebody else has spent the token. Ask the payee");
                let text = format!("untraced: {reason}");
                let json = Outcome { state: State::Untraced, amount: None, reason: Some(reason), ..json };
                self.format.print(text, &json).map(|()| ExitCode::FAILURE)
            }
            Ending::Back { .. } | Ending::Taken { .. } => self.format.refuse(&format!("{reason}; {text}")),
            _ => self.report(key, &ending, None),
        }
    }
}
