//! `tallow recover` keeps the spends of every history in reach.

use crate::bank::{PATIENCE, Paid, copy_folder, tallow, until, verdict};
use crate::rig::Rig;
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use tallow_cashu::token::Coin;
use tallow_protocol::{EpochTable, Key, Slots};
use tempfile::TempDir;

/// Accepts an unknown loss, once enough nodes answer, and returns the report.
pub fn recover(rig: &Rig, flags: &[&str]) -> Value {
    let mut report = Value::Null;
    until("a recovery", || {
        let output = tallow(rig.dir(), &[&["recover", "--accept-loss=0", "--json"], flags].concat());
        report = serde_json::from_slice(&output.stdout).unwrap_or_default();
        output.status.success()
    });
    report
}

/// A coin is spent that only zone c knows of. The other zones go back to their backups, and are recovered while it is off.
pub fn with_a_spend_in_a_lost_zone() -> (Rig, Paid) {
    with_work_in_a_lost_zone(|rig, coins| Paid::new(&rig.client(), coins))
}

/// The same for any work, which is given a coin.
pub fn with_work_in_a_lost_zone<T>(work: impl FnOnce(&Rig, Vec<Coin>) -> T) -> (Rig, T) {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    rig.run(&["audit"]);
    let backup = rig.back_up("a b");
    rig.await_health();
    let done = work(&rig, coins);
    rig.run(&["audit"]);
    rig.end("c", Signal::TERM);
    rig.power_off("c");
    rig.put_back(&backup, "a b");
    rig.start("a b");
    assert_eq!(recover(&rig, &[])["loss"], "unknown");
    (rig, done)
}

pub fn await_alarms(rig: &Rig) {
    until("both alarms", || {
        let status = String::from_utf8_lossy(&tallow(rig.dir(), &["status"]).stdout).into_owned();
        ["keeps records that the bank may lack", "keeps spends that the bank may lack", "no payment clears until"]
            .iter()
            .all(|it| status.contains(it))
    });
}

/// relic-3
#[test]
fn a_zone_that_returns_with_a_spend_that_was_given_up_keeps_it_until_it_is_pooled() {
    let (mut rig, paid) = with_a_spend_in_a_lost_zone();
    rig.start("c");
    await_alarms(&rig);
    // Its data outlasts a restart too.
    rig.end("c", Signal::KILL);
    assert_eq!(
        verdict(&rig.client_of("a"), &paid.spent, std::time::Duration::from_secs(3)),
        None,
        "a coin that a member knows to be spent clears"
    );
    let refused = tallow(rig.dir(), &["recover", "--accept-loss", "0"]);
    assert!(
        !refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("`--without c-"),
        "{refused:?}"
    );
    rig.start("c");
    await_alarms(&rig);
    let declined = tallow(rig.dir(), &["recover"]);
    let said = String::from_utf8_lossy(&declined.stdout);
    assert!(!declined.status.success() && said.starts_with("The bank is stopped, because"), "{said}");
    assert!(said.contains("c-store") && said.contains("    tallow recover --accept-loss 0\n"), "{said}");

    assert_eq!(recover(&rig, &[])["deficit"], 0);
    assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a coin that was spent clears again");
    rig.await_health();
    paid.still_stands(&rig.gateways());
    // The books have been raised, so its new coins overdraw nothing.
    Paid::new(&rig.client(), paid.coins);
    rig.run(&["audit"]);
}

/// relic-20
#[test]
fn a_coin_that_both_histories_honoured_shows_as_a_deficit() {
    let (mut rig, first) = with_a_spend_in_a_lost_zone();
    let second = Paid::new(&rig.client_of("a"), first.spent.clone());
    rig.start("c");
    await_alarms(&rig);
    assert_eq!(recover(&rig, &[])["deficit"], 1);
    rig.await_health();
    [&first, &second].iter().for_each(|paid| paid.still_stands(&rig.gateways()));
    [first.coins, second.coins].into_iter().for_each(|coins| _ = Paid::new(&rig.client(), coins));
    let audit: Value = serde_json::from_str(&rig.run(&["audit", "--json"])).unwrap();
    assert_eq!(audit["money"]["deficit"], 1);
}

#[test]
fn nodes_that_are_given_up_unread_refill() {
    let (mut rig, paid) = with_a_spend_in_a_lost_zone();
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &["--without=c-store", "--without=c-sequencer"]);
    rig.await_health();
    Paid::new(&rig.client(), paid.spent);
    rig.run(&["audit"]);
}

/// crate-1
#[test]
fn a_spend_that_only_a_sequencers_folder_holds_is_kept() {
    let ((mut rig, paid), copy) = (with_a_spend_in_a_lost_zone(), TempDir::new().unwrap());
    copy_folder(&rig.node("c-sequencer").data_dir, copy.path());
    rig.erase("c");
    rig.start("c");
    rig.await_health();
    let flag = format!("--store-backup={}", copy.path().display());
    assert_eq!(recover(&rig, &[&flag])["backups_used"][0], "c-sequencer");
    assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a coin that was spent clears again");
    rig.await_health();
    paid.still_stands(&rig.gateways());
    rig.run(&["audit"]);
}

#[test]
fn after_a_power_cut_it_says_what_happened_and_names_one_command() {
    let mut rig = Rig::new(&[]);
    rig.issue(1);
    rig.power_off("all");
    rig.start("all");
    let mut said = String::new();
    until("a verdict with every node", || {
        said = String::from_utf8_lossy(&tallow(rig.dir(), &["recover"]).stdout).into_owned();
        said.contains("power cut")
    });
    assert!(said.contains("\n    tallow recover --disks-are-current\n"), "{said}");
    assert!(!said.contains("--accept-loss") && !said.contains("payouts") && said.lines().count() < 10, "{said}");
}

/// pool-4
#[test]
fn the_coins_of_two_histories_that_each_rotated_the_seed_all_clear() {
    let mut rig = Rig::new(&[]);
    rig.run(&["audit"]);
    let marks = ["admin", "vault", "treasury"].map(|folder| rig.dir().join(folder).join("seen.json"));
    let backup = rig.back_up("a b");
    let rotate_and_pay = |rig: &Rig| {
        rig.run(&["rotate", "seed"]);
        Paid::new(&rig.client(), rig.issue(1))
    };
    rig.await_health();
    let first = rotate_and_pay(&rig);
    rig.run(&["audit"]);
    let seed = tallow_setup::BankFolder::new(rig.dir()).unwrap().known_view().unwrap().active_epoch().seed;
    let lost = rig.back_up("c-store");
    rig.erase("c");
    rig.put_back(&backup, "a b");
    marks.iter().for_each(|mark| _ = std::fs::remove_file(mark));
    rig.start("all");
    recover(&rig, &["--without", &seed.to_string()]);
    rig.await_health();
    assert_eq!(verdict(&rig.client(), &first.coins, PATIENCE), Some(400), "the first rotation was not lost");
    let second = rotate_and_pay(&rig);

    let flag = format!("--store-backup={}", lost.folder.path().join("c-store").display());
    let report = recover(&rig, &[&flag]);
    rig.await_health();
    for paid in [first, second] {
        paid.still_stands(&rig.gateways());
        Paid::new(&rig.client(), paid.coins);
    }
    assert_eq!((&report["lost_keysets"], &report["deficit"]), (&Value::Array(Vec::new()), &0.into()));
    rig.run(&["audit"]);
}

/// pool-7
#[test]
fn a_pooled_seed_that_nobody_has_can_be_given_up_until_it_is_found() {
    let (mut rig, saved) = (Rig::new(&[]), TempDir::new().unwrap());
    let older = rig.issue(1);
    rig.run(&["audit"]);
    let (backup, folders) = (rig.back_up("a b"), ["admin", "vault", "treasury", "machines"]);
    folders.iter().for_each(|name| copy_folder(&rig.dir().join(name), &saved.path().join(name)));
    rig.await_health();
    rig.run(&["rotate", "seed"]);
    let stranded = Paid::new(&rig.client(), rig.issue(1)).coins;
    rig.run(&["audit"]);
    let (lost, found) = (rig.back_up("c-store"), saved.path().join("found"));
    copy_folder(&rig.dir().join("vault"), &found);
    rig.erase("c");
    rig.put_back(&backup, "a b");
    for name in folders {
        std::fs::remove_dir_all(rig.dir().join(name)).unwrap();
        copy_folder(&saved.path().join(name), &rig.dir().join(name));
    }
    rig.start("all");

    let (flag, mut seed) = (format!("--store-backup={}", lost.folder.path().join("c-store").display()), None);
    until("a signer to name the seed that it lacks", || {
        tallow(rig.dir(), &["recover", "--accept-loss=0", &flag]);
        let status = String::from_utf8_lossy(&tallow(rig.dir(), &["status"]).stdout).into_owned();
        seed = status
            .split_once("lacks the seed of epoch ")
            .and_then(|(_, rest)| rest.split_whitespace().nth(1))
            .map(String::from);
        seed.is_some()
    });
    let give_up = format!("--give-up={}", seed.unwrap());
    assert!(!tallow(rig.dir(), &["rotate", "seed", &format!("--give-up={}", "0".repeat(32))]).status.success());
    rig.run(&["rotate", "seed", &give_up]);
    rig.await_health();
    Paid::new(&rig.client(), older);
    rig.run(&["audit"]);
    let answer = verdict(&rig.client(), &stranded, std::time::Duration::from_secs(3));
    assert!(!matches!(answer, Some(200 | 400)), "a seed may turn up, so its coins get no final answer");

    rig.run(&["import-seeds", &found.to_string_lossy()]);
    assert!(!tallow(rig.dir(), &["rotate", "seed", &give_up]).status.success());
    rig.run(&["bundles"]);
    rig.await_health();
    // lever-6
    for gateway in ["a", "b", "c"].map(|zone| rig.client_of(zone)) {
        until("its keyset to be listed", || {
            gateway.keysets().into_result().unwrap().iter().any(|it| it.id == stranded[0].id)
        });
    }
    Paid::new(&rig.client(), stranded);
    let audit: Value = serde_json::from_str(&rig.run(&["audit", "--json"])).unwrap();
    assert_eq!(audit["epochs"][1]["books"]["outstanding"], 0, "{audit}");
}

/// The keys that can be read of a copy of a stopped store's folder, if it lacks this file.
fn keys_without(folder: &Path, file: &str) -> BTreeSet<(Key, EpochTable)> {
    let copy = TempDir::new().unwrap();
    copy_folder(folder, copy.path());
    _ = fs::remove_file(copy.path().join(file));
    let disk = std::sync::Arc::new(tallow_disk::OsDisk::new(copy.path()).unwrap());
    let mut engine = tallow_runs::Engine::open(disk, tallow_runs::Config::default()).unwrap();
    loop {
        match engine.remains(&[], true).export(Slots::ALL, tallow_runs::Cursor::START, usize::MAX) {
            Ok(chunk) => return chunk.records().map(|record| (record.key, record.epoch_table())).collect(),
            Err(damage) => engine.report_damage(damage),
        }
    }
}

/// Deletes the runs of some of a store's tables, which are given by their places in its list.
fn lose_tables(folder: &Path, lost: &[usize]) {
    let (all, names) = (keys_without(folder, "no file"), fs::read_dir(folder).unwrap());
    let tables = Vec::from_iter(BTreeSet::from_iter(all.iter().map(|(_, table)| *table)));
    let runs = names.map(|it| it.unwrap().file_name().into_string().unwrap()).filter(|name| name.ends_with(".run"));
    let is_lost = |(_, table): &(Key, EpochTable)| lost.iter().any(|at| tables[*at] == *table);
    let doomed = Vec::from_iter(runs.filter(|name| (&all - &keys_without(folder, name)).iter().any(is_lost)));
    assert!(doomed.len() >= lost.len());
    doomed.iter().for_each(|name| fs::remove_file(folder.join(name)).unwrap());
}

/// A bank whose three stores have lost these tables of a payment's records, to which its logs do not reach back.
fn with_damaged_stores(lost: [&[usize]; 3]) -> (Rig, Paid) {
    let mut rig = Rig::new(&[]);
    let paid = Paid::new(&rig.client(), rig.issue(255));
    // Each keyset has two tables.
    rig.run(&["rotate", "seed"]);
    until("the new keyset", || rig.issue(1)[0].id != paid.coins[0].id);
    rig.run(&["audit"]);
    rig.erase("sequencer");
    rig.start("sequencer");
    recover(&rig, &[]);
    rig.run(&["audit"]);
    rig.end("store", Signal::TERM);
    for (store, lost) in ["a-store", "b-store", "c-store"].into_iter().zip(lost) {
        lose_tables(&rig.node(store).data_dir, lost);
    }
    rig.start("store");
    (rig, paid)
}

/// shelf-4
#[test]
fn stores_that_are_all_damaged_in_different_tables_need_no_operator() {
    let (rig, paid) = with_damaged_stores([&[0], &[1], &[1]]);
    assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a spend is lost");
    paid.still_stands(&rig.gateways());
    rig.await_health();
    rig.run(&["audit", "--recount"]);
}

/// No store has all that another lacks, so they cannot mend each other (shelf-4).
#[test]
fn damaged_stores_that_have_every_record_between_them_are_recovered_with_no_loss() {
    let (rig, paid) = with_damaged_stores([&[0, 1], &[1, 2], &[2, 0]]);
    let report: Value = rig.run(&["recover", "--json"]).parse().unwrap();
    assert_eq!([&report["ending"], &report["loss"]], ["recovered", "nothing"]);
    assert_eq!(verdict(&rig.client(), &paid.spent, PATIENCE), Some(400), "a spend is lost");
    paid.still_stands(&rig.gateways());
    rig.run(&["audit", "--recount"]);
}

/// No feed lists such a deposit until it is sent again, and one whose report got no answer may never be (annal-3).
#[test]
fn a_pooled_deposit_stays_owed_beside_one_that_comes_during_the_hold() {
    use crate::{treasury::money, treasury::quote, treasury_losses::deposit};
    let (mut rig, ()) = with_work_in_a_lost_zone(|rig, _| deposit(rig, &quote(rig, 8), "pooled"));
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    deposit(&rig, &quote(&rig, 16), "new");
    rig.run(&["audit"]);
    rig.run(&["resume-mints"]);
    assert_eq!(money(&rig)["deposits_owed"], 24);
}
