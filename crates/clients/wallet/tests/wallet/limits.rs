//! What a wallet cannot know or do, since only a lost folder had it, the bank has forgotten it, or the wallet was not run.

use super::*;
use tallow_wallet::orders::{Shop, Terms};

#[test]
#[ignore = "known bug: kc-8, awning-15"]
#[should_panic(expected = "the invoice was paid twice")]
fn the_words_do_not_pay_again_what_a_release_without_names_paid() {
    let (mut bank, mut old, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, None).unwrap();
    // Release 0.3.0 paid as `send` does, and the bank kept no name.
    let (_, token) = old.send(&mut bank, 21);
    bank.sales.clear();
    payee.order(&mut bank, |shop| shop.receive(&token, For::Invoice(invoice.id()))).unwrap();
    let mut user = User::restore(&mut bank, 1, Origin::Current, 300);
    _ = user.order(&mut bank, |shop| shop.pay(&invoice));
    assert_eq!(user.available(), 979, "the invoice was paid twice");
}

#[test]
#[ignore = "known bug: kc-9"]
#[should_panic(expected = "the excess is forgotten")]
fn the_words_know_by_how_much_an_order_was_overpaid() {
    let (mut bank, _, mut lost) = world(0);
    let offer = |shop: &mut Shop| {
        let key = Key::In(shop.sell(&name("1"), Terms { amount: 20, ..Terms::default() })?.id());
        shop.check(key).map(|()| key)
    };
    let token = bank.issue(21);
    lost.order(&mut bank, offer).unwrap();
    lost.order(&mut bank, |shop| shop.receive(&token, For::Order(&name("1")))).unwrap();
    let ending = closed(User::restore(&mut bank, 2, Origin::Current, 300).order(&mut bank, offer).unwrap());
    assert_eq!(ending, Ending::Cleared { amount: 21, by_copy: true }, "the excess is forgotten");
}

#[test]
#[ignore = "known bug: kc-12"]
#[should_panic(expected = "the id took other terms")]
fn the_words_know_the_terms_of_an_unpaid_invoice() {
    let (mut bank, _, mut lost) = world(0);
    let write = |amount| move |shop: &mut Shop| Ok(Key::In(shop.invoice(Some(&name("1")), amount, None, None)?.id()));
    lost.order(&mut bank, write(21)).unwrap();
    let other = User::restore(&mut bank, 2, Origin::Current, 300).order(&mut bank, write(22));
    assert!(matches!(other, Err(Error::Conflict)), "the id took other terms");
}

/// Only the treasury can give them their worth back (kc-11).
#[test]
fn a_wallet_that_is_not_run_keeps_its_coins_for_the_treasury() {
    let (mut bank, mut user, _) = world(0);
    bank.now = LIFE + 2;
    bank.rotate();
    user.catch_up(&mut bank);
    let coins = user.wallet.wallet.with_shop(tallow_wallet::orders::MAIN, |shop| shop.expired_coins()).unwrap();
    assert_eq!((user.available(), coins.iter().map(|coin| coin.amount).sum::<u64>()), (0, 1000));
}

#[test]
#[ignore = "known bug: kc-14"]
#[should_panic(expected = "the seed can be read")]
fn a_wallets_file_does_not_show_its_seed() {
    let (_, mut user, _) = world(0);
    let file = user.copy_of_disk().mount().open(tallow_wallet::FILE).unwrap().salvage(u64::MAX).unwrap().bytes;
    assert!(!String::from_utf8_lossy(&file).contains(&user.wallet.seed().0.to_string()), "the seed can be read");
}

#[test]
#[ignore = "known bug: kc-15"]
#[should_panic(expected = "the payer cannot tell who has the coins")]
fn a_payer_learns_who_got_coins_that_are_archived() {
    let (mut bank, mut payer, mut payee, id, token) = paid(None);
    payee.receive(&mut bank, &token).unwrap();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    bank.rotate();
    payer.restart(&mut bank);
    let finding = payer.evidence_of_settle(&mut bank, id).finding();
    assert_eq!(finding.to_payee, 21, "the payer cannot tell who has the coins");
}

/// A payment that waits for an earlier swap is not saved yet, so it ends with its process (kc-25).
#[test]
fn a_wallet_that_keeps_dying_has_few_payments_under_way() {
    let (mut bank, mut user, _) = world(0);
    (0..60).for_each(|_| user.fund(&mut bank, 2));
    let answer_all_but_swaps = |user: &mut User, bank: &mut Bank| {
        let is_other = |request: &Request| !matches!(request.call, Call::Swap(_));
        while let Some(request) = user.wallet.requests().unwrap().into_iter().find(is_other) {
            user.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
        }
    };
    // Each life is long enough to save a payment's swap, and too short for any swap's answer.
    for _ in 0..60 {
        user.wallet = Driver::open(&user.disk);
        answer_all_but_swaps(&mut user, &mut bank);
        _ = user.wallet.send(1);
        answer_all_but_swaps(&mut user, &mut bank);
    }
    let open = user.wallet.read(|shop| shop.working().count());
    assert!(open <= 32, "its unfinished payments pile up: {open}");
}
