//! Each rule must catch a doctored record, and let its honest twin pass.

mod deposits;
mod story;

use super::report::Rule;
use super::{Bound, Verdict, check};
use crate::crypto::{Hex, sha256, sign};
use crate::record::{Event, Loss, Phase, SECOND, Service};
use serde_json::{Value, json};
use std::time::Duration;
use story::{Coin, EXPIRY, KEYSET, RETRY_WINDOW, Story, key, outputs, public, signatures};

const NOTE: Coin = Coin("note", 4);
const A: Coin = Coin("a", 2);
const B: Coin = Coin("b", 2);
const C: Coin = Coin("c", 2);
const D: Coin = Coin("d", 2);

/// A wallet holds A and B.
fn funded() -> Story {
    let mut story = Story::new();
    story.swap(&[NOTE.note("treasury")], &[A, B]);
    story
}

/// And it has swapped A for C.
fn paid() -> Story {
    let mut story = funded();
    story.swap(&[A.input()], &[C]);
    story
}

#[track_caller]
fn breaks<T>(rule: Rule, start: &Story, more: impl FnOnce(&mut Story) -> T) {
    allows(start, |_| ());
    let mut story = start.clone();
    more(&mut story);
    let report = story.report();
    assert!(report.breaches.contains_key(&rule) && report.verdict() == Verdict::Fail, "{report}");
}

#[track_caller]
fn allows<T>(start: &Story, more: impl FnOnce(&mut Story) -> T) -> Story {
    let mut story = start.clone();
    more(&mut story);
    let report = story.report();
    assert!(report.breaches.is_empty(), "{report}");
    story
}

#[test]
fn only_a_whole_sweep_is_a_pass() {
    let mut story = paid();
    story.put_off(&[A.input()], &[D], "the bank is overloaded");
    let sweep = story.events.len();
    story.refuse(&[A.input()], &[D], 11001);
    story.events.push(Event::Closing(story.now));
    let spent = [NOTE.spent(&[NOTE], &[A, B]), A.spent(&[A], &[C])];
    story.status(None, &spent);
    story.status(Some(KEYSET), &spent);
    story.status(Some(KEYSET), &[B.unspent(), C.unspent()]);
    story.restore(&[A, B, C, D], &[A, B, C]);
    story.feed(&[], 0);
    assert_eq!(story.report().verdict(), Verdict::Pass);
    for missing in sweep..story.events.len() {
        let mut partial = story.clone();
        partial.events.remove(missing);
        assert_eq!(partial.report().verdict(), Verdict::Unknown, "without event {missing}");
    }
    let mut idle = Story::new();
    idle.events.push(Event::Closing(idle.now));
    idle.feed(&[], 0);
    assert_eq!(idle.report().verdict(), Verdict::Unknown);
}

#[test]
fn a_coin_or_an_output_serves_one_spend() {
    breaks(Rule::Once, &paid(), |it| _ = it.swap(&[A.input()], &[D]));
    breaks(Rule::Once, &paid(), |it| _ = it.swap(&[B.input()], &[C]));
    breaks(Rule::Once, &funded(), |it| _ = it.swap(&[A.input(), A.input()], &[C, D]));
    let unanswered = allows(&paid(), |it| it.put_off(&[A.input()], &[D], ""));
    breaks(Rule::Once, &unanswered, |it| _ = it.restore(&[D], &[D]));
    breaks(Rule::Once, &unanswered, |it| _ = it.status(None, &[A.spent(&[A], &[D])]));
}

#[test]
fn a_retry_brings_the_same_bytes_for_its_whole_window() {
    allows(&funded(), |it| _ = it.swap(&[NOTE.note("treasury")], &[B, A]));
    let another = json!({ "signatures": [C.signature("another nonce")] }).to_string();
    breaks(Rule::SameBytes, &paid(), |it| it.swap(&[A.input()], &[C]).response = another);
    let too_old_at = |second| {
        move |it: &mut Story| {
            it.now = second * SECOND;
            it.put_off(&[A.input()], &[C], "too old to tell");
        }
    };
    breaks(Rule::SameBytes, &paid(), too_old_at(EXPIRY + RETRY_WINDOW - 2));
    breaks(Rule::SameBytes, &funded(), too_old_at(EXPIRY + RETRY_WINDOW - 2));
    allows(&paid(), too_old_at(EXPIRY + RETRY_WINDOW));
}

#[test]
fn spent_stays_spent() {
    for keyset in [None, Some(KEYSET)] {
        breaks(Rule::StaysSpent, &paid(), |it| _ = it.status(keyset, &[A.unspent()]));
    }
    allows(&paid(), |it| it.status(None, &[A.unspent()]).sent -= 5);
    allows(&paid(), |it| _ = it.status(Some(Hex([8; 33])), &[A.unspent()]));

    let inputs = [A.input(), B.input()];
    let unanswered = allows(&funded(), |it| it.put_off(&inputs, &[C, D], ""));
    let spent = A.spent(&[A, B], &[C, D]);
    breaks(Rule::StaysSpent, &unanswered, |it| _ = it.status(None, &[spent.clone(), B.unspent()]));
    for seen in [
        allows(&unanswered, |it| _ = it.status(None, &[spent])),
        allows(&unanswered, |it| _ = it.restore(&[C], &[C])),
        allows(&unanswered, |it| it.refuse(&[B.input()], &[Coin("e", 2)], 11001)),
    ] {
        breaks(Rule::StaysSpent, &seen, |it| _ = it.status(None, &[B.unspent()]));
    }
}

#[test]
fn a_refusal_is_final() {
    breaks(Rule::Final, &paid(), |it| it.refuse(&[A.input()], &[C], 11001));
    let expired = allows(&funded(), |it| {
        it.now = EXPIRY * SECOND;
        it.refuse(&[A.input()], &[C], 12003);
    });
    breaks(Rule::Final, &expired, |it| _ = it.swap(&[A.input()], &[C]));
    breaks(Rule::Final, &expired, |it| _ = it.swap(&[B.input()], &[D]));
    let retired = allows(&funded(), |it| {
        it.list(Hex([8; 33]), EXPIRY + 1);
        it.refuse(&[A.input()], &[C], 12002);
    });
    breaks(Rule::Final, &retired, |it| _ = it.swap(&[B.input()], &[D]));
}

#[test]
fn a_refusal_needs_its_cause() {
    for code in [10000, 10001, 11001, 11003, 11005, 11007, 11008, 12001, 12002, 12003, 20002, 20006] {
        breaks(Rule::Grounds, &paid(), |it| it.refuse(&[B.input()], &[D], code));
    }
    allows(&paid(), |it| it.refuse(&[B.input()], &[C], 11003));
    // A rival that was only sent afterwards is no cause.
    breaks(Rule::Grounds, &funded(), |it| {
        it.refuse(&[A.input()], &[D], 11001);
        it.swap(&[A.input()], &[C]);
    });
    let refusal = json!({ "code": 12001, "detail": "" });
    for path in ["/v1/checkstate", "/v1/restore"] {
        let request = json!({ "outputs": [A.output()] });
        breaks(Rule::Grounds, &paid(), |it| _ = it.call(path, request, Some(400), refusal.clone()));
    }
    let turn_away = |keyset| {
        let refusal = refusal.clone();
        move |it: &mut Story| _ = it.call("/v1/checkstate", json!({ "keyset": keyset }), Some(400), refusal)
    };
    breaks(Rule::Grounds, &paid(), turn_away(KEYSET));
    allows(&paid(), turn_away(Hex([8; 33])));
}

#[test]
fn no_value_is_created() {
    breaks(Rule::Value, &funded(), |it| _ = it.swap(&[A.input()], &[C, D]));
    breaks(Rule::Value, &funded(), |it| _ = it.swap(&[C.input()], &[D]));
    breaks(Rule::Value, &funded(), |it| _ = it.swap(&[C.note("thief")], &[D]));
    breaks(Rule::Value, &funded(), |it| _ = it.restore(&[D], &[D]));
    let mut forged = A.input();
    forged["C"] = json!(public("thief"));
    breaks(Rule::Value, &funded(), |it| _ = it.swap(&[forged], &[D]));
}

#[test]
fn a_lock_holds() {
    let tags = json!([["locktime", "1500"], ["refund", public("payer")]]);
    let secret = json!(["P2PK", { "nonce": "", "data": public("payee"), "tags": tags }]).to_string();
    let locked = Coin(&secret, 2);
    let by = |name| {
        let mut input = locked.input();
        input["witness"] = json!({ "signatures": [sign(&key(name), sha256(&[secret.as_bytes()]))] }).to_string().into();
        [input]
    };
    let mut story = allows(&funded(), |it| _ = it.swap(&[A.input()], &[locked]));
    breaks(Rule::Value, &story, |it| _ = it.swap(&by("thief"), &[C]));
    breaks(Rule::Value, &story, |it| _ = it.swap(&by("payer"), &[C]));
    breaks(Rule::Grounds, &story, |it| it.refuse(&by("payer"), &[C], 10001));
    let claimed = allows(&story, |it| {
        it.refuse(&by("thief"), &[C], 10001);
        it.swap(&by("payee"), &[C]);
    });
    breaks(Rule::Proofs, &claimed, |it| _ = it.status(None, &[locked.spent(&[locked], &[C])]));
    breaks(Rule::SameBytes, &claimed, |it| it.refuse(&by("thief"), &[C], 10001));
    story.now = 1500 * SECOND;
    allows(&story, |it| _ = it.swap(&by("payer"), &[C]));
}

#[test]
fn no_coin_is_burned() {
    breaks(Rule::NoBurn, &paid(), |it| _ = it.status(None, &[B.spent(&[B], &[D])]));
    breaks(Rule::NoBurn, &paid(), |it| _ = it.restore(&[C], &[]));
    allows(&paid(), |it| it.restore(&[C], &[]).sent -= 5);
    let unanswered = allows(&funded(), |it| it.put_off(&[A.input(), B.input()], &[C, D], ""));
    allows(&unanswered, |it| _ = it.restore(&[C, D], &[]));
    breaks(Rule::NoBurn, &unanswered, |it| _ = it.restore(&[C, D], &[C]));
}

#[test]
fn only_archived_keysets_share_tombstones() {
    let (older, newer) = (Hex([6; 33]), Hex([8; 33]));
    let mut story = paid();
    story.list(older, EXPIRY - 50);
    story.list(newer, EXPIRY + 50);
    let tombstone =
        |keyset| move |it: &mut Story| _ = it.status(Some(keyset), &[json!({ "Y": A.y(), "state": "SPENT" })]);
    story.now = (EXPIRY - 50 + RETRY_WINDOW) * SECOND;
    breaks(Rule::Proofs, &story, tombstone(older));
    story.now = (EXPIRY + RETRY_WINDOW) * SECOND;
    allows(&story, tombstone(older));
    breaks(Rule::NoBurn, &story, tombstone(newer));
}

#[test]
fn proofs_and_receipts_verify() {
    let mut signature = D.signature("nonce");
    signature["C_"] = json!(public("thief"));
    let response = json!({ "signatures": [signature] }).to_string();
    breaks(Rule::Proofs, &paid(), |it| it.swap(&[B.input()], &[D]).response = response);
    breaks(Rule::Proofs, &paid(), |it| it.list(KEYSET, EXPIRY + 1));
    let doctored = |change: fn(&mut Value)| {
        let mut state = A.spent(&[A], &[C]);
        change(&mut state);
        move |it: &mut Story| _ = it.status(None, &[state])
    };
    breaks(Rule::Proofs, &paid(), doctored(|state| state["receipt"]["amount"] = 4.into()));
    breaks(Rule::Proofs, &paid(), doctored(|state| state["receipt"] = Value::Null));
    breaks(Rule::Proofs, &paid(), doctored(|state| state["keyset"] = json!("08".repeat(33))));
    breaks(Rule::Proofs, &paid(), doctored(|state| *state = json!({ "Y": A.y(), "state": "SPENT" })));
}

#[test]
fn a_quote_is_minted_once_and_only_if_paid() {
    let mint = |it: &mut Story, new: &[Coin]| {
        let request = json!({ "quote": "mint", "outputs": outputs(new) });
        it.ok("/v1/mint/treasury", request, json!({ "signatures": signatures(new) }));
    };
    let deposit = |it: &mut Story, payment: &str| {
        it.ok("/v1/treasury/deposit", json!({ "request": "somewhere", "payment": payment }), json!({}));
    };
    let quoted = allows(&Story::new(), |it| it.quote("mint", "UNPAID"));
    breaks(Rule::Value, &quoted, |it| mint(it, &[A]));
    breaks(Rule::Treasury, &quoted, |it| it.quote("mint", "PAID"));
    let deposited = allows(&quoted, |it| deposit(it, "first"));
    breaks(Rule::Once, &deposited, |it| deposit(it, "second"));
    breaks(Rule::Value, &deposited, |it| mint(it, &[A, B]));
    let minted = allows(&deposited, |it| mint(it, &[A]));
    breaks(Rule::Once, &minted, |it| mint(it, &[B]));
    breaks(Rule::Treasury, &minted, |it| it.quote("mint", "PAID"));
}

#[test]
fn the_feed_has_each_melt_once() {
    let quoted = allows(&funded(), |it| it.quote("melt", "UNPAID"));
    breaks(Rule::Treasury, &quoted, |it| it.feed(&[(1, 2)], 1));
    let melted = allows(&quoted, |it| {
        let page = json!({ "quote": "melt", "request": "somewhere", "amount": 2, "state": "PAID" });
        it.ok("/v1/melt/treasury", json!({ "quote": "melt", "inputs": [A.input()] }), page);
    });
    breaks(Rule::Form, &melted, |it| {
        it.feed(&[(1, 2)], 1);
        let Some(Event::Call(call)) = it.events.last_mut() else { unreachable!() };
        call.response = call.response.replace("somewhere", "elsewhere");
    });
    breaks(Rule::Treasury, &melted, |it| it.feed(&[(2, 2)], 2));
    breaks(Rule::Treasury, &melted, |it| it.feed(&[(1, 4)], 1));
    breaks(Rule::Treasury, &melted, |it| it.feed(&[(1, 2), (2, 2)], 2));
    breaks(Rule::Treasury, &allows(&melted, |it| it.feed(&[(1, 2)], 1)), |it| it.feed(&[(1, 4)], 1));
    breaks(Rule::Treasury, &melted, |it| {
        it.events.push(Event::Closing(it.now));
        it.feed(&[], 0);
    });
}

#[test]
fn the_doubtful_list_stands_in_for_the_feed_only_for_a_melt_that_was_unanswered_at_a_loss() {
    let quoted = allows(&funded(), |it| it.quote("melt", "UNPAID"));
    let melt = |it: &mut Story| {
        let page = json!({ "quote": "melt", "request": "somewhere", "amount": 2, "state": "PAID" });
        it.ok("/v1/melt/treasury", json!({ "quote": "melt", "inputs": [A.input()] }), page);
    };
    let close = |it: &mut Story, amount: u64| {
        let payout = json!({ "number": 1, "amount": amount, "destination": "somewhere", "quote": "melt" });
        it.ok("/v1/treasury/doubtful", json!({ "after": 1 }), json!({ "payouts": [payout] }));
        it.events.push(Event::Closing(it.now));
        it.feed(&[], 0);
    };
    let doubt = |it: &mut Story| it.events.push(Event::Doubt(it.now));
    let answered = allows(&quoted, melt);
    breaks(Rule::Treasury, &allows(&answered, doubt), |it| close(it, 2));
    let unanswered = allows(&answered, |it| {
        let Some(Event::Call(call)) = it.events.last() else { unreachable!() };
        it.events.push(Event::Doubt(call.done - 1));
    });
    allows(&unanswered, |it| close(it, 2));
    breaks(Rule::Treasury, &unanswered, |it| close(it, 4));
}

#[test]
fn responses_keep_to_the_protocol() {
    for (status, code) in [(429, None), (400, None), (503, Some(11001)), (503, None)] {
        let problem = json!({ "code": code, "detail": "" });
        breaks(Rule::Form, &paid(), |it| _ = it.call("/v1/swap", json!({}), Some(status), problem));
    }
    breaks(Rule::Form, &paid(), |it| _ = it.status(None, &[json!({ "Y": B.y(), "state": "PENDING" })]));
    breaks(Rule::Form, &paid(), |it| it.swap(&[B.input()], &[D]).response = "{}".into());
    breaks(Rule::Form, &paid(), |it| _ = it.restore(&[A], &[B]));
}

#[test]
fn service_is_held_to_each_phase() {
    let during = |expect, act: fn(&mut Story)| {
        move |it: &mut Story| {
            it.events.push(Event::Phase(Phase { at: it.now, name: "fault".into(), expect }));
            act(it);
            it.events.push(Event::Settling(it.now + SECOND));
            it.now += 1;
        }
    };
    let stumble = |it: &mut Story| {
        it.swap(&[A.input()], &[C]);
        it.put_off(&[B.input()], &[D], "");
    };
    breaks(Rule::Service, &funded(), during(Service::Some, |_| {}));
    allows(&funded(), during(Service::Some, stumble));
    breaks(Rule::Service, &funded(), during(Service::Full, stumble));
    allows(&paid(), during(Service::Stopped, |it| _ = it.swap(&[A.input()], &[C])));
    breaks(Rule::Service, &funded(), during(Service::Stopped, stumble));
    let in_flight = allows(&funded(), during(Service::Full, |it| _ = it.swap(&[A.input()], &[C])));
    let cut_short_by = |expect| {
        during(expect, |it| {
            it.call("/v1/keysets", json!({}), None, json!({})).sent -= 5;
            it.swap(&[B.input()], &[D]);
        })
    };
    allows(&in_flight, cut_short_by(Service::Some));
    breaks(Rule::Service, &in_flight, cut_short_by(Service::Full));
    let usual = allows(&funded(), during(Service::Full, |it| _ = it.swap(&[B.input()], &[D])));
    let sluggish = during(Service::Undisturbed, |it| it.swap(&[A.input()], &[C]).done += SECOND / 100);
    assert_eq!(allows(&usual, sluggish).report().missed.len(), 1);
}

#[test]
fn each_stall_is_held_to_the_bound_of_its_phase() {
    // One payment clears at once, and then a query at each of some gateways waits. Any fault may follow the phase.
    let stalls = |expect, length, (gateways, wait), fail_on_stall| {
        let story = allows(&funded(), |it| {
            it.events.push(Event::Phase(Phase { at: it.now, name: "fault".into(), expect }));
            it.swap(&[A.input()], &[C]);
            for gateway in 0..gateways {
                let query = it.status(None, &[B.unspent()]);
                (query.gateway, query.done) = (gateway, query.done + wait);
            }
            it.events.push(Event::Phase(Phase { at: it.now + length, name: "worse".into(), expect: Service::None }));
            it.events.push(Event::Settling(it.now + length));
        });
        let mut report = story.report();
        report.hold_to(Bound { stall_max: Duration::from_millis(300), fail_on_stall });
        let text = report.to_string();
        let over = |what| text.lines().any(|line| line.contains(what) && line.contains("OVER THE BOUND of 300 ms"));
        (over("No payment cleared"), over("The slowest request"), report.breaches.contains_key(&Rule::Stall))
    };
    let (short, long) = (SECOND / 4, SECOND / 2);
    assert_eq!(stalls(Service::Prompt, long, (2, short), true), (false, false, false));
    assert_eq!(
        stalls(Service::Prompt, short, (2, SECOND), true),
        (false, false, false),
        "the rest is the next fault's"
    );
    assert_eq!(stalls(Service::Prompt, long, (1, SECOND), true), (false, true, true));
    assert_eq!(stalls(Service::Prompt, long, (2, SECOND), false), (true, true, false));
    assert_eq!(stalls(Service::Steady, long, (2, SECOND), true), (true, false, true));
    assert_eq!(stalls(Service::Steady, long, (1, SECOND), true), (false, false, false), "one gateway may be cut off");
    assert_eq!(stalls(Service::Some, long, (2, SECOND), true), (false, false, false));
}

#[test]
fn a_recovery_loses_no_more_than_it_said() {
    let (before, after) = (funded().now + 1, paid().now + 1);
    let forgets_a = |since, stated| {
        move |it: &mut Story| {
            it.events.push(Event::Loss(Loss { since, stated }));
            it.status(Some(KEYSET), &[NOTE.spent(&[NOTE], &[A, B]), A.unspent()]);
            it.feed(&[], 0);
        }
    };
    for stated in [None, Some(2)] {
        let mut story = allows(&paid(), forgets_a(before, stated));
        assert_eq!((story.report().verdict(), story.report().loss), (Verdict::Pass, Some((2, stated))));
        story.events.remove(story.events.len() - 2);
        assert_eq!(story.report().verdict(), Verdict::Unknown);
    }
    breaks(Rule::Loss, &paid(), forgets_a(before, Some(1)));
    breaks(Rule::Loss, &paid(), forgets_a(after, None));

    let paid_out = allows(&paid(), |it| {
        it.quote("melt", "UNPAID");
        it.call("/v1/melt/treasury", json!({ "quote": "melt", "inputs": [B.input()] }), None, json!({}));
        it.feed(&[(1, 2)], 1);
    });
    breaks(Rule::Treasury, &paid_out, forgets_a(before, None));
}

#[test]
fn a_broken_record_is_an_error() {
    let text = paid().text();
    assert!(check(text.replacen("\"version\":1", "\"version\":2", 1).as_bytes()).is_err());
    assert!(check(&text.as_bytes()[..text.len() - 10]).is_err());
    assert!(check(&b""[..]).is_err());
}
