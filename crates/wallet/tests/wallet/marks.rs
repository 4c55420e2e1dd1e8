//! Sales whose outputs are chosen when the token comes, and the marks that tell whose they are.

use super::*;
use tallow_cashu::lock::{Condition, Witness};

/// A shop whose unpaid invoices have used up the counters that invoices may have.
fn crowded() -> (Bank, User, User) {
    let (bank, payer, mut shop) = world(0);
    (0..40).for_each(|_| _ = shop.wallet.invoice(31, None, None).unwrap());
    (bank, payer, shop)
}

fn found_by_the_words(bank: &mut Bank) -> u128 {
    User::restore(bank, 2, Origin::Current, 300).available()
}

fn sell(shop: &mut User, bank: &mut Bank, token: &Token, invoice: &Invoice) -> Closing {
    let id = shop.wallet.receive_for(token, invoice.id()).unwrap();
    closed(shop.finish(bank, id).unwrap())
}

/// wallet-known-4
#[test]
fn the_words_restore_a_sale_from_its_first_swap() {
    for (is_restored, lock) in [(false, None), (false, Some(60)), (true, None)] {
        let (mut bank, mut payer, mut shop) = crowded();
        if is_restored {
            shop = User::restore(&mut bank, 2, Origin::Current, 300);
        }
        let invoice = shop.wallet.invoice(500, None, lock).unwrap();
        shop.wallet.receive(&payer.pay(&mut bank, &invoice).unwrap()).unwrap();
        let swap = shop.next_swap(&mut bank);
        let _lost = bank.answer(&swap.call);
        assert_eq!(found_by_the_words(&mut bank), 500);
        assert_eq!(evidence(payer.settle(&mut bank, invoice.id()).unwrap()).verify(&bank.key()).unwrap().to_payee, 500);
    }
}

/// wallet-known-4
#[test]
fn the_words_restore_the_last_of_many_sales_that_are_in_flight_together() {
    let (mut bank, _, mut shop) = crowded();
    let sales: Vec<_> = (0..20).map(|_| shop.wallet.receive(&bank.issue(1023)).unwrap()).collect();
    let mut swaps = Vec::new();
    while let Some(request) = shop.wallet.requests().unwrap().into_iter().find(|it| !swaps.contains(it)) {
        match request.call {
            Call::Swap(_) => swaps.push(request),
            _ => _ = shop.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap(),
        }
    }
    let _lost = bank.answer(&swaps[swaps.len() - 1].call);
    assert_eq!(found_by_the_words(&mut bank), 1023);
    sales.into_iter().for_each(|id| _ = closed(shop.finish(&mut bank, id).unwrap()));
    assert_eq!(shop.available(), 20 * 1023);
}

#[test]
fn frozen_tokens_that_hold_every_counter_hold_up_no_sale() {
    let (mut bank, _, mut shop) = world(0);
    let frozen: Vec<_> = (0..30).map(|_| bank.issue(1023)).collect();
    frozen.iter().for_each(|token| _ = shop.wallet.receive(token).unwrap());
    (bank.now, bank.frozen) = (2, Some(0));
    bank.rotate();
    shop.restart(&mut bank);
    shop.fund(&mut bank, 1023);
    assert_eq!(shop.available(), 1023);
}

#[test]
fn an_invoice_without_outputs_is_paid_once() {
    let (mut bank, _, mut shop) = crowded();
    let (invoice, tokens) = (shop.wallet.invoice(21, None, None).unwrap(), [21; 2].map(|amount| bank.issue(amount)));
    let mut snapshot = shop.copy(&mut bank);
    shop.wallet.receive_for(&tokens[0], invoice.id()).unwrap();
    assert!(matches!(shop.wallet.receive_for(&tokens[1], invoice.id()), Err(Error::NotReady)));
    shop.work(&mut bank).unwrap();
    for shop in [&mut shop, &mut snapshot] {
        assert!(is_refused(&sell(shop, &mut bank, &tokens[1], &invoice), Code::AlreadySigned));
        assert_eq!(shop.available(), 21);
    }
}

/// clients-4
#[test]
fn a_copy_takes_a_payment_that_its_lost_self_cannot_have_taken() {
    let (mut bank, _, mut lost) = crowded();
    let [paid, other] = [21, 22].map(|amount| lost.wallet.invoice(amount, None, None).unwrap());
    let (disk, tokens) = (lost.copy_of_disk(), [21, 22, 21].map(|amount| bank.issue(amount)));
    sell(&mut lost, &mut bank, &tokens[0], &paid);
    let mut copy = copies::noticed_copy(&mut bank, disk);
    let new = copy.wallet.invoice(21, None, None).unwrap();
    assert_eq!(sell(&mut copy, &mut bank, &tokens[1], &other), Closing::Cleared { amount: 22 });
    assert_eq!(sell(&mut copy, &mut bank, &tokens[2], &new), Closing::Cleared { amount: 21 });
}

#[test]
fn a_snapshot_that_meets_its_own_mark_finds_the_coins() {
    let (mut bank, mut payer, mut lost) = crowded();
    let invoice = lost.wallet.invoice(21, None, None).unwrap();
    let (mut snapshot, token) = (lost.copy(&mut bank), payer.pay(&mut bank, &invoice).unwrap());
    lost.fund(&mut bank, 8);
    lost.receive(&mut bank, &token).unwrap();
    let id = snapshot.wallet.receive(&token).unwrap();
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.wallet.received_by_copy(id).unwrap().unwrap().1.invoice, Some(invoice));
    assert_eq!(snapshot.available(), 29);
}

/// wallet-known-8
#[test]
fn a_spend_pays_only_the_invoice_that_marked_it_though_another_has_its_outputs() {
    for is_locked in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        let mut snapshot = lost.copy(&mut bank);
        let lock = Condition::to_key(Hex(lost.wallet.settings().seed.identity().public()));
        let secret = if is_locked { lock.to_secret(&random()).unwrap() } else { "plain".into() };
        let token = bank.issue_with(&[(16, &secret)]);
        let [paid, unpaid] = [&mut lost, &mut snapshot].map(|shop| shop.wallet.invoice(16, None, None).unwrap());
        assert_eq!(paid.outputs, unpaid.outputs);
        assert_eq!(sell(&mut lost, &mut bank, &token, &paid), Closing::Cleared { amount: 16 });
        let mut moved = copies::noticed_copy(&mut bank, snapshot.copy_of_disk());
        let id = moved.wallet.receive_for(&token, unpaid.id()).unwrap();
        moved.work(&mut bank).unwrap();
        assert_eq!(moved.wallet.received_by_copy(id).unwrap().unwrap().1.invoice, None);
    }
}

/// till-5
#[test]
fn a_thief_gains_nothing_by_a_mark_that_it_has_seen() {
    let (mut bank, mut payer, mut shop) = crowded();
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    shop.wallet.receive(&payer.pay(&mut bank, &invoice).unwrap()).unwrap();
    let Call::Swap(mut swap) = shop.next_swap(&mut bank).call else { unreachable!() };
    let outputs = tallow_wallet::Output::split(invoice.keyset, 21, random);
    let seen = Witness::parse(swap.inputs[0].witness.as_deref()).unwrap();
    swap.inputs[1].witness =
        Some(Witness { preimage: Some(tallow_wallet::Output::digest(&outputs)), ..seen }.to_json());
    swap.outputs = outputs.iter().map(|output| output.message).collect();
    assert!(matches!(bank.answer(&Call::Swap(swap)), Outcome::Cleared(_)));
    let shown = evidence(payer.settle(&mut bank, invoice.id()).unwrap());
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_other: 21, ..Finding::default() }));
    assert!(!payer.wallet.may_be_payees(&shown));
}

#[test]
fn a_payee_that_has_only_its_words_is_told_from_a_thief() {
    let (mut bank, mut payer, _, id, token) = paid(None);
    User::restore(&mut bank, 2, Origin::Current, 300).receive(&mut bank, &token).unwrap();
    assert!(evidence(payer.settle(&mut bank, id).unwrap()).finding().by_invoice);
}

#[test]
fn at_a_bank_that_drops_marks_an_invoice_names_its_outputs_and_no_key() {
    let (mut bank, mut payer, mut shop) = crowded();
    shop.without_marks(&mut bank);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    let token = payer.pay(&mut bank, &invoice).unwrap();
    shop.receive(&mut bank, &token).unwrap();
    assert!(evidence(payer.settle(&mut bank, invoice.id()).unwrap()).finding().by_invoice);
    assert_eq!((invoice.mark_key(), found_by_the_words(&mut bank)), (None, 21));
}
