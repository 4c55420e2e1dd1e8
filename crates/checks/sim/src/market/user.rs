//! A person with a wallet on a machine that keeps dying. The person's own list of errands
//! survives that, and so do the invoices and tokens that the person has sent and been sent.

use super::errand::Errand;
use super::plan::Backup;
use super::twin::Twin;
use crate::{Breach, Dice, Violation, World};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tallow_cashu::Hex;
use tallow_cashu::token::Coin;
use tallow_disk::SimDisk;
use tallow_wallet::orders::{Balance, Error, Logging, MAIN, Request, Settings, Shop, Ticket, Wallet};
use tallow_wallet::{Origin, Seed};

/// A wallet dies within this many writes of starting. A payment takes about 75, or half that with a log.
const WRITES_MAX: u64 = 600;
/// A checkpoint every few commits.
const LOGGING: Logging = Logging { generation_bytes: 10_000, run: |checkpoint| checkpoint() };

/// What a wallet showed when its user last looked.
#[derive(Default)]
pub struct View {
    pub coins: Vec<Coin>,
    pub balance: Balance,
    pub is_scanning: bool,
}

pub struct User {
    pub view: View,
    pub twin: Option<Twin>,
    /// `None` while it is dead.
    pub wallet: Option<Wallet>,
    pub life: u32,
    pub errands: Vec<Errand>,
    /// The requests of this life that are on their way, or waiting to be repeated.
    pub asking: BTreeSet<Ticket>,
    /// Whether the wallet keeps a log and sends batches, as a merchant's does.
    pub is_server: bool,
    /// The requests that wait for the next batches.
    pub outbox: Vec<Request>,
    /// Whether the person runs the wallet often enough for it to keep its coins from expiring.
    pub looks_after_coins: bool,
    /// Present if the wallet is to catch up with the bank: whether it is then to refresh its coins.
    pub catch_up_due: Option<bool>,
    /// The same of the catching up that is under way.
    pub last_catch_up: Option<bool>,
    /// The bank's time when the person last had the wallet catch up.
    pub caught_up_at: u64,
    /// The losses that are due, and wait for the person to finish what is under way.
    pub losses_due: VecDeque<Backup>,
    /// When each earlier wallet was lost, and what took its place.
    pub losses: Vec<(Duration, Backup)>,
    /// When the person last asked for a scan because of a late swap.
    pub rescanned_at: Duration,
    pub copy: Option<SimDisk>,
    /// Whether the person has written a great many invoices that nobody will pay.
    pub has_hoarded: bool,
    /// Whether 0.1.0 has used the same words.
    pub is_upgraded: bool,
    /// Whether a wallet of this person's has ever been past its first scan.
    pub has_been_ready: bool,
    pub settings: Settings,
    is_mortal: bool,
    has_missed_money: bool,
    disk: SimDisk,
}

impl User {
    pub fn new(world: &mut World) -> Self {
        let mut seed = [0; 64];
        world.random.fill(&mut seed);
        let charter = &world.genesis.charter;
        let (unit, receipt_key) = (charter.unit.clone(), charter.receipt_key);
        let mut user = Self {
            wallet: None,
            life: 0,
            errands: Vec::new(),
            asking: BTreeSet::new(),
            looks_after_coins: world.random.percent(85),
            is_server: world.random.percent(30),
            outbox: Vec::new(),
            view: View::default(),
            twin: None,
            catch_up_due: None,
            last_catch_up: None,
            caught_up_at: 0,
            losses_due: VecDeque::new(),
            losses: Vec::new(),
            rescanned_at: Duration::ZERO,
            copy: None,
            has_hoarded: false,
            has_been_ready: false,
            is_upgraded: world.random.percent(2),
            settings: Settings { mint: "bank".into(), unit, receipt_key, seed: Seed(Hex(seed)) },
            is_mortal: true,
            has_missed_money: false,
            disk: SimDisk::new(world.random.u64(..)),
        };
        if !user.is_upgraded {
            let wallet = Wallet::create(&*user.disk.mount(), world.random.bytes(), |turn| {
                turn.add_shop(MAIN, user.settings.clone()).map(drop)
            });
            user.start(wallet, world).expect("the disk is sound");
        }
        user
    }

    /// Makes a wallet from the words. A user who comes from 0.1.0 begins so, once the bank holds what that version did.
    pub fn restore(&mut self, gap: u64, world: &mut World) -> Result<(), Violation> {
        let wallet = self.restore_from_words(gap, world);
        self.start(wallet, world)
    }

    /// One turn of the wallet, which must be alive.
    pub fn shop<T>(&mut self, work: impl FnOnce(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        self.wallet.as_mut().expect("it is alive").with_shop(MAIN, work)
    }

    pub fn look(&mut self) -> Result<(), Error> {
        let view = |shop: &mut Shop| {
            Ok(View { coins: shop.coins(), balance: shop.balance(), is_scanning: shop.scan_gap().is_some() })
        };
        self.shop(view).map(|view| self.view = view)
    }

    /// The wallet, unless it has died since that life.
    pub fn wallet_in(&mut self, life: u32) -> Option<&mut Wallet> {
        self.wallet.as_mut().filter(|_| self.life == life)
    }

    pub fn has_forgotten(&self) -> bool {
        !self.losses.is_empty()
    }

    pub fn last_backup(&self) -> Option<Backup> {
        self.losses.last().map(|(_, backup)| *backup)
    }

    /// Called when the wallet says that it has too little. A person who has rolled it back then scans, once.
    pub fn misses_money(&mut self) -> bool {
        let is_idle = self.view.balance.tied_up == 0;
        is_idle && self.last_backup() == Some(Backup::Snapshot) && !std::mem::replace(&mut self.has_missed_money, true)
    }

    pub fn is_doomed(&self) -> bool {
        self.disk.has_failed()
    }

    pub fn stay_alive(&mut self) {
        self.is_mortal = false;
        if !self.is_doomed() {
            self.disk.fail_after(u64::MAX);
        }
    }

    /// Does what every command begins with: asks the bank for its keysets, and then perhaps refreshes old coins.
    pub fn catch_up(&mut self, refreshes: bool, world: &World) {
        self.caught_up_at = world.log().view().time;
        self.catch_up_due = Some(refreshes || self.catch_up_due == Some(true));
    }

    pub fn copy_folder(&mut self) {
        self.copy = self.wallet.as_ref().map(|_| self.disk.copy()).or(self.copy.take());
    }

    /// Drops a loss that needs a copy, if none was made.
    pub fn expect_loss(&mut self, backup: Backup) {
        if self.copy.is_some() || !backup.needs_copy() {
            self.losses_due.push_back(backup);
        }
    }

    /// Kills the process or cuts the power. Returns whether it was alive.
    pub fn die(&mut self, world: &mut World) -> bool {
        if self.wallet.is_none() {
            return false;
        }
        self.cut(world);
        self.wallet = None;
        self.forget_life();
        true
    }

    fn cut(&self, world: &mut World) {
        if world.random.bool() { self.disk.crash() } else { self.disk.kill() }
    }

    fn forget_life(&mut self) {
        self.life += 1;
        self.asking.clear();
        self.outbox.clear();
        self.errands.iter_mut().for_each(Errand::interrupt);
        // The command that was cut short is run again.
        self.catch_up_due = self.catch_up_due.or(self.last_catch_up);
    }

    /// The wallet may die once more while its database recovers.
    pub fn revive(&mut self, world: &mut World) -> Result<(), Violation> {
        if self.is_mortal && world.random.percent(10) {
            self.disk.fail_after(world.random.u64(..10));
            let wallet = Wallet::open(&*self.disk.mount(), world.random.bytes());
            self.cut(world);
            drop(wallet);
        }
        self.start(Wallet::open(&*self.disk.mount(), world.random.bytes()), world)
    }

    /// Starts another wallet from a backup, and destroys the old one or lets it go on. A scan stops after `gap` unused counters.
    pub fn replace_wallet(&mut self, backup: Backup, gap: u64, world: &mut World) -> Result<(), Violation> {
        if backup.leaves_twin() {
            self.disk.fail_after(u64::MAX);
            let mut wallet = self.wallet.take().expect("only a wallet that is alive is lost");
            let asked = std::mem::take(&mut self.asking);
            let resumed = wallet.turn(|turn| asked.into_iter().try_for_each(|ticket| turn.retry(ticket)));
            resumed.map_err(|error| Breach::Crashed.because(error.to_string()))?;
            self.twin = Some(Twin { wallet, losses: self.losses.len() as u32, orders: Vec::new() });
            self.forget_life();
        }
        self.die(world);
        self.losses.push((world.now(), backup));
        // A rolled-back wallet looks for what it has missed when it refreshes, as every real command does.
        self.looks_after_coins |= backup == Backup::Snapshot;
        let Some(copy) = self.copy.as_ref().filter(|_| backup.needs_copy()) else { return self.restore(gap, world) };
        self.disk = copy.copy();
        let opened = Wallet::open(&*self.disk.mount(), world.random.bytes()).and_then(|mut wallet| match backup {
            Backup::Copy => wallet.with_shop(MAIN, |shop| shop.suspect_copy()).map(|()| wallet),
            _ => Ok(wallet),
        });
        self.start(opened, world)
    }

    fn restore_from_words(&mut self, gap: u64, world: &mut World) -> Result<Wallet, Error> {
        self.disk = SimDisk::new(world.random.u64(..));
        let origin = if self.is_upgraded { Origin::Unknown } else { Origin::Current };
        Wallet::create(&*self.disk.mount(), world.random.bytes(), |turn| {
            turn.add_shop(MAIN, self.settings.clone())?.restore(origin, gap)
        })
    }

    fn start(&mut self, wallet: Result<Wallet, Error>, world: &mut World) -> Result<(), Violation> {
        let opened = wallet.and_then(|wallet| {
            let wallet = self.wallet.insert(wallet);
            self.is_server.then(|| wallet.keep_log(&*self.disk.mount(), LOGGING)).transpose()?;
            self.look()
        });
        opened.map_err(|error| Breach::Crashed.because(format!("a wallet does not open: {error}")))?;
        if self.is_mortal {
            self.disk.fail_after(world.random.u64(..WRITES_MAX) / if self.is_server { 2 } else { 1 });
        }
        Ok(())
    }
}
