//! A bank with `at_risk`, on real processes.

use crate::archive::Place;
use crate::archive_restores::{a_region_is_lost_under_load, with_bases_and_a_pruned_log, with_s3};
use crate::archive_s3::Server;
use crate::bank::{Bank, PATIENCE, Paid, succeed, until, verdict};
use crate::rig::Rig;
use std::fs;
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub fn limited_bank(place: &Place, at_risk: u64) -> Bank {
    let bank = Bank::start(&["--no-restart"]);
    bank.edit_plan(|plan| format!("{plan}\n[archive]\nurl = {:?}\nat_risk = {at_risk}\n", place.url()));
    bank.run(&["apply"]);
    assert_eq!(bank.led_status()["archive"]["at_risk"], at_risk);
    bank
}

#[test]
fn a_new_bank_keeps_to_the_limit_in_its_plan() {
    let (place, scratch) = (Place::new(), TempDir::new().unwrap());
    let plan = fs::read_to_string(Bank::start(&[]).dir().join("bank.toml")).unwrap();
    let plan = format!("{plan}\n[archive]\nurl = {:?}\nat_risk = 0\n", place.url());
    fs::write(scratch.path().join("bank.toml"), plan).unwrap();
    succeed(scratch.path(), &["init"]);
    let bank = Bank::start_in(scratch, &["--no-restart"]);
    let [held, coins] = [1, 2].map(|amount| bank.issue(amount));
    place.set_mounted(false);
    assert_eq!(verdict(&bank.client(), &held, Duration::from_secs(3)), None);
    place.set_mounted(true);
    assert_eq!(verdict(&bank.client(), &coins, PATIENCE), Some(200));
}

#[test]
fn after_a_power_cut_everywhere_it_clears_with_no_operator() {
    clears_after_power_cuts_within(PATIENCE);
}

#[test]
#[ignore = "needs a quiet machine"]
fn after_a_power_cut_everywhere_it_clears_within_ten_seconds() {
    clears_after_power_cuts_within(Duration::from_secs(10));
}

fn clears_after_power_cuts_within(limit: Duration) {
    let place = Place::new();
    let mut rig = Rig::take_over(limited_bank(&place, 0));
    for _ in 0..3 {
        let (paid, coins) = (Paid::new(&rig.client(), rig.issue(1)), rig.issue(2));
        rig.power_off("all");
        let started_at = Instant::now();
        rig.start("all");
        assert_eq!(verdict(&rig.client(), &coins, PATIENCE), Some(200));
        eprintln!("a payment cleared {:?} after the power returned", started_at.elapsed());
        assert!(started_at.elapsed() < limit);
        paid.still_stands(&rig.gateways());
    }
    rig.run(&["audit"]);
}

#[test]
#[ignore = "needs a quiet machine, and SeaweedFS"]
fn with_no_limit_a_lost_region_loses_under_a_second_of_payments() {
    let (plain, pruned) = (Place::new(), Place::new());
    let windows = [
        a_region_is_lost_under_load(Rig::new(&[&plain.flag()])),
        a_region_is_lost_under_load(with_bases_and_a_pruned_log(&pruned)),
        a_region_is_lost_under_load(with_s3(&Server::start())),
    ];
    assert!(windows.iter().all(|it| *it < Duration::from_secs(1)), "more than a second was lost: {windows:?}");
}

#[test]
fn backups_of_every_disk_are_not_taken_for_a_power_cut() {
    let place = Place::new();
    let mut rig = Rig::take_over(limited_bank(&place, 0));
    let (coins, backup) = (rig.issue(1), rig.back_up("all"));
    let paid = Paid::new(&rig.client(), coins);
    rig.restore(&backup);
    until("the bank to say that it has lost history", || {
        rig.status()["stoppages"].to_string().contains("history lost")
    });
    assert_eq!(verdict(&rig.client(), &paid.spent, Duration::from_secs(3)), None);
    rig.run(&["recover", "--accept-loss=0"]);
    paid.still_stands(&rig.gateways());
}

#[test]
fn payments_stop_at_the_limit_and_go_on_in_another_bucket_if_the_first_is_gone() {
    let (place, other) = (Place::new(), Place::new());
    let bank = limited_bank(&place, 10);
    let [within, beyond] = [8, 4].map(|amount| bank.issue(amount));
    // It exits only once all before it is archived.
    bank.run(&["apply"]);
    place.set_mounted(false);
    let paid = Paid::new(&bank.client(), within);
    assert_eq!(verdict(&bank.client(), &beyond, Duration::from_secs(5)), None);
    assert!(bank.led_status()["alarms"].to_string().contains("payments past `at_risk` wait"), "{}", bank.status());
    bank.edit_plan(|plan| plan.replace(&place.url(), &other.url()));
    // lever-10: nobody has made the new folder.
    bank.run(&["bundles", "--without=archive"]);
    bank.run(&["apply"]);
    paid.still_stands(&bank.gateways());
    bank.await_health();
}

#[test]
fn under_load_the_archive_is_moved_and_given_up() {
    let place = Place::new();
    let bank = limited_bank(&place, 0);
    bank.under_load(&bank.gateways(), || {
        bank.edit_plan(|plan| plan + "key_number = 2\n");
        bank.run(&["apply"]);
        bank.edit_plan(|plan| {
            plan.split("[archive]").next().unwrap().replace("[bank]\n", "[bank]\narchive = 'none'\n")
        });
        crate::bank::fail(bank.dir(), &["apply"], "archive.at_risk is now 0");
        assert!(bank.run(&["apply", "--overwrite"]).contains("lift the limit"));
    });
    Paid::new(&bank.client(), bank.issue(1));
    bank.await_health();
}
