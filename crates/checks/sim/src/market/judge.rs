//! Holds what wallets said, and what they hold, against the committed log.

use super::plan::{Kind, Payment, Report, USERS};
use super::spends::{Sent, Spends};
use super::treasurer::FUNDS;
use super::user::User;
use super::{Expiries, Market};
use crate::report::require;
use crate::{Violation, World};
use std::collections::BTreeSet;
use tallow_cashu::fee;
use tallow_cashu::token::Coin;
use tallow_wallet::Finding;
use tallow_wallet::orders::{Ending, Event, EventKind, Key, Reason, Subject};

pub fn judge(market: &Market, world: &World, complete: bool) -> Result<(), Violation> {
    let spends = market.swaps.committed(world);
    for (index, payment) in market.payments.iter().enumerate() {
        let paid = is_paid(payment, &spends);
        let is_right = |report: &Report| match report {
            Report { is_informed: false, .. } => is_not_false(payment, report, paid),
            Report { is_payers: true, .. } => payer_is_right(payment, report, &spends, world),
            Report { .. } => payee_is_right(payment, report, paid, world),
        };
        let is_unheard = paid && complete && payment.first_report(false).is_none();
        require!(
            payment.reports.iter().all(is_right) && !is_unheard,
            Contradicted,
            "payment {index}: the log says paid is {paid}, and the wallets say {:?}",
            payment.reports
        );
        if let Some((token, _)) = &payment.token {
            // Each `send` without a name is another payment.
            let is_one = payment.kind != Kind::Sent || payment.name.is_some();
            let is_twice = is_one && payment.twins_token.as_ref().is_some_and(|other| other != token);
            require!(!is_twice, DoubleSpend, "payment {index} has two tokens");
            let net = token.amount() - fee_for(&token.coins, &market.expiries);
            require!(net == payment.amount.into(), Burned, "the token of payment {index} leaves its payee {net}");
        }
    }
    let exposed = spends.all.iter().find(|(sent, _)| sent.was_exposed).map(|(sent, _)| sent.user);
    require!(exposed.is_none(), Burned, "whoever read the URLs of user {exposed:?} could have minted its money");
    market.transfers.iter().try_for_each(|transfer| transfer.judge(&spends))?;
    for user in (0..USERS).filter(|_| complete) {
        let (proven, payable) = (market.proven[user], market.payable[&user].amount);
        let is_enough = proven.is_some_and(|proven| proven >= u128::from(payable));
        require!(is_enough, Burned, "user {user} could send {proven:?}, and should have {payable} to send");
    }
    Ok(())
}

/// The most that a user must be able to send, and the coins that were counted for that.
pub struct Payable {
    amount: u64,
    coins: Vec<Coin>,
}

impl Payable {
    /// Leaves out the coins that have expired since the count. Returns whether there were any worth sending.
    pub fn drop_expired(&mut self, expiries: &Expiries, world: &World) -> bool {
        let amount = most_that_pays(self.coins.iter(), expiries, world);
        std::mem::replace(&mut self.amount, amount) != amount
    }
}

/// Accounts for every unit of a user's, while its wallet has nothing under way. Returns the most that it can pay.
pub fn count(market: &Market, user: usize, events: &[Event], world: &mut World) -> Result<Payable, Violation> {
    let (spends, person) = (market.swaps.committed(world), &market.users[user]);
    let cost: i128 = spends.all.iter().filter(|(sent, _)| sent.user == user).map(|(sent, _)| sent.cost).sum();
    let mut owed = i128::from(FUNDS) - cost;
    for payment in market.payments.iter().filter(|payment| is_paid(payment, &spends)) {
        if payment.payee == user {
            owed += payment.token().amount() as i128;
            world.coverage.hit("market: token paid");
        } else if payment.payer == user {
            owed -= payment.token().amount() as i128;
        }
    }

    let (coins, balance) = (&person.view.coins, person.view.balance);
    let story = format!("user {user}, after {:?},", person.losses);
    let distinct: BTreeSet<_> = coins.iter().map(|coin| (coin.id, &coin.secret)).collect();
    require!(distinct.len() == coins.len(), ValueCreated, "{story} counts a coin twice");

    // A scan counts the coins of a lost wallet's token, and its payee may collect them afterwards.
    let (spent, unspent): (Vec<_>, Vec<_>) = coins.iter().partition(|coin| spends.of(coin).is_some());
    let is_collected = |coin: &&Coin| {
        market.past_payees.was_handed_by(user, coin) && spends.of(coin).is_some_and(|sent| sent.user != user)
    };
    require!(spent.iter().all(is_collected), ValueCreated, "{story} counts coins that it has spent");
    let held = value(unspent.iter().copied());
    require!(held as i128 == owed, Burned, "{story} holds {held}, and should hold {owed}");

    let expired = value(coins.iter().filter(|coin| is_expired(coin, &market.expiries, world)));
    require!(expired == 0 || !person.looks_after_coins, Burned, "{story} let {expired} expire");
    let shown = (balance.available + balance.frozen, balance.expired, balance.tied_up);
    let right = (value(coins) - expired, expired, 0);
    require!(shown == right, WrongAnswer, "{story} is shown {shown:?} available, expired and tied up, not {right:?}");
    check_history(market, user, events, &spends, world)?;
    world.coverage.add("market: value expired in neglected wallets", expired as u64);
    let coins: Vec<_> = unspent.into_iter().cloned().collect();
    Ok(Payable { amount: most_that_pays(coins.iter(), &market.expiries, world), coins })
}

/// A wallet's history has each sale that is paid once, and no other. If keysets expire, it says that each token which it
/// remembers and nobody collected has been taken back.
fn check_history(
    market: &Market,
    user: usize,
    events: &[Event],
    spends: &Spends,
    world: &mut World,
) -> Result<(), Violation> {
    let count = |key, kind| events.iter().filter(|event| (event.key, event.kind) == (key, kind)).count();
    for (index, payment) in market.payments.iter().enumerate() {
        if let Some(invoice) = payment.invoice.as_ref().filter(|_| payment.payee == user) {
            let (told, due) = (count(Key::In(invoice.id()), EventKind::Paid), usize::from(is_paid(payment, spends)));
            let is_right = told == due || payment.is_forgotten && told < due;
            require!(is_right, WrongAnswer, "the history of user {user} has payment {index} {told} times");
        }
        if let Some((token, key)) = payment.token.as_ref().filter(|_| payment.payer == user) {
            let told = events.iter().find(|event| (event.key, event.kind) == (*key, EventKind::Sent));
            if let Some(Event { fee: Some(fee), by_copy, .. }) = told {
                let cost = *fee as i128 - fee_for(&token.coins, &market.expiries) as i128;
                let is_own =
                    |sent: &Sent| sent.user == user && sent.subjects.iter().any(|it| it.1 == Subject::Order(*key));
                let is_true = spends.all.iter().any(|(sent, _)| is_own(sent) && sent.cost == cost);
                require!(is_true, WrongAnswer, "the history of user {user} has the fee {fee} for payment {index}");
                world.coverage.add("market: fee told by a copy", u64::from(*by_copy));
            }
        }
        let is_abandoned = payment.payer == user && payment.is_abandoned && !payment.is_forgotten;
        if let Some((_, key)) = payment.token.as_ref().filter(|_| is_abandoned && market.has_expiry) {
            let is_told = count(*key, EventKind::Lapsed) == 1;
            require!(is_told, Burned, "user {user} is not told that its abandoned payment {index} came back");
            world.coverage.hit("market: abandoned token taken back before it expired");
        }
    }
    Ok(())
}

/// The most that some choice of the wallet's coins can pay, with the fees of both payer and payee.
pub fn most_payable(person: &User, expiries: &Expiries, world: &World) -> u64 {
    most_that_pays(person.view.coins.iter(), expiries, world)
}

fn most_that_pays<'a>(coins: impl Iterator<Item = &'a Coin>, expiries: &Expiries, world: &World) -> u64 {
    let mut coins: Vec<_> = coins.filter(|coin| !is_expired(coin, expiries, world)).collect();
    coins
        .sort_by_key(|coin| std::cmp::Reverse(1000 * i128::from(coin.amount) - i128::from(expiries.fee_ppk(&coin.id))));
    let buys =
        |count| value(coins[..count].iter().copied()).saturating_sub(fee_for(coins[..count].iter().copied(), expiries));
    let token = (0..=coins.len()).map(buys).max().unwrap_or(0);
    // The token may be made in any keyset that issues by then.
    let view = world.log().view();
    let issuing = view.epochs.iter().filter(|epoch| epoch.state == tallow_protocol::EpochState::Issuing);
    let fee_ppk = issuing.map(|epoch| epoch.fee_ppk).fold(view.terms.fee_ppk, u64::max);
    token.saturating_sub(fee(std::iter::repeat_n(fee_ppk, token.count_ones() as usize))) as u64
}

pub fn value<'a>(coins: impl IntoIterator<Item = &'a Coin>) -> u128 {
    coins.into_iter().map(|coin| u128::from(coin.amount)).sum()
}

fn fee_for<'a>(coins: impl IntoIterator<Item = &'a Coin>, expiries: &Expiries) -> u128 {
    fee(coins.into_iter().map(|coin| expiries.fee_ppk(&coin.id)))
}

pub fn is_expired(coin: &Coin, expiries: &Expiries, world: &World) -> bool {
    expiries[&coin.id] <= world.log().view().time
}

fn is_paid(payment: &Payment, spends: &Spends) -> bool {
    payment.token.as_ref().is_some_and(|(token, _)| spends.is_taken_by(payment.payee, token))
}

/// A payee that has forgotten a payment still knows exactly whether it was paid. A payer cannot always tell its own earlier
/// spend from another's, but it never has money that the log gave to the other party.
fn is_not_false(payment: &Payment, Report { is_payers, ending, .. }: &Report, paid: bool) -> bool {
    match ending {
        Ending::Cleared { amount, .. } => *is_payers != paid && *amount == payment.amount,
        Ending::Back { .. } => *is_payers && !paid,
        Ending::Refused(_) => *is_payers || !paid,
        // Its cause was checked when it was said.
        Ending::MadeByCopy | Ending::Taken { .. } => *is_payers,
        Ending::CalledOff | Ending::NotStarted(_) | Ending::PaidOut | Ending::Unproven => false,
    }
}

fn finding(report: &Report, world: &World) -> Option<Finding> {
    report.evidence.as_ref()?.verify(&world.genesis.charter.receipt_key).ok()
}

fn payer_is_right(payment: &Payment, report: &Report, spends: &Spends, world: &World) -> bool {
    match report.ending {
        Ending::Taken { back: 0, .. } if is_paid(payment, spends) => {
            let worth = payment.token().amount();
            let right = match payment.invoice {
                Some(_) => Finding { by_invoice: true, to_payee: worth, ..Finding::default() },
                None => Finding { to_other: worth, ..Finding::default() },
            };
            finding(report, world) == Some(right)
        }
        // If it has no token, its deadline was checked when this was said.
        Ending::Back { amount } => {
            let is_back = |(token, _): &(_, _)| spends.is_taken_by(payment.payer, token);
            payment.token.as_ref().is_none_or(is_back) && amount == payment.amount.into()
        }
        _ => false,
    }
}

fn payee_is_right(payment: &Payment, report: &Report, paid: bool, world: &World) -> bool {
    match report.ending {
        Ending::Cleared { amount, by_copy } => paid && amount == payment.amount && !by_copy,
        // Its time was checked when it was said.
        Ending::Refused(Reason::TooLate) => !paid,
        Ending::Refused(Reason::Spent(_)) => {
            let worth = payment.token().amount();
            let (to_payer, to_other) = if matches!(payment.kind, Kind::Locked(_)) { (worth, 0) } else { (0, worth) };
            !paid && finding(report, world) == Some(Finding { to_payer, to_other, ..Finding::default() })
        }
        _ => false,
    }
}
