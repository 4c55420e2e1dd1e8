//! `tallow status` and `/ready` are green only if a payment could clear.

use crate::bank::{Bank, Paid, answer, copy_folder, exchange, page, tallow, until};
use rustix::process::Signal;
use std::time::Duration;
use tallow_cashu::token::Coin;
use tallow_wallet::{Client, Outcome, Swap, random};

/// Checks that the coins cannot be spent, that `status` gives this cause, and that no gateway is ready.
#[track_caller]
fn is_stopped(bank: &Bank, coins: &[Coin], cause: &str) {
    until(cause, || bank.status()["stoppages"].to_string().contains(cause));
    let status = tallow(bank.dir(), &["status"]);
    let text = String::from_utf8(status.stdout).unwrap();
    assert!(status.status.code() == Some(1) && text.contains("NO PAYMENT COULD CLEAR"), "{text}");
    let gateways: Vec<_> = bank.nodes().into_iter().filter(|node| node.role == "gateway").collect();
    until("no gateway to be ready", || gateways.iter().all(|gateway| page(gateway, "/ready").is_none()));
    let payment = exchange(&bank.client().with_patience(Duration::ZERO), coins);
    assert!(matches!(payment, Outcome::Unknown(_)), "{payment:?}");
}

fn end_all(bank: &Bank, role: &str) {
    bank.nodes().iter().filter(|node| node.role == role).for_each(|node| bank.end(&node.name, Signal::KILL));
}

#[test]
fn a_frozen_bank_is_not_green_even_after_a_restart() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(3));
    for epoch in ["1", "2"] {
        bank.run(&["freeze", epoch]);
    }
    is_stopped(&bank, &paid.coins, "the active epoch is frozen");
    let metrics = page(&bank.node("a-gateway"), "/metrics").unwrap();
    assert!(
        metrics
            .lines()
            .any(|line| line.starts_with(r#"tallow_payments_stopped{cause="frozen""#) && line.ends_with(" 1"))
    );
    bank.restart(&[]);
    is_stopped(&bank, &paid.coins, "the active epoch is frozen");
    paid.still_stands(&bank.gateways());

    bank.run(&["rotate", "seed"]);
    assert!(bank.led_status()["stoppages"].to_string().contains("every coin is in a frozen epoch"));
    bank.run(&["unfreeze", "1"]);
    bank.await_health();
    until("the gateway to be ready", || page(&bank.node("a-gateway"), "/ready").is_some());
    Paid::new(&bank.client(), paid.coins);
}

#[test]
fn an_idle_bank_that_lacks_any_one_role_is_not_green() {
    let mut bank = Bank::start(&["--no-restart"]);
    let coins = bank.issue(3);
    let causes = [("store", "no current store"), ("signer", "no working signer"), ("gateway", "no working gateway")];
    for (role, cause) in causes {
        bank.await_health();
        end_all(&bank, role);
        is_stopped(&bank, &coins, cause);
        bank.restart(&["--no-restart"]);
    }
}

#[test]
fn a_gateway_whose_zone_hears_no_other_is_not_ready_and_lets_a_new_payment_go() {
    let bank = Bank::start(&["--no-restart"]);
    let (coins, client) = (bank.issue(3), Client::new(&bank.gateways()[2..], None).unwrap());
    let keyset = client.active_keyset().into_result().unwrap();
    let swap = serde_json::to_vec(&Swap::exchange(&coins, keyset.info.id, 3, random).request()).unwrap();
    let signal_others = |signal| {
        bank.nodes().iter().filter(|node| node.zone != "c").for_each(|node| bank.signal(&node.name, signal));
    };
    signal_others(Signal::STOP);
    until("the gateway to say that it cannot commit", || page(&bank.node("c-gateway"), "/ready").is_none());
    // A payment that may have committed is held for 55 s.
    let answer_while_cut_off = client.attempt("/v1/swap", Some(&swap), Duration::from_secs(30));
    signal_others(Signal::CONT);
    assert_eq!(answer_while_cut_off.unwrap().0, 503);
    answer(&client, &swap);
}

#[test]
fn a_store_that_is_ahead_of_the_log_shows_it() {
    let mut bank = Bank::start(&["--no-restart"]);
    let sequencers: Vec<_> = bank.nodes().into_iter().filter(|node| node.role == "sequencer").collect();
    bank.stop();
    let old = tempfile::TempDir::new().unwrap();
    copy_folder(&sequencers[0].data_dir, old.path());
    bank.restart(&["--no-restart"]);
    bank.issue(3);
    bank.await_health();

    end_all(&bank, "sequencer");
    std::fs::remove_dir_all(&sequencers[0].data_dir).unwrap();
    copy_folder(old.path(), &sequencers[0].data_dir);
    let command = bank.node(&sequencers[0].name).command;
    let mut start = std::process::Command::new(&command[0]);
    let _node = crate::monitoring::Tool(start.args(&command[1..]).stderr(std::process::Stdio::null()).spawn().unwrap());
    until("the old sequencer to answer", || !bank.status().is_null());
    let status = bank.status();
    let stores: Vec<_> = status["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "store").collect();
    assert_eq!(stores.len(), 3);
    for store in stores {
        assert!(store["health"] == "degraded" && store["lag"].as_i64().unwrap() < 0, "{store}");
    }
}

/// trail-35
#[test]
fn audits_that_run_at_once_all_pass() {
    let bank = Bank::start(&[]);
    bank.issue(1);
    let dir = bank.dir();
    let audit_twice = || [(); 2].map(|()| tallow(dir, &["audit"]));
    let audits = std::thread::scope(|scope| [(); 24].map(|()| scope.spawn(audit_twice)).map(|it| it.join().unwrap()));
    for audit in audits.as_flattened() {
        assert!(audit.status.success(), "{}", String::from_utf8_lossy(&audit.stdout));
    }
}

/// annal-1, helm-7
#[test]
fn an_archive_that_stops_payments_shows_in_status_readiness_and_metrics() {
    let place = crate::archive::Place::new();
    let bank = crate::at_risk::limited_bank(&place, 0);
    let (paid, coins) = (Paid::new(&bank.client(), bank.issue(1)), bank.issue(2));
    place.set_mounted(false);
    until("every signer and gateway to name the cause", || {
        let mut front = bank.nodes().into_iter().filter(|node| ["signer", "gateway"].contains(&&*node.role));
        front.all(|node| {
            let text = page(&node, "/metrics").unwrap_or_default();
            text.lines().any(|line| line.contains("cause=\"archive\"") && line.ends_with(" 1"))
        })
    });
    is_stopped(&bank, &coins, "wait for the archive");
    paid.still_stands(&bank.gateways());
    place.set_mounted(true);
    until("the gateway to be ready", || page(&bank.node("a-gateway"), "/ready").is_some());
}
