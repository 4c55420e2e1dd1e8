//! The bank routes round machines that a noisy neighbour freezes again and again.

use tallow_sim::Trial;

fn passes(trial: Trial) {
    for seed in 0..3 {
        let report = trial.run(seed);
        assert!(report.violation.is_none(), "seed {seed}: {:?}, {:?}", report.violation, report.figures);
    }
}

/// tail-3
#[test]
fn a_leader_that_is_often_frozen_hands_over() {
    passes(Trial::NoisyLeader);
}

#[test]
fn the_lead_stays_put_when_all_sequencers_are_equally_noisy() {
    passes(Trial::NoisySequencers);
}

#[test]
fn reads_go_round_frozen_stores_when_all_stores_are_noisy() {
    passes(Trial::NoisyStores);
}
