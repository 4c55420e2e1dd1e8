use super::story::{Story, key};
use super::{allows, breaks};
use crate::check::deposits::Deposits;
use crate::check::report::Rule;
use crate::crypto::{Hex, sign};
use crate::record::Event;
use serde_json::json;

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
    let (status, answer) = code.map_or((200, json!({})), |code| (400, json!({ "code": code, "detail": "" })));
    story.call("/v1/treasury/deposit", json!({ "request": request, "payment": payment }), Some(status), answer);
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
