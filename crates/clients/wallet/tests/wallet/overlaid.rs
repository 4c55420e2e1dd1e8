//! What a wallet makes of invoices and payments that are later than its state, or of which it has only the text.

use super::*;

/// Copies an old state over a folder that has gone on, and deletes nothing.
pub fn overlay(bank: &mut Bank, backup: &SimDisk, user: &User) -> User {
    let disk = user.copy_of_disk();
    copy_files(backup, &disk);
    copies::noticed_copy(bank, disk)
}

/// shop-8
#[test]
fn a_payment_that_is_later_than_the_backup_keeps_its_token() {
    for is_rotated in [false, true] {
        let (mut bank, mut lost, mut shop) = world(0);
        let backup = lost.copy_of_disk();
        if is_rotated {
            bank.now += 1;
            bank.rotate();
            lost.restart(&mut bank);
        }
        let invoice = shop.wallet.invoice(21, None, None).unwrap();
        lost.pay(&mut bank, &invoice).unwrap();
        let mut payer = overlay(&mut bank, &backup, &lost);
        payer.catch_up(&mut bank);
        assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (979, 1));
        payer.send(&mut bank, 979);
        let token = payer.pay(&mut bank, &invoice).unwrap();
        shop.restart(&mut bank);
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    }
}

/// shop-8
#[test]
fn a_later_payment_of_a_keyset_that_is_archived_since_stops_nothing() {
    let (mut bank, mut lost, _) = world(0);
    let backup = lost.copy_of_disk();
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.send(&mut bank, 21);
    (bank.now, bank.archived) = (2 * LIFE, 2);
    bank.rotate();
    let mut user = overlay(&mut bank, &backup, &lost);
    user.catch_up(&mut bank);
    assert!(user.wallet.is_up_to_date() && user.wallet.balance().unsettled.is_empty());
}

/// shop-8
#[test]
fn an_invoice_that_is_later_than_the_backup_can_be_paid_once() {
    let (mut bank, mut payer, mut lost) = world(0);
    let backup = lost.copy_of_disk();
    let [paid, open] = [(); 2].map(|()| lost.wallet.invoice(21, None, None).unwrap());
    let [first, second] = [&paid, &open].map(|invoice| payer.pay(&mut bank, invoice).unwrap());
    lost.receive(&mut bank, &first).unwrap();
    let mut shop = overlay(&mut bank, &backup, &lost);
    shop.send(&mut bank, 7);
    assert_eq!(shop.receive(&mut bank, &second).unwrap(), Closing::Cleared { amount: 21 });
    assert!(evidence(payer.settle(&mut bank, open.id()).unwrap()).finding().by_invoice);
    let again = shop.wallet.receive_for(&bank.issue(21), paid.id()).unwrap();
    assert!(is_refused(&closed(shop.finish(&mut bank, again).unwrap()), Code::AlreadySigned));
}

/// shop-9
#[test]
fn a_restored_shop_takes_no_second_token_for_a_paid_invoice_and_takes_the_first_for_an_open_one() {
    for (is_rotated, keeps_marks) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut bank, mut payer, mut lost) = world(0);
        bank.keeps_marks = keeps_marks;
        lost.restart(&mut bank);
        let [before, paid, after] = [(); 3].map(|()| lost.wallet.invoice(21, None, Some(600)).unwrap());
        let token = payer.pay(&mut bank, &paid).unwrap();
        if is_rotated {
            bank.now += 1;
            bank.rotate();
        }
        lost.receive(&mut bank, &token).unwrap();
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        shop.send(&mut bank, 7);
        let is_taken = [&paid, &before, &after].map(|invoice| {
            shop.wallet.recall(invoice).unwrap();
            let id = shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
            closed(shop.finish(&mut bank, id).unwrap()) == Closing::Cleared { amount: 21 }
        });
        // After a rotation, a bank of 0.3.0 cannot tell which of the three was paid.
        let is_known = keeps_marks || !is_rotated;
        assert_eq!(is_taken, [false, is_known, is_known]);
        let id = shop.wallet.receive_for(&token, paid.id()).unwrap();
        shop.work(&mut bank).unwrap();
        assert_eq!(shop.wallet.received_by_copy(id).unwrap().unwrap().1.invoice, Some(paid));
    }
}

/// lane-1
#[test]
fn a_sale_from_before_a_restore_does_not_count_against_an_invoice_that_is_later_than_the_backup() {
    let (mut bank, mut payer, mut first) = world(0);
    first.fund(&mut bank, 21);
    let mut lost = User::restore(&mut bank, 2, Origin::Current, 300);
    lost.fund(&mut bank, 50);
    let backup = lost.copy_of_disk();
    let token = payer.pay(&mut bank, &lost.wallet.invoice(21, None, None).unwrap()).unwrap();
    let mut shop = overlay(&mut bank, &backup, &lost);
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
}

/// lane-3
#[test]
fn a_backup_that_brings_back_an_invoices_outputs_does_not_have_it_paid_again() {
    let (mut bank, _, mut lost) = world(0);
    let monday = lost.copy_of_disk();
    let invoice = lost.wallet.invoice(21, None, None).unwrap().id();
    let tuesday = lost.copy_of_disk();
    let is_taken = [monday, tuesday].map(|backup| {
        lost = overlay(&mut bank, &backup, &lost);
        let id = lost.wallet.receive_for(&bank.issue(21), invoice).unwrap();
        closed(lost.finish(&mut bank, id).unwrap()) == Closing::Cleared { amount: 21 }
    });
    assert_eq!(is_taken, [true, false]);
}

/// copy-2
#[test]
fn a_second_backup_that_takes_the_folders_place_does_not_have_an_invoice_paid_again() {
    for is_older_used_first in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        let monday = lost.copy_of_disk();
        let invoice = lost.wallet.invoice(21, None, None).unwrap().id();
        let tuesday = lost.copy_of_disk();
        let overlaid = overlay(&mut bank, if is_older_used_first { &monday } else { &tuesday }, &lost);
        let is_taken = |bank: &mut Bank, mut shop: User| {
            let id = shop.wallet.receive_for(&bank.issue(21), invoice).unwrap();
            closed(shop.finish(bank, id).unwrap()) == Closing::Cleared { amount: 21 }
        };
        assert!(is_taken(&mut bank, overlaid));
        let shop = copies::noticed_copy(&mut bank, tuesday);
        assert_eq!(shop.available(), 21);
        assert!(!is_taken(&mut bank, shop), "the second backup took a second payment");
    }
}

/// copy-5
#[test]
fn an_older_backup_over_the_folder_does_not_make_a_reported_sale_new() {
    let (mut bank, _, mut lost, _, token) = paid(None);
    let monday = lost.copy_of_disk();
    (0..20).for_each(|_| _ = lost.wallet.invoice(1, None, None).unwrap());
    let id = lost.wallet.receive(&token).unwrap();
    lost.work(&mut bank).unwrap();
    let tuesday = copies::noticed_copy(&mut bank, lost.copy_of_disk());
    lost.wallet.acknowledge(id).unwrap();
    assert!(overlay(&mut bank, &monday, &tuesday).wallet.received(id).unwrap().unwrap().is_repeat);
}
