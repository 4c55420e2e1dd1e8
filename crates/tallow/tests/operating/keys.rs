//! Replacing, backing up and restoring keys.

use crate::bank::{Bank, Paid, TALLOW, copy_folder, exchange, fail, until};
use rustix::process::Signal;
use std::fs;
use std::process::Command;
use std::time::Duration;
use tallow_wallet::Outcome;
use tempfile::TempDir;

pub fn copy_of(bank: &Bank, parts: &[&str]) -> TempDir {
    let copy = TempDir::new().unwrap();
    fs::copy(bank.dir().join("bank.toml"), copy.path().join("bank.toml")).unwrap();
    parts.iter().for_each(|part| copy_folder(&bank.dir().join(part), &copy.path().join(part)));
    copy
}

#[test]
fn certificates_are_replaced_without_a_restart_or_a_failed_payment() {
    let bank = Bank::start(&["--no-restart"]);
    let old = copy_of(&bank, &["admin"]);
    bank.under_load(&bank.gateways(), || {
        for step in 1..=3 {
            assert!(bank.run(&["rotate", "certificates"]).starts_with(&format!("Step {step} of 3")));
        }
        // The next round's first step waits until every node has taken the last, and trusts nothing old.
        bank.run(&["rotate", "certificates"]);
    });
    bank.await_health();
    fail(old.path(), &["status"], "your certificate was refused");
}

#[test]
fn signers_take_their_keys_and_a_new_seed_from_a_command_and_outlast_its_failure() {
    let bank = Bank::start(&[]);
    let (vault, manager) = (bank.dir().join("vault/keys.json"), bank.dir().join("manager"));
    let log_has = |text: &str| fs::read_to_string(bank.dir().join("logs/a-signer.log")).unwrap().contains(text);
    fs::copy(&vault, &manager).unwrap();
    bank.edit_plan(|plan| format!("{plan}\n[keys]\ncommand = ['/bin/cat', {manager:?}]\n"));
    bank.run(&["bundles"]);
    assert!(!bank.dir().join("machines/a/a-signer/keys.json").exists());
    bank.nodes().iter().filter(|it| it.role == "signer").for_each(|it| bank.end(&it.name, Signal::KILL));
    bank.await_health();
    let paid = Paid::new(&bank.client(), bank.issue(3));

    let mut rotation = Command::new(TALLOW);
    let mut rotation = tallow::Process::spawn(rotation.current_dir(bank.dir()).args(["rotate", "seed"])).unwrap();
    until("a signer to miss the seed", || log_has("its source of keys lacks it"));
    fs::remove_file(&manager).unwrap();
    until("the command to fail", || log_has("the command for the keys failed"));
    paid.still_stands(&bank.gateways());
    assert!(rotation.is_running() && !log_has("restarting"));

    fs::copy(&vault, &manager).unwrap();
    until("the rotation to end", || !rotation.is_running());
    assert!(bank.run(&["changes"]).contains("moved to the seed"));
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), bank.issue(3));
}

/// While a signer fetches its keys it serves nobody, and all signers do so at once.
#[test]
fn a_signer_fetches_a_new_seed_only_while_it_still_serves() {
    let bank = Bank::start(&[]);
    let (vault, calls) = (bank.dir().join("vault/keys.json"), bank.dir().join("calls"));
    let script = format!("cat {vault:?} | tee -a {calls:?}");
    bank.edit_plan(|plan| format!("{plan}\n[keys]\ncommand = ['/bin/sh', '-c', '{script}']\n"));
    bank.run(&["bundles"]);
    bank.nodes().iter().filter(|it| it.role == "signer").for_each(|it| bank.end(&it.name, Signal::KILL));
    bank.await_health();
    bank.run(&["rotate", "seed"]);
    let newest = fs::read_to_string(vault).unwrap();
    let fetches = fs::read_to_string(calls).unwrap().matches(&newest).count();
    assert!(fetches <= 3, "a signer stopped serving to fetch its keys");
}

#[test]
fn the_old_treasury_key_stops_working() {
    let bank = Bank::start(&[]);
    let (old, coins) = (copy_of(&bank, &["treasury"]), bank.issue(3));
    crate::bank::succeed(old.path(), &["issue", "1"]);
    bank.run(&["rotate", "treasury"]);
    bank.issue(1);
    bank.has_replaced_key_of(old.path());
    Paid::new(&bank.client(), coins);
}

#[test]
fn after_a_theft_the_bank_moves_to_a_new_seed_and_freezes_the_old() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(3));
    bank.run(&["rotate", "seed"]);
    for gateway in bank.gateways().chunks(1) {
        let client = tallow_wallet::Client::new(gateway, None).unwrap();
        until("the new keyset", || client.active_keyset().into_result().unwrap().info.id != paid.coins[0].id);
    }
    bank.run(&["freeze", "1"]);
    let frozen = exchange(&bank.client().with_patience(Duration::ZERO), &paid.coins);
    assert!(matches!(&frozen, Outcome::Unknown(why) if why.contains("frozen")), "{frozen:?}");
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), bank.issue(3));

    bank.run(&["unfreeze", "1"]);
    Paid::new(&bank.client(), paid.coins);
    bank.run(&["audit"]);
}

#[test]
fn the_vault_and_the_plan_restore_every_bundle() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(3));
    let backup = copy_of(&bank, &["vault"]);
    bank.stop();
    ["vault", "admin", "machines", "treasury"].iter().for_each(|it| fs::remove_dir_all(bank.dir().join(it)).unwrap());

    copy_folder(backup.path(), bank.dir());
    bank.run(&["bundles"]);
    bank.restart(&[]);
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), paid.coins);
    bank.run(&["rotate", "treasury"]);
    bank.issue(1);
    bank.run(&["audit"]);
}
