//! The sums in the feed of a shop that has been restored.

use crate::link::proxy_with;
use crate::rig::{Market, until};
use serde_json::{Value, json};

fn terms(amount: u64) -> Value {
    json!({ "amount": amount, "destination": "account 7" })
}

/// fob-9
#[test]
fn a_withdrawal_that_is_called_off_has_its_own_amount_in_the_feed() {
    let (market, till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    market.merchant(&["backup", "early"]);
    let no_swaps = proxy_with(market.url(), |path| path.starts_with("/v1/swap").then(|| (503, Vec::new())));
    market.merchant(&["gateways", "--url", &no_swaps]);
    until("its swap to be saved", || till.call("PUT", "withdrawals/w", terms(60)).status == 202);
    market.merchant(&["backup", "late"]);
    market.restore("early");
    till.ok("PUT", "withdrawals/x", terms(93));
    market.merchant(&["gateways", "--dir=late", "--url", market.url()]);
    market.restore("late");
    assert_eq!(till.ok("PUT", "withdrawals/w", terms(60))["state"], "returned");
    let event = till.events().into_iter().find(|event| event["kind"] == "withdrawal_cancelled");
    assert_eq!(event.unwrap()["amount"], 60);
}

/// fob-6
#[test]
fn a_restored_feed_has_the_fee_of_a_withdrawal() {
    let (market, till) = Market::with_shop(&["--fee-ppk=1000"]);
    till.sell("1", 100, &market.issue(128));
    market.merchant(&["backup", "backup"]);
    let fee = || {
        till.ok("PUT", "withdrawals/w", terms(50));
        till.events().into_iter().find(|event| event["kind"] == "withdrawn").unwrap()["fee"].take()
    };
    let charged = fee();
    market.restore("backup");
    assert_eq!(fee(), charged, "the restored feed has another fee");
}

/// kc-9
#[test]
fn a_restored_shop_does_not_guess_what_a_lost_sale_brought() {
    let (market, till) = Market::with_shop(&["--fee-ppk=1000"]);
    market.merchant(&["backup", "backup"]);
    let token = market.issue(128);
    let sums = || {
        let paid = till.events().into_iter().find(|event| event["kind"] == "paid").unwrap();
        json!([paid["amount"], paid["excess"], paid["fee"]])
    };
    assert_eq!((&till.sell("1", 100, &token)["received"], sums()), (&json!(127), json!([127, 27, 1])));
    market.restore("backup");
    assert_eq!(till.events()[0]["kind"], "restored");
    until("the sale", || till.order("1", 100)["state"] == "paid");
    assert_eq!((&till.order("1", 100)["received"], sums()), (&Value::Null, json!([100, null, null])));
    assert_eq!(till.sell("1", 100, &token)["received"], 127);
}
