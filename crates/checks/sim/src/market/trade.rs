//! What users do with their wallets' answers, and the checks that they can make on the spot.

use super::errand::{Errand, Job, Progress};
use super::plan::{Kind, Report};
use super::spends::Sent;
use super::{Later, Market, WEATHER};
use crate::report::require;
use crate::{Breach, Dice, Violation, World};
use std::time::Duration;
use tallow_cashu::lock::Condition;
use tallow_cashu::token::Token;
use tallow_wallet::{Closing, Id, Received, Standing};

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
        if let Reached(id, Closed(Closing::Refused { .. })) = &progress {
            self.check_received_by_copy(user, *id, &job, world)?;
        }
        if let (Job::Pay(index) | Job::Settle(index), Reached(id, Closed(Closing::Untraced))) = (&job, &progress) {
            self.check_untraced(*index, *id, world)?;
        }
        match (&job, progress) {
            (Job::Fund(_) | Job::Rescan, Reached(_, Closed(Closing::Cleared { .. }))) => {}
            // The wallet that was destroyed had cleared the token already. The final count shows whether that is so.
            (Job::Fund(_), Reached(_, Closed(_))) if self.users[user].has_forgotten() => {}
            (Job::Hoard(_), Done) => world.coverage.hit("market: hundreds of invoices abandoned"),
            (Job::Pay(_), Done) | (Job::SettleListed(_), Reached(_, Closed(_))) => {}
            (Job::Invoice(payment), Done) => self.send_invoice(*payment, world)?,
            (Job::Pay(payment), Reached(id, Handed(token))) => self.hand_over(*payment, id, token, world)?,
            (Job::Pay(payment) | Job::Settle(payment), Reached(_, Closed(closing))) => {
                self.report(*payment, true, closing, world)?;
            }
            (Job::Receive(payment), Reached(id, Closed(closing))) => {
                let is_cleared = matches!(closing, Closing::Cleared { .. });
                self.report(*payment, false, closing, world)?;
                if is_cleared {
                    self.ship(*payment, id, world)?;
                }
            }
            (
                &Job::ReceiveAgain { payment, earlier, names_invoice, .. },
                Reached(id, Closed(Closing::Cleared { .. })),
            ) => {
                let Some(received) = self.received(user, id, &job, world)? else { return Ok(()) };
                let (payment, earlier) = (&self.payments[payment], &self.payments[earlier]);
                let is_named = names_invoice && !payment.is_forgotten;
                let is_credited = is_named || received.invoice == payment.invoice;
                require!(!is_credited, DoubleSpend, "user {user} took one token for two invoices");
                require!(
                    received.is_repeat || earlier.is_forgotten,
                    DoubleSpend,
                    "user {user} took an old token as new"
                );
                world.coverage.hit("market: replayed token called a repeat");
            }
            (Job::ReceiveAgain { .. }, Rejected(_) | Reached(_, Closed(Closing::Refused { .. }))) => {
                world.coverage.hit("market: replayed token refused");
            }
            (Job::SendAll, Done) => self.finish_sending_all(user, 0),
            (Job::SendAll, Reached(_, Handed(token))) => self.finish_sending_all(user, token.amount()),
            // The wallet has only now learnt that some of its coins have expired, or are spent.
            (Job::SendAll, Reached(_, Closed(Closing::NotPaid { .. })))
                if self.excuse_neglect(user, world) || self.users[user].has_forgotten() =>
            {
                self.users[user].errands.push(Errand::new(job));
            }
            (_, Reached(_, standing)) => require!(false, Burned, "user {user}: {job:?} ended as {standing:?}"),
            (_, Rejected(error)) => require!(false, Burned, "user {user}: {job:?} was rejected: {error}"),
            (_, Waiting | Done) => unreachable!("such an errand has a deal, and waits for it"),
        }
        Ok(())
    }

    /// A payer may say "untraced" only if a wallet that it has lost made a token for that payment.
    fn check_untraced(&self, index: usize, id: Id, world: &World) -> Result<(), Violation> {
        let (payment, spends) = (&self.payments[index], self.swaps.committed(world));
        let losses = self.users[payment.payer].losses.len() as u32;
        let is_lost_token = |sent: &Sent| sent.user == payment.payer && sent.deal == Some(id) && sent.losses < losses;
        let has_cause = spends.all.iter().any(|(sent, _)| is_lost_token(sent));
        require!(has_cause, WrongAnswer, "payment {index} is called untraced without cause");
        Ok(())
    }

    /// A wallet may call a spent token its own only if it is, and credit it to no invoice but the one that it paid.
    fn check_received_by_copy(&self, user: usize, id: Id, job: &Job, world: &mut World) -> Result<(), Violation> {
        let (Job::Receive(index) | Job::ReceiveAgain { earlier: index, .. }) = *job else { return Ok(()) };
        let wallet = self.users[user].wallet.as_ref().expect("it has just answered");
        let Ok(Some((amount, received))) = wallet.received_by_copy(id) else { return Ok(()) };
        let payment = &self.payments[index];
        let is_right = self.swaps.committed(world).is_taken_by(user, payment.token())
            && amount == payment.amount
            && (received.invoice.is_none() || received.invoice == payment.invoice);
        require!(is_right, WrongAnswer, "user {user} says of payment {index} that a copy had it: {received:?}");
        world.coverage.hit("market: token of a lost copy called a repeat");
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
            self.payments.iter().enumerate().filter(|(_, it)| it.payee == payment.payee && it.is_acknowledged);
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

    fn hand_over(&mut self, index: usize, id: Id, token: Token, world: &mut World) -> Result<(), Violation> {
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
            payment.token = Some((token, id));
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

    fn report(&mut self, index: usize, is_payers: bool, closing: Closing, world: &mut World) -> Result<(), Violation> {
        let payment = &mut self.payments[index];
        match payment.first_report(is_payers) {
            Some(first) if first.closing == closing => return Ok(()),
            Some(first) => require!(payment.is_forgotten, Contradicted, "payment {index}: {first:?}, then {closing:?}"),
            None => world.coverage.hit(&format!("market: {}", ending(is_payers, &closing))),
        }
        payment.reports.push(Report { is_payers, closing, is_informed: !payment.is_forgotten });
        Ok(())
    }

    /// The payee hands over the goods unless its wallet calls the token a repeat, and then tells the wallet so.
    fn ship(&mut self, index: usize, id: Id, world: &mut World) -> Result<(), Violation> {
        let payee = self.payments[index].payee;
        let Some(received) = self.received(payee, id, &Job::Receive(index), world)? else { return Ok(()) };
        let payment = &mut self.payments[index];
        if !payment.is_forgotten {
            require!(
                received.invoice == payment.invoice,
                Contradicted,
                "payment {index} is credited to another invoice"
            );
            let is_right = if received.is_repeat { payment.is_shipped } else { !payment.is_acknowledged };
            require!(is_right, DoubleSpend, "payment {index} is shipped twice or never: {received:?}");
            let is_missed = payment.kind == Kind::LockOmitted && received.short_lock.is_none();
            require!(!is_missed, WrongAnswer, "payment {index} lacks its lock, and the payee is not told");
        }
        payment.is_shipped = true;
        match self.users[payee].wallet.as_mut().expect("it has just answered").acknowledge(id) {
            Ok(()) => payment.is_acknowledged = true,
            Err(error) => self.run_again(payee, Job::Receive(index), &error, world)?,
        }
        Ok(())
    }

    /// What the wallet says of a token that has cleared, unless it dies first.
    fn received(&mut self, user: usize, id: Id, job: &Job, world: &mut World) -> Result<Option<Received>, Violation> {
        match self.users[user].wallet.as_mut().expect("it has just answered").received(id) {
            Ok(Some(received)) => Ok(Some(received)),
            Ok(None) => Err(Breach::Forgotten.because(format!("user {user} has no record of {job:?}"))),
            Err(error) => self.run_again(user, job.clone(), &error, world).map(|()| None),
        }
    }

    fn run_again(
        &mut self,
        user: usize,
        job: Job,
        error: &tallow_wallet::Error,
        world: &mut World,
    ) -> Result<(), Violation> {
        self.users[user].errands.push(Errand::new(job));
        self.fall(user, error, world)
    }

    /// Sends a message between payer and payee. Returns whether any copy will arrive.
    fn post(&mut self, sent_after: Duration, to: usize, job: Job, world: &mut World) -> bool {
        let copies = WEATHER.fate(&mut world.random);
        copies.map(|(delay, _)| self.after(sent_after + delay, Later::Errand(to, job.clone()), world)).count() > 0
    }
}

fn ending(is_payers: bool, closing: &Closing) -> String {
    let who = if is_payers { "payer" } else { "payee" };
    match closing {
        Closing::Cleared { .. } => format!("{who} says cleared"),
        Closing::Refused { refusal, .. } => format!("{who} says refused with {}", refusal.code),
        Closing::NotPaid { .. } => format!("{who} says not paid"),
        Closing::Untraced | Closing::Unproven => format!("{who} says untraced"),
        Closing::Back { .. } => format!("{who} says back"),
        Closing::Taken { .. } => format!("{who} says taken"),
    }
}
