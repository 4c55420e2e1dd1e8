//! Finding a wallet's money from its words, or from an old copy of its folder.

use super::*;

/// NUT-13's recipe stops after three empty batches of 100, so it always crosses 299 unsigned counters in a row.
const STOCK_GAP: u64 = 300;

fn abandon_invoices(user: &mut User, count: usize) -> Vec<Invoice> {
    (0..count).map(|_| user.wallet.invoice(31, None, None).unwrap()).collect()
}

/// What a wallet that knows only NUT-13 finds.
fn found_by_a_stock_wallet(bank: &mut Bank, seed: u8) -> u128 {
    User::restore(bank, seed, Origin::Current, STOCK_GAP).available()
}

#[test]
fn any_wallet_finds_everything_however_many_invoices_were_abandoned() {
    let (mut bank, mut payer, mut shop) = world(0);
    shop.fund(&mut bank, 3);
    let invoices = abandon_invoices(&mut shop, 700);
    shop.fund(&mut bank, 5000);
    assert_eq!(found_by_a_stock_wallet(&mut bank, 2), 5003);
    for invoice in [&invoices[699], &invoices[0], &invoices[350], &abandon_invoices(&mut shop, 700)[699]] {
        let token = payer.pay(&mut bank, invoice).unwrap();
        assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(31));
        assert!(payer.evidence_of_settle(&mut bank, invoice.id()).finding().by_invoice);
        assert_eq!(found_by_a_stock_wallet(&mut bank, 2), shop.available());
    }
    assert_eq!(shop.available(), 5003 + 4 * 31);
}

#[test]
fn forged_tokens_that_are_in_flight_together_hide_nothing() {
    let (mut bank, _, mut shop) = world(0);
    for label in 0..220 {
        shop.wallet.receive(&hostile::forgery(bank.issue((1 << 15) - 1), label)).unwrap();
    }
    for status in shop.wallet.requests().unwrap() {
        shop.wallet.handle(status.ticket, bank.answer(&status.call)).unwrap();
    }
    shop.fund(&mut bank, 21);
    assert_eq!(found_by_a_stock_wallet(&mut bank, 2), 21);
}

#[test]
fn a_scan_counts_no_coin_that_a_token_or_a_swap_of_this_wallet_has() {
    let (mut bank, mut payer, mut payee) = world(0);
    let (out, _) = payer.send(&mut bank, 100);
    let waiting = payer.wallet.send(200).unwrap();
    let swap = payer.next_swap(&mut bank);
    let _lost = bank.answer(&swap.call);
    payer.wallet.rescan(GAP).unwrap();
    payer.work_but_for(&mut bank, &swap);
    let Standing::Handed(token) = payer.finish(&mut bank, waiting).unwrap() else { panic!() };
    assert_eq!(payer.available(), 700);
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(200));
    assert_eq!(payer.settle(&mut bank, out).unwrap(), Ending::Back { amount: 100 });
    assert_eq!(payer.available(), 800);
}

#[test]
fn a_restored_wallet_that_receives_its_own_old_token_counts_it_once() {
    let (mut bank, mut lost, _) = world(0);
    let (_, token) = lost.send(&mut bank, 21);
    let mut restored = User::restore(&mut bank, 1, Origin::Current, GAP);
    assert_eq!(restored.available(), 1000);
    restored.receive(&mut bank, &token).unwrap();
    assert_eq!(restored.available(), 1000);
}

#[test]
fn a_copy_made_in_the_middle_of_a_swap_does_not_count_what_was_spent_afterwards() {
    let (mut bank, mut payer, mut lost) = world(0);
    lost.wallet.receive(&bank.issue(21)).unwrap();
    let swap = lost.next_swap(&mut bank);
    let disk = lost.copy_of_disk();
    lost.wallet.handle(swap.ticket, bank.answer(&swap.call)).unwrap();
    let (_, token) = lost.send(&mut bank, 20);
    payer.receive(&mut bank, &token).unwrap();

    let mut copy = User { wallet: Driver::open(&disk), disk };
    copy.wallet.rescan(GAP).unwrap();
    copy.work_but_for(&mut bank, &swap);
    copy.work(&mut bank).unwrap();
    assert_eq!(copy.available(), 1);
}

#[test]
fn a_copy_that_nobody_announced_finds_later_income_at_its_next_swap_or_the_next_rotation() {
    for (by_invoice, rotate) in [(false, false), (false, true), (true, true)] {
        let (mut bank, mut payer, mut lost) = world(0);
        let invoice = lost.wallet.invoice(21, None, None).unwrap();
        let mut copy = lost.copy(&mut bank);
        let token = if by_invoice { payer.pay(&mut bank, &invoice).unwrap() } else { bank.issue(21) };
        lost.receive(&mut bank, &token).unwrap();
        if rotate {
            bank.now += 1;
            bank.rotate();
        }
        copy.catch_up(&mut bank);
        copy.fund(&mut bank, 100);
        assert_eq!(copy.available(), 121);
    }
}

#[test]
fn words_of_unknown_origin_leave_the_low_counters() {
    let (mut bank, mut lost, mut payee) = world(0);
    lost.fund(&mut bank, 24);
    let (_, token) = lost.send(&mut bank, 24);
    payee.receive(&mut bank, &token).unwrap();
    let mut restored = User::restore(&mut bank, 1, Origin::Unknown, GAP);
    restored.fund(&mut bank, 7);
    assert_eq!([restored.available(), found_by_a_stock_wallet(&mut bank, 1)], [1007, 0]);
    assert_eq!(User::restore(&mut bank, 1, Origin::Unknown, GAP).available(), 1007);

    // A later keyset has no leaked counters, so refreshed coins are back where any wallet looks.
    bank.now += LIFE * 6 / 10;
    bank.rotate();
    restored.catch_up(&mut bank);
    assert_eq!(found_by_a_stock_wallet(&mut bank, 1), 1007);
}

#[test]
fn a_power_cut_at_any_write_of_a_restore_loses_nothing() {
    for writes in 0.. {
        let (mut bank, mut lost, _) = world(0);
        lost.send(&mut bank, 21);
        let disk = SimDisk::new(writes);
        let wallet = Driver::restore(&disk, &bank, 1, Origin::Unknown, 10);
        let (mut restored, mut cuts) = (User { disk, wallet }, 0);
        restored.disk.fail_after(writes);
        insist(&mut restored, &mut bank, &mut cuts, User::work);
        assert_eq!([restored.available(), found_by_a_stock_wallet(&mut bank, 1)], [1000, 0]);
        if cuts == 0 {
            break;
        }
    }
}

#[test]
fn a_copy_finds_a_coin_on_a_counter_that_it_has_since_used_for_something_unsigned() {
    let (mut bank, _, mut lost) = world(0);
    lost.wallet.invoice(1, None, None).unwrap();
    let mut copy = lost.copy(&mut bank);
    lost.wallet.invoice(1, None, None).unwrap();
    lost.fund(&mut bank, 8);
    copy.wallet.invoice(3, None, None).unwrap();
    bank.now += 1;
    bank.rotate();
    copy.catch_up(&mut bank);
    assert_eq!(copy.available(), 8);
}

#[test]
fn a_swap_in_flight_at_a_rotation_is_no_sign_of_a_copy() {
    let (mut bank, _, mut user) = world(0);
    user.wallet.receive(&bank.issue(21)).unwrap();
    let swap = user.next_swap(&mut bank);
    let _late = bank.answer(&swap.call);
    bank.now += 1;
    bank.rotate();
    user.wallet.look_for_new_keysets();
    user.work_but_for(&mut bank, &swap);
    user.wallet.refresh();
    user.work_but_for(&mut bank, &swap);
    user.work(&mut bank).unwrap();
    assert_eq!((user.available(), user.wallet.was_surprised()), (21, false));
}

#[test]
fn a_payment_that_is_refused_for_its_outputs_does_not_keep_a_coin_that_was_spent_meanwhile() {
    let (mut bank, _, mut lost) = world(0);
    lost.fund(&mut bank, 2);
    let (_, token) = lost.send(&mut bank, 2);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, GAP);
    restored.fund(&mut bank, 64);
    restored.wallet.send(2).unwrap();
    let swap = restored.next_swap(&mut bank);
    restored.wallet.receive(&token).unwrap();
    restored.wallet.receive(&bank.issue(1)).unwrap();
    restored.work_but_for(&mut bank, &swap);
    bank.now += 1;
    bank.rotate();
    let inactive = tallow_cashu::Refusal::new(Code::KeysetInactive, "no");
    restored.wallet.handle(swap.ticket, Outcome::Refused(inactive.into())).unwrap();
    restored.work(&mut bank).unwrap();
    assert_eq!(restored.available(), 65);
}

#[test]
fn a_payment_that_waits_for_a_scan_does_not_put_back_a_coin_that_was_spent_meanwhile() {
    let (mut bank, mut payee, mut lost) = world(0);
    lost.fund(&mut bank, 3);
    let [collected, uncollected] = [1, 2].map(|amount| lost.send(&mut bank, amount).1);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, GAP);
    payee.receive(&mut bank, &collected).unwrap();
    restored.wallet.receive(&uncollected).unwrap();
    let swap = restored.next_swap(&mut bank);
    let payment = restored.wallet.send(3).unwrap();
    let sift = restored
        .wallet
        .requests()
        .unwrap()
        .into_iter()
        .find(|it| it.ticket.subject == Subject::Order(payment))
        .unwrap();
    for request in [sift, swap] {
        restored.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    }
    restored.settle(&mut bank, payment).unwrap();
    assert_eq!(restored.available(), 2);
}

#[test]
fn payments_that_are_settled_early_and_then_collected_hide_nothing() {
    for is_funded_meanwhile in [false, true] {
        let (mut bank, mut payer, mut payee) = world(0);
        payer.fund(&mut bank, 32 * 1023);
        let mut pay = |_| payer.pay(&mut bank, &payee.wallet.invoice(1023, None, Some(600)).unwrap()).unwrap();
        let tokens: Vec<_> = (0..32).map(&mut pay).collect();
        for id in payer.wallet.unsettled() {
            payer.wallet.settle(id).unwrap();
            assert_eq!(payer.finish(&mut bank, id).unwrap(), Standing::Working);
        }
        if is_funded_meanwhile {
            payer.fund(&mut bank, 7);
        }
        tokens.iter().for_each(|token| _ = payee.receive(&mut bank, token).unwrap());
        payer.work(&mut bank).unwrap();
        payer.fund(&mut bank, 1000);
        assert_eq!(found_by_a_stock_wallet(&mut bank, 1), if is_funded_meanwhile { 2007 } else { 2000 });
    }
}

#[test]
fn payments_that_are_in_flight_together_hide_nothing_if_only_the_last_reaches_the_bank() {
    let (mut bank, _, mut lost) = world(0);
    (0..40).for_each(|_| lost.fund(&mut bank, 1024));
    abandon_invoices(&mut lost, 40);
    let payments: Vec<_> = (0..40).map(|_| lost.wallet.send(1023).unwrap()).collect();
    let mut swaps = Vec::new();
    while let Some(request) = lost.wallet.requests().unwrap().into_iter().find(|it| !swaps.contains(it)) {
        match request.call {
            Call::Swap(_) => swaps.push(request),
            _ => _ = lost.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap(),
        }
    }
    let _lost = bank.answer(&swaps[swaps.len() - 1].call);
    assert_eq!(found_by_a_stock_wallet(&mut bank, 2), 40 * 1024);
    assert!(payments.into_iter().all(|id| matches!(lost.finish(&mut bank, id).unwrap(), Standing::Handed(_))));
}

#[test]
fn a_bank_that_is_too_slow_for_large_restores_is_asked_small_ones() {
    let (mut bank, _, mut lost) = world(0);
    abandon_invoices(&mut lost, 40);
    let copy = lost.copy(&mut bank);
    lost.fund(&mut bank, 21);
    let disk = SimDisk::new(0);
    let restored = Driver::restore(&disk, &bank, 2, Origin::Current, GAP);
    bank.now += 1;
    bank.rotate();
    for mut wallet in [restored, copy.wallet] {
        wallet.look_for_new_keysets();
        for round in 0..1000 {
            // A search that is turned away rests by the bank's time.
            bank.now += u64::from(round % 10 == 0);
            for Request { ticket, call, .. } in wallet.requests().unwrap() {
                let is_large = matches!(&call, Call::Restore(restore) if restore.outputs.len() > 100);
                let outcome = if is_large { Outcome::Unknown("timeout".into()) } else { bank.answer(&call) };
                wallet.handle(ticket, outcome).unwrap();
            }
            wallet.refresh();
        }
        assert_eq!((wallet.balance().available, wallet.scan_gap()), (21, None));
    }
}

#[test]
fn a_snapshot_from_the_middle_of_a_scan_finds_later_income_after_a_rotation() {
    let (mut bank, _, mut lost) = world(0);
    lost.wallet.rescan(STOCK_GAP).unwrap();
    lost.answer_until(&mut bank, |call| matches!(call, Call::Restore(_)));
    let disk = lost.copy_of_disk();
    lost.work(&mut bank).unwrap();
    lost.fund(&mut bank, 21);
    bank.now += 1;
    bank.rotate();

    let mut copy = User { wallet: Driver::open(&disk), disk };
    copy.catch_up(&mut bank);
    assert_eq!(copy.available(), 21);
}

/// scan-1
#[test]
fn a_request_that_is_lost_holds_up_the_scan_of_its_own_keyset_alone() {
    let (mut bank, _, mut lost) = world(0);
    let disk = lost.copy_of_disk();
    for _ in 0..11 {
        bank.now += 1;
        bank.rotate();
        lost.restart(&mut bank);
        lost.fund(&mut bank, 1);
    }
    let mut user = User::open(&mut bank, disk);
    user.wallet.shop(|shop| shop.rescan(300)).unwrap();
    let (mut unanswered, mut walked) = (None, std::collections::BTreeSet::new());
    while let Some(request) = user.wallet.requests().unwrap().into_iter().find(|it| Some(it.ticket) != unanswered) {
        if let Call::Restore(restore) = &request.call {
            walked.insert(restore.outputs[0].id);
            if *unanswered.get_or_insert(request.ticket) == request.ticket {
                continue;
            }
        }
        user.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    }
    assert_eq!(walked.len(), 12, "the other keysets waited");
}
