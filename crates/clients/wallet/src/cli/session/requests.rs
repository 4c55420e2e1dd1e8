//! `pay` for a payment request (NUT-18): it makes the token, and posts it to the payee.

use super::Session;
use crate::cli::report::State;
use crate::orders::{Ending, Key, Standing};
use crate::{Delivery, Invoice, InvoiceError, Payee, find_invoice, quoted};
use anyhow::{Result, ensure};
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
}

impl Bill {
    pub fn find(text: &str) -> Result<Self, BillError> {
        match text.parse() {
            Err(RequestError::NotARequest) => Ok(Self::Invoice(find_invoice(text)?)),
            request => Ok(Self::Request(request?)),
        }
    }
}

impl Session {
    pub fn pay_request(
        &mut self,
        request: &PaymentRequest,
        at_most: Option<Typed>,
        patience: Duration,
    ) -> Result<ExitCode> {
        let payee = request.post().map(|post| Payee::new(&post.target)).transpose()?;
        ensure!(payee.is_some() || request.transports.is_empty(), "this wallet can deliver a payment only over HTTP");
        let urls = self.online.gateways().to_vec();
        self.order(
            |shop| shop.invoice_for(request, &urls),
            |session, invoice| {
                // The invoice's signature is nobody's.
                session.announce(&Invoice { lock: None, ..invoice.clone() }, at_most)?;
                invoice.lock.iter().for_each(|lock| eprintln!("Its coins are locked for {} s.", lock.seconds));
                session.order(
                    |shop| shop.pay(&invoice),
                    |session, key| match (&payee, session.finish(key)?) {
                        (_, Err(status)) => Ok(status),
                        (Some(payee), Ok(Standing::Handed(_) | Standing::Ended(Ending::Taken { back: 0, .. }))) => {
                            let token = session.online.shop(|shop| shop.token(key))?.expect("it has been made");
                            // The memo would name the payer's own id for the payment, which the payee does not know.
                            let payload =
                                PaymentPayload { id: request.id.clone(), token: Token { memo: None, ..token } };
                            session.report_delivery(
                                key,
                                &invoice,
                                payee.deliver(payload.to_json().as_bytes(), patience),
                            )
                        }
                        _ => session.hand_over(key),
                    },
                )
            },
        )
    }

    fn report_delivery(&mut self, key: Key, invoice: &Invoice, delivery: Delivery) -> Result<ExitCode> {
        let settle = format!("`tallow wallet settle {}` tells who got the money, or takes it back", key.id());
        let reason = match delivery {
            Delivery::Accepted => {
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
            Some(_) => Standing::Working,
        };
        match standing {
            Standing::Ended(ending @ Ending::Back { .. }) => {
                let (text, _) = self.describe(key, &ending, None)?;
                self.format.refuse(&format!("{reason}; {text}"))
            }
            Standing::Ended(ending) => {
                eprintln!("Although {reason}, the coins have not come back.");
                self.report(key, &ending, None)
            }
            _ => self.format.not_known_yet(&format!("{reason}, and has seen the token. {settle}")),
        }
    }
}
