//! Invoices of 0.3.0 and earlier, whose sales had no names, and seeds that 0.1.0 may have used.

use super::expiry::beside_a_scan;
use super::*;
use hmac::{Hmac, KeyInit, Mac};
use tallow_cashu::lock::Condition;
use tallow_wallet::orders::{Import, Leaks, Order, Payment, Receive, Sale, Task};
use tallow_wallet::{Output, Source, Swap};

/// A token for a locked invoice as releases up to 0.4.0 made it, whose secrets name no amount.
pub fn unbound_token(bank: &Bank, invoice: &Invoice, amounts: &[u64]) -> Token {
    let refund = Hex(tallow_curve::schnorr::SecretKey::new(&[9; 32]).unwrap().public());
    let lock = Condition::to_key(invoice.lock.as_ref().unwrap().key).with_refund(900, refund);
    let secrets: Vec<_> = amounts.iter().map(|_| lock.to_secret(&random()).unwrap()).collect();
    let coins: Vec<_> = amounts.iter().copied().zip(secrets.iter().map(String::as_str)).collect();
    Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue_with(&coins) }
}

/// An invoice for 21 on the first counters of the payee's seed, with its outputs.
fn old_invoice(bank: &mut Bank) -> (Invoice, Vec<Output>) {
    let keyset = bank.issue(1).coins[0].id;
    let output = |(counter, amount): (u64, u64)| {
        let [secret, r] = [0, 1].map(|part| {
            let mac = Hmac::<sha2::Sha256>::new_from_slice(&[2; 64]).unwrap();
            let message = [b"Cashu_KDF_HMAC_SHA256", keyset.as_bytes(), &counter.to_be_bytes(), &[part]].concat();
            <[u8; 32]>::from(mac.chain_update(message).finalize().into_bytes())
        });
        Output::new(keyset, amount, Hex(secret).to_string(), r).with_source(Source::Counter(counter))
    };
    let outputs: Vec<_> = (0..).zip([1, 4, 16]).map(output).collect();
    let (mint, nonce) = ("bank".into(), Some(Hex([7; 12])));
    (Invoice { mint, keyset, amount: 21, memo: None, outputs: Output::digest(&outputs), lock: None, nonce }, outputs)
}

/// A shop that has imported the invoice and has yet to hear from the bank.
fn importing(bank: &Bank, (invoice, outputs): &(Invoice, Vec<Output>), leaks: Leaks) -> User {
    let sale = Task::Sale(Sale { invoice: Some(invoice.clone()), outputs: outputs.clone(), ..Sale::default() });
    let import =
        Import { orders: vec![(Key::In(invoice.id()), Order::new(None, 0, sale))], leaks, ..Import::default() };
    let disk = SimDisk::new(0);
    User { wallet: Driver::create(&disk, bank, 2, |shop| shop.import(import).and_then(|()| shop.rescan(300))), disk }
}

fn sell(bank: &mut Bank, shop: &mut User, invoice: &Invoice) -> Ending {
    let token = bank.issue(21);
    shop.work(bank).unwrap();
    closed(shop.order(bank, |shop| shop.receive(&token, For::Invoice(invoice.id()))).unwrap())
}

#[test]
fn an_old_invoice_is_collected_on_its_own_outputs_so_that_its_payer_knows_the_spend() {
    let (mut bank, mut payer, _) = world(0);
    let old = old_invoice(&mut bank);
    let (mut shop, token) = (importing(&bank, &old, Leaks::None), payer.pay(&mut bank, &old.0).unwrap());
    shop.work(&mut bank).unwrap();
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(21));
    assert!(payer.evidence_of_settle(&mut bank, old.0.id()).finding().by_invoice);
    shop.fund(&mut bank, 7);
    assert_eq!([shop.available(), User::restore(&mut bank, 2, Origin::Current, 1).available()], [28; 2]);
}

/// Only the lock's signature tells a restored shop that an old invoice is its own.
fn with_lock(bank: &mut Bank, mut invoice: Invoice) -> Invoice {
    let (identity, key, seconds) = (User::create(bank, 2).wallet.seed().identity(), bank.key(), 60u32);
    let terms = (&invoice.mint, invoice.keyset, invoice.amount, &invoice.memo, invoice.outputs, key, seconds);
    let signed = [&b"Tallow_Invoice_v1"[..], &borsh::to_vec(&terms).unwrap(), &invoice.nonce.unwrap().0].concat();
    let signature = Hex(identity.sign(&<sha2::Sha256 as sha2::Digest>::digest(signed).into()));
    invoice.lock = Some(tallow_wallet::Lock { key, seconds, payee: Hex(identity.public()), signature, until: None });
    invoice
}

/// branch-1, branch-3, branch-4, purse-1, purse-3, stall-2, stall-4
#[test]
fn an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token() {
    for (origin, by_old_release) in
        [Origin::Current, Origin::Unknown].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut bank = Bank::new(0);
        let (invoice, outputs) = old_invoice(&mut bank);
        let invoice = with_lock(&mut bank, invoice);
        let mut shop = User::restore(&mut bank, 2, origin, 300);
        let backup = shop.copy_of_disk();
        if by_old_release {
            let first = Swap::unlocking(&bank.issue(21).coins, outputs, &[]).unwrap();
            assert!(matches!(bank.answer(&Call::Swap(first.request())), Outcome::Cleared(_)));
        } else {
            shop.wallet.shop(|shop| shop.recall(&invoice)).unwrap();
            assert_eq!(sell(&mut bank, &mut shop, &invoice), cleared(21));
        }
        let by_words = User::restore(&mut bank, 2, origin, 300);
        for mut copy in copies::successors(&mut bank, &backup, 2).into_iter().chain([by_words]) {
            copy.wallet.shop(|shop| shop.recall(&invoice)).unwrap();
            assert_eq!(sell(&mut bank, &mut copy, &invoice), Ending::Refused(Reason::SalePaid));
        }
    }
}

/// copy-9, stall-5
#[test]
fn an_old_invoice_whose_outputs_the_words_do_not_find_is_left_to_the_folder_that_has_them() {
    let mut bank = Bank::new(0);
    let outputs = Output::split(bank.issue(1).coins[0].id, 21, random);
    let invoice = Invoice { outputs: Output::digest(&outputs), ..old_invoice(&mut bank).0 };
    let old = (with_lock(&mut bank, invoice), outputs);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, 300);
    restored.wallet.shop(|shop| shop.recall(&old.0)).unwrap();
    assert_eq!(sell(&mut bank, &mut restored, &old.0), Ending::Refused(Reason::InvoiceLapsed));
    let mut backup = importing(&bank, &old, Leaks::None);
    assert_eq!(sell(&mut bank, &mut backup, &old.0), cleared(21));
}

/// Release 0.3.0 gave a payment no name, so only the coins that it had set aside can tell a copy whether it was made.
#[test]
fn an_old_unfinished_payment_is_untraced_if_its_coins_are_spent() {
    for is_spent in [false, true] {
        let (mut bank, mut lost, mut shop) = world(0);
        let (mut copy, invoice) = (lost.copy(&mut bank), shop.wallet.invoice(21, None, None).unwrap());
        let payment =
            Payment { amount: 21, invoice: Some(invoice.clone()), reserved: lost.wallet.coins(), ..Payment::default() };
        if is_spent {
            lost.send(&mut bank, 21);
        }
        let orders = vec![(Key::Out(invoice.id()), Order::new(None, 0, Task::Pay(payment)))];
        copy.wallet.shop(|shop| shop.import(Import { orders, ..Import::default() })).unwrap();
        match copy.finish(&mut bank, invoice.id()).unwrap() {
            Standing::Ended(Ending::Unproven) if is_spent => {}
            Standing::Handed(_) if !is_spent => {}
            other => panic!("{is_spent}: {other:?}"),
        }
    }
}

/// note-2
#[test]
fn an_untraced_sale_whose_swap_had_no_name_is_made_once() {
    let mut bank = Bank::new(0);
    let coins = bank.issue(21).coins;
    bank.now += LIFE / 3;
    bank.rotate();
    let old = old_invoice(&mut bank);
    let swap = Swap::unlocking(&coins, old.1.clone(), &[]).unwrap();
    assert!(matches!(bank.answer(&Call::Swap(swap.request())), Outcome::Cleared(_)));
    let mut shop = importing(&bank, &old, Leaks::None);
    shop.work(&mut bank).unwrap();
    let receive = Receive { coins, amount: 21, invoice: Some(old.0.id()), ..Receive::default() };
    let (key, order) = (receive.key(), Order { swap: Some(swap), ..Order::new(None, 0, Task::Receive(receive)) });
    shop.wallet.shop(|shop| shop.import(Import { orders: vec![(key, order)], ..Import::default() })).unwrap();
    (bank.now, bank.archived) = (LIFE + 2, 1);
    shop.restart(&mut bank);
    assert_eq!((closed(shop.finish(&mut bank, key).unwrap()), shop.available()), (Ending::Unproven, 21));
    assert_eq!(sell(&mut bank, &mut shop, &old.0), Ending::Refused(Reason::SalePaid));
}

/// wallet-19
#[test]
fn a_token_that_a_restored_shop_takes_on_the_outputs_of_a_lost_old_invoice_does_not_verify_for_it() {
    let mut bank = Bank::new(0);
    let ((invoice, _), token) = (old_invoice(&mut bank), bank.issue(21));
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).receive(&mut bank, &token).unwrap(), cleared(21));
    let evidence = User::create(&mut bank, 3).evidence_of_receive(&mut bank, &token);
    let finding = Evidence { invoice: Some(invoice.into()), ..evidence }.verify(&bank.key()).unwrap();
    assert!(!finding.by_invoice, "a payment verifies for an invoice that it did not pay");
}

#[test]
fn a_restored_shop_finds_the_outputs_of_an_old_locked_invoice_and_is_paid_once() {
    let mut bank = Bank::new(0);
    let (invoice, _) = old_invoice(&mut bank);
    let invoice = with_lock(&mut bank, invoice);
    for ending in [cleared(21), Ending::Refused(Reason::SalePaid)] {
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        shop.wallet.shop(|shop| shop.recall(&invoice)).unwrap();
        assert_eq!((sell(&mut bank, &mut shop, &invoice), shop.available()), (ending, 21));
    }
}

/// trail-30
#[test]
fn no_coins_are_locked_to_an_old_invoice_that_has_lapsed() {
    let (mut bank, mut payer, _) = world(0);
    let lock =
        tallow_wallet::Lock { key: bank.key(), seconds: 60, payee: bank.key(), signature: Hex([0; 64]), until: None };
    let invoice = Invoice { lock: Some(lock), ..old_invoice(&mut bank).0 };
    bank.now += 1;
    bank.rotate();
    payer.restart(&mut bank);
    assert!(matches!(payer.wallet.pay(&invoice), Err(Error::Invoice(_))));
}

/// sale-6
#[test]
fn a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first() {
    for has_rotated in [false, true] {
        let (mut bank, _, _) = world(0);
        let old = old_invoice(&mut bank);
        // That release named no sale. Once the keyset no longer issued, it used other outputs than the invoice's.
        let mut outputs = old.1.clone();
        if has_rotated {
            bank.now += 1;
            bank.rotate();
            outputs = Output::split(bank.issue(1).coins[0].id, 21, random);
        }
        let first = Swap::unlocking(&bank.issue(21).coins, outputs, &[]).unwrap();
        assert!(matches!(bank.answer(&Call::Swap(first.request())), Outcome::Cleared(_)));
        let mut shop = importing(&bank, &old, Leaks::None);
        let reason = if has_rotated { Reason::InvoiceLapsed } else { Reason::SalePaid };
        assert_eq!(sell(&mut bank, &mut shop, &old.0), Ending::Refused(reason), "a snapshot took a second payment");
    }
}

/// copy-8
#[test]
fn a_token_for_an_earlier_releases_invoice_does_not_expire_behind_the_first_scan() {
    let (mut bank, _, _) = world(0);
    let (old, token) = (old_invoice(&mut bank), bank.issue(21));
    let mut shop = importing(&bank, &old, Leaks::Possible);
    expiry::work_beside_a_scan(&mut bank, &mut shop);
    let key = shop.wallet.receive_for(&token, old.0.id()).unwrap();
    expiry::work_beside_a_scan(&mut bank, &mut shop);
    assert_eq!(shop.wallet.standing(key).unwrap(), Some(Standing::Ended(cleared(21))));
    // A past payee may know the invoice's outputs, and finds their coins moved.
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).available(), 0);
    [LIFE * 6 / 10, LIFE + 2].into_iter().for_each(|time| beside_a_scan(time, &mut bank, &mut shop));
    assert_eq!(shop.available(), 21, "a token expired behind a scan");
}

#[test]
#[ignore = "known bug: kc-20"]
#[should_panic(expected = "a good token was refused")]
fn an_old_invoice_can_be_paid_once_its_keyset_has_stopped_issuing() {
    let mut bank = Bank::new(0);
    let old = old_invoice(&mut bank);
    bank.now += 1;
    bank.rotate();
    let mut shop = importing(&bank, &old, Leaks::None);
    assert_eq!(sell(&mut bank, &mut shop, &old.0), cleared(21), "a good token was refused");
}

#[test]
#[ignore = "known bug: kc-18"]
#[should_panic(expected = "a past payee can take a coin")]
fn old_words_that_have_the_mark_by_chance_use_no_counter_that_a_payee_has_seen() {
    let mut bank = Bank::new(0);
    let seen = old_invoice(&mut bank).1.remove(0);
    User::restore(&mut bank, 2, Origin::Current, 300).fund(&mut bank, 21);
    assert_eq!(bank.signed_for(&seen.secret, seen.r.0), 0, "a past payee can take a coin");
}
