//! Holds what wallets said, and what they hold, against the committed log.

use super::plan::{Kind, Payment, Report, USERS};
use super::spends::Spends;
use super::treasurer::FUNDS;
use super::{Expiries, Market};
use crate::report::require;
use crate::{Breach, Violation, World};
use std::collections::BTreeSet;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, fee};
use tallow_wallet::{Closing, Finding, Wallet};

pub fn judge(market: &Market, world: &World, complete: bool) -> Result<(), Violation> {
    let spends = market.swaps.committed(world);
    for (index, payment) in market.payments.iter().enumerate() {
        let paid = is_paid(payment, &spends);
        let is_right = |report: &Report| match report {
            Report { is_informed: false, closing, is_payers } => is_not_false(closing, *is_payers, paid),
            Report { is_payers: true, closing, .. } => payer_is_right(market, payment, closing, &spends, world),
            Report { closing, .. } => payee_is_right(market, payment, closing, paid, world),
        };
        let is_unheard = paid && complete && payment.first_report(false).is_none();
        require!(
            payment.reports.iter().all(is_right) && !is_unheard,
            Contradicted,
            "payment {index}: the log says paid is {paid}, and the wallets say {:?}",
            payment.reports
        );
        if let Some((token, _)) = &payment.token {
            let net = token.amount() - fee_for(token.coins.len(), world);
            require!(net == payment.amount.into(), Burned, "the token of payment {index} leaves its payee {net}");
        }
    }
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
pub fn count(market: &Market, user: usize, world: &mut World) -> Result<Payable, Violation> {
    let (spends, person) = (market.swaps.committed(world), &market.users[user]);
    let fees: u128 = spends.all.iter().filter(|(sent, _)| sent.user == user).map(|(sent, _)| sent.fee).sum();
    let mut owed = i128::from(FUNDS) - fees as i128;
    for payment in market.payments.iter().filter(|payment| is_paid(payment, &spends)) {
        if payment.payee == user {
            owed += payment.token().amount() as i128;
            world.coverage.hit("market: token paid");
        } else if payment.payer == user {
            owed -= payment.token().amount() as i128;
        }
    }

    let wallet = person.wallet.as_ref().expect("no wallet is dead while nothing is lacking");
    let (coins, balance) = (wallet.coins(), wallet.balance());
    let story = format!("user {user}, after {:?},", person.losses);
    let distinct: BTreeSet<_> = coins.iter().map(|coin| (coin.id, &coin.secret)).collect();
    require!(distinct.len() == coins.len(), ValueCreated, "{story} counts a coin twice");

    // A scan counts the coins of a lost wallet's token, and its payee may collect them afterwards.
    let (spent, unspent): (Vec<_>, Vec<_>) = coins.iter().partition(|coin| spends.of(coin).is_some());
    let is_collected = |coin: &&Coin| {
        market.past_payees.was_handed_by(user, coin) && spends.of(coin).is_some_and(|sent| sent.user != user)
    };
    require!(spent.iter().all(is_collected), ValueCreated, "{story} counts coins that it has spent");
    // A wallet rightly does not pay to move a worthless coin to where its words would find it.
    let left_behind = person.worthless.values().filter(|coin| spends.of(coin).is_none());
    let left_behind = value(left_behind.filter(|coin| !distinct.contains(&(coin.id, &coin.secret))));
    world.coverage.add("market: value of worthless coins that were not restored", left_behind as u64);
    let held = value(unspent.iter().copied()) + left_behind;
    require!(held as i128 == owed, Burned, "{story} holds {held}, and should hold {owed}");

    let expired = value(coins.iter().filter(|coin| is_expired(coin, &market.expiries, world)));
    require!(expired == 0 || !person.looks_after_coins, Burned, "{story} let {expired} expire");
    let shown = (balance.available + balance.frozen, balance.expired, balance.tied_up);
    let right = (value(coins) - expired, expired, 0);
    require!(shown == right, WrongAnswer, "{story} is shown {shown:?} available, expired and tied up, not {right:?}");
    check_taken_back(market, user, wallet, world)?;
    world.coverage.add("market: value expired in neglected wallets", expired as u64);
    let coins: Vec<_> = unspent.into_iter().cloned().collect();
    Ok(Payable { amount: most_that_pays(coins.iter(), &market.expiries, world), coins })
}

/// If keysets expire, a wallet must say that it has taken back each token that it remembers and nobody collected.
fn check_taken_back(market: &Market, user: usize, wallet: &Wallet, world: &mut World) -> Result<(), Violation> {
    let news = wallet.taken_back().map_err(|error| Breach::Crashed.because(error.to_string()))?;
    let abandoned = market.payments.iter().filter(|it| it.payer == user && it.is_abandoned && !it.is_forgotten);
    for (_, id) in abandoned.filter_map(|payment| payment.token.as_ref()).filter(|_| market.has_expiry) {
        let is_told = news.iter().any(|(told, closing)| told == id && matches!(closing, Closing::Back { .. }));
        require!(is_told, Burned, "user {user} is not told that its abandoned payment {id} came back");
        world.coverage.hit("market: abandoned token taken back before it expired");
    }
    Ok(())
}

/// The most that some choice of the wallet's coins can pay, with the fees of both payer and payee.
pub fn most_payable(wallet: &Wallet, expiries: &Expiries, world: &World) -> u64 {
    most_that_pays(wallet.coins().iter(), expiries, world)
}

fn most_that_pays<'a>(coins: impl Iterator<Item = &'a Coin>, expiries: &Expiries, world: &World) -> u64 {
    let mut coins: Vec<_> = coins.filter(|coin| !is_expired(coin, expiries, world)).collect();
    coins.sort_by_key(|coin| std::cmp::Reverse(coin.amount));
    let buys = |count| value(coins[..count].iter().copied()).saturating_sub(fee_for(count, world));
    let token = (0..=coins.len()).map(buys).max().unwrap_or(0);
    token.saturating_sub(fee_for(token.count_ones() as usize, world)) as u64
}

pub fn value<'a>(coins: impl IntoIterator<Item = &'a Coin>) -> u128 {
    coins.into_iter().map(|coin| u128::from(coin.amount)).sum()
}

fn fee_for(coins: usize, world: &World) -> u128 {
    fee(std::iter::repeat_n(world.setup.fee_ppk, coins))
}

pub fn is_expired(coin: &Coin, expiries: &Expiries, world: &World) -> bool {
    expiries[&coin.id] <= world.log().view().time
}

fn is_paid(payment: &Payment, spends: &Spends) -> bool {
    payment.token.as_ref().is_some_and(|(token, _)| spends.is_taken_by(payment.payee, token))
}

/// A wallet that has forgotten a payment cannot tell its own earlier spend from another's, but it never has money that
/// the log gave to the other party.
fn is_not_false(closing: &Closing, is_payers: bool, paid: bool) -> bool {
    match closing {
        Closing::Cleared { .. } | Closing::Back { .. } => is_payers != paid,
        Closing::NotPaid { .. } => !paid,
        // Its cause was checked when it was said.
        Closing::Untraced => is_payers,
        Closing::Unproven => false,
        Closing::Refused { .. } | Closing::Taken { .. } => true,
    }
}

fn payer_is_right(market: &Market, payment: &Payment, closing: &Closing, spends: &Spends, world: &World) -> bool {
    match closing {
        Closing::Taken { evidence, back: 0 } if is_paid(payment, spends) => {
            let (token, worth) = (payment.token(), payment.token().amount());
            let outputs = spends.of(&token.coins[0]).map(|sent| sent.outputs);
            let finding = match &payment.invoice {
                Some(invoice) => {
                    let by_invoice = Some(invoice.outputs) == outputs || !matches!(payment.kind, Kind::Locked(_));
                    // Only a payee that is short of counters, or whose outputs the bank has refused, may use others.
                    let may_differ = market.users[payment.payee].may_lack_counters()
                        || market.swaps.inactive.contains(&invoice.outputs);
                    if Some(invoice.outputs) != outputs && !may_differ {
                        return false;
                    }
                    Finding { by_invoice, to_payee: worth, ..Finding::default() }
                }
                None => Finding { to_other: worth, ..Finding::default() },
            };
            evidence.verify(&world.genesis.charter.receipt_key) == Ok(finding)
        }
        Closing::Back { amount } => {
            spends.is_taken_by(payment.payer, payment.token()) && *amount == payment.amount.into()
        }
        Closing::NotPaid { .. } => payment.token.is_none(),
        _ => false,
    }
}

fn payee_is_right(market: &Market, payment: &Payment, closing: &Closing, paid: bool, world: &World) -> bool {
    match closing {
        Closing::Cleared { amount } => paid && *amount == payment.amount.into(),
        Closing::Refused { refusal, evidence } if refusal.is(Code::AlreadySpent) => {
            let worth = payment.token().amount();
            let (to_payer, to_other) = if matches!(payment.kind, Kind::Locked(_)) { (worth, 0) } else { (0, worth) };
            let finding = Finding { to_payer, to_other, ..Finding::default() };
            !paid && evidence.verify(&world.genesis.charter.receipt_key) == Ok(finding)
        }
        // An old copy of a wallet may write an invoice whose outputs the lost one had used.
        Closing::Refused { refusal, .. } if refusal.is(Code::AlreadySigned) => {
            !paid && market.users[payment.payee].has_forgotten()
        }
        _ => false,
    }
}
