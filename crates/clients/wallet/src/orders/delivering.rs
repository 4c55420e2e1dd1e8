//! Posting a token to the payee of a payment request (NUT-18), and what follows from its answer.

use super::{Driver, Error, Key, OrderId, Payment, Receive, Save, Shop, Standing, Task, payment_id};
use crate::{Delivery, Invoice, Link, quoted};
use tallow_cashu::request::{PaymentPayload, PaymentRequest};
use tallow_cashu::token::Token;

/// How the posting of a token has ended.
pub enum Delivered {
    /// The payee says that it has the money.
    Accepted,
    /// The payee gave no answer, for this reason. It may have the token.
    Unknown(String),
    /// The payee has refused the token, and the wallet has tried to take it back unless it is locked.
    Refused {
        /// What the payee said, for people.
        reason: String,
        /// Where the payment stands now.
        standing: Standing,
    },
}

/// Who has the coins of a payment that was taken, by the bank's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taker {
    /// The writer of its invoice has them all.
    Payee,
    /// Somebody else has some.
    Other,
    /// The receipts cannot tell. Without a mark or a lock, the payee's own swap looks like a thief's.
    Unknown,
}

fn delivered_row(key: Key) -> String {
    format!("delivered {}", key.id())
}

fn addressed_row(key: Key) -> String {
    format!("addressed {}", key.id())
}

fn ordered_row(request: &PaymentRequest) -> String {
    format!("ordered {}", payment_id(request, None))
}

impl Shop<'_> {
    /// [Pays a request](Self::pay_request), and notes for [`Self::was_paid_by_name`] whether the payment goes by `name`.
    pub fn pay_request_and_note(
        &mut self,
        request: &PaymentRequest,
        name: Option<&OrderId>,
        invoice: &Invoice,
    ) -> Result<Key, Error> {
        let key = self.pay_request(request, name, invoice)?;
        if key.id() != payment_id(request, None) {
            self.set_remark(&ordered_row(request), &())?;
        }
        if request.post().is_some() {
            self.set_remark(&addressed_row(key), &())?;
        }
        Ok(key)
    }

    /// Whether a reusable request has been paid under a caller's id, so that the request alone does not name a payment.
    pub fn was_paid_by_name(&mut self, request: &PaymentRequest) -> Result<bool, Error> {
        Ok(self.remark(&ordered_row(request))? == Some(()))
    }

    /// Whether a payment's token is for the wallet to post, and not for its caller to hand over.
    pub fn has_address(&mut self, key: Key) -> Result<bool, Error> {
        Ok(self.remark(&addressed_row(key))? == Some(()))
    }

    /// Whether a payment's payee has said that it has the money.
    pub fn was_accepted(&mut self, key: Key) -> Result<bool, Error> {
        Ok(self.remark(&delivered_row(key))? == Some(()))
    }

    /// Whether the shop has itself received a payment's token, and for no invoice. Its owner may have meant to take the token back,
    /// or its payee may have paid with it.
    pub fn has_received_own(&mut self, key: Key) -> Result<bool, Error> {
        let Some(Payment { token, .. }) = self.payment(key)? else { return Ok(false) };
        let holder = self.order_with_coins(Receive { coins: token, ..Receive::default() }.bare_key())?;
        let order = holder.map(|holder| self.order(holder)).transpose()?.flatten();
        let Some(Task::Receive(receive)) = order.map(|order| order.task) else { return Ok(false) };
        Ok(self.sale(receive.invoice)?.is_none())
    }

    /// Who has the coins of a payment that has ended as [taken](super::Ending::Taken).
    pub fn taker(&mut self, key: Key) -> Result<Taker, Error> {
        let Some(proof) = self.evidence(key)?.filter(|it| !it.coins.is_empty()) else { return Ok(Taker::Unknown) };
        let finding = proof.finding();
        Ok(match proof.invoice {
            _ if finding.to_payee > 0 && finding.to_payer + finding.to_other == 0 => Taker::Payee,
            // After the locktime its payee, too, can spend such coins without a signature.
            Some(invoice) if invoice.opens_to_all() => Taker::Unknown,
            Some(invoice) if invoice.mark_key().is_some() || invoice.lock.is_some() => Taker::Other,
            _ => Taker::Unknown,
        })
    }
}

impl<L: Link + Save> Driver<L> {
    /// Posts the token of a payment that has one, until the payee answers or patience runs out.
    pub async fn deliver(&mut self, key: Key, request: &PaymentRequest, payee: &L::Payee) -> Result<Delivered, Error> {
        // To post it again would let a refusal take back coins that the payee counts on.
        if self.shop(|shop| shop.was_accepted(key))? {
            return Ok(Delivered::Accepted);
        }
        let token = self.shop(|shop| shop.token(key))?.ok_or(Error::NoSuchPayment(key.id()))?;
        // The memo would name the payer's own id for the payment, which the payee does not know.
        let payload = PaymentPayload { id: request.id.clone(), token: Token { memo: None, ..token } }.to_json();
        self.save().await?;
        let reason = match Delivery::post(self.link(), payee, payload.as_bytes(), self.patience.length).await {
            Delivery::Accepted => {
                return self.shop(|shop| shop.set_remark(&delivered_row(key), &())).map(|()| Delivered::Accepted);
            }
            Delivery::Unknown(doubt) => return Ok(Delivered::Unknown(doubt)),
            Delivery::Refused(reason) => format!("the payee says {}", quoted(&reason)),
        };
        // The payee has seen the coins, so its word does not make them safe.
        self.renew_patience();
        if request.lock.is_none() {
            self.order(|shop| shop.settle(key)).await?;
        }
        Ok(Delivered::Refused { reason, standing: self.finish(key).await? })
    }
}
