//! `tallow apply` on a bank that is clearing payments.

use crate::bank::{Bank, Paid, fail, free_ports};
use rustix::process::Signal;

/// A machine for the plan, with one node of each role given.
pub fn machine(name: &str, zone: &str, roles: &[&str]) -> String {
    let node = |role: &&str| {
        let [port, metrics] = free_ports();
        format!("{{ role = \"{role}\", port = {port}, metrics_port = {metrics} }}")
    };
    let nodes = roles.iter().map(node).collect::<Vec<_>>().join(", ");
    let place = "address = \"127.0.0.1\"\ndata = \"../../data\"";
    format!("\n[[machine]]\nname = \"{name}\"\nzone = \"{zone}\"\n{place}\nnode = [{nodes}]\n")
}

pub fn without_machine(plan: &str, name: &str) -> String {
    let mut plan: toml::Table = plan.parse().unwrap();
    plan["machine"].as_array_mut().unwrap().retain(|machine| machine["name"].as_str() != Some(name));
    plan.to_string()
}

pub const EVERY_ROLE: &[&str] = &["gateway", "signer", "sequencer", "store"];

#[test]
fn a_store_is_added_and_removed() {
    let bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue((1 << 40) - 1));
    bank.under_load(&bank.gateways(), || {
        bank.edit_plan(|plan| plan + &machine("a2", "a", &["store"]));
        assert!(bank.run(&["apply", "--dry-run"]).contains("a2-store") && !bank.dir().join("machines/a2").exists());
        bank.apply();
        assert!(bank.run(&["status", "--wait=2min"]).contains("50.0% of keys"));
        bank.run(&["audit"]);

        bank.edit_plan(|plan| without_machine(&plan, "a2"));
        bank.apply();
    });
    paid.still_stands(&bank.gateways());
    bank.run(&["audit"]);
}

#[test]
fn a_dead_machine_is_replaced() {
    let bank = Bank::start(&["--no-restart"]);
    let paid = Paid::new(&bank.client(), bank.issue((1 << 40) - 1));
    bank.under_load(&bank.gateways()[..2], || {
        EVERY_ROLE.iter().for_each(|role| bank.end(&format!("c-{role}"), Signal::KILL));
        bank.edit_plan(|plan| without_machine(&plan, "c") + &machine("c2", "c", EVERY_ROLE));
        bank.apply();
    });
    paid.still_stands(&bank.gateways());
    bank.run(&["audit"]);
}

#[test]
fn a_change_that_stalls_can_be_corrected_or_taken_back() {
    let bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue((1 << 40) - 1));
    let original = std::fs::read_to_string(bank.dir().join("bank.toml")).unwrap();
    let nobody = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let wrong = format!("address = \"{}\", role =", nobody.local_addr().unwrap());
    let stall = |plan: String| {
        bank.edit_plan(|_| plan);
        fail(bank.dir(), &["apply", "--patience=2s"], "it is safe to run this again");
    };
    let misplace = |machine: &str| machine.replace("role = \"sequencer", &format!("{wrong} \"sequencer"));
    let replacement = machine("c2", "c", EVERY_ROLE);
    bank.under_load(&bank.gateways()[..2], || {
        stall(original.clone() + &machine("a2", "a", &["store"]).replace("role =", &wrong));
        stall(without_machine(&original, "c") + &misplace(&machine("c3", "c", EVERY_ROLE)));
        bank.edit_plan(|_| original.clone());
        bank.apply();

        stall(without_machine(&original, "c") + &misplace(&replacement));
        bank.edit_plan(|_| without_machine(&original, "c") + &replacement);
        bank.apply();
    });
    paid.still_stands(&bank.gateways());
    bank.run(&["audit"]);
}

#[test]
fn a_bank_outlives_all_of_its_first_machines() {
    let mut bank = Bank::start(&[]);
    let paid = Paid::new(&bank.client(), bank.issue((1 << 40) - 1));
    for zone in ["a", "b", "c"] {
        bank.edit_plan(|plan| without_machine(&plan, zone) + &machine(&format!("{zone}2"), zone, EVERY_ROLE));
        bank.apply();
    }
    bank.edit_plan(|plan| plan + &machine("a3", "a", &["store", "signer", "gateway"]));
    bank.apply();
    bank.restart(&[]);
    paid.still_stands(&bank.gateways());
    Paid::new(&bank.client(), paid.coins);
    bank.await_health();
    bank.run(&["audit"]);

    bank.edit_plan(|plan| without_machine(&plan, "a2"));
    fail(bank.dir(), &["apply"], "needs 3 sequencers");
}
