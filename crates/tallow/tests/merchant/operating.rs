//! The operator's commands, and coming back from a backup, a snapshot or the words.

use crate::calls::with;
use crate::link::proxy_with;
use crate::orders::summary;
use crate::rig::{Market, PROGRAM, Till, in_parallel, link, text, until};
use serde_json::{Value, json};
use std::process::Command;

/// `save` keeps the shop's state, and `go_back` starts a server on that.
fn survives_a_loss(save: impl Fn(&Market), go_back: impl Fn(&Market, &Till) -> Till) {
    let (market, till) = Market::with_shop(&[]);
    let tokens = market.issue_many(&[100, 20, 20, 20]);
    till.sell("early", 100, &tokens[0]);
    till.order("open", 20);
    save(&market);
    let paid = [till.sell("open", 20, &tokens[1]), till.sell("lost", 20, &tokens[2])];
    let refund = till.ok("PUT", "orders/early/refunds/1", json!({ "amount": 60 }));
    let cursor = till.get("events")["cursor"].take();

    let till = go_back(&market, &till);
    till.refused("GET", &format!("events?after={}", text(&cursor)), Value::Null, "unknown_cursor");
    for (order, token) in paid.iter().zip(&tokens[1..]) {
        let id = text(&order["id"]);
        assert_eq!(link(&till.order(id, 20)), link(order));
        assert_eq!(till.get(&format!("orders/{id}?wait=60"))["state"], "paid");
        till.refused("POST", link(order), with(&tokens[3]), "already_paid");
        till.ok("POST", link(order), with(token));
    }
    till.order("new", 20);
    till.refused("POST", "orders/new/token", with(&tokens[2]), "token_spent");
    till.sell("new", 20, &tokens[3]);
    till.order("early", 100);
    till.get("orders/early?wait=60");
    till.refused("PUT", "orders/early/refunds/2", json!({ "amount": 41 }), "not_refundable");
    assert_eq!(till.ok("PUT", "orders/early/refunds/1", json!({ "amount": 60 }))["token"], refund["token"]);
    let mut sales: Vec<_> = summary(&till).into_iter().filter(|event| event.starts_with("paid")).collect();
    sales.sort();
    assert_eq!(sales, ["paid early", "paid lost", "paid new", "paid open"]);
    assert_eq!(till.balance(), 100);
}

#[test]
fn a_backup_of_a_running_server_loses_no_sale() {
    let go_back = |market: &Market, till: &Till| {
        market.restore("backup");
        until("the sale that nobody asks about", || summary(till).contains(&"paid open".into()));
        till.clone()
    };
    survives_a_loss(|market| _ = market.merchant(&["backup", "backup"]), go_back);
}

/// Sets the folder itself aside as `snapshot`, and carries on in a copy.
pub fn take_snapshot(market: &Market) {
    market.kill();
    std::fs::rename(market.path("merchant"), market.path("snapshot")).unwrap();
    let copied = Command::new("cp").arg("-a").args([market.path("snapshot"), market.path("merchant")]).status();
    assert!(copied.unwrap().success());
    market.serve();
    market.merchant(&["resume"]);
}

#[test]
fn a_snapshot_that_cannot_tell_that_it_is_old_loses_no_sale() {
    survives_a_loss(take_snapshot, |market, till| {
        market.restore("snapshot");
        till.clone()
    });
}

#[test]
fn the_words_alone_lose_no_sale() {
    let go_back = |market: &Market, till: &Till| {
        market.kill();
        std::fs::remove_dir_all(market.path("merchant")).unwrap();
        std::fs::write(market.path("words"), &till.words).unwrap();
        let till = market.add_shop("cafe", market.url(), &["--words=words"]);
        market.serve();
        till
    };
    survives_a_loss(|_| {}, go_back);
}

#[test]
fn commands_take_turns_with_or_without_a_server() {
    let market = Market::start(&[]);
    let no_swaps = proxy_with(market.url(), |path| path.starts_with("/v1/swap").then(|| (503, Vec::new())));
    let mut tills = in_parallel(6, 6, |_, n| market.add_shop(&format!("early-{n}"), &no_swaps, &[]));
    market.serve();
    tills.extend(in_parallel(6, 6, |_, n| market.add_shop(&format!("late-{n}"), &no_swaps, &[])));
    market.merchant(&["gateways", "--url", &market.client.gateways().join(",")]);
    tills.iter().zip(1..).for_each(|(till, amount)| _ = till.sell("1", amount, &market.issue(amount)));
    assert!(tills[0].metrics().contains("tallow_merchant_token_seconds_count{outcome=\"paid\"} 12\n"));

    let key = market.merchant(&["configure", "early-0", "--new-key"])["key"].take();
    tills[0].refused("GET", "", Value::Null, "unauthorized");
    tills[0].key = text(&key).into();
    market.kill();
    assert_eq!(market.merchant(&["shops"]).as_array().unwrap().len(), 12);
    market.serve();
    tills[0].sell("2", 100, &market.issue(100));
    assert_eq!(
        tills.iter().map(Till::balance).collect::<Vec<_>>(),
        [101].into_iter().chain(2..=12).collect::<Vec<_>>()
    );
}

#[test]
fn a_mistaken_command_says_why_and_changes_nothing() {
    let ((market, till), elsewhere) = (Market::with_shop(&[]), Market::start(&[]));
    std::fs::write(market.path("words"), &till.words).unwrap();
    let (url, shops) = (market.url(), market.merchant(&["shops"]));
    for (arguments, cause) in [
        (&["add-shop", "--url", url, "cafe"][..], "named cafe already"),
        (&["add-shop", "--url", url, "a/b"], "a shop's name"),
        (&["add-shop", "--url", url, "twin", "--words=words"], "has these words already"),
        (&["add-shop", "--url", url, "x", "--dir=bank/logs"], "holds other files"),
        (&["serve"], "another server"),
        (&["serve", "--dir=typo"], "no shop in typo"),
        (&["configure", "bakery", "--new-key"], "no shop named bakery"),
        (&["configure", "cafe", "--webhook=shop/hook"], "not an http"),
        (&["gateways", "--url", elsewhere.url()], "no shop uses that bank"),
        (&["backup", "merchant"], "needs a new folder"),
    ] {
        let output = market.tallow(&[&["merchant"], arguments].concat());
        let remarks = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && output.stdout.is_empty() && remarks.contains(cause),
            "{arguments:?}: {remarks}"
        );
    }
    assert_eq!(market.merchant(&["shops"]), shops);
    till.sell("1", 5, &market.issue(5));
    market.add_shop("abroad", elsewhere.url(), &[]).sell("1", 5, &elsewhere.issue(5));
}

/// sale-10
#[test]
fn a_restored_server_refuses_a_paid_order_at_another_price() {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.merchant(&["backup", "backup"]);
    market.serve();
    till.sell("1", 13, &market.issue(13));
    market.restore("backup");
    until("the refusal", || till.send(&till.agent, "PUT", "orders/1", r#"{"amount": 5000}"#).unwrap().status == 409);
    until("the sale", || till.order("1", 13)["state"] == "paid");
    assert_eq!(summary(&till), ["paid 1"]);
}

#[test]
fn a_restored_server_that_cannot_ask_the_bank_does_not_call_a_paid_order_unpaid() {
    let market = Market::start(&[]);
    let till = market.add_shop("cafe", market.url(), &[]);
    market.merchant(&["backup", "backup"]);
    let deaf = proxy_with(market.url(), |path| (path == "/v1/sales").then(|| (503, Vec::new())));
    market.merchant(&["gateways", "--dir=backup", "--url", &deaf]);
    market.serve();
    till.sell("1", 5, &market.issue(5));
    market.restore("backup");
    assert_eq!(till.order("1", 5)["pending"], true);
    market.merchant(&["gateways", "--url", market.url()]);
    until("the sale", || summary(&till) == ["paid 1"]);
}

/// kiosk-12
#[test]
fn a_shop_is_not_added_with_gateways_of_two_banks() {
    let (market, elsewhere) = (Market::start(&[]), Market::start(&[]));
    let output = market.tallow(&["merchant", "add-shop", "cafe", "--url", &[market.url(), elsewhere.url()].join(",")]);
    assert!(!output.status.success() && String::from_utf8(output.stderr).unwrap().contains("several banks"));
}

/// trail-34
#[test]
fn a_shop_whose_words_could_not_be_printed_is_not_added() {
    let market = Market::start(&[]);
    let mut add = Command::new(PROGRAM);
    add.args(["merchant", "add-shop", "cafe", "--url", market.url()]).current_dir(market.path(""));
    assert!(!add.stdout(std::fs::File::create("/dev/full").unwrap()).status().unwrap().success());
    market.add_shop("cafe", market.url(), &[]);
}

/// porter-2
#[test]
fn a_remark_that_cannot_be_printed_ends_no_command() {
    let market = Market::start(&[]);
    let mut add = Command::new(PROGRAM);
    add.args(["merchant", "add-shop", "cafe", "--url", market.url()]).current_dir(market.path(""));
    assert!(add.stderr(std::fs::File::create("/dev/full").unwrap()).output().unwrap().status.success());
}

/// kiosk-25
#[test]
fn a_folder_or_a_backup_that_has_lost_a_database_is_not_opened() {
    let market = Market::start(&[]);
    _ = ["cafe", "bakery"].map(|name| market.add_shop(name, market.url(), &[]));
    market.merchant(&["backup", "backup"]);
    std::fs::remove_file(market.path("merchant/wallets/1/wallet.redb")).unwrap();
    std::fs::remove_dir_all(market.path("backup/wallets/1")).unwrap();
    for folder in ["merchant", "backup"] {
        let output = market.tallow(&["merchant", "shops", "--dir", folder]);
        let remarks = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && remarks.contains("wallets/1/wallet.redb is missing"), "{remarks}");
    }
    std::fs::remove_file(market.path("merchant/wallets/1.made")).unwrap();
    market.add_shop("bakery", market.url(), &[]);
}

/// A shop that has made three sales of 100, and whose log was then cut to so many sectors.
fn with_cut_log(sectors: u64) -> (Market, Till) {
    let (market, till) = Market::with_shop(&[]);
    (0..3).for_each(|id| _ = till.sell(&id.to_string(), 100, &market.issue(100)));
    market.kill();
    for name in ["merchant/wallets/0/wallet.log.0", "merchant/wallets/0/wallet.log.1"] {
        let log = std::fs::File::options().write(true).open(market.path(name)).unwrap();
        log.set_len(sectors * 4096).unwrap();
    }
    market.serve();
    (market, till)
}

#[test]
#[ignore = "known bug: basket-2"]
#[should_panic(expected = "the feed lacks confirmed sales")]
fn the_feed_keeps_the_sales_that_a_log_has_lost() {
    let (_market, till) = with_cut_log(0);
    assert_eq!(till.balance(), 300);
    assert!(
        summary(&till).iter().filter(|event| event.starts_with("paid")).count() == 3,
        "the feed lacks confirmed sales"
    );
}

/// basket-2
#[test]
fn a_log_that_has_lost_its_end_loses_no_sale() {
    for sectors in [0, 1] {
        let (_market, till) = with_cut_log(sectors);
        assert_eq!(till.balance(), 300);
        assert!(
            till.events().iter().any(|it| it["kind"] == "restored"),
            "the feed does not say that it may lack sales"
        );
        (0..3).for_each(|id| until("the sale", || till.order(&id.to_string(), 100)["state"] == "paid"));
        assert_eq!(summary(&till).iter().filter(|event| event.starts_with("paid")).count(), 3);
        // A power cut looks the same, and needs no operator.
        till.ok("PUT", "orders/0/refunds/r", json!({ "amount": 1 }));
    }
}

/// awning-5
#[test]
fn a_file_of_certificates_that_has_moved_can_be_named_again() {
    let market = Market::start(&[]);
    std::fs::copy(market.path("bank/admin/authorities.pem"), market.path("old.pem")).unwrap();
    let till = market.add_shop("cafe", market.url(), &["--ca=old.pem"]);
    std::fs::rename(market.path("old.pem"), market.path("new.pem")).unwrap();
    let remarks = String::from_utf8(market.tallow(&["merchant", "serve"]).stderr).unwrap();
    market.merchant(&["gateways", "--url", market.url(), "--ca=new.pem"]);
    assert!(remarks.contains("old.pem") && remarks.contains("tallow merchant gateways"), "{remarks}");
    market.serve();
    till.sell("1", 5, &market.issue(5));
}
