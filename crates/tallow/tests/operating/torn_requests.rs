//! Requests of which a recovery keeps only some records.

use crate::bank::{Bank, PATIENCE, Paid, until, verdict};
use crate::pooling::{await_alarms, recover, with_work_in_a_lost_zone};
use crate::rig::Rig;
use crate::treasury::{money, quote, report, text, try_mint};
use crate::treasury_losses::{accept, deposit, listed};
use tallow_cashu::token::Coin;

/// spool-3
#[test]
fn a_payment_whose_deposit_is_pooled_funds_no_other_request() {
    let (mut rig, first) = with_work_in_a_lost_zone(|rig, _| {
        let first = quote(rig, 1024);
        deposit(rig, &first, "payment");
        first
    });
    rig.start("c");
    await_alarms(&rig);
    recover(&rig, &[]);
    let second = quote(&rig, 1024);
    let statuses = [&second, &first, &first].map(|it| report(rig.dir(), text(&it["request"]), "payment"));
    assert_eq!(statuses, [5, 0, 0], "one payment funds two requests");
    rig.run(&["resume-mints"]);
    try_mint(&rig, &first).unwrap();
    rig.await_health();
    assert_eq!((listed(&rig, "deposits", 0).len(), &money(&rig)["deposits_owed"]), (1, &0.into()));
}

/// Spends 48 coins in a bank of three ranges. Then the logs are lost, and the `lost` ranges go back to before that.
fn after_losing<T>(lost: &[usize], spend: impl Fn(&Bank, Vec<Coin>) -> T) -> (Rig, Vec<T>) {
    let mut rig = Rig::new(&["--stores=3"]);
    let coins = Vec::from_iter((0..6).flat_map(|_| Paid::new(&rig.client(), rig.issue(255)).coins));
    let stores = rig.pick("store");
    let of_zone = |zone| stores.iter().filter(move |it| it.name.starts_with(zone)).map(|it| it.name.as_str());
    let victims = ["a", "b", "c"].iter().flat_map(|zone| lost.iter().flat_map(|range| of_zone(*zone).nth(*range)));
    let victims = Vec::from_iter(victims).join(" ");
    money(&rig);
    let backup = rig.back_up(&victims);
    let spends = Vec::from_iter(coins.into_iter().map(|coin| spend(&rig, vec![coin])));
    rig.await_health();
    money(&rig);
    rig.erase("sequencer");
    rig.put_back(&backup, &victims);
    rig.start("all");
    accept(&rig, &["--accept-loss=10000", "--last-payout=0"]);
    rig.await_health();
    (rig, spends)
}

#[test]
#[ignore = "known bug: relic-19, kb-22"]
#[should_panic(expected = "a retry leaves its swap torn")]
fn a_retry_makes_a_torn_swap_whole() {
    let (rig, swaps) = after_losing(&[0], |bank, coins| Paid::new(&bank.client(), coins));
    for swap in swaps {
        let mut status = None;
        until("an answer to the retry", || {
            status = rig.client().attempt("/v1/swap", Some(&swap.request), PATIENCE).ok().map(|(status, _)| status);
            matches!(status, Some(200 | 400))
        });
        let rival = verdict(&rig.client(), &swap.spent, PATIENCE);
        assert!((status, rival) == (Some(200), Some(400)), "a retry leaves its swap torn");
    }
}
