//! A bank whose slowest part is the limit loses little of its rate to an overload.

use tallow_sim::{Breach, Trial};

/// load-2. About one seed in seven shows it. The first two have done so in every build that we tried.
#[test]
#[ignore = "known bug: load-2"]
#[should_panic(expected = "starved sequencers missed a bound")]
fn starved_sequencers_clear_nine_tenths_of_their_best() {
    for seed in [240, 226, 86, 324].into_iter().chain(1000..1080) {
        if let Some(violation) = Trial::StarvedSequencers.run(seed).violation {
            assert_eq!(violation.breach, Breach::Slow, "seed {seed}: {violation:?}");
            panic!("starved sequencers missed a bound with seed {seed}: {violation:?}");
        }
    }
}
