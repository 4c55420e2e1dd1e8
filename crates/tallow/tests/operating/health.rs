//! A node that was not asked, a link that carries nothing and a disk that syncs nothing must not count as well.

use crate::bank::{Bank, Paid, tallow, until, verdict, within};
use crate::changes::machine;
use crate::keys::copy_of;
use crate::rig::Rig;
use rustix::process::Signal;
use std::path::Path;
use std::time::Duration;

/// How long the bank gets to notice a fault.
const GRACE: Duration = Duration::from_secs(15);

/// Whether `status` exits with 0 at any time soon, and says this. A busy machine can make it fail for a moment.
fn is_ever_green(folder: &Path, text: &str) -> bool {
    within(GRACE, || {
        let status = tallow(folder, &["status"]);
        status.status.success() && String::from_utf8_lossy(&status.stdout).contains(text)
    })
}

/// operator-2, desk-8
#[test]
fn gateways_that_an_old_plan_does_not_name_do_not_count_as_working() {
    let bank = Bank::start(&["--no-restart"]);
    let desk = copy_of(&bank, &["admin"]);
    bank.edit_plan(|plan| {
        let mut plan: toml::Table = plan.parse().unwrap();
        for machine in plan["machine"].as_array_mut().unwrap() {
            machine["node"].as_array_mut().unwrap().retain(|node| node["role"].as_str() != Some("gateway"));
        }
        plan.to_string() + &machine("web1", "a", &["gateway"]) + &machine("web2", "b", &["gateway"])
    });
    bank.apply();
    until("the old plan's verdict", || {
        let said = String::from_utf8(tallow(desk.path(), &["status"]).stdout).unwrap();
        assert!(!said.contains("CLEAR: no working gateway"), "{said}");
        said.contains("could not be asked") && !said.contains("NO PAYMENT COULD CLEAR")
    });
    ["web1-gateway", "web2-gateway"].iter().for_each(|name| bank.end(name, Signal::KILL));
    assert!(!tallow(bank.dir(), &["status"]).status.success());
    assert!(!is_ever_green(desk.path(), ""), "status is green with every gateway dead");
}

/// operator-13
#[test]
fn two_zones_that_cannot_reach_each_other_are_no_spare() {
    let rig = Rig::new(&[]);
    let zone_of = |status: &serde_json::Value| status["leader"].as_str().map(|name| name[..1].to_owned());
    let mut hub = None;
    until("status to say that the one zone which reaches both others is no spare, and why", || {
        let status = rig.status();
        let Some(leading) = zone_of(&status) else { return false };
        let ends: Vec<_> = ["a", "b", "c"].into_iter().filter(|zone| *zone != leading).collect();
        // A busy machine may move the lead to either end. The verdict then has another reason, so the cut moves too.
        if hub.as_ref() != Some(&leading) {
            rig.network.heal();
            rig.cut(ends[0], ends[1]);
            hub = Some(leading);
            return false;
        }
        let zone = status["zones"].as_array().unwrap().iter().find(|zone| zone["name"] == leading).unwrap();
        let is_deaf = |[one, other]: [&str; 2]| {
            zone["lacking"].to_string().contains(&format!("{one}-sequencer does not hear {other}-sequencer"))
        };
        zone["survives_loss"] == false && (is_deaf([ends[0], ends[1]]) || is_deaf([ends[1], ends[0]]))
    });
}

/// log-10
#[test]
fn a_signer_whose_disk_hangs_signs_nothing_without_writing_its_mark() {
    let mut rig = Rig::new(&[]);
    let coins = [(); 2].map(|()| rig.issue(1));
    rig.end("b-signer c-signer", Signal::TERM);
    Paid::new(&rig.client(), coins[0].clone());
    rig.set_sync_time("a-signer", Duration::from_hours(1));
    // The log ticks each second, so the signer has a new mark to sync.
    std::thread::sleep(GRACE);

    // signer-5
    assert!(rig.status().to_string().contains("disk does not answer"));
    let marks = || std::fs::read(rig.node("a-signer").data_dir.join("seen")).unwrap();
    let before = marks();
    let has_signed = verdict(&rig.client_of("a"), &coins[1], 2 * GRACE) == Some(200);
    let is_forgetful = has_signed && !within(Duration::from_secs(2), || marks() != before);
    rig.set_sync_time("a-signer", Duration::ZERO);
    assert!(!is_forgetful, "a signer signs what it cannot remember");
}

/// disks-3
#[test]
fn stores_whose_disks_hang_do_not_count_as_well() {
    let rig = Rig::new(&[]);
    rig.set_sync_time("store", Duration::from_hours(1));
    // The log ticks each second, so each store has a new mark to sync.
    std::thread::sleep(GRACE);
    let is_green = is_ever_green(rig.dir(), "");
    rig.set_sync_time("store", Duration::ZERO);
    assert!(!is_green, "status is green while no store can save anything");
    rig.await_health();
}
