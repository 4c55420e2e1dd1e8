//! A bank whose slowest part is the limit loses little of its rate to an overload, and little time to a failure.

use tallow_sim::{Breach, Trial, Violation};

/// The first miss of a bound in so many seeds that a bug which shows in one of eight cannot hide.
fn first_miss(trial: Trial) -> Option<(u64, Violation)> {
    let (seed, violation) = (0..80).find_map(|seed| Some((seed, trial.run(seed).violation?)))?;
    assert!(matches!(violation.breach, Breach::Slow | Breach::Collapsed), "seed {seed}: {violation:?}");
    Some((seed, violation))
}

#[test]
#[ignore = "known bug: load-2"]
#[should_panic(expected = "starved sequencers missed a bound")]
fn starved_sequencers_clear_nine_tenths_of_their_best() {
    let miss = first_miss(Trial::CrawlingSequencers);
    assert!(miss.is_none(), "starved sequencers missed a bound: {miss:?}");
}

#[test]
#[ignore = "known bug: load-6"]
#[should_panic(expected = "a failover at peak missed its bound")]
fn the_loss_of_the_leaders_zone_holds_payments_for_half_a_second_at_any_load() {
    let miss = first_miss(Trial::FailedZoneAtPeak);
    assert!(miss.is_none(), "a failover at peak missed its bound: {miss:?}");
}

/// load-6
#[test]
fn near_peak_a_zone_that_returns_with_its_backlog_holds_the_others_for_half_a_second_at_most() {
    let report = Trial::ReturnNearPeak.run(0);
    assert!(report.violation.is_none(), "{:?}", report.figures);
}

/// A gateway used to fill its own signer before it used another, and p99 was then over 100 ms.
#[test]
fn payments_at_a_busy_gateway_wait_no_longer_than_50_ms_while_other_signers_have_time() {
    for seed in 0..2 {
        let report = Trial::UnequalGateways.run(seed);
        assert!(report.violation.is_none(), "seed {seed}: {:?}", report.figures);
    }
}

/// The part of sync-2 that the simulator can show.
#[test]
fn overloaded_signers_keep_busy_through_syncs_of_a_second() {
    let report = Trial::OverloadOnLongSyncs.run(0);
    assert!(report.violation.is_none(), "{:?}", report.figures);
}

/// These seeds send batches of 64, to starved signers and to starved stores.
#[test]
fn an_overload_that_comes_in_batches_keeps_to_the_same_bounds() {
    for seed in [2, 15] {
        let report = Trial::OverloadInBatches.run(seed);
        assert!(report.violation.is_none(), "seed {seed}: {:?}, {:?}", report.violation, report.figures);
    }
}

/// tail-2. With a short queue, p99 was still 5 s half a minute later, after 766,000 refusals.
#[test]
fn clients_that_repeat_each_refusal_cannot_keep_the_bank_collapsed() {
    let report = Trial::RudeClients.run(0);
    assert!(report.violation.is_none(), "{:?}, {:?}", report.violation, report.figures);
}

/// brink-4, famine-1. These seeds have an outage between distant zones, a large overload with stores that answer late, and a small one with slow syncs.
#[test]
fn a_backlog_drains_although_the_bank_has_become_slower_for_good() {
    for seed in [6, 9, 12] {
        let report = Trial::SlowerForGood.run(seed);
        assert!(report.violation.is_none(), "seed {seed}: {:?}, {:?}", report.violation, report.figures);
    }
}

/// brink-3
#[test]
fn a_trickle_does_not_make_a_gateway_refuse_a_burst() {
    let report = Trial::TrickleThenBurst.run(0);
    assert!(report.violation.is_none(), "{:?}, {:?}", report.violation, report.figures);
}
