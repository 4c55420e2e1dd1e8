//! Clients come back from an outage with 30 s of payments, to a bank whose hosts have become slower and noisy.

use crate::rig::{Rig, payment};
use std::collections::BTreeMap;
use tallow_gateway::Answer;

/// One new payment falls due in each step, and the signers can clear four.
const ITEMS_PER_STEP: [usize; 3] = [4, 2, 2];
const BACKLOG: u64 = 30_000;
const CONNECTIONS: usize = 4000;
const CALM_STEPS: u64 = 2000;
/// When a client would give an attempt up, and send it again on a new connection.
const TIMEOUT_STEPS: u64 = 10_000;

/// Answers take 10 steps before the storm. In it they take `delay`, and are held back for 40 steps of every 200.
/// Returns how long the backlog took to clear once all of it had been sent, and the longest wait of any request.
fn storm(delay: u64) -> (u64, u64) {
    let mut rig = Rig::new();
    rig.signers.iter_mut().zip(ITEMS_PER_STEP).for_each(|(signer, items)| signer.items_per_step = items);
    let (mut unsent, mut unanswered, mut sent, mut longest, mut waiting) = (0, BACKLOG, 0, 0, BTreeMap::new());
    let mut all_sent_at = 0;
    for step in 0..60_000 {
        unsent += if step == CALM_STEPS { BACKLOG } else { 0 };
        rig.distance = if step < CALM_STEPS { 10 } else { delay + 40_u64.saturating_sub(step % 200) };
        let held_up = unsent.min(4).min(CONNECTIONS.saturating_sub(waiting.len()) as u64);
        unsent -= held_up;
        all_sent_at = if held_up > 0 { step } else { all_sent_at };
        for index in 0..=held_up {
            sent += 1;
            let Answer::Later(ticket) = rig.post_from(sent, "/v1/swap", payment(sent)) else { panic!("a 503") };
            waiting.insert(ticket, (step, index > 0));
        }
        rig.run(1);
        for (ticket, (_, response)) in std::mem::take(&mut rig.responses) {
            let (sent_at, was_held_up) = waiting.remove(&ticket).expect("it was sent");
            assert_eq!(response.status, 200, "after {} ms", step - sent_at);
            (unanswered, longest) = (unanswered - u64::from(was_held_up), longest.max(step - sent_at));
        }
        if unanswered == 0 {
            return (step - all_sent_at, longest);
        }
    }
    panic!("{unanswered} payments were never answered");
}

/// load-10. The last of the backlog is overdue, and no operation is as quick as it was before the storm.
#[test]
fn a_storms_last_payments_clear_before_their_clients_time_out_although_the_bank_is_slower_than_before() {
    for delay in [10, 25, 50] {
        let (tail, longest) = storm(delay);
        assert!(
            tail.max(longest) < TIMEOUT_STEPS / 2,
            "with a delay of {delay} ms the end of the backlog took {tail} ms, and one request {longest}"
        );
    }
}
