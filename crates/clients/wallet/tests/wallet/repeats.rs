//! Tokens that come twice, in part, or from the wallet itself, and what the history and the tallies then say.

use super::*;
use tallow_cashu::lock::{Condition, bind_nonce};
use tallow_wallet::orders::{Shop, Terms};

/// pocket-11, trail-18
#[test]
fn a_token_that_is_handed_in_again_is_known_and_is_no_new_income() {
    let (mut bank, _, mut shop, id, token) = paid(None);
    shop.order(&mut bank, |shop| shop.receive(&token, For::Both(&name("8"), id))).unwrap();
    shop.receive(&mut bank, &token).unwrap();
    let other = shop.wallet.shop(|shop| shop.receive(&token, For::Order(&name("9")))).unwrap();
    assert!(is_refused(&closed(shop.finish(&mut bank, other).unwrap()), Code::AlreadySpent));
    assert_eq!((shop.wallet.history().len(), shop.wallet.shop(|shop| shop.has_coins_of(other)).unwrap()), (1, true));
}

/// trail-31
#[test]
fn a_part_of_a_token_that_the_lasting_key_opened_is_no_new_income() {
    let (mut bank, _, mut shop) = world(0);
    let (lock, id) = (Condition::to_key(Hex(shop.wallet.seed().identity().public())), bank.issue(1).coins[0].id);
    let [a, b] = [16, 32].map(|amount| lock.to_secret(&bind_nonce(random(), &id, amount)).unwrap());
    let mut token = bank.issue_with(&[(16, &a), (32, &b)]);
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(48));
    token.coins.pop();
    assert!(is_refused(&shop.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
    assert_eq!((shop.wallet.history().len(), shop.wallet.was_surprised()), (1, false));
}

/// trail-12
#[test]
fn a_payer_that_hands_in_a_token_which_it_has_taken_back_is_told_that_it_has_it() {
    let (mut bank, mut payer, _, id, token) = paid(None);
    payer.settle(&mut bank, id).unwrap();
    let history = payer.wallet.history();
    assert_eq!(payer.receive(&mut bank, &token).unwrap(), Ending::Cleared { amount: 21, by_copy: true });
    assert_eq!(payer.wallet.history(), history);
}

/// basket-8
#[test]
fn a_token_that_has_paid_its_own_payers_order_is_not_back() {
    let (mut bank, mut payer, _, id, token) = paid(None);
    payer.order(&mut bank, |shop| shop.receive(&token, For::Order(&name("1")))).unwrap();
    assert!(matches!(payer.settle(&mut bank, id).unwrap(), Ending::Taken { back: 0, .. }));
}

/// basket-7
#[test]
fn a_copy_records_a_withdrawal_that_was_taken_back_once_however_often_it_is_repeated() {
    let (mut bank, mut lost, _) = world(0);
    let withdraw = |shop: &mut Shop| shop.withdraw(Some(&name("w")), 77, "here");
    let (mut copy, key) = (lost.copy(&mut bank), lost.wallet.shop(withdraw).unwrap());
    lost.next_swap(&mut bank);
    lost.settle(&mut bank, key).unwrap();
    for _ in 0..3 {
        assert_eq!(closed(copy.order(&mut bank, withdraw).unwrap()), Ending::Back { amount: 77 });
        assert_eq!(copy.wallet.history().len(), 2);
    }
}

/// kiosk-16
#[test]
fn the_part_of_a_refund_that_came_back_can_be_refunded_again() {
    let (mut bank, mut customer, mut shop) = world(0);
    let (token, order) = (bank.issue(65), name("1"));
    shop.order(&mut bank, |shop| shop.receive(&token, For::Order(&order))).unwrap();
    let key = shop.wallet.shop(|shop| shop.refund(&order, &name("a"), 65)).unwrap();
    let Standing::Handed(mut token) = shop.finish(&mut bank, key).unwrap() else { panic!("no token") };
    token.coins.retain(|coin| coin.amount == 1);
    customer.receive(&mut bank, &token).unwrap();
    shop.settle(&mut bank, key).unwrap();
    assert_eq!(shop.wallet.shop(|shop| shop.refunded(&order)).unwrap(), 1);
    assert!(matches!(shop.order(&mut bank, |shop| shop.refund(&order, &name("b"), 64)), Ok(Standing::Handed(_))));
}

/// field-6
#[test]
fn a_request_allows_for_the_fee_of_old_coins_and_never_changes() {
    let (mut bank, _, mut shop) = world(1000);
    (bank.now, bank.fee_ppk) = (LIFE / 2, 0);
    bank.rotate();
    for _ in 0..2 {
        shop.restart(&mut bank);
        let invoice = shop.wallet.shop(|shop| shop.sell(&name("1"), Terms { amount: 20, ..Terms::default() })).unwrap();
        assert_eq!(shop.wallet.shop(|shop| shop.request(&invoice, "url")).unwrap().amount, Some(26));
        (bank.now, bank.archived) = (LIFE + 2, 1);
    }
}

const STOCK_MEMO: &str = "invoice 65f1c2a9e4b0d83a7c5e9f12";

/// spec-8
#[test]
fn an_orders_own_memo_names_no_other_invoice() {
    let (mut bank, _, mut shop) = world(0);
    let token = Token { memo: Some(STOCK_MEMO.into()), ..bank.issue(21) };
    shop.wallet.shop(|shop| shop.invoice(Some(&name("1")), 21, token.memo.clone(), None)).unwrap();
    assert_eq!(
        closed(shop.order(&mut bank, |shop| shop.receive(&token, For::Order(&name("1")))).unwrap()),
        cleared(21)
    );
}

#[test]
#[ignore = "known bug: spec-8"]
#[should_panic(expected = "a good token was refused for its memo")]
fn two_tokens_whose_memo_only_looks_like_an_invoices_both_clear() {
    let (mut bank, _, mut shop) = world(0);
    let tokens = [(); 2].map(|()| Token { memo: Some(STOCK_MEMO.into()), ..bank.issue(50) });
    assert_eq!(shop.receive(&mut bank, &tokens[0]).unwrap(), cleared(50));
    assert_eq!(shop.receive(&mut bank, &tokens[1]).unwrap(), cleared(50), "a good token was refused for its memo");
}

/// trail-18
#[test]
fn a_token_whose_first_reply_was_lost_can_still_be_given_an_order() {
    let (mut bank, _, mut shop) = world(0);
    let token = bank.issue(21);
    shop.wallet.receive(&token).unwrap();
    let swap = shop.next_swap(&mut bank);
    let _lost = bank.answer(&swap.call);
    let (disk, second) = (shop.copy_of_disk(), bank.issue(21));
    let is_paid = |user: &mut User, bank: &mut Bank, token: &Token, order: &str| {
        let give = |shop: &mut Shop| {
            let key = shop.receive(token, For::Order(&name(order)))?;
            shop.adopt(key).map(|()| key)
        };
        matches!(closed(user.order(bank, give).unwrap()), Ending::Cleared { .. })
    };
    assert!(is_paid(&mut shop, &mut bank, &token, "1"), "the order was not paid");
    for mut user in super::copies::successors(&mut bank, &disk, 2).into_iter().chain([shop]) {
        let tries = [(&token, "2"), (&second, "1"), (&token, "1")];
        assert_eq!(tries.map(|(token, order)| is_paid(&mut user, &mut bank, token, order)), [false, false, true]);
        assert_eq!(user.available(), 21);
    }
}
