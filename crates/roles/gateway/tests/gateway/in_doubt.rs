//! A spend that may have committed is held for its answer, since a stock wallet that gets a 503 throws its outputs away.

use crate::rig::{Rig, body, payment, point, swap};
use tallow_gateway::Answer;
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::{Event, NodeId, Peer};

/// The nearest signer hands back all that it holds.
fn hand_back(rig: &mut Rig, doubt: Doubt) {
    let outcomes = rig.signers[0].queue.drain(..).map(|(id, ..)| (id, Outcome::Unknown(doubt))).collect();
    let replies = rig.signers[0].replies(outcomes, rig.cx.now);
    rig.event(Event::Message(Peer::dialled(NodeId(4)), replies.into()));
}

/// A gateway that has only its nearest signer, which holds a payment that came after its last pong.
fn with_lone_signer() -> (Rig, Answer) {
    let mut rig = Rig::new();
    rig.signers[1..].iter_mut().for_each(|signer| signer.silent = true);
    rig.run(1100);
    rig.signers[0].items_per_step = 0;
    rig.start("/v1/swap", payment(1));
    rig.run(5);
    let ticket = rig.start("/v1/swap", payment(2));
    rig.run(2);
    (rig, Answer::Later(ticket))
}

/// brink-2
#[test]
fn a_spend_that_was_at_the_last_signer_when_it_died_waits_for_that_to_return() {
    let (mut rig, answer) = with_lone_signer();
    rig.signers[0].silent = true;
    rig.event(Event::Unreachable(Peer::dialled(NodeId(4))));
    rig.run(5000);
    (rig.signers[0].silent, rig.signers[0].items_per_step) = (false, 100);
    assert_eq!(rig.wait(answer).status, 200);
}

#[test]
fn a_gateway_that_is_cut_off_lets_a_spend_go_only_if_it_was_never_claimed() {
    let statuses = [Doubt::NoLeader, Doubt::Undecided].map(|doubt| {
        let (mut rig, answer) = with_lone_signer();
        (rig.signers[0].ready, rig.signers[0].items_per_step) = (false, 100);
        rig.run(900);
        hand_back(&mut rig, doubt);
        rig.run(10_000);
        rig.signers[0].ready = true;
        rig.wait(answer).status
    });
    assert_eq!(statuses, [503, 200]);
}

#[test]
fn a_full_lane_displaces_no_spend_that_may_have_committed() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.always = Some(Outcome::Unknown(Doubt::Undecided)));
    let in_doubt = Vec::from_iter((0..400).map(|n| rig.start("/v1/swap", swap(n, 100, point(0)))));
    rig.run(1000);
    rig.signers.iter_mut().for_each(|signer| (signer.always, signer.items_per_step) = (None, 0));
    rig.run(3000);
    // Each newcomer is from another network, and so has a better right to the memory than the client that holds all of it.
    (1..2000).for_each(|n| _ = rig.post_from(n, "/v1/swap", swap(10_000 + n, 40, point(0))));
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 1000);
    rig.run(3000);
    assert!(in_doubt.iter().all(|ticket| rig.responses[ticket].1.status == 200));
}

/// A restore that takes the newest keysets first can last for hours, and what waited for it would fill the lane.
#[test]
fn a_spend_of_records_that_are_not_yet_restored_gets_its_503_once_each_signer_has_said_so() {
    let mut rig = Rig::new();
    rig.signers[..2].iter_mut().for_each(|signer| signer.always = Some(Outcome::Unknown(Doubt::Unrestored)));
    assert_eq!(rig.post("/v1/swap", payment(1)).status, 200);
    rig.signers[2].always = Some(Outcome::Unknown(Doubt::Unrestored));
    let (sent, response) = (rig.now(), rig.post("/v1/swap", payment(2)));
    assert_eq!((response.status, &body(&response)["reason"]), (503, &"unavailable".into()));
    assert!(rig.now() - sent < 100);
}
