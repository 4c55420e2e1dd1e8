//! When commits turn slow, the signers' room must grow before a backlog does.

use crate::rig::{Rig, payment};
use std::collections::VecDeque;
use tallow_cashu::SwapResponse;
use tallow_gateway::Answer;
use tallow_protocol::message::operation::Outcome;
use tallow_protocol::{Event, NodeId, Peer};

/// The p99 in the third second after commits go from 25 to 190 ms, at this many payments a millisecond.
fn p99_after_slowing(rate: u64) -> u64 {
    let mut rig = Rig::new();
    // The signers have power to spare, so the test answers for them as each commit ends.
    rig.signers.iter_mut().for_each(|signer| signer.items_per_step = 0);
    let (mut committing, mut watched) = (VecDeque::new(), Vec::new());
    for step in 0..7000 {
        for n in step * rate..(step + 1) * rate {
            let ticket = match rig.post_from(n % 8, "/v1/swap", payment(n)) {
                Answer::Later(ticket) => Some(ticket),
                Answer::Now(_) => None,
            };
            watched.extend((4000..5000).contains(&step).then_some((rig.now(), ticket)));
        }
        rig.run(1);
        let due = step + if step < 2000 { 25 } else { 190 };
        for (signer, node) in rig.signers.iter_mut().zip(4..) {
            for (id, ..) in std::mem::take(&mut signer.queue) {
                signer.end_computing(id, true, rig.cx.now);
                committing.push_back((due, node, id));
            }
        }
        while let Some((_, node, id)) = committing.pop_front_if(|(due, ..)| *due <= step) {
            let outcomes = vec![(id, Outcome::Swapped(SwapResponse { signatures: Vec::new() }))];
            let reply = rig.signers[node as usize - 4].replies(outcomes, rig.cx.now);
            rig.event(Event::Message(Peer::dialled(NodeId(node)), reply.into()));
        }
    }
    let answered = |ticket| rig.responses.get(&ticket).filter(|(_, response)| response.status == 200);
    let wait = |(sent, ticket): (u64, Option<_>)| ticket.and_then(answered).map_or(u64::MAX, |(at, _)| at - sent);
    let mut waits: Vec<_> = watched.into_iter().map(wait).collect();
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

/// load-6.
#[test]
fn slow_syncs_near_peak_leave_p99_under_a_quarter_of_a_second() {
    assert!(p99_after_slowing(1) < 250);
    // This is one gateway's third of 50,000 payments a second.
    let p99 = p99_after_slowing(17);
    assert!(p99 < 250, "slow syncs cost more than their own time: p99 was {p99} ms");
}
