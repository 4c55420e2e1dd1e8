//! Machines with host names, and name servers that are slow.

use crate::bank::{Bank, Paid};
use crate::monitoring::Tool;
use rustix::process::Signal;
use std::process::{Command, Stdio};
use tempfile::TempDir;

#[test]
fn a_zone_comes_back_when_each_look_up_takes_five_seconds() {
    let scratch = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let library = scratch.path().join("slow_names.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/slow_names.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());

    let bank = Bank::start(&["--no-restart"]);
    let nodes = bank.nodes();
    let route = |node: &tallow::ClusterNode| {
        format!("--route={}={}", node.name, node.address.replace("127.0.0.1", "slow.test"))
    };
    let routes: Vec<_> = nodes.iter().filter(|node| node.role != "gateway").map(route).collect();
    let mut restarted = Vec::new();
    bank.under_load(&bank.gateways()[..2], || {
        let zone = || nodes.iter().filter(|node| node.zone == "c");
        zone().for_each(|node| bank.end(&node.name, Signal::KILL));
        restarted.extend(zone().map(|node| {
            let mut command = Command::new(&node.command[0]);
            command.args(&node.command[1..]).args(&routes).env("LD_PRELOAD", &library).stderr(Stdio::null());
            Tool(command.spawn().unwrap())
        }));
        bank.await_health();
    });

    // The bank now depends on that zone.
    nodes.iter().filter(|node| node.zone == "a").for_each(|node| bank.end(&node.name, Signal::KILL));
    let client = tallow_wallet::Client::new(&bank.gateways()[2..], None).unwrap();
    Paid::new(&client, bank.issue(1));
}
