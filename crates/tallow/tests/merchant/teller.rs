//! The teller's routes. Its page is in `pages`.

use crate::money_out::read_token;
use crate::rig::Market;
use aws_lc_rs::hmac;
use serde_json::json;
use tallow_cashu::Hex;
use tallow_cashu::treasury::{MeltQuote, MeltRequest};
use tallow_wallet::Call;

/// assay-4
#[test]
fn a_payout_of_release_0_5_0_can_be_repeated_and_refunded() {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let token = market.issue(64);
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.coins[0].secret.as_bytes());
    let nonce = Hex(hmac::sign(&key, b"Tallow_TellerPayout_v1").as_ref()[..16].try_into().unwrap());
    let quote = MeltQuote { amount: 64, nonce, destination: "account 7".into() };
    let melt = MeltRequest { quote, inputs: vec![token.coins[0].to_input()], outputs: None };
    market.client.perform(&Call::Melt(melt)).into_result().unwrap();

    let order = json!({ "token": token.to_string(), "destination": "account 7" });
    let payout = till.ok("POST", "/teller/cafe/payout", order);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    let refund = till.ok("POST", "/teller/cafe/top-up", json!({ "refund": payout["refund"] }));
    assert_eq!(read_token(&market, &refund["token"]).amount(), 64);
}
