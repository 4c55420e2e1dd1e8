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
        let finding = payer.evidence_of_settle(&mut bank, invoice.id()).verify(&bank.key()).unwrap();
        assert_eq!(finding.to_payee + finding.to_other, 21);
        match is_stolen {
            true => assert_eq!(finding.to_other, 21),
            false => assert!(finding.to_payee == 21, "the payer cannot tell its payee from a thief"),
        }
    }
}

/// Whether a copy from before an invoice was paid refuses a second token for it.
fn copy_refuses_a_second_token(lock_seconds: Option<u32>) -> bool {
    let (mut bank, _, mut lost, invoice, token) = paid(lock_seconds);
    bank.now += 1;
    bank.rotate();
    let disk = lost.copy_of_disk();
    lost.receive(&mut bank, &token).unwrap();
    let mut copy = User::noticed_copy(&mut bank, disk);
    let id = copy.wallet.receive_for(&bank.issue(21), invoice).unwrap();
    is_refused(&closed(copy.finish(&mut bank, id).unwrap()), Code::SaleCollected)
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
    let wallet = Driver::restore(&disk, &bank, 1, Origin::Current, 10);
    let mut restored = User { wallet, disk };
    for _ in 0..20 {
        for Request { ticket, call, .. } in restored.wallet.requests().unwrap() {
            let outcome = if call == Call::Keysets { old.clone() } else { bank.answer(&call) };
            restored.wallet.handle(ticket, outcome).unwrap();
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
            refusal => _ = lost.wallet.handle(swap.ticket, refusal).unwrap(),
        }
    }
    let found = User::restore(&mut bank, 2, Origin::Current, 300).available();
    assert!(found == 21, "the words did not restore the sale");
}

/// A wallet that is restored from the words of `world`'s payer, and has asked nothing yet.
fn restoring(bank: &Bank, gap: u64) -> User {
    let disk = SimDisk::new(0);
    let wallet = Driver::restore(&disk, bank, 1, Origin::Current, gap);
    User { wallet, disk }
}

/// Answers requests up to and including the next restore. Says whether there was one.
fn answer_one_restore(user: &mut User, bank: &mut Bank) -> bool {
    while let Some(Request { ticket, call, .. }) = user.wallet.requests().unwrap().into_iter().next() {
        user.wallet.handle(ticket, bank.answer(&call)).unwrap();
        if matches!(call, Call::Restore(_)) {
            return true;
        }
    }
    false
}

/// seed-3
#[test]
fn a_scan_ends_though_keysets_open_faster_than_it_walks_them() {
    let (mut bank, _, _) = world(0);
    let mut restored = restoring(&bank, 1001);
    for _ in 0..12 {
        if answer_one_restore(&mut restored, &mut bank) {
            bank.now += 1;
            bank.rotate();
            restored.wallet.look_for_new_keysets();
        }
    }
    assert_eq!((restored.available(), restored.wallet.scan_gap()), (1000, None));
}

/// scan-3
#[test]
fn a_scan_does_not_wait_for_the_search_of_keysets_that_retire_meanwhile() {
    let (mut bank, _, _) = world(0);
    let mut restored = restoring(&bank, 1001);
    for _ in 0..13 {
        if answer_one_restore(&mut restored, &mut bank) && restored.wallet.scan_gap().is_some() {
            bank.now += 1;
            bank.rotate();
            restored.wallet.look_for_new_keysets();
            restored.wallet.read(|shop| shop.upkeep());
        }
    }
    assert_eq!((restored.available(), restored.wallet.scan_gap()), (1000, None));
}

#[test]
fn a_keyset_that_retires_during_a_scan_is_searched_after_it() {
    let (mut bank, _, _) = world(0);
    // These words have no coins yet, so the scan has no second round.
    let (mut lost, disk) = (User::create(&mut bank, 3), SimDisk::new(0));
    let mut restored = User { wallet: Driver::restore(&disk, &bank, 3, Origin::Current, 1001), disk };
    assert!(answer_one_restore(&mut restored, &mut bank));
    for amount in [7, 1] {
        bank.now += 1;
        bank.rotate();
        lost.restart(&mut bank);
        lost.fund(&mut bank, amount);
    }
    restored.wallet.look_for_new_keysets();
    restored.wallet.read(|shop| shop.upkeep());
    restored.work(&mut bank).unwrap();
    assert_eq!(restored.available(), 8);
}

#[test]
fn a_snapshot_from_the_middle_of_a_scan_walks_the_keysets_that_have_opened_since() {
    let (mut bank, _, _) = world(0);
    let mut lost = restoring(&bank, 2001);
    (0..2).for_each(|_| assert!(answer_one_restore(&mut lost, &mut bank)));
    let disk = lost.copy_of_disk();
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 7);
    assert_eq!(User::open(&mut bank, disk).available(), 1007);
}

/// invoice-1
#[test]
fn an_invoice_that_the_words_write_again_in_a_later_keyset_is_the_same_sale() {
    for lock in [None, Some(60)] {
        let (mut bank, mut payer, mut lost) = world(0);
        let write = |user: &mut User| user.wallet.shop(|shop| shop.invoice(Some(&name("a")), 21, None, lock)).unwrap();
        let first = write(&mut lost);
        bank.now += 1;
        bank.rotate();
        payer.catch_up(&mut bank);
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        let second = write(&mut shop);
        assert!(first.id() == second.id() && first.keyset != second.keyset);
        let [token, again] = [&first, &second].map(|invoice| payer.pay(&mut bank, invoice).unwrap());
        assert_eq!(token, again);
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
        let mut stranger = User::create(&mut bank, 3);
        stranger.fund(&mut bank, 21);
        let late = stranger.pay(&mut bank, &second).unwrap();
        lost.catch_up(&mut bank);
        assert_eq!(lost.receive(&mut bank, &late).unwrap(), Ending::Refused(Reason::SalePaid));
    }
}

#[test]
fn a_wallet_follows_a_new_receipt_key_and_then_believes_the_old_one_no_more() {
    let (mut bank, mut payer, mut payee) = world(0);
    let (pinned, [old, new, thiefs]) = (bank.key(), [1, 2, 3]);
    let key = |byte| tallow_curve::schnorr::SecretKey::new(&[byte; 32]).unwrap();
    let successor = |byte| {
        let next = Hex(key(byte).public());
        tallow_cashu::Successor { key: next, signature: Hex(key(old).sign(&tallow_cashu::Successor::digest(&next).0)) }
    };
    for (signer, is_believed) in [(old, true), (new, true), (old, false), (thiefs, false)] {
        (bank.receipts, bank.successors) = (key(signer), Vec::from_iter((signer != old).then(|| successor(signer))));
        let invoice = payee.wallet.invoice(21, None, None).unwrap();
        let token = payer.pay(&mut bank, &invoice).unwrap();
        payee.receive(&mut bank, &token).unwrap();
        if is_believed {
            let evidence = payer.evidence_of_settle(&mut bank, invoice.id());
            assert!(evidence.verify(&pinned).is_ok());
            assert_eq!(evidence.verify(&successor(new).key).is_ok(), signer == new);
        } else {
            payer.wallet.settle(invoice.id()).unwrap();
            assert_eq!(payer.finish(&mut bank, invoice.id()).unwrap(), Standing::Working);
        }
    }
}

/// terms-1
#[test]
fn a_wallet_is_not_short_of_a_fee_that_the_bank_has_dropped() {
    let (mut bank, mut payer, _) = world(2000);
    let coins = payer.wallet.read(|shop| shop.coins()).len() as u128;
    let all = (payer.available() - 2 * coins) as u64;
    bank.fee_ppk = 0;
    bank.rotate();
    let too_much = payer.order(&mut bank, |shop| shop.send(None, all + 1000)).unwrap();
    assert!(matches!(too_much, Standing::Ended(Ending::NotStarted(_))), "{too_much:?}");
    let sent = payer.order(&mut bank, |shop| shop.send(None, all)).unwrap();
    assert!(matches!(&sent, Standing::Handed(token) if token.amount() == all.into()), "{sent:?}");
}

/// trail-21
#[test]
fn a_wallet_can_settle_after_the_bank_has_lost_a_receipt_key_and_made_another() {
    let (mut bank, mut payer, mut payee) = world(0);
    let key = |byte| tallow_curve::schnorr::SecretKey::new(&[byte; 32]).unwrap();
    let standings = [2, 3].map(|byte| {
        let next = Hex(key(byte).public());
        let signature = Hex(key(1).sign(&tallow_cashu::Successor::digest(&next).0));
        (bank.receipts, bank.successors) = (key(byte), vec![tallow_cashu::Successor { key: next, signature }]);
        payer.wallet.read(|shop| shop.set_mint("bank"));
        let (payment, token) = payer.send(&mut bank, 21);
        payee.receive(&mut bank, &token).unwrap();
        payer.wallet.settle(payment).unwrap();
        payer.finish(&mut bank, payment).unwrap()
    });
    assert_ne!(standings[0], Standing::Working);
    assert_ne!(standings[1], Standing::Working, "the payment cannot be settled");
}
