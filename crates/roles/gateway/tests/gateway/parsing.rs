//! What reaches a signer, and what is refused before it.

use crate::rig::{Rig, body, keyset, payment, point, swap};
use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::{Value, json};
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_cashu::treasury::{Call, MeltQuoteRequest};
use tallow_cashu::{Backing, BlindedMessage, Hex, KeysetId, Proof, RestoreRequest, StatusRequest, SwapRequest};
use tallow_cashu::{Sale, SaleNames, SalesRequest};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome};

fn mint_quote(amount: Value, pubkey: Value) -> (&'static str, String) {
    ("/v1/mint/quote/treasury", json!({ "amount": amount, "unit": "sat", "pubkey": pubkey }).to_string())
}

fn melt_quote(amount: Value, request: &str) -> (&'static str, String) {
    ("/v1/melt/quote/treasury", json!({ "amount": amount, "unit": "sat", "request": request }).to_string())
}

/// What a signer is asked to do for a request to the `treasury` method.
fn call((path, request): (&str, String)) -> Call {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.always = Some(Outcome::Unknown(Doubt::Frozen)));
    rig.post(path, request);
    let Operation::Treasury(call) = &*rig.signers[0].started[0] else { panic!("it is not a treasury call") };
    Call::clone(call)
}

#[test]
fn a_melt_quote_has_its_amount_in_a_field_or_in_its_request() {
    let expected = Call::NewMeltQuote(MeltQuoteRequest { amount: 5, unit: "sat".into(), request: "7-1".into() });
    let from_cdk = json!({ "method": "treasury", "request": "payout1-5-7-1", "unit": "sat" }).to_string();
    for request in
        [("/v1/melt/quote/treasury", from_cdk), melt_quote(json!(5), "7-1"), melt_quote(json!(5), "payout1-5-7-1")]
    {
        assert_eq!(call(request), expected);
    }
}

#[test]
fn a_mint_signature_that_cannot_be_read_counts_as_missing() {
    let request = json!({ "quote": format!("mint1-1-{}", "0".repeat(34)), "outputs": [], "signature": "junk" });
    assert!(matches!(call(("/v1/mint/treasury", request.to_string())), Call::Mint(mint) if mint.signature.is_none()));
}

#[test]
fn each_kind_of_bad_input_gets_its_code_and_reaches_no_signer() {
    let good = payment(7);
    let edited = |from: &str, to: &str| {
        assert!(good.contains(from));
        ("/v1/swap", good.replacen(from, to, 1))
    };
    let outputs = vec![json!({ "id": keyset(1), "amount": 1, "B_": point(1) }); 1001];
    let (c, long) = (point(0).to_string(), "é".repeat(513));
    let cases = [
        (("/v1/swap", String::new()), 10000),
        (("/v1/swap", "[".repeat(100_000)), 10000),
        (("/v1/swap", format!("{good}x")), 10000),
        (("/v1/swap", format!("{good}{}", " ".repeat(BODY_BYTES_MAX))), 10000),
        (("/v1/swap", json!({ "inputs": "x".repeat(100_000) }).to_string()), 10000),
        (edited(r#""outputs""#, r#""inputs":[],"outputs""#), 10000),
        (edited(r#""secret":"7""#, r#""secret":"7","secret":"8""#), 10000),
        (edited(r#""secret":"7""#, r#""secret":"\ud800""#), 10000),
        (edited(r#""secret":"7""#, &format!(r#""secret":"{long}""#)), 10000),
        (edited(r#""secret":"7""#, &format!(r#""secret":"7","note":"{}""#, Hex([1; 64]))), 10000),
        (edited(r#""C""#, r#""D""#), 10000),
        (edited(&c, &format!("0x{}", &c[2..])), 10000),
        (edited(&c, &Hex([4; 65]).to_string()), 10000),
        (edited(r#""amount":1"#, r#""amount":"1""#), 10000),
        (edited(r#""amount":1"#, r#""amount":-1"#), 11006),
        (edited(r#""amount":1"#, r#""amount":1.0"#), 11006),
        (edited(r#""amount":1"#, r#""amount":18446744073709551616"#), 11006),
        (edited(&keyset(1).to_string(), "I2yN+iRYfkzT"), 12001),
        (("/v1/swap", swap(1, 1001, point(0))), 11014),
        (("/v1/swap", json!({ "inputs": [], "outputs": outputs }).to_string()), 11015),
        (("/v1/restore", json!({ "outputs": outputs }).to_string()), 11015),
        (("/v1/checkstate", json!({ "Ys": vec![point(1); 1001] }).to_string()), 11014),
        (("/v1/checkstate", json!({ "Ys": ["02"] }).to_string()), 10000),
        (("/v1/checkstate", json!({ "Ys": [], "keyset": "" }).to_string()), 12001),
        (mint_quote(json!(1), json!("")), 20009),
        (mint_quote(json!(1), json!(&c[2..])), 20009),
        (mint_quote(json!(-1), Value::Null), 11006),
        (melt_quote(Value::Null, "account 7"), 11011),
        (melt_quote(Value::Null, "5-account 7"), 11011),
        (melt_quote(json!(6), "payout1-5-account 7"), 11012),
        (melt_quote(Value::Null, "payout1-05-account 7"), 10000),
        (melt_quote(Value::Null, "payout1-+5-account 7"), 10000),
        (melt_quote(Value::Null, "payout1-5"), 10000),
        (melt_quote(Value::Null, "payout1-18446744073709551616-account 7"), 10000),
    ];
    for ((path, request), code) in cases {
        let mut rig = Rig::new();
        let response = rig.post(path, &request);
        assert_eq!((response.status, &body(&response)["code"]), (400, &json!(code)), "{request:.300}");
        assert!(response.body.len() < 400 && rig.signers[0].started.is_empty());
    }
}

/// tape-1
#[test]
fn a_witness_that_is_too_long_goes_to_a_signer_since_its_swap_may_be_a_retry() {
    for witness in ["x".repeat(1025), "€".repeat(100_000)] {
        let request = swap(7, 1, point(0)).replace(r#""7""#, &format!(r#""7","witness":"{witness}""#));
        assert_eq!(Rig::new().post("/v1/swap", request).status, 200);
    }
}

#[test]
fn a_request_at_every_limit_is_accepted() {
    let longest = "x".repeat(1024);
    let request = swap(7, 1000, point(0)).replace(r#""7""#, &format!(r#""{longest}","witness":"{longest}{longest}""#));
    assert_eq!(Rig::new().post("/v1/swap", request).status, 200);
}

fn id() -> impl Strategy<Value = KeysetId> {
    prop_oneof![
        any::<[u8; 33]>().prop_map(|id| KeysetId::V2(Hex(id))),
        any::<[u8; 8]>().prop_map(|id| KeysetId::V1(Hex(id)))
    ]
}

fn outputs() -> impl Strategy<Value = Vec<BlindedMessage>> {
    vec((id(), any::<(u64, [u8; 33])>()).prop_map(|(id, (amount, b))| BlindedMessage { id, amount, b: Hex(b) }), 0..4)
}

/// A path, a body written by the public types, and the operation that it means.
fn request() -> impl Strategy<Value = (&'static str, String, Operation)> {
    let backing = prop_oneof![
        any::<[u8; 33]>().prop_map(|c| Backing::Coin(Hex(c))),
        any::<([u8; 33], [u8; 32])>().prop_map(|(c, r)| Backing::Recoup { c: Hex(c), r: Hex(r) }),
        any::<[u8; 64]>().prop_map(|note| Backing::Note(Hex(note)))
    ];
    let input = (id(), any::<u64>(), "(?s).{0,40}", backing, any::<Option<String>>())
        .prop_map(|(id, amount, secret, backing, witness)| Proof { id, amount, secret, backing, witness });
    let sale = || any::<([u8; 32], Option<u64>)>().prop_map(|(name, expiry)| Sale { name: Hex(name), expiry });
    let sales = vec(sale(), 0..4).prop_map(|sales| {
        let request = SalesRequest { sales };
        ("/v1/sales", json!(request).to_string(), Operation::Sales(request))
    });
    let names =
        (sale(), vec(any::<[u8; 32]>().prop_map(Hex), 0..4)).prop_map(|(first, more)| SaleNames { first, more });
    let swap = (vec(input, 0..4), outputs(), proptest::option::of(names)).prop_map(|(inputs, outputs, sale)| {
        let request = SwapRequest { inputs, outputs, sale };
        ("/v1/swap", format!("{:#}", json!(request)), Operation::Swap(request))
    });
    let ys = vec(any::<[u8; 33]>().prop_map(Hex), 0..4);
    let status = (ys, proptest::option::of(id()), any::<bool>()).prop_map(|(ys, keyset, receipts)| {
        let request = StatusRequest { ys, keyset, receipts };
        ("/v1/checkstate", json!(request).to_string(), Operation::Status(request))
    });
    let restore = outputs().prop_map(|mut outputs| {
        let text = json!({ "outputs": outputs }).to_string();
        outputs.iter_mut().for_each(|output| output.amount = 0);
        ("/v1/restore", text, Operation::Restore(RestoreRequest { outputs }))
    });
    prop_oneof![swap, status, restore, sales]
}

proptest! {
    #[test]
    fn a_request_reaches_the_signer_unchanged((path, text, operation) in request()) {
        let mut rig = Rig::new();
        prop_assert_eq!(rig.post(path, text).status, 200);
        prop_assert_eq!(&*rig.signers[0].started[0], &operation);
    }

    #[test]
    fn a_damaged_request_is_refused_or_is_valid_json(
        (path, text, _) in request(),
        edits in vec(any::<(prop::sample::Index, Option<u8>)>(), 1..4),
    ) {
        let mut bytes = text.into_bytes();
        for (index, byte) in edits {
            let at = index.index(bytes.len());
            bytes.splice(at..=at, byte);
        }
        let response = Rig::new().post(path, &bytes);
        if response.status == 200 {
            prop_assert!(serde_json::from_slice::<serde::de::IgnoredAny>(&bytes).is_ok());
        } else {
            prop_assert!(response.status == 400 && body(&response)["code"].is_u64());
        }
    }
}

/// port-3. To quote a string, the library looks each of its characters up in Unicode's tables.
#[test]
fn a_long_string_that_is_out_of_place_is_not_quoted() {
    let (mut rig, long) = (Rig::new(), json!("long".repeat(1000)));
    for (path, request) in [
        ("/v1/swap", long.clone()),
        ("/v1/swap", json!({ "inputs": long })),
        ("/v1/swap", json!({ "inputs": [long] })),
        ("/v1/swap", json!({ "inputs": [{ "amount": long }] })),
        ("/v1/swap", json!({ "inputs": [{ "recoup": long }] })),
        ("/v1/swap", json!({ "sale_expiry": long })),
        ("/v1/swaps", json!({ "swaps": long })),
        ("/v1/checkstate", json!({ "receipts": long })),
        ("/v1/mint/quote/treasury", json!({ "amount": long })),
    ] {
        let refusal = body(&rig.post(path, request.to_string()));
        assert!(refusal["code"] == 10000 && !refusal["detail"].as_str().unwrap().contains("longlong"), "{refusal}");
    }
    let padded = payment(1).replacen('{', &format!(r#"{{"unknown":{long},"#), 1);
    assert_eq!(rig.post("/v1/swap", padded).status, 200);
}
