//! Sales whose outputs are chosen when the token comes, and the marks that tell whose they are.

use super::*;
use tallow_cashu::lock::{Condition, Signers, Witness, secret_digest};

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

/// A snapshot whose lost self wrote one more invoice and was then paid for an older one, and that invoice.
fn rolled_back_past_a_sale() -> (Bank, User, Invoice) {
    let (mut bank, _, mut lost) = world(0);
    let (invoice, token) = (lost.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    bank.now += 1;
    bank.rotate();
    lost.catch_up(&mut bank);
    let snapshot = lost.copy(&mut bank);
    lost.wallet.invoice(15, None, None).unwrap();
    assert_eq!(sell(&mut lost, &mut bank, &token, &invoice), Closing::Cleared { amount: 21 });
    (bank, snapshot, invoice)
}

/// sale-1
#[test]
fn a_snapshot_takes_no_second_payment_on_other_outputs() {
    for is_rescanned in [true, false] {
        let (mut bank, mut snapshot, invoice) = rolled_back_past_a_sale();
        if is_rescanned {
            snapshot.wallet.rescan(300).unwrap();
        }
        let second = bank.issue(21);
        let is_refused = is_refused(&sell(&mut snapshot, &mut bank, &second, &invoice), Code::AlreadySigned);
        assert!(is_refused, "a snapshot took a second payment");
        assert_eq!(snapshot.available(), 21);
    }
}

/// sale-1
#[test]
fn a_token_that_paid_an_invoice_is_a_repeat_though_a_snapshot_has_taken_another() {
    let (mut bank, _, mut lost) = crowded();
    let (invoice, tokens) = (lost.wallet.invoice(21, None, None).unwrap(), [21; 2].map(|amount| bank.issue(amount)));
    let mut snapshot = lost.copy(&mut bank);
    lost.wallet.receive(&hostile::forgery(bank.issue(15), 0)).unwrap();
    let unsent = lost.next_swap(&mut bank);
    lost.wallet.receive_for(&tokens[0], invoice.id()).unwrap();
    lost.work_but_for(&mut bank, &unsent);
    sell(&mut snapshot, &mut bank, &tokens[1], &invoice);
    let id = snapshot.wallet.receive_for(&tokens[0], invoice.id()).unwrap();
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.wallet.received_by_copy(id).unwrap().and_then(|(_, it)| it.invoice), Some(invoice));
}

/// sale-3
#[test]
fn a_scan_takes_the_wallets_own_unanswered_sale_for_no_copys() {
    let (mut bank, _, mut shop) = crowded();
    let [first, second] = [(); 2].map(|()| shop.wallet.invoice(21, None, None).unwrap());
    let tokens = [21; 2].map(|amount| bank.issue(amount));
    shop.wallet.receive_for(&tokens[0], first.id()).unwrap();
    let swap = shop.next_swap(&mut bank);
    let _lost = bank.answer(&swap.call);
    shop.wallet.rescan(300).unwrap();
    shop.work_but_for(&mut bank, &swap);
    shop.work(&mut bank).unwrap();
    assert_eq!(sell(&mut shop, &mut bank, &tokens[1], &second), Closing::Cleared { amount: 21 });
}

#[test]
fn a_copys_sale_on_the_counters_of_an_unanswered_swap_still_counts() {
    let (mut bank, _, mut lost) = crowded();
    let (invoice, tokens) = (lost.wallet.invoice(21, None, None).unwrap(), [21; 3].map(|amount| bank.issue(amount)));
    let mut snapshot = lost.copy(&mut bank);
    sell(&mut lost, &mut bank, &tokens[0], &invoice);
    snapshot.wallet.receive(&tokens[1]).unwrap();
    let swap = snapshot.next_swap(&mut bank);
    snapshot.wallet.rescan(300).unwrap();
    snapshot.work_but_for(&mut bank, &swap);
    snapshot.work(&mut bank).unwrap();
    assert!(is_refused(&sell(&mut snapshot, &mut bank, &tokens[2], &invoice), Code::AlreadySigned));
}

/// copy-1
#[test]
fn a_backup_takes_no_second_payment_while_a_swap_of_its_own_is_unanswered() {
    for is_answered in [true, false] {
        let (mut bank, mut eve, mut lost) = crowded();
        let [invoice, eves] = [21, 37].map(|amount| lost.wallet.invoice(amount, None, None).unwrap());
        let [first, second] = [21; 2].map(|amount| bank.issue(amount));
        let waiting = lost.wallet.receive(&eve.pay(&mut bank, &eves).unwrap()).unwrap();
        lost.next_swap(&mut bank);
        let disk = lost.copy_of_disk();

        // The refusal frees that swap's counters, and the sale gets them.
        assert_eq!(eve.settle(&mut bank, eves.id()).unwrap(), Closing::Back { amount: 37 });
        assert!(is_refused(&closed(lost.finish(&mut bank, waiting).unwrap()), Code::AlreadySpent));
        assert_eq!(sell(&mut lost, &mut bank, &first, &invoice), Closing::Cleared { amount: 21 });

        let mut backup = User { wallet: Wallet::open(disk.mount(), random()).unwrap(), disk, skew: 0 };
        backup.wallet.rescan_copy(300).unwrap();
        let arrives = |request: &Request| {
            is_answered || request.ticket.deal != Some(waiting) || !matches!(request.call, Call::Swap(_))
        };
        let mut work = |backup: &mut User| {
            while let Some(request) = backup.wallet.requests().unwrap().into_iter().find(arrives) {
                backup.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
            }
        };
        work(&mut backup);
        let id = backup.wallet.receive_for(&second, invoice.id()).unwrap();
        work(&mut backup);
        let closing = closed(backup.finish(&mut bank, id).unwrap());
        assert!(is_refused(&closing, Code::AlreadySigned), "{closing:?}");
    }
}

/// sale-4
#[test]
fn a_copy_knows_the_token_that_paid_whatever_its_lock() {
    for has_hash in [false, true] {
        let (mut bank, _, mut lost) = world(0);
        let invoice = lost.wallet.invoice(16, None, Some(600)).unwrap();
        let lock = match has_hash {
            true => Condition::to_hash(secret_digest(&"p".repeat(32)), Signers::anyone()),
            false => Condition::to_key(invoice.lock.as_ref().unwrap().key),
        };
        let (disk, mut token) = (lost.copy_of_disk(), bank.issue_with(&[(16, &lock.to_secret(&random()).unwrap())]));
        token.coins[0].witness =
            has_hash.then(|| Witness { preimage: Some(Hex([b'p'; 32])), signatures: vec![] }.to_json());
        assert_eq!(sell(&mut lost, &mut bank, &token, &invoice), Closing::Cleared { amount: 16 });
        let mut copy = copies::noticed_copy(&mut bank, disk);
        let id = copy.wallet.receive_for(&token, invoice.id()).unwrap();
        copy.work(&mut bank).unwrap();
        assert_eq!(copy.wallet.received_by_copy(id).unwrap().unwrap().1.invoice, Some(invoice));
    }
}
