//! Moves of the archive, and drills beside a live one, on real processes.

use crate::archive::{Place, await_archived, verification};
use crate::at_risk::limited_bank;
use crate::bank::{Bank, Paid, TALLOW, copy_folder, fail, tallow, until};
use crate::rig::Rig;
use rustix::process::Signal;
use std::fs;
use std::process::Command;
use tallow_archive::Archive;
use tallow_protocol::Generation;
use tallow_setup::ArchiveAccess;

/// The archive that the bundles name just now.
fn archive(bank: &Bank) -> Archive {
    ArchiveAccess::read(&bank.dir().join("machines/a/a-sequencer")).unwrap().unwrap().open().unwrap()
}

fn rename(bank: &Bank, from: &Place, to: &Place) {
    bank.edit_plan(|plan| plan.replace(&from.url(), &to.url()));
}

/// ark-5, shift-1, relic-7
#[test]
fn the_old_archive_is_marked_after_a_mistyped_url_and_from_a_folder_that_never_knew_it() {
    let [old, mistyped, new] = [(); 3].map(|()| Place::new());
    let bank = limited_bank(&old, 0);
    let left = archive(&bank);
    rename(&bank, &old, &mistyped);
    fail(bank.dir(), &["bundles"], "only `tallow apply` moves the archive");
    rename(&bank, &mistyped, &new);
    fs::remove_dir_all(bank.dir().join("admin")).unwrap();
    bank.run(&["apply"]);
    assert!(left.tip().unwrap().state.is_abandoned);
    bank.await_health();
    assert_eq!(verification(&bank)["sound"], true);
}

/// After a restore the log no longer leads back to the bank's first day, so the new place is incomplete until it has bases (ebb-3).
#[test]
fn a_region_that_is_lost_while_the_new_place_lacks_its_bases_loses_no_spend() {
    let [old, new] = [(); 2].map(|()| Place::new());
    let mut rig = Rig::take_over(limited_bank(&old, 0));
    let early = Paid::new(&rig.client(), rig.issue(1));
    let coins = rig.issue(1);
    rig.erase("all");
    rig.start("all");
    rig.run(&["recover", "--archive-is-current"]);
    // A file in place of this folder keeps the stores from writing any piece.
    let key = fs::read_dir(old.folder()).unwrap().next().unwrap().unwrap().file_name();
    fs::create_dir_all(new.folder().join(&key)).unwrap();
    fs::write(new.folder().join(&key).join("rows-1"), []).unwrap();
    let earlier = fs::read(rig.dir().join("vault/archive.json")).unwrap();
    rename(&rig, &old, &new);
    assert!(rig.run(&["apply"]).contains("uses both archives"));
    // No command has to wait for the end of the move, nor ends it early.
    rig.run(&["bundles"]);
    // Nor does the move pass for another operator's change, if this one redirects it.
    let third = Place::new();
    rename(&rig, &new, &third);
    rig.run(&["apply", "--dry-run"]);
    rename(&rig, &third, &new);
    // Another operator's vault has never heard of the move, and may not know the old place either (digger-1).
    fs::remove_file(rig.dir().join("vault/archive-former.json")).unwrap();
    fail(rig.dir(), &["apply"], "vault/ lacks the archive that the bank is leaving");
    tallow_setup::write_atomically(&rig.dir().join("vault/archive.json"), &earlier).unwrap();
    rig.run(&["apply"]);
    let late = Paid::new(&rig.client(), coins);
    rig.erase("all");
    rig.start("all");
    fail(rig.dir(), &["recover", "--accept-loss=0"], "the one that it was leaving has every spend");
    rig.end("all", Signal::KILL);
    rename(&rig, &new, &old);
    rig.run(&["bundles"]);
    rig.start("all");
    rig.run(&["recover", "--accept-loss=0", "--skip-damaged-objects"]);
    [early, late].iter().for_each(|paid| paid.still_stands(&rig.gateways()));
}

/// The nodes would leave the archive for one that the log cannot name, and at `at_risk = 0` could commit no move there (steward-6).
#[test]
fn no_bundle_names_an_empty_place_while_the_bank_has_no_leader() {
    let place = Place::new();
    let mut rig = Rig::take_over(limited_bank(&place, 0));
    ["a-sequencer", "b-sequencer"].into_iter().for_each(|name| rig.end(name, Signal::KILL));
    rig.edit_plan(|plan| plan.replace("[archive]\n", "[archive]\nkey_number = 2\n"));
    fail(rig.dir(), &["bundles"], "only `tallow apply` moves the archive");
}

/// ark-11
#[test]
fn the_bank_does_not_move_to_a_place_in_which_a_drill_has_run() {
    let [spare, live] = [(); 2].map(|()| Place::new());
    let bank = limited_bank(&spare, 0);
    let drilled = archive(&bank);
    rename(&bank, &spare, &live);
    bank.run(&["apply"]);
    drilled.close(Generation { number: 1, nonce: 7 }).unwrap().unwrap();
    rename(&bank, &live, &spare);
    fail(bank.dir(), &["apply", "--patience=10s"], "holds another history of this bank");
    Paid::new(&bank.client(), bank.issue(1));
}

/// ark-13, ark-17
#[test]
fn a_drill_from_a_folder_that_once_named_the_live_archive_writes_nothing_there() {
    let [live, copy] = [(); 2].map(|()| Place::new());
    let mut rig = Rig::new(&[&live.flag()]);
    let paid = Paid::new(&rig.client(), rig.issue(1));
    await_archived(&rig);
    rig.erase("all");
    let before = live.objects("log");
    copy_folder(&live.folder(), &copy.folder());
    rig.start("all");
    rename(&rig, &live, &copy);
    fail(rig.dir(), &["recover", "--accept-loss=0"], "is not the one in bank.toml");
    rig.end("all", Signal::KILL);
    rig.run(&["bundles"]);
    rig.start("all");
    rig.run(&["recover", "--accept-loss=0"]);
    rig.run(&["apply"]);
    paid.still_stands(&rig.gateways());
    assert_eq!(live.objects("log"), before);
}

/// ark-16
#[test]
fn a_store_whose_bundle_names_the_old_archive_raises_an_alarm() {
    let [old, new] = [(); 2].map(|()| Place::new());
    let bank = limited_bank(&old, 0);
    let path = bank.dir().join("machines/a/a-store/archive.json");
    let stale = fs::read(&path).unwrap();
    rename(&bank, &old, &new);
    bank.run(&["apply"]);
    tallow_setup::write_atomically(&path, &stale).unwrap();
    until("an alarm", || bank.status()["alarms"].to_string().contains("its bundle lacks the archive"));
}

#[test]
fn no_bundle_names_a_place_that_apply_cannot_reach_or_lacks_the_archive_that_a_limit_needs() {
    let place = Place::new();
    let bank = limited_bank(&place, 0);
    bank.edit_plan(|plan| plan.replace(&place.url(), &format!("{}/not/mounted", place.url())));
    fail(bank.dir(), &["apply", "--patience=10s"], "cannot write to");
    bank.edit_plan(|plan| plan.split("[archive]").next().unwrap().replace("[bank]\n", "[bank]\narchive = 'none'\n"));
    fail(bank.dir(), &["bundles", "--without=archive"], "`at_risk` is set");
    Paid::new(&bank.client(), bank.issue(1));
}

/// A bank that has stopped archiving to this place, which its sequencers' bundles still name.
pub fn bank_with_stale_bundles(place: &Place) -> Bank {
    let bank = Bank::start(&[]);
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\n", place.url()));
    bank.run(&["apply"]);
    let paths = ["a", "b", "c"].map(|zone| bank.dir().join(format!("machines/{zone}/{zone}-sequencer/archive.json")));
    let stale = fs::read(&paths[0]).unwrap();
    bank.edit_plan(|plan| plan.split("[archive]").next().unwrap().replace("[bank]\n", "[bank]\narchive = 'none'\n"));
    bank.run(&["apply"]);
    paths.iter().for_each(|path| tallow_setup::write_atomically(path, &stale).unwrap());
    until("three alarms", || bank.status()["alarms"].to_string().matches("that the bank has left").count() == 3);
    bank
}

/// attic-5
#[test]
fn no_command_waits_for_an_archive_that_the_bank_has_stopped() {
    let place = Place::new();
    bank_with_stale_bundles(&place).run(&["pause", "payouts"]);
}

/// hoist-3, cairn-8
#[test]
fn no_archive_is_verified_in_place_of_the_one_in_the_plan() {
    let [live, empty] = [(); 2].map(|()| Place::new());
    let bank = Bank::start(&[&live.flag()]);
    until("a sound archive", || verification(&bank)["sound"] == true);
    rename(&bank, &live, &empty);
    fail(bank.dir(), &["verify-archive"], "is not the one in bank.toml");
    rename(&bank, &empty, &live);
    bank.edit_plan(|plan| plan.replace("[archive]\n", "[archive]\nkey_number = 2\n"));
    fail(bank.dir(), &["verify-archive"], "is not the one in bank.toml");
}

/// hoist-4
#[test]
fn giving_up_one_name_of_an_archive_does_not_advise_deleting_it() {
    let [place, link] = [(); 2].map(|()| Place::new());
    let mut rig = Rig::new(&[&place.flag()]);
    await_archived(&rig);
    rig.end("all", Signal::KILL);
    _ = fs::remove_dir(link.folder());
    std::os::unix::fs::symlink(place.folder(), link.folder()).unwrap();
    rename(&rig, &place, &link);
    let said = String::from_utf8(tallow(rig.dir(), &["bundles", "--without=archive"]).stderr).unwrap();
    assert!(said.contains("if it is only another name of the same bucket or folder, delete nothing"), "{said}");
}

/// hoist-5
#[test]
fn a_copy_of_an_archive_that_was_being_left_can_be_restored_on_an_operators_word() {
    let [old, new, copy] = [(); 3].map(|()| Place::new());
    let mut rig = Rig::take_over(limited_bank(&old, 0));
    let paid = Paid::new(&rig.client(), rig.issue(1));
    rename(&rig, &old, &new);
    rig.run(&["apply"]);
    rig.erase("all");
    copy_folder(&old.folder(), &copy.folder());
    rename(&rig, &new, &copy);
    rig.run(&["bundles"]);
    rig.start("all");
    let mut recover = Command::new(TALLOW);
    recover.current_dir(rig.dir()).args([
        "recover",
        "--accept-loss=0",
        "--changes-are-current",
        "--skip-damaged-objects",
    ]);
    let mut recover = tallow::Process::spawn(&mut recover).unwrap();
    until("the recovery to end", || !recover.is_running());
    paid.still_stands(&rig.gateways());
}

/// An earlier release's bundle may name an archive that release 0.5.0 has stopped (attic-6).
#[test]
fn a_bundle_without_a_stamp_begins_no_archive_unless_an_upgrade_has_brought_it() {
    for is_from_upgrade in [false, true] {
        let (place, mut rig) = (Place::new(), Rig::new(&[]));
        rig.end("all", Signal::TERM);
        rig.edit_plan(|plan| plan + &place.section());
        fs::create_dir(place.folder()).unwrap();
        rig.run(&["bundles"]);
        let folder = tallow_setup::BankFolder::new(rig.dir()).unwrap();
        for file in folder.bundle_paths().unwrap().iter().map(|it| it.join("archive.json")).filter(|it| it.exists()) {
            let unstamped = fs::read_to_string(&file).unwrap().replace("is_stamped", "unread");
            tallow_setup::write_atomically(&file, unstamped.as_bytes()).unwrap();
        }
        is_from_upgrade.then(|| folder.stage(TALLOW.as_ref()).unwrap());
        rig.start("all");
        if !is_from_upgrade {
            until("the alarm", || rig.status()["alarms"].to_string().contains("run `tallow bundles`"));
            // A command that waits for the archive knows that there is none.
            rig.run(&["pause", "payouts"]);
            rig.run(&["resume", "payouts"]);
            assert_eq!(fs::read_dir(place.folder()).unwrap().count(), 0, "an old bundle began an archive");
            rig.run(&["bundles"]);
        }
        until("a sound archive", || verification(&rig)["sound"] == true);
    }
}
