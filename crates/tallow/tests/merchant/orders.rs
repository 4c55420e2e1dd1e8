//! Orders, their tokens, and the feed.

use crate::calls::with;
use crate::link::proxy_with;
use crate::rig::{Market, Till, after, in_parallel, link, text, until};
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The kind and order of each event.
/// The events that tell of money. A kill can cut the log, so any restart may add a `restored` among them.
pub fn summary(till: &Till) -> Vec<String> {
    let line = |event: &Value| format!("{} {}", text(&event["kind"]), event["order"].as_str().unwrap_or("-"));
    till.events().iter().filter(|event| event["kind"] != "restored").map(line).collect()
}

#[derive(Default)]
pub struct Outage {
    is_away: AtomicBool,
    /// How many have had no answer.
    swaps: AtomicUsize,
}

/// A shop whose swaps get no answer while the bank is away.
pub fn shop_with_outage(market: &Market) -> (Till, Arc<Outage>) {
    let outage = Arc::new(Outage { is_away: true.into(), ..Outage::default() });
    let shared = outage.clone();
    let url = proxy_with(market.url(), move |path| {
        let is_lost = path.starts_with("/v1/swap") && shared.is_away.load(Relaxed);
        shared.swaps.fetch_add(is_lost.into(), Relaxed);
        is_lost.then(|| (503, Vec::new()))
    });
    let till = market.add_shop("cafe", &url, &[]);
    market.serve();
    (till, outage)
}

#[test]
fn an_order_is_paid_by_one_token_and_a_token_pays_one_order() {
    let (market, till) = Market::with_shop(&[]);
    let order = till.order("1", 21);
    assert_eq!(order["state"], "open");
    let again = till.order("1", 21);
    ["request", "invoice", "expires_at"].iter().for_each(|field| assert_eq!(again[field], order[field]));
    for terms in [
        json!({ "amount": 22 }),
        json!({ "amount": 21, "memo": "tea" }),
        json!({ "amount": 21, "expires_at": after(5) }),
        json!({ "amount": 21, "return_url": "https://shop.example" }),
    ] {
        till.refused("PUT", "orders/1", terms, "other_terms");
    }
    let short = market.issue(20);
    let refusal = till.refused("POST", "orders/1/token", with(&short), "wrong_amount");
    assert!(["20 sat", "21 sat"].iter().all(|it| text(&refusal["detail"]).contains(it)), "{refusal}");

    let tokens = market.issue_many(&[21; 8]);
    let paths = ["orders/1/token", link(&order)];
    let replies = in_parallel(8, 8, |_, n| till.insist("POST", paths[n % 2], with(&tokens[n])));
    let won: Vec<_> = replies.iter().map(|reply| reply.status == 200).collect();
    assert_eq!(replies.iter().filter(|reply| reply.body["code"] == "already_paid").count(), 7, "{replies:?}");
    assert_eq!(won, tokens.iter().map(|token| !market.take_back(token)).collect::<Vec<_>>());
    assert!(market.take_back(&short));

    let winner = &tokens[won.iter().position(|won| *won).unwrap()];
    market.serve();
    let paid = till.ok("POST", "orders/1/token", with(&format!("Here you are:\n{winner}\nThanks!")));
    assert_eq!((&paid["state"], &paid["received"], &paid["invoice"]), (&json!("paid"), &json!(21), &order["invoice"]));
    for till in [&till, &market.add_shop("bakery", market.url(), &[])] {
        till.order("2", 21);
        assert!(till.refused("POST", "orders/2/token", with(winner), "token_spent")["evidence"].is_object());
        assert_eq!(till.get("orders/2")["state"], "open");
    }
    assert_eq!((summary(&till), till.balance()), (vec!["paid 1".into()], 21));
}

#[test]
fn a_wallet_pays_the_request_or_the_invoice_with_the_fee_and_a_stranger_can_check_that() {
    let (market, till) = Market::with_shop(&["--fee-ppk=400"]);
    let wallet = |arguments: &[&str]| market.run(&[&["wallet", "--wallet=alice"], arguments].concat());
    wallet(&["init", "--url", market.url()]);
    wallet(&["receive", &market.issue(5000).to_string()]);
    let bank_key = market.client.receipt_key().into_result().unwrap().to_string();
    for (id, lock) in [("plain", None), ("locked", Some(60))] {
        let terms = json!({ "amount": 500, "memo": "2 teas", "expires_at": after(3600), "lock_seconds": lock });
        wallet(&["pay", text(&till.ok("PUT", &format!("orders/{id}"), terms.clone())["request"])]);
        assert_eq!(till.get(&format!("orders/{id}?wait=60"))["received"], 500);
        std::fs::write(market.path("evidence.json"), till.get(&format!("orders/{id}/evidence")).to_string()).unwrap();
        assert!(wallet(&["verify", "evidence.json", "--bank-key", &bank_key]).contains("went to the payee"));

        let token = wallet(&["pay", text(&till.ok("PUT", &format!("orders/{id}-2"), terms)["invoice"])]);
        till.order("another", 500);
        till.refused("POST", "orders/another/token", with(&token), "wrong_order");
        till.ok("POST", &format!("orders/{id}-2/token"), with(&token));
    }
    till.refused("POST", "orders/another/token", with(&market.issue(500)), "wrong_amount");
    till.refused("GET", "orders/another/evidence", Value::Null, "no_evidence");
    assert_eq!(till.ok("POST", "orders/another/token", with(&market.issue(512)))["received"], 511);
    assert_eq!(till.balance(), 2511);
}

/// basket-4
#[test]
fn a_wallet_pays_a_request_once_and_takes_back_a_token_that_is_refused() {
    let (market, till) = Market::with_shop(&[]);
    let order = till.order("1", 21);
    let request = text(&order["request"]);
    for (wallet, status, settled, left) in
        [("-walice", 0, "went to the payee", "79 sat"), ("-wbob", 3, "back: 21", "100 sat")]
    {
        market.run(&["wallet", wallet, "init", "--url", market.url()]);
        market.run(&["wallet", wallet, "receive", &market.issue(100).to_string()]);
        let backup = format!("{wallet}-backup");
        market.run(&["wallet", wallet, "backup", &backup[2..]]);
        for _ in 0..2 {
            assert_eq!(market.tallow(&["wallet", wallet, "pay", request]).status.code(), Some(status));
        }
        assert_eq!(market.run(&["wallet", wallet, "balance"]), left);
        for wallet in [wallet, &backup] {
            assert!(market.run(&["wallet", wallet, "settle", request]).contains(settled));
        }
    }
}

/// request-1, pocket-20
#[test]
fn a_request_that_can_be_paid_many_times_is_paid_once_for_each_order() {
    use tallow_cashu::request::{PaymentRequest, Transport};
    let market = Market::start(&[]);
    let jar = proxy_with(market.url(), |_| Some((200, Vec::new())));
    let (unit, transports) = (Some("sat".into()), vec![Transport::post(&jar, Vec::new())]);
    let request = PaymentRequest { amount: Some(10), unit, transports, ..PaymentRequest::default() }.to_string();
    market.run(&["wallet", "-wa", "init", "--url", market.url()]);
    market.run(&["wallet", "-wa", "receive", &market.issue(100).to_string()]);
    for (flag, status, left) in [("--json", 0, 90), ("--json", 5, 90), ("--order=1", 0, 80), ("--order=1", 0, 80)] {
        assert_eq!(market.tallow(&["wallet", "-wa", "pay", &request, flag]).status.code(), Some(status));
        assert!(market.run(&["wallet", "-wa", "balance"]).starts_with(&format!("{left} sat")));
    }
    assert_eq!(market.tallow(&["wallet", "-wa", "settle", &request]).status.code(), Some(1));
    assert!(market.run(&["wallet", "-wa", "settle", &request, "--order=1", "--json"]).contains(r#""order":"1""#));
}

/// spec-3
#[test]
fn a_token_that_the_bank_has_not_answered_is_no_failure_and_clears_by_itself() {
    let market = Market::start(&[]);
    let (till, outage) = shop_with_outage(&market);
    let paths = ["orders/0/token".to_owned(), link(&till.order("1", 5)).into()];
    till.order("0", 5);
    let post_twice = |path, token| [(); 2].map(|()| till.call("POST", path, with(&token)));
    let replies = in_parallel(2, 2, |_, n| post_twice(&paths[n], market.issue(5)));
    // Stock wallets take any 2xx for a payment.
    assert!(replies[1].iter().all(|it| it.body["code"] == "bank_unavailable"), "{replies:?}");
    assert_eq!(till.get(&format!("{}/state", paths[1]))["pending"], true);
    for reply in &replies[0] {
        assert_eq!((reply.status, &reply.body["state"], &reply.body["pending"]), (202, &json!("open"), &json!(true)));
    }
    market.serve();
    outage.is_away.store(false, Relaxed);
    until("both sales", || till.events().len() == 2);
    assert_eq!(till.balance(), 10);
}

#[test]
fn shops_whose_bank_is_away_share_one_limit_and_none_is_shut_out() {
    tallow_runtime::process::raise_file_limit();
    let market = Market::start(&[]);
    let url = proxy_with(market.url(), |path| (path == "/v1/sales").then(|| (503, Vec::new())));
    // The fifth has the partition of the first.
    let tills: Vec<_> = (0..5).map(|n| market.add_shop(&format!("shop-{n}"), &url, &[])).collect();
    market.serve();
    let taken = |till: &Till, threads, count| {
        till.order("first", 1);
        let put = |agent: &_, n| till.send(agent, "PUT", &format!("orders/{n}"), r#"{"amount": 1}"#).unwrap();
        let (taken, refused): (Vec<_>, _) =
            in_parallel(threads, count, put).into_iter().partition(|it| it.status == 200);
        assert!(refused.iter().all(|it| it.body["code"] == "busy"), "{refused:?}");
        taken.len() + 1
    };
    assert!((4096..=4096 + 500).contains(&taken(&tills[0], 500, 5000)));
    assert_eq!(taken(&tills[4], 20, 20), 8);
}

#[test]
fn an_order_expires_by_itself_and_a_token_that_was_held_up_stays_its_payers() {
    let market = Market::start(&[]);
    let (till, outage) = shop_with_outage(&market);
    let Outage { is_away, swaps } = &*outage;
    let [token, late] = [market.issue(5), market.issue(5)];
    // On a slow machine an order may expire before its token's swap is sent, and the next then gets longer.
    let is_sent_in_time = |seconds: &u64| {
        till.ok("PUT", &format!("orders/{seconds}"), json!({ "amount": 5, "expires_at": after(*seconds) }));
        let swaps_before = swaps.load(Relaxed);
        let mut last = None;
        until("the swap or the expiry", || {
            let response = last.insert(till.call("POST", &format!("orders/{seconds}/token"), with(&token)));
            swaps.load(Relaxed) > swaps_before || response.body["code"] == "order_expired"
        });
        let is_sent = swaps.load(Relaxed) > swaps_before;
        assert_eq!(last.as_ref().unwrap().status == 202, is_sent, "a token in doubt got a verdict: {last:?}");
        is_sent
    };
    let lives = [5, 15, 45];
    let doubtful = lives.into_iter().find(is_sent_in_time).unwrap();
    until("its expiry", || till.get(&format!("orders/{doubtful}?wait=60"))["state"] == "expired");
    let order = till.ok("PUT", "orders/unpaid", json!({ "amount": 5, "expires_at": after(1) }));
    let tried = lives.into_iter().filter(|life| *life <= doubtful).map(|life| format!("expired {life}"));
    let events = Vec::from_iter(tried.chain(["expired unpaid".into()]));
    until("the expiry", || summary(&till) == events);
    assert_eq!(till.get("orders/unpaid")["state"], "expired");

    is_away.store(false, Relaxed);
    till.refused("POST", link(&order), with(&late), "order_expired");
    assert!(market.take_back(&late));
    till.refused("POST", &format!("orders/{doubtful}/token"), with(&token), "order_expired");
    assert!(market.take_back(&token));
}

/// revive-1
#[test]
fn an_expired_order_stays_expired_through_a_restore() {
    let (market, till) = Market::with_shop(&[]);
    let (token, terms) = (market.issue(5), json!({ "amount": 5, "expires_at": after(5) }));
    market.merchant(&["backup", "before"]);
    let order = till.ok("PUT", "orders/1", terms.clone());
    until("the expiry", || till.get("orders/1?wait=60")["state"] == "expired");
    till.refused("POST", "orders/1/token", with(&token), "order_expired");
    market.restore("before");
    assert_eq!(till.get(&format!("{}/state", link(&order)))["state"], "expired");
    till.refused("POST", link(&order), with(&token), "order_expired");
    assert_eq!(link(&till.ok("PUT", "orders/1", terms)), link(&order));
    till.refused("POST", "orders/1/token", with(&token), "order_expired");
    assert_eq!(till.get("orders/1?wait=60")["state"], "expired");
    assert!(market.take_back(&token));
    // A date of the server's own choosing would be lost with the order.
    assert_eq!(till.order("2", 5)["expires_at"], Value::Null);
}

/// revive-2
#[test]
fn a_restored_server_refuses_no_token_that_has_paid() {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["backup", "before"]);
    let ([token, other], [order, unpaid]) = ([7, 5].map(|it| market.issue(it)), ["1", "2"].map(|id| till.order(id, 5)));
    till.sell("1", 5, &token);
    market.restore("before");
    let hears_the_same = || {
        assert_eq!(till.ok("POST", link(&order), with(&token))["state"], "paid");
        assert_eq!(till.get(&format!("{}/state", link(&order)))["state"], "paid");
        till.refused("POST", link(&order), with(&other), "already_paid");
    };
    hears_the_same();
    for (path, token) in [("orders/1/token", &token), (link(&unpaid), &other)] {
        until("the bank's answer", || {
            let response = till.call("POST", path, with(token));
            assert_eq!(response.status, 503, "{response:?}");
            response.body["code"] == "order_lost"
        });
    }
    till.order("2", 5);
    till.ok("POST", link(&unpaid), with(&other));
    // A shop that has lost its own records too may use an id again.
    till.call("PUT", "orders/1", json!({ "amount": 500 }));
    hears_the_same();
}

#[test]
fn a_token_of_a_keyset_that_opened_a_moment_ago_is_taken() {
    let (market, till) = Market::with_shop(&[]);
    till.order("1", 5);
    let mut token = market.issue(5);
    market.run(&["rotate", "seed", "--dir=bank"]);
    until("the new keyset", || {
        token = market.client.issue(&market.treasury, 5).into_result().unwrap_or(token.clone());
        token.coins[0].id != market.keyset.info.id
    });
    till.ok("POST", "orders/1/token", with(&token));
}

#[test]
fn the_feed_is_resumed_from_any_cursor_and_waits_for_news() {
    let (market, till) = Market::with_shop(&[]);
    let start = till.get("events")["cursor"].take();
    (1..=3).for_each(|n| _ = till.sell(&n.to_string(), n, &market.issue(n)));
    let page = till.get(&format!("events?after={}&limit=2", text(&start)));
    assert_eq!(page["events"].as_array().unwrap()[..], till.events()[..2]);
    market.serve();
    let page = till.get(&format!("events?after={}", text(&page["cursor"])));
    assert_eq!(page["events"].as_array().unwrap()[..], till.events()[2..]);
    let next = format!("events?after={}", text(&page["cursor"]));
    assert_eq!(till.get(&next), json!({ "shop": "cafe", "events": [], "cursor": page["cursor"] }));
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| till.get(&format!("{next}&wait=60")));
        till.sell("%3Dcaf%C3%A9%2F%22%3Cb%3E", 4, &market.issue(4));
        assert_eq!(waiting.join().unwrap()["events"][0]["order"], "=café/\"<b>");
    });
    let history = till.get("history.csv");
    assert!(text(&history).lines().count() == 5 && text(&history).contains("\"'=café/\"\"<b>\""), "{history}");
}

#[test]
fn a_key_opens_one_shop_and_mistakes_are_named() {
    let (market, till) = Market::with_shop(&[]);
    let other = market.add_shop("bakery", market.url(), &[]);
    till.order("1", 5);
    other.refused("GET", "orders/1", Value::Null, "not_found");
    for (name, key) in [("cafe", &*other.key), ("cafe", "x"), ("nobody", &till.key)] {
        let mut stranger = till.clone();
        (stranger.name, stranger.key) = (name.into(), key.into());
        for path in
            ["", "orders/1", "orders/1/evidence", "orders/1/refunds/1", "withdrawals/1", "events", "history.csv"]
        {
            stranger.refused("GET", path, Value::Null, "unauthorized");
        }
        stranger.refused("PUT", "withdrawals/1", json!({ "amount": 1, "destination": "x" }), "unauthorized");
    }

    let token = market.issue(5).to_string();
    for (terms, cause) in [
        (json!({}), "amount"),
        (json!({ "amount": 0 }), "amount"),
        (json!({ "amount": -1 }), "amount"),
        (json!({ "amount": 12.5 }), "amount"),
        (json!({ "amount": u64::MAX }), "amount"),
        (json!({ "amount": token }), "amount"),
        (json!({ "amount": 5, "expiry": 5 }), "expires_at"),
        (json!({ "amount": 5, "expires_at": 900 }), "expires_at"),
        (json!({ "amount": 5, "expires_at": 1000 * after(900) }), "expires_at"),
        (json!({ "amount": 5, "lock_seconds": 60 }), "expires_at"),
        (json!({ "amount": 5, "return_url": "javascript:void(0)" }), "return_url"),
        (json!({ "amount": 5, "memo": "é".repeat(129) }), "memo"),
    ] {
        let refusal = till.refused("PUT", "orders/2", terms, "invalid_request");
        assert!(text(&refusal["detail"]).contains(cause) && !text(&refusal["detail"]).contains(&token), "{refusal}");
    }
    for path in [
        "orders/%00",
        "orders/%ff",
        &format!("orders/{}", "x".repeat(201)),
        "events?after=x",
        "events?limit=0",
        "events?wait=61",
        "events?cursor=1",
    ] {
        till.refused("GET", path, Value::Null, "invalid_request");
    }
    assert_eq!(till.call("POST", "orders/2/token", with(&token)).body["code"], "order_lost");
    till.refused("POST", "orders/1/token", with(&&token[..100]), "invalid_token");
    till.refused("POST", "orders/1/token", with(&Market::start(&[]).issue(5)), "unknown_keyset");
    till.ok("POST", "orders/1/token", with(&token));
}

/// awning-10
#[test]
fn a_locked_order_that_expires_in_over_a_week_is_refused_or_can_be_paid() {
    let (market, till) = Market::with_shop(&[]);
    market.run(&["wallet", "init", "--url", market.url()]);
    market.run(&["wallet", "receive", &market.issue(3).to_string()]);
    let terms = json!({ "amount": 3, "lock_seconds": 60, "expires_at": after(8 * 24 * 3600) });
    let order = till.insist("PUT", "orders/1", terms);
    let is_paid = || market.tallow(&["wallet", "pay", text(&order.body["request"])]).status.success();
    assert!(order.status == 400 || is_paid(), "the wallet cannot pay the server's request");
}

/// booth-5
#[test]
fn a_price_that_the_bank_has_not_confirmed_refuses_no_token() {
    let (market, till) = Market::with_shop(&[]);
    let token = market.issue(21);
    market.merchant(&["backup", "backup"]);
    till.sell("1", 21, &token);
    market.restore("backup");
    assert_eq!(till.balance(), 21);
    market.merchant(&["gateways", "--url", &crate::link::proxy_without(market.url(), "/v1/sales")]);
    until("the order", || till.call("PUT", "orders/1", json!({ "amount": 22 })).body["state"] == "open");
    let reply = till.call("POST", "orders/1/token", with(&token));
    assert!(!reply.is_final(), "{reply:?}");
    market.merchant(&["gateways", "--url", market.url()]);
    until("the bank's answer", || till.call("POST", "orders/1/token", with(&token)).body["code"] == "order_lost");
    till.sell("1", 21, &token);
}
