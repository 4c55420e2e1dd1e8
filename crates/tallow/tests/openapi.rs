//! Holds `docs/openapi.yaml` to a running bank: every operation in it is called, and each request and response is
//! checked against its schema.
#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic too")]

use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use tallow::LocalBank;
use tallow_cashu::treasury::{
    Acknowledgement, Cancellation, Deposit, DepositQuery, MarkQuery, MeltQuote, PayoutQuery, RefundQuery, Rejection,
    SignedMark,
};
use tallow_cashu::{Hex, SwapResponse, binary};
use tallow_setup::BankFolder;
use tallow_wallet::{Client, Output, Swap, random, serial, unix_now};

const DOCUMENT: &str = "file:///openapi.yaml";

struct Checker {
    document: Value,
    client: Client,
    called: BTreeSet<String>,
}

impl Checker {
    /// Calls the operation at `template`, whose one parameter is `argument`, and expects `status`.
    fn call(&mut self, template: &str, argument: &str, request: Option<Value>, status: u16) -> Value {
        let path = template.split_once('{').map_or(template.to_owned(), |(start, _)| format!("{start}{argument}"));
        let method = if request.is_some() { "post" } else { "get" };
        let operation = format!("/paths/{}/{method}", template.replace('/', "~1"));
        if let Some(request) = &request {
            self.check(&format!("{operation}/requestBody"), request);
        }
        let body = request.map(|request| request.to_string().into_bytes());
        let (got, response) = self.client.attempt(&path, body.as_deref(), Duration::from_secs(60)).unwrap();
        let response: Value = serde_json::from_slice(&response).unwrap();
        assert_eq!(got, status, "{path}: {response}");
        self.check(&format!("{operation}/responses/{status}"), &response);
        self.called.insert(format!("{method} {template}"));
        response
    }

    fn get(&mut self, template: &str, argument: &str) -> Value {
        self.call(template, argument, None, 200)
    }

    fn post(&mut self, path: &str, request: Value) -> Value {
        self.call(path, "", Some(request), 200)
    }

    /// Checks a body against the request or response that the document has at `pointer`.
    fn check(&self, pointer: &str, body: &Value) {
        let described = self.document.pointer(pointer).unwrap_or_else(|| panic!("{pointer} is not described"));
        let pointer = described["$ref"].as_str().map_or(pointer, |shared| shared.trim_start_matches('#'));
        let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
        compiler.add_resource(DOCUMENT, self.document.clone()).unwrap();
        let schema = compiler.compile(&format!("{DOCUMENT}#{pointer}/content/application~1json/schema"), &mut schemas);
        if let Err(error) = schemas.validate(body, schema.unwrap()) {
            panic!("{error:#}\nin {body}");
        }
    }
}

#[test]
fn the_bank_does_what_its_description_says() {
    let text = std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.yaml")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let bank = LocalBank::start(Path::new(env!("CARGO_BIN_EXE_tallow")), folder.path(), &[]).unwrap();
    let treasury = BankFolder::new(folder.path()).unwrap().treasury_key().unwrap();
    let client = Client::new(&bank.cluster().unwrap().gateways, None).unwrap();
    let (keyset, pubkey) = (client.active_keyset().into_result().unwrap(), client.receipt_key().into_result().unwrap());
    let (id, sign) = (keyset.info.id, |digest: Hex<32>| Hex(treasury.sign(&digest.0)));
    let mut api = Checker { document: serde_saphyr::from_str(&text).unwrap(), client, called: BTreeSet::new() };

    for path in ["/v1/info", "/v1/time", "/v1/keysets", "/v1/keys", "/v1/keys/{id}"] {
        api.get(path, &id.to_string());
    }
    api.call("/v1/keys/{id}", &Hex([1; 33]).to_string(), None, 400);
    assert_eq!(api.get("/v1/info", "")["demo"], true);
    api.call("/v1/ws", "", None, 426);

    let issue = Swap::issue(&treasury, id, 8, random);
    let signed: SwapResponse = serde_json::from_value(api.post("/v1/swap", json!(issue.request()))).unwrap();
    let coins = issue.finish(&keyset, &signed.signatures).unwrap();
    api.call("/v1/swap", "", Some(json!(Swap::exchange(&coins, id, 4, random).request())), 400);
    let batch =
        api.post("/v1/swaps", json!({ "swaps": [issue.request(), Swap::exchange(&coins, id, 4, random).request()] }));
    assert_eq!(batch["results"][0], json!({ "status": 200, "body": signed }));
    assert_eq!(batch["results"][1]["status"], 400);
    let mut body = Vec::new();
    binary::write_count(1, &mut body);
    binary::write_swap(&issue.request(), &mut body);
    let (_, results) = api.client.attempt("/v1/swaps/binary", Some(&body), Duration::from_secs(60)).unwrap();
    assert_eq!(binary::split_results(&results).unwrap(), [(200, &binary::signatures(&signed.signatures)[..])]);
    api.called.insert("post /v1/swaps/binary".into());
    let restored = api.post("/v1/restore", json!({ "outputs": issue.request().outputs }));
    assert_eq!(restored["signatures"], json!(signed.signatures));

    let sales = json!([{ "sale": Hex([1; 32]), "sale_expiry": unix_now() + 3600 }, { "sale": Hex([2; 32]) }, { "sale": Hex([3; 32]), "sale_expiry": 1 }]);
    let named = |sale: &Value| {
        let mut swap = json!(Swap::issue(&treasury, id, 8, random).request());
        swap.as_object_mut().unwrap().extend(sale.as_object().unwrap().clone());
        Some(swap)
    };
    api.call("/v1/swap", "", named(&sales[0]), 200);
    assert_eq!(api.call("/v1/swap", "", named(&json!({ "sale": Hex([1; 32]) })), 400)["code"], 90002);
    assert_eq!(api.call("/v1/swap", "", named(&sales[2]), 400)["code"], 90003);
    assert_eq!(api.post("/v1/sales", json!({ "sales": sales }))["states"], json!(["USED", "UNUSED", "TOO_OLD"]));

    assert_eq!(api.get("/v1/keysets/expired", "")["keysets"], json!([]));
    assert_eq!(api.get("/v1/keys/archived/{id}", &id.to_string())["keys"], json!(keyset.keys));
    let early = json!(Swap::exchange(&coins, id, 8, random).request());
    assert_eq!(api.call("/v1/treasury/redeem", "", Some(early), 503)["reason"], "early");

    let quote = api.post("/v1/melt/quote/treasury", json!({ "unit": "sat", "request": "payout1-8-an account" }));
    let inputs = Swap::exchange(&coins, id, 8, random).request().inputs;
    api.post("/v1/melt/treasury", json!({ "quote": quote["quote"], "inputs": inputs }));
    api.get("/v1/melt/quote/treasury/{quote}", quote["quote"].as_str().unwrap());
    let secret = tallow_cashu::Hex(random());
    let own = MeltQuote { amount: 8, nonce: RefundQuery::nonce(&secret), destination: "an account".into() };
    assert_eq!(api.post("/v1/melt/refund/treasury", json!(RefundQuery { quote: own, secret }))["state"], "UNPAID");
    let ys = [serial(&coins[0].secret), serial("unspent")];
    let states = api.post("/v1/checkstate", json!({ "Ys": ys, "keyset": id, "receipts": true }));
    assert!(states["states"][0]["receipt"].is_object());
    assert_eq!(states["states"][0]["keyset"], json!(id));

    let expiry = unix_now() + 300;
    let signature = sign(PayoutQuery::digest(&pubkey, 0, expiry));
    let page = api.post("/v1/treasury/payouts", json!(PayoutQuery { challenge: None, after: 0, expiry, signature }));
    assert_eq!(page["payouts"][0]["destination"], "an account");
    let page = api.post("/v1/treasury/doubtful", json!(PayoutQuery { challenge: None, after: 0, expiry, signature }));
    assert_eq!(page["payouts"], json!([]));
    let melted = serde_json::from_value(quote["quote"].clone()).unwrap();
    let mut order = Rejection { number: 1, quote: melted, expiry, again: true, signature };
    api.call("/v1/treasury/reject", "", Some(json!(order)), 403);
    order.signature = sign(order.digest(&pubkey));
    api.post("/v1/treasury/reject", json!(order));
    assert_eq!(api.get("/v1/melt/quote/treasury/{quote}", quote["quote"].as_str().unwrap())["rejected"], true);
    let page = api.post("/v1/treasury/payouts", json!(PayoutQuery { challenge: None, after: 0, expiry, signature }));
    assert_eq!((&page["payouts"], &page["rejected"][0]["number"]), (&json!([]), &json!(1)));
    let signature = sign(Acknowledgement::digest(&pubkey, 1));
    api.post("/v1/treasury/acknowledge", json!(Acknowledgement { through: 1, signature }));

    let asked = json!({ "amount": 2, "unit": "sat", "pubkey": Hex(treasury.public()) });
    let quote = api.post("/v1/mint/quote/treasury", asked.clone());
    let mint = Swap::new(Vec::new(), Output::split(id, 2, random));
    let mint = json!(mint.mint_request(serde_json::from_value(quote["quote"].clone()).unwrap(), Some(&treasury)));
    api.call("/v1/mint/treasury", "", Some(mint.clone()), 503);
    let request = serde_json::from_value(quote["request"].clone()).unwrap();
    let signature = sign(Deposit::digest(&pubkey, &request, "1"));
    api.post("/v1/treasury/deposit", json!(Deposit { request, payment: "1".into(), challenge: None, signature }));
    api.post("/v1/mint/treasury", mint);
    api.call(
        "/v1/treasury/deposit",
        "",
        Some(json!(Deposit { request, payment: "2".into(), challenge: None, signature })),
        403,
    );
    let signature = sign(Deposit::digest(&pubkey, &request, "2"));
    api.call(
        "/v1/treasury/deposit",
        "",
        Some(json!(Deposit { request, payment: "2".into(), challenge: None, signature })),
        400,
    );
    let signature = sign(DepositQuery::digest(&pubkey, 0, expiry));
    let page = api.post("/v1/treasury/deposits", json!(DepositQuery { challenge: None, after: 0, expiry, signature }));
    assert_eq!(page["deposits"][1]["request"], quote["request"]);
    for path in ["/v1/treasury/deposits", "/v1/treasury/payouts", "/v1/treasury/doubtful", "/v1/treasury/acknowledge"] {
        api.call(path, "", Some(json!({ "after": 1, "expiry": expiry, "through": 1, "signature": signature })), 403);
    }
    api.get("/v1/mint/quote/treasury/{quote}", quote["quote"].as_str().unwrap());

    let quote = api.post("/v1/mint/quote/treasury", asked);
    let request = serde_json::from_value(quote["request"].clone()).unwrap();
    api.call(
        "/v1/treasury/cancel",
        "",
        Some(json!(Cancellation { challenge: None, request, expiry, again: true, signature })),
        403,
    );
    let cancel = json!(Cancellation {
        challenge: None,
        request,
        expiry,
        again: false,
        signature: sign(Cancellation::digest(&pubkey, &request, expiry, false))
    });
    api.call("/v1/treasury/cancel", "", Some(cancel.clone()), 503);
    let signature = sign(Deposit::digest(&pubkey, &request, "3"));
    api.post(
        "/v1/treasury/deposit",
        json!(Deposit { request, payment: "3".into(), challenge: Some(Hex(random())), signature }),
    );
    api.post("/v1/treasury/cancel", cancel);
    assert_eq!(api.get("/v1/mint/quote/treasury/{quote}", quote["quote"].as_str().unwrap())["cancelled"], true);

    api.call("/v1/treasury/mark", "", Some(json!(MarkQuery { challenge: None, seen: None, signature })), 403);
    let show = |seen: Option<SignedMark>| {
        json!(MarkQuery { challenge: None, signature: sign(MarkQuery::digest(&pubkey, seen.as_ref())), seen })
    };
    let seen: SignedMark = serde_json::from_value(api.post("/v1/treasury/mark", show(None))).unwrap();
    api.call("/v1/treasury/mark", "", Some(show(Some(SignedMark { signature, ..seen.clone() }))), 400);
    api.post("/v1/treasury/mark", show(Some(seen)));

    let operations = |(path, item): (&String, &Value)| -> Vec<String> {
        item.as_object().unwrap().keys().map(|method| format!("{method} {path}")).collect()
    };
    assert_eq!(api.called, api.document["paths"].as_object().unwrap().iter().flat_map(operations).collect());
}
