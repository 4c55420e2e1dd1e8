//! Drives a [`Wallet`] over HTTP, on the machine's clock.

use crate::{Client, Closing, Error, Id, Outcome, Standing, Wallet, backoff, seeded, serial};
use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};
use tallow_cashu::StatusRequest;

/// Unix time in seconds.
pub fn unix_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// A wallet with a line to its bank.
#[derive(Debug)]
pub struct Online {
    /// Takes the orders.
    pub wallet: Wallet,
    client: Client,
    patience: Duration,
    /// Why the last request that went unanswered did.
    doubt: String,
    began_scan: bool,
}

impl Online {
    /// Each wait for the bank lasts at most about `patience`.
    pub fn new(wallet: Wallet, client: Client, patience: Duration) -> Self {
        Self { wallet, client: client.with_patience(Duration::ZERO), patience, doubt: String::new(), began_scan: false }
    }

    /// Why the bank has not answered, when a deal is still open.
    pub fn doubt(&self) -> &str {
        &self.doubt
    }

    /// Whether an answer has shown that the wallet's files were out of date, so that it began a scan by itself.
    pub fn began_scan(&self) -> bool {
        self.began_scan
    }

    /// Learns the bank's keysets, gives every unfinished deal a try, refreshes old coins and takes back overdue
    /// payments. Returns whether the wallet is now ready for orders.
    pub fn catch_up(&mut self) -> Result<bool, Error> {
        self.wallet.look_for_new_keysets();
        self.work(None, true)?;
        match self.wallet.refresh() {
            Err(Error::NotReady) => return Ok(false),
            refreshing => refreshing?,
        }
        self.work(None, true)?;
        Ok(self.wallet.scan_gap().is_none())
    }

    /// Works on each of the wallet's [refreshes](Wallet::refreshes). Returns whether they all ended.
    pub fn finish_refreshes(&mut self) -> Result<bool, Error> {
        while let Some(&id) = self.wallet.refreshes().first() {
            self.work(Some(id), false)?;
            if self.wallet.refreshes().contains(&id) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Works on one deal until it is no longer open, or patience runs out.
    pub fn finish(&mut self, id: Id) -> Result<Standing, Error> {
        self.work(Some(id), false)?;
        self.wallet.standing(id)?.ok_or(Error::NoSuchPayment(id))
    }

    /// Returns once a payment's coins are spent, or after `time`. It changes nothing.
    pub fn wait_for_payee(&mut self, id: Id, time: Duration) -> Result<(), Error> {
        let Some(Standing::Handed(token)) = self.wallet.standing(id)? else { return Ok(()) };
        let request = StatusRequest {
            ys: token.coins.iter().map(|coin| serial(&coin.secret)).collect(),
            keyset: None,
            receipts: false,
        };
        let is_spent =
            || matches!(self.client.status(&request), Outcome::Cleared(states) if states.iter().all(Option::is_some));
        let (began, mut jitter, mut polls) = (Instant::now(), seeded(), 0);
        while began.elapsed() < time && !is_spent() {
            polls += 1;
            std::thread::sleep(backoff(polls, &mut jitter).min(time.saturating_sub(began.elapsed())));
        }
        Ok(())
    }

    /// Settles a payment. `None` means that the bank has not given a final answer yet.
    pub fn settle(&mut self, id: Id) -> Result<Option<Closing>, Error> {
        self.wallet.settle(id)?;
        Ok(if let Standing::Closed(closing) = self.finish(id)? { Some(closing) } else { None })
    }

    /// Repeats the requests of `urgent`, and those that every deal waits for. With `others`, the other deals go on until
    /// they meet a doubt: one that waits for a locktime must not hold up the user.
    fn work(&mut self, urgent: Option<Id>, others: bool) -> Result<(), Error> {
        let (mut jitter, mut failures, mut stuck) = (seeded(), 0, BTreeSet::new());
        let mut last_answer = Instant::now();
        let is_urgent = |deal: Option<Id>| deal.is_none_or(|id| id == Wallet::restore_id()) || deal == urgent;
        loop {
            let mut requests = self.wallet.requests()?.into_iter();
            let wanted = |deal| is_urgent(deal) || others && !stuck.contains(&deal);
            let Some(request) = requests.find(|request| wanted(request.ticket.deal)) else { return Ok(()) };
            let was_scanning = self.wallet.scan_gap().is_some();
            let doubt = self.wallet.handle(request.ticket, self.client.perform(&request.call), unix_now())?;
            self.began_scan |= !was_scanning && self.wallet.scan_gap().is_some();
            let Some(doubt) = doubt else {
                (failures, last_answer) = (0, Instant::now());
                continue;
            };
            self.doubt = doubt;
            if !is_urgent(request.ticket.deal) {
                stuck.insert(request.ticket.deal);
                continue;
            }
            failures += 1;
            let pause = backoff(failures, &mut jitter);
            if last_answer.elapsed() + pause >= self.patience {
                return Ok(());
            }
            std::thread::sleep(pause);
        }
    }
}
