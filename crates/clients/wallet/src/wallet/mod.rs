//! A wallet's logic. It touches no socket and no clock, and reaches its files through [`Disk`].

mod answers;
mod chores;
mod copies;
mod door;
mod keysets;
mod paying;
mod recalling;
mod receiving;
mod selling;
mod state;
mod upkeep;

use crate::deal::{Cause, Deal, Means, Prospect, Task};
use crate::invoice::id_of;
use crate::purse::{Entry, Leaks};
use crate::seed::Random;
use crate::{Error, GAP, Id, Keyset, KeysetInfo, Origin, Seed, Standing, files};
pub(crate) use chores::Chore;
use serde::{Deserialize, Serialize};
pub(crate) use state::Stamp;
use state::State;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{KeysetId, Point};
use tallow_client::Source;
use tallow_disk::Disk;

/// A token's memo is this and an id, if it pays an invoice.
const MEMO_PREFIX: &str = "invoice ";

/// What a wallet is made with. Only the URL can change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    /// The bank's URL, which goes into tokens and invoices.
    pub mint: String,
    /// The currency unit.
    pub unit: String,
    /// Signs the bank's receipts.
    pub receipt_key: Point,
    /// Every secret comes from it.
    pub seed: Seed,
}

/// Where a wallet's money is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// Can be spent now.
    pub available: u128,
    /// In swaps that the bank has not answered yet.
    pub tied_up: u128,
    /// In keysets that the bank has frozen for now.
    pub frozen: u128,
    /// In keysets that have expired.
    pub expired: u128,
    /// The amount of each payment whose token is out, and that has not been settled.
    pub unsettled: BTreeMap<Id, u64>,
}

/// A wallet at one bank.
///
/// Give it orders, such as [`pay`](Self::pay). Then send each of its [`requests`](Self::requests) and
/// [`handle`](Self::handle) the outcomes until the order's [`standing`](Self::standing) is no longer open. Whatever a
/// method returns is on disk by then, so the process may be killed at any moment.
///
/// Each way of opening one takes `entropy`: random bytes that are new every time, by which a restored or copied wallet
/// avoids repeating itself.
#[derive(Debug)]
pub struct Wallet {
    disk: Arc<dyn Disk>,
    settings: Settings,
    state: State,
    unsaved: bool,
    random: Random,
    keys: BTreeMap<KeysetId, Arc<Keyset>>,
    /// The keysets whose files the folder lacks, as a backup may.
    lost_keys: BTreeSet<KeysetId>,
    /// The bank's list of keysets. `None` asks for it again.
    listing: Option<Vec<KeysetInfo>>,
    /// Whether its gateway could not confirm that list.
    is_listing_old: bool,
    /// The keysets of the first confirmed list since the wallet was opened. A lost copy can have used no later one.
    first_listed: Option<BTreeSet<KeysetId>>,
    /// The bank's time when it was last asked.
    time: Option<u64>,
    /// Whether its gateway could not confirm that time.
    is_time_old: bool,
    /// Whether to ask for the time, as it has not been given since the wallet was opened or told to look again.
    is_time_due: bool,
    /// Whether the wallet has known the time and the keysets at any point since it was opened.
    was_informed: bool,
    /// How often it has given its time. It tells a new reading from a late copy of an old one.
    time_readings: u64,
    /// How many seconds the bank last said that its time has to catch up.
    lag: u64,
    /// Whether other deals go on beside the scan that is under way.
    is_scan_overtaken: bool,
}

impl Wallet {
    /// Makes a wallet for a seed that has never been used.
    pub fn create(disk: Arc<dyn Disk>, settings: &Settings, entropy: [u8; 32]) -> Result<Self, Error> {
        Self::found(disk, settings, State::new(Leaks::None), entropy)
    }

    /// Makes a wallet for a seed that has been used. It first scans for the seed's coins, until `gap` counters in a row
    /// are unsigned: see [`Origin::gap`].
    pub fn restore(
        disk: Arc<dyn Disk>,
        settings: &Settings,
        origin: Origin,
        gap: u64,
        entropy: [u8; 32],
    ) -> Result<Self, Error> {
        let leaks = if origin == Origin::Current { Leaks::None } else { Leaks::Possible };
        let mut state = State::new(leaks);
        state.is_restored = true;
        state.begin_scan(Cause::Words, gap);
        Self::found(disk, settings, state, entropy)
    }

    fn found(disk: Arc<dyn Disk>, settings: &Settings, state: State, entropy: [u8; 32]) -> Result<Self, Error> {
        if files::read::<Settings>(&*disk, "settings")?.is_some() {
            return Err(Error::Exists);
        }
        files::write(&*disk, "state", &state)?;
        files::write(&*disk, "settings", settings)?;
        Self::open(disk, entropy)
    }

    /// Opens a wallet, and carries on with whatever it was doing.
    pub fn open(disk: Arc<dyn Disk>, entropy: [u8; 32]) -> Result<Self, Error> {
        // A killed process may have left a rename that a power cut could still undo.
        disk.sync_names()?;
        let settings: Settings = files::read(&*disk, "settings")?.ok_or(Error::Missing)?;
        let files::Versioned { version, content: state } =
            files::read_versioned(&*disk, "state")?.ok_or_else(|| files::missing("state"))?;
        let random = Random::new(&settings.seed, entropy, 0);
        let mut wallet = Self {
            disk,
            settings,
            state,
            unsaved: false,
            random,
            keys: BTreeMap::new(),
            lost_keys: BTreeSet::new(),
            listing: None,
            is_listing_old: false,
            first_listed: None,
            time: None,
            is_time_old: false,
            is_time_due: true,
            was_informed: false,
            time_readings: 0,
            lag: 0,
            is_scan_overtaken: false,
        };
        wallet.state.deals.values_mut().for_each(Deal::look_again);
        wallet.note_lost_keys()?;
        match version {
            1 => wallet.upgrade()?,
            2 => wallet.free_refused_counters(),
            _ => {}
        }
        Ok(wallet)
    }

    /// Has a folder of version 1 checked against the bank, since its counters may have leaked or be out of reach.
    fn upgrade(&mut self) -> Result<(), Error> {
        let id = Self::restore_id();
        let unfinished = self.state.deals.remove(&id);
        self.state.is_restored = unfinished.is_some() || self.at_rest(id)?.is_some();
        match unfinished {
            Some(Deal { task: Task::Scan(scan), .. }) => {
                self.scan(Cause::Words, scan.gap.max(Origin::Unknown.gap()));
            }
            _ => {
                self.scan(Cause::Upgrade { has_leaked: self.has_paid_locked()?, was_restored: self.is_restored() }, GAP)
            }
        }
        self.save()
    }

    /// Version 2 lost the counters of a refused swap unless they were the newest, and let such swaps go far out of reach.
    /// During a scan, counters may be those of version 1, which has no reach.
    fn free_refused_counters(&mut self) {
        if self.state.scan().is_some() {
            return;
        }
        let State { purse, deals, .. } = &mut self.state;
        let in_flight: Vec<_> = deals.values().filter_map(Deal::swap).flat_map(|swap| &swap.outputs).collect();
        for (id, Entry { counters, .. }) in purse.keysets.iter_mut().filter(|(_, entry)| entry.info.active) {
            let is_in_flight = |counter| {
                in_flight.iter().any(|output| output.message.id == *id && output.source == Source::Counter(counter))
            };
            counters.beyond_invoices().filter(|it| !is_in_flight(*it)).for_each(|it| counters.give_back(it));
        }
    }

    pub(crate) fn disk(&self) -> Arc<dyn Disk> {
        Arc::clone(&self.disk)
    }

    fn has_paid_locked(&self) -> Result<bool, Error> {
        for name in self.disk.list()? {
            let id = name.strip_prefix("deal-").and_then(|rest| rest.strip_suffix(".json")?.parse().ok());
            if let Some(Deal { task: Task::Pay(payment), .. }) = id.map(|id| self.at_rest(id)).transpose()?.flatten()
                && payment.lock().is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The name of the deal that scans for the seed's coins. The wallet neither pays nor invoices while that is open.
    pub fn restore_id() -> Id {
        id_of(&[b"restore"])
    }

    /// Whether it was made from words, and not with a new seed.
    pub fn is_restored(&self) -> bool {
        self.state.is_restored
    }

    /// What it was created with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Changes the bank's URL in the tokens and invoices that it makes from now on.
    pub fn set_mint(&mut self, url: &str) -> Result<(), Error> {
        self.settings.mint = url.into();
        files::write(&*self.disk, "settings", &self.settings)
    }

    /// Where its money is.
    pub fn balance(&self) -> Balance {
        let State { purse, deals, unsettled, .. } = &self.state;
        Balance {
            available: purse.value_where(|entry| !entry.expired && !entry.info.frozen),
            tied_up: deals.values().map(Deal::tied_up).sum(),
            frozen: purse.value_where(|entry| !entry.expired && entry.info.frozen),
            expired: purse.value_where(|entry| entry.expired),
            unsettled: unsettled.clone(),
        }
    }

    /// The coins behind the available, frozen and expired balances.
    pub fn coins(&self) -> &[Coin] {
        &self.state.purse.coins
    }

    /// Whether the wallet is still at work on a deal.
    pub(crate) fn is_open(&self, id: Id) -> bool {
        self.state.deals.contains_key(&id)
    }

    /// Where a deal stands, or `None` if there is none of that name.
    pub fn standing(&mut self, id: Id) -> Result<Option<Standing>, Error> {
        self.save()?;
        if self.state.deals.contains_key(&id) {
            return Ok(Some(Standing::Open));
        }
        Ok(self.completed(id)?.map(|deal| match (deal.closing, &deal.task) {
            (Some(closing), _) => Standing::Closed(closing),
            (None, Task::Pay(payment)) => Standing::Handed(Token {
                mint: self.settings.mint.clone(),
                unit: self.settings.unit.clone(),
                memo: payment.invoice.as_ref().map(|_| format!("{MEMO_PREFIX}{id}")),
                coins: payment.handed().unwrap_or_default().to_vec(),
            }),
            (None, _) => Standing::Open,
        }))
    }

    /// Returns the bank's time, if the wallet can take any order. During a scan no counter is known to be unused.
    fn check_ready(&self) -> Result<u64, Error> {
        self.check_informed().ok().filter(|_| self.state.scan().is_none()).ok_or(Error::NotReady)
    }

    /// Returns the bank's time, if the wallet knows that and the keysets.
    fn check_informed(&self) -> Result<u64, Error> {
        self.time.filter(|_| self.is_informed()).ok_or(Error::NotReady)
    }

    fn means(&mut self) -> Means<'_> {
        let is_scanning = self.state.scan().is_some();
        let is_checking_leaks =
            self.state.purse.leaks == Leaks::Possible && self.state.scan().is_some_and(|it| it.cause != Cause::Copy);
        let is_refreshing = self.state.deals.values().any(|it| matches!(it.task, Task::Refresh(_)) && it.tied_up() > 0);
        let time = self.time.unwrap_or(0).saturating_add(self.lag);
        let can_end =
            |deal: &Deal| deal.swap().is_some() && !deal.is_blocked(&self.state.purse, self.time.unwrap_or(0));
        let (is_swapping, is_listing_old) = (self.state.deals.values().any(can_end), self.is_listing_old);
        let (purse, seed, random) = (&mut self.state.purse, &self.settings.seed, &mut self.random);
        Means {
            purse,
            seed,
            random,
            fresh_time: None,
            time,
            is_swapping,
            is_scanning,
            is_checking_leaks,
            is_refreshing,
            is_listing_old,
            may_be_paid: false,
            prospect: Prospect::default(),
        }
    }

    fn fresh_id(&mut self) -> Id {
        id_of(&[&self.random.draw()])
    }

    /// Plans a new deal's first move, and saves it. A deal that cannot move yet is tried again later.
    fn admit(&mut self, id: Id, mut deal: Deal) -> Result<Id, Error> {
        match self.plan_deal(id, &mut deal, None) {
            Ok(()) | Err(Error::NotReady) => {}
            Err(error) => return Err(error),
        }
        self.state.deals.insert(id, deal);
        self.unsaved = true;
        self.save().map(|()| id)
    }
}

fn check_amount(amount: u64) -> Result<(), Error> {
    (1..1 << 63).contains(&amount).then_some(()).ok_or(Error::Amount)
}

fn check_lock(seconds: Option<u32>) -> Result<(), Error> {
    seconds
        .is_none_or(|seconds| seconds <= crate::LOCK_SECONDS_MAX)
        .then_some(())
        .ok_or(Error::Invoice("its lock lasts over a week"))
}
