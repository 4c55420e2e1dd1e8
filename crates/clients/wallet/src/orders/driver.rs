//! Drives a wallet's [main](MAIN) shop over a [`Link`], one request at a time. The commands and the library both use it.

use super::naming::naming_key;
use super::patience::{Attempt, Patience};
use super::{Batch, Error, Key, MAIN, Request, Shop, Standing, Subject, Task, Wallet, unchecked};
use crate::{Answer, Call, Link, Outcome, backoff, seeded, unix_now};
use std::time::Duration;
use web_time::{Instant, SystemTime};

/// How long it goes on before it asks for the keysets and the time again, to learn of freezes and of archived keysets.
const FACTS_LAST: Duration = Duration::from_secs(3);

/// What a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    Order(Key),
    /// The keysets and the time alone.
    Facts,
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

/// Makes a wallet's turns durable, if its storage is asynchronous.
#[expect(async_fn_in_trait, reason = "a browser's futures cannot be sent between threads")]
pub trait Save {
    /// Returns once the wallet's [unsaved rows](Wallet::take_unsaved) are durable. A [`Driver`] calls it before it sends anything.
    async fn save(&self, wallet: &mut Wallet) -> Result<(), Error>;
}

/// A wallet with a line to its bank.
#[derive(Debug)]
pub struct Driver<L> {
    /// Keeps the orders.
    pub wallet: Wallet,
    link: L,
    pub(super) patience: Patience,
    /// Whether all its waits share one deadline.
    is_one_command: bool,
    requests: Vec<Request>,
    /// Why the last request that went unanswered did.
    doubt: String,
    /// By the wall clock, since a monotonic one may stand still while a phone sleeps.
    informed_at: SystemTime,
}

impl<L: Link + Save> Driver<L> {
    /// Each wait for the bank ends within about `patience` of its last progress.
    pub fn new(wallet: Wallet, link: L, patience: Duration) -> Self {
        Self {
            wallet,
            link,
            patience: Patience::new(patience),
            is_one_command: false,
            requests: Vec::new(),
            doubt: String::new(),
            informed_at: SystemTime::now(),
        }
    }

    /// Gives all its waits one deadline.
    pub fn for_one_command(self) -> Self {
        Self { is_one_command: true, ..self }
    }

    /// Its link to the bank.
    pub fn link(&self) -> &L {
        &self.link
    }

    /// Makes every turn so far durable. Whoever hands out a result calls this first.
    pub async fn save(&mut self) -> Result<(), Error> {
        self.link.save(&mut self.wallet).await
    }

    /// The URLs of the bank's gateways.
    pub fn gateways(&self) -> &[String] {
        self.link.gateways()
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
    pub async fn catch_up(&mut self) -> Result<bool, Error> {
        self.begin()?;
        self.shop(|shop| {
            shop.check_all();
            shop.probe();
            shop.check_old_withdrawals()
        })?;
        loop {
            self.pursue(Aim::Everything, |_| Ok(false)).await?;
            if !self.shop(|shop| Ok(shop.may_be_behind()))? || !self.wait_for_better_facts().await? {
                return self.shop(|shop| Ok(shop.is_up_to_date()));
            }
        }
    }

    /// Works on the scan, and on all that it finds to do. Returns whether that has ended, and the words restore every coin.
    pub async fn finish_scan(&mut self) -> Result<bool, Error> {
        self.begin()?;
        self.pursue(Aim::Everything, |_| Ok(false)).await?;
        self.shop(|shop| Ok(shop.scan_gap().is_none() && !shop.has_coins_to_move()))
    }

    /// Works on the scan until the shop [can pay](Shop::has_made_first_pass), or patience runs out.
    pub async fn make_first_pass(&mut self) -> Result<(), Error> {
        self.tell(|shop| shop.put_payments_first(true))?;
        self.pursue(Aim::Everything, |shop| Ok(shop.has_made_first_pass())).await
    }

    /// Takes the scan one request further. Returns `false` if there is no scan, or the bank has failed to answer.
    pub async fn advance_scan(&mut self) -> Result<bool, Error> {
        // Its caller may have paused for any time since the last step.
        self.patience.renew();
        if self.are_facts_old() {
            self.ask_bank_again()?;
        }
        while self.doubt.is_empty()
            && self.shop(|shop| Ok(shop.scan_gap().is_some()))?
            && let Some(request) = self.next_request(Aim::Everything)?
        {
            self.attempt(&request).await?;
            if request.ticket.subject.is_of_scan() {
                return Ok(self.doubt.is_empty());
            }
        }
        Ok(false)
    }

    /// Begins another of the calls that a long-lived wallet takes, as if the wallet had just been opened.
    ///
    /// A call stops once its own order has ended, and may leave coins held for a refresh, a question unsent, or the bank's time
    /// of that moment. Any of those would mislead a later call, so only the stored rows are carried over.
    pub fn begin_call(&mut self) {
        self.wallet.close_shops();
        self.requests.clear();
        self.doubt.clear();
        self.patience.renew();
        self.informed_at = SystemTime::now();
    }

    /// Closes the wallet, and gives back the link, which knows the gateways that have failed.
    pub fn into_link(self) -> L {
        self.link
    }

    /// Gives the shop an order. If that needs the bank, it first hears from that and does its upkeep.
    pub async fn order<T>(&mut self, give: impl Fn(&mut Shop) -> Result<T, Error>) -> Result<T, Error> {
        let mut given = self.shop(&give);
        if matches!(given, Err(Error::NotReady)) {
            self.begin()?;
        }
        while matches!(given, Err(Error::NotReady)) {
            self.pursue(Aim::Upkeep, |_| Ok(false)).await?;
            given = self.shop(&give);
            if matches!(given, Err(Error::NotReady)) && self.shop(|shop| Ok(shop.scan_gap().is_some()))? {
                self.pursue(Aim::Everything, |shop| Ok(shop.scan_gap().is_none())).await?;
                given = self.shop(&give);
            }
            if matches!(given, Err(Error::NotReady)) && !self.wait_for_better_facts().await? {
                break;
            }
        }
        given
    }

    /// Works on one order until it is no longer [working](Standing::Working), or patience runs out. Any coins that must
    /// be moved are moved then, and any names that it still owes are used up.
    pub async fn finish(&mut self, key: Key) -> Result<Standing, Error> {
        let naming = naming_key(key);
        self.work_on(key).await?;
        let is_naming =
            |shop: &mut Shop| Ok(shop.standing(naming)? == Some(Standing::Working) && shop.obstacle(naming).is_none());
        if self.shop(is_naming)? {
            self.work_on(naming).await?;
        }
        self.shop(|shop| match is_naming(shop)? {
            true => Ok(Standing::Working),
            false => shop.standing(key)?.ok_or(Error::NoSuchPayment(key.id())),
        })
    }

    /// Like [`Self::finish`], for a caller that will hand a token over. It first has the bank confirm one that may be overdue, or that
    /// a copy of the wallet may have [taken back](unchecked).
    pub async fn finish_and_confirm(&mut self, key: Key) -> Result<Standing, Error> {
        let mut standing = self.finish(key).await?;
        // This machine's clock is only a cause to ask. The bank's decides whether the token is taken back.
        let is_overdue = |shop: &mut Shop| Ok(shop.payment(key)?.is_some_and(|it| shop.is_overdue(&it, unix_now())));
        if matches!(standing, Standing::Handed(_)) && self.shop(is_overdue)? {
            self.catch_up().await?;
            standing = self.finish(key).await?;
        }
        if matches!(standing, Standing::Handed(_)) && self.shop(|shop| unchecked::has(shop, key))? {
            self.shop(|shop| shop.check(key))?;
            standing = self.finish(key).await?;
            if standing != Standing::Working {
                self.shop(|shop| unchecked::remove(shop, key))?;
            }
        }
        Ok(standing)
    }

    /// Works on the deposits that a lost copy of the wallet may have asked for.
    pub async fn work_on_guessed_deposits(&mut self) -> Result<(), Error> {
        for guess in self.shop(|shop| Ok(shop.guessed_deposits()))? {
            self.work_on(guess).await?;
        }
        Ok(())
    }

    /// Like [`Self::finish`], for an order that may leave no record.
    pub async fn work_on(&mut self, key: Key) -> Result<(), Error> {
        self.renew();
        let is_working = |shop: &mut Shop| shop.working().any(|(other, _)| other == key);
        if self.shop(|shop| Ok(is_working(shop)))? {
            self.tell(|shop| shop.upkeep())?;
            self.pursue(Aim::Order(key), |shop| Ok(!is_working(shop))).await?;
        }
        if self.shop(|shop| Ok(shop.has_coins_to_move() && !is_working(shop)))? {
            self.pursue(Aim::Upkeep, |shop| Ok(!shop.has_coins_to_move())).await?;
        }
        Ok(())
    }

    /// Returns once a payment's coins are spent, or after `time`.
    pub async fn wait_for_payee(&mut self, key: Key, time: Duration) -> Result<(), Error> {
        let (began, mut jitter, mut polls) = (Instant::now(), seeded(), 0);
        let left = || time.saturating_sub(began.elapsed());
        while !left().is_zero() && matches!(self.shop(|shop| shop.standing(key))?, Some(Standing::Handed(_))) {
            if polls > 0 {
                self.link.sleep(backoff(polls, &mut jitter).min(left())).await;
            }
            polls += 1;
            self.shop(|shop| shop.check(key))?;
            let patience = std::mem::replace(&mut self.patience, Patience::new(left()));
            let polled = self.pursue(Aim::Order(key), |shop| Ok(shop.working().all(|(other, _)| other != key))).await;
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
        self.informed_at = SystemTime::now();
        self.tell(|shop| {
            shop.ask_bank_again();
            shop.upkeep();
        })
    }

    fn are_facts_old(&self) -> bool {
        !self.informed_at.elapsed().is_ok_and(|age| age <= FACTS_LAST)
    }

    fn tell(&mut self, work: impl FnOnce(&mut Shop)) -> Result<(), Error> {
        self.shop(|shop| {
            work(shop);
            Ok(())
        })
    }

    /// Pauses, and has the shop ask for the keysets and the time again. Returns whether there was any patience left.
    async fn wait_for_better_facts(&mut self) -> Result<bool, Error> {
        if self.shop(|shop| Ok(shop.may_be_behind()))? {
            self.doubt = "the gateway may be cut off, and its time or its list of keysets old".into();
        }
        let has_time = !self.patience.is_over();
        self.link.sleep(self.patience.pause()).await;
        has_time.then(|| self.ask_bank_again()).transpose().map(|_| has_time)
    }

    /// The one wait. It sends requests until the shop `has_enough`, or nothing that `aim` needs is worth sending.
    async fn pursue(
        &mut self,
        aim: Aim,
        mut has_enough: impl FnMut(&mut Shop) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        while !self.shop(&mut has_enough)? {
            let Some(request) = self.next_request(aim)? else { break };
            if self.are_facts_old() && !self.patience.is_over() && !request.ticket.subject.is_of_bank() {
                self.ask_bank_again()?;
            }
            self.attempt(&request).await?;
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

    async fn attempt(&mut self, request: &Request) -> Result<(), Error> {
        let (attempt, outcome) = self.send(request).await?;
        // The shop may have asked by an old list of keysets. With a new one it asks something else, so this is no failure.
        if outcome.is_too_old() {
            self.hear_facts_again().await?;
            if self.shop(|shop| Ok(shop.asks_of_archived(request.ticket)))?
                && self.patience.note_answer(request, true, false)
            {
                return self.wallet.turn(|turn| turn.retry(request.ticket));
            }
        }
        self.take(request, &attempt, outcome)
    }

    async fn hear_facts_again(&mut self) -> Result<(), Error> {
        self.ask_bank_again()?;
        while let Some(request) = self.next_request(Aim::Facts)? {
            let (attempt, outcome) = self.send(&request).await?;
            self.take(&request, &attempt, outcome)?;
        }
        Ok(())
    }

    async fn send(&mut self, request: &Request) -> Result<(Attempt, Outcome<Answer>), Error> {
        let bank = self.shop(|shop| Ok(shop.settings().receipt_key))?;
        self.link.pin(bank);
        // A swap that was sent and not saved could never be repeated, so its coins would be lost with the reply.
        self.save().await?;
        let attempt = self.patience.begin(request, &self.link).await;
        let batch = self.batch_for(request);
        let mut outcomes = batch.split(batch.call().attempt(&self.link, attempt.limit).await);
        let (_, outcome) = outcomes.remove(0);
        // The others count as unsent if it fails, and any doubt about one comes up again in its own attempt.
        outcomes.retain(|(_, outcome)| matches!(outcome, Outcome::Cleared(_)));
        if !outcomes.is_empty() {
            self.wallet
                .turn(|turn| outcomes.into_iter().try_for_each(|(ticket, it)| turn.answer(ticket, it).map(drop)))?;
        }
        Ok((attempt, outcome))
    }

    /// A request goes alone, so that the bank cannot link two orders. But a scan has linked the payments that it rebuilds, and may
    /// find hundreds.
    fn batch_for(&self, request: &Request) -> Batch {
        let may_share = request.is_of_rebuild && self.patience.failures(request) == 0;
        let others = self.requests.iter().filter(|it| may_share && it.is_of_rebuild && it.ticket != request.ticket);
        Batch::of([request].into_iter().chain(others).cloned().collect()).remove(0)
    }

    fn take(&mut self, request: &Request, attempt: &Attempt, outcome: Outcome<Answer>) -> Result<(), Error> {
        let was_informed = self.wallet.peek(MAIN, |shop| Ok(shop.is_informed()))?;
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
                    self.link.try_next_gateway();
                }
                self.doubt = doubt;
                self.patience.note_failure(request, attempt);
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
        (Aim::Facts, _) => None,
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
