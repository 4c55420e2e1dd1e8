use super::story::{Story, key, signatures};
use super::{C, allows, breaks};
use crate::check::deposits::Deposits;
use crate::check::report::Rule;
use crate::crypto::{Hex, sign};
use crate::record::{Event, Loss};
use serde_json::{Value, json};

/// The requests `a`, `b` and `c` are quoted, and the payments `p` and `q` have paid the first two.
fn deposited() -> Story {
    allows(&Story::new(), |it| {
        for request in ["a", "b", "c"] {
            let quote = json!({ "quote": request, "request": request, "amount": 2, "state": "UNPAID" });
            it.ok("/v1/mint/quote/treasury", json!({}), quote);
        }
        report(it, "a", "p", None);
        report(it, "b", "q", None);
    })
}

fn report(story: &mut Story, request: &str, payment: &str, code: Option<u32>) {
    call(story, "/v1/treasury/deposit", json!({ "request": request, "payment": payment }), code);
}

fn page(story: &mut Story, after: u64, items: &[(u64, &str, &str)], last: u64) {
    page_with_gaps(story, after, items, &[], last);
}

fn page_with_gaps(story: &mut Story, after: u64, items: &[(u64, &str, &str)], gaps: &[(u64, u64)], last: u64) {
    let missing: Vec<_> = gaps.iter().map(|(first, last)| json!({ "first": first, "last": last })).collect();
    let item = |&(number, request, payment): &_| json!({ "number": number, "time": 1, "amount": 2, "request": request, "payment": payment });
    let items: Vec<_> = items.iter().map(item).collect();
    let mut page = json!({ "deposits": items, "missing": missing, "last": last, "signature": Hex([0; 64]) });
    let mut parsed: Deposits = serde_json::from_str(&page.to_string()).unwrap();
    parsed.after = after;
    page["signature"] = json!(sign(&key("bank"), parsed.message()));
    story.ok("/v1/treasury/deposits", json!({ "after": after, "expiry": 0 }), page);
}

#[test]
fn a_payment_funds_one_request_and_is_not_sent_back_afterwards() {
    allows(&deposited(), |it| ["b", "c"].into_iter().for_each(|request| report(it, request, "p", Some(90001))));
    allows(&deposited(), |it| report(it, "b", "r", Some(20006)));
    breaks(Rule::Once, &deposited(), |it| report(it, "c", "p", None));
    breaks(Rule::Grounds, &deposited(), |it| report(it, "b", "p", Some(20006)));
    breaks(Rule::Grounds, &deposited(), |it| report(it, "c", "r", Some(90001)));
    breaks(Rule::Grounds, &deposited(), |it| report(it, "c", "r", Some(20008)));
}

#[test]
fn the_feed_has_each_deposit_once_under_one_number() {
    let (first, second) = ((1, "a", "p"), (2, "b", "q"));
    let read = allows(&deposited(), |it| page(it, 0, &[first, second], 2));
    allows(&read, |it| page(it, 1, &[second], 2));
    breaks(Rule::Treasury, &deposited(), |it| page(it, 0, &[second], 2));
    breaks(Rule::Treasury, &deposited(), |it| page(it, 0, &[(1, "a", "q"), (2, "b", "p")], 2));
    breaks(Rule::Treasury, &read, |it| page(it, 0, &[(1, "b", "q"), (2, "a", "p")], 2));
    breaks(Rule::Treasury, &read, |it| page(it, 2, &[(3, "a", "p")], 3));
    breaks(Rule::Treasury, &read, |it| page(it, 0, &[first], 1));
    breaks(Rule::Treasury, &deposited(), |it| {
        page(it, 0, &[first], 1);
        page(it, 1, &[second], 2);
    });
    breaks(Rule::Treasury, &deposited(), |it| {
        it.events.push(Event::Closing(it.now));
        page(it, 0, &[first], 1);
    });
    breaks(Rule::Form, &deposited(), |it| {
        page(it, 0, &[first, second], 2);
        let Some(Event::Call(call)) = it.events.last_mut() else { unreachable!() };
        call.request = json!({ "after": 0, "expiry": 1 }).to_string();
    });
}

#[test]
fn numbers_are_skipped_only_after_an_accepted_loss_and_hide_no_deposit() {
    let (first, far) = ((1, "a", "p"), (1 << 40, "b", "q"));
    let skipping = |it: &mut Story| page_with_gaps(it, 0, &[first, far], &[(2, far.0 - 1)], far.0);
    breaks(Rule::Treasury, &deposited(), skipping);
    let in_doubt = allows(&deposited(), |it| it.events.push(Event::Doubt(it.now)));
    allows(&in_doubt, skipping);
    breaks(Rule::Treasury, &in_doubt, |it| page_with_gaps(it, 0, &[first, far], &[(3, far.0 - 1)], far.0));
    breaks(Rule::Treasury, &in_doubt, |it| {
        it.events.push(Event::Closing(it.now));
        page_with_gaps(it, 0, &[first], &[(2, far.0)], far.0);
    });
}

fn call(story: &mut Story, path: &str, request: Value, code: Option<u32>) {
    let (status, answer) = code.map_or((200, json!({})), |code| (400, json!({ "code": code, "detail": "" })));
    story.call(path, request, Some(status), answer);
}

fn cancel(story: &mut Story, request: &str, code: Option<u32>) {
    call(story, "/v1/treasury/cancel", json!({ "request": request }), code);
}

fn state(story: &mut Story, request: &str, state: &str, cancelled: bool) {
    let quote = json!({ "quote": request, "request": request, "amount": 2, "state": state, "cancelled": cancelled });
    story.ok("/v1/mint/quote/treasury", json!({}), quote);
}

#[test]
fn a_deposit_is_cancelled_or_minted_but_not_both() {
    let mint = json!({ "quote": "a", "outputs": [C.output()] });
    let refuse_mint = |it: &mut Story| call(it, "/v1/mint/treasury", mint.clone(), Some(20002));
    let sign_mint =
        |it: &mut Story| _ = it.ok("/v1/mint/treasury", mint.clone(), json!({ "signatures": signatures(&[C]) }));
    let cancelled = allows(&deposited(), |it| cancel(it, "a", None));
    allows(&cancelled, refuse_mint);
    allows(&cancelled, |it| state(it, "a", "ISSUED", true));
    allows(&allows(&deposited(), sign_mint), |it| cancel(it, "a", Some(20002)));
    breaks(Rule::Once, &cancelled, sign_mint);
    breaks(Rule::Treasury, &cancelled, |it| state(it, "a", "PAID", false));
    breaks(Rule::Treasury, &cancelled, |it| state(it, "a", "ISSUED", false));
    breaks(Rule::Grounds, &deposited(), refuse_mint);
    breaks(Rule::Grounds, &deposited(), |it| cancel(it, "a", Some(20002)));
    breaks(Rule::Value, &deposited(), |it| cancel(it, "c", None));
}

#[test]
fn after_a_loss_each_report_that_is_sent_again_is_paid_and_listed_once() {
    let lost = allows(&deposited(), |it| {
        cancel(it, "b", None);
        it.events.push(Event::Loss(Loss { since: 0, stated: None }));
    });
    let mend = |code, items: &'static [_], paid, cancelled| {
        move |it: &mut Story| {
            report(it, "a", "p", code);
            report(it, "b", "q", None);
            cancel(it, "b", None);
            state(it, "a", paid, false);
            state(it, "b", "ISSUED", cancelled);
            page(it, 0, items, items.len() as u64);
        }
    };
    const ITEMS: &[(u64, &str, &str)] = &[(1, "b", "q"), (2, "a", "p"), (3, "b", "q")];
    allows(&lost, mend(None, &ITEMS[..2], "PAID", true));
    breaks(Rule::Final, &lost, mend(Some(90001), &ITEMS[..2], "PAID", true));
    breaks(Rule::Treasury, &lost, mend(None, ITEMS, "PAID", true));
    breaks(Rule::Treasury, &lost, mend(None, &ITEMS[..1], "PAID", true));
    breaks(Rule::Treasury, &lost, mend(None, &ITEMS[..2], "UNPAID", true));
    breaks(Rule::Treasury, &lost, mend(None, &ITEMS[..2], "PAID", false));
}

#[test]
fn a_keyset_that_has_refused_a_mint_takes_no_other_mint_but_may_still_take_a_swap() {
    let mint = |quote, coin: super::story::Coin| json!({ "quote": quote, "outputs": [coin.output()] });
    let refused = allows(&deposited(), |it| {
        it.list(Hex([8; 33]), super::story::EXPIRY + 1);
        call(it, "/v1/mint/treasury", mint("a", C), Some(12002));
    });
    let signed = json!({ "signatures": signatures(&[super::D]) });
    breaks(Rule::Final, &refused, |it| _ = it.ok("/v1/mint/treasury", mint("b", super::D), signed));
    allows(&refused, |it| _ = it.swap(&[super::A.note("treasury")], &[super::D]));
}
