//! Deposits and withdrawals, and the core system that pays the first and rejects some of the second.

use super::errand::Job;
use super::plan::{TRADING_TIME, USERS};
use super::spends::Spends;
use super::{Later, Market};
use crate::report::require;
use crate::{Call, Dice, Violation, World};
use std::time::Duration;
use tallow_cashu::treasury::{Deposit, DepositRequest, MeltQuote, PayoutPage, PayoutQuery, Rejection};
use tallow_cashu::{Digest, Hex};
use tallow_wallet::orders::{Ending, Error, Key, Payment, Reason, Shop, Standing, Task};

/// What a user asks for, under a name, until the money has gone in or out.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    number: usize,
    amount: u64,
    way: Way,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Way {
    In,
    Out,
    /// The core system rejects the payout.
    OutAndBack,
}

pub struct Transfer {
    user: usize,
    terms: Terms,
    stage: Stage,
    /// Whether its user has heard the last of it.
    is_over: bool,
}

/// How far the core system has got.
#[derive(Debug, PartialEq)]
enum Stage {
    Unaware,
    Paying(DepositRequest),
    Listing,
    Rejecting(u64, MeltQuote),
    Done,
}

impl Terms {
    /// It is also the destination of a withdrawal.
    fn name(self) -> String {
        format!("transfer {}", self.number)
    }

    pub fn give(self, shop: &mut Shop) -> Result<Key, Error> {
        let name = self.name().parse().expect("an id");
        let key = match self.way {
            Way::In => shop.deposit(Some(&name), self.amount)?,
            Way::Out | Way::OutAndBack => shop.withdraw(Some(&name), self.amount, &self.name())?,
        };
        shop.check(key).map(|()| key)
    }
}

impl Transfer {
    /// However many wallets were asked for a withdrawal, it is melted once.
    pub fn judge(&self, spends: &Spends) -> Result<(), Violation> {
        let melts = spends.all.iter().filter_map(|(sent, _)| sent.payout.as_ref());
        let amounts: Vec<_> = melts.filter(|it| it.destination == self.terms.name()).map(|it| it.amount).collect();
        let is_told = self.terms.way != Way::In && (self.is_over || self.stage != Stage::Unaware);
        let is_right = amounts == [self.terms.amount] || amounts.is_empty() && !is_told;
        require!(is_right, Contradicted, "{:?} has the payouts {amounts:?}", self.terms);
        Ok(())
    }
}

impl Market {
    pub(super) fn draw_transfers(&mut self, world: &mut World) {
        for number in 0..world.random.pick(&[0, 24, 24]) {
            let (user, amount) = (world.random.usize(..USERS), world.random.u64(1..=15));
            let way = world.random.pick(&[Way::In, Way::Out, Way::OutAndBack]);
            let terms = Terms { number, amount, way: if self.users[user].looks_after_coins { way } else { Way::In } };
            self.transfers.push(Transfer { user, terms, stage: Stage::Unaware, is_over: false });
            self.after(
                world.random.span(Duration::from_millis(200), TRADING_TIME),
                Later::Errand(user, Job::Transfer(terms)),
                world,
            );
        }
    }

    /// Checks what a wallet says of a transfer. Only that which the user goes by, and no twin, moves it on.
    pub(super) fn hear_of_transfer(
        &mut self,
        terms: Terms,
        standing: &Standing,
        is_twin: bool,
        world: &mut World,
    ) -> Result<(), Violation> {
        let Transfer { user, stage, is_over, .. } = &mut self.transfers[terms.number];
        let (user, has_copy, is_known) = (*user, self.users[*user].has_forgotten(), *stage != Stage::Unaware);
        // A withdrawal that was dated while the bank's time was a year back is soon too old to watch.
        let is_misdated =
            self.latest_time - self.earliest_time > 30 * 24 * 3600 && *standing == Standing::Ended(Ending::PaidOut);
        let standing = if is_misdated { &Standing::Melted } else { standing };
        let next = match (terms.way, standing) {
            (Way::In, Standing::Requested(request)) if !matches!(stage, Stage::Paying(other) if other != request) => {
                Some(Stage::Paying(*request))
            }
            (Way::In, &Standing::Ended(Ending::Cleared { amount, by_copy }))
                if is_known && amount == terms.amount && (has_copy || !by_copy) =>
            {
                None
            }
            (Way::Out, Standing::Melted) => None,
            (Way::OutAndBack, Standing::Melted) => Some(Stage::Listing),
            (Way::OutAndBack, &Standing::Ended(Ending::Back { amount }))
                if is_known && amount == terms.amount.into() =>
            {
                None
            }
            (Way::OutAndBack, Standing::Ended(Ending::Refused(Reason::Minted))) if is_known && has_copy => None,
            (_, Standing::Ended(Ending::NotStarted(_))) if is_twin => None,
            _ => {
                return Err(
                    crate::Breach::WrongAnswer.because(format!("user {user}: {terms:?} is {standing:?} at {stage:?}"))
                );
            }
        };
        match next {
            _ if is_twin => world.coverage.hit("market: transfer made beside another wallet"),
            None => {
                *is_over = true;
                world.coverage.hit(&format!("market: transfer {:?}", terms.way));
            }
            // The user keeps asking, whatever the core system has done so far.
            Some(next) => {
                if !is_known {
                    *stage = next;
                    self.after(world.random.millis(1, 3000), Later::CoreSystem(terms.number), world);
                }
                self.after(world.random.millis(300, 2000), Later::Errand(user, Job::Transfer(terms)), world);
            }
        }
        Ok(())
    }

    /// Checks a withdrawal that a wallet calls melted, and whose terms it has found by itself.
    pub(super) fn hear_of_found_withdrawal(
        &mut self,
        user: usize,
        key: Key,
        world: &mut World,
    ) -> Result<(), Violation> {
        let task = self.read(user, |shop| shop.order(key))?.map(|order| order.task);
        let quote = if let Some(Task::Pay(Payment { payout: Some(it), .. })) = task { Some(it.quote) } else { None };
        let is_it = |it: &&Transfer| {
            it.user == user
                && quote
                    .as_ref()
                    .is_some_and(|quote| (quote.amount, &quote.destination) == (it.terms.amount, &it.terms.name()))
        };
        let terms = self.transfers.iter().find(is_it).map(|it| it.terms);
        let terms =
            terms.ok_or_else(|| crate::Breach::WrongAnswer.because(format!("user {user} never withdrew {quote:?}")))?;
        self.hear_of_transfer(terms, &Standing::Melted, true, world)
    }

    pub(super) fn call_as_core_system(&mut self, number: usize, world: &mut World) {
        let (key, bank, expiry) = (world.treasury_key(), world.genesis.charter.receipt_key, u64::MAX);
        let sign = |digest: Digest| Hex(key.sign(&digest.0));
        let call = match &self.transfers[number].stage {
            &Stage::Paying(request) => {
                let payment = self.transfers[number].terms.name();
                let signature = sign(Deposit::digest(&bank, &request, &payment));
                Call::post("/v1/treasury/deposit", &Deposit { request, payment, challenge: None, signature })
            }
            Stage::Listing => {
                let signature = sign(PayoutQuery::digest(&bank, 0, expiry));
                Call::post("/v1/treasury/payouts", &PayoutQuery { challenge: None, after: 0, expiry, signature })
            }
            Stage::Rejecting(number, quote) => {
                let order =
                    Rejection { number: *number, quote: quote.clone(), expiry, again: false, signature: Hex([0; 64]) };
                Call::post("/v1/treasury/reject", &Rejection { signature: sign(order.digest(&bank)), ..order })
            }
            Stage::Unaware | Stage::Done => return,
        };
        self.core_calls.insert(super::call_any_gateway(call, world), number);
    }

    /// `body` is that of a 200.
    pub(super) fn answer_core_system(&mut self, number: usize, body: Option<&[u8]>, world: &mut World) {
        let Transfer { terms, stage, .. } = &mut self.transfers[number];
        match (&*stage, body) {
            (_, None) => {}
            (Stage::Listing, Some(body)) => {
                let page: PayoutPage = serde_json::from_slice(body).expect("a page of the feed");
                let payout = page.payouts.into_iter().find(|payout| payout.quote.destination == terms.name());
                *stage = payout.map_or(Stage::Listing, |payout| Stage::Rejecting(payout.number, payout.quote));
            }
            _ => *stage = Stage::Done,
        }
        self.after(world.random.millis(5, 200), Later::CoreSystem(number), world);
    }
}
