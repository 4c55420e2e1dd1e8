//! Without a leader, what needs none is answered.

use crate::rig::{Rig, payment, point, swap};
use tallow_gateway::Answer;
use tallow_protocol::Stoppage;

/// The spend with this number has cleared.
const CLEARED: u64 = u64::MAX;

/// The leader has been gone for a while. If the zone `is_cut_off`, so have the other zones' signers.
fn in_outage(is_cut_off: bool) -> Rig {
    let mut rig = Rig::new();
    rig.spent.insert(point(CLEARED));
    for (index, signer) in rig.signers.iter_mut().enumerate() {
        (signer.ready, signer.silent) = (false, is_cut_off && index > 0);
    }
    rig.run(8000);
    rig
}

/// The status of a retry of so many coins, and how many milliseconds it took.
fn retry(rig: &mut Rig, coins: usize) -> (u16, u64) {
    let (sent, answer) = (rig.now(), rig.post_from(u64::MAX, "/v1/swap", swap(CLEARED, coins, point(0))));
    (rig.wait(answer).status, rig.now() - sent)
}

/// api-3.
#[test]
fn a_retry_that_is_slow_to_compute_is_answered_in_its_own_time() {
    for (is_cut_off, coins) in [(false, 100), (true, 100), (false, 1000), (true, 1000)] {
        let mut rig = in_outage(is_cut_off);
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 1);
        let (status, wait) = retry(&mut rig, coins);
        assert!(status == 200 && wait < 2 * coins as u64 + 10, "{status} after {wait} ms");
    }
}

#[test]
fn a_gateway_that_is_cut_off_keeps_a_retry_for_as_long_as_its_signer_works_on_it() {
    let mut rig = in_outage(true);
    rig.signers[0].items_per_step = 0;
    let ticket = rig.start("/v1/swap", payment(CLEARED));
    rig.run(5000);
    rig.signers[0].items_per_step = 100;
    assert_eq!(rig.wait(Answer::Later(ticket)).status, 200);
}

/// record-3.
#[test]
fn a_retry_does_not_wait_behind_payments_that_cannot_clear() {
    let mut rig = in_outage(false);
    for n in 0..10_000 {
        assert!(matches!(rig.post_from(n, "/v1/swap", swap(n, 5, point(0))), Answer::Later(_)));
    }
    rig.run(1000);
    // The waiting payments are tried again several times meanwhile.
    for _ in 0..100 {
        let (status, wait) = retry(&mut rig, 1);
        assert!(status == 200 && wait < 50, "{status} after {wait} ms");
        rig.run(130);
    }
    rig.signers.iter_mut().for_each(|signer| signer.ready = true);
    rig.run(1500);
    assert_eq!(rig.responses.values().filter(|(_, response)| response.status == 200).count(), 10_000);
}

/// api-3, where some other range has no store, and a signer cannot tell which work is stuck.
#[test]
fn a_slow_retry_is_given_longer_each_time_while_a_range_has_no_store() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| (signer.stoppage, signer.items_per_step) = (Some(Stoppage::NoStore), 1));
    rig.run(8000);
    assert_eq!(retry(&mut rig, 250).0, 200);
}

#[test]
fn the_backlog_of_a_range_without_a_store_waits_at_the_gateway() {
    let mut rig = Rig::new();
    rig.signers.iter_mut().for_each(|signer| (signer.stoppage, signer.items_per_step) = (Some(Stoppage::NoStore), 0));
    rig.run(1500);
    (0..20_000).for_each(|n| _ = rig.start("/v1/swap", payment(n)));
    for _ in 0..500 {
        rig.run(100);
        let held: usize = rig.signers.iter().map(|signer| signer.queue.len()).sum();
        assert!(held <= 500, "the signers hold {held}");
    }
}

/// Signers hand every spend back in an outage. Those spends fill the lane while they rest, so newcomers must be able to displace them (usher-2).
#[test]
fn in_an_outage_a_client_that_fills_the_lane_keeps_no_retry_out() {
    let mut rig = in_outage(false);
    for n in 0..35_000 {
        _ = rig.post_from(0, "/v1/swap", payment(n));
        rig.run(u64::from(n % 50 == 0));
    }
    rig.run(300);
    assert!(retry(&mut rig, 1).0 == 200, "one client kept the whole lane");
}

/// A signer hands its spends back once a stall counts as an outage. That outage may begin and end between two of the gateway's ticks.
#[test]
fn a_payment_is_sent_again_as_soon_as_even_the_briefest_outage_ends() {
    for (phase, millis) in (0..100).step_by(20).flat_map(|phase| (1000..1100).step_by(20).map(move |it| (phase, it))) {
        let mut rig = Rig::new();
        rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 0);
        let ticket = rig.start("/v1/swap", payment(1));
        rig.run(200 + phase);
        rig.signers.iter_mut().for_each(|signer| (signer.ready, signer.items_per_step) = (false, 100));
        rig.run(millis);
        rig.signers.iter_mut().for_each(|signer| signer.ready = true);
        let ended_at = rig.now();
        assert_eq!(rig.wait(Answer::Later(ticket)).status, 200);
        let wait = rig.now() - ended_at;
        assert!(wait < 300, "a payment waited {wait} ms after a stall of {millis} ms");
    }
}
