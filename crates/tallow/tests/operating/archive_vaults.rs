//! Restores with a copy of the vault that is older than the archive.

use crate::archive::Place;
use crate::at_risk::limited_bank;
use crate::bank::{Paid, copy_folder, fail};
use crate::keys::copy_of;
use crate::rig::Rig;
use std::fs;

/// Loses the region after a whole `rotate certificates`, and puts back the vault from after so many of its steps.
fn lose_with_vault_of_step(place: &Place, step: usize) -> (Rig, Paid) {
    let bank = limited_bank(place, 0);
    let paid = Paid::new(&bank.client(), bank.issue(1));
    let rotate = |_| _ = bank.run(&["rotate", "certificates"]);
    (0..step).for_each(rotate);
    let backup = copy_of(&bank, &["vault"]);
    (step..3).for_each(rotate);
    let mut rig = Rig::take_over(bank);
    rig.erase("all");
    ["vault", "admin", "auditor", "machines"].iter().for_each(|part| fs::remove_dir_all(rig.dir().join(part)).unwrap());
    copy_folder(&backup.path().join("vault"), &rig.dir().join("vault"));
    (rig, paid)
}

/// The archived books revoke the old authority, and with it every node whose bundle that has signed (steward-1).
#[test]
fn a_restore_takes_the_later_steps_of_a_rotation_from_the_archive() {
    let place = Place::new();
    let (mut rig, paid) = lose_with_vault_of_step(&place, 1);
    place.set_mounted(false);
    rig.run(&["bundles"]);
    place.set_mounted(true);
    fail(rig.dir(), &["recover", "--archive-is-current"], "no longer trusts the certificates");
    rig.run(&["bundles"]);
    rig.start("all");
    rig.run(&["recover", "--archive-is-current"]);
    paid.still_stands(&rig.gateways());
}

#[test]
fn a_restore_with_a_vault_that_lacks_the_authority_is_told_to_replace_it() {
    let place = Place::new();
    let (mut rig, paid) = lose_with_vault_of_step(&place, 0);
    fail(rig.dir(), &["bundles"], "the bank's log trusts a certificate authority whose key it lacks");
    rig.run(&["rotate", "certificates", "--at-once"]);
    rig.run(&["bundles"]);
    rig.start("all");
    rig.run(&["recover", "--archive-is-current"]);
    paid.still_stands(&rig.gateways());
}
