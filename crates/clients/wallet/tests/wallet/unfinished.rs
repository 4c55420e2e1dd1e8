//! Payments and withdrawals that are refused, called off or held up, and what copies of the wallet then do.

use super::*;
use tallow_wallet::orders::{Shop, Task};

fn withdraw(shop: &mut Shop) -> Result<Key, Error> {
    shop.withdraw(Some(&name("w")), 600, "here")
}

fn kinds(user: &mut User, key: Key) -> Vec<EventKind> {
    user.wallet.history().into_iter().filter(|event| event.1 == key).map(|event| event.0).collect()
}

/// kiosk-3, kiosk-19, pocket-6, pocket-16
#[test]
fn no_copy_from_any_step_makes_a_withdrawal_that_was_refused_or_called_off() {
    for (has_funds, steps) in [true, false].into_iter().flat_map(|it| (0..3).map(move |steps| (it, steps))) {
        let (mut bank, rich, poor) = world(0);
        let mut user = if has_funds { rich } else { poor };
        let key = user.wallet.shop(withdraw).unwrap();
        for _ in 0..steps {
            for request in user.wallet.requests().unwrap() {
                user.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
            }
        }
        let disk = user.copy_of_disk();
        let settled = if steps == 0 { Ending::CalledOff } else { Ending::Back { amount: 600 } };
        if has_funds {
            assert_eq!(user.settle(&mut bank, key).unwrap(), settled);
        } else {
            assert!(matches!(closed(user.finish(&mut bank, key).unwrap()), Ending::NotStarted(_)));
            user.fund(&mut bank, 1000);
        }
        let mut copy = User::noticed_copy(&mut bank, disk);
        if has_funds {
            assert_eq!(closed(copy.order(&mut bank, withdraw).unwrap()), settled);
        }
        assert_eq!((copy.available(), bank.payouts.len()), (1000, 0), "{has_funds}, {steps}");
    }
}

/// pocket-31
#[test]
fn a_payment_that_lacked_funds_leaves_no_record() {
    let (mut bank, _, mut poor) = world(0);
    let key = poor.wallet.shop(withdraw).unwrap();
    assert!(matches!(closed(poor.finish(&mut bank, key).unwrap()), Ending::NotStarted(Obstacle::Funds { .. })));
    assert_eq!(poor.wallet.shop(|shop| shop.order(key)).unwrap(), None);
}

/// kiosk-1, pocket-2, pocket-13, kiosk-8, kiosk-9
#[test]
fn a_withdrawal_that_the_bank_never_melts_comes_back_before_it_expires() {
    let (mut bank, mut user, _) = world(0);
    bank.is_paused = true;
    let key = user.wallet.shop(withdraw).unwrap();
    assert_eq!((user.finish(&mut bank, key).unwrap(), kinds(&mut user, key)), (Standing::Working, Vec::new()));
    for _ in 0..2 {
        bank.now += LIFE * 6 / 10;
        bank.rotate();
        user.catch_up(&mut bank);
    }
    assert_eq!((user.available(), kinds(&mut user, key)), (1000, vec![EventKind::Refreshed]));
    bank.is_paused = false;
    assert_eq!(closed(user.order(&mut bank, withdraw).unwrap()), Ending::Back { amount: 600 });
}

/// pocket-12
#[test]
fn a_melt_that_wins_the_race_with_its_take_back_is_watched() {
    let (mut bank, mut user, _) = world(0);
    let key = user.wallet.shop(withdraw).unwrap();
    let melt = user.answer_until(&mut bank, |call| matches!(call, Call::Melt(_)));
    user.wallet.settle(key).unwrap();
    user.next_swap(&mut bank);
    let _lost = bank.answer(&melt.call);
    assert_eq!(user.finish(&mut bank, key).unwrap(), Standing::Melted);
    bank.reject(0);
    assert_eq!(closed(user.order(&mut bank, withdraw).unwrap()), Ending::Back { amount: 600 });
    assert_eq!((user.available(), kinds(&mut user, key)), (1000, vec![EventKind::Withdrawn, EventKind::Returned]));
}

/// pocket-25
#[test]
fn mints_that_wait_for_a_pause_leave_counters_for_a_sale() {
    let (mut bank, _, mut user) = world(0);
    bank.is_paused = true;
    for _ in 0..30 {
        let key = user.wallet.shop(|shop| shop.deposit(None, 32767)).unwrap();
        let Task::Deposit(quote) = user.wallet.task(key) else { panic!("no deposit") };
        bank.pay_in(quote);
    }
    user.work(&mut bank).unwrap();
    user.fund(&mut bank, 21);
}

/// trail-1
#[test]
fn a_token_that_its_payer_received_is_back_even_once_it_has_no_receipts() {
    let (mut bank, mut payer, _, id, token) = paid(None);
    let key = payer.wallet.receive(&token).unwrap();
    while payer.wallet.standing(key).unwrap() == Some(Standing::Working) {
        let request = payer.wallet.requests().unwrap().remove(0);
        payer.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    }
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    payer.restart(&mut bank);
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Ending::Back { amount: 21 });
    assert_eq!(kinds(&mut payer, Key::Out(id)), [EventKind::Sent]);
}

/// pocket-21
#[test]
fn a_backup_knows_the_archived_token_that_paid_an_order() {
    let (mut bank, _, mut lost) = world(0);
    let (disk, token) = (lost.copy_of_disk(), bank.issue(21));
    let sell = |shop: &mut Shop| shop.receive(&token, For::Order(&name("8")));
    lost.order(&mut bank, sell).unwrap();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    let ending = closed(User::open(&mut bank, disk).order(&mut bank, sell).unwrap());
    assert_eq!(ending, Ending::Cleared { amount: 21, by_copy: true });
}

/// satchel-7
#[test]
fn the_words_take_back_a_held_withdrawal_before_it_expires() {
    let (mut bank, mut lost, _) = world(0);
    bank.is_paused = true;
    assert_eq!(lost.order(&mut bank, withdraw).unwrap(), Standing::Working);
    let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
    assert_eq!(user.available(), 400);
    for _ in 0..2 {
        bank.now += LIFE * 6 / 10;
        bank.rotate();
        user.catch_up(&mut bank);
    }
    assert_eq!(user.available(), 1000);
}

/// satchel-3
#[test]
fn a_saved_withdrawal_that_lacks_funds_is_called_off_for_every_copy() {
    for (left, is_settled) in [(1, true), (1, false), (0, false)] {
        let (mut bank, mut user, _) = world(0);
        let mut copy = user.copy(&mut bank);
        let key = user.wallet.shop(withdraw).unwrap();
        user.next_swap(&mut bank);
        let disk = user.copy_of_disk();
        copy.order(&mut bank, |shop| shop.send(Some(&name("all")), 1000 - left)).unwrap();
        is_settled.then(|| user.wallet.settle(key)).transpose().unwrap();
        user.restart(&mut bank);
        assert_eq!(user.finish(&mut bank, key).unwrap() == Standing::Working, left == 0);
        user.fund(&mut bank, 1000);
        for mut user in super::copies::successors(&mut bank, &disk, 1).into_iter().chain([user]) {
            assert_eq!(closed(user.order(&mut bank, withdraw).unwrap()), Ending::CalledOff);
            assert_eq!((user.available(), bank.payouts.len()), (u128::from(1000 + left), 0));
        }
    }
}
