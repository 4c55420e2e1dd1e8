//! The fixed seeds that every build runs.

use clap::ValueEnum;
use std::ops::Range;
use tallow_sim::{Crowd, Disaster, Market, Setup, Trial, run, run_with};

fn pass(seeds: Range<u64>) {
    for seed in seeds {
        let report = run(seed, Crowd::new);
        assert_eq!(report.violation, None, "to replay it: cargo run --release -p tallow-sim -- {seed} --trace");
        assert!(report.spends >= 100 && report.faults >= 5, "seed {seed} did too little");
    }
}

#[test]
fn the_first_seeds_pass() {
    pass(0..16);
}

#[test]
fn the_next_seeds_pass() {
    pass(16..32);
}

#[test]
fn every_disaster_strikes_and_the_bank_comes_back() {
    for (&disaster, seed) in Disaster::value_variants().iter().zip(100..) {
        let report = run_with(Setup { disaster: Some(disaster), ..Setup::new(seed) }, Crowd::new);
        assert_eq!(report.violation, None, "seed {seed} with {disaster:?}");
        assert_eq!(report.coverage.0.get(&format!("disaster: {disaster:?}")), Some(&1));
    }
}

#[test]
fn commits_stay_within_at_risk_of_an_archive_that_has_faults() {
    let reports = Vec::from_iter((0..4).map(|seed| run_with(Setup::new(seed).with_risk_limited(), Crowd::new)));
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed} with --at-risk");
    }
    assert!(reports.iter().any(|report| report.coverage.0.contains_key("at_risk: a commit is past the archive")));
}

#[test]
fn the_core_system_waits_for_an_archive_that_has_faults() {
    for seed in 0..6 {
        let report = run_with(Setup::new(seed).archived(), Crowd::new);
        assert_eq!(report.violation, None, "seed {seed} with --archive");
        assert!(report.coverage.0.contains_key("archive: the core system is answered"), "seed {seed} did too little");
    }
}

#[test]
fn the_archives_clock_confirms_a_long_outage() {
    let setup = |seed| Setup { disaster: Some(Disaster::LongOutage), ..Setup::new(seed).archived() };
    let confirms = |seed| {
        let report = run_with(setup(seed), Crowd::new);
        assert_eq!(report.violation, None, "seed {seed} with --archive --disaster long-outage");
        report.coverage.0.contains_key("log: the archive's clock confirms an outage")
    };
    assert!((0..40).any(confirms));
}

#[test]
fn payers_and_payees_agree_with_the_bank() {
    for seed in 0..2 {
        assert_eq!(run_with(Market::setup(seed), Market::new).violation, None, "seed {seed} with --market");
    }
}

#[test]
fn a_failed_leader_and_a_paused_follower_stay_within_their_bounds() {
    for trial in [Trial::FailedLeader, Trial::CatchUp] {
        assert_eq!(trial.run(0).violation, None, "seed 0 with {trial:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let reports = [40, 41, 42].map(|seed| run(seed, Crowd::new));
    // Another thread has other addresses and other keys for the standard hash maps.
    let again = std::thread::spawn(|| [42, 41, 40].map(|seed| run(seed, Crowd::new))).join().unwrap();
    assert!(reports.iter().eq(again.iter().rev()));
    assert_ne!(reports[0].fingerprint, reports[1].fingerprint);
}
