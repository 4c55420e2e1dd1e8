//! What a locked token shows its payee, and how long its lock lasts.

use super::*;
use tallow_cashu::lock::Condition;
use tallow_wallet::orders::ShortLock;

/// What a payee can have the bank sign again, by taking each coin's nonce for the secret of a plain coin.
fn loot(bank: &Bank, token: &Token) -> u64 {
    let nonce = |secret: &str| serde_json::from_str::<serde_json::Value>(secret).unwrap()[1]["nonce"].clone();
    token.coins.iter().map(|coin| bank.signed_for(nonce(&coin.secret).as_str().unwrap(), coin.dleq.unwrap().r.0)).sum()
}

fn locktime(token: &Token) -> u64 {
    Condition::parse(&token.coins[0].secret).unwrap().unwrap().locktime.unwrap()
}

#[test]
fn a_payee_learns_nothing_of_the_coins_that_a_restored_or_copied_payer_gets_later() {
    for from_words in [true, false] {
        let (mut bank, mut payer, mut payee) = world(0);
        let mut payers_next = payer.copy(&mut bank);
        let token = payer.pay(&mut bank, &payee.wallet.invoice(1000, None, Some(60)).unwrap()).unwrap();
        if from_words {
            payers_next = User::restore(&mut bank, 1, Origin::Current, GAP);
        }
        payers_next.fund(&mut bank, 511);
        assert_eq!(loot(&bank, &token), 0);
    }
}

#[test]
fn a_lock_lasts_from_the_banks_time_of_paying() {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, Some(600)).unwrap();
    bank.now = 300;
    let token = payer.pay(&mut bank, &invoice).unwrap();
    assert_eq!(locktime(&token), 900);
    payee.restart(&mut bank);
    let id = payee.wallet.receive(&token).unwrap();
    payee.work(&mut bank).unwrap();
    assert_eq!(payee.wallet.short_lock(id), None);
}

#[test]
fn neither_a_late_reading_nor_that_of_a_cut_off_gateway_dates_a_lock() {
    let (mut bank, mut payer, mut payee) = world(0);
    payer.wallet.look_for_new_keysets();
    let old = payer.wallet.requests().unwrap().into_iter().find(|request| request.call == Call::Time).unwrap();
    payer.work(&mut bank).unwrap();
    bank.now = 300;
    let invoice = payee.wallet.invoice(21, None, Some(600)).unwrap();
    payer.wallet.pay(&invoice).unwrap();
    let status = payer.wallet.requests().unwrap().remove(0);
    payer.wallet.handle(status.ticket, bank.answer(&status.call)).unwrap();
    payer.wallet.handle(old.ticket, Outcome::Cleared(Answer::Time(1))).unwrap();
    let time = payer.wallet.requests().unwrap().remove(0);
    assert!(payer.wallet.handle(time.ticket, Outcome::Cleared(Answer::OldTime(1))).unwrap().is_some());
    assert_eq!(locktime(&payer.pay(&mut bank, &invoice).unwrap()), 900);
}

#[test]
fn a_lock_is_dated_from_the_present_while_the_banks_time_catches_up() {
    let (mut bank, mut payer, mut payee) = world(0);
    let invoice = payee.wallet.invoice(21, None, Some(600)).unwrap();
    payer.wallet.pay(&invoice).unwrap();
    let status = payer.wallet.requests().unwrap().remove(0);
    payer.wallet.handle(status.ticket, bank.answer(&status.call)).unwrap();
    let Request { ticket, call, .. } = payer.wallet.requests().unwrap().remove(0);
    let outcome = call.read(200, br#"{"time": 0, "current": true, "lag": 200}"#);
    payer.wallet.handle(ticket, outcome).unwrap();
    assert_eq!(locktime(&payer.pay(&mut bank, &invoice).unwrap()), 800);
}

#[test]
fn a_payee_takes_coins_with_too_short_a_lock_or_none_and_reports_it() {
    for (seconds, left) in [(Some(400), 400), (Some(0), 0), (None, 0)] {
        let (mut bank, mut payer, mut payee) = world(0);
        let asked = payee.wallet.invoice(21, None, Some(600)).unwrap();
        let lock = asked.lock.clone().zip(seconds).map(|(lock, seconds)| tallow_wallet::Lock { seconds, ..lock });
        let token = payer.pay(&mut bank, &Invoice { lock, ..asked }).unwrap();
        let id = payee.wallet.receive(&token).unwrap();
        assert_eq!(closed(payee.finish(&mut bank, id).unwrap()), cleared(21));
        assert_eq!(payee.wallet.short_lock(id), Some(ShortLock { asked: 600, left }));
    }
}

#[test]
fn a_payment_that_is_called_off_before_its_lock_is_made_keeps_its_coins() {
    let (mut bank, mut payer, mut payee) = world(0);
    let id = payer.wallet.pay(&payee.wallet.invoice(21, None, Some(600)).unwrap()).unwrap();
    assert_eq!(payer.settle(&mut bank, id).unwrap(), Ending::CalledOff);
    assert_eq!(payer.available(), 1000);
}

#[test]
fn a_gateway_that_is_cut_off_is_enough_to_write_an_invoice() {
    let (mut bank, _, mut payee) = world(0);
    payee.wallet.look_for_new_keysets();
    for Request { ticket, call, .. } in payee.wallet.requests().unwrap() {
        let outcome = if call == Call::Time { Outcome::Cleared(Answer::OldTime(1)) } else { bank.answer(&call) };
        assert_eq!(payee.wallet.handle(ticket, outcome).unwrap(), None);
    }
    payee.wallet.invoice(21, None, Some(600)).unwrap();
}

/// seed-1
#[test]
fn a_lock_leaves_its_payer_time_to_take_the_coins_back() {
    let (mut bank, mut payer, mut payee) = world(0);
    let key = payer.wallet.pay(&payee.wallet.invoice(21, None, Some(LIFE as u32 * 9 / 10)).unwrap()).unwrap();
    assert_eq!(closed(payer.finish(&mut bank, key).unwrap()), Ending::NotStarted(Obstacle::LockTooLong));
    let invoice = payee.wallet.invoice(21, None, Some(LIFE as u32 * 9 / 10 - 1)).unwrap();
    assert_eq!(locktime(&payer.pay(&mut bank, &invoice).unwrap()), 900);
}

/// pouch-1
#[test]
fn a_cut_off_gateways_time_refuses_no_token_as_locked() {
    let (mut bank, _, mut payee) = world(0);
    let lock = Condition { locktime: Some(60), ..Condition::to_key(bank.key()) };
    let token = bank.issue_with(&[(16, &lock.to_secret(&random()).unwrap())]);
    bank.now = 100;
    payee.wallet.look_for_new_keysets();
    let time = payee.answer_until(&mut bank, |call| *call == Call::Time);
    assert!(matches!(payee.wallet.receive(&token), Err(Error::NotReady)));
    payee.wallet.handle(time.ticket, Outcome::Cleared(Answer::OldTime(1))).unwrap();
    assert!(matches!(payee.wallet.receive(&token), Err(Error::NotReady)));
    payee.wallet.look_for_new_keysets();
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(16));
}
