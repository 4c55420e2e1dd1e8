//! The shapes of responses.

use crate::rig::{FORGED, Rig, body, keyset, payment, point, swap};
use serde_json::json;
use tallow_cashu::{Code, Hex, Refusal, Unanswered, limits};
use tallow_gateway::{Answer, Response};
use tallow_protocol::fixture::START;
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::{Command, Machine, Metrics};

#[test]
fn a_swap_gets_the_same_bytes_however_it_is_spelled() {
    let (id, b, e, s) = (keyset(1), point(1), Hex([1; 32]), Hex([2; 32]));
    let expected =
        format!(r#"{{"signatures":[{{"id":"{id}","amount":1,"C_":"{b}","dleq":{{"e":"{e}","s":"{s}"}}}}]}}"#);
    let respelled = payment(1).replace("abab", "ABAB").replace(r#""amount""#, r#" "witness":null, "C_":null,"amount""#);
    for request in [payment(1), respelled] {
        let response = Rig::new().post("/v1/swap", request);
        assert_eq!((response.status, &*response.body), (200, expected.as_bytes()));
    }
}

#[test]
fn a_refusal_has_a_code_and_a_doubt_has_a_reason() {
    let mut rig = Rig::new();
    let refused = rig.post("/v1/swap", swap(1, 1, FORGED));
    assert_eq!((refused.status, body(&refused)), (400, json!({ "code": 10001, "detail": "forged" })));
    let misfit = (Outcome::Status(Vec::new()), "unavailable");
    let doubts = [
        (Doubt::NotYet(1234), "locktime"),
        (Doubt::NotPaid, "unpaid"),
        (Doubt::TooOld, "archived"),
        (Doubt::Behind, "unavailable"),
        (Doubt::Frozen, "frozen"),
        (Doubt::Alarm, "books"),
        (tallow_protocol::Objection::MintsHeld.into(), "books"),
        // Neither needs an operator, and no part of the bank is down.
        (tallow_protocol::Objection::HadExpired.into(), "early"),
        (Doubt::NotActive, "early"),
        // The gateway tries other signers for these two, until it has held the request for as long as it may.
        (Doubt::Busy, "unavailable"),
        (Doubt::Unavailable, "unavailable"),
    ];
    for (outcome, reason) in doubts.map(|(doubt, reason)| (Outcome::Unknown(doubt), reason)).into_iter().chain([misfit])
    {
        rig.signers.iter_mut().for_each(|signer| signer.always = Some(outcome.clone()));
        let response = rig.post("/v1/swap", payment(1));
        let said = body(&response);
        assert_eq!((response.status, said.get("code"), &said["reason"]), (503, None, &json!(reason)), "{outcome:?}");
        assert_eq!(said.get("opens_at"), (reason == "locktime").then_some(&json!(1234)));
    }
}

#[test]
fn bad_credentials_are_no_refusal_even_if_the_signature_cannot_be_read() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.always = Some(Outcome::Unauthorized("wrong key".into())));
    let request = format!("deposit1-5-{}", Hex([0; 32]));
    let fields = json!({ "request": request, "payment": "1", "after": 0, "expiry": 0, "through": 0 });
    for path in ["deposit", "deposits", "payouts", "acknowledge"] {
        for signature in [None, Some(json!(null)), Some(json!("")), Some(json!(Hex([1; 64])))] {
            let mut call = fields.clone();
            signature.into_iter().for_each(|signature| call["signature"] = signature);
            let response = rig.post(&format!("/v1/treasury/{path}"), call.to_string());
            assert_eq!((response.status, body(&response)), (403, json!({ "code": 20008, "detail": "wrong key" })));
        }
    }
}

#[test]
fn a_shed_request_has_a_reason_like_any_other() {
    assert_eq!(Response::busy(), Unanswered::from(Doubt::Busy).into());
    assert_eq!(body(&Response::busy())["reason"], "overloaded");
    assert_eq!(body(&Response::unavailable("the body was cut short"))["reason"], "unavailable");
}

/// How many 503s the metrics have under this kind.
fn unanswered(rig: &Rig, kind: &str) -> f64 {
    let (mut metrics, labels) = (Metrics::default(), [("kind", kind.into()), ("status", "503".into())]);
    rig.gateway.report(&mut metrics);
    metrics.samples.iter().filter(|sample| sample.labels == labels).map(|sample| sample.value).sum()
}

#[test]
fn a_swap_without_an_answer_counts_as_failing_unless_it_is_early_or_too_old() {
    let untimely = [Doubt::NotYet(1), Doubt::TooOld].map(|doubt| (doubt, "untimely"));
    for (doubt, kind) in untimely.into_iter().chain([(Doubt::Frozen, "swap"), (Doubt::Unavailable, "swap")]) {
        let mut rig = Rig::new();
        rig.signers.iter_mut().for_each(|signer| signer.always = Some(Outcome::Unknown(doubt)));
        rig.post("/v1/swap", payment(1));
        assert_eq!(unanswered(&rig, kind), 1.0, "{doubt}");
    }
}

#[test]
fn a_swap_that_is_shed_counts_as_failing() {
    let mut rig = Rig::new();
    // At one instant the gateway has room for only some tens of swaps of this size.
    let large = |n| swap(n, limits::ARRAY_ITEMS_MAX, point(0));
    let shed = (0..100).filter(|&n| matches!(rig.post_from(0, "/v1/swap", large(n)), Answer::Now(_))).count();
    assert!(shed > 0);
    assert_eq!(unanswered(&rig, "swap"), shed as f64);
}

#[test]
fn status_keeps_order_and_spelling() {
    let mut rig = Rig::new();
    rig.spent.insert(point(2));
    let upper = point(2).to_string().to_uppercase();
    let response = rig.post("/v1/checkstate", json!({ "Ys": [upper, point(1)] }).to_string());
    let states = json!([
        { "Y": upper, "state": "SPENT", "witness": "\"w\"", "keyset": keyset(1), "spent_by": Hex([7; 32]) },
        { "Y": point(1), "state": "UNSPENT", "witness": null },
    ]);
    assert_eq!(body(&response), json!({ "states": states }));
}

#[test]
fn restore_takes_any_amount_or_none() {
    let outputs = json!([{ "id": keyset(1), "B_": point(1), "amount": -1 }, { "id": keyset(1), "B_": point(2) }]);
    let restored = body(&Rig::new().post("/v1/restore", json!({ "outputs": outputs }).to_string()));
    assert_eq!([&restored["outputs"][1]["B_"], &restored["signatures"][1]["C_"]], [&json!(point(2)); 2]);
}

#[test]
fn one_keyset_is_active_and_nutshell_is_not_shown_the_next() {
    let mut rig = Rig::cold();
    let listing = |epoch: u32, active| {
        let expiry = START + 20 + 10 * u64::from(epoch);
        json!({ "id": keyset(epoch), "unit": "sat", "active": active, "input_fee_ppk": 0, "final_expiry": expiry, "marks": true, "issuing": true })
    };
    assert_eq!(
        body(&rig.get("/v1/keysets", false)),
        json!({ "keysets": [listing(1, true), listing(2, false)], "generation": 0 })
    );
    assert_eq!(body(&rig.get("/v1/keysets", true)), json!({ "keysets": [listing(1, true)] }));

    rig.view.apply(1, &Command::Time(START + 10));
    assert_eq!(rig.get(&format!("/v1/keys/{}", keyset(3)), false).status, 200, "a stale catalogue must not refuse");
    assert_eq!(body(&rig.get("/v1/keysets", true)), json!({ "keysets": [listing(1, false), listing(2, true)] }));
    let mut active = listing(2, true);
    active["keys"] = (0..64).map(|exponent| ((1_u64 << exponent).to_string(), json!(point(exponent)))).collect();
    assert_eq!(body(&rig.get("/v1/keys", false)), json!({ "keysets": [active] }));
    rig.signers[0].always = Some(Outcome::Refused(Refusal::new(Code::KeysetUnknown, "the keyset is not known")));
    for unknown in [keyset(9).to_string(), "nonsense".into()] {
        assert_eq!(body(&rig.get(&format!("/v1/keys/{unknown}"), false))["code"], 12001);
    }
}

#[test]
fn a_gateway_that_is_cut_off_serves_what_it_knows_and_refuses_nothing() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.silent = true);
    rig.run(2000);
    assert_eq!(body(&rig.get("/v1/info", false))["pubkey"], json!(rig.view.charter.receipt_key));
    assert_eq!(rig.get(&format!("/v1/keys/{}", keyset(9)), false).status, 503);
}

/// clients-8
#[test]
fn a_gateway_that_is_cut_off_says_that_its_list_is_old() {
    let mut rig = Rig::new();
    let mut list = body(&rig.get("/v1/keysets", false));
    assert_eq!(list.get("current"), None);
    rig.signers.iter_mut().for_each(|signer| signer.silent = true);
    rig.run(2000);
    list["current"] = json!(false);
    assert_eq!(body(&rig.get("/v1/keysets", false)), list);
}

#[test]
fn the_list_says_which_keysets_are_frozen_or_expired() {
    let mut rig = Rig::new();
    rig.view.apply(1, &Command::Time(START + 30));
    rig.view.apply(2, &Command::Freeze { epoch: 2, frozen: true });
    rig.run(2000);
    let page = body(&rig.get("/v1/keysets", false));
    let flags = |index: usize| ["frozen", "expired"].map(|flag| page["keysets"][index].get(flag).cloned());
    assert_eq!([0, 1, 2].map(flags), [[None, Some(json!(true))], [Some(json!(true)), None], [None, None]]);
}

#[test]
fn the_time_is_the_logs_and_a_gateway_that_is_cut_off_says_that_it_is_old() {
    let mut rig = Rig::new();
    rig.view.apply(1, &Command::Time(START + 3));
    rig.run(2000);
    assert_eq!(body(&rig.get("/v1/time", false)), json!({ "time": START + 3, "current": true }));
    rig.signers.iter_mut().for_each(|signer| signer.silent = true);
    rig.run(60_000);
    assert_eq!(body(&rig.get("/v1/time", false)), json!({ "time": START + 3, "current": false }));
}

#[test]
fn other_paths_and_methods_have_no_code() {
    let mut rig = Rig::new();
    for (response, status) in [(rig.get("/v1/swap", false), 405), (rig.post("/v2/swap", "{}"), 404)] {
        assert_eq!((response.status, body(&response).get("code")), (status, None));
    }
}

#[test]
fn every_get_takes_head() {
    let mut rig = Rig::new();
    let quote = format!("/v1/mint/quote/treasury/mint2-1-{}", "0".repeat(34));
    for path in ["/v1/info", "/v1/time", "/v1/keys", "/v1/keysets", &format!("/v1/keys/{}", keyset(1)), &quote] {
        let head = tallow_gateway::Request {
            method: "HEAD",
            path,
            has_client_version: false,
            asks_for_bank: false,
            body: &[],
            caller: Default::default(),
        };
        let asked = rig.send(&head);
        assert_eq!(rig.wait(asked).status, 200, "{path}");
        assert_eq!(rig.post(path, "").allow, Some("GET, HEAD"));
    }
}

#[test]
fn only_a_demo_bank_says_that_it_is_one() {
    assert_eq!(body(&Rig::new().get("/v1/info", false)).get("demo"), None);
    let mut rig = Rig::cold();
    rig.gateway = rig.gateway.with_demo(true);
    assert_eq!(body(&rig.get("/v1/info", false))["demo"], true);
}
