//! Drives a wallet's [main](MAIN) shop over HTTP, one request at a time, as a command does.

use super::naming::naming_key;
use super::patience::Patience;
use super::{Batch, Error, Key, MAIN, Request, Shop, Standing, Subject, Task, Wallet};
use crate::{Call, Client, Outcome, backoff, seeded};
use std::time::{Duration, Instant};

/// How long it goes on before it asks for the keysets and the time again, to learn of freezes and of archived keysets.
const FACTS_LAST: Duration = Duration::from_secs(3);

/// What a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    Order(Key),
    /// The keysets, the time, and the work that keeps the shop's own coins safe. Other orders get one try.
    Upkeep,
    /// The same and the scan, with every order that can end now.
    Everything,
}

/// How hard a request is tried.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effort {
    Insist,
    Once,
}

/// A wallet with a line to its bank.
#[derive(Debug)]
pub struct Online {
    /// Keeps the orders.
    pub wallet: Wallet,
    client: Client,
    patience: Patience,
    /// Whether all its waits share one deadline.
    is_one_command: bool,
    requests: Vec<Request>,
    /// Why the last request that went unanswered did.
    doubt: String,
    informed_at: Instant,
}

impl Online {
    /// Each wait for the bank ends within about `patience` of its last progress.
    pub fn new(wallet: Wallet, client: Client, patience: Duration) -> Self {
        Self {
            wallet,
            client: client.with_patience(Duration::ZERO),
            patience: Patience::new(patience),
            is_one_command: false,
            requests: Vec::new(),
            doubt: String::new(),
            informed_at: Instant::now(),
        }
    }

    /// Gives all its waits one deadline.
    pub fn for_one_command(self) -> Self {
        Self { is_one_command: true, ..self }
    }

    /// Its link to the bank, which makes one attempt at each call.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The URLs of the bank's gateways.
    pub fn gateways(&self) -> &[String] {
        self.client.gateways()
    }

    /// Why the bank has not answered, when an order is still working.
    pub fn doubt(&self) -> &str {
        &self.doubt
    }

    /// One turn, in which nothing is sent.
    pub fn shop<T>(&mut self, work: impl FnOnce(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        self.wallet.with_shop(MAIN, work)
    }

    /// Whether an answer has shown that a copy of the wallet has been at work, so that it began a scan by itself.
    pub fn began_scan(&mut self) -> bool {
        self.shop(|shop| Ok(shop.was_surprised())).unwrap_or(false)
    }

    /// Finishes every order that can end, refreshes old coins, takes back overdue payments and asks about all that is
    /// unsettled. Returns whether the shop is now [up to date](Shop::is_up_to_date).
    pub fn catch_up(&mut self) -> Result<bool, Error> {
        self.begin()?;
        self.tell(|shop| {
            shop.check_all();
            shop.probe();
        })?;
        loop {
            self.pursue(Aim::Everything, |_| Ok(false))?;
            if !self.shop(|shop| Ok(shop.may_be_behind()))? || !self.wait_for_better_facts()? {
                return self.shop(|shop| Ok(shop.is_up_to_date()));
            }
        }
    }

    /// Works on the scan, and on all that it finds to do. Returns whether that has ended, and the words restore every coin.
    pub fn finish_scan(&mut self) -> Result<bool, Error> {
        self.begin()?;
        self.pursue(Aim::Everything, |_| Ok(false))?;
        self.shop(|shop| Ok(shop.scan_gap().is_none() && !shop.has_coins_to_move()))
    }

    /// Gives the shop an order. If that needs the bank, it first hears from that and does its upkeep.
    pub fn order<T>(&mut self, give: impl Fn(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        let mut given = self.shop(&give);
        if matches!(given, Err(Error::NotReady)) {
            self.begin()?;
        }
        while matches!(given, Err(Error::NotReady)) {
            self.pursue(Aim::Upkeep, |_| Ok(false))?;
            given = self.shop(&give);
            if matches!(given, Err(Error::NotReady)) && self.shop(|shop| Ok(shop.scan_gap().is_some()))? {
                self.pursue(Aim::Everything, |shop| Ok(shop.scan_gap().is_none()))?;
                given = self.shop(&give);
            }
            if matches!(given, Err(Error::NotReady)) && !self.wait_for_better_facts()? {
                break;
            }
        }
        given
    }

    /// Works on one order until it is no longer [working](Standing::Working), or patience runs out. Any coins that must
    /// be moved are moved then, and any names that it still owes are used up.
    pub fn finish(&mut self, key: Key) -> Result<Standing, Error> {
        let naming = naming_key(key);
        self.work_on(key)?;
        let is_naming =
            |shop: &mut Shop| Ok(shop.standing(naming)? == Some(Standing::Working) && shop.obstacle(naming).is_none());
        if self.shop(is_naming)? {
            self.work_on(naming)?;
        }
        self.shop(|shop| match is_naming(shop)? {
            true => Ok(Standing::Working),
            false => shop.standing(key)?.ok_or(Error::NoSuchPayment(key.id())),
        })
    }

    /// The same, for an order that may leave no record.
    pub fn work_on(&mut self, key: Key) -> Result<(), Error> {
        self.renew();
        let is_working = |shop: &mut Shop| shop.working().any(|(other, _)| other == key);
        if self.shop(|shop| Ok(is_working(shop)))? {
            self.tell(|shop| shop.upkeep())?;
            self.pursue(Aim::Order(key), |shop| Ok(!is_working(shop)))?;
        }
        if self.shop(|shop| Ok(shop.has_coins_to_move() && !is_working(shop)))? {
            self.pursue(Aim::Upkeep, |shop| Ok(!shop.has_coins_to_move()))?;
        }
        Ok(())
    }

    /// Returns once a payment's coins are spent, or after `time`.
    pub fn wait_for_payee(&mut self, key: Key, time: Duration) -> Result<(), Error> {
        let (began, mut jitter, mut polls) = (Instant::now(), seeded(), 0);
        let left = || time.saturating_sub(began.elapsed());
        while !left().is_zero() && matches!(self.shop(|shop| shop.standing(key))?, Some(Standing::Handed(_))) {
            if polls > 0 {
                std::thread::sleep(backoff(polls, &mut jitter).min(left()));
            }
            polls += 1;
            self.shop(|shop| shop.check(key))?;
            let patience = std::mem::replace(&mut self.patience, Patience::new(left()));
            let polled = self.pursue(Aim::Order(key), |shop| Ok(shop.working().all(|(other, _)| other != key)));
            self.patience = patience;
            polled?;
        }
        self.patience.renew();
        Ok(())
    }

    /// Begins its deadline again, after a wait that was not for the bank.
    pub fn renew_patience(&mut self) {
        self.patience.renew();
    }

    fn renew(&mut self) {
        if !self.is_one_command {
            self.patience.renew();
        }
    }

    fn begin(&mut self) -> Result<(), Error> {
        self.renew();
        self.ask_bank_again()
    }

    fn ask_bank_again(&mut self) -> Result<(), Error> {
        self.informed_at = Instant::now();
        self.tell(|shop| {
            shop.ask_bank_again();
            shop.upkeep();
        })
    }

    fn tell(&mut self, work: impl FnOnce(&mut Shop)) -> Result<(), Error> {
        self.shop(|shop| {
            work(shop);
            Ok(())
        })
    }

    /// Pauses, and has the shop ask for the keysets and the time again. Returns whether there was any patience left.
    fn wait_for_better_facts(&mut self) -> Result<bool, Error> {
        if self.shop(|shop| Ok(shop.may_be_behind()))? {
            self.doubt = "the gateway may be cut off, and its time or its list of keysets old".into();
        }
        let has_time = self.patience.pause();
        has_time.then(|| self.ask_bank_again()).transpose().map(|_| has_time)
    }

    /// The one wait. It sends requests until the shop `has_enough`, or nothing that `aim` needs is worth sending.
    fn pursue(&mut self, aim: Aim, mut has_enough: impl FnMut(&mut Shop) -> Result<bool, Error>) -> Result<(), Error> {
        while !self.shop(&mut has_enough)? {
            let Some(request) = self.next_request(aim)? else { break };
            if self.informed_at.elapsed() > FACTS_LAST
                && !self.patience.is_over()
                && !request.ticket.subject.is_of_bank()
            {
                self.ask_bank_again()?;
            }
            self.attempt(&request)?;
        }
        Ok(())
    }

    /// Of the requests that are worth sending, the one that has failed least. A scan's come last, as they take longest.
    fn next_request(&mut self, aim: Aim) -> Result<Option<Request>, Error> {
        self.requests.extend(self.wallet.requests());
        let (requests, patience) = (&mut self.requests, &self.patience);
        self.wallet.with_shop(MAIN, |shop| {
            requests.retain(|request| shop.awaits(request.ticket));
            let is_waiting = |key| requests.iter().all(|request| request.ticket.subject != Subject::Order(key));
            let is_own_waiting = matches!(aim, Aim::Order(key) if is_waiting(key));
            let rank = |request: &Request| {
                let (effort, failures) = (effort(shop, aim, is_own_waiting, request)?, patience.failures(request));
                let is_due = match effort {
                    Effort::Insist => patience.allows(request),
                    Effort::Once => failures == 0 && !patience.has_met_silence(),
                };
                is_due.then_some((failures, request.ticket.subject.is_of_scan(), effort))
            };
            let due = requests.iter().filter_map(|request| Some((rank(request)?, request)));
            let is_futile = patience.is_over() && patience.was_last_silent();
            Ok(due.min_by_key(|(rank, _)| *rank).filter(|_| !is_futile).map(|(_, request)| request.clone()))
        })
    }

    fn attempt(&mut self, request: &Request) -> Result<(), Error> {
        let (was_informed, bank) = self.shop(|shop| Ok((shop.is_informed(), shop.settings().receipt_key)))?;
        let attempt = self.patience.begin(request, &self.client);
        let (_, outcome) = Batch::from(request.clone()).perform(&self.client, attempt.limit, &bank).remove(0);
        let has_moved_on =
            matches!(outcome, Outcome::Unknown(_)) || matches!(&outcome, Outcome::Cleared(it) if it.is_old());
        let is_lock_or_freeze = request.is_blocked && !matches!(request.call, Call::Swap(_));
        let doubt = self.wallet.turn(|turn| turn.answer_or_retry(request.ticket, outcome))?;
        match doubt {
            None if self.patience.note_answer(request, was_informed, request.ticket.subject.is_of_scan()) => {}
            None if self.doubt.is_empty() => self.doubt = "the bank's answers go round in a circle".into(),
            None => {}
            Some(doubt) => {
                if !has_moved_on && !is_lock_or_freeze {
                    self.client.try_next_gateway();
                }
                self.doubt = doubt;
                self.patience.note_failure(request, &attempt);
            }
        }
        Ok(())
    }
}

/// An order that `is_own_waiting` asks nothing, since it needs a scan or other swaps to end.
fn effort(shop: &Shop, aim: Aim, is_own_waiting: bool, request: &Request) -> Option<Effort> {
    let is_pressing = |key| {
        shop.working().find(|(other, _)| *other == key).is_some_and(|(_, order)| match &order.task {
            Task::Refresh | Task::Naming(_) => true,
            Task::Pay(payment) => payment.token.is_empty() || payment.settling.as_ref().is_some_and(|it| it.is_overdue),
            _ => false,
        })
    };
    match (aim, request.ticket.subject) {
        (_, subject) if subject.is_of_bank() => Some(Effort::Insist),
        // With one request at a time, the most pressing walk is best finished first.
        (_, walk @ Subject::Walk(_)) if shop.has_asked(Subject::Scan) || !shop.is_first_walk(walk) => None,
        (Aim::Order(_) | Aim::Upkeep, Subject::Withheld) => None,
        (Aim::Order(own), Subject::Order(key)) if own == key => Some(Effort::Insist),
        (Aim::Order(_), _) if !is_own_waiting => None,
        (_, subject) if request.is_blocked && !matches!(subject, Subject::Walk(_)) => Some(Effort::Once),
        (Aim::Upkeep, subject) if subject.is_of_scan() && shop.scan_gap().is_some() => {
            shop.has_coins_to_move().then_some(Effort::Insist)
        }
        (Aim::Upkeep, Subject::Names | Subject::Quote) => Some(Effort::Insist),
        (Aim::Upkeep, Subject::Order(key)) if is_pressing(key) => Some(Effort::Insist),
        (Aim::Upkeep, _) => Some(Effort::Once),
        _ => Some(Effort::Insist),
    }
}
