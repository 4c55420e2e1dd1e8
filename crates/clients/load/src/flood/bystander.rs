//! Honest requests beside a flood. Each gets one attempt, and every answer is checked.

use super::coins::{Issuer, body, serials};
use crate::latency::Latency;
use crate::subscription::{self, expect};
use crate::transport::Link;
use anyhow::{Result, ensure};
use serde::{Serialize, Serializer};
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{SwapRequest, SwapResponse};
use tokio::time::{Instant, sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);
/// The reply to a swap of this many coins is 40 KB, which the bank counts as large.
const LARGE_SWAP_COINS: usize = 128;
/// The flood has this long to take hold before the bystander comes.
const LEAD: Duration = Duration::from_secs(2);

/// How long each request of one kind took, or why it failed.
#[derive(Default)]
pub struct Timings {
    latency: Latency,
    failures: BTreeMap<String, u64>,
}

impl Timings {
    pub fn record(&mut self, result: Result<Duration>) {
        match result {
            Ok(wait) => self.latency.record(wait),
            Err(error) => *self.failures.entry(error.to_string()).or_default() += 1,
        }
    }
}

impl Serialize for Timings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { latency, failures } = self;
        json!({ "count": latency.count(), "p99_ms": latency.quantile_ms(0.99), "failures": failures })
            .serialize(serializer)
    }
}

/// Makes large swaps on new connections, and times how soon a subscriber hears of spends at another gateway.
pub async fn watch(issuer: Arc<Issuer>, duration: Duration) -> Result<[Timings; 2]> {
    let end = Instant::now() + duration;
    sleep(LEAD).await;
    let large_swaps = async {
        let mut timings = Timings::default();
        while Instant::now() < end {
            timings.record(pay(&issuer, LARGE_SWAP_COINS, async { Ok(issuer.http1.connect().await?.remove(0)) }).await);
            sleep(2 * PAUSE).await;
        }
        timings
    };
    // Signing and checking a large swap would hold up the subscriber's thread.
    let subscriber = issuer.clone();
    let notices = tokio::task::spawn_blocking(move || tallow_runtime::block_on(subscribe(subscriber, end)));
    Ok([large_swaps.await, notices.await??])
}

/// Makes one swap, and returns how long it took to get the link and the answer.
pub async fn pay(issuer: &Issuer, coins: usize, link: impl Future<Output = Result<Link>>) -> Result<Duration> {
    let swap = issuer.honest_swap(coins);
    let (mut bytes, began) = (body(&swap.request()).to_vec(), Instant::now());
    let posted = async { anyhow::Ok(link.await?.post(&issuer.http1, "/v1/swap", &mut bytes).await?) };
    let status = timeout(PATIENCE, posted).await??.status;
    let wait = began.elapsed();
    ensure!(status == 200, "status {status}");
    swap.finish(&issuer.keyset, &serde_json::from_slice::<SwapResponse>(&bytes)?.signatures)?;
    Ok(wait)
}

async fn subscribe(issuer: Arc<Issuer>, end: Instant) -> Timings {
    let mut timings = Timings::default();
    if let Err(error) = hear_spends(&issuer, end, &mut timings).await {
        timings.record(Err(error));
    }
    timings
}

/// Subscribes to some coins, spends them one by one, and times each notice from when the spender had its answer.
async fn hear_spends(issuer: &Issuer, end: Instant, timings: &mut Timings) -> Result<()> {
    let coins = (end - Instant::now()).div_duration_f64(PAUSE) as usize;
    let SwapRequest { inputs, outputs, .. } = issuer.swap(coins.clamp(1, ARRAY_ITEMS_MAX))?;
    let ys = serials(inputs.iter().map(|coin| &coin.secret));
    let mut socket = timeout(PATIENCE, async { subscription::open(issuer.http1.open(None).await?).await }).await??;
    subscription::subscribe(&mut socket, "bystander", &ys).await?;
    for ((input, output), y) in inputs.into_iter().zip(outputs).zip(ys).take_while(|_| Instant::now() < end) {
        issuer.commit(SwapRequest { inputs: vec![input], outputs: vec![output], sale: None })?;
        let answered = Instant::now();
        let notice = expect(&mut socket, "/params/payload/state", "SPENT").await?;
        ensure!(notice["params"]["payload"]["Y"] == y.to_string(), "the notice is of another coin");
        timings.record(Ok(answered.elapsed()));
        sleep(PAUSE).await;
    }
    Ok(())
}
