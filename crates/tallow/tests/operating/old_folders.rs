//! Operators' folders from before every sequencer was replaced.

use crate::bank::{Bank, fail, succeed};
use crate::changes::{machine, without_machine};
use crate::keys::copy_of;
use std::fs;

/// tools-3: commands dialled only the members in `admin/`. tools-9: a gateway's answer passed for the log's.
#[test]
fn an_old_folder_finds_the_bank_by_a_new_plan_and_writes_no_bundles_by_an_old_one() {
    let bank = Bank::start(&[]);
    bank.edit_plan(|plan| plan + &machine("web1", "a", &["gateway"]) + &machine("web2", "b", &["gateway"]));
    bank.apply();
    let (desk, backup) = (copy_of(&bank, &["admin"]), copy_of(&bank, &["vault"]));
    for zone in ["a", "b", "c"] {
        let new = machine(&format!("{zone}2"), zone, &["signer", "sequencer", "store"]);
        bank.edit_plan(|plan| without_machine(&plan, zone) + &new);
        bank.apply();
    }
    fail(backup.path(), &["bundles"], "which has been removed");
    assert!(!backup.path().join("machines").exists());

    for folder in [&desk, &backup] {
        fs::copy(bank.dir().join("bank.toml"), folder.path().join("bank.toml")).unwrap();
    }
    succeed(desk.path(), &["status", "--wait=1min"]);
    succeed(desk.path(), &["freeze", "1"]);
    crate::bank::until("the old vault to catch up", || {
        crate::bank::tallow(backup.path(), &["bundles"]).status.success()
    });
    assert!(backup.path().join("machines/a2/a2-sequencer").exists());
}
