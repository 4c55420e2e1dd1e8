//! The shops' port. Every call is under `/shops/NAME`, and needs that shop's key.

mod evidence;
mod history;
mod orders;
mod payments;
mod refunds;
mod withdrawals;

use crate::extract::{Path, trust};
use crate::listen::with_fallbacks;
use crate::merchant::Server;
use crate::problem::{Code, Problem, Reply};
use crate::profile::key_digest;
use crate::shop::ShopHandle;
use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use axum::routing::{get, post};
use axum::{Json, Router};
pub use orders::CHECK_PATIENCE;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::Digest;
use tallow_wallet::{Balance, Payment, Payout, Task};

const WAIT_SECONDS_MAX: u64 = 60;

pub fn routes(server: Arc<Server>) -> Router {
    let routes = Router::new()
        .route("/shops/{shop}", get(shop))
        .route("/shops/{shop}/", get(shop))
        .route("/shops/{shop}/orders/{order}", get(orders::get).put(orders::put))
        .route("/shops/{shop}/orders/{order}/token", post(orders::token))
        .route("/shops/{shop}/orders/{order}/evidence", get(evidence::of_order))
        .route(
            "/shops/{shop}/orders/{order}/refunds/{refund}",
            get(refunds::get).put(refunds::put).delete(refunds::delete),
        )
        .route("/shops/{shop}/orders/{order}/refunds/{refund}/evidence", get(evidence::of_refund))
        .route("/shops/{shop}/withdrawals/{withdrawal}", get(withdrawals::get).put(withdrawals::put))
        .route("/shops/{shop}/events", get(history::events))
        .route("/shops/{shop}/history.csv", get(history::csv));
    with_fallbacks(routes.with_state(server))
}

/// The shop in the path, once the request has shown its key. A shop that does not exist has no right key.
struct Caller {
    shop: Arc<ShopHandle>,
    public_url: Arc<str>,
    key_digest: Digest,
}

impl FromRequestParts<Arc<Server>> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, server: &Arc<Server>) -> Reply<Self> {
        #[derive(Deserialize)]
        struct InPath {
            shop: String,
        }
        let Path(InPath { shop }) = Path::from_request_parts(parts, server).await?;
        let credentials = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let (_, key) = (credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")))
            .ok_or_else(|| Code::Unauthorized.because("send the shop's key as `Authorization: Bearer KEY`"))?;
        let shop = match server.merchant.shop(&shop) {
            Some(shop) if shop.has_key(key.trim()) => shop,
            other => return Err(crate::keys::refuse(other.as_deref(), key.trim()).await),
        };
        trust(parts);
        Ok(Self { shop, public_url: server.public_url.clone(), key_digest: key_digest(key.trim()) })
    }
}

/// How long a call may wait for news.
#[derive(Default, Deserialize)]
#[serde(try_from = "u64")]
struct Wait(Duration);

impl TryFrom<u64> for Wait {
    type Error = String;

    fn try_from(seconds: u64) -> Result<Self, String> {
        let wait = (seconds <= WAIT_SECONDS_MAX).then(|| Self(Duration::from_secs(seconds)));
        wait.ok_or_else(|| format!("a call waits for {WAIT_SECONDS_MAX} seconds at most"))
    }
}

#[derive(Serialize)]
struct ShopView {
    name: String,
    bank: String,
    unit: String,
    decimals: u32,
    balance: Balance,
    /// It is looking for the coins that it had before a restore.
    scanning: bool,
}

async fn shop(caller: Caller) -> Reply<Json<ShopView>> {
    let name = caller.shop.name.clone();
    let view = caller.shop.read(move |shop| {
        let (bank, unit) = (shop.settings().mint.clone(), shop.settings().unit.clone());
        let (decimals, scanning) = (tallow_cashu::amount::decimals(&unit), shop.is_scanning());
        let mut balance = shop.balance();
        for (_, order) in shop.working() {
            let Task::Pay(Payment { token, payout: Some(Payout { refund, .. }), .. }) = &order.task else { continue };
            balance.tied_up += match refund {
                None => token.iter().map(|coin| u128::from(coin.amount)).sum::<u128>(),
                Some(refund) if order.is_rejected() => u128::from(refund.amount),
                Some(_) => 0,
            };
        }
        Ok(ShopView { name: name.to_string(), bank, unit, decimals, balance, scanning })
    });
    view.await.map(Json)
}
