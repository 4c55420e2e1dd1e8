//! What a proxy says in the bank's place is no answer to the core system.

use crate::bank::Bank;
use crate::front::put_around;
use crate::treasury::{quote, report, text};
use std::sync::{Arc, Mutex};

/// line-1, line-2
#[test]
fn a_deposit_is_reported_again_until_the_bank_itself_answers() {
    let bank = Bank::start(&[]);
    let replies = [
        (200, r#"{"status":"maintenance"}"#),
        (200, r#""OK""#),
        (200, "[]"),
        (200, "null"),
        (400, r#"{"code":40001,"detail":"Bad Request"}"#),
    ];
    let requests = replies.map(|_| quote(&bank, 5)["request"].take());
    let next = Arc::new(Mutex::new(None::<(u16, &str)>));
    let own = Arc::clone(&next);
    put_around(&bank, move |path, pass_on| {
        let own = own.lock().unwrap().take_if(|_| path == "/v1/treasury/deposit");
        own.map_or_else(pass_on, |(status, body)| (status, body.into()))
    });
    for (reply, request) in replies.into_iter().zip(requests.iter().map(text)) {
        *next.lock().unwrap() = Some(reply);
        assert_eq!(report(bank.dir(), request, request), 0, "{reply:?}");
        assert!(bank.run(&["treasury", "deposits", "--after=0"]).contains(request), "{reply:?} passed for the bank's");
    }
}
