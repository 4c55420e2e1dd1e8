//! Tokens that come twice, and invoices that must not.

use super::*;

/// Receives a token as a shop does, and returns whether it was new money. `None` if it was refused.
fn sell(shop: &mut User, bank: &mut Bank, token: &Token) -> Option<bool> {
    let id = shop.wallet.receive(token).unwrap();
    shop.work(bank).unwrap();
    let received = shop.wallet.received(id).unwrap();
    shop.wallet.acknowledge(id).unwrap();
    received.map(|received| !received.is_repeat)
}

fn naming(token: &Token, invoice: &Invoice) -> Token {
    Token { memo: Some(format!("invoice {}", invoice.id())), ..token.clone() }
}

#[test]
fn a_token_is_new_until_its_clearing_has_been_reported() {
    let (mut bank, _, mut shop, invoice, token) = paid(None);
    let id = shop.wallet.receive(&token).unwrap();
    shop.restart(&mut bank);
    assert_eq!(shop.wallet.received(id).unwrap().unwrap().invoice.unwrap().id(), invoice);
    assert_eq!(sell(&mut shop, &mut bank, &token), Some(true));
    shop.restart(&mut bank);
    assert_eq!(sell(&mut shop, &mut bank, &token), Some(false));
    assert_eq!(shop.available(), 21);
}

#[test]
fn a_token_pays_one_invoice_whatever_its_memo_says() {
    let (mut bank, mut payer, mut shop, first, token) = paid(None);
    let second = shop.wallet.invoice(21, None, None).unwrap();
    assert!(matches!(shop.wallet.receive_for(&token, second.id()), Err(Error::OtherInvoice { .. })));
    assert!(matches!(shop.wallet.receive_for(&token, Hex([0; 12])), Err(Error::NoSuchInvoice(_))));
    assert_eq!(shop.wallet.receive_for(&token, first).unwrap(), shop.wallet.receive(&token).unwrap());
    assert_eq!(sell(&mut shop, &mut bank, &token), Some(true));

    for memo in [None, naming(&token, &second).memo] {
        let id = shop.wallet.receive_for(&Token { memo, ..token.clone() }, second.id()).unwrap();
        assert!(is_refused(&closed(shop.finish(&mut bank, id).unwrap()), Code::AlreadySpent));
    }
    let id = shop.wallet.receive_for(&payer.send(&mut bank, 21).1, second.id()).unwrap();
    assert_eq!(closed(shop.finish(&mut bank, id).unwrap()), Closing::Cleared { amount: 21 });
}

#[test]
fn a_restored_or_copied_payee_never_repeats_an_invoice() {
    for keeps_marks in [false, true] {
        let (mut bank, mut payer, mut lost) = world(0);
        bank.keeps_marks = keeps_marks;
        lost.restart(&mut bank);
        let copy = lost.copy(&mut bank);
        let mut invoices = vec![lost.wallet.invoice(21, None, Some(9)).unwrap()];
        let mut tokens = vec![payer.pay(&mut bank, &invoices[0]).unwrap()];
        let mut unused = User::restore(&mut bank, 2, Origin::Current, GAP);
        invoices.push(unused.wallet.invoice(21, None, Some(9)).unwrap());
        for payee in [Some(User::restore(&mut bank, 2, Origin::Current, GAP)), None, Some(copy)] {
            let mut payee = payee.unwrap_or_else(|| User::restore(&mut bank, 2, Origin::Current, GAP));
            let invoice = payee.wallet.invoice(21, None, Some(9)).unwrap();
            let token = payer.pay(&mut bank, &invoice).unwrap();
            assert!(invoices.iter().all(|earlier| earlier.id() != invoice.id()) && !tokens.contains(&token));
            assert!(matches!(payee.wallet.receive_for(&tokens[0], invoice.id()), Err(Error::OtherInvoice { .. })));
            assert_eq!(sell(&mut payee, &mut bank, &token), Some(true));
            assert_eq!(evidence(payer.settle(&mut bank, invoice.id()).unwrap()).finding().to_payee, 21);
            invoices.push(invoice);
            tokens.push(token);
        }
    }
}

#[test]
fn copies_that_run_side_by_side_repeat_no_invoice() {
    for keeps_marks in [false, true] {
        let (mut bank, mut payer, mut lost) = world(0);
        bank.keeps_marks = keeps_marks;
        lost.restart(&mut bank);
        let copy = lost.copy(&mut bank);
        let mut invoices = vec![lost.wallet.invoice(21, None, Some(9)).unwrap()];
        let mut tokens = vec![payer.pay(&mut bank, &invoices[0]).unwrap()];
        let [restored, restored_again] = [(); 2].map(|()| User::restore(&mut bank, 2, Origin::Current, GAP));
        for (place, mut payee) in [copy, restored, restored_again].into_iter().enumerate() {
            let invoice = payee.wallet.invoice(21, None, Some(9)).unwrap();
            let token = payer.pay(&mut bank, &invoice).unwrap();
            assert!(invoices.iter().all(|earlier| earlier.id() != invoice.id()) && !tokens.contains(&token));
            assert!(matches!(payee.wallet.receive_for(&tokens[0], invoice.id()), Err(Error::OtherInvoice { .. })));
            assert_eq!(sell(&mut payee, &mut bank, &token), Some(true));
            // With marks, an invoice after a restore names no outputs, and its lock shows who has the coins.
            let finding = Finding { by_invoice: !keeps_marks || place == 0, to_payee: 21, ..Finding::default() };
            assert_eq!(evidence(payer.settle(&mut bank, invoice.id()).unwrap()).finding(), finding);
            invoices.push(invoice);
            tokens.push(token);
        }
    }
}

#[test]
fn a_restored_payee_does_not_repeat_outputs_either_since_evidence_goes_by_them() {
    let (mut bank, _, mut lost) = world(0);
    let earlier: Vec<_> = (0..300).map(|_| lost.wallet.invoice(1, None, None).unwrap().outputs).collect();
    let mut restored = User::restore(&mut bank, 2, Origin::Current, GAP);
    assert!((0..300).all(|_| !earlier.contains(&restored.wallet.invoice(1, None, None).unwrap().outputs)));
}

#[test]
fn a_shop_that_was_rolled_back_does_not_take_an_old_token_for_new_money() {
    let (mut bank, mut payer, mut lost) = world(0);
    let mut before_the_invoice = lost.copy(&mut bank);
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let mut after_the_invoice = lost.copy(&mut bank);
    let token = payer.pay(&mut bank, &invoice).unwrap();
    assert_eq!(sell(&mut lost, &mut bank, &token), Some(true));
    lost.send(&mut bank, 5);
    let (_, sent) = lost.send(&mut bank, 16);
    payer.receive(&mut bank, &sent).unwrap();

    // The new invoice has the old one's outputs, so the bank takes the old token's swap for a retry.
    let again = before_the_invoice.wallet.invoice(21, None, None).unwrap();
    assert_eq!(sell(&mut before_the_invoice, &mut bank, &naming(&token, &again)), None);
    assert_eq!(sell(&mut after_the_invoice, &mut bank, &token), None);
    assert_eq!([before_the_invoice.available(), after_the_invoice.available()], [5, 5]);
}

#[test]
fn a_payer_that_was_rolled_back_does_not_hand_out_an_old_token_again() {
    let (mut bank, mut lost, mut payee) = world(0);
    let mut copy = lost.copy(&mut bank);
    let (_, first) = lost.send(&mut bank, 21);
    payee.receive(&mut bank, &first).unwrap();
    let (_, second) = copy.send(&mut bank, 21);
    assert_eq!(sell(&mut payee, &mut bank, &second), Some(true));
    assert_eq!([copy.available(), payee.available()], [958, 42]);
}

#[test]
fn a_second_token_for_an_invoice_cannot_make_the_shop_scan() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    let [first, second, third] = [(); 3].map(|()| naming(&payer.send(&mut bank, 21).1, &invoice));
    shop.wallet.receive(&first).unwrap();
    let slow = shop.next_swap(&mut bank);
    let _late = bank.answer(&slow.call);
    shop.wallet.receive(&second).unwrap();
    shop.work_but_for(&mut bank, &slow);
    assert_eq!([&first, &second, &third].map(|token| sell(&mut shop, &mut bank, token)), [Some(true), None, None]);
    assert_eq!(shop.wallet.standing(Wallet::restore_id()).unwrap(), None);
}

#[test]
fn a_copy_made_between_the_look_and_the_swap_looks_again() {
    let (mut bank, mut payer, mut lost, _, token) = paid(None);
    lost.wallet.receive(&token).unwrap();
    let look = lost.wallet.requests().unwrap().remove(0);
    // A wallet that has just been opened makes no swap until it has the keysets.
    lost.wallet = Wallet::open(lost.disk.mount(), random()).unwrap();
    lost.wallet.handle(look.ticket, bank.answer(&look.call), bank.now).unwrap();
    let disk = lost.copy_of_disk();
    assert_eq!(sell(&mut lost, &mut bank, &token), Some(true));
    let (_, sent) = lost.send(&mut bank, 20);
    payer.receive(&mut bank, &sent).unwrap();

    let mut copy = User::start(&mut bank, disk, |disk| {
        let mut wallet = Wallet::open(disk.mount(), random())?;
        wallet.rescan(GAP).map(|()| wallet)
    });
    assert_eq!((sell(&mut copy, &mut bank, &token), copy.available()), (None, 1));
}

#[test]
fn a_wallet_that_was_rolled_back_calls_an_old_token_without_an_invoice_a_repeat() {
    let (mut bank, _, mut lost) = world(0);
    let (mut copy, token) = (lost.copy(&mut bank), bank.issue(21));
    assert_eq!([&mut lost, &mut copy].map(|shop| sell(shop, &mut bank, &token)), [Some(true), Some(false)]);
    assert_eq!(copy.available(), 21);
}

/// What a shop says of a token that is refused as spent: whether a copy had it, and if so whether that paid an invoice.
fn recognise(shop: &mut User, bank: &mut Bank, token: &Token) -> Option<bool> {
    let id = shop.wallet.receive(token).unwrap();
    assert!(is_refused(&closed(shop.finish(bank, id).unwrap()), Code::AlreadySpent));
    let (amount, received) = shop.wallet.received_by_copy(id).unwrap()?;
    assert!(u128::from(amount) == token.amount() && received.is_repeat);
    Some(received.invoice.is_some())
}

#[test]
fn a_copy_recognises_the_tokens_that_the_lost_wallet_received_and_no_others() {
    let (mut bank, mut payer, mut lost) = world(0);
    let [plain, locked] = [None, Some(60)].map(|lock| lost.wallet.invoice(21, None, lock).unwrap());
    let [mut copy, mut snapshot] = [(); 2].map(|()| lost.copy(&mut bank));
    let later = lost.wallet.invoice(21, None, None).unwrap();
    let [plain, locked, later] = [plain, locked, later].map(|invoice| payer.pay(&mut bank, &invoice).unwrap());
    let (tokens, strangers) = ([plain, locked, later, bank.issue(21)], bank.issue(21));
    tokens.iter().for_each(|token| assert_eq!(sell(&mut lost, &mut bank, token), Some(true)));
    payer.receive(&mut bank, &strangers).unwrap();

    copy.wallet.rescan_copy(GAP).unwrap();
    let mut restored = User::restore(&mut bank, 2, Origin::Current, GAP);
    let credits = [[true, true, false, false], [true, true, false, false], [false; 4]];
    for (shop, credits) in [&mut copy, &mut snapshot, &mut restored].into_iter().zip(credits) {
        assert_eq!(tokens.each_ref().map(|token| recognise(shop, &mut bank, token)), credits.map(Some));
        assert_eq!((recognise(shop, &mut bank, &strangers), shop.available()), (None, 84));
    }
}
