//! `POST /v1/swaps`.

use crate::rig::{FORGED, Rig, body, payment, point, swap};
use serde_json::{Value, json};
use tallow_cashu::limits::BATCH_SWAPS_MAX;
use tallow_cashu::{SwapRequest, SwapResponse, binary};
use tallow_gateway::{Answer, Response};

fn batch(swaps: &[String]) -> String {
    format!(r#"{{"swaps": [{}]}}"#, swaps.join(" , "))
}

fn statuses(response: &Response) -> Vec<Value> {
    body(response)["results"].as_array().expect("a batch's response").iter().map(|it| it["status"].clone()).collect()
}

proptest::proptest! {
    #[test]
    fn each_binary_swap_gets_what_its_twin_in_json_gets(kinds in proptest::collection::vec(0..7, 0..8), junk: Vec<u8>) {
        let (mut rig, mut request, mut twins) = (Rig::new(), Vec::new(), Vec::new());
        binary::write_count(kinds.len() + 1, &mut request);
        for (n, kind) in (0..).zip(kinds) {
            let mut swap: SwapRequest = serde_json::from_str(&swap(n, 2, if kind == 0 { FORGED } else { point(0) })).unwrap();
            match kind {
                1 => swap.inputs[0].secret = "x".repeat(1025),
                2 => swap.outputs = vec![swap.outputs[0]; 1001],
                3 => swap.inputs = vec![swap.inputs[0].clone(); 1001],
                4 => swap.inputs[0].witness = Some("é".repeat(5000)),
                _ => {}
            }
            binary::write_swap(&swap, &mut request);
            twins.push(rig.post_from(1 + n, "/v1/swap", json!(swap).to_string()));
        }
        binary::write_count(junk.len(), &mut request);
        let response = rig.post("/v1/swaps/binary", [&request[..], &junk].concat());
        let mut results = binary::split_results(&response.body).unwrap();
        assert_eq!((response.is_binary, results.pop().unwrap().0, results.len()), (true, 400, twins.len()));
        for (result, twin) in results.into_iter().zip(twins) {
            let twin = match twin {
                Answer::Later(ticket) if rig.responses.contains_key(&ticket) => rig.responses[&ticket].1.clone(),
                answer => rig.wait(answer),
            };
            let signed = serde_json::from_slice(&twin.body).map(|SwapResponse { signatures }| binary::signatures(&signatures));
            assert_eq!(result, (twin.status, signed.as_deref().unwrap_or(&twin.body)));
        }
        assert_eq!(rig.post("/v1/swaps/binary", &request[..request.len() - 1]).status, 400);
    }

    #[test]
    fn each_swap_of_a_batch_gets_what_it_would_alone(kinds in proptest::collection::vec((0..7, 0..4u64), 0..12)) {
        let text = |&(kind, n): &(i32, u64)| match kind {
            0 => swap(n, 1, FORGED),
            1 => "[1, {}]".into(),
            2 => payment(n).replace("outputs", "inputs"),
            3 => swap(n, 70, point(0)),
            _ => payment(n),
        };
        let (mut rig, swaps) = (Rig::new(), kinds.iter().map(text).collect::<Vec<_>>());
        let together = rig.post("/v1/swaps", batch(&swaps));
        let alone = swaps.iter().map(|swap| rig.post("/v1/swap", swap));
        let results: Vec<_> = alone.map(|it| json!({ "status": it.status, "body": body(&it) })).collect();
        assert_eq!((together.status, body(&together)), (200, json!({ "results": results })));
    }
}

#[test]
fn a_batch_that_is_too_long_or_unreadable_starts_nothing() {
    let (mut rig, swaps) = (Rig::new(), (0..=BATCH_SWAPS_MAX as u64).map(payment).collect::<Vec<_>>());
    for text in [batch(&swaps), batch(&swaps[..2]).replace("]}]}", "]}"), payment(1)] {
        assert!(matches!(rig.post_from(0, "/v1/swaps", text), Answer::Now(Response { status: 400, .. })));
    }
    rig.run(10);
    assert!(rig.signers.iter().all(|signer| signer.started.is_empty()));
    assert_eq!(statuses(&rig.post("/v1/swaps", batch(&swaps[1..]))), [200; BATCH_SWAPS_MAX]);
}

#[test]
fn a_batch_whose_client_has_gone_is_dropped_but_for_swaps_that_others_await() {
    let mut rig = Rig::new();
    let ticket = rig.start("/v1/swaps", batch(&[1, 2, 3].map(payment)));
    let other = rig.start("/v1/swap", payment(2));
    rig.cancel(ticket);
    rig.run(50);
    assert_eq!(rig.responses.iter().map(|(ticket, (_, it))| (*ticket, it.status)).collect::<Vec<_>>(), [(other, 200)]);
    assert_eq!(rig.signers.iter().map(|signer| signer.started.len()).sum::<usize>(), 1);
}

#[test]
fn a_swap_without_an_outcome_gets_a_503_beside_those_that_have_one() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.silent = true);
    assert_eq!(statuses(&rig.post("/v1/swaps", batch(&[payment(1), "7".into(), payment(2)]))), [503, 400, 503]);
}

/// port-5. Each of the stranger's batches keeps 999 refusals while one swap waits, and smaller ones fill what is left.
#[test]
fn a_full_room_ends_the_batches_of_the_network_that_holds_most() {
    let mut rig = Rig::new();
    for (junk, count) in [(999, 600), (30, 200), (0, 200)] {
        let swaps = batch(&[vec![payment(0)], vec![json!("x".repeat(150)).to_string(); junk]].concat());
        (0..count).for_each(|_| _ = rig.post_from(1, "/v1/swaps", &swaps));
    }
    let ticket = rig.start("/v1/swaps", batch(&(1..=50).map(payment).collect::<Vec<_>>()));
    assert_eq!(statuses(&rig.wait(Answer::Later(ticket))), [200; 50]);
    assert!(rig.responses.values().rev().any(|(_, it)| statuses(it)[0] == 503), "the room was never full");
}

/// Reading it and writing a 503 for each swap would take the time that the admitted ones need.
#[test]
fn a_full_lane_refuses_a_whole_batch_unread_but_not_a_light_clients() {
    let mut rig = Rig::new();
    (0..31_000).for_each(|n| _ = rig.post_from(0, "/v1/swap", payment(n)));
    for path in ["/v1/swaps", "/v1/swaps/binary"] {
        let answer = rig.post_from(0, path, "x".repeat(1000));
        assert!(matches!(answer, Answer::Now(response) if response == Response::busy()));
    }
    let answer = rig.post_from(1, "/v1/swaps", batch(&[1 << 40, 1 << 41].map(payment)));
    assert_eq!(statuses(&rig.wait(answer)), [200; 2]);
}
