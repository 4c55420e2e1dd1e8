//! Tokens that nobody collects, and coins that expire.

use super::*;
use tallow_wallet::orders::Task;

fn at(time: u64, bank: &mut Bank, user: &mut User) {
    bank.now = time;
    bank.rotate();
    user.catch_up(bank);
}

#[test]
fn an_uncollected_token_comes_back_in_the_last_tenth_of_its_life_by_the_banks_clock() {
    for lock in [None, Some(60)] {
        let (mut bank, mut payer, mut payee) = world(0);
        let invoice = payee.wallet.invoice(21, None, lock).unwrap();
        payer.pay(&mut bank, &invoice).unwrap();
        let (_, collected) = payer.send(&mut bank, 9);
        payee.receive(&mut bank, &collected).unwrap();
        assert_eq!(payer.wallet.deadline(invoice.id()), Some(901));

        at(900, &mut bank, &mut payer);
        assert_eq!((payer.available(), payer.wallet.unsettled().len()), (970, 2));
        at(901, &mut bank, &mut payer);
        assert_eq!((payer.available(), payer.wallet.unsettled().len()), (991, 0));

        payer.restart(&mut bank);
        assert_eq!(payer.wallet.lapsed(), [(Key::Out(invoice.id()), 21)]);
    }
}

/// fob-12
#[test]
fn a_token_that_has_no_deadline_yet_is_overdue_once_its_coins_expire() {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, None).unwrap();
    payer.pay(&mut bank, &invoice).unwrap();
    let Task::Pay(mut payment) = payer.wallet.task(invoice.id()) else { panic!("no payment") };
    assert_eq!(payer.wallet.read(|shop| [901, 902].map(|time| shop.is_overdue(&payment, time))), [false, true]);
    payment.deadline = None;
    assert_eq!(payer.wallet.read(|shop| [902, 1001].map(|time| shop.is_overdue(&payment, time))), [false, true]);
}

#[test]
fn a_wallet_that_slept_too_long_shows_its_coins_and_its_tokens_as_expired() {
    for archived in [0, 1] {
        let (mut bank, mut payer, _) = world(0);
        let (id, _) = payer.send(&mut bank, 21);
        bank.archived = archived;
        at(LIFE + 2, &mut bank, &mut payer);
        let balance = payer.wallet.balance();
        assert_eq!((balance.available, balance.expired, payer.wallet.unsettled().len()), (0, 1000, 0));
        assert_eq!(closed(payer.finish(&mut bank, id).unwrap()), Ending::Refused(Reason::Expired));
    }
}

#[test]
fn a_restore_does_not_count_expired_coins_as_money() {
    let (mut bank, mut lost, _) = world(0);
    bank.now = LIFE / 3;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 7);
    bank.now = LIFE + 2;
    let mut restored = User::restore(&mut bank, 1, Origin::Current, GAP);
    assert_eq!((restored.available(), restored.wallet.balance().expired), (7, 1000));
}

#[test]
fn a_deadline_counts_the_time_that_the_bank_has_yet_to_catch_up() {
    for (lag, available) in [(100, 979), (101, 1000)] {
        let (mut bank, mut payer, _) = world(0);
        payer.send(&mut bank, 21);
        at(800, &mut bank, &mut payer);
        payer.wallet.look_for_new_keysets();
        for Request { ticket, call, .. } in payer.wallet.requests().unwrap() {
            let lagging = Outcome::Cleared(Answer::LaggingTime { time: bank.now, lag });
            payer.wallet.handle(ticket, if call == Call::Time { lagging } else { bank.answer(&call) }).unwrap();
        }
        payer.wallet.refresh();
        payer.work(&mut bank).unwrap();
        assert_eq!(payer.available(), available);
    }
}

/// lapse-1
#[test]
fn a_token_that_is_made_while_the_banks_time_is_behind_is_not_taken_back_early() {
    for behind in [Answer::OldTime(1), Answer::LaggingTime { time: 1, lag: 50 * LIFE - 1 }] {
        let mut bank = Bank::new(0);
        bank.now = 50 * LIFE;
        bank.rotate();
        let mut payer = User::create(&mut bank, 1);
        payer.fund(&mut bank, 21);
        payer.wallet = Driver::open(&payer.disk);
        let time = payer.answer_until(&mut bank, |call| *call == Call::Time);
        payer.wallet.handle(time.ticket, Outcome::Cleared(behind)).unwrap();
        let (key, _) = payer.send(&mut bank, 21);
        at(50 * LIFE + 899, &mut bank, &mut payer);
        assert_eq!(payer.wallet.unsettled(), [key], "a token was taken back early");
        at(50 * LIFE + 900, &mut bank, &mut payer);
        assert_eq!(payer.wallet.lapsed(), [(key, 21)]);
    }
}

/// lapse-3
#[test]
fn a_token_is_taken_back_though_the_banks_time_lags_for_all_its_life() {
    let (mut bank, mut payer, _) = world(0);
    let hear_of_lag = |bank: &mut Bank, payer: &mut User| {
        payer.wallet.look_for_new_keysets();
        for Request { ticket, call, .. } in payer.wallet.requests().unwrap() {
            let lagging = Outcome::Cleared(Answer::LaggingTime { time: bank.now, lag: LIFE / 3 });
            payer.wallet.handle(ticket, if call == Call::Time { lagging } else { bank.answer(&call) }).unwrap();
        }
    };
    hear_of_lag(&mut bank, &mut payer);
    payer.send(&mut bank, 21);
    payer.send(&mut bank, 9);
    bank.now = 900;
    bank.rotate();
    for (time, available) in [(900, 970), (901, 1000)] {
        bank.now = time;
        hear_of_lag(&mut bank, &mut payer);
        payer.wallet.refresh();
        payer.work(&mut bank).unwrap();
        assert_eq!(payer.available(), available, "at {time}");
    }
}

#[test]
fn a_scan_looks_first_for_the_coins_that_will_expire_first() {
    let (mut bank, mut payer, _) = world(0);
    for time in [200, 400, 600, 800, LIFE + 2] {
        at(time, &mut bank, &mut payer);
    }
    let Outcome::Cleared(Answer::Keysets(mut listed)) = bank.answer(&Call::Keysets) else { panic!("no keysets") };
    // Swaps wait for the active keyset, and the first has expired.
    listed.swap(0, 5);
    payer.wallet.rescan(10).unwrap();
    let (mut walked, mut queue) = (Vec::new(), payer.wallet.wallet.requests());
    while !queue.is_empty() {
        let request = queue.remove(0);
        if let Call::Restore(restore) = &request.call {
            walked.push(restore.outputs[0].id);
        }
        payer.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
        queue.extend(payer.wallet.wallet.requests());
    }
    walked.dedup();
    assert_eq!(walked, listed.iter().map(|info| info.id).collect::<Vec<_>>());
}

/// Runs a command at a bank that answers all but the scan.
pub fn beside_a_scan(time: u64, bank: &mut Bank, user: &mut User) {
    bank.now = time;
    bank.rotate();
    user.wallet = Driver::open(&user.disk);
    work_beside_a_scan(bank, user);
    user.wallet.refresh();
    work_beside_a_scan(bank, user);
}

pub fn work_beside_a_scan(bank: &mut Bank, user: &mut User) {
    let is_other = |request: &Request| !request.ticket.subject.is_of_scan();
    while let Some(request) = user.wallet.requests().unwrap().into_iter().find(is_other) {
        assert_eq!(user.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap(), None);
    }
}

#[test]
fn nothing_expires_behind_a_scan_that_the_bank_does_not_answer() {
    let (mut bank, mut payer, _) = world(0);
    let (out, _) = payer.send(&mut bank, 21);
    let send = |shop: &mut tallow_wallet::Shop| shop.send(Some(&name("waiting")), 100);
    payer.wallet.shop(send).unwrap();
    payer.wallet.rescan(GAP).unwrap();
    beside_a_scan(400, &mut bank, &mut payer);
    beside_a_scan(901, &mut bank, &mut payer);
    assert_eq!(payer.wallet.lapsed(), [(out, 21)]);

    at(LIFE + 2, &mut bank, &mut payer);
    assert!(matches!(payer.order(&mut bank, send), Ok(Standing::Handed(_))));
    assert_eq!((payer.available(), payer.wallet.balance().expired), (900, 0));
    let mut restored = User::restore(&mut bank, 1, Origin::Current, GAP);
    assert_eq!((restored.available(), restored.wallet.unsettled().len()), (900, 1));
}

#[test]
fn a_restored_wallet_takes_an_old_locked_token_back_during_its_scan() {
    let (mut bank, _, _, _, token) = paid(Some(60));
    let disk = SimDisk::new(0);
    let wallet = Driver::restore(&disk, &bank, 1, Origin::Current, GAP);
    let mut restored = User { wallet, disk };
    beside_a_scan(901, &mut bank, &mut restored);
    restored.wallet.receive(&token).unwrap();
    work_beside_a_scan(&mut bank, &mut restored);
    assert_eq!(restored.available(), 21);
    restored.catch_up(&mut bank);
    assert_eq!([restored.available(), User::restore(&mut bank, 1, Origin::Current, GAP).available()], [1000; 2]);
}

#[test]
fn a_late_answer_to_a_scan_does_not_bring_back_coins_that_were_refreshed_meanwhile() {
    let (mut bank, mut payer, _) = world(0);
    payer.wallet.rescan(GAP).unwrap();
    let status = loop {
        let request = payer.wallet.requests().unwrap().remove(0);
        if matches!(request.call, Call::Status(_)) {
            break request;
        }
        payer.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
    };
    let unspent = bank.answer(&status.call);
    beside_a_scan(901, &mut bank, &mut payer);
    payer.wallet.handle(status.ticket, unspent).unwrap();
    assert_eq!(payer.available(), 1000);
    payer.work(&mut bank).unwrap();
    assert_eq!(payer.available(), 1000);
}

#[test]
fn a_shop_collects_while_its_scan_is_not_answered_once_the_coins_are_stale() {
    let (mut bank, mut payer, mut shop, invoice, token) = paid(None);
    shop.wallet.rescan(GAP).unwrap();
    beside_a_scan(2, &mut bank, &mut shop);
    for token in [token, bank.issue(100)] {
        shop.wallet.receive(&token).unwrap();
    }
    work_beside_a_scan(&mut bank, &mut shop);
    assert_eq!(shop.available(), 0, "the words would not restore a sale that is made now");
    beside_a_scan(LIFE * 6 / 10, &mut bank, &mut shop);
    assert_eq!(shop.available(), 121);
    shop.work(&mut bank).unwrap();
    assert!(matches!(payer.settle(&mut bank, invoice).unwrap(), Ending::Taken { back: 0, .. }));
    assert_eq!([shop.available(), User::restore(&mut bank, 2, Origin::Current, GAP).available()], [121; 2]);
}

/// copy-4
#[test]
fn a_token_for_an_invoice_does_not_expire_behind_a_scan() {
    let (mut bank, _, mut shop) = world(0);
    let invoice = shop.wallet.invoice(21, None, None).unwrap();
    shop.wallet.rescan(GAP).unwrap();
    let id = shop.wallet.receive_for(&bank.issue(21), invoice.id()).unwrap();
    work_beside_a_scan(&mut bank, &mut shop);
    shop.wallet.refresh();
    work_beside_a_scan(&mut bank, &mut shop);
    for time in [LIFE * 6 / 10, 901, LIFE + 2] {
        beside_a_scan(time, &mut bank, &mut shop);
    }
    let closing = closed(shop.finish(&mut bank, id).unwrap());
    assert_eq!((closing, shop.available()), (cleared(21), 21));
}

#[test]
fn a_scan_that_is_answered_costs_no_second_fee() {
    let (mut bank, mut payer, _) = world(1000);
    let (id, _) = payer.send(&mut bank, 21);
    let before = payer.available();
    payer.wallet.rescan(GAP).unwrap();
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Ending::Back { amount: 21 });
    assert_eq!(payer.available(), before + 21);
}

#[test]
fn nothing_expires_at_a_bank_that_answers_no_query_of_status() {
    let (mut bank, mut payer, _) = world(0);
    payer.send(&mut bank, 21);
    let send = |shop: &mut tallow_wallet::Shop| shop.send(Some(&name("waiting")), 979);
    payer.wallet.shop(send).unwrap();
    bank.now = 901;
    bank.rotate();
    payer.wallet.look_for_new_keysets();
    for _ in 0..6 {
        for Request { ticket, call, .. } in payer.wallet.requests().unwrap() {
            let outcome = if let Call::Status(_) = call { Outcome::Unknown("503".into()) } else { bank.answer(&call) };
            payer.wallet.handle(ticket, outcome).unwrap();
        }
        payer.wallet.refresh();
    }
    at(LIFE + 2, &mut bank, &mut payer);
    assert!(matches!(payer.order(&mut bank, send), Ok(Standing::Handed(_))));
    assert_eq!((payer.available(), payer.wallet.balance().expired), (21, 0));
}

#[test]
fn a_take_back_does_not_wait_for_a_new_list_of_keysets() {
    let (mut bank, mut payer, _) = world(0);
    payer.send(&mut bank, 21);
    at(900, &mut bank, &mut payer);
    bank.now = 901;
    payer.wallet.look_for_new_keysets();
    let listing = payer.wallet.requests().unwrap().remove(0);
    payer.work_but_for(&mut bank, &listing);
    payer.wallet.refresh();
    payer.work_but_for(&mut bank, &listing);
    assert_eq!((listing.call, payer.available()), (Call::Keysets, 1000));
}

/// mart-1
#[test]
fn a_wallet_is_not_up_to_date_by_a_gateway_that_may_be_cut_off() {
    let (mut bank, mut user, _) = world(0);
    let is_up_to_date = [Some(Call::Time), Some(Call::Keysets), None].map(|old| {
        user.wallet.look_for_new_keysets();
        for Request { ticket, call, .. } in user.wallet.requests().unwrap() {
            let outcome = bank.answer(&call).map(|answer| match answer {
                Answer::Time(time) if old == Some(Call::Time) => Answer::OldTime(time),
                Answer::Keysets(list) if old == Some(Call::Keysets) => Answer::OldKeysets(list),
                answer => answer,
            });
            user.wallet.handle(ticket, outcome).unwrap();
        }
        user.wallet.refresh();
        user.wallet.is_up_to_date()
    });
    assert_eq!(is_up_to_date, [false, false, true]);
}

/// Opens the wallet on a line that loses every swap and every status query.
fn is_up_to_date_without_swaps(bank: &mut Bank, user: &mut User) -> bool {
    user.wallet = Driver::open(&user.disk);
    let arrives = |request: &Request| !matches!(request.call, Call::Swap(_) | Call::Status(_));
    for _ in 0..2 {
        while let Some(Request { ticket, call, .. }) = user.wallet.requests().unwrap().into_iter().find(arrives) {
            user.wallet.handle(ticket, bank.answer(&call)).unwrap();
        }
        user.wallet.refresh();
    }
    user.wallet.is_up_to_date()
}

/// mart-2
#[test]
fn a_payment_waits_for_a_thaw_only_if_it_needs_one_and_its_coins_are_fresh() {
    for (frozen, now, can_wait) in [(0, 3, true), (0, 600, false), (1, 3, false), (1, 600, false)] {
        let (mut bank, mut payer, _) = world(0);
        at(2, &mut bank, &mut payer);
        payer.wallet.send(1000).unwrap();
        payer.next_swap(&mut bank);
        (bank.now, bank.frozen) = (now, Some(frozen));
        bank.rotate();
        assert_eq!(is_up_to_date_without_swaps(&mut bank, &mut payer), can_wait, "keyset {frozen} at {now}");
    }
}

/// mart-2
#[test]
fn a_frozen_take_back_can_wait_only_while_its_coins_are_fresh() {
    for (now, can_wait) in [(400, true), (901, false)] {
        let (mut bank, mut payer, _) = world(0);
        let (id, _) = payer.send(&mut bank, 1000);
        payer.wallet.settle(id).unwrap();
        payer.next_swap(&mut bank);
        (bank.now, bank.frozen) = (now, Some(0));
        bank.rotate();
        assert_eq!(is_up_to_date_without_swaps(&mut bank, &mut payer), can_wait);
    }
}

/// stall-7
#[test]
fn a_frozen_sale_can_wait_only_while_its_coins_are_fresh() {
    for (now, can_wait) in [(LIFE * 4 / 10, true), (LIFE * 6 / 10, false)] {
        let (mut bank, _, mut shop) = world(0);
        shop.wallet.receive(&bank.issue(21)).unwrap();
        shop.next_swap(&mut bank);
        (bank.now, bank.frozen) = (now, Some(0));
        bank.rotate();
        assert_eq!(is_up_to_date_without_swaps(&mut bank, &mut shop), can_wait);
    }
}
