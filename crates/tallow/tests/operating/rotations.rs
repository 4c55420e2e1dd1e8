//! `tallow rotate certificates` from a folder that sees or holds less than it should.

use crate::bank::{Bank, free_ports, succeed, tallow};
use crate::changes::{machine, without_machine};
use crate::keys::copy_of;
use std::fs;

/// operator-14
#[test]
fn a_step_waits_for_running_nodes_whose_metrics_are_out_of_reach() {
    let bank = Bank::start(&["--no-restart"]);
    // The bundles that this folder writes reach no node.
    let desk = copy_of(&bank, &["vault", "admin", "treasury", "machines"]);
    succeed(desk.path(), &["rotate", "certificates"]);
    let path = desk.path().join("bank.toml");
    let mut plan: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    for machine in plan["machine"].as_array_mut().unwrap() {
        for node in machine["node"].as_array_mut().unwrap() {
            let [closed] = free_ports();
            node["metrics_port"] = i64::from(closed).into();
        }
    }
    fs::write(&path, plan.to_string()).unwrap();

    // On a busy machine the command can also fail for want of a leader.
    let takes_a_step = || tallow(desk.path(), &["rotate", "certificates"]).status.success();
    assert!(!(0..3).any(|_| takes_a_step()), "the second step was taken while running nodes lack the first");
}

/// desk-3
#[test]
fn at_once_mends_a_vault_that_lacks_an_authority_and_a_removal() {
    let bank = Bank::start(&[]);
    bank.edit_plan(|plan| plan + &machine("x1", "a", &["signer"]));
    bank.apply();
    let backup = copy_of(&bank, &["vault"]);
    bank.edit_plan(|plan| without_machine(&plan, "x1"));
    bank.apply();
    (0..3).for_each(|_| _ = bank.run(&["rotate", "certificates"]));
    fs::copy(bank.dir().join("bank.toml"), backup.path().join("bank.toml")).unwrap();
    succeed(backup.path(), &["rotate", "certificates", "--at-once"]);
    assert!(!backup.path().join("machines/x1").exists());
}

/// operator-15
#[test]
fn at_once_needs_no_key_of_the_authority_that_the_vault_lists() {
    let bank = Bank::start(&["--no-restart"]);
    let backup = copy_of(&bank, &["vault"]);
    (0..3).for_each(|_| _ = bank.run(&["rotate", "certificates"]));
    // A backup job with a fixed list of files misses the new authority's key.
    for file in fs::read_dir(backup.path().join("vault")).unwrap().map(Result::unwrap) {
        fs::copy(bank.dir().join("vault").join(file.file_name()), file.path()).unwrap();
    }
    let output = tallow(backup.path(), &["rotate", "certificates", "--at-once"]);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!said.contains("lacks the key"), "the vault cannot start afresh without the old authority's key");
    assert!(output.status.success(), "{said}");
}
