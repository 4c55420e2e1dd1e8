//! What users do: each gives its wallet an order, gives it again after a crash, and acts on the result.

use super::{Caller, Later, Market, WEATHER};
use crate::report::require;
use crate::{Dice, Violation, World};
use std::time::Duration;
use tallow_cashu::token::Token;
use tallow_wallet::{Closing, Error, Id, Standing};

/// How long a payee waits before it sends a lost invoice again.
const RESEND_AFTER: Duration = Duration::from_millis(300);

#[derive(Debug)]
pub struct Errand {
    job: Job,
    /// Set once this life of the wallet has taken the order.
    pub deal: Option<Id>,
}

/// The number is that of a payment.
#[derive(Clone, Debug)]
pub enum Job {
    Fund(Token),
    Invoice(usize),
    Pay(usize),
    Receive(usize),
    Settle(usize),
    /// Spend the whole balance, to show that it is real.
    Sweep,
}

impl Errand {
    pub fn new(job: Job) -> Self {
        Self { job, deal: None }
    }
}

impl Market {
    /// Moves a user's errands on, and sends its wallet's requests.
    pub(super) fn attend(&mut self, user: usize, world: &mut World) -> Result<(), Violation> {
        let mut index = 0;
        while self.users[user].wallet.is_some() && index < self.users[user].errands.len() {
            match self.try_errand(user, index) {
                Ok(Some(standing)) => {
                    let errand = self.users[user].errands.remove(index);
                    self.conclude(user, errand.job, standing, world)?;
                }
                // The wallet lacks the newest keyset, or its coins are in other swaps.
                Ok(None) | Err(Error::NotReady | Error::Funds { .. } | Error::Invoice(_) | Error::Token(_)) => {
                    index += 1
                }
                Err(error) => return self.fall(user, &error, world),
            }
        }
        let life = self.users[user].life;
        match self.users[user].wallet.as_mut().map(|wallet| wallet.requests()).transpose() {
            Err(error) => self.fall(user, &error, world)?,
            Ok(requests) => {
                for request in requests.into_iter().flatten() {
                    if self.users[user].asking.insert(request.ticket) {
                        self.send(Caller::Wallet { user, life, ticket: request.ticket }, request.call, world);
                    }
                }
            }
        }
        Ok(())
    }

    /// `None` while the errand is not done. An invoice is done at once, and has no deal to stand for.
    fn try_errand(&mut self, user: usize, index: usize) -> Result<Option<Standing>, Error> {
        let user = &mut self.users[user];
        let (wallet, Errand { job, deal }) = (user.wallet.as_mut().expect("it is alive"), &mut user.errands[index]);
        let invoice = |payment: usize| self.payments[payment].invoice.as_ref().expect("it was sent");
        let id = match (*deal, &*job) {
            (Some(id), _) => id,
            (_, Job::Invoice(payment)) => {
                let payment = &mut self.payments[*payment];
                payment.invoice = Some(wallet.invoice(payment.amount, None, payment.lock_seconds)?);
                return Ok(Some(Standing::Open));
            }
            (_, Job::Fund(token)) => wallet.receive(token)?,
            (_, Job::Pay(payment)) => wallet.pay(invoice(*payment))?,
            (_, Job::Receive(payment)) => {
                wallet.receive(self.payments[*payment].token.as_ref().expect("it was sent"))?
            }
            (_, Job::Settle(payment)) => wallet.settle(invoice(*payment).id()).map(|()| invoice(*payment).id())?,
            (_, Job::Sweep) if wallet.balance().frozen + wallet.balance().tied_up > 0 => return Ok(None),
            (_, Job::Sweep) => wallet.send(wallet.balance().available as u64)?,
        };
        *deal = Some(id);
        Ok(wallet.standing(id)?.filter(|standing| *standing != Standing::Open))
    }

    fn conclude(&mut self, user: usize, job: Job, standing: Standing, world: &mut World) -> Result<(), Violation> {
        match (job, standing) {
            (Job::Fund(_), Standing::Closed(Closing::Cleared { .. })) => {}
            (Job::Sweep, Standing::Handed(token)) => self.users[user].swept = Some(token.amount()),
            (Job::Invoice(payment), _) => {
                let mut sent_after = Duration::ZERO;
                while !self.post(sent_after, self.payments[payment].payer, Job::Pay(payment), world) {
                    sent_after += RESEND_AFTER;
                }
            }
            (Job::Pay(payment), Standing::Handed(token)) => {
                let first = self.payments[payment].token.replace(token.clone());
                require!(
                    first.as_ref().is_none_or(|first| *first == token),
                    DoubleSpend,
                    "invoice {payment} has two tokens"
                );
                self.post(Duration::ZERO, self.payments[payment].payee, Job::Receive(payment), world);
                // The payer settles in its own time, whatever became of the token, so the two often race.
                let patience = world.random.millis(10, 3000);
                self.after(patience, Later::Errand(user, Job::Settle(payment)), world);
            }
            (job @ (Job::Pay(payment) | Job::Settle(payment) | Job::Receive(payment)), Standing::Closed(closing)) => {
                let record = &mut self.payments[payment];
                let says = if matches!(job, Job::Receive(_)) { &mut record.payee_says } else { &mut record.payer_says };
                let first = says.replace(closing.clone());
                require!(
                    first.as_ref().is_none_or(|first| *first == closing),
                    Contradicted,
                    "{job:?}: {first:?}, then {closing:?}"
                );
                if first.is_none() {
                    world.coverage.hit(&format!("market: {}", ending(&job, &closing)));
                }
            }
            (job, standing) => require!(false, Burned, "user {user}: {job:?} ended as {standing:?}"),
        }
        Ok(())
    }

    /// Sends a message between payer and payee. Returns whether any copy will arrive.
    fn post(&mut self, sent_after: Duration, to: usize, job: Job, world: &mut World) -> bool {
        let copies = WEATHER.fate(&mut world.random);
        copies.map(|(delay, _)| self.after(sent_after + delay, Later::Errand(to, job.clone()), world)).count() > 0
    }
}

fn ending(job: &Job, closing: &Closing) -> String {
    let who = if matches!(job, Job::Receive(_)) { "payee" } else { "payer" };
    match closing {
        Closing::Cleared { .. } => format!("{who} says cleared"),
        Closing::Refused { refusal, .. } => format!("{who} says refused with {}", refusal.code),
        Closing::NotPaid { .. } => format!("{who} says not paid"),
        Closing::Back { .. } => format!("{who} says back"),
        Closing::Taken { .. } => format!("{who} says taken"),
    }
}
