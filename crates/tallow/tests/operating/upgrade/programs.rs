//! Which program a node runs, whatever is installed or staged on its machine.

use super::{log_of, release, release_in, run};
use crate::archive::Place;
use crate::archive_moves::bank_with_stale_bundles;
use crate::bank::{Bank, TALLOW, page, until};
use crate::keys::copy_of;
use crate::rig::Rig;
use rustix::process::Signal;
use std::fs;
use std::path::Path;
use std::process::Command;
use tallow_setup::{BankFolder, program};
use tempfile::TempDir;

/// A bank whose nodes are started, and started again, from the file `tallow` in its folder.
fn installed_bank() -> Bank {
    let scratch = TempDir::new().unwrap();
    Bank::start_with(release_in(scratch.path(), "tallow", 0), scratch, &[])
}

fn install(bank: &Bank, program: &Path) {
    fs::rename(program, bank.dir().join("tallow")).unwrap();
}

fn unstage(bank: &Bank, node: &str) {
    let bundle = bank.dir().join("machines").join(&node[..1]).join(node);
    program::staged_in(&bundle).unwrap().values().for_each(|path| fs::remove_file(path).unwrap());
}

fn await_program(bank: &Bank, node: &str, path: &Path) {
    let sample = format!("tallow_program{{program=\"{}", program::fingerprint(&fs::File::open(path).unwrap()).unwrap());
    until("a node to run the program", || page(&bank.node(node), "/metrics").is_some_and(|it| it.contains(&sample)));
}

/// shift-3, field-4
#[test]
fn a_restart_never_takes_a_node_back_to_an_older_release() {
    let bank = installed_bank();
    let next = release(&bank, "next", 1);
    install(&bank, &release(&bank, "rebuilt", 0));
    bank.run(&["upgrade", "--patience=2min", "next"]);
    bank.end("a-store", Signal::KILL);
    await_program(&bank, "a-store", &next);
    assert_eq!(log_of(&bank, "a-store").matches("switching to a new program").count(), 1, "it ran the old one first");

    fs::remove_file(bank.dir().join("tallow")).unwrap();
    bank.end("b-store", Signal::KILL);
    await_program(&bank, "b-store", &next);

    unstage(&bank, "c-store");
    bank.end("c-store", Signal::KILL);
    until("the old release to refuse", || log_of(&bank, "c-store").contains("has run on its data"));
}

/// shift-23
#[test]
fn a_signer_takes_up_a_seed_with_the_program_that_it_runs() {
    let bank = installed_bank();
    install(&bank, &release(&bank, "next", 1));
    let mut rotation =
        tallow::Process::spawn(Command::new(TALLOW).current_dir(bank.dir()).args(["rotate", "seed"])).unwrap();
    until("the rotation to end", || !rotation.is_running());
    assert!(bank.run(&["changes"]).contains("moved to the seed"));
}

/// shift-2, shift-4
#[test]
fn a_program_that_no_switch_names_is_never_run() {
    let mut rig = Rig::new(&[]);
    let (withdrawn, chosen) = (release(&rig, "withdrawn", 1), release(&rig, "chosen", 1));
    rig.end("c", Signal::KILL);
    rig.run(&["upgrade", "--patience=2min", "chosen"]);
    // shift-17: as after an interruption.
    assert!(rig.run(&["upgrade", "--patience=2min", "chosen"]).contains("8 nodes run"));
    unstage(&rig, "c-store");
    let folder = BankFolder::new(rig.dir()).unwrap();
    folder.stage(&withdrawn).unwrap();
    rig.start("c");
    until("the store to say what it lacks", || log_of(&rig, "c-store").contains("has no such program staged"));
    folder.stage(&chosen).unwrap();
    rig.pick("c").iter().for_each(|node| await_program(&rig, &node.name, &chosen));
    assert_eq!(log_of(&rig, "c-store").matches("switching to a new program").count(), 1);
}

/// shift-18, shift-19
#[test]
fn a_node_that_lacks_the_program_raises_an_alarm_and_then_switches_alone() {
    let mut rig = Rig::new(&[]);
    let patch = release(&rig, "patch", 0);
    rig.end("c", Signal::KILL);
    rig.run(&["upgrade", "--patience=2min", "patch"]);
    unstage(&rig, "c-store");
    rig.start("c");
    until("the alarm", || rig.status()["alarms"].to_string().contains("c-store does not run the program"));
    BankFolder::new(rig.dir()).unwrap().stage(&patch).unwrap();
    until("its switch", || log_of(&rig, "c-store").contains("switching to a new program"));
    // It used to wait for 70 s.
    let has_switched = || log_of(&rig, "c-store").contains("running the new program");
    assert!(crate::bank::within(std::time::Duration::from_secs(60), has_switched));
    rig.await_health();
    until("its release", || rig.status()["nodes"][0]["version"] == env!("CARGO_PKG_VERSION"));
}

/// shift-12
#[test]
fn bundles_from_another_folder_keep_the_program_that_the_bank_runs() {
    let bank = Bank::start(&[]);
    let (safe, patch) = (copy_of(&bank, &["vault"]), release(&bank, "patch", 0));
    bank.run(&["upgrade", "--patience=2min", "patch"]);
    crate::bank::fail(safe.path(), &["apply"], "lacks the program");
    run(&patch, &bank, &["apply", "--dir", safe.path().to_str().unwrap()]);
    assert_eq!(program::staged_in(&safe.path().join("machines/a/a-signer")).unwrap().len(), 1);
}

/// winch-3
#[test]
fn an_upgrade_ends_only_once_its_switch_is_archived() {
    let place = Place::new();
    let bank = Bank::start(&[&place.flag()]);
    release(&bank, "next", 1);
    bank.run(&["pause", "payouts"]);
    place.set_mounted(false);
    let (mut command, progress) = (Command::new(TALLOW), bank.dir().join("progress"));
    command.current_dir(bank.dir()).args(["upgrade", "next"]).stderr(fs::File::create(&progress).unwrap());
    let mut upgrade = tallow::Process::spawn(&mut command).unwrap();
    until("the upgrade to wait", || {
        assert!(upgrade.is_running(), "it ended while the archive was away");
        fs::read_to_string(&progress).unwrap().contains("waiting for the archive")
    });
    place.set_mounted(true);
    until("the upgrade to end", || !upgrade.is_running());
    assert!(!fs::read_to_string(&progress).unwrap().contains("error"));
}

/// hoist-6
#[test]
fn an_upgrade_waits_for_no_archive_that_the_bank_has_stopped() {
    let place = Place::new();
    let bank = bank_with_stale_bundles(&place);
    release(&bank, "next", 1);
    bank.run(&["upgrade", "--patience=2min", "next"]);
}
