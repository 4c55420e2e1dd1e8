//! Backups that are older than some of the bank's nodes, which keep running.

use crate::bank::{Bank, PATIENCE, Paid, copy_folder, page, succeed, tallow, until, verdict, within};
use crate::changes::machine;
use crate::rig::Rig;
use std::fs;
use std::time::Duration;
use tempfile::TempDir;

/// Restores the first three machines to before a spend, and to before machine a2 took over zone a's records. Also
/// returns a copy of the bank's folder from that time.
fn restore_beside_a_newer_machine() -> (Rig, Paid, TempDir) {
    let (mut bank, old) = (Bank::start(&["--no-restart"]), TempDir::new().unwrap());
    let (coins, founders) = (bank.issue(1), bank.nodes());
    bank.stop();
    copy_folder(bank.dir(), &old.path().join("bank"));
    bank.restart(&["--no-restart"]);
    // A restart may move the bank to other ports, where the old folder would reach nothing.
    fs::remove_dir_all(old.path().join("bank/admin")).unwrap();
    copy_folder(&bank.dir().join("admin"), &old.path().join("bank/admin"));
    fs::copy(bank.dir().join("bank.toml"), old.path().join("bank/bank.toml")).unwrap();
    bank.edit_plan(|plan| {
        let mut plan: toml::Table = plan.parse().unwrap();
        plan["machine"][0]["node"].as_array_mut().unwrap().retain(|node| node["role"].as_str() != Some("store"));
        plan.to_string() + &machine("a2", "a", &["store", "signer"])
    });
    bank.apply();

    let mut rig = Rig::take_over(bank);
    let paid = Paid::new(&rig.client(), coins);
    rig.await_health();
    rig.erase("a b c");
    for node in founders.iter().filter(|node| node.name != "a-store") {
        let copy = old.path().join("bank").join(node.data_dir.strip_prefix(rig.dir()).unwrap());
        if copy.exists() {
            copy_folder(&copy, &node.data_dir);
        }
    }
    rig.start("a b c");
    rig.pick("all").iter().for_each(|node| until("a node to start", || page(node, "/metrics").is_some()));
    (rig, paid, old)
}

/// operator-8, operator-17
#[test]
fn a_recovery_keeps_the_spends_on_a_store_that_only_the_plan_names() {
    let (rig, paid, old) = restore_beside_a_newer_machine();
    fs::copy(rig.dir().join("bank.toml"), old.path().join("bank/bank.toml")).unwrap();
    let said = succeed(&old.path().join("bank"), &["recover", "--accept-loss=0"]);
    assert!(said.contains("is on a2-store"), "{said}");
    rig.await_health();
    paid.still_stands(&rig.gateways());
}

/// operator-7: they were turned away, so the bank was only held, and a wrong answer let spent coins clear again.
#[test]
fn restored_sequencers_hear_the_running_nodes_that_their_logs_do_not_list() {
    let (rig, paid, old) = restore_beside_a_newer_machine();
    // Nothing in this folder knows of a2, so only a2 itself can show that the answer is wrong.
    let run = |arguments: &[&str]| tallow(&old.path().join("bank"), arguments);
    let mut status = String::new();
    let has_stopped = within(PATIENCE, || {
        status = String::from_utf8_lossy(&run(&["status"]).stdout).into();
        status.contains("history lost")
    });
    assert!(has_stopped, "the sequencers did not hear a2: {status}");
    let answer = run(&["recover", "--disks-are-current"]);
    // A signer's bundle lists a2, so `recover` may learn of it too, and then goes on from its records.
    let has_found_a2 = String::from_utf8_lossy(&answer.stdout).contains("is on a2-store");
    assert!(!answer.status.success() || has_found_a2, "the wrong answer was taken: {answer:?}");
    assert_ne!(verdict(&rig.client(), &paid.spent, Duration::from_secs(2)), Some(200), "a spent coin cleared again");
}
