//! `tallow upgrade`, between programs that differ in their wire version.

mod checks;
mod programs;

use crate::bank::{Bank, PATIENCE, Paid, TALLOW, fail, page, until};
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tallow_wallet::{Client, Swap, random};

/// A copy of the program whose wire version is later by so much. It refuses the original as another release would.
fn release(bank: &Bank, name: &str, later_by: u8) -> PathBuf {
    release_in(bank.dir(), name, later_by)
}

fn release_in(folder: &Path, name: &str, later_by: u8) -> PathBuf {
    const LABEL: &[u8] = b"tallow-wire-version=";
    let [draft, path] = ["draft", name].map(|name| folder.join(name));
    assert!(Command::new("strip").args([TALLOW, "-o"]).arg(&draft).status().unwrap().success());
    let mut bytes = fs::read(&draft).unwrap();
    let at = bytes.windows(LABEL.len()).position(|window| window == LABEL).unwrap() + LABEL.len();
    bytes[at] += later_by;
    bytes.extend(name.bytes());
    fs::write(&draft, bytes).unwrap();
    // Another test's child may inherit a file that this process writes, and it could not be run meanwhile.
    assert!(Command::new("install").args([&draft, &path]).status().unwrap().success());
    path
}

#[track_caller]
fn run(program: &Path, bank: &Bank, arguments: &[&str]) -> String {
    let output = Command::new(program).current_dir(bank.dir()).args(arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{arguments:?}: {text}");
    text
}

fn log_of(bank: &Bank, node: &str) -> String {
    fs::read_to_string(bank.dir().join(format!("logs/{node}.log"))).unwrap()
}

/// Goes to the program `patch`, and from that to `next`.
fn upgrade_twice(bank: &Bank, patch: &Path) {
    run(TALLOW.as_ref(), bank, &["upgrade", "--patience=2min", "patch"]);
    assert!(run(patch, bank, &["upgrade", "--patience=2min", "next"]).contains("12 nodes run the new program"));
    // As after an interruption.
    run(patch, bank, &["upgrade", "--patience=2min", "next"]);
}

/// Pays through each gateway during `work`. Each payment is sent once, on a connection that is kept, so a reset or a 503 shows.
fn failing_no_request(bank: &Bank, work: impl FnOnce() + Send) {
    let is_over = AtomicBool::new(false);
    let keyset = bank.client().active_keyset().into_result().unwrap();
    let pay_on = |gateway: String, mut coins: Vec<_>| {
        let agent = ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE)).build().new_agent();
        while !is_over.load(Relaxed) {
            let swap = Swap::exchange(&coins, keyset.info.id, 1, random);
            let request = serde_json::to_vec(&swap.request()).unwrap();
            let sent = agent.post(format!("{gateway}/v1/swap")).content_type("application/json").send(&request);
            let body = sent.unwrap().body_mut().read_to_vec().unwrap();
            let reply: tallow_cashu::SwapResponse = serde_json::from_slice(&body).unwrap();
            coins = swap.finish(&keyset, &reply.signatures).unwrap();
        }
    };
    std::thread::scope(|scope| {
        for gateway in bank.gateways() {
            let coins = bank.issue(1);
            scope.spawn(move || pay_on(gateway, coins));
        }
        let outcome = scope.spawn(work).join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

/// A gateway rightly closes the connection of a client that stalls for 0.7 s, as these would on a busy machine.
#[test]
#[ignore = "needs a quiet machine"]
fn an_upgrade_fails_no_request() {
    let bank = Bank::start(&["--no-restart"]);
    let (patch, next) = (release(&bank, "patch", 0), release(&bank, "next", 1));
    failing_no_request(&bank, || upgrade_twice(&bank, &patch));
    run(&next, &bank, &["audit"]);
}

#[test]
fn a_bank_with_spares_is_upgraded_while_a_zone_is_down() {
    let bank = Bank::start(&["--no-restart", "--sequencers=2"]);
    let (paid, next) = (Paid::new(&bank.client(), bank.issue(1)), release(&bank, "next", 1));
    bank.nodes().iter().filter(|node| node.name.starts_with("c-")).for_each(|node| bank.end(&node.name, Signal::KILL));
    let has_five = |page: String| page.contains("\ntallow_sequencer_voters 5\n");
    until("the spares to vote", || page(&bank.node("a-sequencer"), "/metrics").is_some_and(has_five));
    let said = run(TALLOW.as_ref(), &bank, &["upgrade", "--patience=2min", "next"]);
    assert!(said.contains("10 nodes run the new program"), "{said}");
    paid.still_stands(&bank.gateways()[..2]);
    run(&next, &bank, &["issue", "1"]);
}

/// graft-4
#[test]
fn an_upgrade_does_without_stopped_spares_and_nodes_that_were_healed_away() {
    let bank = Bank::start(&["--no-restart", "--sequencers=2", "--spare-stores=1", "--heal-after=2s"]);
    let spares = crate::changes::machine("peak", "c", &["signer", "gateway"]);
    bank.edit_plan(|plan| plan + &spares.replace("role =", "spare = true, role ="));
    bank.apply();
    let (paid, next) = (Paid::new(&bank.client(), bank.issue(1)), release(&bank, "next", 1));
    let healed = ["a-store", "b-store", "b-sequencer", "c-sequencer-2"];
    healed.iter().chain(&["peak-signer", "peak-gateway"]).for_each(|node| bank.end(node, Signal::KILL));
    until("the bank to heal", || {
        let status = bank.status();
        let is_idle = |name| crate::healing::node(&status, name)["idle"] == true;
        healed.into_iter().all(is_idle)
    });
    for program in [TALLOW.as_ref(), next.as_path()] {
        let said = run(program, &bank, &["upgrade", "--patience=2min", "next"]);
        assert!(said.contains("14 nodes run the new program"), "{said}");
    }
    let _running = ["peak-signer", "peak-gateway"].map(|name| crate::healing::start(&bank, name));
    until("the spares to follow", || {
        let status = bank.status();
        let program = |name| crate::healing::node(&status, name)["program"].clone();
        [program("peak-signer"), program("peak-gateway")] == [program("a-signer"), program("a-signer")]
    });
    paid.still_stands(&bank.gateways()[..3]);
}

/// A slow source of keys would keep every signer from serving at once (steward-7).
#[test]
fn a_signer_hands_its_keys_to_the_new_program() {
    let bank = Bank::start(&[]);
    let (vault, calls) = (bank.dir().join("vault/keys.json"), bank.dir().join("calls"));
    let script = format!("grep -qa -e --check /proc/$PPID/cmdline || echo start >> {calls:?}; cat {vault:?}");
    bank.edit_plan(|plan| format!("{plan}\n[keys]\ncommand = ['/bin/sh', '-c', '{script}']\n"));
    bank.run(&["bundles"]);
    bank.nodes().iter().filter(|it| it.role == "signer").for_each(|it| bank.end(&it.name, Signal::KILL));
    bank.await_health();
    let before = fs::read_to_string(&calls).unwrap();
    release(&bank, "next", 1);
    bank.run(&["upgrade", "--patience=2min", "next"]);
    Paid::new(&bank.client(), bank.issue(1));
    assert_eq!(fs::read_to_string(&calls).unwrap(), before, "a signer stopped serving to fetch its keys");
}

/// An autoscaler may stop a spare at any time (helm-5).
#[test]
fn an_upgrade_does_without_a_spare_that_stops_during_the_switch() {
    let bank = Bank::start(&["--no-restart"]);
    let spare = crate::changes::machine("peak", "c", &["signer"]);
    bank.edit_plan(|plan| plan + &spare.replace("role =", "spare = true, role ="));
    bank.apply();
    release(&bank, "next", 1);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            until("the switch", || log_of(&bank, "peak-signer").contains("switching to a new program"));
            bank.end("peak-signer", Signal::KILL);
        });
        bank.run(&["upgrade", "--patience=1min", "next"]);
    });
}

/// switch-1: its callers hung up, it took them for gone, and its new program could not finish their requests.
#[test]
#[ignore = "needs a quiet machine"]
fn a_role_that_stalls_during_the_switch_fails_no_request() {
    for role in ["signer", "sequencer", "store"] {
        let bank = Bank::start(&["--no-restart"]);
        release(&bank, "next", 1);
        let stall = || {
            let has_heard = |zone| log_of(&bank, &format!("{zone}-gateway")).contains("switching to a new program");
            until("the switch", || ["a", "b", "c"].into_iter().any(has_heard));
            let signal = |signal| ["a", "b", "c"].map(|zone| bank.signal(&format!("{zone}-{role}"), signal));
            signal(Signal::STOP);
            std::thread::sleep(Duration::from_millis(1600));
            signal(Signal::CONT);
        };
        failing_no_request(&bank, || {
            std::thread::scope(|scope| {
                scope.spawn(stall);
                run(TALLOW.as_ref(), &bank, &["upgrade", "--patience=2min", "next"]);
            });
        });
    }
}

#[test]
fn an_upgrade_under_load_loses_nothing_and_outlasts_a_restart_on_the_old_program() {
    let mut bank = Bank::start(&["--no-restart"]);
    let (patch, next) = (release(&bank, "patch", 0), release(&bank, "next", 1));
    let paid = Paid::new(&bank.client(), bank.issue(3));
    bank.with_traffic(|| upgrade_twice(&bank, &patch));
    fail(bank.dir(), &["status"], "newer release");
    assert_eq!(run(&next, &bank, &["changes"]).matches("switched to the program").count(), 2);

    let mut restarted = Vec::new();
    for node in bank.nodes().into_iter().filter(|node| node.name.starts_with("a-")) {
        bank.end(&node.name, Signal::KILL);
        restarted.push(
            tallow::Process::spawn(Command::new(&node.command[0]).args(&node.command[1..]).arg("--log=error")).unwrap(),
        );
    }
    run(&next, &bank, &["status", "--wait=2min"]);
    paid.still_stands(&bank.gateways());
    run(&next, &bank, &["audit"]);
    bank.stop();
}

#[test]
#[ignore = "needs the last release's program, which TALLOW_RELEASE names"]
fn the_last_release_upgrades_to_this_one_under_load() {
    let (old, scratch) = (crate::old_data::release(), tempfile::TempDir::new().unwrap());
    let archive = format!("--archive=file://{}/archive", scratch.path().display());
    fs::create_dir(scratch.path().join("archive")).unwrap();
    let bank = Bank::start_with(old.clone(), scratch, &["--no-restart", &archive]);
    release(&bank, "next", 0);
    let paid = Paid::new(&bank.client(), bank.issue(3));
    failing_no_request(&bank, || _ = run(&old, &bank, &["upgrade", "--patience=2min", "next"]));
    bank.await_health();
    paid.still_stands(&bank.gateways());
    ["audit", "verify-archive"].into_iter().for_each(|command| _ = bank.run(&[command]));
}

#[test]
fn a_machine_that_missed_the_switch_follows_its_peers_or_says_that_it_cannot() {
    let bank = Bank::start(&[]);
    let (next, paid) = (release(&bank, "next", 1), Paid::new(&bank.client(), bank.issue(3)));
    let away = ["c-sequencer", "c-store", "c-signer", "c-gateway"];
    away.iter().for_each(|node| bank.signal(node, Signal::STOP));
    assert!(
        run(TALLOW.as_ref(), &bank, &["upgrade", "--patience=2min", "next"]).contains("8 nodes run the new program")
    );
    let later =
        Paid::new(&Client::new(&bank.gateways()[..2], None).unwrap().with_patience(PATIENCE), paid.coins.clone());

    let staged = tallow_setup::program::staged_in(&bank.dir().join("machines/c/c-store")).unwrap();
    staged.values().for_each(|path| fs::remove_file(path).unwrap());
    away.iter().for_each(|node| bank.end(node, Signal::KILL));
    until("the store to say what it lacks", || log_of(&bank, "c-store").contains("has no such program staged"));
    until("the gateway to follow", || page(&bank.node("c-gateway"), "/condition").is_some());
    assert!(run(&next, &bank, &["upgrade", "--patience=2min", "next"]).contains("nodes run the new program"));
    run(&next, &bank, &["status", "--wait=2min"]);
    [paid, later].iter().for_each(|paid| paid.still_stands(&bank.gateways()));
    run(&next, &bank, &["audit"]);
}

#[test]
fn a_program_that_fails_its_check_on_any_node_is_never_switched_to() {
    let bank = Bank::start(&["--no-restart"]);
    let passed = r#"printf '{"version": [99, 0, 0], "wire": 99, "program": "%s"}' "${0##*-}""#;
    let fussy = format!("case $2 in *b-store) echo no room >&2; exit 1;; esac; {passed}");
    // shift-15
    let launcher = format!("exec '{}' \"$@\"", release(&bank, "installed", 0).display());
    for (script, cause) in [
        (&fussy[..], "on b-store, so no node was switched: no room"),
        (&launcher, "only starts another program"),
        ("true", "it is not Tallow"),
        (r#"echo '{"version": [0, 3, 0], "wire": 3}'"#, "older release"),
    ] {
        fs::write(bank.dir().join("next"), format!("#!/bin/sh\n{script}\n")).unwrap();
        fail(bank.dir(), &["upgrade", "--patience=2min", "next"], cause);
        assert!(tallow_setup::program::staged_in(&bank.dir().join("machines/a/a-store")).unwrap().is_empty());
    }
    fail(bank.dir(), &["upgrade", "absent"], "absent");
    assert_eq!(bank.run(&["changes"]), "");
    bank.await_health();
}
