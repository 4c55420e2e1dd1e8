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

/// The wallet earns tokens whose outputs the bank loses, and then withdraws all that it has, which takes no counter.
fn spend_what_was_lost(bank: &mut Bank, user: &mut User, tokens: usize) {
    let before = bank.signed.clone();
    (0..tokens).for_each(|_| user.fund(bank, 255));
    bank.signed = before;
    bank.generation += 1;
    user.restart(bank);
    let all = user.available().try_into().unwrap();
    let standing = user.order(bank, |shop| shop.withdraw(Some(&name("all")), all, "account"));
    assert_eq!((standing.unwrap(), user.available()), (Standing::Melted, 0));
}

fn assert_keeps_what_it_earns(bank: &mut Bank, user: &mut User, case: &str) {
    (0..3).for_each(|_| user.fund(bank, 255));
    assert_eq!(by_words(bank), 765, "{case}");
    let standing = user.order(bank, |shop| shop.withdraw(Some(&name("more")), 765, "account"));
    assert_eq!(standing.unwrap(), Standing::Melted, "{case}");
}

/// The bank would sign a lost output again, and that coin's serial may be spent (ebb-10).
#[test]
fn no_copy_of_a_wallet_uses_a_counter_whose_output_the_bank_has_lost() {
    for tokens in [1, 45] {
        for kind in ["words", "backup", "snapshot"] {
            let (mut bank, _, mut lost) = world(0);
            let disk = lost.copy_of_disk();
            spend_what_was_lost(&mut bank, &mut lost, tokens);
            let mut copy = match kind {
                "words" => User::restore(&mut bank, 2, Origin::Current, 300),
                "backup" => User::noticed_copy(&mut bank, disk),
                _ => User::open(&mut bank, disk),
            };
            assert_keeps_what_it_earns(&mut bank, &mut copy, &format!("{kind}, {tokens}"));
        }
    }
}

/// Releases up to 0.7.0 leave no signed counter behind a hole. Here the lost copy spends before it hears of the loss.
#[test]
fn a_restored_wallet_and_a_servers_snapshot_need_no_sign_of_the_lost_outputs() {
    for is_server in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        lost.wallet.read(|shop| is_server.then(|| shop.widen_reach()));
        let (disk, before) = (lost.copy_of_disk(), bank.signed.clone());
        lost.fund(&mut bank, 255);
        lost.order(&mut bank, |shop| shop.withdraw(Some(&name("all")), 255, "account")).unwrap();
        (bank.signed, bank.generation) = (before, 1);
        let mut copy =
            if is_server { User::open(&mut bank, disk) } else { User::restore(&mut bank, 2, Origin::Current, 300) };
        assert_keeps_what_it_earns(&mut bank, &mut copy, &format!("{is_server}"));
    }
}

#[test]
fn a_wallet_notices_what_a_restored_copy_has_earned_from_the_floor() {
    let (mut bank, _, mut original) = world(0);
    bank.generation = 1;
    original.restart(&mut bank);
    User::restore(&mut bank, 2, Origin::Current, 300).fund(&mut bank, 255);
    original.wallet.read(|shop| shop.probe());
    original.work(&mut bank).unwrap();
    assert_eq!(original.available(), 255);
}

#[test]
fn a_lost_copys_late_swap_below_the_floor_is_found() {
    let (mut bank, _, mut lost) = world(0);
    bank.generation = 1;
    lost.wallet.receive(&bank.issue(100)).unwrap();
    let late = lost.next_swap(&mut bank);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, 300);
    restored.fund(&mut bank, 7);
    assert!(matches!(bank.answer(&late.call), Outcome::Cleared(_)));
    bank.now += 1;
    bank.rotate();
    restored.catch_up(&mut bank);
    assert_eq!(restored.available(), 107);
}

/// tinker-1
#[test]
fn a_restored_wallet_on_the_floor_notices_each_time_that_its_original_has_earned() {
    let (mut bank, _, mut original) = world(0);
    bank.generation = 1;
    original.restart(&mut bank);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, 300);
    restored.fund(&mut bank, 7);
    let mut earned = 7;
    for tokens in [0, 1, 40, 0, 1] {
        (0..tokens).for_each(|_| original.fund(&mut bank, 511));
        earned += tokens * 511;
        restored.restart(&mut bank);
        restored.wallet.read(|shop| shop.probe());
        restored.work(&mut bank).unwrap();
        assert_eq!((restored.available(), restored.wallet.was_surprised()), (earned, tokens > 0), "{tokens}");
    }
}

/// tinker-2
#[test]
fn a_snapshot_that_is_noticed_only_after_it_has_heard_of_the_loss_goes_to_the_floor() {
    let (mut bank, _, mut lost) = world(0);
    let disk = lost.copy_of_disk();
    lost.fund(&mut bank, 2048);
    let before = bank.signed.clone();
    lost.fund(&mut bank, 255);
    bank.signed = before;
    lost.order(&mut bank, |shop| shop.withdraw(Some(&name("all")), 2303, "account")).unwrap();
    bank.generation = 1;
    let mut copy = User::open(&mut bank, disk);
    assert!(copy.wallet.was_surprised());
    assert_keeps_what_it_earns(&mut bank, &mut copy, "");
}

#[test]
#[ignore = "known bug: ebb-10"]
#[should_panic(expected = "a confirmed receipt cannot be spent")]
fn a_snapshot_that_is_never_noticed_uses_no_counter_whose_output_the_bank_has_lost() {
    let (mut bank, _, mut lost) = world(0);
    let (disk, before) = (lost.copy_of_disk(), bank.signed.clone());
    lost.fund(&mut bank, 255);
    // The lost copy spends without change before it hears of the loss, so it leaves no signed counter.
    lost.order(&mut bank, |shop| shop.withdraw(Some(&name("all")), 255, "account")).unwrap();
    (bank.signed, bank.generation) = (before, 1);
    let mut snapshot = User::open(&mut bank, disk);
    snapshot.fund(&mut bank, 255);
    let standing = snapshot.order(&mut bank, |shop| shop.withdraw(Some(&name("more")), 255, "account"));
    assert!(standing.unwrap() == Standing::Melted, "a confirmed receipt cannot be spent");
}

#[test]
#[ignore = "known bug: basket-1"]
#[should_panic(expected = "the words miss the coins of lost outputs")]
fn the_words_find_the_coins_whose_outputs_the_bank_has_lost() {
    let (mut bank, _, mut user) = world(0);
    lose(&mut bank, &mut user, 1);
    user.catch_up(&mut bank);
    assert_eq!(user.available(), u128::from(WIDE));
    assert!(by_words(&mut bank) == user.available(), "the words miss the coins of lost outputs");
}
