//! What a wallet must ask the bank, since it or the bank has forgotten something.

use super::*;
use tallow_wallet::orders::{Shop, Task};

fn pay_in(bank: &mut Bank, user: &mut User, order: Option<&str>, amount: u64) {
    let key = user.wallet.shop(|shop| shop.deposit(order.map(name).as_ref(), amount)).unwrap();
    let Task::Deposit(quote) = user.wallet.task(key) else { panic!("no deposit") };
    bank.pay_in(quote);
}

/// pocket-22
#[test]
fn the_words_find_a_paid_deposit_behind_requests_that_were_never_paid() {
    let (mut bank, _, mut lost) = world(0);
    (0..5).for_each(|_| _ = lost.order(&mut bank, |shop| shop.deposit(None, 100)).unwrap());
    pay_in(&mut bank, &mut lost, None, 100);
    let mut user = User::restore(&mut bank, 2, Origin::Current, 300);
    user.order(&mut bank, |shop| shop.deposit(None, 100)).unwrap();
    assert_eq!((user.available(), user.wallet.unsettled().len()), (100, 1));
}

/// trail-10
#[test]
fn terms_that_are_paid_win_over_those_that_were_mistyped_after_a_restore() {
    let (mut bank, mut payer, mut lost) = world(0);
    let (disk, order) = (lost.copy_of_disk(), &name("1"));
    let invoice = lost.wallet.shop(|shop| shop.invoice(Some(order), 100, None, None)).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    lost.receive(&mut bank, &token).unwrap();
    pay_in(&mut bank, &mut lost, Some("float"), 500);
    let mut copy = User::noticed_copy(&mut bank, disk);
    for (amount, is_taken) in [(10, true), (11, false), (100, true), (10, false)] {
        let sale = copy.order(&mut bank, |shop| Ok(Key::In(shop.invoice(Some(order), amount, None, None)?.id())));
        let deposit = copy.order(&mut bank, |shop| shop.deposit(Some(&name("float")), 5 * amount));
        assert_eq!([sale, deposit].map(|it| !matches!(it, Err(Error::Conflict))), [is_taken; 2], "{amount}");
    }
    let ending = closed(copy.order(&mut bank, |shop| shop.receive(&token, For::Order(order))).unwrap());
    assert_eq!((ending, copy.available()), (Ending::Cleared { amount: 100, by_copy: true }, 600));
}

/// trail-14, trail-15, trail-16
#[test]
fn a_balance_or_an_idle_server_notices_a_swap_of_its_lost_self() {
    for (is_server, last) in [(false, 1021), (true, 1021), (false, 0), (true, 0)] {
        let (mut bank, mut lost, _) = world(0);
        let mut copy = lost.copy(&mut bank);
        for expected in [1000, last] {
            match expected {
                0 => _ = lost.order(&mut bank, |shop| shop.withdraw(None, 1000, "here")).unwrap(),
                1021 => lost.fund(&mut bank, 21),
                _ => {}
            }
            copy.wallet.read(|shop| if is_server { shop.widen_reach() } else { shop.probe() });
            bank.now += 20;
            copy.wallet.look_for_new_keysets();
            copy.wallet.refresh();
            copy.work(&mut bank).unwrap();
            assert_eq!((copy.available(), copy.wallet.was_surprised()), (expected, expected != 1000));
        }
    }
}

/// kiosk-14
#[test]
fn a_refund_of_unknown_amount_leaves_nothing_to_refund() {
    let (mut bank, mut lost, _) = world(0);
    let token = bank.issue(100);
    lost.order(&mut bank, |shop| shop.receive(&token, For::Order(&name("1")))).unwrap();
    let disk = lost.copy_of_disk();
    let refund = |id, amount| move |shop: &mut Shop| shop.refund(&name("1"), &name(id), amount);
    lost.order(&mut bank, refund("a", 90)).unwrap();
    bank.now += LIFE * 6 / 10;
    bank.rotate();
    lost.catch_up(&mut bank);
    (bank.now, bank.archived) = (LIFE + 2, 1);
    let mut copy = User::noticed_copy(&mut bank, disk);
    assert_eq!(closed(copy.order(&mut bank, refund("a", 9)).unwrap()), Ending::MadeByCopy);
    assert!(matches!(copy.order(&mut bank, refund("b", 90)), Err(Error::Refund { left: 0 })));
}

/// basket-9, lever-13
#[test]
fn a_keyset_that_the_bank_has_given_up_holds_up_no_other_coin() {
    let (mut bank, mut user, _) = world(0);
    bank.now += 1;
    bank.rotate();
    user.restart(&mut bank);
    user.fund(&mut bank, 1);
    (bank.now, bank.given_up) = (bank.now + 1, Some(1));
    bank.rotate();
    user.catch_up(&mut bank);
    user.wallet.rescan(300).unwrap();
    user.send(&mut bank, 101);
    assert_eq!((user.available(), user.wallet.balance().frozen, user.wallet.is_up_to_date()), (899, 1, true));
    bank.given_up = None;
    user.catch_up(&mut bank);
    assert_eq!(user.available(), 900);
}

/// withdraw-6
#[test]
fn a_backup_knows_that_its_lost_self_took_a_rejected_payout_back() {
    let (mut bank, mut lost, _) = world(0);
    let withdraw = |shop: &mut Shop| shop.withdraw(Some(&name("w")), 60, "here");
    lost.order(&mut bank, withdraw).unwrap();
    let disk = lost.copy_of_disk();
    bank.reject(0);
    assert_eq!(closed(lost.order(&mut bank, withdraw).unwrap()), Ending::Back { amount: 60 });
    let ending = closed(User::noticed_copy(&mut bank, disk).order(&mut bank, withdraw).unwrap());
    assert_eq!(ending, Ending::Back { amount: 60 }, "its own refund was called refused");
}

#[test]
#[ignore = "known bug: spec-12"]
#[should_panic(expected = "the token is on no counter")]
fn the_coins_of_a_named_token_are_where_other_wallets_restore_them() {
    let (mut bank, mut user, _) = world(0);
    let key = user.wallet.shop(|shop| shop.send(Some(&name("gift")), 900)).unwrap();
    user.next_swap(&mut bank);
    let swap = user.wallet.shop(|shop| shop.order(key)).unwrap().unwrap().swap.unwrap();
    assert!(
        swap.outputs.iter().all(|it| matches!(it.source, tallow_wallet::Source::Counter(_))),
        "the token is on no counter"
    );
}
