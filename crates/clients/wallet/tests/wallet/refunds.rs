//! What an order's refunds add up to.

use super::copies::successors;
use super::*;
use tallow_wallet::Terms;
use tallow_wallet::orders::REFUNDS_MAX;

/// Offers the order "a" at a price, and has this token pay it.
fn sell(bank: &mut Bank, shop: &mut User, price: u64, token: Option<&Token>) {
    let invoice = shop.wallet.shop(|shop| shop.sell(&name("a"), Terms { amount: price, ..Terms::default() })).unwrap();
    let key = Key::In(invoice.id());
    let paid = shop.order(bank, |shop| match token {
        Some(token) => shop.receive(token, For::Order(&name("a"))),
        None => shop.check(key).map(|()| key),
    });
    assert!(matches!(paid, Ok(Standing::Ended(Ending::Cleared { .. }))), "{paid:?}");
}

fn refund(bank: &mut Bank, shop: &mut User, refund: &str, amount: u64) -> Result<Standing, Error> {
    shop.order(bank, |shop| shop.refund(&name("a"), &name(refund), amount))
}

fn refunded(shop: &mut User) -> u64 {
    shop.wallet.shop(|shop| shop.refunded(&name("a"))).unwrap()
}

fn sleep_past_expiry(bank: &mut Bank, shop: &mut User) {
    bank.now += 2 * bank::LIFE;
    bank.rotate();
    shop.restart(bank);
}

/// The customer can have an expired token redeemed, so the order must not be refunded again (bursar-1).
#[test]
fn a_refund_whose_coins_have_expired_still_counts_against_its_order() {
    let (mut bank, _, mut shop) = world(0);
    let token = bank.issue(100);
    sell(&mut bank, &mut shop, 100, Some(&token));
    assert!(matches!(refund(&mut bank, &mut shop, "x", 100), Ok(Standing::Handed(_))));
    sleep_past_expiry(&mut bank, &mut shop);
    shop.catch_up(&mut bank);
    shop.fund(&mut bank, 500);
    assert_eq!((refunded(&mut shop), shop.wallet.balance().expired), (100, 0));
    assert!(matches!(refund(&mut bank, &mut shop, "y", 1), Err(Error::Refund { left: 0 })));
}

/// A restored shop that has not seen the token knows only the order's price, which its refunds may exceed (bursar-10).
#[test]
fn a_restored_shop_counts_the_whole_refund_of_an_overpaid_order() {
    let (mut bank, mut lost, _) = world(0);
    let (disk, token) = (lost.copy_of_disk(), bank.issue(128));
    sell(&mut bank, &mut lost, 100, Some(&token));
    let made = refund(&mut bank, &mut lost, "x", 128).unwrap();
    let mut copy = successors(&mut bank, &disk, 1).into_iter().next_back().unwrap();
    sell(&mut bank, &mut copy, 100, None);
    assert_eq!(refund(&mut bank, &mut copy, "x", 128).unwrap(), made);
    assert_eq!(refunded(&mut copy), 128);
}

/// An order that has money left to refund must not claim to have none (bursar-6).
#[test]
fn a_refund_past_the_most_that_an_order_can_have_is_refused_for_that_reason() {
    let (mut bank, _, mut shop) = world(0);
    let token = bank.issue(1000);
    sell(&mut bank, &mut shop, 1000, Some(&token));
    for number in 0..REFUNDS_MAX {
        refund(&mut bank, &mut shop, &number.to_string(), 1).unwrap();
    }
    let refusal = refund(&mut bank, &mut shop, "last", 1).unwrap_err().to_string();
    assert!(refusal.contains("100 refunds"), "{refusal}");
    assert!(matches!(refund(&mut bank, &mut shop, "0", 1), Ok(Standing::Handed(_))));
}

/// The coins that the customer has left are still the customer's to have redeemed (porter-4).
#[test]
fn a_partly_collected_refund_that_expires_puts_no_coin_in_the_balance() {
    let (mut bank, mut customer, mut shop) = world(0);
    let token = bank.issue(100);
    sell(&mut bank, &mut shop, 100, Some(&token));
    let Ok(Standing::Handed(mut part)) = refund(&mut bank, &mut shop, "x", 60) else { panic!("no token") };
    part.coins.truncate(1);
    customer.receive(&mut bank, &part).unwrap();
    sleep_past_expiry(&mut bank, &mut shop);
    shop.catch_up(&mut bank);
    assert_eq!((refunded(&mut shop), shop.wallet.balance().expired), (60, 40));
    assert_eq!(shop.wallet.history().last().unwrap().0, EventKind::Expired);
}

/// Any other token that has expired uncollected comes into the balance, once upkeep has tried to take it back.
#[test]
fn a_shop_does_not_know_its_expired_coins_while_a_token_is_overdue() {
    let (mut bank, mut payer, _) = world(0);
    payer.send(&mut bank, 21);
    bank.now += 2 * bank::LIFE;
    bank.rotate();
    payer.wallet.read(|shop| shop.ask_bank_again());
    payer.work(&mut bank).unwrap();
    let known = |payer: &mut User| {
        (payer.wallet.shop(|shop| shop.knows_expired_coins()).unwrap(), payer.wallet.balance().expired)
    };
    assert_eq!(known(&mut payer), (false, 979));
    payer.catch_up(&mut bank);
    assert_eq!(known(&mut payer), (true, 1000));
}
