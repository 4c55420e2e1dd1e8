//! What a proxy says in the bank's place is no answer to the core system.

use crate::bank::{Bank, tallow, until};
use crate::front::{put_around, put_in_front};
use crate::treasury::{money, quote, report, text};
use crate::treasury_commands::melt;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use tallow_cashu::treasury::{Acknowledgement, Deposit};
use tallow_cashu::{Code, Hex, Signature};
use tallow_curve::schnorr;
use tallow_setup::BankFolder;
use tallow_wallet::Outcome;

const MALFORMED: (u16, &str) = (400, r#"{"code":10000,"detail":"Bad Request"}"#);

/// What it returns has the proxy itself give a reply to the next call of a path.
fn put_proxy_around(bank: &Bank) -> impl Fn(&'static str, (u16, &'static str)) + use<> {
    let next = Arc::new(Mutex::new(None::<(&str, (u16, &str))>));
    let own = Arc::clone(&next);
    put_around(bank, move |path, pass_on| {
        let own = own.lock().unwrap().take_if(|(awaited, _)| *awaited == path);
        own.map_or_else(pass_on, |(_, (status, body))| (status, body.into()))
    });
    move |path, reply| *next.lock().unwrap() = Some((path, reply))
}

/// Sends it as a core system that speaks HTTP does, without first reading the feed's end.
fn send_acknowledgement(bank: &Bank, through: u64) -> Outcome<Value> {
    let folder = BankFolder::new(bank.dir()).unwrap();
    let digest = Acknowledgement::digest(&folder.receipt_key().unwrap(), through);
    let signature = Hex(folder.treasury_key().unwrap().sign(&digest.0));
    bank.client().post("/v1/treasury/acknowledge", &Acknowledgement { through, signature })
}

/// line-1, line-2, proxy-1
#[test]
fn a_deposit_is_reported_again_until_the_bank_itself_answers() {
    let bank = Bank::start(&[]);
    let replies = [
        (200, r#"{"status":"maintenance"}"#),
        (200, r#""OK""#),
        (200, "[]"),
        (200, "null"),
        (200, "{}"),
        MALFORMED,
        (400, r#"{"code":40001,"detail":"Bad Request"}"#),
    ];
    let requests = replies.map(|_| quote(&bank, 5)["request"].take());
    let answer_next = put_proxy_around(&bank);
    for (reply, request) in replies.into_iter().zip(requests.iter().map(text)) {
        answer_next("/v1/treasury/deposit", reply);
        assert_eq!(report(bank.dir(), request, request), 0, "{reply:?}");
        assert!(bank.run(&["treasury", "deposits", "--after=0"]).contains(request), "{reply:?} passed for the bank's");
    }
}

/// proxy-1
#[test]
fn what_is_said_of_the_payout_feed_counts_only_if_a_signed_page_bears_it_out() {
    let bank = Bank::start(&[]);
    melt(&bank, &bank.issue(8), "Alice");
    let answer_next = put_proxy_around(&bank);
    let status = |order: [&str; 2]| tallow(bank.dir(), &["treasury", order[0], order[1]]).status.code().unwrap();
    let in_doubt = [
        ("/v1/treasury/acknowledge", (200, "{}"), ["acknowledge", "1"]),
        ("/v1/treasury/acknowledge", MALFORMED, ["acknowledge", "1"]),
        ("/v1/treasury/payouts", MALFORMED, ["payouts", "--after=0"]),
        ("/v1/treasury/payouts", MALFORMED, ["doubtful", "--after=0"]),
        ("/v1/treasury/doubtful", MALFORMED, ["doubtful", "--after=0"]),
        ("/v1/treasury/deposits", MALFORMED, ["deposits", "--after=0"]),
    ];
    let statuses = in_doubt.map(|(path, reply, order)| {
        answer_next(path, reply);
        status(order)
    });
    // Where the bank never gives that code, the call is simply sent again.
    assert_eq!(statuses, [4, 4, 4, 4, 0, 0]);
    assert!(bank.run(&["treasury", "payouts", "--after=0"]).contains("Alice"));
    // The command does not send this one, but a core system may.
    let answer = send_acknowledgement(&bank, 2);
    assert!(matches!(&answer, Outcome::Refused(it) if it.is(Code::Malformed)), "{answer:?}");
    let genuine = [["acknowledge", "2"], ["acknowledge", "1"], ["acknowledge", "1"], ["payouts", "--after=0"]];
    assert_eq!(genuine.map(status), [3, 0, 0, 0]);
}

/// proxy-1
#[test]
fn a_swap_that_has_cleared_is_not_given_up_because_a_proxy_calls_it_malformed() {
    let (bank, replies) = (Bank::start(&[]), AtomicUsize::new(0));
    put_in_front(&bank, move |path, reply| {
        let is_replaced = (path, reply.0) == ("/v1/swap", 200) && replies.fetch_add(1, Relaxed) % 2 == 0;
        if is_replaced { (MALFORMED.0, MALFORMED.1.into()) } else { reply }
    });
    let token = bank.run(&["issue", "8"]);
    assert_eq!(bank.run(&["issue", "--uncollected"]), token);
}

/// ack-1
#[test]
fn an_acknowledgement_past_the_feeds_end_is_not_sent_for_a_gateway_to_hold() {
    let (bank, sent) = (Bank::start(&[]), Arc::new(AtomicUsize::new(0)));
    let counter = Arc::clone(&sent);
    put_around(&bank, move |path, pass_on| {
        counter.fetch_add(usize::from(path == "/v1/treasury/acknowledge"), Relaxed);
        pass_on()
    });
    assert_eq!(tallow(bank.dir(), &["treasury", "acknowledge", "1"]).status.code(), Some(3));
    assert_eq!(sent.load(Relaxed), 0, "a late copy would take the first payout unread");
}

/// ack-1
#[test]
fn a_late_copy_of_a_refused_acknowledgement_takes_no_payout() {
    let bank = Bank::start(&[]);
    assert!(matches!(send_acknowledgement(&bank, 1), Outcome::Refused(_)));
    melt(&bank, &bank.issue(8), "Alice");
    assert!(!matches!(send_acknowledgement(&bank, 1), Outcome::Unknown(_)));
    let feed = tallow(bank.dir(), &["treasury", "payouts", "--after=0"]).stdout;
    assert!(String::from_utf8_lossy(&feed).contains("Alice"), "a late copy took a payout that nobody had read");
}

/// proxy-1
#[test]
fn every_empty_200_bears_the_banks_signature_in_a_header() {
    let bank = Bank::start(&[]);
    melt(&bank, &bank.issue(8), "Alice");
    let folder = BankFolder::new(bank.dir()).unwrap();
    let (bank_key, key) = (folder.receipt_key().unwrap(), folder.treasury_key().unwrap());
    let (request, payment) = (serde_json::from_value(quote(&bank, 5)["request"].take()).unwrap(), "881".to_owned());
    let signature = Hex(key.sign(&Deposit::digest(&bank_key, &request, &payment).0));
    let report = Deposit { request, payment, challenge: None, signature };
    let order = Acknowledgement { through: 1, signature: Hex(key.sign(&Acknowledgement::digest(&bank_key, 1).0)) };
    let calls =
        [("deposit", json!(report), report.answer_digest()), ("acknowledge", json!(order), order.answer_digest())];
    let client = bank.client();
    for (path, body, digest) in calls.iter().cycle().take(4) {
        let (url, mut reply) = (format!("{}/v1/treasury/{path}", client.gateways()[0]), None);
        until("a 200", || {
            reply = ureq::post(&url).config().proxy(None).build().send(body.to_string()).ok();
            reply.is_some()
        });
        let mut reply = reply.unwrap();
        assert_eq!(reply.body_mut().read_to_string().unwrap(), "{}");
        let header = reply.headers().get("Tallow-Signature").expect("a proxy's answer was the same as the bank's");
        let signature: Signature = header.to_str().unwrap().parse().unwrap();
        assert!(schnorr::verify(&bank_key.0, &digest.0, &signature.0));
    }
}

/// coffer-10
#[test]
fn a_refusal_counts_only_if_the_bank_has_signed_it() {
    let bank = Bank::start(&[]);
    ["Alice", "Bob"].into_iter().for_each(|name| melt(&bank, &bank.issue(8), name));
    bank.run(&["treasury", "acknowledge", "2"]);
    let request = quote(&bank, 5)["request"].take();
    let answer_next = put_proxy_around(&bank);
    for (path, reply, order) in [
        ("/v1/treasury/payouts", MALFORMED, &["payouts", "--after=1"][..]),
        ("/v1/treasury/payouts", MALFORMED, &["reject", "2"]),
        ("/v1/treasury/mark", MALFORMED, &["deposit", text(&request), "881"]),
        ("/v1/treasury/deposit", (400, r#"{"code":90001,"detail":""}"#), &["deposit", text(&request), "881"]),
        ("/v1/treasury/cancel", (400, r#"{"code":20002,"detail":""}"#), &["cancel", text(&request)]),
    ] {
        answer_next(path, reply);
        assert_eq!(tallow(bank.dir(), &[&["treasury"], order].concat()).status.code(), Some(4), "{order:?}");
    }
}

/// coffer-11, trail-33. Queries without a challenge were the same within a second, which some pair of these falls in.
#[test]
fn the_answer_to_an_earlier_call_is_no_answer() {
    let bank = Bank::start(&[]);
    let (earlier, replayed) = (Mutex::new(HashMap::new()), Arc::new(Mutex::new("")));
    let own = Arc::clone(&replayed);
    put_in_front(&bank, move |path, reply| {
        let last = earlier.lock().unwrap().insert(path.to_owned(), reply.clone());
        last.filter(|_| path.strip_prefix("/v1/treasury/") == Some(*own.lock().unwrap())).unwrap_or(reply)
    });
    let calls = [("mark", "payouts"), ("deposits", "deposits"), ("payouts", "payouts"), ("doubtful", "doubtful")];
    for (call, command) in calls.into_iter().cycle().take(12) {
        bank.run(&["treasury", command, "--after=0"]);
        *replayed.lock().unwrap() = call;
        assert_eq!(tallow(bank.dir(), &["treasury", command, "--after=0"]).status.code(), Some(4), "{call}");
        *replayed.lock().unwrap() = "";
    }
}

/// coffer-5, satchel-8
#[test]
fn an_issue_that_has_cleared_makes_no_more_money_whatever_a_proxy_says_of_it() {
    let (bank, replies) = (Bank::start(&[]), AtomicUsize::new(0));
    put_in_front(&bank, move |path, reply| {
        let code =
            ((path, reply.0) == ("/v1/swap", 200)).then(|| [12002, 12002, 10001].get(replies.fetch_add(1, Relaxed)));
        code.flatten().map_or(reply, |code| (400, json!({ "code": code, "detail": "" }).to_string().into()))
    });
    let refused = tallow(bank.dir(), &["issue", "8", "--order=1"]);
    let remarks = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && remarks.contains("the same command"), "{remarks}");
    let token = bank.run(&["issue", "8", "--order=1"]);
    assert_eq!((bank.run(&["issue", "--uncollected"]), &money(&bank)["outstanding"]), (token, &json!(8)));
}

/// satchel-8
#[test]
fn an_order_is_not_refused_because_a_proxy_says_that_its_name_is_used() {
    let bank = Bank::start(&[]);
    put_in_front(&bank, |path, reply| match path {
        "/v1/swap" => (400, json!({ "code": 90002, "detail": "" }).to_string().into()),
        _ => reply,
    });
    let token = bank.run(&["issue", "8", "--order=1"]);
    assert_eq!((bank.run(&["issue", "--uncollected"]), &money(&bank)["outstanding"]), (token, &json!(8)));
}
