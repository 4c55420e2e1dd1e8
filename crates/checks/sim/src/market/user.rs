//! A person with a wallet on a machine that keeps dying, and whose clock may be wrong. The person's own list of errands
//! survives that, and so do the invoices and tokens that the person has sent and been sent.

use super::errand::Errand;
use super::plan::Backup;
use crate::{Breach, Dice, Violation, World};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallow_cashu::Hex;
use tallow_cashu::token::Coin;
use tallow_disk::SimDisk;
use tallow_wallet::{Error, Origin, Seed, Settings, Ticket, Wallet};

/// A wallet dies within this many writes of starting. A payment takes about 50.
const WRITES_MAX: u64 = 600;

pub struct User {
    /// `None` while it is dead.
    pub wallet: Option<Wallet>,
    pub life: u32,
    pub errands: Vec<Errand>,
    /// The requests of this life that are on their way, or waiting to be repeated.
    pub asking: BTreeSet<Ticket>,
    /// Whether the person runs the wallet often enough for it to keep its coins from expiring.
    pub looks_after_coins: bool,
    /// Whether the wallet is due to refresh its coins, once it has heard from the bank.
    pub is_refresh_due: bool,
    /// The bank's time when the person last had the wallet catch up.
    pub caught_up_at: u64,
    /// The losses that are due, and wait for the person to finish what is under way.
    pub losses_due: VecDeque<Backup>,
    /// When each earlier wallet was lost, and what took its place.
    pub losses: Vec<(Duration, Backup)>,
    /// When the person last asked for a scan because of a late swap.
    pub rescanned_at: Duration,
    pub copy: Option<SimDisk>,
    /// The coins of lost wallets that cost at least their value to swap alone, by secret.
    pub worthless: BTreeMap<String, Coin>,
    /// Whether the person has written a great many invoices that nobody will pay.
    pub has_hoarded: bool,
    /// Whether 0.1.0 has used the same words.
    pub is_upgraded: bool,
    /// Whether a wallet of this person's has ever been past its first scan.
    pub has_been_ready: bool,
    pub settings: Settings,
    clock_error_seconds: i64,
    is_mortal: bool,
    has_missed_money: bool,
    disk: SimDisk,
}

impl User {
    pub fn new(clock_errors_seconds: &[i64], world: &mut World) -> Self {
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
            is_refresh_due: false,
            caught_up_at: 0,
            losses_due: VecDeque::new(),
            losses: Vec::new(),
            rescanned_at: Duration::ZERO,
            copy: None,
            worthless: BTreeMap::new(),
            has_hoarded: false,
            has_been_ready: false,
            is_upgraded: world.random.percent(2),
            settings: Settings { mint: "bank".into(), unit, receipt_key, seed: Seed(Hex(seed)) },
            clock_error_seconds: world.random.pick(clock_errors_seconds) * world.random.pick(&[1, -1]),
            is_mortal: true,
            has_missed_money: false,
            disk: SimDisk::new(world.random.u64(..)),
        };
        if !user.is_upgraded {
            let wallet = Wallet::create(user.disk.mount(), &user.settings, world.random.bytes());
            user.start(wallet, world).expect("the disk is sound");
        }
        user
    }

    /// Makes the first wallet of a user who comes from 0.1.0, once the bank holds what that version did.
    pub fn upgrade(&mut self, gap: u64, world: &mut World) -> Result<(), Violation> {
        let wallet = self.restore_from_words(gap, world);
        self.start(wallet, world)
    }

    /// Unix time by the wallet's own clock.
    pub fn now(&self, world: &World) -> u64 {
        world.wall_clock().as_secs().saturating_add_signed(self.clock_error_seconds)
    }

    /// The wallet, unless it has died since that life.
    pub fn wallet_in(&mut self, life: u32) -> Option<&mut Wallet> {
        self.wallet.as_mut().filter(|_| self.life == life)
    }

    pub fn has_forgotten(&self) -> bool {
        !self.losses.is_empty()
    }

    /// Whether its invoices, or those of a lost wallet, may have used up the counters that invoices can have.
    pub fn may_lack_counters(&self) -> bool {
        self.has_hoarded || self.has_forgotten() || self.is_upgraded
    }

    pub fn last_backup(&self) -> Option<Backup> {
        self.losses.last().map(|(_, backup)| *backup)
    }

    /// Called when the wallet says that it has too little. A person who has rolled it back then scans, once.
    pub fn misses_money(&mut self) -> bool {
        let is_idle = self.wallet.as_ref().is_some_and(|wallet| wallet.balance().tied_up == 0);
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

    /// Does what every command begins with: asks the bank for its keysets, and then refreshes old coins.
    pub fn catch_up(&mut self, world: &World) {
        self.caught_up_at = world.log().view().time;
        self.wallet.iter_mut().for_each(Wallet::look_for_new_keysets);
        self.is_refresh_due = true;
    }

    pub fn copy_folder(&mut self) {
        self.copy = self.wallet.as_ref().map(|_| self.disk.copy()).or(self.copy.take());
    }

    /// Drops a loss that would follow one with an old copy. That copy may make a token that the person never sees, and
    /// if its coins are locked, they would be lost with it.
    pub fn expect_loss(&mut self, backup: Backup) {
        let mut earlier = self.losses.iter().map(|(_, backup)| backup).chain(&self.losses_due);
        let is_copy = |backup: &Backup| matches!(backup, Backup::Copy | Backup::Snapshot);
        if !earlier.any(is_copy) && (self.copy.is_some() || !is_copy(&backup)) {
            self.losses_due.push_back(backup);
        }
    }

    /// Kills the process or cuts the power. Returns whether it was alive.
    pub fn die(&mut self, world: &mut World) -> bool {
        if self.wallet.take().is_none() {
            return false;
        }
        if world.random.bool() {
            self.disk.crash()
        } else {
            self.disk.kill()
        }
        self.life += 1;
        self.asking.clear();
        self.errands.iter_mut().for_each(Errand::interrupt);
        true
    }

    pub fn revive(&mut self, world: &mut World) -> Result<(), Violation> {
        self.start(Wallet::open(self.disk.mount(), world.random.bytes()), world)
    }

    /// Destroys the wallet, and starts another from its backup. A scan stops after `gap` unused counters.
    pub fn replace_wallet(&mut self, backup: Backup, gap: u64, world: &mut World) -> Result<(), Violation> {
        let coins = self.wallet.iter().flat_map(Wallet::coins);
        let worthless = coins.filter(|coin| coin.amount <= world.setup.fee_ppk.div_ceil(1000));
        self.worthless.extend(worthless.map(|coin| (coin.secret.clone(), coin.clone())));
        self.die(world);
        self.losses.push((world.now(), backup));
        // A rolled-back wallet looks for what it has missed when it refreshes, as every real command does.
        self.looks_after_coins |= backup == Backup::Snapshot;
        let wallet = match backup {
            Backup::Words | Backup::WordsAfterFire => self.restore_from_words(gap, world),
            Backup::Copy | Backup::Snapshot => {
                self.disk = self.copy.take().expect("a copy is made before each such loss");
                let opened = Wallet::open(self.disk.mount(), world.random.bytes());
                opened.and_then(|mut wallet| match backup {
                    Backup::Copy => wallet.rescan_copy(gap).map(|()| wallet),
                    _ => Ok(wallet),
                })
            }
        };
        self.start(wallet, world)
    }

    fn restore_from_words(&mut self, gap: u64, world: &mut World) -> Result<Wallet, Error> {
        self.disk = SimDisk::new(world.random.u64(..));
        let origin = if self.is_upgraded { Origin::Unknown } else { Origin::Current };
        Wallet::restore(self.disk.mount(), &self.settings, origin, gap, world.random.bytes())
    }

    fn start(&mut self, wallet: Result<Wallet, Error>, world: &mut World) -> Result<(), Violation> {
        self.wallet =
            Some(wallet.map_err(|error| Breach::Crashed.because(format!("a wallet does not open: {error}")))?);
        if self.is_mortal {
            self.disk.fail_after(world.random.u64(..WRITES_MAX));
        }
        Ok(())
    }
}
