//! A restored phone pays before it has walked every keyset.

use super::*;

/// A bank with 18 keysets, in each of which the wallet of seed 2 has received so many tokens of 7 coins.
fn history(tokens: usize) -> (Bank, u128) {
    let (mut bank, _, mut user) = world(0);
    for keyset in 0..18 {
        if keyset > 0 {
            bank.now += 1;
            bank.rotate();
            user.restart(&mut bank);
        }
        (0..tokens).for_each(|_| user.fund(&mut bank, 127));
    }
    (bank, user.available())
}

/// Has the wallet of seed 2 receive a coin on a counter that lies past about 900 unsigned ones, as a busy server may.
fn receive_past_a_gap(bank: &mut Bank) -> u128 {
    let mut server = User::restore(bank, 2, Origin::Current, GAP);
    server.wallet.read(|shop| shop.widen_reach());
    (0..60).for_each(|_| _ = server.wallet.receive(&bank.issue((1 << 15) - 1)).unwrap());
    for status in server.wallet.requests().unwrap() {
        server.wallet.handle(status.ticket, bank.answer(&status.call)).unwrap();
    }
    let unsent = server.wallet.requests().unwrap();
    let key = server.wallet.receive(&bank.issue(1)).unwrap();
    while let Some(request) = server.wallet.requests().unwrap().into_iter().find(|it| !unsent.contains(it)) {
        server.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    }
    assert_eq!(server.wallet.standing(key).unwrap(), Some(Standing::Ended(cleared(1))));
    1
}

/// Restores until the first pass is made, and returns the bytes that it has uploaded.
fn first_pass(bank: &mut Bank, origin: Origin) -> (User, usize) {
    let disk = SimDisk::new(0);
    let (mut phone, mut bytes) = (User { wallet: Driver::restore(&disk, bank, 2, origin, GAP), disk }, 0);
    phone.wallet.read(|shop| shop.put_payments_first(true));
    while !phone.wallet.read(|shop| shop.has_made_first_pass()) {
        let Request { ticket, call, .. } = phone.wallet.requests().unwrap().remove(0);
        bytes += call.body().map_or(0, |body| body.len());
        assert_eq!(phone.wallet.handle(ticket, bank.answer(&call)).unwrap(), None);
    }
    (phone, bytes)
}

/// Pays without an answer to any more of the scan. The bank would refuse a counter that was used before.
fn pay_at_once(phone: &mut User, bank: &mut Bank, amount: u64) {
    let key = phone.wallet.shop(|shop| shop.send(Some(&name("tea")), amount)).unwrap();
    let is_own = |request: &Request| request.ticket.subject == Subject::Order(key);
    while let Some(Request { ticket, call, .. }) = phone.wallet.requests().unwrap().into_iter().find(is_own) {
        let outcome = bank.answer(&call);
        assert!(matches!(outcome, Outcome::Cleared(_)), "{outcome:?}");
        phone.wallet.handle(ticket, outcome).unwrap();
    }
    assert!(matches!(phone.wallet.standing(key).unwrap(), Some(Standing::Handed(_))));
}

#[test]
fn a_megabyte_is_enough_to_pay_however_long_the_history() {
    for tokens in [1, 20] {
        let (mut bank, funds) = history(tokens);
        let (mut phone, bytes) = first_pass(&mut bank, Origin::Current);
        assert!(bytes < 1_000_000, "{bytes}");
        assert!(phone.available() == funds || tokens > 1);
        pay_at_once(&mut phone, &mut bank, 21);
        assert!(phone.wallet.scan_gap().is_some());
        phone.work(&mut bank).unwrap();
        assert_eq!((phone.wallet.scan_gap(), phone.available()), (None, funds - 21));
    }
}

#[test]
fn coins_past_a_long_gap_are_found_at_once_in_the_active_keyset_and_later_in_an_old_one() {
    let (mut bank, _, mut user) = world(0);
    user.fund(&mut bank, 100);
    let old = receive_past_a_gap(&mut bank);
    bank.now += 1;
    bank.rotate();
    let active = receive_past_a_gap(&mut bank);

    let (mut phone, _) = first_pass(&mut bank, Origin::Current);
    assert_eq!(phone.available(), 100 + active);
    pay_at_once(&mut phone, &mut bank, 21);
    phone.restart(&mut bank);
    assert_eq!(phone.available(), 79 + active + old);
}

#[test]
fn a_payment_that_the_first_pass_cannot_cover_waits_for_the_rest() {
    let (mut bank, funds) = history(20);
    let (mut phone, _) = first_pass(&mut bank, Origin::Current);
    let more = u64::try_from(phone.available()).unwrap() + 1;
    phone.send(&mut bank, more);
    assert_eq!(phone.available(), funds - u128::from(more));
}

#[test]
fn the_words_of_another_wallet_lose_nothing_either() {
    let (mut bank, funds) = history(1);
    let (mut phone, _) = first_pass(&mut bank, Origin::Unknown);
    assert!(phone.available() + phone.wallet.balance().tied_up > funds / 2);
    phone.work(&mut bank).unwrap();
    assert_eq!((phone.wallet.scan_gap(), phone.available()), (None, funds));
}

/// A restore makes the token of each past payment again (pouch-6).
#[test]
fn past_payments_add_little_to_the_first_pass() {
    let (mut bank, _, mut user) = world(0);
    user.fund(&mut bank, 30_000);
    let (_, before) = first_pass(&mut bank, Origin::Current);
    for number in 0..50 {
        user.order(&mut bank, |shop| shop.send(Some(&name(&number.to_string())), 1 + 7 * number)).unwrap();
    }
    let (mut phone, bytes) = first_pass(&mut bank, Origin::Current);
    phone.work(&mut bank).unwrap();
    assert_eq!(phone.wallet.unsettled().len(), 50);
    assert!(bytes - before < 50 * 3000, "{}", bytes - before);
}
