//! Wallets that write down what they send and get back.
//!
//! They judge nothing. They are honest, careless and hostile by turns, and the checker works out from their requests
//! alone which answers were due.

mod batches;
mod client;
mod deal;
mod http;
mod keysets;
mod mischief;
mod probes;
mod subscriber;
mod sweep;
mod treasury;
mod wallet;

use crate::crypto::{Blinding, Hex, Point, random_key};
use crate::record::{Event, Header, Loss, Phase, Service, Time, VERSION, Writer};
use crate::seed;
use anyhow::{Context, Result, ensure};
use client::Client;
pub use deal::Coin;
use deal::Deal;
pub use http::Http;
use keysets::Keysets;
use secp256k1::Keypair;
use serde::Deserialize;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use treasury::Feed;
use wallet::Wallet;

/// Longer than the bank ever holds a request.
const FULL_PATIENCE: Duration = Duration::from_secs(60);

/// The bank to be recorded.
pub struct Target {
    pub gateways: Vec<String>,
    /// A PEM file with the certificate that signed the gateways'.
    pub authority: Option<PathBuf>,
    pub treasury_key: PathBuf,
    pub retry_window: Duration,
    /// The number of the last payout from before the record.
    pub payouts_before: u64,
    /// Whether the bank may be of an earlier release, from which less can be asked.
    pub may_be_old: bool,
}

/// How hard the wallets work.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Load {
    /// Requests a second, in all. Each wallet waits for its answer, so a slow bank gets fewer
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// How many wallets, each a thread
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub wallets: u32,
}

/// What all of a recorder's threads have in common.
struct Shared {
    http: Http,
    gateways: Vec<String>,
    record: Writer,
    bank: Point,
    treasury: Keypair,
    blinding: Blinding,
    keysets: Keysets,
    feed: Feed,
    has_deposit_feed: bool,
    can_cancel: bool,
    takes_batches: bool,
    /// Every deal so far, oldest first.
    book: RwLock<Vec<Arc<Deal>>>,
    /// The coins that are being offered again and again.
    at_risk: RwLock<Vec<Coin>>,
    stopping: AtomicBool,
}

impl Shared {
    /// Every deal must pass through here, so that the sweep can settle it.
    fn enter(&self, deal: Deal) -> Arc<Deal> {
        let deal = Arc::new(deal);
        self.book.write().expect("no wallet panics").push(deal.clone());
        deal
    }

    /// One of the last `count` deals.
    fn recall(&self, count: usize) -> Option<Arc<Deal>> {
        let book = self.book.read().expect("no wallet panics");
        fastrand::choice(&book[book.len().saturating_sub(count)..]).cloned()
    }
}

/// A recording in progress.
pub struct Recorder {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Recorder {
    /// Starts the wallets. The bank must be answering.
    pub fn start(target: &Target, load: Load, path: &Path) -> Result<Self> {
        let mut recorder = Self { shared: Arc::new(Shared::open(target, path)?), threads: Vec::new() };
        let shared = recorder.shared.clone();
        let client = || Client::new(shared.clone());
        // A client keeps away from a gateway that has failed it, so these attempts reach each in turn.
        let (mut first, attempts) = (client(), 0..target.gateways.len());
        seed::isolate(|| attempts.clone().find_map(|_| shared.keysets.refresh(&mut first, &shared.blinding)))
            .context("the bank does not list its keysets")?;
        let is_new = seed::isolate(|| attempts.clone().find_map(|_| shared.feed.follow(&mut first)))
            == Some(target.payouts_before);
        ensure!(is_new, "the payout feed is not empty, or not open to this treasury key; record a new bank");

        let pause = Duration::from_secs(load.wallets.into()) / load.rate;
        for number in 0..load.wallets {
            let mut client = client();
            // Wallets that roam all end up waiting at a gateway that is cut off, so half stay put to keep the load up.
            client.pinned = (number % 2 == 0).then(|| number as usize / 2 % target.gateways.len());
            // A few see what a request gets after a long hold.
            if number % 8 == 7 {
                client.patience = FULL_PATIENCE;
            }
            let mut wallet = Wallet::new(client);
            recorder.repeat(pause, move || wallet.act());
        }
        // These stay with one gateway even when it is cut off, which is where a stale answer would come from.
        for gateway in (0..target.gateways.len()).flat_map(|gateway| [gateway; 2]) {
            let mut wallet = Wallet::new(client());
            (wallet.client.pinned, wallet.client.patience) = (Some(gateway), Duration::from_millis(300));
            recorder.repeat(pause, move || wallet.count_calls(Wallet::revisit));
        }
        // One for each gateway, so that a silent gateway cannot hide a new keyset from the wallets.
        for gateway in 0..target.gateways.len() {
            let (mut watcher, shared) = (client(), shared.clone());
            watcher.pinned = Some(gateway);
            recorder.repeat(Duration::from_millis(200), move || {
                shared.keysets.refresh(&mut watcher, &shared.blinding);
                1
            });
        }
        let mut core_system = client();
        recorder.repeat(Duration::from_millis(100), move || {
            shared.feed.follow(&mut core_system);
            1
        });
        // The first phase is the yardstick for the others, so it leaves out the opening of connections.
        thread::sleep(Duration::from_secs(1));
        recorder.phase("no fault", Service::Steady);
        Ok(recorder)
    }

    /// Runs `act` until the end, with about `pause` for each of the calls that it says it made.
    fn repeat(&mut self, pause: Duration, mut act: impl FnMut() -> u32 + Send + 'static) {
        let shared = self.shared.clone();
        self.threads.push(thread::spawn(seed::inherit(move || {
            while !shared.stopping.load(Ordering::Relaxed) {
                let began = Instant::now();
                let due = pause.mul_f64(2.0 * fastrand::f64()) * seed::isolate(&mut act).max(1);
                thread::sleep(due.saturating_sub(began.elapsed()));
            }
        })));
    }

    pub fn now(&self) -> Time {
        self.shared.record.now()
    }

    /// Whether release 0.1.0, which alone has no deposit feed, ran the bank when the record began.
    pub fn began_on_first_release(&self) -> bool {
        !self.shared.has_deposit_feed
    }

    /// The number of the last payout that the core system has read.
    pub fn last_payout(&self) -> u64 {
        self.shared.feed.last_read()
    }

    /// Notes that an operator is about to accept a loss that has not happened.
    pub fn note_doubt(&self) {
        self.shared.record.write(&Event::Doubt(self.now()));
    }

    /// Has the core system read the doubtful payouts, as it must once a recovery has pooled claims that the feed never had.
    pub fn read_doubtful_payouts(&self) -> Result<()> {
        let mut client = Client::new(self.shared.clone());
        client.patience = FULL_PATIENCE;
        let is_read = (0..20).any(|_| self.shared.feed.read_doubtful(&mut client).is_some());
        anyhow::ensure!(is_read, "the doubtful payouts cannot be read");
        Ok(())
    }

    /// Notes that a new part of the run begins now.
    pub fn phase(&self, name: &str, expect: Service) {
        self.shared.record.write(&Event::Phase(Phase { at: self.shared.record.now(), name: name.into(), expect }));
    }

    /// Stops the wallets, and spends up to `patience` on the closing sweep. Call it once the faults have ended.
    pub fn finish(mut self, patience: Duration) -> Result<()> {
        self.stop();
        sweep::run(&self.shared, Instant::now() + patience);
        self.shared.record.finish()
    }

    /// Ends the record with a census of what the bank still knows, and returns the number of its last payout.
    pub fn finish_with_loss(&mut self, loss: Loss, patience: Duration) -> Result<u64> {
        self.stop();
        self.shared.record.write(&Event::Loss(loss));
        seed::isolate(|| sweep::census(&self.shared, Instant::now() + patience));
        self.shared.record.finish()?;
        Ok(self.last_payout())
    }

    /// Stops the wallets, each once its request has ended.
    pub fn stop(&mut self) {
        if !self.shared.stopping.swap(true, Ordering::Relaxed) {
            self.shared.record.write(&Event::Settling(self.now()));
        }
        self.threads.drain(..).for_each(|thread| thread.join().expect("no wallet panics"));
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Shared {
    fn open(target: &Target, path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Info {
            pubkey: Point,
        }
        #[derive(Deserialize)]
        struct KeyFile {
            key: Hex<32>,
        }
        let read_key = || -> Result<_> {
            let file: KeyFile = serde_json::from_slice(&std::fs::read(&target.treasury_key)?)?;
            Ok(Keypair::from_secret_bytes(file.key.0)?)
        };
        let treasury = read_key().with_context(|| format!("cannot read {}", target.treasury_key.display()))?;
        let http = Http::new(target.authority.as_deref())?;
        let gateways: Vec<_> = target.gateways.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        let mut urls = gateways.iter().map(|url| format!("{url}/v1/info"));
        let get = |url: String| {
            http.call(&url, "", FULL_PATIENCE).with_context(|| format!("cannot get {url}")).map(|(_, info)| (url, info))
        };
        let first = get(urls.next().context("there is no gateway")?);
        let (url, info) = urls.fold(first, |got, url| got.or_else(|_| get(url)))?;
        let bank = serde_json::from_str::<Info>(&info).with_context(|| format!("{url} gives no `pubkey`"))?.pubkey;

        let has = |path| -> Result<bool> {
            Ok(!target.may_be_old || http.call(&url.replace("/v1/info", path), "{}", FULL_PATIENCE)?.0 != 404)
        };
        let (has_deposit_feed, can_cancel) = (has("/v1/treasury/deposits")?, has(deal::CANCEL)?);
        let takes_batches = has(batches::PATH)?;

        let factor = Hex(random_key().to_secret_bytes());
        let header = Header {
            version: VERSION,
            bank,
            treasury: Point::of(treasury.public_key()),
            blinding: factor,
            retry_window_seconds: target.retry_window.as_secs(),
            has_deposit_feed,
            payouts_before: target.payouts_before,
        };
        Ok(Self {
            http,
            gateways,
            record: Writer::create(path, &header)?,
            bank,
            treasury,
            blinding: Blinding::new(factor).expect("it is a key"),
            keysets: Keysets::default(),
            has_deposit_feed,
            can_cancel,
            takes_batches,
            feed: Feed::after(target.payouts_before),
            book: RwLock::default(),
            at_risk: RwLock::default(),
            stopping: AtomicBool::new(false),
        })
    }
}
