//! `check` and `bundles` refuse the plans that `apply` refuses.

use crate::bank::{Bank, fail, free_ports, succeed};
use crate::keys::copy_of;
use std::path::Path;
use tempfile::TempDir;

#[track_caller]
fn all_refuse(folder: &Path, cause: &str) {
    ["apply", "check", "bundles"].iter().for_each(|command| fail(folder, &[command], cause));
}

fn plan_of(bank: &Bank) -> String {
    std::fs::read_to_string(bank.dir().join("bank.toml")).unwrap()
}

#[test]
fn terms_that_cannot_be_had() {
    let bank = Bank::start(&[]);
    let sound = plan_of(&bank);
    for (plan, cause) in [
        (sound.replace("dev = true", "dev = true\nunit = \"usd\""), "unit cannot change"),
        (sound.replace("dev = true", "").replace("[epochs]", "[epochs]\nactive = \"1min\""), "keysets live"),
        (sound.replace("dev = true", "dev = true\nnotice = \"two\\nlines\""), "on one line"),
        (sound.replace("[epochs]", "[epochs]\nretry_window = \"1s\""), "promised retries"),
        (sound.clone() + "\n[limits]\ndeposit = 12.50\n", "12.5"),
    ] {
        bank.edit_plan(|_| plan);
        all_refuse(bank.dir(), cause);
    }
}

#[test]
fn a_node_in_another_zone_even_while_the_bank_is_down() {
    let mut bank = Bank::start(&[]);
    bank.edit_plan(|plan| plan.replace("zone = \"a\"", "zone = \"d\""));
    all_refuse(bank.dir(), "neither can change");
    bank.stop();
    ["check", "bundles"].iter().for_each(|command| fail(bank.dir(), &[command], "neither can change"));
    fail(copy_of(&bank, &["auditor"]).path(), &["check"], "neither can change");
}

#[test]
fn moves_of_running_nodes_and_a_forgotten_archive() {
    let archive = TempDir::new().unwrap();
    let bank = Bank::start(&[&format!("--archive=file://{}", archive.path().display())]);
    // A dev bank's sequencers may move.
    let sound = plan_of(&bank).replace("dev = true", "");
    let moved = |name: &str| {
        let ([port], address) = (free_ports(), bank.node(name).address);
        sound.replace(&format!("port = {}", address.rsplit(':').next().unwrap()), &format!("port = {port}"))
    };
    let mut unarchived: toml::Table = sound.parse().unwrap();
    unarchived.remove("archive").unwrap();
    bank.run(&["apply"]);
    for (plan, cause) in [
        // kb-21: one of these is the leader, which the commands then look for at its new address.
        (moved("a-sequencer"), "a sequencer cannot change its address"),
        (moved("b-sequencer"), "a sequencer cannot change its address"),
        (moved("c-sequencer"), "a sequencer cannot change its address"),
        (moved("a-store"), "does not answer at its new address"),
        (unarchived.to_string(), "the bank has an archive and bank.toml names none"),
    ] {
        bank.edit_plan(|_| plan);
        all_refuse(bank.dir(), cause);
    }
    bank.edit_plan(|_| sound);
    ["check", "bundles", "apply"].iter().for_each(|command| _ = bank.run(&[command]));
}

#[test]
fn a_real_bank_never_becomes_one_for_trials() {
    const CAUSE: &str = "`dev = true` cannot be added";
    let bank = Bank::start(&[]);
    let (for_trials, born_real) = (plan_of(&bank), TempDir::new().unwrap());
    bank.edit_plan(|plan| plan.replace("dev = true", "archive = \"none\""));
    bank.run(&["apply"]);
    std::fs::write(born_real.path().join("bank.toml"), plan_of(&bank)).unwrap();
    succeed(born_real.path(), &["init"]);

    std::fs::write(born_real.path().join("bank.toml"), &for_trials).unwrap();
    bank.edit_plan(|_| for_trials);
    [bank.dir(), born_real.path()].iter().for_each(|folder| all_refuse(folder, CAUSE));
    fail(born_real.path(), &["dev", "--dir=.", "--port=0"], CAUSE);
    fail(copy_of(&bank, &["auditor"]).path(), &["check"], CAUSE);
}

/// relic-6
#[test]
fn a_flood_asks_the_bank_whether_it_is_one_for_trials() {
    let mut rig = crate::rig::Rig::new(&[]);
    let for_trials = plan_of(&rig);
    rig.edit_plan(|plan| plan.replace("dev = true", "archive = \"none\""));
    rig.run(&["apply"]);
    rig.reboot("gateway");
    rig.await_health();
    rig.edit_plan(|_| for_trials);
    fail(rig.dir(), &["load", "flood", "melts", "--dir=.", "--duration=1s", "--connections=1"], "not one for trials");
}
