//! NUT-17.

use crate::rig::{FORGED, Rig};
use serde_json::{Value, json};
use tallow_cashu::{Hex, Point};
use tallow_curve::Backend;
use tallow_protocol::message::operation::Operation;
use tallow_protocol::message::watch::{Hint, Tag};
use tallow_protocol::{Event, NodeId, Peer};

fn point(n: u64) -> Point {
    Hex(Backend::library().hash_to_curve(&[&n.to_be_bytes()])[0].to_bytes())
}

fn subscription(name: &str, coins: std::ops::Range<u64>) -> Value {
    json!({ "kind": "proof_state", "subId": name, "filters": coins.map(point).collect::<Vec<_>>() })
}

fn coins_asked(rig: &Rig) -> usize {
    let coins = |operation: &Operation| if let Operation::Status(status) = operation { status.ys.len() } else { 0 };
    rig.signers.iter().flat_map(|signer| &signer.started).map(|operation| coins(operation)).sum()
}

#[test]
fn a_subscriber_hears_the_state_now_and_then_the_spend() {
    let mut rig = Rig::new();
    rig.say(2, "subscribe", json!({ "kind": "proof_state", "subId": "a", "filters": [FORGED] }));
    rig.say(1, "subscribe", subscription("a", 1..2));
    rig.run(60_000);
    rig.spend(point(1));
    rig.run(10);
    let payload = json!({ "Y": point(1), "state": "UNSPENT", "witness": null });
    let [off_curve, accepted, unspent, spent] = &rig.socket_messages[..] else { panic!("{:?}", rig.socket_messages) };
    assert_eq!(off_curve["error"]["code"], -32602);
    assert_eq!(*accepted, json!({ "jsonrpc": "2.0", "id": 5, "result": { "status": "OK", "subId": "a" } }));
    assert_eq!(
        *unspent,
        json!({ "jsonrpc": "2.0", "method": "subscribe", "params": { "subId": "a", "payload": payload } })
    );
    assert_eq!(spent["params"]["payload"]["state"], "SPENT");
    let asked = coins_asked(&rig);
    rig.run(5000);
    assert_eq!((coins_asked(&rig), rig.socket_messages.len()), (asked, 4));
}

fn has_heard(rig: &Rig, name: &str, state: &str) -> bool {
    let mut notices = rig.socket_messages.iter().map(|message| &message["params"]);
    notices.any(|notice| notice["subId"] == name && notice["payload"]["state"] == state)
}

#[test]
fn a_lost_hint_costs_one_poll_and_a_signer_that_forgets_is_told_again() {
    let mut rig = Rig::new();
    rig.say(1, "subscribe", subscription("lost", 1..2));
    rig.say(1, "subscribe", subscription("later", 2..3));
    rig.run(60_000);
    rig.signers[2].watched = None;
    rig.spend(point(1));
    rig.run(2010);
    assert!(has_heard(&rig, "lost", "SPENT"));
    rig.spend(point(2));
    rig.run(10);
    assert!(has_heard(&rig, "later", "SPENT"));
}

#[test]
fn a_signer_that_is_back_soon_has_the_list_again() {
    for (was_killed, down_ms) in [(true, 300), (true, 2700), (false, 6300)] {
        let mut rig = Rig::new();
        rig.say(1, "subscribe", subscription("a", 1..2));
        rig.run(60_100);
        if was_killed {
            rig.event(Event::Unreachable(Peer::dialled(NodeId(6))));
        }
        rig.signers[2].silent = true;
        rig.run(down_ms);
        (rig.signers[2].silent, rig.signers[2].watched) = (false, None);
        rig.run(30);
        rig.spend(point(1));
        rig.run(10);
        assert!(has_heard(&rig, "a", "SPENT"), "after {down_ms} ms");
    }
}

#[test]
fn a_false_hint_is_heeded_once() {
    let mut rig = Rig::new();
    rig.say(1, "subscribe", subscription("a", 1..2));
    rig.run(60_000);
    let before = coins_asked(&rig);
    for _ in 0..100 {
        rig.event(Event::Message(Peer::dialled(NodeId(6)), Hint::Spent(vec![Tag::of(&point(1))]).into()));
        rig.run(10);
    }
    assert!(coins_asked(&rig) - before <= 2 && !has_heard(&rig, "a", "SPENT"));
}

#[test]
fn a_small_subscriber_gets_room_and_prompt_notices_beside_the_largest() {
    let mut rig = Rig::new();
    (0..50).for_each(|socket| rig.say(socket, "subscribe", subscription("flood", 0..1000)));
    rig.run(1000);
    rig.say(50, "subscribe", subscription("small", 5000..5001));
    assert!(rig.gateway.poll_evicted_socket().is_some_and(|socket| socket < 50));
    assert_eq!(rig.gateway.poll_evicted_socket(), None);
    rig.run(50);
    assert!(has_heard(&rig, "small", "UNSPENT"));
    (0..1000).chain([5000]).for_each(|n| rig.spend(point(n)));
    rig.run(50);
    assert!(has_heard(&rig, "small", "SPENT"));
}

#[test]
fn unsubscribing_or_closing_ends_the_queries() {
    let mut rig = Rig::new();
    rig.say(1, "subscribe", subscription("a", 0..10));
    rig.say(2, "subscribe", subscription("a", 0..10));
    rig.run(1);
    rig.say(1, "unsubscribe", json!({ "subId": "a" }));
    rig.gateway.close_socket(2);
    rig.run(5000);
    assert_eq!((coins_asked(&rig), rig.socket_messages.len()), (20, 3));
}

#[test]
fn limits_and_mistakes_get_errors_and_the_budget_holds() {
    let mut rig = Rig::new();
    (0..50).for_each(|socket| rig.say(socket, "subscribe", subscription("a", 0..1000)));
    rig.run(1);
    rig.socket_messages.clear();
    rig.say(0, "subscribe", subscription("a", 0..0));
    rig.say(0, "subscribe", subscription("b", 0..1));
    rig.say(50, "subscribe", subscription("a", 0..1000));
    rig.say(50, "subscribe", json!({ "kind": "bolt11_mint_quote", "subId": "a", "filters": [] }));
    rig.say(50, "unsubscribe", json!({ "subId": "a" }));
    rig.say(50, "publish", json!({ "subId": "a" }));
    rig.say(50, "subscribe", json!(7));
    rig.run(1);
    let answers = rig.socket_messages.iter().filter(|message| message.get("id").is_some());
    let codes: Vec<_> = answers.map(|message| message["error"]["code"].as_i64()).collect();
    assert_eq!(codes, [-32602, -32602, -32000, -32602, -32602, -32601, -32602].map(Some));
    rig.run(3000);
    assert!((30_000..=34_000).contains(&coins_asked(&rig)), "{}", coins_asked(&rig));
}

#[test]
fn each_kind_of_mistake_has_its_json_rpc_code_and_keeps_its_id() {
    let call = |method: &str, params: Value| json!({ "id": 5, "method": method, "params": params }).to_string();
    let cases = [
        ("{".to_owned(), -32700, Value::Null),
        ("[]".to_owned(), -32600, Value::Null),
        (json!({ "id": 5 }).to_string(), -32600, json!(5)),
        (json!({ "method": "subscribe", "params": subscription("a", 0..1) }).to_string(), -32600, Value::Null),
        (json!({ "id": "x", "method": "publish" }).to_string(), -32601, json!("x")),
        (json!({ "id": 5, "method": "subscribe" }).to_string(), -32602, json!(5)),
        (call("subscribe", json!({ "kind": "proof_state", "filters": [] })), -32602, json!(5)),
        (call("subscribe", json!({ "kind": "proof_state", "subId": "a" })), -32602, json!(5)),
        (call("subscribe", json!({ "kind": "proof_state", "subId": "a", "filters": [1] })), -32602, json!(5)),
        (call("subscribe", json!({ "kind": 1, "subId": "a", "filters": [] })), -32602, json!(5)),
        (call("unsubscribe", json!({ "subId": 1 })), -32602, json!(5)),
    ];
    for (message, code, id) in cases {
        let mut rig = Rig::new();
        rig.say_text(1, &message);
        rig.run(1);
        let [answer] = &rig.socket_messages[..] else { panic!("{:?}", rig.socket_messages) };
        assert_eq!((&answer["error"]["code"], &answer["id"]), (&json!(code), &id), "{message}");
    }
}
