//! Merchants, who hold connections that are mostly idle, beside the payments of a timed phase.

use crate::bank::Bank;
use crate::coins::encode;
use crate::subscription::{self, Socket};
use crate::tally::{Count, Tally};
use crate::transport::{Gateway, Link};
use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use parking_lot::Mutex;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;
use tallow_cashu::{Point, StatusRequest};
use tallow_wallet::{Outcome, States};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

/// A merchant without a subscription asks about a coin after a pause in this range of seconds.
const PAUSE_S: Range<u64> = 20..40;
/// Connections that one thread opens at once, so that the merchants' arrival is not itself a storm.
const OPENING_MAX: usize = 32;
const REOPEN_AFTER: Duration = Duration::from_secs(1);
const NAP: Duration = Duration::from_millis(20);

/// What the merchants' threads share with the timed phase.
pub struct Merchants {
    pub bank: Arc<Bank>,
    pub timeout: Duration,
    /// The merchants with lower numbers hold a WebSocket subscription, and the others an HTTP connection.
    pub subscribers: usize,
    /// How many have made their first attempt.
    pub arrived: AtomicUsize,
    pub is_over: AtomicBool,
    pub tally: Mutex<Tally>,
}

enum Held {
    Link(Link),
    Subscription(Box<Socket>),
}

impl Merchants {
    /// Plays these merchants on the calling thread, until the phase is over.
    pub fn play(self: &Arc<Self>, numbers: impl Iterator<Item = usize>) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        tokio::task::LocalSet::new().block_on(&runtime, async {
            let opening = Rc::new(Semaphore::new(OPENING_MAX));
            numbers.for_each(|number| _ = spawn_local(Arc::clone(self).stay(number, Rc::clone(&opening))));
            while !self.is_over.load(Relaxed) {
                sleep(NAP).await;
            }
        });
        Ok(())
    }

    async fn stay(self: Arc<Self>, number: usize, opening: Rc<Semaphore>) {
        let (Bank { gateways, secrets, .. }, mut random) = (&*self.bank, fastrand::Rng::with_seed(number as u64));
        // Payments take their secrets from zero upwards, so nobody ever spends this coin.
        let y = encode(&secrets.serials([u64::MAX - number as u64].into_iter())[0]);
        for attempt in 0.. {
            let gateway = &gateways[(number + attempt) % gateways.len()];
            let turn = opening.acquire().await;
            let opened = timeout(self.timeout, Box::pin(self.open(gateway, number, y))).await;
            drop(turn);
            let opened = opened.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if attempt == 0 {
                self.tally.lock().add(Count::Merchants, opened.is_ok().into());
                self.arrived.fetch_add(1, Relaxed);
            }
            let error = match opened {
                Ok(held) => {
                    let Err(error) = self.hold(held, gateway, y, &mut random).await;
                    self.tally.lock().add(Count::MerchantsCut, 1);
                    error
                }
                Err(error) => error,
            };
            self.tally.lock().failure(format!("merchant: {error}"));
            sleep(REOPEN_AFTER.mul_f64(1.0 + random.f64())).await;
        }
    }

    async fn open(&self, gateway: &Gateway, number: usize, y: Point) -> Result<Held> {
        let socket = gateway.dial(gateway.stranger(!(number as u64))).await?;
        if number < self.subscribers {
            let mut socket = subscription::open(gateway.upgradable(socket).await?).await?;
            subscription::subscribe(&mut socket, "merchant", &[y]).await?;
            return Ok(Held::Subscription(socket.into()));
        }
        let mut link = Link::new(gateway, socket).await?;
        self.poll(&mut link, gateway, y).await?;
        Ok(Held::Link(link))
    }

    /// Returns only when the connection is lost.
    async fn hold(
        &self,
        held: Held,
        gateway: &Gateway,
        y: Point,
        random: &mut fastrand::Rng,
    ) -> Result<std::convert::Infallible> {
        match held {
            Held::Link(mut link) => {
                while timeout(Duration::from_secs(random.u64(PAUSE_S)), link.closed()).await.is_err() {
                    timeout(self.timeout, self.poll(&mut link, gateway, y)).await??;
                }
            }
            // Reading also answers the gateway's pings.
            Held::Subscription(mut socket) => {
                while let Some(message) = socket.next().await.transpose()? {
                    if message.to_text().is_ok_and(|text| text.contains("\"SPENT\"")) {
                        self.tally.lock().broken("a coin that nobody spent was notified as spent");
                    }
                }
            }
        }
        bail!("the gateway closed the connection")
    }

    /// A 503 leaves the connection whole, so it is no error here.
    async fn poll(&self, link: &mut Link, gateway: &Gateway, y: Point) -> Result<()> {
        let mut body = serde_json::to_vec(&StatusRequest { ys: vec![y], keyset: None, receipts: false })?;
        let head = link.post(gateway, "/v1/checkstate", &mut body).await?;
        match Outcome::<States>::from_http(head.status, &body) {
            Outcome::Cleared(states) => {
                if !matches!(states.about(&[y]).as_deref(), Some([None])) {
                    self.tally.lock().broken("a coin that nobody spent did not read as unspent");
                }
            }
            Outcome::Refused(refused) => self.tally.lock().broken(format!("a status poll was refused: {refused}")),
            Outcome::Unknown(reason) => self.tally.lock().failure(format!("merchant: {reason}")),
        }
        ensure!(!head.closing, "the gateway closed the connection");
        Ok(())
    }
}
