//! Restores that take care: a rehearsal, one after a new treasury key, and one while the bucket is away.

use crate::archive::{Place, await_archived};
use crate::bank::{PATIENCE, Paid, copy_folder, exactly, fail, until};
use crate::rig::Rig;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallow_wallet::{Swap, random};

/// A drill's signers have the real seeds, so whatever they signed would be money at the real bank (novice-2).
#[test]
fn a_drill_answers_retries_and_signs_no_new_coin_whatever_its_operator_does() {
    let [live, copy] = [(); 2].map(|()| Place::new());
    let mut rig = Rig::new(&[&live.flag()]);
    let (unspent, spent) = (rig.issue(1), rig.issue(1));
    let keyset = rig.client().active_keyset().into_result().unwrap().info.id;
    let [new, old] =
        [unspent, spent].map(|coins| json!(Swap::exchange(&coins, keyset, 1, random).request()).to_string());
    let first = crate::bank::answer(&rig.client(), old.as_bytes());
    await_archived(&rig);
    rig.erase("all");
    copy_folder(&live.folder(), &copy.folder());
    rig.start("all");
    let drill = ["recover", "--accept-loss=0", "--drill"];
    fail(rig.dir(), &drill, "the real bank's own archive");

    rig.end("all", Signal::KILL);
    rig.edit_plan(|plan| plan.replace(&live.url(), &copy.url()));
    rig.run(&["bundles"]);
    rig.start("all");
    let marks = |rig: &Rig| ["admin", "treasury"].map(|it| std::fs::read(rig.dir().join(it).join("seen.json")).ok());
    let real_marks = marks(&rig);
    assert!(rig.run(&drill).contains("restore drill"));
    rig.run(&["apply"]);
    assert!(rig.run(&["resume", "payments"]).contains("still records nothing"));
    assert_eq!(crate::bank::answer(&rig.client(), old.as_bytes()), first);
    until("the drill to turn a new swap away", || {
        let (status, body) = rig.client().attempt("/v1/swap", Some(new.as_bytes()), PATIENCE).unwrap();
        assert_eq!(status, 503);
        serde_json::from_slice::<Value>(&body).unwrap()["reason"] == "paused"
    });
    rig.run(&["audit", "--recount"]);
    // A mark of the drill would stop the real bank (steward-8).
    fail(rig.dir(), &["treasury", "payouts", "--after=0"], "restore drill");
    assert!(marks(&rig) == real_marks);
}

/// No guard can know every name of the real archive, so a drill must leave whichever it reads as it was (notary-2).
/// That holds too for its stores while they are empty (ferry-3), and for a later recovery of the drill (ferry-4).
#[test]
fn a_drill_that_reads_the_real_archive_under_another_name_leaves_the_real_bank_running() {
    let [live, alias] = [(); 2].map(|()| Place::new());
    let mut rig = Rig::new(&[&live.flag()]);
    rig.edit_plan(|plan| plan.replace("[archive]\n", "[archive]\nat_risk = 0\n"));
    rig.run(&["apply"]);
    assert_eq!(rig.led_status()["archive"]["at_risk"], 0);
    let first = live.objects("log").remove(0);
    let first_bytes = std::fs::read(&first).unwrap();
    rig.edit_plan(|plan| plan.replace("[archive]\n", "[archive]\nbase_every = '2s'\n"));
    rig.run(&["apply"]);
    until("the log to be pruned", || !first.exists());
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    rig.end("all", Signal::KILL);
    // This leaves something to prune.
    std::fs::create_dir_all(first.parent().unwrap()).unwrap();
    std::fs::write(&first, first_bytes).unwrap();
    let real = rig.dir().join("real");
    std::fs::create_dir(&real).unwrap();
    let parts = ["data", "admin", "machines", "vault"];
    parts.iter().for_each(|part| copy_folder(&rig.dir().join(part), &real.join(part)));
    let objects = || ["log", "bases", "pieces"].map(|kind| live.objects(kind));
    let before = objects();

    rig.erase("all");
    std::os::unix::fs::symlink(live.folder(), alias.folder()).unwrap();
    rig.edit_plan(|plan| plan.replace(&live.url(), &alias.url()));
    rig.run(&["bundles"]);
    rig.start("all");
    assert!(rig.run(&["recover", "--accept-loss=0", "--drill"]).contains("restore drill"));
    rig.run(&["apply"]);
    paid.still_stands(&rig.gateways());
    rig.run(&["audit", "--recount"]);
    assert_eq!(objects(), before, "the drill changed the real archive");
    rig.erase("sequencer");
    rig.start("sequencer");
    assert!(rig.run(&["recover", "--accept-loss=0"]).contains("restore drill"));
    rig.erase("all");
    assert_eq!(objects(), before, "the drill wrote to the real archive");

    for part in parts {
        std::fs::remove_dir_all(rig.dir().join(part)).unwrap();
        std::fs::rename(real.join(part), rig.dir().join(part)).unwrap();
    }
    rig.edit_plan(|plan| plan.replace(&alias.url(), &live.url()));
    rig.start("all");
    Paid::new(&rig.client(), rig.issue(1)).still_stands(&rig.gateways());
}

/// A restore trusts no treasury key that only the archive knows (novice-1).
#[test]
fn a_restore_from_a_vault_that_has_rotated_the_treasury_key_keeps_that_key() {
    let place = Place::new();
    let mut rig = Rig::new(&[&place.flag()]);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    rig.run(&["rotate", "treasury"]);
    await_archived(&rig);
    rig.erase("all");
    std::fs::remove_file(rig.dir().join("admin/seen.json")).unwrap();
    rig.start("all");
    let report = exactly(rig.dir(), &["recover", "--accept-loss=0"]);
    let said = String::from_utf8_lossy(&report.stdout);
    assert!(report.status.success() && said.contains("tallow resume payments"), "{said}");
    assert!(!said.contains("no treasury key works"), "{said}");
    rig.run(&["resume", "payments"]);
    paid.still_stands(&rig.gateways());
    rig.issue(1);
}

/// The flag would reopen the bank no sooner, and would hide the archive's later spends for good (steward-3).
#[test]
fn under_a_limit_an_archive_that_is_only_away_is_not_given_up() {
    let place = Place::new();
    let mut rig = Rig::take_over(crate::at_risk::limited_bank(&place, 0));
    let coins = rig.issue(1);
    let backup = rig.back_up("all");
    let paid = Paid::new(&rig.client(), coins);
    rig.put_back(&backup, "all");
    place.set_mounted(false);
    rig.start("all");
    fail(rig.dir(), &["recover", "--accept-loss=1", "--without=archive"], "once it is back");
    // The mount point alone is there (digger-2).
    std::fs::create_dir(place.folder()).unwrap();
    fail(rig.dir(), &["recover", "--accept-loss=1", "--without=archive"], "which is empty");
    std::fs::remove_dir_all(place.folder()).unwrap();
    place.set_mounted(true);
    until("a recovery", || crate::bank::tallow(rig.dir(), &["recover", "--accept-loss=1"]).status.success());
    paid.still_stands(&rig.gateways());
}
