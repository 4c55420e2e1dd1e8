//! Every command that asks for a copy of the bundles, from folders that are behind the bank, and twice at once.

use crate::bank::{Bank, Paid, TALLOW, fail, free_ports, succeed, tallow};
use crate::keys::copy_of;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

pub const COMMANDS: [&[&str]; 8] = [
    &["apply"],
    &["bundles"],
    &["rotate", "seed"],
    &["revoke"],
    &["operators", "add", "ann"],
    &["rotate", "certificates"],
    &["upgrade", "--patience=2min", TALLOW],
    &["rotate", "certificates", "--at-once"],
];

pub fn files_in(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => fs::read(path).into_iter().map(|bytes| (path.into(), bytes)).collect(),
    }
}

#[track_caller]
pub fn each_refuses(bank: &Bank, folder: &Path, commands: &[&[&str]]) {
    let state = || (bank.run(&["changes"]), files_in(&folder.join("machines")));
    let before = state();
    for command in commands {
        fail(folder, command, "nothing was");
        assert!(state() == before, "{command:?} refused, but changed something");
    }
}

fn edit_plan(folder: &Path, from: &str, to: &str) {
    let plan = fs::read_to_string(folder.join("bank.toml")).unwrap();
    assert!(plan.contains(from));
    fs::write(folder.join("bank.toml"), plan.replacen(from, to, 1)).unwrap();
}

/// shift-14, trail-6, lever-11
#[test]
fn no_command_writes_bundles_from_a_folder_that_has_missed_a_key_or_an_archive() {
    let (bank, archive) = (Bank::start(&[]), TempDir::new().unwrap());
    let copy = || copy_of(&bank, &["vault", "admin", "machines"]);
    bank.run(&["rotate", "seed"]);

    let old = copy();
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = \"file://{}/one\"\n", archive.path().display()));
    bank.apply();
    each_refuses(&bank, old.path(), &COMMANDS);

    let old = copy();
    bank.edit_plan(|plan| plan + "key_number = 2\n");
    bank.apply();
    each_refuses(&bank, old.path(), &COMMANDS);
    edit_plan(old.path(), "/one", "/two");
    fail(old.path(), &["apply", "--overwrite"], "key_number = 2");

    let unapplied = copy();
    edit_plan(unapplied.path(), "/one", "/two");
    each_refuses(&bank, unapplied.path(), &[&COMMANDS[1..6], &COMMANDS[7..]].concat());

    let old = copy();
    bank.run(&["rotate", "seed"]);
    each_refuses(&bank, old.path(), &COMMANDS);

    // `--at-once` is the remedy for this one.
    let old = copy();
    bank.run(&["rotate", "certificates"]);
    each_refuses(&bank, old.path(), &COMMANDS[..7]);
}

#[test]
fn of_two_runs_at_once_each_does_its_work_or_gives_way() {
    let bank = Bank::start(&[]);
    for command in [&COMMANDS[..6], &[&["rotate", "treasury"]]].concat() {
        let run = || tallow(bank.dir(), command);
        let runs = std::thread::scope(|scope| [scope.spawn(run), scope.spawn(run)].map(|it| it.join().unwrap()));
        let (done, refused): (Vec<_>, Vec<_>) = runs.iter().partition(|it| it.status.success());
        let gave_way =
            refused.iter().all(|it| String::from_utf8_lossy(&it.stderr).contains("another command is using"));
        assert!(!done.is_empty() && gave_way, "{command:?}: {runs:?}");
    }
    bank.await_health();
    Paid::new(&bank.client(), bank.issue(3));
    bank.run(&["audit"]);
}

/// trail-6
#[test]
fn an_old_plan_lifts_no_limit_that_another_folder_has_set() {
    let bank = Bank::start(&[]);
    let desk = copy_of(&bank, &["vault"]);
    bank.edit_plan(|plan| plan + "\n[limits]\nissue = 100\n");
    bank.run(&["apply"]);
    succeed(desk.path(), &["bundles"]);
    edit_plan(desk.path(), "dev = true", "dev = true\nnotice = \"Closed on Monday\"");
    fail(desk.path(), &["apply"], "limits.issue is now 100");
    assert!(succeed(desk.path(), &["apply", "--overwrite"]).contains("change limits.issue"));
}

/// wrench-1
#[test]
fn a_plan_that_was_sent_to_another_folder_undoes_nothing_that_was_applied_since() {
    let bank = Bank::start(&[]);
    let desk = copy_of(&bank, &["vault", "admin"]);
    bank.edit_plan(|plan| plan.replace("fee_ppk = 0", "fee_ppk = 1") + "\n[limits]\nissue = 9000\n");
    bank.run(&["apply"]);
    fs::copy(bank.dir().join("bank.toml"), desk.path().join("bank.toml")).unwrap();
    bank.edit_plan(|plan| plan.replace("fee_ppk = 1", "fee_ppk = 2").replace("issue = 9000", "issue = 100"));
    bank.run(&["apply"]);
    succeed(desk.path(), &["bundles"]);
    fail(desk.path(), &["apply"], "fee_ppk is now 2, limits.issue is now 100");

    // An old plan that is put back into the newest folder looks like an edit.
    fs::copy(desk.path().join("bank.toml"), bank.dir().join("bank.toml")).unwrap();
    fail(bank.dir(), &["apply"], "limits.issue is now 100");
}

/// kb-24
#[test]
fn an_old_plan_undoes_no_fee_after_a_recovery() {
    let mut rig = crate::rig::Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.await_health();
    let desk = copy_of(&rig, &["vault", "admin"]);
    rig.edit_plan(|plan| plan.replace("fee_ppk = 0", "fee_ppk = 1"));
    rig.run(&["apply"]);
    rig.restore(&backup);
    crate::pooling::recover(&rig, &[]);
    rig.await_health();
    fail(desk.path(), &["apply"], "fee_ppk is now 1");
    rig.run(&["apply"]);
}

/// relic-16
#[test]
fn a_named_store_does_not_change_machines_in_a_folder_without_bundles() {
    let bank = Bank::start(&["--no-restart"]);
    let (backup, [port, metrics]) = (copy_of(&bank, &["vault"]), free_ports());
    bank.end("a-store", Signal::KILL);
    let path = backup.path().join("bank.toml");
    let mut plan: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    plan["machine"][0]["node"].as_array_mut().unwrap().retain(|node| node["role"].as_str() != Some("store"));
    let store = format!("[{{ role = \"store\", name = \"a-store\", port = {port}, metrics_port = {metrics} }}]");
    fs::write(path, plan.to_string() + &crate::changes::machine("a2", "a", &[]).replace("[]", &store)).unwrap();
    each_refuses(&bank, backup.path(), &[&["apply", "--patience=5s"], &["operators", "add", "ann"]]);
}
