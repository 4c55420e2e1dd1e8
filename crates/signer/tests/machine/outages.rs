//! A signer without a leader.

use crate::rig::Rig;
use tallow_protocol::message::operation::{Doubt, Outcome};

/// api-3, record-3: a gateway cannot tell such work from work that is slow.
#[test]
fn work_that_needs_a_leader_waits_through_a_failover_and_is_given_back_in_an_outage() {
    let mut rig = Rig::new();
    let operations = [rig.swap(), rig.status()];
    rig.reach_leader(false);
    let earlier = operations.clone().map(|operation| rig.ask(operation));
    rig.run(800);
    assert_eq!(earlier.map(|request| rig.outcome(request)), [None, None]);
    rig.run(600);
    let later = operations.map(|operation| rig.ask(operation));
    for request in earlier.into_iter().chain(later) {
        assert_eq!(rig.outcome(request), Some(Outcome::Unknown(Doubt::NoLeader)));
    }
    rig.reach_leader(true);
    rig.run(300);
    let request = rig.ask(rig.status());
    assert_eq!(rig.outcome(request), Some(Outcome::Status(vec![None])));
}
