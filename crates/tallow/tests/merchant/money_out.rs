//! Refunds and withdrawals.

use crate::link::proxy_without;
use crate::orders::{shop_with_outage, summary};
use crate::rig::{Market, Till, in_parallel, text, until};
use serde_json::{Value, json};
use tallow_cashu::token::Token;

pub fn read_token(market: &Market, written: &Value) -> Token {
    let mut token: Token = text(written).parse().unwrap();
    token.resolve(&[market.keyset.info.id]).unwrap();
    token
}

#[test]
fn refunds_stay_within_what_was_paid_and_each_has_one_token() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("other", 1000, &market.issue(1000));
    till.order("1", 100);
    till.refused("PUT", "orders/1/refunds/a", json!({ "amount": 1 }), "not_refundable");
    till.refused("PUT", "orders/2/refunds/a", json!({ "amount": 1 }), "not_found");
    till.refused("GET", "orders/1/refunds/a", Value::Null, "not_found");
    till.sell("1", 100, &market.issue(100));

    let refund = till.ok("PUT", "orders/1/refunds/a", json!({ "amount": 30 }));
    till.refused("PUT", "orders/1/refunds/a", json!({ "amount": 31 }), "other_terms");
    market.serve();
    assert_eq!(till.ok("PUT", "orders/1/refunds/a", json!({ "amount": 30 })), refund);
    let token = read_token(&market, &refund["token"]);
    assert!(refund["state"] == "ready" && token.amount() == 30 && market.take_back(&token));
    until("its collection", || summary(&till).contains(&"refund_collected 1".into()));
    assert_eq!(till.ok("DELETE", "orders/1/refunds/a", Value::Null)["state"], "collected");

    let rivals =
        in_parallel(6, 6, |_, n| till.insist("PUT", &format!("orders/1/refunds/{n}"), json!({ "amount": 40 })).body);
    let (made, refused): (Vec<_>, Vec<_>) = rivals.iter().partition(|reply| reply["state"] == "ready");
    assert!(made.len() == 1 && refused.iter().all(|it| it["code"] == "not_refundable"), "{rivals:?}");
    assert_eq!((till.get("orders/1")["refunded"].take(), till.balance()), (json!(70), 1030));

    assert_eq!(
        till.ok("DELETE", &format!("orders/1/refunds/{}", text(&made[0]["id"])), Value::Null)["state"],
        "returned"
    );
    assert!(!market.take_back(&read_token(&market, &made[0]["token"])));
    assert_eq!(summary(&till)[2..], ["refunded 1", "refund_collected 1", "refunded 1", "refund_returned 1"]);
    assert_eq!((till.events()[2]["refund"].take(), till.balance()), (json!("a"), 1070));
}

#[test]
fn a_withdrawal_is_paid_out_once_and_comes_back_if_it_is_rejected() {
    let (market, till) = Market::with_shop(&[]);
    let terms = json!({ "amount": 70, "destination": "DE02 1203 0000 0000 2020 51" });
    till.refused("PUT", "withdrawals/1", terms.clone(), "insufficient_funds");
    till.sell("1", 100, &market.issue(100));
    market.merchant(&["backup", "before"]);
    assert_eq!(till.ok("PUT", "withdrawals/1", terms.clone())["state"], "sent");
    till.refused("PUT", "withdrawals/1", json!({ "amount": 70, "destination": "elsewhere" }), "other_terms");
    market.restore("before");
    assert_eq!(till.ok("PUT", "withdrawals/1", terms.clone())["state"], "sent");
    assert_eq!(
        (market.run(&["treasury", "--dir=bank", "payouts", "--after=0"]).lines().count(), till.balance()),
        (1, 30)
    );

    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    until("its return", || summary(&till) == ["paid 1", "withdrawn -", "withdrawal_returned -"]);
    assert_eq!(till.ok("PUT", "withdrawals/1", terms)["state"], "returned");
    assert_eq!((till.events().pop().unwrap()["withdrawal"].take(), till.balance()), (json!("1"), 100));
}

#[test]
fn a_withdrawal_that_only_a_freeze_stops_says_so() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    market.run(&["freeze", "1", "--dir=bank"]);
    market.run(&["rotate", "seed", "--dir=bank"]);
    until("the freeze", || till.get("")["balance"]["frozen"] == 100);
    let terms = |amount: u64| json!({ "amount": amount, "destination": "an account" });
    till.refused("PUT", "withdrawals/1", terms(70), "frozen");
    till.refused("PUT", "withdrawals/2", terms(101), "insufficient_funds");
    market.run(&["unfreeze", "1", "--dir=bank"]);
    until("the thaw", || till.balance() == 100);
    assert_eq!(till.ok("PUT", "withdrawals/1", terms(70))["state"], "sent");
}

#[test]
fn a_wallet_does_not_call_a_paid_deposit_unpaid_while_the_bank_mints_none() {
    let market = Market::start(&[]);
    market.run(&["wallet", "-wa", "init", "--url", market.url()]);
    let request = market.run(&["wallet", "-wa", "deposit", "200"]);
    market.run(&["treasury", "--dir=bank", "deposit", &request, "1"]);
    market.run(&["pause", "deposits", "--dir=bank"]);
    until("the wallet to hear of the payment", || {
        let output = market.tallow(&["wallet", "-wa", "balance", "--patience=5s"]);
        assert!(!String::from_utf8_lossy(&output.stderr).contains("no payment"), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains("200 sat in deposit")
    });
}

/// feed-1
#[test]
fn a_restored_feed_has_each_refund_and_withdrawal_with_its_id_and_its_end() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    market.merchant(&["backup", "before"]);
    let give_orders = || {
        till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 10 }));
        till.ok("PUT", "withdrawals/w", json!({ "amount": 70, "destination": "nowhere" }));
    };
    let story = || {
        until("the return", || till.get("withdrawals/w")["state"] == "returned");
        let line = |event: &Value| ["kind", "order", "refund", "withdrawal", "amount"].map(|it| event[it].to_string());
        let mut lines: Vec<_> = till.events().iter().filter(|it| it["kind"] != "restored").map(line).collect();
        lines.sort();
        lines
    };
    give_orders();
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    let told = story();
    market.restore("before");
    assert_eq!(till.balance(), 90);
    // The return is among them, though nobody has put the withdrawal again (patron-8).
    until("the scan's events", || summary(&till).len() == 4);
    give_orders();
    assert_eq!(story(), told);
}

/// A server that has just started, and a refund whose coins expired while it was down.
fn with_expired_refund() -> (Market, Till) {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=25s", "--retry-window=10min"]);
    let issue = || (0..5).find_map(|_| market.client.issue(&market.treasury, 100).into_result().ok()).unwrap();
    till.sell("1", 100, &issue());
    let refund = till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 100 }));
    market.kill();
    let keyset = text(&refund["token"]).parse::<Token>().unwrap().coins[0].id;
    until("the coins to expire", || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.iter().any(|it| it.expired && it.id.as_bytes().starts_with(keyset.as_bytes()))
    });
    market.serve();
    (market, till)
}

/// Nothing has come back (lapse-2), and the customer can still have the token redeemed (bursar-1).
#[test]
fn a_refund_whose_coins_have_expired_is_not_returned_and_counts_until_it_is_collected() {
    let (market, till) = with_expired_refund();
    for _ in 0..2 {
        assert_eq!(till.ok("DELETE", "orders/1/refunds/r", Value::Null)["state"], "failed");
    }
    assert_eq!(summary(&till), ["paid 1", "refunded 1", "refund_failed 1"]);
    assert_eq!((till.get("orders/1")["refunded"].take(), till.balance()), (json!(100), 0));
    assert_eq!(till.get("")["balance"]["expired"], 0);
    till.refused("PUT", "orders/1/refunds/again", json!({ "amount": 1 }), "not_refundable");

    market.run(&["treasury", "--dir=bank", "redeem", text(&till.get("orders/1/refunds/r")["token"]), "--order=case-1"]);
    assert_eq!(till.get("orders/1/refunds/r")["state"], "collected");
    assert_eq!(summary(&till)[3..], ["refund_collected 1"]);
}

/// fob-12
#[test]
fn a_refund_whose_coins_have_expired_is_never_ready() {
    let (_market, till) = with_expired_refund();
    assert_eq!(till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 100 }))["state"], "failed");
}

#[test]
fn a_shop_sells_and_withdraws_through_a_new_fee_and_a_revocation() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 1000, &market.issue(1000));
    let (old_token, plan) = (market.issue(100), market.path("bank/bank.toml"));
    till.order("2", 100);
    std::fs::write(&plan, std::fs::read_to_string(&plan).unwrap().replace("fee_ppk = 0", "fee_ppk = 1000")).unwrap();
    for command in [&["apply"][..], &["rotate", "seed"], &["revoke"]] {
        market.run(&[command, &["--dir=bank"]].concat());
    }
    till.sell("2", 100, &old_token);
    let withdrawal = json!({ "amount": 900, "destination": "DE01" });
    assert_eq!(till.ok("PUT", "withdrawals/a", withdrawal)["state"], "sent");
    let fees = || market.run(&["audit", "--json", "--dir=bank"]).parse::<Value>().unwrap()["money"]["fees"].as_u64();
    until("the rest of the money", || fees().is_some_and(|fees| fees > 0 && till.balance() + fees == 200));
}

/// Order 1 brings 100, in whichever keyset is active by now.
fn earn(market: &Market, till: &Till) {
    let token = (0..5).find_map(|_| market.client.issue(&market.treasury, 100).into_result().ok());
    till.sell("1", 100, &token.unwrap());
}

/// satchel-6
#[test]
fn a_withdrawal_that_the_server_takes_back_is_in_the_feed() {
    let market = Market::start(&["--epoch=10s", "--spendable=40s"]);
    let till = market.add_shop("cafe", &proxy_without(market.url(), "/v1/melt/treasury"), &[]);
    market.serve();
    earn(&market, &till);
    assert_eq!(till.ok("PUT", "withdrawals/w", json!({ "amount": 80, "destination": "7" }))["state"], "returned");
    assert_eq!(summary(&till), ["paid 1", "withdrawal_cancelled -"]);
    assert_eq!(till.events()[1]["withdrawal"], "w");
}

/// A shop with 40, and a rejected withdrawal of 60 that a pause keeps from coming back.
fn with_held_refund() -> (Market, Till) {
    let (market, till) = Market::with_shop(&[]);
    earn(&market, &till);
    till.ok("PUT", "withdrawals/w", json!({ "amount": 60, "destination": "7" }));
    market.run(&["pause", "deposits", "--dir=bank"]);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    (market, till)
}

/// awning-4
#[test]
fn a_rejected_withdrawal_is_pending_until_its_money_can_come_back() {
    let (market, till) = with_held_refund();
    until("the rejection", || till.get("withdrawals/w")["state"] == "pending");
    assert_eq!(till.get("")["balance"]["tied_up"], 60);
    market.run(&["resume", "deposits", "--dir=bank"]);
    until("its return", || till.get("withdrawals/w")["state"] == "returned");
    assert_eq!(till.balance(), 100);
}

/// awning-3
#[test]
fn a_withdrawal_that_fails_is_in_the_feed() {
    let (market, till) = with_held_refund();
    let refund: Value = market.run(&["treasury", "--dir=bank", "deposits", "--after=0"]).parse().unwrap();
    market.run(&["treasury", "--dir=bank", "cancel", text(&refund["request"])]);
    until("its failure", || till.get("withdrawals/w")["state"] == "failed");
    assert_eq!(summary(&till), ["paid 1", "withdrawn -", "withdrawal_failed -"]);
}

/// Makes the refund `r` of a new order 1. Returns what tells whether its keyset has expired, or `None` once it is archived.
fn short_lived_refund(market: &Market, till: &Till) -> impl Fn() -> Option<bool> {
    earn(market, till);
    let refund = till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 10 }));
    let keyset = text(&refund["token"]).parse::<Token>().unwrap().coins[0].id;
    move || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.iter().find(|it| it.id.as_bytes().starts_with(keyset.as_bytes())).map(|it| it.expired)
    }
}

/// awning-12
#[test]
fn a_running_server_takes_back_a_short_lived_refund() {
    // A new keyset wakes the shop, so none opens in the last tenth of a coin's life.
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=70s"]);
    let has_expired = short_lived_refund(&market, &till);
    until("its coins to expire", || has_expired() == Some(true));
    let refund = till.ok("DELETE", "orders/1/refunds/r", Value::Null);
    assert!(refund["state"] == "returned", "a running server let a refund expire");
}

/// awning-13
#[test]
fn a_very_old_backup_does_not_call_a_returned_refund_collected() {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=25s", "--retry-window=15s"]);
    let has_expired = short_lived_refund(&market, &till);
    market.merchant(&["backup", "backup"]);
    assert_eq!(till.ok("DELETE", "orders/1/refunds/r", Value::Null)["state"], "returned");
    until("its keyset to be archived", || has_expired().is_none());
    market.restore("backup");
    let reply = till.insist("PUT", "orders/1/refunds/r", json!({ "amount": 10 }));
    assert!(reply.body["code"] == "untraced", "a refund that came back was called collected");
}

/// kc-11
#[test]
fn a_shop_that_was_off_until_its_coins_were_archived_has_them_redeemed() {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=40s", "--retry-window=1s"]);
    earn(&market, &till);
    market.kill();
    let client = tallow_wallet::Client::new(&[market.url().into()], None).unwrap();
    let last = client.active_keyset().into_result().unwrap().info.id;
    until("its keyset to be archived", || client.keysets().into_result().unwrap().iter().all(|it| it.id != last));
    market.serve();
    until("the shop to learn of that", || till.get("")["balance"]["expired"] == 100);
    let expired = || market.merchant(&["expired", "cafe"]);
    let new = market.run(&["treasury", "--dir=bank", "redeem", "--order=1", crate::rig::text(&expired()["token"])]);
    market.run(&["wallet", "init", "--url", market.url()]);
    assert_eq!(market.run(&["wallet", "receive", &new]), "cleared: 100 sat");
    until("the shop to drop the old coins", || expired()["amount"] == 0);
    assert_eq!(till.get("")["balance"]["expired"], 0);
}

/// clasp-6
#[test]
fn a_refund_stays_collected_while_its_evidence_waits_for_the_bank() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    static IS_CUT: AtomicBool = AtomicBool::new(false);
    let market = Market::start(&[]);
    let line = crate::link::proxy_with(market.url(), |_| IS_CUT.load(SeqCst).then(|| (503, Vec::new())));
    let till = market.add_shop("cafe", &line, &[]);
    market.serve();
    till.sell("1", 100, &market.issue(100));
    let refund = till.ok("PUT", "orders/1/refunds/a", json!({ "amount": 30 }));
    assert!(market.take_back(&read_token(&market, &refund["token"])));
    until("its collection", || till.get("orders/1/refunds/a")["state"] == "collected");
    IS_CUT.store(true, SeqCst);
    let get = |path| till.send(&crate::rig::agent(), "GET", path, "").unwrap();
    assert_eq!(get("orders/1/refunds/a/evidence").status, 503);
    assert_eq!(get("orders/1/refunds/a").body["state"], "collected");
}

/// fob-5
#[test]
fn the_refund_of_an_order_whose_token_is_with_the_bank_is_not_known_yet() {
    let market = Market::start(&[]);
    let (till, _) = shop_with_outage(&market);
    till.order("1", 20);
    let token = crate::calls::with(&market.issue(20));
    until("the token to be saved", || till.call("POST", "orders/1/token", token.clone()).status == 202);
    assert_eq!(till.call("PUT", "orders/1/refunds/r", json!({ "amount": 5 })).body["code"], "bank_unavailable");
    market.merchant(&["gateways", "--url", market.url()]);
    until("the payment", || till.get("orders/1")["state"] == "paid");
    assert_eq!(till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 5 }))["state"], "ready");
}
