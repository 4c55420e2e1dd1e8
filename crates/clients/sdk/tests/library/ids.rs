//! An id stands for one order, whichever call it is given to and whichever copy of the wallet has it.

use crate::world::{Line, SWAP, World, available, done, history};
use pollster::block_on;
use tallow_cashu::request::PaymentRequest;
use tallow_sdk::{EntryKind, Outcome, Result, State, WalletError};

#[track_caller]
fn assert_conflict(result: Result<Outcome>) {
    assert!(matches!(result, Err(WalletError::IdConflict(_))), "{result:?}");
}

fn reusable_request() -> String {
    PaymentRequest { amount: Some(30), unit: Some("sat".into()), ..PaymentRequest::default() }.to_string()
}

/// A restore finds a payment, but not the app's id for it (pouch-5).
#[test]
fn the_id_that_a_restored_wallet_lists_repeats_that_payment_and_makes_no_other() {
    let world = World::new(0);
    let mut lost = world.app(100);
    let token = block_on(lost.send("gift", 30)).unwrap().token;
    let mut app = world.phone().restore(&mut lost);
    done(block_on(app.renew()));
    let id = block_on(app.balance()).unwrap().open.remove(0).id;
    assert_eq!(block_on(app.send(&id, 30)).unwrap().token, token);
    assert_conflict(block_on(app.send(&id, 31)));
    assert_conflict(block_on(app.withdraw(&id, 30, "account")));
    assert_conflict(block_on(app.pay(&id, &reusable_request())));
    assert_eq!(available(&mut app), 70);
}

/// pouch-12
#[test]
fn the_id_of_a_payment_without_a_token_is_taken() {
    let world = World::new(0);
    let mut app = world.app(100);
    world.line.set(Line::LosesRequests(SWAP));
    assert_eq!(block_on(app.pay("tea", &reusable_request())).unwrap().state, State::Pending);
    assert_conflict(block_on(app.send("tea", 30)));
    assert_conflict(block_on(app.withdraw("tea", 30, "account")));
    world.line.set(Line::Sound);
    assert_eq!(done(block_on(app.pay("tea", &reusable_request()))), State::Sent);
    assert!(!history(&mut app).contains(&EntryKind::Restored));
}

/// The words no longer find the keyset, but the bank keeps each order's name (pupil-2).
#[test]
fn a_restored_wallets_repeat_is_untraced_once_the_keyset_is_archived() {
    let world = World::new(0);
    let (mut payer, mut payee) = (world.app(100), world.phone().create());
    let [invoice, unpaid] = ["1", "2"].map(|id| block_on(payee.invoice(id, 21, None, None)).unwrap());
    let token = block_on(payer.pay("tea", &invoice)).unwrap().token.unwrap();
    done(block_on(payee.receive("1", &token, Some(&invoice))));
    world.archive();
    let (mut payer, mut payee) = (world.phone().restore(&mut payer), world.phone().restore(&mut payee));
    done(block_on(payer.renew()));
    assert_eq!(block_on(payer.pay("tea", &invoice)).unwrap().state, State::Untraced);
    assert!(matches!(block_on(payer.pay("cake", &unpaid)), Err(WalletError::InvalidInvoice(_))));
    for invoice in [None, Some(invoice.as_str())] {
        assert_eq!(block_on(payee.receive("1", &token, invoice)).unwrap().state, State::Untraced);
    }
    assert!(matches!(block_on(payee.receive("3", &token, None)), Err(WalletError::InvalidToken(_))));
}

/// cashu-ts leaves the field out of a request that may be paid many times (patron-5).
#[test]
fn a_request_that_does_not_say_that_it_is_for_single_use_is_paid_once_for_each_id() {
    let world = World::new(0);
    let mut app = world.app(100);
    let request = PaymentRequest { id: Some("counter".into()), ..reusable_request().parse().unwrap() };
    // This has the payment's id that releases up to 0.7.0 gave the other.
    let as_before = PaymentRequest { single_use: Some(true), ..request.clone() };
    let first = block_on(app.pay("monday", &as_before.to_string())).unwrap().token;
    let second = block_on(app.pay("tuesday", &request.to_string())).unwrap().token;
    assert!(first.is_some() && second.is_some() && first != second);
    for mut app in [world.phone().restore(&mut app), app] {
        assert_eq!(block_on(app.pay("monday", &request.to_string())).unwrap().token, first);
        assert_eq!(block_on(app.pay("tuesday", &request.to_string())).unwrap().token, second);
        assert_eq!(available(&mut app), 40);
    }
}

/// Only the app knows whether it took the token back, or its payee paid with it (pouch-12).
#[test]
fn a_token_that_its_own_wallet_has_received_is_not_handed_out_again() {
    for has_invoice in [false, true] {
        let world = World::new(0);
        let mut app = world.app(100);
        let token = block_on(app.send("gift", 30)).unwrap().token.unwrap();
        let invoice = has_invoice.then(|| block_on(app.invoice("1", 30, None, None)).unwrap());
        done(block_on(app.receive("1", &token, invoice.as_deref())));
        let again = block_on(app.send("gift", 30)).unwrap();
        let expected = if has_invoice { (State::Sent, Some(token)) } else { (State::Untraced, None) };
        assert_eq!((again.state, again.token), expected);
        assert_eq!(available(&mut app), 100);
    }
}

#[test]
#[ignore = "known bug: holdall-7"]
#[should_panic(expected = "a new id is called used")]
fn a_request_that_another_id_has_paid_is_not_blamed_on_the_new_id() {
    let mut app = World::new(0).app(100);
    let once = PaymentRequest { id: Some("1".into()), single_use: Some(true), ..reusable_request().parse().unwrap() };
    done(block_on(app.pay("first", &once.to_string())));
    let error = block_on(app.pay("second", &once.to_string())).unwrap_err();
    assert!(!error.to_string().contains("id has been used"), "a new id is called used");
}
