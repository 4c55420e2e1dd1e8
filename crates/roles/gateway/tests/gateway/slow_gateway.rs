//! A gateway that seldom gets the processor, or whose signers are far away.

use crate::rig::{Rig, body, payment};
use std::time::Duration;
use tallow_gateway::Answer;

/// load-1.
#[test]
fn a_gateway_that_seldom_runs_turns_nothing_away_from_idle_signers() {
    let (mut rig, mut shed) = (Rig::new(), 0);
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 100_000);
    for (slice, pause_millis) in (0..100).zip([120, 400, 300].into_iter().cycle()) {
        for n in slice * 200..(slice + 1) * 200 {
            shed += usize::from(matches!(rig.post_from(n % 100, "/v1/swap", payment(n)), Answer::Now(_)));
        }
        rig.run(1);
        rig.cx.now += Duration::from_millis(pause_millis);
    }
    let cleared = rig.responses.values().filter(|(_, response)| response.status == 200).count();
    assert!(shed == 0 && cleared >= 98 * 200, "{cleared} cleared, and {shed} were shed");
}

/// shop-7.
#[test]
fn distant_signers_confirm_the_keysets_and_the_time_and_silent_ones_are_not_waited_for() {
    let mut rig = Rig::new();
    rig.distance = 700;
    rig.run(3000);
    assert_eq!(body(&rig.get("/v1/keysets", false)).get("current"), None);
    assert_eq!(body(&rig.get("/v1/time", false))["current"], true);

    rig.signers.iter_mut().for_each(|signer| signer.silent = true);
    rig.run(700);
    let asked = rig.now();
    assert_eq!(body(&rig.get("/v1/time", false))["current"], false);
    assert!(rig.now() - asked <= 1000);
}
