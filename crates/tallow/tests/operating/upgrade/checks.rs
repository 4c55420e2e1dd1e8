//! What `tallow upgrade` makes sure of before it switches.

use super::{log_of, release};
use crate::bank::{Bank, Paid, TALLOW, fail, free_ports, page, until};
use crate::changes::machine;
use crate::keys::copy_of;
use crate::rig::Rig;
use rustix::process::Signal;
use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;
use tallow_setup::{BankFolder, program};

const UPGRADE: &[&str] = &["upgrade", "--patience=2min", "next"];

/// shift-5
#[test]
fn bundles_that_are_older_than_the_bank_are_refused() {
    let bank = Bank::start(&[]);
    for (rotation, cause) in [("seed", "it lacks a seed"), ("certificates", "its certificates are old")] {
        let desk = copy_of(&bank, &["admin", "machines"]);
        bank.run(&["rotate", rotation]);
        fail(desk.path(), &["upgrade", "--patience=1s", TALLOW], cause);
    }
}

/// shift-6, shift-7
#[test]
fn a_verdict_does_not_outlast_a_change_of_the_data_folder() {
    let bank = Bank::start(&[]);
    BankFolder::new(bank.dir()).unwrap().stage(&release(&bank, "next", 0)).unwrap();
    for node in bank.nodes() {
        until("a verdict", || page(&node, "/metrics").is_some_and(|page| page.contains("fault=\"\"")));
    }
    bank.edit_plan(|plan| plan.replace("../../data", "../../disks"));
    bank.run(&["apply"]);
    fail(bank.dir(), UPGRADE, "another data folder");
    bank.edit_plan(|plan| plan.replace("../../disks", "../../data"));
    bank.run(&["apply"]);
    bank.run(UPGRADE);
}

/// shift-8
#[test]
fn a_sequencer_without_a_marker_fails_the_check() {
    let mut rig = Rig::new(&[]);
    let folder = rig.node("a-sequencer").memory_dir.unwrap();
    rig.end("a-sequencer", Signal::TERM);
    let check = || Command::new(TALLOW).args(&rig.node("a-sequencer").command[1..]).arg("--check").output().unwrap();
    assert!(check().status.success());
    fs::remove_dir_all(folder).unwrap();
    assert!(String::from_utf8(check().stderr).unwrap().contains("no marker on tmpfs"));
}

/// shift-9
#[test]
fn a_frozen_bank_answers_retries_as_soon_as_it_has_switched() {
    let bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(3));
    release(&bank, "next", 0);
    bank.run(&["freeze", "1"]);
    bank.run(UPGRADE);
    // It used to hold them for 50 s.
    assert!(crate::bank::within(Duration::from_secs(35), || log_of(&bank, "a-gateway").contains("letting in")));
    paid.still_stands(&bank.gateways());
}

/// shift-10, relic-17
#[test]
fn a_node_that_its_peers_hear_is_not_taken_for_down() {
    let bank = Bank::start(&["--no-restart"]);
    release(&bank, "next", 0);
    bank.run(&["rotate", "certificates"]);
    let desk = copy_of(&bank, &["vault", "admin", "machines"]);
    let mut plan = fs::read_to_string(desk.path().join("bank.toml")).unwrap();
    let gateway = bank.node("c-gateway");
    for (address, closed) in
        [gateway.address, gateway.metrics_url.replace("/metrics", "")].iter().zip(free_ports::<2>())
    {
        plan = plan.replace(&format!("port = {}", address.rsplit(':').next().unwrap()), &format!("port = {closed}"));
    }
    fs::write(desk.path().join("bank.toml"), &plan).unwrap();
    fail(desk.path(), &["rotate", "certificates"], "c-gateway is running");
    bank.edit_plan(|_| plan);
    fail(bank.dir(), &["upgrade", "--patience=20s", "next"], "c-gateway");
    assert!(!bank.run(&["changes"]).contains("switched"));
}

/// shift-11, shift-13
#[test]
fn no_other_command_changes_the_bundles_or_the_members_under_an_upgrade() {
    let bank = Bank::start(&[]);
    let (desk, next) = (copy_of(&bank, &["vault", "admin", "machines"]), release(&bank, "next", 0));
    let mut command = Command::new(TALLOW);
    command.current_dir(desk.path()).args(["upgrade", "--patience=5min"]).arg(&next);
    let upgrade = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    until("it to stage", || !program::staged_in(&desk.path().join("machines/a/a-store")).unwrap().is_empty());
    [UPGRADE, &["apply"]].iter().for_each(|other| fail(desk.path(), other, "another command is using it"));

    bank.edit_plan(|plan| plan + &machine("d", "c", &["signer"]));
    bank.apply();
    BankFolder::new(bank.dir()).unwrap().stage(&next).unwrap();
    let said = String::from_utf8(upgrade.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("d-signer was added meanwhile"), "{said}");
}
