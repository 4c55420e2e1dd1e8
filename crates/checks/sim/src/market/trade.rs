//! What users do with their wallets' answers, and the checks that they can make on the spot.

use super::errand::{Job, Progress};
use super::plan::{Kind, Report};
use super::spends::Sent;
use super::{Later, Market, WEATHER};
use crate::report::require;
use crate::{Breach, Dice, Violation, World};
use std::time::Duration;
use tallow_cashu::lock::Condition;
use tallow_cashu::token::Token;
use tallow_wallet::Evidence;
use tallow_wallet::orders::{Ending, Error, Key, Order, Reason, Receive, Shop, Standing, Subject, Task};

/// How long a payee waits before it sends a lost invoice again.
const RESEND_AFTER: Duration = Duration::from_millis(300);
/// A later token is not abandoned, since its keyset might outlive the run.
const ABANDON_UNTIL: Duration = Duration::from_secs(18);
/// How old a wallet's reading of the bank's time may be, since faults delay it. Wrong clocks are off by far more.
const LOCK_SLACK_SECONDS: u64 = 30;
/// How far ahead the bank's measure of the present may be: as long as a message between sequencers can be held up.
const LOCK_EXCESS_SECONDS: u64 = 8;

impl Market {
    pub(super) fn conclude(
        &mut self,
        user: usize,
        job: Job,
        progress: Progress,
        world: &mut World,
    ) -> Result<(), Violation> {
        use {Progress::*, Standing::*};
        match (&job, progress) {
            (Job::Fund(_), Reached(_, Ended(Ending::Cleared { .. }))) | (Job::FinishScan, Done) => {}
            (Job::Hoard(_), Done) => world.coverage.hit("market: hundreds of invoices abandoned"),
            (Job::Pay(_), Done) | (Job::SettleListed(_), Reached(_, Ended(_))) => {}
            // A restored wallet lists a withdrawal as a payment until it has seen the melt.
            (Job::SettleListed(_), Reached(key, Melted)) if self.users[user].has_forgotten() => {
                self.hear_of_found_withdrawal(user, key, world)?
            }
            // A wallet that has taken the place of the one which listed it may never have heard of it.
            (Job::SettleListed(_), Rejected(Error::NoSuchPayment(_))) if self.users[user].has_forgotten() => {}
            (Job::Transfer(terms), Reached(_, standing)) => self.hear_of_transfer(*terms, &standing, false, world)?,
            (Job::Invoice(payment), Done) => self.send_invoice(*payment, world)?,
            (Job::Pay(payment), Reached(key, Handed(token))) => self.hand_over(*payment, key, token, world)?,
            (&Job::Pay(index) | &Job::Settle(index), Reached(key, Ended(ending))) => {
                if ending == Ending::MadeByCopy {
                    self.check_made_by_copy(index, key, world)?;
                }
                if matches!(ending, Ending::Back { .. }) {
                    self.check_unseen_token(index, key, world)?;
                }
                let evidence = self.read(user, |shop| shop.evidence(key))?;
                self.report(index, true, ending, evidence, world)?;
            }
            (&Job::Receive(index), Reached(key, Ended(ending))) => {
                if matches!(ending, Ending::Cleared { .. }) {
                    self.ship(index, key)?;
                }
                if ending == Ending::Refused(Reason::TooLate) {
                    let sale = Key::In(self.payments[index].invoice().id());
                    let sale = self.read(user, |shop| shop.order(sale))?;
                    self.check_too_late(index, sale)?;
                }
                let evidence = self.read(user, |shop| shop.evidence(key))?;
                self.report(index, false, ending, evidence, world)?;
            }
            (
                &Job::ReceiveAgain { payment, earlier, names_invoice, .. },
                Reached(key, Ended(Ending::Cleared { by_copy, .. })),
            ) => {
                let is_credited = names_invoice && !self.payments[payment].is_forgotten
                    || self.sales_of(user, key)?.contains(&Some(self.payments[payment].invoice().id()));
                require!(!is_credited, DoubleSpend, "user {user} took one token for two invoices");
                let earlier = &self.payments[earlier];
                let is_repeat = by_copy || earlier.cleared_as == Some(key) || earlier.is_forgotten;
                require!(is_repeat, DoubleSpend, "user {user} took an old token as new");
                world.coverage.hit("market: replayed token called a repeat");
            }
            (Job::ReceiveAgain { .. }, Rejected(_) | Reached(_, Ended(Ending::Refused(_)))) => {
                world.coverage.hit("market: replayed token refused");
            }
            (Job::SendAll, Done) => self.finish_sending_all(user, 0),
            (Job::SendAll, Reached(_, Handed(token))) => self.finish_sending_all(user, token.amount()),
            (_, Reached(_, standing)) => require!(false, Burned, "user {user}: {job:?} ended as {standing:?}"),
            (_, Rejected(error)) => require!(false, Burned, "user {user}: {job:?} was rejected: {error}"),
            (_, Waiting | Done) => unreachable!("such an errand has an order, and waits for it"),
        }
        Ok(())
    }

    /// Reads from a wallet that has just ended a turn, and so has nothing to write.
    pub(super) fn read<T>(
        &mut self,
        user: usize,
        read: impl FnOnce(&mut Shop) -> Result<T, Error>,
    ) -> Result<T, Violation> {
        self.users[user].shop(read).map_err(|error| Breach::Crashed.because(format!("wallet {user} failed: {error}")))
    }

    fn received(&mut self, user: usize, key: Key) -> Result<Receive, Violation> {
        match self.read(user, |shop| shop.order(key))?.map(|order| order.task) {
            Some(Task::Receive(receive)) => Ok(receive),
            _ => Err(Breach::Forgotten.because(format!("user {user} has no record of {key:?}"))),
        }
    }

    fn sales_of(&mut self, user: usize, key: Key) -> Result<[Option<tallow_wallet::Id>; 2], Violation> {
        self.received(user, key).map(|receive| [receive.invoice, receive.order])
    }

    /// A token may come back before its payer has seen it only if the last tenth of its life has begun.
    fn check_unseen_token(&mut self, index: usize, key: Key, world: &World) -> Result<(), Violation> {
        if self.payments[index].token.is_some() || self.payments[index].is_forgotten {
            return Ok(());
        }
        let token = self.read(self.payments[index].payer, |shop| shop.token(key))?;
        let (schedule, now) = (world.setup.schedule, world.log().view().time.max(world.wall_clock().as_secs()));
        let tenth = (schedule.active + schedule.spendable).div_ceil(10);
        let is_overdue = self.has_expiry && token.is_some_and(|token| self.expiries[&token.coins[0].id] <= now + tenth);
        require!(is_overdue, WrongAnswer, "payment {index} is back before its deadline, and its token was never shown");
        Ok(())
    }

    /// The bank's time may have been far back when the offer was dated, so this goes by its date and not by its lifetime.
    pub(super) fn check_too_late(&self, index: usize, sale: Option<Order>) -> Result<(), Violation> {
        let sale = sale.map(|order| order.task);
        let is_past = |last| self.latest_time > last;
        let is_late = matches!(sale, Some(Task::Sale(sale)) if sale.expires_at().is_some_and(is_past));
        require!(is_late, WrongAnswer, "payment {index} is called too late before its offer has expired");
        Ok(())
    }

    /// A payer may say so only if another of its wallets made a token for that payment, and one that it cannot make again.
    fn check_made_by_copy(&self, index: usize, key: Key, world: &World) -> Result<(), Violation> {
        let (payment, spends) = (&self.payments[index], self.swaps.committed(world));
        let losses = self.users[payment.payer].losses.len() as u32;
        let is_lost_token = |sent: &Sent| {
            sent.user == payment.payer && sent.subjects.iter().any(|it| it.0 < losses && it.1 == Subject::Order(key))
        };
        let has_cause = spends.all.iter().any(|(sent, _)| is_lost_token(sent)) && !payment.is_derived();
        require!(has_cause, WrongAnswer, "payment {index} is put down to a copy without cause");
        Ok(())
    }

    fn send_invoice(&mut self, index: usize, world: &mut World) -> Result<(), Violation> {
        let id = self.payments[index].invoice().id();
        require!(self.invoice_ids.insert(id), Contradicted, "the invoice of payment {index} repeats an earlier one");
        if self.payments[index].kind == Kind::Replayed {
            self.replay(index, world);
            return Ok(());
        }
        let mut sent_after = Duration::ZERO;
        while !self.post(sent_after, self.payments[index].payer, Job::Pay(index), world) {
            sent_after += RESEND_AFTER;
        }
        Ok(())
    }

    /// Answers an invoice with the latest token that its payee has cleared, of the right amount if there is one.
    fn replay(&mut self, index: usize, world: &mut World) {
        let payment = &self.payments[index];
        let cleared =
            self.payments.iter().enumerate().filter(|(_, it)| it.payee == payment.payee && it.cleared_as.is_some());
        let Some((earlier, old)) = cleared.max_by_key(|(_, old)| old.amount == payment.amount) else { return };
        let mut token = old.token().clone();
        match (world.random.u8(..3), &old.invoice) {
            (0, _) => token.memo = None,
            (1, Some(invoice)) => {
                let [old, new] = [invoice, payment.invoice()].map(|invoice| invoice.id().to_string());
                token.memo = token.memo.map(|memo| memo.replace(&old, &new));
            }
            _ => {}
        }
        let job = Job::ReceiveAgain { payment: index, earlier, token, names_invoice: world.random.bool() };
        self.post(Duration::ZERO, payment.payee, job, world);
    }

    fn hand_over(&mut self, index: usize, key: Key, token: Token, world: &mut World) -> Result<(), Violation> {
        let payment = &mut self.payments[index];
        if let Some((first, _)) = &payment.token {
            require!(*first == token, DoubleSpend, "invoice {index} has two tokens");
        } else {
            self.past_payees.see(payment.payer, &token)?;
            world.coverage.hit("market: token made");
            if let (Kind::Locked(seconds), Some(begun_at)) = (payment.kind, payment.begun_at) {
                let excess = LOCK_EXCESS_SECONDS + world.observer.dates.excused_seconds().1;
                let times = begun_at - LOCK_SLACK_SECONDS..=world.wall_clock().as_secs() + excess;
                for coin in &token.coins {
                    let locktime = Condition::parse(&coin.secret).ok().flatten().and_then(|lock| lock.locktime);
                    let from = locktime.map(|locktime| locktime - u64::from(seconds));
                    let is_right = from.is_some_and(|from| times.contains(&from));
                    require!(is_right, WrongAnswer, "the lock of payment {index} runs from {from:?}, not {times:?}");
                }
            }
            payment.token = Some((token, key));
            payment.is_abandoned &= world.now() < ABANDON_UNTIL;
        }
        if !payment.is_abandoned {
            let (payer, payee) = (payment.payer, payment.payee);
            self.post(Duration::ZERO, payee, Job::Receive(index), world);
            // The payer settles in its own time, whatever became of the token, so the two often race.
            let soonest = world.random.pick(&[10, 1500]);
            let patience = world.random.millis(soonest, 6000);
            self.after(patience, Later::Errand(payer, Job::Settle(index)), world);
        }
        Ok(())
    }

    pub(super) fn report(
        &mut self,
        index: usize,
        is_payers: bool,
        ending: Ending,
        evidence: Option<Evidence>,
        world: &mut World,
    ) -> Result<(), Violation> {
        let payment = &mut self.payments[index];
        match payment.first_report(is_payers) {
            Some(first) if first.ending == ending => return Ok(()),
            Some(first) => require!(payment.is_forgotten, Contradicted, "payment {index}: {first:?}, then {ending:?}"),
            None => world.coverage.hit(&format!("market: {}", describe(is_payers, &ending))),
        }
        payment.reports.push(Report { is_payers, ending, evidence, is_informed: !payment.is_forgotten });
        Ok(())
    }

    /// The payee hands over the goods, once for each order.
    fn ship(&mut self, index: usize, key: Key) -> Result<(), Violation> {
        let received = self.received(self.payments[index].payee, key)?;
        let payment = &mut self.payments[index];
        let invoice = payment.invoice.as_ref().map(|invoice| invoice.id());
        require!(received.invoice == invoice, Contradicted, "payment {index} is credited to another invoice");
        if !payment.is_forgotten {
            require!(
                payment.cleared_as.is_none_or(|first| first == key),
                DoubleSpend,
                "payment {index} is shipped twice"
            );
            let is_missed = payment.kind == Kind::LockOmitted && received.short_lock.is_none();
            require!(!is_missed, WrongAnswer, "payment {index} lacks its lock, and the payee is not told");
        }
        payment.cleared_as = Some(key);
        Ok(())
    }

    /// Sends a message between payer and payee. Returns whether any copy will arrive.
    fn post(&mut self, sent_after: Duration, to: usize, job: Job, world: &mut World) -> bool {
        let copies = WEATHER.fate(&mut world.random);
        copies.map(|(delay, _)| self.after(sent_after + delay, Later::Errand(to, job.clone()), world)).count() > 0
    }
}

fn describe(is_payers: bool, ending: &Ending) -> String {
    let what = match ending {
        Ending::Cleared { by_copy: false, .. } => "cleared",
        Ending::Cleared { .. } => "cleared by a copy",
        Ending::Refused(Reason::Spent(_)) => "refused as spent",
        Ending::Refused(Reason::TooLate) => "too late",
        Ending::Refused(_) => "refused otherwise",
        Ending::MadeByCopy => "made by a copy",
        Ending::Back { .. } => "back",
        Ending::Taken { .. } => "taken",
        _ => "something else",
    };
    format!("{} says {what}", if is_payers { "payer" } else { "payee" })
}
