//! `--order`: what a shop's program sees when it repeats itself, is killed, or goes back in time.

use crate::town::{Town, copy_folder};
use crate::user::User;
use serde_json::json;
use std::fs;

/// wallet-known-7
#[test]
fn a_sale_is_reported_though_its_command_is_killed_as_it_exits() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let receive = ["receive", &payer.ok(&["pay", &shop.ok(&["invoice", "21", "--order=7"])]), "--order=7"];

    assert!(town.kill_at_exit(&mut shop.command(&receive)).starts_with("cleared"));
    assert_eq!([(); 2].map(|()| shop.ok(&receive)), ["cleared: 21 sat"; 2]);
    assert_eq!(shop.once(&receive[..2]).status, 5);
}

/// snapshot-1
#[test]
fn a_snapshot_gives_each_order_the_outcome_that_it_had() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let [first, second] = [(); 2].map(|()| payer.ok(&["send", "21", "--order=new"]));
    let [snapshot, unaware] = ["snapshot", "unaware"].map(|name| town.snapshot(&shop, name));
    let invoice = shop.ok(&["invoice", "21", "--order=sold"]);
    shop.ok(&["receive", &first, "--order=sold"]);
    let refund = shop.ok(&["send", "5", "--order=refund"]);

    assert_eq!(unaware.once(&["receive", &town.issue(22), "--order=sold"]).status, 3, "two tokens paid one order");
    for wallet in [&shop, &snapshot, &town.restored("shop")] {
        assert_eq!(wallet.once(&["receive", &first, "--order=other"]).status, 3, "one token paid two orders");
        assert_eq!(wallet.once(&["receive", &second, "--order=sold"]).status, 3, "two tokens paid one order");
        assert_eq!(wallet.ok(&["invoice", "21", "--order=sold"]), invoice);
        assert_eq!(wallet.ok(&["receive", &first, "--order=sold"]), "cleared: 21 sat");
        assert_eq!(wallet.once(&["send", "6", "--order=refund"]).status, 3);
        assert_eq!(wallet.ok(&["send", "5", "--order=refund"]), refund);
        assert_eq!(wallet.json(&["balance"])["available"], 116);
    }
    assert_eq!([&second, &refund].map(|it| payer.ok(&["receive", it])), ["cleared: 21 sat", "cleared: 5 sat"]);
    assert_eq!(shop.ok(&["send", "5", "--order=refund"]), refund);
}

/// text-1, pocket-1, pocket-17, trail-3
#[test]
fn a_customers_text_is_not_read_as_the_file_that_it_names() {
    let town = Town::start(&[]);
    let (shop, file) = (town.user("shop"), town.path("other-customer.txt").display().to_string());
    fs::write(&file, town.issue(21)).unwrap();
    let misled = shop.once(&["receive", &file, "--order=1"]);
    assert!(misled.status == 1 && misled.remarks.contains("--file"), "{misled:?}");
    for text in [format!("--file={file}"), "--file".into(), "--json".into()] {
        assert_ne!(shop.once(&["receive", "--order=1", "--", &text]).status, 0, "the shop was paid from its own file");
    }
    let fed =
        |arguments: &[&str]| shop.command(arguments).stdin(fs::File::open(&file).unwrap()).output().unwrap().status;
    for text in [&format!("--file={file}"), "--file", "-", &file] {
        assert!(!fed(&["receive", text, "--order", "1"]).success() && !fed(&["receive", text]).success(), "{text}");
    }
    for destination in ["--order", "--"] {
        assert_eq!(shop.once(&["withdraw", "5", destination, "--order=w"]).status, 2);
    }
    assert!(fed(&["receive", "--file", "-", "--order=2"]).success());
    assert_eq!(shop.ok(&["receive", "--file", &file, "--order=2"]), "cleared: 21 sat");
}

#[test]
fn an_order_keeps_its_terms() {
    const REFUND: &str = "--order=refund";
    const ORDER: &str = "--order=-cs_test_a1B2c3D4e5F6g7H8i9J0k1L2m3N4o5P6q7R8s9T0u1V2w3X4y5Z6a7B8c9D0";
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let invoice = shop.ok(&["invoice", "21", ORDER]);
    assert_eq!(shop.ok(&["invoice", "21", ORDER]), invoice);
    for other in [&["22"][..], &["21", "--memo=tea"], &["21", "--lock=1h"]] {
        assert_eq!(shop.once(&[&["invoice", ORDER], other].concat()).status, 3, "{other:?}");
    }
    let short = shop.once(&["receive", &town.issue(20), ORDER]);
    assert!(short.status != 0 && ["20 sat", "21 sat"].iter().all(|it| format!("{short:?}").contains(it)), "{short:?}");
    let token = payer.ok(&["pay", &invoice]);
    assert_eq!(shop.once(&["receive", &token, "--order=another"]).status, 3);
    let sale = shop.json(&["receive", &token, ORDER]);
    assert_eq!((&sale["state"], &sale["amount"], &sale["order"]), (&json!("cleared"), &json!(21), &json!(ORDER[8..])));

    assert_eq!(shop.json(&["history"])[1]["id"], sale["id"]);
    assert_eq!(shop.once(&["send", "1", ORDER]).status, 3);
    assert_eq!(shop.once(&["send", "500", REFUND]).status, 1);
    shop.ok(&["receive", &town.issue(500)]);
    let sent = shop.json(&["send", "500", REFUND]);
    assert_eq!(shop.ok(&["send", "500", REFUND]), sent["token"]);
    assert_eq!(shop.json(&["settle", sent["id"].as_str().unwrap()])["state"], "back");
    assert_eq!(shop.once(&["send", "500", REFUND]).status, 3, "a void token was handed out");
    assert_eq!(shop.once(&["send", "1", "--order="]).status, 2);
}

/// wallet-known-8
#[test]
fn an_old_token_pays_no_invoice_that_was_written_after_a_rollback() {
    let town = Town::start(&[]);
    let (payer, shop) = (town.user("payer"), town.user("shop"));
    let (snapshot, token) = (town.snapshot(&shop, "snapshot"), payer.ok(&["send", "21", "--order=new"]));
    shop.ok(&["receive", &token, "--invoice", &shop.ok(&["invoice", "21"])]);

    let (unpaid, moved) = (snapshot.ok(&["invoice", "21"]), User::new(town.path("moved")));
    copy_folder(&snapshot, &moved);
    let reply = moved.once(&["receive", &token, "--invoice", &unpaid]);
    assert!(![0, 5].contains(&reply.status), "an invoice that nobody paid is called paid: {reply:?}");
    assert_eq!(reply.status, 3, "{reply:?}");
}

/// pocket-7, pocket-14, pocket-19, pocket-34, kiosk-6, kiosk-7, trail-23 to trail-27
#[test]
fn another_banks_answer_or_refusal_is_no_answer() {
    use tallow_wallet::{Call, Client, Outcome};
    let town = Town::start(&[]);
    let client = || Client::new(std::slice::from_ref(&town.url), None).unwrap();
    let (own, limit) = (client().receipt_key().into_result().unwrap(), std::time::Duration::from_secs(60));
    let (_, plain) = client().attempt("/v1/keysets", None, limit).unwrap();
    assert!(!String::from_utf8(plain).unwrap().contains("bank"), "the bank named itself unasked");
    let info = client().active_keyset().into_result().unwrap().info;
    let id = tallow_cashu::KeysetId::V2(tallow_cashu::Hex([1; 33]));
    for call in [Call::Time, Call::Keysets, Call::Keys(tallow_wallet::KeysetInfo { id, ..info })] {
        assert!(matches!(client().perform_once(&call, limit, &tallow_cashu::Hex([2; 33])), Outcome::Unknown(_)));
        let pinned = client();
        pinned.pin(own);
        assert!(!matches!(pinned.perform(&call), Outcome::Unknown(_)), "{call:?}");
    }
}
