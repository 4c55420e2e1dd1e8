//! The keyset that an accepted loss opens, when the operator's folder has gone back too.

use crate::bank::{PATIENCE, copy_folder, verdict};
use crate::rig::{Backup, Rig};
use crate::treasury_losses::{accept, restore};
use tempfile::TempDir;

const FOLDERS: [&str; 2] = ["admin", "treasury"];

fn back_up_all(rig: &mut Rig) -> (Backup, TempDir) {
    rig.issue(1024);
    rig.await_health();
    let saved = TempDir::new().unwrap();
    FOLDERS.iter().for_each(|name| copy_folder(&rig.dir().join(name), &saved.path().join(name)));
    (rig.back_up("all"), saved)
}

fn restore_all(rig: &mut Rig, (backup, saved): &(Backup, TempDir)) {
    restore(rig, backup);
    for name in FOLDERS {
        std::fs::remove_dir_all(rig.dir().join(name)).unwrap();
        copy_folder(&saved.path().join(name), &rig.dir().join(name));
    }
    accept(rig, &["--accept-loss=100"]);
}

#[test]
#[ignore = "known bug: signet-1"]
#[should_panic(expected = "one order has two tokens")]
fn an_order_that_the_bank_and_the_treasury_have_both_lost_gives_the_same_token() {
    let mut rig = Rig::new(&[]);
    let backup = back_up_all(&mut rig);
    let first = rig.run(&["issue", "100", "--order=7"]);
    restore_all(&mut rig, &backup);
    assert!(rig.run(&["issue", "100", "--order=7"]) == first, "one order has two tokens");
}

#[test]
#[ignore = "known bug: signet-2"]
#[should_panic(expected = "a forgotten recovery strands its coins")]
fn a_restore_from_before_other_losses_honours_the_coins_issued_since() {
    let mut rig = Rig::new(&[]);
    let backup = back_up_all(&mut rig);
    for _ in 0..2 {
        restore(&mut rig, &backup.0);
        accept(&rig, &["--accept-loss=100"]);
    }
    let coins = rig.issue(64);
    restore_all(&mut rig, &backup);
    let answer = verdict(&rig.client(), &coins, PATIENCE).unwrap();
    assert!(answer == 200, "a forgotten recovery strands its coins");
}
