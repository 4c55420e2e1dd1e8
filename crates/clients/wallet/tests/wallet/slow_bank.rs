//! What wallets ask of a bank that cannot answer all their queries (scan-3).

use super::*;

fn overloaded() -> Outcome<Answer> {
    Outcome::Unknown("the bank is overloaded".into())
}

/// Hands in a token. Returns the ending, and for each state check its number of coins and whether it asked for receipts.
fn checks_of_receiving(bank: &mut Bank, payee: &mut User, token: &Token) -> (Ending, Vec<(usize, bool)>) {
    let (key, mut checks) = (payee.wallet.receive(token).unwrap(), Vec::new());
    while let Some(Request { ticket, call, .. }) = payee.wallet.requests().unwrap().pop() {
        if let Call::Status(status) = &call {
            checks.push((status.ys.len(), status.receipts));
        }
        payee.wallet.handle(ticket, bank.answer(&call)).unwrap();
    }
    (closed(payee.wallet.standing(key).unwrap().unwrap()), checks)
}

#[test]
fn a_payee_asks_for_no_receipt_of_an_unspent_token() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    assert_eq!(checks_of_receiving(&mut bank, &mut payee, &token), (cleared(21), vec![(3, false)]));
}

#[test]
fn a_payee_asks_for_the_receipts_of_just_the_coins_that_are_spent() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    let stolen = Token { coins: token.coins[..1].into(), memo: None, ..token.clone() };
    User::create(&mut bank, 3).receive(&mut bank, &stolen).unwrap();
    let (ending, checks) = checks_of_receiving(&mut bank, &mut payee, &token);
    assert_eq!(checks, [(3, false), (1, true)]);
    assert!(matches!(ending, Ending::Refused(Reason::Spent(receipts)) if receipts.len() == 1));
}

/// Retires so many keysets, and has each user begin to search them.
fn retire_keysets(bank: &mut Bank, users: &mut [User], count: usize) {
    for _ in 0..count {
        bank.now += 1;
        bank.rotate();
    }
    for user in users {
        user.wallet.look_for_new_keysets();
        user.work(bank).unwrap();
        user.wallet.refresh();
    }
}

/// Answers each request that the user has out, except that restores are turned away unless `has_room` says otherwise.
fn serve(bank: &mut Bank, user: &mut User, mut has_room: impl FnMut() -> bool) {
    for Request { ticket, call, .. } in user.wallet.requests().unwrap() {
        let outcome = if matches!(call, Call::Restore(_)) && !has_room() { overloaded() } else { bank.answer(&call) };
        user.wallet.handle(ticket, outcome).unwrap();
    }
}

/// Wallets repeat a request five times a second. The bank answers one restore each time, and takes its clients in turn.
#[test]
fn searches_leave_most_of_a_slow_bank_to_a_scan() {
    let (mut bank, _, _) = world(0);
    let mut users: Vec<_> = (10..24).map(|seed| User::create(&mut bank, seed)).collect();
    retire_keysets(&mut bank, &mut users, 8);
    let disk = SimDisk::new(0);
    users.push(User { wallet: Driver::restore(&disk, &bank, 1, Origin::Current, 1001), disk });
    let (scanner, mut answered, mut next) = (users.len() - 1, Vec::new(), 0);
    for round in 0..2000 {
        if users[scanner].wallet.scan_gap().is_none() {
            break;
        }
        bank.now += u64::from(round % 5 == 0);
        let mut has_room = true;
        for place in (next..next + users.len()).map(|place| place % (scanner + 1)) {
            let had_room = has_room;
            serve(&mut bank, &mut users[place], || std::mem::take(&mut has_room));
            if had_room && !has_room {
                answered.push(place);
                next = place + 1;
            }
        }
    }
    let (own, all) = (answered.iter().filter(|place| **place == scanner).count(), answered.len());
    assert!(2 * own > all, "the scan got {own} of {all} restores");
    assert_eq!((users[scanner].available(), users[scanner].wallet.scan_gap()), (1000, None));
}

/// A snapshot of a wallet that has since been paid 7. The bank has turned its search for those coins away so many times.
fn searching_snapshot(refusals: usize) -> (Bank, User) {
    let (mut bank, mut lost, _) = world(0);
    let mut snapshot = [lost.copy(&mut bank)];
    lost.fund(&mut bank, 7);
    retire_keysets(&mut bank, &mut snapshot, 1);
    let [mut snapshot] = snapshot;
    (0..refusals).for_each(|_| serve(&mut bank, &mut snapshot, || false));
    (bank, snapshot)
}

#[test]
fn a_search_goes_on_after_its_rest_and_the_wallet_is_not_up_to_date_until_then() {
    let (mut bank, mut snapshot) = searching_snapshot(5);
    snapshot.work(&mut bank).unwrap();
    assert_eq!((snapshot.available(), snapshot.wallet.is_up_to_date()), (1000, false));
    bank.now += 1;
    snapshot.work(&mut bank).unwrap();
    assert_eq!((snapshot.available(), snapshot.wallet.is_up_to_date()), (1007, true));
}

#[test]
fn one_lost_restore_gives_a_search_no_rest() {
    let (mut bank, mut snapshot) = searching_snapshot(1);
    snapshot.work(&mut bank).unwrap();
    assert_eq!(snapshot.available(), 1007);
}

#[test]
fn a_scan_does_not_wait_for_the_rest_of_a_search() {
    let (mut bank, mut snapshot) = searching_snapshot(5);
    snapshot.wallet.shop(|shop| shop.suspect_copy()).unwrap();
    snapshot.work(&mut bank).unwrap();
    assert_eq!((snapshot.available(), snapshot.wallet.scan_gap()), (1007, None));
}

#[test]
#[ignore = "known bug: scan-3"]
#[should_panic(expected = "the token waits for its state check")]
fn a_token_in_its_last_seconds_clears_at_a_bank_that_answers_no_state_check() {
    let (mut bank, _, mut payee, _, token) = paid(None);
    bank.now += LIFE - 5;
    bank.rotate();
    payee.catch_up(&mut bank);
    payee.wallet.receive(&token).unwrap();
    for _ in 0..20 {
        for Request { ticket, call, .. } in payee.wallet.requests().unwrap() {
            let outcome = if matches!(call, Call::Status(_)) { overloaded() } else { bank.answer(&call) };
            payee.wallet.handle(ticket, outcome).unwrap();
        }
    }
    assert!(payee.available() == 21, "the token waits for its state check");
}
