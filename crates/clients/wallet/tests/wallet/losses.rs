//! The words find what a wallet earns after the bank has lost some of its outputs (basket-1).

use super::*;

/// Each token of this amount takes 15 counters.
const WIDE: u64 = (1 << 15) - 1;

/// The user earns so many wide tokens, and the bank is recovered without their outputs.
fn lose(bank: &mut Bank, user: &mut User, tokens: usize) {
    let before = bank.signed.clone();
    (0..tokens).for_each(|_| user.fund(bank, WIDE));
    bank.signed = before;
    bank.generation += 1;
}

fn by_words(bank: &mut Bank) -> u128 {
    User::restore(bank, 2, Origin::Current, 300).available()
}

#[test]
fn the_words_find_what_is_earned_after_each_of_several_losses() {
    for losses in [&[0][..], &[19], &[20], &[80], &[12, 12], &[21, 0, 21], &[21, 5, 17]] {
        let (mut bank, _, mut user) = world(0);
        user.fund(&mut bank, 7);
        for &tokens in losses {
            lose(&mut bank, &mut user, tokens);
            user.restart(&mut bank);
        }
        user.fund(&mut bank, 500);
        assert_eq!(user.available(), 507 + losses.iter().sum::<usize>() as u128 * u128::from(WIDE));
        assert_eq!(by_words(&mut bank), 507, "{losses:?}");
    }
}

#[test]
fn a_short_hole_leaves_the_coins_where_other_wallets_find_them() {
    let (mut bank, _, mut user) = world(0);
    lose(&mut bank, &mut user, 19);
    user.restart(&mut bank);
    user.fund(&mut bank, 500);
    // A wallet that knows of no generations walks from no floor.
    bank.generation = 0;
    assert_eq!(by_words(&mut bank), 500);
}

#[test]
fn coins_that_were_earned_before_the_wallet_heard_of_the_loss_are_moved() {
    for has_rotated in [false, true] {
        let (mut bank, _, mut user) = world(0);
        lose(&mut bank, &mut user, 21);
        user.fund(&mut bank, 500);
        if has_rotated {
            bank.now += 1;
            bank.rotate();
        }
        user.restart(&mut bank);
        assert!(user.wallet.is_up_to_date());
        assert_eq!(by_words(&mut bank), 500, "{has_rotated}");
    }
}

#[test]
fn a_backup_or_a_snapshot_from_before_the_loss_finds_the_coins_on_both_sides_of_it() {
    let (mut bank, _, mut lost) = world(0);
    let backup = lost.copy_of_disk();
    lost.fund(&mut bank, 7);
    lose(&mut bank, &mut lost, 21);
    lost.restart(&mut bank);
    lost.fund(&mut bank, 500);
    for mut copy in [User::open(&mut bank, backup.copy()), User::noticed_copy(&mut bank, backup)] {
        assert_eq!(copy.available(), 507);
    }
}

#[test]
fn a_power_cut_at_any_write_of_a_recount_hides_no_coin() {
    for writes in (0..).step_by(3) {
        let (mut bank, _, mut user) = world(0);
        lose(&mut bank, &mut user, 21);
        user.fund(&mut bank, 500);
        user.disk.fail_after(writes);
        let mut cuts = 0;
        insist(&mut user, &mut bank, &mut cuts, super::treasury::check_all);
        assert_eq!(by_words(&mut bank), 500, "{writes}");
        if cuts == 0 {
            break;
        }
    }
}
