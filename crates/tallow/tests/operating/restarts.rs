//! Stopping nodes, gently and not.

use crate::bank::{Bank, Paid, exchange, fail, page, tallow, until, verdict};
use crate::rig::Rig;
use rustix::process::Signal;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use tallow::Process;
use tallow_wallet::Client;

#[test]
fn a_retry_gets_the_same_bytes_after_everything_is_killed() {
    let mut bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(1000));
    bank.nodes().iter().for_each(|node| bank.end(&node.name, Signal::KILL));
    bank.restart(&[]);
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), paid.coins);
    bank.run(&["audit"]);
}

#[test]
fn a_rolling_restart_fails_no_payment() {
    let bank = Bank::start(&[]);
    let restart = |name: &str| {
        bank.end(name, Signal::TERM);
        until("the node to be ready again", || page(&bank.node(name), "/ready").is_some());
        bank.await_health();
    };
    let gateways = bank.gateways();
    bank.under_load(&gateways, || {
        bank.nodes().iter().filter(|node| node.role != "gateway").for_each(|node| restart(&node.name));
    });
    // A gateway's clients go to another, as they would behind a load balancer.
    let (client, mut coins) = (bank.client(), bank.issue(1));
    for gateway in ["a-gateway", "b-gateway", "c-gateway"] {
        std::thread::scope(|scope| {
            let restarting = scope.spawn(|| restart(gateway));
            while !restarting.is_finished() {
                coins = exchange(&client, &coins).into_result().unwrap();
            }
        });
    }
    bank.run(&["audit"]);
}

#[test]
fn one_zones_empty_disks_are_filled_again() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(5));
    let lost = ["a-sequencer", "a-store"].map(|name| bank.node(name).data_dir);
    bank.stop();
    lost.iter().for_each(|path| std::fs::remove_dir_all(path).unwrap());
    bank.restart(&[]);
    paid.still_stands(&bank.gateways());
    bank.await_health();
    bank.run(&["audit"]);
}

#[test]
fn empty_disks_are_never_taken_for_a_new_bank() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(5));
    bank.stop();
    fail(bank.dir(), &["format", "machines/a"], "the bank is not new");

    std::fs::remove_dir_all(bank.dir().join("data")).unwrap();
    let mut command = Command::new(crate::bank::TALLOW);
    let command = command.args(["dev", "--port=0", "--dir"]).arg(bank.dir()).stderr(Stdio::null());
    let _dev = Process::spawn(command).unwrap();
    until("every sequencer's alarm", || bank.status().to_string().matches("have all lost entries").count() == 3);
    let urls = tallow_setup::Plan::read(&bank.dir().join("bank.toml")).unwrap().urls;
    let client = Client::new(&urls, None).unwrap().with_patience(Duration::ZERO);
    assert!(matches!(exchange(&client, &paid.coins), tallow_wallet::Outcome::Unknown(_)));
    assert!(bank.status()["leader"].is_null());

    // Nor does it help that this operator has never seen the bank run.
    std::fs::remove_file(bank.dir().join("admin/seen.json")).ok();
    assert_declines_an_unknown_loss(&bank);
}

fn assert_declines_an_unknown_loss(bank: &Bank) {
    let output = crate::bank::tallow(bank.dir(), &["recover"]);
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.code() == Some(1) && said.contains("The loss is unknown"), "{said}");
    assert!(bank.status()["leader"].is_null());
}

#[test]
fn a_recovery_lets_a_rebooted_sequencer_back_while_a_zone_is_down() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(5));
    let rebooted = bank.node("b-sequencer");
    ["a-sequencer", "b-sequencer"].iter().for_each(|name| bank.end(name, Signal::KILL));
    std::fs::remove_dir_all(rebooted.memory_dir.unwrap()).unwrap();
    let mut command = Command::new(&rebooted.command[0]);
    let _node = Process::spawn(command.args(&rebooted.command[1..]).stderr(Stdio::null())).unwrap();
    until("it to wait for its peer", || bank.status().to_string().contains("rejoining, waits for a-sequencer"));

    assert!(bank.status()["stoppages"].to_string().contains("tallow recover"));
    assert_declines_an_unknown_loss(&bank);
    assert!(bank.run(&["recover", "--accept-loss", "0"]).contains("The loss is unknown"));
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), paid.coins);
}

#[test]
fn status_names_the_restarts_that_would_stop_the_bank_until_a_silent_voter_is_demoted() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(5));
    assert!(bank.led_status()["restart_risk"].is_null());
    let warns = |text: &str| until(text, || bank.status()["restart_risk"].to_string().contains(text));
    bank.end("c-signer", Signal::KILL);
    warns("would add 5 s, to wait for c-signer");
    let lost_at = Instant::now();
    ["c-sequencer", "c-store", "c-gateway"].iter().for_each(|name| bank.end(name, Signal::KILL));
    warns("Rebooting the machine of a-sequencer or b-sequencer would STOP the bank until c-sequencer is back");
    bank.end("b-store", Signal::KILL);
    warns("Restarting a-sequencer or b-sequencer would STOP the bank");
    std::thread::sleep(Duration::from_secs(60).saturating_sub(lost_at.elapsed()));
    warns("Restarting two sequencers at once");

    let mut coins = paid.coins;
    let [_a, b] = [("a-sequencer", true), ("b-sequencer", false)].map(|(name, reboots)| {
        let node = bank.node(name);
        bank.end(name, Signal::KILL);
        if reboots {
            std::fs::remove_dir_all(node.memory_dir.unwrap()).unwrap();
        }
        let node = Process::spawn(Command::new(&node.command[0]).args(&node.command[1..]).stderr(Stdio::null()));
        coins = Paid::new(&bank.client(), std::mem::take(&mut coins)).coins;
        node.unwrap()
    });
    drop(b);
    until("the cause", || bank.status()["stoppages"].to_string().contains("b-sequencer is one of only two voters"));
}

#[test]
fn markers_that_are_deleted_under_running_sequencers_come_back() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(5));
    let markers =
        ["a", "b", "c"].map(|zone| bank.node(&format!("{zone}-sequencer")).memory_dir.unwrap().join("marker"));
    std::fs::remove_file(&markers[0]).unwrap();
    for marker in &markers[1..] {
        // A write can put the file back between its removal and the folder's.
        until("the folder to go", || std::fs::remove_dir_all(marker.parent().unwrap()).is_ok());
    }
    until("the markers", || markers.iter().all(|marker| marker.metadata().is_ok_and(|file| file.len() > 0)));

    bank.nodes().iter().filter(|node| node.zone == "c").for_each(|node| bank.end(&node.name, Signal::KILL));
    let mut coins = paid.coins;
    let _restarted = ["a-sequencer", "b-sequencer"].map(|name| {
        bank.end(name, Signal::KILL);
        let command = bank.node(name).command;
        let node = Process::spawn(Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null())).unwrap();
        coins = Paid::new(&bank.client(), std::mem::take(&mut coins)).coins;
        node
    });
}

#[test]
#[ignore = "known bug: kb-38"]
#[should_panic(expected = "the bank waits for an operator")]
fn a_bank_comes_back_by_itself_after_a_power_cut_everywhere() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    rig.reboot("all");
    let mut clears = false;
    until("a payment, or a call for the operator", || {
        clears = verdict(&rig.client(), &coins, Duration::from_secs(1)) == Some(200);
        let said = tallow(rig.dir(), &["recover", "--dry-run"]).stdout;
        clears || String::from_utf8_lossy(&said).contains("--disks-are-current")
    });
    assert!(clears, "the bank waits for an operator");
}
