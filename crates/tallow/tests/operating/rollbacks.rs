//! Old and altered disks, which must not let a spent coin clear again.

use crate::archive::{Place, await_archived};
use crate::bank::{Paid, copy_folder, tallow, until, verdict, within};
use crate::rig::Rig;
use crate::treasury_commands::{melt, try_melt};
use crate::treasury_losses::{accept, listed};
use rustix::process::Signal;
use std::fs;
use std::time::Duration;
use tallow_wallet::{Swap, random};
use tempfile::TempDir;

/// How long a bank that should clear nothing is watched. The roll call gives up on silent nodes after 5 s.
const WATCH: Duration = Duration::from_secs(30);

#[track_caller]
fn stays_spent(rig: &Rig, gateways: &str, paid: &Paid) {
    assert_ne!(verdict(&rig.client_of(gateways), &paid.spent, WATCH), Some(200), "a spent coin cleared again");
}

#[test]
fn one_zones_old_disks_catch_up_after_a_cut() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let backup = rig.back_up("b");
    let paid = Paid::new(&rig.client(), coins);
    rig.cut("b", "a c");
    rig.restore(&backup);
    assert_eq!(verdict(&rig.client_of("b"), &paid.spent, Duration::from_secs(1)), None);
    rig.network.heal();
    paid.still_stands(&rig.gateways());
    rig.await_health();
}

/// operator-9: a restore was noticed only if its backups were over ten minutes old.
#[test]
fn a_bank_that_is_restored_whole_from_fresh_backups_honours_no_coin_twice() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let backup = rig.back_up("all");
    let paid = Paid::new(&rig.client(), coins);
    rig.restore(&backup);
    stays_spent(&rig, "all", &paid);
}

/// operator-9: the bank stopped, but `recover` found all that anyone remembered on the stores.
#[test]
fn a_whole_restore_whose_stores_are_ahead_of_its_logs_is_not_said_to_lose_nothing() {
    let mut rig = Rig::new(&[]);
    let logs = rig.back_up("sequencer");
    let coins = rig.issue(1);
    let backup = rig.back_up("all");
    Paid::new(&rig.client(), coins);
    rig.put_back(&backup, "all");
    rig.put_back(&logs, "sequencer");
    rig.start("all");
    until("every store to be heard", || {
        let report = tallow(rig.dir(), &["recover", "--dry-run", "--json", "--disks-are-current"]).stdout;
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap_or_default();
        let is_complete = report["silent"].as_array().is_some_and(Vec::is_empty);
        assert!(!is_complete || report["loss"] == "unknown" && report["ending"] == "declined", "{report}");
        is_complete
    });
}

/// leads-1: the restored sequencers took the nodes that they refused for silent, and went on.
#[test]
fn images_from_before_new_certificates_do_not_shut_out_the_nodes_that_remember() {
    let imaged = "a-gateway a-sequencer b c";
    let mut rig = Rig::new(&[]);
    let (coins, bundles) = (rig.issue(1), TempDir::new().unwrap());
    let backup = rig.back_up(imaged);
    copy_folder(&rig.dir().join("machines"), bundles.path());
    rig.await_health();
    // The fourth step waits until every node has taken the third, which drops the old authority.
    (0..4).for_each(|_| _ = rig.run(&["rotate", "certificates"]));
    let paid = Paid::new(&rig.client(), coins);
    paid.still_stands(&rig.gateways());

    rig.put_back(&backup, imaged);
    for node in rig.pick(imaged) {
        let bundle = format!("{}/{}", node.zone, node.name);
        copy_folder(&bundles.path().join(&bundle), &rig.dir().join("machines").join(&bundle));
    }
    rig.start(imaged);
    stays_spent(&rig, "b", &paid);
}

/// fork-known-3: the copy of the marker vouched for the copy of the disk.
#[test]
fn a_disk_that_comes_back_with_its_memory_folder_waits_for_the_zone_that_knows() {
    old_disk_and_memory_wait(false, false, WATCH);
}

/// fork-known-3: nothing but the archive can tell an image from a pause.
#[test]
fn a_machine_that_is_resumed_from_an_image_waits_for_the_zone_that_knows() {
    old_disk_and_memory_wait(true, true, WATCH);
}

#[test]
#[ignore = "known bug: kb-9"]
#[should_panic(expected = "a spent coin cleared again")]
fn without_an_archive_a_machine_that_is_resumed_from_an_image_waits_too() {
    old_disk_and_memory_wait(true, false, crate::bank::PATIENCE);
}

#[test]
#[ignore = "known bug: kb-8"]
#[should_panic(expected = "a spent coin cleared again")]
fn backups_that_an_operator_wrongly_calls_current_free_no_coin() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let (desk, backup) = (crate::keys::copy_of(&rig, &["admin"]), rig.back_up("all"));
    Paid::new(&rig.client(), coins.clone());
    rig.restore(&backup);
    within(crate::bank::PATIENCE, || tallow(desk.path(), &["recover", "--disks-are-current"]).status.success());
    assert_ne!(verdict(&rig.client(), &coins, crate::bank::PATIENCE), Some(200), "a spent coin cleared again");
}

fn old_disk_and_memory_wait(is_whole_machine: bool, has_archive: bool, watch: Duration) {
    let place = Place::new();
    let mut rig = if has_archive { Rig::new(&[&place.flag()]) } else { Rig::new(&[]) };
    let (coins, image) = (rig.issue(1), TempDir::new().unwrap());
    let memory = rig.node("b-sequencer").memory_dir.unwrap();
    // Every sequencer then holds the coin, and zone c misses its spend.
    rig.run(&["audit"]);
    rig.end("c", Signal::TERM);
    rig.end("b", Signal::TERM);
    let backup = rig.back_up("b");
    copy_folder(&memory, image.path());
    rig.start("b");
    let paid = Paid::new(&rig.client_of("a"), coins);
    if has_archive {
        await_archived(&rig);
    }

    rig.end("a", Signal::KILL);
    if is_whole_machine {
        // An image keeps the boot id and the inodes, so only the files' contents go back.
        rig.end("b", Signal::KILL);
        for node in rig.pick("b").iter().filter(|node| node.data_dir.exists()) {
            fs::remove_dir_all(&node.data_dir).unwrap();
            copy_folder(&backup.folder.path().join(&node.name), &node.data_dir);
        }
        fs::copy(image.path().join("marker"), memory.join("marker")).unwrap();
    } else {
        rig.put_back(&backup, "b");
        copy_folder(image.path(), &memory);
        fs::set_permissions(&memory, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
    }
    rig.start("b c");
    assert_ne!(verdict(&rig.client_of("b"), &paid.spent, watch), Some(200), "a spent coin cleared again");
}

#[test]
#[ignore = "known bug: kb-17"]
#[should_panic(expected = "a coin was paid out twice")]
fn without_an_archive_a_lost_melt_is_not_paid_again() {
    let mut rig = Rig::new(&[]);
    let (coins, backup) = (rig.issue(8), rig.back_up("all"));
    melt(&rig, &coins, "DE01");
    until("the payout", || listed(&rig, "payouts", 0).len() == 1);
    rig.restore(&backup);
    accept(&rig, &["--accept-loss=0", "--last-payout=1"]);
    assert!(try_melt(&rig.client(), &coins, "DE02").into_result().is_err(), "a coin was paid out twice");
}

/// fork-known-4
#[test]
fn a_record_that_changed_on_one_store_under_a_good_checksum_frees_no_coin() {
    const CRC_32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xdb, 0x01];
    let mut rig = Rig::new(&[]);
    let (coins, client) = (rig.issue(1), rig.client_of("a"));
    let keyset = client.active_keyset().into_result().unwrap();
    let swap = Swap::exchange(&coins, keyset.info.id, 1, random);
    client.swap(&swap, &keyset).into_result().unwrap();
    // The audit waits until every store has the record, and a gentle stop writes it to a run.
    rig.run(&["audit"]);
    rig.end("a-store", Signal::TERM);

    let mut changed = 0;
    for file in fs::read_dir(rig.node("a-store").data_dir).unwrap().map(|entry| entry.unwrap().path()) {
        let mut bytes = fs::read(&file).unwrap();
        // A serial's row is its key, one byte, and the spend id.
        if let Some(at) = bytes.windows(32).position(|window| window == swap.id().0.0) {
            bytes[at - 6..].iter_mut().zip(CRC_32_POLYNOMIAL).for_each(|(byte, change)| *byte ^= change);
            fs::write(&file, bytes).unwrap();
            changed += 1;
        }
    }
    assert_eq!(changed, 1);
    rig.start("a-store");
    // A signer asks another zone's store whenever its own is late.
    let clears = within(WATCH, || verdict(&client, &coins, WATCH) == Some(200));
    assert!(!clears, "a spent coin cleared again");
}
