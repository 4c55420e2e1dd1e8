//! A backup that holds an unfinished payment, which the lost wallet went on with.

use super::copies::noticed_copy;
use super::overlaid::overlay;
use super::*;

struct History {
    bank: Bank,
    lost: User,
    shop: User,
    invoice: Invoice,
    backup: SimDisk,
}

/// The backup is made during the payment's first request, or during a swap that a rotation then refuses.
fn histories() -> impl Iterator<Item = History> {
    let cases = [None, Some(60)].into_iter().flat_map(|lock| [(lock, false), (lock, true)]);
    cases.map(|(lock, has_swap)| {
        let (mut bank, mut lost, mut shop) = world(0);
        let invoice = shop.wallet.invoice(21, None, lock).unwrap();
        lost.wallet.pay(&invoice).unwrap();
        if has_swap {
            lost.next_swap(&mut bank);
            bank.now += 1;
            bank.rotate();
            shop.restart(&mut bank);
        }
        History { backup: lost.copy_of_disk(), bank, lost, shop, invoice }
    })
}

/// purse-4
#[test]
fn a_backup_over_the_folder_keeps_the_token_that_was_made_later() {
    for History { mut bank, mut lost, invoice, backup, .. } in histories() {
        let token = lost.pay(&mut bank, &invoice).unwrap();
        let mut payer = overlay(&mut bank, &backup, &lost);
        assert!(payer.pay(&mut bank, &invoice).unwrap() == token, "a second token was made");
        assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (979, 1));
        bank.now += 61;
        assert_eq!(payer.settle(&mut bank, invoice.id()).unwrap(), Closing::Back { amount: 21 });
        assert_eq!(payer.available(), 1000);
    }
}

/// Settles the payment before the copy has asked the bank anything.
fn settle_at_once(bank: &mut Bank, disk: SimDisk, id: Id) -> (Closing, u128) {
    let mut wallet = Wallet::open(disk.mount(), random()).unwrap();
    wallet.rescan_copy(300).unwrap();
    let mut payer = User { disk, wallet, skew: 0 };
    (payer.settle(bank, id).unwrap(), payer.available())
}

/// purse-4
#[test]
fn a_backup_over_the_folder_knows_that_the_payee_has_collected() {
    for is_settled in [false, true] {
        for History { mut bank, mut lost, mut shop, invoice, backup } in histories() {
            let token = lost.pay(&mut bank, &invoice).unwrap();
            shop.receive(&mut bank, &token).unwrap();
            if is_settled {
                lost.settle(&mut bank, invoice.id()).unwrap();
            }
            let disk = lost.copy_of_disk();
            copy_files(&backup, &disk);
            let (closing, available) = settle_at_once(&mut bank, disk, invoice.id());
            assert_eq!((evidence(closing).finding().to_payee, available), (21, 979));
        }
    }
}

/// purse-4
#[test]
fn a_backup_in_the_folders_place_neither_pays_again_nor_says_that_it_has_not_paid() {
    for is_settled_first in [false, true] {
        for History { mut bank, mut lost, mut shop, invoice, backup } in histories() {
            let token = lost.pay(&mut bank, &invoice).unwrap();
            shop.receive(&mut bank, &token).unwrap();
            if is_settled_first {
                assert_eq!(settle_at_once(&mut bank, backup, invoice.id()), (Closing::Untraced, 979));
            } else {
                let mut payer = noticed_copy(&mut bank, backup);
                let id = payer.wallet.pay(&invoice).unwrap();
                assert_eq!(payer.finish(&mut bank, id).unwrap(), Standing::Closed(Closing::Untraced));
                assert_eq!(payer.available(), 979);
            }
        }
    }
}

#[test]
fn a_folder_that_is_only_moved_finishes_its_payment() {
    for History { mut bank, mut shop, invoice, backup, .. } in histories() {
        let mut payer = noticed_copy(&mut bank, backup);
        let token = payer.pay(&mut bank, &invoice).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
        assert_eq!(payer.available(), 979);
    }
}

/// coin-1
#[test]
fn a_folder_that_is_only_moved_finishes_a_payment_whose_inputs_have_gone_stale() {
    let History { mut bank, mut shop, invoice, backup, .. } = histories().next().unwrap();
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    shop.restart(&mut bank);
    let mut payer = User { wallet: Wallet::open(backup.mount(), random()).unwrap(), disk: backup, skew: 0 };
    payer.wallet.rescan_copy(300).unwrap();
    let is_about_bank = |request: &Request| request.ticket.deal.is_none();
    while let Some(request) = payer.wallet.requests().unwrap().into_iter().find(is_about_bank) {
        payer.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
    }
    assert!(matches!(payer.wallet.refresh(), Err(Error::NotReady)));
    let token = payer.pay(&mut bank, &invoice).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    assert_eq!(payer.available(), 979);
}

#[test]
fn a_backup_makes_no_second_token_for_a_payment_that_had_no_name() {
    let (mut bank, mut lost, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    lost.without_marks(&mut bank);
    lost.wallet.pay(&invoice).unwrap();
    let backup = lost.copy_of_disk();
    let token = lost.pay(&mut bank, &invoice).unwrap();
    bank.keeps_marks = true;
    shop.receive(&mut bank, &token).unwrap();
    let mut payer = noticed_copy(&mut bank, backup);
    assert_is_untraced(&mut bank, &mut payer, &invoice, 979);
}

fn snapshot(bank: &mut Bank, disk: SimDisk) -> User {
    User::start(bank, disk, |disk| Wallet::open(disk.mount(), random()))
}

fn assert_is_untraced(bank: &mut Bank, payer: &mut User, invoice: &Invoice, available: u128) {
    let id = payer.wallet.pay(invoice).unwrap();
    assert_eq!(payer.finish(bank, id).unwrap(), Standing::Closed(Closing::Untraced));
    assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (available, 0));
}

/// purse-4
#[test]
fn a_snapshot_that_is_not_rescanned_makes_no_second_token() {
    for History { mut bank, mut lost, mut shop, invoice, backup } in histories() {
        let token = lost.pay(&mut bank, &invoice).unwrap();
        shop.receive(&mut bank, &token).unwrap();
        let mut payer = snapshot(&mut bank, backup);
        assert_is_untraced(&mut bank, &mut payer, &invoice, 979);
    }
}

/// purse-4
#[test]
fn a_snapshot_that_finds_its_inputs_spent_does_not_say_that_it_has_not_paid() {
    for History { mut bank, mut lost, mut shop, invoice, backup } in histories() {
        let token = lost.pay(&mut bank, &invoice).unwrap();
        shop.receive(&mut bank, &token).unwrap();
        let mut payer = User { wallet: Wallet::open(backup.mount(), random()).unwrap(), disk: backup, skew: 0 };
        assert_eq!((payer.settle(&mut bank, invoice.id()).unwrap(), payer.available()), (Closing::Untraced, 979));
    }
}

#[test]
fn a_wallet_that_never_heard_of_a_payment_makes_no_second_token() {
    for lock in [None, Some(60)] {
        let (mut bank, mut lost, mut shop) = world(0);
        let (invoice, disk) = (shop.wallet.invoice(21, None, lock).unwrap(), lost.copy_of_disk());
        let token = lost.pay(&mut bank, &invoice).unwrap();
        shop.receive(&mut bank, &token).unwrap();
        for mut payer in [snapshot(&mut bank, disk), User::restore(&mut bank, 1, Origin::Current, 300)] {
            assert_is_untraced(&mut bank, &mut payer, &invoice, 979);
        }
    }
}

/// The backup is made after a payment has failed, because a restored wallet's coins were spent. The wallet then gets more.
fn after_a_false_start() -> History {
    let (mut bank, mut first, mut shop) = world(0);
    let (_, gift) = first.send(&mut bank, 600);
    let mut lost = User::restore(&mut bank, 1, Origin::Current, 300);
    shop.receive(&mut bank, &gift).unwrap();
    let invoice = shop.wallet.invoice(800, None, Some(60)).unwrap();
    let id = lost.wallet.pay(&invoice).unwrap();
    assert!(closed(lost.finish(&mut bank, id).unwrap()).is_false_start());
    let backup = lost.copy_of_disk();
    lost.fund(&mut bank, 600);
    History { backup, bank, lost, shop, invoice }
}

/// stub-4
#[test]
fn a_backup_with_a_false_start_keeps_the_token_that_was_made_later() {
    let History { mut bank, mut lost, invoice, backup, .. } = after_a_false_start();
    lost.pay(&mut bank, &invoice).unwrap();
    let mut payer = overlay(&mut bank, &backup, &lost);
    bank.now += 61;
    assert_eq!(payer.settle(&mut bank, invoice.id()).unwrap(), Closing::Back { amount: 800 });
    assert_eq!(payer.available(), 1000);
}

/// The lost wallet has tried that payment again, and its payee has collected.
fn after_a_second_try() -> History {
    let mut history = after_a_false_start();
    let token = history.lost.pay(&mut history.bank, &history.invoice).unwrap();
    history.shop.receive(&mut history.bank, &token).unwrap();
    history
}

/// stub-4
#[test]
fn a_backup_in_the_folders_place_does_not_believe_its_false_start() {
    let History { mut bank, invoice, backup, .. } = after_a_second_try();
    assert_eq!(settle_at_once(&mut bank, backup, invoice.id()).0, Closing::Untraced);
}

/// stub-4
#[test]
fn a_backup_with_a_false_start_pays_only_if_the_lost_wallet_has_not() {
    let History { mut bank, invoice, backup, .. } = after_a_second_try();
    let mut payer = noticed_copy(&mut bank, backup);
    payer.fund(&mut bank, 800);
    assert_is_untraced(&mut bank, &mut payer, &invoice, 1000);

    let History { mut bank, mut shop, invoice, backup, .. } = after_a_false_start();
    let token = noticed_copy(&mut bank, backup).pay(&mut bank, &invoice).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 800 });
}

/// note-1
#[test]
fn a_wallet_that_lacks_history_does_not_say_that_its_own_try_was_the_only_one() {
    let History { mut bank, invoice, backup, .. } = after_a_second_try();
    let mut backup = noticed_copy(&mut bank, backup);
    backup.fund(&mut bank, 800);
    for mut payer in [backup, User::restore(&mut bank, 1, Origin::Current, 300)] {
        let id = payer.wallet.pay(&invoice).unwrap();
        assert_eq!(payer.settle(&mut bank, id).unwrap(), Closing::Untraced);
        let id = payer.wallet.send(5).unwrap();
        assert!(matches!(payer.settle(&mut bank, id).unwrap(), Closing::NotPaid { .. }));
        assert_eq!(payer.available(), 1000);
    }
}

#[test]
#[ignore = "known bug: short-2"]
#[should_panic(expected = "the words lack the coins of a token that nobody has")]
fn the_words_restore_a_locked_payment_whose_token_was_never_shown() {
    let (mut bank, mut lost, mut shop) = world(0);
    let invoice = shop.wallet.invoice(600, None, Some(60)).unwrap();
    lost.wallet.pay(&invoice).unwrap();
    let swap = lost.next_swap(&mut bank);
    assert!(matches!(bank.answer(&swap.call), Outcome::Cleared(_)));
    bank.now += 61;
    let payer = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!(payer.available(), 1000, "the words lack the coins of a token that nobody has");
}

/// The backup is made during a payment whose inputs are then frozen, so that the token is made of other money.
fn after_a_freeze() -> History {
    let (mut bank, mut lost, mut shop) = world(0);
    bank.now += 1;
    bank.rotate();
    shop.restart(&mut bank);
    lost.restart(&mut bank);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    lost.wallet.pay(&invoice).unwrap();
    let backup = lost.copy_of_disk();
    bank.frozen = Some(0);
    lost.restart(&mut bank);
    lost.fund(&mut bank, 1000);
    let token = lost.pay(&mut bank, &invoice).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    History { backup, bank, lost, shop, invoice }
}

/// stub-5
#[test]
fn a_backup_whose_inputs_were_frozen_does_not_say_that_it_has_not_paid() {
    for frozen in [Some(0), None] {
        let History { mut bank, invoice, backup, .. } = after_a_freeze();
        bank.frozen = frozen;
        assert_eq!(settle_at_once(&mut bank, backup, invoice.id()).0, Closing::Untraced);
    }
}

/// stub-5
#[test]
fn no_copy_makes_a_second_token_of_inputs_that_have_thawed() {
    for open in [noticed_copy, snapshot] {
        let History { mut bank, invoice, backup, .. } = after_a_freeze();
        bank.frozen = None;
        let mut payer = open(&mut bank, backup);
        assert_is_untraced(&mut bank, &mut payer, &invoice, 1979);
    }
}

#[test]
#[ignore = "known bug: purse-4"]
#[should_panic(expected = "a collected payment is called not paid")]
fn a_snapshot_that_sees_no_sign_of_its_lost_self_does_not_say_that_it_has_not_paid() {
    let History { mut bank, invoice, backup, .. } = after_a_freeze();
    let mut payer = User { wallet: Wallet::open(backup.mount(), random()).unwrap(), disk: backup, skew: 0 };
    let closing = payer.settle(&mut bank, invoice.id()).unwrap();
    assert!(!matches!(closing, Closing::NotPaid { .. }), "a collected payment is called not paid");
}
