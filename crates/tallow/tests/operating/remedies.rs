//! The remedies for a theft, after an interruption or from a folder that knows less than the bank.

use crate::bank::{Bank, copy_folder, fail, succeed, tallow, until};
use crate::keys::copy_of;
use std::fs;
use tallow_setup::BankFolder;
use tempfile::TempDir;

/// shift-22
#[test]
fn a_rotation_never_adopts_the_key_that_an_interrupted_one_left() {
    let bank = Bank::start(&[]);
    for parts in [&["admin", "treasury"][..], &["admin", "treasury", "vault"]] {
        // The bank has taken the next key, and the folder has not.
        let desk = copy_of(&bank, parts);
        bank.run(&["rotate", "treasury"]);
        fs::copy(bank.dir().join("treasury/key.json"), desk.path().join("treasury/key-next.json")).unwrap();
        succeed(desk.path(), &["rotate", "treasury"]);
        succeed(desk.path(), &["issue", "1"]);
        bank.has_replaced_key_of(copy_of(&bank, &["treasury"]).path());
    }
}

/// trail-7
#[test]
fn a_revocation_keeps_no_seed_that_the_operator_has_begun_to_leave() {
    let bank = Bank::start(&[]);
    bank.run(&["rotate", "seed"]);
    let (safe, view) =
        (copy_of(&bank, &["vault", "admin"]), BankFolder::new(bank.dir()).unwrap().known_view().unwrap());
    // This is all that a rotation has done while it waits for a signer.
    let folder = BankFolder::new(safe.path()).unwrap();
    folder.vault(&folder.plan().unwrap()).unwrap().add_seed().unwrap();
    fail(safe.path(), &["revoke"], "did not finish");
    bank.run(&["freeze", &view.active_epoch().number.to_string()]);
    fail(bank.dir(), &["revoke"], "the active epoch is frozen");
    assert!(!bank.run(&["changes"]).contains("revoked"));
}

/// coffer-8, lever-15
#[test]
fn a_treasury_that_is_kept_apart_gets_the_key_of_a_revocation() {
    let bank = Bank::start(&[]);
    let desk = copy_of(&bank, &["admin", "treasury"]);
    fs::remove_dir_all(bank.dir().join("treasury")).unwrap();
    bank.run(&["rotate", "seed"]);
    let file = bank.dir().join("successors.json");
    assert!(bank.run(&["revoke"]).contains(file.to_str().unwrap()));
    let said = String::from_utf8(tallow(desk.path(), &["issue", "1"]).stderr).unwrap();
    assert!(said.contains("a revocation has replaced the bank's key"), "{said}");
    fs::copy(file, desk.path().join("treasury/successors.json")).unwrap();
    succeed(desk.path(), &["issue", "1"]);

    succeed(desk.path(), &["rotate", "feed-key"]);
    let reader = copy_of(&bank, &[]);
    copy_folder(&desk.path().join("feeds"), &reader.path().join("feeds"));
    succeed(reader.path(), &["treasury", "payouts", "--after=0"]);
}

/// lever-5
#[test]
fn a_folder_from_before_the_archive_waits_for_it_too() {
    let (bank, parent) = (Bank::start(&[]), TempDir::new().unwrap());
    let (desk, archive) = (copy_of(&bank, &["admin", "treasury"]), parent.path().join("archive"));
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = \"file://{}\"\n", archive.display()));
    bank.apply();
    fs::rename(&archive, parent.path().join("unmounted")).unwrap();
    fail(desk.path(), &["rotate", "treasury"], "not archived yet");
}

/// lever-4
#[test]
fn a_recovery_revives_no_operator_who_came_and_went_after_the_backups() {
    let mut rig = crate::rig::Rig::new(&[]);
    let (backup, desk) = (rig.back_up("all"), copy_of(&rig, &[]));
    rig.await_health();
    rig.run(&["operators", "add", "ann"]);
    copy_folder(&rig.dir().join("operators/ann"), desk.path());
    rig.run(&["operators", "remove", "ann"]);
    rig.restore(&backup);
    until("the recovery", || tallow(rig.dir(), &["recover", "--accept-loss=0"]).status.success());
    rig.await_health();
    fail(desk.path(), &["freeze", "1"], "your certificate was refused");
}

/// relic-10
#[test]
fn a_recovery_from_an_older_folder_stops_at_a_seed_that_only_the_signers_have() {
    let mut rig = crate::rig::Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.await_health();
    let old = copy_of(&rig, &["admin", "vault"]);
    rig.run(&["rotate", "seed"]);
    let coins = rig.issue(8);
    let seed = BankFolder::new(rig.dir()).unwrap().known_view().unwrap().active_epoch().seed.to_string();
    rig.restore(&backup);
    until("every node to answer", || {
        let output = tallow(old.path(), &["recover", "--accept-loss=8", "--dry-run", "--without", &seed]);
        output.status.success() && !String::from_utf8_lossy(&output.stdout).contains("Not answering")
    });
    fail(old.path(), &["recover", "--accept-loss=8"], &seed);
    until("the recovery", || tallow(rig.dir(), &["recover", "--accept-loss=8"]).status.success());
    crate::bank::Paid::new(&rig.client(), coins);
}

/// Only `survivor` knows of a new treasury key and a pause, after which nothing was spent. It misses a recovery, and returns.
fn remedies_return_with(survivor: &str) {
    let mut rig = crate::rig::Rig::new(&[]);
    rig.issue(1);
    rig.run(&["audit"]);
    let backup = rig.back_up("a b");
    rig.await_health();
    let old = copy_of(&rig, &["admin", "vault", "treasury"]);
    rig.run(&["rotate", "treasury"]);
    rig.run(&["pause", "payouts"]);
    rig.run(&["audit"]);
    let version = BankFolder::new(rig.dir()).unwrap().known_view().unwrap().version as f64;
    until("zone c to have the changes", || {
        rig.metric("c-sequencer", "tallow_sequencer_committed_position") >= Some(version)
    });
    rig.end("c", rustix::process::Signal::TERM);
    rig.power_off("c");
    rig.erase(if survivor == "c-store" { "c-sequencer c-signer" } else { "c-store c-signer" });
    rig.put_back(&backup, "a b");
    rig.start("a b");
    let recover = || until("a recovery", || tallow(old.path(), &["recover", "--accept-loss=0"]).status.success());
    recover();
    rig.start("c");
    let status = || String::from_utf8_lossy(&tallow(old.path(), &["status"]).stdout).into_owned();
    until("the bank to stop for the changes that it lacks", || status().contains("no payment clears until"));
    recover();
    let view = BankFolder::new(old.path()).unwrap().known_view().unwrap();
    assert!(view.paused.contains(&tallow_protocol::Service::Payouts), "the pause has ended");
    rig.has_replaced_key_of(old.path());
}

/// crank-1
#[test]
fn a_store_that_returns_with_remedies_but_no_spend_of_its_own_is_pooled() {
    remedies_return_with("c-store");
}

/// crank-1
#[test]
fn a_sequencer_that_returns_with_remedies_but_no_spend_of_its_own_is_pooled() {
    remedies_return_with("c-sequencer");
}

#[test]
#[ignore = "known bug: kb-24"]
#[should_panic(expected = "a freeze is lost")]
fn a_recovery_keeps_a_freeze_that_nobody_in_reach_remembers() {
    let mut rig = crate::rig::Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.await_health();
    let old = copy_of(&rig, &["admin", "vault"]);
    rig.run(&["freeze", "1"]);
    rig.restore(&backup);
    until("the recovery", || tallow(old.path(), &["recover", "--accept-loss=0"]).status.success());
    assert!(BankFolder::new(old.path()).unwrap().known_view().unwrap().epochs[0].frozen, "a freeze is lost");
}

/// No recovery can keep such a freeze, so nothing clears until the operator has had the chance to repeat it (ebb-9).
#[test]
fn payments_wait_for_a_freeze_that_nobody_in_reach_remembers() {
    let mut rig = crate::rig::Rig::new(&[]);
    let coins = rig.issue(1);
    rig.run(&["audit"]);
    let backup = rig.back_up("all");
    rig.await_health();
    let old = copy_of(&rig, &["admin", "vault"]);
    rig.run(&["freeze", "1"]);
    rig.restore(&backup);
    until("the recovery", || crate::bank::exactly(old.path(), &["recover", "--accept-loss=0"]).status.success());
    let client = rig.client();
    let keyset = client.active_keyset().into_result().unwrap().info.id;
    let swap = serde_json::json!(tallow_wallet::Swap::exchange(&coins, keyset, 1, tallow_wallet::random).request());
    let reason = || {
        let (_, body) = client.attempt("/v1/swap", Some(swap.to_string().as_bytes()), crate::bank::PATIENCE).unwrap();
        serde_json::from_slice::<serde_json::Value>(&body).unwrap()["reason"].take()
    };
    until("a definite answer", || ![serde_json::json!("unavailable"), "overloaded".into()].contains(&reason()));
    assert_eq!(reason(), "paused");
    crate::bank::succeed(old.path(), &["freeze", "1"]);
    crate::bank::succeed(old.path(), &["resume", "payments"]);
    until("the freeze to hold the coin", || reason() == "frozen");
    crate::bank::succeed(old.path(), &["unfreeze", "1"]);
    until("the coin to clear", || reason().is_null());
}

/// lever-9
#[test]
fn a_freeze_of_every_epoch_covers_those_that_open_later() {
    let bank = Bank::start(&["--epoch=5s"]);
    let folder = BankFolder::new(bank.dir()).unwrap();
    let newest = || {
        bank.status();
        *folder.known_view().unwrap().epochs.last_chunk::<2>().unwrap()
    };
    let mut frozen = newest();
    until("the active epoch and the next to be frozen", || {
        frozen.iter().for_each(|epoch| _ = bank.run(&["freeze", &epoch.number.to_string()]));
        frozen = newest();
        frozen.iter().all(|epoch| epoch.frozen)
    });
    until("a later epoch to be active", || newest()[0].number > frozen[1].number);
    assert!(newest()[0].frozen);
    bank.run(&["rotate", "seed"]);
    assert!(newest().iter().all(|epoch| !epoch.frozen));
}
