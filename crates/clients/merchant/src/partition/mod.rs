//! A partition: one wallet of several shops, and the thread that drives it.
//!
//! Whatever arrives while a turn commits goes into the next, so a busy server syncs once for many sales.

mod courier;
mod opening;

use crate::bank::Bank;
use crate::chores::Chores;
use crate::metrics::METRICS;
use crate::profile::Profile;
use crate::restores;
use crate::watchers::{Watcher, Watchers};
use anyhow::{Context, Result};
use courier::Courier;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tallow_disk::OsDisk;
use tallow_wallet::cli::{Stamp, remark};
use tallow_wallet::{Answer, Error, Logging, Outcome, Settings, Snapshot, StorageKey, Ticket, Turn, Wallet, random};
use tokio::sync::oneshot;

/// A turn takes no more messages once it has worked for this long, since all of them wait for its commit.
const TURN_TIME: Duration = Duration::from_millis(5);
/// With so many orders under way, turns begin at least so far apart. More sales then share each sync and each request.
const BUSY_ORDERS: usize = 6;
const BUSY_PACE: Duration = Duration::from_millis(2);

/// Runs in a turn. Its watcher first looks once that turn is on disk.
pub type Work = Box<dyn FnOnce(&mut Turn) -> Result<Watcher, Error> + Send>;
/// Runs between two turns.
type Errand = Box<dyn FnOnce(&mut Store) -> Result<(), Error> + Send>;

pub enum Message {
    Work(Work),
    Watch(Watcher),
    Answers(Vec<(Ticket, Outcome<Answer>)>),
    Retry(Vec<Ticket>),
    Errand(Errand),
    /// Until this comes, the partition sends nothing to the bank.
    GoOnline,
    /// The sender is dropped once the wallet is closed.
    Stop(oneshot::Sender<()>),
}

/// A wallet and its folder.
pub struct Store {
    pub wallet: Wallet,
    disk: OsDisk,
    path: PathBuf,
}

impl Store {
    pub fn create(
        path: &Path,
        key: Option<&StorageKey>,
        name: &str,
        add: impl FnOnce(&mut Turn) -> Result<(), Error>,
    ) -> Result<Self> {
        let disk = OsDisk::new(path)?;
        let stamp = Stamp::next(None, &disk, path)?;
        let wallet = Wallet::create_with(&disk, key, random(), |turn| {
            add(turn).and_then(|()| stamp.save(&mut turn.shop(name)?))
        })?;
        Ok(Self { wallet, disk, path: path.into() })
    }

    /// Returns `None` for a folder whose creation was cut short.
    pub fn open(path: &Path, key: Option<&StorageKey>) -> Result<Option<Self>> {
        let disk = OsDisk::new(path)?;
        if !Wallet::exists(&disk)? {
            return Ok(None);
        }
        let own = opening::begin(&disk, path)?;
        let mut store = Self { wallet: Wallet::open_with(&disk, key, random())?, disk, path: path.into() };
        store.stamp(|last| last.is_some_and(|it| own.contains(it)))?;
        opening::end(&store.disk)?;
        Ok(Some(store))
    }

    /// Leaves the whole wallet in its database, and deletes any log.
    pub fn close(self) -> Result<(), Error> {
        self.wallet.close(&self.disk)
    }

    /// Replaces the folder's stamp. If the last does not fit, the folder is a copy, and its shops are told so.
    /// They are held too, unless `was_own` vouches for that stamp.
    fn stamp(&mut self, was_own: impl Fn(Option<&Stamp>) -> bool) -> Result<(), Error> {
        let stamp = self.wallet.turn(|turn| {
            let (names, mut last) = (turn.shop_names()?, None);
            for name in &names {
                last = last.or(Stamp::of(&mut turn.shop(name)?)?);
            }
            let is_copy = !last.as_ref().is_some_and(|last| last.fits(&self.path));
            if is_copy {
                remark(&format!(
                    "{} may be an old copy, so its coins will be checked against the bank.",
                    self.path.display()
                ));
            }
            let stamp = Stamp::next(last.as_ref(), &self.disk, &self.path)?;
            let mut is_held = false;
            for name in &names {
                let shop = &mut turn.shop(name)?;
                // The hold places the webhook, which must get the `restored` event.
                (is_copy && !was_own(last.as_ref())).then(|| restores::hold(shop)).transpose()?;
                is_copy.then(|| restores::note(shop).and_then(|()| shop.suspect_copy())).transpose()?;
                is_held |= restores::is_held(shop)?;
                stamp.save(shop)?;
            }
            if is_held {
                remark(&format!(
                    "The refunds and withdrawals of {} wait for `tallow merchant resume`. First replace any key that \
                     you have replaced since that copy was made.",
                    self.path.display()
                ));
            }
            Ok(stamp)
        })?;
        Ok(stamp.supersede(&self.disk)?)
    }

    /// Has every copy so far noticed, even one that is put back over this very folder.
    pub fn outdate_copies(&mut self) -> Result<(), Error> {
        self.stamp(|_| true)
    }

    pub fn snapshot(&mut self) -> Result<Snapshot, Error> {
        let snapshot = self.wallet.snapshot()?;
        // It has the present stamp, and must not fit that if it is put back.
        self.outdate_copies().map(|()| snapshot)
    }

    pub fn shops(&mut self) -> Result<Vec<(String, Settings, Profile)>, Error> {
        let names = self.wallet.turn(|turn| turn.shop_names())?;
        let read =
            |name: String| self.wallet.peek(&name, |it| Ok((name.clone(), it.settings().clone(), Profile::of(it)?)));
        names.into_iter().map(read).collect()
    }
}

/// The way to a partition's thread.
#[derive(Clone)]
pub struct Partition {
    /// The name of its folder.
    pub number: u32,
    pub bank: Arc<Bank>,
    inbox: Sender<Message>,
    working: Arc<AtomicUsize>,
}

impl Partition {
    pub fn start(number: u32, store: Store, bank: Arc<Bank>) -> Result<Self> {
        let (inbox, messages) = channel();
        let (path, courier) = (store.path.clone(), Courier::new(bank.clone(), inbox.clone()));
        let working = Arc::<AtomicUsize>::default();
        let driver = Driver { store, courier, watchers: Watchers::default(), chores: None, working: working.clone() };
        let run = move || {
            // What is in memory may be ahead of the disk, and only a restart reads that again.
            if let Err(error) = driver.run(&messages) {
                remark(&format!("error: {}: {error}", path.display()));
                std::process::exit(1);
            }
        };
        std::thread::Builder::new().name(format!("partition-{number}")).spawn(run).context("cannot start a thread")?;
        Ok(Self { number, bank, inbox, working })
    }

    /// Has its shops carry on with their orders. This may be called once.
    pub fn go_online(&self) -> Result<()> {
        self.bank.go_online().map(|()| self.send(Message::GoOnline))
    }

    /// How many orders its shops were working on after its last turn.
    pub fn working(&self) -> usize {
        self.working.load(Relaxed)
    }

    /// A partition that has stopped drops the message, and so its sender for the reply.
    pub fn send(&self, message: Message) {
        _ = self.inbox.send(message);
    }

    pub async fn errand<T: Send + 'static>(
        &self,
        errand: impl FnOnce(&mut Store) -> Result<T, Error> + Send + 'static,
    ) -> Result<T> {
        let (reply, result) = oneshot::channel();
        self.send(Message::Errand(Box::new(|store| errand(store).map(|value| _ = reply.send(value)))));
        result.await.context("the server is stopping")
    }

    pub async fn stop(&self) {
        let (closing, closed) = oneshot::channel();
        self.send(Message::Stop(closing));
        _ = closed.await;
    }
}

struct Driver {
    store: Store,
    courier: Courier,
    watchers: Watchers,
    /// `None` until the partition is online.
    chores: Option<Chores>,
    working: Arc<AtomicUsize>,
}

impl Driver {
    fn run(mut self, messages: &Receiver<Message>) -> Result<oneshot::Sender<()>, Error> {
        loop {
            let times = [self.watchers.next_deadline(), self.chores.as_ref().map(Chores::next), self.courier.next()];
            let wake_at = times.into_iter().flatten().min();
            let wait = wake_at.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
            let (first, began) = (messages.recv_timeout(wait).ok(), Instant::now());
            for message in self.turn(first.into_iter().chain(messages.try_iter()))? {
                match message {
                    Message::Watch(watcher) => self.watchers.offer(&mut self.store.wallet, watcher)?,
                    Message::GoOnline => self.go_online()?,
                    Message::Errand(errand) => errand(&mut self.store)?,
                    Message::Stop(closing) => return self.store.close().map(|()| closing),
                    _ => unreachable!("a turn takes the others"),
                }
            }
            self.pass_on()?;
            if self.working.load(Relaxed) >= BUSY_ORDERS {
                std::thread::sleep(BUSY_PACE.saturating_sub(began.elapsed()));
            }
        }
    }

    fn go_online(&mut self) -> Result<(), Error> {
        self.chores = Some(Chores::new(Instant::now()));
        self.store.wallet.keep_log(&self.store.disk, Logging::default())?;
        self.store.wallet.turn(|turn| turn.shop_names()?.iter().try_for_each(|name| turn.shop(name).map(drop)))
    }

    /// Returns what is to be done now that the turn is on disk.
    fn turn(&mut self, messages: impl Iterator<Item = Message>) -> Result<Vec<Message>, Error> {
        let (began, mut afterwards) = (Instant::now(), Vec::new());
        self.store.wallet.turn(|turn| {
            for message in messages {
                match message {
                    Message::Work(work) => afterwards.push(Message::Watch(work(turn)?)),
                    Message::Answers(answers) => self.courier.deliver(turn, answers)?,
                    Message::Retry(tickets) => tickets.into_iter().try_for_each(|ticket| turn.retry(ticket))?,
                    other => afterwards.push(other),
                }
                if began.elapsed() > TURN_TIME {
                    break;
                }
            }
            self.chores.iter_mut().try_for_each(|chores| chores.do_due(turn, began))
        })?;
        METRICS.turns.add(1);
        self.working.store(self.store.wallet.working(), Relaxed);
        self.pass_on().map(|()| afterwards)
    }

    /// Sends the wallet's requests to the bank, and its news to those who wait for them.
    fn pass_on(&mut self) -> Result<(), Error> {
        let wallet = &mut self.store.wallet;
        if self.chores.is_some() {
            self.courier.send(wallet.requests_for_batches());
        }
        let changes = wallet.changes();
        self.watchers.wake(wallet, changes)
    }
}
