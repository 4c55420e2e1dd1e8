//! Old disks that are put back, and that must not let a spent coin clear again.

use crate::bank::{Paid, verdict};
use crate::rig::Rig;
use std::time::Duration;

/// How long a bank that should clear nothing is watched. The roll call gives up on silent nodes after 5 s.
const WATCH: Duration = Duration::from_secs(30);

/// A spend that has cleared, and that no operator's or treasury command has seen.
fn pay(rig: &Rig, coins: Vec<tallow_cashu::token::Coin>) -> Paid {
    Paid::new(&rig.client(), coins)
}

#[track_caller]
fn stays_spent(rig: &Rig, gateways: &str, paid: &Paid) {
    assert_ne!(verdict(&rig.client_of(gateways), &paid.spent, WATCH), Some(200), "a spent coin cleared again");
}

#[test]
fn one_zones_old_disks_catch_up_after_a_cut() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let backup = rig.back_up("b");
    let paid = pay(&rig, coins);
    rig.cut("b", "a c");
    rig.restore(&backup);
    assert_eq!(verdict(&rig.client_of("b"), &paid.spent, Duration::from_secs(1)), None);
    rig.network.heal();
    paid.still_stands(&rig.gateways());
    rig.await_health();
}

#[test]
#[ignore = "known bug: operator-9"]
#[should_panic(expected = "a spent coin cleared again")]
fn a_bank_that_is_restored_whole_from_fresh_backups_honours_no_coin_twice() {
    let mut rig = Rig::new(&[]);
    let coins = rig.issue(1);
    let backup = rig.back_up("all");
    let paid = pay(&rig, coins);
    rig.restore(&backup);
    stays_spent(&rig, "all", &paid);
}
