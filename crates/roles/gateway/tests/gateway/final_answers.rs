//! A final answer rests on a reading that is newer than the request.

use crate::rig::{Rig, body, keyset, payment, point};
use serde_json::json;
use tallow_cashu::{Code, Hex, Refusal};
use tallow_protocol::fixture::START;
use tallow_protocol::message::operation::{Doubt, Outcome, Replies};
use tallow_protocol::{Command, Event, NodeId, Peer};

/// api-1, leads-4: the spend commits elsewhere after a signer has judged the first request, and before the second comes.
#[test]
fn a_retry_is_not_given_the_verdict_on_a_request_that_was_under_way_before_it() {
    let outputs = [json!({ "id": keyset(1), "amount": 1, "B_": point(1) })];
    let mint = json!({ "quote": format!("mint2-1-{}", "0".repeat(34)), "outputs": outputs }).to_string();
    let refused = |code| Outcome::Refused(Refusal::new(code, "so it seemed"));
    for (path, request, verdict, status) in [
        ("/v1/swap", payment(1), refused(Code::ProofInvalid), 400),
        ("/v1/swap", payment(1), refused(Code::KeysetUnknown), 400),
        ("/v1/swap", payment(1), Outcome::Unknown(Doubt::TooOld), 503),
        ("/v1/mint/treasury", mint, refused(Code::SignatureInvalid), 400),
    ] {
        let mut rig = Rig::new();
        rig.signers[0].items_per_step = 0;
        let first = rig.start(path, &request);
        rig.run(5);
        let retry = rig.start(path, &request);
        let id = rig.signers[0].queue.remove(0).unwrap().0;
        rig.event(Event::Message(Peer::dialled(NodeId(4)), Replies::from_iter([(id, verdict.clone())]).into()));
        rig.signers[0].items_per_step = 100;
        rig.run(3);
        assert_eq!([first, retry].map(|ticket| rig.responses[&ticket].1.status), [status, 200], "{verdict:?}");
    }
}

#[test]
fn latecomers_share_a_success_and_one_second_run_after_a_refusal() {
    let refusal = Outcome::Refused(Refusal::new(Code::ProofInvalid, "forged"));
    for (verdict, status, runs) in [(None, 200, 1), (Some(refusal), 400, 2)] {
        let mut rig = Rig::new();
        (rig.signers[0].items_per_step, rig.signers[0].always) = (0, verdict);
        let tickets = [(); 20].map(|()| (rig.start("/v1/swap", payment(1)), rig.run(1)).0);
        rig.signers[0].items_per_step = 100;
        rig.run(5);
        assert!(tickets.iter().all(|ticket| rig.responses[ticket].1.status == status));
        assert_eq!(rig.signers[0].started.len(), runs);
    }
}

/// api-8, record-2: a signer is ready between two of its polls of the leader, and so can be behind another.
#[test]
fn a_keyset_that_our_signers_have_yet_to_hear_of_is_not_refused() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.stale_view = Some(rig.view.clone()));
    rig.view.apply(1, &Command::Time(START + 10));
    rig.signers[0].items_per_step = 0;
    let asked = rig.ask(&format!("/v1/keys/{}", keyset(3)), false);
    rig.run(100);
    rig.signers[0].items_per_step = 100;
    assert_eq!(body(&rig.wait(asked))["keysets"][0]["id"], json!(keyset(3)));
}

/// door-2.
#[test]
fn a_keyset_that_is_unknown_or_archived_is_refused_promptly_though_its_signer_dies_after_saying_so() {
    let unknown = Outcome::Refused(Refusal::new(Code::KeysetUnknown, "the keyset is not known"));
    for verdict in [unknown, Outcome::Unknown(Doubt::TooOld)] {
        let mut rig = Rig::new();
        rig.signers[0].always = Some(verdict);
        let asked = rig.ask(&format!("/v1/keys/{}", keyset(9)), false);
        rig.run(1);
        rig.signers[0].silent = true;
        assert_eq!(body(&rig.wait(asked))["code"], 12001);
        assert!(rig.now() < 50);
    }
}

#[test]
fn the_question_about_a_keyset_ends_with_its_request() {
    for has_client_left in [false, true] {
        let mut rig = Rig::new();
        rig.signers[0].items_per_step = 0;
        let tallow_gateway::Answer::Later(ticket) = rig.ask(&format!("/v1/keys/{}", keyset(3)), false) else {
            panic!("it was answered at once");
        };
        rig.run(5);
        assert_eq!(rig.signers[0].queue.len(), 1);
        if has_client_left {
            rig.cancel(ticket);
        } else {
            rig.view.apply(1, &Command::Time(START + 10));
        }
        rig.run(50);
        assert!(rig.signers[0].queue.is_empty());
        assert_eq!(rig.responses.len(), usize::from(!has_client_left));
    }
}

/// core-4.
#[test]
fn requests_are_dated_by_their_signers_latest_pong() {
    let mut rig = Rig::new();
    rig.signers[0].boot = 7;
    rig.run(100_000);
    assert_eq!(rig.post("/v1/swap", payment(1)).status, 200);
    let date = rig.signers[0].sent_after;
    assert!(date.boot == 7 && date.time == rig.view.time && rig.now() - date.steady_millis < 300, "{date:?}");
}

/// ledge-1: a signer catches up with a new seed before it refuses, and its last pong is still fresh.
#[test]
fn a_list_that_is_fetched_after_a_refusal_does_not_call_the_dead_keyset_active() {
    let mut rig = Rig::new();
    let active = |rig: &mut Rig| {
        let list = body(&rig.get("/v1/keysets", false));
        let active = list["keysets"].as_array().unwrap().iter().find(|it| it["active"] == true).unwrap();
        (list["current"] != false).then(|| active["id"].clone())
    };
    let before = active(&mut rig).unwrap();
    for signer in &mut rig.signers {
        signer.stale_view = Some(rig.view.clone());
        signer.always = Some(Outcome::Refused(Refusal::new(Code::KeysetInactive, "retired")));
    }
    rig.view.apply(5, &Command::Reseed(Hex([7; 16])));
    assert_eq!(body(&rig.post("/v1/swap", payment(1)))["code"], 12002);
    let after = active(&mut rig);
    rig.run(1000);
    assert_ne!(active(&mut rig).unwrap(), before);
    assert!(after != Some(before), "the list still calls the refused keyset active");
}

/// ledge-1: the refusal came from another gateway, so nothing but the leader can tell this one of the new seed.
#[test]
fn a_list_has_every_change_from_before_its_request_and_requests_share_the_wait() {
    for path in ["/v1/keysets", "/v1/keys"] {
        let mut rig = Rig::new();
        let before = rig.get(path, false);
        rig.distance = 10;
        let early = rig.ask(path, false);
        rig.run(3);
        rig.signers.iter_mut().for_each(|signer| signer.stale_view = Some(rig.view.clone()));
        rig.view.apply(5, &Command::Reseed(Hex([7; 16])));
        let lists = [(); 100].map(|()| rig.ask(path, false)).map(|asked| rig.wait(asked));
        assert_eq!(rig.wait(early).status, 200);
        assert_eq!(rig.signers.iter().map(|signer| signer.started.len()).sum::<usize>(), 3);
        rig.run(1000);
        let after = rig.get(path, false);
        assert!(after != before && lists.iter().all(|list| *list == after));
    }
}

#[test]
fn a_list_that_the_leader_does_not_confirm_is_marked_and_its_question_is_withdrawn() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 0);
    assert_eq!(body(&rig.get("/v1/keysets", false))["current"], false);
    rig.run(5);
    assert!(rig.signers.iter().all(|signer| signer.queue.is_empty()));
}
