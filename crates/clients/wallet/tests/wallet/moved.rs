//! Folders that are moved or restored while a payment or a token is under way.

use super::copies::successors;
use super::expiry::work_beside_a_scan;
use super::*;

/// coin-1
#[test]
fn a_folder_that_is_only_moved_finishes_a_payment_whose_inputs_have_gone_stale() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    payer.wallet.pay(&invoice).unwrap();
    payer.next_swap(&mut bank);
    bank.now = LIFE * 6 / 10;
    bank.rotate();
    let mut moved = User::noticed_copy(&mut bank, payer.copy_of_disk());
    moved.catch_up(&mut bank);
    let token = moved.pay(&mut bank, &invoice).unwrap();
    shop.restart(&mut bank);
    assert_eq!((shop.receive(&mut bank, &token).unwrap(), moved.available()), (cleared(21), 979));
}

/// till-6
#[test]
fn a_token_that_was_never_cleared_is_new_after_two_moves() {
    let (mut bank, _, mut shop, _, token) = paid(None);
    shop.wallet.receive(&token).unwrap();
    shop.next_swap(&mut bank);
    let disk = shop.copy_of_disk();
    Driver::open(&disk).shop(|shop| shop.suspect_copy()).unwrap();
    assert_eq!(User::noticed_copy(&mut bank, disk.copy()).receive(&mut bank, &token).unwrap(), cleared(21));
}

/// note-1, stub-4, stub-5. The backup holds a start that lacked money, or whose inputs were then frozen.
#[test]
fn no_copy_calls_off_or_repeats_a_payment_that_its_lost_self_made_with_other_money() {
    for (amount, is_settled) in [(2000, false), (2000, true), (21, false), (21, true)] {
        let (mut bank, mut lost, mut shop) = world(0);
        let invoice = shop.wallet.invoice(amount, None, Some(60)).unwrap();
        lost.wallet.pay(&invoice).unwrap();
        if amount > 1000 {
            lost.work(&mut bank).unwrap();
        }
        let disk = lost.copy_of_disk();
        (bank.now, bank.frozen) = (bank.now + 1, Some(0));
        bank.rotate();
        [&mut lost, &mut shop].into_iter().for_each(|user| user.restart(&mut bank));
        lost.fund(&mut bank, amount);
        let token = lost.pay(&mut bank, &invoice).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(amount));
        bank.frozen = None;
        for mut copy in successors(&mut bank, &disk, 1) {
            let key = Key::Out(invoice.id());
            if !is_settled {
                copy.order(&mut bank, |shop| shop.pay(&invoice)).unwrap();
            }
            let ending = closed(copy.order(&mut bank, |shop| shop.settle(key).map(|()| key)).unwrap());
            assert!(matches!(ending, Ending::Taken { back: 0, .. }), "{amount}, {is_settled}: {ending:?}");
            assert_eq!(copy.available(), 1000);
        }
    }
}

/// stub-2
#[test]
fn a_restored_payer_takes_back_its_token_and_the_invoice_stays_open() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!((restored.receive(&mut bank, &token).unwrap(), restored.available()), (cleared(21), 1000));
    let mut again = User::restore(&mut bank, 1, Origin::Current, 300);
    assert!(!matches!(again.order(&mut bank, |shop| shop.pay(&invoice)), Ok(Standing::Handed(it)) if it != token));
    let other = Token { memo: token.memo, ..bank.issue(21) };
    assert_eq!(shop.receive(&mut bank, &other).unwrap(), cleared(21));
}

/// till-2
#[test]
fn collected_payments_hold_up_no_take_back_beside_a_scan() {
    let (mut bank, mut payer, mut shop) = world(0);
    let tokens = Vec::from_iter((0..48).map(|_| payer.send(&mut bank, 1).1));
    tokens[8..].iter().for_each(|token| assert_eq!(shop.receive(&mut bank, token).unwrap(), cleared(1)));
    payer.wallet.shop(|shop| shop.suspect_copy()).unwrap();
    expiry::beside_a_scan(901, &mut bank, &mut payer);
    work_beside_a_scan(&mut bank, &mut payer);
    assert!(payer.wallet.scan_gap().is_some());
    assert_eq!(payer.wallet.lapsed().len(), 8);
}
