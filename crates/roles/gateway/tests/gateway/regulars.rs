//! Which clients count as regulars, whose idle connections outlast a crowd's.

use crate::rig::{FORGED, Rig, payment, point, swap};
use tallow_gateway::Caller;

/// queue-2.
#[test]
fn a_client_that_has_paid_twice_stays_a_regular_through_polls_and_refusals() {
    let (mut rig, merchant) = (Rig::new(), Caller { connection: 0, network: 0 });
    // A retry is no second payment.
    for (n, is_regular) in [(1, false), (1, false), (2, true)] {
        assert_eq!(rig.post("/v1/swap", payment(n)).status, 200);
        assert_eq!(rig.gateway.credits().is_regular(merchant), is_regular);
    }
    for _ in 0..300 {
        assert_eq!(rig.post("/v1/checkstate", format!(r#"{{"Ys":["{}"]}}"#, point(1))).status, 200);
    }
    assert_eq!(rig.post("/v1/swap", swap(3, 1, FORGED)).status, 400);
    assert!(rig.gateway.credits().is_regular(merchant), "it has paid twice");

    rig.gateway.credits().forget(merchant);
    assert!(!rig.gateway.credits().is_regular(merchant));
}
