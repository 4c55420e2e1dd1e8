//! No client's text makes a message to a signer long, or is held without being counted.

use crate::rig::{Rig, body};
use serde_json::{Value, json};
use tallow_cashu::Hex;
use tallow_cashu::treasury::{DESTINATION_BYTES_MAX, MeltQuote, MintQuote, PAYMENT_BYTES_MAX, SignedMark};
use tallow_gateway::Answer;
use tallow_protocol::{Generation, LastSeen, Lineage};

fn deposit(payment_bytes: usize) -> (&'static str, Value) {
    let quote: MintQuote = format!("mint2-1-{}", "0".repeat(34)).parse().expect("it is a quote");
    ("/v1/treasury/deposit", json!({ "request": quote.request(), "payment": "x".repeat(payment_bytes) }))
}

fn melt_quote(unit: &str, request: &str) -> (&'static str, Value) {
    ("/v1/melt/quote/treasury", json!({ "amount": 1, "unit": unit, "request": request }))
}

fn quote_to(destination: &str) -> MeltQuote {
    MeltQuote { amount: 1, nonce: Hex([0; 16]), destination: destination.into() }
}

fn melt(destination: &str) -> (&'static str, Value) {
    ("/v1/melt/treasury", json!({ "quote": quote_to(destination), "inputs": [] }))
}

fn mark(text: &str) -> (&'static str, Value) {
    ("/v1/treasury/mark", json!({ "seen": { "mark": text, "signature": Hex([0; 64]) } }))
}

/// api-7, treasury-3.
#[test]
fn an_overlong_field_is_refused_by_name_and_reaches_no_signer() {
    let (long, mut rig) = ("x".repeat(100_000), Rig::new());
    for ((path, request), code, name) in [
        (deposit(PAYMENT_BYTES_MAX + 1), 10000, "payment id"),
        (("/v1/mint/quote/treasury", json!({ "amount": 1, "unit": long })), 11013, "unit"),
        (melt_quote(&long, "account"), 11013, "unit"),
        (melt_quote("sat", &long[..=DESTINATION_BYTES_MAX]), 10000, "destination"),
        (melt(&long[..=DESTINATION_BYTES_MAX]), 10000, "destination"),
        (mark(&long), 10000, "mark"),
    ] {
        let response = body(&rig.post(path, request.to_string()));
        assert!(response["code"] == code && response["detail"].as_str().unwrap().contains(name), "{path}: {response}");
    }
    assert_eq!(rig.get(&format!("/v1/melt/quote/treasury/{}", quote_to(&long[..20_000])), false).status, 400);
    assert!(rig.signers[0].started.is_empty());
}

#[test]
fn the_longest_of_each_field_is_passed_on() {
    let generation = |number| Generation { number, nonce: 0 };
    let lineage = Lineage::new(generation(1000), (1..1000).map(generation));
    let (destination, mut rig) = ("x".repeat(DESTINATION_BYTES_MAX), Rig::new());
    for (path, request) in [
        deposit(PAYMENT_BYTES_MAX),
        melt_quote(&"x".repeat(16), &format!("payout1-1-{destination}")),
        melt(&destination),
        mark(&SignedMark::encode(&LastSeen { lineage, ..LastSeen::default() })),
    ] {
        assert_eq!(rig.post(path, request.to_string()).status, 200, "{path}");
    }
}

/// api-7, treasury-3: release 0.1.0 took payment ids of any length, so only a signer can tell one from a retry.
#[test]
fn a_long_payment_id_that_may_be_a_retry_is_passed_on_and_weighed() {
    let mut rig = Rig::cold();
    rig.is_v1_bank = true;
    rig.run(5);
    let (path, request) = deposit(4_000_000);
    let request = request.to_string();
    assert_eq!(rig.post(path, &request).status, 200);

    let held = (0..20).filter(|_| matches!(rig.post_from(0, path, &request), Answer::Later(_))).count();
    assert!(held <= 5, "{held} requests of 4 MB were held");
    let (path, request) = deposit(10);
    let honest = rig.post_from(1, path, request.to_string());
    assert_eq!(rig.wait(honest).status, 200);
    rig.run(100);
    assert!(rig.message_bytes_max < 5 << 20, "a message had {} bytes", rig.message_bytes_max);
}
