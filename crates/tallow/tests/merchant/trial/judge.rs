//! Holds the server's orders, feeds and balances to what the payers were told, and to what the bank says.

use super::payers::{Deal, insist};
use crate::rig::{Market, Till, in_parallel, text, until};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::StatusRequest;
use tallow_cashu::token::Token;
use ureq::Agent;

pub fn check(market: &Market, tills: &[Till], deals: Vec<Deal>) {
    let paid = in_parallel(64, deals.len(), |agent, n| paid_orders(market, tills, agent, &deals[n]));
    let (mut sales, mut refunded) = (vec![BTreeMap::new(); tills.len()], vec![0; tills.len()]);
    for (deal, paid) in deals.iter().zip(paid) {
        paid.into_iter().for_each(|(shop, id)| _ = sales[shop].insert(id, deal.amount));
        refunded[deal.orders[0].0] += deal.refund.as_ref().map_or(0, |token| token.amount() as u64);
    }
    in_parallel(8, tills.len(), |_, shop| check_books(&tills[shop], &sales[shop], refunded[shop]));

    let payouts = market.run(&["treasury", "--dir=bank", "payouts", "--after=0"]);
    let paid_out: u64 = payouts.lines().map(|line| line.parse::<Value>().unwrap()["amount"].as_u64().unwrap()).sum();
    assert_eq!(paid_out + refunded.iter().sum::<u64>(), sales.iter().flat_map(BTreeMap::values).sum::<u64>());
    market.run(&["status", "--dir=bank", "--wait=2min"]);
    market.run(&["audit", "--dir=bank"]);

    let mut verdicts = BTreeMap::<&str, usize>::new();
    deals.iter().flat_map(|deal| &deal.answers).for_each(|it| *verdicts.entry(&it.verdict).or_default() += 1);
    println!("{} orders were paid. The answers were {verdicts:?}", sales.iter().map(BTreeMap::len).sum::<usize>());
    assert_eq!(verdicts.into_keys().collect::<Vec<_>>(), ["already_paid", "order_expired", "paid", "token_spent"]);
}

/// Whether somebody other than its payer has spent it. If not, the payer now has, so that the answer stays true.
fn is_taken(market: &Market, token: &Token) -> bool {
    let ys = token.coins.iter().map(|coin| tallow_wallet::serial(&coin.secret)).collect();
    let states = market.client.status(&StatusRequest { ys, keyset: None, receipts: false }).into_result().unwrap();
    states.iter().all(Option::is_some) || !market.take_back(token)
}

fn paid_orders(market: &Market, tills: &[Till], agent: &Agent, deal: &Deal) -> Vec<(usize, String)> {
    let taken: Vec<_> =
        deal.tokens.iter().map(|token| deal.is_taken_back.map_or_else(|| is_taken(market, token), |it| !it)).collect();
    let is_paid = |(shop, id): &(usize, String)| {
        // A restore may have lost it.
        let (till, path) = (&tills[*shop], format!("orders/{id}"));
        let mut order = Value::Null;
        until("an order's tokens to be decided", || {
            order = insist(till, agent, "PUT", &path, &deal.terms).body;
            order["pending"] == false
        });
        order["state"] == "paid"
    };
    let paid: Vec<_> = deal.orders.iter().map(is_paid).collect();
    if let (Some(token), (shop, id)) = (&deal.refund, &deal.orders[0]) {
        let again = super::refunds::refund(market, &tills[*shop], agent, id, &deal.terms);
        assert_eq!(again.coins, token.coins, "a refund was made twice, in {deal:?}");
    }
    let count = |flags: &[bool]| flags.iter().filter(|it| **it).count();
    assert_eq!(count(&paid), count(&taken), "orders {paid:?} are paid, and tokens {taken:?} taken, in {deal:?}");

    let told = |is_paid| {
        deal.answers.iter().filter(move |it| (it.verdict == "paid") == is_paid).map(|it| (it.order, it.token))
    };
    assert!(
        told(true).all(|(order, token)| paid[order] && taken[token]),
        "a sale was undone: {paid:?} {taken:?} {deal:?}"
    );
    assert!(
        !told(false).any(|(order, token)| paid[order] && taken[token]),
        "a refused token was taken: {paid:?} {taken:?} {deal:?}"
    );
    let had_cause = |verdict: &str| match verdict {
        "already_paid" | "token_spent" => count(&paid) == 1 || deal.is_taken_back == Some(true),
        "order_expired" => deal.is_hurried,
        verdict => verdict == "paid",
    };
    assert!(deal.answers.iter().all(|it| had_cause(&it.verdict)), "a good token was refused: {deal:?}");
    deal.orders.iter().zip(paid).filter(|(_, is_paid)| *is_paid).map(|(order, _)| order.clone()).collect()
}

/// The feed has each sale once, the balance is their sum less the refunds, and the bank honours all of it.
fn check_books(till: &Till, sales: &BTreeMap<String, u64>, refunded: u64) {
    let events = till.events().into_iter().filter(|event| event["kind"] == "paid");
    let told: Vec<_> =
        events.map(|event| (text(&event["order"]).to_owned(), event["amount"].as_u64().unwrap())).collect();
    let (count, told, sold) = (told.len(), BTreeSet::from_iter(told), BTreeSet::from_iter(sales.clone()));
    assert_eq!((count, told.symmetric_difference(&sold).next()), (sold.len(), None), "the feed of {}", till.name);
    let total = sales.values().sum::<u64>() - refunded;
    assert_eq!(till.balance(), total, "the balance of {}", till.name);
    if total > 0 {
        till.ok("PUT", "withdrawals/all", json!({ "amount": total, "destination": till.name }));
    }
}
