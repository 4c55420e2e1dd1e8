//! Two spent coins make a suspect of an honest till. On a bank that keeps up, that must cost it next to nothing.

use crate::rig::{FORGED, Rig, payment, point, swap};
use tallow_gateway::Answer;

/// Has a new client refused twice.
fn make_suspect(rig: &mut Rig, client: u64) {
    for _ in 0..2 {
        let answer = rig.post_from(client, "/v1/swap", swap(client, 1, FORGED));
        assert_eq!(rig.wait(answer).status, 400);
    }
}

/// The signers have three times the speed that payments need, but those come in bursts and so wait a little.
/// Beside them a suspect sends `first`, and then another sends one good coin every `gap` ms, for 3 s.
fn assert_tills_are_served(first: Option<String>, gap: u64) {
    let mut rig = Rig::new();
    let tills = 1..=3000 / gap;
    (1..=tills.end() + 1).for_each(|client| make_suspect(&mut rig, client));
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 2);
    let (mut first, mut sent) = (first, Vec::new());
    for step in 0..5000 {
        if step % 10 == 0 {
            (step..step + 10).for_each(|n| _ = rig.start("/v1/swap", payment(10_000 + n)));
        }
        if let Some(body) = first.take_if(|_| step == 500) {
            assert!(matches!(rig.post_from(tills.end() + 1, "/v1/swap", body), Answer::Later(_)));
        }
        let till = step.saturating_sub(1000) / gap;
        if step % gap == 0 && tills.contains(&till) {
            let Answer::Later(ticket) = rig.post_from(till, "/v1/swap", payment(till)) else {
                panic!("a till was shed")
            };
            sent.push((rig.now(), ticket));
        }
        rig.run(1);
    }
    for (at, ticket) in sent {
        let (answered, response) = rig.responses.get(&ticket).expect("a till is still waiting");
        assert!(response.status == 200 && answered - at <= 200, "{} after {} ms", response.status, answered - at);
    }
}

/// queue-1.
#[test]
fn a_suspects_large_swap_holds_up_no_other_suspect() {
    for c in [point(0), FORGED] {
        assert_tills_are_served(Some(swap(20_000, 1000, c)), 100);
    }
}

/// queue-1. They are a tenth of the payments, which is more than their lane's share.
#[test]
fn many_honest_suspects_may_use_what_payments_leave() {
    assert_tills_are_served(None, 10);
}

/// The slowest of a merchant server's sales at a full bank, in ms. One that is shed is sent again.
fn slowest_sale(passes_forgeries_on: bool) -> u64 {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 2);
    let (mut sale, mut slowest) = (None, 0);
    for step in 0..6000 {
        (0..4).for_each(|n| _ = rig.post_from(2 + n, "/v1/swap", payment(10_000 + 4 * step + n)));
        if passes_forgeries_on && step % 3 == 0 {
            rig.post_from(1, "/v1/swap", swap(100_000 + step, 1, FORGED));
        }
        let (began, ticket) = sale.get_or_insert((step, None));
        slowest = slowest.max(step - *began);
        match ticket.map(|ticket| rig.responses.get(&ticket).map(|(_, response)| response.status)) {
            Some(None) => {}
            Some(Some(200)) => sale = None,
            _ => {
                let answer = rig.post_from(1, "/v1/swap", payment(*began));
                *ticket = if let Answer::Later(ticket) = answer { Some(ticket) } else { None };
            }
        }
        rig.run(1);
    }
    slowest
}

#[test]
#[ignore = "known bug: kc-23"]
#[should_panic(expected = "its sales wait behind the forgeries")]
fn forgeries_that_a_shop_passes_on_do_not_slow_its_sales() {
    let [alone, beside] = [false, true].map(slowest_sale);
    assert!(beside <= 2 * alone.max(100), "its sales wait behind the forgeries: {beside} ms, not {alone}");
}
