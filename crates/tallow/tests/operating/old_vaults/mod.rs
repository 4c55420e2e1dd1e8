//! A vault or a bundle from an old backup loses no key, and lets nobody back in.

mod upgraded;

use crate::bank::{Bank, Paid, TALLOW, copy_folder, fail, free_ports, page, succeed, tallow, until};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use tallow::Process;
use tallow_setup::Bundle;
use tempfile::TempDir;

const VAULT_COMMANDS: [&[&str]; 4] = [&["bundles"], &["apply"], &["rotate", "seed"], &["rotate", "certificates"]];

/// A folder with the plan and these parts.
fn copy_of(folder: &Path, parts: &[&str]) -> TempDir {
    let copy = TempDir::new().unwrap();
    fs::copy(folder.join("bank.toml"), copy.path().join("bank.toml")).unwrap();
    restore(folder, copy.path(), parts);
    copy
}

fn restore(backup: &Path, folder: &Path, parts: &[&str]) {
    for part in parts {
        _ = fs::remove_dir_all(folder.join(part));
        copy_folder(&backup.join(part), &folder.join(part));
    }
}

/// Copies bundles over those that nodes are running from, one whole file at a time.
fn deliver(from: &Path, to: &Path) {
    for (path, bytes) in contents(&from.join("machines")) {
        tallow_setup::write_atomically(&to.join(path.strip_prefix(from).unwrap()), &bytes).unwrap();
    }
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => fs::read(path).map(|bytes| (path.into(), bytes)).into_iter().collect(),
    }
}

#[track_caller]
fn refuses_every_command(folder: &Path, cause: &str) {
    let files = || ["vault", "machines", "admin"].map(|part| contents(&folder.join(part)));
    let before = files();
    VAULT_COMMANDS.iter().for_each(|command| fail(folder, command, cause));
    assert!(files() == before, "a refused command changed a file");
}

fn rotate_certificates(bank: &Bank) {
    (0..3).for_each(|_| _ = bank.run(&["rotate", "certificates"]));
}

/// A command ends once most sequencers have refused it, so it may take several to hear a refusal from all three.
#[track_caller]
fn is_shut_out(operator: &Path) {
    until("every sequencer's refusal", || {
        let output = tallow(operator, &["status"]);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains("your certificate was refused"), "{said}");
        said.contains("a-sequencer, b-sequencer, c-sequencer")
    });
}

fn await_log(bank: &Bank, node: &str, line: &str) {
    until(line, || fs::read_to_string(bank.dir().join(format!("logs/{node}.log"))).unwrap().contains(line));
}

fn add_signer(folder: &Path, machine: &str) {
    let [port, metrics] = free_ports();
    let plan = fs::read_to_string(folder.join("bank.toml")).unwrap()
        + &format!("\n[[machine]]\nname = '{machine}'\nzone = 'a'\naddress = '127.0.0.1'\ndata = '../../data'\n")
        + &format!("node = [{{ role = 'signer', port = {port}, metrics_port = {metrics}, threads = 1 }}]\n");
    fs::write(folder.join("bank.toml"), plan).unwrap();
}

fn hide_metrics(folder: &Path) {
    let mut plan: toml::Table = fs::read_to_string(folder.join("bank.toml")).unwrap().parse().unwrap();
    for machine in plan["machine"].as_array_mut().unwrap() {
        for node in machine["node"].as_array_mut().unwrap() {
            node["metrics_port"] = i64::from(free_ports::<1>()[0]).into();
        }
    }
    fs::write(folder.join("bank.toml"), plan.to_string()).unwrap();
}

fn signer_of(folder: &Path, machine: &str) -> Bundle {
    Bundle::open(&folder.join(format!("machines/{machine}/{machine}-signer"))).unwrap()
}

/// Starts a removed signer from a copy of its bundle, and waits until each of the bank's sequencers has turned it away.
fn is_turned_away(bank: &Bank, bundle: &Bundle) {
    let (scratch, log) = (TempDir::new().unwrap(), bank.dir().join("removed.log"));
    let ports: [u16; 2] = free_ports();
    copy_folder(&bundle.path, &scratch.path().join("node"));
    let path = scratch.path().join("node/node.json");
    let mut settings: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for (key, port) in ["listen", "metrics_listen"].into_iter().zip(ports) {
        settings[key] = format!("127.0.0.1:{port}").into();
    }
    fs::write(&path, settings.to_string()).unwrap();
    let mut command = Command::new(TALLOW);
    command.current_dir(&scratch).args(["node", "node", "--data-dir=data"]).stderr(fs::File::create(&log).unwrap());
    command.args(bank.nodes().iter().map(|node| format!("--route={}={}", node.name, node.address)));
    let _node = Process::spawn(&mut command).unwrap();
    let refusals = || fs::read_to_string(&log).unwrap().matches("does not count this node as a member").count();
    until("three refusals", || refusals() >= 3);
}

#[test]
fn a_vault_that_lacks_a_seed_is_refused_until_the_seed_is_imported() {
    let mut bank = Bank::start(&[]);
    let backup = copy_of(bank.dir(), &["vault"]);
    bank.run(&["rotate", "seed"]);
    let coins = bank.issue(3);
    bank.under_load(&bank.gateways(), || {
        refuses_every_command(backup.path(), "import-seeds");
        fail(backup.path(), &["rotate", "certificates", "--at-once"], "import-seeds");
        restore(backup.path(), bank.dir(), &["vault"]);
        refuses_every_command(bank.dir(), "import-seeds");
    });

    // With the metrics out of reach, the log alone tells.
    hide_metrics(backup.path());
    refuses_every_command(backup.path(), "the bank's log has a seed that it lacks");

    bank.stop();
    refuses_every_command(bank.dir(), "import-seeds");
    fail(bank.dir(), &["dev", "--dir=.", "--port=0"], "import-seeds");
    bank.run(&["import-seeds", "machines/a/a-signer"]);
    bank.run(&["bundles"]);
    bank.restart(&[]);
    Paid::new(&bank.client(), coins);
}

#[test]
fn signers_keep_a_seed_that_old_bundles_lack() {
    let mut bank = Bank::start(&[]);
    let backup = copy_of(bank.dir(), &["vault", "machines"]);
    bank.run(&["rotate", "seed"]);
    let coins = bank.issue(3);
    restore(backup.path(), bank.dir(), &["vault"]);
    deliver(backup.path(), bank.dir());
    for signer in ["a-signer", "b-signer", "c-signer"] {
        bank.end(signer, Signal::KILL);
        await_log(&bank, signer, "the bundle lacks a seed that this signer has kept");
    }
    let paid = Paid::new(&bank.client(), coins);

    bank.stop();
    fail(bank.dir(), &["bundles"], "data/a-signer holds a seed that it lacks");
    bank.run(&["import-seeds", "data/a-signer"]);
    bank.restart(&[]);
    Paid::new(&bank.client(), paid.coins);
}

#[test]
fn a_vault_that_lacks_the_authority_is_refused_until_a_fresh_one_replaces_it() {
    let bank = Bank::start(&[]);
    let (backup, old_operator) = (copy_of(bank.dir(), &["vault"]), copy_of(bank.dir(), &["admin"]));
    let paid = Paid::new(&bank.client(), bank.issue(3));
    bank.under_load(&bank.gateways(), || {
        rotate_certificates(&bank);
        add_signer(bank.dir(), "x");
        bank.apply();
        refuses_every_command(backup.path(), "--at-once");
        let firewalled = copy_of(backup.path(), &["vault"]);
        hide_metrics(firewalled.path());
        fail(firewalled.path(), &["bundles"], "takes connections but does not answer this vault");
        restore(backup.path(), bank.dir(), &["vault"]);
        refuses_every_command(bank.dir(), "--at-once");
    });

    let second_operator = copy_of(bank.dir(), &["admin"]);
    fs::copy(bank.dir().join("bank.toml"), backup.path().join("bank.toml")).unwrap();
    fail(backup.path(), &["rotate", "certificates", "--at-once"], "it does not know the running node x-signer");
    fs::create_dir(backup.path().join("machines")).unwrap();
    restore(bank.dir(), backup.path(), &["machines/x"]);
    succeed(backup.path(), &["rotate", "certificates", "--at-once"]);
    deliver(backup.path(), bank.dir());
    succeed(backup.path(), &["status", "--wait=2min"]);
    succeed(backup.path(), &["bundles"]);
    [old_operator, second_operator].iter().for_each(|operator| is_shut_out(operator.path()));
    paid.still_stands(&bank.gateways());
    succeed(backup.path(), &["rotate", "certificates"]);
}

#[test]
fn old_bundles_bring_back_no_authority_even_after_a_restart() {
    let bank = Bank::start(&[]);
    let first = copy_of(bank.dir(), &["admin", "machines"]);
    bank.run(&["rotate", "certificates"]);
    let (introduced, old_operator) = (copy_of(bank.dir(), &["vault"]), copy_of(bank.dir(), &["admin"]));
    bank.run(&["rotate", "certificates"]);
    let trusting_both = copy_of(bank.dir(), &["machines"]);
    succeed(old_operator.path(), &["status", "--wait=2min"]);
    bank.run(&["rotate", "certificates"]);

    bank.under_load(&bank.gateways(), || {
        deliver(first.path(), bank.dir());
        bank.nodes()
            .iter()
            .for_each(|node| await_log(&bank, &node.name, "an authority that the bank no longer trusts"));
        is_shut_out(first.path());
    });
    bank.end("a-gateway", Signal::KILL);
    await_log(&bank, "a-gateway", "stopped by a failure");

    // A machine with a new disk knows nothing but its bundle, and learns the rest from the log.
    deliver(trusting_both.path(), bank.dir());
    until("the gateway", || page(&bank.node("a-gateway"), "/ready").is_some());
    for node in bank.nodes() {
        fs::remove_file(node.data_dir.join("access")).unwrap();
        bank.end(&node.name, Signal::KILL);
    }
    bank.await_health();
    is_shut_out(old_operator.path());

    // A vault from the middle of the rotation has both keys, and follows the log to its end.
    succeed(introduced.path(), &["bundles"]);
    let trusted = fs::read_to_string(introduced.path().join("machines/a/a-store/authorities.pem")).unwrap();
    assert_eq!(trusted.matches("BEGIN CERTIFICATE").count(), 1);
}

#[test]
fn a_restored_vault_does_not_use_a_removed_signers_id_again() {
    let bank = Bank::start(&[]);
    let backup = copy_of(bank.dir(), &["vault"]);
    bank.under_load(&bank.gateways(), || {
        add_signer(bank.dir(), "x");
        bank.apply();
        let with_x = copy_of(bank.dir(), &["machines"]);
        fail(backup.path(), &["apply"], "the bank has x-signer, which neither bank.toml nor vault/ knows");
        fs::copy(backup.path().join("bank.toml"), bank.dir().join("bank.toml")).unwrap();
        bank.apply();

        add_signer(backup.path(), "y");
        succeed(backup.path(), &["apply"]);
        let removed = signer_of(with_x.path(), "x");
        assert!(signer_of(backup.path(), "y").member.id > removed.member.id);
        is_turned_away(&bank, &removed);
    });
}

#[test]
fn operators_who_apply_at_once_get_different_ids() {
    let bank = Bank::start(&[]);
    let folders = ["w", "x", "y", "z"].map(|machine| (machine, copy_of(bank.dir(), &["vault"])));
    bank.under_load(&bank.gateways(), || {
        std::thread::scope(|scope| {
            for (machine, folder) in &folders {
                add_signer(folder.path(), machine);
                scope.spawn(|| tallow(folder.path(), &["apply"]));
            }
        });
    });
    let certified = folders.iter().filter(|(machine, folder)| folder.path().join("machines").join(machine).exists());
    let certified: Vec<_> = certified.map(|(machine, folder)| signer_of(folder.path(), machine).member).collect();
    let listed = bank.status()["nodes"].as_array().unwrap().clone();
    assert_eq!(listed.len(), 12 + certified.len());
    assert!(!certified.is_empty());
    for member in certified {
        assert!(listed.iter().any(|node| node["id"] == member.id.0 && node["name"] == member.name), "{listed:?}");
    }
}

#[test]
fn a_treasury_restored_in_mid_rotation_does_not_bring_back_its_key() {
    let bank = Bank::start(&[]);
    let backup = copy_of(bank.dir(), &["treasury", "admin", "vault"]);
    bank.run(&["rotate", "treasury"]);
    let stolen = copy_of(bank.dir(), &["treasury"]);
    fs::copy(bank.dir().join("treasury/key.json"), backup.path().join("treasury/key-next.json")).unwrap();
    bank.run(&["rotate", "treasury"]);

    let before = contents(&backup.path().join("treasury"));
    succeed(backup.path(), &["rotate", "treasury"]);
    succeed(backup.path(), &["issue", "1"]);
    bank.has_replaced_key_of(stolen.path());
    let after = contents(&backup.path().join("treasury"));
    assert!(before.values().all(|old| after.values().any(|kept| kept == old)));
}

#[test]
fn every_command_can_be_killed_and_run_again() {
    let bank = Bank::start(&[]);
    let (paid, old_operator) = (Paid::new(&bank.client(), bank.issue(3)), copy_of(bank.dir(), &["admin"]));
    add_signer(bank.dir(), "x");
    let kill_then_finish = |arguments: &[&str]| {
        for millis in (0..10).map(|round| 10 + 8 * round * round) {
            let mut command = Command::new(TALLOW);
            command.current_dir(bank.dir()).args(arguments).stdout(Stdio::null()).stderr(Stdio::null());
            let mut child = command.spawn().unwrap();
            std::thread::sleep(Duration::from_millis(millis));
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        bank.run(arguments)
    };
    bank.under_load(&bank.gateways(), || {
        kill_then_finish(&["apply"]);
        kill_then_finish(&["rotate", "treasury"]);
        let mut said = kill_then_finish(&["rotate", "certificates"]);
        while !said.starts_with("Step 3") {
            said = bank.run(&["rotate", "certificates"]);
        }
    });
    kill_then_finish(&["rotate", "seed"]);
    bank.await_health();
    is_shut_out(old_operator.path());
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), bank.issue(3));
}
