//! A person with a wallet on a machine that keeps dying. The person's own list of errands survives that.

use super::errand::Errand;
use crate::{Breach, Dice, Violation, World};
use std::collections::BTreeSet;
use tallow_cashu::Hex;
use tallow_disk::SimDisk;
use tallow_wallet::{Seed, Settings, Ticket, Wallet};

/// A wallet dies within this many writes of starting. A payment takes about 50.
const WRITES_MAX: u64 = 600;

pub struct User {
    /// `None` while it is dead.
    pub wallet: Option<Wallet>,
    pub life: u32,
    pub errands: Vec<Errand>,
    /// The requests of this life that are on their way, or waiting to be repeated.
    pub asking: BTreeSet<Ticket>,
    /// The balance that it proved to have in the end.
    pub swept: Option<u128>,
    disk: SimDisk,
}

impl User {
    pub fn new(world: &mut World) -> Self {
        let (disk, mut seed) = (SimDisk::new(world.random.u64(..)), [0; 64]);
        world.random.fill(&mut seed);
        let charter = &world.genesis.charter;
        let (unit, receipt_key) = (charter.unit.clone(), charter.receipt_key);
        let settings = Settings { mint: "bank".into(), unit, receipt_key, seed: Seed(Hex(seed)) };
        let wallet = Some(Wallet::create(disk.mount(), &settings, world.random.bytes()).expect("the disk is sound"));
        disk.fail_after(world.random.u64(..WRITES_MAX));
        Self { wallet, life: 0, errands: Vec::new(), asking: BTreeSet::new(), swept: None, disk }
    }

    /// The wallet, unless it has died since that life.
    pub fn wallet_in(&mut self, life: u32) -> Option<&mut Wallet> {
        self.wallet.as_mut().filter(|_| self.life == life)
    }

    pub fn is_doomed(&self) -> bool {
        self.disk.has_failed()
    }

    pub fn stay_alive(&self) {
        self.disk.fail_after(u64::MAX);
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
        world.coverage.hit("market: wallet died");
        self.life += 1;
        self.asking.clear();
        self.errands.iter_mut().for_each(|errand| errand.deal = None);
        true
    }

    pub fn revive(&mut self, world: &mut World) -> Result<(), Violation> {
        let wallet = Wallet::open(self.disk.mount(), world.random.bytes());
        self.wallet =
            Some(wallet.map_err(|error| Breach::Crashed.because(format!("a wallet does not open: {error}")))?);
        self.disk.fail_after(world.random.u64(..WRITES_MAX));
        Ok(())
    }
}
