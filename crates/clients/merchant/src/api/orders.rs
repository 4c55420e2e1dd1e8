//! `/shops/NAME/orders/ID`.

use super::{Caller, Wait};
use crate::command::web_url;
use crate::extract::{Input, Path, Query};
use crate::feed::WITHDRAWAL_PREFIX;
use crate::merchant::Server;
use crate::problem::{Code, Problem, Reply};
use crate::sales::{Naming, OrderRef, Snapshot, State, check_size, respond, return_url_row};
use crate::shop::{PATIENCE, Seen};
use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tallow_wallet::{Error, Key, OrderId, Shop, Standing, Terms, find_token};

/// How long a call waits to hear from the bank whether an order that looks open was paid before a restore.
pub const CHECK_PATIENCE: Duration = Duration::from_secs(1);
/// So that a request fits a QR code that a phone can read.
const MEMO_BYTES_MAX: usize = 256;
const URL_BYTES_MAX: usize = 2000;
/// The years 2001 to 2286, in seconds. A duration is below them, and a date in milliseconds above.
const DATES: Range<u64> = 1_000_000_000..10_000_000_000;

/// The order in the path, which may not exist yet.
pub struct Named(pub OrderRef, pub OrderId);

pub fn parse_id(text: &str) -> Reply<OrderId> {
    text.parse().map_err(|error| Code::InvalidRequest.because(error))
}

impl FromRequestParts<Arc<Server>> for Named {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Reply<Self> {
        #[derive(Deserialize)]
        struct InPath {
            order: String,
        }
        let Caller { shop, public_url, .. } = Caller::from_request_parts(parts, server).await?;
        let Path(InPath { order }) = Path::from_request_parts(parts, server).await?;
        if order.starts_with(WITHDRAWAL_PREFIX) {
            return Err(Code::InvalidRequest.because(format!("an order's id cannot begin with `{WITHDRAWAL_PREFIX}`")));
        }
        let name = parse_id(&order)?;
        Ok(Self(OrderRef { shop, public_url, name: Naming::ByShop(name.clone()) }, name))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    amount: u64,
    memo: Option<String>,
    expires_at: Option<u64>,
    lock_seconds: Option<u32>,
    return_url: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    token: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiting {
    #[serde(default)]
    wait: Wait,
}

#[derive(Serialize)]
pub struct OrderView {
    id: OrderId,
    state: State,
    pending: bool,
    amount: u64,
    unit: String,
    memo: Option<String>,
    received: Option<u64>,
    refunded: u64,
    created_at: u64,
    expires_at: Option<u64>,
    checkout_url: String,
    return_url: Option<String>,
    request: String,
    invoice: String,
}

fn view(order: &OrderRef, snapshot: Snapshot) -> OrderView {
    OrderView {
        id: snapshot.name,
        state: snapshot.state,
        pending: snapshot.is_pending || snapshot.is_unconfirmed,
        amount: snapshot.invoice.amount,
        unit: order.shop.unit.clone(),
        received: snapshot.received,
        refunded: snapshot.refunded,
        created_at: snapshot.created_at,
        expires_at: snapshot.expires_at,
        checkout_url: snapshot.checkout_url,
        return_url: snapshot.return_url,
        request: snapshot.request.to_string(),
        invoice: snapshot.invoice.to_string(),
        memo: snapshot.invoice.memo,
    }
}

impl NewOrder {
    fn check(&self) -> Reply<()> {
        let flaw = if self.memo.as_ref().is_some_and(|memo| memo.len() > MEMO_BYTES_MAX) {
            format!("`memo` has {MEMO_BYTES_MAX} bytes at most")
        } else if self.expires_at.is_some_and(|time| !DATES.contains(&time)) {
            "`expires_at` is a date, in seconds since 1970".into()
        } else if self.lock_seconds.is_some() && self.expires_at.is_none() {
            "`lock_seconds` count from `expires_at`, so give that too".into()
        } else if self.return_url.as_ref().is_some_and(|url| url.len() > URL_BYTES_MAX || web_url(url).is_err()) {
            format!("`return_url` is an http:// or https:// URL of {URL_BYTES_MAX} bytes at most")
        } else {
            return Ok(());
        };
        Err(Code::InvalidRequest.because(flaw))
    }

    fn write(&self, shop: &mut Shop, name: &OrderId) -> Reply<()> {
        let key = Key::In(shop.id_of(name));
        let is_new = shop.order(key)?.is_none();
        if !is_new && shop.remark(&return_url_row(key))? != self.return_url {
            return Err(Error::Conflict.into());
        }
        let Self { amount, lock_seconds, expires_at, .. } = *self;
        shop.sell(name, Terms { amount, memo: self.memo.clone(), lock_seconds, expires_at })?;
        Ok(self.return_url.iter().filter(|_| is_new).try_for_each(|url| shop.set_remark(&return_url_row(key), url))?)
    }
}

pub async fn put(Named(order, name): Named, Input(terms): Input<NewOrder>) -> Reply<Json<OrderView>> {
    terms.check()?;
    checked(order, move |shop| terms.write(shop, &name), Duration::ZERO).await
}

pub async fn get(Named(order, _): Named, Query(Waiting { wait }): Query<Waiting>) -> Reply<Json<OrderView>> {
    checked(order, |_| Ok(()), wait.0).await
}

/// The order once it has been written, and the bank asked about it if it looks open. Nothing else can tell a server that
/// runs from a snapshot that its lost self was paid. Given a `wait`, it also waits for the order to end.
async fn checked(
    order: OrderRef,
    write: impl Fn(&mut Shop) -> Reply<()> + Send + Sync + 'static,
    wait: Duration,
) -> Reply<Json<OrderView>> {
    let this = order.clone();
    let give = move |shop: &mut Shop| {
        let key = this.key(shop);
        if let Err(busy) = this.shop.check_room(shop)
            && !matches!(shop.standing(key)?, Some(Standing::Ended(_) | Standing::Working))
        {
            return Err(busy);
        }
        write(shop)?;
        shop.check(key)?;
        Ok(key)
    };
    let this = order.clone();
    let look = move |shop: &mut Shop, key| {
        let is_settled = match shop.standing(key)? {
            Some(Standing::Working) => false,
            Some(Standing::Unpaid) => wait.is_zero(),
            _ => true,
        };
        Ok(if is_settled { Seen::Settled(this.snapshot(shop)?) } else { this.waiting(|order| order) })
    };
    Ok(Json(view(&order, order.shop.order(give, wait.max(CHECK_PATIENCE), look).await?)))
}

pub async fn token(Named(order, _): Named, Input(Payment { token }): Input<Payment>) -> Reply<Response> {
    let token = check_size(find_token(&token).map_err(|error| Code::InvalidToken.because(error))?)?;
    let offer = match order.offer(token, PATIENCE).await {
        // Not even the bank can refuse this token, since a lost server's swap of it may still be on its way.
        Err(problem) if problem.code == Code::NotFound => {
            Err(Code::OrderLost.because(format!("{problem}, so PUT the order, and send the same token again")))
        }
        offer => offer,
    }?;
    Ok(respond(offer.has_paid, view(&order, offer.order)))
}
