//! Webhooks: a reader of a shop's feed that posts each page until it is taken, and then saves its cursor.
//!
//! They are signed as the Standard Webhooks specification says, so its libraries check them.

use crate::feed::{self, Page, Place};
use crate::link::hmac;
use crate::lock;
use crate::metrics::METRICS;
use crate::problem::Reply;
use crate::profile::Webhook;
use crate::shop::ShopHandle;
use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hmac::Mac;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tallow_wallet::{Error, Shop, unix_now};

/// The row with the cursor of the last event that was delivered.
const DELIVERED: &str = "merchant webhook cursor";
/// The row which says that the shop has had a webhook.
const WAS_SET: &str = "merchant webhook was set";
const EVENTS_MAX: usize = 250;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(15);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(60);
const FEED_WAIT: Duration = Duration::from_secs(600);

/// For `http` and for `https`. Each is made at its first webhook, so that only the second needs the machine's certificates.
static CLIENTS: [LazyLock<reqwest::Result<reqwest::Client>>; 2] =
    [LazyLock::new(|| client().tls_certs_only([]).build()), LazyLock::new(|| client().build())];

/// A redirect would take a webhook where the shop's configuration does not say.
fn client() -> reqwest::ClientBuilder {
    let client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).timeout(ATTEMPT_LIMIT);
    client.user_agent(concat!("tallow/", env!("CARGO_PKG_VERSION")))
}

/// Has a shop's first webhook begin with the next event. Any later one goes on where the last stopped.
pub fn place_cursor(shop: &mut Shop, has_webhook: bool) -> Result<(), Error> {
    if has_webhook || shop.remark(WAS_SET)? == Some(true) {
        return shop.set_remark(WAS_SET, &true);
    }
    let last = shop.last_cursor()?;
    shop.set_remark(DELIVERED, &last)
}

/// The lost server may have had a webhook that its copy lacks. So a restored shop's first one begins where the copy ended.
pub fn pin_cursor(shop: &mut Shop, has_webhook: bool) -> Result<(), Error> {
    place_cursor(shop, has_webhook)?;
    shop.set_remark(WAS_SET, &true)
}

/// Delivers to the shop's present webhook, if it has one, and to no earlier one.
pub fn restart(shop: &Arc<ShopHandle>) {
    let (webhook, mut deliverer) = (lock(&shop.profile).webhook.clone(), lock(&shop.deliverer));
    deliverer.take().inspect(|task| task.abort());
    *deliverer = webhook.map(|webhook| tokio::spawn(deliver(shop.clone(), webhook)).abort_handle());
}

/// It ends only when the server stops.
async fn deliver(shop: Arc<ShopHandle>, webhook: Webhook) -> Reply<()> {
    let mut after = shop.read(|shop| Ok(Place(shop.remark(DELIVERED)?.flatten()))).await?;
    let (mut limit, mut pause) = (EVENTS_MAX, PAUSE_MIN);
    loop {
        let page = feed::page(&shop, after, limit, FEED_WAIT).await?;
        if page.events.is_empty() {
            after = page.cursor;
            continue;
        }
        if let Err(error) = post(&webhook, &page).await {
            METRICS.webhooks_failed.add(1);
            tracing::warn!(
                shop = &*shop.name,
                error = format!("{error:#}"),
                "a webhook failed, and will be sent again"
            );
            tokio::time::sleep(pause).await;
            // The page may be more than its receiver can take at once.
            (limit, pause) = (page.events.len().div_ceil(2), PAUSE_MAX.min(pause * 2));
            continue;
        }
        (after, limit, pause) = (page.cursor, EVENTS_MAX.min(limit + limit.div_ceil(4)), PAUSE_MIN);
        METRICS.webhooks_delivered.add(1);
        shop.write(move |shop| shop.set_remark(DELIVERED, &after.0)).await?;
    }
}

async fn post(webhook: &Webhook, page: &Page) -> Result<()> {
    let (id, time, body) = (format!("msg_{}", page.cursor), unix_now(), serde_json::to_string(page)?);
    let signature = hmac(&webhook.secret.0).chain_update(format!("{id}.{time}.{body}")).finalize().into_bytes();
    let client = CLIENTS[usize::from(webhook.url.scheme() == "https")].as_ref()?;
    let request = client
        .post(webhook.url.clone())
        .header("content-type", "application/json")
        .header("webhook-id", id)
        .header("webhook-timestamp", time)
        .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(signature)));
    // The URL may hold a secret of the receiver's.
    let status = request.body(body).send().await.map_err(reqwest::Error::without_url)?.status();
    ensure!(status.is_success(), "its receiver answered {status}");
    Ok(())
}
