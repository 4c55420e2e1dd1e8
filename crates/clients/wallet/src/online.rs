//! Drives a [`Wallet`] over HTTP, on the machine's clock.

use crate::patience::Patience;
use crate::wallet::Chore;
use crate::{Answer, Call, Client, Closing, Error, Id, Outcome, Request, Standing, Wallet, backoff, seeded, serial};
use std::time::{Duration, Instant};
use tallow_cashu::{Code, StatusRequest};
use tallow_client::unix_now;

/// How long a scan has the line to itself. Most end within that, and then no swap needs a second one. Other work also
/// goes in such turns, between which the wallet learns of freezes and of archived keysets.
const TURN: Duration = Duration::from_secs(3);

/// What a wait is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    /// The keysets and the time.
    Facts,
    Scan,
    Deal(Id),
    /// The deals that hold the wallet's own coins. Others get one try.
    Upkeep,
    /// Every deal that can end now.
    Everything,
}

/// How hard a request is tried.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effort {
    Insist,
    Once,
}

/// How often a request has failed, and how hard it is tried. The least goes first.
type Rank = (u32, Effort);

/// A wallet with a line to its bank.
#[derive(Debug)]
pub struct Online {
    /// Takes the orders.
    pub wallet: Wallet,
    client: Client,
    patience: Patience,
    /// Whether all its waits share one deadline.
    is_one_command: bool,
    /// Why the last request that went unanswered did.
    doubt: String,
    began_scan: bool,
    /// When the wait for a scan began, or the scan last had an answer.
    scan_heard: Instant,
}

impl Online {
    /// Each wait for the bank ends within about `patience` of its last progress.
    pub fn new(wallet: Wallet, client: Client, patience: Duration) -> Self {
        Self {
            wallet,
            client: client.with_patience(Duration::ZERO),
            patience: Patience::new(patience),
            is_one_command: false,
            doubt: String::new(),
            began_scan: false,
            scan_heard: Instant::now(),
        }
    }

    pub(crate) fn for_one_command(self) -> Self {
        Self { is_one_command: true, ..self }
    }

    /// Why the bank has not answered, when a deal is still open.
    pub fn doubt(&self) -> &str {
        &self.doubt
    }

    /// Whether an answer has shown that the wallet's files were out of date, so that it began a scan by itself.
    pub fn began_scan(&self) -> bool {
        self.began_scan
    }

    /// Learns the bank's keysets, finishes every deal that can end, refreshes old coins and takes back overdue
    /// payments. Returns whether the wallet is now ready for any order: see also [`Wallet::is_up_to_date`].
    pub fn catch_up(&mut self) -> Result<bool, Error> {
        self.wallet.look_for_new_keysets();
        self.pursue(Aim::Everything, |online| {
            if online.wallet.may_be_behind() {
                online.wallet.look_for_new_keysets();
            }
            false
        })?;
        Ok(self.wallet.is_informed() && !self.is_scanning())
    }

    /// Gives the wallet an order, once it has caught up with the bank as far as that order needs.
    pub fn order<T>(&mut self, give: impl Fn(&mut Wallet) -> Result<T, Error>) -> Result<T, Error> {
        let is_early = |given: &Result<T, Error>, wallet: &Wallet| match given {
            Err(Error::Funds { .. }) => wallet.balance().tied_up > 0,
            given => matches!(given, Err(Error::NotReady)),
        };
        let mut given = give(&mut self.wallet);
        if is_early(&given, &self.wallet) {
            self.wallet.look_for_new_keysets();
            self.pursue(Aim::Upkeep, |online| {
                given = give(&mut online.wallet);
                !is_early(&given, &online.wallet)
            })?;
        }
        given
    }

    /// Works on each of the wallet's [refreshes](Wallet::refreshes). A scan may leave more, so that comes first for as
    /// long as the bank answers it, or coins wait for it. Returns whether the words now restore the wallet's coins.
    pub fn finish_refreshes(&mut self) -> Result<bool, Error> {
        if self.is_scanning() || self.wallet.has_coins_to_move() || self.wallet.awaits_thaw() {
            self.pursue(Aim::Upkeep, |online| {
                !online.wallet.has_coins_to_move() && online.scan_heard.elapsed() >= TURN
            })?;
        }
        Ok(!self.is_scanning() && !self.wallet.has_coins_to_move())
    }

    /// Works on one deal until it is no longer open, or patience runs out.
    pub fn finish(&mut self, id: Id) -> Result<Standing, Error> {
        if self.wallet.is_open(id) {
            let aim = if id == Wallet::restore_id() { Aim::Upkeep } else { Aim::Deal(id) };
            self.pursue(aim, |online| !online.wallet.is_open(id))?;
        }
        self.wallet.standing(id)?.ok_or(Error::NoSuchPayment(id))
    }

    /// Returns once a payment's coins are spent, or after `time`. It changes nothing.
    pub fn wait_for_payee(&mut self, id: Id, time: Duration) -> Result<(), Error> {
        let Some(Standing::Handed(token)) = self.wallet.standing(id)? else { return Ok(()) };
        let call = Call::Status(StatusRequest {
            ys: token.coins.iter().map(|coin| serial(&coin.secret)).collect(),
            keyset: token.coins.first().map(|coin| coin.id),
            receipts: false,
        });
        let began = Instant::now();
        let is_spent = || {
            let outcome = self.carry(&call, Patience::new(time.saturating_sub(began.elapsed())).first_limit());
            matches!(outcome, Outcome::Cleared(Answer::Status(states)) if states.iter().all(Option::is_some))
        };
        let (mut jitter, mut polls) = (seeded(), 0);
        while began.elapsed() < time && !is_spent() {
            polls += 1;
            std::thread::sleep(backoff(polls, &mut jitter).min(time.saturating_sub(began.elapsed())));
        }
        self.patience.renew();
        Ok(())
    }

    /// Settles a payment. `None` means that the bank has not given a final answer yet.
    pub fn settle(&mut self, id: Id) -> Result<Option<Closing>, Error> {
        self.wallet.settle(id)?;
        Ok(if let Standing::Closed(closing) = self.finish(id)? { Some(closing) } else { None })
    }

    fn is_scanning(&self) -> bool {
        self.wallet.scan_gap().is_some()
    }

    /// The one wait. A scan takes turns with the rest, until nothing that `aim` needs is worth sending. Whenever only
    /// the scan is, `is_enough` may end it sooner.
    fn pursue(&mut self, aim: Aim, mut is_enough: impl FnMut(&mut Self) -> bool) -> Result<(), Error> {
        if !self.is_one_command {
            self.patience.renew();
        }
        self.scan_heard = Instant::now();
        let needs_scan = |online: &Self| {
            online.is_scanning() && if let Aim::Deal(id) = aim { online.wallet.is_waiting(id) } else { true }
        };
        loop {
            let began = Instant::now();
            self.take_turn(Aim::Facts)?;
            if needs_scan(self) && self.wallet.is_informed() {
                self.take_turn(Aim::Scan)?;
                if self.is_scanning() || began.elapsed() >= TURN {
                    self.wallet.look_for_new_keysets();
                }
                self.take_turn(Aim::Facts)?;
            }
            let is_upkeep = !matches!(aim, Aim::Deal(_));
            if is_upkeep || needs_scan(self) {
                self.refresh()?;
            }
            self.take_turn(aim)?;
            // A scan that has only just begun must have its turn first.
            if is_upkeep && !self.is_scanning() {
                self.refresh()?;
            }
            if !self.insists_on(aim)? {
                let can_scan = needs_scan(self) && self.wallet.is_informed() && self.insists_on(Aim::Scan)?;
                let was_informed = self.wallet.is_informed();
                if is_enough(self) {
                    return Ok(());
                }
                if was_informed && !self.wallet.is_informed() {
                    self.doubt = "the gateway may be cut off, and its time or its list of keysets old".into();
                    if !self.patience.pause() {
                        return Ok(());
                    }
                } else if !can_scan {
                    return Ok(());
                }
            }
            // With the same number of requests in each turn, a balancer could give the same one to a dead gateway for ever.
            if seeded().bool() {
                self.wallet.look_for_new_keysets();
            }
        }
    }

    fn refresh(&mut self) -> Result<(), Error> {
        match self.wallet.refresh() {
            Err(Error::NotReady) => Ok(()),
            result => result,
        }
    }

    fn effort(&self, aim: Aim, deal: Option<Id>) -> Option<Effort> {
        let wallet = &self.wallet;
        let Some(id) = deal else {
            // A wallet that is informed asks for the time only to date a lock, and for the keysets only if its list may be old.
            return match aim {
                Aim::Deal(own) if !wallet.is_open(own) => None,
                _ if !wallet.is_informed() => Some(Effort::Insist),
                Aim::Deal(own) => wallet.is_waiting(own).then_some(Effort::Insist),
                Aim::Scan => self.is_scanning().then_some(Effort::Insist),
                Aim::Everything => Some(Effort::Insist),
                Aim::Upkeep => Some(Effort::Once),
                Aim::Facts => None,
            };
        };
        match (aim, wallet.chore(id)?) {
            (Aim::Facts, _) => None,
            _ if aim == Aim::Scan || id == Wallet::restore_id() => {
                (aim == Aim::Scan && id == Wallet::restore_id()).then_some(Effort::Insist)
            }
            (Aim::Deal(own), _) if own == id => Some(Effort::Insist),
            (Aim::Deal(own), _) if !wallet.is_waiting(own) => None,
            (_, Chore::Pressing) | (Aim::Everything, Chore::Unfinished) => Some(Effort::Insist),
            _ => Some(Effort::Once),
        }
    }

    /// The requests that are worth sending for `aim`.
    fn due(&mut self, aim: Aim) -> Result<Vec<(Rank, Request)>, Error> {
        let requests = self.wallet.requests()?;
        let rank = |request: &Request| {
            let (effort, failures) = (self.effort(aim, request.ticket.deal)?, self.patience.failures(request));
            let is_due = match effort {
                Effort::Insist => self.patience.allows(request),
                Effort::Once => failures == 0 && !self.patience.has_met_silence(),
            };
            is_due.then_some((failures, effort))
        };
        Ok(requests.into_iter().filter_map(|request| Some((rank(&request)?, request))).collect())
    }

    fn insists_on(&mut self, aim: Aim) -> Result<bool, Error> {
        let is_futile = self.patience.is_over() && self.patience.was_last_silent();
        // Any swap that has not had its try may free counters, which the next one must otherwise go beyond.
        let tries_all = self.wallet.is_short_of_counters() && !self.patience.is_over();
        Ok(!is_futile && self.due(aim)?.iter().any(|((_, effort), _)| tries_all || *effort == Effort::Insist))
    }

    fn take_turn(&mut self, aim: Aim) -> Result<(), Error> {
        let (began, mut is_owed_retry) = (Instant::now(), false);
        while std::mem::take(&mut is_owed_retry) || began.elapsed() < TURN {
            let Some((_, request)) = self.due(aim)?.into_iter().min_by_key(|(rank, _)| *rank) else { break };
            let (was_scanning, was_informed) = (self.is_scanning(), self.wallet.is_informed());
            let attempt = self.patience.begin(&request);
            let outcome = self.carry(&request.call, attempt.limit);
            let has_moved_on =
                matches!(outcome, Outcome::Unknown(_)) || matches!(&outcome, Outcome::Cleared(it) if it.is_old());
            let is_scans_step =
                request.ticket.deal == Some(Wallet::restore_id()) && matches!(outcome, Outcome::Cleared(_));
            let doubt = self.wallet.handle(request.ticket, outcome, unix_now())?;
            self.began_scan |= !was_scanning && self.is_scanning();
            let Some(doubt) = doubt else {
                if is_scans_step {
                    self.scan_heard = Instant::now();
                }
                if !self.patience.note_answer(&request, was_informed, is_scans_step) {
                    self.doubt = "the bank's answers go round in a circle".into();
                }
                continue;
            };
            if !has_moved_on {
                self.client.try_next_gateway();
            }
            self.doubt = doubt;
            let is_silent = self.patience.note_failure(&request, &attempt);
            if is_silent && self.patience.is_over() {
                break;
            }
            // A gateway that is cut off takes a whole turn to say so, and the next one may answer at once.
            is_owed_retry = !is_silent && self.patience.failures(&request) == 1;
        }
        Ok(())
    }

    /// Makes one attempt. Another server can give only three answers that a wallet would act on: a list with other
    /// keysets, that it knows no such keyset, and that it has no clock. So those count only from a gateway that then shows the pinned key.
    fn carry(&self, call: &Call, limit: Duration) -> Outcome<Answer> {
        self.client.perform_once(call, limit, &self.wallet.settings().receipt_key, |outcome| match outcome {
            Outcome::Cleared(Answer::Keysets(list) | Answer::OldKeysets(list)) => {
                list.iter().any(|info| !self.wallet.has_seen_listed(info.id))
            }
            Outcome::Cleared(Answer::Time(None)) => true,
            Outcome::Refused(refusal) => refusal.is(Code::KeysetUnknown),
            _ => false,
        })
    }
}
