//! Paying a stock wallet's request, whose lock opens to anybody after its locktime.

use crate::world::{App, PAYEE, World, done};
use pollster::block_on;
use tallow_cashu::request::{PaymentPayload, PaymentRequest, RequestedLock, Transport};
use tallow_sdk::{State, Status};
use tallow_wallet::{Call, Outcome, Output, Swap};

const LOCKTIME: u64 = 60;

/// Pays a request that is locked to the bank's own key. The payee gets the token, and its answer is lost.
fn pay_unanswered(world: &World, payer: &mut App) -> String {
    let tags = vec![vec!["locktime".into(), LOCKTIME.to_string()]];
    let request = PaymentRequest {
        id: Some("1".into()),
        amount: Some(21),
        unit: Some("sat".into()),
        transports: vec![Transport::post(PAYEE, Vec::new())],
        lock: Some(RequestedLock { kind: "P2PK".into(), data: world.bank().key().to_string(), tags }),
        ..PaymentRequest::default()
    };
    assert_eq!(block_on(payer.pay("tea", &request.to_string())).unwrap().state, State::Pending);
    request.to_string()
}

/// Swaps the posted token as a stock payee does, and refuses it from then on.
fn collect(world: &World, signs: bool) {
    let coins = PaymentPayload::parse(&world.posted.borrow()).unwrap().token.coins;
    let (bank, outputs) = (&mut world.bank(), Output::split(coins[0].id, 21, tallow_wallet::random));
    let swap = Swap::unlocking(&coins, outputs, &Vec::from_iter(signs.then_some(&bank.receipts))).unwrap();
    assert!(matches!(bank.answer(&Call::Swap(swap.request())), Outcome::Cleared(_)));
    world.payees_status.set(Some(400));
}

/// A refusal would have the user pay again (pouch-9).
#[test]
fn a_locked_payment_that_its_payee_has_signed_for_is_delivered_whatever_the_payee_says() {
    let world = World::new(0);
    let mut payer = world.app(100);
    let request = pay_unanswered(&world, &mut payer);
    collect(&world, true);
    assert_eq!(done(block_on(payer.pay("tea", &request))), State::Delivered);
    assert_eq!(done(block_on(payer.settle("tea", None))), State::Collected);
}

#[test]
fn a_payment_that_was_spent_unsigned_after_its_locktime_is_untraced() {
    let world = World::new(0);
    let mut payer = world.app(100);
    let request = pay_unanswered(&world, &mut payer);
    world.bank().now = LOCKTIME + 1;
    collect(&world, false);
    let outcome = block_on(payer.pay("tea", &request)).unwrap();
    assert_eq!((outcome.status, outcome.state), (Status::Unknown, State::Untraced));
}

/// Only `pay` posts a token, so an app must see that there is more to do (patron-7).
#[test]
fn a_payment_is_listed_as_pending_until_its_payee_has_accepted_it() {
    let world = World::new(0);
    let mut payer = world.app(100);
    let request = pay_unanswered(&world, &mut payer);
    done(block_on(payer.renew()));
    assert_eq!(block_on(payer.balance()).unwrap().open[0].state, State::Pending);
    world.payees_status.set(Some(200));
    done(block_on(payer.pay("tea", &request)));
    assert_eq!(block_on(payer.balance()).unwrap().open[0].state, State::Delivered);
}

#[test]
fn a_captive_portals_page_is_no_acceptance() {
    let world = World::new(0);
    let mut payer = world.app(100);
    let request = pay_unanswered(&world, &mut payer);
    world.payees_status.set(Some(200));
    for (body, state) in [("\u{feff}\n<!DOCTYPE html><title>Log in</title>", State::Pending), ("", State::Delivered)] {
        world.payees_body.set(Some(body));
        assert_eq!(block_on(payer.pay("tea", &request)).unwrap().state, state);
    }
}

/// holdall-7
#[test]
fn a_locks_time_is_shown_as_a_date() {
    let world = World::new(0);
    let (mut payer, mut payee) = (world.app(100), world.phone().create());
    done(block_on(payer.pay("tea", &block_on(payee.invoice("1", 21, None, Some(60))).unwrap())));
    let said = block_on(payer.settle("tea", None)).unwrap().reason.unwrap();
    assert!(said.contains("1970-01-01T00:01:0"), "{said}");
}

#[test]
#[ignore = "known bug: screen-41"]
#[should_panic(expected = "an app cannot show the request's unit")]
fn inspecting_a_request_tells_its_unit() {
    let request = PaymentRequest { amount: Some(2100), unit: Some("usd".into()), ..PaymentRequest::default() };
    let inspection = tallow_sdk::inspect(&request.to_string()).unwrap();
    assert!(format!("{inspection:?}").contains("usd"), "an app cannot show the request's unit");
}
