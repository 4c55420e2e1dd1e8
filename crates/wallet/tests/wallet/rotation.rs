//! Invoices that outlive their keyset.

use super::*;

/// A bank that has rotated since the payee wrote an invoice for 21, and the token that pays it.
fn rotated() -> (Bank, User, User, Invoice, Token) {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice: Invoice = payee.wallet.invoice(21, None, None).unwrap().to_string().parse().unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    bank.now += 1;
    bank.rotate();
    [&mut payer, &mut payee].into_iter().for_each(|user| user.restart(&mut bank));
    (bank, payer, payee, invoice, token)
}

/// wallet-known-15
#[test]
fn the_payer_tells_its_payee_from_a_thief() {
    for is_stolen in [true, false] {
        let (mut bank, mut payer, payee, invoice, token) = rotated();
        let mut taker = if is_stolen { User::create(&mut bank, 3) } else { payee };
        taker.receive(&mut bank, &token).unwrap();
        let finding = evidence(payer.settle(&mut bank, invoice.id()).unwrap()).verify(&bank.key()).unwrap();
        assert_eq!(finding.to_payee + finding.to_other, 21);
        match is_stolen {
            true => assert_eq!(finding.to_other, 21),
            false => assert!(finding.to_payee == 21, "the payer cannot tell its payee from a thief"),
        }
    }
}

/// clients-4
#[test]
fn a_copy_knows_which_invoice_a_token_paid() {
    let (mut bank, _, mut lost, invoice, token) = rotated();
    let disk = lost.copy_of_disk();
    lost.receive(&mut bank, &token).unwrap();
    let mut copy = copies::noticed_copy(&mut bank, disk);
    let id = copy.wallet.receive_for(&token, invoice.id()).unwrap();
    copy.work(&mut bank).unwrap();
    let by_copy = copy.wallet.received_by_copy(id).unwrap().map(|(_, received)| received);
    let received = copy.wallet.received(id).unwrap().or(by_copy).unwrap();
    assert_eq!((received.is_repeat, copy.available()), (true, 21));
    assert!(received.invoice == Some(invoice), "the copy does not know which invoice was paid");
}

/// Whether a copy from before an invoice was paid refuses a second token for it.
fn copy_refuses_a_second_token(lock_seconds: Option<u32>) -> bool {
    let (mut bank, _, mut lost, invoice, token) = paid(lock_seconds);
    bank.now += 1;
    bank.rotate();
    let disk = lost.copy_of_disk();
    lost.receive(&mut bank, &token).unwrap();
    let mut copy = copies::noticed_copy(&mut bank, disk);
    let id = copy.wallet.receive_for(&bank.issue(21), invoice).unwrap();
    is_refused(&closed(copy.finish(&mut bank, id).unwrap()), Code::AlreadySigned)
}

/// clients-4
#[test]
fn a_copy_takes_no_second_token_for_an_invoice() {
    assert!(copy_refuses_a_second_token(None), "a second token paid the invoice");
}

/// clients-4
#[test]
fn a_copy_takes_no_second_token_for_a_locked_invoice() {
    assert!(copy_refuses_a_second_token(Some(60)), "a second token paid the invoice");
}

/// clients-8
#[test]
fn a_scan_does_not_end_on_a_list_that_may_be_old() {
    let (mut bank, mut lost, _) = world(0);
    let Outcome::Cleared(Answer::Keysets(old)) = bank.answer(&Call::Keysets) else { panic!("no keysets") };
    let old = Call::Keysets.read(200, serde_json::json!({ "keysets": old, "current": false }).to_string().as_bytes());
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 7);
    let disk = SimDisk::new(0);
    let wallet = Wallet::restore(disk.mount(), &settings(&bank, 1), Origin::Current, 10, random()).unwrap();
    let mut restored = User { wallet, disk, skew: 0 };
    for _ in 0..20 {
        for Request { ticket, call } in restored.wallet.requests().unwrap() {
            let outcome = if call == Call::Keysets { old.clone() } else { bank.answer(&call) };
            restored.wallet.handle(ticket, outcome, bank.now).unwrap();
        }
    }
    assert_eq!((restored.available(), restored.wallet.scan_gap()), (1000, Some(10)));
    restored.work(&mut bank).unwrap();
    assert_eq!((restored.available(), restored.wallet.scan_gap()), (1007, None));
}

/// till-4
#[test]
fn the_words_restore_a_sale_whose_reply_was_lost_after_a_rotation() {
    let (mut bank, _, mut lost, _, token) = rotated();
    lost.wallet.receive(&token).unwrap();
    loop {
        let swap = lost.next_swap(&mut bank);
        match bank.answer(&swap.call) {
            Outcome::Cleared(_) => break,
            refusal => _ = lost.wallet.handle(swap.ticket, refusal, bank.now).unwrap(),
        }
    }
    let found = User::restore(&mut bank, 2, Origin::Current, 300).available();
    assert!(found == 21, "the words did not restore the sale");
}
