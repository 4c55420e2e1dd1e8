//! `check` and `bundles` refuse the plans that `apply` refuses.

use crate::archive::Place;
use crate::bank::{Bank, Paid, TALLOW, fail, free_ports, succeed, tallow};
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
    let sound = plan_of(&bank).replace("dev = true", "").replace("[archive]", "[archive]\nat_risk = 'unlimited'");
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
    let place = Place::new();
    let (for_trials, born_real) = (plan_of(&bank) + &place.section(), TempDir::new().unwrap());
    bank.edit_plan(|plan| plan.replace("dev = true", "") + &place.section());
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
    let place = Place::new();
    let for_trials = plan_of(&rig) + &place.section();
    rig.edit_plan(|_| for_trials.replace("dev = true", ""));
    rig.run(&["apply"]);
    rig.reboot("gateway");
    rig.await_health();
    rig.edit_plan(|_| for_trials);
    fail(rig.dir(), &["load", "flood", "melts", "--dir=.", "--duration=1s", "--connections=1"], "not one for trials");
}

#[test]
fn a_new_real_bank_needs_an_archive_and_must_say_what_is_at_risk() {
    let (folder, example) = (TempDir::new().unwrap(), tallow_setup::EXAMPLE);
    let write = |plan: &str| std::fs::write(folder.path().join("bank.toml"), plan).unwrap();
    let mut unarchived: toml::Table = example.parse().unwrap();
    unarchived.remove("archive").unwrap();
    for plan in [unarchived.to_string(), unarchived.to_string().replace("[bank]", "[bank]\narchive = 'none'")] {
        write(&plan);
        ["check", "init"].iter().for_each(|command| fail(folder.path(), &[command], "needs an [archive]"));
    }
    let with_limit = |line| example.replace("at_risk = 0", line);
    for wrong in ["at_risk = 'none'", "at_risk = -1", "at_risk = 1.5", "at_risk = '5'"] {
        write(&with_limit(wrong));
        fail(folder.path(), &["init"], "a whole amount in the smallest unit, or \"unlimited\"");
    }
    write(&with_limit(""));
    ["check", "init"].iter().for_each(|command| fail(folder.path(), &[command], "`at_risk = AMOUNT`"));
    for unclear in ["[epochs]\nspendable = '24m'", "heal_after = '1h 10M'\n[epochs]"] {
        write(&example.replace("[epochs]", unclear));
        ["check", "init"].iter().for_each(|command| fail(folder.path(), &[command], "minutes or months"));
    }
    assert!(!folder.path().join("vault").exists());
    write(&with_limit("at_risk = 5"));
    succeed(folder.path(), &["init"]);
}

#[test]
fn the_example_plans_lose_nothing_with_their_region() {
    for example in [tallow_setup::EXAMPLE, tallow_setup::KUBERNETES_EXAMPLE] {
        assert_eq!(example.parse::<toml::Table>().unwrap()["archive"]["at_risk"].as_integer(), Some(0));
    }
}

/// Earlier releases made such banks.
#[test]
fn a_real_bank_without_an_archive_runs_with_an_alarm_until_it_gets_one_for_good() {
    let (place, mut bank) = (Place::new(), Bank::start(&[]));
    let unarchived = plan_of(&bank).replace("dev = true", "archive = 'none'");
    bank.edit_plan(|_| unarchived.clone());
    for command in [&["apply"][..], &["check"], &["upgrade", TALLOW]] {
        fail(bank.dir(), command, "needs an [archive]");
    }
    for remedy in [&["bundles"][..], &["rotate", "seed"]] {
        bank.run(remedy);
    }
    Paid::new(&bank.client(), bank.issue(1));
    assert!(bank.led_status()["alarms"].to_string().contains("has no archive"));
    assert!(!tallow(bank.dir(), &["status"]).status.success());

    bank.edit_plan(|plan| plan.replace("archive = 'none'", "") + &format!("[archive]\nurl = {:?}\n", place.url()));
    for command in [&["apply"][..], &["check"], &["upgrade", TALLOW]] {
        fail(bank.dir(), command, "`at_risk = AMOUNT`");
    }
    let load = ["load", "run", "--dir=.", "--rate=10", "--duration=1s", "--threads=1"];
    fail(bank.dir(), &load, "--real-money");
    bank.run(&[&load[..], &["--real-money"]].concat());
    bank.edit_plan(|plan| plan.to_owned() + "at_risk = 'unlimited'\n");
    bank.run(&["apply"]);
    bank.await_health();
    bank.edit_plan(|_| unarchived);
    all_refuse(bank.dir(), "Only a bank with `dev = true`");
    fail(bank.dir(), &["bundles", "--without", "archive"], "Only a bank with `dev = true`");
    bank.stop();
    fail(bank.dir(), &["bundles", "--without", "archive"], "Only a bank with `dev = true`");
}
