//! A wallet on an app's own storage and network, as in a browser.
//!
//! The wallet works on rows in memory. Before it sends anything or returns, it has the host store the changed rows in one
//! transaction. Each such write also replaces the row [`REVISION`] with a new value, and fails unless that row was as the
//! wallet left it. So the wallet sees when another tab has written, and never adds rows to storage that has been cleared.

use crate::revision::Checksums;
use crate::{Backend, Options, Result, WalletError, row_text};
use std::cell::{OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;
use tallow_cashu::Point;
use tallow_wallet::failover::retry_after;
use tallow_wallet::{ClientError, Error, Link, MAIN, Outcome, Save, Settings, Shop, Steering, StorageKey, Wallet};
use tallow_wallet::{is_foreign, public_url, random, seeded};
use web_time::Instant;

/// The key of the row that changes with every write.
pub const REVISION: &str = "revision";

/// What an app supplies: a map from text to text that holds one wallet, HTTP, and a timer.
///
/// If several tabs or processes share the map, the host must let only one of them be in a call of the wallet at a time.
#[expect(async_fn_in_trait, reason = "a browser's futures cannot be sent between threads")]
pub trait Host {
    /// The value of the row [`REVISION`].
    async fn revision(&self) -> Result<Option<String>>;

    /// Every row, as of one moment.
    async fn rows(&self) -> Result<Vec<(String, String)>>;

    /// Makes all the changes or none, and returns once they would survive a power cut. `None` deletes a row.
    /// Returns `false`, and changes nothing, unless the row [`REVISION`] is as `expected`.
    async fn write(&self, expected: Option<&str>, changes: &[(String, Option<String>)]) -> Result<bool>;

    /// Makes one request, a POST of JSON if there is a body, and gives up after `limit`. It must use no cache, and follow no
    /// redirect. The error is for people.
    async fn fetch(&self, url: &str, body: Option<&[u8]>, limit: Duration) -> std::result::Result<Reply, String>;

    /// Returns after so long.
    async fn sleep(&self, time: Duration);
}

/// An HTTP reply.
#[derive(Debug)]
pub struct Reply {
    /// Its status code.
    pub status: u16,
    /// Its bytes.
    pub body: Vec<u8>,
    /// Its `Retry-After` header.
    pub retry_after: Option<String>,
}

/// The [`Backend`] of a [`Host`].
pub struct Hosted<H>(Rc<Shared<H>>);

struct Shared<H> {
    host: H,
    /// As the wallet last read or wrote it.
    revision: RefCell<Option<String>>,
    /// Those of the rows of that revision.
    checksums: RefCell<Checksums>,
}

impl<H: Host> Hosted<H> {
    /// Nothing is read until a wallet is opened on it.
    pub fn new(host: H) -> Self {
        Self(Rc::new(Shared { host, revision: RefCell::default(), checksums: RefCell::default() }))
    }
}

impl<H: Host> Shared<H> {
    async fn save(&self, wallet: &mut Wallet, storage_key: Option<&StorageKey>) -> Result<()> {
        let as_text = |row| row_text::encode(row, storage_key);
        let mut changes = Vec::from_iter(wallet.take_unsaved().into_iter().map(as_text));
        if changes.is_empty() {
            return Ok(());
        }
        changes.iter().for_each(|(name, value)| self.checksums.borrow_mut().note(name, value.as_deref()));
        let next = Some(self.checksums.borrow().new_revision());
        changes.push((REVISION.into(), next.clone()));
        let expected = self.revision.replace(next);
        match self.host.write(expected.as_deref(), &changes).await? {
            true => Ok(()),
            false if self.host.revision().await?.is_none() => Err(WalletError::lost()),
            false => Err(WalletError::StorageFailed("the wallet's storage was replaced during this call".into())),
        }
    }
}

impl<H: Host> Backend for Hosted<H> {
    type Link = HostLink<H>;

    fn link(&self, options: &Options) -> Result<Self::Link> {
        let wrong = |error: ClientError| Err(WalletError::InvalidArgument(error.to_string()));
        if options.urls.is_empty() {
            return wrong(ClientError::NoGateway);
        }
        match options.urls.iter().find(|url| !is_url(url) || url.contains(['?', '#'])) {
            Some(url) if url.contains('@') => wrong(ClientError::PrivateUrl),
            Some(url) => wrong(ClientError::Url(url.clone())),
            None => Ok(HostLink {
                shared: self.0.clone(),
                storage_key: options.storage_key.clone(),
                urls: options.urls.iter().map(|url| url.trim_end_matches('/').into()).collect(),
                steering: Steering::new(options.urls.len(), seeded()).into(),
                created_at: Instant::now(),
                bank: OnceCell::new(),
            }),
        }
    }

    async fn is_current(&mut self, _: &mut Wallet) -> Result<bool> {
        let stored = self.0.host.revision().await?;
        Ok(stored == *self.0.revision.borrow())
    }

    async fn load(&mut self, options: &Options) -> Result<Option<Wallet>> {
        let (revision, rows): (Vec<_>, Vec<_>) = self.0.host.rows().await?.into_iter().partition(|it| it.0 == REVISION);
        self.0.revision.replace(revision.first().map(|(_, value)| value.clone()));
        let mut checksums = self.0.checksums.borrow_mut();
        *checksums = Checksums::default();
        rows.iter().for_each(|(name, value)| checksums.note(name, Some(value)));
        let as_bytes = |row| row_text::decode(row, options.storage_key.as_ref());
        match (&revision[..], rows.is_empty()) {
            ([], true) => Ok(None),
            ([(_, revision)], false) if checksums.fit(revision) => {
                let rows = rows.into_iter().map(as_bytes).collect::<Result<_>>()?;
                Ok(Some(Wallet::in_memory(rows, random())?))
            }
            _ => Err(row_text::damaged()),
        }
    }

    async fn create(
        &mut self,
        options: &Options,
        settings: Settings,
        begin: impl FnOnce(&mut Shop) -> std::result::Result<(), Error>,
    ) -> Result<Wallet> {
        let mut wallet = Wallet::in_memory(Vec::new(), random())?;
        wallet.turn(|turn| begin(&mut turn.add_shop(MAIN, settings)?))?;
        self.0.save(&mut wallet, options.storage_key.as_ref()).await.map(|()| wallet)
    }
}

/// Browsers take no user or password in a URL.
fn is_url(url: &str) -> bool {
    let rest = url.strip_prefix("https://").or(url.strip_prefix("http://"));
    rest.is_some_and(|rest| !rest.is_empty() && !rest.starts_with(['/', ':', '?', '#']))
        && !url.contains(|letter: char| letter.is_whitespace() || letter.is_control())
        && public_url(url) == url
}

/// Tries one gateway at a time, so a silent one costs an attempt's whole limit.
pub struct HostLink<H> {
    shared: Rc<Shared<H>>,
    storage_key: Option<StorageKey>,
    urls: Vec<String>,
    steering: RefCell<Steering>,
    /// The steering's times count from this.
    created_at: Instant,
    bank: OnceCell<Point>,
}

impl<H> HostLink<H> {
    fn steer<T>(&self, act: impl FnOnce(&mut Steering, Duration) -> T) -> T {
        act(&mut self.steering.borrow_mut(), self.created_at.elapsed())
    }
}

impl<H: Host> Save for HostLink<H> {
    async fn save(&self, wallet: &mut Wallet) -> std::result::Result<(), Error> {
        self.shared
            .save(wallet, self.storage_key.as_ref())
            .await
            .map_err(|error| Error::Disk(std::io::Error::other(error)))
    }
}

impl<H: Host> Link for HostLink<H> {
    type Payee = String;

    fn gateways(&self) -> &[String] {
        &self.urls
    }

    fn pin(&self, bank: Point) {
        assert_eq!(*self.bank.get_or_init(|| bank), bank, "a link leads to one bank");
    }

    async fn ask_bank<T>(
        &self,
        path: &str,
        body: Option<&[u8]>,
        limit: Duration,
        read: impl Fn(u16, &[u8]) -> Outcome<T>,
    ) -> Outcome<T> {
        let (gateway, sent, bank) = (self.steer(Steering::begin), Instant::now(), self.bank.get());
        let url = &self.urls[gateway];
        let reply = self.shared.host.fetch(&format!("{url}{path}{}", bank.map_or("", |_| "?bank")), body, limit).await;
        let outcome = match &reply {
            Ok(it) if bank.is_some_and(|bank| is_foreign(bank, it.status, &it.body)) => {
                Outcome::Unknown(format!("{url} is another bank, or runs a release before 0.6.0"))
            }
            Ok(it) => read(it.status, &it.body),
            Err(doubt) => Outcome::Unknown(format!("{url}: {doubt}")),
        };
        let asked = reply.ok().and_then(|it| Some(retry_after(it.retry_after?.as_bytes(), &it.body)));
        self.steer(|steering, now| match outcome {
            Outcome::Unknown(_) => steering.note_failure(gateway, asked.unwrap_or_default(), now),
            _ => steering.note_answer([gateway; 2], sent.elapsed(), &[], now),
        });
        outcome
    }

    fn try_next_gateway(&self) {
        let gateway = self.steer(Steering::current);
        self.steer(|steering, now| steering.leave(gateway, now));
    }

    fn pause(&self, failures: u32) -> Duration {
        self.steer(|steering, now| steering.pause(failures, now))
    }

    fn payee(&self, url: &str) -> std::result::Result<String, ClientError> {
        if is_url(url) { Ok(url.into()) } else { Err(ClientError::Url(public_url(url))) }
    }

    async fn post_to(&self, url: &String, body: &[u8], limit: Duration) -> std::result::Result<(u16, Vec<u8>), String> {
        self.shared.host.fetch(url, Some(body), limit).await.map(|reply| (reply.status, reply.body))
    }

    async fn sleep(&self, time: Duration) {
        self.shared.host.sleep(time).await;
    }
}
