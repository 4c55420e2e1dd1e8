//! Holds requests and responses to `docs/merchant.openapi.yaml`.

use crate::calls::with;
use crate::rig::{Market, Response, after, link, text};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::LazyLock;

const URL: &str = "file:///merchant.openapi.yaml";

static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| serde_saphyr::from_str(include_str!("../../../../docs/merchant.openapi.yaml")).unwrap());

fn escape(key: &str) -> String {
    key.replace('/', "~1")
}

/// The pointer to the operation that describes a request.
fn operation(method: &str, path: &str) -> String {
    let parts: Vec<_> = path.split('?').next().unwrap().split('/').collect();
    let fits = |template: &&String| {
        let wanted: Vec<_> = template.split('/').collect();
        wanted.len() == parts.len()
            && wanted.iter().zip(&parts).all(|(wanted, part)| wanted.starts_with('{') || wanted == part)
    };
    let template = DOCUMENT["paths"].as_object().unwrap().keys().find(fits);
    format!(
        "/paths/{}/{}",
        escape(template.unwrap_or_else(|| panic!("{path} is not described"))),
        method.to_lowercase()
    )
}

/// Checks a body against the request or response that the document has at `pointer`.
pub fn check_body(pointer: &str, media_type: &str, body: &Value) {
    let described = DOCUMENT.pointer(pointer).unwrap_or_else(|| panic!("{pointer} is not described"));
    let pointer = described["$ref"].as_str().map_or(pointer, |shared| shared.trim_start_matches('#'));
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource(URL, DOCUMENT.clone()).unwrap();
    let schema = compiler.compile(&format!("{URL}#{pointer}/content/{}/schema", escape(media_type)), &mut schemas);
    if let Err(error) = schemas.validate(body, schema.unwrap()) {
        panic!("{error:#}\nin {body}");
    }
}

pub fn check(method: &str, path: &str, request: &Value, Response { status, media_type, body }: &Response) {
    let operation = operation(method, path);
    if *status >= 300 {
        check_body(&format!("{operation}/responses/default"), media_type, body);
        let groups = DOCUMENT.pointer("/components/schemas/Problem/properties/code/oneOf").unwrap().as_array().unwrap();
        let has_code = |it: &&Value| {
            it["const"] == body["code"] || it["enum"].as_array().is_some_and(|it| it.contains(&body["code"]))
        };
        return assert_eq!(groups.iter().find(has_code).unwrap()["description"], status.to_string(), "{body}");
    }
    if !request.is_null() {
        check_body(&format!("{operation}/requestBody"), "application/json", request);
    }
    check_body(&format!("{operation}/responses/{status}"), media_type, body);
}

#[test]
fn every_operation_that_is_described_succeeds() {
    let (market, till) = Market::with_shop(&[]);
    let mut called = BTreeSet::new();
    let mut call = |method, path: &str, body| {
        called.insert(operation(method, &till.full_path(path)));
        till.ok(method, path, body)
    };
    let order =
        call("PUT", "orders/1", json!({ "amount": 9, "memo": "tea", "expires_at": after(600), "lock_seconds": 60 }));
    let token = market.issue(9);
    call("POST", "orders/1/token", with(&token));
    call("POST", link(&order), with(&token));
    let refund = call("PUT", "orders/1/refunds/1", json!({ "amount": 2 }));
    market.run(&["wallet", "--wallet=customer", "init", "--url", market.url()]);
    market.run(&["wallet", "--wallet=customer", "receive", text(&refund["token"])]);
    call("DELETE", "orders/1/refunds/1", Value::Null);
    call("PUT", "withdrawals/1", json!({ "amount": 3, "destination": "an account" }));
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    call("GET", "/teller/cafe/terms", Value::Null);
    let ticket = "07".repeat(32);
    let waiting = call("POST", "/teller/cafe/top-up", json!({ "ticket": ticket, "amount": 5 }));
    market.run(&["treasury", "--dir=bank", "deposit", text(&waiting["reference"]), "1"]);
    let ready = call("POST", "/teller/cafe/top-up", json!({ "ticket": ticket, "amount": 5 }));
    assert!(ready["qr"].is_string());
    let payout = call(
        "POST",
        "/teller/cafe/payout",
        json!({ "token": ready["token"], "destination": "an account", "ticket": ticket }),
    );
    call("POST", "/teller/cafe/top-up", json!({ "ticket": ticket, "refund": payout["refund"] }));
    let private = [
        "",
        "orders/1",
        "orders/1/evidence",
        "orders/1/refunds/1",
        "orders/1/refunds/1/evidence",
        "withdrawals/1",
        "events",
        "history.csv",
    ];
    for path in
        private.map(String::from).into_iter().chain(["state", "qr.svg"].map(|it| format!("{}/{it}", link(&order))))
    {
        call("GET", &path, Value::Null);
    }

    let paths = DOCUMENT["paths"].as_object().unwrap().iter();
    let described = paths.flat_map(|(path, item)| {
        let operations = item.as_object().unwrap().iter().filter(|(_, it)| it["operationId"].is_string());
        operations.map(move |(method, _)| format!("/paths/{}/{method}", escape(path)))
    });
    assert_eq!(called, described.collect());
}
