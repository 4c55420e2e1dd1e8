//! Machines with host names, and name servers that are slow.

use crate::bank::{Bank, Paid, TALLOW, Turn, free_ports, succeed, until};
use crate::monitoring::Tool;
use rustix::process::Signal;
use std::fs;
use std::net::{Ipv6Addr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// Builds a library that answers for some names.
fn name_server(scratch: &TempDir) -> PathBuf {
    let library = scratch.path().join("slow_names.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/slow_names.c");
    assert!(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    library
}

#[test]
fn a_zone_comes_back_when_each_look_up_takes_five_seconds() {
    let scratch = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let library = name_server(&scratch);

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

/// tools-4
#[test]
fn a_machine_with_a_host_name_listens_on_every_interface() {
    if TcpListener::bind((Ipv6Addr::LOCALHOST, 0)).is_err() {
        return eprintln!("this machine has no IPv6");
    }
    let (_turn, scratch) = (Turn::take(), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let (dir, library) = (scratch.path(), name_server(&scratch));
    let mut plan = "version = 1\n[bank]\nname = 'B'\ndev = true\n[public]\nproxy = true\n".to_owned();
    for (zone, listen) in [("a", ""), ("b", ""), ("c", ""), ("d", "listen = '0.0.0.0'")] {
        plan += &format!("[[machine]]\nname = '{zone}'\nzone = '{zone}'\naddress = '{zone}.file.test'\n");
        plan += &format!("data = '../data'\n{listen}\n");
        for role in &["gateway", "signer", "sequencer", "store"][..if zone == "d" { 2 } else { 4 }] {
            let [port, metrics] = free_ports();
            plan +=
                &format!("[[machine.node]]\nrole = '{role}'\nport = {port}\nmetrics_port = {metrics}\nthreads = 1\n");
        }
    }
    fs::write(dir.join("bank.toml"), plan).unwrap();
    succeed(dir, &["init"]);
    let name = |zone, address| tallow_setup::write_atomically(&dir.join(format!("{zone}.file.test")), address).unwrap();
    // The name of c cannot be looked up at first.
    [("a", &b"::1"[..]), ("b", b"127.0.0.1"), ("d", b"::1")]
        .into_iter()
        .for_each(|(zone, address)| name(zone, address));

    let plan = tallow_setup::Plan::read(&dir.join("bank.toml")).unwrap();
    let nodes: Vec<_> = plan.nodes.iter().filter(|node| ["gateway", "signer"].contains(&node.role.name())).collect();
    let start = |node: &&tallow_setup::PlannedNode| {
        let mut command = Command::new(TALLOW);
        command.arg("node").arg(dir.join("machines").join(&node.machine).join(&node.name)).current_dir(dir);
        Tool(command.env("LD_PRELOAD", &library).stderr(Stdio::null()).spawn().unwrap())
    };
    let _running: Vec<_> = nodes.iter().map(start).collect();
    let accepts = |zone: &str, host: &str| -> Vec<_> {
        let own = nodes.iter().filter(|node| node.zone == zone);
        let ports = own.flat_map(|node| [node.listen.port(), node.metrics_listen.port()]);
        ports.map(|port| TcpStream::connect((host, port)).is_ok()).collect()
    };
    until("the nodes whose name has only IPv6", || accepts("a", "::1") == [true; 4]);
    for zone in ["b", "c", "d"] {
        until("the other nodes", || accepts(zone, "127.0.0.1") == [true; 4]);
    }
    // A firewall may cover only the family in use.
    assert_eq!(["b", "d"].map(|zone| accepts(zone, "::1")), [[false; 4]; 2]);
    name("c", b"::1");
    until("the nodes whose name came late", || accepts("c", "::1") == [true; 4]);
}
