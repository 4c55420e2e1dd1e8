//! A wallet that its user has taken for lost, and that goes on beside the copy or the restored wallet in its place. It
//! finishes its work, keeps up its coins, and is given the same invoices and tokens at the same moments.

use super::errand::{Errand, Job, give};
use super::{Caller, Later, Market};
use crate::report::require;
use crate::{Breach, Violation, World};
use tallow_wallet::orders::{Ending, Error, Key, MAIN, Reason, Standing, Ticket, Wallet};
use tallow_wallet::{Answer, Outcome};

pub struct Twin {
    pub wallet: Wallet,
    /// How many wallets its user had lost before it.
    pub losses: u32,
    pub orders: Vec<(Job, Option<Key>)>,
}

fn broken(error: Error) -> Violation {
    Breach::Crashed.because(format!("a wallet that runs beside another failed: {error}"))
}

impl Market {
    pub(super) fn answer_twin(
        &mut self,
        user: usize,
        ticket: Ticket,
        outcome: Outcome<Answer>,
        world: &mut World,
    ) -> Result<(), Violation> {
        let Some(twin) = &mut self.users[user].twin else { return Ok(()) };
        if twin.wallet.turn(|turn| turn.answer(ticket, outcome)).map_err(broken)?.is_some() {
            self.repeat(Caller::Twin { user, ticket }, world);
        }
        self.attend_twin(user, world)
    }

    pub(super) fn retry_as_twin(&mut self, user: usize, ticket: Ticket, world: &mut World) -> Result<(), Violation> {
        let Some(twin) = &mut self.users[user].twin else { return Ok(()) };
        twin.wallet.turn(|turn| turn.retry(ticket)).map_err(broken)?;
        self.attend_twin(user, world)
    }

    pub(super) fn attend_twin(&mut self, user: usize, world: &mut World) -> Result<(), Violation> {
        let Some(mut twin) = self.users[user].twin.take() else { return Ok(()) };
        for (job, key) in std::mem::take(&mut twin.orders) {
            let step = twin.wallet.with_shop(MAIN, |shop| {
                let key = key.map_or_else(|| give(shop, &job, &self.payments), Ok)?;
                Ok((key, shop.standing(key)?))
            });
            match (&job, step) {
                (_, Ok((key, Some(Standing::Working)))) => twin.orders.push((job, Some(key))),
                (_, Err(Error::NotReady)) => twin.orders.push((job, None)),
                (_, Err(error @ (Error::Disk(_) | Error::Damaged(_)))) => return Err(broken(error)),
                (&Job::Pay(index), Ok((_, Some(Standing::Handed(token))))) => {
                    world.coverage.hit("market: token made beside another wallet");
                    self.payments[index].twins_token = Some(token);
                }
                (&Job::Receive(index), Ok((_, Some(Standing::Ended(ending))))) if ending.is_final() => {
                    world.coverage.hit("market: token received beside another wallet");
                    if ending == Ending::Refused(Reason::TooLate) {
                        let sale = Key::In(self.payments[index].invoice().id());
                        self.check_too_late(index, twin.wallet.peek(MAIN, |shop| shop.order(sale)).map_err(broken)?)?;
                    }
                    self.report(index, false, ending, None, world)?;
                }
                (&Job::Transfer(terms), Ok((_, Some(standing)))) => {
                    self.hear_of_transfer(terms, &standing, true, world)?
                }
                (&Job::ReceiveAgain { payment, .. }, Ok(_)) => {
                    let sale = Key::In(self.payments[payment].invoice().id());
                    let sale = twin.wallet.with_shop(MAIN, |shop| shop.standing(sale)).map_err(broken)?;
                    let is_paid = matches!(sale, Some(Standing::Ended(Ending::Cleared { .. })));
                    require!(!is_paid, DoubleSpend, "a wallet of user {user} took one token for two invoices");
                }
                _ => {}
            }
        }
        for request in twin.wallet.requests() {
            self.swaps.record(user, twin.losses, &request);
            self.send(Caller::Twin { user, ticket: request.ticket }, request.call, world);
        }
        self.users[user].twin = Some(twin);
        Ok(())
    }

    /// Its coins are found by a scan, which the manual has the user ask for.
    pub(super) fn end_twin(&mut self, user: usize, world: &mut World) {
        self.users[user].twin = None;
        self.after(std::time::Duration::ZERO, Later::Errand(user, Job::Rescan), world);
    }

    pub(super) fn add_errand(&mut self, user: usize, job: Job, world: &mut World) -> Result<(), Violation> {
        if let Job::Pay(index) = job {
            self.maybe_refund(index, world);
        }
        if let (Some(twin), Job::Pay(_) | Job::Receive(_) | Job::ReceiveAgain { .. } | Job::Transfer(_)) =
            (&mut self.users[user].twin, &job)
        {
            twin.orders.push((job.clone(), None));
        }
        self.users[user].errands.push(Errand::new(job));
        self.attend_twin(user, world)
    }
}
