//! What `demo`, `dev`, `issue` and `audit` promise to scripts.

use crate::bank::{Bank, Paid, TALLOW, Turn, fail, page, read_token, succeed, until};
use rustix::process::Signal;
use std::process::{Command, Stdio};
use tallow::{Cluster, Process};
use tempfile::TempDir;

#[test]
fn the_demo_passes_and_fits_a_screen() {
    let _turn = Turn::take();
    let shown = succeed(".".as_ref(), &["demo"]);
    assert!(shown.contains("the books agree") && shown.lines().count() <= 30, "{shown}");
}

#[test]
fn a_dev_bank_issues_clears_reports_and_audits() {
    let bank = Bank::start(&["--stores=2"]);
    let token = read_token(&bank.client(), &bank.run(&["issue", "1099511627777"]));
    assert_eq!((&token.mint, token.unit.as_str()), (&bank.gateways()[0], "sat"));
    Paid::new(&bank.client(), token.coins).still_stands(&bank.gateways());
    bank.run(&["audit"]);
    bank.await_health();
    assert_eq!(bank.led_status()["outstanding"], 1_099_511_627_777_u64);

    let keys = std::fs::read_to_string(bank.dir().join("vault/keys.json")).unwrap();
    let secrets: Vec<_> = keys.split('"').filter(|part| part.len() == 64).collect();
    assert_eq!((bank.nodes().len(), secrets.len()), (15, 3));
    for node in bank.nodes() {
        let metrics = page(&node, "/metrics").unwrap();
        assert!(metrics.contains(&format!("tallow_info{{node=\"{}\"", node.name)) && page(&node, "/health").is_some());
        let log = std::fs::read_to_string(bank.dir().join(format!("logs/{}.log", node.name))).unwrap();
        assert!(log.lines().all(|line| line.parse::<serde_json::Value>().unwrap()["node"] == node.name));
        assert!(secrets.iter().all(|secret| !log.contains(secret) && !metrics.contains(secret)));
    }
    fail(bank.dir(), &["dev", "--dir=."], "another `tallow dev`");
}

#[test]
fn a_dead_node_is_restarted_unless_that_is_turned_off() {
    let mut bank = Bank::start(&[]);
    let old = bank.node("a-store").pid;
    bank.end("a-store", Signal::KILL);
    until("a new process", || bank.node("a-store").pid != old);
    bank.await_health();

    bank.restart(&["--no-restart"]);
    let node = bank.node("b-sequencer");
    bank.end(&node.name, Signal::KILL);
    let status = bank.status();
    assert!(status["nodes"].as_array().unwrap().iter().any(|it| it["name"] == node.name && it["health"] == "down"));
    assert!(status["zones"].as_array().unwrap().iter().any(|zone| zone["survives_loss"] == false));
    fail(bank.dir(), &["status"], "");

    let mut command = Command::new(&node.command[0]);
    let again = tallow::Process::spawn(command.args(&node.command[1..]).stderr(Stdio::null())).unwrap();
    bank.await_health();
    drop(again);
}

#[test]
fn a_bank_with_scattered_ports_moves_into_one_block() {
    let mut bank = Bank::start(&[]);
    let port = |address: &str| address.rsplit_once(':').unwrap().1.parse::<u16>().unwrap();
    let [first, store] = ["a-gateway", "c-store"].map(|name| port(&bank.node(name).address));
    bank.stop();
    bank.edit_plan(|plan| plan.replace(&format!("port = {store}"), &format!("port = {}", first + 99)));
    bank.restart(&[]);
    assert!(port(&bank.node("c-store").address) < port(&bank.node("a-gateway").address) + 24);
    bank.apply();
}

#[test]
fn the_nodes_die_with_a_killed_dev() {
    let (_turn, scratch) = (Turn::take(), TempDir::new().unwrap());
    let mut command = Command::new(TALLOW);
    let mut dev = command.args(["dev", "--port=0", "--dir"]).arg(scratch.path()).stderr(Stdio::null()).spawn().unwrap();
    until("the bank", || Cluster::read(scratch.path()).is_ok());
    dev.kill().and_then(|()| dev.wait()).unwrap();
    for node in Cluster::read(scratch.path()).unwrap().nodes {
        until("a node to end", || page(&node, "/health").is_none());
        if let Some(marker) = node.memory_dir {
            std::fs::remove_dir_all(&marker).unwrap();
            _ = std::fs::remove_dir(marker.parent().unwrap());
        }
    }
}

/// final-3: nodes that a script started after `dev` were held, and a `dev` that was killed left its markers for ever.
#[test]
#[cfg(target_os = "linux")]
fn markers_outlast_dev_but_not_its_folder() {
    let (turn, scratch) = (Turn::take(), TempDir::new().unwrap());
    let mut command = Command::new(TALLOW);
    let dev = Process::spawn(command.args(["dev", "--port=0", "--dir"]).arg(scratch.path()).stderr(Stdio::null()));
    until("the bank", || Cluster::read(scratch.path()).is_ok());
    let nodes = Cluster::read(scratch.path()).unwrap().nodes;
    let folders: Vec<_> = nodes.into_iter().filter_map(|node| node.memory_dir).collect();
    drop(dev);
    assert_eq!(folders.iter().filter(|folder| folder.join("marker").exists()).count(), 3);

    drop((turn, scratch));
    let _another = Bank::start(&[]);
    until("the markers to go", || !folders[0].parent().unwrap().exists());
}

#[test]
fn bad_requests_get_their_reason() {
    let scratch = TempDir::new().unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    fail(scratch.path(), &["issue", "1"], "there is no bank.toml here");
    fail(scratch.path(), &["dev", "--dir=.", "--epoch=0s"], "from one second");
    fail(scratch.path(), &["dev", "--dir=.", "--port=65535"], "too few ports");
    fail(scratch.path(), &["dev", "--dir=.", &format!("--port={port}")], &format!("cannot listen on port {port}"));
}
