//! A database of shops, and the turns in which it changes.

use super::background::{Background, Permit};
use super::database::{Database, Logging, Row, Snapshot, Table};
use super::news::News;
use super::shop::{Memory, Settings, Shop};
use super::{Error, Key, Request, Subject, Ticket};
use crate::invoice::id_of;
use crate::{Answer, Outcome, StorageKey};
use std::collections::{BTreeMap, BTreeSet};
use tallow_disk::Disk;

/// The name of the one shop in a wallet that the commands have made.
pub const MAIN: &str = "main";

/// Any number of shops, each with its own seed, in one file.
///
/// Each way of opening one takes `entropy`: random bytes that are new every time, by which a copy of the wallet avoids
/// repeating itself.
pub struct Wallet {
    database: Database,
    entropy: [u8; 32],
    /// The shops that have been opened, by number.
    shops: BTreeMap<u32, Memory>,
    numbers: BTreeMap<String, u32>,
    /// How often a shop has been read into memory. Each time it draws other random bytes.
    openings: u64,
    requests: Vec<Request>,
    changes: Vec<(String, Key)>,
    news: News,
    /// Whether news wakes the shops that have upkeep to do.
    is_watching: bool,
    background: Background,
}

impl std::fmt::Debug for Wallet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Wallet").finish_non_exhaustive()
    }
}

impl Wallet {
    /// Whether the folder has one.
    pub fn exists(disk: &dyn Disk) -> Result<bool, Error> {
        Database::exists(disk)
    }

    /// Makes a wallet with what its first turn puts in it. If that fails or is cut short, the folder has no wallet.
    pub fn create(
        disk: &dyn Disk,
        entropy: [u8; 32],
        fill: impl FnOnce(&mut Turn) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        Self::create_with(disk, None, entropy, fill)
    }

    /// The same, encrypted if there is a key.
    pub fn create_with(
        disk: &dyn Disk,
        key: Option<&StorageKey>,
        entropy: [u8; 32],
        fill: impl FnOnce(&mut Turn) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        if Self::exists(disk)? {
            return Err(Error::Exists);
        }
        let mut wallet = Self::new(Database::draft(disk, key)?, entropy);
        wallet.turn(fill)?;
        Database::publish(disk).map(|()| wallet)
    }

    /// Opens a wallet. A shop carries on with whatever it was doing once a turn has [named](Turn::shop) it.
    pub fn open(disk: &dyn Disk, entropy: [u8; 32]) -> Result<Self, Error> {
        Self::open_with(disk, None, entropy)
    }

    /// The same, with the key that it is encrypted under, if it is.
    pub fn open_with(disk: &dyn Disk, key: Option<&StorageKey>, entropy: [u8; 32]) -> Result<Self, Error> {
        if !Self::exists(disk)? {
            return Err(Error::Missing);
        }
        Ok(Self::new(Database::open(disk, key)?, entropy))
    }

    /// Fails if the folder has a wallet that does not open with just this key. It changes nothing.
    pub fn check_key(disk: &dyn Disk, key: Option<&StorageKey>) -> Result<(), Error> {
        Database::check_key(disk, key)
    }

    /// Encrypts the folder's wallet, which must be closed. After a crash the wallet is whole, and this can be repeated.
    pub fn encrypt(disk: &dyn Disk, key: &StorageKey) -> Result<(), Error> {
        Database::encrypt(disk, key)
    }

    /// Opens a wallet that lives in memory, from all the rows that its owner has stored. Without any, it is a new one.
    ///
    /// Its turns are not durable. Before the owner sends a request or shows a result, it must store the
    /// [unsaved rows](Self::take_unsaved), all or none. If that fails, it must drop the wallet and open it again.
    pub fn in_memory(rows: Vec<Row>, entropy: [u8; 32]) -> Result<Self, Error> {
        Ok(Self::new(Database::in_memory(rows)?, entropy))
    }

    /// Takes the rows that a wallet [in memory](Self::in_memory) has changed since the last call.
    pub fn take_unsaved(&mut self) -> Vec<Row> {
        self.database.take_unsaved()
    }

    fn new(database: Database, entropy: [u8; 32]) -> Self {
        Self {
            database,
            entropy,
            shops: BTreeMap::new(),
            numbers: BTreeMap::new(),
            openings: 0,
            requests: Vec::new(),
            changes: Vec::new(),
            news: News::default(),
            is_watching: false,
            background: Background::default(),
        }
    }

    /// Commits to a log beside the database from now on, which makes a turn far cheaper. `disk` must be the wallet's own.
    pub fn keep_log(&mut self, disk: &dyn Disk, logging: Logging) -> Result<(), Error> {
        let random = u64::from_le_bytes(*id_of(&[b"log", &self.entropy]).0.first_chunk().expect("an id is longer"));
        self.database.keep_log(disk, logging, random / 2)
    }

    /// Closes it, and leaves all of it in the one file. Otherwise the next opening does that.
    pub fn close(mut self, disk: &dyn Disk) -> Result<(), Error> {
        self.database.end_log(disk)
    }

    /// Writes a copy of the database into another folder, in place of any that is there.
    pub fn backup(&mut self, disk: &dyn Disk) -> Result<(), Error> {
        self.snapshot()?.write_to(disk)
    }

    /// What has been committed so far, for another thread to back up while turns go on.
    pub fn snapshot(&self) -> Result<Snapshot, Error> {
        self.database.snapshot()
    }

    /// Gives orders and answers, moves every shop that they touch as far as it can go, and commits all that at once. So
    /// whatever this returns is on disk, and so is the cause of every [request](Self::requests).
    pub fn turn<T>(&mut self, work: impl FnOnce(&mut Turn) -> Result<T, Error>) -> Result<T, Error> {
        let mut turn = Turn { wallet: self, touched: BTreeSet::new() };
        let result = match work(&mut turn) {
            Err(error) if error.is_of_storage() => Err(error),
            result => turn.end().and(result),
        };
        if result.as_ref().is_err_and(Error::is_of_storage) {
            self.database.roll_back();
            self.close_shops();
        }
        result
    }

    /// Forgets all that is not stored, as closing the wallet would. The next turn that names a shop reads it again.
    pub(super) fn close_shops(&mut self) {
        (self.shops, self.numbers, self.requests, self.changes, self.news, self.background) = Default::default();
    }

    /// A turn that is about one shop.
    pub fn with_shop<T>(&mut self, name: &str, work: impl FnOnce(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        self.turn(|turn| work(&mut turn.shop(name)?))
    }

    /// Reads a shop, with no work and no commit unless it must be opened first.
    pub fn peek<T>(&mut self, name: &str, read: impl FnOnce(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        match self.numbers.get(name).and_then(|number| self.shops.get_mut(number)) {
            Some(memory) => read(&mut Shop { rows: self.database.rows(memory.number), memory }),
            None => self.with_shop(name, read),
        }
    }

    /// How many orders its open shops are [working](Shop::working) on.
    pub fn working(&self) -> usize {
        self.shops.values().map(|memory| memory.jobs.len()).sum()
    }

    /// Takes the orders that have stopped working, ended or had an event since the last call, with their shops' names.
    pub fn changes(&mut self) -> Vec<(String, Key)> {
        std::mem::take(&mut self.changes)
    }

    /// Takes the requests that turns have made since the last call. Each is to be [answered](Turn::answer).
    pub fn requests(&mut self) -> Vec<Request> {
        self.requests_for_batches().into_iter().map(Request::marked).collect()
    }

    /// The same, but a swap's mark is left to the [`Batch`](super::Batch) that sends it, on whichever thread that is.
    pub fn requests_for_batches(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.requests)
    }
}

/// A wallet between two commits.
pub struct Turn<'a> {
    wallet: &'a mut Wallet,
    touched: BTreeSet<u32>,
}

impl Turn<'_> {
    /// Adds a shop. If its seed has been used before, [restore](Shop::restore) it in the same turn.
    pub fn add_shop(&mut self, name: &str, settings: Settings) -> Result<Shop<'_>, Error> {
        let mut rows = self.wallet.database.rows(0);
        if rows.get::<(String, u32)>(Table::Shops, name.as_bytes())?.is_some() {
            return Err(Error::Exists);
        }
        let number = rows.get(Table::Shop, &[])?.unwrap_or(0u32) + 1;
        rows.put(Table::Shop, &[], &number)?;
        rows.put(Table::Shops, name.as_bytes(), &(name, number))?;
        Memory::create(&mut self.wallet.database.rows(number), settings)?;
        self.shop(name)
    }

    /// The names of all shops.
    pub fn shop_names(&mut self) -> Result<Vec<String>, Error> {
        let shops = self.wallet.database.rows(0).list::<(String, u32)>(Table::Shops, &[], usize::MAX)?;
        Ok(shops.into_iter().map(|(name, _)| name).collect())
    }

    /// The shop of this name.
    pub fn shop(&mut self, name: &str) -> Result<Shop<'_>, Error> {
        let Wallet { database, entropy, shops, numbers, openings, .. } = &mut *self.wallet;
        if !numbers.contains_key(name) {
            let (name, number): (String, _) =
                database.rows(0).get(Table::Shops, name.as_bytes())?.ok_or(Error::Missing)?;
            *openings += 1;
            shops.insert(number, Memory::load(&mut database.rows(number), name.clone(), number, *entropy, *openings)?);
            numbers.insert(name, number);
        }
        let number = numbers[name];
        Ok(self.numbered(number).expect("it has just been opened"))
    }

    fn numbered(&mut self, number: u32) -> Option<Shop<'_>> {
        let memory = self.wallet.shops.get_mut(&number)?;
        self.touched.insert(number);
        let mut shop = Shop { rows: self.wallet.database.rows(number), memory };
        self.wallet.news.tell(&mut shop);
        Some(shop)
    }

    /// Asks for the keysets and the time once, for all open shops. Those that then have [upkeep](Shop::upkeep) due do it.
    /// A server calls it every second or so.
    pub fn ask_bank_again(&mut self) {
        self.wallet.is_watching = true;
        let first = self.wallet.shops.keys().next().copied();
        first.and_then(|number| self.numbered(number)).iter_mut().for_each(Shop::ask_bank_again);
    }

    fn spread(&mut self, ticket: Ticket, answer: Answer) {
        let Wallet { database, shops, news, is_watching, .. } = &mut *self.wallet;
        let memory = shops.get_mut(&ticket.shop).expect("it has just taken the answer");
        let time = memory.facts.time;
        if news.note(&mut Shop { rows: database.rows(ticket.shop), memory }, ticket.subject, answer) && *is_watching {
            let due = shops.values().filter(|it| ticket.subject == Subject::Keysets || it.idle_until < time);
            for number in due.map(|memory| memory.number).collect::<Vec<_>>() {
                self.numbered(number).iter_mut().for_each(Shop::upkeep);
            }
        }
    }

    /// Takes in the outcome of a request. If that is no answer after all, returns why: [`retry`](Self::retry) it after a
    /// [pause](crate::backoff).
    pub fn answer(&mut self, ticket: Ticket, outcome: Outcome<Answer>) -> Result<Option<String>, Error> {
        let Some(mut shop) = self.numbered(ticket.shop).filter(|shop| shop.awaits(ticket)) else { return Ok(None) };
        let news = match (ticket.subject, &outcome) {
            (Subject::Time | Subject::Keysets, Outcome::Cleared(answer)) => Some(answer.clone()),
            _ => None,
        };
        let doubt = shop.answer(ticket, outcome)?;
        if doubt.is_none() {
            self.wallet.background.free(ticket.shop, ticket.subject);
        }
        news.filter(|_| doubt.is_none()).into_iter().for_each(|answer| self.spread(ticket, answer));
        Ok(doubt)
    }

    /// The same with the retry at once, for a caller that pauses before it sends the new request.
    pub fn answer_or_retry(&mut self, ticket: Ticket, outcome: Outcome<Answer>) -> Result<Option<String>, Error> {
        let doubt = self.answer(ticket, outcome)?;
        doubt.iter().try_for_each(|_| self.retry(ticket)).map(|()| doubt)
    }

    /// Gives up on a request. The shop makes it again under a new ticket, or an easier one in its place.
    pub fn retry(&mut self, ticket: Ticket) -> Result<(), Error> {
        self.numbered(ticket.shop).iter_mut().for_each(|shop| shop.retry(ticket));
        Ok(())
    }

    fn end(mut self) -> Result<(), Error> {
        let (mut requests, mut changes) = (Vec::new(), Vec::new());
        let permit = if self.wallet.is_watching { Permit::None } else { Permit::All };
        for number in self.touched.clone() {
            self.plan(number, permit, &mut requests, &mut changes)?;
        }
        while let Some(number) = self.wallet.background.admit() {
            let earlier = requests.len();
            self.plan(number, Permit::One, &mut requests, &mut changes)?;
            self.wallet.background.place(&requests[earlier..]);
        }
        self.wallet.database.commit()?;
        self.wallet.requests.append(&mut requests);
        self.wallet.changes.append(&mut changes);
        Ok(())
    }

    fn plan(
        &mut self,
        number: u32,
        permit: Permit,
        requests: &mut Vec<Request>,
        changes: &mut Vec<(String, Key)>,
    ) -> Result<(), Error> {
        let Wallet { database, shops, news, background, .. } = &mut *self.wallet;
        let memory = shops.get_mut(&number).expect("a shop stays open");
        let mut shop = Shop { rows: database.rows(number), memory };
        news.tell(&mut shop);
        shop.memory.permit = permit;
        shop.plan(requests)?;
        shop.save()?;
        background.follow(&shop);
        changes.extend(std::mem::take(&mut shop.memory.changes).into_iter().map(|key| (shop.memory.name.clone(), key)));
        Ok(())
    }
}
