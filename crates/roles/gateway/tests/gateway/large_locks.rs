//! Spends whose locks keep a signer busy for seconds (bolt-5).

use crate::rig::{FORGED, Rig, point, swap};
use serde_json::json;
use tallow_cashu::Hex;
use tallow_cashu::lock::Witness;
use tallow_gateway::{Answer, Ticket};

const HONEST: u64 = 100;

/// A swap of 1,000 coins, each with so many keys and signatures.
fn locked(n: u64, keys: u64, signatures: usize) -> String {
    let key = |n: u64| format!("02{n:064x}");
    let others = Vec::from_iter(["pubkeys".into()].into_iter().chain((2..=keys).map(key)));
    let secret = json!(["P2PK", { "nonce": n.to_string(), "data": key(1), "tags": [others] }]).to_string();
    let witness = Witness { preimage: None, signatures: vec![Hex([1; 64]); signatures] }.to_json();
    let fields = format!(r#""secret":{},"witness":{}"#, json!(secret), json!(witness));
    swap(n, 1000, point(0)).replace(&format!(r#""secret":"{n}""#), &fields)
}

/// A bank in which four clients have just sent the largest locks. Each such swap takes a signer five seconds.
fn busy(are_suspects: bool) -> (Rig, Vec<Ticket>) {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 20);
    let mut tickets = Vec::new();
    for client in 1..=4 {
        if are_suspects {
            make_suspect(&mut rig, client);
        }
        let Answer::Later(ticket) = rig.post_from(client, "/v1/swap", locked(client, 14, 7)) else { panic!("shed") };
        tickets.push(ticket);
    }
    rig.run(500);
    (rig, tickets)
}

fn make_suspect(rig: &mut Rig, client: u64) {
    for n in 0..2 {
        let answer = rig.post_from(client, "/v1/swap", swap(1000 * client + n, 1, FORGED));
        assert_eq!(rig.wait(answer).status, 400);
    }
}

fn assert_clears_within(rig: &mut Rig, request: String, steps: u64) {
    let (sent, answer) = (rig.now(), rig.post_from(HONEST, "/v1/swap", request));
    assert_eq!(rig.wait(answer).status, 200, "an honest swap was shed");
    assert!(rig.now() - sent <= steps, "an honest swap took {} ms", rig.now() - sent);
}

#[test]
fn the_largest_locks_hold_up_no_other_large_swap_and_clear_too() {
    let (mut rig, tickets) = busy(false);
    assert_clears_within(&mut rig, swap(HONEST, 128, point(0)), 200);
    assert_clears_within(&mut rig, locked(HONEST, 1, 1), 1000);
    assert!(tickets.iter().all(|ticket| !rig.responses.contains_key(ticket)), "the signers were not kept busy");
    for ticket in tickets {
        assert_eq!(rig.wait(Answer::Later(ticket)).status, 200);
    }
}

#[test]
fn the_largest_locks_of_suspects_hold_up_no_other_suspect() {
    let (mut rig, _) = busy(true);
    make_suspect(&mut rig, HONEST);
    assert_clears_within(&mut rig, swap(HONEST, 1, point(0)), 200);
    assert!(rig.now() < 2000, "the refusals were held up");
}
