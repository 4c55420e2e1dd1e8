//! The calls by which money leaves the wallet.

use super::verdicts::{ended, give, or_return, unit, unless_stuck};
use super::{AsyncWallet, order_id};
use crate::{Backend, Outcome, Result, State, Status, WalletError};
use tallow_cashu::request::PaymentRequest;
use tallow_wallet::{Bill, Delivered, Driver, Ending, Error, Key, Link, OrderId, Save, Shop, Standing, Taker, Task};
use tallow_wallet::{Invoice, Transfer, check_memo, unchecked};

type CoreResult<T> = std::result::Result<T, Error>;

impl<B: Backend> AsyncWallet<B> {
    /// Makes a token that anybody can receive.
    pub async fn send(&mut self, id: &str, amount: u64) -> Result<Outcome> {
        let id = order_id(id)?;
        self.call(async |driver| {
            let key = or_return!(start(driver, |shop| shop.send(Some(&id), amount)).await?);
            make_token(driver, key).await
        })
        .await
    }

    /// Pays an invoice or a payment request (NUT-18). If a request names an address, this posts the token there.
    pub async fn pay(&mut self, id: &str, invoice: &str) -> Result<Outcome> {
        let (id, bill) = (order_id(id)?, read_bill(invoice)?);
        self.call(async |driver| match &bill {
            Bill::Request(request) => pay_request(driver, &id, request).await,
            Bill::Invoice(invoice) => {
                let pay = |shop: &mut Shop| shop.pay_as(Some(&id), invoice).and_then(|key| note_key(shop, &id, key));
                let key = or_return!(start(driver, pay).await?);
                make_token(driver, key).await
            }
        })
        .await
    }

    /// Has the bank pay money out to a destination, such as an account number.
    pub async fn withdraw(&mut self, id: &str, amount: u64, destination: &str) -> Result<Outcome> {
        let id = order_id(id)?;
        self.call(async |driver| {
            // Once a melt is sent, its coins are tied up until the bank takes it.
            if driver.shop(|shop| shop.order(Key::Out(shop.id_of(&id))))?.is_none() {
                let unit = unit(driver)?;
                if let Some(why) = Transfer::Payout.restriction(driver.link(), amount, &unit).await {
                    return Ok(Outcome::pending(format!("this call started nothing, since the bank says {why}")));
                }
            }
            let key = or_return!(give(driver, |shop| shop.withdraw(Some(&id), amount, destination)).await?);
            let standing = driver.finish(key).await?;
            match or_return!(unless_stuck(driver, key, standing)?) {
                Standing::Ended(ending) => ended(driver, key, &ending),
                _ => Ok(Outcome::done(State::Withdrawn, Some(amount))),
            }
        })
        .await
    }

    /// Ends the doubt about a payment: takes its coins back, or learns who has them. This cannot be undone.
    ///
    /// A wallet that was restored since the payment also needs the `invoice` that it paid.
    pub async fn settle(&mut self, id: &str, invoice: Option<&str>) -> Result<Outcome> {
        let (id, bill) = (order_id(id)?, invoice.map(read_bill).transpose()?);
        self.call(async |driver| {
            let urls = driver.gateways().to_vec();
            let invoice = match &bill {
                None => None,
                Some(Bill::Invoice(invoice)) => Some(invoice.clone()),
                Some(Bill::Request(it)) => {
                    Some(or_return!(give(driver, |shop| shop.invoice_for(it, Some(&id), &urls)).await?))
                }
            };
            // The wallet's own id for a payment that a restore has found is that of its invoice.
            if let Some(invoice) = invoice.as_ref().filter(|it| it.id().to_string() != id.as_str()) {
                or_return!(give(driver, |shop| shop.check_pairing(&id, invoice)).await?);
            }
            let settle = |shop: &mut Shop| {
                let key = find_payment(shop, &id, invoice.as_ref())?;
                shop.settle(key).map(|()| key)
            };
            let key = match give(driver, settle).await? {
                Err(outcome) if outcome.state == State::Untraced && invoice.is_none() => {
                    let advice = "this payment was made before a restore, so give the invoice that it paid. If it had none, only its payee can tell";
                    return Err(WalletError::InvalidArgument(advice.into()));
                }
                found => or_return!(found),
            };
            let standing = driver.finish(key).await?;
            let ending = match or_return!(unless_stuck(driver, key, standing)?) {
                Standing::Ended(ending) => ending,
                Standing::Melted => Ending::PaidOut,
                _ => return Ok(Outcome::pending("the payment is not settled yet".into())),
            };
            let outcome = ended(driver, key, &ending)?;
            Ok(match outcome.state {
                // A lost copy melted it. Only its terms lead to its payout, which may have been rejected since.
                State::Withdrawn if matches!(ending, Ending::Taken { .. }) => {
                    let advice = "this withdrawal was made before a restore, so repeat `withdraw` to learn its outcome";
                    return Err(WalletError::InvalidArgument(advice.into()));
                }
                State::Back | State::Taken | State::NotPaid => {
                    Outcome { status: Status::Done, reason: None, ..outcome }
                }
                _ => outcome,
            })
        })
        .await
    }
}

pub(super) fn read_bill(text: &str) -> Result<Bill> {
    let bill = Bill::find(text).map_err(|error| WalletError::InvalidInvoice(error.to_string()))?;
    let memo = match &bill {
        Bill::Invoice(invoice) => &invoice.memo,
        Bill::Request(request) => &request.description,
    };
    check_memo(memo.as_deref()).map_err(|error| WalletError::InvalidInvoice(error.to_string()))?;
    Ok(bill)
}

/// The row that leads from the app's id to the payment of an invoice, which is filed under the invoice's id.
fn key_row(id: &OrderId) -> String {
    format!("paid as {id}")
}

fn noted_key(shop: &mut Shop, id: &OrderId) -> CoreResult<Option<Key>> {
    let Some(key) = shop.remark(&key_row(id))? else { return Ok(None) };
    Ok(shop.order(key)?.filter(|order| order.callers_name() == Some(id)).map(|_| key))
}

/// The core ties an id to an invoice only once there is a token. Until then this keeps the id from paying another.
fn note_key(shop: &mut Shop, id: &OrderId, key: Key) -> CoreResult<Key> {
    match noted_key(shop, id)? {
        Some(noted) if noted != key => Err(Error::Conflict),
        Some(_) => Ok(key),
        None => shop.set_remark(&key_row(id), &key).map(|()| key),
    }
}

fn find_payment(shop: &mut Shop, id: &OrderId, invoice: Option<&Invoice>) -> CoreResult<Key> {
    if let Some(invoice) = invoice {
        return Ok(shop.payment_for(invoice)?.unwrap_or(Key::Out(invoice.id())));
    }
    let named = shop.payment_named(id)?;
    for key in [Some(named), noted_key(shop, id)?, id.as_str().parse().ok().map(Key::Out)].into_iter().flatten() {
        if shop.order(key)?.is_some() {
            return Ok(key);
        }
    }
    Ok(named)
}

/// Gives the order for a payment. No storage can be sure that it is not a backup, whose original has taken the token back. So the
/// bank is asked about any token that an earlier call began.
async fn start(
    driver: &mut Driver<impl Link + Save>,
    order: impl Fn(&mut Shop) -> CoreResult<Key>,
) -> Result<std::result::Result<Key, Outcome>> {
    give(driver, |shop| {
        let key = order(shop)?;
        let is_repeat = shop.is_saved(key)? && shop.order(key)?.is_some_and(|order| order.ending.is_none());
        if is_repeat { unchecked::add(shop, key).map(|()| key) } else { Ok(key) }
    })
    .await
}

/// The state is `Sent` if the payment has a token that is out or collected.
async fn make_token(driver: &mut Driver<impl Link + Save>, key: Key) -> Result<Outcome> {
    let standing = driver.finish_and_confirm(key).await?;
    let standing = or_return!(unless_stuck(driver, key, standing)?);
    let (task, token) = driver.shop(|shop| Ok((shop.order(key)?.map(|order| order.task), shop.token(key)?)))?;
    match (standing, task, token) {
        (Standing::Ended(Ending::Taken { .. }), ..) if driver.shop(|shop| shop.has_received_own(key))? => {
            let reason = "this wallet has itself received the token, which is now void. Only you can tell whether it \
                          came from its payee";
            Ok(Outcome { state: State::Untraced, ..Outcome::pending(reason.into()) })
        }
        // That the wallet has seen it collected must not change what a repeated call gives.
        (
            Standing::Handed(_) | Standing::Ended(Ending::Taken { back: 0, .. }),
            Some(Task::Pay(payment)),
            Some(token),
        ) => Ok(Outcome { token: Some(token.to_string()), ..Outcome::done(State::Sent, Some(payment.amount)) }),
        (Standing::Ended(ending), ..) => ended(driver, key, &ending),
        _ => Err(Error::Conflict.into()),
    }
}

async fn pay_request(driver: &mut Driver<impl Link + Save>, id: &OrderId, request: &PaymentRequest) -> Result<Outcome> {
    let payee = request.post().map(|post| driver.link().payee(&post.target)).transpose();
    let payee = payee.map_err(|error| WalletError::InvalidInvoice(error.to_string()))?;
    if payee.is_none() && !request.transports.is_empty() {
        return Err(WalletError::InvalidInvoice("this wallet can deliver a payment only over HTTP".into()));
    }
    let urls = driver.gateways().to_vec();
    let invoice = or_return!(give(driver, |shop| shop.invoice_for(request, Some(id), &urls)).await?);
    let delivered = Outcome::done(State::Delivered, Some(invoice.amount));
    let pay = |shop: &mut Shop| {
        shop.pay_request_and_note(request, Some(id), &invoice).and_then(|key| note_key(shop, id, key))
    };
    let key = or_return!(start(driver, pay).await?);
    let made = make_token(driver, key).await?;
    let Some(payee) = payee.filter(|_| made.state == State::Sent) else { return Ok(made) };
    // The bank's word needs no payee, which may have gone for good.
    if driver.shop(|shop| shop.taker(key))? == Taker::Payee {
        return Ok(delivered);
    }
    let (said, ending) = match driver.deliver(key, request, &payee).await? {
        Delivered::Accepted => return Ok(delivered),
        Delivered::Unknown(doubt) => return Ok(Outcome::pending(format!("the payee may have the token ({doubt})"))),
        Delivered::Refused { reason, standing: Standing::Ended(ending) } => (reason, ending),
        Delivered::Refused { reason, .. } => {
            return Ok(Outcome::pending(format!("{reason}, and has seen the token; settle the payment")));
        }
    };
    let outcome = ended(driver, key, &ending)?;
    Ok(match driver.shop(|shop| shop.taker(key))? {
        _ if outcome.state == State::Collected => delivered,
        Taker::Unknown if matches!(ending, Ending::Taken { back: 0, .. }) => {
            let reason = format!("{said}, but it or somebody else has spent the token. Ask the payee");
            Outcome { state: State::Untraced, ..Outcome::pending(reason) }
        }
        _ => Outcome { reason: outcome.reason.as_ref().map(|reason| format!("{said}; {reason}")), ..outcome },
    })
}
