//! Spares, and what the commands make of a bank that has healed itself.

use crate::bank::{Bank, PATIENCE, Paid, exchange, tallow, until};
use crate::changes::machine;
use rustix::process::Signal;
use serde_json::Value;
use std::process::{Command, Stdio};
use tallow::Process;
use tallow_wallet::Client;

pub fn node<'a>(status: &'a Value, name: &str) -> &'a Value {
    let nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.into_iter().find(|node| node["name"] == name).unwrap_or(&Value::Null)
}

fn owns_all(bank: &Bank, store: &str) -> bool {
    node(&bank.led_status(), store)["detail"].as_str().is_some_and(|detail| detail.starts_with("100.0% of keys"))
}

/// Runs a node's own command, as its machine would.
pub fn start(bank: &Bank, name: &str) -> Process {
    let command = bank.node(name).command;
    Process::spawn(Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null())).unwrap()
}

#[test]
fn apply_leaves_a_healed_zone_alone_until_its_store_is_back() {
    let bank = Bank::start(&["--no-restart", "--spare-stores=1", "--heal-after=5s"]);
    let paid = Paid::new(&bank.client(), bank.issue((1 << 40) - 1));
    let counts = "The bank can take 1 more failure (sequencers 1, stores 4, signers 2, gateways 2).";
    until("the spares to be counted", || bank.run(&["status", "--wait=2min"]).contains(counts));

    bank.end("a-store", Signal::KILL);
    until("the spare to take over", || owns_all(&bank, "a-store-spare-1"));
    assert!(bank.run(&["changes"]).contains("began to restore the copies of a-store"));
    assert!(bank.led_status()["warnings"].to_string().contains("zone a has no spare store"));
    bank.run(&["audit"]);
    let (_server, url) = crate::page::serve(&bank);
    let client = Client::new(&[url], None).unwrap();
    until("the page's metrics", || {
        let page = client.attempt("/metrics", None, PATIENCE).map(|(_, page)| String::from_utf8(page).unwrap());
        page.is_ok_and(|page| page.contains("tallow_bank_spares{of_role=\"store\",in_zone=\"a\"} 0\n"))
    });

    bank.edit_plan(|plan| plan + &machine("b2", "b", &["signer"]));
    assert!(bank.run(&["apply"]).contains("a-store is down and has no range"));
    assert!(owns_all(&bank, "a-store-spare-1"));

    let _store = start(&bank, "a-store");
    bank.await_health();
    assert!(owns_all(&bank, "a-store-spare-1"), "ranges have moved back by themselves");
    assert!(bank.run(&["apply"]).contains("change a-store-spare-1"));
    assert!(owns_all(&bank, "a-store"));
    paid.still_stands(&bank.gateways());
    bank.run(&["audit"]);
}

#[test]
fn apply_does_not_wait_for_a_healed_store_that_died_again_during_the_move_back() {
    let bank = Bank::start(&["--no-restart", "--spare-stores=1", "--heal-after=5s"]);
    bank.await_health();
    bank.end("a-store", Signal::KILL);
    until("the spare to take over", || owns_all(&bank, "a-store-spare-1"));
    let store = start(&bank, "a-store");
    bank.await_health();
    // A new store that cannot start makes the `apply` fail that was to move the ranges back.
    let plan = std::fs::read_to_string(bank.dir().join("bank.toml")).unwrap();
    let new = machine("b2", "b", &["store"]);
    let port = new.parse::<toml::Table>().unwrap()["machine"][0]["node"][0]["port"].as_integer().unwrap();
    let _taken = std::net::TcpListener::bind(format!("127.0.0.1:{port}")).unwrap();
    bank.edit_plan(|plan| plan + &new);
    assert!(!tallow(bank.dir(), &["apply", "--patience=2s"]).status.success());
    drop(store);
    until("the store to be down", || node(&bank.led_status(), "a-store")["health"] == "down");
    until("the spare to have every range", || owns_all(&bank, "a-store-spare-1"));
    bank.edit_plan(|_| plan.clone());
    assert!(bank.run(&["apply", "--patience=1min"]).contains("a-store is down and has no range"));
}

#[test]
fn a_spare_signer_and_gateway_stop_and_start_without_the_vault() {
    let bank = Bank::start(&["--no-restart"]);
    let spares = ["peak-signer", "peak-gateway"];
    bank.edit_plan(|plan| {
        plan + &machine("peak", "a", &["signer", "gateway"]).replace("role =", "spare = true, role =")
    });
    bank.apply();
    let signers_left = || bank.status()["margin"]["roles"][2]["in_turn"].clone();
    until("four signers", || signers_left() == 3);

    spares.iter().for_each(|name| bank.end(name, Signal::TERM));
    bank.await_health();
    let status = bank.status();
    assert!(spares.iter().all(|name| node(&status, name)["health"] == "stopped"), "{status}");
    until("three signers", || signers_left() == 2);
    assert_eq!(bank.run(&["targets"]).matches("may_stop").count(), 2);
    bank.run(&["rotate", "seed"]);

    std::fs::rename(bank.dir().join("vault"), bank.dir().join("elsewhere")).unwrap();
    let _running = spares.map(|name| start(&bank, name));
    until("the spares to be up", || spares.iter().all(|name| node(&bank.status(), name)["health"] == "up"));
    ["a-signer", "b-signer", "c-signer"].iter().for_each(|name| bank.end(name, Signal::TERM));
    let gateway = format!("http://{}", bank.node("peak-gateway").address);
    exchange(&Client::new(&[gateway], None).unwrap().with_patience(PATIENCE), &bank.issue(7)).into_result().unwrap();
    assert!(!tallow(bank.dir(), &["status"]).status.success(), "signers that are no spares may stop too");
}
