//! Invoices that outlive their keyset.

use super::*;
use tallow_cashu::token::Coin;
use tallow_cashu::{BlindedMessage, SwapRequest};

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

/// What anybody who has seen the invoice can do with a token.
fn spend_on_spare(bank: &mut Bank, token: &Token, invoice: &Invoice) {
    let id = bank.issue(1).coins[0].id;
    let outputs =
        token.coins.iter().zip(&invoice.spare).map(|(coin, &b)| BlindedMessage { id, amount: coin.amount, b });
    let Outcome::Cleared(Answer::Keysets(listed)) = bank.answer(&Call::Keysets) else { panic!("no keysets") };
    let mut whole = token.clone();
    whole.resolve(&listed.iter().map(|info| info.id).collect::<Vec<_>>()).unwrap();
    let inputs = whole.coins.iter().map(Coin::to_input).collect();
    let swap = SwapRequest { inputs, outputs: outputs.collect() };
    assert!(matches!(bank.answer(&Call::Swap(swap)), Outcome::Cleared(_)));
}

/// wallet-known-15
#[test]
fn the_payer_tells_its_payee_from_a_thief() {
    for is_stolen in [false, true] {
        let (mut bank, mut payer, payee, invoice, token) = rotated();
        let mut taker = if is_stolen { User::create(&mut bank, 3) } else { payee };
        taker.receive(&mut bank, &token).unwrap();
        let shown = evidence(payer.settle(&mut bank, invoice.id()).unwrap());
        let finding = shown.verify(&bank.key()).unwrap();
        assert_eq!((finding.to_payee, finding.to_other), if is_stolen { (0, 21) } else { (21, 0) });
        assert!(!payer.wallet.may_be_payees(&shown));
    }
}

#[test]
fn a_payer_that_has_not_heard_of_the_new_keyset_asks_before_it_blames_a_thief() {
    let (mut bank, mut payer, mut payee, invoice, token) = rotated();
    bank.now += 1;
    bank.rotate();
    payee.receive(&mut bank, &token).unwrap();
    assert!(evidence(payer.settle(&mut bank, invoice.id()).unwrap()).finding().by_invoice);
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
    let received = copy.wallet.received(id).unwrap().unwrap();
    assert_eq!((received.is_repeat, received.invoice.as_ref(), copy.available()), (true, Some(&invoice), 21));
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
    assert!(copy_refuses_a_second_token(None));
}

#[test]
#[ignore = "known bug: clients-4"]
#[should_panic(expected = "a second token paid the invoice")]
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

#[test]
fn the_payee_gets_the_coins_that_another_spent_on_its_spare_outputs() {
    for is_after_the_look in [false, true] {
        let (mut bank, _, mut payee, invoice, token) = rotated();
        let id = payee.wallet.receive(&token).unwrap();
        if is_after_the_look {
            payee.next_swap(&mut bank);
        }
        spend_on_spare(&mut bank, &token, &invoice);
        assert_eq!(closed(payee.finish(&mut bank, id).unwrap()), Closing::Cleared { amount: 21 });
        assert_eq!((payee.available(), payee.wallet.standing(Wallet::restore_id()).unwrap()), (21, None));
    }
}

#[test]
fn a_stranger_who_takes_a_spare_output_neither_blocks_the_invoice_nor_starts_a_scan() {
    let (mut bank, _, mut payee, invoice, token) = rotated();
    let junk = bank.issue(1);
    spend_on_spare(&mut bank, &junk, &invoice);
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
    assert_eq!(payee.wallet.standing(Wallet::restore_id()).unwrap(), None);
}

#[test]
fn an_invoice_that_was_paid_without_its_spare_outputs_is_the_same_invoice() {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &Invoice { spare: Vec::new(), ..invoice.clone() }).unwrap();
    assert_eq!(payer.pay(&mut bank, &invoice).unwrap(), token);
}

/// till-5
#[test]
fn spare_outputs_under_the_invoices_own_keyset_are_not_the_payees_spend() {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    spend_on_spare(&mut bank, &token, &invoice);
    let shown = evidence(payer.settle(&mut bank, invoice.id()).unwrap());
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_other: 21, ..Finding::default() }));
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), Closing::Cleared { amount: 21 });
}

#[test]
#[ignore = "known bug: till-5"]
#[should_panic(expected = "a stranger's spend passed for the payee's")]
fn a_strangers_spend_on_spare_outputs_is_not_the_payees_after_a_rotation() {
    let (mut bank, mut payer, _, invoice, token) = rotated();
    spend_on_spare(&mut bank, &token, &invoice);
    let finding = evidence(payer.settle(&mut bank, invoice.id()).unwrap()).finding();
    assert!(finding.to_payee == 0, "a stranger's spend passed for the payee's");
}

#[test]
#[ignore = "known bug: till-4"]
#[should_panic(expected = "the words did not restore the sale")]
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
