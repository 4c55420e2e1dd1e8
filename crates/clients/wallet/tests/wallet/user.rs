//! A person with a wallet of one shop, whose requests a test answers one by one.

use super::*;
use std::collections::BTreeMap;
use tallow_cashu::token::Coin;
use tallow_wallet::Seed;
use tallow_wallet::orders::{Balance, MAIN, OrderId, Settings, Shop, ShortLock, Task, Ticket, Wallet};

/// Gives each order a turn of its own, and keeps the requests that are unanswered.
pub struct Driver {
    pub wallet: Wallet,
    requests: Vec<Request>,
}

/// An order's key, or the id of the invoice that a payment pays.
pub trait Names: Copy {
    fn key(self) -> Key;
}

impl Names for Key {
    fn key(self) -> Key {
        self
    }
}

impl Names for Id {
    fn key(self) -> Key {
        Key::Out(self)
    }
}

pub fn settings(bank: &Bank, seed: u8) -> Settings {
    Settings { mint: "bank".into(), unit: "sat".into(), receipt_key: bank.key(), seed: Seed(Hex([seed; 64])) }
}

pub fn name(text: &str) -> OrderId {
    text.parse().unwrap()
}

impl Driver {
    pub fn create(disk: &SimDisk, bank: &Bank, seed: u8, fill: impl FnOnce(&mut Shop) -> Result<(), Error>) -> Self {
        let wallet =
            Wallet::create(&*disk.mount(), random(), |turn| fill(&mut turn.add_shop(MAIN, settings(bank, seed))?));
        Self { wallet: wallet.unwrap(), requests: Vec::new() }
    }

    pub fn restore(disk: &SimDisk, bank: &Bank, seed: u8, origin: Origin, gap: u64) -> Self {
        Self::create(disk, bank, seed, |shop| shop.restore(origin, gap))
    }

    /// Kills any process that has the disk.
    pub fn open(disk: &SimDisk) -> Self {
        disk.kill();
        Self { wallet: Wallet::open(&*disk.mount(), random()).unwrap(), requests: Vec::new() }
    }

    pub fn shop<T>(&mut self, work: impl FnOnce(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        self.wallet.with_shop(MAIN, work)
    }

    pub fn read<T>(&mut self, read: impl FnOnce(&mut Shop) -> T) -> T {
        self.shop(|shop| Ok(read(shop))).unwrap()
    }

    /// Every request that it still wants answered.
    pub fn requests(&mut self) -> Result<Vec<Request>, Error> {
        self.shop(|_| Ok(()))?;
        let mut requests = [std::mem::take(&mut self.requests), self.wallet.requests()].concat();
        self.read(|shop| requests.retain(|request| shop.awaits(request.ticket)));
        requests.sort_by_key(|request| request.ticket.subject);
        self.requests.clone_from(&requests);
        Ok(requests)
    }

    pub fn handle(&mut self, ticket: Ticket, outcome: Outcome<Answer>) -> Result<Option<String>, Error> {
        self.wallet.turn(|turn| turn.answer_or_retry(ticket, outcome))
    }

    pub fn invoice(&mut self, amount: u64, memo: Option<String>, lock: Option<u32>) -> Result<Invoice, Error> {
        self.shop(|shop| shop.invoice(None, amount, memo, lock))
    }

    pub fn pay(&mut self, invoice: &Invoice) -> Result<Key, Error> {
        self.shop(|shop| shop.pay(invoice))
    }

    pub fn send(&mut self, amount: u64) -> Result<Key, Error> {
        self.shop(|shop| shop.send(None, amount))
    }

    pub fn receive(&mut self, token: &Token) -> Result<Key, Error> {
        self.shop(|shop| shop.receive(token, For::Anything))
    }

    pub fn receive_for(&mut self, token: &Token, invoice: Id) -> Result<Key, Error> {
        self.shop(|shop| shop.receive(token, For::Invoice(invoice)))
    }

    pub fn settle(&mut self, payment: impl Names) -> Result<(), Error> {
        self.shop(|shop| shop.settle(payment.key()))
    }

    pub fn standing(&mut self, order: impl Names) -> Result<Option<Standing>, Error> {
        self.shop(|shop| shop.standing(order.key()))
    }

    pub fn rescan(&mut self, gap: u64) -> Result<(), Error> {
        self.shop(|shop| shop.rescan(gap))
    }

    pub fn refresh(&mut self) {
        self.read(|shop| shop.upkeep());
    }

    pub fn look_for_new_keysets(&mut self) {
        self.read(|shop| shop.ask_bank_again());
    }

    pub fn balance(&mut self) -> Balance {
        self.read(|shop| shop.balance())
    }

    pub fn coins(&mut self) -> Vec<Coin> {
        self.read(|shop| shop.coins())
    }

    pub fn seed(&mut self) -> Seed {
        self.read(|shop| shop.settings().seed.clone())
    }

    pub fn scan_gap(&mut self) -> Option<u64> {
        self.read(|shop| shop.scan_gap())
    }

    pub fn was_surprised(&mut self) -> bool {
        self.read(|shop| shop.was_surprised())
    }

    pub fn is_up_to_date(&mut self) -> bool {
        self.read(|shop| shop.is_up_to_date())
    }

    pub fn refreshes(&mut self) -> usize {
        self.read(|shop| shop.working().filter(|(_, order)| order.task == Task::Refresh).count())
    }

    pub fn unsettled(&mut self) -> Vec<Key> {
        self.read(|shop| shop.unsettled().unwrap().into_iter().map(|(key, _)| key).collect())
    }

    /// Each event's kind, order and amount.
    pub fn history(&mut self) -> Vec<(EventKind, Key, u128)> {
        self.read(|shop| shop.events(None, usize::MAX).unwrap().iter().map(|it| (it.kind, it.key, it.amount)).collect())
    }

    /// The payments that it has taken back by itself.
    pub fn lapsed(&mut self) -> Vec<(Key, u128)> {
        self.history()
            .into_iter()
            .filter(|event| event.0 == EventKind::Lapsed)
            .map(|event| (event.1, event.2))
            .collect()
    }

    pub fn task(&mut self, order: impl Names) -> Task {
        self.read(|shop| shop.order(order.key()).unwrap().unwrap().task)
    }

    pub fn deadline(&mut self, payment: Id) -> Option<u64> {
        let Task::Pay(payment) = self.task(payment) else { panic!("no payment") };
        payment.deadline
    }

    pub fn short_lock(&mut self, key: Key) -> Option<ShortLock> {
        let Task::Receive(receive) = self.task(key) else { panic!("no token") };
        receive.short_lock
    }
}

pub struct User {
    pub disk: SimDisk,
    pub wallet: Driver,
}

impl User {
    pub fn start(bank: &mut Bank, disk: SimDisk, open: impl FnOnce(&SimDisk, &Bank) -> Driver) -> Self {
        let mut user = Self { wallet: open(&disk, bank), disk };
        user.work(bank).unwrap();
        user
    }

    pub fn create(bank: &mut Bank, seed: u8) -> Self {
        Self::start(bank, SimDisk::new(seed.into()), |disk, bank| Driver::create(disk, bank, seed, |_| Ok(())))
    }

    pub fn restore(bank: &mut Bank, seed: u8, origin: Origin, gap: u64) -> Self {
        Self::start(bank, SimDisk::new(0), |disk, bank| Driver::restore(disk, bank, seed, origin, gap))
    }

    pub fn open(bank: &mut Bank, disk: SimDisk) -> Self {
        Self::start(bank, disk, |disk, _| Driver::open(disk))
    }

    /// A snapshot of its folder, opened by a wallet that is not told so.
    pub fn copy(&self, bank: &mut Bank) -> Self {
        Self::open(bank, self.copy_of_disk())
    }

    pub fn noticed_copy(bank: &mut Bank, disk: SimDisk) -> Self {
        let mut user = Self { wallet: Driver::open(&disk), disk };
        user.wallet.shop(|shop| shop.suspect_copy()).unwrap();
        user.work(bank).unwrap();
        user
    }

    pub fn copy_of_disk(&self) -> SimDisk {
        self.disk.copy()
    }

    /// Answers the wallet's requests until it has none, or only those of orders that wait for a thaw or a locktime.
    pub fn work(&mut self, bank: &mut Bank) -> Result<(), Error> {
        let mut doubts = BTreeMap::new();
        for _ in 0..10_000 {
            let mut requests = self.wallet.requests()?;
            requests.retain(|request| !request.is_blocked || doubts.get(&request.ticket.subject) < Some(&2));
            let mut has_moved = false;
            for Request { ticket, call, .. } in requests {
                let count: &mut u32 = doubts.entry(ticket.subject).or_default();
                let doubt = self.wallet.handle(ticket, bank.answer(&call))?;
                *count += u32::from(doubt.is_some());
                has_moved |= doubt.is_none() || *count < 3;
            }
            if !has_moved {
                return Ok(());
            }
        }
        panic!("the wallet goes round in a circle");
    }

    /// Answers all of the wallet's requests but one, whose reply is late.
    pub fn work_but_for(&mut self, bank: &mut Bank, late: &Request) {
        while let Some(request) = self.wallet.requests().unwrap().into_iter().find(|request| request != late) {
            assert_eq!(self.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap(), None);
        }
    }

    /// Answers the wallet's requests until it makes such a one, and returns that.
    pub fn answer_until(&mut self, bank: &mut Bank, is_wanted: impl Fn(&Call) -> bool) -> Request {
        loop {
            let request = self.wallet.requests().unwrap().remove(0);
            if is_wanted(&request.call) {
                return request;
            }
            assert_eq!(self.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap(), None);
        }
    }

    pub fn next_swap(&mut self, bank: &mut Bank) -> Request {
        self.answer_until(bank, |call| matches!(call, Call::Swap(_)))
    }

    /// Does what every command does first.
    pub fn catch_up(&mut self, bank: &mut Bank) {
        self.restart(bank);
        self.wallet.refresh();
        self.work(bank).unwrap();
    }

    pub fn fund(&mut self, bank: &mut Bank, amount: u64) {
        let token = bank.issue(amount);
        assert!(matches!(self.receive(bank, &token).unwrap(), Ending::Cleared { .. }));
    }

    /// Gives an order, and works until it can go no further.
    pub fn order(
        &mut self,
        bank: &mut Bank,
        give: impl Fn(&mut Shop) -> Result<Key, Error>,
    ) -> Result<Standing, Error> {
        // It may have to ask the bank first, then scan, and then ask again.
        for _ in 0..4 {
            match self.wallet.shop(&give) {
                Err(Error::NotReady) => self.work(bank)?,
                key => return self.finish(bank, key?),
            }
        }
        Err(Error::NotReady)
    }

    pub fn send(&mut self, bank: &mut Bank, amount: u64) -> (Key, Token) {
        let key = self.wallet.send(amount).unwrap();
        let Standing::Handed(token) = self.finish(bank, key).unwrap() else { panic!("no token") };
        (key, token)
    }

    pub fn fail_to_send(&mut self, bank: &mut Bank, amount: u64) -> Obstacle {
        let standing = self.order(bank, |shop| shop.send(None, amount)).unwrap();
        let Standing::Ended(Ending::NotStarted(obstacle)) = standing else { panic!("{standing:?}") };
        obstacle
    }

    pub fn restart(&mut self, bank: &mut Bank) {
        self.disk.crash();
        self.wallet = Driver::open(&self.disk);
        self.work(bank).unwrap();
    }

    pub fn finish(&mut self, bank: &mut Bank, order: impl Names) -> Result<Standing, Error> {
        self.work(bank)?;
        Ok(self.wallet.standing(order)?.unwrap())
    }

    pub fn pay(&mut self, bank: &mut Bank, invoice: &Invoice) -> Result<Token, Error> {
        let Standing::Handed(token) = self.order(bank, |shop| shop.pay(invoice))? else { panic!("no token") };
        Ok(token.to_string().parse().unwrap())
    }

    pub fn receive(&mut self, bank: &mut Bank, token: &Token) -> Result<Ending, Error> {
        self.order(bank, |shop| shop.receive(token, For::Anything)).map(closed)
    }

    pub fn settle(&mut self, bank: &mut Bank, payment: impl Names) -> Result<Ending, Error> {
        self.wallet.settle(payment)?;
        self.finish(bank, payment).map(closed)
    }

    pub fn evidence_of_settle(&mut self, bank: &mut Bank, payment: impl Names) -> Evidence {
        self.settle(bank, payment).unwrap();
        self.wallet.read(|shop| shop.evidence(payment.key()).unwrap().unwrap())
    }

    pub fn evidence_of_receive(&mut self, bank: &mut Bank, token: &Token) -> Evidence {
        let key = self.wallet.receive(token).unwrap();
        self.work(bank).unwrap();
        self.wallet.read(|shop| shop.evidence(key).unwrap().unwrap())
    }

    pub fn available(&mut self) -> u128 {
        self.wallet.balance().available
    }
}

pub fn closed(standing: Standing) -> Ending {
    let Standing::Ended(ending) = standing else { panic!("still {standing:?}") };
    ending
}

pub fn cleared(amount: u64) -> Ending {
    Ending::Cleared { amount, by_copy: false }
}

pub fn is_refused(ending: &Ending, code: Code) -> bool {
    match ending {
        Ending::Refused(Reason::Spent(_)) => code == Code::AlreadySpent,
        Ending::Refused(Reason::SalePaid) => code == Code::SaleCollected,
        Ending::Refused(Reason::Expired) => code == Code::KeysetExpired,
        Ending::Refused(Reason::Bank(refusal)) => refusal.is(code),
        _ => false,
    }
}

/// A bank, a payer who was given 1,000, and a payee.
pub fn world(fee_ppk: u64) -> (Bank, User, User) {
    let mut bank = Bank::new(fee_ppk);
    let [mut payer, payee] = [1, 2].map(|seed| User::create(&mut bank, seed));
    payer.fund(&mut bank, 1000);
    (bank, payer, payee)
}

/// The same, once the payer has made a token for an invoice of 21.
pub fn paid(lock_seconds: Option<u32>) -> (Bank, User, User, Id, Token) {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, lock_seconds).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    (bank, payer, payee, invoice.id(), token)
}
