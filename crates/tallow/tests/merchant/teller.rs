//! The teller's routes. Its page is in `pages`.

use crate::calls::with;
use crate::money_out::read_token;
use crate::rig::{Market, text, until};
use aws_lc_rs::hmac;
use serde_json::json;
use tallow_cashu::Hex;
use tallow_cashu::token::Token;
use tallow_cashu::treasury::{MeltQuote, MeltRequest};
use tallow_wallet::{Call, Keyset, Output, Swap, random};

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

/// kiosk-21
#[test]
fn the_teller_refuses_a_long_secret_and_gives_no_reference_for_a_refund() {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let mut token = market.issue(64);
    let payout = till.ok("POST", "/teller/cafe/payout", json!({ "token": token.to_string(), "destination": "7" }));
    let refund = till.ok("POST", "/teller/cafe/top-up", json!({ "refund": payout["refund"] }));
    assert_eq!(refund, json!({ "state": "waiting", "price": "64 sat" }));
    token.coins[0].secret = "s".repeat(1025);
    let order = json!({ "token": token.to_string(), "destination": "7" });
    till.refused("POST", "/teller/cafe/payout", order, "invalid_token");
}

/// kiosk-13, trail-32
#[test]
fn a_very_late_repeat_is_not_refused_and_hands_out_no_expired_token() {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=25s", "--retry-window=15s"]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let issue = || (0..5).find_map(|_| market.client.issue(&market.treasury, 64).into_result().ok()).unwrap();
    till.order("1", 64);
    market.merchant(&["backup", "backup"]);
    let sold = issue();
    till.sell("1", 64, &sold);
    let payout = json!({ "token": issue().to_string(), "destination": "7" });
    till.ok("POST", "/teller/cafe/payout", payout.clone());
    let top_up = json!({ "ticket": "07".repeat(32), "amount": 21 });
    let waiting = till.ok("POST", "/teller/cafe/top-up", top_up.clone());
    market.run(&["treasury", "--dir=bank", "deposit", text(&waiting["reference"]), "1"]);
    let minted: Token = text(&till.ok("POST", "/teller/cafe/top-up", top_up.clone())["token"]).parse().unwrap();
    let keyset = || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.into_iter().find(|it| it.id.as_bytes().starts_with(minted.coins[0].id.as_bytes()))
    };

    until("the coins to expire", || keyset().is_none_or(|it| it.expired));
    till.refused("POST", "/teller/cafe/top-up", top_up, "token_spent");
    until("their keyset to be archived", || keyset().is_none());
    till.refused("POST", "/teller/cafe/payout", payout, "untraced");
    market.restore("backup");
    let reply = till.insist("POST", "orders/1/token", with(&sold));
    assert!(reply.status == 200 || reply.body["code"] == "untraced", "{reply:?}");
}

/// trail-32
/// trail-32
#[test]
fn a_repeated_issue_says_that_its_token_has_expired() {
    let market = Market::start(&["--epoch=10s", "--spendable=25s", "--retry-window=10min"]);
    let issue = ["issue", "--dir=bank", "70", "--order=prize"];
    let keyset = market.run(&issue).parse::<Token>().unwrap().coins[0].id;
    until("the coins to expire", || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.iter().any(|it| it.expired && it.id.as_bytes().starts_with(keyset.as_bytes()))
    });
    let output = market.tallow(&issue);
    assert_eq!((output.status.code(), output.stdout.len()), (Some(3), 0));
    let remarks = String::from_utf8(output.stderr).unwrap();
    assert!(remarks.contains("expired"), "an expired token was issued without a word");
}

/// booth-4
#[test]
fn a_preview_orders_no_payout_though_another_keyset_has_spent_the_secret() {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let token_in = |keyset: &Keyset| {
        let mut swap = Swap::issue(&market.treasury, keyset.info.id, 64, random);
        swap.outputs = vec![Output::new(keyset.info.id, 64, "a".repeat(64), random())];
        let coins = market.client.swap(&swap, keyset).into_result().ok()?;
        Some(Token { mint: market.url().into(), unit: keyset.info.unit.clone(), memo: None, coins })
    };
    assert!(market.take_back(&token_in(&market.keyset).unwrap()));
    market.run(&["rotate", "seed", "--dir=bank"]);
    let mut twin = None;
    until("a coin of the new keyset", || {
        let active = market.client.active_keyset().into_result().ok();
        twin = active.filter(|it| it.info.id != market.keyset.info.id).and_then(|it| token_in(&it));
        twin.is_some()
    });
    let mut order = json!({ "token": twin.unwrap().to_string(), "destination": "account 7" });
    let mut is_unspent = |is_preview: bool| {
        order["preview"] = is_preview.into();
        till.ok("POST", "/teller/cafe/payout", order.clone())["unspent"] == true
    };
    assert!(is_unspent(true) && is_unspent(true), "a preview ordered the payout");
    assert!(!is_unspent(false) && !is_unspent(true));
}
