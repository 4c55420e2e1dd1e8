//! `tallow merchant expired`.

use crate::link::proxy_with;
use crate::rig::{Market, text, until};
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// What the command prints, once it knows.
fn expired(market: &Market) -> Value {
    let mut output = None;
    until("a verdict", || output.insert(market.tallow(&["merchant", "expired", "cafe"])).status.code() != Some(4));
    let output = output.unwrap();
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// A shop that was off learns only from the bank which of its coins have expired (bursar-2, bursar-14).
#[test]
fn expired_coins_are_given_with_or_without_a_server_and_only_on_the_banks_word() {
    let market = Market::start(&["--epoch=10s", "--spendable=25s", "--retry-window=10min"]);
    let is_cut = Arc::new(AtomicBool::new(false));
    let is_cut_there = is_cut.clone();
    let line = proxy_with(market.url(), move |_| is_cut_there.load(Relaxed).then(|| (503, Vec::new())));
    let till = market.add_shop("cafe", &line, &[]);
    market.serve();
    till.sell("1", 100, &(0..5).find_map(|_| market.client.issue(&market.treasury, 100).into_result().ok()).unwrap());
    market.kill();
    let newest = market.client.active_keyset().into_result().unwrap().info.id;
    until("the coins to expire", || {
        market.client.keysets().into_result().unwrap().iter().any(|it| it.expired && it.id == newest)
    });

    is_cut.store(true, Relaxed);
    market.serve();
    let unanswered = market.tallow(&["merchant", "expired", "cafe"]);
    assert_eq!((unanswered.status.code(), unanswered.stdout.len()), (Some(4), 0), "{unanswered:?}");
    market.kill();
    is_cut.store(false, Relaxed);

    let coins = expired(&market);
    assert_eq!(coins["amount"], 100);
    market.run(&["treasury", "--dir=bank", "redeem", text(&coins["token"]), "--order=case-1"]);
    market.serve();
    assert_eq!(expired(&market), json!({ "amount": 0, "token": null }));
    assert_eq!(till.get("")["balance"]["expired"], 0);
}

/// The command would run the backup's shops beside the server that has the original.
#[test]
fn a_backup_gives_expired_coins_only_once_it_is_resumed() {
    let (market, _) = Market::with_shop(&[]);
    market.merchant(&["backup", "backup"]);
    let in_backup = |command: &[&str]| market.tallow(&[&["merchant", "--dir=backup"], command].concat());
    let refused = in_backup(&["expired", "cafe"]);
    assert_eq!(refused.status.code(), Some(1), "{refused:?}");
    assert!(String::from_utf8(refused.stderr).unwrap().contains("this folder is a copy"));
    market.kill();
    assert!(in_backup(&["resume"]).status.success());
    until("a verdict", || in_backup(&["expired", "cafe"]).status.success());
}
