//! One zone comes back alone, and its sequencer lacks the last commits.

use crate::bank::{Bank, Paid, exchange, until, verdict};
use crate::rig::Rig;
use rustix::process::Signal;
use std::time::Duration;

/// Whether the zone then refuses a coin that all of its nodes had seen spent. Its store is stopped by this signal.
fn knows_an_earlier_spend(store_signal: Signal, patience: Duration) -> bool {
    // A signer knows the bank's first keysets without any sequencer.
    let bank = Bank::start(&["--no-restart"]);
    bank.run(&["rotate", "seed"]);
    let mut rig = Rig::take_over(bank);
    let client = rig.client_of("a");
    let paid = Paid::new(&client, rig.issue(1));
    rig.await_health();
    rig.end("a-sequencer", Signal::TERM);
    // The store writes its marks in the background. The second write began after the sequencer had ended.
    let (marks, mut coins) = (rig.node("a-store").data_dir.join("seen"), paid.coins.clone());
    for _ in 0..3 {
        let before = std::fs::read(&marks).unwrap();
        until("the store's marks", || {
            coins = exchange(&client, &coins).into_result().unwrap();
            std::fs::read(&marks).unwrap() != before
        });
    }
    rig.end("a-signer", Signal::TERM);
    rig.end("a-store", store_signal);
    rig.end("all", Signal::KILL);
    rig.start("a");
    verdict(&client, &paid.spent, patience) == Some(400)
}

/// log-7.
#[test]
fn it_answers_from_what_its_store_has_saved() {
    assert!(knows_an_earlier_spend(Signal::TERM, crate::bank::PATIENCE));
}

#[test]
#[ignore = "known bug: log-7"]
#[should_panic(expected = "the lone zone did not answer")]
fn a_lone_zone_answers_from_its_log_what_its_store_had_not_saved() {
    assert!(knows_an_earlier_spend(Signal::KILL, Duration::from_secs(20)), "the lone zone did not answer");
}
