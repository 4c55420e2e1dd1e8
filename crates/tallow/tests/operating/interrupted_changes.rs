//! `tallow apply` is guarded by the state of the bank, whatever an earlier run has done.

use crate::bank::{Bank, Paid, fail, free_ports, tallow, until};
use crate::changes::{EVERY_ROLE, machine, without_machine};
use rustix::process::Signal;
use std::fs;

fn edit_nodes(bank: &Bank, mut edit: impl FnMut(&mut Vec<toml::Value>)) {
    bank.edit_plan(|plan| {
        let mut plan: toml::Table = plan.parse().unwrap();
        plan["machine"].as_array_mut().unwrap().iter_mut().for_each(|it| edit(it["node"].as_array_mut().unwrap()));
        plan.to_string()
    });
}

/// Keeps a node from starting, by putting a file in the place of its data folder. Returns that file.
fn block(bank: &Bank, name: &str) -> std::path::PathBuf {
    let path = bank.dir().join("data").join(name);
    fs::write(&path, "").unwrap();
    path
}

/// For a node that the plan lacks.
fn is_member(bank: &Bank, name: &str) -> bool {
    bank.run(&["apply", "--dry-run"]).contains(&format!("remove {name}:"))
}

/// operator-1: the second run found the new nodes listed, and so waited for nobody.
#[test]
fn a_second_run_keeps_the_old_signers_and_gateways_until_the_new_are_up() {
    for role in ["signer", "gateway"] {
        let bank = Bank::start(&[]);
        let (client, coins) = (bank.client(), bank.issue(7));
        let blocked = block(&bank, &format!("new-{role}"));
        edit_nodes(&bank, |nodes| nodes.retain(|node| node["role"].as_str() != Some(role)));
        bank.edit_plan(|plan| plan + &machine("new", "a", &[role]));
        for _ in 0..2 {
            let run = tallow(bank.dir(), &["apply", "--patience=3s"]);
            assert!(!run.status.success(), "the last {role} was removed");
            assert!(String::from_utf8(run.stdout).unwrap().contains("Now copy machines/new"));
        }
        assert!(["a", "b", "c"].iter().all(|zone| is_member(&bank, &format!("{zone}-{role}"))));
        let paid = Paid::new(&client, coins);
        fs::remove_file(blocked).unwrap();
        bank.run(&["apply"]);
        until("the old nodes to stop", || bank.nodes().iter().filter(|node| node.role == role).count() == 1);
        paid.still_stands(&bank.gateways());
    }
}

/// operator-1: listed signers were counted, dead or alive.
#[test]
fn the_last_live_signer_is_not_removed() {
    let bank = Bank::start(&["--no-restart"]);
    ["b-signer", "c-signer"].iter().for_each(|name| bank.end(name, Signal::KILL));
    edit_nodes(&bank, |nodes| nodes.retain(|node| node["name"].as_str() != Some("a-signer")));
    fail(bank.dir(), &["apply", "--patience=3s"], "run this again");
    Paid::new(&bank.client(), bank.issue(7));
}

/// store-4
#[test]
fn a_dead_store_is_replaced_while_another_zones_is_down() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue(7));
    ["a-store", "b-store"].iter().for_each(|name| bank.end(name, Signal::KILL));
    edit_nodes(&bank, |nodes| nodes.retain(|node| node["name"].as_str() != Some("a-store")));
    bank.edit_plan(|plan| plan + &machine("a2", "a", &["store"]));
    bank.run(&["apply", "--patience=1min"]);
    bank.end("c-store", Signal::KILL);
    paid.still_stands(&bank.gateways());
}

/// operator-4: a name that is taken back has a new id, which neither its process nor its data folder had.
#[test]
fn a_replacement_can_be_taken_back_after_the_old_nodes_were_removed() {
    let bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue(7));
    let original = fs::read_to_string(bank.dir().join("bank.toml")).unwrap();
    // The sequencer and the store are swapped, and then it waits for the gateway.
    block(&bank, "a2-gateway");
    bank.edit_plan(|plan| without_machine(&plan, "a") + &machine("a2", "a", EVERY_ROLE));
    until("the old store to be removed", || {
        fail(bank.dir(), &["apply", "--patience=5s"], "run this again");
        !is_member(&bank, "a-store")
    });

    bank.edit_plan(|_| original);
    bank.run(&["apply", "--patience=1min"]);
    bank.await_health();
    paid.still_stands(&bank.gateways()[..1]);
    bank.run(&["audit"]);
    for name in ["a-sequencer", "a-store"] {
        let mut kept = fs::read_dir(bank.node(name).data_dir).unwrap().flatten();
        assert!(kept.any(|entry| entry.file_name().to_str().unwrap().starts_with("removed-")));
    }
}

/// leads-6: the log took the new port, while the node went on listening at the old.
#[test]
fn a_node_changes_its_port_only_while_it_is_stopped() {
    let bank = Bank::start(&["--no-restart"]);
    let mut moved = Vec::new();
    for name in ["a-store", "a-signer"] {
        let [port] = free_ports();
        edit_nodes(&bank, |nodes| {
            let node = nodes.iter_mut().filter(|node| node["name"].as_str() == Some(name));
            node.for_each(|node| node["port"] = i64::from(port).into());
        });
        fail(bank.dir(), &["apply"], &format!("{name} is running at {}", bank.node(name).address));
        bank.end(name, Signal::TERM);
        // It writes the bundle, and a store is then waited for.
        let patience = if name == "a-signer" { "--patience=2min" } else { "--patience=3s" };
        assert_eq!(tallow(bank.dir(), &["apply", patience]).status.success(), name == "a-signer");
        let command = bank.node(name).command;
        let mut start = std::process::Command::new(&command[0]);
        moved.push(tallow::Process::spawn(start.args(&command[1..]).stderr(std::process::Stdio::null())).unwrap());
        bank.run(&["apply"]);
        bank.await_health();
    }
}

/// tools-1: a store with a name of its own kept its id on the new machine, so nothing was copied to it.
#[test]
fn a_named_node_does_not_move_with_its_machine_dead_or_alive() {
    let bank = Bank::start(&["--no-restart"]);
    edit_nodes(&bank, |nodes| nodes.retain(|node| node["name"].as_str() != Some("a-store")));
    bank.edit_plan(|plan| plan + &machine("a2", "a", &["store"]).replace("role =", "name = \"a-store\", role ="));
    fail(bank.dir(), &["apply"], "a-store cannot move to another machine");
    bank.end("a-store", Signal::KILL);
    fail(bank.dir(), &["apply"], "a-store cannot move to another machine");
}

/// tools-2: the old gateway's answer, on the same port, was taken for its successor's.
#[test]
fn a_gateway_is_not_removed_for_a_successor_at_its_own_address_until_that_runs() {
    let bank = Bank::start(&[]);
    let (client, coins) = (bank.client(), bank.issue(7));
    ["a", "b", "c"].iter().for_each(|zone| _ = block(&bank, &format!("{zone}-edge")));
    bank.edit_plan(|plan| plan.replace("-gateway\"", "-edge\""));
    fail(bank.dir(), &["apply", "--patience=3s"], "run this again");
    Paid::new(&client, coins);
}

/// disks-2: `status` asked the store at the plan's address, while signers dialled the log's.
#[test]
fn a_store_is_not_counted_on_until_its_new_address_is_listed() {
    let bank = Bank::start(&["--no-restart"]);
    let ([port], command) = (free_ports(), bank.node("a-store").command);
    bank.end("a-store", Signal::TERM);
    edit_nodes(&bank, |nodes| {
        let store = nodes.iter_mut().filter(|node| node["name"].as_str() == Some("a-store"));
        store.for_each(|node| node["port"] = i64::from(port).into());
    });
    fail(bank.dir(), &["apply", "--patience=3s"], "run this again");
    let mut start = std::process::Command::new(&command[0]);
    let _store = tallow::Process::spawn(start.args(&command[1..]).stderr(std::process::Stdio::null())).unwrap();
    until("status to ask for another `apply`", || {
        let status = tallow(bank.dir(), &["status"]);
        assert!(!status.status.success(), "status counts on a store that no signer can reach");
        let text = String::from_utf8(status.stdout).unwrap();
        text.contains("run `tallow apply`")
    });
    bank.end("b-store", Signal::TERM);
    until("status to miss a store", || {
        let text = String::from_utf8(tallow(bank.dir(), &["status"]).stdout).unwrap();
        assert!(!text.contains("survive losing c"), "{text}");
        text.contains("STOP without c: no current store") && text.contains("run `tallow apply`")
    });
    bank.run(&["apply"]);
    until("status to count on it", || {
        String::from_utf8(tallow(bank.dir(), &["status"]).stdout).unwrap().contains("survive losing c")
    });
}
