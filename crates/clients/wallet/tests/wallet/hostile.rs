//! Tokens, invoices and amounts that an honest party would not send.

use super::*;

/// A token of the right shape that the bank never signed. It has no proofs, so only the bank can tell.
pub fn forgery(mut token: Token, label: u8) -> Token {
    for coin in &mut token.coins {
        (coin.secret, coin.dleq) = (format!("{label} {}", coin.amount), None);
    }
    token
}

#[test]
fn archived_coins_cannot_claim_the_signatures_of_an_invoice_that_another_token_paid() {
    let (mut bank, mut payer, mut payee) = world(0);
    let old = bank.issue(21);
    bank.now += LIFE * 6 / 10;
    bank.rotate();
    [&mut payer, &mut payee].into_iter().for_each(|user| user.restart(&mut bank));
    let invoice = payee.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();

    // One is still unanswered when its keyset is archived, and the other comes later.
    let [early, late] = [1, 2].map(|label| forgery(Token { memo: token.memo.clone(), ..old.clone() }, label));
    // Only a server keeps a swap that a later one has overtaken.
    payee.wallet.read(|shop| shop.widen_reach());
    payee.wallet.receive(&early).unwrap();
    let unanswered = payee.next_swap(&mut bank);
    let sale = payee.wallet.receive(&token).unwrap();
    payee.work_but_for(&mut bank, &unanswered);
    assert_eq!(payee.wallet.standing(sale).unwrap().map(closed), Some(cleared(21)));
    (bank.now, bank.archived) = (LIFE + 2, 1);
    payee.restart(&mut bank);
    assert!(is_refused(&payee.receive(&mut bank, &early).unwrap(), Code::KeysetExpired));
    assert!(is_refused(&payee.receive(&mut bank, &late).unwrap(), Code::KeysetExpired));
    assert_eq!(payee.available(), 21);
}

#[test]
fn refused_tokens_of_any_kind_do_not_hide_later_coins_from_a_restore() {
    let (mut bank, mut payer, mut payee) = world(0);
    let strangers = User::create(&mut bank, 3).wallet.invoice(511, None, Some(9)).unwrap();
    let (locked, shape) = (payer.pay(&mut bank, &strangers).unwrap(), bank.issue(511));
    for label in 0..60 {
        assert!(is_refused(&payee.receive(&mut bank, &forgery(shape.clone(), label)).unwrap(), Code::ProofInvalid));
        assert!(matches!(payee.receive(&mut bank, &locked), Err(Error::Lock(_))));
    }
    payee.receive(&mut bank, &shape).unwrap();
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 100).available(), 511);
}

#[test]
fn a_coin_that_a_thief_leaves_and_that_cannot_pay_its_fee_stays_the_payers() {
    let (mut bank, mut payer, mut thief) = world(2000);
    let (id, mut token) = payer.send(&mut bank, 13);
    let before = payer.available();
    token.coins.retain(|coin| coin.amount != 1);
    thief.receive(&mut bank, &token).unwrap();
    assert!(matches!(payer.settle(&mut bank, id).unwrap(), Ending::Taken { back: 0, .. }));
    assert_eq!(payer.available(), before + 1);
}

#[test]
fn settling_ends_when_what_is_left_only_pays_its_fee() {
    let (mut bank, mut payer, mut thief) = world(100);
    let id = payer.wallet.send(16).unwrap();
    let Standing::Handed(mut token) = payer.finish(&mut bank, id).unwrap() else { panic!() };
    token.coins.retain(|coin| coin.amount != 1);
    thief.receive(&mut bank, &token).unwrap();
    assert!(matches!(payer.settle(&mut bank, id).unwrap(), Ending::Taken { back: 0, .. }));
}

#[test]
fn a_copy_with_an_oversized_witness_does_not_block_the_true_token() {
    let (mut bank, _, mut payee, _, token) = paid(Some(60));
    let mut copy = token.clone();
    copy.coins[0].witness = Some("x".repeat(4000));
    assert!(matches!(payee.receive(&mut bank, &copy), Err(Error::Coins(_))));
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(21));
}

#[test]
fn coins_worth_more_than_one_swap_can_hold_are_refreshed() {
    let (mut bank, _, mut rich) = world(0);
    for token in [(); 2].map(|()| bank.issue(1 << 63)) {
        rich.receive(&mut bank, &token).unwrap();
    }
    bank.now += LIFE * 6 / 10;
    bank.rotate();
    rich.restart(&mut bank);
    rich.wallet.refresh();
    rich.work(&mut bank).unwrap();
    assert_eq!(rich.available(), 1 << 64);
}

#[test]
fn an_invoice_whose_lock_cannot_be_made_stops_nothing_else() {
    let (mut bank, mut payer, mut payee) = world(0);
    let mut invoice = payee.wallet.invoice(21, None, Some(60)).unwrap();
    invoice.lock.as_mut().unwrap().key = Hex([0; 33]);
    let ending = closed(payer.order(&mut bank, |shop| shop.pay(&invoice)).unwrap());
    assert!(matches!(ending, Ending::NotStarted(Obstacle::Unusable(_))), "{ending:?}");
    payer.restart(&mut bank);
    payer.send(&mut bank, 1000);
}

#[test]
fn a_token_that_has_a_coin_twice_is_not_kept() {
    let (mut bank, _, mut shop) = world(0);
    let mut token = bank.issue(8);
    token.coins.push(token.coins[0].clone());
    assert!(matches!(shop.wallet.receive(&token), Err(Error::Coins(_))));
}

/// shop-2
#[test]
fn a_token_of_a_frozen_keyset_is_not_kept_and_holds_up_no_invoice() {
    let (mut bank, _, mut shop) = world(0);
    let (invoice, frozen) = (shop.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    (bank.now, bank.frozen) = (2, Some(0));
    bank.rotate();
    shop.restart(&mut bank);
    let id = shop.wallet.receive_for(&frozen, invoice.id()).unwrap();
    assert!(closed(shop.finish(&mut bank, id).unwrap()) == Ending::NotStarted(Obstacle::Frozen));
    let id = shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
    assert_eq!(closed(shop.finish(&mut bank, id).unwrap()), cleared(21));
    assert!(shop.receive(&mut bank, &frozen).unwrap() == Ending::NotStarted(Obstacle::Frozen));
    bank.frozen = None;
    shop.restart(&mut bank);
    assert_eq!(shop.receive(&mut bank, &frozen).unwrap(), cleared(21));
}

/// lane-2
#[test]
fn a_frozen_token_that_is_spent_gets_its_answer() {
    let (mut bank, mut payer, mut shop, id, token) = paid(Some(0));
    bank.now += 1;
    payer.settle(&mut bank, id).unwrap();
    bank.frozen = Some(0);
    bank.rotate();
    shop.restart(&mut bank);
    assert_eq!(shop.evidence_of_receive(&mut bank, &token).finding().to_payer, 21);
}
