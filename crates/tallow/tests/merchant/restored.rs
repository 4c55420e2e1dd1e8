//! What a server on an old backup says before its shop has made anything again.

use crate::calls::with;
use crate::link::{proxy_with, proxy_without};
use crate::orders::{shop_with_outage, summary};
use crate::rig::{Market, PROGRAM, Till, link, until};
use serde_json::{Value, json};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

fn withdrawal(amount: u64) -> Value {
    json!({ "amount": amount, "destination": "account 7" })
}

/// A shop whose order 1 has brought 100.
fn with_money() -> (Market, Till) {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    (market, till)
}

/// Serves the backup, with a bank that gives no answer at this path.
fn restore_without(market: &Market, path: &'static str) {
    market.merchant(&["gateways", "--dir=backup", "--url", &proxy_without(market.url(), path)]);
    market.restore("backup");
}

#[track_caller]
fn is_lost(till: &Till, method: &str, path: &str, body: Value) {
    until("order_lost", || {
        let reply = till.call(method, path, body.clone());
        assert_eq!(reply.status, 503, "{method} {path}: {}", reply.body);
        reply.body["code"] == "order_lost"
    });
}

/// kiosk-2, awning-8
#[test]
fn nothing_that_happened_after_the_backup_is_refused() {
    let (market, till) = Market::with_shop(&[]);
    till.refused("PUT", "withdrawals/early", withdrawal(10), "insufficient_funds");
    market.merchant(&["backup", "backup"]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let (token, payout) = (
        market.issue(21),
        json!({ "token": market.issue(50).to_string(), "destination": "7", "ticket": "07".repeat(32) }),
    );
    let order = market.add_shop("newer", market.url(), &[]).sell("1", 21, &token);
    till.ok("POST", "/teller/cafe/payout", payout.clone());
    till.sell("1", 100, &market.issue(100));
    till.ok("PUT", "withdrawals/early", withdrawal(10));

    market.restore("backup");
    is_lost(&till, "POST", link(&order), with(&token));
    is_lost(&till, "POST", "/teller/cafe/payout", payout);
    is_lost(&till, "GET", "withdrawals/early", Value::Null);
    is_lost(&till, "GET", "orders/1", Value::Null);
    is_lost(&till, "PUT", "orders/1/refunds/new", json!({ "amount": 1 }));
    is_lost(&till, "GET", "orders/1/evidence", Value::Null);
}

/// trail-13
#[test]
fn a_token_whose_swap_may_be_on_its_way_is_not_refused() {
    let market = Market::start(&[]);
    let ((till, _outage), token) = (shop_with_outage(&market), market.issue(21));
    market.merchant(&["backup", "backup"]);
    till.order("1", 21);
    until("the token to be saved", || till.call("POST", "orders/1/token", with(&token)).status == 202);
    market.restore("backup");
    is_lost(&till, "POST", "orders/1/token", with(&token));
}

/// kiosk-4
#[test]
fn a_rejected_withdrawal_is_not_called_sent() {
    let (market, till) = with_money();
    market.merchant(&["backup", "backup"]);
    till.ok("PUT", "withdrawals/a", withdrawal(30));
    market.restore("backup");
    assert_eq!(till.balance(), 70);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    // Nobody puts it again, or asks about it (patron-8).
    until("its money", || till.balance() == 100);
    assert_eq!(till.get("withdrawals/a")["state"], "returned");
    assert_eq!(till.ok("PUT", "withdrawals/a", withdrawal(30))["state"], "returned");
    assert_eq!(till.balance(), 100);
}

/// kiosk-5
#[test]
fn a_refund_is_not_refused_because_its_order_looks_open() {
    let (market, till) = Market::with_shop(&[]);
    till.order("1", 100);
    market.merchant(&["backup", "backup"]);
    till.sell("1", 100, &market.issue(100));
    let refund = till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 60 }));
    restore_without(&market, "/v1/sales");
    let reply = till.call("PUT", "orders/1/refunds/r", json!({ "amount": 60 }));
    assert!(!reply.is_final(), "{reply:?}");
    market.merchant(&["gateways", "--url", market.url()]);
    assert_eq!(till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 60 }))["token"], refund["token"]);
}

/// kiosk-17
#[test]
fn a_pause_does_not_hide_a_withdrawal_that_was_made() {
    let (market, till) = with_money();
    market.merchant(&["backup", "backup"]);
    till.ok("PUT", "withdrawals/a", withdrawal(80));
    market.run(&["pause", "--dir=bank", "payouts"]);
    until("the pause", || market.client.restriction_on_payout(80, "sat").is_some());
    restore_without(&market, "/v1/restore");
    let reply = till.call("PUT", "withdrawals/a", withdrawal(80));
    assert!(!reply.body.to_string().contains("nothing was started, since"), "{reply:?}");
    market.merchant(&["gateways", "--url", market.url()]);
    assert_eq!(till.ok("PUT", "withdrawals/a", withdrawal(80))["state"], "sent");
}

/// kiosk-22
#[test]
fn a_frozen_token_that_a_backup_may_hold_is_not_refused() {
    let (market, till) = Market::with_shop(&[]);
    let (order, token) = (till.order("1", 21), market.issue(21));
    market.run(&["freeze", "--dir=bank", "1"]);
    until("the freeze", || market.client.keysets().into_result().unwrap().iter().any(|it| it.frozen));
    market.serve();
    until("a word of the freeze", || {
        let reply = till.call("POST", link(&order), with(&token));
        assert!(!reply.is_final(), "{reply:?}");
        reply.body["detail"].to_string().contains("frozen")
    });
}

/// kiosk-23, awning-1, awning-2
#[test]
fn an_old_row_is_pending_until_the_bank_has_answered() {
    let (market, is_away) = (Market::start(&[]), Arc::new(AtomicBool::new(false)));
    let shared = is_away.clone();
    let url = proxy_with(market.url(), move |_| shared.load(Relaxed).then(|| (503, Vec::new())));
    let till = market.add_shop("cafe", &url, &[]);
    market.serve();
    till.sell("1", 100, &market.issue(100));
    till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 60 }));
    let (order, token) = (till.order("2", 5), market.issue(500));
    let state = format!("{}/state", link(&order));
    market.merchant(&["backup", "backup"]);
    till.sell("2", 5, &token);
    till.ok("DELETE", "orders/1/refunds/r", Value::Null);

    is_away.store(true, Relaxed);
    market.restore("backup");
    assert_eq!(till.get(&state)["pending"], true);
    let pasted = json!({ "token": token.to_string(), "exact": true });
    let replies = [
        till.call("PUT", "orders/1/refunds/r", json!({ "amount": 60 })),
        till.call("GET", "orders/1/refunds/r", Value::Null),
        till.call("POST", link(&order), pasted.clone()),
    ];
    assert!(!replies.iter().any(|reply| reply.is_final()), "{replies:?}");
    is_away.store(false, Relaxed);
    until("the sale", || till.get(&state)["state"] == "paid");
    till.ok("POST", link(&order), pasted);
    assert_eq!(till.get("orders/1/refunds/r")["state"], "returned");
}

fn with_new_key(market: &Market, till: &Till) -> Till {
    let mut owner = till.clone();
    owner.key = crate::rig::text(&market.merchant(&["configure", "cafe", "--new-key"])["key"]).into();
    owner
}

/// kiosk-18
#[test]
fn a_restore_does_not_bring_back_a_replaced_key() {
    let (market, thief) = with_money();
    thief.ok("PUT", "orders/1/refunds/r", json!({ "amount": 10 }));
    market.merchant(&["backup", "backup"]);
    with_new_key(&market, &thief);
    market.serve_backup("backup");
    market.serve();
    for (method, path, body) in [
        ("PUT", "withdrawals/a", withdrawal(90)),
        ("PUT", "orders/1/refunds/new", json!({ "amount": 90 })),
        ("GET", "orders/1/refunds/r", Value::Null),
    ] {
        let reply = thief.call(method, path, body);
        assert!(reply.body["code"] == "restored", "a replaced key reached the shop's money: {reply:?}");
    }
    let owner = with_new_key(&market, &thief);
    owner.sell("2", 10, &market.issue(10));
    assert_eq!(market.merchant(&["resume"]), json!({ "shops": ["cafe"] }));
    assert_eq!(owner.ok("PUT", "withdrawals/a", withdrawal(100))["state"], "sent");
}

/// Whether a withdrawal is refused for its key.
fn is_key_refused(till: &Till) -> bool {
    let mut is_refused = false;
    until("the withdrawal or its refusal", || {
        let reply = till.call("PUT", "withdrawals/a", withdrawal(100));
        is_refused = reply.body["code"] == "restored";
        is_refused || reply.status == 200
    });
    is_refused
}

/// kiosk-18
#[test]
fn a_snapshot_does_not_bring_back_a_replaced_key() {
    let ((market, thief), has_swapped) = (with_money(), Arc::new(AtomicBool::new(false)));
    crate::operating::take_snapshot(&market);
    let shared = has_swapped.clone();
    let url = proxy_with(market.url(), move |path| {
        shared.fetch_or(path.starts_with("/v1/swap"), Relaxed);
        None
    });
    market.merchant(&["gateways", "--url", &url]);
    let owner = with_new_key(&market, &thief);
    until("the bank to be told", || has_swapped.load(Relaxed));
    assert_eq!(owner.balance(), 100);
    market.serve_backup("snapshot");
    assert!(is_key_refused(&thief), "a replaced key withdrew the shop's money");
    assert!(!is_key_refused(&with_new_key(&market, &thief)));
}

/// The server gave up telling the bank if the shop had no coin at that moment (kiosk-18).
#[test]
fn a_key_that_was_replaced_in_an_empty_shop_is_told_to_the_bank_after_its_first_sale() {
    // The feed shows the swap that tells the bank only if it has a fee.
    let (market, thief) = Market::with_shop(&["--fee-ppk=100"]);
    crate::operating::take_snapshot(&market);
    let shown = market.merchant(&["configure", "cafe", "--new-key"]);
    assert_eq!(shown["bank_knows"], false);
    let mut owner = thief.clone();
    owner.key = crate::rig::text(&shown["key"]).into();
    owner.sell("1", 100, &market.issue(128));
    until("the bank to be told", || owner.events().iter().any(|it| it["kind"] == "refreshed"));
    assert_eq!(market.merchant(&["configure", "cafe", "--new-key"])["bank_knows"], true);
    market.serve_backup("snapshot");
    assert!(is_key_refused(&thief), "a replaced key withdrew the shop's money");
}

/// The bank cannot be told without a coin, so the new key itself brings the news (kiosk-18).
#[test]
fn the_first_call_with_a_later_key_ends_the_key_of_a_snapshot() {
    let (market, thief) = Market::with_shop(&[]);
    crate::operating::take_snapshot(&market);
    let [leaked, owner] = [(); 2].map(|()| with_new_key(&market, &thief));
    market.serve_backup("snapshot");
    assert_eq!(owner.call("PUT", "orders/1", json!({ "amount": 100 })).body["code"], "restored");
    for _ in 0..2 {
        for till in [&thief, &leaked] {
            till.refused("PUT", "withdrawals/a", withdrawal(100), "unauthorized");
        }
        market.serve();
    }
    let newest = with_new_key(&market, &thief);
    owner.refused("GET", "", Value::Null, "unauthorized");
    newest.sell("1", 100, &market.issue(100));
    assert!(!is_key_refused(&newest));
}

#[test]
#[ignore = "known bug: kiosk-18"]
#[should_panic(expected = "a replaced key withdrew the shop's money")]
fn a_snapshot_that_neither_the_bank_nor_a_caller_can_correct_does_not_bring_back_a_replaced_key() {
    let (market, thief) = Market::with_shop(&[]);
    crate::operating::take_snapshot(&market);
    with_new_key(&market, &thief);
    market.serve_backup("snapshot");
    thief.sell("1", 100, &market.issue(100));
    assert!(is_key_refused(&thief), "a replaced key withdrew the shop's money");
}

/// kiosk-24
#[test]
fn an_event_that_the_lost_server_reported_is_marked_as_recovered() {
    let (market, till) = with_money();
    let refund = till.ok("PUT", "orders/1/refunds/r", json!({ "amount": 60 }));
    market.merchant(&["backup", "backup"]);
    assert!(market.take_back(&crate::money_out::read_token(&market, &refund["token"])));
    let is_collected = || summary(&till).contains(&"refund_collected 1".into());
    until("its collection", is_collected);
    market.restore("backup");
    until("its collection", is_collected);
    let event = till.events().into_iter().find(|it| it["kind"] == "refund_collected").unwrap();
    assert!(event["recovered"] == true, "an old event was reported as new");
    assert_eq!(till.events()[1]["recovered"], false, "the backup has this one");
}

/// awning-14
#[test]
fn a_wrong_price_does_not_refuse_the_token_that_paid() {
    let (market, till) = Market::with_shop(&[]);
    let token = market.issue(21);
    market.merchant(&["backup", "backup"]);
    till.sell("1", 21, &token);
    market.restore("backup");
    until("the refusal", || till.call("PUT", "orders/1", json!({ "amount": 22 })).status == 409);
    is_lost(&till, "POST", "orders/1/token", with(&token));
    till.sell("1", 21, &token);
}

/// Copies a folder's files, over any that are there.
fn copy(market: &Market, from: &str, to: &str) {
    let copied = Command::new("cp").arg("-aT").args([market.path(from), market.path(to)]).status();
    assert!(copied.unwrap().success());
}

fn tear_log(market: &Market, folder: &str) {
    for generation in 0..2 {
        let path = market.path(&format!("{folder}/wallets/0/wallet.log.{generation}"));
        let log = std::fs::File::options().write(true).open(path).unwrap();
        log.set_len(log.metadata().unwrap().len().saturating_sub(1)).unwrap();
    }
}

/// Serves the folder, and tries a withdrawal.
fn is_held(market: &Market, till: &Till) -> bool {
    market.serve();
    let mut is_held = false;
    until("the withdrawal or its hold", || {
        let reply = till.call("PUT", "withdrawals/a", withdrawal(10));
        is_held = reply.body["code"] == "restored";
        is_held || reply.status == 200
    });
    is_held
}

/// booth-3
#[test]
fn a_start_that_fails_on_a_full_disk_is_not_taken_for_a_restore() {
    let (market, till) = with_money();
    for number in 0..40 {
        till.ok("PUT", &format!("orders/o{number}"), json!({ "amount": 5, "memo": "x".repeat(100) }));
    }
    market.kill();
    tear_log(&market, "merchant");
    let mut limited = Command::new("prlimit");
    limited.args(["--fsize=41000", "--core=0", PROGRAM, "merchant", "shops", "--dir"]).arg(market.path("merchant"));
    for _ in 0..2 {
        let output = limited.output().unwrap();
        assert!(!output.status.success() && !market.path("merchant/wallets/0/stamp-a").exists(), "{output:?}");
    }
    copy(&market, "merchant", "copy");
    assert!(!is_held(&market, &till), "a folder that is no copy is held");
    market.serve_backup("copy");
    assert!(is_held(&market, &till));
}

/// booth-1
#[test]
fn a_copy_whose_log_is_torn_is_held() {
    let (market, till) = with_money();
    market.kill();
    copy(&market, "merchant", "copy");
    tear_log(&market, "copy");
    market.serve_backup("copy");
    assert!(is_held(&market, &till), "a torn copy is not held");
}

/// booth-1
#[test]
fn a_copy_that_is_put_over_the_folder_does_not_bring_back_a_replaced_key() {
    let (market, thief) = with_money();
    copy(&market, "merchant", "copy");
    with_new_key(&market, &thief);
    market.kill();
    copy(&market, "copy", "merchant");
    assert!(is_held(&market, &thief), "a replaced key withdrew the shop's money");
}
