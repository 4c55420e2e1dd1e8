//! A lost wallet's last swaps, which reach the bank while its successor scans, or afterwards.

use super::*;

/// Has the shop save the swap of a new token, which is not sent yet.
fn unsent_swap(bank: &mut Bank, shop: &mut User, amount: u64) -> (Token, Request) {
    let token = bank.issue(amount);
    shop.wallet.receive(&token).unwrap();
    (token, shop.next_swap(bank))
}

/// A backup, or the words, with its scan about to begin.
fn successor(bank: &Bank, backup: Option<SimDisk>) -> User {
    let Some(disk) = backup else {
        let disk = SimDisk::new(0);
        return User { wallet: Driver::restore(&disk, bank, 2, Origin::Current, 300), disk };
    };
    let mut wallet = Driver::open(&disk);
    wallet.shop(|shop| shop.suspect_copy()).unwrap();
    User { wallet, disk }
}

/// Answers `count` requests. Returns whether the wallet had so many.
fn answer_some(bank: &mut Bank, shop: &mut User, count: usize) -> bool {
    (0..count).all(|_| {
        let request = shop.wallet.requests().unwrap().into_iter().next();
        request.map(|it| shop.wallet.handle(it.ticket, bank.answer(&it.call)).unwrap()).is_some()
    })
}

/// A lost shop that has taken 8 on counters above those of its swap of 21, which is still on its way. Then a backup.
fn overtaken_sale() -> (Bank, User, Token, Request) {
    let (mut bank, _, mut lost) = world(0);
    let backup = lost.copy_of_disk();
    lost.wallet.read(|shop| shop.widen_reach());
    let (token, late) = unsent_swap(&mut bank, &mut lost, 21);
    lost.wallet.receive(&bank.issue(8)).unwrap();
    lost.work_but_for(&mut bank, &late);
    let shop = successor(&bank, Some(backup));
    (bank, shop, token, late)
}

/// scan-5
#[test]
fn a_sale_that_clears_behind_the_scan_is_in_the_balance() {
    for answered in 0.. {
        let (mut bank, mut shop, token, late) = overtaken_sale();
        let is_scanning = answer_some(&mut bank, &mut shop, answered);
        bank.answer(&late.call).into_result().unwrap();
        shop.work(&mut bank).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), Ending::Cleared { amount: 21, by_copy: true });
        assert_eq!(shop.available(), 29, "after {answered} answers");
        if !is_scanning {
            break;
        }
    }
}

/// scan-5
#[test]
fn a_late_sale_that_nobody_mentions_is_found_when_its_keyset_retires() {
    let (mut bank, mut shop, _, late) = overtaken_sale();
    shop.work(&mut bank).unwrap();
    bank.answer(&late.call).into_result().unwrap();
    bank.now += 1;
    bank.rotate();
    shop.catch_up(&mut bank);
    assert_eq!(shop.available(), 29);
}

/// scan-5
#[test]
fn a_late_sale_is_found_though_its_token_is_also_offered_for_another_order() {
    for orders in [["a", "b"], ["b", "a"]] {
        let (mut bank, _, mut lost) = world(0);
        let (token, [paid, other]) = (bank.issue(21), orders.map(name));
        let mut shop = User::noticed_copy(&mut bank, lost.copy_of_disk());
        lost.order(&mut bank, |shop| shop.receive(&token, For::Order(&paid))).unwrap();
        shop.wallet.shop(|shop| shop.receive(&token, For::Order(&other))).unwrap();
        let slow = shop.wallet.requests().unwrap().remove(0);
        shop.wallet.shop(|shop| shop.receive(&token, For::Order(&paid))).unwrap();
        shop.work_but_for(&mut bank, &slow);
        shop.work(&mut bank).unwrap();
        assert_eq!(shop.available(), 21);
    }
}

/// scan-6
#[test]
fn a_refresh_that_clears_at_any_point_of_the_scan_counts_once() {
    for (has_backup, backup_has_coins) in [(true, true), (true, false), (false, false)] {
        for answered in 0.. {
            let (mut bank, _, mut lost) = world(0);
            let empty = lost.copy_of_disk();
            lost.fund(&mut bank, 21);
            let backup = if backup_has_coins { lost.copy_of_disk() } else { empty };
            bank.now += LIFE * 3 / 4;
            bank.rotate();
            lost.wallet.look_for_new_keysets();
            lost.wallet.refresh();
            let late = lost.next_swap(&mut bank);

            let mut shop = successor(&bank, has_backup.then_some(backup));
            let is_scanning = answer_some(&mut bank, &mut shop, answered);
            bank.answer(&late.call).into_result().unwrap();
            shop.work(&mut bank).unwrap();
            assert_eq!(shop.available(), 21, "after {answered} answers, {has_backup} {backup_has_coins}");
            if !is_scanning {
                break;
            }
        }
    }
}

/// scan-7
#[test]
fn a_late_unspent_does_not_bring_back_a_coin_that_the_shop_has_spent() {
    let (mut bank, _, mut shop) = world(0);
    shop.fund(&mut bank, 21);
    shop.wallet.send(20).unwrap();
    let payment = shop.next_swap(&mut bank);
    shop.wallet.rescan(300).unwrap();
    let check = shop.wallet.requests().unwrap().into_iter().find(|it| it.ticket.subject == Subject::Scan).unwrap();
    let unspent = bank.answer(&check.call);
    shop.wallet.handle(payment.ticket, bank.answer(&payment.call)).unwrap();
    shop.work_but_for(&mut bank, &check);
    shop.wallet.handle(check.ticket, unspent).unwrap();
    shop.work(&mut bank).unwrap();
    assert_eq!(shop.available(), 1);
}

/// scan-7
#[test]
fn the_coins_of_a_backups_swap_do_not_count_if_the_lost_wallet_has_spent_them() {
    let (mut bank, _, mut lost) = world(0);
    unsent_swap(&mut bank, &mut lost, 21);
    let backup = lost.copy_of_disk();
    lost.work(&mut bank).unwrap();
    bank.now += LIFE * 3 / 4;
    bank.rotate();
    lost.catch_up(&mut bank);

    let mut shop = successor(&bank, Some(backup));
    let slow = shop.next_swap(&mut bank);
    shop.work_but_for(&mut bank, &slow);
    while answer_some(&mut bank, &mut shop, 1) {
        let (is_scanning, balance) = shop.wallet.read(|shop| (shop.is_scanning(), shop.balance()));
        assert!(is_scanning || balance.available == 21, "{balance:?}");
    }
    assert_eq!(shop.available(), 21);
}

/// ebb-13
#[test]
fn a_lost_copys_swap_that_clears_after_its_keyset_was_replaced_is_found() {
    let (mut bank, mut lost, _) = world(0);
    lost.wallet.receive(&bank.issue(100)).unwrap();
    let late = lost.next_swap(&mut bank);
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    (bank.now, bank.overlapping) = (2, Some(0));
    bank.rotate();
    restored.catch_up(&mut bank);
    assert!(matches!(bank.answer(&late.call), Outcome::Cleared(_)));
    bank.overlapping = None;
    restored.catch_up(&mut bank);
    assert_eq!(restored.available(), 1100);
}

/// No search looks there until the keyset has stopped signing (tinker-3).
#[test]
fn a_snapshot_notices_what_its_lost_copy_received_in_a_keyset_that_still_signs() {
    let (mut bank, mut lost, _) = world(0);
    let disk = lost.copy_of_disk();
    lost.fund(&mut bank, 100);
    (bank.now, bank.overlapping) = (2, Some(0));
    bank.rotate();
    for (mut user, is_copy) in [(lost.copy(&mut bank), false), (User::open(&mut bank, disk), true)] {
        user.wallet.read(|shop| shop.probe());
        user.work(&mut bank).unwrap();
        assert_eq!((user.available(), user.wallet.was_surprised()), (1100, is_copy));
    }
}
