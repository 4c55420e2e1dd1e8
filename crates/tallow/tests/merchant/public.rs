//! The public port, and its limits.

use crate::calls::with;
use crate::orders::shop_with_outage;
use crate::rig::{Market, Till, agent, in_parallel, link, until};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use tallow_cashu::token::Token;

fn connect(till: &Till) -> TcpStream {
    TcpStream::connect(till.address("public").trim_start_matches("http://")).unwrap()
}

fn exchange(till: &Till, head: &str) -> String {
    exchange_on(connect(till), &format!("{head}\r\nconnection: close"))
}

fn exchange_on(mut socket: TcpStream, head: &str) -> String {
    let mut reply = String::new();
    socket.write_all(format!("{head}\r\n\r\n").as_bytes()).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    reply
}

/// Only the bank can tell it from a true one.
fn forgery(mut token: Token) -> Token {
    for coin in &mut token.coins {
        (coin.secret, coin.dleq) = (tallow_cashu::Hex(tallow_wallet::random()).to_string(), None);
    }
    token
}

#[test]
fn it_takes_payments_from_any_origin_and_does_nothing_else() {
    let (market, till) = Market::with_shop(&[]);
    let (order, token) = (till.order("secret-id", 5), market.issue(5));
    let path = link(&order);
    let key = format!("HTTP/1.1\r\nauthorization: Bearer {}", till.key);
    for call in ["GET /shops/cafe", "PUT /shops/cafe/withdrawals/1", "GET /metrics", "GET /teller/cafe", "GET /"] {
        assert!(exchange(&till, &format!("{call} {key}")).starts_with("HTTP/1.1 404"), "{call}");
    }
    market.add_shop("bakery", market.url(), &[]).order("secret-id", 5);
    for wrong in [
        path.replace("/cafe/", "/bakery/"),
        "/pay/cafe/secret-id".into(),
        format!("{}AAAAAAAA", &path[..path.len() - 8]),
    ] {
        till.refused("POST", &wrong, with(&token), "not_found");
    }
    assert!(exchange(&till, &format!("POST {path} HTTP/1.1\r\ncontent-length: 131073")).starts_with("HTTP/1.1 413"));
    let dust = Token { coins: vec![forgery(token.clone()).coins[0].clone(); 201], ..token.clone() };
    till.refused("POST", path, with(&dust), "too_large");
    till.refused("POST", path, json!({ "proofs": 5 }), "invalid_token");
    till.refused("POST", path, json!({ "id": "another", "token": token.to_string() }), "wrong_order");
    assert!(
        exchange_on(connect(&till), "POST /pay/cafe/guess HTTP/1.1\r\ncontent-length: 5").contains("connection: close")
    );

    let preflight = exchange(&till, &format!("OPTIONS {path} HTTP/1.1"));
    assert!(
        preflight.starts_with("HTTP/1.1 204") && preflight.contains("access-control-allow-origin: *"),
        "{preflight}"
    );
    let paid = till.ok(
        "POST",
        path,
        json!({ "id": null, "memo": "Thanks", "mint": token.mint, "unit": "sat", "proofs": token.coins }),
    );
    assert!(paid["state"] == "paid" && !paid.to_string().contains("secret-id"), "{paid}");
}

#[test]
fn payments_pass_forgeries_junk_and_held_connections() {
    tallow_runtime::process::raise_file_limit();
    let (market, till) = Market::with_shop(&[]);
    let (besieged, model) = (till.order("besieged", 31), market.issue(31));
    let (is_over, refusals) = (AtomicBool::new(false), AtomicUsize::new(0));
    let flood = |kind: usize| {
        let agent = agent();
        while !is_over.load(Relaxed) {
            let (path, body) = match kind {
                0 => ("/pay/cafe/guess", Value::Null),
                1 => (link(&besieged), with(&"cashuBjunk")),
                _ => (link(&besieged), with(&forgery(model.clone()))),
            };
            if let Ok(response) = till.send(&agent, "POST", path, &body.to_string()) {
                assert!(response.status > 200, "{response:?}");
                refusals.fetch_add(usize::from(kind > 1), Relaxed);
            }
        }
    };
    std::thread::scope(|scope| {
        (0..16).for_each(|kind| _ = scope.spawn(move || flood(kind)));
        let customers = scope.spawn(|| {
            until("the flood", || refusals.load(Relaxed) > 20);
            let held: Vec<_> = (0..5000).map(|_| connect(&till)).collect();
            held.iter().for_each(|mut socket| _ = socket.write_all(b"POST /pay/"));
            for id in (0..20).map(|n| n.to_string()).chain(["besieged".into()]) {
                till.ok("POST", link(&till.order(&id, 31)), with(&market.issue(31)));
            }
        });
        let served = customers.join();
        is_over.store(true, Relaxed);
        served.unwrap();
    });
    assert_eq!(till.balance(), 21 * 31);
    assert!(!till.metrics().contains("connections_displaced_total 0\n"));
}

#[test]
fn connections_that_have_shown_a_link_leave_room_for_payers_who_have_yet_to_speak() {
    tallow_runtime::process::raise_file_limit();
    let (_market, till) = Market::with_shop(&[]);
    let request = format!("HEAD {} HTTP/1.1\r\n\r\n", link(&till.order("1", 5)));
    let show_link = |mut socket: TcpStream| {
        socket.write_all(request.as_bytes()).unwrap();
        socket.read_exact(&mut [0]).expect("it is still open");
        socket
    };
    let _held: Vec<_> = (0..4200).map(|_| show_link(connect(&till))).collect();
    let payers: Vec<_> = (0..100).map(|_| connect(&till)).collect();
    show_link(connect(&till));
    payers.into_iter().for_each(|socket| _ = show_link(socket));
}

#[test]
fn second_tries_do_not_wait_for_each_others_outcomes() {
    let market = Market::start(&[]);
    let (till, _outage) = shop_with_outage(&market);
    in_parallel(12, 12, |_, number| {
        let order = till.order(&number.to_string(), 5);
        till.refused("POST", link(&order), with(&market.issue(4)), "wrong_amount");
        assert_eq!(till.call("POST", link(&order), with(&market.issue(5))).body["code"], "bank_unavailable");
        assert_eq!(till.get(&format!("{}/state", link(&order)))["pending"], true);
    });
}

/// spec-10
#[test]
fn a_request_names_every_gateway_of_its_shop() {
    let market = Market::start(&[]);
    let gateways = Vec::from_iter(market.client.gateways().iter().rev().cloned());
    let till = market.add_shop("cafe", &gateways.join(","), &[]);
    market.serve();
    let request: tallow_cashu::request::PaymentRequest =
        till.order("1", 5)["request"].as_str().unwrap().parse().unwrap();
    assert_eq!(request.mints, gateways);
}

/// An order's request never changes, so it allows only for the fee at the time of the order (patron-3).
#[test]
fn after_the_fee_has_risen_an_open_order_names_an_amount_that_pays_it() {
    let (market, till) = Market::with_shop(&[]);
    let (order, plan) = (till.order("1", 32), market.path("bank/bank.toml"));
    std::fs::write(&plan, std::fs::read_to_string(&plan).unwrap().replace("fee_ppk = 0", "fee_ppk = 100")).unwrap();
    market.run(&["apply", "--dir=bank"]);
    market.run(&["rotate", "seed", "--dir=bank"]);
    let pay =
        |amount: &str| json!({ "token": market.run(&["issue", "--dir=bank", amount, "--order=new"]), "exact": true });
    let refusal = till.refused("POST", link(&order), pay("32"), "wrong_amount");
    assert_eq!(refusal["message"], "This token is worth 32 sat, and the order takes a token of 33 sat.");
    let paid = till.ok("POST", link(&order), pay("33"));
    assert_eq!(json!([paid["state"], paid["due"], paid["request"]]), json!(["paid", "33 sat", order["request"]]));
}
