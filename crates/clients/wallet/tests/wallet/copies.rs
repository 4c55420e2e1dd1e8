//! What a copy of a folder, or a restored wallet, may claim of a sale.

use super::*;
use tallow_cashu::lock::Condition;

pub fn noticed_copy(bank: &mut Bank, disk: SimDisk) -> User {
    User::start(bank, disk, |disk| {
        let mut wallet = Wallet::open(disk.mount(), random())?;
        wallet.rescan_copy(300).map(|()| wallet)
    })
}

/// wallet-4
#[test]
fn a_copy_does_not_call_a_token_new_that_was_under_way_when_it_was_made() {
    let (mut bank, _, mut lost, _, token) = paid(None);
    let id = lost.wallet.receive(&token).unwrap();
    lost.next_swap(&mut bank);
    let in_flight = lost.copy_of_disk();
    lost.work(&mut bank).unwrap();
    let unreported = lost.copy_of_disk();
    assert!(!lost.wallet.received(id).unwrap().unwrap().is_repeat);
    for disk in [in_flight, unreported] {
        let mut copy = noticed_copy(&mut bank, disk);
        assert!(copy.wallet.received(id).unwrap().unwrap().is_repeat);
        let later = copy.wallet.receive(&bank.issue(1)).unwrap();
        copy.work(&mut bank).unwrap();
        assert!(!copy.wallet.received(later).unwrap().unwrap().is_repeat);
    }
}

#[test]
#[ignore = "known bug: snapshot-1"]
#[should_panic(expected = "a snapshot reported a sale again")]
fn a_snapshot_does_not_call_a_token_new_that_was_under_way_when_it_was_taken() {
    let (mut bank, _, mut lost, _, token) = paid(None);
    let id = lost.wallet.receive(&token).unwrap();
    lost.next_swap(&mut bank);
    let disk = lost.copy_of_disk();
    lost.work(&mut bank).unwrap();
    lost.wallet.acknowledge(id).unwrap();
    let snapshot = User::start(&mut bank, disk, |disk| Wallet::open(disk.mount(), random()));
    assert!(snapshot.wallet.received(id).unwrap().unwrap().is_repeat, "a snapshot reported a sale again");
}

/// purse-3
#[test]
fn a_copy_calls_a_token_new_if_the_original_never_cleared_it() {
    let (mut bank, _, mut moved, _, token) = paid(None);
    let id = moved.wallet.receive(&token).unwrap();
    moved.next_swap(&mut bank);
    let copy = noticed_copy(&mut bank, moved.copy_of_disk());
    assert!(!copy.wallet.received(id).unwrap().unwrap().is_repeat);
}

/// till-6
#[test]
fn a_token_that_was_never_cleared_is_new_after_two_moves() {
    let (mut bank, _, mut moved, _, token) = paid(None);
    let id = moved.wallet.receive(&token).unwrap();
    moved.next_swap(&mut bank);
    moved.wallet.rescan_copy(300).unwrap();
    let copy = noticed_copy(&mut bank, moved.copy_of_disk());
    assert!(!copy.wallet.received(id).unwrap().unwrap().is_repeat);
}

/// till-2
#[test]
fn collected_payments_that_wait_for_a_scan_hold_up_no_take_back() {
    let (mut bank, mut payer, mut payee) = world(0);
    for _ in 0..100 {
        let (_, token) = payer.send(&mut bank, 1);
        payee.receive(&mut bank, &token).unwrap();
    }
    let uncollected = [(); 12].map(|()| payer.send(&mut bank, 8).0);
    bank.now = 901;
    bank.rotate();
    payer.restart(&mut bank);
    payer.wallet.rescan_copy(300).unwrap();
    for _ in 0..5 {
        assert!(matches!(payer.wallet.refresh(), Err(Error::NotReady)));
        let is_answered = |request: &Request| !matches!(request.call, Call::Restore(_));
        while let Some(request) = payer.wallet.requests().unwrap().into_iter().find(is_answered) {
            payer.wallet.handle(request.ticket, bank.answer(&request.call), bank.now).unwrap();
        }
    }
    for id in uncollected {
        assert_eq!(payer.wallet.standing(id).unwrap(), Some(Standing::Closed(Closing::Back { amount: 8 })));
    }
}

/// purse-2
#[test]
fn an_earlier_releases_unreported_sale_is_new_until_the_folder_is_copied_again() {
    let (mut bank, _, shop, _, token) = paid(None);
    let mut moved = noticed_copy(&mut bank, shop.copy_of_disk());
    let id = moved.wallet.receive(&token).unwrap();
    moved.work(&mut bank).unwrap();
    stuck::edit_file(&moved, "state.json", |state| state["is_copy_recent"] = false.into());
    stuck::edit_file(&moved, &format!("deal-{id}.json"), |deal| deal["task"]["Receive"]["round"] = 0.into());
    moved.restart(&mut bank);
    let copy = noticed_copy(&mut bank, moved.copy_of_disk());
    assert_eq!([moved, copy].map(|shop| shop.wallet.received(id).unwrap().unwrap().is_repeat), [false, true]);
}

/// purse-7
#[test]
fn a_token_whose_swap_for_an_invoice_is_in_doubt_gets_no_rival() {
    let (mut bank, _, mut shop) = world(0);
    let (invoice, token) = (shop.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    shop.next_swap(&mut bank);
    assert_eq!(shop.wallet.receive(&token).unwrap(), id);
}

/// purse-5
#[test]
fn a_snapshot_finds_the_payment_of_an_invoice_that_was_open_among_many() {
    let (mut bank, mut payer, mut lost) = world(0);
    let late = lost.wallet.invoice(500, None, None).unwrap();
    for _ in 0..5 {
        (0..23).for_each(|_| _ = lost.wallet.invoice(255, None, None).unwrap());
        lost.fund(&mut bank, 1);
        lost.catch_up(&mut bank);
    }
    let mut snapshot = lost.copy(&mut bank);
    let token = payer.pay(&mut bank, &late).unwrap();
    lost.receive(&mut bank, &token).unwrap();
    bank.now += 1;
    bank.rotate();
    snapshot.catch_up(&mut bank);
    assert_eq!(snapshot.available(), 505);
}

/// wallet-6
#[test]
fn a_lock_names_an_invoice_only_if_its_key_signed() {
    let (mut bank, _, mut lost) = world(0);
    let [paid, unpaid] = [(); 2].map(|()| lost.wallet.invoice(64, None, Some(600)).unwrap());
    let disk = lost.copy_of_disk();
    let open_to_all = Condition { locktime: Some(0), ..Condition::to_key(unpaid.lock.as_ref().unwrap().key) };
    let token = bank.issue_with(&[(64, &open_to_all.to_secret(&random()).unwrap())]);
    let id = lost.wallet.receive_for(&token, paid.id()).unwrap();
    assert_eq!(closed(lost.finish(&mut bank, id).unwrap()), Closing::Cleared { amount: 64 });

    let mut copy = noticed_copy(&mut bank, disk);
    let credited = [&paid, &unpaid].map(|invoice| {
        let id = copy.wallet.receive_for(&token, invoice.id()).unwrap();
        copy.work(&mut bank).unwrap();
        copy.wallet.received_by_copy(id).unwrap().unwrap().1.invoice
    });
    assert_eq!(credited, [Some(paid), None]);
}

/// wallet-11
#[test]
fn a_token_that_paid_an_invoice_is_a_repeat_without_it() {
    let (mut bank, _, mut shop) = world(0);
    let (invoice, token) = (shop.wallet.invoice(21, None, None).unwrap(), bank.issue(21));
    let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
    shop.work(&mut bank).unwrap();
    shop.wallet.acknowledge(id).unwrap();
    for memo in [None, Some(format!("invoice {}", Hex([7; 12])))] {
        let again = shop.wallet.receive(&Token { memo, ..token.clone() }).unwrap();
        shop.work(&mut bank).unwrap();
        let received = shop.wallet.received(again).unwrap().unwrap();
        assert_eq!((received.is_repeat, received.invoice.as_ref()), (true, Some(&invoice)));
    }
}

/// clients-3
#[test]
fn a_payment_is_back_if_its_payer_has_received_the_token() {
    let (mut bank, mut payer, _) = world(0);
    let (id, token) = payer.send(&mut bank, 21);
    payer.receive(&mut bank, &token).unwrap();
    assert_eq!((payer.available(), payer.wallet.balance().unsettled.len()), (1000, 0));
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Closing::Back { amount: 21 });
}

/// clients-3
#[test]
fn a_copy_tells_a_payment_that_the_lost_wallet_took_back_from_one_that_was_collected() {
    let (mut bank, mut lost, mut payee) = world(0);
    let [(back, _), (taken, token)] = [(); 2].map(|()| lost.send(&mut bank, 34));
    let disk = lost.copy_of_disk();
    lost.settle(&mut bank, back).unwrap();
    payee.receive(&mut bank, &token).unwrap();
    let mut copy = noticed_copy(&mut bank, disk);
    assert_eq!(copy.settle(&mut bank, back).unwrap(), Closing::Back { amount: 34 });
    assert!(matches!(copy.settle(&mut bank, taken).unwrap(), Closing::Taken { back: 0, .. }));
    assert_eq!(copy.available(), 966);
}

/// clients-4
#[test]
fn a_restored_shop_knows_its_locked_invoices_by_their_signature() {
    let (mut bank, mut payer, mut lost) = world(0);
    let [paid, unpaid] = [(); 2].map(|()| lost.wallet.invoice(21, None, Some(600)).unwrap());
    let [old, new] = [&paid, &unpaid].map(|invoice| payer.pay(&mut bank, invoice).unwrap());
    lost.receive(&mut bank, &old).unwrap();
    let mut restored = User::restore(&mut bank, 2, Origin::Current, 300);
    let mut sell = |token: &Token, invoice: &Invoice, bank: &mut Bank| {
        restored.wallet.recall(invoice).unwrap();
        let id = restored.wallet.receive_for(token, invoice.id()).unwrap();
        let closing = closed(restored.finish(bank, id).unwrap());
        (closing, restored.wallet.received_by_copy(id).unwrap().and_then(|(_, received)| received.invoice))
    };
    assert_eq!(sell(&old, &paid, &mut bank).1.as_ref(), Some(&paid));
    assert_eq!(sell(&new, &unpaid, &mut bank).0, Closing::Cleared { amount: 21 });
    assert!(is_refused(&sell(&bank.issue(21), &unpaid, &mut bank).0, Code::AlreadySigned));
    payer.wallet.recall(&paid).unwrap();
    assert!(matches!(payer.wallet.receive_for(&new, paid.id()), Err(Error::NoSuchInvoice(_))));
}

/// till-1: the deal that had taken the token before the invoice was recalled stood for its payment.
#[test]
fn a_token_that_came_before_its_invoice_was_recalled_pays_it_only_with_its_amount_and_once() {
    for has_cleared in [false, true] {
        let (mut bank, mut payer, mut lost) = world(0);
        let invoice = lost.wallet.invoice(500, None, Some(600)).unwrap();
        let tip = Token { memo: Some(format!("invoice {}", invoice.id())), ..bank.issue(1) };
        let payment = payer.pay(&mut bank, &invoice).unwrap();
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        let [tipped, paid] = [&tip, &payment].map(|token| shop.wallet.receive(token).unwrap());
        if has_cleared {
            shop.work(&mut bank).unwrap();
        }
        shop.wallet.recall(&invoice).unwrap();
        let cheap = shop.wallet.receive_for(&tip, invoice.id());
        assert!(matches!(cheap, Err(Error::Coins(_))), "a token of 1 paid an invoice of 500: {cheap:?}");
        assert_eq!(shop.wallet.receive(&tip).unwrap(), tipped);
        assert_eq!(matches!(shop.wallet.receive_for(&payment, invoice.id()), Err(Error::NotReady)), !has_cleared);
        shop.work(&mut bank).unwrap();
        assert_eq!(shop.wallet.receive_for(&payment, invoice.id()).unwrap(), paid);
        let second = shop.wallet.receive_for(&bank.issue(500), invoice.id()).unwrap();
        assert!(is_refused(&closed(shop.finish(&mut bank, second).unwrap()), Code::AlreadySigned));
        assert_eq!(shop.available(), 501);
    }
}

/// final-1
#[test]
fn a_restored_shop_knows_its_invoices_token_after_a_plain_receive() {
    for is_tried_first in [false, true] {
        let (mut bank, mut payer, mut lost) = world(0);
        let invoice = lost.wallet.invoice(21, None, Some(600)).unwrap();
        let token = payer.pay(&mut bank, &invoice).unwrap();
        lost.receive(&mut bank, &token).unwrap();
        let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
        if is_tried_first {
            shop.receive(&mut bank, &token).unwrap();
        }
        shop.wallet.recall(&invoice).unwrap();
        let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
        shop.work(&mut bank).unwrap();
        let is_known = shop.wallet.received_by_copy(id).unwrap().is_some_and(|(_, it)| it.invoice.is_some());
        assert!(is_known, "the token that paid the invoice is refused");
        let second = shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
        assert!(is_refused(&closed(shop.finish(&mut bank, second).unwrap()), Code::AlreadySigned));
    }
}

/// final-2
#[test]
fn a_restored_shop_credits_one_of_two_payers_of_an_invoice() {
    let (mut bank, mut payer, mut lost) = world(0);
    let (invoice, mut other) = (lost.wallet.invoice(21, None, Some(600)).unwrap(), User::create(&mut bank, 3));
    other.fund(&mut bank, 100);
    let [first, second] = [&mut payer, &mut other].map(|payer| payer.pay(&mut bank, &invoice).unwrap());
    let mut shop = User::restore(&mut bank, 2, Origin::Current, 300);
    shop.receive(&mut bank, &first).unwrap();
    shop.wallet.recall(&invoice).unwrap();
    let credited = [second, first].map(|token| {
        let Ok(id) = shop.wallet.receive_for(&token, invoice.id()) else { return false };
        shop.work(&mut bank).unwrap();
        shop.wallet.received(id).unwrap().is_some()
    });
    assert_eq!((credited, shop.available()), ([false, true], 21));
}

/// wallet-18
#[test]
fn a_snapshot_finds_a_sale_however_many_invoices_go_unpaid_afterwards() {
    let (mut bank, _, mut lost) = world(0);
    let mut snapshot = lost.copy(&mut bank);
    lost.fund(&mut bank, 500);
    for _ in 0..4 {
        (0..24).for_each(|_| _ = snapshot.wallet.invoice(255, None, None).unwrap());
        snapshot.fund(&mut bank, 1);
        snapshot.catch_up(&mut bank);
    }
    bank.now += 1;
    bank.rotate();
    snapshot.catch_up(&mut bank);
    assert_eq!(snapshot.available(), 504);
}

/// wallet-19
#[test]
fn a_restored_shop_does_not_collect_on_the_outputs_of_a_lost_invoice() {
    let (mut bank, mut payer, mut lost) = world(0);
    let [unpaid, paid] = [(); 2].map(|()| lost.wallet.invoice(64, None, Some(600)).unwrap());
    let token = payer.pay(&mut bank, &paid).unwrap();
    User::restore(&mut bank, 2, Origin::Current, 300).receive(&mut bank, &token).unwrap();
    let mut shown = evidence(payer.settle(&mut bank, paid.id()).unwrap());
    assert_eq!(shown.verify(&bank.key()).unwrap().to_payee, 64);
    shown.invoice = Some(Box::new(unpaid));
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_other: 64, ..Finding::default() }));
}

/// A shop that has cleared a token for an invoice with random outputs, and has yet to send the second swap.
fn between_two_swaps(fee_ppk: u64, amount: u64) -> (Bank, User, Id) {
    let (mut bank, mut payer, mut shop) = world(fee_ppk);
    shop.without_marks(&mut bank);
    (0..40).for_each(|_| _ = shop.wallet.invoice(31, None, None).unwrap());
    let token = payer.pay(&mut bank, &shop.wallet.invoice(amount, None, None).unwrap()).unwrap();
    let id = shop.wallet.receive(&token).unwrap();
    let swap = shop.next_swap(&mut bank);
    shop.wallet.handle(swap.ticket, bank.answer(&swap.call), bank.now).unwrap();
    (bank, shop, id)
}

/// wallet-known-4
#[test]
fn a_sale_waits_for_its_second_swap_only_while_that_can_be_made() {
    let (mut bank, mut shop, id) = between_two_swaps(0, 500);
    assert!(shop.wallet.awaits_second_swap(id).unwrap());
    bank.frozen = Some(0);
    shop.restart(&mut bank);
    assert!(!shop.wallet.awaits_second_swap(id).unwrap() && shop.wallet.awaits_thaw());
    bank.frozen = None;
    shop.restart(&mut bank);
    assert!(!shop.wallet.awaits_second_swap(id).unwrap() && !shop.wallet.awaits_thaw());
    assert_eq!(User::restore(&mut bank, 2, Origin::Current, 300).available(), 500);

    let (_, shop, dust) = between_two_swaps(1000, 1);
    assert!(!shop.wallet.awaits_second_swap(dust).unwrap());
}
