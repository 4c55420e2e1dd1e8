//! At any distance, the loss of the leader holds no payment for more than 150 ms and six round trips.

use tallow_sim::{Trial, Violation};

fn misses(trial: Trial) -> Vec<(u64, Violation)> {
    (0..12).filter_map(|seed| Some((seed, trial.run(seed).violation?))).collect()
}

/// region-1
#[test]
fn a_lost_leader_is_replaced_in_time_at_any_distance() {
    assert_eq!(misses(Trial::LostLead), [], "the loss of the leader held a payment");
}

/// reach-1
#[test]
fn payments_clear_while_the_leader_is_cut_off_from_one_role() {
    assert_eq!(misses(Trial::PartedLeader), [], "a cut between the leader and one role held a payment");
}

/// window-1
#[test]
fn a_rolling_restart_refuses_no_payment_at_any_distance() {
    assert_eq!(misses(Trial::RollingRestart), [], "a rolling restart refused or held a payment");
}
