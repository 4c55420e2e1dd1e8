//! An accepted loss leaves the keysets as they were, so that earlier requests and coins stay good.

use crate::bank::{PATIENCE, copy_folder, verdict};
use crate::rig::{Backup, Rig};
use crate::treasury_losses::{accept, await_loss, restore};
use serde_json::{Value, json};
use tallow_cashu::Code;
use tallow_wallet::{Outcome, Swap, random};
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

/// signet-1
#[test]
fn an_order_that_the_bank_and_the_treasury_have_both_lost_gives_the_same_token() {
    let mut rig = Rig::new(&[]);
    let backup = back_up_all(&mut rig);
    let first = rig.run(&["issue", "100", "--order=7"]);
    restore_all(&mut rig, &backup);
    assert!(rig.run(&["issue", "100", "--order=7"]) == first, "one order has two tokens");
}

/// signet-2, darn-1, darn-2
#[test]
fn a_restore_from_before_other_losses_honours_the_coins_issued_since() {
    let mut rig = Rig::new(&[]);
    let backup = back_up_all(&mut rig);
    let active = |rig: &Rig| rig.client().active_keyset().into_result().unwrap().info.id;
    let before = active(&rig);
    for _ in 0..2 {
        restore(&mut rig, &backup.0);
        accept(&rig, &["--accept-loss=100"]);
    }
    assert_eq!(active(&rig), before, "a loss has opened a keyset that no backup has");
    let coins = rig.issue(64);
    restore_all(&mut rig, &backup);
    let answer = verdict(&rig.client(), &coins, PATIENCE).unwrap();
    assert!(answer == 200, "a forgotten recovery strands its coins");
}

/// signet-5
#[test]
fn a_melt_with_change_whose_payout_is_on_file_is_not_refused_for_its_keyset() {
    let mut rig = Rig::new(&["--stores=3"]);
    let coins = Vec::from_iter((0..4).flat_map(|_| rig.issue((1 << 21) - 2)));
    let stores = Vec::from_iter(rig.pick("store").iter().map(|it| it.name.clone()).filter(|it| !it.ends_with('3')));
    let backup = rig.back_up(&stores.join(" "));
    let melts = Vec::from_iter(coins.chunks(1).map(|coin| {
        let half = coin[0].amount / 2;
        let terms = json!({ "amount": half, "unit": "sat", "request": "Alice" });
        let quote: Value = rig.client().post("/v1/melt/quote/treasury", &terms).into_result().unwrap();
        let swap = Swap::exchange(coin, coin[0].id, half, random).request();
        let melt = json!({ "quote": quote["quote"], "inputs": swap.inputs, "outputs": swap.outputs });
        let _: Value = rig.client().post("/v1/melt/treasury", &melt).into_result().unwrap();
        melt
    }));
    rig.await_health();
    rig.erase("sequencer");
    rig.put_back(&backup, &stores.join(" "));
    rig.start("all");
    accept(&rig, &["--accept-loss=100000000", "--last-payout=0"]);
    rig.await_health();
    for melt in melts {
        let answer: Outcome<Value> = rig.client().post("/v1/melt/treasury", &melt);
        assert!(!matches!(answer, Outcome::Refused(it) if it.is(Code::KeysetInactive)), "a paid melt gets 12002");
    }
}

/// sim-1774
#[test]
fn payments_clear_once_the_freezes_that_recover_lists_are_ended() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(64);
    rig.await_health();
    rig.run(&["freeze", "1"]);
    let backup = rig.back_up("all");
    rig.restore(&backup);
    await_loss(&rig);
    let report = rig.run(&["recover", "--accept-loss=100"]);
    for (end, _) in report.match_indices(" is frozen") {
        rig.run(&["unfreeze", report[..end].rsplit(' ').next().unwrap()]);
    }
    assert!(report.contains("epoch 1 is frozen"), "the freeze is not listed: {report}");
    rig.await_health();
    assert_eq!(verdict(&rig.client(), &coins, PATIENCE).unwrap(), 200);
}
