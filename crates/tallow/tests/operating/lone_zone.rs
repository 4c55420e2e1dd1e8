//! One zone comes back alone, and its sequencer lacks the last commits.

use crate::bank::{Bank, PATIENCE, Paid, exchange, until, verdict};
use crate::rig::Rig;
use rustix::process::Signal;

/// Zone a, and a spend that all of its nodes had seen. Its store was stopped by this signal.
fn lone_zone(store_signal: Signal) -> (Rig, Paid) {
    // A signer knows the bank's first keysets without any sequencer.
    let bank = Bank::start(&["--no-restart"]);
    bank.run(&["rotate", "seed"]);
    let mut rig = Rig::take_over(bank);
    let client = rig.client_of("a");
    let paid = Paid::new(&client, rig.issue(1));
    // A commit reaches a log's disk only with a later entry. Without zone c, those wait for that disk.
    rig.await_health();
    rig.end("c-sequencer", Signal::TERM);
    let mut coins = (0..2).fold(paid.coins.clone(), |coins, _| exchange(&client, &coins).into_result().unwrap());
    rig.start("c-sequencer");
    rig.await_health();
    rig.end("a-sequencer", Signal::TERM);
    // The store writes its marks in the background. The second write began after the sequencer had ended.
    let marks = rig.node("a-store").data_dir.join("seen");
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
    (rig, paid)
}

fn knows_the_spend((rig, paid): &(Rig, Paid)) -> bool {
    verdict(&rig.client_of("a"), &paid.spent, PATIENCE) == Some(400)
}

/// log-7.
#[test]
fn it_answers_from_what_its_store_has_saved() {
    assert!(knows_the_spend(&lone_zone(Signal::TERM)));
}

/// log-7.
#[test]
fn a_lone_zone_answers_from_its_log_what_its_store_had_not_saved() {
    assert!(knows_the_spend(&lone_zone(Signal::KILL)));
}

/// log-7.
#[test]
fn a_lone_zone_lists_its_keysets() {
    let zone = lone_zone(Signal::TERM);
    assert!(knows_the_spend(&zone));
    let reply = zone.0.client_of("a").attempt("/v1/keysets", None, PATIENCE);
    assert!(reply.is_ok_and(|(status, _)| status == 200), "the lone zone lists no keysets");
}
