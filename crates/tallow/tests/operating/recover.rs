//! `tallow recover` on a healthy bank, from an `admin/` that is damaged or out of date.

use crate::bank::{Bank, Paid, copy_folder, fail, tallow, until};
use crate::changes::{EVERY_ROLE, machine, without_machine};
use crate::rig::Rig;
use rustix::process::Signal;
use std::fs;
use tempfile::TempDir;

#[test]
fn a_damaged_mark_is_refused_by_name_and_stops_nothing() {
    let bank = Bank::start(&["--no-restart"]);
    bank.await_health();
    let path = bank.dir().join("admin/seen.json");
    let good = fs::read_to_string(&path).unwrap();
    fs::write(&path, good.replace("\"position\": ", "\"position\": 9")).unwrap();
    for command in [&["recover", "--dry-run"][..], &["status"]] {
        fail(bank.dir(), command, "seen.json: it is damaged");
    }
    fs::remove_file(&path).unwrap();
    assert!(bank.run(&["recover", "--dry-run"]).contains("nothing to recover"));
    Paid::new(&bank.client(), bank.issue(3));
}

#[test]
fn a_refused_certificate_is_named_and_nobody_is_told_to_empty_a_disk() {
    let (bank, old) = (Bank::start(&["--no-restart"]), TempDir::new().unwrap());
    fs::copy(bank.dir().join("bank.toml"), old.path().join("bank.toml")).unwrap();
    copy_folder(&bank.dir().join("admin"), &old.path().join("admin"));
    (0..4).for_each(|_| _ = bank.run(&["rotate", "certificates"]));
    for command in [&["recover"][..], &["freeze", "1"], &["audit"], &["status"]] {
        let output = tallow(old.path(), command);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("your certificate was refused"), "{command:?}: {said}");
        // A slow command first prints what it waits for.
        let (_, error) = said.split_once("error: ").unwrap();
        assert!(error.contains("tallow bundles") && !said.contains("disk") && !error.contains("leader"), "{said}");
    }
}

/// tools-6
#[test]
fn an_amount_can_be_as_large_as_any_bound_that_is_stated() {
    let nowhere = TempDir::new().unwrap();
    fail(nowhere.path(), &["recover", "--accept-loss=21689335805416308736"], "there is no bank.toml");
    let output = tallow(nowhere.path(), &["recover", &format!("--accept-loss={}", u128::MAX)]);
    assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("below 2^112"));
}

#[test]
fn a_spend_that_only_the_treasurys_mark_remembers_is_not_called_safe() {
    let mut rig = Rig::new(&[]);
    let backup = rig.back_up("all");
    rig.issue(1);
    fs::remove_file(rig.dir().join("admin/seen.json")).unwrap();
    rig.put_back(&backup, "all");
    rig.erase("sequencer");
    rig.start("all");
    until("a verdict", || {
        let output = tallow(rig.dir(), &["recover", "--dry-run", "--disks-are-current"]);
        let said = String::from_utf8_lossy(&output.stdout);
        assert!(!said.contains("Nothing is lost"), "{said}");
        said.contains("was committed, and no node holds it")
    });
}

/// reel-2
#[test]
fn the_keysets_that_only_the_vault_remembers_are_kept() {
    let mut rig = Rig::new(&[]);
    let (old, mark) = (rig.issue(1), rig.dir().join("admin/seen.json"));
    let (backup, kept) = (rig.back_up("all"), fs::read(&mark).unwrap());
    rig.await_health();
    rig.run(&["rotate", "seed"]);
    let coins = rig.issue(1);
    assert_ne!(coins[0].id, old[0].id);
    rig.put_back(&backup, "all");
    fs::write(&mark, &kept).unwrap();
    rig.start("all");
    until("a dry run", || tallow(rig.dir(), &["recover", "--dry-run", "--accept-loss=1"]).status.success());
    assert!(fs::read(&mark).unwrap() == kept, "a dry run changed the folder");
    until("a recovery", || tallow(rig.dir(), &["recover", "--accept-loss=1"]).status.success());
    rig.await_health();
    Paid::new(&rig.client(), coins);
}

/// sift-2
#[test]
fn a_node_that_was_removed_after_the_vaults_view_is_not_added_again() {
    let (bank, old) = (Bank::start(&["--no-restart"]), TempDir::new().unwrap());
    let admin = bank.dir().join("admin");
    copy_folder(&admin, &old.path().join("admin"));
    bank.edit_plan(|plan| plan + &machine("a9", "a", &["signer"]));
    bank.apply();
    let mut rig = Rig::take_over(bank);
    rig.run(&["rotate", "seed"]);
    rig.edit_plan(|plan| without_machine(&plan, "a9"));
    rig.run(&["apply"]);
    rig.erase("all");
    fs::remove_dir_all(&admin).unwrap();
    copy_folder(&old.path().join("admin"), &admin);
    rig.start("sequencer store a-signer b-signer c-signer");
    let said = verdict(&rig);
    assert!(said.contains("the seed is rotated") && !said.contains("a9-signer is added"), "{said}");
}

/// What a dry run that accepts an unknown loss says, once enough nodes answer.
fn verdict(rig: &Rig) -> String {
    let mut said = String::new();
    until("a verdict", || {
        let output = tallow(rig.dir(), &["recover", "--dry-run", "--accept-loss=0"]);
        said = String::from_utf8_lossy(&output.stdout).into_owned();
        output.status.success()
    });
    said
}

/// sift-3
#[test]
fn a_removed_store_that_every_sequencer_refuses_is_no_source() {
    let (bank, old) = (Bank::start(&["--no-restart"]), TempDir::new().unwrap());
    bank.edit_plan(|plan| plan + &machine("a9", "a", &["store"]));
    bank.apply();
    let mut rig = Rig::take_over(bank);
    let spent = rig.issue(255);
    Paid::new(&rig.client(), spent);
    rig.run(&["audit"]);
    let (backup, bundle) = (rig.back_up("a9"), rig.dir().join("machines/a9"));
    rig.await_health();
    copy_folder(&bundle, &old.path().join("a9"));
    rig.edit_plan(|plan| without_machine(&plan, "a9"));
    rig.run(&["apply"]);
    rig.power_off("all");
    let paths = Vec::from_iter(rig.pick("sequencer").iter().map(|node| node.data_dir.join("access")));
    // A sequencer may have been the last to hear of the removal, so each gets the longest list.
    let access = paths.iter().map(|path| fs::read(path).unwrap()).max_by_key(Vec::len).unwrap();
    rig.erase("all");
    for path in paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, &access).unwrap();
    }
    copy_folder(&old.path().join("a9"), &bundle);
    rig.replace_data(&backup, "a9");
    rig.start("all");
    until("that store to be named", || {
        let output = tallow(rig.dir(), &["recover", "--dry-run", "--accept-loss=1000", "--json"]);
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default()["removed_used"][0] == "a9-store"
    });
    rig.run(&["recover", "--accept-loss=1000"]);
    assert!(rig.run(&["audit"]).contains("PASS"));
}

/// keep-1
#[test]
fn the_newest_node_stays_removed_though_only_the_vaults_roster_shows_it() {
    let bank = Bank::start(&["--no-restart"]);
    bank.edit_plan(|plan| plan + &machine("a9", "a", &["signer"]));
    bank.apply();
    let mut rig = Rig::take_over(bank);
    rig.await_health();
    let backup = rig.back_up("all");
    rig.await_health();
    rig.edit_plan(|plan| without_machine(&plan, "a9"));
    rig.run(&["apply"]);
    rig.put_back(&backup, "all");
    fs::remove_dir_all(rig.dir().join("admin")).unwrap();
    rig.run(&["bundles"]);
    rig.start("sequencer store a-signer b-signer c-signer");
    let said = verdict(&rig);
    assert!(said.contains("a9-signer is removed"), "{said}");
}

/// rescue-2
#[test]
fn a_refusal_says_which_nodes_only_the_plan_names() {
    let mut rig = Rig::new(&[]);
    rig.erase("all");
    rig.start("a-sequencer");
    rig.edit_plan(|plan| without_machine(&plan, "b") + &machine("b2", "b", EVERY_ROLE));
    until("a refusal", || {
        String::from_utf8_lossy(&tallow(rig.dir(), &["recover"]).stderr).contains("Only bank.toml names b2-sequencer;")
    });
}

/// rescue-3
#[test]
fn stores_that_idled_on_a_fork_read_the_spends_from_the_only_log_that_has_them() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let old = rig.back_up("all");
    let paid = Paid::new(&rig.client(), coins);
    rig.await_health();
    let new = rig.back_up("c-sequencer");
    rig.restore(&old);
    ["admin", "treasury"].iter().for_each(|part| fs::remove_file(rig.dir().join(part).join("seen.json")).unwrap());
    until("the restored bank", || {
        tallow(rig.dir(), &["status"]).status.success()
            || tallow(rig.dir(), &["recover", "--disks-are-current"]).status.success()
    });
    rig.await_health();
    rig.restore(&new);
    until("the verdict", || {
        String::from_utf8_lossy(&tallow(rig.dir(), &["recover", "--dry-run"]).stdout)
            .contains("to keep is on c-sequencer")
    });
    rig.run(&["recover", "--accept-loss=0"]);
    rig.await_health();
    paid.still_stands(&rig.gateways());
}

/// fork-known-5
#[test]
fn a_spend_that_no_mark_on_disk_covers_yet_is_not_called_safe() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    // These disks stand for those that no mark had reached before the kill. The laggard keeps its marker.
    let unmarked = rig.back_up("store signer");
    rig.await_health();
    let leader = rig.led_status()["leader"].as_str().unwrap().to_owned();
    let mut holders: Vec<_> = rig.pick("sequencer").into_iter().map(|node| node.name).collect();
    let laggard = holders.remove(usize::from(holders[0] == leader));
    rig.signal(&laggard, Signal::STOP);
    Paid::new(&rig.client(), coins);
    rig.end("all", Signal::KILL);
    rig.replace_data(&unmarked, "store signer");
    rig.erase(&holders.join(" "));
    rig.start("all");
    until("a verdict that every node has a part in", || {
        let said = String::from_utf8_lossy(&tallow(rig.dir(), &["recover"]).stdout).into_owned();
        assert!(!said.contains("Nothing is lost"), "a spend that may be lost was called safe: {said}");
        said.contains("The loss is unknown") && !said.contains("not answering")
    });
}

/// witness-1
#[test]
fn stores_that_hung_through_a_backup_and_its_restore_do_not_show_that_nothing_is_lost() {
    let (mut rig, hung) = (Rig::new(&["--stores=2"]), "a-store b-store-2");
    let coins = rig.issue(1);
    rig.await_health();
    rig.signal(hung, Signal::STOP);
    let backup = rig.back_up("sequencer signer gateway a-store-2 b-store c-store c-store-2");
    Paid::new(&rig.client(), coins);
    rig.restore(&backup);
    rig.signal(hung, Signal::CONT);
    until("a verdict that every node has a part in", || {
        let said = String::from_utf8_lossy(&tallow(rig.dir(), &["recover"]).stdout).into_owned();
        assert!(!said.contains("Nothing is lost"), "a spend that is lost was called safe: {said}");
        said.contains("The loss is unknown") && !said.contains("not answering")
    });
}
