//! The teller's routes. Its page is in `pages`.

use crate::calls::with;
use crate::link::proxy_with;
use crate::money_out::read_token;
use crate::rig::{Market, PROGRAM, Till, after, text, until};
use aws_lc_rs::hmac;
use serde_json::{Value, json};
use std::process::Command;
use std::sync::Once;
use tallow_cashu::lock::Condition;
use tallow_cashu::token::Token;
use tallow_cashu::treasury::{MeltQuote, MeltRequest, MintQuote, MintRequest, QuoteVersion};
use tallow_cashu::{Code, Hex};
use tallow_wallet::{Call, Keyset, Outcome, Output, Swap, random};

const TICKET: Hex<32> = Hex([7; 32]);

fn with_teller() -> (Market, Till) {
    let (market, till) = Market::with_shop(&[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    (market, till)
}

/// How the teller derives a nonce.
fn nonce(secret: &[u8], purpose: &str) -> Hex<16> {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
    Hex(hmac::sign(&key, purpose.as_bytes()).as_ref()[..16].try_into().unwrap())
}

/// Tries to mint a quote as somebody who has only read it.
fn mint_unsigned(market: &Market, quote: MintQuote) -> Outcome<tallow_wallet::Answer> {
    let outputs = Swap::new(Vec::new(), Output::split(market.keyset.info.id, quote.amount, random)).request().outputs;
    let limit = std::time::Duration::from_secs(5);
    let bank = market.client.receipt_key().into_result().unwrap();
    market.client.perform_once(&Call::Mint(MintRequest { quote, outputs, signature: None }), limit, &bank)
}

/// Release 0.6.0 derived a payout's quote from its token alone (assay-4).
pub fn pay_out_without_ticket(market: &Market) -> Token {
    let token = market.issue(64);
    let password = nonce(token.coins[0].secret.as_bytes(), "Tallow_TellerPayout_v1");
    let quote = MeltQuote::with_password(64, "account 7".into(), password);
    let melt = MeltRequest { quote, inputs: vec![token.coins[0].to_input()], outputs: None };
    market.client.perform(&Call::Melt(melt)).into_result().unwrap();
    token
}

#[test]
fn a_payout_from_before_tickets_can_be_repeated_and_refunded() {
    let (market, till) = with_teller();
    let token = pay_out_without_ticket(&market);
    let mut order = json!({ "token": token.to_string(), "destination": "account 7" });
    let payout = till.ok("POST", "/teller/cafe/payout", order.clone());
    order["ticket"] = json!(TICKET);
    assert_eq!(till.ok("POST", "/teller/cafe/payout", order), payout);
    market.run(&["treasury", "--dir=bank", "reject", "1"]);
    let refund = till.ok("POST", "/teller/cafe/top-up", json!({ "refund": payout["refund"] }));
    assert_eq!(read_token(&market, &refund["token"]).amount(), 64);
    assert_eq!(till.ok("POST", "/teller/cafe/top-up", json!({ "refund": payout["refund"], "ticket": TICKET })), refund);
}

/// Whoever carries a melt has the token and the account, and whoever carries a poll has the refund's quote (kc-13).
#[test]
fn only_its_ticket_collects_the_refund_of_a_payout() {
    let (market, till) = with_teller();
    let mut order = json!({ "token": market.issue(64).to_string(), "destination": "7" });
    till.refused("POST", "/teller/cafe/payout", order.clone(), "invalid_request");
    order["ticket"] = json!(TICKET);
    let refund = till.ok("POST", "/teller/cafe/payout", order.clone())["refund"].take();
    market.run(&["treasury", "--dir=bank", "reject", "1"]);

    for ticket in [Value::Null, json!(Hex([8; 32]))] {
        order["ticket"] = ticket.clone();
        till.refused("POST", "/teller/cafe/payout", order.clone(), "token_spent");
        till.refused("POST", "/teller/cafe/top-up", json!({ "refund": refund, "ticket": ticket }), "invalid_request");
    }
    let quote: MintQuote = text(&refund).parse().unwrap();
    for quote in [quote, MintQuote { pubkey: None, ..quote }] {
        assert!(!matches!(mint_unsigned(&market, quote), Outcome::Cleared(_)));
    }
    let returned = till.ok("POST", "/teller/cafe/top-up", json!({ "refund": refund, "ticket": TICKET }));
    assert!(market.take_back(&read_token(&market, &returned["token"])));
}

/// The teller puts a top-up's quote in the URL of each poll (quote-1).
#[test]
fn whoever_reads_the_tellers_requests_cannot_mint_a_top_up() {
    let market = Market::start(&[]);
    let tap = crate::rig::Tap::before(market.url());
    let till = market.add_shop("cafe", &tap.url, &[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    market.serve();
    let top_up = || till.ok("POST", "/teller/cafe/top-up", json!({ "ticket": TICKET, "amount": 21 }));
    let reference = top_up()["reference"].take();
    market.run(&["treasury", "--dir=bank", "deposit", text(&reference), "1"]);
    let sent = tap.sent();
    let mut quotes = sent.split(['/', '?', ' ']).filter_map(|word| word.parse::<MintQuote>().ok());
    let quote = quotes.find(|quote| quote.request().to_string() == reference).unwrap();
    assert!(matches!(mint_unsigned(&market, quote), Outcome::Refused(it) if it.is(Code::SignatureInvalid)));
    assert!(market.take_back(&read_token(&market, &top_up()["token"])));
}

#[test]
fn a_transfer_that_cites_the_reference_of_release_0_6_0_gets_its_token_and_so_does_a_second() {
    let (market, till) = with_teller();
    let top_up = || till.ok("POST", "/teller/cafe/top-up", json!({ "ticket": TICKET, "amount": 21 }));
    let nonce = nonce(&TICKET.0, "Tallow_TellerQuote_v1 21");
    let old = MintQuote { version: QuoteVersion::V2, amount: 21, nonce, pubkey: None }.request().to_string();
    let new = top_up()["reference"].take();
    market.run(&["treasury", "--dir=bank", "deposit", &old, "1"]);
    let first = top_up();
    market.run(&["treasury", "--dir=bank", "deposit", text(&new), "2"]);
    assert!(market.take_back(&read_token(&market, &top_up()["token"])));
    assert_eq!(top_up(), first);
    assert!(market.take_back(&read_token(&market, &first["token"])));
    assert_eq!(top_up()["collected"], true);
}

/// After a revocation the bank mints no quote without a key, and only its operator can repay the transfer (patron-6).
#[test]
fn a_link_of_release_0_6_0_that_the_bank_will_never_mint_says_so() {
    let (market, till) = with_teller();
    let nonce = nonce(&TICKET.0, "Tallow_TellerQuote_v1 21");
    let reference = MintQuote { version: QuoteVersion::V2, amount: 21, nonce, pubkey: None }.request().to_string();
    market.run(&["treasury", "--dir=bank", "deposit", &reference, "1"]);
    market.run(&["rotate", "seed", "--dir=bank"]);
    market.run(&["revoke", "--dir=bank"]);
    let top_up = json!({ "ticket": TICKET, "amount": 21 });
    assert!(
        text(&till.refused("POST", "/teller/cafe/top-up", top_up, "invalid_request")["message"]).contains(&reference)
    );
}

#[test]
fn a_preview_says_that_a_lock_would_hold_the_payout_up() {
    let (market, till) = with_teller();
    let lock = Condition { locktime: Some(after(86_400)), ..Condition::to_key(Hex(market.treasury.public())) };
    let mut swap = Swap::issue(&market.treasury, market.keyset.info.id, 64, random);
    swap.outputs = vec![Output::new(market.keyset.info.id, 64, lock.to_secret(&random()).unwrap(), random())];
    let coins = market.client.swap(&swap, &market.keyset).into_result().unwrap();
    let token = Token { mint: market.url().into(), unit: "sat".into(), memo: None, coins }.to_string();
    let order = json!({ "token": token, "destination": "7", "ticket": TICKET, "preview": true });
    assert!(text(&till.ok("POST", "/teller/cafe/payout", order)["message"]).contains("locked"));
}

/// kiosk-21
#[test]
fn the_teller_refuses_a_long_secret_and_gives_no_reference_for_a_refund() {
    let (market, till) = with_teller();
    let mut token = market.issue(64);
    let payout = till.ok(
        "POST",
        "/teller/cafe/payout",
        json!({ "token": token.to_string(), "destination": "7", "ticket": TICKET }),
    );
    let refund = till.ok("POST", "/teller/cafe/top-up", json!({ "refund": payout["refund"], "ticket": TICKET }));
    assert_eq!(refund, json!({ "state": "waiting", "price": "64 sat" }));
    token.coins[0].secret = "s".repeat(1025);
    let order = json!({ "token": token.to_string(), "destination": "7", "ticket": TICKET });
    till.refused("POST", "/teller/cafe/payout", order, "invalid_token");
}

/// The link is the customer's only claim, and the treasury needs the token to redeem it (bursar-3).
#[test]
fn a_link_gives_its_expired_token_until_that_is_redeemed() {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=25s", "--retry-window=10min"]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let top_up = || till.ok("POST", "/teller/cafe/top-up", json!({ "ticket": TICKET, "amount": 21 }));
    market.run(&["treasury", "--dir=bank", "deposit", text(&top_up()["reference"]), "1"]);
    let token = top_up()["token"].take();
    until("the link to say that its token has expired", || top_up()["expired"] == true);
    assert_eq!((&top_up()["token"], &top_up()["collected"]), (&token, &Value::Null));
    market.run(&["treasury", "--dir=bank", "redeem", text(&token), "--order=case-1"]);
    assert_eq!(top_up()["collected"], true);
}

/// The teller gives a coin's blinding factor only once it knows the keyset to be revoked (bursar-5).
#[test]
fn a_revocation_during_a_payout_does_not_make_its_token_invalid() {
    let market = Market::start(&[]);
    let (token, bank, revocation) = (market.issue(64), market.path("bank"), Once::new());
    market.run(&["rotate", "seed", "--dir=bank"]);
    let revoke =
        move || assert!(Command::new(PROGRAM).args(["revoke", "--dir"]).arg(&bank).status().unwrap().success());
    let line = proxy_with(market.url(), move |path| {
        path.starts_with("/v1/melt/treasury").then(|| revocation.call_once(&revoke)).and(None)
    });
    let till = market.add_shop("cafe", &line, &[]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    market.serve();
    let order = json!({ "token": token.to_string(), "destination": "7", "ticket": TICKET });
    assert_eq!(till.ok("POST", "/teller/cafe/payout", order)["amount"], 64);

    // Without its factor a revoked coin is refused for good.
    let mut bare = token;
    (bare.coins[0].secret, bare.coins[0].dleq) = ("another coin".into(), None);
    let order = json!({ "token": bare.to_string(), "destination": "7", "ticket": TICKET });
    till.refused("POST", "/teller/cafe/payout", order, "invalid_token");
}

/// kiosk-13, trail-32
#[test]
fn a_very_late_repeat_is_not_refused_and_calls_no_unspent_token_spent() {
    let (market, till) = Market::with_shop(&["--epoch=10s", "--spendable=25s", "--retry-window=15s"]);
    market.merchant(&["configure", "cafe", "--teller", "an account"]);
    let issue = || (0..5).find_map(|_| market.client.issue(&market.treasury, 64).into_result().ok()).unwrap();
    till.order("1", 64);
    market.merchant(&["backup", "backup"]);
    let sold = issue();
    till.sell("1", 64, &sold);
    let payout = json!({ "token": issue().to_string(), "destination": "7", "ticket": TICKET });
    till.ok("POST", "/teller/cafe/payout", payout.clone());
    let top_up = json!({ "ticket": "07".repeat(32), "amount": 21 });
    let waiting = till.ok("POST", "/teller/cafe/top-up", top_up.clone());
    market.run(&["treasury", "--dir=bank", "deposit", text(&waiting["reference"]), "1"]);
    let minted: Token = text(&till.ok("POST", "/teller/cafe/top-up", top_up.clone())["token"]).parse().unwrap();
    let keyset = || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.into_iter().find(|it| it.id.as_bytes().starts_with(minted.coins[0].id.as_bytes()))
    };

    until("the coins' keyset to be archived", || keyset().is_none());
    // The link alone must bring the money back (bursar-3).
    let shown = till.ok("POST", "/teller/cafe/top-up", top_up.clone());
    assert_eq!((text(&shown["token"]), &shown["expired"]), (&*minted.to_string(), &json!(true)));
    market.run(&["treasury", "--dir=bank", "redeem", text(&shown["token"]), "--order=case-1"]);
    till.refused("POST", "/teller/cafe/top-up", top_up, "token_spent");
    till.refused("POST", "/teller/cafe/payout", payout, "untraced");
    market.restore("backup");
    let reply = till.insist("POST", "orders/1/token", with(&sold));
    assert!(reply.status == 200 || reply.body["code"] == "untraced", "{reply:?}");
}

/// trail-32
#[test]
fn a_repeated_issue_says_that_its_token_has_expired() {
    let market = Market::start(&["--epoch=10s", "--spendable=25s", "--retry-window=10min"]);
    let issue = ["issue", "--dir=bank", "70", "--order=prize"];
    let token = market.run(&issue);
    let keyset = token.parse::<Token>().unwrap().coins[0].id;
    until("the coins to expire", || {
        let keysets = market.client.keysets().into_result().unwrap();
        keysets.iter().any(|it| it.expired && it.id.as_bytes().starts_with(keyset.as_bytes()))
    });
    let output = market.tallow(&issue);
    assert_eq!((output.status.code(), output.stdout.trim_ascii_end()), (Some(3), token.as_bytes()));
    let remarks = String::from_utf8(output.stderr).unwrap();
    assert!(remarks.contains("expired"), "an expired token was issued without a word");
}

/// booth-4
#[test]
fn a_preview_orders_no_payout_though_another_keyset_has_spent_the_secret() {
    let (market, till) = with_teller();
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
    let mut order = json!({ "token": twin.unwrap().to_string(), "destination": "account 7", "ticket": TICKET });
    let mut is_unspent = |is_preview: bool| {
        order["preview"] = is_preview.into();
        till.ok("POST", "/teller/cafe/payout", order.clone())["unspent"] == true
    };
    assert!(is_unspent(true) && is_unspent(true), "a preview ordered the payout");
    assert!(!is_unspent(false) && !is_unspent(true));
}
