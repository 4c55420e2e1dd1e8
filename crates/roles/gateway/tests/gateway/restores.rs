//! A gateway that keeps running while the rest of the bank is restored from backups.

use crate::rig::{Rig, body, keyset};
use serde_json::{Value, json};
use tallow_cashu::Hex;
use tallow_protocol::{Command, Machine};

/// The ids of the keysets that the gateway lists as active.
fn active(rig: &mut Rig) -> Vec<Value> {
    let page = body(&rig.get("/v1/keysets", false));
    let keysets = page["keysets"].as_array().expect("it lists the keysets");
    keysets.iter().filter(|it| it["active"] == true).map(|it| it["id"].clone()).collect()
}

/// Loses a history with this many recoveries and a new seed. The operator says that the disks are current, so the bank goes
/// on in the backups' generation.
fn check_listing_after_a_restore(lost_recoveries: u32) {
    let mut rig = Rig::new();
    let backup = rig.view.clone();
    rig.view.generation.number += lost_recoveries;
    rig.view.apply(100, &Command::Reseed(Hex([9; _])));
    rig.run(1000);
    let [restored, lost] = [&backup, &rig.view].map(|view| json!(keyset(view.active_epoch().number)));
    assert_ne!(restored, lost);
    assert_eq!(active(&mut rig), [lost]);

    rig.view = backup;
    rig.signers.iter_mut().for_each(|signer| signer.boot += 1);
    rig.run(30_000);
    assert!(rig.gateway.is_ready());
    assert_eq!(active(&mut rig), [restored], "the gateway does not list the restored bank's active keyset");
}

/// keyset-1
#[test]
fn a_gateway_that_runs_through_a_restore_lists_the_keyset_that_the_bank_signs_with() {
    check_listing_after_a_restore(0);
}

/// roll-4
#[test]
fn a_gateway_forgets_the_keyset_of_a_lost_history_that_had_a_recovery() {
    check_listing_after_a_restore(1);
}

/// late-3
#[test]
fn a_recovered_bank_whose_time_is_epochs_behind_says_that_its_list_may_be_short() {
    let mut rig = Rig::new();
    (rig.view.generation.number, rig.lag) = (1, 3600);
    rig.run(2000);
    assert_eq!(body(&rig.get("/v1/time", false))["lag"], 3600);
    assert_eq!(
        body(&rig.get("/v1/keysets", false))["current"],
        false,
        "a list that may lack keysets passes for current"
    );
}
